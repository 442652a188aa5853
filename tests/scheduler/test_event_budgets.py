"""A scheduler handles a backlog in events of bounded CPU time, and in a safe order."""

import asyncio
import random
import time
from contextlib import closing
from itertools import count

import pytest
from msgspec.structs import replace

from plas.protocol import calls
from plas.protocol.frames import ReportFrame
from plas.protocol.statistics import GetStats, ShardStats
from plas.protocol.usage import GetUsage
from plas.protocol.wire import Ping
from plas.runtime.budget import BUDGET_S
from plas.scheduler.server import messages, stats_queries
from plas.scheduler.server.inbox import MAX_REQUESTS_PER_COMMIT, Inbox
from plas.scheduler.shard import Shard
from plas.store.interface import Layout
from tests.scheduler.test_rankings import QUERY
from tests.scheduler.test_server import (
    InterruptedStore,
    RecordingConnection,
    build_submit,
    start_server,
)
from tests.store.memory_store import MemoryStore
from tests.store.servers import wait_until

BACKLOG_LENGTH = 4 * MAX_REQUESTS_PER_COMMIT


class CpuClock:
    """Only `spend_budget` advances it."""

    cpu_s = 0.0

    def spend_budget(self):
        self.cpu_s += 2 * BUDGET_S


@pytest.fixture(autouse=True)
def clock(monkeypatch):
    clock = CpuClock()
    monkeypatch.setattr(time, "thread_time", lambda: clock.cpu_s)
    return clock


@pytest.fixture
def run_with_server():
    """The server's commit loop does not run, so a test calls each event itself."""

    def run_test(test):
        async def start_and_run():
            server, connection, task = start_server(InterruptedStore(database))
            task.cancel()
            test(server, connection)

        asyncio.run(start_and_run())

    with closing(MemoryStore()) as database:
        database.open(Layout(0, 1, 1))
        yield run_test


def record_calls(monkeypatch, method_name, on_call=lambda: None):
    """Return a list that receives the arguments of each call of a shard's method."""
    arguments = []
    monkeypatch.setattr(Shard, method_name, lambda _, *items: (arguments.append(items), on_call()))
    return arguments


def test_usage_requests_count_toward_the_limit_of_a_commit(run_with_server, monkeypatch):
    def send_requests(server, connection):
        server.receive_messages(connection, [GetUsage(i, 0) for i in range(BACKLOG_LENGTH)])
        assert server._handle_inbox(MAX_REQUESTS_PER_COMMIT)

    requests = record_calls(monkeypatch, "handle_usage_request")
    run_with_server(send_requests)
    assert len(requests) == MAX_REQUESTS_PER_COMMIT


def test_closed_connection_loses_its_requests_and_lifts_no_limit(run_with_server, monkeypatch):
    def send_requests(server, connection):
        server.accept_connection(closed := RecordingConnection())
        server.receive_messages(closed, [build_submit(-1)])
        server.receive_messages(connection, list(map(build_submit, range(BACKLOG_LENGTH))))
        server.forget_connection(closed)
        assert not requests
        while server._handle_inbox(MAX_REQUESTS_PER_COMMIT):
            pass

    requests = record_calls(monkeypatch, "handle_request")
    run_with_server(send_requests)
    assert [request.request_id for _, request, _ in requests] == list(range(BACKLOG_LENGTH))


def test_expensive_work_takes_many_events_and_delays_no_ping(run_with_server, monkeypatch, clock):
    def send_backlog(server, connection):
        server.accept_connection(host := RecordingConnection())
        server.receive_messages(host, [ReportFrame(0, "host", 1, i, 0.0, []) for i in range(8)])
        server.receive_messages(connection, list(map(build_submit, range(8))))
        for node_id in count():
            server.receive_messages(host, [Ping("engine_host", node_id=node_id)])
            initial_counts = len(frames), len(requests)
            has_backlog = server._handle_inbox(MAX_REQUESTS_PER_COMMIT)
            assert server._peers.pings[host].node_id == node_id
            assert len(frames) - initial_counts[0] <= 1 and len(requests) - initial_counts[1] <= 1
            if not has_backlog:
                break

    frames = record_calls(monkeypatch, "handle_frame", clock.spend_budget)
    requests = record_calls(monkeypatch, "handle_request", clock.spend_budget)
    run_with_server(send_backlog)
    assert [items[0].number for items in frames] == list(range(8)) and len(requests) == 8


