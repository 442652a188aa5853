"""The work of loading a shard does not depend on the size of its log, or on finished programs."""

from contextlib import closing

import pytest

from plas.store.interface import LOG_PAGE_BYTES, Batch, ProgramStatus
from plas.store.postgres.client import PostgresStore
from tests.store.memory_store import MemoryStore
from tests.store.postgres_server import PostgresServer
from tests.store.servers import LAYOUT
from tests.store.writer import build_batch, open_and_acquire

REPLAYED_COUNT = 10
COMMIT_RANGES = (range(1, 11), range(11, 1001))
PAGE_COUNT_QUERY = """
SELECT sum(pg_stat_get_blocks_fetched(oid)) FROM pg_class
WHERE relnamespace = 'plas_cell_0'::regnamespace"""


def build_history_batch(number: int) -> Batch:
    indexes = range(number * 10, number * 10 + 10)
    return build_batch(
        number,
        replay_start=max(1, number + 1 - REPLAYED_COUNT),
        record=bytes(1000),
        results=[(index, bytes(200)) for index in indexes],
        programs=[(str(index), ProgramStatus.DORMANT, b"") for index in indexes],
    )


def test_sqlite_executes_no_more_instructions() -> None:
    instruction_counts = []
    with closing(MemoryStore()) as database:
        database.open(LAYOUT)
        database.acquire_shard(0, 0, 1)
        for numbers in COMMIT_RANGES:
            for number in numbers:
                database.commit([build_history_batch(number)])
            steps: list[None] = []
            database._connection.set_progress_handler(lambda steps=steps: steps.append(None), 1)
            assert len(database.read_log(0, 1, numbers[-REPLAYED_COUNT])) == REPLAYED_COUNT
            instruction_counts.append(len(steps))
    assert instruction_counts[1] < 1.1 * instruction_counts[0]


@pytest.mark.anyio
async def test_postgres_reads_few_more_pages(postgres: PostgresServer) -> None:
    store = PostgresStore(postgres.url, 0)
    await open_and_acquire(store)
    page_counts = []
    for numbers in COMMIT_RANGES:
        for number in numbers:
            await store.commit([build_history_batch(number)])
        async with store._pool.use_connection() as connection:
            totals = []
            for _ in range(2):  # The first call also reads pages to plan its query.
                arguments = (numbers[-REPLAYED_COUNT], LOG_PAGE_BYTES)
                records = await connection.fetchval("CALL read_log(0, 1, $1, $2, NULL)", *arguments)
                assert len(records) == REPLAYED_COUNT
                await connection.execute("SELECT pg_stat_force_next_flush()")
                totals.append(await connection.fetchval(PAGE_COUNT_QUERY))
        page_counts.append(totals[1] - totals[0])
    await store.close()
    assert 0 < page_counts[1] <= 2 * page_counts[0]  # The index gains one level.
