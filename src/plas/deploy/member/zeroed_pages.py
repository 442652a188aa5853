"""Finds the pages that the disk has replaced by zeros, each time PostgreSQL starts.

PostgreSQL takes such a page for a new one. If a primary reuses it, the standbys lose its rows too.
"""

import asyncio
import logging
import math
import os
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import psycopg

from plas.deploy.member.context import TICK_S, MemberContext, wait_until
from plas.deploy.member.database import Database
from plas.deploy.member.failover import Failover
from plas.deploy.member.peers import Peers
from plas.deploy.member.status import MemberStatus
from plas.store.postgres.replication import DATABASE

PAGE_BYTES = 8192
CHUNK_BYTES = 512 * PAGE_BYTES
MAX_PROMOTION_DELAY_S = 5.0
"""Applies to the scan and to each comparison."""
IDLE_RATIO = 4
"""After that delay, the scan leaves the disk idle for this multiple of the time of each read."""

_ZERO_HEADER = bytes(24)
_INVALID_HEADER = bytes(8) + b"\xff" * 16  # pg_basebackup would skip a page with a high LSN.
# A truncation would let a used page return as zeros.
_FILES_QUERY = """
SELECT (redo_lsn - '0/0')::bigint AS redo_lsn, ARRAY(
    SELECT pg_relation_filepath(oid) FROM pg_class WHERE 'vacuum_truncate=false' = ANY (reloptions)
) AS paths FROM pg_control_checkpoint()
"""
_LSNS_QUERY = """
SELECT pg_read_binary_file(path, byte_offset, 8, true) AS lsn
FROM unnest(%s::text[], %s::bigint[]) AS page (path, byte_offset)
"""

logger = logging.getLogger(__name__)


class Page(NamedTuple):
    path: str
    """Relative to the data directory, and therefore the same on every member."""
    offset: int


