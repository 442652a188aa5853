"""Spaces a scheduler's commits, and lets an urgent change borrow the rest of an interval."""

import asyncio
import time

MAX_BORROWED_INTERVALS = 4


class CommitTimer:
    """Later intervals repay the borrowed time, so urgent changes never raise the commit rate.

    Each of those lasts at most twice as long. See journal/call-path.md.
    """

    def __init__(self) -> None:
        self._due_at = 0.0
        """The end of the current interval if none had ended early."""
        self._earliest_at = 0.0
        self._has_ended = asyncio.Event()
        self._timer: asyncio.TimerHandle | None = None
        self._is_urgent = False

    async def wait_for_interval(self, started_at: float, interval_s: float) -> None:
        self._due_at = max(self._due_at, started_at) + interval_s
        self._earliest_at = self._due_at - MAX_BORROWED_INTERVALS * interval_s
        deadline = min(self._due_at, started_at + 2 * interval_s)
        self._earliest_at, self._is_urgent = min(self._earliest_at, deadline), False
        self._has_ended.clear()
        self._set_timer(deadline)
        try:
            await self._has_ended.wait()
        finally:
            self._cancel_timer()

    def end_interval(self) -> None:
        """End the current wait, if any, as soon as the commit rate allows."""
        if self._timer is not None and not self._is_urgent:
            self._is_urgent = True
            self._set_timer(self._earliest_at)

    def _set_timer(self, deadline: float) -> None:
        self._cancel_timer()
        if (delay_s := deadline - time.monotonic()) > 0:
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._has_ended.set)
        else:
            self._has_ended.set()

    def _cancel_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
