"""Migrations survive a crash at any step, and exclude the schedulers of other versions."""

import asyncio
import itertools
import sqlite3
from contextlib import closing, suppress

import psycopg
import pytest

from plas.deploy import data_directory
from plas.protocol.rpc import Credentials
from plas.runtime.config import ConfigError
from plas.store.interface import SCHEMA_VERSION, Layout, SchedulerRow, StorePermanentError
from plas.store.migrations.catalog import FIRST_SCHEMA_VERSION, list_migrations
from plas.store.postgres.client import PostgresStore
from plas.store.sqlite.client import SqliteClient
from plas.store.sqlite.migration import migrate_database
from plas.store.sqlite.server import DATABASE_FILE_NAME, serve_sqlite
from tests.store.servers import HOST
from tests.store.upgrade.fixtures import unpack_fixture
from tests.store.writer import retry_until_available

pytestmark = pytest.mark.anyio

FIXTURE_LAYOUT = Layout(0, 1, 2)
SCHEDULER = SchedulerRow("s", 1, "h:1", False)


@pytest.mark.parametrize("back_end", ["sqlite", "postgres"])
def test_every_version_has_one_migration(back_end):
    versions = [version for version, _ in list_migrations(back_end, None)]
    assert versions == list(range(FIRST_SCHEMA_VERSION, SCHEMA_VERSION + 1))


def test_sqlite_migration_resumes_after_a_failure_of_any_statement(tmp_path):
    def migrate_and_dump(failing_index):
        unpack_fixture(directory := tmp_path / str(failing_index))
        path, indexes = directory / "store-0" / DATABASE_FILE_NAME, itertools.count()
        with closing(sqlite3.connect(path)) as connection, suppress(sqlite3.OperationalError):
            connection.set_trace_callback(
                lambda _: next(indexes) == failing_index and connection.interrupt()
            )
            migrate_database(connection, FIXTURE_LAYOUT)
        with closing(sqlite3.connect(path)) as connection:
            migrate_database(connection, FIXTURE_LAYOUT)
            return next(indexes), list(connection.iterdump())

    statement_count, expected = migrate_and_dump(None)
    results = [migrate_and_dump(index) for index in range(statement_count)]
    assert all(dump == expected for _, dump in results)
    assert sum(count < statement_count for count, _ in results) > statement_count / 2


async def test_postgres_migration_resumes_after_a_failure_of_any_step(
    postgres, tmp_path, monkeypatch
):
    unpack_fixture(tmp_path, postgres)
    query = "SELECT p.shard, key, call_index, content FROM plas_cell_0.archived_prompts"
    query += " NATURAL JOIN plas_cell_0.programs p ORDER BY 2, 3"
    expected = postgres.execute(query)
    assert {row[0] for row in expected} == {0, 1}
    stores = [PostgresStore(postgres.url, 0) for _ in range(4)]
    for version in range(FIRST_SCHEMA_VERSION + 1, SCHEMA_VERSION + 1):
        with monkeypatch.context() as patch, pytest.raises(StorePermanentError, match="by zero"):
            patch.setattr(
                "plas.store.postgres.migration.list_migrations",
                lambda *arguments, failing_version=version: [
                    (number, script + "SELECT 1 / 0;" * (number == failing_version))
                    for number, script in list_migrations(*arguments)
                ],
            )
            await stores[0].migrate(FIXTURE_LAYOUT, SCHEMA_VERSION)
        assert postgres.execute("SELECT schema_version FROM plas_cell_0.layout") == [(version - 1,)]
    await asyncio.gather(
        *(retry_until_available(lambda s=s: s.open(FIXTURE_LAYOUT)) for s in stores)
    )
    await asyncio.gather(*(store.close() for store in stores))
    assert postgres.execute(query) == expected  # The join now includes the shard.


async def test_running_scheduler_cannot_write_after_a_postgres_migration(postgres, tmp_path):
    unpack_fixture(tmp_path, postgres)
    store = PostgresStore(postgres.url, 0)
    released_calls = (
        "commit_batches(false, 1, '[]'" + ", '{}'" * 9 + ", NULL, NULL, NULL)",
        "send_heartbeat(false, 's', 1, 'h:1', false, 0, 0, NULL)",
        "raise_epoch(false, 0, 1, 1, NULL)",
        "remove_scheduler(false, 's', 1)",
        "update_archive(0)",
        "trim_log(0, 1, 1)",
    )
    with psycopg.connect(postgres.url, autocommit=True) as released:
        released.execute("SET search_path = plas_cell_0")
        for call in released_calls:
            released.execute(f"CALL {call}", prepare=True)
        await store.open(FIXTURE_LAYOUT)
        for call in released_calls:
            with pytest.raises(psycopg.Error, match=r"does not exist|upgrade this|cached plan"):
                released.execute(f"CALL {call}", prepare=True)
    await store.send_heartbeat(SCHEDULER)
    postgres.execute("UPDATE plas_cell_0.layout SET schema_version = 99")
    for operation in (store.send_heartbeat(SCHEDULER), store.open(FIXTURE_LAYOUT)):
        with pytest.raises(StorePermanentError, match="schema version 99"):
            await operation
    await store.close()


async def test_released_scheduler_cannot_write_to_a_migrated_sqlite_store(tmp_path, monkeypatch):
    unpack_fixture(tmp_path)
    for name in ("SCHEMA_VERSION", "MIN_SCHEMA_VERSION"):
        monkeypatch.setattr(f"plas.store.sqlite.client.{name}", FIRST_SCHEMA_VERSION)
    credentials = Credentials("secret", "layout")
    async with serve_sqlite(
        tmp_path / "store-0", f"{HOST}:0", credentials, FIXTURE_LAYOUT
    ) as server:
        store = SqliteClient(f"{HOST}:{server.sockets[0].getsockname()[1]}", credentials)
        with pytest.raises(StorePermanentError, match="supports versions 6 to 6"):
            await store.send_heartbeat(SCHEDULER)
        await store.close()


def test_directory_migration_repeats_only_the_interrupted_step(tmp_path, monkeypatch):
    steps = []

    def fail_once(_directory):
        steps.append("second")
        if len(steps) == 2:
            raise InterruptedError

    migrations = [lambda _: steps.append("first"), fail_once]
    monkeypatch.setattr(data_directory, "DIRECTORY_MIGRATIONS", migrations)
    for _ in range(3):
        with suppress(InterruptedError), data_directory.lock_cluster(tmp_path):
            steps.append("run")
    assert steps == ["first", "second", "second", "run", "run"]
    migrations.pop()
    with pytest.raises(ConfigError, match="has version 3"):
        data_directory.migrate_directory(tmp_path)
