"""Batch programs get the capacity that interactive ones leave, and count against none of them."""

import pytest

from plas.protocol.cost_model import DEFAULT_COST_MODEL
from plas.protocol.engines import Finished
from plas.protocol.priority import BATCH
from plas.protocol.settings import Limits, TenantSettings
from tests.policy.policy_harness import LONG_PROGRAM_US, THRESHOLD_S, PlasFleet


def submit_batch_call(fleet, program_id, tokens, tenant="batch", service_us=0, **options):
    fleet.add_program(program_id, tenant, attained_service_us=service_us, is_batch=True)
    return fleet.submit_call(program_id, tokens, **options)


def admit_batch_programs(fleet, tokens, tenant="batch"):
    """Submit one-call programs until the policy rejects one, and return their calls."""
    calls = []
    while fleet.policy.check_admission(tenant, False, fleet.now, is_batch=True) is None:
        fleet.policy.record_admission(tenant, False, is_batch=True)
        calls.append(submit_batch_call(fleet, f"{tenant}-{len(calls)}", tokens, tenant))
    return calls


def list_bound(fleet, calls):
    return [call for call in calls if call in fleet.bound_engines]


def test_long_interactive_program_binds_although_batch_calls_fill_the_cache():
    fleet = PlasFleet(1)
    calls = [submit_batch_call(fleet, f"b{index}", 20_000) for index in range(10)]
    assert 3 <= len(list_bound(fleet, calls)) <= 5
    assert fleet.priorities[calls[0]].get_class() is BATCH
    assert fleet.submit_call("long", 20_000, service_us=LONG_PROGRAM_US) in fleet.bound_engines


def test_batch_call_waits_while_interactive_calls_fill_the_cache():
    fleet = PlasFleet(1)
    interactive_call = fleet.submit_call("interactive", 80_000)
    call = submit_batch_call(fleet, "b", 30_000)
    fleet.run_pass(1)
    assert call not in fleet.bound_engines
    fleet.finish_call(interactive_call)
    fleet.remove_program(interactive_call.program)
    fleet.run_pass(2)
    assert call in fleet.bound_engines


def test_waiting_batch_call_is_promoted_at_the_threshold():
    fleet = PlasFleet(1)
    fleet.submit_call("interactive", 80_000)
    call = submit_batch_call(fleet, "b", 30_000)
    fleet.run_pass(THRESHOLD_S - 1)
    assert call not in fleet.bound_engines
    fleet.run_pass(THRESHOLD_S)
    assert fleet.priorities[call].overdue_in_s is not None


def test_batch_calls_leave_the_queue_in_order_of_attained_service():
    fleet = PlasFleet(1)
    blocker = fleet.submit_call("interactive", 95_000)
    calls = [submit_batch_call(fleet, f"b{us}", 10_000, service_us=us) for us in (300, 100, 200)]
    fleet.finish_call(blocker)
    fleet.remove_program(blocker.program)
    fleet.run_pass(1)
    assert list(fleet.bound_engines)[-3:] == [calls[1], calls[2], calls[0]]


def test_batch_tenants_share_the_spare_capacity_by_weight():
    fleet = PlasFleet(1)
    fleet.policy.set_tenants({"heavy": TenantSettings(weight=3)})
    blocker = fleet.submit_call("interactive", 99_000)
    calls = {
        tenant: [submit_batch_call(fleet, f"{tenant}{i}", 2000, tenant) for i in range(60)]
        for tenant in ("light", "heavy")
    }
    fleet.finish_call(blocker)
    fleet.remove_program(blocker.program)
    fleet.run_pass(1)
    light_count, heavy_count = (len(list_bound(fleet, calls[name])) for name in calls)
    assert heavy_count / light_count == pytest.approx(3, rel=0.15)


