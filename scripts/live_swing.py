"""What the live runs of a swing share: their options, their workload and their summary."""

import argparse
import contextlib
import json
import math
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import httpx
import psutil
from prometheus_client.parser import text_string_to_metric_families

from plas.bench.live.resources import measure_steal_s
from plas.bench.report import (
    GOODPUT_MAX_SLOWDOWN,
    SHORT_PROGRAM_MAX_CALLS,
    compute_percentiles,
)
from plas.bench.workload import read_workload
from plas.runtime.children import PLAS_COMMAND

START_DELAY_S = 15.0
"""Wall seconds in which the replay reads the workload and starts its workers."""
CPU_SAMPLE_INTERVAL_S = 5.0
ALONE_FLOOR_S = 2.0


def add_arguments(parser: argparse.ArgumentParser, load: float, engine_count: int) -> None:
    add = parser.add_argument
    add("directory", type=Path, help="a new directory for the workload, logs and reports")
    add("--seed", type=int, required=True)
    add("--load", type=float, default=load, help="default: %(default)s")
    add("--engines", type=int, default=engine_count, help="default: %(default)s")
    add("--period-s", type=float, default=2400.0, help="default: %(default)s")
    add("--time-scale", type=float, default=6.0, help="default: %(default)s")
    add(
        "--window",
        type=float,
        nargs=3,
        default=(1.0, 2.0, 2.75),
        metavar=("FROM", "UNTIL", "STOP"),
        help="the scored arrivals and the end of the run, in periods (default: %(default)s)",
    )


def build_command(*arguments: object) -> list[str]:
    return [*PLAS_COMMAND, *map(str, arguments)]


class LiveRun:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.directory: Path = arguments.directory
        self.directory.mkdir(parents=True)
        self.workload_path = self.directory / "swing.jsonl"
        self._window_s = [periods * arguments.period_s for periods in arguments.window]
        self._start_at = 0.0
        self._cpu_percents = [0.0]
        self._initial_steal_s = measure_steal_s()

    def write_workload(self, *source: object) -> None:
        """`source` follows `plas workload`. The default is two periods of the scenario `swing`."""
        arguments = self.arguments
        source = source or ("generate", "swing", "--periods=2", f"--period-s={arguments.period_s}")
        command = build_command(
            *("workload", *source, f"--seed={arguments.seed}", f"--engines={arguments.engines}"),
            *(f"--load={arguments.load}", f"--output={self.workload_path}"),
        )
        subprocess.run(command, check=True)

    def build_run_command(self, verb: str, name: str, *options: object) -> list[str]:
        """Return a `replay` or `simulate` command that writes `NAME.json` and `NAME.jsonl`."""
        from_s, until_s, stop_s = self._window_s
        return build_command(
            *(verb, self.workload_path, *options, f"--stop-s={stop_s}"),
            *(f"--score-from-s={from_s}", f"--score-until-s={until_s}"),
            f"--report={self.directory / name}.json",
            f"--programs-out={self.directory / name}.jsonl",
        )

    @contextlib.contextmanager
    def start_replay(self, name: str, *options: object) -> Iterator["subprocess.Popen[bytes]"]:
        """Yield the replay's process, whose output goes to `NAME.log`."""
        self._start_at = self._start_at or time.time() + START_DELAY_S
        options += (f"--start-at={self._start_at}", f"--time-scale={self.arguments.time_scale}")
        command = self.build_run_command("replay", name, *options)
        # Linux shares the CPU among sessions first, and a starved client distorts the slowdowns.
        with (
            (self.directory / f"{name}.log").open("wb") as log,
            subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True) as process,
        ):
            try:
                yield process
            finally:
                process.terminate()

    def sleep_until(self, model_time_s: float) -> None:
        """Sleep until that time on the workload's clock, and sample the CPU use meanwhile."""
        wake_at = self._start_at + model_time_s / self.arguments.time_scale
        while wake_at - time.time() > CPU_SAMPLE_INTERVAL_S:
            self._sample_cpu()
        time.sleep(max(wake_at - time.time(), 0))

    def wait_for_replay(self, process: "subprocess.Popen[bytes]") -> int:
        while process.poll() is None:
            self._sample_cpu()
        return process.returncode

    def format_score(self, name: str) -> str:
        """Score the short programs that could reach a slowdown of 3 before the run stops.

        That selection depends only on the workload, and an unfinished one is then known to be slow.
        """
        from_s, until_s, stop_s = self._window_s
        short_ids = {
            program.program_id
            for program in read_workload(self.workload_path)
            if len(program.calls) <= SHORT_PROGRAM_MAX_CALLS
            and from_s <= program.arrival_s < until_s
        }
        durations_s = [
            ((row["finish_s"] or math.inf) - row["arrival_s"], row["alone_s"])
            for row in map(json.loads, (self.directory / f"{name}.jsonl").read_text().splitlines())
            if row["program_id"] in short_ids
            and row["arrival_s"] + GOODPUT_MAX_SLOWDOWN * row["alone_s"] <= stop_s
        ]
        if not durations_s:
            return "no short program fits --window"
        slowdowns = [completion_s / alone_s for completion_s, alone_s in durations_s]
        short = compute_percentiles(slowdowns)
        floored = compute_percentiles(
            [completion_s / max(alone_s, ALONE_FLOOR_S) for completion_s, alone_s in durations_s]
        )
        goodput = sum(slowdown <= GOODPUT_MAX_SLOWDOWN for slowdown in slowdowns) / short.count
        return (
            f"short p99 {short.p99:.2f} ({floored.p99:.2f} floored), p50 {short.p50:.2f}, "
            f"goodput {goodput:.1%} of {short.count} ({len(short_ids) - short.count} unscored)"
        )

    def print_summary(self, name: str, gateway_url: str | None, *other_figures: str) -> None:
        """`gateway_url` is None for another router, which reports no waits."""
        report = json.loads((self.directory / f"{name}.json").read_text())
        figures = [
            self.format_score(name),
            f"{report['refused_share']:.2%} of {report['program_count']} programs rejected",
            f"{report['unfinished_count']} unfinished",
            f"{report['error_count']} failed",
            f"{report['completed_call_count']} calls",
        ]
        if gateway_url is not None:
            figures.append(f"longest wait {report['max_wait_s']:.0f} s")
            figures.append(f"{count_unavailable(gateway_url)} shard_at_capacity or other 503")
        figures.append(f"client lag {report['max_lag_s']:.2f} wall s")
        steal_s = measure_steal_s() - self._initial_steal_s
        figures.append(f"peak CPU {max(self._cpu_percents):.0f}%, {steal_s:.0f} s stolen")
        figures += other_figures
        print(f"{name}, seed {self.arguments.seed}: {'; '.join(figures)}", flush=True)

    def _sample_cpu(self) -> None:
        self._cpu_percents.append(psutil.cpu_percent(CPU_SAMPLE_INTERVAL_S))


def count_unavailable(gateway_url: str) -> int:
    """Return how many calls and other API requests the gateway has answered with status 503."""
    text = httpx.get(f"{gateway_url}/metrics", trust_env=False, timeout=60).text
    return sum(
        int(sample.value)
        for family in text_string_to_metric_families(text)
        for sample in family.samples
        if sample.name == "plas_http_responses_total"
        and sample.labels["status"] == "503"
        and "/v1/" in sample.labels["route"]
    )
