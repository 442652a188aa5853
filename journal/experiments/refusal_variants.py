"""Prints the refusals in loads that should have few or none.

Usage: PYTHONPATH=. python journal/experiments/refusal_variants.py light|tenant FIRST_SEED END_SEED

`light` runs one random load far below capacity per seed, and prints those with a refusal. `tenant`
gives a share of `swing`'s programs to one tenant.
"""

import argparse
import itertools
import os
import random
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from plas.bench.scenarios.generator import GeneratedWorkload
from plas.bench.simulator.fleet import simulate_fleet
from plas.bench.simulator.settings import SimulationSettings
from plas.bench.workload import ScoringWindow, write_workload
from tests.policy.light_loads import sample_light_load, simulate_light_load

ENGINE_COUNT = 8
DURATION_S = 2400
TENANT_SHARES = (0.5, 0.8, 0.95, 1)
TENANT_LOADS = (0.45, 0.55, 0.8, 1.2)


def run_light_load(path, seed):
    load = sample_light_load(seed)
    outcomes = simulate_light_load(path, **load)
    refused_count = sum(outcome.refusal_count > 0 for outcome in outcomes)
    return f"seed {seed}: {refused_count} of {len(outcomes)}: {load}" if refused_count else None


def run_large_tenant(path, share, load, seed):
    rng = random.Random(seed)
    workload = GeneratedWorkload("swing", ENGINE_COUNT, load, seed, duration_s=DURATION_S)
    programs = list(workload.generate_programs())
    for program in programs:
        if rng.random() < share:
            program.tenant = "large"
    write_workload(path, programs)
    scoring = ScoringWindow(stop_s=DURATION_S)
    settings = SimulationSettings(engine_count=ENGINE_COUNT, scoring=scoring)
    outcomes = simulate_fleet(path, settings).outcomes
    is_large = [outcome.tenant == "large" for outcome in outcomes if outcome.refusal_count]
    counts = f"large tenant {is_large.count(True)}, others {is_large.count(False)}"
    return f"share {share}, load {load}, seed {seed}: {counts}, of {len(outcomes)}"


def run_in_directory(function, arguments):
    with tempfile.TemporaryDirectory() as directory:
        return function(Path(directory) / "workload.jsonl", *arguments)


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("test", choices=["light", "tenant"])
    parser.add_argument("seeds", type=int, nargs=2)
    options = parser.parse_args()
    function, axes = run_light_load, []
    if options.test == "tenant":
        function, axes = run_large_tenant, [TENANT_SHARES, TENANT_LOADS]
    runs = itertools.product(*axes, range(*options.seeds))
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        for row in filter(None, executor.map(run_in_directory, itertools.repeat(function), runs)):
            print(row, flush=True)
