"""Grants, caching, preemption and promotion in the simulated engine."""

import math
import random

import pytest

from plas.protocol.engines import Abort, ReleaseContext, SetService, Stream
from plas.protocol.segments import build_segment, pack_segment
from tests.engine.driver import EngineDriver, check_cache, compute_alone_s

POLICIES = ["plas", "fcfs", "autellix"]


def test_follow_up_hits_prompt_and_output():
    driver = EngineDriver()
    prompt = pack_segment(1, 5000)
    first = driver.submit(0, prompt, 100, program_id="p")
    driver.run()
    result = driver.results[first]
    assert len(result.text) == 400
    assert result.output_segment == build_segment("assistant", result.text.encode())
    prompt += result.output_segment + pack_segment(2, 700)
    second = driver.submit(10, prompt, 100, program_id="p")
    driver.run()
    assert (driver.results[second].cached_tokens, driver.results[second].prefill_tokens) == (
        5100,
        700,
    )
    assert driver.results[second].text != result.text


def test_concurrent_calls_compute_a_cold_shared_prefix_once():
    driver = EngineDriver(cache_tokens=60_000)
    for index in range(20):
        driver.submit(0, pack_segment(1, 30_000) + pack_segment(2 + index, 100), 50)
    driver.run()
    assert sum(result.prefill_tokens for result in driver.results.values()) == 32_000


def test_released_context_is_evicted_first():
    driver = EngineDriver("fcfs", cache_tokens=25_000)
    prompts = [pack_segment(index, 10_000) for index in range(3)]
    for index, prompt in enumerate(prompts):
        driver.submit(10 * index, prompt, 5, program_id=f"program-{index}")
    driver.send(15, ReleaseContext(0, "tenant", "program-1"))
    driver.run()
    cache = driver.engine.scheduler.cache
    assert cache.match_prefix(prompts[0])[0] == 10_000
    assert cache.match_prefix(prompts[1])[0] < 5000


def test_engine_stops_at_the_ceiling_without_a_grant():
    driver = EngineDriver(grant_us=50_000, grant_delay_s=math.inf)
    driver.submit(0, 1000, 4000)
    driver.submit(0, 40_000, 10)
    driver.run()
    decoding, cold = driver.engine.snapshot_attempts(100)
    assert 49_800 < decoding.service_us <= 50_000
    assert (decoding.needs_grant, cold.needs_grant) == (True, True)
    assert (cold.service_us, cold.prefill_us) == (0, 768_000)


def test_early_grant_request_hides_the_round_trip():
    driver = EngineDriver(grant_us=250_000, grant_delay_s=0.5)
    attempt_id = driver.submit(0, 1000, 8000)
    driver.run()
    assert driver.finish_times[attempt_id] == pytest.approx(compute_alone_s(1000, 0, 8000))


def test_resumed_attempt_prefills_and_continues_the_text():
    driver = EngineDriver()
    attempt_id = driver.submit(0, 1000, 30, resumed_text="abcd" * 10, resumed_tokens=10)
    complete_id = driver.submit(0, 1000, 1, resumed_text="abcd", resumed_tokens=1)
    driver.run()
    result = driver.results[attempt_id]
    assert (len(result.text), result.prefill_tokens, result.decode_tokens) == (120, 1010, 20)
    assert (driver.results[complete_id].text, driver.results[complete_id].service_us) == ("abcd", 0)


def test_suspended_engine_does_no_work():
    driver = EngineDriver()
    attempt_id = driver.submit(0, 1000, 500)
    driver.schedule(1, lambda: driver.engine.suspend(1))
    driver.run()
    assert driver.engine.get_work(50) == driver.engine.get_work(2) != []
    driver.schedule(101, lambda: driver.engine.resume(101))
    driver.run()
    expected_s = 100 + compute_alone_s(1000, 0, 500)
    assert driver.finish_times[attempt_id] == pytest.approx(expected_s, abs=0.01)


def test_prompt_larger_than_the_cache_fails():
    driver = EngineDriver(cache_tokens=10_000)
    too_large, fitting = driver.submit(0, 10_000, 5), driver.submit(0, 9990, 50)
    driver.run()
    assert driver.results[too_large].outcome == "failed"
    assert "cache_tokens=10000" in driver.results[too_large].finish_reason
    assert (driver.results[fitting].finish_reason, driver.results[fitting].decode_tokens) == (
        "length",
        10,
    )


