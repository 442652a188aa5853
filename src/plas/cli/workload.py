"""Write a workload file, from a scenario or from recorded traces."""

import argparse
import sys
from collections.abc import Iterable

from tqdm import tqdm

from plas.bench.report_text import format_table
from plas.bench.scenarios.catalog import SCENARIOS
from plas.bench.scenarios.generator import REFERENCE_LOAD, GeneratedWorkload
from plas.bench.workload import WorkloadMetadata, WorkloadProgram, write_workload
from plas.cli.options import (
    DEFAULT_ENGINE_COUNT,
    parse_non_negative_int,
    parse_output_path,
    parse_positive_float,
    parse_positive_int,
)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(dest="action", required=True)
    scenarios = [(f"  {name}", scenario.description) for name, scenario in SCENARIOS.items()]
    generate = actions.add_parser(
        "generate",
        help="generate a scenario",
        epilog="scenarios:\n" + format_table(scenarios),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    generate.add_argument("scenario", choices=list(SCENARIOS), metavar="NAME")
    _add_common_arguments(generate)
    generate.add_argument(
        "--engines",
        type=parse_positive_int,
        default=DEFAULT_ENGINE_COUNT,
        metavar="N",
        help="number of engines that the load refers to (default: %(default)s)",
    )
    generate.add_argument(
        "--load",
        type=parse_positive_float,
        default=REFERENCE_LOAD,
        help="mean offered service per engine and second (default: %(default)s)",
    )
    generate.add_argument(
        "--period-s",
        type=parse_positive_float,
        metavar="S",
        help="length of one period of the arrival rate (default: 2400 for swing)",
    )
    length = generate.add_mutually_exclusive_group()
    length.add_argument(
        "--periods", type=parse_positive_float, metavar="N", help="duration in periods (default: 4)"
    )
    length.add_argument(
        "--duration-s", type=parse_positive_float, metavar="S", help="duration in seconds"
    )
    generate.add_argument("--steady", action="store_true", help="keep the arrival rate at its mean")


def _add_common_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "-o",
        "--output",
        "--out",
        type=parse_output_path,
        default="/dev/stdout",
        metavar="FILE",
        help="the workload file to write (default: standard output)",
    )
    parser.add_argument(
        "--seed", type=parse_non_negative_int, default=0, help="random seed (default: %(default)s)"
    )


def _write_programs(
    arguments: argparse.Namespace,
    programs: Iterable[WorkloadProgram],
    metadata: WorkloadMetadata | None,
) -> None:
    with tqdm(programs, unit=" programs", disable=None, leave=False) as progress:
        summary = write_workload(arguments.output, progress, metadata)
    print(
        f"wrote {summary.program_count:,} programs and {summary.call_count:,} calls, "
        f"arriving over {summary.last_arrival_s:,.0f} s, to {arguments.output}",
        file=sys.stderr,
    )


def _generate_workload(arguments: argparse.Namespace) -> None:
    period_s = arguments.period_s or SCENARIOS[arguments.scenario].period_s
    workload = GeneratedWorkload(
        arguments.scenario,
        arguments.engines,
        arguments.load,
        arguments.seed,
        period_s,
        arguments.periods * period_s if arguments.periods else arguments.duration_s,
        arguments.steady,
    )
    _write_programs(arguments, workload.generate_programs(), workload.metadata)


def run(arguments: argparse.Namespace) -> int:
    _generate_workload(arguments)
    return 0
