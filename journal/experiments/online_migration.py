"""Repeats a migration under load, and counts what the concurrent operations of six shards get.

python -m journal.experiments.online_migration DIRECTORY
"""

import asyncio
import statistics
import sys
import time
from collections import Counter
from pathlib import Path

import asyncpg

from plas.store.interface import (
    SCHEMA_VERSION,
    Batch,
    CommitStatus,
    ProgramStatus,
    ReadProgram,
    ReadResults,
    SchedulerRow,
    StoreUnavailableError,
)
from plas.store.postgres.client import PostgresStore
from plas.store.postgres.migration import _build_transaction
from tests.store.postgres_server import PostgresServer
from tests.store.servers import LAYOUT
from tests.store.writer import retry_until_available

MIGRATION_COUNT = 100
counts = Counter()


async def write_shard(url, shard, stop):
    """Any `StorePermanentError` ends the experiment."""
    store, acquisition, acknowledged = PostgresStore(url, 0), None, []
    await retry_until_available(lambda: store.open(LAYOUT))
    while not stop.is_set() or acknowledged:
        try:
            membership = await store.send_heartbeat(SchedulerRow(f"s{shard}", shard + 1, "", False))
            if acquisition is None:
                epoch = membership.shards[shard].epoch
                acquisition = await store.acquire_shard(shard, epoch, shard + 1)
                continue
            number = acquisition.commit_number + 1
            batch = Batch(shard, acquisition.epoch, number, number, number, b"record")
            batch.results = [(number, b"%d" % number)]
            batch.programs = [(f"p{number % 50}", ProgramStatus.DORMANT, b"state")]
            batch.reads = [ReadResults(acknowledged) if stop.is_set() else ReadProgram("p1")]
            [outcome] = await store.commit([batch])
        except StoreUnavailableError as error:
            counts[type(error.__cause__).__name__] += 1
            acquisition = None
            continue
        counts[outcome.status.name] += 1
        if outcome.status is not CommitStatus.COMMITTED:
            acquisition = None
        elif type(batch.reads[0]) is ReadResults:
            assert outcome.reads[0].values == [b"%d" % number for number in acknowledged]
            break
        else:
            acknowledged.append(number)
            acquisition.commit_number = number
    await store.close()


async def main(url):
    stop, durations_s = asyncio.Event(), []
    await retry_until_available(lambda: store.open(LAYOUT))
    connection = await asyncpg.connect(url, server_settings={"search_path": "plas_cell_0"})
    script = _build_transaction("plas_cell_0", LAYOUT, SCHEMA_VERSION + 1, "")
    script += f"UPDATE layout SET schema_version = {SCHEMA_VERSION};"
    async with asyncio.TaskGroup() as tasks:
        for shard in range(6):
            tasks.create_task(write_shard(url, shard, stop))
        for _ in range(MIGRATION_COUNT):
            await asyncio.sleep(0.3)
            started_at = time.monotonic()
            try:
                await connection.execute(script)
                durations_s.append(time.monotonic() - started_at)
            except asyncpg.LockNotAvailableError:
                counts["lock timeouts of the migration"] += 1
        stop.set()
    print(
        dict(counts), f"median {statistics.median(durations_s):.3f} s, max {max(durations_s):.3f} s"
    )
    await store.close()


with PostgresServer(Path(sys.argv[1])) as server:
    store = PostgresStore(server.url, 0)
    asyncio.run(main(server.url))
