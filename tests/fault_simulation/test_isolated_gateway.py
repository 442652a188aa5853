"""A change that a cut-off gateway has read has no effect after its resubmission was answered."""

import random
from types import SimpleNamespace

import pytest

from tests.fault_simulation import test_stale_stores
from tests.fault_simulation.fleet.event_loop import Process
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.fleet.http_client import HttpClient
from tests.fault_simulation.test_stale_stores import PROGRAM_IDS

start_fleet = test_stale_stores.start_fleet


def start_single_request(fleet, method, suffix, program_id="p"):
    """Send one request to the first gateway, and never close its connection."""
    ports = fleet.list_gateway_ports()[:1]
    deployment = SimpleNamespace(simulation=fleet.simulation, list_gateway_ports=lambda: ports)
    client = HttpClient(deployment, "t", random.Random(0))
    request = client._send_request(Request(method, f"/v1/programs/{program_id}{suffix}", {}, None))
    return Process(fleet.simulation, "client").start(request).main_task


def isolate_first_gateway(fleet):
    gateway = fleet.list_processes("gateway")[0].name
    for scheduler in fleet.list_processes("scheduler"):
        fleet.simulation.sockets.blocked |= {(gateway, scheduler.name), (scheduler.name, gateway)}


@pytest.mark.parametrize("cut_s", [0.3, 8])  # After 4 s, both ends close the connection.
@pytest.mark.parametrize("has_takeover", [False, True])
@pytest.mark.parametrize(
    ("method", "suffix"), [("DELETE", ""), ("POST", "/finish"), ("POST", "/calls/c0/cancel")]
)
def test_change_has_no_effect_after_a_cut(start_fleet, method, suffix, has_takeover, cut_s):
    fleet = start_fleet()
    simulation = fleet.simulation
    isolate_first_gateway(fleet)
    late_request = start_single_request(fleet, method, suffix)
    simulation.run_for(cut_s)
    other_ports = fleet.list_gateway_ports()[1:]
    fleet.list_gateway_ports = lambda: other_ports
    if has_takeover:
        fleet.stop(0, ["scheduler"])
        fleet.start()
    assert fleet.send_requests(method, suffix, ["p"]) == {"p": 404}
    results = fleet.run_calls("c0", ["p"])
    simulation.sockets.blocked.clear()
    simulation.run_for(5)
    assert fleet.send_requests("GET", "/calls/c0", ["p"]) == results
    assert isinstance(fleet.run_calls("c1", ["p"])["p"], str)
    assert late_request.result().error_code == "outcome_unknown"


def test_deletion_has_no_effect_after_its_slot_has_left_and_returned(start_fleet):
    fleet = start_fleet()
    isolate_first_gateway(fleet)
    late_requests = [start_single_request(fleet, "DELETE", "", key) for key in PROGRAM_IDS]
    other_ports = fleet.list_gateway_ports()[1:]
    fleet.list_gateway_ports = lambda: other_ports
    fleet.resize(1, 3)
    assert set(fleet.send_requests("DELETE", "").values()) == {404}
    fleet.resize(1, 1)
    results = fleet.run_calls()
    assert not any(request.done() for request in late_requests)
    fleet.simulation.sockets.blocked.clear()
    fleet.simulation.run_for(5)
    assert fleet.send_requests("GET", "/calls/c0") == results


def test_deletion_waits_for_the_takeover_from_a_paused_scheduler(start_fleet):
    fleet = start_fleet()
    for scheduler in fleet.list_processes("scheduler"):
        scheduler.pause(15)
        request = start_single_request(fleet, "DELETE", "")
        fleet.simulation.run_for(25)
        assert request.result().status == 404


def test_existing_program_is_deleted_across_a_takeover_after_an_earlier_miss(start_fleet):
    fleet = start_fleet()
    assert fleet.send_requests("DELETE", "", ["p"]) == {"p": 404}
    fleet.run_calls("c0", ["p"])
    fleet.simulation.run_for(10)
    fleet.stop(0, ["scheduler"])
    request = start_single_request(fleet, "DELETE", "")
    fleet.start(0, ["scheduler"])
    fleet.simulation.run_for(10)
    assert request.result().status == 200
