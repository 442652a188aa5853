"""Start a local cluster, replay one swing of demand on it, print the report and stop.

It takes about a minute and leaves no files behind.
"""

import argparse
import tempfile
from pathlib import Path

from plas.bench.outcomes import compute_program_cost
from plas.bench.scenarios.generator import GeneratedWorkload
from plas.bench.workload import write_workload
from plas.cli import replay
from plas.cli.options import parse_positive_float, parse_positive_int
from plas.deploy.local import LocalCluster
from plas.protocol.settings import PolicySettings

TIME_SCALE = 30
# A program is left out if, at this slowdown, it would end after this many periods. The longest
# programs of `swing` run for an hour.
ASSUMED_SLOWDOWN = 2
MAX_PERIODS = 2


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--engines", type=parse_positive_int, default=8, metavar="N", help="default: %(default)s"
    )
    parser.add_argument(
        "--policy", default=PolicySettings().name, metavar="NAME", help="default: %(default)s"
    )
    parser.add_argument(
        "--period-s",
        type=parse_positive_float,
        default=900.0,
        metavar="S",
        help=f"length of the swing, which runs {TIME_SCALE} times faster (default: %(default)s)",
    )


def run(arguments: argparse.Namespace) -> int:
    engine_count, period_s = arguments.engines, arguments.period_s
    workload = GeneratedWorkload("swing", engine_count, period_s=period_s, duration_s=period_s)
    programs = (
        program
        for program in workload.generate_programs()
        if program.arrival_s + ASSUMED_SLOWDOWN * compute_program_cost(program).alone_s
        < MAX_PERIODS * period_s
    )
    up_arguments = ["--engines", engine_count, "--policy", arguments.policy]
    with tempfile.TemporaryDirectory(prefix="plas-demo-") as directory:
        workload_path = Path(directory, "swing.jsonl")
        summary = write_workload(workload_path, programs)
        print(f"Starting a cluster of {engine_count} simulated engines...", flush=True)
        data_dir = Path(directory, "cluster")
        with LocalCluster(data_dir, *up_arguments, "--time-scale", TIME_SCALE) as cluster:
            print(
                f"Replaying {summary.program_count:,} agent programs ({summary.call_count:,} "
                f"calls) at {TIME_SCALE}x speed, while demand swings threefold.\n"
                "Programs that would outlast the demo are left out.\n"
                f"Watch it at {cluster.url}/dashboard",
                flush=True,
            )
            parser = argparse.ArgumentParser()
            replay.add_arguments(parser)
            exit_code = replay.run(parser.parse_args([str(workload_path), "--url", cluster.url]))
    print("Slowdown is a program's completion time over its time alone on an idle fleet.")
    return exit_code
