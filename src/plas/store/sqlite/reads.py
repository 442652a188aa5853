"""The reads of a commit, on one SQLite connection."""

import sqlite3
from collections.abc import Iterator
from contextlib import closing
from typing import Any

from plas.store.interface import (
    MAX_READ_BYTES,
    Batch,
    ProgramStatus,
    PromptReference,
    Read,
    ReadCallKeys,
    ReadExpired,
    ReadProgram,
    ReadProgramKeys,
    ReadPrompts,
    ReadResult,
    ReadResults,
    StoredProgram,
)
from plas.store.sqlite.checksums import build_corruption_error, verify_row

# SQLite reads a value whole. As PostgreSQL does by itself, a commit's prompts are therefore split
# into chunks, so that reading one costs the same in a commit of any size. The record precedes them,
# in a row of its own.
CHUNK_BYTES = 64 << 10
RECORD_CHUNK = -1


def _build_row_queries(table: str, *columns: str) -> tuple[str, str]:
    """Return the query of a row by its primary key, and that of the two neighbors of the key.

    A search that a damaged index entry misleads ends beside that entry, so a key is absent only if
    both neighbors agree with their rows. The rows of `call_index` are its index entries.
    """
    key, parameters = ", ".join(columns), ", ".join("?" * len(columns))
    comparison = " AND ".join(f"stored.{column} = entry.{column}" for column in columns)
    selection = f"EXISTS (SELECT 1 FROM {table} AS stored NOT INDEXED "
    selection += f"WHERE stored.rowid = entry.rowid AND {comparison})"
    neighbors = (
        f"""SELECT * FROM (SELECT {"*" if table == "call_index" else selection}
            FROM {table} AS entry WHERE ({key}) {operator} ({parameters})
            ORDER BY {", ".join(f"{column} {order}" for column in columns)} LIMIT 1)"""
        for operator, order in (("<", "DESC"), (">", "ASC"))
    )
    return f"SELECT * FROM {table} WHERE ({key}) = ({parameters})", " UNION ALL ".join(neighbors)


_ROW_QUERIES = {
    table: _build_row_queries(table, "shard", *columns)
    for table, *columns in (
        ("programs", "key"),
        ("call_index", "call_key"),
        ("results", "id"),
        ("archived_prompts", "key", "call_index"),
    )
}


class SqliteReader:
    """The caller holds the transaction, and translates `sqlite3.Error`."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self._execute = connection.execute

    def perform_reads(self, batch: Batch) -> Iterator[ReadResult]:
        total_bytes = 0
        for read in batch.reads:
            yield (result := self.perform_read(batch.shard, read))
            total_bytes += sum(map(len, result.values + [row.state for row in result.programs]))
            if total_bytes >= MAX_READ_BYTES:
                return

    def read_row(self, table: str, *key: int | str | bytes) -> list[Any] | None:
        """Return the verified values of the row with the primary key `key`, or None."""
        query, neighbor_query = _ROW_QUERIES[table]
        if rows := self._execute(query, key).fetchall():
            return verify_row(table, rows[0])
        for row in self._execute(neighbor_query, key * 2):
            if table == "call_index":
                verify_row(table, row)
            elif not row[0]:
                raise build_corruption_error(table)
        return None

    def perform_read(self, shard: int, read: Read) -> ReadResult:
        match read:
            case ReadProgram(key, call_keys):
                row = self.read_row("programs", shard, key)
                entries = (self.read_row("call_index", shard, call_key) for call_key in call_keys)
                return ReadResult(
                    [_build_program(row)] if row else [],
                    [entry[1] + entry[2].encode() for entry in entries if entry],
                )
            case ReadCallKeys(key):
                query = """SELECT * FROM call_index INDEXED BY program_calls
                           WHERE shard = ? AND key = ?"""
                rows = self._execute(query, (shard, key))
                return ReadResult(values=[verify_row("call_index", row)[1] for row in rows])
            case ReadProgramKeys(after_key, limit):
                query = """SELECT key, status FROM programs
                           WHERE shard = ? AND key > ? ORDER BY key LIMIT ?"""
                rows = self._execute(query, (shard, after_key, limit))
                return ReadResult([StoredProgram(k, ProgramStatus(s), b"") for k, s in rows])
            case ReadExpired(cutoff_s, limit, status):
                return self._read_expired_programs(status, shard, cutoff_s, limit)
            case ReadResults(result_ids):
                results = (self.read_row("results", shard, result_id) for result_id in result_ids)
                return ReadResult(values=[row[-1] for row in results if row])
            case ReadPrompts(references):
                return ReadResult(values=list(self._read_prompts(shard, references)))

    def _read_expired_programs(self, status: ProgramStatus, *parameters: float) -> ReadResult:
        # Only a literal status selects its partial index.
        query = f"""SELECT * FROM programs WHERE shard = ? AND status = {status:d}
                    AND updated_at < ? ORDER BY updated_at LIMIT ?"""
        result, total_bytes = ReadResult(), 0
        with closing(self._execute(query, parameters)) as rows:
            for row in rows:
                result.programs.append(_build_program(verify_row("programs", row)))
                total_bytes += len(result.programs[-1].state)
                if total_bytes >= MAX_READ_BYTES:
                    break
        return result

    def _read_prompts(self, shard: int, references: list[PromptReference]) -> Iterator[bytes]:
        [(log_start,)] = self._execute("SELECT log_start FROM shards WHERE shard = ?", (shard,))
        for key, index, number, offset, length in references:
            if number < log_start:
                if row := self.read_row("archived_prompts", shard, key, index):
                    yield row[-1]
            elif (content := self.read_logged_prompt(shard, number, offset, length)) is not None:
                yield content

    def read_logged_prompt(self, shard: int, number: int, offset: int, length: int) -> bytes | None:
        first_chunk, start = divmod(offset, CHUNK_BYTES)
        rows = self._execute(
            """SELECT * FROM log WHERE shard = ? AND number = ? AND chunk BETWEEN ? AND ?
               ORDER BY chunk""",
            (shard, number, first_chunk, (offset + length - 1) // CHUNK_BYTES),
        )
        content = b"".join([verify_row("log", row)[-1] for row in rows])[start : start + length]
        return content if len(content) == length else None


def _build_program(values: list[Any]) -> StoredProgram:
    key, _, status, _, state = values
    return StoredProgram(key, ProgramStatus(status), state)
