"""Simulated engines whose host memory and flash form one store."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.bench.standalone.kv_events import BLOCK_TOKENS, KvEventLog
from plas.engine.adapter.kv_events import BlockStored
from plas.engine.simulated.context_store import ContextStore
from plas.protocol.cost_model import HOST_TIER_PRESETS, HostTier
from plas.protocol.engines import OfferContext
from plas.protocol.segments import build_namespace_segment, count_tokens, pack_segment
from tests.engine.driver import EngineDriver, check_cache
from tests.engine.test_simulated_host_tier import (
    CACHED_S,
    COLD_S,
    CONTEXT,
    PROMPT,
    compute_load_s,
    run_call,
)


def create_drivers(tier, count=2):
    store = ContextStore(tier)
    return store, [
        EngineDriver("fcfs", 50_000, host_tier=tier, shared_store=store) for _ in range(count)
    ]


@pytest.mark.parametrize(("preset", "rate"), [("shared-cache", 87e9), ("shared-cache-slow", 25e9)])
def test_any_engine_loads_a_context_which_the_store_holds_once(preset, rate):
    store, (first, second) = create_drivers(HOST_TIER_PRESETS[preset])
    run_call(first, 0, CONTEXT)
    assert run_call(second, 10, PROMPT) == pytest.approx(compute_load_s(rate) + CACHED_S)
    assert store.memory.used_tokens == 40_700 + 2
    assert store.memory.capacity_tokens == 2 * 5_900_000


def test_prompt_is_in_the_store_while_its_call_decodes():
    _, (first, second) = create_drivers(HOST_TIER_PRESETS["shared-cache"])
    first.submit(0, CONTEXT, 5000)
    first.run(until_s=5)
    assert not first.results
    assert run_call(second, 5, PROMPT) == pytest.approx(compute_load_s(87e9) + CACHED_S)


def test_tenant_cannot_load_the_context_of_another_tenant():
    _, (first, second) = create_drivers(HOST_TIER_PRESETS["shared-cache-ssd"])
    run_call(first, 0, build_namespace_segment("a") + CONTEXT)
    assert run_call(second, 10, build_namespace_segment("b") + PROMPT) == pytest.approx(COLD_S)


@pytest.mark.parametrize(
    ("flash_tokens", "other_tokens", "expected_s"),
    [
        (0, 49_999, COLD_S),
        (10**6, 49_999, compute_load_s(25e9) + CACHED_S),
        (10**6, 29_999, (compute_load_s(87e9) + compute_load_s(25e9)) / 2 + 0.005 + CACHED_S),
    ],
    ids=["no flash", "all from flash", "half from flash"],
)
def test_flash_keeps_what_host_memory_has_evicted(flash_tokens, other_tokens, expected_s):
    tier = HostTier(cache_tokens=25_000, is_shared=True, flash_tokens=flash_tokens)
    _, (first, second) = create_drivers(tier)
    run_call(first, 0, CONTEXT)
    run_call(first, 10, other_tokens)
    assert run_call(second, 20, PROMPT) == pytest.approx(expected_s)


def test_offer_leaves_the_context_in_a_shared_store():
    store, (first, _) = create_drivers(HostTier(cache_tokens=45_000, is_shared=True))
    run_call(first, 0, 40_000)
    run_call(first, 10, CONTEXT)
    [result] = list(first.results.values())[-1:]
    first.send(15, OfferContext(0, 0, CONTEXT + result.output_segment))
    run_call(first, 20, 40_000)
    assert store.memory.match_prefix(CONTEXT)[0] == 40_000


def test_store_loses_the_share_of_an_engine_that_leaves():
    store, drivers = create_drivers(HOST_TIER_PRESETS["shared-cache-ssd"], 4)
    prompts = [CONTEXT + pack_segment(index, 100) for index in range(400)]
    for index, prompt in enumerate(prompts):
        run_call(drivers[0], index, prompt)
    store.remove_engine()
    for cache in (store.memory, store.flash):
        check_cache(cache)
        lengths = [cache.match_prefix(prompt)[0] for prompt in prompts]
        assert set(lengths) == {40_000, 40_100}
        assert lengths.count(40_000) == pytest.approx(100, abs=30)
    assert store.memory.capacity_tokens == 3 * 5_900_000


def test_events_say_nothing_about_a_shared_store():
    _, (driver, _) = create_drivers(HostTier(cache_tokens=25_000, is_shared=True))
    log = KvEventLog(driver.engine)
    for index in range(3):
        prompt = pack_segment(index, 30_000)
        run_call(driver, 10 * index, prompt)
        log.record_completion(prompt, "session")
    assert {event.medium for event in log.events} == {"GPU"}


@settings(derandomize=True, deadline=None, max_examples=60)
@given(st.lists(st.tuples(st.booleans(), st.lists(st.integers(1, 4), min_size=1, max_size=4))))
def test_events_describe_only_blocks_that_the_caches_hold(calls):
    drivers = [EngineDriver("fcfs", 50_000, host_tier=HostTier(60_000)) for _ in range(2)]
    logs = [KvEventLog(driver.engine) for driver in drivers]
    blocks = {}
    """By engine, medium and hash, the context and the end of each announced block."""
    for time_s, (index, hashes) in enumerate(calls):
        prompt = b"".join(pack_segment(item, 3001 * item) for item in hashes)
        run_call(drivers[index], 10 * time_s, prompt)
        context = prompt + list(drivers[index].results.values())[-1].output_segment
        logs[index].record_completion(context, "session")
        for engine, log in enumerate(logs):
            for event in log.events:
                keys = [(engine, event.medium, item) for item in event.block_hashes]
                end_tokens = count_tokens(context) // BLOCK_TOKENS * BLOCK_TOKENS
                for offset, key in enumerate(reversed(keys)):
                    assert (key in blocks) != isinstance(event, BlockStored)
                    if blocks.pop(key, None) is None:
                        blocks[key] = context, end_tokens - offset * BLOCK_TOKENS
            log.events.clear()
        for (engine, medium, _), (stored_context, end_tokens) in blocks.items():
            scheduler = drivers[engine].engine.scheduler
            cache = scheduler.loader.store.memory if medium == "CPU" else scheduler.cache
            assert cache.match_prefix(stored_context)[0] >= end_tokens
        for medium in ("GPU", "CPU"):
            ends = [end for key, (_, end) in blocks.items() if key[:2] == (index, medium)]
            assert count_tokens(context) // BLOCK_TOKENS * BLOCK_TOKENS in ends
