"""Run `plas bench` on copies of the source that each differ in one detail of the commit path.

python journal/experiments/commit_path.py [--jobs N] [--variants A,B] [OPTIONS OF plas bench]
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

SOURCE = Path(__file__).parents[2] / "src"
BENCH_OPTIONS = (
    "--rate=2000 --schedulers=1 --gateways=1 --engine-hosts=1 --workers=1 --programs=4000 "
    "--warmup-s=6 --duration-s=10"
)
DRIVER, PIPELINE = "scheduler/server/driver.py", "scheduler/server/pipeline.py"
INTERVAL = "BUSY_COMMIT_INTERVAL_S = 0.003"
SLEEP = "                await asyncio.sleep(deadline - time.monotonic())\n"
BLOCKING_SLEEP = """\
                if self._pipeline._commits:
                    tasks = [self._pipeline._commits[-1][1]]
                    await asyncio.wait(tasks, timeout=max(0, deadline - time.monotonic()))
                time.sleep(max(0, deadline - time.monotonic()))
                await asyncio.sleep(0)
                await asyncio.sleep(0)
"""
VARIANTS = {
    "shipped": (PIPELINE, INTERVAL, INTERVAL),
    "interval-6ms": (PIPELINE, INTERVAL, "BUSY_COMMIT_INTERVAL_S = 0.006"),
    "interval-2ms": (PIPELINE, INTERVAL, "BUSY_COMMIT_INTERVAL_S = 0.002"),
    "interval-2.5ms": (PIPELINE, INTERVAL, "BUSY_COMMIT_INTERVAL_S = 0.0025"),
    "fixed-interval": (PIPELINE, " * (2 + len(self._commits)) / 3", ""),
    "no-lookups": (PIPELINE, "MAX_LOOKUPS_IN_FLIGHT = 4", "MAX_LOOKUPS_IN_FLIGHT = 0"),
    "no-early-flush": (DRIVER, ".pop().flush()", ".pop()"),
    "no-yield": (DRIVER, 2 * "                await asyncio.sleep(0)\n", ""),
    "blocking-sleep": (DRIVER, SLEEP, BLOCKING_SLEEP),
    "no-compression": ("client/compression.py", "BYTES = 256", "BYTES = 1 << 30"),
    "rare-snapshots": (
        "scheduler/log/compaction.py",
        "bytes: int = 1 << 20",
        "bytes: int = 1 << 24",
    ),
    "host-flush-1ms": (
        "engine/host/server.py",
        "FLUSH_INTERVAL_S = 0.002",
        "FLUSH_INTERVAL_S = 0.001",
    ),
    "huge-pages": ("launcher/supervisor.py", "spec.role in HUGE_PAGE_ROLES", "True"),
}


def measure_variant(bench_options, name):
    with tempfile.TemporaryDirectory() as directory:
        source, report_path = Path(directory, "src"), Path(directory, "report.json")
        shutil.copytree(SOURCE, source)
        file_name, old_text, new_text = VARIANTS[name]
        path = source / "plas" / file_name
        assert path.read_text().count(old_text) == 1, name
        path.write_text(path.read_text().replace(old_text, new_text))
        command = [sys.executable, "-m", "plas", "bench", *BENCH_OPTIONS.split(), *bench_options]
        environment = os.environ | {"PYTHONPATH": str(source)}
        command.append(f"--report={report_path}")
        subprocess.run(command, env=environment, check=True, stdout=subprocess.DEVNULL)
        report = json.loads(report_path.read_text())
    cpu = " ".join(f"{role[:3]} {r['cpu_us_per_call']:.0f}" for role, r in report["roles"].items())
    latency_ms = report["added_latency_ms"]
    return f"{name}: p50 {latency_ms['p50']:.1f} p99 {latency_ms['p99']:.1f}, us/call {cpu}"


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--variants", default=",".join(VARIANTS))
    arguments, bench_options = parser.parse_known_args()
    names = arguments.variants.split(",")
    random.shuffle(names)
    with ThreadPoolExecutor(arguments.jobs) as pool:
        print("\n".join(sorted(pool.map(partial(measure_variant, bench_options), names))))


if __name__ == "__main__":
    main()
