"""What a resize keeps of the programs that it moves, in whole fleets on virtual time."""

import asyncio
import random

import pytest

from plas.deploy import resize
from plas.gateway.moves import move_program
from plas.protocol.moves import ImportProgram
from plas.scheduler.core.lifecycle import Lifecycle
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.fleet.http_client import HttpClient
from tests.fault_simulation.test_stale_stores import PROGRAM_IDS, TIMEOUT_S, start_fleet

__all__ = ["start_fleet"]


def continue_conversations(fleet, conversations):
    """Add a turn to each conversation, and return the IDs of their programs."""
    client = HttpClient(fleet, "t", random.Random(0))

    async def add_turn(messages):
        body = {"model": "m", "messages": messages, "max_tokens": 8}
        reply = await client.fetch(Request("POST", "/v1/chat/completions", {}, body))
        text = reply.body["choices"][0]["message"]["content"]
        messages += [{"role": "assistant", "content": text}, {"role": "user", "content": "more"}]
        return reply.headers["x-program-id"]

    async def add_turns():
        return await asyncio.gather(*map(add_turn, conversations))

    return fleet.run_command(add_turns())


def interrupt_resize_at_its_sweep(fleet, monkeypatch, fetch_type=object):
    """The coordinator hangs at its first request of `fetch_type` for a program, and is killed."""
    hung_requests = []

    async def move_until_hang(fetch, *arguments):
        async def fetch_or_hang(cell, request):
            if isinstance(request, fetch_type):
                hung_requests.append(request)
                await asyncio.Event().wait()
            return await fetch(cell, request)

        return await move_program(fetch_or_hang, *arguments)

    with monkeypatch.context() as patches:
        patches.setattr(resize, "move_program", move_until_hang)
        fleet.start_resize(2, 1, 2)
        fleet.simulation.run_until(lambda: hung_requests, TIMEOUT_S, "no sweep")
        fleet.simulation.run_for(2)
        fleet.resize_process.kill()


@pytest.mark.parametrize("state", ["stored by the target", "exported", "live in the source"])
def test_conversation_without_ids_stays_one_program(start_fleet, monkeypatch, state):
    fleet = start_fleet()
    conversations = [[{"role": "user", "content": f"topic {key}"}] for key in PROGRAM_IDS]
    program_ids = continue_conversations(fleet, conversations)
    if state == "stored by the target":
        fleet.resize(2)
    else:
        fetch_type = ImportProgram if state == "exported" else object
        interrupt_resize_at_its_sweep(fleet, monkeypatch, fetch_type)
    for _ in range(2):
        assert continue_conversations(fleet, conversations) == program_ids


def test_each_resize_of_one_command_waits_for_running_calls(start_fleet, monkeypatch):
    fleet, abort_times_s = start_fleet(), {}
    fleet.send_requests("PUT", "/calls/c0?wait_s=0", PROGRAM_IDS[:6], tokens=100_000)
    interrupt_resize_at_its_sweep(fleet, monkeypatch)
    hand_over_program = Lifecycle.hand_over_program

    def record_abort(lifecycle, program, *arguments):
        if program.attempts:
            abort_times_s.setdefault(program.key, []).append(fleet.simulation.now)
        return hand_over_program(lifecycle, program, *arguments)

    monkeypatch.setattr(Lifecycle, "hand_over_program", record_abort)
    fleet.start_resize(1, 1, 1)
    fleet.simulation.run_until(fleet.resize_process.main_task.done, 3 * TIMEOUT_S, "no resize")
    assert abort_times_s
    for first_s, second_s in abort_times_s.values():
        assert second_s - first_s >= resize.ATTEMPT_TIMEOUT_S


def test_exported_call_runs_although_the_coordinator_has_died(start_fleet, monkeypatch):
    monkeypatch.setattr(resize.Coordinator.__init__, "__defaults__", (1.0, None, 0.0, None))
    fleet = start_fleet()
    fleet.send_requests("PUT", "/calls/c0?wait_s=0", PROGRAM_IDS[:6], tokens=5000)
    interrupt_resize_at_its_sweep(fleet, monkeypatch, ImportProgram)
    fleet.simulation.run_for(TIMEOUT_S)
    usage = fleet.run_command(
        HttpClient(fleet, "t", random.Random(0)).fetch(Request("GET", "/v1/usage"))
    )
    assert sum(tenant["call_count"] for tenant in usage.body["tenants"]) == 6
