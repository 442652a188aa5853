"""The PostgreSQL back end. The SQL files beside it hold the procedures that it calls."""

import asyncio
import logging
import math
import secrets
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from functools import partial

import asyncpg
import msgspec

from plas.protocol.statistics import StoreStatus
from plas.store.interface import (
    LOG_PAGE_BYTES,
    MAX_PURGED_ROW_COUNT,
    MAX_READ_BYTES,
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
    ReadExpired,
    ReadResult,
    ReadResults,
    SchedulerRow,
    ShardRow,
    SlotMapRow,
    StoredProgram,
    StorePermanentError,
    StoreState,
    StoreUnavailableError,
)
from plas.store.postgres.compression import compress_value, decompress_value
from plas.store.postgres.losses import LossDiagnosis
from plas.store.postgres.migration import (
    migrate_schema,
    read_pending_migration,
    read_state,
)
from plas.store.postgres.pool import OPERATION_TIMEOUT_S, PrimaryPool
from plas.store.postgres.removed_shards import purge_removed_shard
from plas.store.postgres.replication import check_postgres_version

ECHO_TIMEOUT_S = 5.0
TRIM_INTERVAL_S = 5.0
# The log moves to its next segment after either of these. Three segments hold what a shard retains.
MAX_SEGMENT_S = 240.0
MAX_SEGMENT_BYTES_PER_SHARD = 500 << 20
MAX_ARCHIVE_LAG_S = 60.0
"""Once an update has lasted this long, a commit first archives as many prompts as it adds."""

_LOST_DATA_STATUS, _INVALID_PAGE_STATUS = -1, -2
_STATUS_QUERY = """
SELECT pg_database_size(current_database()), count(*),
    CASE WHEN count(sync_state) = count(*)
        THEN count(*) FILTER (WHERE sync_state IN ('sync', 'quorum')) END,
    max(pg_current_wal_flush_lsn() - flush_lsn)::bigint
FROM pg_stat_replication WHERE application_name <> 'pg_basebackup'
"""
# A deposed primary can have a higher commit number, but never an acknowledged acquisition's ID with
# other commits. OFFSET keeps one index probe per key in the plan.
_ABSENT_KEYS_QUERY = """
SELECT EXISTS (SELECT FROM shards WHERE shard = $1 AND commit_number >= $2 AND acquisition_id = $5)
    AND NOT EXISTS (SELECT FROM unnest($3::text[]) AS item, LATERAL (
        SELECT FROM programs WHERE shard = $1 AND key = item COLLATE "C" OFFSET 0) AS found)
    AND NOT EXISTS (SELECT FROM unnest($4::bytea[]) AS item, LATERAL (
        SELECT FROM call_index WHERE shard = $1 AND call_key = item OFFSET 0) AS found)
    AND NOT EXISTS (SELECT FROM (
        SELECT 'p'::"char", convert_to(unnest($3::text[]), 'UTF8')
        UNION ALL SELECT 'c', unnest($4::bytea[])) AS item (item_kind, item_key), LATERAL (
        SELECT FROM stored_keys WHERE shard = $1 AND kind = item_kind AND key = item_key OFFSET 0
    ) AS found)
"""

logger = logging.getLogger(__name__)


def get_schema_name(cell: int) -> str:
    return f"plas_cell_{cell}"


async def check_server(connection: asyncpg.Connection) -> None:
    """Raise `StorePermanentError` for an unsupported version or encoding."""
    check_postgres_version(int(await connection.fetchval("SHOW server_version_num")))
    # In another encoding, one client's program ID could cause a permanent error.
    encoding = await connection.fetchval("SHOW server_encoding")
    if encoding not in ("UTF8", "SQL_ASCII"):
        raise StorePermanentError(f"the database has encoding {encoding}, expected UTF8")


