"""Run a workload file through the scheduler and engine cores in virtual time."""

import argparse
import math
import time
from pathlib import Path

import msgspec
from tqdm import tqdm

from plas.bench.baselines.registry import check_policy_settings
from plas.bench.simulator.fleet import describe_simulation, simulate_fleet
from plas.bench.simulator.settings import build_default_settings
from plas.bench.workload import scan_workload
from plas.cli import options
from plas.cli.report_options import add_report_arguments, build_scoring_window, publish_report
from plas.deploy.topology import count_usable_cores
from plas.protocol.cost_model import CostModel
from plas.runtime.config import ConfigError
from plas.runtime.garbage_collection import configure_garbage_collector


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("file", type=Path, metavar="FILE", help="the workload file")
    options.add_fleet_arguments(parser, default_engine_count=None)
    parser.add_argument(
        "--engine-speeds",
        type=options.parse_speeds,
        metavar="X,Y,...",
        help="relative speeds, repeated over the engines (default: as generated, else 1)",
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
    parser.add_argument(
        "--drop-refused", action="store_true", help="refused programs leave instead of retrying"
    )
    parser.add_argument(
        "--no-finish", action="store_true", help="like stock clients, never report a program's end"
    )
    parser.add_argument(
        "--cost-error",
        type=_parse_cost_error,
        action="append",
        default=[],
        metavar="NAME=FACTOR",
        help="multiply one coefficient of the cost model that the policy sees; can be repeated",
    )
    add_report_arguments(parser)


def _parse_cost_error(text: str) -> tuple[str, float]:
    name, _, factor = text.partition("=")
    if name not in CostModel.__struct_fields__:
        names = ", ".join(CostModel.__struct_fields__)
        raise argparse.ArgumentTypeError(f"unknown coefficient {name!r}; expected one of {names}")
    return name, options.parse_positive_float(factor)


def _apply_cost_errors(cost_model: CostModel, factors: dict[str, float]) -> CostModel | None:
    coefficients = msgspec.structs.asdict(cost_model)
    for name, factor in factors.items():
        value = coefficients[name]
        coefficients[name] = math.ceil(value * factor) if isinstance(value, int) else value * factor
    return CostModel(**coefficients) if factors else None


def run(arguments: argparse.Namespace) -> int:
    policy = options.build_policy_settings(arguments)
    check_policy_settings(policy)
    summary = scan_workload(arguments.file)
    metadata = summary.metadata
    engine_count = arguments.engines or metadata.engine_count or options.DEFAULT_ENGINE_COUNT
    defaults = build_default_settings(metadata, engine_count)
    settings = msgspec.structs.replace(
        defaults,
        engine_preset=arguments.engine_preset,
        engine_speeds=arguments.engine_speeds or metadata.engine_speeds,
        shard_count=arguments.shards or defaults.shard_count,
        policy=policy,
        scoring=build_scoring_window(arguments, metadata.scoring),
        drops_refused=arguments.drop_refused,
        policy_cost_model=_apply_cost_errors(metadata.cost_model, dict(arguments.cost_error)),
        sends_finish=not arguments.no_finish,
    )
    if settings.shard_count > engine_count:
        raise ConfigError(f"--shards ({settings.shard_count}) exceeds --engines ({engine_count})")
    configure_garbage_collector()
    started_at = time.monotonic()
    with tqdm(total=summary.call_count, unit=" calls", disable=None, leave=False) as progress:
        result = simulate_fleet(arguments.file, settings, arguments.workers, progress.update)
    wall_s = time.monotonic() - started_at
    details = describe_simulation(settings, result) | {"workload": metadata, "wall_s": wall_s}
    print(f"Policy {policy.name} on {engine_count} {settings.engine_preset} engines\n")
    publish_report(arguments, result.outcomes, settings.scoring, details, metadata.probe_tenant)
    call_count = sum(sample.completed_call_count for sample in result.timeline)
    print(
        f"\nSimulated {call_count:,} calls in {wall_s:.1f} s: "
        f"{call_count / wall_s:,.0f} per second, "
        f"{call_count / max(result.cpu_s, 1e-6):,.0f} per CPU second"
    )
    return 0
