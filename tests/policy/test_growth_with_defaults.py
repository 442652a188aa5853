"""The loads of test_progress_bound.py, with the default policy settings."""

import pytest

from plas.protocol.settings import Limits, PolicySettings
from tests.policy.growth_loads import sample_growth, simulate_growth
from tests.policy.light_loads import simulate_light_load
from tests.policy.test_progress_bound import CASES, LATE_GROWTH, PROGRAM_CASES, SMALL_BURST

DEFAULTS = PolicySettings()
BOUND_S = 900
"""The default `progress_bound_s`. It is below the `worst_case_bound_s` of these prompts."""


def simulate_admitted(tmp_path, load):
    outcomes = simulate_growth(tmp_path / "growth.jsonl", policy=DEFAULTS, **load)
    admitted = [outcome for outcome in outcomes if outcome.finish_s or not outcome.refusal_count]
    assert len(admitted) >= 3
    assert "stop_s" in load or all(outcome.finish_s is not None for outcome in admitted)
    return admitted


@pytest.mark.parametrize("case", CASES)
def test_calls_of_growing_programs_keep_the_progress_bound(tmp_path, case):
    assert max(outcome.max_wait_s for outcome in simulate_admitted(tmp_path, CASES[case])) < BOUND_S


PROGRAM_LOADS = {
    **{name: load for name, load in PROGRAM_CASES.items() if load not in CASES.values()},
    **{
        f"seed-{seed}": sample_growth(seed, [1]) | {"limits": Limits(active_programs_per_engine=60)}
        for seed in range(2)
    },
}
del PROGRAM_LOADS["after-100-s"]  # It is slow, and differs from "after-30-s" only in its pause.


@pytest.mark.parametrize("case", PROGRAM_LOADS)
def test_programs_keep_the_progress_bound_when_their_calls_cannot(tmp_path, case):
    admitted = simulate_admitted(tmp_path, PROGRAM_LOADS[case])
    assert max(outcome.max_program_wait_s for outcome in admitted) < BOUND_S


@pytest.mark.parametrize("load", [{"program_rate": 0.2}, SMALL_BURST])
def test_programs_are_not_rejected_within_capacity(tmp_path, load):
    outcomes = simulate_growth(tmp_path / "growth.jsonl", policy=DEFAULTS, **load)
    assert not any(outcome.refusal_count for outcome in outcomes)


@pytest.mark.parametrize("delay_s", [0, 30, 100])
def test_repeated_fan_outs_cause_no_rejection_on_a_lightly_loaded_fleet(tmp_path, delay_s):
    load = {"engine_count": 4, "one_call_rate": 2, "branch_count": 8, "delay_s": delay_s}
    outcomes = simulate_light_load(tmp_path / "load", policy=DEFAULTS, **load)
    assert [outcome.refusal_count for outcome in outcomes] == [0] * 1204


def test_earlier_one_call_programs_do_not_hide_an_overload_by_growth(tmp_path):
    outcomes = simulate_light_load(tmp_path / "load", policy=DEFAULTS, **LATE_GROWTH)
    assert max(outcome.max_wait_s for outcome in outcomes) < 0.75 * BOUND_S
