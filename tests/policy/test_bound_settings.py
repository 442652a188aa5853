"""The published bound follows the limits that engines apply, and `plas reload`."""

import pytest

from plas.bench.checker.configured_bound import ConfiguredBound
from plas.bench.history import Bounds
from plas.policy.slots import count_slots
from plas.protocol.settings import Limits
from tests.policy.policy_harness import Fleet
from tests.scheduler.shard_harness import Harness

STEP_OVERHEAD_S = 0.008


@pytest.mark.parametrize(
    ("parameters", "prompt_tokens", "step_count"),
    [({"max_num_seqs": 1}, 100, 64), ({"token_budget": 128}, 36_000, 36_000 / 128)],
)
def test_bound_covers_the_steps_of_one_promotion_per_slot(parameters, prompt_tokens, step_count):
    policy = Harness(promotion_threshold_s=1, parameters=parameters).shard.pools.first.policy
    steps_s = Limits().active_programs_per_engine * step_count * STEP_OVERHEAD_S
    assert steps_s < policy.get_worst_case_bound_s(prompt_tokens) < 8 * steps_s


def test_batch_parameters_do_not_apply_to_real_servers():
    fleets = [Fleet("plas", 0), Fleet("plas", 0, max_num_seqs=1, token_budget=128)]
    for fleet in fleets:
        fleet.add_engine(0, is_server=True)
    assert len({fleet.policy.get_worst_case_bound_s() for fleet in fleets}) == 1


def test_checker_computes_the_same_bound():
    harness = Harness(promotion_threshold_s=120, parameters={"max_num_seqs": 1})
    bounds = Bounds(time_scale=1, progress_bound_s=240, grant_us=1, promotion_threshold_s=120)
    configured = ConfiguredBound(parameters=harness.settings.parameters)
    assert configured.compute_bound_s(
        bounds, 100, 1
    ) == harness.shard.pools.first.policy.get_worst_case_bound_s(100)


@pytest.mark.parametrize("prompt_tokens", [100, Limits().context_tokens])
def test_checker_adds_the_slots_of_batch_programs(prompt_tokens):
    policy = Harness(promotion_threshold_s=120).shard.pools.first.policy
    for _ in range(Limits().active_programs_per_engine):
        policy._slots.add_program("tenant", 1.0)
    policy._slots.add_slots("tenant", count_slots(Limits().context_tokens))
    for _ in range(Limits().active_programs_per_engine // 2):
        policy._slots.add_program("tenant", 1.0, is_batch=True)
    bounds = Bounds(time_scale=1, progress_bound_s=240, grant_us=1, promotion_threshold_s=120)
    bound_s = ConfiguredBound().compute_bound_s(bounds, prompt_tokens, 1, has_batch_programs=True)
    assert bound_s == policy.get_worst_case_bound_s(prompt_tokens)
    assert bound_s > ConfiguredBound().compute_bound_s(bounds, prompt_tokens, 1)


@pytest.mark.parametrize(("old_tokens", "new_tokens"), [(8192, 262_144), (262_144, 8192)])
def test_bound_follows_a_reload_of_the_context_limit(old_tokens, new_tokens):
    limits = Limits(context_tokens=new_tokens)
    shard = Harness(Limits(context_tokens=old_tokens)).shard
    shard.set_limits(limits)
    expected_s = Harness(limits).shard.pools.first.policy.get_worst_case_bound_s()
    assert shard.pools.first.policy.get_worst_case_bound_s() == expected_s
