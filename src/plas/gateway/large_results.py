"""Renders large results one at a time, and no faster than their clients read them.

The gateway never stops reading a scheduler's connection, which other clients share. It drops the
results that exceed its budget instead, and fetches them again. See journal/backpressure.md.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress

import msgspec
import zstandard

from plas.gateway.pending import Operation
from plas.protocol.calls import Call, CallState, Results
from plas.protocol.fair_queue import FairQueue
from plas.protocol.message_sizes import measure_output, measure_result
from plas.runtime.supervision import start_background_task

MIN_RENDERED_BYTES = 256 << 10
MAX_HELD_BYTES = 128 << 20
MAX_INLINE_BYTES = 2 << 20
"""Larger token data is decompressed in a thread."""
SLICE_S = 0.005
PAUSE_RATIO = 0.25
"""Other requests, which take several iterations of the event loop, get this share of the time."""
POLL_INTERVAL_S = 0.01
MAX_BLOCKED_S = 2.0
"""Despite slow clients, one result is rendered per this interval."""

ResultReply = CallState | Results


class _Entry(msgspec.Struct, eq=False):
    operation: Operation
    reply: ResultReply | None
    size_bytes: int
    is_counted: bool
    """Whether `size_bytes` counts as held. Without a `reply`, that is being fetched again."""


def _measure_token_data(call: Call) -> int:
    return zstandard.frame_content_size(call.token_data) if call.token_data else 0


def is_large_result(reply: ResultReply) -> bool:
    if isinstance(reply, CallState):
        return measure_result(reply.call) + _measure_token_data(reply.call) >= MIN_RENDERED_BYTES
    return measure_output(reply) >= MIN_RENDERED_BYTES


class LargeResults:
    def __init__(
        self,
        deliver_reply: Callable[[Operation, ResultReply], None],
        fetch_again: Callable[[Operation], None],
    ) -> None:
        self.can_send: Callable[[], bool] = lambda: True
        """Returns whether the clients have read enough of their earlier responses."""
        self.entries: dict[Operation, _Entry] = {}
        self._deliver_reply = deliver_reply
        self._fetch_again = fetch_again
        self._held: FairQueue[_Entry] = FairQueue()
        self._dropped: FairQueue[_Entry] = FairQueue()
        """Both can have entries that are no longer in `entries`."""
        self._held_bytes = 0
        self._task: asyncio.Task[None] | None = None

    def add_reply(self, operation: Operation, reply: ResultReply) -> bool:
        """Return false if `reply` is dropped, so that `fetch_again` will follow."""
        size_bytes, previous = measure_output(reply), self.entries.get(operation)
        is_held = bool(previous and previous.is_counted) or self._has_capacity(size_bytes)
        self.discard_operation(operation)
        entry = _Entry(operation, reply if is_held else None, size_bytes, is_held)
        self.entries[operation] = entry
        self._held_bytes += size_bytes * is_held
        owner = (getattr(operation.request, name, "") for name in ("tenant", "program_id"))
        (self._held if is_held else self._dropped).add_item(next(owner), next(owner), entry)
        self._start_task()
        return is_held

    def is_waiting(self, operation: Operation) -> bool:
        """Return whether `operation` waits for this gateway, and so needs no resend."""
        entry = self.entries.get(operation)
        return entry is not None and (entry.reply is not None or not entry.is_counted)

    def discard_operation(self, operation: Operation) -> None:
        if (entry := self.entries.pop(operation, None)) is not None:
            self._held_bytes -= entry.size_bytes * entry.is_counted
            entry.reply = None
            self._start_task()

    def _has_capacity(self, size_bytes: int) -> bool:
        is_first = not (self._dropped or self._held_bytes)
        return is_first or (not self._dropped and self._held_bytes + size_bytes <= MAX_HELD_BYTES)

    def _start_task(self) -> None:
        if (self._held or self._dropped) and (self._task is None or self._task.done()):
            self._task = start_background_task(self._deliver_results)

    async def _deliver_results(self) -> None:
        self._fetch_dropped_results()
        while self._held:
            deadline = time.monotonic() + MAX_BLOCKED_S
            while not self.can_send() and time.monotonic() < deadline and self._held_bytes:
                await asyncio.sleep(POLL_INTERVAL_S)
            await self._deliver_slice()
            self._fetch_dropped_results()

    async def _deliver_slice(self) -> None:
        busy_s = 0.0
        while self._held and busy_s < SLICE_S and (not busy_s or self.can_send()):
            entry = self._held.take_item()
            if (
                type(entry.reply) is CallState
                and _measure_token_data(call := entry.reply.call) > MAX_INLINE_BYTES
            ):
                # `decode_token_data` also accepts plain JSON.
                with suppress(zstandard.ZstdError):
                    call.token_data = await asyncio.to_thread(zstandard.decompress, call.token_data)
            if entry.reply is not None:
                started_at = time.perf_counter()
                self._deliver_reply(entry.operation, entry.reply)
                busy_s += time.perf_counter() - started_at
        await asyncio.sleep(PAUSE_RATIO * busy_s)

    def _fetch_dropped_results(self) -> None:
        while self._dropped and self._held_bytes < MAX_HELD_BYTES:
            if self.entries.get((entry := self._dropped.take_item()).operation) is entry:
                entry.is_counted = True
                self._held_bytes += entry.size_bytes
                self._fetch_again(entry.operation)
