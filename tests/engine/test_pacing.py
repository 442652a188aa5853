"""The `plas` engine policy holds young programs at their slowdown target."""

import pytest

from plas.protocol.engines import ReleaseContext
from plas.protocol.priority import Priority
from plas.protocol.segments import pack_segment
from tests.engine.driver import EngineDriver, compute_alone_s

OLD_US = 60_000_000


def measure_slowdown(driver, hints):
    """Run one call of 1,000 output tokens beside 20 cold prefills of old programs."""
    attempt_id = driver.submit(0, 2000, 1000, priority=Priority(*hints))
    for _ in range(20):
        driver.submit(0.1, 40_000, 50, OLD_US)
    driver.run()
    assert len(driver.results) == 21
    return driver.finish_times[attempt_id] / compute_alone_s(2000, 0, 1000)


@pytest.mark.parametrize("target", [1.5, 2.0, 2.5])
def test_old_prefills_use_the_slack_of_a_young_call_and_no_more(target):
    assert measure_slowdown(EngineDriver(), (target, 0.0)) == pytest.approx(target, abs=0.06)


def test_slack_from_earlier_calls_lets_old_prefills_run_at_full_speed():
    assert measure_slowdown(EngineDriver(), (1.5, 100.0)) > 2.8


def test_promoted_prefill_keeps_the_bound_when_young_calls_have_no_slack():
    driver = EngineDriver(promotion_threshold_s=10)
    for _ in range(40):
        driver.submit(0, 100, 4000, priority=Priority(1.0, -1.0))
    attempt_id = driver.submit(1, 200_000, 10, OLD_US)
    driver.run()
    result = driver.results[attempt_id]
    assert result.was_promoted
    assert 10 < result.max_wait_s < 11.5 + compute_alone_s(200_000, 0, 1)


@pytest.mark.parametrize(("prompt_tokens", "service_us"), [(20_000, OLD_US // 2), (40_000, OLD_US)])
def test_old_call_with_less_service_or_a_larger_context_runs_first(prompt_tokens, service_us):
    driver = EngineDriver(max_num_seqs=1)
    overtaken_id = driver.submit(0, 20_000, 100, OLD_US)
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


def test_short_young_prompt_overtakes_a_long_cold_one():
    driver = EngineDriver()
    driver.submit(0, 200_000, 10, priority=Priority(2.5, 0.0))
    attempt_id = driver.submit(0.5, 300, 10, priority=Priority(2.5, 0.0))
    driver.run()
    assert driver.finish_times[attempt_id] < 1.5


def test_deferred_old_calls_leave_room_for_contexts_between_calls():
    driver = EngineDriver(cache_tokens=100_000)
    for _ in range(20):
        driver.submit(0, 9000, 100, OLD_US)
    driver.run(until_s=0.5)
    assert 60_000 < driver.engine.get_load()[2] <= 72_500


def test_outputs_of_preempted_calls_do_not_shrink_the_batch_of_promoted_ones():
    driver = EngineDriver(cache_tokens=100_000, promotion_threshold_s=1)
    for _ in range(400):
        driver.submit(0, 2000, 1000, OLD_US)
    driver.run()
    # One quantum of each call takes about 55 s in full batches.
    assert max(result.max_wait_s for result in driver.results.values()) < 80


def test_engine_counts_the_waiting_calls_that_are_promoted():
    driver = EngineDriver(max_num_seqs=1)
    for waited_s in (130.0, 125.0, 120.0, 0.0):
        driver.submit(0, 1000, 1000, waited_s=waited_s, priority=Priority(2.0, 0.0))
    driver.run(until_s=0.5)
    assert driver.engine.scheduler.count_promoted_waiting() == 2


def test_calls_from_a_long_shard_queue_do_not_starve_a_promoted_call():
    driver = EngineDriver(promotion_threshold_s=10, max_num_seqs=1)
    for index in range(60):
        driver.submit(index, 1000, 125, OLD_US, waited_s=1000.0 + index)
    attempt_id = driver.submit(0.5, 1000, 10, OLD_US)
    driver.run()
    assert 10 < driver.results[attempt_id].max_wait_s < 15
