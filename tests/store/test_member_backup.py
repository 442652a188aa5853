"""A backup of the replicated store while its primary is deposed or lost."""

import asyncio
import signal
from functools import partial
from pathlib import Path

import msgspec
import psutil
import pytest

from plas.deploy.member import backup as member_backup
from plas.deploy.member import backup_source
from plas.deploy.member.backup import copy_database
from plas.deploy.member.context import MemberContext
from plas.protocol.calls import DeleteProgram
from plas.protocol.moves import Redirect
from plas.runtime.config import ConfigError
from plas.scheduler.state.records import CommitRecord
from plas.store.connect import create_store
from plas.store.postgres.replication import CLIENT_ROLE
from tests.scheduler.shard_harness import Harness
from tests.store.members import connect_to, pause_replication, wait_for_redundancy
from tests.store.memory_store import MemoryStore
from tests.store.servers import WAIT_TIMEOUT_S, StoreServers, wait_until
from tests.store.writer import EMPTY_RECORD, build_batch, open_and_acquire, retry_until_available

pytestmark = pytest.mark.anyio


async def open_store(servers):
    store = create_store(servers.config, 0)
    await open_and_acquire(store)
    await store.close()
    return await wait_for_redundancy(servers)


async def back_up(servers, member, directory):
    directory.mkdir()
    async with asyncio.timeout(WAIT_TIMEOUT_S):
        await copy_database(
            MemberContext(servers.config, 0, member.name, directory), member.data_directory
        )


async def test_primary_that_cannot_commit_is_not_copied(tmp_path: Path, monkeypatch):
    monkeypatch.setattr(backup_source, "PRIMARY_TIMEOUT_S", 1)
    monkeypatch.setattr(backup_source, "COMMIT_TIMEOUT_S", 1)
    with StoreServers(tmp_path, is_replicated=True) as servers:
        primary, *standbys = await open_store(servers)
        for standby in standbys:  # As seen from a primary that is cut off.
            pause_replication(servers, primary, standby)
            standby.send_signal_to_all(signal.SIGSTOP)
        with pytest.raises(ConfigError, match="could lack results"):
            await back_up(servers, primary, tmp_path / "backup")
        for standby in standbys:
            standby.send_signal_to_all(signal.SIGCONT)


@pytest.mark.parametrize("table", ["log", "results"])
async def test_backup_fails_if_its_primary_is_paused(tmp_path: Path, monkeypatch, table):
    """The copy's own connection waits for the lock on `log`, and pg_dump for that on `results`."""
    with StoreServers(tmp_path, is_replicated=True) as servers:
        primary, standby, _ = await open_store(servers)
        with connect_to(servers, primary, CLIENT_ROLE) as connection:
            connection.execute(f"BEGIN; LOCK plas_cell_0.{table}")
            backup = asyncio.create_task(back_up(servers, standby, tmp_path / "backup"))
            query = "SELECT FROM pg_locks WHERE NOT granted"
            await wait_until(lambda: backup.done() or connection.execute(query).rowcount)
            monkeypatch.setattr(backup_source, "PRIMARY_TIMEOUT_S", 1)
            primary.send_signal_to_all(signal.SIGSTOP)
            try:
                with pytest.raises(ConfigError, match="cannot back up cell 0"):
                    await backup
            finally:
                connection.close()
                primary.send_signal_to_all(signal.SIGCONT)
    assert "pg_dump" not in [child.name() for child in psutil.Process().children()]


async def test_backup_does_not_deadlock_with_a_migration(tmp_path: Path, monkeypatch):
    monkeypatch.setattr("plas.deploy.member.backup.DUMP_LOCK_TIMEOUT_MS", 500)
    with StoreServers(tmp_path, is_replicated=True) as servers:
        primary, *_ = await open_store(servers)
        with connect_to(servers, primary, CLIENT_ROLE) as migration:
            migration.execute("BEGIN; LOCK plas_cell_0.layout")
            backup = asyncio.create_task(back_up(servers, primary, tmp_path / "backup"))
            query = "SELECT FROM pg_locks WHERE NOT granted AND relation = %s::regclass"
            await wait_until(
                lambda: backup.done() or migration.execute(query, ["plas_cell_0.layout"]).rowcount
            )
            await asyncio.to_thread(migration.execute, "LOCK plas_cell_0.log")
            with pytest.raises(ConfigError, match=r"(?s)cannot back up cell 0.*timeout"):
                await backup


