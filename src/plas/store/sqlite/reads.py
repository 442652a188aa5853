"""The reads of a commit, on one SQLite connection."""

import sqlite3
from collections.abc import Iterator
from contextlib import closing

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

# SQLite reads a value whole. As PostgreSQL does by itself, a commit's prompts are therefore split
# into chunks, so that reading one costs the same in a commit of any size. The record precedes them,
# in a row of its own.
CHUNK_BYTES = 64 << 10
RECORD_CHUNK = -1


class SqliteReader:
    """The caller holds the transaction, and translates `sqlite3.Error`."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self._execute = connection.execute

    def perform_reads(self, batch: Batch) -> Iterator[ReadResult]:
        total_bytes = 0
        for read in batch.reads:
            yield (result := self._read(batch.shard, read))
            total_bytes += sum(map(len, result.values + [row.state for row in result.programs]))
            if total_bytes >= MAX_READ_BYTES:
                return

    def _read(self, shard: int, read: Read) -> ReadResult:
        match read:
            case ReadProgram(key, call_keys):
                result = self._read_programs("shard = ? AND key = ?", shard, key)
                query = "SELECT key FROM call_index WHERE shard = ? AND call_key = ?"
                for call_key in call_keys:
                    rows = self._execute(query, (shard, call_key))
                    result.values += [call_key + found_key.encode() for (found_key,) in rows]
                return result
            case ReadCallKeys(key):
                query = """SELECT call_key FROM call_index INDEXED BY program_calls
                           WHERE shard = ? AND key = ?"""
                return ReadResult(values=[row[0] for row in self._execute(query, (shard, key))])
            case ReadProgramKeys(after_key, limit):
                clause = "shard = ? AND key > ? ORDER BY key LIMIT ?"
                return self._read_programs(clause, shard, after_key, limit, state_column="x''")
            case ReadExpired(updated_before_unix_s, limit):
                clause = "shard = ? AND status = 1 AND updated_at < ? ORDER BY updated_at LIMIT ?"
                return self._read_programs(clause, shard, updated_before_unix_s, limit)
            case ReadResults(result_ids):
                query = "SELECT body FROM results WHERE shard = ? AND id = ?"
                cursors = (self._execute(query, (shard, result_id)) for result_id in result_ids)
                return ReadResult(values=[body for rows in cursors for (body,) in rows])
            case ReadPrompts(references):
                return ReadResult(values=list(self._read_prompts(shard, references)))

    def _read_programs(
        self, clause: str, *parameters: int | str, state_column: str = "state"
    ) -> ReadResult:
        query = f"SELECT key, status, {state_column} FROM programs WHERE {clause}"
        result, total_bytes = ReadResult(), 0
        with closing(self._execute(query, parameters)) as rows:
            for key, status, state in rows:
                result.programs.append(StoredProgram(key, ProgramStatus(status), state))
                total_bytes += len(state)
                if total_bytes >= MAX_READ_BYTES:
                    break
        return result

    def _read_prompts(self, shard: int, references: list[PromptReference]) -> Iterator[bytes]:
        [(log_start,)] = self._execute("SELECT log_start FROM shards WHERE shard = ?", (shard,))
        query = "SELECT content FROM archived_prompts WHERE (shard, key, call_index) = (?, ?, ?)"
        for key, index, number, offset, length in references:
            if number < log_start:
                yield from (row[0] for row in self._execute(query, (shard, key, index)))
            elif (content := self.read_logged_prompt(shard, number, offset, length)) is not None:
                yield content

    def read_logged_prompt(self, shard: int, number: int, offset: int, length: int) -> bytes | None:
        first_chunk, start = divmod(offset, CHUNK_BYTES)
        rows = self._execute(
            """SELECT prompts FROM log WHERE shard = ? AND number = ? AND chunk BETWEEN ? AND ?
               ORDER BY chunk""",
            (shard, number, first_chunk, (offset + length - 1) // CHUNK_BYTES),
        )
        content = b"".join([chunk for (chunk,) in rows])[start : start + length]
        return content if len(content) == length else None
