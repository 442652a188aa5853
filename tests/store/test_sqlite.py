"""The `plas store` process that serves SQLite."""

import asyncio
import resource
import signal
import sqlite3
import subprocess
import threading
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import msgspec
import pytest

from plas.protocol.rpc import Credentials
from plas.store.connect import create_back_end, create_store
from plas.store.interface import (
    CommitStatus,
    ReadProgram,
    ReadPrompts,
    ReadResults,
    SchedulerRow,
    StorePermanentError,
    StoreUnavailableError,
)
from plas.store.sqlite.client import SqliteClient
from plas.store.sqlite.database import SqliteDatabase
from plas.store.sqlite.reads import CHUNK_BYTES
from plas.store.sqlite.server import DATABASE_FILE_NAME, serve_sqlite
from tests.store.memory_store import MemoryStore
from tests.store.servers import HOST, LAYOUT, StoreProcess, StoreServers, write_config
from tests.store.writer import (
    EMPTY_RECORD,
    build_batch,
    open_and_acquire,
    retry_until_available,
    run_writer,
)

pytestmark = pytest.mark.anyio


@pytest.fixture
def servers(tmp_path: Path) -> Iterator[StoreServers]:
    with StoreServers(tmp_path, is_replicated=False) as servers:
        yield servers


@pytest.fixture
def server(servers: StoreServers) -> StoreProcess:
    return servers.processes["sqlite"]


def read_startup_error(command: list[str]) -> str:
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 2
    return result.stderr


async def test_commits_survive_kills(servers: StoreServers, server: StoreProcess) -> None:
    async with run_writer(create_store(servers.config, 0)) as writer:
        for _ in range(2):
            await writer.wait_for_commits()
            server.kill()
            server.start()
        await writer.wait_for_commits()
        paths = [server.data_directory, *server.data_directory.rglob("*")]
        assert [path for path in paths if path.stat().st_mode & 0o077] == []


async def test_unresponsive_server_fails_operations(
    servers: StoreServers, server: StoreProcess
) -> None:
    store = create_store(servers.config, 0)
    await open_and_acquire(store)
    server.send_signal_to_all(signal.SIGSTOP)
    with pytest.raises(StoreUnavailableError, match="timed out"):
        await store.commit([build_batch(1)])
    server.send_signal_to_all(signal.SIGCONT)
    [outcome] = await retry_until_available(lambda: store.commit([build_batch(1)]))
    assert outcome.status is CommitStatus.COMMITTED
    await store.close()


async def test_failed_write_is_not_acknowledged(
    servers: StoreServers, server: StoreProcess
) -> None:
    store = create_store(servers.config, 0)
    await open_and_acquire(store)
    batch = build_batch(1, results=[(1, bytes(2_000_000))], reads=[ReadResults([1])])
    limits = resource.prlimit(server.process.pid, resource.RLIMIT_FSIZE)
    resource.prlimit(server.process.pid, resource.RLIMIT_FSIZE, (1_000_000, limits[1]))
    for _ in range(2):
        with pytest.raises(StoreUnavailableError, match="disk"):
            await store.commit([batch])
    resource.prlimit(server.process.pid, resource.RLIMIT_FSIZE, limits)
    [outcome] = await store.commit([batch])
    assert outcome.reads[0].values == [bytes(2_000_000)]
    await store.close()


@pytest.mark.parametrize("has_backup", [False, True])
async def test_empty_disk_and_restored_backup_report_missing_commits(
    servers: StoreServers, server: StoreProcess, tmp_path: Path, has_backup: bool
) -> None:
    store = create_back_end(servers.config, 0)
    await open_and_acquire(store)
    await store.commit([build_batch(1, record=EMPTY_RECORD)])
    backup_directory = tmp_path / "backup"
    if has_backup:
        subprocess.run([*server.command, "--backup-to", backup_directory], check=True)
    await store.commit([build_batch(2)])
    assert server.stop() == 0
    server.replace_disk(backup_directory if has_backup else None)
    server.start()
    [outcome] = await retry_until_available(lambda: store.commit([build_batch(3)]))
    assert outcome.status is CommitStatus.COMMIT_MISSING
    acquisition = await store.acquire_shard(0, int(has_backup), 2)
    assert acquisition.records == [EMPTY_RECORD] * has_backup
    await store.close()


async def test_bad_configurations_are_rejected(servers: StoreServers, server: StoreProcess) -> None:
    store = create_store(msgspec.structs.replace(servers.config, secret="other"), 0)
    with pytest.raises(StorePermanentError, match="another cluster secret"):
        await open_and_acquire(store)
    assert "in use by another" in read_startup_error(server.command)
    server.kill()
    assert "--cell is 1" in read_startup_error([*server.command, "--cell", "1"])
    write_config(servers.config_path, msgspec.structs.replace(servers.config, shard_count=2))
    error = read_startup_error(server.command)
    assert "shard counts cannot change" in error
    assert "initial_cell_count" in error


def test_other_schema_version_and_foreign_file_are_rejected(tmp_path: Path) -> None:
    path = tmp_path / DATABASE_FILE_NAME
    with closing(SqliteDatabase(path)) as database, closing(sqlite3.connect(path)) as connection:
        database.open(LAYOUT)
        connection.executescript("UPDATE layout SET schema_version = 99")
        with pytest.raises(StorePermanentError, match="schema version 99"):
            database.open(LAYOUT)
    path.write_bytes(b"x" * 5000)
    with pytest.raises(StorePermanentError, match="not a database"):
        SqliteDatabase(path)


def test_prompt_is_read_without_the_rest_of_its_commit() -> None:
    with closing(MemoryStore()) as database:
        database.open(LAYOUT)
        offset = 50 * CHUNK_BYTES - 2
        database.commit([build_batch(1, epoch=0, prompts=bytes(offset) + b"text")])
        database._connection.setlimit(sqlite3.SQLITE_LIMIT_LENGTH, CHUNK_BYTES)
        references = [("p", 1, 1, offset, 4)]
        parts = {"archived_prompts": references, "reads": [ReadPrompts(references)]}
        [outcome] = database.commit([build_batch(2, epoch=0, log_start=2, **parts)])
        assert outcome.reads[0].values == [b"text"]


def test_read_after_a_takeover_fails() -> None:
    with closing(MemoryStore()) as database:
        database.open(LAYOUT)
        batches = [build_batch(1, epoch=0, reads=[ReadProgram("p")])]
        statuses = database.write_batches(batches)
        database.acquire_shard(0, 0, 1)
        with pytest.raises(StoreUnavailableError, match="ended during a read"):
            database.read_outcomes(batches, statuses)
        with pytest.raises(StoreUnavailableError, match="ended during a read"):
            database.read_log(0, 0, 1)


async def test_heartbeat_does_not_wait_for_a_load(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    has_heartbeat, read_log = threading.Event(), SqliteDatabase.read_log
    monkeypatch.setattr(
        SqliteDatabase, "read_log", lambda *args: has_heartbeat.wait() and read_log(*args)
    )
    credentials = Credentials("secret", "layout")
    async with serve_sqlite(tmp_path, f"{HOST}:0", credentials, LAYOUT) as listener:
        store = SqliteClient(f"{HOST}:{listener.sockets[0].getsockname()[1]}", credentials)
        await store.commit([build_batch(1, epoch=0)])
        acquisition = asyncio.create_task(store.acquire_shard(0, 0, 5))
        for _ in range(3):
            membership = await store.send_heartbeat(SchedulerRow("s", 5, "h:1", False))
        has_heartbeat.set()
        assert (membership.shards[0].epoch, (await acquisition).epoch) == (1, 1)
        await store.close()
