"""The plots of a comparison, as SVG."""

import io
import math
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import matplotlib
from matplotlib.figure import Figure
from matplotlib.ticker import FuncFormatter, LogLocator, MaxNLocator, NullFormatter

from plas.bench.comparison.ranking import Ranking
from plas.bench.comparison.runs import Comparison, Run, get_target_p99

Series = tuple[Sequence[float], Sequence[float | None]]
"""The x and y values of one line."""

_STYLE: dict[Any, Any] = {
    "svg.fonttype": "none",  # Text stays text, which makes the file small.
    "svg.hashsalt": "plas",  # Equal plots give equal files.
    "text.parse_math": False,  # Labels can contain file names.
    "font.size": 9,
    "axes.grid": True,
    "grid.alpha": 0.3,
    "axes.spines.top": False,
    "axes.spines.right": False,
}


def render_plot(
    lines: dict[str, Series], x_label: str, y_label: str, is_log: bool, target: float | None = None
) -> str:
    """Return an SVG plot. A value that is missing or infinite leaves a gap in its line."""
    with matplotlib.rc_context(_STYLE):
        figure = Figure(figsize=(7.5, 3.6))
        axes = figure.subplots()
        has_values = False
        for index, (label, (x_values, y_values)) in enumerate(lines.items()):
            finite_values = [math.nan if y is None or math.isinf(y) else y for y in y_values]
            has_values |= any(y > 0 for y in finite_values)
            line_style = ("-", "--", ":", "-.")[index // 10 % 4]
            marker = "o" if len(x_values) <= 20 else ""
            axes.plot(x_values, finite_values, line_style, label=label, marker=marker, markersize=4)
        if target is not None:
            axes.axhline(target, color="gray", linestyle="--")
            axes.xaxis.set_major_locator(MaxNLocator(integer=True))
        if is_log and has_values:
            axes.set_yscale("log")
            axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
            axes.yaxis.set_major_formatter(FuncFormatter(lambda value, _: f"{value:g}"))
            axes.yaxis.set_minor_formatter(NullFormatter())
        axes.set(xlabel=x_label, ylabel=y_label)
        labels = [*lines, "Target"][: len(axes.lines)]
        axes.legend(axes.lines, labels, loc="upper left", bbox_to_anchor=(1, 1), frameon=False)
        output = io.StringIO()
        figure.savefig(
            output, format="svg", bbox_inches="tight", metadata={"Date": None, "Creator": None}
        )
    svg = output.getvalue()
    return svg[svg.index("<svg") :]


def plot_load_curves(comparison: Comparison) -> Iterator[tuple[str, str]]:
    """Yield a title and a plot for each workload that ran at several loads."""
    curves: dict[str, dict[str, dict[float, float]]] = defaultdict(lambda: defaultdict(dict))
    for setup, runs_by_label in comparison.items():
        for label, runs in runs_by_label.items():
            curves[setup.name][label][setup.load] = max(map(get_target_p99, runs))
    for name, points_by_label in curves.items():
        if any(len(points) > 1 for points in points_by_label.values()):
            lines: dict[str, Series] = {
                label: (list(points), list(points.values()))
                for label, points in points_by_label.items()
            }
            yield name, render_plot(lines, "Load", "Short programs' p99 slowdown", True)


def plot_ranking(ranking: Ranking) -> str:
    lines: dict[str, Series] = {
        label: (list(points), list(points.values())) for label, points in ranking.slowdowns.items()
    }
    return render_plot(lines, "Engines", "Short programs' p99 slowdown", True, ranking.max_slowdown)


def _get_interval_series(run: Run) -> Series:
    intervals = run.intervals
    return [item.start_s for item in intervals], [item.short_slowdown.p99 for item in intervals]


def _get_decile_series(run: Run) -> Series:
    return range(1, len(run.work_deciles) + 1), [item.slowdown.p99 for item in run.work_deciles]


def _get_timeline_series(field: str, is_rate: bool) -> Callable[[Run], Series]:
    def get_series(run: Run) -> Series:
        interval_s = run.sample_interval_s
        values = [getattr(item, field) / (interval_s if is_rate else 1) for item in run.timeline]
        return [(index + 1) * interval_s for index in range(len(values))], values

    return get_series


_RUN_PLOTS: list[tuple[Callable[[Run], Series], str, str, bool]] = [
    (_get_interval_series, "Arrival time, s", "Short programs' p99 slowdown", True),
    (_get_decile_series, "Decile of work", "p99 slowdown", True),
    (_get_timeline_series("useful_service_s", True), "Time, s", "Useful service, s per s", False),
    (_get_timeline_series("live_program_count", False), "Time, s", "Live programs", False),
    (_get_timeline_series("refusal_count", True), "Time, s", "Rejections per s", False),
]


def plot_runs(runs_by_label: dict[str, list[Run]]) -> Iterator[str]:
    """Plot each policy's run with the lowest seed. A plot of zeros only is left out."""
    first_runs = {
        label: min(runs, key=lambda run: run.workload.seed or 0)
        for label, runs in runs_by_label.items()
    }
    for get_series, x_label, y_label, is_log in _RUN_PLOTS:
        lines = {label: get_series(run) for label, run in first_runs.items()}
        if any(any(y_values) for _, y_values in lines.values()):
            yield render_plot(lines, x_label, y_label, is_log)
