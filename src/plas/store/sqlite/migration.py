"""Creates or upgrades the schema of a SQLite store."""

import sqlite3

from plas.store.interface import MIN_SCHEMA_VERSION, Layout, ProgramStatus
from plas.store.migrations.call_index import EMPTY_IMPORT_STATE, PAGE_ROW_COUNT, index_programs
from plas.store.migrations.catalog import (
    FIRST_SCHEMA_VERSION,
    check_layout,
    compute_initial_shard,
    list_migrations,
)
from plas.store.sqlite.checksums import (
    create_shard_triggers,
    fill_checksums,
    register_checksum_function,
)


def read_schema_version(connection: sqlite3.Connection, layout: Layout) -> int | None:
    """Return None for a new store. Raises `StorePermanentError` if it has another layout."""
    if not connection.execute("SELECT 1 FROM sqlite_master WHERE name = 'layout'").fetchall():
        return None
    query = "SELECT schema_version, cell, cell_count, shard_count FROM layout"
    [(stored_version, *stored_layout)] = connection.execute(query)
    check_layout(Layout(*stored_layout), layout)
    return int(stored_version)


def fill_call_index(connection: sqlite3.Connection) -> None:
    query = """SELECT shard, key, status, state FROM programs
               WHERE (shard, key) > (?, ?) ORDER BY 1, 2 LIMIT ?"""
    rows = [(0, "", 0, b"")]
    with connection:
        connection.execute("BEGIN")
        while rows := connection.execute(query, (*rows[-1][:2], PAGE_ROW_COUNT)).fetchall():
            page = index_programs(rows)
            connection.executemany(
                "INSERT OR IGNORE INTO call_index (shard, call_key, key) VALUES (?, ?, ?)",
                page.entries,
            )
            connection.executemany(
                "DELETE FROM programs WHERE shard = ? AND key = ?",
                [(shard, key) for shard, key, _ in page.redirects],
            )
            connection.executemany(
                """INSERT OR IGNORE INTO programs (shard, key, status, updated_at, state)
                   VALUES (?, ?, ?, 0, ?)""",
                [
                    (shard, key, ProgramStatus.IMPORTING, EMPTY_IMPORT_STATE)
                    for shard, _, key in page.redirects
                ],
            )


BACKFILLS = {11: fill_call_index, 13: fill_checksums}
"""Idempotent steps that need Python. Each runs before the migration with its version."""


def migrate_database(
    connection: sqlite3.Connection, layout: Layout, target_version: int = MIN_SCHEMA_VERSION
) -> int:
    """Run each missing migration in its own transaction, and return the schema version.

    No transaction may be open if a migration is missing.
    """
    register_checksum_function(connection)
    stored_version = read_schema_version(connection, layout)
    for version, script in list_migrations("sqlite", stored_version, target_version):
        if version in BACKFILLS:
            BACKFILLS[version](connection)
        if version == FIRST_SCHEMA_VERSION:
            script += f"""
                INSERT INTO layout
                    VALUES ({version}, {layout.cell}, {layout.cell_count}, {layout.shard_count});
                INSERT INTO shards (shard)
                    VALUES {", ".join(f"({shard})" for shard in range(layout.shard_count))};"""
        else:
            create_shard_triggers(connection)
            script = f"UPDATE shards SET epoch = epoch + 1 WHERE epoch > 0; {script}"
        connection.create_function("compute_initial_shard", 2, compute_initial_shard)
        with connection:
            connection.executescript(
                f"""BEGIN; {script}
                UPDATE layout SET schema_version = {version};"""
            )
    return max(stored_version or 0, target_version)
