"""The SQLite back end: the operations of `Store`, synchronous and on one connection."""

import sqlite3
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

import msgspec

from plas.store.interface import (
    LOG_PAGE_BYTES,
    MAX_READ_BYTES,
    SCHEMA_VERSION,
    Acquisition,
    Batch,
    CommitStatus,
    Layout,
    Membership,
    Outcome,
    ProgramStatus,
    PromptReference,
    Read,
    ReadExpired,
    ReadProgram,
    ReadPrompts,
    ReadResult,
    ReadResults,
    SchedulerRow,
    ShardRow,
    StoredProgram,
    StoreRefusedError,
    StoreUnavailableError,
)
from plas.store.layout import check_layout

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

# schema.sql gives the reasons for these tables.
_SCHEMA = """
CREATE TABLE layout (
    schema_version INTEGER NOT NULL, cell INTEGER NOT NULL,
    cell_count INTEGER NOT NULL, shard_count INTEGER NOT NULL);
CREATE TABLE schedulers (
    name TEXT PRIMARY KEY, incarnation INTEGER NOT NULL, address TEXT NOT NULL,
    is_draining INTEGER NOT NULL, heartbeat_count INTEGER NOT NULL,
    gateway_count INTEGER NOT NULL, host_count INTEGER NOT NULL);
CREATE TABLE shards (
    shard INTEGER PRIMARY KEY, epoch INTEGER NOT NULL DEFAULT 0,
    owner_incarnation INTEGER NOT NULL DEFAULT 0, commit_number INTEGER NOT NULL DEFAULT 0,
    log_start INTEGER NOT NULL DEFAULT 1, replay_start INTEGER NOT NULL DEFAULT 1,
    write_count INTEGER NOT NULL DEFAULT 0);
CREATE TABLE log (
    shard INTEGER NOT NULL, number INTEGER NOT NULL, chunk INTEGER NOT NULL,
    record BLOB NOT NULL, prompts BLOB NOT NULL, PRIMARY KEY (shard, number, chunk));
CREATE TABLE results (
    shard INTEGER NOT NULL, id INTEGER NOT NULL, body BLOB NOT NULL, PRIMARY KEY (shard, id));
CREATE TABLE programs (
    key TEXT PRIMARY KEY, shard INTEGER NOT NULL, status INTEGER NOT NULL,
    updated_at REAL NOT NULL, state BLOB NOT NULL);
CREATE INDEX dormant_programs ON programs (shard, updated_at) WHERE status = 1;
CREATE TABLE archived_prompts (
    key TEXT NOT NULL, call_index INTEGER NOT NULL, content BLOB NOT NULL,
    PRIMARY KEY (key, call_index))
"""

# SQLite reads a value whole. As PostgreSQL does by itself, a commit's prompts are therefore split
# into chunks, so that reading one costs the same in a commit of any size. The record precedes them,
# in a row of its own.
CHUNK_BYTES = 64 << 10
_RECORD_CHUNK = -1

# Log rows before `log_start` are deleted a few at a time, so that no transaction is long. A commit
# deletes more than it adds, and heartbeats cover the shards that rarely commit.
_TRIMMED_ROWS_PER_NEW_ROW = 2
_TRIMMED_ROWS_PER_HEARTBEAT = 128


