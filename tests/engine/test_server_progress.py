"""How a call gets a token although requests hang or fill a server."""

import asyncio
import json
import math
from types import SimpleNamespace

import pytest

from plas.engine.adapter.chunks import Choice, Chunk, Delta, Usage
from plas.engine.adapter.gauges import fetch_load
from plas.engine.adapter.load_tracker import LoadTracker
from plas.engine.adapter.moves import PREEMPTION_DELAY_S
from plas.engine.adapter.server_load import ServerLoad
from plas.engine.adapter.slots import QUEUED_DELAY_S
from plas.engine.adapter.timeouts import TIMEOUT_GROWTH_RATIO, TOKEN_TIMEOUT_S, is_stalled
from plas.protocol.engines import EngineStatus, Finished
from plas.protocol.priority import WAIT_TIMEOUT_CAUSE, Priority
from plas.protocol.sampling import Sampling
from plas.protocol.segments import pack_segment
from plas.protocol.settings import Limits
from tests.engine.server_harness import THRESHOLD_S, Harness

PROMOTED = Priority(overdue_in_s=0.0)
UNLIMITED = Sampling(Limits().context_tokens)


def start_burst(**last_fields):
    """Return a harness with five requests, of which the server runs the first four, unstreamed."""
    harness = Harness(max_num_seqs=None)
    fields = {"is_streaming": False, "attempt": 5}
    for attempt_id in range(4):
        harness.dispatch_call(attempt_id, **fields)
    harness.dispatch_call(4, **fields | last_fields)
    harness.engine.requests.slots.decrease(4, QUEUED_DELAY_S, 0.0)
    return harness


def start_streams():
    harness = Harness(max_num_seqs=2)
    for attempt_id in range(2):
        harness.dispatch_call(attempt_id, sampling=Sampling(50_000))
        harness.generate_tokens(attempt_id, 1)
    return harness


def test_promoted_call_preempts_until_a_slot_is_free():
    harness = start_burst()
    harness.advance_time(PREEMPTION_DELAY_S)
    harness.dispatch_call(5, priority=PROMOTED)
    assert list(harness.open_requests) == [0, 1, 2, 5]


@pytest.mark.parametrize(
    "fields", [{}, {"is_streaming": True}, {"is_streaming": True, "priority": PROMOTED}]
)
def test_request_that_waits_inside_the_server_returns_for_promotion(fields):
    harness = start_burst(**fields)
    harness.advance_time(THRESHOLD_S - 1)
    assert not harness.list_reports(Finished)
    harness.advance_time(2)
    assert list(harness.open_requests) == [0, 1, 2, 3]
    assert harness.get_result(4).finish_reason == WAIT_TIMEOUT_CAUSE


@pytest.mark.parametrize("is_advanced", [False, True])
def test_whole_response_is_not_preempted(is_advanced):
    harness = Harness()
    harness.dispatch_call(0, is_streaming=False, priority=PROMOTED)
    harness.dispatch_call(1, is_streaming=False, priority=PROMOTED, attempt=5)
    harness.now = PREEMPTION_DELAY_S
    response = Chunk([Choice(message=Delta("answer"), finish_reason="stop")], Usage(10, 100))
    needs_advance = harness.engine.accept_chunk(0, response, harness.now)
    if is_advanced:
        harness.engine.advance(harness.now)
    else:
        assert not needs_advance  # That could preempt another request, although a slot is due.
    assert list(harness.open_requests) == [0]
    assert harness.complete_request(0).text == "answer"
    assert list(harness.open_requests) == [1]


@pytest.mark.parametrize("was_rejected", [False, True])
def test_result_states_whether_the_server_was_overloaded_first(was_rejected):
    harness = Harness()
    harness.dispatch_call(0)
    harness.engine.fail_request(0, "none", 0.0)
    harness.engine.retry_request(0, 0.0, is_overload=was_rejected)
    assert harness.complete_request(0).was_rejected == was_rejected


def test_server_reports_whole_outputs_only_while_it_cannot_preempt():
    harness = start_streams()
    harness.advance_time(1.0)
    step_s = harness.engine.requests.predict_decode_step_s()
    assert harness.list_reports(EngineStatus)[-1].blocked_s >= 50_000 * step_s
    harness.complete_request(0)
    harness.dispatch_call(2, is_streaming=False)
    harness.advance_time(1.0)
    assert harness.list_reports(EngineStatus)[-1].blocked_s == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a server cannot pause a stream")
def test_promoted_call_gets_a_slot_while_streams_fill_the_server():
    harness = start_streams()
    harness.advance_time(PREEMPTION_DELAY_S)
    harness.dispatch_call(2, priority=PROMOTED)
    assert 2 in harness.open_requests


@pytest.mark.parametrize("discarded_count", [0, 1])
def test_silent_request_without_max_tokens_is_retried_after_a_growing_timeout(discarded_count):
    harness = Harness("generic")
    harness.dispatch_call(
        0, is_streaming=False, sampling=UNLIMITED, discarded_count=discarded_count
    )
    harness.advance_time(TIMEOUT_GROWTH_RATIO**discarded_count * TOKEN_TIMEOUT_S - 1)
    assert list(harness.open_requests) == [0]
    harness.advance_time(3)
    assert harness.get_result(0).outcome == "aborted"


@pytest.mark.parametrize(
    ("running_count", "tokens_per_s", "is_kept"), [(1, 50, True), (0, 50, False), (1, 0, False)]
)
@pytest.mark.parametrize("sampling", [UNLIMITED, Sampling(50_000)])
def test_silent_request_is_kept_while_the_metrics_show_that_it_runs(
    running_count, tokens_per_s, is_kept, sampling
):
    harness = Harness(max_num_seqs=None)
    harness.dispatch_call(0, is_streaming=False, sampling=sampling)
    tracker = LoadTracker(harness.engine.requests)
    for now in range(1, int(2 * TOKEN_TIMEOUT_S)):
        harness.advance_time(1)
        if tracker.needs_load(now):
            tracker.record_load(ServerLoad(running_count, 0, now * tokens_per_s), now)
    assert bool(harness.open_requests) == is_kept


