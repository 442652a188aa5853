"""Loads far below capacity, in which a few programs grow among many that make one call."""

from plas.bench.metadata import ScoringWindow
from plas.bench.simulator.fleet import simulate_fleet
from plas.bench.simulator.settings import SimulationSettings
from plas.bench.workload import WorkloadCall, WorkloadProgram, write_workload
from tests.policy.growth_loads import POLICY

DURATION_S = 600
FIRST_CALL = WorkloadCall("c0", (), None, 0.0, 2000, 200)
LATE_CALL = WorkloadCall("c1", ("c0",), "c0", 2 * DURATION_S, 1, 1)
"""It keeps a program live and idle, like a chat request without a program ID."""


def simulate_light_load(
    path,
    *,
    engine_count=16,
    one_call_rate=10.0,
    finishes_programs=False,
    growing_count=4,
    growing_tenant="blue",
    start_s=120,
    interval_s=0.0,
    delay_s=0.0,
    branch_count=64,
    branch_tokens=20_000,
    round_count=100,
    policy=POLICY,
):
    """Growing programs arrive every `interval_s` from `start_s`, and repeat a fan-out."""
    calls, depends_on = [FIRST_CALL], ("c0",)
    for round_index in range(round_count):
        branch_ids = tuple(f"b{round_index}-{index}" for index in range(branch_count))
        calls += [
            WorkloadCall(call_id, depends_on, "c0", delay_s, branch_tokens, 200)
            for call_id in branch_ids
        ]
        depends_on = branch_ids
    programs = [
        WorkloadProgram(f"growing-{index}", growing_tenant, start_s + index * interval_s, (), calls)
        for index in range(growing_count)
    ]
    small_calls = [FIRST_CALL] if finishes_programs else [FIRST_CALL, LATE_CALL]
    programs += [
        WorkloadProgram(f"small-{index}", "red", index / one_call_rate, (), small_calls)
        for index in range(round(DURATION_S * one_call_rate))
    ]
    write_workload(path, sorted(programs, key=lambda program: program.arrival_s))
    scoring = ScoringWindow(stop_s=DURATION_S)
    settings = SimulationSettings(
        engine_count=engine_count, policy=policy, scoring=scoring, drops_refused=True
    )
    return simulate_fleet(path, settings).outcomes
