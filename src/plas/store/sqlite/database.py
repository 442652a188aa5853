"""The SQLite back end: the operations of `Store`, synchronous and on one connection."""

import shutil
import sqlite3
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

import msgspec

from plas.protocol.call_keys import CALL_KEY_BYTES, split_bytes
from plas.protocol.statistics import StoreStatus
from plas.store.interface import (
    LOG_PAGE_BYTES,
    MAX_READ_BYTES,
    SCHEMA_VERSION,
    Acquisition,
    Batch,
    CommitStatus,
    Layout,
    Lookup,
    Membership,
    Outcome,
    PendingMigration,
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
    SchedulerRow,
    ShardRow,
    StoredProgram,
    StorePermanentError,
    StoreUnavailableError,
)
from plas.store.sqlite.migration import migrate_database, read_schema_version

# A checkpoint delays the commit that triggers it, so checkpoints are small.
_PRAGMAS = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA fullfsync = ON;
PRAGMA secure_delete = FAST;
PRAGMA cache_size = -65536;
PRAGMA wal_autocheckpoint = 500;
PRAGMA journal_size_limit = 67108864;
"""

# SQLite reads a value whole. As PostgreSQL does by itself, a commit's prompts are therefore split
# into chunks, so that reading one costs the same in a commit of any size. The record precedes them,
# in a row of its own.
CHUNK_BYTES = 64 << 10
RECORD_CHUNK = -1

# Log rows before `log_start` are deleted a few at a time, so that no transaction is long. A commit
# deletes more than it adds, and heartbeats cover the shards that rarely commit.
_TRIMMED_ROWS_PER_NEW_ROW = 2
_TRIMMED_ROWS_PER_HEARTBEAT = 128

_TRANSIENT_ERROR_CODES = (
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_PROTOCOL,
)


@contextmanager
def _translate_errors() -> Iterator[None]:
    try:
        yield
    except sqlite3.Error as error:
        is_transient = getattr(error, "sqlite_errorcode", 0) & 0xFF in _TRANSIENT_ERROR_CODES
        error_type = StoreUnavailableError if is_transient else StorePermanentError
        raise error_type(f"SQLite failed: {error}") from error


class SqliteDatabase:
    """Every method raises `StoreUnavailableError` if the disk fails or is full.

    `Store.commit` and `Store.acquire_shard` are each split into a write and reads, so that writes
    can share a transaction and reads can run on other connections.
    """

    def __init__(self, path: Path | str = ":memory:", clock: Callable[[], float] = time.time):
        self._clock = clock
        with _translate_errors():
            self._connection = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
            try:
                self._connection.executescript(_PRAGMAS)
            except sqlite3.Error:
                self._connection.close()
                raise
        self._execute = self._connection.execute

    @contextmanager
    def transaction(self) -> Iterator[None]:
        """Commit the enclosed operations together. A nested use joins the outer transaction."""
        if self._connection.in_transaction:
            yield
            return
        with _translate_errors(), self._connection:
            self._execute("BEGIN")
            yield

    def read_pending_migration(self, layout: Layout) -> PendingMigration | None:
        """It has no heartbeats, because the server accepts only schedulers of its own version."""
        with _translate_errors():
            version = read_schema_version(self._connection, layout) or SCHEMA_VERSION
        return PendingMigration(version, {}) if version < SCHEMA_VERSION else None

    def open(self, layout: Layout) -> None:
        with _translate_errors():
            migrate_database(self._connection, layout)

    def check_writable(self) -> None:
        [(stop_reason,)] = self._execute("SELECT stop_reason FROM layout")
        if stop_reason is not None:
            raise StorePermanentError(stop_reason)

    def set_stop_reason(self, reason: str | None, min_epoch: int = 0) -> None:
        with self.transaction():
            self._execute("UPDATE layout SET stop_reason = ?", (reason,))
            if reason is not None:
                self._execute("UPDATE shards SET epoch = max(epoch + 1, ?)", (min_epoch,))

    def exchange_slot_map(self, version: int, body: bytes, shard_count: int) -> bytes:
        with self.transaction():
            update = "UPDATE layout SET map_version = ?, slot_map = ? WHERE map_version < ?"
            if self._execute(update, (version, body, version)).rowcount:
                self._connection.executemany(
                    "INSERT OR IGNORE INTO shards (shard) VALUES (?)", zip(range(shard_count))
                )
            self._force_flush(0)
            [(stored_body,)] = self._execute("SELECT slot_map FROM layout")
            if body and stored_body == body:
                self._execute(
                    """UPDATE shards SET epoch = epoch + 1, owner_incarnation = 0,
                           log_start = commit_number + 1, replay_start = commit_number + 1
                       WHERE shard >= ? AND log_start <= commit_number""",
                    (shard_count,),
                )
            return bytes(stored_body)

    def write_batches(self, batches: list[Batch]) -> list[CommitStatus]:
        with self.transaction():
            return [self._write_batch(batch) for batch in batches]

    def read_outcomes(self, batches: list[Batch], statuses: list[CommitStatus]) -> list[Outcome]:
        """Perform the reads of batches that `write_batches` has committed."""
        outcomes = [Outcome(status) for status in statuses]
        with self.transaction():
            for batch, outcome in zip(batches, outcomes, strict=True):
                if outcome.status is CommitStatus.COMMITTED and batch.reads:
                    self._check_epoch(batch.shard, batch.epoch)
                    outcome.reads = list(self._perform_reads(batch))
        return outcomes

    def are_keys_absent(self, lookup: Lookup) -> bool:
        shard = lookup.shard

        def has_row(source: str, value: int | str | bytes) -> bool:
            query = f"SELECT 1 FROM {source} ? AND shard = ?"
            return bool(self._execute(query, (value, shard)).fetchall())

        with self.transaction():
            return has_row("shards WHERE commit_number >=", lookup.commit_number) and not (
                any(has_row("programs WHERE key =", key) for key in lookup.program_keys)
                or any(has_row("call_index WHERE call_key =", key) for key in lookup.call_keys)
            )

    def send_heartbeat(self, scheduler: SchedulerRow) -> Membership:
        with self.transaction():
            self._execute(
                """REPLACE INTO schedulers VALUES (:name, :incarnation, :address, :is_draining,
                   1 + coalesce((SELECT heartbeat_count FROM schedulers WHERE name = :name), 0),
                   :gateway_count, :host_count, :round_trip_us)""",
                msgspec.structs.asdict(scheduler),
            )
            schedulers = [
                SchedulerRow(name, incarnation, address, bool(is_draining), *counts)
                for name, incarnation, address, is_draining, *counts in self._execute(
                    "SELECT * FROM schedulers ORDER BY name"
                )
            ]
            query = "SELECT shard, epoch, owner_incarnation, commit_number FROM shards ORDER BY 1"
            shards = [ShardRow(*row) for row in self._execute(query)]
            for row in shards:
                if row.is_maintained_by(scheduler.incarnation):
                    self._trim_log(row.shard, _TRIMMED_ROWS_PER_HEARTBEAT)
            [(map_version,)] = self._execute("SELECT map_version FROM layout")
            return Membership(schedulers, shards, map_version)

    def remove_scheduler(self, name: str, incarnation: int) -> None:
        with self.transaction():
            self._execute(
                "DELETE FROM schedulers WHERE name = ? AND incarnation = ?", (name, incarnation)
            )

    def raise_epoch(self, shard: int, epoch: int, incarnation: int) -> Acquisition | None:
        """Return the acquisition without its records."""
        with self.transaction():
            cursor = self._execute(
                """UPDATE shards SET epoch = epoch + 1, owner_incarnation = ?
                   WHERE shard = ? AND epoch = ?""",
                (incarnation, shard, epoch),
            )
            if not cursor.rowcount:
                return None
            [row] = self._execute(
                "SELECT epoch, commit_number, log_start, replay_start FROM shards WHERE shard = ?",
                (shard,),
            )
            return Acquisition(*row)

    def read_log(self, shard: int, epoch: int, first_number: int) -> list[bytes]:
        """Return a page of the records of a shard whose `epoch` has been committed."""
        query = f"""SELECT number, record FROM log
                    WHERE shard = ? AND number >= ? AND chunk = {RECORD_CHUNK} ORDER BY number"""
        records: list[bytes] = []
        page_bytes = 0
        with self.transaction(), closing(self._execute(query, (shard, first_number))) as rows:
            self._check_epoch(shard, epoch)
            for number, record in rows:
                if page_bytes >= LOG_PAGE_BYTES or number != first_number + len(records):
                    break
                records.append(record)
                page_bytes += len(record)
        if not records:
            raise StorePermanentError(f"the log of shard {shard} lacks commit {first_number}")
        return records

    def read_status(self) -> StoreStatus:
        with self.transaction():
            [(path, size_bytes)] = self._execute(
                """SELECT file, page_count * page_size
                   FROM pragma_database_list, pragma_page_count, pragma_page_size WHERE seq = 0"""
            )
        disk = shutil.disk_usage(Path(path).parent)
        return StoreStatus(size_bytes, disk.free, disk.total)

    def close(self) -> None:
        self._connection.close()

    def _check_epoch(self, shard: int, epoch: int) -> None:
        """A read must not see the writes of a later owner."""
        query = "SELECT 1 FROM shards WHERE shard = ? AND epoch = ?"
        if not self._execute(query, (shard, epoch)).fetchall():
            raise StoreUnavailableError(f"epoch {epoch} of shard {shard} ended during a read")

    def _force_flush(self, shard: int) -> None:
        """Write a row, so that the log is flushed before a repeated operation is acknowledged.

        A crash between a write and its fsync leaves that write visible but not durable.
        """
        self._execute("UPDATE shards SET write_count = write_count + 1 WHERE shard = ?", (shard,))

    def _write_batch(self, batch: Batch) -> CommitStatus:
        self._force_flush(batch.shard)
        [(epoch, commit_number)] = self._execute(
            "SELECT epoch, commit_number FROM shards WHERE shard = ?", (batch.shard,)
        ).fetchall()
        if epoch > batch.epoch:
            return CommitStatus.FENCED
        if epoch < batch.epoch or commit_number < batch.number - 1:
            return CommitStatus.COMMIT_MISSING
        if commit_number < batch.number:
            self._apply_batch(batch)
        return CommitStatus.COMMITTED

    def _apply_batch(self, batch: Batch) -> None:
        shard, now = batch.shard, self._clock()
        log_rows = [(shard, batch.number, RECORD_CHUNK, batch.record, b"")] + [
            (shard, batch.number, chunk, b"", batch.prompts[offset : offset + CHUNK_BYTES])
            for chunk, offset in enumerate(range(0, len(batch.prompts), CHUNK_BYTES))
        ]
        self._trim_log(shard, _TRIMMED_ROWS_PER_NEW_ROW * len(log_rows))
        self._execute(
            "UPDATE shards SET commit_number = ?, log_start = ?, replay_start = ? WHERE shard = ?",
            (batch.number, batch.log_start, batch.replay_start, shard),
        )
        self._execute_many("INSERT INTO log VALUES (?, ?, ?, ?, ?)", log_rows)
        self._execute_many(
            "INSERT INTO results VALUES (?, ?, ?)", [(shard, *row) for row in batch.results]
        )
        self._execute_many(
            "REPLACE INTO programs VALUES (?, ?, ?, ?, ?)",
            [(key, shard, int(status), now, state) for key, status, state in batch.programs],
        )
        self._execute_many(
            "INSERT INTO archived_prompts VALUES (?, ?, ?, ?) ON CONFLICT DO NOTHING",
            [
                (shard, key, index, self._read_logged_prompt(shard, *location))
                for key, index, *location in batch.archived_prompts
            ],
        )
        self._execute_many(
            "DELETE FROM archived_prompts WHERE shard = ? AND key = ?",
            [(shard, key) for key in batch.dropped_prompts],
        )
        for table in ("programs", "call_index"):
            self._execute_many(
                f"DELETE FROM {table} WHERE shard = ? AND key = ?",
                [(shard, key) for key in batch.dropped_programs],
            )
        self._execute_many(
            "INSERT INTO call_index VALUES (?, ?, ?) ON CONFLICT DO NOTHING",
            [
                (shard, call_key, key)
                for key, call_keys in batch.call_keys
                for call_key in split_bytes(call_keys, CALL_KEY_BYTES)
            ],
        )
        self._execute_many(
            "DELETE FROM results WHERE shard = ? AND id = ?",
            [(shard, result_id) for result_id in batch.dropped_results],
        )

    def _execute_many(self, statement: str, rows: Sequence[tuple[Any, ...]]) -> None:
        if rows:
            self._connection.executemany(statement, rows)

    def _trim_log(self, shard: int, row_count: int) -> None:
        self._execute(
            """DELETE FROM log WHERE rowid IN (
                   SELECT log.rowid FROM shards JOIN log USING (shard)
                   WHERE shard = ? AND number < log_start ORDER BY number LIMIT ?)""",
            (shard, row_count),
        )

    def _perform_reads(self, batch: Batch) -> Iterator[ReadResult]:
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
            elif (content := self._read_logged_prompt(shard, number, offset, length)) is not None:
                yield content

    def _read_logged_prompt(
        self, shard: int, number: int, offset: int, length: int
    ) -> bytes | None:
        first_chunk, start = divmod(offset, CHUNK_BYTES)
        rows = self._execute(
            """SELECT prompts FROM log WHERE shard = ? AND number = ? AND chunk BETWEEN ? AND ?
               ORDER BY chunk""",
            (shard, number, first_chunk, (offset + length - 1) // CHUNK_BYTES),
        )
        content = b"".join([chunk for (chunk,) in rows])[start : start + length]
        return content if len(content) == length else None
