"""Programs that are admitted on a cheap call and then grow must keep the progress bound."""

import pytest

from plas.protocol.settings import Limits
from tests.policy.growth_loads import POLICY, sample_growth, simulate_growth
from tests.policy.light_loads import simulate_light_load

CASES = {
    "at-once": {},
    "wider": {"branch_count": 32},
    "larger": {"branch_tokens": 60_000},
    "one-large-call": {"branch_count": 1, "branch_tokens": 100_000},
    "one-200k-call": {"branch_count": 1, "branch_tokens": 200_000},
    "after-four-calls": {"chain_call_count": 4},
    "after-two-parallel-calls": {"first_call_count": 2},
    "three-rounds-with-retries": {
        "duration_s": 60,
        "delay_s": 2.0,
        "branch_count": 3,
        "branch_tokens": 15_000,
        "round_count": 3,
        "drops_refused": False,
    },
    "after-a-pause": {"delay_s": 10.0},
    "after-a-long-pause-with-a-lower-limit": {
        "delay_s": 100.0,
        "limits": Limits(active_programs_per_engine=60),
    },
    "larger-than-one-engine": {
        "engine_count": 16,
        "program_rate": 0.015,
        "branch_count": 64,
        "branch_tokens": 200_000,
    },
}
SMALL_BURST = {"program_rate": 50, "duration_s": 6, "branch_count": 1, "branch_tokens": 700}
LATE_GROWTH = {
    "engine_count": 2,
    "one_call_rate": 4,
    "finishes_programs": True,
    "growing_count": 260,
    "interval_s": 0.77,
    "branch_count": 1,
    "branch_tokens": 200_000,
    "round_count": 1,
}


@pytest.mark.parametrize("case", CASES)
def test_growing_programs_keep_the_progress_bound(tmp_path, case):
    outcomes = simulate_growth(tmp_path / "growth.jsonl", **CASES[case])
    admitted = [outcome for outcome in outcomes if outcome.finish_s or not outcome.refusal_count]
    assert len(admitted) >= 3
    assert all(outcome.finish_s is not None for outcome in admitted)
    assert max(outcome.max_wait_s for outcome in admitted) < POLICY.progress_bound_s


def test_growing_programs_are_not_rejected_within_capacity(tmp_path):
    outcomes = simulate_growth(tmp_path / "growth.jsonl", program_rate=0.2)
    assert not any(outcome.refusal_count for outcome in outcomes)


def test_burst_of_small_programs_is_not_rejected(tmp_path):
    outcomes = simulate_growth(tmp_path / "growth.jsonl", **SMALL_BURST)
    assert [outcome.refusal_count for outcome in outcomes] == [0] * 300


# The admitted calls of these loads need more engine time than the bound.
PROGRAM_CASES = {
    "wider": CASES["wider"],
    "after-four-calls": CASES["after-four-calls"],
    "with-a-lower-limit": CASES["after-a-long-pause-with-a-lower-limit"],
    "after-30-s": {"delay_s": 30.0},
    "after-100-s": {"delay_s": 100.0},
    "50-per-s": {"program_rate": 50},
    "on-4-engines": {"engine_count": 4, "program_rate": 20, "delay_s": 30.0},
    "old-programs": {"chain_call_count": 22, "duration_s": 30, "delay_s": 30.0},
    "old-by-their-fan-out": {"branch_count": 21, "delay_s": 10.0, "background_load": 0.55},
}


@pytest.mark.parametrize("case", PROGRAM_CASES)
def test_programs_keep_the_progress_bound_when_their_calls_cannot(tmp_path, case):
    outcomes = simulate_growth(tmp_path / "growth.jsonl", **PROGRAM_CASES[case])
    admitted = [outcome for outcome in outcomes if not outcome.refusal_count]
    assert all(outcome.finish_s is not None for outcome in admitted)
    bound_s = POLICY.progress_bound_s
    assert max(outcome.max_program_wait_s for outcome in admitted) < bound_s


@pytest.mark.parametrize("seed", range(8))
def test_programs_keep_the_progress_bound_if_one_call_of_each_fits(tmp_path, seed):
    load = sample_growth(seed, engine_counts=[1]) | {
        "limits": Limits(active_programs_per_engine=60)
    }
    outcomes = simulate_growth(tmp_path / "growth.jsonl", **load)
    waits_s = [outcome.max_program_wait_s for outcome in outcomes if not outcome.refusal_count]
    assert max(waits_s) < POLICY.progress_bound_s


@pytest.mark.parametrize("delay_s", [0, 30, 100])
@pytest.mark.parametrize(("growing_count", "branch_count"), [(1, 64), (4, 8)])
def test_repeated_fan_outs_cause_no_rejection_on_a_lightly_loaded_fleet(
    tmp_path, growing_count, branch_count, delay_s
):
    load = {"growing_count": growing_count, "branch_count": branch_count, "delay_s": delay_s}
    outcomes = simulate_light_load(tmp_path / "load", engine_count=4, one_call_rate=2, **load)
    assert [outcome.refusal_count for outcome in outcomes] == [0] * (1200 + growing_count)


def test_earlier_one_call_programs_do_not_hide_an_overload_by_growth(tmp_path):
    outcomes = simulate_light_load(tmp_path / "load", **LATE_GROWTH)
    assert max(outcome.max_wait_s for outcome in outcomes) < 180
