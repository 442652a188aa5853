"""Behind a proxy, no timer of a scheduler or a host delays the first call of a turn."""

import asyncio
from itertools import count
from unittest.mock import Mock

import pytest

from plas.bench.standalone import server
from plas.engine.adapter import enrolment, health
from plas.engine.clock import ModelClock
from plas.engine.host.poll_timer import PollTimer
from plas.scheduler.server import driver, first_calls
from tests.fault_simulation.fleet.servers import ServerDeployment
from tests.fault_simulation.test_resize_sessions import Session
from tests.fault_simulation.test_stale_stores import Fleet, start_fleet

__all__ = ["start_fleet"]

INTERVAL_S = 0.5
"""In virtual time, and far above a call's duration."""


class ServerFleet(ServerDeployment, Fleet):
    pass


def run_turn(session, messages, max_tokens=2):
    """Return the virtual duration of a turn of one call, which starts in a commit interval."""
    simulation, request = session.fleet.simulation, session.build_request()
    messages += request.body["messages"]
    request.body |= {"messages": list(messages), "max_tokens": max_tokens, "tool_choice": "none"}
    request.body |= {"ignore_eos": True, "stream": True}
    request.headers["x-plas-request-id"] = str(len(messages))
    del request.body["simulation"]
    simulation.run_for(10)
    session.fleet.start_requests("GET", "", ["unknown"])
    simulation.run_for(INTERVAL_S / 5)
    reply = session.send(request)
    messages.append(reply.body["choices"][0]["message"])
    return reply.received_at - reply.sent_at


@pytest.fixture
def session(start_fleet, monkeypatch):
    monkeypatch.setattr(driver, "choose_commit_interval_s", lambda *_: INTERVAL_S)
    monkeypatch.setattr(PollTimer, "is_imminent", lambda _timer: True)
    monkeypatch.setattr(server, "KvEventPublisher", lambda: Mock(endpoint="tcp://x:1"))
    monkeypatch.setattr(enrolment, "receive_kv_events", lambda *_: asyncio.sleep(0))
    return Session(start_fleet(fleet_type=ServerFleet), "s", has_call_ids=False)


def test_first_call_waits_for_no_commit_interval_and_no_poll(session):
    messages = []
    assert max(run_turn(session, messages) for _ in range(4)) < INTERVAL_S / 4


def test_probe_of_the_model_overlaps_a_first_call(session, monkeypatch):
    find_wrong_model, simulation = health.CircuitBreaker.find_wrong_model, session.fleet.simulation
    get_time, nanoseconds = ModelClock.get_time, count()  # A callback takes no virtual time.
    monkeypatch.setattr(ModelClock, "get_time", lambda c: get_time(c) + next(nanoseconds) * 1e-9)
    waits_s, messages = [], []

    async def record_wait(*arguments):
        started_at, error = simulation.now, await find_wrong_model(*arguments)
        waits_s.append(simulation.now - started_at)
        return error

    monkeypatch.setattr(health.CircuitBreaker, "find_wrong_model", record_wait)
    for _ in range(4):
        run_turn(session, messages, max_tokens=20)
    assert waits_s == [0] * 4


def test_first_call_waits_for_the_interval_while_the_store_is_slow(session):
    session.fleet.processes["store-0"].disk_latency_s = 1.5 * first_calls.MAX_COMMIT_DURATION_S
    messages = []
    durations_s = [run_turn(session, messages) for _ in range(8)]
    assert durations_s[-1] > INTERVAL_S
