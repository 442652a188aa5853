"""A comparison as one HTML page with no scripts and no external assets."""

from html import escape

from plas.bench.comparison.plots import plot_load_curves, plot_ranking, plot_runs
from plas.bench.comparison.ranking import rank_policies
from plas.bench.comparison.runs import Comparison
from plas.bench.comparison.table import build_rows

_HEAD = """<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>plas: comparison of runs</title>
<style>
body { font: 15px/1.4 system-ui, sans-serif; color: #222; background: #fff; margin: 2em; }
table { border-collapse: collapse; margin-bottom: 1em; font-variant-numeric: tabular-nums; }
th, td { padding: .3em .8em; border-bottom: 1px solid #ddd; text-align: right; }
th:first-child, td:first-child { text-align: left; }
svg { max-width: 100%; height: auto; }
</style>
<h1>Comparison of runs</h1>
"""
_DEFINITIONS = """
<p>Slowdown is a program's completion time divided by its time alone on an engine. Short programs
make at most 20 calls, and long ones at least 100. Rankings and curves against load or engines show
the worst seed, and count a run with an unfinished program as infinite. The other tables give the
range over the seeds, and the other plots show the lowest seed.</p>
"""


def _format_row(cells: list[str], tag: str) -> str:
    return "<tr>" + "".join(f"<{tag}>{escape(cell)}</{tag}>" for cell in cells) + "</tr>"


def _format_table(header: list[str], *rows: list[str]) -> list[str]:
    body = (_format_row(row, "td") for row in rows)
    return ["<table>", _format_row(header, "th"), *body, "</table>"]


def render_page(comparison: Comparison, max_slowdown: float) -> str:
    parts = [_HEAD]
    for ranking in rank_policies(comparison, max_slowdown):
        parts.append(f"<h2>{escape(ranking.title)}</h2>")
        parts.append(f"<p><strong>{escape(ranking.describe_conclusion())}</strong></p>")
        parts += _format_table(*ranking.build_rows())
        if len(ranking.list_engine_counts()) > 1:
            parts.append(plot_ranking(ranking))
    parts.append(_DEFINITIONS)
    for name, plot in plot_load_curves(comparison):
        parts += [f"<h2>{escape(name)}</h2>", plot]
    for setup, runs_by_label in comparison.items():
        parts += [f"<h2>{escape(str(setup))}</h2>", *_format_table(*build_rows(runs_by_label))]
        parts += plot_runs(runs_by_label)
    return "\n".join([*parts, "</html>\n"])