class PostgresStore:
    """Keeps each cell in a schema of its own, so several cells can share a database."""

    is_external = True
    """Whether an operator controls the server's settings, so that each write must verify them."""

    def __init__(
        self, url: str, cell: int, password: str | None = None, fleet_tag: str = ""
    ) -> None:
        """The schema keeps the first `fleet_tag` that is not empty, and rejects every other."""
        self._schema = get_schema_name(cell)
        self._pool = PrimaryPool(url, self._schema, password, fleet_tag, self.is_external)
        self._losses = LossDiagnosis(self._pool)
        self._acquisition_ids: dict[int, int] = {}
        """By shard, the ID of this client's last acknowledged acquisition."""
        self._layout: Layout | None = None
        self._maintenance: asyncio.Task[None] | None = None
        self._next_trim_at = time.monotonic() + TRIM_INTERVAL_S
        self._archive_deadline = math.inf
        self._transfer_timeouts_s: dict[str, float] = {}

    async def read_pending_migration(self) -> PendingMigration | None:
        async with self._pool.use_connection() as connection:
            return await read_pending_migration(connection)

    async def migrate(self, layout: Layout, schema_version: int = MIN_SCHEMA_VERSION) -> None:
        self._layout = layout
        # The duration of a migration grows with the store.
        async with self._pool.use_connection(timeout_s=None) as connection:
            await check_server(connection)
            await migrate_schema(connection, self._schema, layout, schema_version)
            if risk := await connection.fetchval("SELECT find_durability_risk()"):
                raise StorePermanentError(f"cannot use this PostgreSQL server: {risk}")

    async def open(self, layout: Layout) -> None:
        await self.migrate(layout)
        async with self._pool.use_connection() as connection:
            await connection.execute("SELECT check_writable()")

    async def adopt_schema(self) -> None:
        """Give the schema to this client's fleet. The schedulers of its former fleet then stop."""
        async with self._pool.use_connection() as connection:
            # The schema of an earlier release has no fleet yet.
            with suppress(asyncpg.UndefinedColumnError):
                await connection.execute(
                    "UPDATE layout SET fleet_tag = current_setting('plas.fleet_tag')"
                )

    async def commit(self, batches: list[Batch]) -> list[Outcome]:
        while True:
            try:
                return await self._try_commit(batches)
            except StorePermanentError as error:
                await self._losses.repair_stale_index(error)
                remaining = [await self._losses.omit_lost_deletions(b, error) for b in batches]
                if remaining == batches:
                    raise
                batches = remaining

    async def _try_commit(self, batches: list[Batch]) -> list[Outcome]:
        ordered = sorted(batches, key=lambda batch: batch.shard)
        async with self._use_schema_for_transfer("commit") as connection:
            if time.monotonic() >= self._archive_deadline:
                for batch in ordered:
                    if count := len(batch.archived_prompts):
                        await connection.execute("CALL update_archive($1, $2)", batch.shard, count)
            [(statuses, read_counts, read_rows)] = await connection.fetch(
                "CALL commit_batches($1, $2, $3, NULL, NULL, NULL)",
                MAX_READ_BYTES,
                *_pack_batches(ordered),
            )
        outcomes = {
            batch.shard: Outcome(CommitStatus(status), [ReadResult() for _ in range(read_count)])
            for batch, status, read_count in zip(ordered, statuses, read_counts, strict=True)
        }
        for shard, read_index, key, program_status, value in read_rows or ():
            result = outcomes[shard].reads[read_index]
            if program_status in (_LOST_DATA_STATUS, _INVALID_PAGE_STATUS):
                result.error, result.is_page_invalid = key, program_status == _INVALID_PAGE_STATUS
            elif key is None:
                result.values.append(value)
            else:
                result.programs.append(StoredProgram(key, ProgramStatus(program_status), value))
        for batch in batches:
            for read, result in zip(batch.reads, outcomes[batch.shard].reads, strict=False):
                if result.error:
                    await self._losses.confirm_loss(batch.shard, read, result.error)
                    if isinstance(read, ReadExpired) or result.values:  # See `try_read`.
                        result.error, result.is_page_invalid = "", False
                elif isinstance(read, ReadResults):
                    result.values = list(map(decompress_value, result.values))
        return [outcomes[batch.shard] for batch in batches]

    async def are_keys_absent(self, lookup: Lookup) -> bool:
        arguments = *msgspec.structs.astuple(lookup), self._acquisition_ids.get(lookup.shard)
        with suppress(StorePermanentError):  # A commit then reads the keys, and diagnoses a loss.
            async with self._use_schema() as connection:
                return bool(await connection.fetchval(_ABSENT_KEYS_QUERY, *arguments))
        return False

    async def send_heartbeat(self, scheduler: SchedulerRow) -> Membership:
        async with self._use_schema() as connection:
            row = msgspec.json.encode(msgspec.structs.asdict(scheduler)).decode()
            reply = await connection.fetchval("CALL send_heartbeat($1, NULL)", row)
        membership = msgspec.json.decode(reply, type=Membership)
        if self._maintenance is None or self._maintenance.done():
            if self._maintenance is not None:
                self._maintenance.result()  # Raises its permanent error.
            rows = [r for r in membership.shards if r.is_maintained_by(scheduler.incarnation)]
            self._maintenance = asyncio.create_task(self._maintain_logs(rows))
        return membership

    async def echo_payload(self, payload: bytes) -> None:
        async with self._pool.use_connection(ECHO_TIMEOUT_S) as connection:
            await connection.fetchval("SELECT $1::bytea", payload)

    async def purge_log(self, shard: int) -> int:
        """Unlike `trim_log`, this does not wait for the other shards of a segment."""
        rows = """log WHERE shard = $1
                  AND segment BETWEEN get_first_segment($1) AND get_last_segment($1)"""
        log_start = "(SELECT log_start FROM archive_positions WHERE shard = $1)"
        # integrity.sql explains the conditions with `+ 0`.
        deletion = f"""DELETE FROM {rows}
            AND number < {log_start} AND shard + 0 = $1 AND number + 0 < {log_start}
            AND number < (SELECT min(number) FROM {rows}) + {MAX_PURGED_ROW_COUNT}"""
        async with self._use_schema() as connection:
            if await purge_removed_shard(connection, shard):
                return 1
            await connection.execute(deletion, shard)
            return int(await connection.fetchval(f"SELECT min(number) FROM {rows}", shard) or 0)

    async def remove_scheduler(self, name: str, incarnation: int) -> None:
        async with self._use_schema() as connection:
            await connection.execute("CALL remove_scheduler($1, $2)", name, incarnation)

    async def acquire_shard(self, shard: int, epoch: int, incarnation: int) -> Acquisition | None:
        acquisition_id = secrets.randbits(62) + 1
        async with self._use_schema_for_transfer(f"log {shard}") as connection:
            reply = await connection.fetchval(
                "CALL raise_epoch($1, $2, $3, $4, NULL)", shard, epoch, incarnation, acquisition_id
            )
            acquisition = msgspec.json.decode(reply, type=Acquisition) if reply else None
            if acquisition is not None:
                await acquisition.load_records(partial(_read_log, connection, shard, epoch + 1))
        if acquisition is not None:
            self._acquisition_ids[shard] = acquisition_id
        return acquisition

    async def exchange_slot_map(
        self, version: int, body: bytes, shard_count: int, min_version: int = 0
    ) -> bytes:
        async with self._use_schema() as connection:
            call = "CALL exchange_slot_map($1, $2, $3, $4, NULL)"
            return bytes(await connection.fetchval(call, version, body, shard_count, min_version))

    async def join_fleet(self, slot_map: SlotMapRow) -> None:
        async with self._use_schema() as connection:
            arguments = msgspec.structs.astuple(slot_map)
            await connection.execute("CALL join_fleet($1, $2, $3)", *arguments)

    async def set_stop_reason(self, reason: str, recovery_version: int) -> None:
        async with self._use_schema() as connection:
            await connection.execute("CALL set_stop_reason($1, $2)", reason, recovery_version)

    async def raise_epochs(self, min_epoch: int) -> None:
        async with self._use_schema() as connection:
            await connection.execute("CALL raise_epochs($1)", min_epoch)

    async def read_state(self) -> StoreState:
        async with self._pool.use_connection() as connection:
            # A cached statement would fail once a migration has changed the columns of its table.
            await connection.reload_schema_state()
            return await read_state(connection)

    async def hold(self, hold_version: int) -> None:
        async with self._use_schema() as connection:
            await connection.execute("CALL hold_store($1)", hold_version)

    async def read_program_keys(self, shard: int, after_key: str, limit: int) -> list[str]:
        # Unlike `programs`, this table also lists a program whose row is lost.
        query = """SELECT ARRAY(SELECT convert_from(key, 'UTF8') FROM stored_keys
            WHERE shard = $1 AND kind = 'p' AND key > $2 ORDER BY key LIMIT $3)"""
        async with self._use_schema() as connection:
            return list(await connection.fetchval(query, shard, after_key.encode(), limit))

    async def add_tombstones(self, hold_version: int, shard: int, states: dict[str, bytes]) -> None:
        arguments = hold_version, shard, list(states), list(states.values())
        async with self._use_schema() as connection:
            await connection.execute("CALL add_tombstones($1, $2, $3, $4)", *arguments)

    async def release(self, hold_version: int, slot_map: SlotMapRow, recovery_version: int) -> bool:
        arguments = hold_version, *msgspec.structs.astuple(slot_map), recovery_version
        async with self._use_schema() as connection:
            call = "CALL release_store($1, $2, $3, $4, $5, NULL)"
            return bool(await connection.fetchval(call, *arguments))

    async def read_status(self) -> StoreStatus:
        async with self._use_schema() as connection:
            [(size_bytes, *replication)] = await connection.fetch(_STATUS_QUERY)
        return StoreStatus(size_bytes, None, None, *replication)

    async def close(self) -> None:
        if self._maintenance is not None:
            self._maintenance.cancel()
            await asyncio.gather(self._maintenance, return_exceptions=True)
        await self._pool.close()

    async def _maintain_logs(self, rows: list[ShardRow]) -> None:
        """Runs beside the heartbeats, which must not wait while a segment's files are removed."""
        if is_trim_due := time.monotonic() >= self._next_trim_at:
            self._next_trim_at = time.monotonic() + TRIM_INTERVAL_S
        self._archive_deadline = min(self._archive_deadline, time.monotonic() + MAX_ARCHIVE_LAG_S)
        is_complete = True
        for shard in (row.shard for row in rows if row.owner_incarnation or is_trim_due):
            try:
                if is_trim_due:
                    await self._trim_log(shard)
                await self._update_archive(shard)
            except StoreUnavailableError as error:
                logger.warning("cannot maintain the log of shard %d yet: %s", shard, error)
                is_complete = False
        if is_complete:
            self._archive_deadline = math.inf

    async def _update_archive(self, shard: int) -> None:
        try:
            async with self._use_schema() as connection:
                await connection.execute("CALL update_archive($1)", shard)
        except StorePermanentError as error:
            await self._losses.repair_stale_index(error)
            raise

    async def _trim_log(self, shard: int) -> None:
        arguments = shard, MAX_SEGMENT_S, MAX_SEGMENT_BYTES_PER_SHARD
        async with self._use_schema_for_transfer(f"trim {shard}") as connection:
            segment = await connection.fetchval("CALL trim_log($1, $2, $3)", *arguments)
            if segment is not None:  # Only an empty file can become the head.
                await connection.execute(f"VACUUM (TRUNCATE, INDEX_CLEANUP ON) log_{segment}")

    @asynccontextmanager
    async def _use_schema_for_transfer(self, name: str) -> AsyncIterator[asyncpg.Connection]:
        """A repetition is as large, so each timeout doubles the next one, until a success."""
        timeout_s = self._transfer_timeouts_s.get(name, OPERATION_TIMEOUT_S)
        started_at = time.monotonic()
        try:
            async with self._use_schema(timeout_s) as connection:
                yield connection
        except StoreUnavailableError:
            if time.monotonic() - started_at > 0.9 * timeout_s:  # A timer can fire slightly early.
                self._transfer_timeouts_s[name] = 2 * timeout_s
            raise
        self._transfer_timeouts_s.pop(name, None)

    @asynccontextmanager
    async def _use_schema(
        self, timeout_s: float = OPERATION_TIMEOUT_S
    ) -> AsyncIterator[asyncpg.Connection]:
        async with self._pool.use_connection(timeout_s) as connection:
            try:
                yield connection
            except (asyncpg.UndefinedFunctionError, asyncpg.UndefinedTableError) as error:
                # The server is back with an empty disk or an older schema. With the current
                # schema, the repeated operation reveals the rollback.
                if self._layout is None:
                    raise
                await migrate_schema(connection, self._schema, self._layout)
                raise StoreUnavailableError(f"the schema was missing: {error}") from error


