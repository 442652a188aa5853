"""Admission rejects new programs by the backlog, the tenants' shares and their limits."""

from hypothesis import given, settings
from hypothesis import strategies as st

from plas.protocol.settings import Limits, TenantSettings
from tests.policy.policy_harness import (
    LONG_PROGRAM_US,
    TYPICAL_PROGRAM_US,
    Fleet,
    PlasFleet,
    build_full_fleet,
)


def get_reason(fleet, tenant, is_retry=False):
    rejection = fleet.admit_program(tenant, is_retry, fleet.now)
    return rejection and rejection.reason


def queue_calls(fleet, tenant, call_count):
    """Each call adds about 0.9 s to the backlog, whose limit is at most 41 s per engine."""
    program_ids = [f"{tenant}-{index}" for index in range(call_count)]
    for program_id in program_ids:
        fleet.add_program(program_id, tenant, 60, attained_service_us=LONG_PROGRAM_US)
    return [fleet.submit_call(program_id, 40_000) for program_id in program_ids]


def test_idle_programs_cause_no_rejection():
    fleet = PlasFleet(1)
    for index in range(2000):
        assert get_reason(fleet, "t") is None
        fleet.finish_call(fleet.submit_call(f"p{index}", 10))


def test_burst_of_large_prompts_is_rejected_before_the_next_pass():
    fleet = PlasFleet(1)
    fleet.run_pass(0)
    admitted_count = 0
    while get_reason(fleet, "t") is None:
        fleet.submit_call(f"p{admitted_count}", 60_000)
        admitted_count += 1
    assert 15 < admitted_count < 40


def test_backlog_of_a_heavy_tenant_does_not_reject_the_others():
    fleet, _ = build_full_fleet()
    fleet.serve_program("first", "heavy", 10_000_000)
    queue_calls(fleet, "heavy", 200)
    fleet.run_pass(5)
    assert get_reason(fleet, "heavy") == "tenant_share"
    assert get_reason(fleet, "t") is get_reason(fleet, "unknown") is None


def test_backlog_of_many_tenants_rejects_a_new_tenant():
    fleet, _ = build_full_fleet()
    for index in range(200):
        queue_calls(fleet, f"tenant-{index}", 1)
    fleet.run_pass(5)
    assert get_reason(fleet, "unknown") == "backlog"


def count_admissions(fleet, tenant, request_count, is_retry=False):
    return [get_reason(fleet, tenant, is_retry) for _ in range(request_count)].count(None)


def reject_programs(program_count):
    """Return a fleet that has rejected `program_count` programs of tenant t, and is idle again."""
    fleet, bound_calls = build_full_fleet()
    calls = queue_calls(fleet, "t", 60)
    fleet.run_pass(5)
    assert count_admissions(fleet, "t", program_count) == 0
    for call in calls:
        fleet.policy.release_call(call, None, None, fleet.now)
    for call in bound_calls:
        fleet.finish_call(call)
    fleet.run_pass(10)
    return fleet


def test_retries_get_the_capacity_that_first_attempts_leave():
    fleet = reject_programs(1000)
    assert count_admissions(fleet, "t", 50) == 50
    assert get_reason(fleet, "t", is_retry=True) is not None
    for index in range(50):
        fleet.serve_program(f"p{index}", "t", TYPICAL_PROGRAM_US)
    fleet.run_pass(400)
    assert 5 < count_admissions(fleet, "t", 50, is_retry=True) < 20


def test_retries_after_a_small_overload_are_admitted_as_soon_as_it_ends():
    assert count_admissions(reject_programs(10), "t", 10, is_retry=True) == 10


def test_retries_are_paced_even_if_the_limit_has_room_for_all():
    assert 10 < count_admissions(reject_programs(60), "t", 60, is_retry=True) < 20


def pass_peak(program_count, queued_count):
    """Return a fleet that has served `program_count` programs in 5 s, and has idled for 100 s."""
    fleet, _ = build_full_fleet()
    queue_calls(fleet, "t", queued_count)
    for index in range(program_count):
        fleet.serve_program(f"p{index}", "t", TYPICAL_PROGRAM_US)
    fleet.run_pass(5)
    fleet.run_pass(105)
    return fleet


def fill_backlog(fleet):
    """Return how many programs with a queued call of 20,000 tokens the fleet admits."""
    admitted_count = 0
    while get_reason(fleet, "t") is None:
        fleet.submit_call(f"new-{admitted_count}", 20_000, service_us=LONG_PROGRAM_US)
        admitted_count += 1
    return admitted_count


def test_peak_of_foreground_load_lowers_the_limit_while_its_backlog_lasts():
    assert fill_backlog(pass_peak(0, 8)) > 2 * fill_backlog(pass_peak(35, 8)) > 0
    assert fill_backlog(pass_peak(0, 0)) < 1.3 * fill_backlog(pass_peak(35, 0))