@pytest.mark.parametrize("tokens", [100, 30_000])
def test_batch_programs_cause_no_rejection_and_no_demand(tokens):
    def count_interactive_programs(has_batch):
        fleet = PlasFleet(1, Limits(active_programs_per_engine=200))
        assert not has_batch or admit_batch_programs(fleet, tokens)
        fleet.run_pass(5)
        engine_count, program_count = fleet.policy.get_desired_engine_count(), 0
        while fleet.admit_program("t", False, fleet.now) is None:
            fleet.submit_call(f"p{program_count}", tokens)
            program_count += 1
        return engine_count, program_count

    assert count_interactive_programs(True) == count_interactive_programs(False)


def test_interactive_backlog_stops_the_admission_of_batch_programs():
    fleet = PlasFleet(1)
    for index in range(30):
        fleet.submit_call(f"p{index}", 30_000, service_us=LONG_PROGRAM_US)
    fleet.run_pass(5)
    assert fleet.policy.check_admission("batch", False, 5, is_batch=True).reason == "batch_capacity"


@pytest.mark.parametrize(("queued_count", "is_started"), [(5, True), (8, False)])
def test_long_interactive_queue_stops_new_batch_programs(queued_count, is_started):
    fleet = PlasFleet(1)
    fleet.submit_call("interactive", 70_000)
    for index in range(queued_count):
        fleet.submit_call(f"long{index}", 1000, service_us=LONG_PROGRAM_US)
    fleet.run_pass(5)
    assert (fleet.policy.check_admission("batch", False, 5, is_batch=True) is None) == is_started
    assert (submit_batch_call(fleet, "b", 1000) in fleet.bound_engines) == is_started


def test_only_a_few_batch_programs_are_admitted_while_none_can_start():
    fleet = PlasFleet(1)
    fleet.submit_call("interactive", 99_000)
    assert len(admit_batch_programs(fleet, 5000)) == 2


def test_backlog_of_one_batch_tenant_leaves_admission_open_to_another():
    fleet = PlasFleet(1)
    while fleet.policy.check_admission("first", False, 0, is_batch=True) is None:
        submit_batch_call(fleet, f"p{len(fleet.programs)}", 20_000, "first", LONG_PROGRAM_US)
    assert fleet.policy.check_admission("second", False, 0, is_batch=True) is None


def test_reservations_count_before_their_programs_arrive():
    policy = PlasFleet(1).policy
    for _ in range(2):
        assert policy.check_admission("batch", False, 0, is_batch=True) is None
        policy.record_admission("batch", False, is_batch=True)
    assert policy.check_admission("batch", False, 0, is_batch=True) is not None


def test_admitted_batch_programs_do_not_raise_the_published_bound():
    fleet = PlasFleet(1)
    bound_s = fleet.policy.get_worst_case_bound_s()
    assert len(admit_batch_programs(fleet, 100)) > 100
    assert fleet.policy.get_worst_case_bound_s() == bound_s


@pytest.mark.parametrize(
    ("slot_count", "is_long_stream", "expected_count"),
    [(1, True, 1), (4, True, 3), (32, True, 30), (32, False, 31)],
)
def test_batch_calls_leave_slots_of_a_real_server_free(slot_count, is_long_stream, expected_count):
    fleet = PlasFleet(0)
    fleet.add_engine(0, max_num_seqs=slot_count, is_server=True, can_preempt=False)
    complete_batch_calls(fleet, 400, 200)
    calls = [
        submit_batch_call(fleet, f"b{index}", 100, is_long_stream=is_long_stream)
        for index in range(40)
    ]
    assert len(list_bound(fleet, calls)) == expected_count


def submit_reasoning_calls(fleet, name):
    """Return the bound ones of 40 calls whose outputs can have 50,000 tokens."""
    calls = [submit_batch_call(fleet, f"{name}{i}", 1000, is_long_stream=True) for i in range(40)]
    return list_bound(fleet, calls)


def complete_batch_calls(fleet, call_count, output_tokens):
    for _ in range(call_count):
        call = submit_batch_call(fleet, f"earlier{len(fleet.programs)}", 100)
        call.record.output_tokens = output_tokens
        fleet.finish_call(call, Finished(0, 0, 0, 0, 0, "completed", "", b"", "stop", 0, 0, 0, 0))


