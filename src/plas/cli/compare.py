"""Compare the JSON reports of simulate, sweep and replay, as a table or an HTML page."""

import argparse
from pathlib import Path

from plas.bench.comparison.runs import read_comparison
from plas.bench.comparison.table import format_comparison


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "reports", type=Path, nargs="+", metavar="REPORT", help="a JSON report, or a directory"
    )


def run(arguments: argparse.Namespace) -> int:
    comparison = read_comparison(arguments.reports)
    print(format_comparison(comparison))
    return 0
