"""Measures the member's disk, so that the standbys can replace a primary whose disk is slow."""

import asyncio
import os
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

PROBE_INTERVAL_S = 0.25
PROBE_BYTES = 4096
THROUGHPUT_CHUNK_BYTES = 512 << 10
THROUGHPUT_CHUNK_COUNT = 8
SLOW_FLUSH_S = 0.25
MIN_SPEEDUP = 5


def is_disk_slower(flush_s: float, own_flush_s: float) -> bool:
    """Tell whether a disk with `flush_s` is slow, and one with `own_flush_s` is clearly better."""
    return own_flush_s < SLOW_FLUSH_S <= flush_s and own_flush_s * MIN_SPEEDUP < flush_s


class DiskMonitor:
    """Overwrites and flushes the file `path` continuously."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._duration_s = 0.0
        self._started_at: float | None = None

    def get_flush_s(self) -> float:
        """Return the duration of the last probe, or the age of the running one if that is more."""
        age_s = 0.0 if (started_at := self._started_at) is None else time.monotonic() - started_at
        return max(self._duration_s, age_s)

    async def run_probes(self, is_primary_slow: Callable[[], bool]) -> None:
        """While the primary is slow its standbys are idle, so they test their throughput too."""
        chunk = os.urandom(THROUGHPUT_CHUNK_BYTES)  # A file system could compress zeros.
        while True:
            if is_primary_slow():
                await asyncio.to_thread(self._write_probe, [chunk] * THROUGHPUT_CHUNK_COUNT)
                # If every disk is slow, the probes must leave most of this one to PostgreSQL.
                await asyncio.sleep(4 * min(self._duration_s, SLOW_FLUSH_S))
            else:
                await asyncio.to_thread(self._write_probe, [chunk[:PROBE_BYTES]])
            await asyncio.sleep(PROBE_INTERVAL_S)

    def _write_probe(self, chunks: list[bytes]) -> None:
        """Flush `chunks` in turn, until the disk has proved slow. A full disk is not slow."""
        self._started_at = started_at = time.monotonic()
        flags = os.O_WRONLY | os.O_CREAT | os.O_DSYNC
        with suppress(OSError), open(os.open(self._path, flags), "wb", buffering=0) as file:
            while chunks and time.monotonic() - started_at < SLOW_FLUSH_S:
                file.write(chunks.pop())
        self._duration_s, self._started_at = time.monotonic() - started_at, None