def test_new_program_preempts_a_full_batch():
    driver = EngineDriver()
    for _ in range(128):
        driver.submit(0, 100, 4000, service_us=60_000_000)
    attempt_id = driver.submit(5, 100, 20)
    driver.run()
    assert driver.finish_times[attempt_id] < 5.6


@pytest.mark.parametrize("policy", ["plas", "fcfs"])
def test_large_prompts_in_a_full_cache_do_not_livelock(policy):
    driver = EngineDriver(policy)
    for index in range(14):
        driver.submit(3 * index, 100_000, 3000)
    driver.run()
    assert len(driver.results) == 14
    assert sum(result.prefill_tokens for result in driver.results.values()) < 2 * 1_400_000


def test_autellix_promotes_a_long_program_under_a_stream_of_short_ones():
    driver = EngineDriver("autellix", promotion_threshold_s=10, max_num_seqs=2)
    for _ in range(4):
        driver.submit(0, 100, 50)
    driver.on_finished = lambda report: driver.submit(driver.now, 100, 50)
    attempt_id = driver.submit(1, 30_000, 600, service_us=100_000_000)
    driver.run(until_s=120)
    result = driver.results[attempt_id]
    assert result.was_promoted
    assert 10 <= result.max_wait_s < 12
    # 600 tokens take three quanta, each after a wait of 10 s.
    assert 31 < driver.finish_times[attempt_id] < 42


@pytest.mark.parametrize("policy", POLICIES)
@pytest.mark.parametrize("seed", range(40))
def test_random_commands_keep_every_invariant(policy, seed):
    rng = random.Random(seed)
    driver = EngineDriver(
        policy,
        cache_tokens=rng.choice([3000, 20_000, 200_000]),
        grant_us=rng.choice([1, 5000, 250_000]),
        grant_delay_s=rng.choice([0, 0.003, 0.3]),
        promotion_threshold_s=rng.choice([0.5, 120]),
        max_num_seqs=rng.choice([2, 8, 128]),
        token_budget=rng.choice([128, 8192]),
    )
    engine, scheduler = driver.engine, driver.engine.scheduler
    prompts, output_tokens = {}, {}

    def submit(time_s, prompt):
        for _ in range(rng.randint(0, 3)):
            variant = rng.randrange(4)
            prompt += pack_segment(variant, (0, 7, 300, 1500)[variant])
        prompt = prompt or pack_segment(9, 1)
        length, service_us = rng.choice([1, 2, 40, 400]), rng.choice([0, 10**6, 10**8])
        attempt_id = driver.submit(time_s, prompt, length, service_us, f"p{rng.randrange(6)}")
        prompts[attempt_id], output_tokens[attempt_id] = prompt, length
        command = rng.choice(
            [
                Abort(0, attempt_id),
                Stream(0, attempt_id),
                SetService(0, attempt_id, 10**7),
                ReleaseContext(0, "tenant", "p0"),
            ]
        )
        driver.send(time_s + rng.choice([0, rng.expovariate(1)]), command)

    def handle_result(report):
        if len(prompts) < 80 and rng.random() < 0.7:
            submit(driver.now + rng.random(), prompts[report.attempt_id] + report.output_segment)

    def check_invariants():
        engine.report_progress(driver.now, 0.1, rng.random() < 0.5)
        for work in engine.get_work(driver.now):
            assert work.service_us <= driver.ceilings_us[work.attempt_id]
        check_cache(scheduler.cache)
        held_tokens = sum(sequence.held_output_tokens for sequence in engine.sequences.values())
        assert held_tokens == scheduler.held_output_tokens
        assert scheduler.cache.used_tokens + held_tokens <= engine.spec.cache_tokens

    driver.on_finished = handle_result
    for _ in range(30):
        submit(rng.uniform(0, 5), b"")
    for _ in range(60):
        driver.schedule(rng.uniform(0, 15), check_invariants)
    driver.schedule(2, lambda: engine.suspend(2))
    driver.schedule(3, lambda: engine.resume(3))
    driver.run()
    check_invariants()
    assert driver.results.keys() == prompts.keys()
    assert scheduler.cache.pinned_tokens == scheduler.held_output_tokens == 0
    for attempt_id, result in driver.results.items():
        assert len(result.text) == 4 * result.decode_tokens
        if result.outcome == "completed" and result.finish_reason == "stop":
            assert result.decode_tokens == output_tokens[attempt_id]
