"""`plas status` fails while a scheduler or gateway is down."""

import random
import signal
from unittest.mock import Mock, patch

import pytest

from plas.deploy.data_directory import CONFIG_FILE
from plas.launcher.cluster import encode_config
from plas.protocol.wire import Ping
from plas.runtime.config import CellSettings
from plas.runtime.health import iterate_problems
from plas.scheduler.server import host_registry
from plas.scheduler.server.departures import RESTART_TIMEOUT_S, DepartureTracker
from tests.fault_simulation import test_stale_stores
from tests.fault_simulation.fleet.deployment import COMMANDS
from tests.fault_simulation.fleet.event_loop import Process
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.fleet.http_client import HttpClient

start_fleet = test_stale_stores.start_fleet


def fetch_status(fleet):
    client = HttpClient(fleet, "t", random.Random(0))
    return fleet.run_command(client.fetch(Request("GET", "/v1/cluster", {}, None))).body


def list_problems(fleet):
    problems = iterate_problems(fetch_status(fleet))
    return [problem.description.partition(" should")[0] for problem in problems]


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


@pytest.mark.parametrize("role", ["scheduler", "gateway"])
def test_status_reports_a_node_that_died_before_the_owner_started(start_fleet, role):
    fleet = start_fleet()
    fleet.stop()
    fleet.start()
    fleet.list_processes(role)[0].kill()
    fleet.simulation.run_for(120)  # The dead scheduler's row has left the store.
    fleet.restart_process(fleet.list_specs(0, ["scheduler"])[1].name)
    fleet.simulation.run_for(10)
    assert list_problems(fleet) == [f"1 of the {role}s of cell 0"]


def test_node_is_missing_only_if_it_is_listed_and_has_run():
    tracker = DepartureTracker()
    listed = CellSettings(schedulers=["a:1", "b:1"], gateways=["http://a"])
    tracker.update({}, ["a:1"], 0.0)
    assert tracker.count_missing_nodes(listed) == {}
    tracker.update({}, ["a:1", "b:1"], 1.0)
    tracker.update({}, ["a:1"], 2.0)
    assert tracker.count_missing_nodes(listed) == {"scheduler": 1}
    assert tracker.count_missing_nodes(CellSettings(schedulers=["a:1"])) == {}


@pytest.mark.parametrize(("schedulers", "expected_counts"), [(None, {}), ({}, {"gateway": 1})])
def test_silent_exit_of_a_gateway_is_a_crash_only_if_it_would_announce_its_drain(
    schedulers, expected_counts
):
    """A rollout starts each new gateway before it stops one of the former release."""
    tracker = DepartureTracker()
    for now, node_ids in enumerate([[1], [1, 2], [2]]):
        pings = (Ping(node_id=key, is_gateway=True, schedulers=schedulers) for key in node_ids)
        tracker.update({Mock(): ping for ping in pings}, [], now)
    assert tracker.count_missing_nodes(CellSettings()) == expected_counts


def test_overlapping_replacement_of_a_gateway_with_two_listed_addresses(start_fleet):
    fleet = start_fleet()
    urls = fleet.config.cells[0].gateways
    urls.append(urls[0].replace("127.0.0.1", "localhost"))
    (fleet.data_directory / CONFIG_FILE).write_bytes(encode_config(fleet.config))
    for process in fleet.list_processes("scheduler"):
        process.send_signal(signal.SIGHUP)
    replaced, other = fleet.list_processes("gateway")
    start_node(fleet, "gateway", "replacement")
    replaced.kill()
    fleet.simulation.run_for(RESTART_TIMEOUT_S + 5)
    assert list_problems(fleet) == []
    other.kill()
    fleet.simulation.run_for(RESTART_TIMEOUT_S + 5)
    assert list_problems(fleet) == ["1 of the gateways of cell 0"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it resembles a second gateway")
def test_unlisted_gateway_has_run_beside_one_with_two_listed_addresses():
    tracker, listed = DepartureTracker(), CellSettings(gateways=["http://a", "http://b"])
    for now, node_ids in enumerate([[1], [1, 2], [2]]):
        tracker.update({Mock(): Ping(node_id=node_id) for node_id in node_ids}, [], now)
    assert tracker.count_missing_nodes(listed) == {}


@pytest.mark.parametrize("is_replaced", [False, True])
def test_lost_host_is_missing_until_a_replacement_or_reload(start_fleet, monkeypatch, is_replaced):
    monkeypatch.setattr(host_registry, "MISSING_HOST_RETENTION_S", 10.0)
    fleet = start_fleet()
    start_engine_host(fleet, "lost").kill()
    for _ in range(2):
        fleet.simulation.run_for(20)
        assert list_problems(fleet) == ["1 of the engines"]
        fleet.stop(0, ["scheduler"])
        fleet.start()
    fleet.simulation.run_for(10)
    if is_replaced:
        start_engine_host(fleet, "replacement")
    else:
        for process in fleet.list_processes("scheduler"):
            process.send_signal(signal.SIGHUP)
    for _ in range(2):
        fleet.simulation.run_for(10)
        assert list_problems(fleet) == []
        fleet.stop(0, ["scheduler"])
        fleet.start()


@pytest.mark.parametrize("remedy", ["replacement", "reload", "SIGTERM"])
@pytest.mark.parametrize("role", ["scheduler", "gateway"])
def test_status_reports_a_dead_node_that_the_configuration_does_not_list(start_fleet, role, remedy):
    fleet = start_fleet()
    options = ["--listen", "127.0.0.1:19999", *["--name", "unlisted"] * (role == "scheduler")]
    process = start_node(fleet, role, "unlisted", *options)
    process.send_signal(signal.SIGTERM) if remedy == "SIGTERM" else process.kill()
    fleet.simulation.run_for(10)
    assert fetch_status(fleet)["departed_nodes"]
    fleet.simulation.run_for(120)
    assert list_problems(fleet) == [f"1 of the {role}s of cell 0"] * (remedy != "SIGTERM")
    if remedy == "replacement":
        start_node(fleet, role, "replacement", *options)
    elif remedy == "reload":
        for process in fleet.list_processes("scheduler"):
            process.send_signal(signal.SIGHUP)
    fleet.simulation.run_for(5)
    assert list_problems(fleet) == []


def start_engine_host(fleet, name):
    return start_node(fleet, "engine", name, "--name", name)


def start_node(fleet, role, name, *options):
    spec, (run, parser) = fleet.list_specs(0, [role])[0], COMMANDS[role]
    process = Process(fleet.simulation, name)
    with patch("uvloop.run", process.start):
        run(parser.parse_args([*spec.arguments, *options]))
    fleet.simulation.run_for(5)
    return process
