"""What the live runs of `swing` share: their options, their workload and their summary."""

import argparse
import contextlib
import json
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import httpx
import psutil
from prometheus_client.parser import text_string_to_metric_families

from plas.runtime.children import PLAS_COMMAND

START_DELAY_S = 15.0
"""Wall seconds in which the replay reads the workload and starts its workers."""
STOP_PERIODS = 2.75
"""Programs arrive for one warm-up period and one scored period, and the run stops after this."""
CPU_SAMPLE_INTERVAL_S = 5.0


def parse_arguments(parser: argparse.ArgumentParser, load: float, engine_count: int) -> "LiveRun":
    add = parser.add_argument
    add("directory", type=Path, help="a new directory for the workload, logs and reports")
    add("--seed", type=int, required=True)
    add("--load", type=float, default=load, help="default: %(default)s")
    add("--engines", type=int, default=engine_count, help="default: %(default)s")
    add("--period-s", type=float, default=2400.0, help="default: %(default)s")
    add("--time-scale", type=float, default=6.0, help="default: %(default)s")
    return LiveRun(parser.parse_args())


def build_command(*arguments: object) -> list[str]:
    return [*PLAS_COMMAND, *map(str, arguments)]


class LiveRun:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.directory: Path = arguments.directory
        self.directory.mkdir(parents=True)
        self._workload_path = self.directory / "swing.jsonl"
        self._start_at = 0.0
        self._cpu_percents = [0.0]
        command = build_command(
            *("workload", "generate", "swing", "--periods=2", f"--seed={arguments.seed}"),
            *(f"--engines={arguments.engines}", f"--load={arguments.load}"),
            *(f"--period-s={arguments.period_s}", f"--output={self._workload_path}"),
        )
        subprocess.run(command, check=True)

    @contextlib.contextmanager
    def start_replay(self, name: str, *options: object) -> Iterator["subprocess.Popen[bytes]"]:
        """Yield the replay's process, which writes `NAME.json` and `NAME.log`."""
        period_s = self.arguments.period_s
        self._start_at = self._start_at or time.time() + START_DELAY_S
        command = build_command(
            *("replay", self._workload_path, f"--start-at={self._start_at}", *options),
            *(f"--score-from-s={period_s}", f"--score-until-s={2 * period_s}"),
            *(f"--stop-s={STOP_PERIODS * period_s}", f"--time-scale={self.arguments.time_scale}"),
            f"--report={self.directory / name}.json",
        )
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

    def print_summary(self, name: str, gateway_url: str | None) -> None:
        """`gateway_url` is None for another router, which reports no waits."""
        report = json.loads((self.directory / f"{name}.json").read_text())
        short = report["short_slowdown"]
        figures = [
            f"short p99 {short['p99'] or float('inf'):.2f}, p50 {short['p50'] or float('inf'):.2f}",
            f"{report['refused_share']:.2%} of {report['program_count']} programs rejected",
            f"{report['unfinished_count']} unfinished",
            f"{report['error_count']} failed",
        ]
        if gateway_url is not None:
            figures.append(f"longest wait {report['max_wait_s']:.0f} s")
            figures.append(f"{count_unavailable(gateway_url)} shard_at_capacity or other 503")
        figures.append(f"client lag {report['max_lag_s']:.2f} wall s")
        figures.append(f"peak CPU {max(self._cpu_percents):.0f}%")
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
