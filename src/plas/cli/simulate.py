"""Run a workload file through the scheduler and engine cores in virtual time."""

import argparse
import time
from pathlib import Path

import msgspec
from tqdm import tqdm

from plas.bench.report_text import format_engine_counts
from plas.bench.simulator.fleet import describe_simulation, simulate_fleet
from plas.bench.simulator.settings import EngineFailure, find_model_weights
from plas.bench.workload import WorkloadSummary, scan_workload
from plas.cli import options
from plas.cli.report_options import add_report_arguments, build_scoring_window, publish_report
from plas.cli.simulation_options import add_simulation_arguments, build_simulation_settings
from plas.launcher.topology import count_usable_cores
from plas.protocol.engines import SIMULATED_MODEL
from plas.runtime.config import ConfigError
from plas.runtime.tuning import tune_interpreter


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("file", type=Path, metavar="FILE", help="the workload file")
    size = parser.add_mutually_exclusive_group()
    size.add_argument(
        "--engines",
        type=options.parse_positive_int,
        metavar="N",
        help="number of engines, which the models share in the file's proportion "
        "(default: as the file was generated)",
    )
    size.add_argument(
        "--model-engines",
        type=_parse_model_engines,
        default={},
        metavar="MODEL=N,...",
        help="number of engines of each model",
    )
    add_simulation_arguments(parser)
    parser.add_argument(
        "--autoscale",
        type=options.parse_non_negative_float,
        metavar="START_S",
        help="follow plas_desired_engines, with engines that take START_S seconds to start",
    )
    parser.add_argument(
        "--engine-failure",
        type=_parse_engine_failure,
        action="append",
        default=[],
        metavar="START_S:DURATION_S:SHARE",
        help="stop that share of the engines, at least one, for that time; can be repeated",
    )
    parser.add_argument(
        "--takeover",
        type=options.parse_non_negative_float,
        action="append",
        default=[],
        metavar="START_S",
        help="rebuild every shard's policy as after a scheduler failure; can be repeated",
    )
    parser.add_argument(
        "--shards",
        type=options.parse_positive_int,
        metavar="N",
        help="number of shards (default: as for plas up)",
    )
    parser.add_argument(
        "--workers",
        type=options.parse_positive_int,
        default=2 * count_usable_cores(),
        metavar="N",
        help="most shards to simulate in parallel (default: two per core)",
    )
    add_report_arguments(parser)


def _parse_model_engines(text: str) -> dict[str, int]:
    counts = {}
    for item in text.split(","):
        model, _, count = item.rpartition("=")
        if not model or model in counts or not count.isdecimal() or not int(count):
            raise argparse.ArgumentTypeError(
                f"expected MODEL=N with N at least 1, once per model, got {item!r}"
            )
        counts[model] = int(count)
    return counts


def _select_model_weights(
    arguments: argparse.Namespace, summary: WorkloadSummary
) -> dict[str, float]:
    if not (counts := arguments.model_engines):
        return find_model_weights(arguments.file, summary)
    used_models = {model or SIMULATED_MODEL for model in summary.models}
    if missing := used_models - counts.keys():
        raise ConfigError(f"--model-engines gives the model {min(missing)!r} no engines")
    if unknown := counts.keys() - used_models - summary.metadata.model_engine_counts.keys():
        raise ConfigError(
            f"--model-engines has the unknown model {min(unknown)!r}; "
            f"the workload uses {sorted(used_models)}"
        )
    return dict(counts)


def _parse_engine_failure(text: str) -> EngineFailure:
    fields = text.split(":")
    if len(fields) != 3:
        raise argparse.ArgumentTypeError(f"expected START_S:DURATION_S:SHARE, got {text!r}")
    start_s = options.parse_non_negative_float(fields[0])
    duration_s, share = map(options.parse_positive_float, fields[1:])
    if share > 1:
        raise argparse.ArgumentTypeError(f"expected a SHARE of at most 1, got {fields[2]!r}")
    return EngineFailure(start_s, duration_s, share)


def run(arguments: argparse.Namespace) -> int:
    summary = scan_workload(arguments.file)
    metadata = summary.metadata
    engine_count = arguments.engines or sum(arguments.model_engines.values())
    engine_count = engine_count or metadata.get_engine_count() or options.DEFAULT_ENGINE_COUNT
    weights = _select_model_weights(arguments, summary)
    defaults = build_simulation_settings(arguments, metadata, engine_count, weights)
    settings = msgspec.structs.replace(
        defaults,
        shard_count=arguments.shards or defaults.shard_count,
        scoring=build_scoring_window(arguments, metadata.scoring),
        engine_start_s=arguments.autoscale,
        engine_failures=tuple(arguments.engine_failure),
        takeover_times_s=tuple(arguments.takeover),
    )
    counts = settings.count_model_engines()
    for model, count in counts.items():
        if settings.shard_count > count:
            subject = f"the engines of the model {model!r}" if weights else "--engines"
            raise ConfigError(f"--shards ({settings.shard_count}) exceeds {subject} ({count})")
    tune_interpreter()
    started_at = time.monotonic()
    with tqdm(total=summary.call_count, unit=" calls", disable=None, leave=False) as progress:
        result = simulate_fleet(arguments.file, settings, arguments.workers, progress.update)
    wall_s = time.monotonic() - started_at
    details = describe_simulation(settings, result, metadata) | {"wall_s": wall_s}
    fleet = f"{engine_count} {settings.engine_preset} engines"
    fleet += f" ({format_engine_counts(counts)})" if weights else ""
    print(f"Policy {settings.policy.name} on {fleet}\n")
    publish_report(arguments, result.outcomes, settings.scoring, details, metadata.probe_tenant)
    if arguments.autoscale is not None:
        print(f"\nEngine-hours in the scoring window: {details['engine_hours']:,.1f}")
    call_count = sum(sample.completed_call_count for sample in result.timeline)
    print(
        f"\nSimulated {call_count:,} calls in {wall_s:.1f} s: "
        f"{call_count / wall_s:,.0f} per second, "
        f"{call_count / max(result.cpu_s, 1e-6):,.0f} per CPU second"
    )
    return 0
