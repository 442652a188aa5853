"""The fair queue of promoted calls keeps its proved bound, and the bound is useful."""

import random

import pytest

from plas.deploy.policies import check_policy_settings
from plas.policy.admission import Admission
from plas.policy.promotion import PromotionCosts
from plas.policy.slots import ActiveSlots, count_slots
from plas.protocol.cost_model import ENGINE_PRESETS, CostModel
from plas.protocol.engines import EngineSpec, EngineStatus, Finished
from plas.protocol.settings import Limits, PolicySettings
from plas.runtime.config import ConfigError
from tests.policy.policy_harness import LONG_PROGRAM_US, THRESHOLD_S, PlasFleet, build_full_fleet

COMPLETED = Finished(0, 0, 1000, 0, 64, "completed", "", b"", "stop", 0, 0, 0, 0)
ABORTED = Finished(0, 0, 1000, 0, 0, "aborted", "", b"", "stop", 0, 0, 0, 0)


def build_blocked_fleet(engine_count=1, limits=None, **settings):
    """Return a fleet whose background calls leave the queue by promotion only."""
    fleet = PlasFleet(0, limits, restore_watermark=1e-9, **settings)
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
            fleet.finish_call(call, COMPLETED)
            del fleet.bound_engines[call]
            on_bound(call)
    return bound_at


def cancel_call(fleet, call):
    """As in a shard, the call is final before its engine confirms the abort."""
    del call.program.open_calls[call.record.call_id]
    call.member.scheduled_count -= 1
    engine = fleet.bound_engines.pop(call, None)
    fleet.policy.release_call(call, engine, engine and ABORTED, fleet.now)


@pytest.mark.parametrize("preset", ENGINE_PRESETS)
@pytest.mark.parametrize("engine_count", [1, 2, 50])
@pytest.mark.parametrize("threshold_s", [90, 120, PolicySettings().promotion_threshold_s])
def test_default_bounds(preset, engine_count, threshold_s):
    costs = PromotionCosts([EngineSpec(0, "", ENGINE_PRESETS[preset])] * engine_count, 262_144, {})
    slots = ActiveSlots(Limits())
    slots.engine_count = engine_count
    settings = PolicySettings(promotion_threshold_s=threshold_s)
    bounds_s = [costs.compute_bound_s(settings, slots, 2**power) for power in range(19)]
    assert threshold_s < bounds_s[11] <= threshold_s + 100
    assert bounds_s[-1] <= 1200
    assert bounds_s == sorted(bounds_s)


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.parametrize("token_budget", [128, 1000, 8192])
def test_no_call_costs_more_than_its_slots(seed, token_budget):
    rng = random.Random(seed)
    specs = [
        EngineSpec(
            index,
            "",
            rng.choice([20_000, 100_000, 300_000, 1_200_000]),
            cost_model=CostModel(
                rng.uniform(0, 0.05), *(int(10 ** rng.uniform(0, top)) for top in (8, 4, 9, 5))
            ),
            max_num_seqs=rng.choice([1, 16, 128]),
        )
        for index in range(rng.randint(1, 3))
    ]
    costs = PromotionCosts(specs, 262_144, {"token_budget": token_budget})
    for tokens in range(1, 262_144, 499):
        assert costs.compute_cost_s(tokens) <= count_slots(tokens) * costs.slot_cost_s


@pytest.mark.parametrize("prompt_tokens", [100, 99_000])
def test_queued_call_of_any_size_is_promoted_at_the_threshold(prompt_tokens):
    fleet, _ = build_full_fleet()
    call = fleet.submit_call("p", prompt_tokens, service_us=LONG_PROGRAM_US)
    fleet.run_pass(THRESHOLD_S - 0.5)
    assert fleet.get_engine_index(call) is None
    fleet.run_pass(THRESHOLD_S)
    assert fleet.priorities[call].overdue_in_s == pytest.approx(18)


def test_wide_fan_outs_do_not_delay_another_program():
    fleet = build_blocked_fleet()
    for index in range(5 * 64):
        fleet.submit_call(f"wide-{index // 64}", 60_000, service_us=LONG_PROGRAM_US)
    call = fleet.submit_call("p", 60_000, service_us=LONG_PROGRAM_US)
    assert run_until(fleet, THRESHOLD_S + 80)[call] < THRESHOLD_S + 10


@pytest.mark.parametrize("large_tokens", [60_000, 250_000])
def test_small_calls_overtake_a_mass_return(large_tokens):
    fleet = build_blocked_fleet()
    for index in range(300):
        fleet.submit_call(f"large-{index}", large_tokens, service_us=LONG_PROGRAM_US)
    run_until(fleet, 10)
    call = fleet.submit_call("p", 2000, service_us=LONG_PROGRAM_US)
    assert run_until(fleet, THRESHOLD_S + 80)[call] < 10 + THRESHOLD_S + 16


def test_cancelled_promotions_do_not_keep_their_programs_ahead():
    fleet = build_blocked_fleet()
    for index in range(40 * 64):
        program_id = f"wide-{index // 64}"
        fleet.submit_call(program_id, 60_000, service_us=LONG_PROGRAM_US * (index % 64 == 0))
    fleet.run_pass(1)
    waiting = fleet.submit_call("p", 60_000, service_us=LONG_PROGRAM_US)
    fleet.bound_engines.clear()
    while waiting not in fleet.bound_engines:
        for call in list(fleet.bound_engines):
            cancel_call(fleet, call)
            for sibling in list(call.program.open_calls.values())[:1]:
                if sibling not in fleet.bound_engines:
                    cancel_call(fleet, sibling)
        fleet.run_pass(fleet.now + 1)
    assert fleet.now < THRESHOLD_S + 41 * 1.5


