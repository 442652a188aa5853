"""Measure throughput, added latency, CPU per call and memory under a fixed load.

Programs with the sizes and skew of `swing` run on accelerated engines at a fixed call rate, and
every answer is checked. Added latency is the client's latency less the call's time on its engine
and in the policy's queue. To find the ceiling, offer more than the cluster can carry.

With --mock-servers, stock agents stream through the adapter of real servers. Added latency is then
the time to the first token, less the server's own, and `plas up` chooses the process counts.
"""

import argparse
import math
import os
import tempfile
from functools import partial
from pathlib import Path
from typing import Literal

import msgspec

from plas.bench.files import write_json_output
from plas.bench.live.chat import STOCK_ID_HEADERS
from plas.bench.live.target import Target, probe_target
from plas.bench.live.throughput import Load, ThroughputResult, format_throughput, run_throughput
from plas.bench.live.throughput_worker import ThroughputUpdate, run_throughput_job
from plas.bench.live.workers import WorkerMain
from plas.bench.streams.deployment import deploy_mock_servers
from plas.bench.streams.worker import StreamTraffic, run_stream_job
from plas.cli.options import (
    parse_non_negative_int,
    parse_output_path,
    parse_positive_float,
    parse_positive_int,
    parse_url,
)
from plas.deploy.local import LocalCluster
from plas.launcher.sizing import CALLS_PER_S_PER_SERVER
from plas.runtime.config import ConfigError

LIVE_PROGRAMS_PER_ENGINE = 100
TIME_SCALE = 40
"""Leaves the engines idle capacity at the default of 50 calls/s each."""

APIS: tuple[Literal["native", "chat"], ...] = ("native", "chat")

# Options that go to `plas up` unchanged.
UP_OPTIONS = ("--gateways", "--schedulers", "--engine-hosts")

SIMULATED_DEFAULTS: dict[str, object] = {
    "api": "native",
    "rate": 4000,
    "warmup_s": 10,
    "time_scale": TIME_SCALE,
    **dict.fromkeys(("workers", "gateways", "schedulers", "engine_hosts"), 2),
}
SIMULATED_CALL_INTERVAL_S = 2
SERVER_DEFAULTS: dict[str, object] = {
    "api": "chat",
    "rate": 300,
    "warmup_s": 30,
    "history_bytes": 122_000,
    "output_tokens": 300,
}
SERVER_CALL_INTERVAL_S = 13.3
SERVER_CALLS_PER_S_PER_WORKER = 100


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--mock-servers",
        action="store_true",
        help="stream whole histories through servers that send 40 chunks per second",
    )
    for option, parse, description in (
        ("--rate", parse_positive_float, "offered calls per second"),
        ("--programs", parse_positive_int, "live programs (default: by --rate)"),
        ("--engines", parse_positive_int, "engines or mock servers (default: by the load)"),
        ("--duration-s", parse_positive_float, "length of the measurement (default: 25)"),
        ("--warmup-s", parse_positive_float, "time before the measurement"),
        ("--time-scale", parse_positive_float, "acceleration of the engines"),
        ("--history-bytes", parse_positive_int, "mean size of a history"),
        ("--output-tokens", parse_positive_int, "mean length of a stream"),
        ("--workers", parse_positive_int, "client processes"),
        *((option, parse_positive_int, "processes") for option in UP_OPTIONS),
        ("--shards", parse_positive_int, "shards (default: one per scheduler)"),
        ("--retention-s", parse_positive_float, "as for `plas up` (default: unlimited)"),
        ("--seed", parse_non_negative_int, "seed of the programs (default: 1)"),
    ):
        suffix = _describe_defaults(option[2:].replace("-", "_"))
        parser.add_argument(option, type=parse, metavar="N", help=description + suffix)
    parser.set_defaults(duration_s=25, seed=1)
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
        choices=(*APIS, "both", "messages", "responses"),
        help="`both` measures the first two in turn, and the last two require --mock-servers"
        + _describe_defaults("api"),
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


def _describe_defaults(name: str) -> str:
    simulated, server = SIMULATED_DEFAULTS.get(name), SERVER_DEFAULTS.get(name)
    texts = filter(None, (simulated and str(simulated), server and f"{server} with --mock-servers"))
    return f" (default: {'; '.join(map(str, texts))})" if simulated or server else ""


