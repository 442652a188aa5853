"""`Store.purge_log` deletes every row of a removed shard, and none of another shard."""

import pytest

from plas.store.interface import (
    ProgramStatus,
    ReadProgram,
    ReadProgramKeys,
    ReadResult,
    ReadResults,
)
from tests.store.test_contract import read_rows, store
from tests.store.writer import build_batch

__all__ = ["store"]
pytestmark = pytest.mark.anyio
TABLES = ("programs", "results", "call_index")


async def test_purge_empties_only_a_removed_shard(store, request, tmp_path):
    def count_rows(table, shard):
        query = f"SELECT count(*) FROM {table} WHERE shard = {shard}"
        return read_rows(store, request, tmp_path, query)[0][0]

    await store.exchange_slot_map(1, b"nine shards", 9)
    await store.acquire_shard(8, 0, 1)
    for shard in (0, 8):
        keys = [f"p{index}" for index in range(300)]
        batch = build_batch(1, shard, prompts=b"a", results=[(id_, b"r") for id_ in range(300)])
        batch.programs = [(key, ProgramStatus.DORMANT, b"s") for key in keys]
        batch.archived_prompts = [(key, 1, 1, 0, 1) for key in keys]
        batch.call_keys = [(key, key.encode().ljust(16)) for key in keys]
        await store.commit([batch])
        assert await store.purge_log(shard) == 1
    await store.exchange_slot_map(2, b"two shards", 2)
    assert [await store.purge_log(8) for _ in range(20)][-1] == 0
    assert {count_rows(table, 8) for table in (*TABLES, "archived_prompts", "log")} == {0}
    assert {count_rows(table, 0) for table in TABLES} == {300}

    await store.exchange_slot_map(3, b"nine shards again", 9)
    await store.acquire_shard(8, 2, 1)
    reads = [ReadProgramKeys("", 10), ReadProgram("p1", [b"p1".ljust(16)]), ReadResults([1])]
    [outcome] = await store.commit([build_batch(2, 8, 3, log_start=2, replay_start=2, reads=reads)])
    assert outcome.reads == [ReadResult()] * 3
