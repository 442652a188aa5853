"""The PostgreSQL back end. schema.sql holds the schema and the procedures that it calls."""

import asyncio
import logging
import math
import time
from collections.abc import AsyncIterator, Iterable, Sequence
from contextlib import asynccontextmanager, suppress
from functools import partial
from importlib.resources import files
from typing import Any

import asyncpg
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
    ReadResult,
    SchedulerRow,
    StoredProgram,
    StoreRefusedError,
    StoreUnavailableError,
)
from plas.store.layout import check_layout
from plas.store.postgres.pool import PrimaryPool
from plas.store.postgres.replication import check_postgres_version

TRIM_INTERVAL_S = 5.0
# The log moves to its next segment after either of these. Three segments hold what a shard retains.
MAX_SEGMENT_S = 240.0
MAX_SEGMENT_BYTES_PER_SHARD = 500 << 20
MAX_ARCHIVE_LAG_S = 60.0
"""Once an update has lasted this long, a commit first archives as many prompts as it adds."""

_COMMIT_CALL = (
    "CALL commit_batches($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, NULL, NULL, NULL)"
)
_JSON_FIELDS = [
    name
    for name in Batch.__struct_fields__
    if name not in ("record", "prompts", "results", "programs")
]
# These columns of the statistics views are visible without privileges.
_HAS_STANDBY_QUERY = """
SELECT current_setting('synchronous_standby_names') <> '' OR EXISTS (
    SELECT FROM pg_stat_replication JOIN pg_stat_activity USING (pid, application_name)
    WHERE datid IS NULL AND application_name NOT IN ('pg_basebackup', 'pg_receivewal'))
"""

logger = logging.getLogger(__name__)


