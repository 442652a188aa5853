"""Chooses the fleet sizes to simulate.

A large workload takes minutes per size, so its search is shortened in four ways: small samples
estimate the size first, a fleet is split into more shards than by default, a fleet that has missed
the target stops, and the search ends within `TOLERANCE`.
"""

import math
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec
import numpy as np

from plas.bench.outcomes import compute_program_cost
from plas.bench.planning.scores import FleetScore, score_fleet
from plas.bench.planning.trials import Trial, run_trials
from plas.bench.report import SHORT_PROGRAM_MAX_CALLS
from plas.bench.simulator.settings import SimulationSettings
from plas.bench.workload import read_workload
from plas.protocol.routing import choose_shard_count

FIRST_LOADS = (0.5, 0.7, 0.35, 0.25)
"""Without an estimate, the search starts with the fleets that run at these mean loads."""
MAX_PARALLEL_SIZES = 4
MIN_LOAD = 0.01
"""The search gives up at the fleet that runs at this mean load."""
MAX_CALLS_PER_SHARD = 500_000
MIN_ENGINES_PER_SHARD = 25
"""A workload is large if it has more calls than the first, and needs twice the second."""
TOLERANCE = 0.03
SAMPLE_LOADS = np.geomspace(0.75, 0.25, 28).tolist()
SAMPLE_ENGINE_COUNTS = (8, 9, 10)
ESTIMATE_STEPS = (-1, 0, -2, 1, -3)
"""In units of `TOLERANCE` from the estimate, which small shards make too high."""


class Demand(msgspec.Struct):
    service_rate: float
    """Seconds of service with a perfect cache per second of arrivals."""
    call_count: int
    scored_short_count: int


def measure_demand(path: Path, settings: SimulationSettings) -> Demand:
    costs, arrivals_s, call_count, short_count = [], [], 0, 0
    for program in read_workload(path):
        costs.append(compute_program_cost(program, settings.cost_model))
        arrivals_s.append(program.arrival_s)
        call_count += len(program.calls)
        is_short = len(program.calls) <= SHORT_PROGRAM_MAX_CALLS
        short_count += is_short and settings.scoring.contains(program.arrival_s)
    duration_s = max(
        arrivals_s[-1] - arrivals_s[0], sum(cost.alone_s for cost in costs) / len(costs)
    )
    return Demand(sum(cost.service_s for cost in costs) / duration_s, call_count, short_count)


def choose_next_sizes(
    results: dict[int, bool], max_engine_count: int, tolerance: float = 0.0
) -> list[int]:
    """Return the engine counts to try next, given whether each tried one has met the target."""
    high = min((count for count, is_met in results.items() if is_met), default=None)
    if high is None:
        sizes = {min(factor * max(results), max_engine_count) for factor in (2, 4)}
        return sorted(size for size in sizes if size > max(results))
    # A far too small fleet takes long to simulate, so the search halves the size at most.
    low = max((count for count in results if count < high), default=(high - 1) // 2)
    step_count = math.ceil((high - low) / max(1, int(tolerance * low)))
    points = np.linspace(low, high, min(step_count, MAX_PARALLEL_SIZES + 1) + 1)
    return sorted(set(points.round().astype(int).tolist()) - {low, high})


class FleetSearch:
    def __init__(
        self,
        path: Path,
        settings: SimulationSettings,
        max_slowdown: float,
        worker_count: int,
        log: Callable[[str], None],
    ) -> None:
        self._path = path
        self._settings = msgspec.structs.replace(settings, stops_when_scored=True)
        self._max_slowdown = max_slowdown
        self._worker_count = worker_count
        self._log = log
        log(f"reading {path}")
        self._demand = demand = measure_demand(path, settings)
        self._is_large = (
            demand.call_count > MAX_CALLS_PER_SHARD
            and demand.service_rate / FIRST_LOADS[0] >= 2 * MIN_ENGINES_PER_SHARD
        )

    def run(self) -> Iterator[FleetScore]:
        """Yield scores until a size meets the target, and the next smaller one does not."""
        demand, tolerance = self._demand, TOLERANCE if self._is_large else 0.0
        max_engine_count = min(math.ceil(max(demand.service_rate, 1) / MIN_LOAD), demand.call_count)
        sizes = sorted({math.ceil(demand.service_rate / load) for load in FIRST_LOADS})
        if self._is_large:
            estimate = self._estimate_size()
            step = max(1, int(TOLERANCE * estimate * (1 + TOLERANCE * min(ESTIMATE_STEPS))))
            sizes = sorted({max(1, estimate + step * index) for index in ESTIMATE_STEPS})
        results: dict[int, bool] = {}
        while sizes:
            self._log(f"simulating fleets of {', '.join(map(str, sizes))} engines")
            for score in self._score_trials(list(map(self._build_fleet_trial, sizes))):
                is_met = results[score.engine_count] = score.meets_target(self._max_slowdown)
                self._log(f"{score.engine_count} engines {'meet' if is_met else 'miss'} the target")
                yield score
            sizes = choose_next_sizes(results, max_engine_count, tolerance)

    def _estimate_size(self) -> int:
        """Simulate one small shard of each size. Counting the misses averages out their noise."""
        self._log(f"estimating the size from samples of the {self._demand.call_count:,} calls")
        sizes = [self._demand.service_rate / load for load in SAMPLE_LOADS]
        scores = self._score_trials(list(map(self._build_sample_trial, sizes)))
        miss_count = sum(not score.meets_target(self._max_slowdown) for score in scores)
        estimate: int = round(sizes[min(miss_count, len(sizes) - 1)])
        self._log(f"the samples suggest about {estimate} engines")
        return estimate

    def _build_sample_trial(self, size: float) -> Trial:
        shapes = ((count, max(1, round(size / count))) for count in SAMPLE_ENGINE_COUNTS)
        count, shard_count = min(shapes, key=lambda shape: abs(math.prod(shape) - size))
        return self._build_trial(count * shard_count, shard_count, 1)

    def _build_fleet_trial(self, engine_count: int) -> Trial:
        needed_count = math.ceil(self._demand.call_count / MAX_CALLS_PER_SHARD)
        shard_count = min(needed_count, engine_count // MIN_ENGINES_PER_SHARD)
        shard_count = max(choose_shard_count(engine_count), shard_count if self._is_large else 1)
        return self._build_trial(engine_count, shard_count, shard_count)

    def _build_trial(self, engine_count: int, shard_count: int, simulated_count: int) -> Trial:
        demand = self._demand
        settings = msgspec.structs.replace(
            self._settings, engine_count=engine_count, shard_count=shard_count
        )
        # The p99 misses the target if over 1% of the programs do.
        max_slow_count = demand.scored_short_count / 100 * simulated_count / shard_count
        return Trial(
            settings,
            simulated_count,
            math.ceil(demand.call_count / shard_count),
            self._max_slowdown,
            max_slow_count if self._is_large else math.inf,
        )

    def _score_trials(self, trials: list[Trial]) -> Iterator[FleetScore]:
        results = run_trials(self._path, trials, self._worker_count, self._log)
        for trial, outcomes in zip(trials, results, strict=True):
            yield score_fleet(trial.settings, self._demand.service_rate, outcomes)
