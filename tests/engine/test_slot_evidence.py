"""Only evidence ends a request or lowers a server's slots, and time alone restores them."""

from contextlib import ExitStack, closing

import pytest

from plas.engine.adapter.client import ServerError
from plas.engine.adapter.load_tracker import LoadTracker
from plas.engine.adapter.server_load import ServerLoad
from plas.engine.adapter.slots import QUEUED_DELAY_S
from plas.engine.adapter.timeouts import is_stalled
from plas.protocol.sampling import Sampling
from plas.protocol.segments import pack_segment
from tests.engine.server_harness import CONTEXT_TOKENS, Harness
from tests.engine.virtual_server import HANG, VirtualServer

SLOT_COUNT = 128


@pytest.fixture
def create_server():
    with ExitStack() as stack:
        yield lambda kind: stack.enter_context(closing(VirtualServer(kind, SLOT_COUNT)))


def format_metrics(running_count, waiting_count, output_tokens, used_tokens=0, deferred_count=0):
    values = {
        "num_requests_running": running_count,
        "num_requests_waiting": waiting_count,
        'num_requests_waiting_by_reason{reason="capacity"}': waiting_count - deferred_count,
        'num_requests_waiting_by_reason{reason="deferred"}': deferred_count,
        "generation_tokens_total": int(output_tokens),
        "kv_cache_usage_perc": used_tokens / CONTEXT_TOKENS,
    }
    return "".join(f"vllm:{name} {value}\n" for name, value in values.items())


def start_streams(server, count):
    """Only the first one gets tokens."""
    server.decoding_indexes.add(0)
    for attempt_id in range(count):
        server.dispatch_call(attempt_id, is_streaming=True)


def get_state(server):
    return server.get_outcomes(), server.engine.requests.slots.count


@pytest.mark.parametrize(
    "report_load",
    [
        pytest.param(lambda now: format_metrics(3, 0, 4 * now), id="cache miss"),
        pytest.param(lambda now: format_metrics(1, 0, 4 * now), id="media download"),
        pytest.param(lambda now: format_metrics(1, 2, 4 * now, deferred_count=2), id="grammar"),
        pytest.param(lambda now: format_metrics(2, 1, 4 * now, 1000 * now), id="slow prefill"),
    ],
)
def test_late_first_token_without_a_reported_queue_changes_nothing(create_server, report_load):
    server = create_server("vllm")
    server.report_load = lambda: report_load(server.now)
    start_streams(server, 3)
    server.run_for(25)
    assert get_state(server) == ({}, SLOT_COUNT)


def test_reported_queue_returns_only_as_many_streams_as_it_holds(create_server):
    server = create_server("vllm")
    server.report_load = lambda: format_metrics(2, 1 - len(server.get_outcomes()), 4 * server.now)
    start_streams(server, 3)
    server.run_for(25)
    assert get_state(server) == ({2: "aborted"}, 2)


@pytest.mark.parametrize(
    ("canary_behavior", "expected"), [(None, ({}, SLOT_COUNT)), (HANG, ({1: "aborted"}, 1))]
)
def test_canary_tells_hidden_reasoning_from_a_queue(create_server, canary_behavior, expected):
    server = create_server("generic")
    server.canary_behavior = canary_behavior
    start_streams(server, 2)
    server.run_for(30)
    assert (get_state(server), len(server.canary_times)) == (expected, 1)


def test_call_that_a_rejection_has_left_without_a_slot_gets_one_beside_a_stream(create_server):
    server = create_server("generic")
    start_streams(server, 2)
    server.answer_request(1, ServerError("HTTP 503", 503))
    assert server.engine.requests.slots.count == 1
    server.run_for(7)
    server.dispatch_call(2)
    server.dispatch_call(3)
    server.run_for(4)
    assert len(server.responses) >= 3


def test_slots_of_an_idle_server_recover():
    harness = Harness(max_num_seqs=SLOT_COUNT)
    harness.dispatch_call(0, is_streaming=False)
    harness.engine.requests.slots.decrease(1, QUEUED_DELAY_S, 0.0)
    harness.complete_request(0)
    harness.advance_time(3 * QUEUED_DELAY_S)
    assert harness.engine.spec.max_num_seqs == SLOT_COUNT


@pytest.mark.parametrize("is_streaming", [False, True])
def test_prefill_that_only_the_cache_usage_shows_is_no_hang(create_server, is_streaming):
    server = create_server("vllm")
    server.report_load = lambda: format_metrics(1, 0, 0, 100 * min(server.now, 200))
    server.canary_behavior = HANG
    server.dispatch_call(0, is_streaming=is_streaming)
    server.run_for(200)
    assert not server.get_outcomes()
    server.run_for(15)
    assert server.get_outcomes() == {0: "lost"}


