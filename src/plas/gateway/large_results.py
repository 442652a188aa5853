"""Renders large results one at a time, and no faster than their clients read them.

The gateway never stops reading a scheduler's connection, which other clients share. It drops the
results that exceed its budget instead, and fetches them again. It also *returns* a waiting result
of a call without an ID to its shard, where a retry finds it if the gateway fails. See
journal/backpressure.md.
"""

import asyncio
import math
import time
from collections import OrderedDict, deque
from collections.abc import Callable
from contextlib import suppress

import msgspec
import zstandard

from plas.gateway.http.server import CONGESTED_SHARE
from plas.gateway.pending import Operation
from plas.protocol.calls import Call, CallState, Results
from plas.protocol.fair_queue import FairQueue
from plas.protocol.message_sizes import measure_output
from plas.runtime.supervision import start_background_task

MIN_RENDERED_BYTES = 256 << 10
MAX_MEDIUM_BYTES = 2 << 20
"""Such results have their own queue, so that they do not wait for the readers of larger ones."""
MAX_HELD_BYTES = 128 << 20
MAX_INLINE_BYTES = 2 << 20
"""Larger token data is decompressed in a thread."""
SLICE_S = 0.005
PAUSE_RATIO = 0.25
"""Other requests, which take several iterations of the event loop, get this share of the time."""
POLL_INTERVAL_S = 0.01
RETURN_DELAY_S = 0.25
MAX_FETCH_COUNT = 4
"""So many returned results of a backlog are fetched at once, or one while clients are behind."""
MAX_BLOCKED_S, MAX_FULL_S = 2.0, 60.0
MAX_SLOW_SHARE = 0.75
"""Above `CONGESTED_SHARE` of `gateway.unsent_bytes`, a result waits until its tenant's previous one
is read, but at most `MAX_BLOCKED_S`. Beyond this share, and beyond the limit, only one is rendered
per `MAX_FULL_S`, because the limit closes clients that are reading."""
IDLE_SHARE = 0.1
"""Up to this share, a result is rendered even if it does not fit."""

ResultReply = CallState | Results


class _Backlog:
    """A tenant's results of one size class. Both queues can have entries that were discarded."""

    def __init__(self) -> None:
        self.held: FairQueue[_Entry] = FairQueue()
        self.dropped: FairQueue[_Entry] = FairQueue()
        self.fetch_times: dict[Operation, float] = {}
        """Of the returned results whose turn has come. Each counts for up to `MAX_BLOCKED_S`."""
        self.held_bytes = 0
        self.rendered_at = time.monotonic()
        """Of its last result, or when its first one has arrived."""
        self.is_client_behind: Callable[[], bool] = bool
        """Returns whether the connection of the last rendered result has unread output."""


class _Entry(msgspec.Struct, eq=False):
    operation: Operation
    backlog: _Backlog
    size_bytes: int
    response_bytes: int
    reply: ResultReply | None = None
    is_counted: bool = False
    """Whether `size_bytes` counts as held. Without a `reply`, that is being fetched again."""
    is_returned: bool = False
    """It waits in `held` without a `reply`, which is fetched again only for its turn."""

    def get_program_id(self) -> str:
        return getattr(self.operation.request, "program_id", "")


def _measure_token_data(call: Call) -> int:
    return zstandard.frame_content_size(call.token_data) if call.token_data else 0


def _measure_response(reply: ResultReply) -> int:
    token_bytes = _measure_token_data(reply.call) if isinstance(reply, CallState) else 0
    return measure_output(reply) + token_bytes


def is_large_result(reply: ResultReply) -> bool:
    return _measure_response(reply) >= MIN_RENDERED_BYTES


