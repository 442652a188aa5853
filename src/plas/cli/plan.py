"""Find the smallest fleet that keeps short programs' p99 slowdown within a target.

The exit code is 1 if no fleet does.
"""

import argparse
import sys
import time
from pathlib import Path

from plas.bench.files import open_output_file, write_json_output
from plas.bench.planning.scores import find_smallest_fleet, format_scores, plot_scores
from plas.bench.planning.search import FleetSearch
from plas.bench.workload import read_metadata
from plas.cli.options import parse_output_path, parse_positive_float, parse_positive_int
from plas.cli.simulation_options import add_simulation_arguments, build_simulation_settings
from plas.launcher.topology import count_usable_cores
from plas.protocol.engines import SIMULATED_MODEL
from plas.runtime.config import ConfigError


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("file", type=Path, metavar="FILE", help="a workload file, as from `plas workload record`")
    add(
        "--slowdown",
        type=parse_positive_float,
        required=True,
        metavar="X",
        help="the highest acceptable p99 slowdown of short programs",
    )
    add("--report", type=parse_output_path, metavar="FILE", help="write the result as JSON")
    add(
        "--plot",
        type=parse_output_path,
        metavar="FILE",
        help="write an SVG plot of slowdown against engines",
    )
    add(
        "--workers",
        type=parse_positive_int,
        default=count_usable_cores(),
        metavar="N",
        help="most simulations to run in parallel (default: one per core)",
    )
    add_simulation_arguments(parser)


def run(arguments: argparse.Namespace) -> int:
    max_slowdown = arguments.slowdown
    if max_slowdown <= 1:
        raise ConfigError(f"--slowdown must exceed 1, got {max_slowdown:g}")
    metadata = read_metadata(arguments.file)
    # The search chooses the engines of each model.
    settings = build_simulation_settings(arguments, metadata, 1, {SIMULATED_MODEL: 1})
    started_at = time.monotonic()

    def log_progress(message: str) -> None:
        print(f"[{time.monotonic() - started_at:4.0f} s] {message}", file=sys.stderr)

    search = FleetSearch(arguments.file, settings, max_slowdown, arguments.workers, log_progress)
    scores = sorted(search.run(), key=lambda score: score.engine_count)
    best = find_smallest_fleet(scores, max_slowdown)
    print(format_scores(scores), end="\n\n")
    if best is None:
        print(f"No fleet of up to {scores[-1].engine_count} engines meets the target.")
    else:
        engines = best.describe_engines()
        print(f"Engines needed for a p99 slowdown of at most {max_slowdown:g}: {engines}")
        if best.batch and best.batch.unfinished_count:
            print(f"That fleet leaves {best.batch.unfinished_count:,} batch programs unfinished.")
    if arguments.report:
        report = {
            "engine_count": best.engine_count if best else None,
            "model_engine_counts": best.model_engine_counts if best else None,
            "max_slowdown": max_slowdown,
            "fleets": scores,
            "policy": settings.policy,
            "cost_model": settings.cost_model,
            "workload": metadata,
        }
        write_json_output(arguments.report, report)
    if arguments.plot:
        with open_output_file(arguments.plot) as file:
            file.write(plot_scores(scores, max_slowdown).encode())
    return int(best is None)
