"""Placement while the links to some engines are slow."""

import random

import pytest

from plas.protocol.cost_model import HOST_TIER_PRESETS
from tests.policy.policy_harness import LONG_PROGRAM_US, PlasFleet


@pytest.fixture(params=[None, *HOST_TIER_PRESETS.values()][:2], ids=["plain", "tiered"])
def build_fleet(request):
    def build(engine_count, **fields):
        fleet = PlasFleet(0)
        fleet.engines = [
            fleet.add_engine(index, host_tier=request.param, **fields)
            for index in range(engine_count)
        ]
        return fleet

    return build


def set_slow_engines(fleet, indexes):
    for index, engine in enumerate(fleet.engines):
        engine.has_slow_link = index in indexes
    fleet.run_pass(fleet.now + 1)


def place_programs(fleet, name, count):
    calls = [fleet.submit_call(f"{name}{index}", 100) for index in range(count)]
    return set(map(fleet.get_engine_index, calls))


@pytest.mark.parametrize("engine_count", [4, 40])
def test_new_programs_avoid_slow_links_until_they_heal(build_fleet, engine_count):
    fleet = build_fleet(engine_count)
    slow_indexes = set(range(engine_count // 2))
    set_slow_engines(fleet, slow_indexes)
    assert place_programs(fleet, "a", engine_count) == set(range(engine_count)) - slow_indexes
    set_slow_engines(fleet, ())
    assert place_programs(fleet, "b", engine_count) >= slow_indexes


@pytest.mark.parametrize("service_us", [0, LONG_PROGRAM_US])
def test_next_call_leaves_its_context_on_a_slow_link(build_fleet, service_us):
    fleet = build_fleet(2)
    parent = fleet.submit_call("p", 20_000, service_us=service_us)
    fleet.finish_call(parent)
    slow_index = fleet.get_engine_index(parent)
    set_slow_engines(fleet, {slow_index})
    calls = [fleet.submit_call("p", 100, parent) for _ in range(2)]
    assert set(map(fleet.get_engine_index, calls)) == {1 - slow_index}


def test_slow_link_is_used_before_the_other_engines_exceed_the_slowdown_target(build_fleet):
    fleet = build_fleet(2, cache_tokens=10_000_000)
    set_slow_engines(fleet, {0})
    calls = [fleet.submit_call(f"p{index}", 10_000) for index in range(200)]
    indexes = list(map(fleet.get_engine_index, calls))
    assert set(indexes[:5]) == {1}
    assert abs(indexes.count(0) - indexes.count(1)) <= 20


@pytest.mark.parametrize("seed", range(10))
def test_no_call_waits_for_a_slot_while_a_slow_link_has_one(build_fleet, seed):
    rng, fleet = random.Random(seed), build_fleet(4, max_num_seqs=3)
    set_slow_engines(fleet, set(rng.sample(range(4), rng.randint(1, 4))))
    calls = [fleet.submit_call(f"p{index}", rng.randint(1, 5000)) for index in range(12)]
    assert None not in map(fleet.get_engine_index, calls)
