"""Simulates designs that journal/scheduling.md rejected, and `plas` without one mechanism.

Usage: python journal/experiments/scheduling_variants.py SCENARIO LOAD SEED [VARIANT ...]
"""

import os
import sys
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from plas.bench.report import build_report
from plas.bench.scenarios.generator import GeneratedWorkload
from plas.bench.simulator.fleet import simulate_fleet
from plas.bench.simulator.settings import SimulationSettings
from plas.engine.simulated.policies import plas as engine_policy
from plas.policy import admission, placement, policy, slowdown_target
from plas.policy.placement import Placement
from plas.protocol.settings import PolicySettings

ENGINE_COUNT = 16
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


def keep_contexts(is_abandoned):
    """Keep either the abandoned contexts or the paused ones."""
    release_contexts = policy.PlasPolicy._release_contexts

    def release_others(self, program, loads, kept_prompt=b""):
        if not program.open_calls or bool(kept_prompt) != is_abandoned:
            release_contexts(self, program, loads, kept_prompt)

    policy.PlasPolicy._release_contexts = release_others


def build_patch(module, **values):
    return lambda: vars(module).update(values)


# Each variant is a set of policy parameters, or a function that patches the policy.
VARIANTS = {
    "default": {},
    "no-pacing": UNPACED,
    "no-pausing": {"pause_watermark": 99},
    "no-late-binding": {"restore_watermark": 99},
    "reserve-0.1": {"reserve_share": 0.1},
    "no-young-retention": {"young_retention_s": 0},
    "young-30-calls": {"young_call_count": 30},
    "fixed-target": dict.fromkeys(UNPACED, 2.38),
    "fixed-target-2.2": dict.fromkeys(UNPACED, 2.2),
    "fixed-target-1.85": dict.fromkeys(UNPACED, 1.85),
    "pause-any-size": pause_regardless_of_size,
    "reserved-engines": reserve_engines_for_old_programs,
    "keep-abandoned": lambda: keep_contexts(True),
    "keep-paused": lambda: keep_contexts(False),
    "no-context-weight": build_patch(engine_policy, WEIGHT_TOKENS=1e9, OLD_LEVELS_PER_DOUBLING=1),
    "no-urgency": build_patch(placement, URGENCY_OCCUPANCY=0, URGENCY_STEP_S=0),
    "young-never-wait": build_patch(policy, compute_overdue_wait_s=lambda settings: 1e9),
    "no-admission-rate": build_patch(slowdown_target, YOUNG_SHARE_RANGE=(98, 99)),
    "no-lasting-saturation": build_patch(slowdown_target, LASTING_SATURATION_RANGE=(98, 99)),
    "no-overload-decay": build_patch(slowdown_target, OVERLOAD_DECAY_S=1e-9),
    "no-trend": build_patch(admission, TREND_WEIGHT=0),
}


def run_variant(name):
    variant = VARIANTS[name]
    parameters = (variant() or {}) if callable(variant) else variant
    scenario, load = sys.argv[1], float(sys.argv[2])
    workload = GeneratedWorkload(scenario, ENGINE_COUNT, load, int(sys.argv[3]))
    scoring = workload.metadata.scoring
    settings = SimulationSettings(
        engine_count=ENGINE_COUNT,
        policy=PolicySettings(parameters=parameters),
        scoring=scoring,
        stops_when_scored=True,
    )
    outcomes = simulate_fleet(workload, settings).outcomes
    report = build_report(outcomes, scoring)
    medium_slowdowns = [
        ((outcome.finish_s or scoring.stop_s) - outcome.arrival_s) / outcome.alone_s
        for outcome in outcomes
        if 20 < outcome.call_count <= 40 and scoring.contains(outcome.arrival_s)
    ]
    medium_p50, medium_p99 = np.percentile(medium_slowdowns or [0], [50, 99])
    return (
        f"| {name} | {report.short_p99_slowdown:.2f} | {report.mean_completion_s:.0f} "
        f"| {report.long_completion_s.p99:.0f} | {report.prefill_over_minimum:.2f} "
        f"| {report.refused_share:.1%} | {medium_p50:.2f} / {medium_p99:.2f} |"
    )


if __name__ == "__main__":
    # One process per variant, because the patches are not undone.
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)), max_tasks_per_child=1) as executor:
        for row in executor.map(run_variant, sys.argv[4:] or VARIANTS):
            print(row, flush=True)
