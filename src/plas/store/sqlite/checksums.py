"""Checksums of rows, because SQLite returns a damaged page as it finds it.

A row's last column is the checksum of all others, so it covers the key too.
"""

import sqlite3
import zlib
from collections.abc import Iterable, Sequence
from typing import Any

import msgspec

from plas.store.interface import StorePermanentError

DATA_TABLES = ("log", "results", "programs", "archived_prompts", "call_index")
FILL_ROW_COUNT = 256


def compute_checksum(*values: object) -> int:
    return zlib.crc32(msgspec.msgpack.encode(values))


def append_checksums(rows: Iterable[tuple[Any, ...]]) -> list[tuple[Any, ...]]:
    return [(*row, compute_checksum(*row)) for row in rows]


def verify_row(table: str, row: Sequence[Any]) -> list[Any]:
    """Return the values of `row` before its checksum, which is None if it has none."""
    *values, checksum = row
    if checksum not in (None, compute_checksum(*values)):
        raise build_corruption_error(table)
    return values


def build_corruption_error(table: str) -> StorePermanentError:
    return StorePermanentError(f"a row of the SQLite table {table} is corrupt; restore a backup")


def verify_database(connection: sqlite3.Connection) -> None:
    """Like `renew_log_checksums`, this accepts a database of any schema version."""
    for table in ("shards", *DATA_TABLES):
        if _has_checksums(connection, table):
            for row in connection.execute(f"SELECT * FROM {table}"):
                verify_row(table, row)
    if "map_checksum" in _list_columns(connection, "layout"):
        read_slot_map(connection)


def read_slot_map(connection: sqlite3.Connection) -> bytes:
    [row] = connection.execute("SELECT map_version, slot_map, map_checksum FROM layout")
    return bytes(verify_row("layout", row)[1])


def renew_log_checksums(connection: sqlite3.Connection) -> None:
    """Accept the changes to the log since `verify_database`."""
    if _has_checksums(connection, "log"):
        register_checksum_function(connection)
        checksum = _build_expression(connection, "log")
        connection.execute(f"UPDATE log SET checksum = {checksum} WHERE checksum <> {checksum}")


def register_checksum_function(connection: sqlite3.Connection) -> None:
    connection.create_function("compute_checksum", -1, compute_checksum)


def fill_checksums(connection: sqlite3.Connection) -> None:
    """Add the missing checksums, in short transactions that need no space for a second copy."""
    for table in DATA_TABLES:
        key, last_key = ("shard, call_key", (-1, b"")) if table == "call_index" else ("rowid", (0,))
        parameters = ", ".join("?" * len(last_key))
        condition = f"({key}) > ({parameters})"
        query = f"SELECT {key} FROM {table} WHERE {condition} ORDER BY {key} LIMIT {FILL_ROW_COUNT}"
        update = f"""UPDATE {table} SET checksum = {_build_expression(connection, table)}
                     WHERE {condition} AND ({key}) <= ({parameters}) AND checksum IS NULL"""
        while keys := connection.execute(query, last_key).fetchall():
            connection.execute(update, (*last_key, *keys[-1]))
            last_key = keys[-1]


def create_shard_triggers(connection: sqlite3.Connection) -> None:
    """Make each write of `connection` to `shards` verify the row's checksum, and then renew it.

    The triggers are temporary, because other programs lack the function `compute_checksum`.
    """
    if not _has_checksums(connection, "shards"):
        return
    renewal = f"""UPDATE shards SET checksum = {_build_expression(connection, "shards")}
                  WHERE shard = new.shard;"""
    connection.execute(
        f"CREATE TEMP TRIGGER IF NOT EXISTS insert_shard AFTER INSERT ON shards BEGIN {renewal} END"
    )
    connection.execute(
        f"""CREATE TEMP TRIGGER IF NOT EXISTS update_shard
            AFTER UPDATE OF {", ".join(_list_columns(connection, "shards")[:-1])} ON shards BEGIN
                SELECT raise(ABORT, '{build_corruption_error("shards")}')
                WHERE old.checksum <> {_build_expression(connection, "shards", "old.")};
                {renewal}
            END"""
    )


def _build_expression(connection: sqlite3.Connection, table: str, prefix: str = "") -> str:
    columns = (prefix + column for column in _list_columns(connection, table)[:-1])
    return f"compute_checksum({', '.join(columns)})"


def _list_columns(connection: sqlite3.Connection, table: str) -> list[str]:
    return [row[1] for row in connection.execute(f"PRAGMA table_info({table})")]


def _has_checksums(connection: sqlite3.Connection, table: str) -> bool:
    return "checksum" in _list_columns(connection, table)
