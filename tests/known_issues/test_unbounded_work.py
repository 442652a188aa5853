"""Open bugs in which one event occupies an event loop for an unbounded time."""

import asyncio
from contextlib import closing

import pytest

from plas.protocol.engines import Dispatch
from plas.protocol.statistics import GetStats
from plas.protocol.usage import GetUsage
from plas.scheduler.core import submission
from plas.scheduler.server.inbox import MAX_REQUESTS_PER_COMMIT
from plas.scheduler.shard import Shard
from plas.scheduler.state import erasure, host_prompts
from plas.scheduler.state.usage import UsageTotals
from plas.store.interface import Layout
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.test_cell_outage import send_request, start_request
from tests.known_issues.helpers import fetch_response
from tests.known_issues.marks import check_promise, mark_open_bug, parametrize_trigger
from tests.scheduler.shard_harness import build_finished
from tests.scheduler.test_deleted_calls import complete_chain, delete_call
from tests.scheduler.test_rankings import QUERY
from tests.scheduler.test_server import (
    InterruptedStore,
    RecordingConnection,
    build_submit,
    start_server,
)
from tests.store.memory_store import MemoryStore
from tests.store.servers import wait_until

HISTORY_LENGTH = 50
FAN_OUT = 16
RESPONSES_TOOLS = [{"type": "function", "name": "run", "parameters": {"type": "object"}}]


@pytest.fixture
def store():
    with closing(MemoryStore()) as database:
        database.open(Layout(0, 1, 1))
        yield InterruptedStore(database)


def record_iterated_items(monkeypatch, module, function_name):
    """Return a list that receives each item that the module's generator function yields."""
    items, iterate = [], getattr(module, function_name)

    def iterate_and_record(*arguments):
        for item in iterate(*arguments):
            items.append(item)
            yield item

    monkeypatch.setattr(module, function_name, iterate_and_record)
    return items


def start_fan_out(harness):
    for index in range(FAN_OUT):
        harness.submit(f"branch{index}", parent=f"c{HISTORY_LENGTH - 1}")


@mark_open_bug("each dispatch decodes its whole chain")
def test_redispatch_of_a_fan_out_decodes_its_chain_once(build_harness, monkeypatch):
    harness = build_harness(spec_fields={"is_server": True})
    complete_chain(harness, HISTORY_LENGTH)
    start_fan_out(harness)
    ancestors = record_iterated_items(monkeypatch, host_prompts, "iterate_ancestors")
    harness.restart()
    assert len(harness.host.take_commands(Dispatch)) == FAN_OUT
    with check_promise():
        assert len(ancestors) <= 2 * (HISTORY_LENGTH + FAN_OUT)


@mark_open_bug("each dispatch carries its whole chain if the host lacks its parent")
def test_fan_out_after_a_handover_sends_its_shared_prompt_once(build_harness):
    harness, content = build_harness(spec_fields={"is_server": True}), b"shared text"
    complete_chain(harness, HISTORY_LENGTH, content=content)
    harness.restart()
    start_fan_out(harness)
    dispatches = harness.host.take_commands(Dispatch)
    assert len(dispatches) == FAN_OUT
    with check_promise():
        assert sum(item.prompt_parts.count(content) for item in dispatches) <= 2 * HISTORY_LENGTH


@mark_open_bug("each deleted call that becomes final scans the whole history")
def test_result_with_deleted_follow_ups_scans_the_history_once(harness, monkeypatch):
    complete_chain(harness, HISTORY_LENGTH)
    harness.submit("parent")
    [dispatch] = harness.host.take_commands(Dispatch)
    for index in range(FAN_OUT):
        harness.submit(f"follow-up{index}", parent="parent")
        assert delete_call(harness, f"follow-up{index}") == "deleted"
    summaries = record_iterated_items(monkeypatch, erasure, "iterate_newest_first")
    harness.host.report(build_finished(dispatch))
    with check_promise():
        assert len(summaries) <= 2 * (HISTORY_LENGTH + FAN_OUT)


