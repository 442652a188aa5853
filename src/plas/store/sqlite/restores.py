"""The record of an operator's restores. It can be written at any schema version."""

import sqlite3

from plas.store.migrations.catalog import FIRST_STOP_REASON_VERSION

_CREATE_TABLE = """CREATE TABLE IF NOT EXISTS restores (
    restored_at_ms INTEGER NOT NULL, is_pending INTEGER NOT NULL, is_forced INTEGER NOT NULL)"""


def record_restore(
    connection: sqlite3.Connection, restored_at_ms: int, is_forced: bool = False
) -> None:
    """The recorded time exceeds the previous one, whatever the clock says."""
    restored_at_ms = max(restored_at_ms, read_clear_time(connection) + 1)
    connection.execute("INSERT INTO restores VALUES (?, TRUE, ?)", (restored_at_ms, is_forced))


def clear_stop(connection: sqlite3.Connection, now_ms: int) -> None:
    """Record a restore, which is forced if one was pending in a store that had not stopped."""
    connection.execute(_CREATE_TABLE)
    [(version,)] = connection.execute("SELECT schema_version FROM layout")
    update = "UPDATE layout SET stop_reason = NULL WHERE stop_reason IS NOT NULL"
    had_stopped = version >= FIRST_STOP_REASON_VERSION and connection.execute(update).rowcount
    record_restore(connection, now_ms, is_forced=not had_stopped and read_restore(connection)[1])


def read_clear_time(connection: sqlite3.Connection) -> int:
    """Return the `restored_at_ms` of the last clear or restore, at any schema version."""
    connection.execute(_CREATE_TABLE)
    return read_restore(connection)[0]


def read_restore(connection: sqlite3.Connection) -> tuple[int, bool, bool]:
    """Return `restored_at_ms`, `is_restore_pending` and `is_restore_forced` of `Membership`."""
    query = "SELECT restored_at_ms, is_pending, is_forced FROM restores ORDER BY 1 DESC LIMIT 1"
    [(restored_at_ms, is_pending, is_forced)] = connection.execute(query).fetchall() or [(0, 0, 0)]
    return restored_at_ms, bool(is_pending), bool(is_forced)
