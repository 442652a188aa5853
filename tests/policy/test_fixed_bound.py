"""A call keeps the bound that was published at its admission, whatever is admitted later."""

import random

import pytest

from plas.policy.promotion import SMALL_CALL_TOKENS
from plas.policy.slots import SLOT_TOKENS, count_slots
from plas.protocol.cost_model import ENGINE_PRESETS
from plas.protocol.engines import EngineStatus
from plas.protocol.settings import Limits, PolicySettings
from tests.policy.policy_harness import LONG_PROGRAM_US, THRESHOLD_S, PlasFleet
from tests.policy.test_promotion import build_blocked_fleet, run_until

DEFAULT_THRESHOLD_S = PolicySettings().promotion_threshold_s
SLOT_LIMIT = Limits().active_programs_per_engine
CACHE_TOKENS = ENGINE_PRESETS["small-cache"]
ENGINE_DELAY_S = 50
"""The bound leaves an engine at least this long from a dispatch to the first token."""


def submit_long_program(fleet, token_count, is_batch=False):
    name = f"p{len(fleet.programs)}"
    fleet.add_program(name, name, 60, attained_service_us=LONG_PROGRAM_US, is_batch=is_batch)
    return fleet.submit_call(name, token_count)


def fill_both_classes(fleet, token_count):
    """Return the calls that fill the slots of one engine."""
    count = int((SLOT_LIMIT - 1) / count_slots(token_count))
    batch_calls = [submit_long_program(fleet, token_count, True) for _ in range(count // 2)]
    return batch_calls + [submit_long_program(fleet, token_count) for _ in range(count)]


def build_default_fleet():
    return build_blocked_fleet(threshold_s=DEFAULT_THRESHOLD_S, slowdown_target=1.01)


@pytest.mark.parametrize("token_count", [2000, SLOT_TOKENS, 250_000])
def test_full_batch_class_neither_raises_the_bound_nor_exceeds_it(token_count):
    fleet = build_default_fleet()
    sizes = (SMALL_CALL_TOKENS, token_count)
    bounds_s = list(map(fleet.policy.get_worst_case_bound_s, sizes))
    calls = fill_both_classes(fleet, token_count)
    assert list(map(fleet.policy.get_worst_case_bound_s, sizes)) == bounds_s
    queued_calls = set(calls) - fleet.bound_engines.keys()
    assert len(queued_calls) > 0.7 * len(calls)
    assert run_until(fleet, bounds_s[1] - ENGINE_DELAY_S).keys() >= queued_calls


@pytest.mark.parametrize("seed", range(4))
def test_calls_that_dependencies_unblock_beyond_the_limit_keep_the_bound(seed):
    """Such calls were admitted while they took no slot, so the policy gets them without a check."""
    rng, fleet = random.Random(seed), build_default_fleet()
    bound_s, used_count, calls = fleet.policy.get_worst_case_bound_s(), 0.0, []
    while used_count < 1.65 * SLOT_LIMIT:
        calls.append(submit_long_program(fleet, rng.choice([SLOT_TOKENS, 60_000, 120_000])))
        used_count += count_slots(calls[-1].prompt_tokens)
    assert fleet.policy.get_worst_case_bound_s() == bound_s
    assert run_until(fleet, bound_s - ENGINE_DELAY_S).keys() >= set(calls)
    assert max(fleet.priorities[call].overdue_in_s for call in calls) <= 18


def test_slots_within_the_limit_do_not_lower_the_threshold():
    fleet = build_default_fleet()
    for _ in range(SLOT_LIMIT - 1):
        submit_long_program(fleet, SLOT_TOKENS)
    assert not run_until(fleet, DEFAULT_THRESHOLD_S - 1)


def test_bound_does_not_rise_when_engines_are_lost():
    fleet = build_blocked_fleet(4, Limits(active_programs_per_engine=50))
    for index in range(150):
        fleet.submit_call(f"p{index}", 30_000, service_us=LONG_PROGRAM_US)
    bound_s = fleet.policy.get_worst_case_bound_s()
    for engine in fleet.engines[1:]:
        fleet.policy.remove_engine(engine, fleet.now)
    assert fleet.policy.get_worst_case_bound_s() <= 1.1 * bound_s


@pytest.mark.parametrize("slow_count", [1, 20])
@pytest.mark.parametrize("context_tokens", [4096, None])
def test_slow_servers_get_no_promoted_call_and_do_not_raise_the_bound(slow_count, context_tokens):
    fleet = build_blocked_fleet()
    bound_s = fleet.policy.get_worst_case_bound_s()
    for index in range(1, slow_count + 1):
        engine = fleet.add_engine(index, speed=0.002, context_tokens=context_tokens, max_num_seqs=1)
        fleet.policy.update_engine(engine, EngineStatus(index, 0, 1, 0, blocked_s=9000.0), 0)
    calls = [submit_long_program(fleet, 3000) for _ in range(200)]
    fleet.run_pass(1)
    queued_calls = [call for call in calls if call not in fleet.bound_engines]
    assert len(queued_calls) == len(calls) - slow_count
    assert fleet.policy.get_worst_case_bound_s() == bound_s
    while fleet.now < 2 * THRESHOLD_S:
        fleet.run_pass(fleet.now + 1)
    assert set(map(fleet.get_engine_index, queued_calls)) == {0}


@pytest.mark.parametrize("fields", [{"variants": ("sql",)}, {"context_tokens": 65_536}])
def test_bound_counts_a_slow_server_that_alone_can_take_some_calls(fields):
    fleet = PlasFleet(0)
    fleet.add_engine(0, CACHE_TOKENS, context_tokens=32_768)
    fleet.add_engine(1, CACHE_TOKENS, speed=0.01, **{"context_tokens": 32_768} | fields)
    assert fleet.policy.get_worst_case_bound_s() > SLOT_LIMIT * 0.5 / 0.01


def test_restricted_slots_count_only_on_the_engines_that_take_restricted_calls():
    bounds_s = []
    for speeds in ((1.0, 0.4), (0.4, 1.0)):
        fleet = PlasFleet(0)
        fleet.add_engine(0, CACHE_TOKENS, speed=speeds[0], variants=("sql",))
        fleet.add_engine(1, CACHE_TOKENS, speed=speeds[1])
        bounds_s.append(fleet.policy.get_worst_case_bound_s())
    assert bounds_s[0] < 0.7 * bounds_s[1]
