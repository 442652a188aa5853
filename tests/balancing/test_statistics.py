"""The operator's figures for engines that several shards share."""

import random

import pytest

from tests.balancing import test_fleet
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.fleet.http_client import HttpClient

start_fleet = test_fleet.start_fleet


def fetch_overview(fleet):
    client = HttpClient(fleet, "t", random.Random(0))
    return fleet.run_command(client.fetch(Request("GET", "/dashboard/overview"))).body


def test_a_shared_engine_shows_the_calls_of_all_shards(start_fleet):
    fleet = start_fleet(1, 0, shard_count=2)
    for shard in ((0, 0), (0, 1), (1, 1)):
        fleet.start_calls(fleet.list_program_ids(shard, 1), 5000)
    fleet.run_for(5)
    overview = fetch_overview(fleet)
    [row] = overview["engines"]["rows"]
    assert (row["running_count"], row["waiting_count"]) == (3, 0)
    summary = overview["summary"]
    assert (summary["engine_count"], summary["running_call_count"]) == (1, 3)
    assert overview["problems"] == []


def test_utilization_does_not_depend_on_sharing(tmp_path):
    utilizations = []
    for cell_count in (1, 4):
        (directory := tmp_path / str(cell_count)).mkdir()
        with test_fleet.run_virtual_fleet(directory, cell_count) as fleet:
            fleet.start_host("host", 0)
            fleet.run_for(8)
            program_ids = fleet.list_program_ids((cell_count - 1, 0), 1)
            for index in range(60):
                fleet.start_calls(program_ids, 1, f"{index} word " * 4000, f"c{index}")
                fleet.run_for(0.5)
            utilizations.append(fetch_overview(fleet)["summary"]["utilization"])
    assert utilizations[0] > 0.1
    assert utilizations[1] == pytest.approx(utilizations[0], rel=0.1)


def test_a_lost_host_counts_once_in_all_cells(start_fleet):
    fleet = start_fleet(1, 4, 0)
    fleet.run_for(test_fleet.SETTLE_S)
    fleet.host_processes["host-1"].pause(60)
    for _ in range(30):
        fleet.run_for(1)
        overview = fetch_overview(fleet)
        summary = overview["summary"]
        lost_count = summary["missing_engine_count"] + overview["unresponsive_engine_count"]
        assert summary["engine_count"] + lost_count == 5
    assert [problem["summary"] for problem in overview["problems"]] == ["4 of 5 engines missing"]
