"""The fair queue of promoted calls keeps its proved bound, and the bound is useful."""

import random

import pytest

from plas.bench.baselines.registry import check_policy_settings
from plas.protocol.cost_model import ENGINE_PRESETS
from plas.protocol.settings import Limits, PolicySettings
from plas.runtime.config import ConfigError
from tests.policy.policy_harness import LONG_PROGRAM_US, PlasFleet, build_full_fleet


def build_blocked_fleet(engine_count=1, limits=None):
    """Return a fleet whose background calls leave the queue by promotion only."""
    fleet = PlasFleet(0, limits, restore_watermark=1e-9)
    for index in range(engine_count):
        fleet.engines.append(fleet.add_engine(index, ENGINE_PRESETS["small-cache"]))
        fleet.submit_call(f"blocker-{index}", 100)
    return fleet


def run_until(fleet, end_s, on_bound=lambda call: None):
    """Complete each promoted call at once. Return the time at which each was bound."""
    bound_at = {}
    fleet.bound_engines.clear()
    while fleet.now < end_s:
        fleet.run_pass(fleet.now + 1)
        for call in list(fleet.bound_engines):
            bound_at[call] = fleet.now
            fleet.finish_call(call)
            del fleet.bound_engines[call]
            on_bound(call)
    return bound_at


@pytest.mark.parametrize("preset", ENGINE_PRESETS)
@pytest.mark.parametrize("engine_count", [1, 2, 50])
def test_default_bounds(preset, engine_count):
    fleet = PlasFleet(0)
    for index in range(engine_count):
        fleet.add_engine(index, ENGINE_PRESETS[preset])
    get_bound_s = fleet.policy.get_worst_case_bound_s
    assert 120 < get_bound_s(2048) <= 240
    assert get_bound_s(65_536) <= 900
    bounds_s = [*map(get_bound_s, range(1, 262_144, 500)), get_bound_s()]
    assert bounds_s == sorted(bounds_s)


@pytest.mark.parametrize("prompt_tokens", [100, 99_000])
def test_queued_call_of_any_size_is_promoted_at_the_threshold(prompt_tokens):
    fleet, _ = build_full_fleet()
    call = fleet.submit_call("p", prompt_tokens, service_us=LONG_PROGRAM_US)
    fleet.run_pass(119.5)
    assert fleet.get_engine_index(call) is None
    fleet.run_pass(120)
    assert fleet.priorities[call].overdue_in_s == pytest.approx(18)


def test_wide_fan_outs_do_not_delay_another_program():
    fleet = build_blocked_fleet()
    for index in range(5 * 64):
        fleet.submit_call(f"wide-{index // 64}", 60_000, service_us=LONG_PROGRAM_US)
    call = fleet.submit_call("p", 60_000, service_us=LONG_PROGRAM_US)
    assert run_until(fleet, 200)[call] < 130


@pytest.mark.parametrize("large_tokens", [60_000, 250_000])
def test_small_calls_overtake_a_mass_return(large_tokens):
    fleet = build_blocked_fleet()
    for index in range(300):
        fleet.submit_call(f"large-{index}", large_tokens, service_us=LONG_PROGRAM_US)
    run_until(fleet, 10)
    calls = [fleet.submit_call(f"p{n}", n, service_us=LONG_PROGRAM_US) for n in (2000, 12_000)]
    bound_at = run_until(fleet, 200)
    assert max(bound_at[call] for call in calls) < 10 + 120 + 16


def test_lost_promoted_call_keeps_its_position():
    fleet = build_blocked_fleet()
    lost = fleet.submit_call("p", 60_000, service_us=LONG_PROGRAM_US)
    fleet.run_pass(1)
    for index in range(100):
        fleet.submit_call(f"later-{index}", 60_000, service_us=LONG_PROGRAM_US)
    fleet.run_pass(121)
    fleet.policy.release_call(lost, fleet.bound_engines.pop(lost), None, fleet.now)
    fleet.policy.enqueue_call(lost, fleet.now)
    assert run_until(fleet, 130)[lost] < 125


def test_bound_counts_the_programs_of_lost_engines():
    fleet = build_blocked_fleet(2, Limits(active_programs_per_engine=50))
    for index in range(98):
        fleet.submit_call(f"p{index}", 60_000, service_us=LONG_PROGRAM_US)
    bound_s = fleet.policy.get_worst_case_bound_s(60_000)
    fleet.policy.remove_engine(fleet.engines[1], 0)
    assert fleet.policy.get_worst_case_bound_s(60_000) > bound_s + 90


@pytest.mark.parametrize("seed", range(8))
def test_programs_that_resubmit_random_sizes_leave_the_queue_within_the_bound(seed):
    rng = random.Random(seed)
    fleet = build_blocked_fleet()
    sizes = rng.sample([500, 2000, 8000, 19_000, 30_000, 61_000, 70_000, 260_000], 3)
    due_at = {}

    def submit_call(program_id):
        tokens = rng.choice(sizes)
        call = fleet.submit_call(program_id, tokens, service_us=LONG_PROGRAM_US)
        # The bound leaves an engine at least 50 s from the dispatch to the first token.
        due_at[call] = fleet.now + fleet.policy.get_worst_case_bound_s(tokens) - 50

    for index in range(Limits().active_programs_per_engine - 1):
        submit_call(f"p{index}")
    bound_at = run_until(fleet, 3000, lambda call: submit_call(call.program.program_id))
    assert len(bound_at) > 200
    assert all(bound_at.get(call, fleet.now) <= due_at[call] for call in due_at)


def test_progress_bound_sets_the_drain_time():
    assert PolicySettings().get_drain_time_s() == 120
    assert PolicySettings(progress_bound_s=150).get_drain_time_s() == 30
    with pytest.raises(ConfigError, match="progress_bound_s=100 must exceed"):
        check_policy_settings(PolicySettings(progress_bound_s=100))
