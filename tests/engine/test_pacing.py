"""The `plas` engine policy holds foreground programs at their slowdown target."""

import pytest

from plas.protocol.engines import ReleaseContext
from plas.protocol.priority import WAIT_TIMEOUT_CAUSE, Priority
from plas.protocol.segments import pack_segment
from tests.engine.driver import EngineDriver, compute_alone_s

LONG_PROGRAM_US = 60_000_000


def measure_slowdown(driver, priority):
    """Run one call of 1,000 output tokens beside 20 cold prefills of long programs."""
    attempt_id = driver.submit(0, 2000, 1000, priority=priority)
    for _ in range(20):
        driver.submit(0.1, 40_000, 50, LONG_PROGRAM_US)
    driver.run()
    assert len(driver.results) == 21
    return driver.finish_times[attempt_id] / compute_alone_s(2000, 0, 1000)


@pytest.mark.parametrize("target", [1.5, 2.0, 2.5])
def test_background_prefills_use_the_slack_of_a_foreground_call_and_no_more(target):
    assert measure_slowdown(EngineDriver(), Priority(target, 0.0)) == pytest.approx(
        target, abs=0.06
    )


def test_slack_from_earlier_calls_lets_background_prefills_run_at_full_speed():
    assert measure_slowdown(EngineDriver(), Priority(1.5, 100.0)) > 2.8


@pytest.mark.parametrize(
    ("prompt_tokens", "service_us"), [(20_000, LONG_PROGRAM_US // 2), (40_000, LONG_PROGRAM_US)]
)
def test_background_call_with_less_service_or_a_larger_context_runs_first(
    prompt_tokens, service_us
):
    driver = EngineDriver(max_num_seqs=1)
    overtaken_id = driver.submit(0, 20_000, 100, LONG_PROGRAM_US)
    attempt_id = driver.submit(0.1, prompt_tokens, 100, service_us)
    driver.run()
    assert driver.finish_times[attempt_id] < driver.finish_times[overtaken_id]


def test_release_evicts_a_finished_branch_and_keeps_its_parent():
    driver = EngineDriver(cache_tokens=35_000)
    other, parent = pack_segment(1, 10_000), pack_segment(2, 10_000)
    branches = [parent + pack_segment(index, 4000) for index in (3, 4)]
    driver.submit(0, other, 1)
    for branch in branches:
        driver.submit(1, branch, 1, program_id="p")
    driver.send(5, ReleaseContext(0, "tenant", "p", parent + pack_segment(5, 100)))
    driver.submit(6, 20_000, 1)
    driver.run()
    cache = driver.engine.scheduler.cache
    assert [cache.match_prefix(branch)[0] for branch in branches] == [10_000, 10_000]
    assert 0 < cache.match_prefix(other)[0] < 10_000


def test_short_foreground_prompt_overtakes_a_long_cold_one():
    driver = EngineDriver()
    driver.submit(0, 200_000, 10, priority=Priority(2.5, 0.0))
    attempt_id = driver.submit(0.5, 300, 10, priority=Priority(2.5, 0.0))
    driver.run()
    assert driver.finish_times[attempt_id] < 1.5


def test_deferred_background_calls_leave_capacity_for_contexts_between_calls():
    driver = EngineDriver(cache_tokens=100_000)
    for _ in range(20):
        driver.submit(0, 9000, 100, LONG_PROGRAM_US)
    driver.run(until_s=0.5)
    assert 60_000 < driver.engine.get_load()[2] <= 72_500


def test_promoted_prefill_is_paced_until_it_is_overdue():
    driver = EngineDriver()
    for _ in range(40):
        driver.submit(0, 100, 4000, priority=Priority(1.0, -1.0))
    attempt_id = driver.submit(1, 200_000, 1, LONG_PROGRAM_US, priority=Priority(overdue_in_s=5))
    driver.run()
    result, alone_s = driver.results[attempt_id], compute_alone_s(200_000, 0, 1)
    assert result.was_promoted
    assert alone_s + 3 < result.max_wait_s < alone_s + 5


def test_slow_decode_steps_of_other_calls_do_not_delay_an_overdue_call():
    driver = EngineDriver()
    for index in range(120):
        driver.submit(0, pack_segment(1, 250_000) + pack_segment(2 + index, 10), 1000)
    attempt_id = driver.submit(30, 60_000, 1, priority=Priority(overdue_in_s=0))
    driver.run(until_s=60)
    assert driver.results[attempt_id].max_wait_s < compute_alone_s(60_000, 0, 1) + 0.3


def test_call_returns_to_the_shard_at_the_threshold_counted_from_its_last_token():
    driver = EngineDriver(promotion_threshold_s=10, max_num_seqs=1)
    preempted_id = driver.submit(0, 1000, 1000, LONG_PROGRAM_US)
    driver.submit(1, 100, 4000, priority=Priority(2.0))
    waiting_id = driver.submit(2, 1000, 10, LONG_PROGRAM_US, waited_s=1.5)
    driver.run()
    for attempt_id, expected_at in [(preempted_id, 11), (waiting_id, 10.5)]:
        assert driver.results[attempt_id].finish_reason == WAIT_TIMEOUT_CAUSE
        assert driver.finish_times[attempt_id] == pytest.approx(expected_at, abs=0.05)
    assert driver.texts[preempted_id] == driver.results[preempted_id].text != ""


def test_outputs_of_preempted_calls_do_not_shrink_the_batch_of_promoted_ones():
    driver = EngineDriver(cache_tokens=100_000)
    for _ in range(400):
        driver.submit(0, 2000, 1000, LONG_PROGRAM_US, priority=Priority(overdue_in_s=0))
    driver.run()
    # The prefills take 11 s, and one quantum of each call takes 7 s more in full batches.
    assert max(result.first_token_s for result in driver.results.values()) < 20


def test_promoted_calls_wait_for_a_free_slot():
    driver = EngineDriver(max_num_seqs=1)
    for overdue_in_s in (5.0, 5.0, 5.0, None):
        driver.submit(0, 1000, 1000, priority=Priority(overdue_in_s=overdue_in_s))
    driver.run(until_s=0.3)
    assert sum(sequence.rank[0] < 0 for sequence in driver.engine.scheduler.waiting) == 2
