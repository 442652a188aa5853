"""Weights, and the share of a tenant that floods, act through the order of the queues."""

import random
from collections import Counter

import numpy as np
import pytest

from plas.bench.metadata import ScoringWindow
from plas.bench.simulator.settings import SimulationSettings
from plas.bench.simulator.shard import ShardSimulation
from plas.bench.workload import WorkloadProgram, write_workload
from plas.protocol.priority import EXCESS, FOREGROUND
from plas.protocol.settings import TenantSettings
from tests.policy.policy_harness import TYPICAL_PROGRAM_US, PlasFleet
from tests.policy.tenant_loads import build_calls

ONE_CALL = build_calls(2000, 200)


def build_programs(tenant, calls, rate, start_s, end_s, **fields):
    rng = random.Random(tenant)
    return [
        WorkloadProgram(f"{tenant}-{i}", tenant, rng.uniform(start_s, end_s), (), calls, **fields)
        for i in range(round(rate * (end_s - start_s)))
    ]


def simulate_programs(path, programs, weights, stop_s, has_stock_engines):
    write_workload(path, sorted(programs, key=lambda program: program.arrival_s))
    settings = SimulationSettings(
        engine_count=1,
        scoring=ScoringWindow(stop_s=stop_s),
        drops_refused=True,
        has_stock_engines=has_stock_engines,
    )
    simulation = ShardSimulation(path, settings, 0)
    simulation.shard.pools.first.policy.set_tenants(
        {tenant: TenantSettings(weight=weight) for tenant, weight in weights.items()}
    )
    return simulation.run().outcomes


@pytest.mark.parametrize("has_stock_engines", [False, True])
def test_weights_divide_the_service_within_a_minute(tmp_path, has_stock_engines):
    programs = build_programs("light", ONE_CALL, 20, 0, 240)
    programs += build_programs("heavy", ONE_CALL, 20, 120, 240)
    outcomes = simulate_programs(tmp_path / "load", programs, {"heavy": 3}, 240, has_stock_engines)
    counts = Counter(item.tenant for item in outcomes if (item.finish_s or 0) > 180)
    assert counts["heavy"] / counts["light"] == pytest.approx(3, rel=0.15)


@pytest.mark.parametrize("has_stock_engines", [False, True])
@pytest.mark.parametrize(("service_class", "max_slowdown"), [("interactive", 4.2), ("batch", 3)])
def test_flood_of_one_call_programs_leaves_other_tenants_fast(
    tmp_path, service_class, max_slowdown, has_stock_engines
):
    """The other programs have no tool delays, so they feel the whole length of each step."""
    programs = build_programs("flood", ONE_CALL, 40, 60, 200, service_class=service_class)
    for tenant in ("a", "b", "c"):
        programs += build_programs(tenant, build_calls(4000, 200, 5), 0.2, 0, 240)
    outcomes = simulate_programs(tmp_path / "load", programs, {}, 300, has_stock_engines)
    others = [item for item in outcomes if item.tenant != "flood"]
    assert not any(item.refusal_count for item in others)
    slowdowns = [(item.finish_s - item.arrival_s) / item.alone_s for item in others]
    assert np.quantile(slowdowns, 0.95) < max_slowdown
    flood_service_s = sum(i.service_s for i in outcomes if i.tenant == "flood" and i.finish_s)
    assert flood_service_s > 0.35 * 140


def list_burst_classes(fleet, program_count, call_count):
    """Return the classes of the calls that bind from a burst of tiny calls."""
    fleet.run_pass(5)
    calls = []
    for index in range(program_count):
        assert fleet.admit_program("burst", False, fleet.now) is None
        fleet.add_program(f"burst-{index}", "burst")
        calls += [fleet.submit_call(f"burst-{index}", 10) for _ in range(call_count)]
        fleet.run_pass(5 + 5 * (index > 0))
    return {fleet.priorities[call].get_class() for call in calls if call in fleet.priorities}


