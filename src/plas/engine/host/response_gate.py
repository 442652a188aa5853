"""Lets a host read a few large responses at a time, and decode them between its other events.

The others wait in their servers, under TCP's flow control. See journal/backpressure.md.
"""

import asyncio
import time
from collections import OrderedDict
from collections.abc import Callable, Iterator
from itertools import islice
from typing import Protocol

MIN_LARGE_BYTES = 256 << 10
MAX_OPEN_RESPONSE_COUNT = 6
MAX_STARTED_BYTES = 96 << 20
"""With more in partly read responses, only a server that has none of them can start another."""
SLICE_S = 0.005
CHECK_INTERVAL_S = 0.25
MIN_BYTES_PER_CHECK = 128 << 10
"""A slower response queues again, so that a stalled server does not block the others."""


class Reader(Protocol):
    def pause_reading(self) -> None: ...

    def resume_reading(self) -> None: ...


class ResponseGate:
    def __init__(self, is_blocked: Callable[[int], bool] = lambda _attempt_id: False) -> None:
        """A large response also waits while `is_blocked` returns true for its attempt's ID."""
        self._is_blocked = is_blocked
        self._waiting: OrderedDict[Permit, Reader] = OrderedDict()
        self._open: dict[Permit, int] = {}
        """Each with its `received_bytes` at the last check."""
        self._started: set[Permit] = set()
        """Those that are or were open."""
        self._timer: asyncio.TimerHandle | None = None
        self.step_lock = asyncio.Lock()

    def request_permit(self, permit: "Permit", reader: Reader) -> None:
        if permit not in self._open:
            reader.pause_reading()
            self._waiting[permit] = reader
            if permit in self._started:
                self._waiting.move_to_end(permit, last=False)
            self._open_responses()

    def release_permit(self, permit: "Permit") -> None:
        self._waiting.pop(permit, None)
        self._open.pop(permit, None)
        if permit in self._started:
            self._started.remove(permit)
            self._open_responses()

    def _open_responses(self) -> None:
        waiting = self._waiting
        is_full = sum(permit.received_bytes for permit in self._started) > MAX_STARTED_BYTES
        busy_servers = {permit.server_index for permit in self._started if is_full}
        permits = (
            permit
            for permit in waiting
            if (permit in self._started or permit.server_index not in busy_servers)
            and not self._is_blocked(permit.attempt_id)
        )
        for permit in list(islice(permits, MAX_OPEN_RESPONSE_COUNT - len(self._open))):
            self._open[permit] = -MIN_BYTES_PER_CHECK  # It passes its first check.
            self._started.add(permit)
            waiting.pop(permit).resume_reading()
        if waiting and self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(CHECK_INTERVAL_S, self._check_rates)

    def _check_rates(self) -> None:
        self._timer = None
        self._open = {
            permit: permit.received_bytes
            for permit, checked_bytes in self._open.items()
            if permit.is_complete or permit.received_bytes - checked_bytes >= MIN_BYTES_PER_CHECK
        }
        self._open_responses()


class Permit:
    """One response's use of the gate. It must be closed."""

    def __init__(self, gate: ResponseGate, server_index: int = 0, attempt_id: int = 0) -> None:
        self._gate = gate
        self.server_index, self.attempt_id = server_index, attempt_id
        self.received_bytes = 0
        self.is_complete = False

    def limit_reading(self, reader: Reader, received_bytes: int) -> None:
        """Call this after each read, with the size of the incomplete document or event."""
        if received_bytes >= MIN_LARGE_BYTES:
            self._gate.request_permit(self, reader)
        elif self.received_bytes >= MIN_LARGE_BYTES:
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

    def close(self) -> None:
        self._gate.release_permit(self)
