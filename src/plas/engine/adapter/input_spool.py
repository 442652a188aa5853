"""Copies a socket's input to a temporary file while its connection does not read it.

Servers and proxies discard a response that stays unread. See journal/backpressure.md.
"""

import asyncio
import logging
import os
import socket
import tempfile
from collections.abc import Callable
from contextlib import ExitStack
from typing import IO

BLOCK_BYTES = 2 << 20
MAX_FILE_BYTES = 32 << 20
"""Twice the largest valid response. The rest of an endless one stays in its server."""

logger = logging.getLogger(__name__)


class InputSpool:
    """It starts paused. The file has no name, and holds the bytes as received, so TLS stays."""

    def __init__(self, source: socket.SocketType, write_slots: asyncio.Semaphore) -> None:
        """`write_slots` bounds the blocks that all spools have in memory for their writes."""
        self._source = source
        self._write_slots = write_slots
        self._loop = asyncio.get_running_loop()
        self._wakeup = asyncio.Event()
        self._file: IO[bytes] | None = None
        self._read_offset = self._write_offset = 0
        self._block = memoryview(b"")
        """The input before `_read_offset` that `recv` has not returned."""
        self._unwritten = b""
        """The input after `_write_offset`, which the file has not accepted."""
        self._is_paused = self._can_copy = True
        self._is_watching = self._is_closed = False

    def set_paused(self, is_paused: bool) -> None:
        self._is_paused = is_paused
        self._wakeup.set()

    def recv(self, max_bytes: int) -> bytes:
        """Return the oldest input, like a non-blocking socket."""
        if not self._block:
            raise BlockingIOError
        data, self._block = self._block[:max_bytes], self._block[max_bytes:]
        return bytes(data)

    def close(self) -> None:
        """Call this before closing `source`."""
        self._is_closed = True
        self._stop_watching()
        self._wakeup.set()

    async def run(self, read_input: Callable[[], None]) -> None:
        """Call `read_input` outside pauses until `recv` has returned all. Raises `OSError`."""
        with ExitStack() as stack:
            while not self._is_closed:
                self._wakeup.clear()
                if self._is_paused:
                    await self._copy_block(stack)
                elif self._block:
                    read_input()
                    await asyncio.sleep(0)
                elif self._read_offset < self._write_offset:
                    self._block = memoryview(await asyncio.to_thread(self._read_block))
                elif self._unwritten:
                    self._block, self._unwritten = memoryview(self._unwritten), b""
                else:
                    return

    async def _copy_block(self, stack: ExitStack) -> None:
        if not self._can_copy:
            await self._wakeup.wait()
            return
        async with self._write_slots:
            if self._is_closed or not self._is_paused or await self._try_copy(stack):
                return
        if not self._is_closed:
            self._is_watching = True
            self._loop.add_reader(self._source.fileno(), self._wakeup.set)
            await self._wakeup.wait()
            self._stop_watching()

    async def _try_copy(self, stack: ExitStack) -> bool:
        """Return false if the socket has no input. The connection reads its end again later."""
        try:
            data = self._source.recv(BLOCK_BYTES)
        except BlockingIOError:
            return False
        except OSError:
            data = b""
        self._unwritten = data
        try:
            await asyncio.to_thread(self._write_block, stack)
        except OSError as error:
            logger.warning("cannot write a response to a temporary file: %s", error)
        self._can_copy = bool(data) and not self._unwritten and self._write_offset < MAX_FILE_BYTES
        return True

    def _write_block(self, stack: ExitStack) -> None:
        while self._unwritten:
            if self._file is None:
                self._file = stack.enter_context(tempfile.TemporaryFile(buffering=0))  # noqa: SIM115
            written_bytes = os.pwrite(self._file.fileno(), self._unwritten, self._write_offset)
            self._write_offset += written_bytes
            self._unwritten = self._unwritten[written_bytes:]

    def _read_block(self) -> bytes:
        assert self._file is not None
        block = os.pread(self._file.fileno(), BLOCK_BYTES, self._read_offset)
        self._read_offset += len(block)
        return block

    def _stop_watching(self) -> None:
        if self._is_watching:
            self._is_watching = False
            self._loop.remove_reader(self._source.fileno())
