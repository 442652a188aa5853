"""The output of a connection that its transport has no room for."""

import asyncio
import logging
import tempfile
from collections.abc import Callable
from contextlib import ExitStack
from io import BytesIO
from typing import IO

logger = logging.getLogger(__name__)


def _write_file(data: bytes) -> IO[bytes]:
    with ExitStack() as stack:
        file = stack.enter_context(tempfile.TemporaryFile())
        file.write(data)
        file.flush()
        stack.pop_all()
    return file


class OutputQueue:
    """Its oldest part can be in temporary files, which have no name."""

    __slots__ = ("_files", "_tail", "_writing", "file_bytes", "size_bytes", "spooled_bytes")

    def __init__(self) -> None:
        self._files: list[IO[bytes]] = []
        """The last one is in memory while it is `_writing`."""
        self._writing: BytesIO | None = None
        self._tail = bytearray()
        self.size_bytes = 0
        self.spooled_bytes = 0
        """The part of `size_bytes` that takes no memory."""
        self.file_bytes = 0
        """The size of the files, which includes the parts that have been taken."""

    def append(self, data: bytes) -> None:
        self._tail += data
        self.size_bytes += len(data)

    def take_block(self, max_bytes: int) -> bytes | bytearray:
        """Raises `OSError`. The read of a file blocks, but the kernel reads ahead."""
        while self._files:
            if block := self._files[0].read(max_bytes):
                self.size_bytes -= len(block)
                self.spooled_bytes -= len(block) * (self._files[0] is not self._writing)
                if not self.size_bytes:
                    self.clear()
                return block
            with self._files.pop(0) as file:
                self.file_bytes -= file.tell() * (file is not self._writing)
        tail_block = self._tail[:max_bytes]
        del self._tail[:max_bytes]
        self.size_bytes -= len(tail_block)
        return tail_block

    def clear(self) -> None:
        while self._files:
            self._files.pop().close()
        self._tail.clear()
        self.size_bytes = self.spooled_bytes = self.file_bytes = 0

    def start_spooling(self, on_end: Callable[[int | None], None]) -> None:
        """Move the resident part to a file.

        `on_end` gets the growth of `file_bytes`, or None if the queue must be cleared.
        """
        if self._writing is not None or not self._tail:
            return
        data, self._tail = bytes(self._tail), bytearray()
        self._writing = resident = BytesIO(data)
        self._files.append(resident)

        def replace_resident(write: asyncio.Future[IO[bytes]]) -> None:
            if error := write.exception():
                logger.warning("cannot write a response to a temporary file: %s", error)
                on_end(None)
                return
            self._writing, file = None, write.result()
            if resident.closed:
                file.close()
                return
            self._files[-1] = file
            self.spooled_bytes += len(data) - file.seek(resident.tell())
            self.file_bytes += len(data)
            on_end(len(data))

        loop = asyncio.get_running_loop()
        loop.run_in_executor(None, _write_file, data).add_done_callback(replace_resident)
