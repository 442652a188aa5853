"""Only one shard admits a session's call ID, while a resize waits for a subagent of the session."""

import random
import sqlite3
from contextlib import closing
from itertools import count

import pytest

from tests.fault_simulation.fleet import checks
from tests.fault_simulation.fleet.agents import TOOLS, build_program_path
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.fleet.http_client import HttpClient
from tests.fault_simulation.fleet.subagents import SubagentScenario
from tests.fault_simulation.test_resize_continuity import interrupt_resize_at_its_sweep
from tests.fault_simulation.test_stale_stores import start_fleet

__all__ = ["start_fleet"]

TOOL_CALL = {"tool_calls": [{"name": "run", "arguments": {}}]}


class Session:
    def __init__(self, fleet, name, has_call_ids=True):
        self.fleet, self.name, self.has_call_ids = fleet, name, has_call_ids
        self.client, self._call_numbers = HttpClient(fleet, "t", random.Random(0)), count()

    def build_request(self, path="/v1/chat/completions", is_subagent=False, **body):
        call_id = f"{self.name}-call{next(self._call_numbers)}"
        headers = {"x-session-id": self.name}
        headers |= {"x-call-id": call_id} if self.has_call_ids else {}
        headers |= {"x-claude-code-agent-id": call_id} if is_subagent else {}
        if path == "/v1/responses":
            body |= {"input": call_id, "tools": [{"type": "function", **TOOLS[0]["function"]}]}
        else:
            body |= {"messages": [{"role": "user", "content": call_id}], "tools": TOOLS}
        body["simulation"] = {"output_tokens": 8} | body.get("simulation", {})
        return Request("POST", path, headers, body | {"model": "m"})

    async def fetch(self, request):
        reply = await self.client.fetch(request)
        assert reply.status == 200, reply
        return reply

    def send(self, request):
        return self.fleet.run_command(self.fetch(request))

    def start_turn(self):
        """Return the ID of a program that expects further calls."""
        return self.send(self.build_request(simulation=TOOL_CALL)).headers["x-program-id"]

    def end_turn(self):
        self.send(self.build_request())

    def delete_program(self, program_id):
        self.send(Request("DELETE", build_program_path(program_id)))


def keep_programs_in_source(fleet, monkeypatch, program_ids):
    fleet.send_requests("PUT", "/calls/long?wait_s=0", program_ids, tokens=100_000)
    interrupt_resize_at_its_sweep(fleet, monkeypatch)


def create_sessions(fleet, has_call_ids=True):
    return [Session(fleet, f"session{index}", has_call_ids) for index in range(6)]


def check_single_runs(fleet):
    fleet.simulation.close()
    runs = checks.read_ledgers(fleet.ledger_directory)
    checks.check_single_runs({key: value for key, value in runs.items() if key[1] != "long"})


@pytest.mark.parametrize("has_call_ids", [True, False])
@pytest.mark.parametrize("first_program", ["ended", "deleted"])
def test_subagent_joins_the_turn_in_the_source_once(
    start_fleet, monkeypatch, first_program, has_call_ids
):
    fleet = start_fleet()
    sessions = create_sessions(fleet, has_call_ids)
    for session in sessions:
        session.end_turn()
        if first_program == "deleted":
            session.delete_program(session.name)
    program_ids = [session.start_turn() for session in sessions]
    keep_programs_in_source(fleet, monkeypatch, program_ids)
    for session, program_id in zip(sessions, program_ids, strict=True):
        first = session.send(request := session.build_request(is_subagent=True))
        assert first.headers["x-program-id"] == program_id
        fleet.send_requests("POST", "/finish", [program_id])
        session.start_turn()
        request.headers["x-call-id"] = first.headers["x-call-id"]
        assert session.send(request).body == first.body
    check_single_runs(fleet)


def test_subagent_joins_the_turn_after_the_first_tombstone_has_expired(start_fleet, monkeypatch):
    fleet = start_fleet()
    sessions = create_sessions(fleet, has_call_ids=False)
    for session in sessions:
        session.end_turn()
    program_ids = [session.start_turn() for session in sessions]
    fleet.send_requests("PUT", "/calls/long?wait_s=0", program_ids, tokens=100_000)
    fleet.stop()
    with closing(sqlite3.connect(fleet.get_store_path(0) / "store.sqlite")) as store, store:
        store.execute("DELETE FROM programs WHERE key NOT LIKE '%~plas-%'")
    fleet.start()
    for session, program_id in zip(sessions, program_ids, strict=True):
        assert session.start_turn() == program_id
    interrupt_resize_at_its_sweep(fleet, monkeypatch)
    assert [session.start_turn() for session in sessions] == program_ids


def test_repeat_of_a_follow_up_needs_no_deleted_parent(start_fleet, monkeypatch):
    fleet = start_fleet()
    sessions = create_sessions(fleet)
    parent_ids = [s.send(s.build_request("/v1/responses")).body["id"] for s in sessions]
    program_ids = [session.start_turn() for session in sessions]
    keep_programs_in_source(fleet, monkeypatch, program_ids)
    for session, parent_id, program_id in zip(sessions, parent_ids, program_ids, strict=True):
        request = session.build_request("/v1/responses", previous_response_id=parent_id)
        first = session.send(request)
        assert first.headers["x-program-id"] == program_id
        session.send(Request("DELETE", f"/v1/responses/{parent_id}"))
        assert session.send(request).body == first.body


@pytest.mark.parametrize("fields", [{}, {"prompt_cache_key": "other"}, {"model": "other"}])
def test_source_does_not_admit_a_call_id_that_it_has_reported_as_absent(
    start_fleet, monkeypatch, fields
):
    fleet = start_fleet()
    sessions = create_sessions(fleet)
    for session in sessions:
        session.end_turn()
        session.delete_program(session.name)
    program_ids = [session.start_turn() for session in sessions]
    keep_programs_in_source(fleet, monkeypatch, program_ids)
    for session, program_id in zip(sessions, program_ids, strict=True):
        request = session.build_request(is_subagent=True)
        body = request.body | fields | {"simulation": 1}
        invalid = Request("POST", request.path, request.headers, body)
        assert fleet.run_command(session.client.fetch(invalid)).status == 400  # After a lookup.
        first = session.send(request)
        has_moved = fleet.read_slot_map(0).locate_program("t", program_id)[0] == 1
        assert (first.headers["x-program-id"] != program_id) == has_moved
        fleet.send_requests("POST", "/finish", [program_id])
        session.start_turn()
        assert session.send(request).body == first.body
    check_single_runs(fleet)


@pytest.mark.parametrize("seed", range(4))
def test_sessions_with_subagents_under_faults(seed):
    assert SubagentScenario(seed).run()["resize"] >= 2