@mark_open_bug("a shard copies the totals of all tenants, and the gateway selects one")
def test_usage_request_of_one_tenant_copies_no_other_tenant(start_fleet, monkeypatch):
    fleet, records, copy_records = start_fleet(), [], UsageTotals.copy_records

    def copy_and_record(totals, request=None):
        copies = copy_records(totals, request)
        records.extend(copies if request else ())
        return copies

    body = {"messages": [{"role": "user", "content": "a"}], "max_tokens": 1}
    for tenant in "abc":
        send_request(fleet, Request("POST", "/v1/chat/completions", {"x-tenant-id": tenant}, body))
    monkeypatch.setattr(UsageTotals, "copy_records", copy_and_record)
    response = send_request(fleet, Request("GET", "/v1/usage?tenant=a", {"x-tenant-id": "a"}))
    assert [item["tenant"] for item in response.body["tenants"]] == ["a"]
    with check_promise():
        assert {record.tenant for record in records} <= {"a"}


def count_requests_of_first_commit(store, monkeypatch, method_name, send_requests):
    """Return how many requests the shard's method handles before the next commit starts."""
    requests, counts, commit = [], [], store.commit

    async def run_until_commit():
        server, connection, _ = start_server(store)
        send_requests(server, connection)
        await wait_until(lambda: counts)

    def commit_and_count(batches):
        counts.append(len(requests))
        return commit(batches)

    store.commit, store.is_available = commit_and_count, True
    monkeypatch.setattr(Shard, method_name, lambda *arguments: requests.append(arguments))
    asyncio.run(run_until_commit())
    assert counts[0]
    return counts[0]


@mark_open_bug("usage and status queries bypass the queue of requests")
def test_usage_requests_count_toward_the_limit_of_a_commit(store, monkeypatch):
    def send_requests(server, connection):
        requests = [GetUsage(index, 0) for index in range(4 * MAX_REQUESTS_PER_COMMIT)]
        server.receive_messages(connection, requests)

    count = count_requests_of_first_commit(
        store, monkeypatch, "handle_usage_request", send_requests
    )
    with check_promise():
        assert count <= MAX_REQUESTS_PER_COMMIT


@mark_open_bug("any closed connection makes the scheduler handle all queued requests")
def test_closed_connection_keeps_the_limit_of_a_commit(store, monkeypatch):
    def send_requests(server, connection):
        server.accept_connection(other_connection := RecordingConnection())
        requests = list(map(build_submit, range(4 * MAX_REQUESTS_PER_COMMIT)))
        server.receive_messages(connection, requests)
        server.forget_connection(other_connection)

    count = count_requests_of_first_commit(store, monkeypatch, "handle_request", send_requests)
    with check_promise():
        assert count <= MAX_REQUESTS_PER_COMMIT


@mark_open_bug("a full backlog also rejects the resends of admitted streams")
def test_admitted_stream_survives_a_handover_with_a_full_backlog(start_fleet, monkeypatch):
    fleet = start_fleet()
    body = {"messages": [{"role": "user", "content": "a"}], "stream": True}
    body["simulation"] = {"output_tokens": 2000}
    stream = start_request(fleet, Request("POST", "/v1/chat/completions", {}, body))
    fleet.simulation.run_for(3)
    assert not stream.done()
    with monkeypatch.context() as patches:
        patches.setattr("plas.scheduler.server.messages.MAX_BACKLOG_BYTES", 0)
        fleet.stop(0, ["scheduler"])
        fleet.start()
        fleet.simulation.run_for(10)
    fleet.simulation.run_until(stream.done, 200, "no reply")
    with check_promise():
        assert stream.result().error_code is None


@parametrize_trigger("tools", "a copy into the next program is not checked", [], RESPONSES_TOOLS)
def test_conversation_ends_at_its_size_limit(start_fleet, monkeypatch, tools):
    monkeypatch.setattr(submission, "MAX_CONVERSATION_BYTES", 25_000)
    fleet, body = start_fleet(), {"input": "a" * 10_000, "max_output_tokens": 4, "tools": tools}
    for _ in range(6):
        response = fetch_response(fleet, Request("POST", "/v1/responses", {}, body))
        if response.status != 200:
            break
        body["previous_response_id"] = response.body["id"]
    with check_promise():
        assert response.error_code == "context_length_exceeded"


@mark_open_bug("each query of the dashboard visits all live programs")
def test_dashboard_polls_that_arrive_together_share_one_scan(store, monkeypatch):
    scans = []

    async def send_polls():
        server, connection, _ = start_server(store)
        server.receive_messages(connection, [GetStats(i, 0, program_query=QUERY) for i in range(8)])
        await wait_until(lambda: len(connection.error_codes) == 8)

    store.is_available = True
    monkeypatch.setattr(
        "plas.scheduler.server.stats_reply.rank_programs", lambda *_: scans.append(1)
    )
    asyncio.run(send_polls())
    with check_promise():
        assert len(scans) == 1
