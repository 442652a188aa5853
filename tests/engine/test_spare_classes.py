"""Engines give batch and excess calls only what other calls leave."""

import pytest

from plas.engine.adapter.load_tracker import LoadTracker
from plas.engine.adapter.server_load import ServerLoad
from plas.engine.adapter.slots import QUEUED_DELAY_S
from plas.protocol.engines import Finished
from plas.protocol.priority import BATCH, EXCESS, Priority
from plas.protocol.segments import pack_segment
from tests.engine.driver import EngineDriver, compute_alone_s
from tests.engine.server_harness import Harness

FOREGROUND_PRIORITY = Priority(2.43, 0.0)
EXCESS_PRIORITY = Priority(deferred_class=EXCESS, step_ratio=3.9)
BATCH_PRIORITY = Priority(deferred_class=BATCH, step_ratio=2.7)
LONG_PROGRAM_US = 60_000_000


def test_calls_run_by_promotion_then_class_then_weighted_service():
    driver = EngineDriver(max_num_seqs=1)
    calls = [
        (LONG_PROGRAM_US, Priority(overdue_in_s=5.0, deferred_class=BATCH)),
        (LONG_PROGRAM_US, FOREGROUND_PRIORITY),
        (LONG_PROGRAM_US, Priority(weight=100.0)),
        (LONG_PROGRAM_US // 10, Priority()),
        (0, EXCESS_PRIORITY),
        (0, BATCH_PRIORITY),
        (LONG_PROGRAM_US, BATCH_PRIORITY),
    ]
    attempt_ids = [
        driver.submit(0, 1000, 20, service_us, priority=priority)
        for service_us, priority in reversed(calls)
    ]
    driver.run()
    assert sorted(attempt_ids, key=driver.finish_times.get) == attempt_ids[::-1]


@pytest.mark.parametrize(("priority", "slowdown"), [(BATCH_PRIORITY, 2.7), (EXCESS_PRIORITY, 3.9)])
def test_spare_prefills_lengthen_steps_up_to_the_limit_of_their_class(priority, slowdown):
    driver = EngineDriver()
    attempt_id = driver.submit(0, 500, 500, priority=FOREGROUND_PRIORITY)
    for _ in range(250):
        driver.submit(0.1, 4000, 1, priority=priority)
    driver.run()
    measured = driver.finish_times[attempt_id] / compute_alone_s(500, 0, 500)
    assert measured == pytest.approx(slowdown, abs=0.15)


def test_outputs_of_preempted_batch_calls_yield_their_cache():
    driver = EngineDriver(cache_tokens=100_000)
    batch_ids = [driver.submit(0, 100, 12_000, priority=BATCH_PRIORITY) for _ in range(10)]
    driver.submit(70, 100, 10_000, priority=FOREGROUND_PRIORITY)
    attempt_id = driver.submit(80, 20_000, 10, LONG_PROGRAM_US)
    driver.run(until_s=170)
    assert driver.results[attempt_id].max_wait_s < 1
    assert sum(item in driver.results for item in batch_ids) >= 5


def list_aborted_ids(harness):
    return [item.attempt_id for item in harness.list_reports(Finished) if item.outcome == "aborted"]


def test_foreground_call_takes_the_slot_of_the_latest_batch_request():
    harness = Harness(max_num_seqs=3)
    for attempt_id, priority in enumerate([BATCH_PRIORITY, BATCH_PRIORITY, EXCESS_PRIORITY], 1):
        harness.dispatch_call(attempt_id, priority=priority, is_streaming=False)
    harness.dispatch_call(4, priority=FOREGROUND_PRIORITY)
    assert (sorted(harness.open_requests), list_aborted_ids(harness)) == ([1, 3, 4], [2])


@pytest.mark.parametrize(("running_count", "expected_ids"), [(8, [9, 8]), (9, [])])
def test_foreground_call_displaces_the_batch_requests_that_probe_for_more_slots(
    running_count, expected_ids
):
    harness = Harness(max_num_seqs=None)
    tracker = LoadTracker(harness.engine.requests)
    for now in range(5):
        tracker.record_load(ServerLoad(8, 9, 400 * now), now)
    harness.advance_time(5 + QUEUED_DELAY_S)
    tracker.record_load(ServerLoad(8, 0, 4000), 5 + QUEUED_DELAY_S)
    for attempt_id in range(1, 10):
        harness.dispatch_call(attempt_id, priority=BATCH_PRIORITY, is_streaming=False)
    tracker.record_load(ServerLoad(running_count, 9 - running_count, 4400), 5 + QUEUED_DELAY_S)
    harness.dispatch_call(10, priority=FOREGROUND_PRIORITY)
    assert 10 in harness.open_requests
    assert list_aborted_ids(harness) == expected_ids


def test_foreground_call_takes_the_cache_of_batch_requests():
    harness = Harness(max_num_seqs=8)
    for attempt_id in range(1, 4):
        prompt = pack_segment(attempt_id, 20_000)
        harness.dispatch_call(
            attempt_id, prompt=prompt, priority=BATCH_PRIORITY, is_streaming=False
        )
        harness.advance_time(1)
    harness.dispatch_call(4, prompt=pack_segment(4, 30_000), priority=FOREGROUND_PRIORITY)
    assert list_aborted_ids(harness) == []
    harness.dispatch_call(5, prompt=pack_segment(5, 40_000), priority=FOREGROUND_PRIORITY)
    assert (sorted(harness.open_requests), list_aborted_ids(harness)) == ([1, 4, 5], [3, 2])


def test_batch_request_waits_while_the_server_has_a_long_prefill():
    harness = Harness(max_num_seqs=8)
    for attempt_id in (1, 2):
        prompt = pack_segment(attempt_id, 20_000)
        harness.dispatch_call(attempt_id, prompt=prompt, priority=BATCH_PRIORITY)
    assert list(harness.open_requests) == [1]
    harness.generate_tokens(1, 1)
    harness.advance_time(0.1)
    assert list(harness.open_requests) == [1, 2]


def test_background_request_gets_the_step_time_of_batch_requests():
    harness = Harness(max_num_seqs=128)
    harness.dispatch_call(1, priority=Priority(1.01, 0.0))
    harness.dispatch_call(2, priority=BATCH_PRIORITY)
    for attempt_id in (1, 2):
        harness.generate_tokens(attempt_id, 1)
    harness.advance_time(1)
    harness.dispatch_call(3, prompt=pack_segment(3, 4000), priority=Priority())
    assert list(harness.open_requests) == [1, 2, 3]


def test_held_batch_requests_are_sent_smallest_first():
    harness = Harness(max_num_seqs=8)
    for attempt_id, token_count in enumerate([20_000, 12_000, 8000], 1):
        prompt = pack_segment(attempt_id, token_count)
        harness.dispatch_call(attempt_id, prompt=prompt, priority=BATCH_PRIORITY)
    harness.generate_tokens(1, 1)
    harness.advance_time(0.1)
    assert list(harness.open_requests) == [1, 3]


def test_started_batch_stream_keeps_its_slot():
    harness = Harness()
    harness.dispatch_call(1, priority=BATCH_PRIORITY)
    harness.generate_tokens(1, 5)
    harness.dispatch_call(2, priority=FOREGROUND_PRIORITY)
    assert (list(harness.open_requests), list_aborted_ids(harness)) == ([1], [])
