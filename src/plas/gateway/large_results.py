"""Renders large results one at a time, and no faster than their clients read them.

The gateway never stops reading a scheduler's connection, which other clients share. It drops the
results that exceed its budget instead, and fetches them again. See journal/backpressure.md.
"""

import asyncio
import time
from collections.abc import Callable

import msgspec
import zstandard

from plas.gateway.pending import Operation
from plas.protocol.calls import Call, CallState, Results
from plas.protocol.fair_queue import FairQueue
from plas.protocol.message_sizes import measure_output, measure_result

MIN_RENDERED_BYTES = 256 << 10
MAX_HELD_BYTES = 128 << 20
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


def _measure_rendering(call: Call) -> int:
    token_bytes = zstandard.frame_content_size(call.token_data) if call.token_data else 0
    return measure_result(call) + token_bytes


def is_large_result(reply: ResultReply) -> bool:
    if isinstance(reply, CallState):
        return _measure_rendering(reply.call) >= MIN_RENDERED_BYTES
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
        self._blocked_at: float | None = None
        self._is_scheduled = False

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
        self._schedule_step(0.0)
        return is_held

    def is_waiting(self, operation: Operation) -> bool:
        """Return whether `operation` waits for this gateway, and so needs no resend."""
        entry = self.entries.get(operation)
        return entry is not None and (entry.reply is not None or not entry.is_counted)

    def discard_operation(self, operation: Operation) -> None:
        if (entry := self.entries.pop(operation, None)) is not None:
            self._held_bytes -= entry.size_bytes * entry.is_counted
            entry.reply = None
            self._schedule_step(0.0)

    def _has_capacity(self, size_bytes: int) -> bool:
        is_first = not (self._dropped or self._held_bytes)
        return is_first or (not self._dropped and self._held_bytes + size_bytes <= MAX_HELD_BYTES)

    def _schedule_step(self, delay_s: float) -> None:
        if not self._is_scheduled and (self._held or self._dropped):
            self._is_scheduled = True
            asyncio.get_running_loop().call_later(delay_s, self._run_step)

    def _run_step(self) -> None:
        started_at = now = time.monotonic()
        try:
            while self._held and now - started_at < SLICE_S and self._can_render(now):
                if (reply := (entry := self._held.take_item()).reply) is not None:
                    self._blocked_at = None
                    self._deliver_reply(entry.operation, reply)
                    now = time.monotonic()
            while self._dropped and self._held_bytes < MAX_HELD_BYTES:
                if self.entries.get((entry := self._dropped.take_item()).operation) is entry:
                    entry.is_counted = True
                    self._held_bytes += entry.size_bytes
                    self._fetch_again(entry.operation)
        finally:
            self._is_scheduled = False
        if self._held:
            is_blocked = self._blocked_at is not None
            self._schedule_step(POLL_INTERVAL_S if is_blocked else PAUSE_RATIO * (now - started_at))
        else:
            self._blocked_at = None

    def _can_render(self, now: float) -> bool:
        if self.can_send():
            return True
        self._blocked_at = self._blocked_at or now
        return now - self._blocked_at >= MAX_BLOCKED_S
