"""Simulates designs that journal/scheduling.md rejected, and `plas` without one mechanism.

Usage: python journal/experiments/scheduling_variants.py SCENARIO LOAD [VARIANT ...]
"""

import sys
from concurrent.futures import ProcessPoolExecutor

from plas.bench.report import build_report
from plas.bench.scenarios.generator import GeneratedWorkload
from plas.bench.simulator.fleet import simulate_fleet
from plas.bench.simulator.settings import SimulationSettings
from plas.bench.workload import ScoringWindow
from plas.protocol.settings import PolicySettings
from plas.scheduler.policies.plas import admission
from plas.scheduler.policies.plas.placement import Placement

ENGINE_COUNT = 8
SEED = 101
DURATION_S = 3900
SCORING = ScoringWindow(900, 3300, 12_000)
UNPACED = dict.fromkeys(["min_slowdown_target", "slowdown_target", "overload_slowdown_target"], 99)


def reserve_engines_for_old_programs():
    """A quarter of the engines take no young program, so their steps are never paced."""
    has_room = Placement.has_room
    Placement.has_room = lambda self, load, is_young: (
        has_room(self, load, is_young) and not (is_young and load.handle.spec.engine % 4 == 0)
    )


def pause_regardless_of_size():
    should_pause = Placement.should_pause
    Placement.should_pause = lambda self, call, load, is_young, mean_prompt_tokens: should_pause(
        self, call, load, is_young, call.prompt_tokens
    )


def ignore_the_trend():
    admission.TREND_WEIGHT = 0


# Each variant is a set of policy parameters, or a function that patches the policy.
VARIANTS = {
    "default": {},
    "no-pacing": UNPACED,
    "fixed-target": {"min_slowdown_target": 2.72, "overload_slowdown_target": 2.72},
    "target-2.4": {"slowdown_target": 2.4},
    "no-pausing": {"pause_watermark": 99},
    "no-late-binding": {"restore_watermark": 99},
    "no-reserve": {"reserve_share": 0},
    "no-young-retention": {"young_retention_s": 0},
    "young-by-service": {"young_call_count": 1000, "young_service_ratio": 0.02},
    "pause-any-size": pause_regardless_of_size,
    "reserved-engines": reserve_engines_for_old_programs,
    "no-trend": ignore_the_trend,
}


def run_variant(name):
    variant = VARIANTS[name]
    parameters = (variant() or {}) if callable(variant) else variant
    scenario, load = sys.argv[1], float(sys.argv[2])
    workload = GeneratedWorkload(scenario, ENGINE_COUNT, load, SEED, duration_s=DURATION_S)
    settings = SimulationSettings(
        engine_count=ENGINE_COUNT,
        policy=PolicySettings(parameters=parameters),
        scoring=SCORING,
        stops_when_scored=True,
    )
    report = build_report(simulate_fleet(workload, settings).outcomes, SCORING)
    return (
        f"| {name} | {report.short_p99_slowdown:.2f} | {report.mean_completion_s:.0f} "
        f"| {report.long_completion_s.p99:.0f} | {report.prefill_over_minimum:.2f} "
        f"| {report.refused_share:.1%} |"
    )


if __name__ == "__main__":
    # One process per variant, because the patches are not undone.
    with ProcessPoolExecutor(4, max_tasks_per_child=1) as executor:
        for row in executor.map(run_variant, sys.argv[3:] or VARIANTS):
            print(row, flush=True)
