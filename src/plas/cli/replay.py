"""Run a workload file against a live endpoint, check every answer and print the report.

The exit code is 1 if a program ended in an error or got a wrong answer. SIGINT ends the run early
and still writes the report and the history.
"""

import argparse
import itertools
import os
import sys
from pathlib import Path

import msgspec

from plas.bench.live.chat import PLAS_ID_HEADERS, STOCK_ID_HEADERS
from plas.bench.live.replay import ReplayResult, choose_id_suffix, run_replay
from plas.bench.live.replay_worker import ReplayJob
from plas.bench.live.target import Target, probe_target
from plas.bench.workload import read_workload, scan_workload
from plas.cli.options import (
    parse_output_path,
    parse_positive_float,
    parse_positive_int,
    parse_url,
)
from plas.cli.report_options import add_report_arguments, build_scoring_window, publish_report
from plas.runtime.config import ConfigError

MAX_EXPECTED_LAG_S = 1.0


def parse_partition(text: str) -> tuple[int, int]:
    index, _, count = text.partition("/")
    if not (index.isdecimal() and count.isdecimal() and int(index) < int(count)):
        raise argparse.ArgumentTypeError(f"expected INDEX/COUNT with INDEX < COUNT, got {text!r}")
    return int(index), int(count)


def add_api_arguments(parser: argparse.ArgumentParser) -> None:
    """Add the options that `build_target` reads."""
    parser.add_argument(
        "--api", choices=("native", "chat"), default="native", help="default: %(default)s"
    )
    parser.add_argument("--stream", action="store_true", help="stream the answers of --api chat")


def build_target(arguments: argparse.Namespace) -> Target:
    """Return a target with no URLs."""
    if arguments.stream and arguments.api != "chat":
        raise ConfigError("--stream requires --api chat")
    return Target([], arguments.api, arguments.stream)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    defaults = Target([])
    parser.add_argument("file", type=Path, metavar="FILE", help="the workload file")
    parser.add_argument(
        "--url",
        type=parse_url,
        action="append",
        required=True,
        help="base URL of a gateway, or for --api chat of any OpenAI-compatible router; "
        "repeat it to spread the workers over gateways and to fail over",
    )
    add_api_arguments(parser)
    parser.add_argument(
        "--no-finish",
        action="store_true",
        help="send only what a stock client sends: no program is finished, and a chat completion "
        "has X-Session-Id but no program ID or call ID",
    )
    parser.add_argument(
        "--no-session-id",
        action="store_true",
        help="with --api chat --no-finish, omit X-Session-Id too, as the OpenAI SDK does",
    )
    parser.add_argument(
        "--model",
        help="model name of the calls that have none (default: the first of the file's "
        "model_engine_counts, else none, or `simulated` with --api chat)",
    )
    parser.add_argument("--api-key", metavar="KEY", help="default: $PLAS_API_KEY")
    parser.add_argument(
        "--time-scale",
        type=parse_positive_float,
        metavar="X",
        help="run the workload X times faster (default: as the cluster runs, else 1)",
    )
    parser.add_argument(
        "--workers",
        type=parse_positive_int,
        default=1,
        metavar="N",
        help="worker processes; one sends about 8,000 native calls/s (default: %(default)s)",
    )
    parser.add_argument(
        "--partition",
        type=parse_partition,
        default=(0, 1),
        metavar="INDEX/COUNT",
        help="run every COUNT-th program from INDEX on, so that COUNT machines share the file",
    )
    parser.add_argument(
        "--start-at",
        type=parse_positive_float,
        metavar="UNIX_TIME",
        help="when the workload's clock starts, for several partitions (default: at once)",
    )
    parser.add_argument(
        "--id-suffix",
        metavar="TEXT",
        help="append TEXT to each program ID (default: a random suffix if the cluster already has "
        "the first program, else none)",
    )
    parser.add_argument(
        "--retry-timeout-s",
        type=parse_positive_float,
        default=defaults.retry_timeout_s,
        metavar="S",
        help="wall time for which a request is resubmitted in an outage (default: %(default)s)",
    )
    parser.add_argument(
        "--drop-refused", action="store_true", help="a rejected program leaves instead of retrying"
    )
    parser.add_argument(
        "--real-model",
        action="store_true",
        help="accept token counts that differ from the workload's, as a real model's do",
    )
    parser.add_argument(
        "--history", type=parse_output_path, metavar="FILE", help="write the input of `plas check`"
    )
    add_report_arguments(parser)


