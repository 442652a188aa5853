"""`plas status` fails while a configured scheduler or gateway is down."""

import random

import pytest

from plas.cli.status import iterate_problems
from plas.runtime.config import CellSettings
from plas.scheduler.log.records import LostHost
from plas.scheduler.server.departures import DepartureTracker
from plas.scheduler.server.host_registry import HostRegistry
from tests.fault_simulation import test_stale_stores
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.fleet.http_client import HttpClient

start_fleet = test_stale_stores.start_fleet


def list_problems(fleet):
    client = HttpClient(fleet, "t", random.Random(0))
    reply = fleet.run_command(client.fetch(Request("GET", "/v1/cluster", {}, None)))
    return [problem.partition(" should")[0] for problem in iterate_problems(reply.body)]


@pytest.mark.parametrize("index", [0, 1])
@pytest.mark.parametrize("role", ["scheduler", "gateway"])
def test_status_reports_a_dead_node_until_it_returns(start_fleet, role, index):
    fleet = start_fleet()
    fleet.list_processes(role)[index].kill()
    fleet.simulation.run_for(120)
    assert list_problems(fleet) == [f"1 of the {role}s of cell 0"]
    fleet.start()
    fleet.simulation.run_for(5)
    assert list_problems(fleet) == []
    for cell_count in (2, 1):
        fleet.resize(cell_count)
        assert list_problems(fleet) == []


def test_node_is_missing_only_if_it_is_listed_and_has_run():
    tracker = DepartureTracker()
    listed = CellSettings(schedulers=["a:1", "b:1"], gateways=["http://a"])
    tracker.update({}, ["a:1"], 0.0)
    assert tracker.count_missing_nodes(listed) == {}
    tracker.update({}, ["a:1", "b:1"], 1.0)
    tracker.update({}, ["a:1"], 2.0)
    assert tracker.count_missing_nodes(listed) == {"scheduler": 1}
    assert tracker.count_missing_nodes(CellSettings(schedulers=["a:1"])) == {}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the expiry removes a lost host")
def test_lost_host_stays_missing():
    registry = HostRegistry()
    registry.add_lost_hosts([LostHost("a", 2, 0.0)])
    registry.expire_hosts(3600.0)
    assert registry.count_missing_engines() == {"a": 2}
