"""One inverted bit in a SQLite store causes an error or has no effect. It changes no answer."""

import re
import shutil
import sqlite3
from contextlib import closing

import pytest

from plas.admin.backup.sqlite import copy_sqlite_database
from plas.runtime.config import ConfigError
from plas.store.interface import (
    SCHEMA_VERSION,
    Lookup,
    ProgramStatus,
    ReadProgram,
    ReadPrompts,
    ReadResults,
    SchedulerRow,
    StorePermanentError,
)
from plas.store.sqlite.checksums import DATA_TABLES
from tests.store.memory_store import MemoryStore
from tests.store.servers import LAYOUT
from tests.store.writer import build_batch

KEYS = [f"program-{index:03}" for index in range(300)]
CALL_KEYS = [b"call-key-%07d" % index for index in range(300)]
PROMPTS = b"archived-promptlogged-prompt"
ARCHIVED, LOGGED = (KEYS[0], 1, 1, 0, 15), (KEYS[0], 2, 2, 15, 13)


@pytest.fixture(scope="module", params=[11, 12, SCHEMA_VERSION])
def database_path(request, tmp_path_factory):
    """The parameter is the schema version from which the store, without checksums, is migrated."""
    path = tmp_path_factory.mktemp("checksums") / "store.sqlite"
    with closing(MemoryStore(path)) as store:
        store.open(LAYOUT)
        store.acquire_shard(0, 0, 1)
        store.exchange_slot_map(1, b"slot-map", 1)
        store.commit([build_batch(1, prompts=PROMPTS, archived_prompts=[ARCHIVED])])
        batch = build_batch(
            2,
            log_start=2,
            replay_start=2,
            record=b"log-record",
            prompts=PROMPTS,
            results=[(index, b"result-%03d" % index) for index in range(300)],
            programs=[(key, ProgramStatus.DORMANT, f"state-of-{key}".encode()) for key in KEYS],
            call_keys=list(zip(KEYS, CALL_KEYS, strict=True)),
        )
        store.commit([batch])
    if request.param < SCHEMA_VERSION:
        remove_checksums(path, request.param)
        with closing(MemoryStore(path)) as store:
            store.open(LAYOUT)
    return path


def remove_checksums(path, schema_version):
    columns = dict.fromkeys(DATA_TABLES, "checksum") | {"layout": "map_checksum"}
    statement = "UPDATE {} SET {} = NULL" if schema_version == 12 else "ALTER TABLE {} DROP {}"
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute("ALTER TABLE shards DROP checksum")
        for column in ("hold_version", "is_held"):
            connection.execute(f"ALTER TABLE layout DROP {column}")
        for table, column in columns.items():
            connection.execute(statement.format(table, column))
        connection.execute("DROP INDEX expiring_tombstones")
        connection.execute("UPDATE layout SET schema_version = ?", (schema_version,))


def read_everything(path):
    reads = [ReadProgram(key, [call_key]) for key, call_key in zip(KEYS, CALL_KEYS, strict=True)]
    reads += [ReadResults(list(range(300))), ReadPrompts([ARCHIVED, LOGGED]), ReadProgram("new")]
    with closing(MemoryStore(path)) as store:
        [(epoch,)] = store._execute("SELECT epoch FROM shards WHERE shard = 0")
        return (
            [store.are_keys_absent(Lookup(0, 2, [key])) for key in (*KEYS, "new")],
            store.exchange_slot_map(0, b"", 1),
            store.read_log(0, epoch, 2),
            store.commit([build_batch(2, epoch=epoch, reads=reads)]),
        )


@pytest.mark.parametrize(
    "text",
    [
        b"result-150",
        b"state-of-program-150",
        b"program-150",
        b"program-299",
        b"call-key-0000150",
        b"log-record",
        b"archived-prompt",
        b"logged-prompt",
        b"slot-map",
    ],
)
def test_inverted_bit_changes_no_answer(database_path, tmp_path, text):
    expected = read_everything(shutil.copy(database_path, tmp_path / "intact"))
    content, error_count = database_path.read_bytes(), 0
    for match in re.finditer(text, content):
        for offset, bit in ((match.start(), 1), (match.end() - 2, 4), (match.end() - 1, 16)):
            damaged, path = bytearray(content), tmp_path / f"damaged-{offset}"
            damaged[offset] ^= bit
            path.write_bytes(damaged)
            try:
                assert read_everything(path) == expected
            except StorePermanentError:
                error_count += 1
    assert error_count >= 3


@pytest.mark.parametrize("column", ["epoch", "commit_number", "log_start", "replay_start"])
@pytest.mark.parametrize(
    "run_operation",
    [
        lambda store: store.commit([build_batch(3)]),
        lambda store: store.send_heartbeat(SchedulerRow("a", 1, "a:1", False)),
    ],
)
def test_corrupt_shard_counter_is_not_used(database_path, tmp_path, column, run_operation):
    path = shutil.copy(database_path, tmp_path)
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute(f"UPDATE shards SET {column} = {column} + 4 WHERE shard = 0")
    with closing(MemoryStore(path)) as store:
        for _ in range(2):
            with pytest.raises(StorePermanentError, match="table shards is corrupt"):
                run_operation(store)


@pytest.mark.parametrize(
    ("text", "table"),
    [
        (b"log-record", "log"),
        (b"result-150", "results"),
        (b"state-of", "programs"),
        (b"slot-map", "layout"),
    ],
)
def test_backup_of_a_corrupt_row_fails(database_path, tmp_path, text, table):
    content = database_path.read_bytes().replace(text, text.upper())
    (tmp_path / database_path.name).write_bytes(content)
    (tmp_path / "copy").mkdir()
    with pytest.raises(ConfigError, match=f"table {table} is corrupt"):
        copy_sqlite_database(tmp_path, tmp_path / "copy")
