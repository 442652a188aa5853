"""Runs `review.large_programs`, and also measures the other tenant's delay from a second process.

    python -m journal.experiments.finish_burst DIRECTORY PROGRAM_COUNT IDLE_TIMEOUT_S

That script's own figure includes the CPU time of its HTTP client. With a short idle timeout, each
program must be read from the store to be finished.
"""

import asyncio
import itertools
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import httpx

from journal.experiments.large_programs import TOPOLOGY, measure_delays
from tests.acceptance.expectations import BODY
from tests.acceptance.local import Cluster


def measure_longest_call_s(url: str, stop_path: Path) -> float:
    longest_s = 0.0
    with httpx.Client(base_url=url, timeout=100, headers={"X-Tenant-Id": "other"}) as client:
        for number in itertools.takewhile(lambda _: not stop_path.exists(), itertools.count()):
            response = client.put(f"/v1/programs/{number}/calls/c?wait_s=30", json=BODY)
            assert response.status_code == 200
            longest_s = max(longest_s, response.elapsed.total_seconds())
            time.sleep(0.1)
    return longest_s


async def run_load(url: str, program_count: int) -> None:
    limits = httpx.Limits(max_connections=None)
    async with httpx.AsyncClient(base_url=url, timeout=100, limits=limits) as client:
        await measure_delays(client, program_count)


def main() -> None:
    directory, settings = Path(sys.argv[1]), f"policy.idle_timeout_s = {sys.argv[3]}"
    directory.mkdir(parents=True)
    with Cluster(directory, settings, *TOPOLOGY.split()) as cluster, ProcessPoolExecutor(1) as pool:
        probe = pool.submit(measure_longest_call_s, cluster.url, directory / "stop")
        try:
            asyncio.run(run_load(cluster.url, int(sys.argv[2])))
        finally:
            (directory / "stop").touch()
        print(f"longest call of the second process: {probe.result():.2f} s")


if __name__ == "__main__":
    main()
