"""The work of loading a shard does not depend on how many programs have finished."""

import json
from contextlib import closing

import pytest

from plas.store.interface import Batch, ProgramStatus
from plas.store.postgres import _LOAD_QUERY, PostgresStore
from plas.store.sqlite import SqliteDatabase
from tests.store.postgres_server import PostgresServer
from tests.store.servers import LAYOUT
from tests.store.writer import build_batch, open_and_acquire


def build_programs(number: int, status: ProgramStatus, count: int) -> Batch:
    keys = [f"{status.name}-{index}" for index in range(count)]
    return build_batch(
        number,
        programs=[(key, status, b"") for key in keys],
        results=[(key, sequence, b"", bytes(200)) for key in keys for sequence in (1, 2)],
    )


BATCHES = (
    build_programs(1, ProgramStatus.LIVE, 10),
    build_programs(2, ProgramStatus.DORMANT, 10_000),
)


def test_sqlite_executes_no_more_instructions() -> None:
    instruction_counts = []
    with closing(SqliteDatabase()) as database:
        database.open(LAYOUT)
        database.acquire_shard(0, 0, 1)
        for batch in BATCHES:
            database.commit([batch])
            steps: list[None] = []
            database._connection.set_progress_handler(lambda steps=steps: steps.append(None), 1)
            assert len(database.load_shard(0, 1).programs) == 10
            instruction_counts.append(len(steps))
    assert instruction_counts[1] < 1.1 * instruction_counts[0]


@pytest.mark.anyio
async def test_postgres_reads_few_more_pages(postgres: PostgresServer) -> None:
    store = PostgresStore(postgres.url, 0)
    await open_and_acquire(store)
    page_counts = []
    for batch in BATCHES:
        await store.commit([batch])
        async with store._pool.use_connection() as connection:
            plan = await connection.fetchval(
                f"EXPLAIN (ANALYZE, BUFFERS, FORMAT JSON) {_LOAD_QUERY}", 0
            )
        root = json.loads(plan)[0]["Plan"]
        page_counts.append(root["Shared Hit Blocks"] + root["Shared Read Blocks"])
    await store.close()
    assert page_counts[1] <= 2 * page_counts[0]  # The indexes gain one level.
