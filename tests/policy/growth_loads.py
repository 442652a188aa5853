"""Loads of programs that are admitted on a cheap call and then grow."""

import heapq
import random

from plas.bench.metadata import ScoringWindow
from plas.bench.scenarios.generator import GeneratedWorkload
from plas.bench.simulator.fleet import simulate_fleet
from plas.bench.simulator.settings import SimulationSettings
from plas.bench.workload import WorkloadCall, WorkloadProgram, write_workload
from plas.protocol.settings import Limits, PolicySettings

BACKGROUND_WARM_UP_S = 300
POLICY = PolicySettings(promotion_threshold_s=120, progress_bound_s=240)
"""The loads are sized for these settings, so a change of the defaults cannot loosen the tests."""


def simulate_growth(
    path,
    *,
    engine_count=1,
    program_rate=5.0,
    duration_s=200,
    first_call_count=1,
    chain_call_count=1,
    chain_tokens=100,
    delay_s=0.0,
    branch_count=8,
    branch_tokens=20_000,
    output_tokens=200,
    round_count=1,
    background_load=0.0,
    seed=0,
    limits=None,
    stop_s=None,
    drops_refused=True,
    policy=POLICY,
):
    """Programs arrive for `duration_s`, make a chain of small calls and fan out after `delay_s`.

    With a `background_load`, programs of `swing` arrive before, during and after that time.
    """
    calls = [WorkloadCall("c0", (), None, 0.0, 2000, 200)]
    for index in range(1, chain_call_count):
        parent = calls[-1].call_id
        calls.append(WorkloadCall(f"c{index}", (parent,), parent, 0.0, chain_tokens, 200))
    parallel_ids = [f"a{index}" for index in range(1, first_call_count)]
    depends_on = (*parallel_ids, calls[-1].call_id)
    calls += [WorkloadCall(call_id, (), None, 0.0, 2000, 200) for call_id in parallel_ids]
    for round_index in range(round_count):
        branch_ids = tuple(f"b{round_index}-{index}" for index in range(branch_count))
        calls += [
            WorkloadCall(call_id, depends_on, depends_on[-1], delay_s, branch_tokens, output_tokens)
            for call_id in branch_ids
        ]
        depends_on = branch_ids
    start_s = BACKGROUND_WARM_UP_S if background_load else 0
    programs = [
        WorkloadProgram(f"growing-{index}", "t", start_s + index / program_rate, (), calls)
        for index in range(round(duration_s * program_rate))
    ]
    if background_load:
        background = GeneratedWorkload(
            "swing", engine_count, background_load, seed, duration_s=3 * start_s, is_steady=True
        ).generate_programs()
        programs = heapq.merge(programs, background, key=lambda program: program.arrival_s)
    write_workload(path, programs)
    settings = SimulationSettings(
        engine_count=engine_count,
        policy=policy,
        limits=limits or Limits(),
        scoring=ScoringWindow(stop_s=stop_s),
        drops_refused=drops_refused,
    )
    return simulate_fleet(path, settings).outcomes


def sample_growth(seed, engine_counts=(1, 1, 2, 4)):
    """Return random arguments of `simulate_growth`."""
    rng = random.Random(seed)
    engine_count, round_count = rng.choice(engine_counts), rng.choice([1, 1, 2, 3])
    return {
        "engine_count": engine_count,
        "program_rate": round(engine_count * 0.5 * 100 ** rng.random(), 1),
        "chain_call_count": rng.choice([1, 1, 1, 4, 22]),
        "chain_tokens": rng.choice([100, 1000]),
        "delay_s": rng.choice([0, 2, 10, 30, 100]),
        "branch_count": round(64 ** rng.random()),
        "branch_tokens": round(2000 * 30 ** rng.random() / round_count),
        "output_tokens": rng.choice([20, 200, 200, 1000]),
        "round_count": round_count,
        "background_load": rng.choice([0, 0, 0.3, 0.55]),
        "seed": seed,
        "stop_s": 1500,
    }
