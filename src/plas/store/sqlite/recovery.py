"""What `plas restore`, `plas init` and `plas recover` read and write in a SQLite store.

The last row of `restores` that is not pending has the recovery version. A later, pending row marks
a backup that `plas restore` has put back.
"""

import sqlite3
from typing import Any

from plas.store.interface import Membership, StoreState, build_state
from plas.store.sqlite.checksums import verify_row

_CREATE_TABLE = """CREATE TABLE IF NOT EXISTS restores (
    restored_at_ms INTEGER NOT NULL, is_pending INTEGER NOT NULL, is_forced INTEGER NOT NULL)"""
_VERSIONS_QUERY = """SELECT coalesce(max(restored_at_ms) FILTER (WHERE NOT is_pending), 0),
    coalesce(max(restored_at_ms), 0) FROM restores"""


def record_restore(connection: sqlite3.Connection, restored_at_ms: int) -> None:
    """This works at any schema version. The mark is the latest, whatever the clock says."""
    connection.execute(_CREATE_TABLE)
    restored_at_ms = max(restored_at_ms, read_versions(connection)[1] + 1)
    connection.execute("INSERT INTO restores VALUES (?, TRUE, FALSE)", (restored_at_ms,))


def set_recovery_version(connection: sqlite3.Connection, version: int) -> None:
    connection.execute("DELETE FROM restores WHERE restored_at_ms <= ?", (version,))
    connection.execute("INSERT INTO restores VALUES (?, FALSE, FALSE)", (version,))


def read_versions(connection: sqlite3.Connection) -> tuple[int, int]:
    """Return `Membership.recovery_version` and `StoreState.restored_at_ms`."""
    [(recovery_version, restored_at_ms)] = connection.execute(_VERSIONS_QUERY)
    return recovery_version, restored_at_ms


def read_state(connection: sqlite3.Connection) -> StoreState:
    def read_rows(table: str) -> list[dict[str, Any]]:
        cursor = connection.execute(f"SELECT * FROM {table}")
        names = [column[0] for column in cursor.description]
        return [dict(zip(names, row, strict=True)) for row in cursor]

    tables = {name for (name,) in connection.execute("SELECT name FROM sqlite_master")}
    if "layout" not in tables:
        return StoreState(Membership([], []))
    [layout] = read_rows("layout")
    verify_row("layout", [layout.get(key) for key in ("map_version", "slot_map", "map_checksum")])
    versions = read_versions(connection) if "restores" in tables else (0, 0)
    return build_state(layout, read_rows("schedulers"), read_rows("shards"), *versions)
