"""Open bugs in which one event's work, or a node's memory, grows with the load."""

import asyncio
import json
import random
import sys
import tracemalloc

import zstandard

from plas.engine.adapter.chunks import Delta
from plas.engine.host import group, result_spool
from plas.gateway.compatible import chat
from plas.protocol import calls
from plas.protocol.engines import Snapshot
from plas.protocol.sampling import Sampling
from plas.protocol.segments import pack_segment
from plas.protocol.settings import Limits
from plas.protocol.usage import TenantUsage, UsageRecord
from plas.scheduler.state.commits import CommitQueue
from plas.scheduler.state.usage import UsageTotals
from plas.store.interface import Acquisition
from tests.engine.test_large_responses import build_chunk
from tests.engine.test_report_budgets import Owner
from tests.gateway.test_large_results import BODY, PATH
from tests.known_issues.marks import check_promise, mark_open_bug
from tests.scheduler.shard_harness import GATEWAY_PEER

MAX_GROWTH = 1.5
"""The ratio of the work at twice a load to that at the load, which exceeds every step size."""


def count_function_calls(function, *arguments):
    events = []
    sys.setprofile(lambda _frame, event, _argument: events.append(event))
    try:
        function(*arguments)
    finally:
        sys.setprofile(None)
    return events.count("call")


@mark_open_bug("a result's log probabilities are decoded and rendered whole")
def test_gateway_renders_log_probabilities_in_steps(scripted, monkeypatch):
    entries, entry_counts, decode = [{"token": "a" * 2000}] * 8000, [], chat.decode_token_data

    def decode_and_count(data):
        entry_counts.append(len((tokens := decode(data)).logprobs))
        return tokens

    monkeypatch.setattr(chat, "decode_token_data", decode_and_count)
    request = scripted.send("POST", PATH, BODY | {"logprobs": True})
    token_data = zstandard.compress(json.dumps({"logprobs": entries}).encode())
    scripted.owner.send_call(scripted.owner.receive(calls.Submit), text="a", token_data=token_data)
    assert request.read_json()[1]["choices"][0]["logprobs"]["content"] == entries
    with check_promise():
        assert max(entry_counts, default=0) < len(entries)


@mark_open_bug("only finished results count toward a host's memory limit")
def test_log_probabilities_of_open_streams_stay_within_the_memory_limit(monkeypatch):
    monkeypatch.setattr(result_spool, "MAX_RESIDENT_BYTES", 1 << 20)
    owner, rng, stream_count = Owner(), random.Random(0), 16
    for attempt_id in range(stream_count):
        owner.start_call(attempt_id, 1, sampling=Sampling(1000, returns_token_data=True))
    tracemalloc.start()
    try:
        for index in range(128):
            for attempt_id in range(stream_count):
                output = owner.harness.engine.requests.by_attempt[attempt_id].attempt.output
                chunk = build_chunk([{"token": rng.randbytes(4096).hex()}])
                output.tokens.add_chunk(chunk, False)
                owner.harness.send_delta(attempt_id, Delta("y"))
            owner.group.report_streams(index / 1000)
            assert len(set(owner.take_streamed_ids())) == stream_count
        size_bytes, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    with check_promise():
        assert size_bytes <= 2 * result_spool.MAX_RESIDENT_BYTES


@mark_open_bug("one snapshot lists all attempts, and a scheduler handles it in one event")
def test_returning_host_lists_its_attempts_in_several_frames(monkeypatch):
    monkeypatch.setattr(group, "MAX_REPORTS_PER_FRAME", 4)
    owner = Owner()
    for attempt_id in range(20):
        owner.start_call(attempt_id, 1)
    owner.attach()
    attempt_counts = [len(snapshot.attempts) for snapshot in owner.take_reports(Snapshot)]
    with check_promise():
        assert max(attempt_counts) <= group.MAX_REPORTS_PER_FRAME


@mark_open_bug("all waiting requests of a closed connection are removed in one event")
def test_work_of_a_lost_gateway_is_independent_of_its_waiting_calls(build_harness):
    def measure_disconnect(call_count):
        harness = build_harness(Limits(active_programs_per_engine=call_count))
        for index in range(call_count):
            fields = "t", f"p{index // 500}", f"c{index}", 1, pack_segment(1, 1), b"a", Sampling(1)
            request = calls.Submit(index, 0, *fields, wait=calls.Wait.FINAL)
            harness.shard.handle_request(GATEWAY_PEER, request, harness.now)
        harness.commit()
        assert sum(len(x.open_calls) for x in harness.shard.programs.live.values()) == call_count
        return count_function_calls(harness.shard.handle_disconnect, GATEWAY_PEER)

    small_count, large_count = measure_disconnect(2000), measure_disconnect(4000)
    with check_promise():
        assert large_count <= MAX_GROWTH * small_count


@mark_open_bug("a new owner indexes the usage of all tenants in one event")
def test_work_of_a_takeover_event_is_independent_of_the_tenant_count():
    def measure_indexing(tenant_count):
        keys = [(1, f"t{index}") for index in range(tenant_count)]
        records = {key: UsageRecord(*key, TenantUsage(), "m") for key in keys}
        return count_function_calls(UsageTotals, 1, records, CommitQueue(0))

    small_count, large_count = measure_indexing(10_000), measure_indexing(20_000)
    with check_promise():
        assert large_count <= MAX_GROWTH * small_count


@mark_open_bug("a new owner reads the whole log before it applies any of it")
def test_memory_of_a_takeover_is_independent_of_the_log_size():
    async def read_page(_first_number):
        return [bytes(4 << 20)]

    def measure_loaded_bytes(commit_count):
        acquisition = Acquisition(2, commit_count, 1, 1)
        asyncio.run(acquisition.load_records(read_page))
        return sum(map(len, acquisition.records))

    small_bytes, large_bytes = measure_loaded_bytes(32), measure_loaded_bytes(64)
    with check_promise():
        assert large_bytes <= MAX_GROWTH * small_bytes


@mark_open_bug("a pending request keeps other forms of its body, which no limit counts")
def test_gateway_counts_the_memory_of_pending_bodies(scripted):
    body = BODY | {"messages": [{"role": "user", "content": "a" * (4 << 20)}]}
    tracemalloc.start()
    try:
        requests = []
        for _ in range(6):
            requests.append(scripted.send("POST", PATH, body))
            scripted.owner.receive(calls.Submit)
        snapshot = tracemalloc.take_snapshot()
    finally:
        tracemalloc.stop()
    counted_bytes = scripted.gateway.owners.capacity.buffered_bytes
    traces = snapshot.filter_traces([tracemalloc.Filter(True, "*/plas/gateway/*")]).traces
    assert counted_bytes >= len(requests) * (4 << 20)
    with check_promise():
        assert sum(trace.size for trace in traces) <= 1.25 * counted_bytes
