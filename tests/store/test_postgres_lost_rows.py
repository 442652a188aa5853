"""A row that PostgreSQL has lost, as with a zeroed page, is damage and not an absent key."""

import re
from functools import partial

import pytest

from plas.store.interface import (
    Lookup,
    ProgramStatus,
    ReadProgram,
    ReadProgramKeys,
    ReadResult,
    ReadResults,
    StorePermanentError,
)
from plas.store.postgres.replicated import ReplicatedStore
from tests.store.test_postgres_proofs import connect_store
from tests.store.writer import build_batch, open_and_acquire, retry_until_available

pytestmark = pytest.mark.anyio

KEY, CALL_KEY = "t\x1fé", bytes(range(16))
ROWS = {
    "programs": [(KEY, ProgramStatus.DORMANT, b"state")],
    "results": [(7, b"body")],
    "call_keys": [(KEY, CALL_KEY)],
}
READS = [
    ("programs", ReadProgramKeys("", 10)),
    ("programs", ReadProgram(KEY)),
    ("call_index", ReadProgram("other", [CALL_KEY])),
    ("results", ReadResults([7])),
]


async def assert_read_fails(store, number, read, pattern, is_page_invalid=False):
    [outcome] = await store.commit([build_batch(number, reads=[read])])
    [result] = outcome.reads
    assert re.search(pattern, result.error)
    assert result == ReadResult(error=result.error, is_page_invalid=is_page_invalid)


@pytest.mark.parametrize(("table", "read"), READS[1:])
async def test_read_of_a_lost_row_fails(postgres, table, read):
    async with connect_store(postgres) as store:
        await open_and_acquire(store)
        await store.commit([build_batch(1, **ROWS)])
        postgres.execute(f"DELETE FROM plas_cell_0.{table}")
        assert not await store.are_keys_absent(Lookup(0, 1, [KEY]))
        assert not await store.are_keys_absent(Lookup(0, 1, [], [CALL_KEY]))
        await assert_read_fails(store, 2, read, f"table {table}(_0)? has lost a row")


async def test_row_that_only_its_index_has_lost_needs_a_new_index(postgres):
    """As on a standby whose primary had a zeroed page. An index that is not ready gets no entry."""
    statement = (
        "UPDATE pg_index SET indisready = {} WHERE indrelid = 'plas_cell_0.results_0'::regclass"
    )
    batch = build_batch(2, reads=[ReadResults([7])])
    async with connect_store(postgres) as store:
        await open_and_acquire(store)
        postgres.execute(statement.format("false"))
        await store.commit([build_batch(1, **ROWS)])
        postgres.execute(statement.format("true"))
        with pytest.raises(StorePermanentError, match=r"REINDEX TABLE plas_cell_0\.results_0"):
            await store.commit([batch])
        store._pool.report_damage = partial(ReplicatedStore._report_damage, store)
        [outcome] = await retry_until_available(lambda: store.commit([batch]))
        assert outcome.reads == [ReadResult(values=[b"body"])]


async def test_dropped_rows_are_absent(postgres):
    async with connect_store(postgres) as store:
        await open_and_acquire(store)
        await store.commit([build_batch(1, **ROWS)])
        drops = {"dropped_programs": [KEY], "dropped_results": [7]}
        [outcome] = await store.commit([build_batch(2, reads=[read for _, read in READS], **drops)])
        assert outcome.reads == [ReadResult()] * len(READS)
        assert await store.are_keys_absent(Lookup(0, 2, [KEY], [CALL_KEY]))
        assert postgres.execute("TABLE plas_cell_0.stored_keys") == []


async def test_commit_that_only_its_index_has_lost_needs_a_new_index(postgres):
    statement = "UPDATE pg_index SET indisready = {} WHERE indrelid = 'plas_cell_0.log_0'::regclass"
    async with connect_store(postgres) as store:
        await open_and_acquire(store)
        postgres.execute(statement.format("false"))
        await store.commit([build_batch(1, record=b"record")])
        postgres.execute(statement.format("true"))
        with pytest.raises(StorePermanentError, match=r"REINDEX TABLE plas_cell_0\.log_0"):
            await store.acquire_shard(0, 1, 1)
        postgres.execute("REINDEX TABLE plas_cell_0.log_0")
        assert (await store.acquire_shard(0, 2, 1)).records == [b"record"]
