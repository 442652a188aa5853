"""The branches of a conversation, while a resize waits for one of its calls."""

import asyncio
import random

import pytest

from plas.gateway import owners
from plas.gateway.moves import move_program
from plas.protocol.moves import ImportProgram
from plas.scheduler.log import transferred_keys
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.fleet.http_client import HttpClient
from tests.fault_simulation.test_resize_continuity import (
    continue_conversations,
    interrupt_resize_at_its_sweep,
)
from tests.fault_simulation.test_stale_stores import PROGRAM_IDS, start_fleet

__all__ = ["start_fleet"]


def start_resize_during_calls(fleet, monkeypatch):
    """Return conversations, and the IDs of their programs, each of which has a running call."""
    conversations = [[{"role": "user", "content": f"topic {key}"}] for key in PROGRAM_IDS[:6]]
    program_ids = continue_conversations(fleet, conversations)
    fleet.send_requests("PUT", "/calls/long?wait_s=0", program_ids, tokens=100_000)
    interrupt_resize_at_its_sweep(fleet, monkeypatch)
    return conversations, program_ids


def test_branch_joins_the_program_that_runs_in_the_source(start_fleet, monkeypatch):
    fleet = start_fleet()
    conversations, program_ids = start_resize_during_calls(fleet, monkeypatch)
    assert continue_conversations(fleet, conversations) == program_ids


def test_branch_of_a_finished_program_starts_a_successor(start_fleet, monkeypatch):
    fleet = start_fleet()
    conversations, program_ids = start_resize_during_calls(fleet, monkeypatch)
    fleet.send_requests("POST", "/finish", program_ids)
    started_at = fleet.simulation.now
    assert set(continue_conversations(fleet, conversations)).isdisjoint(program_ids)
    assert fleet.simulation.now - started_at < 10


def send_branch(fleet, messages):
    body = {"model": "m", "messages": messages, "max_tokens": 8}
    request = Request("POST", "/v1/chat/completions", {"x-call-id": "branch"}, body)
    return HttpClient(fleet, "t", random.Random(0)).fetch(request)


def restart_schedulers(fleet):
    for name in list(fleet.processes):
        if name.startswith("scheduler"):
            fleet.restart_process(name)


@pytest.mark.parametrize("has_takeover", [False, True])
def test_branch_with_a_call_id_joins_the_program_that_runs_in_the_source(
    start_fleet, monkeypatch, has_takeover
):
    fleet = start_fleet()
    conversations, program_ids = start_resize_during_calls(fleet, monkeypatch)
    if has_takeover:
        restart_schedulers(fleet)

    def send_branches():
        replies = [fleet.run_command(send_branch(fleet, messages)) for messages in conversations]
        assert [reply.headers["x-program-id"] for reply in replies] == program_ids
        return [reply.body for reply in replies]

    bodies = send_branches()
    assert send_branches() == bodies
    fleet.send_requests("POST", "/calls/long/cancel", program_ids)
    fleet.resize(2)
    assert send_branches() == bodies


@pytest.mark.parametrize("source_state", ["intact", "restarted", "untracked", "full"])
def test_only_one_shard_admits_a_call_id(start_fleet, monkeypatch, source_state):
    """The source reports the ID as absent for a request without its alias, then gets the branch."""
    fleet = start_fleet()
    conversations, _ = start_resize_during_calls(fleet, monkeypatch)
    held_moves, held_move_counts = [], []

    def reset_keys(keys, *_arguments):
        """Act as an owner whose log is from before release 0.5.0."""
        transferred_keys.TransferredKeys.__init__(keys, keys._slot_maps)

    async def move_and_hold(fetch, move, **options):
        async def fetch_after_release(cell, request):
            if isinstance(request, ImportProgram) and not held_moves:
                held_moves.append(move)
                while move in held_moves:
                    await asyncio.sleep(0.01)
            return await fetch(cell, request)

        return await move_program(fetch_after_release, move, **options)

    async def send_copies(messages):
        held_moves.clear()
        first = asyncio.ensure_future(send_branch(fleet, messages[:1]))
        while not (held_moves or first.done()):
            await asyncio.sleep(0.01)
        held_move_counts.append(len(held_moves))
        if source_state == "restarted":
            fleet.simulation.call_at(fleet.simulation.now, restart_schedulers, fleet)
            await asyncio.sleep(0.01)
        second = await send_branch(fleet, messages)
        held_moves[:] = [None]
        return sorted([(await first).status, second.status])

    monkeypatch.setattr(owners, "move_program", move_and_hold)
    if source_state == "untracked":
        monkeypatch.setattr(transferred_keys.TransferredKeys, "add", reset_keys)
    elif source_state == "full":
        monkeypatch.setattr(transferred_keys, "MAX_KEY_COUNT", 0)
    for messages in conversations:
        assert fleet.run_command(send_copies(messages)) == [200, 422]
    assert any(held_move_counts)