@pytest.mark.parametrize(("list_behavior", "deadline_s"), [(None, 128), (HANG, 10)])
def test_prefill_on_an_unmeasured_server_can_be_slow(create_server, list_behavior, deadline_s):
    server = create_server("generic")
    server.dispatch_call(0, is_streaming=True, prompt=pack_segment(0, 12_000))
    server.canary_behavior, server.list_behavior = HANG, list_behavior
    server.run_for(200)
    assert deadline_s <= server.left_at <= deadline_s + 15


@pytest.mark.parametrize("is_streaming", [False, True])
def test_stall_deadline_allows_for_the_miss_of_a_context_that_should_be_cached(is_streaming):
    harness, prompt = Harness(cache_tokens=10**7), pack_segment(0, 90_000)
    harness.reported_prompt_tokens = 90_000
    harness.dispatch_call(0, prompt=prompt)
    harness.generate_tokens(0, 1)
    harness.complete_request(0)
    harness.dispatch_call(1, prompt=prompt + pack_segment(1, 10), is_streaming=is_streaming)
    assert not is_stalled(harness.engine.requests, 2.0, 9.0)
    assert is_stalled(harness.engine.requests, 2.0, 13.0)


@pytest.mark.parametrize(("running_count", "deadline_s"), [(0, 600), (1, 1600)])
def test_silent_stream_stays_while_the_reports_show_steps_within_its_limit(
    running_count, deadline_s
):
    """A parser withholds a tool call of up to 10,000 tokens, at 10 tokens per second."""
    harness = Harness()
    harness.dispatch_call(0, sampling=Sampling(10_000))
    harness.generate_tokens(0, 1)
    tracker = LoadTracker(harness.engine.requests)
    while harness.open_requests:
        harness.advance_time(1.0)
        tracker.record_load(ServerLoad(running_count, 0, int(10 * harness.now)), harness.now)
    assert harness.now == pytest.approx(deadline_s, abs=3)


def report_queue(requests, used_tokens):
    """Return a tracker that has seen a queue behind 4 running requests for 5 s."""
    tracker = LoadTracker(requests)
    for now in range(5):
        tracker.record_load(ServerLoad(4, 9, 400 * now, used_tokens=used_tokens), now)
    assert requests.slots.count == 4
    return tracker


@pytest.mark.parametrize(
    ("full_tokens", "prompt_tokens", "later_load", "expected_slots"),
    [
        pytest.param(90_000, 10, (4, 0, 400), SLOT_COUNT, id="cleared cache"),
        pytest.param(90_000, 10, (4, 0, 30_000), 9, id="smaller requests"),
        pytest.param(40_000, 70_000, (4, 0, 400), SLOT_COUNT, id="large queued prompt"),
        pytest.param(90_000, 10, (4, 0, 70_000), 4, id="nearly full cache"),
        pytest.param(90_000, 10, (1, 0, 22_000), 4, id="fewer requests of the same size"),
        pytest.param(90_000, 10, (0, 0, 0), 4, id="no request of known size"),
        pytest.param(90_000, 10, (4, 1, 400), 4, id="queue"),
        pytest.param(40_000, 10, (4, 0, 400), 4, id="queue beside free cache space"),
    ],
)
def test_slots_that_a_full_cache_has_lowered_follow_the_size_of_the_requests(
    full_tokens, prompt_tokens, later_load, expected_slots
):
    harness = Harness(max_num_seqs=SLOT_COUNT)
    harness.reported_prompt_tokens = prompt_tokens
    harness.dispatch_call(0, prompt=pack_segment(0, prompt_tokens))
    tracker = report_queue(harness.engine.requests, full_tokens)
    harness.engine.end_attempt(0, "aborted", "cancelled", 5.0)
    running_count, waiting_count, used_tokens = later_load
    tracker.record_load(ServerLoad(running_count, waiting_count, 2000, used_tokens=used_tokens), 5)
    assert harness.engine.requests.slots.count == expected_slots


def test_prompt_that_is_partly_prefilled_counts_as_a_large_request():
    harness = Harness(max_num_seqs=SLOT_COUNT)
    tracker = report_queue(harness.engine.requests, 90_000)
    harness.dispatch_call(0, prompt=pack_segment(0, 22_000))
    tracker.record_load(ServerLoad(1, 0, 2000, used_tokens=2000), 5)
    assert harness.engine.requests.slots.count == 4


def test_waiting_calls_start_once_a_full_cache_has_cleared(create_server):
    server = create_server("vllm")
    server.report_load = lambda: format_metrics(4, 9, 400 * server.now, 0.9 * CONTEXT_TOKENS)
    server.dispatch_call(0)
    server.run_for(10)
    assert get_state(server) == ({}, 4)
    server.report_load = lambda: format_metrics(len(server.responses), 0, 400 * server.now, 100)
    for attempt_id in range(1, 12):
        server.dispatch_call(attempt_id)
    assert (server.get_outcomes(), len(server.responses)) == ({}, 12)
