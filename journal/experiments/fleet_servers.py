"""Scores `swing` on four shards, with and without the balancer.

Usage: PYTHONPATH=. python journal/experiments/fleet_servers.py LOAD SEED ENGINES_PER_SHARD...
"""

import sys
import tempfile
from pathlib import Path
from statistics import fmean

from plas.bench.metadata import ScoringWindow
from plas.bench.report import build_report
from plas.bench.scenarios.generator import GeneratedWorkload
from plas.bench.simulator.settings import SimulationSettings
from plas.bench.workload import write_workload
from tests.balancing.shared_simulation import SharedSimulation

DURATION_S = 2400.0
STOP_S = 3000.0

load, seed, engine_counts = float(sys.argv[1]), int(sys.argv[2]), list(map(int, sys.argv[3:]))
workload = GeneratedWorkload("swing", sum(engine_counts), load, seed, duration_s=DURATION_S)
settings = SimulationSettings(engine_count=sum(engine_counts), shard_count=len(engine_counts))
with tempfile.TemporaryDirectory() as directory:
    write_workload(path := Path(directory) / "workload.jsonl", workload.generate_programs())
    for has_balancer in (False, True) if all(engine_counts) else (True,):
        simulation = SharedSimulation(path, settings, engine_counts, has_balancer, turn_count=5)
        while simulation.now < STOP_S and not simulation.is_done():
            simulation.run_heartbeat()
        outcomes = simulation.end_run()
        report = build_report(outcomes, ScoringWindow())
        mean_s = fmean((item.finish_s or STOP_S) - item.arrival_s for item in outcomes)
        print(
            f"{engine_counts} load {load} seed {seed} balancer {has_balancer}: "
            f"short p99 {report.short_p99_slowdown:.2f}, prefill over minimum "
            f"{report.prefill_over_minimum:.3f}, rejected {report.refused_share:.2%}, "
            f"mean duration {mean_s:.1f} s, {simulation.order_count} orders",
            flush=True,
        )
