"""The proved bound against generated attacks. scripts/search_progress_bound.py runs many more."""

import pytest

from plas.bench.simulator.adversary import Case, Group, run_case, search_worst_case
from plas.bench.simulator.settings import SimulationSettings
from plas.bench.simulator.shard import ShardSimulation
from plas.bench.workload import WorkloadCall, WorkloadProgram, write_workload
from plas.policy.deadlines import DeadlinePlacement
from plas.policy.promotion import PromotionQueue
from plas.protocol.settings import PolicySettings

VICTIMS = Group(10, 2000, round_count=3, return_at_s=1.0)
MASS_RETURN = Case((Group(630, 36_000), VICTIMS))


def test_mass_return_comes_within_a_factor_of_two_of_the_bound():
    large, small = run_case(MASS_RETURN)
    assert large.bound_s / 2 <= large.wait_s <= large.bound_s <= 1200
    assert small.wait_s <= small.bound_s <= PolicySettings().promotion_threshold_s + 100


def test_small_prompts_come_within_a_factor_of_two_of_their_bound():
    small, large = run_case(
        Case((Group(200, 2000, return_at_s=130.0), Group(130, 60_000, fan_out=8)))
    )
    assert small.bound_s / 2 <= small.wait_s <= small.bound_s
    assert large.wait_s <= large.bound_s


@pytest.mark.parametrize(
    "attackers",
    [
        Group(380, 250_000),
        Group(380, 250_000, has_small_sibling=True),
        Group(40, 60_000, fan_out=64, cancels_promotions=True),
    ],
    ids=["largest calls", "largest calls beside open ones", "cancellations"],
)
def test_call_of_any_size_waits_at_most_1200_s(attackers):
    groups = (attackers, Group(3, 250_000, return_at_s=5.0))
    waits = run_case(Case(groups, promotion_threshold_s=480.0))
    assert waits[0].wait_s > 400
    assert all(wait.wait_s <= wait.bound_s <= 1200 for wait in waits)


@pytest.mark.parametrize("preset", ["small-cache", "tiered-cache-slow"])
def test_bound_holds_after_a_loss_of_engines(preset):
    groups = (Group(150, 60_000), Group(5, 250_000, fan_out=8), VICTIMS)
    waits = run_case(Case(groups, 2, preset, (1.4, 0.6), failure_times_s=(130.0,)))
    assert waits[0].wait_s > 240
    assert all(wait.wait_s <= wait.bound_s for wait in waits)


@pytest.mark.parametrize(
    "groups",
    [(Group(380, 60_000), VICTIMS), (Group(40, 60_000, fan_out=64), Group(3, 250_000))],
    ids=["mass return", "fan-outs"],
)
def test_bound_holds_under_deadline_placement(monkeypatch, groups):
    """The proof needs engines that preempt, so built-in ones get the placement of stock servers."""
    monkeypatch.setattr("plas.policy.policy.TieredPlacement", DeadlinePlacement)
    monkeypatch.setattr("plas.policy.deadlines.RESERVED_ENGINE_SHARE", 0.5)
    waits = run_case(Case(groups, 2, "shared-cache", promotion_threshold_s=120))
    assert waits[0].wait_s > 120 or waits[1].wait_s > 120
    assert all(wait.wait_s <= wait.bound_s for wait in waits)


@pytest.mark.parametrize(("seed", "prompt_tokens"), [(1, 2000), (2, 2000), (0, 250_000)])
def test_search_never_exceeds_the_bound(seed, prompt_tokens):
    def check_case(case, waits):
        assert all(wait.wait_s <= wait.bound_s for wait in waits), case

    assert search_worst_case(seed, prompt_tokens, 3, check_case)[1].wait_s > 0


def test_policy_that_never_serves_promotions_exceeds_the_bound(monkeypatch):
    monkeypatch.setattr(PromotionQueue, "__len__", lambda queue: 0)
    [wait] = run_case(Case((Group(320, 58_000, output_tokens=2000),), promotion_threshold_s=120))
    assert wait.wait_s > wait.bound_s


def simulate_return(path, call, program_count, threshold_s, cache_tokens=None, **parameters):
    """Programs are admitted on a tiny call, and submit `call` 30 s later."""
    calls = [WorkloadCall("c0", (), None, 0.0, 10, 1), call]
    programs = [WorkloadProgram(f"p{n}", "t", n / 20, (), calls) for n in range(program_count)]
    write_workload(path, programs)
    policy = PolicySettings(
        promotion_threshold_s=threshold_s, progress_bound_s=2 * threshold_s, parameters=parameters
    )
    settings = SimulationSettings(engine_count=1, cache_tokens=cache_tokens, policy=policy)
    outcomes = ShardSimulation(path, settings, 0).run().outcomes
    assert all(outcome.finish_s and not outcome.refusal_count for outcome in outcomes)
    return outcomes


def test_outputs_of_preempted_calls_do_not_shrink_the_batch_of_promoted_ones(tmp_path):
    call = WorkloadCall("c1", ("c0",), None, 30.0, 2000, 1000)
    outcomes = simulate_return(tmp_path / "w", call, 400, threshold_s=1, cache_tokens=100_000)
    assert max(outcome.max_wait_s for outcome in outcomes) < 80


@pytest.mark.parametrize("target", [2.43, 2.85, 3.35])
def test_recomputes_of_long_outputs_are_limited_at_any_slowdown_target(tmp_path, target):
    call = WorkloadCall("c1", ("c0",), "c0", 30.0, 50_000, 2000)
    outcomes = simulate_return(tmp_path / "w", call, 150, 120, overload_slowdown_target=target)
    assert sum(outcome.prefill_tokens for outcome in outcomes) < 6 * 150 * 50_000