class ZeroedPageCheck:
    """A page of zeros is damaged if a peer has a version from before this member's checkpoint."""

    def __init__(
        self, context: MemberContext, peers: Peers, database: Database, failover: Failover
    ) -> None:
        self._context = context
        self._directory = context.postgres_directory
        self._peers = peers
        self._database = database
        self._failover = failover
        self._started_at: float | None = None
        self._remaining_names: set[str] = set()
        """The peers with which the run `_started_at` of PostgreSQL has yet to be compared."""
        self._step_deadline = math.inf

    def delays_promotion(self) -> bool:
        return self._has_restarted() or (
            self._find_peer() is not None and time.monotonic() < self._step_deadline
        )

    async def run(self) -> None:
        await wait_until(self._has_restarted)
        while True:
            self._started_at = self._failover.status.database.started_at
            self._remaining_names = {peer.name for peer in self._context.peers}
            # It is never awaited, because psycopg would wait for a paused peer to cancel a query.
            check = asyncio.create_task(self._check_pages())
            try:
                await wait_until(self._has_restarted)
            finally:
                check.cancel()

    def _has_restarted(self) -> bool:
        return self._failover.status.database.started_at not in (None, self._started_at)

    def _find_peer(self) -> MemberStatus | None:
        """Return a remaining peer with this member's history, preferably the primary."""
        local = self._failover.status.database
        peers = [
            peer
            for peer in self._peers.get_statuses()
            if peer.name in self._remaining_names
            and peer.database.started_at is not None
            and peer.database.system_id == local.system_id
            and peer.database.position[0] == local.position[0]
            and not (peer.database.promoted_at or local.promoted_at)
        ]
        return max(peers, key=lambda peer: peer.database.state == "primary", default=None)

    async def _check_pages(self) -> None:
        remaining_names = self._remaining_names
        self._step_deadline = time.monotonic() + MAX_PROMOTION_DELAY_S
        try:
            redo_lsn, pages = await self._find_zero_pages()
            while pages and remaining_names:
                self._step_deadline = math.inf
                while (peer := self._find_peer()) is None:
                    await asyncio.sleep(TICK_S)
                self._step_deadline = time.monotonic() + MAX_PROMOTION_DELAY_S
                try:
                    await self._compare_pages(peer, redo_lsn, pages)
                    if peer.database.state == "primary":  # A standby can lag.
                        return
                except psycopg.Error as error:
                    logger.warning("cannot compare pages with %s: %s", peer.name, error)
                remaining_names.remove(peer.name)
        except (psycopg.Error, OSError) as error:
            logger.warning("cannot check for zeroed pages: %s", error)
        finally:
            remaining_names.clear()

    async def _find_zero_pages(self) -> tuple[int, list[Page]]:
        """Also return an LSN up to which every change was on the disk before the scan."""
        async with await self._database.connect(self._context.member, DATABASE) as connection:
            [(redo_lsn, table_paths)] = await (await connection.execute(_FILES_QUERY)).fetchall()
        pages: list[Page] = []
        for path, size_bytes in await asyncio.to_thread(self._list_files, table_paths):
            for offset in range(0, size_bytes, CHUNK_BYTES):
                started_at = time.monotonic()
                chunk = await asyncio.to_thread(_read_chunk, self._directory / path, offset)
                pages += (Page(path, offset + start) for start in _find_pages(chunk, _ZERO_HEADER))
                if _find_pages(chunk, _INVALID_HEADER):
                    logger.error("%s has a page that an earlier scan found zeroed", path)
                    self._database.damaged_run = self._started_at
                if started_at > self._step_deadline:
                    await asyncio.sleep(IDLE_RATIO * (time.monotonic() - started_at))
        return redo_lsn, pages

    def _list_files(self, table_paths: list[str]) -> list[tuple[str, int]]:
        """Return the path and the size of each segment file of the tables."""
        files = []
        for file_path in self._directory.glob("base/*/*"):
            path = str(file_path.relative_to(self._directory))
            if path.partition(".")[0] in table_paths:
                with suppress(FileNotFoundError):
                    files.append((path, file_path.stat().st_size))
        return files

    async def _compare_pages(self, peer: MemberStatus, redo_lsn: int, pages: list[Page]) -> None:
        started_at, member = self._started_at, self._context.members[peer.name]
        async with await self._database.connect(member, DATABASE) as connection:
            if peer.database.state == "standby":  # Its files can predate the last checkpoint.
                await connection.execute("CHECKPOINT")
            columns = [page.path for page in pages], [page.offset for page in pages]
            rows = await (await connection.execute(_LSNS_QUERY, columns)).fetchall()
        if started_at != self._failover.status.database.started_at:
            return  # A copy or a rewind can have replaced the files.
        for page, (lsn,) in zip(pages, rows, strict=True):
            if 0 < _decode_lsn(lsn or b"") <= redo_lsn:
                self._invalidate_page(page)

    def _invalidate_page(self, page: Page) -> None:
        """Make PostgreSQL reject the page, so that no write reuses it before the data is copied."""
        with suppress(FileNotFoundError), (self._directory / page.path).open("r+b") as file:
            if os.pread(file.fileno(), len(_ZERO_HEADER), page.offset) == _ZERO_HEADER:
                logger.error("%s has a zeroed page at offset %d", *page)
                self._database.damaged_run = self._started_at
                os.pwrite(file.fileno(), _INVALID_HEADER, page.offset)


def _read_chunk(path: Path, offset: int) -> bytes:
    with suppress(FileNotFoundError), path.open("rb") as file:
        return os.pread(file.fileno(), CHUNK_BYTES, offset)
    return b""


def _find_pages(chunk: bytes, header: bytes) -> list[int]:
    """Return the offsets in `chunk` of the pages that start with `header`."""
    return [start for start in range(0, len(chunk), PAGE_BYTES) if chunk.startswith(header, start)]


def _decode_lsn(header: bytes) -> int:
    return int.from_bytes(header[:4], sys.byteorder) << 32 | int.from_bytes(
        header[4:], sys.byteorder
    )
