"""The SQLite back end: the operations of `Store`, synchronous and on one connection."""

import shutil
import sqlite3
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

import msgspec

from plas.protocol.call_keys import CALL_KEY_BYTES, split_bytes
from plas.protocol.statistics import StoreStatus
from plas.store.interface import (
    KEY_COLUMNS,
    LOG_PAGE_BYTES,
    MAX_PURGED_ROW_COUNT,
    MIN_SCHEMA_VERSION,
    Acquisition,
    Batch,
    CommitStatus,
    Layout,
    Lookup,
    Membership,
    Outcome,
    PendingMigration,
    ProgramStatus,
    ReadProgramKeys,
    SchedulerRow,
    ShardRow,
    SlotMapRow,
    StoreHeldError,
    StorePermanentError,
    StoreState,
    StoreUnavailableError,
)
from plas.store.sqlite.checksums import (
    append_checksums,
    compute_checksum,
    create_shard_triggers,
    read_slot_map,
    register_checksum_function,
    verify_row,
)
from plas.store.sqlite.migration import migrate_database, read_schema_version
from plas.store.sqlite.reads import CHUNK_BYTES, RECORD_CHUNK, SqliteReader
from plas.store.sqlite.recovery import read_state, read_versions, set_recovery_version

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


def _list_index_rows(shard: int, items: list[tuple[str, bytes]]) -> list[tuple[int, bytes, str]]:
    return [
        (shard, call_key, key)
        for key, call_keys in items
        for call_key in split_bytes(call_keys, CALL_KEY_BYTES)
    ]


