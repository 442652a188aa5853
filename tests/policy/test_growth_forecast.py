"""The load that admission reserves for the growth of admitted programs."""

import random

import pytest

from plas.policy.growth import SAFETY_FACTOR, GrowthForecast
from plas.policy.surge import EXPIRY_S, SurgeReserve
from plas.scheduler.state import Program
from tests.policy.light_loads import simulate_light_load
from tests.policy.policy_harness import Fleet

PROGRAM_COUNT = 1000
ENGINE_COUNT = 16
DRAIN_TIME_S = 120
BRANCH_PREFILL_US = 336_000
FAN_OUT_LOAD = SAFETY_FACTOR * 8 * BRANCH_PREFILL_US / 1e6 / DRAIN_TIME_S


def create_program(now):
    return Program("p", "t", "p", now, now)


def compute_load(forecast, total_speed=1):
    """Another tenant asks, so the surge reserve does not apply."""
    return forecast.compute_load("other", total_speed, 0)


def run_calls(forecast, program, now, call_count=1, prefill_us=BRANCH_PREFILL_US):
    for _ in range(call_count):
        forecast.add_call(program, prefill_us, now)
    for _ in range(call_count):
        forecast.remove_call(program, now)


def start_programs(forecast, program_count, now):
    programs = [create_program(now) for _ in range(program_count)]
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
    forecast.update(1, False, 300)
    start_programs(forecast, PROGRAM_COUNT, 300)
    return compute_load(forecast, ENGINE_COUNT)


@pytest.mark.parametrize("branch_count", [8, 64])
@pytest.mark.parametrize("growing_count", [1, 100, PROGRAM_COUNT])
def test_reserve_follows_the_share_of_programs_that_grow(growing_count, branch_count):
    growth_s = growing_count * branch_count * BRANCH_PREFILL_US / 1e6
    expected = SAFETY_FACTOR * growth_s / DRAIN_TIME_S / ENGINE_COUNT
    assert compute_reserve(growing_count, branch_count) == pytest.approx(expected, rel=0.02)


def test_repeated_fan_out_counts_once():
    assert compute_reserve(4, 64, round_count=20) == compute_reserve(4, 64)


@pytest.mark.parametrize("growing_count", [2, 20])
def test_growth_counts_before_its_calls_end_and_at_most_once_for_each_program(growing_count):
    forecast = GrowthForecast(DRAIN_TIME_S)
    for program in start_programs(forecast, 100, 0)[:growing_count]:
        forecast.add_call(program, 1_000_000, 0)
    assert compute_load(forecast) == pytest.approx(SAFETY_FACTOR * 100 / DRAIN_TIME_S)


def test_programs_age_out_of_the_reserve_while_idle_but_not_while_waiting():
    forecast = GrowthForecast(DRAIN_TIME_S)
    learn_fan_out(forecast, pause_s=30)
    assert compute_load(forecast) == 0
    for program in start_programs(forecast, 40, 100)[:10]:
        forecast.add_call(program, 0, 100)
    assert compute_load(forecast) == pytest.approx(40 * FAN_OUT_LOAD, rel=0.02)
    forecast.update(1, False, 200)
    # The 30 idle programs are now samples without growth.
    assert compute_load(forecast) == pytest.approx(10 * FAN_OUT_LOAD * 100 / 130, rel=0.02)


def test_programs_that_finish_early_lower_the_reserve_for_later_growth():
    forecast = GrowthForecast(DRAIN_TIME_S)
    learn_fan_out(forecast, pause_s=30)
    start_programs(forecast, 40, 100)
    initial_load = compute_load(forecast)
    for program in start_programs(forecast, 900, 100):
        forecast.remove_program(program)
    assert compute_load(forecast) == pytest.approx(initial_load / 10, rel=0.02)


