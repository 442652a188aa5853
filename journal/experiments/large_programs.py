"""Measures how long one tenant's large programs delay another tenant's calls.

    python -m journal.experiments.large_programs DIRECTORY PROGRAM_COUNT

Each program gets calls of 20,000 messages until one is refused. Then all are finished at once.
"""

import asyncio
import itertools
import json
import sys
import time
from pathlib import Path

import httpx

from tests.acceptance.expectations import BODY
from tests.acceptance.local import Cluster

LARGE_BODY = json.dumps({**BODY, "messages": [{"role": "user", "content": "a"}] * 20_000})
MAX_CALL_COUNT = 5000
TOPOLOGY = "--engines 8 --time-scale 4 --gateways 3"


async def measure_delays(client: httpx.AsyncClient, program_count: int) -> None:
    async def fill_programs(numbers: range) -> None:
        for number in numbers:
            for index in range(MAX_CALL_COUNT):
                path = f"/v1/programs/large-{number}/calls/c{index}?wait_s=30"
                if (await client.put(path, content=LARGE_BODY)).status_code != 200:
                    break

    async def report_delay(phase: str, work: asyncio.Future) -> None:
        longest_s, statuses = 0.0, set()
        for number in itertools.takewhile(lambda _: not work.done(), itertools.count()):
            path, started_at = f"/v1/programs/{phase}-{number}/calls/c?wait_s=30", time.monotonic()
            statuses.add((await client.put(path, json=BODY, headers=headers)).status_code)
            longest_s = max(longest_s, time.monotonic() - started_at)
            await asyncio.sleep(0.2)
        await work
        print(f"{phase}: the other tenant got {statuses} within {longest_s:.1f} s")

    headers, numbers = {"X-Tenant-Id": "other"}, range(program_count)
    await report_delay("fill", asyncio.gather(*(fill_programs(numbers[i::3]) for i in range(3))))
    finishes = (client.post(f"/v1/programs/large-{number}/finish") for number in numbers)
    await report_delay("finish", asyncio.gather(*finishes))
    await report_delay("afterwards", asyncio.gather(asyncio.sleep(5)))


async def main() -> None:
    directory = Path(sys.argv[1])
    directory.mkdir(parents=True)
    limits = httpx.Limits(max_connections=None)
    with Cluster(directory, "", *TOPOLOGY.split()) as cluster:
        async with httpx.AsyncClient(base_url=cluster.url, timeout=100, limits=limits) as client:
            await measure_delays(client, int(sys.argv[2]))


if __name__ == "__main__":
    asyncio.run(main())
