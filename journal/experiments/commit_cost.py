"""Measure the CPU time of PostgreSQL's backends per commit. See journal/call-rate-limit.md.

python -m journal.experiments.commit_cost DIR CALLS_PER_COMMIT
"""

import asyncio
import os
import shutil
import sys
from pathlib import Path

import psutil

from journal.experiments.store_load import wait_for_members
from plas.store.interface import Batch
from plas.store.postgres.replicated import ReplicatedStore
from tests.store.servers import LAYOUT, StoreServers
from tests.store.writer import retry_until_available

WARMUP_COUNT, COMMIT_COUNT, INTERVAL_S = 50, 1000, 0.005


def measure_backends_us():
    processes = psutil.Process().children(recursive=True)
    pids = [item.pid for item in processes if "plas plas" in " ".join(item.cmdline())]
    return sum(int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) for pid in pids) / 1000


async def commit_batches(config, call_count):
    store = ReplicatedStore(config, 0)
    await retry_until_available(lambda: store.open(LAYOUT))
    await retry_until_available(lambda: store.acquire_shard(0, 0, 1))
    for number in range(1, WARMUP_COUNT + COMMIT_COUNT + 1):
        if number == WARMUP_COUNT + 1:
            initial_us = measure_backends_us()
        batch = Batch(0, 1, number, record=os.urandom(800 * call_count), recovery_version=0)
        batch.prompts = os.urandom(2850 * call_count)
        batch.results = [(number << 24 | index, os.urandom(800)) for index in range(call_count)]
        await store.commit([batch])
        await asyncio.sleep(INTERVAL_S)
    print(f"{(measure_backends_us() - initial_us) / COMMIT_COUNT:.0f} us per commit")
    await store.close()


if __name__ == "__main__":
    (directory := Path(sys.argv[1])).mkdir()
    try:
        with StoreServers(directory, True) as servers:
            asyncio.run(wait_for_members(servers.config))
            asyncio.run(commit_batches(servers.config, int(sys.argv[2])))
    finally:
        shutil.rmtree(directory)
