"""Retention counts only the time in which a client can read its results."""

from functools import partial

import pytest
from msgspec.structs import replace

from plas.admin.resize_connection import resize_fleet
from plas.gateway.cells import IDLE_CELL_TIMEOUT_S
from tests.fault_simulation import test_stale_stores
from tests.fault_simulation.fleet.event_loop import Process
from tests.fault_simulation.test_stale_stores import Fleet

start_fleet = test_stale_stores.start_fleet

RETENTION_S = 30


def create_fleet(retention_s, simulation, data_directory, identity, config, *arguments):
    config = replace(config, retention_s=retention_s)
    return Fleet(simulation, data_directory, identity, config, *arguments)


@pytest.mark.parametrize("role", ["scheduler", "gateway"])
def test_results_outlast_an_outage_of_every_node_of_a_role(start_fleet, role):
    fleet = start_fleet(1, partial(create_fleet, RETENTION_S))
    results = fleet.run_calls()
    fleet.stop(roles=[role])
    fleet.simulation.run_for(2 * RETENTION_S)
    fleet.start(roles=[role])
    fleet.simulation.run_for(RETENTION_S / 2)
    assert fleet.send_requests("GET", "/calls/c0") == results


def test_waiting_command_does_not_count_as_a_gateway(start_fleet):
    fleet = start_fleet(1, partial(create_fleet, RETENTION_S))
    results = fleet.run_calls()
    fleet.stop(roles=["gateway", "engine"])
    resize = Process(fleet.simulation, "resize").start(resize_fleet(fleet.config)).main_task
    fleet.simulation.run_for(2 * RETENTION_S)
    fleet.start()
    fleet.simulation.run_until(resize.done, RETENTION_S, "no resize")
    fleet.simulation.run_for(RETENTION_S / 2)
    assert fleet.send_requests("GET", "/calls/c0") == results


def test_results_expire_in_a_cell_without_a_gateway(start_fleet, monkeypatch):
    # In a small fleet, the dashboard's samples keep all links open.
    monkeypatch.setattr("plas.gateway.operations.history.MAX_UNWATCHED_SHARDS", 0)
    retention_s = 3 * IDLE_CELL_TIMEOUT_S
    fleet = start_fleet(3, partial(create_fleet, retention_s))
    fleet.gateway_cell = 0
    fleet.run_calls()
    fleet.stop(roles=["gateway"])
    fleet.start(0, ["gateway"])
    fleet.simulation.run_for(retention_s + 20)
    assert set(fleet.send_requests("GET", "/calls/c0").values()) == {410}
