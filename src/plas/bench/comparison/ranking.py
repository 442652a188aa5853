"""Ranks the policies of each demand by the engines that they need for a target slowdown."""

import math
from collections import defaultdict
from dataclasses import dataclass

from plas.bench.comparison.runs import Comparison, Setup, get_target_p99
from plas.bench.report import GOODPUT_MAX_SLOWDOWN
from plas.bench.report_text import format_number

DEFAULT_MAX_SLOWDOWN = float(GOODPUT_MAX_SLOWDOWN)


@dataclass
class Ranking:
    title: str
    max_slowdown: float
    slowdowns: dict[str, dict[int, float]]
    """By label and engine count, the p99 slowdown of short programs with the worst seed."""

    def list_engine_counts(self) -> list[int]:
        return sorted({count for points in self.slowdowns.values() for count in points})

    def find_needed_engines(self, label: str) -> int | None:
        points = self.slowdowns[label]
        return min((count for count in points if points[count] <= self.max_slowdown), default=None)

    def rank_labels(self) -> list[str]:
        """The best is first. A lower slowdown breaks a tie."""

        def build_key(label: str) -> tuple[float, float]:
            points, count = self.slowdowns[label], self.find_needed_engines(label)
            return (math.inf, points[max(points)]) if count is None else (count, points[count])

        return sorted(self.slowdowns, key=build_key)

    def describe_conclusion(self) -> str:
        best = self.rank_labels()[0]
        count, largest_count = self.find_needed_engines(best), max(self.slowdowns[best])
        target = f"short programs' p99 slowdown within {self.max_slowdown:g}"
        if count is not None:
            return f"Best policy: {best}, which keeps {target} on {count} engines."
        conclusion = f"No policy keeps {target} on up to {self.list_engine_counts()[-1]} engines."
        is_finite = math.isfinite(self.slowdowns[best][largest_count])
        return f"{conclusion} Closest policy: {best}." if is_finite else conclusion

    def build_rows(self) -> list[list[str]]:
        """The first row is the header."""
        counts = self.list_engine_counts()
        rows = [["Policy", "Engines needed", *(f"Short p99 on {count}" for count in counts)]]
        for label in self.rank_labels():
            points, count = self.slowdowns[label], self.find_needed_engines(label)
            needed = str(count) if count else f"over {max(points)}"
            rows.append([label, needed, *(format_number(points.get(item)) for item in counts)])
        return rows


def rank_policies(comparison: Comparison, max_slowdown: float) -> list[Ranking]:
    """Return a ranking for each demand whose simulations differ in their policy or their fleet."""
    setups_by_demand: dict[tuple[str, str, float], list[Setup]] = defaultdict(list)
    for setup in comparison:
        if setup.engine_count:
            setups_by_demand[setup.demand].append(setup)
    rankings = []
    for setups in setups_by_demand.values():
        slowdowns: dict[str, dict[int, float]] = defaultdict(dict)
        for setup in setups:
            for label, runs in comparison[setup].items():
                slowdowns[label][setup.engine_count] = max(map(get_target_p99, runs))
        first = setups[0]
        title = f"{first.workload} on {first.engine_preset} engines"
        if first.load:
            title += f", with the demand of load {first.load:g} on {first.engine_count}"
        if sum(map(len, slowdowns.values())) > 1:
            rankings.append(Ranking(title, max_slowdown, dict(slowdowns)))
    return rankings
