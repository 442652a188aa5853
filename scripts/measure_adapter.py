"""Measures the adapter's CPU time per call, and the delay that plas adds to a first token.

Start the servers first, for example with `plas peers engines`. Each --source is the `src` directory
of a checkout, and the checkouts are measured alternately.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import httpx
import numpy as np
import psutil

PLAS = [sys.executable, "-m", "plas"]


@contextmanager
def run_cluster(source: Path, options: list[str]) -> Iterator[tuple[str, psutil.Process]]:
    """Yield the URL and the engine host of a `plas up` with `options`."""
    with tempfile.TemporaryDirectory() as directory:
        command = [*PLAS, "up", f"--data-dir={directory}", "--port=0", *options]
        environment = os.environ | {"PYTHONPATH": str(source)}
        with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as child:
            try:
                assert child.stdout is not None
                url = next(line for line in child.stdout if line.startswith("ready")).split()[1]
                processes = json.loads(Path(directory, "cluster.json").read_text())["processes"]
                (host,) = (item for item in processes if item["role"] == "engine")
                yield url, psutil.Process(host["pid"])
            finally:
                child.terminate()


def measure_first_token_s(client: httpx.Client, url: str, prompt_bytes: int) -> float:
    messages = [
        {"role": "system", "content": "word " * (prompt_bytes // 5)},
        {"role": "user", "content": str(time.time())},
    ]
    body = {"messages": messages, "max_tokens": 12, "stream": True}
    started_at = time.perf_counter()
    with client.stream("POST", f"{url}/v1/chat/completions", json=body) as response:
        durations_s = [
            time.perf_counter() - started_at
            for line in response.raise_for_status().iter_lines()
            if line.startswith("data: {")
            and any(choice["delta"].get("content") for choice in json.loads(line[6:])["choices"])
        ]
    return durations_s[0]


def print_first_token_delay(url: str, server_url: str, request_count: int) -> None:
    with httpx.Client(timeout=60, trust_env=False) as client:
        for prompt_bytes in (100, 200_000):
            durations_s = [
                [measure_first_token_s(client, item, prompt_bytes) for item in (server_url, url)]
                for _ in range(request_count + 1)
            ][1:]  # The first request fills the cache.
            p50, p99 = 1000 * np.percentile(durations_s, (50, 99), axis=0)
            print(
                f"  first token of a {prompt_bytes}-byte prompt in ms, direct / through plas: "
                f"p50 {p50[0]:.1f} / {p50[1]:.1f}, p99 {p99[0]:.1f} / {p99[1]:.1f}"
            )


def print_cpu_time(url: str, host: psutil.Process, workload: Path, options: list[str]) -> None:
    started_cpu_s = sum(host.cpu_times()[:2])
    with tempfile.NamedTemporaryFile() as report:
        command = [*PLAS, "replay", str(workload), f"--url={url}", f"--report={report.name}"]
        subprocess.run([*command, "--api=chat", *options], check=True, capture_output=True)
        call_count = json.loads(Path(report.name).read_text())["completed_call_count"]
    cpu_ms = 1000 * (sum(host.cpu_times()[:2]) - started_cpu_s) / call_count
    print(f"  {cpu_ms:.2f} ms of CPU in each of {call_count} calls")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `plas up`.")
    parser.add_argument("server_urls", nargs="+", metavar="URL")
    parser.add_argument("--source", type=Path, action="append")
    parser.add_argument("--workload", type=Path, help="measure CPU time in place of first tokens")
    parser.add_argument("--stream", action="store_true", help="replay with streaming clients")
    parser.add_argument("--stop-s", type=float, default=40)
    parser.add_argument("--requests", type=int, default=200)
    parser.add_argument("--repeats", type=int, default=3)
    arguments, options = parser.parse_known_args()
    options += [f"--server-url={url}" for url in arguments.server_urls]
    replay_options = [f"--stop-s={arguments.stop_s}", *["--stream"] * arguments.stream]
    for source in (arguments.source or [Path(__file__).parents[1] / "src"]) * arguments.repeats:
        print(source, flush=True)
        with run_cluster(source, options) as (url, host):
            if arguments.workload:
                print_cpu_time(url, host, arguments.workload, replay_options)
            else:
                print_first_token_delay(url, arguments.server_urls[0], arguments.requests)


if __name__ == "__main__":
    main()
