"""Finds the pages of tables, indexes and catalogs that the disk has replaced by zeros.

PostgreSQL takes such a page for a new one. If a primary reuses it, the standbys lose its rows too.
"""

import asyncio
import logging
import os
import re
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, ClassVar, NamedTuple

import psycopg

from plas.deploy.member.context import TICK_S, MemberContext
from plas.deploy.member.damage_check import MAX_PROMOTION_DELAY_S
from plas.deploy.member.database import Database
from plas.store.postgres.replication import DATABASE

PAGE_BYTES = 8192
CHUNK_BYTES = 512 * PAGE_BYTES
TAIL_BYTES = 128 * PAGE_BYTES
IDLE_RATIO = 4
"""Unless a promotion can be waiting, the disk idles for this multiple of the time of each read."""

_ZERO_HEADER = bytes(24)
_INVALID_HEADER = bytes(8) + b"\xff" * 16  # pg_basebackup would skip a page with a high LSN.
_RELATION_FILE_PATTERN = re.compile(r"\d+(\.\d+)?")  # A zeroed page of another fork is harmless.
_REDO_LSN_QUERY = "SELECT (redo_lsn - '0/0')::bigint AS lsn FROM pg_control_checkpoint()"
_CURRENT_LSN_QUERY = """SELECT (CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn()
    ELSE pg_current_wal_flush_lsn() END - '0/0')::bigint AS lsn"""
_UNTRUNCATED_PATHS_QUERY = """
SELECT pg_relation_filepath(oid) AS path FROM pg_class
WHERE 'vacuum_truncate=false' = ANY (reloptions)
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


class PageScan:
    """A page of zeros is damaged if a peer has a version from before this member's checkpoint."""

    interval_s: ClassVar[float] = 3600.0
    guards_promotion: ClassVar[bool] = False
    max_file_bytes: ClassVar[int] = sys.maxsize
    """Counted from the end of each file."""

    def __init__(self, context: MemberContext, database: Database) -> None:
        self._context = context
        self._directory = context.postgres_directory
        self._database = database
        self._is_first = True
        self._pages: list[Page] = []
        self._redo_lsn = 0
        """Every change up to this LSN was on the disk before the scan."""
        self._end_lsn = 0
        """No change after this LSN preceded the end of the scan."""
        self._untruncated_paths: set[str] = set()
        self.is_damaged = False

    async def find_suspects(self, is_first: bool) -> bool:
        self._is_first, self._pages = is_first, []
        [(self._redo_lsn,)] = await self._query_member("postgres", _REDO_LSN_QUERY)
        idle_from = time.monotonic() + is_first * MAX_PROMOTION_DELAY_S
        for path, size_bytes in await asyncio.to_thread(self._list_files):
            first_offset = max(size_bytes - size_bytes % PAGE_BYTES - self.max_file_bytes, 0)
            for offset in range(first_offset, size_bytes, CHUNK_BYTES):
                started_at = time.monotonic()
                await asyncio.to_thread(self._scan_chunk, path, offset)
                if started_at > idle_from:
                    await asyncio.sleep(IDLE_RATIO * (time.monotonic() - started_at))
        [(self._end_lsn,)] = await self._query_member("postgres", _CURRENT_LSN_QUERY)
        with suppress(psycopg.Error):  # A catalog can be damaged.
            rows = await self._query_member(DATABASE, _UNTRUNCATED_PATHS_QUERY)
            self._untruncated_paths = {row.path for row in rows}
        return bool(self._pages)

    async def compare_suspects(
        self, peer: psycopg.AsyncConnection[Any], is_comparable: Callable[[], bool]
    ) -> None:
        """A truncation lets a used page return as zeros, so the peer must have replayed it."""
        if self._is_first:  # A standby's files can predate the last checkpoint.
            cursor = await peer.execute("SELECT 1 WHERE pg_is_in_recovery()")
            if cursor.rowcount:
                await peer.execute("CHECKPOINT")
        pages, deadline = self._pages, time.monotonic() + MAX_PROMOTION_DELAY_S
        while True:
            [(peer_lsn,)] = await (await peer.execute(_CURRENT_LSN_QUERY)).fetchall()
            columns = [page.path for page in pages], [page.offset for page in pages]
            rows = await (await peer.execute(_LSNS_QUERY, columns)).fetchall()
            if not is_comparable():
                return
            undecided_pages = []
            for page, (lsn,) in zip(pages, rows, strict=True):
                if not 0 < _decode_lsn(lsn or b"") <= self._redo_lsn:
                    continue
                if peer_lsn >= self._end_lsn or page.path.split(".")[0] in self._untruncated_paths:
                    self._invalidate_page(page)
                else:
                    undecided_pages.append(page)
            if not (pages := undecided_pages) or time.monotonic() > deadline:
                return
            await asyncio.sleep(TICK_S)

    async def _query_member(self, database_name: str, query: str) -> list[Any]:
        async with await self._database.connect(self._context.member, database_name) as connection:
            return await (await connection.execute(query)).fetchall()

    def _list_files(self) -> list[tuple[str, int]]:
        """Return the path and the size of each segment file of each relation."""
        files = []
        for path in (*self._directory.glob("global/*"), *self._directory.glob("base/*/*")):
            if _RELATION_FILE_PATTERN.fullmatch(path.name):
                with suppress(FileNotFoundError):
                    files.append((str(path.relative_to(self._directory)), path.stat().st_size))
        return files

    def _scan_chunk(self, path: str, offset: int) -> None:
        chunk = _read_chunk(self._directory / path, offset)
        self._pages += (Page(path, offset + start) for start in _find_pages(chunk, _ZERO_HEADER))
        if _find_pages(chunk, _INVALID_HEADER):
            logger.error("%s has a page that an earlier scan found zeroed", path)
            self.is_damaged = True

    def _invalidate_page(self, page: Page) -> None:
        """Make PostgreSQL reject the page, so that no write reuses it before the data is copied."""
        with suppress(FileNotFoundError), (self._directory / page.path).open("r+b") as file:
            if os.pread(file.fileno(), len(_ZERO_HEADER), page.offset) == _ZERO_HEADER:
                logger.error("%s has a zeroed page at offset %d", *page)
                self.is_damaged = True
                os.pwrite(file.fileno(), _INVALID_HEADER, page.offset)


class TailScan(PageScan):
    """Covers the pages that an INSERT tries first, and ends in time for a promotion."""

    interval_s = 60.0
    max_file_bytes = TAIL_BYTES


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
