"""Measure throughput, added latency, CPU per call and memory under a fixed load.

Programs with the sizes and skew of `swing` run on accelerated engines at a fixed call rate, and
every answer is checked. Added latency is the client's latency less the call's time on its engine
and in the policy's queue. To find the ceiling, offer more than the cluster can carry.
"""

import argparse
import math
import os
import tempfile
from pathlib import Path
from typing import Literal

import msgspec

from plas.bench.files import write_json_output
from plas.bench.live.chat import STOCK_ID_HEADERS
from plas.bench.live.target import Target, probe_target
from plas.bench.live.throughput import Load, ThroughputResult, format_throughput, run_throughput
from plas.cli.options import (
    parse_non_negative_int,
    parse_output_path,
    parse_positive_float,
    parse_positive_int,
    parse_url,
)
from plas.deploy.local import LocalCluster
from plas.runtime.config import ConfigError

LIVE_PROGRAMS_PER_ENGINE = 100
DEFAULT_CALL_INTERVAL_S = 2
TIME_SCALE = 40
"""Leaves the engines idle capacity at the default of 50 calls/s each."""

APIS: tuple[Literal["native", "chat"], ...] = ("native", "chat")

# Options that go to `plas up` unchanged.
UP_OPTIONS = {"--gateways": 2, "--schedulers": 2, "--engine-hosts": 2}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    for option, parse, default, description in (
        ("--rate", parse_positive_float, 4000, "offered calls per second"),
        ("--programs", parse_positive_int, None, "live programs (default: twice --rate)"),
        ("--engines", parse_positive_int, None, "engines (default: one per 100 programs)"),
        ("--duration-s", parse_positive_float, 25, "length of the measurement"),
        ("--warmup-s", parse_positive_float, 10, "time before the measurement"),
        ("--time-scale", parse_positive_float, TIME_SCALE, "acceleration of the engines"),
        ("--workers", parse_positive_int, 2, "client processes"),
        *((option, parse_positive_int, count, "processes") for option, count in UP_OPTIONS.items()),
        ("--shards", parse_positive_int, None, "shards (default: one per scheduler)"),
        ("--retention-s", parse_positive_float, None, "as for `plas up` (default: unlimited)"),
        ("--seed", parse_non_negative_int, 1, "seed of the programs"),
    ):
        suffix = "" if default is None else " (default: %(default)s)"
        parser.add_argument(
            option, type=parse, default=default, metavar="N", help=description + suffix
        )
    parser.add_argument(
        "--store", default="sqlite", metavar="sqlite|postgres|URL", help="default: %(default)s"
    )
    parser.add_argument("--config", type=Path, metavar="FILE", help="as for `plas up`")
    parser.add_argument(
        "--url",
        type=parse_url,
        action="append",
        help="send the load to this gateway of a running fleet of simulated engines, instead of "
        "starting a local cluster; repeat it to spread the workers over gateways. "
        "The API key is $PLAS_API_KEY",
    )
    parser.add_argument(
        "--api",
        choices=(*APIS, "both"),
        default="native",
        help="`both` measures one API after the other (default: %(default)s)",
    )
    parser.add_argument("--stream", action="store_true", help="stream the chat completions")
    parser.add_argument(
        "--no-finish",
        action="store_true",
        help="send chat completions as a stock client does: with X-Session-Id, but with no "
        "program ID or call ID, and without finishing programs",
    )
    parser.add_argument(
        "--data-dir",
        type=Path,
        metavar="DIR",
        help="keep the cluster's data and logs in a new directory (default: a temporary one)",
    )
    parser.add_argument(
        "--report", type=parse_output_path, metavar="FILE", help="write the figures as JSON"
    )


def run(arguments: argparse.Namespace) -> int:
    if arguments.api == "native" and (arguments.stream or arguments.no_finish):
        option = "--stream" if arguments.stream else "--no-finish"
        raise ConfigError(f"{option} requires --api chat or --api both")
    if arguments.data_dir and arguments.data_dir.exists():
        raise ConfigError(f"--data-dir {arguments.data_dir} exists; the benchmark needs a new one")
    program_count = arguments.programs or math.ceil(arguments.rate * DEFAULT_CALL_INTERVAL_S)
    load = Load(
        arguments.rate,
        program_count,
        arguments.warmup_s,
        arguments.duration_s,
        min(arguments.workers, program_count),
        arguments.seed,
    )
    results = {}
    for api in APIS if arguments.api == "both" else (arguments.api,):
        result = results[api] = _measure_api(arguments, api, load)
        heading = f"API: {api}\n" if arguments.api == "both" else ""
        print(heading + format_throughput(result), flush=True)
    if arguments.report:
        write_json_output(arguments.report, results.get(arguments.api, results))
    return 0


def _measure_api(
    arguments: argparse.Namespace, api: Literal["native", "chat"], load: Load
) -> ThroughputResult:
    target = Target([], api, is_streaming=arguments.stream and api == "chat")
    if arguments.no_finish and api == "chat":
        target = msgspec.structs.replace(
            target, finishes_programs=False, id_headers=STOCK_ID_HEADERS
        )
    if not arguments.url:
        return _measure_local_cluster(arguments, target, load)
    api_key = os.environ.get("PLAS_API_KEY")
    target = msgspec.structs.replace(target, urls=arguments.url, api_key=api_key)
    return run_throughput(None, probe_target(target), load)


def _measure_local_cluster(
    arguments: argparse.Namespace, target: Target, load: Load
) -> ThroughputResult:
    shard_count = arguments.shards or arguments.schedulers
    engine_count = max(
        load.program_count // LIVE_PROGRAMS_PER_ENGINE, shard_count, arguments.engine_hosts
    )
    up_options = {
        "--engines": arguments.engines or engine_count,
        "--engine-preset": "large-cache",
        "--time-scale": arguments.time_scale,
        "--store": arguments.store,
        "--shards": shard_count,
        "--config": arguments.config,
        "--retention-s": arguments.retention_s,
        **{option: getattr(arguments, option[2:].replace("-", "_")) for option in UP_OPTIONS},
    }
    data_dir = arguments.data_dir
    if data_dir and arguments.api == "both":
        data_dir /= target.api
    with tempfile.TemporaryDirectory(prefix="plas-bench-") as temporary_dir:
        up_arguments = [f"{option}={value}" for option, value in up_options.items() if value]
        with LocalCluster(data_dir or temporary_dir, *up_arguments) as cluster:
            urls = [f"http://{entry['address']}" for entry in cluster.read_processes("gateway")]
            target = probe_target(msgspec.structs.replace(target, urls=urls))
            return run_throughput(cluster, target, load)