def test_takeover_keeps_the_lowered_limit():
    fleet, successor = pass_peak(35, 8), pass_peak(0, 8)
    successor.policy.restore_state(fleet.policy.save_state(), successor.now)
    for item in (fleet, successor):
        item.run_pass(110)
    assert fill_backlog(successor) == fill_backlog(fleet) > 0


@settings(derandomize=True, deadline=None, max_examples=30)
@given(st.lists(st.tuples(st.integers(0, 60), st.integers(1, 4)), min_size=2, max_size=5))
def test_tenant_is_rejected_only_if_every_tenant_with_more_backlog_per_weight_is(tenants):
    fleet, _ = build_full_fleet()
    fleet.policy.set_tenants(
        {f"t{index}": TenantSettings(weight=weight) for index, (_, weight) in enumerate(tenants)}
    )
    fleet.run_pass(10_000)
    for index, (call_count, _) in enumerate(tenants):
        queue_calls(fleet, f"t{index}", call_count)
    fleet.run_pass(10_005)
    heaviest_first = sorted(range(len(tenants)), key=lambda i: -tenants[i][0] / tenants[i][1])
    are_admitted = [get_reason(fleet, f"t{index}") is None for index in heaviest_first]
    assert are_admitted == sorted(are_admitted)


def test_one_tenant_cannot_take_the_whole_limit_on_active_programs():
    fleet = PlasFleet(1, Limits(active_programs_per_engine=100))
    counts = []
    for tenant in "abcdefgh":
        programs = [fleet.add_program(f"{tenant}{index}", tenant) for index in range(200)]
        counts.append(0)
        while fleet.policy.check_call(programs[counts[-1]].get_member(), 10, 0) is None:
            fleet.submit_call(programs[counts[-1]].program_id, 10)
            counts[-1] += 1
        assert get_reason(fleet, tenant) == "active_programs"
    assert counts[0] <= 95
    assert counts[1] >= 4
    assert sum(counts) == 100


def test_engines_that_attach_one_by_one_after_a_takeover_cause_no_overload():
    fleet = PlasFleet(10)
    for index in range(200):
        fleet.serve_program(f"p{index}", "t", TYPICAL_PROGRAM_US)
    fleet.run_pass(5)
    successor = PlasFleet(0)
    successor.policy.restore_state(fleet.policy.save_state(), 0)
    successor.add_engine(0)
    queue_calls(successor, "t", 80)
    successor.run_pass(0.5)
    for index in range(1, 10):
        successor.add_engine(index)
    successor.run_pass(5)
    successor.run_pass(300)
    assert get_reason(successor, "t") is None
    call = successor.submit_call("new", 100)
    assert successor.priorities[call].slowdown_target < 2.5


def test_heaviest_tenant_is_rejected_while_a_lighter_one_is():
    fleet, _ = build_full_fleet()
    fleet.serve_program("first", "heavy", 300_000_000)
    fleet.run_pass(100)
    calls = queue_calls(fleet, "light", 60)
    fleet.run_pass(105)
    assert get_reason(fleet, "light") is not None
    for call in calls:
        fleet.policy.release_call(call, fleet.bound_engines.get(call), None, fleet.now)
    fleet.run_pass(110)
    assert (get_reason(fleet, "light"), get_reason(fleet, "heavy")) == (None, "tenant_share")
    fleet.run_pass(125)
    assert get_reason(fleet, "heavy") is None


def test_overestimated_programs_do_not_delay_retries_on_an_idle_fleet():
    fleet = PlasFleet(2)
    fleet.serve_program("long", "t", 10 * LONG_PROGRAM_US)
    fleet.run_pass(300)
    for index in range(5):
        assert get_reason(fleet, "t") is None
        fleet.serve_program(f"short{index}", "t", 1000)
    fleet.run_pass(305)
    assert get_reason(fleet, "t", is_retry=True) is None


def test_overestimated_programs_do_not_delay_retries_on_a_lightly_loaded_fleet():
    fleet = PlasFleet(1)
    fleet.serve_program("long", "t", 10 * LONG_PROGRAM_US)
    fleet.run_pass(300)
    fleet.submit_call("running", 100)
    for index in range(5):
        get_reason(fleet, "t")
        fleet.serve_program(f"short{index}", "t", 1000)
    fleet.run_pass(305)
    assert get_reason(fleet, "t", is_retry=True) is None


def test_policy_takes_over_from_a_baseline_without_measurements():
    successor = Fleet("plas", 0)
    successor.policy.restore_state(Fleet("fcfs", 1).policy.save_state(), 0.0)
    successor.add_engine(0)
    assert successor.get_engine_index(successor.submit_call("p", 100)) == 0


def test_overestimated_programs_do_not_delay_retries_on_a_busy_fleet():
    fleet = PlasFleet(1)
    fleet.serve_program("long", "t", 10 * LONG_PROGRAM_US)
    fleet.run_pass(300)
    fleet.submit_call("running", 100)
    for index in range(30):
        get_reason(fleet, "t")
        fleet.serve_program(f"short{index}", "t", 1_000_000)
    fleet.run_pass(305)
    assert get_reason(fleet, "t", is_retry=True) == get_reason(fleet, "t")
