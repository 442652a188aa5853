"""Open bugs of promotion and admission. Each test asserts the behaviour that is promised."""

import pytest

from tests.policy.policy_harness import LONG_PROGRAM_US, THRESHOLD_S
from tests.policy.test_admission import get_reason
from tests.policy.test_fixed_bound import fill_both_classes
from tests.policy.test_promotion import build_blocked_fleet, run_until


def mark_open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_open_bug("the programs of lost engines stay admitted, and the other engines promote them")
def test_bound_does_not_rise_when_most_engines_of_a_full_shard_are_lost():
    fleet = build_blocked_fleet(4)
    for index in range(2000):
        fleet.submit_call(f"p{index}", 30_000, service_us=LONG_PROGRAM_US)
    bound_s = fleet.policy.get_worst_case_bound_s()
    for engine in fleet.engines[1:]:
        fleet.policy.remove_engine(engine, fleet.now)
    assert fleet.policy.get_worst_case_bound_s() <= 1.1 * bound_s


@mark_open_bug("a short threshold is less than the time that the slots of batch programs take")
def test_bound_with_a_short_threshold_does_not_rise_when_both_classes_are_full():
    fleet = build_blocked_fleet()
    bound_s = fleet.policy.get_worst_case_bound_s()
    fill_both_classes(fleet, 30_000)
    assert fleet.policy.get_worst_case_bound_s() == bound_s


@mark_open_bug("a tenant that floods gets one promotion per program and threshold")
def test_every_call_of_a_flooding_tenant_is_promoted_at_the_threshold():
    fleet = build_blocked_fleet()
    for _ in range(20):
        get_reason(fleet, "other")
    fleet.add_program("other", "other")
    calls = [fleet.submit_call("wide", 30_000, service_us=LONG_PROGRAM_US) for _ in range(64)]
    bound_at = run_until(fleet, 2 * THRESHOLD_S)  # Their promotions take the engine about 40 s.
    assert all(call in bound_at for call in calls)
