"""Lets a host read a few large responses at a time, and decode them between its other events.

The others wait in their servers, and after a short time in temporary files. See
journal/backpressure.md.
"""

import asyncio
import math
import time
from collections import OrderedDict
from collections.abc import Callable, Iterator
from typing import Protocol

MIN_LARGE_BYTES = 256 << 10
MAX_OPEN_RESPONSE_COUNT = 6
MAX_STARTED_BYTES = 96 << 20
"""With more in responses without a result, only a server with none of them can start another."""
SLICE_S = 0.005
CHECK_INTERVAL_S = 0.25
MIN_BYTES_PER_CHECK = 128 << 10
"""A slower response queues again, so that a stalled server does not block the others."""
MAX_UNREAD_S = 2.0
"""A response that has waited for longer is spooled, before its server or a proxy discards it."""
MAX_SPOOL_WRITE_COUNT = 4

_QueueKey = tuple[int, str]
"""A server's index and a tenant."""


class Reader(Protocol):
    def pause_reading(self) -> None: ...

    def resume_reading(self) -> None: ...

    def spool_input(self, write_slots: asyncio.Semaphore) -> None: ...


class ResponseGate:
    def __init__(self, is_blocked: Callable[[int], bool] = lambda _attempt_id: False) -> None:
        """A large response also waits while `is_blocked` returns true for its attempt's ID."""
        self._is_blocked = is_blocked
        self._waiting: dict[_QueueKey, OrderedDict[Permit, Reader]] = {}
        """In the order of their turns. No queue is empty."""
        self._open: dict[Permit, int] = {}
        """Each with its `received_bytes` at the last check."""
        self._started: set[Permit] = set()
        """Those that are or were open."""
        self._timer: asyncio.TimerHandle | None = None
        self._write_slots = asyncio.Semaphore(MAX_SPOOL_WRITE_COUNT)
        self.step_lock = asyncio.Lock()

    def request_permit(self, permit: "Permit", reader: Reader) -> None:
        if permit not in self._open:
            reader.pause_reading()
            permit.paused_at = min(permit.paused_at, asyncio.get_running_loop().time())
            queue = self._waiting.setdefault(permit.queue_key, OrderedDict())
            queue[permit] = reader
            if permit in self._started:
                queue.move_to_end(permit, last=False)
            self._open_responses()

    def release_permit(self, permit: "Permit", keeps_bytes: bool = False) -> None:
        if (queue := self._waiting.get(permit.queue_key)) is not None:
            queue.pop(permit, None)
            if not queue:
                del self._waiting[permit.queue_key]
        self._open.pop(permit, None)
        if permit in self._started:
            if not keeps_bytes:
                self._started.remove(permit)
            self._open_responses()

    def _open_responses(self) -> None:
        while len(self._open) < MAX_OPEN_RESPONSE_COUNT and (permit := self._select_permit()):
            self._open[permit] = -MIN_BYTES_PER_CHECK  # It passes its first check.
            self._started.add(permit)
            queue = self._waiting.pop(permit.queue_key)
            queue.pop(permit).resume_reading()
            if queue:
                self._waiting[permit.queue_key] = queue
        if self._waiting and self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(CHECK_INTERVAL_S, self._check_rates)

    def _select_permit(self) -> "Permit | None":
        """Neither a server on a slow link nor a tenant's burst can take every turn."""
        started = self._started
        is_full = sum(permit.received_bytes for permit in started) > MAX_STARTED_BYTES
        busy_servers = {permit.server_index for permit in started if is_full}
        open_servers = {permit.server_index for permit in self._open}
        open_tenants = {permit.tenant for permit in self._open}

        def rank_queue(key: _QueueKey) -> tuple[bool, bool, bool]:
            is_new = next(iter(self._waiting[key])) not in started
            return key[1] in open_tenants, key[0] in open_servers, is_new

        for key in sorted(self._waiting, key=rank_queue):
            for permit in self._waiting[key]:
                if key[0] in busy_servers and permit not in started:
                    break
                if not self._is_blocked(permit.attempt_id):
                    return permit
        return None

    def _check_rates(self) -> None:
        self._timer, now = None, asyncio.get_running_loop().time()
        for queue in self._waiting.values():
            for permit, reader in queue.items():
                permit.on_wait()
                if now - permit.paused_at >= MAX_UNREAD_S:
                    reader.spool_input(self._write_slots)
        self._open = {
            permit: permit.received_bytes
            for permit, checked_bytes in self._open.items()
            if permit.is_complete or permit.received_bytes - checked_bytes >= MIN_BYTES_PER_CHECK
        }
        self._open_responses()


class Permit:
    """One response's use of the gate. It must be closed."""

    def __init__(
        self, gate: ResponseGate, server_index: int = 0, attempt_id: int = 0, tenant: str = ""
    ) -> None:
        self._gate = gate
        self.server_index, self.attempt_id, self.tenant = server_index, attempt_id, tenant
        self.queue_key = server_index, tenant
        self.received_bytes = 0
        self.paused_at = math.inf
        """When the current document or event first had to wait."""
        self.is_complete = False
        self.on_wait: Callable[[], None] = lambda: None
        """The gate calls this every `CHECK_INTERVAL_S` while it does not read the response."""

    def limit_reading(self, reader: Reader, received_bytes: int) -> None:
        """Call this after each read, with the size of the incomplete document or event."""
        if received_bytes >= MIN_LARGE_BYTES:
            self._gate.request_permit(self, reader)
        elif self.received_bytes >= MIN_LARGE_BYTES:
            self.paused_at = math.inf
            self.close()
        self.received_bytes = received_bytes

    async def run_steps(self, steps: Iterator[None]) -> None:
        """Run `steps` on the whole response. All responses share `SLICE_S` per loop iteration."""
        self.is_complete = True
        async with self._gate.step_lock:
            await asyncio.sleep(0)
            deadline = time.monotonic() + SLICE_S
            for _ in steps:
                if time.monotonic() > deadline:
                    await asyncio.sleep(0)
                    deadline = time.monotonic() + SLICE_S

    def end_reading(self) -> None:
        """Give up the turn. The response counts towards `MAX_STARTED_BYTES` until `close`."""
        self._gate.release_permit(self, keeps_bytes=True)

    def close(self) -> None:
        self._gate.release_permit(self)
