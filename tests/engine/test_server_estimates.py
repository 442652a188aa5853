"""The adapter's estimates of slots and step time, and the attempts that a slow server returns."""

import random

import pytest

from plas.engine.adapter.calibration import Calibration
from plas.engine.adapter.chunks import Delta
from plas.engine.adapter.load_tracker import LoadTracker
from plas.engine.adapter.server_load import ServerLoad
from plas.engine.adapter.slots import QUEUED_DELAY_S, REJECTED_DELAY_S, SlotLimit
from plas.protocol.engines import EngineSpec, Finished, ReturnCalls
from plas.protocol.priority import Priority
from plas.protocol.segments import pack_segment
from tests.engine.server_harness import Harness


def test_slots_recover_within_twice_the_delay_and_only_up_to_their_limit():
    slots = SlotLimit(128, None, time_scale=1.0)
    slots.decrease(1, REJECTED_DELAY_S, 0.0)
    counts = []
    for tick in range(300):
        slots.recover(0, tick * REJECTED_DELAY_S / 100)
        counts.append(slots.count)
    assert (counts[99], counts[100], counts[149], counts[-1]) == (1, 2, 2, 128)
    slots.increase(127, QUEUED_DELAY_S)
    assert slots.count == 128
    slots.increase(128, QUEUED_DELAY_S)
    assert slots.count == 160


@pytest.mark.parametrize(
    ("running_counts", "waiting_count", "tokens_per_s", "prefill_share", "expected_slots"),
    [
        pytest.param([4, 4, 3, 4, 3], 9, 400, 0.1, 4, id="full"),
        pytest.param([4, 4, 4, 4], 9, 400, 0.1, 128, id="briefly full"),
        pytest.param([4, 6, 8, 10, 12], 9, 400, 0.1, 128, id="growing batch"),
        pytest.param([2, 2, 2, 2, 2], 9, 20, 1.0, 128, id="prefill backlog"),
        pytest.param([4, 4, 4, 4, 4], 9, 0, 0.0, 128, id="hung"),
        pytest.param([128], 0, 400, 0.1, 160, id="no queue"),
    ],
)
def test_reported_load_sets_the_slots(
    running_counts, waiting_count, tokens_per_s, prefill_share, expected_slots
):
    requests = Harness(max_num_seqs=None).engine.requests
    tracker = LoadTracker(requests)
    for now, running_count in enumerate(running_counts):
        requests.total_prefill_s = prefill_share * now
        tracker.record_load(ServerLoad(running_count, waiting_count, tokens_per_s * now), now)
    assert requests.slots.count == expected_slots


@pytest.mark.parametrize(
    ("prompt_tokens", "age_s", "step_s", "is_slow"),
    [
        (10, 0.0, 0.02, False),
        (10, 0.0, 0.2, True),
        (20_000, 1.0, 0.2, False),
        (20_000, 1.0, 2.0, True),
        (20_000, 2.0, 0.2, True),
    ],
)
def test_canary_makes_a_server_slow_unless_a_prefill_explains_it(
    prompt_tokens, age_s, step_s, is_slow
):
    harness = Harness()
    harness.dispatch_call(0, is_streaming=False, prompt=pack_segment(0, prompt_tokens))
    harness.advance_time(age_s)
    harness.engine.accept_step_time(step_s, age_s)
    harness.advance_time(1.0)
    spec = harness.engine.spec
    expected_s = step_s if is_slow else 0.008
    assert spec.cost_model.step_overhead_s / spec.speed == pytest.approx(expected_s, rel=0.1)
    assert (spec.confidence > 0) == is_slow


def test_fast_prefills_do_not_make_the_steps_look_fast():
    """Otherwise the busiest of equal servers looks fastest, and calls move there."""
    calibration, generator = Calibration(EngineSpec(0, "engine", 1_000_000), 1.0), random.Random(0)
    for index in range(8):
        mark = calibration.build_mark(0, 2.0 * index)
        for _ in range(generator.randint(5, 25)):
            calibration.record_prefill(0, 30_000, 1.0)
        calibration.sample_interval(mark, 80, 2.0 * (index + 1))
    assert calibration.timing_model.step_overhead_s == pytest.approx(0.025, rel=0.3)


def test_slow_server_returns_only_attempts_that_can_move():
    harness = Harness(max_num_seqs=6)
    harness.dispatch_call(0, is_streaming=False)
    harness.dispatch_call(1)
    harness.dispatch_call(2)
    harness.send_delta(2, Delta("A retry could contradict this."))
    harness.dispatch_call(3, priority=Priority(overdue_in_s=0.0))
    harness.dispatch_call(4, attempt=4, priority=Priority(slowdown_target=2.0))
    harness.dispatch_call(5, prompt=pack_segment(5, 1000), priority=Priority(slowdown_target=2.0))
    harness.dispatch_call(6)
    harness.engine.accept_step_time(0.2, 0.0)
    for call_count, expected_ids in ((1, [6]), (10, [6, 0, 1])):
        harness.engine.handle_command(ReturnCalls(0, call_count, context_tokens=1000), 0.0)
        results = harness.list_reports(Finished)
        assert [result.attempt_id for result in results] == expected_ids
    assert {result.outcome for result in results} == {"aborted"}
    assert sorted(harness.open_requests) == [2, 3, 4, 5]


@pytest.mark.parametrize(
    ("measured_step_s", "age_s", "expected_ids", "needs_canary"),
    [
        pytest.param(None, 0, [2], True, id="unmeasured"),
        pytest.param(0.01, 0, [2], False, id="fast tokens"),
        pytest.param(3.0, 0, [2, 0, 1], False, id="slow tokens"),
        pytest.param(3.0, 31, [2], True, id="outdated measurement"),
    ],
)
def test_delayed_requests_move_no_running_call_unless_tokens_are_slow(
    measured_step_s, age_s, expected_ids, needs_canary
):
    harness = Harness(max_num_seqs=2)
    for attempt_id in range(10, 14):
        harness.dispatch_call(attempt_id, is_streaming=False)
        harness.advance_time(3.0)
        harness.send_delta(attempt_id, Delta("a"))
        harness.complete_request(attempt_id)
    assert harness.engine.requests.predict_decode_step_s() > 0.1
    if measured_step_s is not None:
        harness.engine.accept_step_time(measured_step_s, harness.now)
    harness.advance_time(age_s)
    for attempt_id in range(3):
        harness.dispatch_call(attempt_id, is_streaming=False)
    harness.engine.handle_command(ReturnCalls(0, 10, context_tokens=1000), harness.now)
    results = harness.list_reports(Finished)
    assert [item.attempt_id for item in results if item.outcome == "aborted"] == expected_ids
    assert harness.engine.requests.needs_step_time == needs_canary


def test_variant_shares_no_cached_context_with_its_model():
    harness, shared_tokens = Harness(), []
    for attempt_id, variant in enumerate(["", "sql", "sql", ""]):
        harness.dispatch_call(attempt_id, prompt=pack_segment(0, 1000), variant=variant)
        shared_tokens.append(harness.complete_request(attempt_id).shared_tokens)
    assert shared_tokens == [0, 0, 1000, 1000]