def test_full_backlog_rejects_new_work_but_no_resend(run_with_server, monkeypatch):
    def send_requests(server, connection):
        server.receive_messages(connection, list(map(build_submit, range(20))))
        waits = calls.GetCall(20, 0, "tenant", "p", "c", calls.Wait.STREAM)
        resend = calls.GetCall(21, 0, "tenant", "p", "c", calls.Wait.STREAM, has_output=True)
        server.receive_messages(connection, [waits, resend])
        server._handle_inbox(MAX_REQUESTS_PER_COMMIT)
        assert connection.error_codes == dict.fromkeys(range(10, 20), "scheduler_overloaded")

    monkeypatch.setattr(messages, "MAX_BACKLOG_BYTES", 100_000)
    requests = record_calls(monkeypatch, "handle_request")
    run_with_server(send_requests)
    assert [request.request_id for _, request, _ in requests] == [21, *range(10), 20]


@pytest.mark.parametrize("seed", range(20))
def test_request_follows_every_earlier_message_wherever_an_event_ends(seed):
    rng, inbox, sent, handled = random.Random(seed), Inbox(), [], []

    def handle_some(items):
        for item in items:
            handled.append(item[1].number if type(item) is tuple else item.request.request_id)
            if rng.random() < 0.3:
                return

    while len(sent) < 200 or len(handled) < len(sent):
        connection, action = rng.choice("abc"), rng.randrange(5)
        if action == 0 and len(sent) < 200:
            inbox.add_request(connection, build_submit(len(sent)))
            sent.append("request")
        elif action < 3 and len(sent) < 200:
            inbox.add_message(connection, ReportFrame(0, "host", 1, len(sent), 0.0, []))
            sent.append(connection)
        elif action == 3:
            handle_some(inbox.take_early_messages(connection))
        else:
            handle_some(inbox.take_round())
            handle_some(inbox.take_requests(4))
    assert sorted(handled) == list(range(200)) and not (inbox.has_backlog() or inbox.request_bytes)
    for position, number in enumerate(handled):
        later = (other for other in handled[position:] if other < number)
        assert not any(sent[number] in ("request", sent[other]) for other in later)


def test_dashboard_polls_share_a_scan_that_takes_many_events(monkeypatch, clock):
    scans = []

    def scan_programs(*_arguments):
        scans.append(0)
        for _ in range(10):
            scans[-1] += 1
            clock.spend_budget()
            yield

    async def send_polls():
        server, connection, task = start_server(InterruptedStore(database))
        server.receive_messages(connection, [GetStats(i, 0, program_query=QUERY) for i in range(8)])
        server.receive_messages(connection, [GetStats(8, 0)])
        assert server._handle_inbox(0) and scans == [1] and list(connection.error_codes) == [8]
        await wait_until(lambda: len(connection.error_codes) == 9)
        task.cancel()

    monkeypatch.setattr(stats_queries, "scan_programs", scan_programs)
    monkeypatch.setattr(stats_queries, "MAX_WAIT_S", 60)
    with closing(MemoryStore()) as database:
        database.open(Layout(0, 1, 1))
        asyncio.run(send_polls())
    assert scans == [10]


def test_poll_does_not_wait_for_a_long_scan(run_with_server, monkeypatch, clock):
    def send_poll(server, connection):
        connection.send = replies.append
        server.receive_messages(connection, [GetStats(0, 0, program_query=QUERY)])
        assert server._handle_inbox(0) and not replies
        monkeypatch.setattr(stats_queries, "MAX_WAIT_S", 0.0)
        assert server._handle_inbox(0)

    replies = []
    monkeypatch.setattr(
        stats_queries, "scan_programs", lambda *_: (clock.spend_budget() for _ in count())
    )
    run_with_server(send_poll)
    assert [(type(reply), reply.programs) for reply in replies] == [(ShardStats, None)]


@pytest.mark.parametrize(("retention_s", "expected_count"), [(5.0, 0), (86400.0, 1), (None, 1)])
def test_changed_retention_cancels_the_expiries(
    run_with_server, monkeypatch, retention_s, expected_count
):
    def reload_config(server, _connection):
        server.config = replace(server.config, retention_s=5.0)
        server.apply_config(replace(server.config, retention_s=retention_s))

    cancellations = record_calls(monkeypatch, "cancel_expiries")
    run_with_server(reload_config)
    assert len(cancellations) == expected_count


def test_full_backlog_rejects_no_report_of_an_abandoned_call(run_with_server, monkeypatch):
    def send_report(server, connection):
        report = calls.AbandonCall(0, 0, "tenant", "p", "c", "c", b"body")
        server.receive_messages(connection, [report])
        server._handle_inbox(MAX_REQUESTS_PER_COMMIT)

    monkeypatch.setattr(messages, "MAX_BACKLOG_BYTES", 0)
    requests = record_calls(monkeypatch, "handle_request")
    run_with_server(send_report)
    assert len(requests) == 1
