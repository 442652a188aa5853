"""`--clear-rollback` marks a store of any release as restored, and migrates none."""

from contextlib import AsyncExitStack, closing

import asyncpg
import pytest

from plas.store.connect import clear_rollback
from plas.store.interface import StoreUnavailableError
from plas.store.migrations.catalog import list_migrations
from plas.store.postgres import migration as postgres_migration
from plas.store.postgres.client import PostgresStore
from plas.store.sqlite import migration as sqlite_migration
from plas.store.sqlite.client import SqliteClient
from plas.store.sqlite.database import SqliteDatabase
from plas.store.sqlite.messages import SetStopReason
from tests.store.test_migration_guard import Cell
from tests.store.test_migrations import FIXTURE_LAYOUT, SCHEDULER
from tests.store.writer import retry_until_available

pytestmark = pytest.mark.anyio


@pytest.mark.parametrize("has_postgres", [False, True])
@pytest.mark.parametrize("schema_version", [6, 11])
async def test_store_of_an_earlier_release_is_cleared_by_one_command(
    request, tmp_path, monkeypatch, has_postgres, schema_version
):
    def list_released_migrations(*arguments):
        return [item for item in list_migrations(*arguments) if item[0] <= schema_version]

    postgres = request.getfixturevalue("postgres") if has_postgres else None
    async with AsyncExitStack() as stack:
        await (cell := Cell()).start(stack, tmp_path, postgres)
        with monkeypatch.context() as patch:
            for module in (postgres_migration, sqlite_migration):
                patch.setattr(module, "list_migrations", list_released_migrations)
            await migrate_store(cell)
        await clear_rollback(cell.config, 0)
        assert cell.read_schema_version() == schema_version
        await retry_until_available(lambda: cell.store.open(FIXTURE_LAYOUT))
        membership = await cell.store.send_heartbeat(SCHEDULER)
        assert (membership.is_restore_pending, membership.is_restore_forced) == (True, False)


async def migrate_store(cell):
    if cell.postgres:
        settings = {"search_path": "plas_cell_0"}
        connection = await asyncpg.connect(cell.postgres.url, server_settings=settings)
        await postgres_migration.migrate_schema(connection, "plas_cell_0", FIXTURE_LAYOUT)
        await connection.close()
    else:
        with closing(SqliteDatabase(cell.directory / "store-0" / "store.sqlite")) as database:
            database.open(FIXTURE_LAYOUT)


@pytest.mark.parametrize("has_postgres", [False, True])
@pytest.mark.parametrize("is_applied", [False, True])
async def test_retry_after_a_lost_reply_does_not_force_the_restore(
    request, tmp_path, monkeypatch, has_postgres, is_applied
):
    store_type = PostgresStore if has_postgres else SqliteClient

    async def lose_reply(store, reason):
        monkeypatch.undo()
        if is_applied:
            await store.set_stop_reason(reason)
        raise StoreUnavailableError("the connection closed")

    postgres = request.getfixturevalue("postgres") if has_postgres else None
    async with AsyncExitStack() as stack:
        await (cell := Cell()).start(stack, tmp_path, postgres)
        await retry_until_available(lambda: cell.store.open(FIXTURE_LAYOUT))
        await cell.store.set_stop_reason("rollback")
        monkeypatch.setattr(store_type, "set_stop_reason", lose_reply)
        for is_forced in (False, True):
            await clear_rollback(cell.config, 0)
            membership = await cell.store.send_heartbeat(SCHEDULER)
            assert membership.is_restore_pending
            assert membership.is_restore_forced == is_forced


async def test_delayed_request_to_sqlite_does_not_force_the_restore(tmp_path, monkeypatch):
    run_operation, delayed_operations = SqliteClient._call, []

    async def delay_first_clear(store, operation):
        if isinstance(operation, SetStopReason) and not delayed_operations:
            delayed_operations.append((store, operation))
            raise StoreUnavailableError("the connection timed out")
        return await run_operation(store, operation)

    async with AsyncExitStack() as stack:
        await (cell := Cell()).start(stack, tmp_path, None)
        await retry_until_available(lambda: cell.store.open(FIXTURE_LAYOUT))
        await cell.store.set_stop_reason("rollback")
        monkeypatch.setattr(SqliteClient, "_call", delay_first_clear)
        await clear_rollback(cell.config, 0)
        await run_operation(*delayed_operations[0])
        membership = await cell.store.send_heartbeat(SCHEDULER)
        assert membership.is_restore_pending
        assert not membership.is_restore_forced