class LargeResults:
    """Tenants take turns. One whose clients are slow does not delay the others."""

    def __init__(
        self,
        deliver_reply: Callable[[Operation, ResultReply], None],
        fetch_again: Callable[[Operation], None],
        try_return: Callable[[Operation], bool],
    ) -> None:
        self.compute_unsent_share: Callable[[int], float] = lambda _size_bytes: 0.0
        """Returns the share of `gateway.unsent_bytes` that is used after such a response."""
        self.entries: dict[Operation, _Entry] = {}
        self._deliver_reply = deliver_reply
        self._fetch_again = fetch_again
        self._try_return = try_return
        self._arrivals: deque[tuple[float, _Entry]] = deque()
        self._backlogs: OrderedDict[tuple[str, bool], _Backlog] = OrderedDict()
        """By tenant and size class, in the order of their turns."""
        self._held_bytes = 0
        self._forced_at = -math.inf
        """When a result was last rendered after `MAX_FULL_S`."""
        self._task: asyncio.Task[None] | None = None

    def add_reply(self, operation: Operation, reply: ResultReply) -> bool:
        """Return false if `reply` is dropped but not returned. `fetch_again` will follow."""
        tenant, previous = getattr(operation.request, "tenant", ""), self.entries.get(operation)
        response_bytes = _measure_response(reply)
        backlog = self._backlogs.setdefault((tenant, response_bytes > MAX_MEDIUM_BYTES), _Backlog())
        has_turn = operation in backlog.fetch_times
        is_held = bool(has_turn or (previous and previous.is_counted)) or (
            not backlog.dropped and self._can_hold_result(backlog)
        )
        self.discard_operation(operation)
        entry = _Entry(operation, backlog, measure_output(reply), response_bytes)
        self.entries[operation] = entry
        if is_held:
            entry.reply = reply
            self._count_entry(entry)
            self._arrivals.append((time.monotonic(), entry))
        else:
            entry.is_returned = self._try_return(operation)
        queue = backlog.held if is_held or entry.is_returned else backlog.dropped
        (queue.add_first_item if has_turn else queue.add_item)("", entry.get_program_id(), entry)
        if self._task is None or self._task.done():
            self._task = start_background_task(self._deliver_results)
        return queue is backlog.held

    def is_waiting(self, operation: Operation) -> bool:
        """Return whether `operation` waits for this gateway, and so needs no resend.

        A returned result needs one, since its shard takes a lost connection for a failure.
        """
        entry = self.entries.get(operation)
        if entry is None or entry.is_returned:
            return False
        return entry.reply is not None or not entry.is_counted

    def discard_operation(self, operation: Operation) -> None:
        if (entry := self.entries.pop(operation, None)) is not None:
            entry.backlog.fetch_times.pop(operation, None)
            self._drop_reply(entry)

    def _drop_reply(self, entry: _Entry, is_returned: bool = False) -> None:
        self._held_bytes -= entry.size_bytes * entry.is_counted
        entry.backlog.held_bytes -= entry.size_bytes * entry.is_counted
        entry.reply, entry.is_counted, entry.is_returned = None, False, is_returned

    def _return_waiting_results(self) -> None:
        while self._arrivals and self._arrivals[0][0] + RETURN_DELAY_S <= time.monotonic():
            _, entry = self._arrivals.popleft()
            if entry.reply is not None and self._try_return(entry.operation):
                self._drop_reply(entry, is_returned=True)

    def _can_hold_result(self, backlog: _Backlog) -> bool:
        """A tenant's own results count twice, so it leaves half of the budget to the others."""
        return self._held_bytes + backlog.held_bytes < MAX_HELD_BYTES

    def _count_entry(self, entry: _Entry) -> None:
        entry.is_counted = True
        self._held_bytes += entry.size_bytes
        entry.backlog.held_bytes += entry.size_bytes

    async def _deliver_results(self) -> None:
        while self.entries:
            busy_s = await self._deliver_slice()
            self._return_waiting_results()
            self._fetch_dropped_results()
            await asyncio.sleep(PAUSE_RATIO * busy_s if busy_s else POLL_INTERVAL_S)
        self._arrivals.clear()
        self._take_next_entry()  # These free the discarded entries.
        self._fetch_dropped_results()

    async def _deliver_slice(self) -> float:
        """Return the time that the rendering has taken."""
        busy_s = 0.0
        while busy_s < SLICE_S and (entry := self._take_next_entry()):
            if (
                type(entry.reply) is CallState
                and _measure_token_data(call := entry.reply.call) > MAX_INLINE_BYTES
            ):
                # `decode_token_data` also accepts plain JSON.
                with suppress(zstandard.ZstdError):
                    call.token_data = await asyncio.to_thread(zstandard.decompress, call.token_data)
            if entry.reply is not None:
                exchange = entry.operation.get_exchange()
                entry.backlog.is_client_behind = exchange.watch_output() if exchange else bool
                started_at = time.perf_counter()
                self._deliver_reply(entry.operation, entry.reply)
                busy_s += time.perf_counter() - started_at
                entry.backlog.rendered_at = time.monotonic()
        return busy_s

    def _take_next_entry(self) -> _Entry | None:
        for key, backlog in self._backlogs.items():
            while backlog.held:
                entry = backlog.held.take_item()
                if entry.reply is None and (not entry.is_returned or self._try_fetch(entry)):
                    continue
                if entry.reply is not None and self._try_take_turn(entry):
                    self._backlogs.move_to_end(key)
                    return entry
                backlog.held.add_first_item("", entry.get_program_id(), entry)
                break
        return None

    def _try_fetch(self, entry: _Entry) -> bool:
        """Return whether a returned result is being fetched."""
        fetch_times, now = entry.backlog.fetch_times, time.monotonic()
        is_congested = self.compute_unsent_share(entry.response_bytes) > CONGESTED_SHARE
        fetch_count = sum(now - started_at < MAX_BLOCKED_S for started_at in fetch_times.values())
        if fetch_count >= (1 if is_congested else MAX_FETCH_COUNT):
            return False
        if has_turn := self._try_take_turn(entry):
            fetch_times[entry.operation] = now
            self._fetch_again(entry.operation)
        return has_turn

    def _try_take_turn(self, entry: _Entry) -> bool:
        """Return whether `entry` is rendered now, or would be if it had its `reply`."""
        backlog = entry.backlog
        share, now = self.compute_unsent_share(entry.response_bytes), time.monotonic()
        if self.compute_unsent_share(0) <= (CONGESTED_SHARE if share <= 1.0 else IDLE_SHARE):
            return True
        is_behind = backlog.is_client_behind()
        if share <= (MAX_SLOW_SHARE if is_behind else 1.0):
            return not is_behind or now - backlog.rendered_at >= MAX_BLOCKED_S
        if now - max(backlog.rendered_at, self._forced_at) < MAX_FULL_S:
            return False
        if entry.reply is not None:
            self._forced_at = now
        return True

    def _fetch_dropped_results(self) -> None:
        """Also forget the tenants that have neither a waiting nor an unread result."""
        for key, backlog in list(self._backlogs.items()):
            while backlog.dropped and self._can_hold_result(backlog):
                if self.entries.get((entry := backlog.dropped.take_item()).operation) is entry:
                    self._count_entry(entry)
                    self._fetch_again(entry.operation)
            has_results = (
                backlog.held_bytes or backlog.held or backlog.dropped or backlog.fetch_times
            )
            if not (has_results or backlog.is_client_behind()):
                del self._backlogs[key]
