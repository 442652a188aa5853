"""The branches of a conversation without IDs, while a resize waits for one of its calls."""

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
