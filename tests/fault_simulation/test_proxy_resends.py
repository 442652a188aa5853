"""A proxy's resend joins its call, whichever program of the session has admitted it."""

import asyncio
import copy
import random

import pytest

from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.test_resize_continuity import interrupt_resize_at_its_sweep
from tests.fault_simulation.test_resize_sessions import TOOL_CALL, Session, check_single_runs
from tests.fault_simulation.test_stale_stores import start_fleet

__all__ = ["start_fleet"]


class ProxiedSession(Session):
    def __init__(self, fleet, name):
        super().__init__(fleet, name, has_call_ids=False)
        self.messages, self.exchanges, self.program_id = [], [], None

    def send_call(self, calls_tool):
        """Two gateways get the request at once, as if the first had failed after its `Submit`."""
        request = self.build_request(simulation=TOOL_CALL if calls_tool else {})
        self.messages += request.body["messages"]
        request.body["messages"] = copy.deepcopy(self.messages)
        request.headers["x-plas-request-id"] = f"{self.name}/{len(self.exchanges)}"

        async def fetch_twice():
            return await asyncio.gather(self.fetch(request), self.fetch(request))

        first, second = self.fleet.run_command(fetch_twice())
        assert first.body == second.body
        self.exchanges.append((request, first))
        self.program_id = first.headers["x-program-id"]
        self.messages.append(message := first.body["choices"][0]["message"])
        for tool_call in message.get("tool_calls") or ():
            self.messages.append({"role": "tool", "tool_call_id": tool_call["id"], "content": ""})

    def check_resends(self):
        for request, first in self.exchanges:
            reply = self.send(request)
            assert reply.body == first.body
            assert reply.headers["x-program-id"] == first.headers["x-program-id"]


@pytest.mark.parametrize("event", ["none", "eviction", "takeover", "resize", "open resize"])
def test_resend_joins_the_call_of_any_turn(start_fleet, monkeypatch, event):
    fleet, rng = start_fleet(), random.Random(1)
    sessions = [ProxiedSession(fleet, f"session{index}") for index in range(6)]
    for session in sessions:
        for calls_tool in (rng.random() < 0.5, False, rng.random() < 0.5, False, True):
            session.send_call(calls_tool)
    if event == "eviction":
        fleet.simulation.run_for(fleet.config.policy.idle_timeout_s / fleet.config.time_scale + 5)
    elif event == "takeover":
        fleet.stop(roles=["scheduler"])
        fleet.start(roles=["scheduler"])
    elif event == "resize":
        fleet.resize(2)
    elif event == "open resize":
        program_ids = [session.program_id for session in sessions]
        fleet.send_requests("PUT", "/calls/long?wait_s=0", program_ids[::2], tokens=100_000)
        interrupt_resize_at_its_sweep(fleet, monkeypatch)
    for session in sessions:
        session.check_resends()
        for calls_tool in (False, False):  # These restore the session's alias, and so its hint.
            session.send_call(calls_tool)
            session.check_resends()
    check_single_runs(fleet)


@pytest.mark.parametrize("fields", [{}, {"instructions": "new"}])
def test_resend_of_a_follow_up_needs_no_deleted_parent(start_fleet, fields):
    session = Session(start_fleet(), "session", has_call_ids=False)
    parent_id = session.send(session.build_request("/v1/responses")).body["id"]
    request = session.build_request("/v1/responses", previous_response_id=parent_id, **fields)
    request.headers["x-plas-request-id"] = "follow-up"
    first = session.send(request)
    session.send(Request("DELETE", f"/v1/responses/{parent_id}"))
    assert session.send(request).body == first.body
    request.headers["x-plas-request-id"] = "new-request"
    assert session.fleet.run_command(session.client.fetch(request)).status == 400
