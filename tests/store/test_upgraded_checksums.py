"""The rows of an earlier release get checksums when its SQLite store is migrated."""

import sqlite3
from contextlib import closing, suppress

from plas.store.interface import Layout, ReadResults, StorePermanentError
from tests.store.memory_store import MemoryStore
from tests.store.upgrade.fixtures import unpack_fixture
from tests.store.writer import build_batch


def test_inverted_bit_changes_no_result_of_an_earlier_release(tmp_path):
    unpack_fixture(tmp_path)
    path = tmp_path / "store-0" / "store.sqlite"
    with closing(sqlite3.connect(path)) as connection, closing(MemoryStore(path)) as store:
        [layout] = connection.execute("SELECT cell, cell_count, shard_count FROM layout")
        store.open(Layout(*layout))
        [(shard, result_id, body, epoch, commit_number)] = connection.execute(
            "SELECT shard, id, body, epoch, commit_number FROM results JOIN shards USING (shard) "
            "ORDER BY shard, id LIMIT 1"
        )
        batch = build_batch(commit_number, shard, epoch, reads=[ReadResults([result_id])])
        expected = store.commit([batch])
        with connection:
            connection.execute(
                "UPDATE results SET body = ? WHERE shard = ? AND id = ?",
                (body[:-1] + bytes([body[-1] ^ 1]), shard, result_id),
            )
        with suppress(StorePermanentError):
            assert store.commit([batch]) == expected
