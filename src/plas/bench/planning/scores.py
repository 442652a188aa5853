"""The result of each simulated fleet size, as a table and as a plot."""

import math

import msgspec

from plas.bench.comparison.plots import Series, render_plot
from plas.bench.outcomes import ProgramOutcome
from plas.bench.report import BatchScore, build_report
from plas.bench.report_text import format_engine_counts, format_number, format_table
from plas.bench.simulator.settings import SimulationSettings


class FleetScore(msgspec.Struct):
    """The result of one fleet size. JSON has null for an infinite or unknown value."""

    engine_count: int
    shard_count: int
    load: float
    model_engine_counts: dict[str, int]
    is_stopped_early: bool = True
    """The simulation ended once the target was missed, so the remaining fields are unknown."""
    p99_slowdown: float | None = None
    """The p99 of short programs, or of all programs if the workload has no short one."""
    all_p99_slowdown: float | None = None
    mean_completion_s: float | None = None
    rejected_share: float | None = None
    unfinished_count: int | None = None
    batch: BatchScore | None = None
    """Batch programs get what the fleet has to spare, and do not count toward the target."""

    def describe_engines(self) -> str:
        counts = self.model_engine_counts
        return f"{self.engine_count}" + (
            f" ({format_engine_counts(counts)})" if len(counts) > 1 else ""
        )

    def meets_target(self, max_slowdown: float) -> bool:
        return (self.p99_slowdown or math.inf) <= max_slowdown and not self.unfinished_count


def score_fleet(
    settings: SimulationSettings, service_rate: float, outcomes: list[ProgramOutcome] | None
) -> FleetScore:
    """`outcomes` is None if the simulation has stopped early."""
    load = service_rate / settings.engine_count
    fleet = (settings.engine_count, settings.shard_count, load, settings.count_model_engines())
    if outcomes is None:
        return FleetScore(*fleet)
    report = build_report(outcomes, settings.scoring)
    all_p99_slowdown = report.slowdown.p99 or math.inf
    return FleetScore(
        *fleet,
        is_stopped_early=False,
        p99_slowdown=report.short_p99_slowdown or all_p99_slowdown,
        all_p99_slowdown=all_p99_slowdown,
        mean_completion_s=report.mean_completion_s,
        rejected_share=report.refused_share,
        unfinished_count=report.unfinished_count,
        batch=report.batch,
    )


def find_smallest_fleet(scores: list[FleetScore], max_slowdown: float) -> FleetScore | None:
    sufficient = (score for score in scores if score.meets_target(max_slowdown))
    return min(sufficient, key=lambda score: score.engine_count, default=None)


def format_scores(scores: list[FleetScore]) -> str:
    rows = [
        [
            "Engines",
            "Shards",
            "Load",
            "Short p99 slowdown",
            "All p99",
            "Mean completion, s",
            "Rejected, %",
            "Unfinished",
        ]
    ]
    has_batch = any(score.batch for score in scores)
    rows[0] += ["Batch mean completion, s", "Batch unfinished"] * has_batch
    for score in scores:
        row = [score.describe_engines(), str(score.shard_count), format_number(score.load)]
        if score.is_stopped_early:
            row.append("over the target")
        else:
            rejected_percent = 100 * (score.rejected_share or 0.0)
            values = (score.p99_slowdown, score.all_p99_slowdown, score.mean_completion_s)
            row += (*map(format_number, (*values, rejected_percent)), str(score.unfinished_count))
        if score.batch:
            row += (format_number(score.batch.mean_completion_s), str(score.batch.unfinished_count))
        rows.append(row + ["-"] * (len(rows[0]) - len(row)))
    return format_table(rows)


def plot_scores(scores: list[FleetScore], max_slowdown: float) -> str:
    """Return an SVG plot of the slowdown against the engine count."""
    counts = [score.engine_count for score in scores]
    lines: dict[str, Series] = {
        "Short programs": (counts, [score.p99_slowdown for score in scores]),
        "All programs": (counts, [score.all_p99_slowdown for score in scores]),
    }
    return render_plot(lines, "Engines", "p99 slowdown", True, target=max_slowdown)