async def _read_log(
    connection: asyncpg.Connection, shard: int, epoch: int, first_number: int
) -> list[bytes]:
    call = f"CALL read_log($1, $2, $3, {LOG_PAGE_BYTES}, NULL)"
    return list(map(decompress_value, await connection.fetchval(call, shard, epoch, first_number)))


def _pack_batches(batches: list[Batch]) -> tuple[str, bytes]:
    """Return the arguments `batches` and `data` of `commit_batches`. asyncpg is slow at arrays."""
    values: list[bytes] = []
    end = 1

    def add_value(value: bytes) -> tuple[int, int]:
        nonlocal end
        values.append(value)
        end += len(value)
        return end - len(value), len(value)

    objects = [
        msgspec.structs.asdict(batch)
        | {
            "record": add_value(compress_value(batch.record)),
            "prompts": add_value(batch.prompts),
            "results": [(*add_value(compress_value(body)), id_) for id_, body in batch.results],
            "programs": [(*add_value(state), key, status) for key, status, state in batch.programs],
            "call_keys": [(*add_value(call_keys), key) for key, call_keys in batch.call_keys],
            "dropped_call_keys": [(*add_value(keys), key) for key, keys in batch.dropped_call_keys],
        }
        for batch in batches
    ]
    return msgspec.json.encode(objects).decode(), b"".join(values)
