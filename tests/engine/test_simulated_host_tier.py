import random

import pytest

from plas.engine.simulated.policies.registry import ENGINE_POLICIES
from plas.protocol.cost_model import HOST_TIER_PRESETS, HostTier
from plas.protocol.engines import (
    TRANSFER_TIMEOUT_S,
    Abort,
    ContextOffered,
    LoadContext,
    OfferContext,
    ReleaseContext,
)
from plas.protocol.segments import build_namespace_segment, count_tokens, pack_segment
from tests.engine.driver import EngineDriver, check_cache, compute_alone_s

CONTEXT = pack_segment(1, 40_000)
PROMPT = CONTEXT + pack_segment(2, 700)
CACHED_S = compute_alone_s(40_700, 40_000, 1)
COLD_S = compute_alone_s(40_700, 0, 1)


def compute_load_s(bytes_per_s):
    return 0.005 + 40_000 * 253_952 / bytes_per_s


def create_driver(cache_tokens=50_000, **tier_fields):
    return EngineDriver("fcfs", cache_tokens, host_tier=HostTier(**tier_fields))


def run_call(driver, start_s, prompt, **fields):
    attempt_id = driver.submit(start_s, prompt, 1, **fields)
    driver.run()
    return driver.finish_times[attempt_id] - start_s


def test_evicted_context_loads_from_the_host_and_costs_no_service():
    driver = create_driver()
    run_call(driver, 0, CONTEXT, program_id="p")
    run_call(driver, 10, 49_990)
    assert run_call(driver, 20, PROMPT) == pytest.approx(compute_load_s(100e9) + CACHED_S)
    result = list(driver.results.values())[-1]
    assert (result.cached_tokens, result.prefill_tokens) == (40_000, 700)


def test_tenant_cannot_load_the_context_of_another_tenant():
    driver = create_driver()
    run_call(driver, 0, build_namespace_segment("a") + CONTEXT)
    run_call(driver, 10, 49_990)
    for attempt_id, tenant in enumerate("ab"):
        driver.send(15, OfferContext(0, attempt_id, build_namespace_segment(tenant) + PROMPT))
    assert run_call(driver, 20, build_namespace_segment("b") + PROMPT) == pytest.approx(COLD_S)
    offers = [report for report in driver.other_reports if isinstance(report, ContextOffered)]
    assert [offer.token_count for offer in offers] == [40_000, 0]


@pytest.mark.parametrize("frees_host", [False, True])
def test_released_host_copy_is_evicted_before_an_older_one(frees_host):
    driver = EngineDriver("fcfs", 50_000, host_tier=HostTier(cache_tokens=100_000))
    run_call(driver, 0, CONTEXT)
    run_call(driver, 10, 49_999, program_id="finished")
    driver.send(15, ReleaseContext(0, "tenant", "finished", frees_host=frees_host))
    run_call(driver, 20, 49_999)
    expected_s = compute_load_s(100e9) + CACHED_S if frees_host else COLD_S
    assert run_call(driver, 30, PROMPT) == pytest.approx(expected_s)


def test_release_keeps_the_prefix_that_the_next_program_needs():
    driver = EngineDriver("fcfs", 100_000)
    run_call(driver, 0, CONTEXT + pack_segment(3, 30_000), program_id="finished")
    run_call(driver, 5, 20_000, program_id="other")
    driver.send(10, ReleaseContext(0, "tenant", "finished", CONTEXT))
    driver.send(11, ReleaseContext(0, "tenant", "other"))
    run_call(driver, 20, 55_000)
    assert run_call(driver, 30, PROMPT) == pytest.approx(CACHED_S)


@pytest.mark.parametrize(
    ("offers", "expected_s"),
    [
        ([(0.01, 40_000)], 0.01 + compute_load_s(87e9) + CACHED_S),
        ([(0.01, 0)], 0.01 + COLD_S),
        ([(0.01, 40_000), (0.05, 0)], 0.05 + COLD_S),
        ([], TRANSFER_TIMEOUT_S + COLD_S),
    ],
    ids=["offered", "evicted", "source dies", "source stalls"],
)
def test_transfer_or_recompute(offers, expected_s):
    driver = create_driver()
    attempt_id = driver.submit(0, PROMPT, 1, transfer_tokens=40_000)
    for time_s, token_count in offers:
        driver.send(time_s, LoadContext(0, attempt_id, token_count))
    driver.run()
    assert driver.finish_times[attempt_id] == pytest.approx(expected_s)


def submit_transfer(driver, time_s, content_hash):
    prompt = pack_segment(content_hash, 40_000) + pack_segment(2, 700)
    attempt_id = driver.submit(time_s, prompt, 1, transfer_tokens=40_000)
    driver.send(time_s, LoadContext(0, attempt_id, 40_000))
    return attempt_id


def test_loads_are_serial():
    driver = create_driver(200_000)
    attempt_ids = [submit_transfer(driver, 0, content_hash) for content_hash in (10, 11, 12)]
    driver.run()
    expected = [count * compute_load_s(87e9) + CACHED_S for count in (1, 2, 3)]
    assert [driver.finish_times[item] for item in attempt_ids] == pytest.approx(expected)


@pytest.mark.parametrize(
    ("preset", "added_share"), [("tiered-cache", 0), ("tiered-cache-slow", 1 / 11)]
)
def test_decoding_continues_during_a_load(preset, added_share):
    driver = EngineDriver("fcfs", host_tier=HOST_TIER_PRESETS[preset])
    decoder_id = driver.submit(0, 100, 1000)
    submit_transfer(driver, 1, 10)
    driver.run()
    expected_s = (
        compute_alone_s(100, 0, 1000) + CACHED_S - 0.008 + added_share * compute_load_s(25e9)
    )
    assert driver.finish_times[decoder_id] == pytest.approx(expected_s, abs=0.001)


@pytest.mark.parametrize("policy", ENGINE_POLICIES)
@pytest.mark.parametrize("seed", range(4))
def test_every_call_ends_under_random_offers_releases_and_aborts(policy, seed):
    rng = random.Random(seed)
    tier = HostTier(cache_tokens=150_000, remote_bytes_per_s=25e9, loading_step_ratio=1.1)
    driver = EngineDriver(policy, 60_000, grant_us=20_000, promotion_threshold_s=2, host_tier=tier)
    for _ in range(300):
        hashes = [rng.randrange(1, 5) for _ in range(rng.randint(1, 5))]
        prompt = b"".join(pack_segment(item, 2000 * item) for item in hashes)
        time_s, tokens, program_id = rng.uniform(0, 60), count_tokens(prompt), str(rng.randrange(9))
        fields = {"program_id": program_id, "transfer_tokens": rng.choice([0, tokens])}
        attempt_id = driver.submit(
            time_s, prompt, rng.randint(1, 99), rng.randrange(10**7), **fields
        )
        commands = [
            LoadContext(0, attempt_id, rng.randint(0, tokens)),
            LoadContext(0, attempt_id, 0),
            Abort(0, attempt_id),
            OfferContext(0, 0, prompt),
            ReleaseContext(0, "tenant", program_id, prompt[:24], frees_host=True),
        ]
        for command in rng.sample(commands, 2):
            driver.send(time_s + rng.expovariate(2), command)
    scheduler = driver.engine.scheduler
    for time_s in [*range(60), 1e9]:
        driver.run(time_s)
        check_cache(scheduler.cache)
        check_cache(scheduler.loader.store.memory)
        assert scheduler.loader.store.memory.used_tokens <= tier.cache_tokens
    assert len(driver.results) == 300
    assert scheduler.cache.pinned_tokens == 0
