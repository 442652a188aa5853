"""Checks the promises from outside. journal/independent-review.md has the results.

    python -m tests.acceptance local DIRECTORY [--store postgres] [--retention-s 40]
    python -m tests.acceptance load DIRECTORY --url URL --url URL
    python -m tests.acceptance check DIRECTORY --ledger-directory LEDGERS

`local` starts a cluster, injects faults under load and checks the record. For other deployments,
configure `SETTINGS`, run `load`, list the faults in DIRECTORY/faults.jsonl, and run `check`:

    {"kind": "partition", "started_at": 1.0, "ended_at": 9.0, "engine_hosts": ["engine-0"]}
"""

import argparse
import asyncio
import sys
from pathlib import Path

from tests.acceptance.load import run_load
from tests.acceptance.local import Cluster, inject_faults, resize_repeatedly
from tests.acceptance.patching import SMALL_LOG_PATCHES, use_patched_source
from tests.acceptance.recorder import AUTH_SETTINGS
from tests.acceptance.verdict import check_run

SETTINGS = "[policy]\nidle_timeout_s = 20\npromotion_threshold_s = 40\n" + AUTH_SETTINGS
TOPOLOGY = "--engines 16 --shards 2 --gateways 2 --schedulers 2 --engine-hosts 4 --time-scale 5"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("command", choices=("local", "load", "check"))
    parser.add_argument("directory", type=Path)
    parser.add_argument("--url", action="append")
    parser.add_argument("--store", default="sqlite")
    parser.add_argument("--cells", default="1")
    parser.add_argument("--duration-s", type=float, default=240)
    parser.add_argument("--workers", type=int, default=200)
    parser.add_argument("--burst-size", type=int, default=1200)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--resize", action="store_true")
    parser.add_argument("--upgrade-from", help="a `src` that runs until every process is killed")
    parser.add_argument("--no-faults", action="store_true")
    parser.add_argument("--small-log", action="store_true", help="truncate the log after seconds")
    parser.add_argument("--retention-s", type=float)
    parser.add_argument("--ledger-directory", type=Path)
    parser.add_argument("--clock-skew-s", type=float, default=0.0)
    parser.add_argument("--clock-jump-s", type=float, default=0.0)
    return parser.parse_args()


async def generate_load(arguments: argparse.Namespace, urls: list[str]) -> None:
    sizes = (arguments.duration_s, arguments.workers, arguments.burst_size)
    await run_load(urls, arguments.directory, *sizes, arguments.seed)


async def run_with_faults(arguments: argparse.Namespace, cluster: Cluster) -> None:
    duration_s = 0 if arguments.no_faults else arguments.duration_s
    await asyncio.gather(
        generate_load(arguments, cluster.list_gateway_urls()),
        inject_faults(cluster, arguments.directory / "faults.jsonl", duration_s, arguments.seed),
        resize_repeatedly(cluster, arguments.duration_s if arguments.resize else 0),
    )


def main() -> int:
    arguments = parse_arguments()
    directory = arguments.directory
    directory.mkdir(parents=True, exist_ok=arguments.command != "local")
    if arguments.command == "load":
        asyncio.run(generate_load(arguments, arguments.url))
        return 0
    exceptions = []
    if arguments.command == "local":
        options = [*TOPOLOGY.split(), "--store", arguments.store, "--cells", arguments.cells]
        if arguments.retention_s:
            options += ["--retention-s", str(arguments.retention_s)]
        if arguments.small_log:
            use_patched_source(directory, SMALL_LOG_PATCHES)
        cluster = Cluster(directory, SETTINGS, *options)
        cluster.next_source_directory = arguments.upgrade_from
        with cluster:
            asyncio.run(run_with_faults(arguments, cluster))
        exceptions = cluster.list_logged_exceptions()
        print("logged exceptions:", exceptions)
    ledger_directory = arguments.ledger_directory or directory / "data" / "ledger"
    clock = (arguments.clock_skew_s, arguments.clock_jump_s)
    is_upgrade = arguments.upgrade_from is not None
    is_correct = check_run(directory, ledger_directory, arguments.retention_s, *clock, is_upgrade)
    return 0 if is_correct and not exceptions else 1


if __name__ == "__main__":
    sys.exit(main())