def test_lost_promoted_call_keeps_its_position():
    fleet = build_blocked_fleet()
    lost = fleet.submit_call("p", 60_000, service_us=LONG_PROGRAM_US)
    fleet.run_pass(1)
    for index in range(100):
        fleet.submit_call(f"later-{index}", 60_000, service_us=LONG_PROGRAM_US)
    fleet.run_pass(THRESHOLD_S + 1)
    fleet.policy.release_call(lost, fleet.bound_engines.pop(lost), None, fleet.now)
    fleet.policy.enqueue_call(lost, fleet.now)
    assert run_until(fleet, THRESHOLD_S + 10)[lost] < THRESHOLD_S + 5


def test_bound_counts_the_programs_of_lost_engines():
    fleet = build_blocked_fleet(4, Limits(active_programs_per_engine=100))
    for index in range(196):  # Each takes two slots.
        fleet.submit_call(f"p{index}", 60_000, service_us=LONG_PROGRAM_US)
    bound_s = fleet.policy.get_worst_case_bound_s(60_000)
    for engine in fleet.engines[1:]:
        fleet.policy.remove_engine(engine, 0)
    assert fleet.policy.get_worst_case_bound_s(60_000) > bound_s + 90


@pytest.mark.parametrize("seed", range(8))
def test_programs_that_resubmit_random_sizes_leave_the_queue_within_the_bound(seed):
    rng = random.Random(seed)
    fleet = build_blocked_fleet()
    sizes = rng.sample([500, 2000, 8000, 19_000, 36_000, 61_000, 70_000, 260_000], 3)
    # The bound leaves an engine at least 50 s from the dispatch to the first token.
    bounds_s = {tokens: fleet.policy.get_worst_case_bound_s(tokens) - 50 for tokens in sizes}
    idle_programs = [
        fleet.add_program(f"p{index}", f"t{index}", 60, attained_service_us=LONG_PROGRAM_US)
        for index in range(Limits().active_programs_per_engine)
    ]
    due_at = {}

    def submit_calls():
        while idle_programs:
            tokens = rng.choice(sizes)
            if (
                fleet.policy.check_call(idle_programs[-1].get_member(), tokens, fleet.now)
                is not None
            ):
                return
            call = fleet.submit_call(idle_programs.pop().program_id, tokens)
            due_at[call] = fleet.now + bounds_s[tokens]

    def resubmit_call(call):
        idle_programs.append(call.program)
        submit_calls()

    submit_calls()
    bound_at = run_until(fleet, 3000, resubmit_call)
    assert len(bound_at) > 150
    assert all(bound_at.get(call, fleet.now) <= due_at[call] for call in due_at)


def test_progress_bound_sets_the_drain_time():
    assert PolicySettings(promotion_threshold_s=120, progress_bound_s=240).get_drain_time_s() == 120
    assert PolicySettings(promotion_threshold_s=120, progress_bound_s=150).get_drain_time_s() == 30
    with pytest.raises(ConfigError, match="progress_bound_s=100 must exceed"):
        check_policy_settings(PolicySettings(progress_bound_s=100))


@pytest.mark.parametrize("blocked_index", [0, 1])
def test_promoted_call_avoids_a_server_that_can_preempt_nothing(blocked_index):
    fleet = build_blocked_fleet(2)
    status = EngineStatus(blocked_index, 0, 1, 0, blocked_s=5000.0)
    fleet.policy.update_engine(fleet.engines[blocked_index], status, fleet.now)
    call = fleet.submit_call("p", 1000, service_us=LONG_PROGRAM_US)
    fleet.run_pass(THRESHOLD_S + 1)
    assert fleet.get_engine_index(call) == 1 - blocked_index


def test_bound_covers_prompts_that_fit_only_one_engine():
    fleet, prompt_tokens, program_count = PlasFleet(0), 30_000, 4000
    spec = fleet.add_engine(0, ENGINE_PRESETS["small-cache"]).spec
    for index in range(1, 8):
        fleet.add_engine(index, ENGINE_PRESETS["small-cache"], context_tokens=8192)
    for index in range(program_count):
        fleet.submit_call(f"p{index}", prompt_tokens, service_us=LONG_PROGRAM_US)
    prefills_s = program_count * spec.cost_model.compute_prefill_us(0, prompt_tokens) / 1e6
    assert fleet.policy.get_worst_case_bound_s(prompt_tokens) >= prefills_s


def test_held_calls_of_a_flooding_program_are_checked_together(monkeypatch):
    fleet, checked_tenants = build_blocked_fleet(), []
    monkeypatch.setattr(
        Admission, "delays_others", lambda _, tenant: not checked_tenants.append(tenant)
    )
    calls = [fleet.submit_call("wide", 30_000, service_us=LONG_PROGRAM_US) for _ in range(64)]
    bound_at = run_until(fleet, THRESHOLD_S + 20)
    assert 0 < len(bound_at) < 5
    assert len(checked_tenants) < 20
    monkeypatch.undo()
    bound_at |= run_until(fleet, 2 * THRESHOLD_S)
    assert all(call in bound_at for call in calls)
