"""Prints the longest waits of programs that grow after admission.

Usage: PYTHONPATH=. python journal/experiments/growth_variants.py [--review | --seeds FIRST END]

It runs the named variants, the independent review's overloads, or one random load per seed. The
columns are the growing programs admitted, and the longest wait of a call and of a program.
`--without NAME` disables one mechanism of journal/progress-bound.md or growth-forecast.md.
"""

import argparse
import json
import math
import os
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from journal.experiments.review.overloads import OVERLOADS, Overload, iterate_arrivals, list_calls
from plas.bench.simulator.fleet import simulate_fleet
from plas.bench.simulator.settings import SimulationSettings
from plas.bench.workload import ScoringWindow
from plas.engine.simulated.policies.plas import PROMOTED_LEVEL, PlasEnginePolicy
from plas.policy import placement, surge
from plas.policy.growth import GrowthForecast
from plas.policy.round_robin import RoundRobin
from tests.policy.growth_loads import sample_growth, simulate_growth
from tests.policy.test_progress_bound import CASES

VARIANTS = CASES | {
    "16-engines": {"engine_count": 16, "program_rate": 80},
    "16-engines-after-a-pause": {"engine_count": 16, "program_rate": 80, "delay_s": 10.0},
    "16-engines-larger": {"engine_count": 16, "program_rate": 80, "branch_tokens": 60_000},
    "slower-after-30-s": {"program_rate": 1, "delay_s": 30.0},
}
for count in (1, 4, 16):
    fleet = {"engine_count": count, "program_rate": 5 * count}
    VARIANTS |= {
        f"after-30-s-on-{count}": fleet | {"delay_s": 30.0},
        f"after-100-s-on-{count}": fleet | {"delay_s": 100.0},
        f"50-per-s-on-{count}": fleet | {"program_rate": 50 * count},
        f"64-branches-on-{count}": fleet | {"branch_count": 64},
        f"one-200k-call-on-{count}": fleet | {"branch_count": 1, "branch_tokens": 200_000},
    }


def rank_by_whole_wait():
    promote_sequence = PlasEnginePolicy.promote_sequence

    def promote_by_wait(self, sequence, now):
        promote_sequence(self, sequence, now)
        sequence.rank = (PROMOTED_LEVEL, sequence.wait_started_at)

    PlasEnginePolicy.promote_sequence = promote_by_wait


PATCHES = {
    "round-robin": lambda: setattr(RoundRobin, "is_needed", lambda self, now: False),
    "occupancy-limit": lambda: setattr(placement, "MAX_OCCUPANCY", math.inf),
    "forecast": lambda: setattr(GrowthForecast, "compute_load", lambda *_: 0.0),
    "surge": lambda: setattr(surge, "UNSEEN_GROWTH_RATIO", 0),
    "rank-limit": rank_by_whole_wait,
}


def simulate_overload(path, overload):
    """As in the review: refused programs retry, and the run stops at 2,000 s."""
    program = {"tenant": "t", "prefix": [], "calls": list_calls(overload)}
    with path.open("w") as file:
        for index, arrival_s in enumerate(iterate_arrivals(overload)):
            fields = {"program_id": f"growing-{index}", "arrival_s": arrival_s}
            print(json.dumps(program | fields), file=file)
    scoring = ScoringWindow(stop_s=2000)
    settings = SimulationSettings(engine_count=overload.engine_count, scoring=scoring)
    return simulate_fleet(path, settings).outcomes


def run_variant(name, load):
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "growth.jsonl"
        is_review = isinstance(load, Overload)
        outcomes = simulate_overload(path, load) if is_review else simulate_growth(path, **load)
    admitted = [outcome for outcome in outcomes if outcome.max_program_wait_s]
    growing_count = sum(outcome.program_id.startswith("growing") for outcome in admitted)
    call_wait_s = max(outcome.max_wait_s for outcome in admitted)
    program_wait_s = max(outcome.max_program_wait_s for outcome in admitted)
    return f"| {name} | {growing_count} | {call_wait_s:.0f} | {program_wait_s:.0f} |"


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("--review", action="store_true")
    parser.add_argument("--seeds", type=int, nargs=2)
    parser.add_argument("--without", choices=PATCHES)
    arguments = parser.parse_args()
    loads = VARIANTS
    if arguments.review:
        loads = {str(tuple(overload)): overload for overload in OVERLOADS}
    elif arguments.seeds:
        loads = {seed: sample_growth(seed) for seed in range(*arguments.seeds)}
    worker_count, patch = len(os.sched_getaffinity(0)), PATCHES.get(arguments.without)
    with ProcessPoolExecutor(worker_count, initializer=patch) as executor:
        for row in executor.map(run_variant, loads, loads.values()):
            print(row, flush=True)