class SqliteDatabase:
    """Every method raises `StoreUnavailableError` if the disk fails or is full.

    `Store.commit` and `Store.acquire_shard` are each split into a write and reads, so that writes
    can share a transaction and reads can run on other connections.
    """

    def __init__(self, path: Path | str = ":memory:", clock: Callable[[], float] = time.time):
        self._clock = clock
        try:
            self._connection = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
        except sqlite3.Error as error:
            raise StoreUnavailableError(f"cannot open {path}: {error}") from error
        try:
            self._connection.executescript(_PRAGMAS)
        except sqlite3.Error as error:
            self._connection.close()
            is_transient = isinstance(error, sqlite3.OperationalError)
            error_type = StoreUnavailableError if is_transient else StoreRefusedError
            raise error_type(f"cannot open {path}: {error}") from error
        self._execute = self._connection.execute

    @contextmanager
    def transaction(self) -> Iterator[None]:
        """Commit the enclosed operations together. A nested use joins the outer transaction."""
        if self._connection.in_transaction:
            yield
            return
        try:
            with self._connection:
                self._execute("BEGIN")
                yield
        except sqlite3.Error as error:
            raise StoreUnavailableError(f"SQLite failed: {error}") from error

    def open(self, layout: Layout) -> None:
        with self.transaction():
            if not self._execute("SELECT 1 FROM sqlite_master WHERE name = 'layout'").fetchall():
                for statement in _SCHEMA.split(";"):
                    self._execute(statement)
                self._execute(
                    "INSERT INTO layout VALUES (?, ?, ?, ?)",
                    (SCHEMA_VERSION, layout.cell, layout.cell_count, layout.shard_count),
                )
                self._connection.executemany(
                    "INSERT INTO shards (shard) VALUES (?)", zip(range(layout.shard_count))
                )
            check_layout(self._execute("SELECT * FROM layout").fetchall()[0], layout)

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

    def send_heartbeat(self, scheduler: SchedulerRow) -> Membership:
        with self.transaction():
            self._execute(
                """INSERT INTO schedulers VALUES (
                   :name, :incarnation, :address, :is_draining, 1, :gateway_count, :host_count)
                   ON CONFLICT (name) DO UPDATE SET incarnation = :incarnation, address = :address,
                   is_draining = :is_draining, heartbeat_count = heartbeat_count + 1,
                   gateway_count = :gateway_count, host_count = :host_count""",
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
                if row.owner_incarnation == scheduler.incarnation:
                    self._trim_log(row.shard, _TRIMMED_ROWS_PER_HEARTBEAT)
            return Membership(schedulers, shards)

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
                    WHERE shard = ? AND number >= ? AND chunk = {_RECORD_CHUNK} ORDER BY number"""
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
            raise StoreUnavailableError(f"the log of shard {shard} lacks commit {first_number}")
        return records

    def close(self) -> None:
        self._connection.close()

    def _check_epoch(self, shard: int, epoch: int) -> None:
        """A read must not see the writes of a later owner."""
        query = "SELECT 1 FROM shards WHERE shard = ? AND epoch = ?"
        if not self._execute(query, (shard, epoch)).fetchall():
            raise StoreUnavailableError(f"epoch {epoch} of shard {shard} ended during a read")

    def _write_batch(self, batch: Batch) -> CommitStatus:
        # A crash between a write and its fsync leaves that write visible but not durable. Raising
        # `write_count` forces an fsync of the log before a repeated batch is acknowledged.
        shard = (batch.shard,)
        self._execute("UPDATE shards SET write_count = write_count + 1 WHERE shard = ?", shard)
        [(epoch, commit_number)] = self._execute(
            "SELECT epoch, commit_number FROM shards WHERE shard = ?", shard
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
        log_rows = [(shard, batch.number, _RECORD_CHUNK, batch.record, b"")] + [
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
            "INSERT INTO archived_prompts VALUES (?, ?, ?) ON CONFLICT DO NOTHING",
            [
                (key, index, self._read_logged_prompt(shard, *location))
                for key, index, *location in batch.archived_prompts
            ],
        )
        self._execute_many(
            "DELETE FROM archived_prompts WHERE key = ?", [(key,) for key in batch.dropped_prompts]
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
            total_bytes += sum(map(len, result.values or [row.state for row in result.programs]))
            if total_bytes >= MAX_READ_BYTES:
                return

    def _read(self, shard: int, read: Read) -> ReadResult:
        match read:
            case ReadProgram(key):
                return self._read_programs("key = ?", key)
            case ReadExpired(updated_before_unix_s, limit):
                clause = "shard = ? AND status = 1 AND updated_at < ? ORDER BY updated_at LIMIT ?"
                return self._read_programs(clause, shard, updated_before_unix_s, limit)
            case ReadResults(result_ids):
                query = "SELECT body FROM results WHERE shard = ? AND id = ?"
                cursors = (self._execute(query, (shard, result_id)) for result_id in result_ids)
                return ReadResult(values=[body for rows in cursors for (body,) in rows])
            case ReadPrompts(references):
                return ReadResult(values=list(self._read_prompts(shard, references)))

    def _read_programs(self, clause: str, *parameters: int | str) -> ReadResult:
        query = f"SELECT key, status, state FROM programs WHERE {clause}"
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
        query = "SELECT content FROM archived_prompts WHERE key = ? AND call_index = ?"
        for key, index, number, offset, length in references:
            if number < log_start:
                yield from (row[0] for row in self._execute(query, (key, index)))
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
