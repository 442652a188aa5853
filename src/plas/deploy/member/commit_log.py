"""Finds the commits that a zeroed part of `pg_xact` has erased.

That log has two bits per transaction and no checksum, and PostgreSQL takes zeros for an abort. A
primary would remove the rows of those transactions, on its standbys too.
"""

import asyncio
import logging
import re
from collections.abc import Callable, Iterator
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import Any, ClassVar

import psycopg

from plas.deploy.member.context import MemberContext
from plas.deploy.member.database import Database

FILE_BYTES = 256 << 10
IDS_PER_BYTE = 4
IDS_PER_FILE = FILE_BYTES * IDS_PER_BYTE
MAX_SUSPECTS_PER_GAP = 4096
"""More than the transactions that a crash can leave without a status."""

_HAS_ALL_STATUSES = bytes(all(byte >> shift & 3 for shift in range(0, 8, 2)) for byte in range(256))
# Each ID has its epoch. A transaction before `unflushed_id` ended before the last checkpoint, which
# has written its status. A shutdown checkpoint has no `oldest_active_xid`. A standby's replay
# advances `next_xid` without a restartpoint, so `unflushed_id` can then be too high.
_RANGE_QUERY = """
SELECT next_id - ((next_id - oldest_xid::text::bigint) & 4294967295) AS oldest_id,
    next_id - coalesce((next_id - nullif(oldest_active_xid::text::bigint, 0)) & 4294967295, 0)
        AS unflushed_id,
    oldest_active_xid <> 0 OR NOT pg_is_in_recovery() AS is_exact
FROM pg_control_checkpoint(), LATERAL (
    SELECT (split_part(next_xid, ':', 1)::bigint << 32) + split_part(next_xid, ':', 2)::bigint
) AS checkpoint (next_id)
"""
# A vacuum removes the files before this ID at once, but `oldest_xid` follows only at a checkpoint.
_FROZEN_ID_QUERY = """
SELECT min(next_id - 2147483648
    + ((datfrozenxid::text::bigint - next_id + 2147483648) & 4294967295))
FROM pg_database, LATERAL (
    SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint) AS snapshot (next_id)
"""
# WAL replay has added later statuses to their sector, which therefore need not consist of zeros.
_UNFLUSHED_ABORTS_QUERY = """
SELECT id FROM generate_series(%s, pg_snapshot_xmax(pg_current_snapshot())::text::bigint - 1) AS id
WHERE CASE WHEN id & 4294967295 > 2 THEN pg_xact_status(id::text::xid8) = 'aborted' END
"""
_STATUS_QUERY = """
SELECT id, pg_xact_status(id::text::xid8) AS status FROM unnest(%s::bigint[]) AS id
WHERE id < (SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint)
"""

logger = logging.getLogger(__name__)


async def _read_flushed_range(connection: psycopg.AsyncConnection[Any]) -> tuple[int, int]:
    """Return the first ID and the end of the transactions whose statuses are in the files."""
    previous_id = None
    while True:
        cursor = await connection.execute(_RANGE_QUERY)
        [(oldest_id, unflushed_id, is_exact)] = await cursor.fetchall()
        if is_exact or unflushed_id == previous_id:
            return oldest_id, unflushed_id
        # If replay has advanced `next_xid`, this makes a restartpoint. Otherwise it does nothing.
        await connection.execute("CHECKPOINT")
        previous_id = unflushed_id


async def _read_frozen_id(connection: psycopg.AsyncConnection[Any]) -> int:
    """Return the first transaction whose status any row can still need."""
    [(frozen_id,)] = await (await connection.execute(_FROZEN_ID_QUERY)).fetchall()
    return int(frozen_id)


class CommitLogScan:
    """A transaction's status is lost if it has ended here without a commit that a peer has."""

    interval_s: ClassVar[float] = 10.0
    guards_promotion: ClassVar[bool] = True

    def __init__(self, context: MemberContext, database: Database) -> None:
        self._context = context
        self._database = database
        self._suspect_ids: set[int] = set()
        self._aborted_ids: set[int] = set()
        """A peer has confirmed these, so a later promotion waits for no comparison."""
        self.is_damaged = False

    async def find_suspects(self, is_first: bool) -> bool:
        async with await self._database.connect(self._context.member, "postgres") as connection:
            oldest_id, unflushed_id = await _read_flushed_range(connection)
            oldest_id = max(oldest_id, await _read_frozen_id(connection))
            if is_first:
                cursor = await connection.execute(_UNFLUSHED_ABORTS_QUERY, [unflushed_id])
                self._suspect_ids.update(row.id for row in await cursor.fetchall())
            directory = self._context.postgres_directory / "pg_xact"
            ids = await asyncio.to_thread(
                list, iterate_ids_without_status(directory, oldest_id, unflushed_id)
            )
            frozen_id = await _read_frozen_id(connection)  # A vacuum can have ended meanwhile.
        suspect_ids = self._suspect_ids.union(ids) - self._aborted_ids
        self._suspect_ids = {suspect_id for suspect_id in suspect_ids if suspect_id >= frozen_id}
        return bool(self._suspect_ids)

    async def compare_suspects(
        self, peer: psycopg.AsyncConnection[Any], is_comparable: Callable[[], bool]
    ) -> None:
        rows = await (await peer.execute(_STATUS_QUERY, [sorted(self._suspect_ids)])).fetchall()
        if not is_comparable():
            return
        self._aborted_ids.update(row.id for row in rows if row.status in ("aborted", None))
        if lost_ids := [row.id for row in rows if row.status == "committed"]:
            logger.error("pg_xact has lost the commit of transaction %d", lost_ids[0])
            self.is_damaged = True


def iterate_ids_without_status(directory: Path, first_id: int, end_id: int) -> Iterator[int]:
    """Yield the transaction IDs from `first_id` to before `end_id` whose two bits are zeros."""
    for file_id in range(first_id - first_id % IDS_PER_FILE, end_id, IDS_PER_FILE):
        data = b""
        with suppress(FileNotFoundError):
            data = (directory / f"{file_id % 2**32 // IDS_PER_FILE:04X}").read_bytes()
        data = data.ljust(FILE_BYTES, b"\0")
        for gap in re.finditer(b"\0+", data.translate(_HAS_ALL_STATUSES)):
            # The first three IDs of each epoch are never assigned.
            start = max(gap.start() * IDS_PER_BYTE, first_id - file_id, 3 - file_id % 2**32)
            indexes = range(start, min(gap.end() * IDS_PER_BYTE, end_id - file_id))
            ids = (file_id + i for i in indexes if not data[i // 4] >> 2 * (i % 4) & 3)
            yield from islice(ids, MAX_SUSPECTS_PER_GAP)
