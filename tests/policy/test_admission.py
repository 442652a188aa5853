"""Admission rejects new programs by the backlog, the tenants' shares and their limits."""

from plas.protocol.settings import Limits, TenantSettings
from tests.policy.policy_harness import LONG_PROGRAM_US, PlasFleet, build_full_fleet


def get_reason(fleet, tenant, is_retry=False):
    rejection = fleet.policy.check_admission(tenant, is_retry, fleet.now)
    return rejection and rejection.reason


def queue_calls(fleet, tenant, call_count):
    """Each call adds about 0.9 s to the backlog, whose limit is 42 s per engine."""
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


def test_retries_get_the_capacity_that_first_attempts_leave():
    fleet, _ = build_full_fleet()
    calls = queue_calls(fleet, "t", 60)
    fleet.run_pass(5)
    assert get_reason(fleet, "t") is not None
    for call in calls:
        fleet.policy.release_call(call, None, None, fleet.now)
    fleet.run_pass(10)
    assert [get_reason(fleet, "t") for _ in range(50)] == [None] * 50
    assert get_reason(fleet, "t", is_retry=True) is not None
    fleet.run_pass(110)
    assert 5 < [get_reason(fleet, "t", is_retry=True) for _ in range(50)].count(None) < 20


def test_one_tenant_cannot_take_the_whole_limit_on_active_programs():
    fleet = PlasFleet(1, Limits(active_programs_per_engine=100))
    counts = []
    for tenant in "abcdefgh":
        programs = [fleet.add_program(f"{tenant}{index}", tenant) for index in range(200)]
        counts.append(0)
        while fleet.policy.check_call(programs[counts[-1]], 10, 0) is None:
            fleet.submit_call(programs[counts[-1]].program_id, 10)
            counts[-1] += 1
        assert get_reason(fleet, tenant) == "active_programs"
    assert counts[0] <= 95
    assert counts[1] >= 4
    assert sum(counts) == 100


def test_shard_enforces_its_share_of_a_limit_on_concurrent_programs():
    fleet = PlasFleet(1)
    fleet.policy.set_tenants({"t": TenantSettings(concurrent_programs=4)}, 0.5)
    calls = [fleet.submit_call(f"p{index}", 10) for index in range(2)]
    assert (get_reason(fleet, "t"), get_reason(fleet, "other")) == ("tenant_program_limit", None)
    fleet.finish_call(calls[0])
    assert get_reason(fleet, "t") is None
    fleet.submit_call("p2", 10)
    assert get_reason(fleet, "t") == "tenant_program_limit"
    assert fleet.policy.check_call(calls[0].program, 10, 0) is None


def test_token_limit_rejects_until_the_excess_is_amortized_or_the_limit_is_removed():
    fleet = PlasFleet(1)
    fleet.policy.set_tenants({"t": TenantSettings(tokens_per_minute=6000)}, 1.0)
    fleet.serve_program("p0", "t", 1000, prompt_tokens=5000)
    assert get_reason(fleet, "t") is None
    fleet.serve_program("p1", "t", 1000, prompt_tokens=4000)
    assert fleet.policy.check_admission("t", False, 0) == ("tenant_token_limit", 30)
    assert fleet.policy.check_admission("t", True, 30) is None
    fleet.policy.set_tenants({}, 1.0)
    assert get_reason(fleet, "t") is None
