"""Weights divide an overload among any number of tenants, whichever limit rejects them."""

import pytest

from plas.protocol.settings import Limits
from tests.policy.policy_harness import LONG_PROGRAM_US, PlasFleet, build_full_fleet
from tests.policy.tenant_loads import build_calls, simulate_tenants
from tests.policy.test_admission import get_reason

FILLS_BACKLOG = build_calls(32_000, 20)
FILLS_SLOTS = build_calls(2000, 1000)


def build_heavy_rates(tenant_count, total_rate):
    return {f"heavy{index}": total_rate / tenant_count for index in range(tenant_count)}


@pytest.mark.parametrize(("heavy_count", "light_rate"), [(2, 0.15), (4, 0.15), (20, 0.02)])
def test_light_tenant_is_admitted_beside_several_heavy_ones(tmp_path, heavy_count, light_rate):
    rates = build_heavy_rates(heavy_count, 5) | {"light": light_rate}
    admitted, rejected = simulate_tenants(tmp_path / "load", FILLS_BACKLOG, rates, {})
    assert rejected.total() > admitted.total()
    assert rejected["light"] < 0.05 * admitted["light"]


@pytest.mark.parametrize(
    ("calls", "heavy_count", "rate"),
    [(FILLS_BACKLOG, 4, 2.5), (FILLS_SLOTS, 1, 6), (FILLS_SLOTS, 4, 6)],
)
def test_service_follows_the_weights(tmp_path, calls, heavy_count, rate):
    rates = build_heavy_rates(heavy_count, 2 * rate) | {"weighted": rate}
    admitted, _ = simulate_tenants(tmp_path / "load", calls, rates, {"weighted": 3})
    weighted_count = admitted.pop("weighted")
    ratios = [weighted_count / count for count in admitted.values()]
    assert ratios == pytest.approx([3] * heavy_count, rel=0.15)


def test_new_tenants_together_get_no_more_backlog_than_one_tenant():
    def count_admitted(tenants):
        fleet, _ = build_full_fleet()
        admitted_count = 0
        for index, tenant in enumerate(tenants):
            if get_reason(fleet, tenant) is None:
                fleet.add_program(f"p{index}", tenant, 60, attained_service_us=LONG_PROGRAM_US)
                fleet.submit_call(f"p{index}", 40_000)
                admitted_count += 1
            fleet.run_pass(index)
        return admitted_count

    # The heaviest tenant's call and those since the last measurement do not count.
    assert count_admitted(f"new{index}" for index in range(100)) <= count_admitted(["t"] * 100) + 5


def start_burst():
    fleet = PlasFleet(1, Limits(active_programs_per_engine=20))
    fleet.serve_program("first", "t", 300_000_000)
    fleet.submit_call("running", 100)
    for index in range(18):
        fleet.add_program(f"p{index}", "burst")
    return fleet, [fleet.submit_call(f"p{index}", 100) for index in range(18)]


def test_burst_that_fills_the_slots_does_not_reject_a_tenant_with_few_slots():
    fleet, _ = start_burst()
    assert (get_reason(fleet, "burst"), get_reason(fleet, "t")) == ("active_programs", None)


def test_no_tenant_yields_once_a_burst_has_left_the_slots():
    fleet, burst_calls = start_burst()
    assert get_reason(fleet, "burst") == "active_programs"
    for call in burst_calls:
        fleet.finish_call(call)
        assert get_reason(fleet, "t") is None