@pytest.mark.parametrize(
    ("has_other_tenant", "program_count", "call_count", "expected_classes"),
    [
        (True, 120, 1, {FOREGROUND, EXCESS}),
        (False, 120, 1, {FOREGROUND}),
        (True, 2, 60, {FOREGROUND}),
    ],
)
def test_only_many_programs_beside_another_tenant_are_a_flood(
    has_other_tenant, program_count, call_count, expected_classes
):
    fleet = PlasFleet(1)
    for index in range(20 * has_other_tenant):
        fleet.add_program(f"other-{index}", f"other-{index}")
    assert list_burst_classes(fleet, program_count, call_count) == expected_classes


def test_overload_by_everybody_makes_no_excess_calls():
    fleet = PlasFleet(1)
    tenants = [name for index in range(10) for name in ("largest", f"a{index}", f"b{index}")]
    for index, tenant in enumerate(tenants * 20):
        fleet.policy.record_admission(tenant, False)
        fleet.serve_program(f"p{index}", tenant, TYPICAL_PROGRAM_US // 2)
        fleet.run_pass(index / 8)
    assert {priority.get_class() for priority in fleet.priorities.values()} == {FOREGROUND}


def test_excess_call_returns_to_the_foreground_queue_when_its_flood_ends():
    fleet = PlasFleet(1)
    for index in range(20):
        fleet.add_program(f"other-{index}", f"other-{index}")
    list_burst_classes(fleet, 120, 1)
    burst_calls = list(fleet.bound_engines)[100:]
    blocker = fleet.submit_call("other-0", 60_000)
    fleet.add_program("last", "burst")
    call = fleet.submit_call("last", 60_000)
    for burst_call in burst_calls:
        fleet.finish_call(burst_call)
    for now in range(11, 40):
        fleet.run_pass(now)
    later_call = fleet.submit_call("other-1", 60_000)
    fleet.finish_call(blocker)
    fleet.remove_program(blocker.program)
    fleet.run_pass(40)
    assert call in fleet.bound_engines and later_call not in fleet.bound_engines


def test_majority_of_tiny_programs_does_not_make_other_programs_long():
    fleet = PlasFleet(1)
    for index in range(5000):
        fleet.policy.record_admission("tiny", False)
        fleet.serve_program(f"p{index}", "tiny", TYPICAL_PROGRAM_US // 20)
        fleet.run_pass(index / 4)
    call = fleet.submit_call("typical", 1000, service_us=TYPICAL_PROGRAM_US)
    assert fleet.priorities[call].slowdown_target < 3


def test_one_long_call_among_many_short_programs_is_no_flood():
    fleet = PlasFleet(1)
    for index in range(20):
        fleet.add_program(f"other-{index}", f"other-{index}")
    fleet.add_program("next", "busy")
    for index in range(30):
        fleet.policy.record_admission("busy", False)
        fleet.serve_program(f"p{index}", "busy", 1000)
    fleet.run_pass(5)
    fleet.serve_program("long", "busy", 5_000_000)
    assert fleet.priorities[fleet.submit_call("next", 10)].get_class() is FOREGROUND


def test_flood_through_programs_that_were_admitted_long_ago_is_detected():
    fleet = PlasFleet(1)
    programs = [fleet.add_program(f"p{index}", "flood") for index in range(100)]
    fleet.add_program("other", "other")
    for program in programs[:20]:
        call = fleet.submit_call(program.program_id, 100)
        fleet.add_service(program, TYPICAL_PROGRAM_US)
        fleet.finish_call(call)
    fleet.policy._tenants.by_name.pop("earlier", None)
    fleet.run_pass(5)
    calls = [fleet.submit_call(program.program_id, 100) for program in programs[20:]]
    fleet.run_pass(6)
    assert fleet.policy._tenants.by_name["flood"].is_flooding
    assert calls[-1] not in fleet.priorities or fleet.priorities[calls[-1]].get_class() is EXCESS
