"""The state of a server's open runs, in one buffer with a record per run.

As Python objects, the state of one run lay in twelve pages, and each read missed the CPU's caches
in all of them (journal/stream-relay.md). `StreamPoller` updates the records, and a `Run` copies its
own to the attempt's objects when those are needed.
"""

import heapq
import struct
from collections.abc import Callable
from functools import lru_cache
from typing import Any, Protocol

import msgspec

from plas.engine.adapter.chunks import Completion
from plas.engine.adapter.run_templates import (
    MAX_TEMPLATE_BYTES,
    EventMatcher,
    RunTemplate,
    decode_text,
)
from plas.protocol.engines import Dispatch, StreamRoute

RECORD_BYTES = MAX_TEMPLATE_BYTES + 256
PROGRESS = struct.Struct("qqqdd")
"""The start of a record: the channel's length, the token count, the index in the buffer at which
the record's text ends, and the fields of `TokenClock`."""
_CONSTANTS = "qqqqq"
"""Then come the attempt's ID and number, the channel, the `StreamRoute`, the
three parts of the template, and the text that `Run.flush` has not taken, as in a JSON string."""
NO_ROUTE: StreamRoute = (0, 0)

RecordFormat = tuple[Callable[[bytearray, int], tuple[Any, ...]], EventMatcher]
"""The first item unpacks a record, up to its text."""


class Reader(Protocol):
    def recv(self, size: int, /) -> bytes: ...


class TokenClock(msgspec.Struct, gc=False):
    progressed_at: float
    """The time of the call's latest token, or the start of its wait for the first one."""
    max_wait_s: float

    def record_token(self, now: float) -> None:
        if now - self.progressed_at > self.max_wait_s:
            self.max_wait_s = now - self.progressed_at
        self.progressed_at = now


class RunTable:
    def __init__(self) -> None:
        self.records = bytearray()
        self.formats: list[RecordFormat | None] = []
        self.readers: list[Reader | None] = []
        self.runs: list[Run | None] = []
        """These have an item per record, which is None if that is free."""
        self.parsed_ids: dict[int, None] = {}
        """The attempts whose streams have no open run. One that has ended can remain."""
        self.poll_count = 0
        self._free_indexes: list[int] = []

    def add_run(self, run: "Run", reader: Reader, record_format: RecordFormat) -> int:
        """Return the index of its record."""
        if not self._free_indexes:
            self._free_indexes.append(len(self.runs))
            self.records += bytes(RECORD_BYTES)
            self.formats.append(None)
            self.readers.append(None)
            self.runs.append(None)
        index = heapq.heappop(self._free_indexes)
        self.runs[index], self.readers[index], self.formats[index] = run, reader, record_format
        del self.parsed_ids[run.attempt_id]
        return index

    def flush_record(self, start: int, escaped_text: bytes) -> int:
        """Call `Run.flush` for the record at the index `start` of the buffer."""
        run = self.runs[start // RECORD_BYTES]
        assert run is not None
        return run.flush(escaped_text)

    def remove_run(self, index: int, attempt_id: int) -> None:
        self.runs[index] = self.readers[index] = self.formats[index] = None
        self.parsed_ids[attempt_id] = None
        heapq.heappush(self._free_indexes, index)


class Run:
    """While it is open, `completion` and `clock` are current only after `update_counts`."""

    __slots__ = (
        "_clock",
        "_completion",
        "_index",
        "_poll_count",
        "_table",
        "_template",
        "_text_start",
        "attempt_id",
        "channel",
        "is_previewed",
        "offset",
    )

    def __init__(
        self,
        table: RunTable,
        template: RunTemplate,
        reader: Reader,
        dispatch: Dispatch,
        route: StreamRoute,
        completion: Completion,
        clock: TokenClock,
    ) -> None:
        self.attempt_id, self.channel = dispatch.attempt_id, template.channel
        self.offset = len(getattr(template.owner, template.field))
        self.is_previewed = route != NO_ROUTE
        self._table: RunTable | None = table
        self._template, self._completion, self._clock = template, completion, clock
        self._poll_count = table.poll_count
        parts = template.prefix, template.start, template.middle
        layout = _compile_layout(*map(len, parts))
        self._index = table.add_run(self, reader, _build_format(layout, template.match_events))
        start = self._index * RECORD_BYTES
        self._text_start = start + layout.size
        layout.pack_into(
            table.records,
            start,
            *(self.offset, completion.token_count, self._text_start),
            *(clock.progressed_at, clock.max_wait_s),
            *(self.attempt_id, dispatch.attempt, self.channel, *route),
            *parts,
        )

    def update_counts(self) -> None:
        if (table := self._table) is not None and table.poll_count != self._poll_count:
            self._poll_count = table.poll_count
            self._copy_progress(table)

    def flush(self, escaped_text: bytes = b"") -> int:
        """Add the record's text and then `escaped_text` to the completion.

        Return the index in the buffer at which the record's text now ends.
        """
        if (table := self._table) is not None:
            text_end = self._copy_progress(table)
            escaped_text = bytes(table.records[self._text_start : text_end]) + escaped_text
            owner, field = self._template.owner, self._template.field
            setattr(owner, field, getattr(owner, field) + decode_text(b'"%b"' % escaped_text))
            counts = self.offset, self._completion.token_count, self._text_start
            times = self._clock.progressed_at, self._clock.max_wait_s
            PROGRESS.pack_into(table.records, self._index * RECORD_BYTES, *counts, *times)
        return self._text_start

    def close(self) -> None:
        """Call this before the connection parses anything, or is closed."""
        if (table := self._table) is not None:
            self.flush()
            self._table = None
            table.remove_run(self._index, self.attempt_id)

    def _copy_progress(self, table: RunTable) -> int:
        clock, completion = self._clock, self._completion
        self.offset, token_count, text_end, clock.progressed_at, clock.max_wait_s = (
            PROGRESS.unpack_from(table.records, self._index * RECORD_BYTES)
        )
        if token_count > completion.token_count:
            completion.token_count = token_count
            if self._template.has_counts:
                completion.final_token_count = token_count
        return int(text_end)


@lru_cache(maxsize=1024)
def _compile_layout(*part_sizes: int) -> struct.Struct:
    return struct.Struct(PROGRESS.format + _CONSTANTS + "".join(f"{size}s" for size in part_sizes))


@lru_cache(maxsize=1024)
def _build_format(layout: struct.Struct, match_events: EventMatcher) -> RecordFormat:
    """Runs share the result, which therefore stays in the CPU's caches."""
    return layout.unpack_from, match_events
