"""Loads far below capacity, in which a few programs grow among many that make one call."""

import random

from plas.bench.simulator.fleet import simulate_fleet
from plas.bench.simulator.settings import SimulationSettings
from plas.bench.workload import ScoringWindow, WorkloadCall, WorkloadProgram, write_workload
from plas.protocol.cost_model import compute_prefill_us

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
    settings = SimulationSettings(engine_count=engine_count, scoring=scoring, drops_refused=True)
    return simulate_fleet(path, settings).outcomes


def sample_light_load(seed):
    """Return random arguments of `simulate_light_load`.

    Either programs that need up to 10 s per engine arrive together and repeat their fan-out, or
    programs with one fan-out arrive steadily and use up to 40% of the fleet.
    """
    rng = random.Random(seed)
    engine_count, finishes_programs = rng.choice([2, 4, 16]), rng.random() < 0.3
    branch_count, branch_tokens = round(64 ** rng.random()), round(2000 * 10 ** rng.random())
    fan_out_s = branch_count * compute_prefill_us(2200, branch_tokens) / 1e6 / engine_count
    load = {
        "engine_count": engine_count,
        "one_call_rate": engine_count * rng.uniform(0.1, 3 if finishes_programs else 0.3),
        "finishes_programs": finishes_programs,
        "growing_tenant": rng.choice(["red", "blue"]),
        "start_s": rng.choice([0, 120]),
        "delay_s": rng.choice([0, 2, 10, 30, 100]),
        "branch_count": branch_count,
        "branch_tokens": branch_tokens,
    }
    if rng.random() < 0.5:
        growing_count = min(round(rng.uniform(2, 10) / fan_out_s), 2 * engine_count)
        return load | {"growing_count": max(growing_count, 1)}
    interval_s = max(fan_out_s / rng.uniform(0.1, 0.4), 3 / engine_count)
    growing_count = round(DURATION_S / interval_s)
    return load | {"growing_count": growing_count, "interval_s": interval_s, "round_count": 1}
