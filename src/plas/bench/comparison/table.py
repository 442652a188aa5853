"""The table of a comparison: one row per policy, with the range over its seeds."""

import math
from collections.abc import Callable

from plas.bench.comparison.ranking import rank_policies
from plas.bench.comparison.runs import Comparison, Run, get_p99
from plas.bench.report_text import format_number, format_table

_COLUMNS: dict[str, Callable[[Run], float | None]] = {
    "Short p99 slowdown": lambda run: get_p99(run.short_slowdown),
    "All p99": lambda run: get_p99(run.slowdown),
    "Goodput": lambda run: run.goodput,
    "Mean completion, s": lambda run: run.mean_completion_s or math.inf,
    "Long p99, s": lambda run: get_p99(run.long_completion_s),
    "Longest wait, s": lambda run: run.max_wait_s,
    "Rejected, %": lambda run: 100 * run.refused_share,
    "Prefill / minimum": lambda run: run.prefill_over_minimum,
}


def _format_range(values: list[float | None]) -> str:
    known_values = [value for value in values if value is not None]
    low = format_number(min(known_values, default=None))
    high = format_number(max(known_values, default=None))
    return low if low == high else f"{low} to {high}"


def build_rows(runs_by_label: dict[str, list[Run]]) -> list[list[str]]:
    """The first row is the header."""
    rows = [["Policy", "Runs", *_COLUMNS, "Unfinished"]]
    for label, runs in runs_by_label.items():
        cells = [_format_range(list(map(get_value, runs))) for get_value in _COLUMNS.values()]
        unfinished_count = sum(run.unfinished_count for run in runs)
        rows.append([label, str(len(runs)), *cells, f"{unfinished_count:,}"])
    return rows


def format_comparison(comparison: Comparison, max_slowdown: float) -> str:
    rankings = [
        f"{ranking.title}\n{ranking.describe_conclusion()}\n{format_table(ranking.build_rows())}"
        for ranking in rank_policies(comparison, max_slowdown)
    ]
    tables = [f"{setup}\n{format_table(build_rows(runs))}" for setup, runs in comparison.items()]
    return "\n\n".join(rankings + tables)
