"""What a resize keeps of the programs that it moves, in whole fleets on virtual time."""

import asyncio
import random
from itertools import product

import pytest

from plas.admin import resize
from plas.gateway.moves import move_program
from plas.protocol.moves import ImportProgram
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


@pytest.mark.parametrize("ends_resize", [False, True])
def test_exported_conversation_stays_one_program_after_a_takeover(
    start_fleet, monkeypatch, ends_resize
):
    fleet = start_fleet()
    conversations = [[{"role": "user", "content": f"topic {key}"}] for key in PROGRAM_IDS]
    program_ids = continue_conversations(fleet, conversations)
    interrupt_resize_at_its_sweep(fleet, monkeypatch, ImportProgram)
    fleet.stop(0, ["scheduler"])
    fleet.start(0)
    if ends_resize:
        fleet.resize(2)
    assert continue_conversations(fleet, conversations) == program_ids


def submit_chains(fleet, lengths_tokens):
    """Give 6 programs a chain of calls for each list of output lengths. Return the calls' paths."""
    client, paths = HttpClient(fleet, "t", random.Random(0)), []
    for program_id, (chain, lengths) in product(PROGRAM_IDS[:6], enumerate(lengths_tokens)):
        for index, tokens in enumerate(lengths):
            body = {"messages": [{"role": "user", "content": "step"}], "max_tokens": tokens}
            body["simulation"] = {"output_tokens": tokens}
            body["depends_on"] = [f"c{chain}-{index - 1}"] if index else []
            paths.append(f"/v1/programs/{program_id}/calls/c{chain}-{index}")
            fleet.run_command(client.fetch(Request("PUT", f"{paths[-1]}?wait_s=0", {}, body)))
    return paths


def read_calls(fleet, paths):
    client = HttpClient(fleet, "t", random.Random(0))
    return [fleet.run_command(client.fetch(Request("GET", path))).body for path in paths]


def test_each_resize_of_one_command_waits_for_running_calls(start_fleet, monkeypatch):
    """The chains overlap, so their programs have an attempt until a resize defers their calls."""
    fleet = start_fleet()
    paths = submit_chains(fleet, [[8000] * 10, [4000] + [8000] * 10])
    interrupt_resize_at_its_sweep(fleet, monkeypatch)
    started_at = fleet.simulation.now
    fleet.start_resize(1, 1, 1)
    fleet.simulation.run_until(fleet.resize_process.main_task.done, 3 * TIMEOUT_S, "no resize")
    assert fleet.simulation.now - started_at >= 2 * resize.ATTEMPT_TIMEOUT_S
    fleet.simulation.run_for(5)
    calls = read_calls(fleet, paths)
    assert calls[-1]["status"] != "completed"
    assert max(call["attempt_count"] for call in calls) == 1


@pytest.mark.parametrize("fetch_type", [ImportProgram, None], ids=["exported", "deferred"])
def test_call_runs_although_the_coordinator_has_died(start_fleet, monkeypatch, fetch_type):
    monkeypatch.setattr(resize.Coordinator.__init__, "__defaults__", (1.0, None, 0.0))
    fleet = start_fleet()
    paths = submit_chains(fleet, [[5000, 5000]])
    if fetch_type:
        interrupt_resize_at_its_sweep(fleet, monkeypatch, fetch_type)
    else:
        fleet.start_resize(2, 1, 2)
        fleet.simulation.run_for(35)
        fleet.resize_process.kill()
    fleet.simulation.run_for(TIMEOUT_S)
    usage = fleet.run_command(
        HttpClient(fleet, "t", random.Random(0)).fetch(Request("GET", "/v1/usage"))
    )
    assert sum(tenant["call_count"] for tenant in usage.body["tenants"]) == len(paths)


def test_resize_evacuates_a_cell_whose_last_host_has_died(start_fleet):
    fleet = start_fleet()
    fleet.resize(2)
    paths = submit_chains(fleet, [[2000]])
    fleet.stop(1, ["engine"])
    fleet.start_resize(1, 1, 1)
    fleet.simulation.run_until(fleet.resize_process.main_task.done, TIMEOUT_S, "no resize")
    fleet.simulation.run_for(60)
    calls = read_calls(fleet, paths)
    assert {call["status"] for call in calls} == {"completed"}
    assert max(call["attempt_count"] for call in calls) == 2