class PostgresStore:
    """Keeps each cell in a schema of its own, so several cells can share a database."""

    def __init__(self, url: str, cell: int, password: str | None = None) -> None:
        self._schema = f"plas_cell_{cell}"
        self._pool = PrimaryPool(url, self._schema, password)
        self._requires_standby = len(self._pool.host_urls) > 1
        self._layout: Layout | None = None
        self._maintenance: asyncio.Task[None] | None = None
        self._next_trim_at = time.monotonic() + TRIM_INTERVAL_S
        self._archive_deadline = math.inf

    async def open(self, layout: Layout) -> None:
        async with self._pool.use_connection() as connection:
            check_postgres_version(int(await connection.fetchval("SHOW server_version_num")))
            self._requires_standby |= await connection.fetchval(_HAS_STANDBY_QUERY)
            try:
                if await connection.fetchval("SELECT to_regclass('layout') IS NULL"):
                    await self._create_schema(connection, layout)
                [layout_row] = await connection.fetch("SELECT * FROM layout")
                check_layout(list(layout_row), layout)
                await connection.execute("SELECT check_durability($1)", self._requires_standby)
            except (
                asyncpg.InvalidParameterValueError,
                asyncpg.InsufficientPrivilegeError,
            ) as error:
                raise StoreRefusedError(f"cannot use this PostgreSQL server: {error}") from error
        self._layout = layout

    async def commit(self, batches: list[Batch]) -> list[Outcome]:
        ordered = sorted(batches, key=lambda batch: batch.shard)
        json_parts = [{name: getattr(batch, name) for name in _JSON_FIELDS} for batch in ordered]
        async with self._use_schema() as connection:
            if time.monotonic() >= self._archive_deadline:
                for batch in ordered:
                    if count := len(batch.archived_prompts):
                        await connection.execute("CALL update_archive($1, $2)", batch.shard, count)
            [(statuses, read_counts, read_rows)] = await connection.fetch(
                _COMMIT_CALL,
                self._requires_standby,
                MAX_READ_BYTES,
                msgspec.json.encode(json_parts).decode(),
                [batch.record for batch in ordered],
                [batch.prompts for batch in ordered],
                *_transpose([(b.shard, *row) for b in ordered for row in b.results], 3),
                *_transpose([(b.shard, *row) for b in ordered for row in b.programs], 4),
            )
        outcomes = {
            batch.shard: Outcome(CommitStatus(status), [ReadResult() for _ in range(read_count)])
            for batch, status, read_count in zip(ordered, statuses, read_counts, strict=True)
        }
        for shard, read_index, key, program_status, value in read_rows or ():
            result = outcomes[shard].reads[read_index]
            if key is None:
                result.values.append(value)
            else:
                result.programs.append(StoredProgram(key, ProgramStatus(program_status), value))
        return [outcomes[batch.shard] for batch in batches]

    async def send_heartbeat(self, scheduler: SchedulerRow) -> Membership:
        async with self._use_schema() as connection:
            reply = await connection.fetchval(
                "CALL send_heartbeat($1, $2, $3, $4, $5, $6, $7, NULL)",
                self._requires_standby,
                scheduler.name,
                scheduler.incarnation,
                scheduler.address,
                scheduler.is_draining,
                scheduler.gateway_count,
                scheduler.host_count,
            )
        membership = msgspec.json.decode(reply, type=Membership)
        if self._maintenance is None or self._maintenance.done():
            owned = [r for r in membership.shards if r.owner_incarnation == scheduler.incarnation]
            self._maintenance = asyncio.create_task(self._maintain_logs([r.shard for r in owned]))
        return membership

    async def remove_scheduler(self, name: str, incarnation: int) -> None:
        async with self._use_schema() as connection:
            await connection.execute(
                "CALL remove_scheduler($1, $2, $3)", self._requires_standby, name, incarnation
            )

    async def acquire_shard(self, shard: int, epoch: int, incarnation: int) -> Acquisition | None:
        async with self._use_schema() as connection:
            reply = await connection.fetchval(
                "CALL raise_epoch($1, $2, $3, $4, NULL)",
                self._requires_standby,
                shard,
                epoch,
                incarnation,
            )
            acquisition = msgspec.json.decode(reply, type=Acquisition) if reply else None
            if acquisition is not None:
                call = f"CALL read_log($1, $2, $3, {LOG_PAGE_BYTES}, NULL)"
                await acquisition.load_records(partial(connection.fetchval, call, shard, epoch + 1))
        return acquisition

    async def close(self) -> None:
        if self._maintenance is not None:
            self._maintenance.cancel()
            await asyncio.wait([self._maintenance])
        await self._pool.close()

    async def _maintain_logs(self, shards: list[int]) -> None:
        """Runs beside the heartbeats, which must not wait while a segment's files are removed."""
        limits = (MAX_SEGMENT_S, MAX_SEGMENT_BYTES_PER_SHARD)
        if is_trim_due := time.monotonic() >= self._next_trim_at:
            self._next_trim_at = time.monotonic() + TRIM_INTERVAL_S
        self._archive_deadline = min(self._archive_deadline, time.monotonic() + MAX_ARCHIVE_LAG_S)
        is_complete = True
        for shard in shards:
            try:
                async with self._use_schema() as connection:
                    if is_trim_due:
                        await connection.execute("CALL trim_log($1, $2, $3)", shard, *limits)
                    await connection.execute("CALL update_archive($1)", shard)
            except StoreUnavailableError as error:
                logger.warning("cannot maintain the log of shard %d yet: %s", shard, error)
                is_complete = False
        if is_complete:
            self._archive_deadline = math.inf

    @asynccontextmanager
    async def _use_schema(self) -> AsyncIterator[asyncpg.Connection]:
        try:
            async with self._pool.use_connection() as connection:
                try:
                    yield connection
                except asyncpg.UndefinedFunctionError:
                    # The server is back with an empty disk. With a schema, it can answer the
                    # repeated commit with `COMMIT_MISSING`.
                    assert self._layout is not None
                    await self._create_schema(connection, self._layout)
                    raise
        except StoreRefusedError as error:
            raise StoreUnavailableError(str(error)) from error

    async def _create_schema(self, connection: asyncpg.Connection, layout: Layout) -> None:
        # A script is one message and one transaction. Of concurrent ones, all but the first fail.
        with suppress(asyncpg.UniqueViolationError, asyncpg.DuplicateTableError):
            await connection.execute(
                f"""CREATE SCHEMA IF NOT EXISTS {self._schema};
                {files("plas.store.postgres").joinpath("schema.sql").read_text()}
                INSERT INTO layout VALUES (
                    {SCHEMA_VERSION}, {layout.cell}, {layout.cell_count}, {layout.shard_count});
                INSERT INTO shards (shard) SELECT generate_series(0, {layout.shard_count - 1});
                INSERT INTO archive_positions (shard) SELECT shard FROM shards;
                CALL create_partitions();
                SELECT check_durability({self._requires_standby});"""
            )


def _transpose(rows: list[tuple[Any, ...]], column_count: int) -> Iterable[Sequence[Any]]:
    return zip(*rows, strict=True) if rows else [()] * column_count
