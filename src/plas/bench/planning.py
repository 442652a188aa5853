"""Finds the smallest fleet that keeps a workload within a slowdown, by simulating several sizes."""

import math
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from plas.bench.comparison.plots import Series, render_plot
from plas.bench.outcomes import compute_program_cost
from plas.bench.report import build_report
from plas.bench.report_text import format_number, format_table
from plas.bench.simulator.fleet import open_worker_pool, simulate_fleet
from plas.bench.simulator.settings import SimulationSettings
from plas.bench.workload import read_workload
from plas.protocol.routing import choose_shard_count
from plas.runtime.garbage_collection import configure_garbage_collector

FIRST_LOADS = (0.5, 0.7, 0.35, 0.25)
"""The search starts with the fleets that run at these mean loads."""
MAX_PARALLEL_SIZES = 4
MIN_LOAD = 0.01
"""The search gives up at the fleet that runs at this mean load."""


class Demand(msgspec.Struct):
    service_rate: float
    """Seconds of service with a perfect cache per second of arrivals."""
    call_count: int


class FleetScore(msgspec.Struct):
    """The result of one fleet size. JSON has null for an infinite value."""

    engine_count: int
    load: float
    p99_slowdown: float
    """The p99 of short programs, or of all programs if the workload has no short one."""
    all_p99_slowdown: float
    mean_completion_s: float
    rejected_share: float
    unfinished_count: int

    def meets_target(self, max_slowdown: float) -> bool:
        return self.p99_slowdown <= max_slowdown and not self.unfinished_count


def measure_demand(path: Path, settings: SimulationSettings) -> Demand:
    costs, arrivals_s, call_count = [], [], 0
    for program in read_workload(path):
        costs.append(compute_program_cost(program, settings.cost_model))
        arrivals_s.append(program.arrival_s)
        call_count += len(program.calls)
    duration_s = max(
        arrivals_s[-1] - arrivals_s[0], sum(cost.alone_s for cost in costs) / len(costs)
    )
    return Demand(sum(cost.service_s for cost in costs) / duration_s, call_count)


def _score_fleet(
    path: Path, settings: SimulationSettings, demand: Demand, worker_count: int, engine_count: int
) -> FleetScore:
    shard_count = choose_shard_count(engine_count)
    settings = msgspec.structs.replace(
        settings, engine_count=engine_count, shard_count=shard_count, stops_when_scored=True
    )
    report = build_report(simulate_fleet(path, settings, worker_count).outcomes, settings.scoring)
    all_p99_slowdown = report.slowdown.p99 or math.inf
    return FleetScore(
        engine_count=engine_count,
        load=demand.service_rate / engine_count,
        p99_slowdown=report.short_p99_slowdown or all_p99_slowdown,
        all_p99_slowdown=all_p99_slowdown,
        mean_completion_s=report.mean_completion_s,
        rejected_share=report.refused_share,
        unfinished_count=report.unfinished_count,
    )


def choose_next_sizes(results: dict[int, bool], max_engine_count: int) -> list[int]:
    """Return the engine counts to try next, given whether each tried one has met the target."""
    high = min((count for count, is_met in results.items() if is_met), default=None)
    if high is None:
        sizes = {min(factor * max(results), max_engine_count) for factor in (2, 4)}
        return sorted(size for size in sizes if size > max(results))
    # A far too small fleet takes long to simulate, so the search halves the size at most.
    low = max((count for count in results if count < high), default=(high - 1) // 2)
    sizes = set(np.linspace(low, high, MAX_PARALLEL_SIZES + 2).round().astype(int).tolist())
    return sorted(sizes - {low, high})


def search_fleet_sizes(
    path: Path, settings: SimulationSettings, max_slowdown: float, worker_count: int
) -> Iterator[FleetScore]:
    """Yield scores until a size meets `max_slowdown` and the next smaller one does not."""
    demand = measure_demand(path, settings)
    max_engine_count = min(math.ceil(max(demand.service_rate, 1) / MIN_LOAD), demand.call_count)
    sizes = sorted({math.ceil(demand.service_rate / load) for load in FIRST_LOADS})
    results: dict[int, bool] = {}
    with open_worker_pool(
        min(worker_count, MAX_PARALLEL_SIZES), configure_garbage_collector
    ) as executor:
        while sizes:
            score_fleet = partial(_score_fleet, path, settings, demand, worker_count // len(sizes))
            for score in executor.map(score_fleet, sizes):
                results[score.engine_count] = score.meets_target(max_slowdown)
                yield score
            sizes = choose_next_sizes(results, max_engine_count)


def format_scores(scores: list[FleetScore]) -> str:
    rows = [
        [
            "Engines",
            "Load",
            "Short p99 slowdown",
            "All p99",
            "Mean completion, s",
            "Rejected, %",
            "Unfinished",
        ]
    ]
    for score in scores:
        values = (
            score.load,
            score.p99_slowdown,
            score.all_p99_slowdown,
            score.mean_completion_s,
            100 * score.rejected_share,
        )
        rows.append(
            [str(score.engine_count), *map(format_number, values), str(score.unfinished_count)]
        )
    return format_table(rows)


def plot_scores(scores: list[FleetScore], max_slowdown: float) -> str:
    """Return an SVG plot of the slowdown against the engine count."""
    counts = [score.engine_count for score in scores]
    lines: dict[str, Series] = {
        "Short programs": (counts, [score.p99_slowdown for score in scores]),
        "All programs": (counts, [score.all_p99_slowdown for score in scores]),
    }
    return render_plot(lines, "Engines", "p99 slowdown", True, target=max_slowdown)