class SqliteDatabase:
    """Every method raises `StoreUnavailableError` if the disk fails or is full.

    `Store.commit` and `Store.acquire_shard` are each split into a write and reads, so that writes
    can share a transaction and reads can run on other connections.
    """

    def __init__(self, path: Path | str = ":memory:") -> None:
        self.schema_version = MIN_SCHEMA_VERSION
        """That of the last `open`."""
        with _translate_errors():
            self._connection = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
            try:
                self._connection.executescript(_PRAGMAS)
                register_checksum_function(self._connection)
                create_shard_triggers(self._connection)
            except sqlite3.Error:
                self._connection.close()
                raise
        self._execute = self._connection.execute
        self._reader = SqliteReader(self._connection)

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
            version = read_schema_version(self._connection, layout) or MIN_SCHEMA_VERSION
        return PendingMigration(version, {}) if version < MIN_SCHEMA_VERSION else None

    def open(self, layout: Layout, schema_version: int = MIN_SCHEMA_VERSION) -> None:
        with _translate_errors():
            self.schema_version = migrate_database(self._connection, layout, schema_version)
            create_shard_triggers(self._connection)

    def check_writable(self) -> None:
        [(stop_reason, is_held)] = self._execute("SELECT stop_reason, is_held FROM layout")
        recovery_version, restored_at_ms = read_versions(self._connection)
        if is_held or restored_at_ms > recovery_version:
            raise StoreHeldError
        if stop_reason is not None:
            raise StorePermanentError(stop_reason)

    def set_stop_reason(self, reason: str, recovery_version: int) -> None:
        with self.transaction():
            if read_versions(self._connection)[0] <= recovery_version:
                self._execute("UPDATE layout SET stop_reason = ?", (reason,))

    def join_fleet(self, slot_map: SlotMapRow) -> None:
        with self.transaction():
            if not self.read_state().membership.is_initialized():
                set_recovery_version(self._connection, slot_map.version)
                self._store_slot_map(slot_map)
            self._force_flush(0)

    def raise_epochs(self, min_epoch: int) -> None:
        with self.transaction():
            self._execute("UPDATE shards SET epoch = max(epoch, ?)", (min_epoch,))
            self._force_flush(0)

    def read_state(self) -> StoreState:
        with self.transaction():
            return read_state(self._connection)

    def hold(self, hold_version: int) -> None:
        with self.transaction():
            self._execute(
                """UPDATE layout SET hold_version = :version, is_held = TRUE
                   WHERE max(hold_version, map_version) < :version""",
                {"version": hold_version},
            )
            self._force_flush(0)

    def read_program_keys(self, shard: int, after_key: str, limit: int) -> list[str]:
        with self.transaction():
            result = self._reader.perform_read(shard, ReadProgramKeys(after_key, limit))
        return [row.key for row in result.programs]

    def add_tombstones(self, hold_version: int, shard: int, states: dict[str, bytes]) -> None:
        query = "SELECT 1 FROM layout WHERE hold_version * is_held = ?"
        with self.transaction():
            if self._execute(query, (hold_version,)).fetchall():
                status = int(ProgramStatus.DELETED)
                self._insert_rows(
                    "INSERT INTO programs VALUES (?, ?, ?, ?, ?, ?) ON CONFLICT DO NOTHING",
                    [(key, shard, status, 0.0, state) for key, state in states.items()],
                )

    def release(self, hold_version: int, slot_map: SlotMapRow, recovery_version: int) -> bool:
        with self.transaction():
            update = "UPDATE layout SET is_held = FALSE WHERE is_held AND hold_version = ?"
            if self._execute(update, (hold_version,)).rowcount:
                self._store_slot_map(slot_map)
                self._execute("UPDATE shards SET epoch = epoch + 1 WHERE epoch > 0")
                if recovery_version:
                    set_recovery_version(self._connection, recovery_version)
                    self._execute("UPDATE layout SET stop_reason = NULL")
            self._force_flush(0)
            [(stored_version,)] = self._execute("SELECT hold_version FROM layout")
            return bool(stored_version == hold_version)

    def exchange_slot_map(
        self, version: int, body: bytes, shard_count: int, min_version: int = 0
    ) -> bytes:
        with self.transaction():
            if self._execute(
                "SELECT 1 FROM layout WHERE map_version >= ?", (min_version,)
            ).fetchall():
                self._store_slot_map(SlotMapRow(version, body, shard_count))
            self._force_flush(0)
            stored_body = read_slot_map(self._connection)
            if body and stored_body == body:
                self._execute(
                    """UPDATE shards SET epoch = epoch + 1, owner_incarnation = 0,
                           log_start = commit_number + 1, replay_start = commit_number + 1
                       WHERE shard >= ? AND log_start <= commit_number""",
                    (shard_count,),
                )
            return stored_body

    def write_batches(self, batches: list[Batch]) -> list[CommitStatus]:
        with self.transaction():
            recovery_version, _ = read_versions(self._connection)
            return [self._write_batch(batch, recovery_version) for batch in batches]

    def read_outcomes(self, batches: list[Batch], statuses: list[CommitStatus]) -> list[Outcome]:
        """Perform the reads of batches that `write_batches` has committed."""
        outcomes = [Outcome(status) for status in statuses]
        with self.transaction():
            for batch, outcome in zip(batches, outcomes, strict=True):
                if outcome.status is CommitStatus.COMMITTED and batch.reads:
                    self._check_epoch(batch.shard, batch.epoch)
                    outcome.reads = list(self._reader.perform_reads(batch))
        return outcomes

    def are_keys_absent(self, lookup: Lookup) -> bool:
        shard, read_row = lookup.shard, self._reader.read_row
        query = "SELECT 1 FROM shards WHERE shard = ? AND commit_number >= ?"
        with self.transaction():
            return bool(self._execute(query, (shard, lookup.commit_number)).fetchall()) and not (
                any(read_row("programs", shard, key) for key in lookup.program_keys)
                or any(read_row("call_index", shard, key) for key in lookup.call_keys)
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
            rows = self._execute("SELECT * FROM shards ORDER BY shard").fetchall()
            shards = [ShardRow(*verify_row("shards", row)[:4]) for row in rows]
            for row in shards:
                if row.is_maintained_by(scheduler.incarnation):
                    self._trim_log(row.shard, _TRIMMED_ROWS_PER_HEARTBEAT)
            [(map_version,)] = self._execute("SELECT map_version FROM layout")
            return Membership(schedulers, shards, map_version, read_versions(self._connection)[0])

    def purge_log(self, shard: int) -> int:
        with self.transaction():
            if self._purge_removed_shard(shard):
                return 1
            self._trim_log(shard, MAX_PURGED_ROW_COUNT)
            [(number,)] = self._execute("SELECT min(number) FROM log WHERE shard = ?", (shard,))
            return int(number or 0)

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
        query = f"""SELECT * FROM log
                    WHERE shard = ? AND number >= ? AND chunk = {RECORD_CHUNK} ORDER BY number"""
        records: list[bytes] = []
        page_bytes = 0
        with self.transaction(), closing(self._execute(query, (shard, first_number))) as rows:
            self._check_epoch(shard, epoch)
            for row in rows:
                _, number, _, record, _ = verify_row("log", row)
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

    def _store_slot_map(self, row: SlotMapRow) -> None:
        update = """UPDATE layout SET map_version = ?, slot_map = ?, map_checksum = ?
                    WHERE map_version < ?"""
        checksum = compute_checksum(row.version, row.body)
        if self._execute(update, (row.version, row.body, checksum, row.version)).rowcount:
            self._connection.executemany(
                "INSERT OR IGNORE INTO shards (shard) VALUES (?)", zip(range(row.shard_count))
            )

    def _write_batch(self, batch: Batch, recovery_version: int) -> CommitStatus:
        self._force_flush(batch.shard)
        if batch.recovery_version is not None and batch.recovery_version < recovery_version:
            return CommitStatus.FENCED
        query = "SELECT epoch, commit_number FROM shards WHERE shard = ?"
        if not (rows := self._execute(query, (batch.shard,)).fetchall()):
            return CommitStatus.COMMIT_MISSING  # The store is older than the shard.
        [(epoch, commit_number)] = rows
        if epoch > batch.epoch:
            return CommitStatus.FENCED
        if epoch < batch.epoch or commit_number < batch.number - 1:
            return CommitStatus.COMMIT_MISSING
        if commit_number < batch.number:
            self._apply_batch(batch)
        return CommitStatus.COMMITTED

    def _apply_batch(self, batch: Batch) -> None:
        shard, now = batch.shard, float(batch.uptime_s)
        log_rows = [(shard, batch.number, RECORD_CHUNK, batch.record, b"")] + [
            (shard, batch.number, chunk, b"", batch.prompts[offset : offset + CHUNK_BYTES])
            for chunk, offset in enumerate(range(0, len(batch.prompts), CHUNK_BYTES))
        ]
        self._trim_log(shard, _TRIMMED_ROWS_PER_NEW_ROW * len(log_rows))
        self._execute(
            "UPDATE shards SET commit_number = ?, log_start = ?, replay_start = ? WHERE shard = ?",
            (batch.number, batch.log_start, batch.replay_start, shard),
        )
        self._insert_rows("INSERT INTO log VALUES (?, ?, ?, ?, ?, ?)", log_rows)
        self._insert_rows(
            "INSERT INTO results VALUES (?, ?, ?, ?)", [(shard, *row) for row in batch.results]
        )
        self._insert_rows(
            "REPLACE INTO programs VALUES (?, ?, ?, ?, ?, ?)",
            [
                (key, shard, int(status), now - batch.idle_durations_s.get(key, 0.0), state)
                for key, status, state in batch.programs
            ],
        )
        self._insert_rows(
            """INSERT INTO archived_prompts VALUES (?, ?, ?, ?, ?)
               ON CONFLICT (shard, key, call_index) DO UPDATE
               SET content = excluded.content, checksum = excluded.checksum
               WHERE content <> excluded.content""",
            [
                (shard, key, index, self._reader.read_logged_prompt(shard, *location))
                for key, index, *location in batch.archived_prompts
            ],
        )
        self._execute_many(
            "DELETE FROM archived_prompts WHERE shard = ? AND key = ?",
            [(shard, key) for key in batch.dropped_prompts if isinstance(key, str)],
        )
        self._execute_many(
            "DELETE FROM archived_prompts WHERE shard = ? AND key = ? AND call_index = ?",
            [(shard, *call) for call in batch.dropped_prompts if not isinstance(call, str)],
        )
        for table in ("programs", "call_index"):
            self._execute_many(
                f"DELETE FROM {table} WHERE shard = ? AND key = ?",
                [(shard, key) for key in batch.dropped_programs],
            )
        self._insert_rows(
            "INSERT INTO call_index VALUES (?, ?, ?, ?) ON CONFLICT DO NOTHING",
            _list_index_rows(shard, batch.call_keys),
        )
        self._execute_many(
            "DELETE FROM call_index WHERE shard = ? AND call_key = ? AND key = ?",
            _list_index_rows(shard, batch.dropped_call_keys),
        )
        self._execute_many(
            "DELETE FROM results WHERE shard = ? AND id = ?",
            [(shard, result_id) for result_id in batch.dropped_results],
        )

    def _insert_rows(self, statement: str, rows: Sequence[tuple[Any, ...]]) -> None:
        self._execute_many(statement, append_checksums(rows))

    def _execute_many(self, statement: str, rows: Sequence[tuple[Any, ...]]) -> None:
        if rows:
            self._connection.executemany(statement, rows)

    def _purge_removed_shard(self, shard: int) -> bool:
        """Return whether `shard` has been removed, and some of its rows are now deleted."""
        query = """SELECT 1 FROM shards
                   WHERE shard = ? AND owner_incarnation = 0 AND log_start > commit_number"""
        return bool(self._execute(query, (shard,)).fetchall()) and any(
            self._execute(
                f"""DELETE FROM {table} WHERE shard = :shard AND {column} IN (
                        SELECT {column} FROM {table} WHERE shard = :shard LIMIT :row_count)""",
                {"shard": shard, "row_count": MAX_PURGED_ROW_COUNT},
            ).rowcount
            for table, column in KEY_COLUMNS.items()
        )

    def _trim_log(self, shard: int, row_count: int) -> None:
        self._execute(
            """DELETE FROM log WHERE rowid IN (
                   SELECT log.rowid FROM shards JOIN log USING (shard)
                   WHERE shard = ? AND number < log_start ORDER BY number LIMIT ?)""",
            (shard, row_count),
        )
