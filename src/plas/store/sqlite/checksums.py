"""Checksums of rows, because SQLite returns a damaged page as it finds it.

A row's last column is the checksum of all others, so it covers the key too.
"""

import sqlite3
import zlib
from collections.abc import Iterable, Sequence
from typing import Any

import msgspec

from plas.store.interface import StorePermanentError

FIRST_CHECKSUM_VERSION = 12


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


def verify_log(connection: sqlite3.Connection) -> None:
    """Like `renew_log_checksums`, this accepts a database of any schema version."""
    if _has_checksums(connection):
        for row in connection.execute("SELECT * FROM log"):
            verify_row("log", row)


def renew_log_checksums(connection: sqlite3.Connection) -> None:
    """Accept the changes to the log since `verify_log`."""
    if _has_checksums(connection):
        connection.create_function("compute_checksum", -1, compute_checksum)
        checksum = "compute_checksum(shard, number, chunk, record, prompts)"
        connection.execute(f"UPDATE log SET checksum = {checksum} WHERE checksum <> {checksum}")


def _has_checksums(connection: sqlite3.Connection) -> bool:
    [(version,)] = connection.execute("SELECT schema_version FROM layout")
    return bool(version >= FIRST_CHECKSUM_VERSION)
