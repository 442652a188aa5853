"""Simulate every combination of workloads, policies, parameters, seeds and loads."""

import argparse
from collections.abc import Iterator
from itertools import product
from pathlib import Path

import msgspec
from tqdm import tqdm

from plas.bench.comparison.ranking import DEFAULT_MAX_SLOWDOWN
from plas.bench.comparison.runs import read_comparison
from plas.bench.comparison.table import format_comparison
from plas.bench.metadata import WorkloadMetadata
from plas.bench.scenarios.catalog import SCENARIOS
from plas.bench.scenarios.generator import REFERENCE_LOAD, GeneratedWorkload
from plas.bench.simulator.settings import WorkloadSource, build_default_settings, find_model_weights
from plas.bench.simulator.sweep import SweepJob, run_sweep
from plas.bench.workload import scan_workload
from plas.cli import options
from plas.cli.simulation_options import add_behavior_arguments, apply_behavior_arguments
from plas.deploy.policies import POLICY_NAMES, check_policy_settings
from plas.launcher.topology import count_usable_cores
from plas.protocol.cost_model import ENGINE_PRESETS
from plas.protocol.settings import PolicySettings
from plas.runtime.config import ConfigError


def _parse_policy_grid(text: str) -> list[tuple[str, dict[str, float | str]]]:
    name, *assignments = text.split(":")
    axes = []
    for assignment in assignments:
        parameter, _, values = assignment.partition("=")
        axes.append([options.parse_parameter(f"{parameter}={item}") for item in values.split(",")])
    return [(name, dict(combination)) for combination in product(*axes)]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "workloads", nargs="+", metavar="WORKLOAD", help="the name of a scenario, or a file"
    )
    parser.add_argument(
        "--output-dir", type=Path, required=True, metavar="DIR", help="gets one JSON report per run"
    )
    parser.add_argument(
        "--policies",
        type=_parse_policy_grid,
        nargs="+",
        default=list(map(_parse_policy_grid, POLICY_NAMES)),
        metavar="NAME[:PARAMETER=X,Y...]",
        help="for example fcfs:token_budget=256,512:max_num_seqs=32,64 (default: every policy)",
    )
    parser.add_argument(
        "--engine-presets",
        nargs="+",
        choices=list(ENGINE_PRESETS),
        default=[None],
        help="default: as a file was recorded, else small-cache",
    )
    parse_float, parse_int = options.parse_positive_float, options.parse_positive_int
    for option, parse, default, description in (
        ("--seeds", options.parse_non_negative_int, 0, "seeds of the scenarios"),
        ("--loads", parse_float, REFERENCE_LOAD, "loads of the scenarios"),
        ("--promotion-thresholds-s", parse_float, PolicySettings().promotion_threshold_s, "waits"),
    ):
        text = f"{description} (default: {default:g})"
        parser.add_argument(
            option, type=parse, nargs="+", default=[default], metavar="X", help=text
        )
    parser.add_argument(
        "--engines",
        type=parse_int,
        nargs="+",
        metavar="N",
        help="fleet sizes, which all get the same demand: --loads refers to the first "
        f"(default: as a file was generated, else {options.DEFAULT_ENGINE_COUNT})",
    )
    for option, parse, description in (
        ("--periods", parse_float, "duration of a scenario in periods (default: 4)"),
        ("--workers", parse_int, "simulations to run in parallel (default: one per core)"),
    ):
        parser.add_argument(option, type=parse, metavar="N", help=description)
    add_behavior_arguments(parser)


def _iterate_sources(
    arguments: argparse.Namespace,
) -> Iterator[tuple[WorkloadSource, WorkloadMetadata, dict[str, float] | None]]:
    """Yield each workload with its metadata and, for a file, the weights of its models."""
    engine_count = arguments.engines[0] if arguments.engines else options.DEFAULT_ENGINE_COUNT
    seen_metadata: set[WorkloadMetadata] = set()
    scenario_options = (arguments.seeds, arguments.loads, arguments.periods)
    if SCENARIOS.keys().isdisjoint(arguments.workloads) and scenario_options != (
        [0],
        [REFERENCE_LOAD],
        None,
    ):
        raise ConfigError("--seeds, --loads and --periods apply to scenarios, not to files")
    # Scenarios come first, because only a file can be renamed.
    for name in sorted(dict.fromkeys(arguments.workloads), key=lambda name: name not in SCENARIOS):
        if name in SCENARIOS:
            duration_s = arguments.periods and arguments.periods * SCENARIOS[name].period_s
            for seed, load in product(arguments.seeds, arguments.loads):
                workload = GeneratedWorkload(name, engine_count, load, seed, duration_s=duration_s)
                seen_metadata.add(workload.metadata)
                yield workload, workload.metadata, None
        elif (path := Path(name)).is_file():
            summary = scan_workload(path)
            metadata = summary.metadata
            # A report is named after the metadata, which different files can share.
            if not metadata.scenario or metadata in seen_metadata:
                metadata = msgspec.structs.replace(metadata, scenario=name)
            seen_metadata.add(metadata)
            yield path, metadata, find_model_weights(path, summary)
        else:
            raise ConfigError(f"{name!r} is neither a file nor one of {', '.join(SCENARIOS)}")


def _build_jobs(arguments: argparse.Namespace) -> Iterator[SweepJob]:
    policies = [
        PolicySettings(name=name, promotion_threshold_s=threshold_s, parameters=parameters)
        for grid in arguments.policies
        for (name, parameters), threshold_s in product(grid, arguments.promotion_thresholds_s)
    ]
    for policy in policies:
        check_policy_settings(policy)
    for (source, metadata, weights), preset, policy in product(
        _iterate_sources(arguments), arguments.engine_presets, policies
    ):
        default_count = metadata.get_engine_count() or options.DEFAULT_ENGINE_COUNT
        for engine_count in arguments.engines or [default_count]:
            settings = msgspec.structs.replace(
                build_default_settings(metadata, engine_count, preset, weights),
                policy=policy,
                stops_when_scored=True,
            )
            yield SweepJob(source, metadata, apply_behavior_arguments(arguments, settings))


def run(arguments: argparse.Namespace) -> int:
    jobs = list({job.build_file_name(): job for job in _build_jobs(arguments)}.values())
    try:
        options.parse_output_path(str(arguments.output_dir / jobs[0].build_file_name()))
    except argparse.ArgumentTypeError as error:
        raise ConfigError(f"--output-dir: {error}") from error
    worker_count = arguments.workers or count_usable_cores()
    reports = run_sweep(jobs, arguments.output_dir, worker_count)
    paths = list(tqdm(reports, total=len(jobs), unit=" runs", disable=None, leave=False))
    print(format_comparison(read_comparison(sorted(paths)), DEFAULT_MAX_SLOWDOWN))
    return 0