@pytest.mark.parametrize("has_backlog", [False, True])
def test_growth_is_remembered_only_during_a_backlog(has_backlog):
    fleet = Fleet("plas", 1)
    for index in range(20):
        fleet.finish_call(root := fleet.submit_call(f"growing-{index}", 100))
        fleet.finish_call(fleet.submit_call(f"growing-{index}", 60_000, root))
        fleet.policy.remove_program(root.program, 0)
    for index in range(3 if has_backlog else 0):
        fleet.submit_call(f"waiting-{index}", 80_000)
    for now in range(0, 1200, 10):
        fleet.run_pass(now)
    for index in range(100):
        fleet.finish_call(fleet.submit_call(f"new-{index}", 100))
    assert (fleet.policy.check_admission("t", 100, fleet.now) is not None) == has_backlog


@pytest.mark.parametrize(("pause_s", "weight"), [(100, 1), (300, 1 / 3), (1000, 0.1)])
def test_late_growth_is_reserved_in_part(pause_s, weight):
    forecast = GrowthForecast(DRAIN_TIME_S)
    learn_fan_out(forecast, pause_s)
    start_programs(forecast, 1, pause_s)
    assert compute_load(forecast) == pytest.approx(weight * FAN_OUT_LOAD, rel=0.05)


def test_calls_age_a_program():
    forecast = GrowthForecast(DRAIN_TIME_S)
    learn_fan_out(forecast, pause_s=0)
    run_calls(forecast, start_programs(forecast, 1, 0)[0], 0, call_count=2, prefill_us=0)
    assert compute_load(forecast) == 0


def test_restored_programs_keep_their_age_and_peak():
    forecast = GrowthForecast(DRAIN_TIME_S)
    learn_fan_out(forecast, pause_s=0)
    idle, repeating, waiting = create_program(0), create_program(0), create_program(0)
    repeating.attained_service_us, waiting.delay_s = 8 * BRANCH_PREFILL_US, 99
    for program in (idle, repeating, waiting):
        forecast.add_program(program, 100)
    run_calls(forecast, repeating, 100, call_count=8)
    assert compute_load(forecast) == pytest.approx(FAN_OUT_LOAD, rel=0.02)


def test_cancelled_call_and_removed_program_leave_no_state():
    fleet = Fleet("plas", engine_count=0)
    call = fleet.submit_call("p", 2000)
    fleet.policy.release_call(call, None, None, 0)
    assert fleet.policy._growth._demands[call.program].call_count == 0
    fleet.policy.remove_program(call.program, 0)
    fleet.run_pass(EXPIRY_S + 1)
    assert not fleet.policy._growth._demands
    assert not fleet.policy._growth._surge._tenants
    assert not fleet.policy._demand.program_counts


def test_surge_reserve_needs_a_surge_and_growth_in_one_tenant():
    surge = SurgeReserve()
    for admitted_for_s in range(1000):
        surge.add_program("steady", admitted_for_s, 0)
    for tenant in ["growing", "small"] * 100:
        surge.add_program(tenant, 0, 0)
    for tenant in ("steady", "growing"):
        surge.add_growth(tenant, 1_000_000, 1_000_000, 0)
    assert surge.compute_reserve_us("steady", 0) < 1_000_000
    assert surge.compute_reserve_us("small", 0) == 0
    assert surge.compute_reserve_us("growing", 0) == 15_000_000
    assert surge.compute_reserve_us("growing", 60) == 0


def test_only_the_tenant_whose_surge_grows_is_refused():
    fleet = Fleet("plas", 1)
    for index in range(300):
        fleet.finish_call(root := fleet.submit_call(f"p{index}", 100))
        if index < 294:
            fleet.policy.remove_program(root.program, 0)
        else:
            fleet.submit_call(f"p{index}", 60_000, root)
    assert fleet.policy.check_admission("t", 100, 0) is not None
    assert fleet.policy.check_admission("other", 100, 0) is None


@pytest.mark.parametrize("seed", range(20))
def test_reserve_is_never_negative_and_ends_with_the_programs(seed):
    rng, forecast, call_counts = random.Random(seed), GrowthForecast(DRAIN_TIME_S), {}
    programs = [create_program(100 * index) for index in range(20)]
    for now in range(4000):
        program = rng.choice(programs)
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
        forecast.update(rng.randrange(3), rng.random() < 0.5, now)
        assert compute_load(forecast) >= 0
    for program in call_counts:
        forecast.remove_program(program)
    assert compute_load(forecast) == 0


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
