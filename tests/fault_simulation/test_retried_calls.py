"""Retries of calls without an ID, in whole fleets on virtual time."""

import asyncio
import random

import pytest

from plas.protocol.moves import ImportProgram
from tests.fault_simulation.fleet.event_loop import Process
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.fleet.http_client import HttpClient
from tests.fault_simulation.test_resize_continuity import interrupt_resize_at_its_sweep
from tests.fault_simulation.test_stale_stores import TIMEOUT_S, start_fleet

__all__ = ["start_fleet"]

CALL_COUNT = 8


def start_clients(fleet, retry_count, output_tokens, has_program_id=False):
    """The process's task returns the responses."""
    client = HttpClient(fleet, "t", random.Random(0))

    async def fetch(index):
        headers = {"x-stainless-retry-count": str(retry_count)}
        headers |= {"x-program-id": f"p{index}"} if has_program_id else {}
        body = {"model": "m", "messages": [{"role": "user", "content": f"topic {index}"}]}
        body |= {"max_tokens": output_tokens, "simulation": {"output_tokens": output_tokens}}
        return await client._send_request(Request("POST", "/v1/chat/completions", headers, body))

    async def fetch_all():
        return await asyncio.gather(*map(fetch, range(CALL_COUNT)))

    return Process(fleet.simulation, "clients").start(fetch_all())


def check_single_runs(fleet, clients):
    fleet.simulation.run_until(clients.main_task.done, TIMEOUT_S, "no reply")
    assert {response.status for response in clients.main_task.result()} == {200}
    fleet.simulation.run_for(70)
    client = HttpClient(fleet, "t", random.Random(0))
    usage = fleet.run_command(client.fetch(Request("GET", "/v1/usage")))
    assert sum(tenant["call_count"] for tenant in usage.body["tenants"]) == CALL_COUNT


@pytest.mark.parametrize("output_tokens", [100, 4000], ids=["ended", "running"])
@pytest.mark.parametrize(
    ("event", "has_program_id"),
    [
        ("takeover", False),
        ("resize", False),
        ("resize", True),
        ("unfinished resize", False),
        ("export", False),
        ("export and takeover", False),
    ],
)
def test_retry_joins_its_call(start_fleet, monkeypatch, event, has_program_id, output_tokens):
    fleet = start_fleet()
    clients = start_clients(fleet, 0, output_tokens, has_program_id)
    fleet.simulation.run_for(0.3)
    fleet.stop(0, ["gateway"])
    clients.kill()
    fleet.start(0, ["gateway"])
    fleet.simulation.run_for(5)
    if event == "export and takeover":
        interrupt_resize_at_its_sweep(fleet, monkeypatch, ImportProgram)
    if event.endswith("takeover"):
        fleet.stop(0, ["scheduler"])
        fleet.start(0, ["scheduler"])
    elif event == "resize":
        fleet.start_resize(2, 1, 2)
        fleet.simulation.run_for(40)
    elif event == "export":
        interrupt_resize_at_its_sweep(fleet, monkeypatch, ImportProgram)
    else:
        interrupt_resize_at_its_sweep(fleet, monkeypatch)
    check_single_runs(fleet, start_clients(fleet, 1, output_tokens, has_program_id))


@pytest.mark.parametrize("is_killed", [False, True])
def test_call_that_ends_during_a_pause_of_its_gateway_runs_once(start_fleet, is_killed):
    fleet = start_fleet()
    clients = start_clients(fleet, 0, 200)
    fleet.simulation.run_for(0.3)
    for spec in fleet.list_specs(0, ["gateway"]):
        fleet.processes[spec.name].pause(5.5)
    fleet.simulation.run_for(5)
    if is_killed:
        fleet.stop(0, ["gateway"])
        clients.kill()
        fleet.start(0, ["gateway"])
        fleet.simulation.run_for(2)
        clients = start_clients(fleet, 1, 200)
    check_single_runs(fleet, clients)


@pytest.mark.parametrize("output_tokens", [40, 4000], ids=["ended", "running"])
def test_retry_joins_its_call_beside_a_paused_gateway(start_fleet, output_tokens):
    """The gateway is local to one cell, and remote to the other."""
    fleet = start_fleet(cell_count=2)
    fleet.gateway_cell = 0
    clients = start_clients(fleet, 0, output_tokens)
    fleet.simulation.run_for(0.3)
    assert not clients.main_task.done()
    for spec in fleet.list_specs(0, ["gateway"]):
        fleet.processes[spec.name].pause(20)
    fleet.simulation.run_for(2)
    clients.kill()
    fleet.gateway_cell = 1
    check_single_runs(fleet, start_clients(fleet, 1, output_tokens))


@pytest.mark.parametrize("has_program_id", [False, True])
def test_retry_joins_its_call_after_gateway_and_scheduler_have_failed(start_fleet, has_program_id):
    fleet = start_fleet()
    clients = start_clients(fleet, 0, 4000, has_program_id)
    fleet.simulation.run_for(0.3)
    fleet.stop(0, ["scheduler", "gateway"])
    clients.kill()
    fleet.start(0, ["scheduler", "gateway"])
    fleet.simulation.run_for(1)
    check_single_runs(fleet, start_clients(fleet, 1, 4000, has_program_id))