@pytest.mark.parametrize(("is_processing", "tokens_per_s"), [(False, 0), (True, 0), (True, 1)])
@pytest.mark.parametrize("sampling", [UNLIMITED, Sampling(50_000)])
def test_silent_request_is_kept_while_llama_cpp_shows_a_slot_that_advances(
    is_processing, tokens_per_s, sampling
):
    async def fetch_slots(_path):
        output = {"n_decoded": 5 + int(tokens_per_s * harness.now)}
        slot = {"is_processing": is_processing, "next_token": [output]}
        return json.dumps([slot, {"is_processing": False}])

    harness, client = Harness("llama.cpp"), SimpleNamespace(fetch=fetch_slots)
    harness.dispatch_call(0, is_streaming=False, sampling=sampling)
    tracker = LoadTracker(harness.engine.requests)
    while harness.now < 2 * TOKEN_TIMEOUT_S:
        harness.advance_time(60)
        tracker.record_load(asyncio.run(fetch_load(client, "llama.cpp", 1)), harness.now)
    assert bool(harness.open_requests) == bool(tokens_per_s)


@pytest.mark.parametrize(
    ("sampling", "running_count", "has_canaries"),
    [
        (Sampling(50_000), 1, False),
        (Sampling(50_000), 1, True),
        (Sampling(50_000), 0, True),
    ],
)
def test_silent_requests_are_kept_if_the_metrics_show_only_one_replica(
    sampling, running_count, has_canaries
):
    harness = Harness(max_num_seqs=None)
    for attempt_id in range(2):
        harness.dispatch_call(attempt_id, is_streaming=False, sampling=sampling)
    tracker = LoadTracker(harness.engine.requests)
    for now in range(30, int(2 * TOKEN_TIMEOUT_S), 30):
        harness.advance_time(30)
        if has_canaries:
            harness.engine.requests.canary_sent_at = now - 5
        tracker.record_load(ServerLoad(running_count, 0, now * running_count), now)
    assert list(harness.open_requests) == [0, 1]


@pytest.mark.parametrize(("replica_count", "is_kept"), [(1, False), (2, True)])
def test_idle_metrics_count_only_if_they_show_every_canary(replica_count, is_kept):
    harness = Harness(max_num_seqs=None)
    harness.dispatch_call(0, is_streaming=False, sampling=Sampling(50_000))
    tracker = LoadTracker(harness.engine.requests)
    for now in range(1, int(2 * TOKEN_TIMEOUT_S)):
        harness.advance_time(1)
        harness.engine.requests.canary_sent_at = now - now % 8 - 0.5
        counted_tokens = 3 * ((now - 1) // (8 * replica_count))  # The counter lags by one poll.
        tracker.record_load(ServerLoad(0, 0, counted_tokens), now)
    assert bool(harness.open_requests) == is_kept


def run_with_hung_requests(harness, samplings_by_time, hang_times):
    """A request's attempt ID is the time at which it is sent, and the key of `hang_times`."""
    tracker = LoadTracker(harness.engine.requests)
    for now in range(1, int(2 * TOKEN_TIMEOUT_S)):
        harness.advance_time(1)
        if now in samplings_by_time:
            harness.dispatch_call(now, is_streaming=False, sampling=samplings_by_time[now])
        if tracker.needs_load(now):
            count = sum(now < hang_times.get(item, math.inf) for item in harness.open_requests)
            tracker.record_load(ServerLoad(count, 0, now), now)
    return list(harness.open_requests)


@pytest.mark.parametrize(
    ("sampling", "expected"), [(UNLIMITED, [1, 10, 50]), (Sampling(50_000), [1, 10, 20, 50])]
)
def test_requests_before_and_after_a_missing_one_are_kept(sampling, expected):
    samplings = {1: UNLIMITED, 10: UNLIMITED, 20: sampling, 50: UNLIMITED}
    assert run_with_hung_requests(Harness(max_num_seqs=None), samplings, {20: 20}) == expected


def test_missing_request_does_not_hide_one_that_hangs_later():
    samplings, hang_times = (
        {1: UNLIMITED, 10: Sampling(50_000), 20: Sampling(50_000)},
        {20: 20, 1: 99},
    )
    assert 1 not in run_with_hung_requests(Harness(max_num_seqs=None), samplings, hang_times)


def test_uncounted_request_without_max_tokens_runs_until_its_deadline():
    """Counts name no request, so a healthy one on another replica resembles one that is lost."""
    harness = Harness(max_num_seqs=None)
    tracker = LoadTracker(harness.engine.requests)
    for attempt_id in range(2):
        harness.dispatch_call(attempt_id, is_streaming=False, sampling=UNLIMITED)
    while harness.open_requests:
        harness.advance_time(1)
        tracker.record_load(ServerLoad(1, 0, int(harness.now)), harness.now)
    assert TOKEN_TIMEOUT_S <= harness.now <= TOKEN_TIMEOUT_S + 2


def test_unstreamed_prefill_can_exceed_its_prediction():
    harness = Harness()
    harness.dispatch_call(0, is_streaming=False, prompt=pack_segment(0, 90_000))
    requests = harness.engine.requests
    prefill_s = requests.predict_prefill_s(requests.by_attempt[0])
    for ratio, expected in ((3, False), (6, True)):
        requests.update_predictions(ratio * prefill_s)
        assert is_stalled(requests, prefill_s, ratio * prefill_s) == expected
