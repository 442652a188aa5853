"""Compare the JSON reports of simulate, sweep and replay, as a table or an HTML page."""

import argparse
from pathlib import Path

from plas.bench.comparison.page import render_page
from plas.bench.comparison.plots import plot_load_curves
from plas.bench.comparison.ranking import DEFAULT_MAX_SLOWDOWN
from plas.bench.comparison.runs import read_comparison
from plas.bench.comparison.table import format_comparison
from plas.bench.files import open_output_file
from plas.cli.options import parse_output_path, parse_positive_float
from plas.runtime.config import ConfigError


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "reports", type=Path, nargs="+", metavar="REPORT", help="a JSON report, or a directory"
    )
    parser.add_argument(
        "--slowdown",
        type=parse_positive_float,
        default=DEFAULT_MAX_SLOWDOWN,
        metavar="X",
        help="rank policies by the engines that keep short programs' p99 slowdown within this "
        "(default: %(default)g)",
    )
    parser.add_argument(
        "--html", type=parse_output_path, metavar="FILE", help="write a page with tables and plots"
    )
    parser.add_argument(
        "--load-curve",
        type=parse_output_path,
        metavar="FILE",
        help="write the plot of slowdown against load as SVG",
    )


def run(arguments: argparse.Namespace) -> int:
    comparison = read_comparison(arguments.reports)
    print(format_comparison(comparison, arguments.slowdown))
    if arguments.html:
        with open_output_file(arguments.html) as file:
            file.write(render_page(comparison, arguments.slowdown).encode())
    if arguments.load_curve:
        plots = [plot for _, plot in plot_load_curves(comparison)]
        if len(plots) != 1:
            raise ConfigError(
                f"--load-curve needs exactly one workload that ran at several loads, "
                f"and the reports have {len(plots)}"
            )
        with open_output_file(arguments.load_curve) as file:
            file.write(plots[0].encode())
    return 0