@pytest.mark.parametrize(
    ("call_count", "output_tokens", "expected_count"), [(0, 0, 3), (5, 30_000, 2), (400, 200, 40)]
)
def test_batch_calls_leave_cache_for_the_outputs_that_their_tenant_usually_has(
    call_count, output_tokens, expected_count
):
    fleet = PlasFleet(1)
    complete_batch_calls(fleet, call_count, output_tokens)
    assert len(submit_reasoning_calls(fleet, "b")) == expected_count


def test_batch_calls_leave_step_time_for_their_outputs():
    fleet = PlasFleet(0)
    fleet.add_engine(0, cache_tokens=10_000_000)
    complete_batch_calls(fleet, 5, 50_000)
    cost_model = DEFAULT_COST_MODEL
    decode_s = (
        len(submit_reasoning_calls(fleet, "b")) * cost_model.compute_decode_ps(51_000, 1) / 1e12
    )
    assert decode_s / cost_model.step_overhead_s == pytest.approx(1.5, abs=0.1)


def build_fleet_with_history(batch_load, engine_count=1):
    fleet = PlasFleet(engine_count)
    for index in range(1, 2001):
        call = submit_batch_call(fleet, f"earlier{index}", 100)
        fleet.add_service(call.program, int(batch_load * engine_count * 10e6))
        fleet.finish_call(call)
        fleet.remove_program(call.program)
        fleet.run_pass(10 * index)
    return fleet


@pytest.mark.parametrize(("batch_load", "is_bound"), [(0.1, False), (0.3, True)])
def test_large_batch_load_restores_contexts_above_the_watermark(batch_load, is_bound):
    fleet = build_fleet_with_history(batch_load)
    fleet.submit_call("interactive", 60_000)
    call = submit_batch_call(fleet, "b", 10_000, service_us=1)
    assert (call in fleet.bound_engines) == is_bound


def test_cached_batch_call_passes_a_queued_call_that_needs_a_recompute():
    fleet = PlasFleet(1)
    parent = submit_batch_call(fleet, "cached", 20_000, service_us=200)
    fleet.finish_call(parent)
    fleet.submit_call("interactive", 60_000)
    blocker = fleet.submit_call("blocker", 20_000)
    uncached = submit_batch_call(fleet, "uncached", 20_000, service_us=100)
    call = fleet.submit_call("cached", 100, parent)
    assert not list_bound(fleet, [uncached, call])
    fleet.finish_call(blocker)
    fleet.remove_program(blocker.program)
    fleet.run_pass(1)
    assert list_bound(fleet, [uncached, call]) == [call]


@pytest.mark.parametrize(("delay_s", "is_small_first"), [(1, True), (40, False)])
def test_first_call_with_a_small_prompt_passes_only_recent_larger_ones(delay_s, is_small_first):
    fleet = PlasFleet(1)
    blocker = fleet.submit_call("interactive", 99_000)
    large = submit_batch_call(fleet, "large", 7000)
    fleet.run_pass(delay_s)
    small = submit_batch_call(fleet, "small", 2000)
    fleet.finish_call(blocker)
    fleet.remove_program(blocker.program)
    fleet.run_pass(delay_s + 1)
    assert list(fleet.bound_engines)[-2:] == ([small, large] if is_small_first else [large, small])


@pytest.mark.parametrize(("batch_load", "step_ratio"), [(0.1, 2.43), (0.21, 2.64), (0.3, 2.85)])
def test_step_limit_rises_with_the_long_term_load_of_batch_programs(batch_load, step_ratio):
    fleet = build_fleet_with_history(batch_load)
    successor = PlasFleet(1)
    successor.policy.restore_state(fleet.policy.save_state(), 0)
    for item in (fleet, successor):
        priority = item.priorities[submit_batch_call(item, "last", 100)]
        assert priority.step_ratio == pytest.approx(step_ratio, abs=0.01)


def test_batch_calls_that_have_only_started_admit_no_backlog():
    fleet = PlasFleet(1)
    calls = admit_batch_programs(fleet, 5000)
    assert len(calls) - len(list_bound(fleet, calls)) == 2
