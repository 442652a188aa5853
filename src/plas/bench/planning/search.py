"""Chooses the fleet sizes to simulate.

A large workload takes minutes per size, so small samples estimate the size first, and a fleet that
has missed the target stops. All of its fleets have the same shard count, which is above the
default. Only multiples of that count are simulated: the sizes between two consist of their shards.
"""

import math
import statistics
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec
import numpy as np

from plas.bench.outcomes import ModelService
from plas.bench.planning.scores import FleetScore, find_smallest_fleet, score_fleet
from plas.bench.planning.trials import Trial, TrialRunner
from plas.bench.report import SHORT_PROGRAM_MAX_CALLS
from plas.bench.simulator.settings import SimulationSettings
from plas.bench.workload import read_workload
from plas.protocol.routing import choose_shard_count

FIRST_LOADS = (0.5, 0.7, 0.35, 0.25)
"""Without an estimate, the search starts with the fleets that run at these mean loads."""
MAX_PARALLEL_SIZES = 4
MIN_LOAD = 0.01
"""The search gives up at the fleet that runs at this mean load."""
MAX_CALLS_PER_SHARD = 220_000
MIN_ENGINES_PER_SHARD = 10
LARGE_CALL_COUNT = 500_000
LARGE_ENGINE_COUNT = 50
"""A workload is large if it has more calls than the first, and needs at least the second."""
SAMPLE_LOADS = np.geomspace(0.75, 0.25, 28).tolist()
SAMPLE_ENGINE_COUNTS = (8, 9, 10)
SHARD_SIZES_PER_ROUND = 2


class Demand(msgspec.Struct):
    service_rate: float
    """The mean engines that interactive programs keep busy with a perfect cache, if any exist."""
    model_service_rates: dict[str, float]
    call_count: int
    scored_short_count: int


def measure_demand(path: Path, settings: SimulationSettings) -> Demand:
    alone_s, arrivals_s, call_count, short_count = [], [], 0, 0
    service, batch_service = ModelService(settings), ModelService(settings)
    for program in read_workload(path):
        alone_s.append(
            (batch_service if program.is_batch else service).add_program(program).alone_s
        )
        arrivals_s.append(program.arrival_s)
        call_count += len(program.calls)
        is_short = len(program.calls) <= SHORT_PROGRAM_MAX_CALLS and not program.is_batch
        short_count += is_short and settings.scoring.contains(program.arrival_s)
    duration_s = max(arrivals_s[-1] - arrivals_s[0], statistics.fmean(alone_s))
    totals_s, batch_totals_s = service.compute_totals_s(), batch_service.compute_totals_s()
    totals_s = dict.fromkeys(batch_totals_s, 0.0) | totals_s if totals_s else batch_totals_s
    rates = {model: total_s / duration_s for model, total_s in totals_s.items()}
    return Demand(sum(rates.values()), rates, call_count, short_count)


