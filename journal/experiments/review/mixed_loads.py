"""Simulates admission under mixed coding-agent loads, and prints refusals and the longest waits.

    python -m journal.experiments.review.mixed_loads PROCESS_COUNT 'PATTERN,PATTERN' [SEED...]

The patterns are globs over the names in `CASES`.
"""

import argparse
import fnmatch
import multiprocessing
import random
import tempfile
from collections import Counter
from pathlib import Path

from plas.bench.simulator.fleet import simulate_fleet
from plas.bench.simulator.settings import SimulationSettings
from plas.bench.workload import (
    ScoringWindow,
    WorkloadProgram,
    write_workload,
)
from plas.protocol.settings import PolicySettings

from .mixed_cases import CASES


def simulate_case(job):
    name, seed = job
    engine_count, stop_s, streams, options = CASES[name]
    rng, programs = random.Random(seed), []
    for tenant, arrival_s, end_s, rate, build in streams:
        while (arrival_s := arrival_s + rng.expovariate(rate)) < end_s:
            programs.append(WorkloadProgram(f"p{len(programs)}", tenant, arrival_s, *build(rng)))
    speed = options.get("speed", 1.0)
    settings = SimulationSettings(
        engine_count=engine_count,
        engine_speeds=(speed,),
        scoring=ScoringWindow(stop_s=stop_s),
        drops_refused=not options.get("retries"),
        policy=PolicySettings(promotion_threshold_s=options.get("threshold_s", 120)),
    )
    with tempfile.TemporaryDirectory() as directory:
        write_workload(
            Path(directory, "load"), sorted(programs, key=lambda program: program.arrival_s)
        )
        outcomes = simulate_fleet(Path(directory, "load"), settings).outcomes
    load = (
        sum(outcome.service_s for outcome in outcomes)
        / engine_count
        / speed
        / max(stream[2] for stream in streams)
    )
    return f"{name} seed {seed}: offered load {load:.2f}, {format_outcomes(name, outcomes)}"


def format_outcomes(name, outcomes):
    refused = [outcome for outcome in outcomes if outcome.refusal_count]
    by_tenant = Counter(outcome.tenant.rstrip("0123456789") for outcome in refused)
    call_wait_s = max(outcome.max_wait_s for outcome in outcomes)
    program_wait_s = max(outcome.max_program_wait_s or 0 for outcome in outcomes)
    line = f"refused {len(refused)}/{len(outcomes)} {dict(by_tenant)}, "
    line += f"call wait {call_wait_s:.0f}, program wait {program_wait_s:.0f}"
    if name.startswith(("a-", "e-")):
        by_minute = Counter(int(outcome.arrival_s // 60) for outcome in refused)
        line += f" {dict(sorted(by_minute.items()))}"
    if "recovery" in name:
        finish_s = max(outcome.finish_s or 0 for outcome in outcomes if outcome.tenant == "agent")
        refusal_s = max(outcome.arrival_s for outcome in refused)
        line += f" last large program ends at {finish_s:.0f}, last refusal at {refusal_s:.0f}"
    return line


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("process_count", type=int)
    parser.add_argument("patterns")
    parser.add_argument("seeds", type=int, nargs="*", default=[1])
    arguments = parser.parse_args()
    patterns = arguments.patterns.split(",")
    names = [name for name in CASES if any(fnmatch.fnmatch(name, pattern) for pattern in patterns)]
    jobs = [(name, seed) for name in names for seed in arguments.seeds]
    with multiprocessing.Pool(arguments.process_count) as pool:
        for line in pool.imap(simulate_case, jobs):
            print(line, flush=True)


if __name__ == "__main__":
    main()
