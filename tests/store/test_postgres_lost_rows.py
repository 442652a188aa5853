"""A row that PostgreSQL has lost, as with a zeroed page, is damage and not an absent key."""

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
from tests.store.test_postgres_proofs import connect_store
from tests.store.writer import build_batch, open_and_acquire

pytestmark = pytest.mark.anyio

KEY, CALL_KEY = "t\x1fé", bytes(range(16))
ROWS = {
    "programs": [(KEY, ProgramStatus.DORMANT, b"state")],
    "results": [(7, b"body")],
    "call_keys": [(KEY, CALL_KEY)],
}
READS = [
    ("programs", ReadProgram(KEY)),
    ("programs", ReadProgramKeys("", 10)),
    ("call_index", ReadProgram("other", [CALL_KEY])),
    ("results", ReadResults([7])),
]


@pytest.mark.parametrize(("table", "read"), READS)
async def test_read_of_a_lost_row_fails(postgres, table, read):
    async with connect_store(postgres) as store:
        await open_and_acquire(store)
        await store.commit([build_batch(1, **ROWS)])
        postgres.execute(f"DELETE FROM plas_cell_0.{table}")
        assert not await store.are_keys_absent(Lookup(0, 1, [KEY]))
        assert not await store.are_keys_absent(Lookup(0, 1, [], [CALL_KEY]))
        with pytest.raises(StorePermanentError, match=f"table {table} has lost a row"):
            await store.commit([build_batch(2, reads=[read])])


async def test_dropped_rows_are_absent(postgres):
    async with connect_store(postgres) as store:
        await open_and_acquire(store)
        await store.commit([build_batch(1, **ROWS)])
        drops = {"dropped_programs": [KEY], "dropped_results": [7]}
        [outcome] = await store.commit([build_batch(2, reads=[read for _, read in READS], **drops)])
        assert outcome.reads == [ReadResult()] * len(READS)
        assert await store.are_keys_absent(Lookup(0, 2, [KEY], [CALL_KEY]))
        assert postgres.execute("TABLE plas_cell_0.stored_keys") == []