def choose_next_sizes(results: dict[int, bool], max_engine_count: int) -> list[int]:
    """Return the engine counts to try next, given whether each tried one has met the target."""
    high = min((count for count, is_met in results.items() if is_met), default=None)
    if high is None:
        sizes = {min(factor * max(results), max_engine_count) for factor in (2, 4)}
        return sorted(size for size in sizes if size > max(results))
    # A far too small fleet takes long to simulate, so the search halves the size at most.
    low = max((count for count in results if count < high), default=(high - 1) // 2)
    points = np.linspace(low, high, min(high - low, MAX_PARALLEL_SIZES + 1) + 1)
    return sorted(set(points.round().astype(int).tolist()) - {low, high})


def choose_next_multiples(
    results: dict[int, bool], max_engine_count: int, shard_count: int
) -> list[int]:
    """Like `choose_next_sizes`, for a search that starts near the answer and reuses shards."""
    by_shard_size = {
        count // shard_count: is_met
        for count, is_met in results.items()
        if count % shard_count == 0
    }
    if len(results) <= SHARD_SIZES_PER_ROUND and len(set(results.values())) == 1:
        start, step = (min(by_shard_size), -1) if all(results.values()) else (max(by_shard_size), 1)
        sizes = [start + step * (index + 1) for index in range(SHARD_SIZES_PER_ROUND)]
    else:
        sizes = choose_next_sizes(by_shard_size, math.ceil(max_engine_count / shard_count))
    counts = sorted(size * shard_count for size in sizes if size > 0)
    if counts or not any(results.values()):
        return counts
    # Each shard needs an engine.
    return choose_next_sizes({shard_count - 1: False} | results, max_engine_count)


class FleetSearch:
    def __init__(
        self,
        path: Path,
        settings: SimulationSettings,
        max_slowdown: float,
        worker_count: int,
        log: Callable[[str], None],
    ) -> None:
        self._runner = TrialRunner(path, worker_count, log)
        self._max_slowdown = max_slowdown
        self._log = log
        log(f"reading {path}")
        self._demand = demand = measure_demand(path, settings)
        self._settings = msgspec.structs.replace(
            settings, stops_when_scored=True, model_weights=demand.model_service_rates
        )
        self._is_large = (
            demand.call_count > LARGE_CALL_COUNT
            and demand.service_rate / FIRST_LOADS[0] >= LARGE_ENGINE_COUNT
        )

    def run(self) -> Iterator[FleetScore]:
        """Yield scores until a fleet meets the target, and no model of it can lose an engine.

        The models first grow in proportion to their service. Then each shrinks in turn.
        """
        scores = list(self._search_total())
        yield from scores
        rates = self._demand.model_service_rates
        for model in sorted(rates, key=rates.__getitem__, reverse=True) if len(rates) > 1 else ():
            if (best := find_smallest_fleet(scores, self._max_slowdown)) is not None:
                scores += (model_scores := list(self._shrink_model(model, best, scores)))
                yield from model_scores

    def _shrink_model(
        self, model: str, best: FleetScore, scores: list[FleetScore]
    ) -> Iterator[FleetScore]:
        counts, start = best.model_engine_counts, best.model_engine_counts[model]
        results = {
            count: score.meets_target(self._max_slowdown)
            for score in scores
            if score.model_engine_counts
            == counts | {model: (count := score.model_engine_counts[model])}
        }
        shard_count = best.shard_count if self._is_large else None
        sizes = [size for size in range(start - 2, start) if size not in results]
        while sizes := [size for size in sizes if size >= (shard_count or 1)]:
            self._log(f"simulating {', '.join(map(str, sizes))} engines of the model {model!r}")
            fleets = [counts | {model: size} for size in sizes]
            trials = [
                self._build_fleet_trial(sum(item.values()), shard_count, item) for item in fleets
            ]
            for size, score in zip(sizes, self._score_fleets(trials), strict=True):
                results[size] = score.meets_target(self._max_slowdown)
                yield score
            sizes = choose_next_sizes(results, start)

    def _search_total(self) -> Iterator[FleetScore]:
        demand, shard_count = self._demand, None
        model_count = len(demand.model_service_rates)
        max_engine_count = min(math.ceil(max(demand.service_rate, 1) / MIN_LOAD), demand.call_count)
        sizes = sorted(
            {max(math.ceil(demand.service_rate / load), model_count) for load in FIRST_LOADS}
        )
        if self._is_large:
            estimate = self._estimate_size()
            needed_count = math.ceil(demand.call_count / MAX_CALLS_PER_SHARD)
            shard_count = min(needed_count, estimate // MIN_ENGINES_PER_SHARD)
            shard_count = max(shard_count, choose_shard_count(estimate))
            first_size = max(1, (estimate - 1) // shard_count)
            sizes = [(first_size + index) * shard_count for index in range(SHARD_SIZES_PER_ROUND)]
        results: dict[int, bool] = {}
        while sizes := [size for size in sizes if size >= model_count]:
            self._log(f"simulating fleets of {', '.join(map(str, sizes))} engines")
            trials = [self._build_fleet_trial(size, shard_count) for size in sizes]
            for score in self._score_fleets(trials):
                results[score.engine_count] = score.meets_target(self._max_slowdown)
                yield score
            if shard_count is None:
                sizes = choose_next_sizes(results, max_engine_count)
            else:
                sizes = choose_next_multiples(results, max_engine_count, shard_count)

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
        return self._build_trial(self._settings.resize_fleet(count * shard_count, shard_count), 1)

    def _build_fleet_trial(
        self, engine_count: int, shard_count: int | None, model_counts: dict[str, int] | None = None
    ) -> Trial:
        weights = model_counts or self._settings.model_weights
        settings = msgspec.structs.replace(self._settings, model_weights=weights)
        settings = settings.resize_fleet(engine_count, shard_count)
        return self._build_trial(settings, settings.shard_count)

    def _build_trial(self, settings: SimulationSettings, simulated_count: int) -> Trial:
        demand, shard_count = self._demand, settings.shard_count
        # The p99 misses the target if over 1% of the programs do.
        max_slow_count = demand.scored_short_count / 100 * simulated_count / shard_count
        return Trial(
            settings,
            simulated_count,
            math.ceil(demand.call_count / shard_count),
            self._max_slowdown,
            max_slow_count if self._is_large else math.inf,
        )

    def _score_fleets(self, trials: list[Trial]) -> Iterator[FleetScore]:
        for score in self._score_trials(trials):
            verb = "meet" if score.meets_target(self._max_slowdown) else "miss"
            self._log(f"{score.describe_engines()} engines {verb} the target")
            yield score

    def _score_trials(self, trials: list[Trial]) -> Iterator[FleetScore]:
        results = self._runner.run_trials(trials)
        for trial, outcomes in zip(trials, results, strict=True):
            yield score_fleet(trial.settings, self._demand.service_rate, outcomes)
