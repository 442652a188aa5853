"""Measures the longest commit while all idle programs of a scheduler are evicted, on PostgreSQL.

    python -m journal.experiments.archive_backlog DIRECTORY [--shards 4] [--prompt-bytes 512]

Evictions run at the scheduler's limit per tick. The last commit reads one archived prompt per
shard, as the first call of a returning program on a real server does.
"""

import argparse
import asyncio
import itertools
import random
import time
from pathlib import Path

from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.scheduler.log.writer import MAX_EVICTED_BYTES, PROMPT_OVERHEAD_BYTES
from plas.store.interface import Batch, Layout, ReadPrompts, SchedulerRow, StoreUnavailableError
from plas.store.postgres.client import PostgresStore
from tests.store.postgres_server import PostgresServer
from tests.store.writer import retry_until_available

CALLS_PER_PROGRAM = 40


async def send_heartbeats(store: PostgresStore) -> None:
    while True:
        await store.send_heartbeat(SchedulerRow("scheduler", 1, "127.0.0.1:1", False))
        await asyncio.sleep(HEARTBEAT_INTERVAL_S)


async def measure_commits(store: PostgresStore, arguments: argparse.Namespace) -> None:
    shards, length = range(arguments.shards), arguments.prompt_bytes
    prompt_count = MAX_EVICTED_BYTES // (length + PROMPT_OVERHEAD_BYTES)
    prompts, numbers = random.randbytes(prompt_count * length), itertools.count(1)

    async def commit_batches(fields_by_shard: list[dict]) -> float:
        number, started_at = next(numbers), time.monotonic()
        batches = [
            Batch(shard, 1, number, min(number, 2), min(number, 2), **fields)
            for shard, fields in enumerate(fields_by_shard)
        ]
        outcomes = None
        while outcomes is None:
            try:
                outcomes = await store.commit(batches)
            except StoreUnavailableError as error:
                if not isinstance(error.__cause__, TimeoutError):
                    raise
                print(f"repeating commit {number}: {error}", flush=True)
        for outcome in outcomes:
            assert all(read.values == [b"old"] for read in outcome.reads)
        return time.monotonic() - started_at

    await retry_until_available(lambda: store.open(Layout(0, 1, len(shards))))
    for shard in shards:
        await store.acquire_shard(shard, 0, 1)
    heartbeats = asyncio.create_task(send_heartbeats(store))
    old_references = [[(f"old-{shard}", 1, 1, 0, 3)] for shard in shards]
    await commit_batches([{"prompts": b"old", "archived_prompts": r} for r in old_references])
    for _ in range(arguments.ticks):
        await commit_batches([{"prompts": prompts} for _ in shards])
    durations = []
    for number in range(2, arguments.ticks + 2):
        fields_by_shard = [{"archived_prompts": []} for _ in shards]
        for shard, index in itertools.product(shards, range(prompt_count)):
            program, call_index = divmod(index, CALLS_PER_PROGRAM)
            reference = (f"{program}-{number}-{shard}", call_index, number, index * length, length)
            fields_by_shard[shard]["archived_prompts"].append(reference)
        durations.append(await commit_batches(fields_by_shard))
        await asyncio.sleep(HEARTBEAT_INTERVAL_S - durations[-1])
    read_s = await commit_batches([{"reads": [ReadPrompts(r)]} for r in old_references])
    heartbeats.cancel()
    print(
        f"{arguments.ticks * prompt_count} prompts per shard; longest commit with evictions "
        f"{max(durations):.2f} s; commit with the read {read_s:.2f} s"
    )


async def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path)
    parser.add_argument("--shards", type=int, default=4)
    parser.add_argument("--prompt-bytes", type=int, default=512)
    parser.add_argument("--ticks", type=int, default=40)
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True)
    with PostgresServer(arguments.directory) as server:
        store = PostgresStore(server.url, 0)
        try:
            await measure_commits(store, arguments)
        finally:
            await store.close()


if __name__ == "__main__":
    asyncio.run(main())
