"""Recently read dormant programs. Decoding a row takes time in proportion to its calls."""

from collections import OrderedDict

from plas.scheduler.state.entities import Program

MAX_CACHED_BYTES = 64 << 20
PROGRAM_OVERHEAD_BYTES = 2048
CALL_OVERHEAD_BYTES = 160


class DormantCache:
    """Each program equals its row in the store. Whatever changes a program must discard it."""

    def __init__(self) -> None:
        self._entries: OrderedDict[str, tuple[Program, int]] = OrderedDict()
        """Each program with its size in bytes. The least recently used one is first."""
        self._size_bytes = 0

    def get(self, key: str) -> Program | None:
        if (entry := self._entries.get(key)) is None:
            return None
        self._entries.move_to_end(key)
        return entry[0]

    def add(self, program: Program) -> None:
        self.discard(program.key)
        size_bytes = PROGRAM_OVERHEAD_BYTES + program.history_bytes
        size_bytes += CALL_OVERHEAD_BYTES * program.record.call_count
        self._entries[program.key] = program, size_bytes
        self._size_bytes += size_bytes
        while self._size_bytes > MAX_CACHED_BYTES:
            self.discard(next(iter(self._entries)))

    def discard(self, key: str) -> None:
        if (entry := self._entries.pop(key, None)) is not None:
            self._size_bytes -= entry[1]
