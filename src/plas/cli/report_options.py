"""The options with which `simulate` and `replay` score a run and write its report."""

import argparse
from collections.abc import Sequence
from typing import Any

import msgspec

from plas.bench.metadata import ScoringWindow
from plas.bench.outcomes import ProgramOutcome, write_outcomes
from plas.bench.report import build_report, write_report
from plas.bench.report_text import format_report
from plas.cli.options import parse_non_negative_float, parse_output_path
from plas.runtime.config import ConfigError


def add_report_arguments(parser: argparse.ArgumentParser) -> None:
    """Add the options that `build_scoring_window` and `publish_report` read."""
    parser.add_argument(
        "--report", type=parse_output_path, metavar="FILE", help="write the report as JSON"
    )
    parser.add_argument(
        "--programs-out",
        type=parse_output_path,
        metavar="FILE",
        help="write one JSON line per program",
    )
    for option, description in (
        ("--score-from-s", "score programs that arrive at or after this time"),
        ("--score-until-s", "score programs that arrive before this time"),
        ("--stop-s", "stop the run at this time"),
    ):
        parser.add_argument(
            option,
            type=parse_non_negative_float,
            metavar="S",
            help=f"{description} (default: as the file was generated, else no limit)",
        )


def build_scoring_window(arguments: argparse.Namespace, default: ScoringWindow) -> ScoringWindow:
    """`default` is the workload's `metadata.scoring`."""
    options = {
        "start_s": arguments.score_from_s,
        "end_s": arguments.score_until_s,
        "stop_s": arguments.stop_s,
    }
    overrides = {field: value for field, value in options.items() if value is not None}
    scoring = msgspec.structs.replace(default, **overrides)
    if scoring.end_s is not None and scoring.end_s <= scoring.start_s:
        raise ConfigError(
            f"--score-until-s ({scoring.end_s:g}) must exceed --score-from-s ({scoring.start_s:g})"
        )
    return scoring


def publish_report(
    arguments: argparse.Namespace,
    outcomes: Sequence[ProgramOutcome],
    scoring: ScoringWindow,
    details: dict[str, Any],
    probe_tenant: str | None = None,
) -> None:
    """Write the requested files and print the report. `details` are further fields of the JSON."""
    report = build_report(outcomes, scoring, probe_tenant)
    if arguments.report:
        write_report(arguments.report, report, details)
    if arguments.programs_out:
        write_outcomes(arguments.programs_out, outcomes)
    print(format_report(report))