def _resolve_options(arguments: argparse.Namespace) -> None:
    """Check the options against the kind of engines, and apply its defaults."""
    has_servers = arguments.mock_servers
    names = ("url", "time_scale") if has_servers else ("history_bytes", "output_tokens")
    options = [f"--{name.replace('_', '-')}" for name in names if getattr(arguments, name)]
    if arguments.api in (("native", "both") if has_servers else ("messages", "responses")):
        options.append(f"--api {arguments.api}")
    if options:
        raise ConfigError(
            f"{options[0]} {'excludes' if has_servers else 'requires'} --mock-servers"
        )
    for name, value in (SERVER_DEFAULTS if has_servers else SIMULATED_DEFAULTS).items():
        setattr(arguments, name, getattr(arguments, name) or value)
    interval_s = SERVER_CALL_INTERVAL_S if has_servers else SIMULATED_CALL_INTERVAL_S
    arguments.programs = arguments.programs or math.ceil(arguments.rate * interval_s)
    worker_count = math.ceil(arguments.rate / SERVER_CALLS_PER_S_PER_WORKER)
    arguments.workers = min(arguments.workers or worker_count, arguments.programs)


def run(arguments: argparse.Namespace) -> int:
    _resolve_options(arguments)
    if arguments.api == "native" and (arguments.stream or arguments.no_finish):
        option = "--stream" if arguments.stream else "--no-finish"
        raise ConfigError(f"{option} requires --api chat or --api both")
    if arguments.data_dir and arguments.data_dir.exists():
        raise ConfigError(f"--data-dir {arguments.data_dir} exists; the benchmark needs a new one")
    load = Load(
        arguments.rate,
        arguments.programs,
        arguments.warmup_s,
        arguments.duration_s,
        arguments.workers,
        arguments.seed,
    )
    results = {}
    for api in APIS if arguments.api == "both" else (arguments.api,):
        if arguments.mock_servers:
            result = results[api] = _measure_mock_servers(arguments, load)
        else:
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
    if arguments.url:
        api_key = os.environ.get("PLAS_API_KEY")
        target = msgspec.structs.replace(target, urls=arguments.url, api_key=api_key)
        return run_throughput(None, probe_target(target), load)
    shard_count = arguments.shards or arguments.schedulers
    engine_count = arguments.engines or max(
        load.program_count // LIVE_PROGRAMS_PER_ENGINE, shard_count, arguments.engine_hosts
    )
    up_arguments = [f"--engines={engine_count}", "--engine-preset=large-cache"]
    return _measure_local_cluster(arguments, up_arguments, target, load, run_throughput_job)


def _measure_mock_servers(arguments: argparse.Namespace, load: Load) -> ThroughputResult:
    traffic = StreamTraffic(arguments.api, arguments.history_bytes, arguments.output_tokens)
    server_count = arguments.engines or math.ceil(load.calls_per_s / CALLS_PER_S_PER_SERVER)
    with (
        tempfile.TemporaryDirectory(prefix="plas-bench-") as log_directory,
        deploy_mock_servers(server_count, Path(log_directory)) as urls,
    ):
        up_arguments = [f"--call-rate={load.calls_per_s}", *(f"--server-url={url}" for url in urls)]
        run_job = partial(run_stream_job, traffic)
        return _measure_local_cluster(arguments, up_arguments, Target([]), load, run_job)


def _measure_local_cluster(
    arguments: argparse.Namespace,
    up_arguments: list[str],
    target: Target,
    load: Load,
    run_job: WorkerMain[ThroughputUpdate],
) -> ThroughputResult:
    up_options = {
        "--time-scale": arguments.time_scale,
        "--store": arguments.store,
        "--shards": arguments.shards or arguments.schedulers,
        "--config": arguments.config,
        "--retention-s": arguments.retention_s,
        **{option: getattr(arguments, option[2:].replace("-", "_")) for option in UP_OPTIONS},
    }
    up_arguments += [f"{option}={value}" for option, value in up_options.items() if value]
    data_dir = arguments.data_dir
    if data_dir and arguments.api == "both":
        data_dir /= target.api
    with (
        tempfile.TemporaryDirectory(prefix="plas-bench-") as temporary_dir,
        LocalCluster(data_dir or temporary_dir, *up_arguments) as cluster,
    ):
        urls = [f"http://{entry['address']}" for entry in cluster.read_processes("gateway")]
        target = probe_target(msgspec.structs.replace(target, urls=urls))
        return run_throughput(cluster, target, load, run_job)
