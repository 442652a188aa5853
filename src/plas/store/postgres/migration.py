"""Creates or upgrades the schema of a cell in PostgreSQL. Several schedulers can try at once."""

import asyncio
from importlib.resources import files
from typing import Any

import asyncpg

from plas.store.interface import (
    MIN_SCHEMA_VERSION,
    Layout,
    Membership,
    PendingMigration,
    ProgramStatus,
    StoreState,
    StoreUnavailableError,
    build_state,
)
from plas.store.migrations.call_index import EMPTY_IMPORT_STATE, PAGE_ROW_COUNT, index_programs
from plas.store.migrations.catalog import (
    FIRST_SCHEMA_VERSION,
    check_layout,
    check_schema_version,
    compute_initial_shard,
    list_migrations,
)

BACKFILL_KEY_COUNT = 1000
LOCK_TIMEOUT_MS = 250
"""Of a migration under load. Every commit queues behind its wait, which a backup can prolong."""
LOCK_RETRY_DELAY_S = 2.0

_HAS_LAYOUT_QUERY = "SELECT to_regclass('layout') IS NOT NULL"
_DROP_ROUTINES = """
DO $$ BEGIN
    EXECUTE (
        SELECT coalesce('DROP ROUTINE ' || string_agg(oid::regprocedure::text, ', '), '')
        FROM pg_proc WHERE pronamespace = current_schema()::regnamespace);
END $$;
"""


async def fill_archive_shards(connection: asyncpg.Connection, layout: Layout) -> None:
    """Set the shard of each archived prompt. PostgreSQL cannot compute the hash of a key."""
    query = """SELECT ARRAY(
        SELECT DISTINCT key FROM archived_prompts WHERE key > $1 ORDER BY 1 LIMIT $2)"""
    keys = [""]
    while keys := await connection.fetchval(query, keys[-1], BACKFILL_KEY_COUNT):
        await connection.execute(
            """UPDATE archived_prompts SET shard = new_shard
               FROM unnest($1::text[], $2::integer[]) AS u (new_key, new_shard), layout
               WHERE key = new_key AND shard <> new_shard AND schema_version = 7""",
            keys,
            [compute_initial_shard(key, layout.shard_count) for key in keys],
        )


async def fill_call_index(connection: asyncpg.Connection, _layout: Layout) -> None:
    query = """SELECT shard, key, status, state FROM programs, layout
               WHERE (shard, key) > ($1, $2) AND schema_version = 10 ORDER BY 1, 2 LIMIT $3"""
    rows: list[Any] = [(0, "")]
    while rows := await connection.fetch(query, *rows[-1][:2], PAGE_ROW_COUNT):
        page = index_programs(map(tuple, rows))
        await connection.execute(
            """WITH deleted AS (
                   DELETE FROM programs USING unnest($4::integer[], $5::text[]) AS r (s, k), layout
                   WHERE shard = s AND key = k AND schema_version = 10),
               targets AS (
                   INSERT INTO programs (shard, key, status, updated_at, state)
                   SELECT s, k, $7, 0, $8 FROM unnest($4::integer[], $6::text[]) AS r (s, k), layout
                   WHERE schema_version = 10 ON CONFLICT DO NOTHING)
               INSERT INTO call_index SELECT * FROM unnest($1::integer[], $2::bytea[], $3::text[])
               ON CONFLICT DO NOTHING""",
            *([entry[column] for entry in page.entries] for column in range(3)),
            *([redirect[column] for redirect in page.redirects] for column in range(3)),
            ProgramStatus.IMPORTING,
            EMPTY_IMPORT_STATE,
        )


BACKFILLS = {8: fill_archive_shards, 11: fill_call_index}
"""Idempotent steps that need Python. Each runs before the migration with its version."""


