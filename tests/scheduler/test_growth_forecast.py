"""The load that admission reserves for the growth of admitted programs."""

import random

import pytest

from plas.scheduler.policies.plas.growth import SAFETY_FACTOR, GrowthForecast
from tests.scheduler.light_loads import simulate_light_load

PROGRAM_COUNT = 1000
ENGINE_COUNT = 16
DRAIN_TIME_S = 120
BRANCH_PREFILL_US = 336_000


def run_calls(forecast, program, now, call_count=1, prefill_us=BRANCH_PREFILL_US):
    for _ in range(call_count):
        forecast.add_call(program, prefill_us, now)
    for _ in range(call_count):
        forecast.remove_call(program, now)


def start_programs(forecast, program_count, now):
    programs = [object() for _ in range(program_count)]
    for program in programs:
        forecast.add_program(program, now)
        run_calls(forecast, program, now, prefill_us=0)
    return programs


def learn_fan_out(forecast, pause_s):
    """One hundred programs pause, make eight calls at once, and finish."""
    for program in start_programs(forecast, 100, 0):
        run_calls(forecast, program, pause_s, 8)
        forecast.remove_program(program)


def compute_reserve(growing_count, branch_count, round_count=1):
    """Some of the first programs fan out and all stay idle. As many new programs then arrive."""
    forecast = GrowthForecast(DRAIN_TIME_S)
    for program in start_programs(forecast, PROGRAM_COUNT, 0)[:growing_count] * round_count:
        run_calls(forecast, program, 0, branch_count)
    forecast.age_idle_programs(300)
    start_programs(forecast, PROGRAM_COUNT, 300)
    return forecast.compute_load(ENGINE_COUNT)


@pytest.mark.parametrize("branch_count", [8, 64])
@pytest.mark.parametrize("growing_count", [1, 100, PROGRAM_COUNT])
def test_reserve_follows_the_share_of_programs_that_grow(growing_count, branch_count):
    growth_s = growing_count * branch_count * BRANCH_PREFILL_US / 1e6
    expected = SAFETY_FACTOR * growth_s / DRAIN_TIME_S / ENGINE_COUNT
    assert compute_reserve(growing_count, branch_count) == pytest.approx(expected, rel=0.02)


def test_repeated_fan_out_counts_once():
    assert compute_reserve(4, 64, round_count=20) == compute_reserve(4, 64)


def test_growth_counts_before_its_calls_end_and_at_most_once_for_each_program():
    forecast = GrowthForecast(DRAIN_TIME_S)
    for program in start_programs(forecast, 100, 0)[:20]:
        forecast.add_call(program, 1_000_000, 0)
        assert forecast.compute_load(1) == pytest.approx(SAFETY_FACTOR * 100 / DRAIN_TIME_S)


def test_programs_age_out_of_the_reserve_while_idle_but_not_while_waiting():
    forecast = GrowthForecast(DRAIN_TIME_S)
    learn_fan_out(forecast, pause_s=30)
    assert forecast.compute_load(1) == 0
    for program in start_programs(forecast, 40, 100)[:10]:
        forecast.add_call(program, 0, 100)
    program_load = SAFETY_FACTOR * 8 * BRANCH_PREFILL_US / 1e6 / DRAIN_TIME_S
    assert forecast.compute_load(1) == pytest.approx(40 * program_load, rel=0.02)
    forecast.age_idle_programs(200)
    # The 30 idle programs are now samples without growth.
    assert forecast.compute_load(1) == pytest.approx(10 * program_load * 100 / 130, rel=0.02)


def test_programs_that_finish_early_lower_the_reserve_for_later_growth():
    forecast = GrowthForecast(DRAIN_TIME_S)
    learn_fan_out(forecast, pause_s=30)
    start_programs(forecast, 40, 100)
    initial_load = forecast.compute_load(1)
    for program in start_programs(forecast, 900, 100):
        forecast.remove_program(program)
    assert forecast.compute_load(1) == pytest.approx(initial_load / 10, rel=0.02)


@pytest.mark.parametrize("has_backlog", [False, True])
def test_growth_is_remembered_only_during_a_backlog(has_backlog):
    forecast = GrowthForecast(DRAIN_TIME_S)
    learn_fan_out(forecast, pause_s=0)
    forecast.decay_samples(1200, 1, has_backlog)
    start_programs(forecast, 40, 1200)
    assert forecast.compute_load(1) == pytest.approx(1.12 if has_backlog else 0, abs=0.01)


@pytest.mark.parametrize("seed", range(20))
def test_reserve_is_never_negative_and_ends_with_the_programs(seed):
    rng, forecast, call_counts = random.Random(seed), GrowthForecast(DRAIN_TIME_S), {}
    for now in range(2000):
        program = rng.randrange(20)
        if program not in call_counts:
            forecast.add_program(program, now)
            call_counts[program] = 0
        elif rng.random() < 0.45:
            forecast.add_call(program, round(10 ** rng.uniform(0, 7)), now)
            call_counts[program] += 1
        elif call_counts[program]:
            forecast.remove_call(program, now)
            call_counts[program] -= 1
        else:
            forecast.remove_program(program)
            del call_counts[program]
        forecast.age_idle_programs(now)
        forecast.decay_samples(1, rng.randrange(3), rng.random() < 0.5)
        assert forecast.compute_load(1) >= 0
    for program in call_counts:
        forecast.remove_program(program)
    assert forecast.compute_load(1) == 0


@pytest.mark.parametrize("delay_s", [0, 30, 100])
@pytest.mark.parametrize(("growing_count", "branch_count"), [(1, 64), (4, 8)])
def test_repeated_fan_outs_cause_no_refusal_on_a_lightly_loaded_fleet(
    tmp_path, growing_count, branch_count, delay_s
):
    load = {"growing_count": growing_count, "branch_count": branch_count, "delay_s": delay_s}
    outcomes = simulate_light_load(tmp_path / "load", engine_count=4, one_call_rate=2, **load)
    assert [outcome.refusal_count for outcome in outcomes] == [0] * (1200 + growing_count)


def test_earlier_one_call_programs_do_not_hide_an_overload_by_growth(tmp_path):
    outcomes = simulate_light_load(
        tmp_path / "load",
        engine_count=2,
        one_call_rate=4,
        finishes_programs=True,
        growing_count=260,
        interval_s=0.77,
        branch_count=1,
        branch_tokens=200_000,
        round_count=1,
    )
    assert max(outcome.max_wait_s for outcome in outcomes) < 180
