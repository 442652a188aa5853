"""Run a workload file through the scheduler and engine cores in virtual time."""

import argparse
import time
from pathlib import Path

from tqdm import tqdm

from plas.bench.baselines.registry import check_policy_settings
from plas.bench.simulator.fleet import describe_simulation, simulate_fleet
from plas.bench.simulator.settings import SimulationSettings
from plas.bench.workload import scan_workload
from plas.cli import options
from plas.cli.report_options import add_report_arguments, build_scoring_window, publish_report
from plas.deploy.topology import count_usable_cores
from plas.protocol.routing import choose_shard_count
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
    add_report_arguments(parser)


def run(arguments: argparse.Namespace) -> int:
    policy = options.build_policy_settings(arguments)
    check_policy_settings(policy)
    summary = scan_workload(arguments.file)
    metadata = summary.metadata
    engine_count = arguments.engines or metadata.engine_count or options.DEFAULT_ENGINE_COUNT
    settings = SimulationSettings(
        engine_count=engine_count,
        engine_preset=arguments.engine_preset,
        engine_speeds=arguments.engine_speeds or metadata.engine_speeds,
        shard_count=arguments.shards or choose_shard_count(engine_count),
        policy=policy,
        scoring=build_scoring_window(arguments, metadata.scoring),
        drops_refused=arguments.drop_refused,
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
    publish_report(arguments, result.outcomes, settings.scoring, details)
    call_count = sum(sample.completed_call_count for sample in result.timeline)
    print(
        f"\nSimulated {call_count:,} calls in {wall_s:.1f} s: "
        f"{call_count / wall_s:,.0f} per second, "
        f"{call_count / max(result.cpu_s, 1e-6):,.0f} per CPU second"
    )
    return 0