async def read_pending_migration(connection: asyncpg.Connection) -> PendingMigration | None:
    if not await connection.fetchval(_HAS_LAYOUT_QUERY):
        return None
    stored_version = await connection.fetchval("SELECT schema_version FROM layout")
    if stored_version >= MIN_SCHEMA_VERSION:
        return None
    rows = await connection.fetch("SELECT name, heartbeat_count FROM schedulers")
    return PendingMigration(stored_version, {row[0]: row[1] for row in rows})


async def read_state(connection: asyncpg.Connection) -> StoreState:
    if not await connection.fetchval(_HAS_LAYOUT_QUERY):
        return StoreState(Membership([], []))
    layout = await connection.fetchrow(
        """SELECT *, nullif(current_setting('plas.restored_at_ms', true), '')::bigint
           AS marked_at_ms FROM layout"""
    )
    if layout is None:
        raise StoreUnavailableError("the table layout is empty, as during a pg_restore")
    check_schema_version(layout["schema_version"])
    return build_state(
        dict(layout),
        map(dict, await connection.fetch("SELECT * FROM schedulers")),
        map(dict, await connection.fetch("SELECT * FROM shards ORDER BY shard")),
        layout.get("restored_at_ms", 0),
        layout["marked_at_ms"] or 0,
    )


async def migrate_schema(
    connection: asyncpg.Connection,
    schema: str,
    layout: Layout,
    target_version: int = MIN_SCHEMA_VERSION,
) -> None:
    """Run each missing migration of `schema`, which is the connection's `search_path`."""
    stored_version = None
    if await connection.fetchval(_HAS_LAYOUT_QUERY):
        query = "SELECT schema_version, cell, cell_count, shard_count FROM layout"
        [(stored_version, *stored_layout)] = await connection.fetch(query)
        check_layout(Layout(*stored_layout), layout)
    for version, script in list_migrations("postgres", stored_version, target_version):
        if version in BACKFILLS:
            await BACKFILLS[version](connection, layout)
        # A script is one message and one transaction, so a paused client holds no lock.
        try:
            await connection.execute(_build_transaction(schema, layout, version, script))
        except asyncpg.DuplicateTableError:
            pass  # Another scheduler was first.
        except asyncpg.LockNotAvailableError as error:
            await asyncio.sleep(LOCK_RETRY_DELAY_S)
            message = "a backup or another long transaction blocks its migration"
            raise StoreUnavailableError(message) from error


def _build_transaction(schema: str, layout: Layout, version: int, script: str) -> str:
    if version == FIRST_SCHEMA_VERSION:
        return f"""
            SELECT pg_advisory_xact_lock(hashtext('{schema}'));
            CREATE SCHEMA IF NOT EXISTS {schema};
            {script}
            INSERT INTO layout
                VALUES ({version}, {layout.cell}, {layout.cell_count}, {layout.shard_count});
            INSERT INTO shards (shard) SELECT generate_series(0, {layout.shard_count - 1});
            INSERT INTO archive_positions (shard) SELECT shard FROM shards;"""
    if version >= MIN_SCHEMA_VERSION:
        for name in (
            "procedures.sql",
            "integrity.sql",
            "durability.sql",
            "trimming.sql",
            "recovery.sql",
        ):
            script += files("plas.store.postgres").joinpath(name).read_text()
    timeout = f"SET LOCAL lock_timeout = {LOCK_TIMEOUT_MS};" * (version > MIN_SCHEMA_VERSION)
    return f"""{timeout}
        LOCK layout;
        DO $$ BEGIN
            IF (SELECT schema_version FROM layout) >= {version} THEN RAISE duplicate_table; END IF;
        END $$;
        LOCK schedulers, shards, archive_positions;
        ALTER TABLE layout REPLICA IDENTITY FULL;  -- A publication rejects the UPDATE otherwise.
        UPDATE layout SET schema_version = {version};
        UPDATE shards SET epoch = epoch + 1 WHERE epoch > 0;
        {_DROP_ROUTINES}
        {script}"""
