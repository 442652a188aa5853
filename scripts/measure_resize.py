"""Measure the longest stall of a program while `plas resize` changes a loaded local cluster.

Probe programs make one-token calls in a loop, without retries, beside a steady `swing` load.
"""

import argparse
import asyncio
import itertools
import subprocess
import tempfile
import time
from pathlib import Path

import aiohttp

from plas.deploy.local import LocalCluster
from plas.runtime.children import PLAS_COMMAND

PROBE_COUNT = 40
PROBE_INTERVAL_S = 0.5
RESIZES = ("--shards 2", "--cells 2 --engines 32", "--cells 1 --shards 1 --engines 16")


async def run_probe(session: aiohttp.ClientSession, index: int, samples: list) -> None:
    body = {"messages": [{"role": "user", "content": "probe"}], "max_tokens": 1}
    for call_index in itertools.count():
        started_at = time.monotonic()
        path = f"/v1/programs/probe-{index}/calls/c{call_index}?wait_s=120"
        async with session.put(path, json=body) as response:
            is_completed = (await response.json()).get("sequence") == call_index + 1
        samples.append((time.monotonic() - started_at, is_completed))
        await asyncio.sleep(PROBE_INTERVAL_S)


async def measure_resizes(cluster: LocalCluster, warm_up_s: float) -> None:
    samples: list[tuple[float, bool]] = []
    async with aiohttp.ClientSession(cluster.url) as session:
        probes = asyncio.gather(*(run_probe(session, i, samples) for i in range(PROBE_COUNT)))
        for options in (None, *RESIZES):
            started_at = time.monotonic()
            if options is not None:
                command = [*PLAS_COMMAND, "resize", f"--data-dir={cluster.data_dir}"]
                await asyncio.to_thread(subprocess.check_call, command + options.split())
            duration_s = time.monotonic() - started_at
            await asyncio.wait([probes], timeout=10 if options else warm_up_s)
            if probes.done():
                probes.result()
            print(
                f"{options or 'no resize'}: {duration_s:.0f} s, {len(samples)} probe calls, "
                f"{sum(not ok for _, ok in samples)} failed, longest {max(samples)[0]:.2f} s",
                flush=True,
            )
            samples.clear()
        probes.cancel()
        await asyncio.gather(probes, return_exceptions=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--load", default="0.5")
    parser.add_argument("--seed", default="0")
    parser.add_argument("--duration-s", default="420", help="of the load's arrivals")
    parser.add_argument("--warm-up-s", type=float, default=90)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory, "cluster"), "--engines", 16, "--ledger") as cluster,
    ):
        workload, history = Path(directory, "workload.jsonl"), Path(directory, "history.jsonl")
        generate = [*PLAS_COMMAND, "workload", "generate", "swing", "--steady", f"-o{workload}"]
        generate += ["--load", arguments.load, "--seed", arguments.seed]
        subprocess.check_call([*generate, "--duration-s", arguments.duration_s])
        replay = [*PLAS_COMMAND, "replay", workload, "--url", cluster.url, "--history", history]
        with subprocess.Popen([*replay, "--score-from-s=0", "--stop-s", arguments.duration_s]):
            asyncio.run(measure_resizes(cluster, arguments.warm_up_s))
        check = [*PLAS_COMMAND, "check", history, "--url", cluster.url]
        subprocess.check_call([*check, "--ledger", cluster.data_dir / "ledger"])


if __name__ == "__main__":
    main()