def _select_id_headers(arguments: argparse.Namespace) -> tuple[str, ...]:
    if arguments.api != "chat" or not arguments.no_finish:
        if arguments.no_session_id:
            raise ConfigError("--no-session-id requires --api chat and --no-finish")
        return PLAS_ID_HEADERS
    return () if arguments.no_session_id else STOCK_ID_HEADERS


def _resolve_time_scale(requested_scale: float | None, target: Target) -> float:
    if target.cluster is None:
        return requested_scale or 1.0
    if requested_scale not in (None, target.cluster.time_scale):
        print(
            f"warning: --time-scale is {requested_scale:g}, but the cluster runs at "
            f"{target.cluster.time_scale:g}, so slowdowns will be distorted",
            file=sys.stderr,
        )
    return requested_scale or target.cluster.time_scale


def _print_summary(result: ReplayResult) -> None:
    print(
        f"Checked {result.call_count:,} answers in {result.wall_s:,.1f} s of wall time; "
        f"{result.error_count:,} programs failed; "
        f"peak of {result.peak_live_program_count:,} live programs"
    )
    if result.max_lag_s > MAX_EXPECTED_LAG_S:
        print(
            f"warning: programs started up to {result.max_lag_s:.1f} s late; raise --workers",
            file=sys.stderr,
        )


def run(arguments: argparse.Namespace) -> int:
    if arguments.history and arguments.no_finish:
        raise ConfigError("--history records call IDs and final totals, which --no-finish omits")
    target = msgspec.structs.replace(
        build_target(arguments),
        urls=arguments.url,
        api_key=arguments.api_key or os.environ.get("PLAS_API_KEY"),
        retry_timeout_s=arguments.retry_timeout_s,
        finishes_programs=not arguments.no_finish,
        id_headers=_select_id_headers(arguments),
    )
    summary = scan_workload(arguments.file, arguments.model)
    scoring = build_scoring_window(arguments, summary.metadata.scoring)
    share_index, share_count = arguments.partition
    first_program = next(itertools.islice(read_workload(arguments.file), share_index, None), None)
    if first_program is None:
        raise ConfigError(f"partition {share_index} of {summary.program_count} programs is empty")
    target = probe_target(target, sorted(filter(None, summary.models)))
    id_suffix = arguments.id_suffix
    if id_suffix is None and (id_suffix := choose_id_suffix(target, first_program)):
        print(f"the cluster has run this file, so program IDs end in {id_suffix}", file=sys.stderr)
    job = ReplayJob(
        workload_path=arguments.file,
        target=target,
        time_scale=_resolve_time_scale(arguments.time_scale, target),
        share_index=share_index,
        share_count=share_count,
        worker_index=0,
        id_suffix=id_suffix,
        stop_s=scoring.stop_s,
        history_path=arguments.history,
        retries_rejections=not arguments.drop_refused,
        checks_token_counts=not arguments.real_model,
        metadata=summary.metadata,
        default_model=arguments.model,
    )
    call_count = summary.call_count // share_count
    result = run_replay(job, arguments.workers, call_count, arguments.start_at)
    details = {
        "workload": summary.metadata,
        "api": target.api,
        "time_scale": job.time_scale,
        "id_suffix": id_suffix,
        "wall_s": result.wall_s,
        "error_count": result.error_count,
        "peak_live_program_count": result.peak_live_program_count,
        "max_lag_s": result.max_lag_s,
    }
    publish_report(arguments, result.outcomes, scoring, details, summary.metadata.probe_tenant)
    _print_summary(result)
    return 128 + result.stop_signal if result.stop_signal else int(result.error_count > 0)
