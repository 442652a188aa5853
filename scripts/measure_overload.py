"""Measure the default policy under overload, in the simulator. journal/admission.md has results.

`burst` offers each load for five hours, to see whether it is steady. In a second run it offers
twice the load for 600 s, and half of it afterwards. `tenant` counts rejections while one tenant
offers half of all work. `weights` splits the load between tenants with the weights 3 and 1.
Rejected programs leave in `burst`, and retry otherwise.
"""

import argparse
import itertools
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor

from plas.bench.metadata import ScoringWindow
from plas.bench.scenarios.generator import GeneratedWorkload
from plas.bench.simulator.settings import SimulationSettings
from plas.bench.simulator.shard import ShardSimulation, SimulationResult
from plas.bench.simulator.timeline import SAMPLE_INTERVAL_S, Sample
from plas.bench.workload import WorkloadProgram
from plas.launcher.topology import count_usable_cores
from plas.protocol.settings import PolicySettings, TenantSettings

ENGINE_COUNT = 16
STEADY_DURATION_S = 18_000
"""A load 5% above the capacity takes about 10,000 s to cause its first rejection."""
BURST_START_S, BURST_END_S = 1800, 2400


class RejectionError(Exception):
    """Ends a steady run at its first rejection."""


class TwoTenantWorkload(GeneratedWorkload):
    def generate_programs(self) -> Iterator[WorkloadProgram]:
        for index, program in enumerate(super().generate_programs()):
            program.tenant = "light" if index % 2 else "heavy"
            yield program


def create_simulation(
    workload: GeneratedWorkload, threshold_s: float, drops_refused: bool, stop_s: float | None
) -> ShardSimulation:
    settings = SimulationSettings(
        engine_count=ENGINE_COUNT,
        policy=PolicySettings(promotion_threshold_s=threshold_s),
        scoring=ScoringWindow(stop_s=stop_s),
        drops_refused=drops_refused,
    )
    return ShardSimulation(workload, settings, 0)


def compute_useful_load(result: SimulationResult, start_s: float, end_s: float) -> float:
    samples = result.timeline[int(start_s / SAMPLE_INTERVAL_S) : int(end_s / SAMPLE_INTERVAL_S)]
    return sum(sample.useful_service_s for sample in samples) / (end_s - start_s) / ENGINE_COUNT


def raise_on_rejection(sample: Sample) -> None:
    if sample.refusal_count:
        raise RejectionError


def measure_steady_load(seed: int, threshold_s: float, load: float) -> float | None:
    """Return the useful load of the run's second half, or None if a program was rejected."""
    workload = GeneratedWorkload("steady", ENGINE_COUNT, load, seed, duration_s=STEADY_DURATION_S)
    simulation = create_simulation(workload, threshold_s, True, STEADY_DURATION_S)
    try:
        result = simulation.run(raise_on_rejection)
    except RejectionError:
        return None
    return compute_useful_load(result, STEADY_DURATION_S / 2, STEADY_DURATION_S)


def measure_burst(seed: int, threshold_s: float, load: float) -> str:
    label = f"seed {seed}, threshold {threshold_s:g} s, load {load:g}"
    if (steady := measure_steady_load(seed, threshold_s, load)) is None:
        return f"{label}: the steady run has rejections"
    workload = GeneratedWorkload("overload-burst", ENGINE_COUNT, load, seed)
    result = create_simulation(workload, threshold_s, True, None).run()
    burst = compute_useful_load(result, BURST_START_S, BURST_END_S)
    lowest = min(
        compute_useful_load(result, start_s, start_s + 120)
        for start_s in range(BURST_START_S, BURST_END_S + 1, 60)
    )
    rejection_ends_s = [
        (index + 1) * SAMPLE_INTERVAL_S
        for index, sample in enumerate(result.timeline)
        if sample.refusal_count
    ]
    return (
        f"{label}: useful load {steady:.3f}; in the burst {burst:.3f} "
        f"({burst / load:.1%} of the load), in its worst 120 s {lowest / load:.0%}; "
        f"longest wait {max(outcome.max_wait_s for outcome in result.outcomes):.0f} s; "
        f"{sum(outcome.refusal_count for outcome in result.outcomes)} rejected, the last by "
        f"{max(rejection_ends_s, default=BURST_END_S) - BURST_END_S:+.0f} s from the burst's end"
    )


def measure_tenants(seed: int, threshold_s: float, load: float) -> str:
    workload = GeneratedWorkload("greedy-tenant", ENGINE_COUNT, load, seed, duration_s=4800)
    outcomes = create_simulation(workload, threshold_s, False, 5400).run().outcomes
    counts = []
    for name, is_greedy in (("greedy tenant", True), ("others", False)):
        group = [item for item in outcomes if item.tenant.startswith("greedy") == is_greedy]
        counts.append(f"{name} {sum(item.refusal_count > 0 for item in group)} of {len(group)}")
    return f"seed {seed}, load {load:g}: programs rejected at least once: {', '.join(counts)}"


def measure_weights(seed: int, threshold_s: float, load: float) -> str:
    workload = TwoTenantWorkload("steady", ENGINE_COUNT, load, seed, duration_s=7200)
    simulation = create_simulation(workload, threshold_s, False, 7200)
    simulation.shard.pools.first.policy.set_tenants({"heavy": TenantSettings(weight=3)})
    service_s = {"heavy": 0.0, "light": 0.0}
    for outcome in simulation.run().outcomes:
        if (outcome.finish_s or 0) > 2400:
            service_s[outcome.tenant] += outcome.service_s
    ratio = service_s["heavy"] / service_s["light"]
    return f"seed {seed}, load {load:g}: ratio of the work finished after 2,400 s: {ratio:.2f}"


def main() -> None:
    measurements = {"burst": measure_burst, "tenant": measure_tenants, "weights": measure_weights}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("test", choices=measurements)
    parser.add_argument("--loads", type=float, nargs="+", required=True)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0])
    parser.add_argument(
        "--promotion-threshold-s", type=float, default=PolicySettings().promotion_threshold_s
    )
    arguments = parser.parse_args()
    measure = measurements[arguments.test]
    with ProcessPoolExecutor(count_usable_cores()) as executor:
        futures = [
            executor.submit(measure, seed, arguments.promotion_threshold_s, load)
            for load, seed in itertools.product(arguments.loads, arguments.seeds)
        ]
        for future in futures:
            print(future.result(), flush=True)


if __name__ == "__main__":
    main()
