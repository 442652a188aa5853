"""The branches of a conversation, while a resize waits for one of its calls."""

import random

import pytest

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="two shards could each admit a copy")
def test_branch_with_a_call_id_joins_the_program_that_runs_in_the_source(start_fleet, monkeypatch):
    fleet = start_fleet()
    conversations, program_ids = start_resize_during_calls(fleet, monkeypatch)
    client = HttpClient(fleet, "t", random.Random(0))
    for messages, program_id in zip(conversations, program_ids, strict=True):
        body = {"model": "m", "messages": messages, "max_tokens": 8}
        request = Request("POST", "/v1/chat/completions", {"x-call-id": "branch"}, body)
        assert fleet.run_command(client.fetch(request)).headers["x-program-id"] == program_id