@pytest.mark.parametrize("table", ["log", "results"])
async def test_backup_fails_unless_a_standby_has_lost_the_same_rows(tmp_path, monkeypatch, table):
    with StoreServers(tmp_path, is_replicated=True) as servers:
        store = create_store(servers.config, 0)
        await open_and_acquire(store)
        batch = build_batch(1, record=EMPTY_RECORD, results=[(1, b"result")])
        await retry_until_available(lambda: store.commit([batch]))
        await store.close()
        primary, *standbys = await wait_for_redundancy(servers)
        copy_rows = member_backup._copy_rows

        def copy_all_but_one_row(source, copy):
            """A scan of a zeroed page has the same effect."""
            result = copy_rows(source, copy)
            copy.execute(f"DELETE FROM {table}")
            return result

        with monkeypatch.context() as patches, pytest.raises(ConfigError, match="lacks 1 rows"):
            patches.setattr(member_backup, "_copy_rows", copy_all_but_one_row)
            await back_up(servers, primary, tmp_path / "damaged")
        with connect_to(servers, primary, CLIENT_ROLE) as connection:
            connection.execute(f"DELETE FROM plas_cell_0.{table}")
        for standby in standbys:
            with connect_to(servers, standby, CLIENT_ROLE) as connection:
                query = f"SELECT FROM plas_cell_0.{table}"
                await wait_until(lambda: not connection.execute(query).rowcount)  # noqa: B023
        await back_up(servers, primary, tmp_path / "backup")


async def test_uncompressed_record_stays_readable_for_schema_6(tmp_path: Path):
    record = msgspec.msgpack.encode(CommitRecord([], [], policy_state=b"record of schema 6 " * 20))
    with StoreServers(tmp_path, is_replicated=True) as servers:
        store = create_store(servers.config, 0)
        await open_and_acquire(store)
        await retry_until_available(lambda: store.commit([build_batch(1, record=EMPTY_RECORD)]))
        await store.close()
        primary, *_ = await wait_for_redundancy(servers)
        with connect_to(servers, primary, CLIENT_ROLE) as connection:
            connection.execute("UPDATE plas_cell_0.log SET record = %s", [record])
        await back_up(servers, primary, tmp_path / "backup")
    paths = (tmp_path / "backup").glob("member/postgres/base/*/*")
    assert any(record in path.read_bytes() for path in paths)


async def test_backup_keeps_the_prompt_of_a_call_that_is_exported_in_its_commit(
    tmp_path: Path, monkeypatch
):
    batches, commit = [], MemoryStore.commit
    monkeypatch.setattr(
        MemoryStore, "commit", lambda self, items: batches.extend(items) or commit(self, items)
    )
    harness, kept, erased = Harness(), b"prompt of the export", b"prompt of the deletion"
    for harness.program_id in ("deleted", "exported"):
        harness.submit("c0")
        harness.complete_all()
    with monkeypatch.context() as patch:
        patch.setattr(harness, "commit", lambda: None)
        harness.submit("c1", content=kept)
        program = harness.shard.programs.live["t\x1fexported"]
        harness.shard.lifecycle.hand_over_program(program, partial(Redirect, map_version=1), 0.0)
        harness.program_id = "deleted"
        harness.submit("c1", content=erased)
        harness.send(DeleteProgram)
    harness.commit()
    harness.database.close()
    with StoreServers(tmp_path, is_replicated=True) as servers:
        store = create_store(servers.config, 0)
        await open_and_acquire(store)
        for batch in batches:
            await retry_until_available(partial(store.commit, [batch]))
        await store.close()
        primary, *_ = await wait_for_redundancy(servers)
        await back_up(servers, primary, tmp_path / "backup")
    paths = (tmp_path / "backup").glob("member/postgres/base/*/*")
    assert any(kept + bytes(len(erased)) in path.read_bytes() for path in paths)
