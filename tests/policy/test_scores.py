"""End-to-end scores of the default policy, on small fleets in the simulator."""

import pytest
from msgspec.structs import replace

from plas.bench.metadata import ScoringWindow
from plas.bench.report import build_report
from plas.bench.scenarios.generator import GeneratedWorkload
from plas.bench.simulator.settings import SimulationSettings, build_default_settings
from plas.bench.simulator.shard import ShardSimulation
from plas.bench.workload import WorkloadCall, WorkloadProgram, write_workload
from plas.protocol.settings import PolicySettings, TenantSettings
from tests.policy.growth_loads import POLICY


def score_scenario(scenario, engine_count, load, policy=POLICY, **options):
    workload = GeneratedWorkload(scenario, engine_count, load, 1, **options)
    settings = replace(build_default_settings(workload.metadata, engine_count), policy=policy)
    outcomes = ShardSimulation(workload, settings, 0).run().outcomes
    return build_report(outcomes, settings.scoring, settings.probe_tenant)


@pytest.mark.parametrize(("policy", "max_wait_s"), [(POLICY, 240), (PolicySettings(), 550)])
def test_short_programs_and_long_chats_stay_fast_through_a_swing(policy, max_wait_s):
    report = score_scenario("chat-probe", 4, 0.55, policy, duration_s=2400)
    assert report.probe.others.short_slowdown.p99 < 2.7
    assert report.probe.late_call_p90_s < 5
    assert report.slowdown.p99 < 6
    assert report.max_wait_s < max_wait_s
    assert report.refused_share == report.unfinished_count == 0


@pytest.mark.parametrize("policy", [POLICY, PolicySettings()])
def test_flooding_tenant_does_not_get_other_tenants_rejected(policy):
    others = score_scenario("flooding-tenant", 2, 0.3, policy, duration_s=1200).probe.others
    assert others.rejected_share == 0
    assert others.short_slowdown.p50 < 3


@pytest.mark.parametrize("policy", [POLICY, PolicySettings()])
@pytest.mark.parametrize("heavy_call_count", [2, 10])
def test_overloaded_tenants_get_service_in_proportion_to_their_weights(
    tmp_path, heavy_call_count, policy
):
    calls = [WorkloadCall("c0", (), None, 0.0, 6000, 200)]
    for index in range(1, 10):
        parent = calls[-1].call_id
        calls.append(WorkloadCall(f"c{index}", (parent,), parent, 0.5, 3000, 200))
    tenant_calls = {"heavy": calls[:heavy_call_count], "light": calls[:5]}
    programs = (
        WorkloadProgram(f"{tenant}-{index}", tenant, index / 6, (), tenant_calls[tenant])
        for index in range(6 * 2400)
        for tenant in tenant_calls
        if index % len(tenant_calls[tenant]) < 2
    )
    write_workload(tmp_path / "tenants.jsonl", programs)
    settings = SimulationSettings(
        engine_count=1, policy=policy, scoring=ScoringWindow(stop_s=2400), drops_refused=True
    )
    simulation = ShardSimulation(tmp_path / "tenants.jsonl", settings, 0)
    simulation.shard.pools.first.policy.set_tenants({"heavy": TenantSettings(weight=3)})
    service_s = dict.fromkeys(tenant_calls, 0.0)
    for outcome in simulation.run().outcomes:
        if (outcome.finish_s or 0) > 600:
            service_s[outcome.tenant] += outcome.service_s
    assert service_s["heavy"] / service_s["light"] == pytest.approx(3, rel=0.1)


def test_promotions_of_long_outputs_leave_the_engine_time_to_decode(tmp_path):
    calls = [
        WorkloadCall("c0", (), None, 0.0, 10, 1),
        WorkloadCall("c1", ("c0",), "c0", 30.0, 50_000, 2000),
    ]
    programs = [WorkloadProgram(f"p{index}", "t", index / 20, (), calls) for index in range(150)]
    write_workload(tmp_path / "return.jsonl", programs)
    settings = SimulationSettings(engine_count=1, policy=POLICY)
    simulation = ShardSimulation(tmp_path / "return.jsonl", settings, 0)
    assert sum(outcome.prefill_tokens for outcome in simulation.run().outcomes) < 6 * 150 * 50_000


@pytest.mark.parametrize(("policy", "duration_s"), [(POLICY, 1800), (PolicySettings(), 7200)])
def test_only_the_tenant_with_half_of_the_demand_is_rejected_in_an_overload(policy, duration_s):
    probe = score_scenario(
        "greedy-tenant", 2, 0.9, policy, duration_s=duration_s, is_steady=True
    ).probe
    assert probe.own.rejected_share > 0.1
    assert probe.others.rejected_share == 0
