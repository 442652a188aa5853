"""Write a workload file, from a scenario or from recorded traces."""

import argparse
import sys
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from tqdm import tqdm

from plas.bench.files import STANDARD_OUTPUT
from plas.bench.metadata import (
    ScoringWindow,
    WorkloadMetadata,
    compute_source_digest,
    divide_engines,
)
from plas.bench.report_text import format_table
from plas.bench.scenarios.catalog import SCENARIOS, STEADY_RATE, SWING_RATE
from plas.bench.scenarios.generator import REFERENCE_LOAD, GeneratedWorkload, add_batch_programs
from plas.bench.traces.arrivals import assign_arrivals, repeat_conversations
from plas.bench.traces.limits import Adjustment, ImportLimits
from plas.bench.traces.mooncake import TIMESTAMP_UNITS_PER_S
from plas.bench.traces.reader import find_recorded_engines, read_conversations
from plas.bench.workload import WorkloadProgram, write_workload
from plas.cli import record
from plas.cli.options import (
    DEFAULT_ENGINE_COUNT,
    parse_non_negative_float,
    parse_non_negative_int,
    parse_output_path,
    parse_positive_float,
    parse_positive_int,
)
from plas.runtime.config import ConfigError

MIN_CONTEXT_TOKENS = 1000
SWING = SCENARIOS["swing"]
SWING_DRAIN_S = 20_400.0
"""How long a swing of recorded conversations continues after its last arrival."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(dest="action", required=True)
    scenarios = [(f"  {name}", scenario.description) for name, scenario in SCENARIOS.items()]
    generate = actions.add_parser(
        "generate",
        help="generate a scenario",
        epilog="scenarios:\n" + format_table(scenarios),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    _add_generate_arguments(generate)
    _add_import_arguments(actions.add_parser("import", help="import recorded conversations"))
    record.add_arguments(
        actions.add_parser(
            "record", help="record a running fleet's traffic", description=record.__doc__
        )
    )


def _add_generate_arguments(generate: argparse.ArgumentParser) -> None:
    generate.add_argument("scenario", choices=list(SCENARIOS), metavar="NAME")
    _add_common_arguments(generate)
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


def _add_import_arguments(parser: argparse.ArgumentParser) -> None:
    limits = ImportLimits()
    parser.add_argument(
        "traces", type=Path, nargs="+", metavar="PATH", help="a trace, an archive or a directory"
    )
    _add_common_arguments(parser)
    parser.add_argument(
        "--load",
        type=parse_positive_float,
        help="repeat the conversations until they offer this load (default: use each once)",
    )
    parser.add_argument(
        "--duration-s",
        type=parse_positive_float,
        metavar="S",
        help="spread the arrivals over this time (default: 2400, or 9600 with --swing)",
    )
    parser.add_argument(
        "--swing", action="store_true", help="vary the arrival rate like the scenario swing"
    )
    parser.add_argument(
        "--max-delay-s",
        type=parse_non_negative_float,
        default=limits.max_delay_s,
        metavar="S",
        help="clip longer pauses (default: %(default)s)",
    )
    parser.add_argument(
        "--max-context-tokens",
        type=parse_positive_int,
        default=limits.max_context_tokens,
        metavar="N",
        help="scale down the prompts of conversations that exceed this (default: %(default)s)",
    )
    parser.add_argument(
        "--block-tokens",
        type=parse_positive_int,
        metavar="N",
        help="tokens per hash ID in Mooncake traces (default: inferred from each file)",
    )
    parser.add_argument(
        "--timestamp-unit",
        choices=list(TIMESTAMP_UNITS_PER_S),
        help="unit of `timestamp` in Mooncake traces (default: ms, if all values are whole)",
    )


def _add_common_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--engines",
        type=parse_positive_int,
        default=DEFAULT_ENGINE_COUNT,
        metavar="N",
        help="number of engines that the load refers to (default: %(default)s)",
    )
    parser.add_argument(
        "--batch-load",
        type=parse_non_negative_float,
        default=0.0,
        metavar="LOAD",
        help="add this load of rollouts and evaluations in the batch class (default: none)",
    )
    parser.add_argument(
        "-o",
        "--output",
        "--out",
        type=parse_output_path,
        default=STANDARD_OUTPUT,
        metavar="FILE",
        help="the workload file to write (default: standard output)",
    )
    parser.add_argument(
        "--seed", type=parse_non_negative_int, default=0, help="random seed (default: %(default)s)"
    )


def _write_programs(
    arguments: argparse.Namespace,
    programs: Iterable[WorkloadProgram],
    metadata: WorkloadMetadata,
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
        arguments.batch_load,
    )
    _write_programs(arguments, workload.generate_programs(), workload.metadata)


def _import_traces(arguments: argparse.Namespace) -> None:
    if arguments.max_context_tokens < MIN_CONTEXT_TOKENS:
        raise ConfigError(f"--max-context-tokens must be at least {MIN_CONTEXT_TOKENS}")
    if arguments.swing and not arguments.load:
        raise ConfigError("--swing requires --load")
    limits = ImportLimits(
        arguments.max_context_tokens,
        arguments.max_delay_s,
        arguments.block_tokens,
        arguments.timestamp_unit,
    )
    counts: Counter[Adjustment] = Counter()
    recordings = read_conversations(arguments.traces, limits, counts)
    with tqdm(recordings, unit=" conversations", disable=None, leave=False) as progress:
        originals = sorted(progress, key=lambda item: item.programs[0].program_id)
    print(f"read {len(originals):,} conversations", file=sys.stderr)
    rng = np.random.default_rng(arguments.seed)
    load, batch_load = arguments.load, arguments.batch_load
    duration_s = arguments.duration_s or SWING.period_s * (
        SWING.period_count if arguments.swing else 1
    )
    recorded_engines = find_recorded_engines(originals)
    service_s = (load or 0.0) * arguments.engines * duration_s
    conversations = (
        repeat_conversations(originals, service_s, recorded_engines, rng) if load else originals
    )
    # Under a chosen load, the first quarter fills the caches.
    scoring = ScoringWindow(duration_s / 4, duration_s) if load else ScoringWindow()
    if arguments.swing:
        scoring = ScoringWindow(duration_s / 4, duration_s * 3 / 4, duration_s + SWING_DRAIN_S)
    name = arguments.traces[0].resolve().name.partition(".")[0]
    metadata = replace(
        recorded_engines,
        scenario=name,
        seed=arguments.seed,
        load=load,
        engine_count=arguments.engines,
        model_engine_counts=divide_engines(arguments.engines, recorded_engines.model_engine_counts),
        scoring=scoring,
        source_digest=compute_source_digest(
            originals, duration_s, arguments.swing, *filter(None, [batch_load])
        ),
    )
    rate = SWING_RATE if arguments.swing else STEADY_RATE
    programs: Iterable[WorkloadProgram] = assign_arrivals(
        conversations, duration_s, rate, SWING.period_s, rng, counts, bool(load)
    )
    if batch_load:
        programs = add_batch_programs(
            programs, arguments.engines, batch_load, arguments.seed, duration_s
        )
    for adjustment in Adjustment:
        if counts[adjustment]:
            print(f"{counts[adjustment]:>8,} {adjustment.value}", file=sys.stderr)
    _write_programs(arguments, programs, metadata)


def run(arguments: argparse.Namespace) -> int:
    if arguments.action == "record":
        return record.run(arguments)
    if arguments.action == "generate":
        _generate_workload(arguments)
    else:
        _import_traces(arguments)
    return 0
