"""Reads the streams of a host's servers at a fixed period, a slice of the servers at a time."""

import asyncio
import math
import time
from collections.abc import Callable

from plas.runtime.timers import compute_aligned_delay_s

POLL_INTERVAL_S = 0.115
"""Wall seconds. Each read costs every node on its path, and gaps should stay within 130 ms."""
SLICE_COUNT = 10
"""One slice blocks the event loop, and then each gateway, for only a few milliseconds."""
TICK_S = POLL_INTERVAL_S / SLICE_COUNT
TICKS_PER_TIMER_GRID = 4
"""The timers of several servers then run together, with warm caches, for about a millisecond."""

Poll = Callable[[], bool]
"""Returns whether it is needed again."""


def compute_tick_delay_s(delay_s: float) -> float:
    """Return about `delay_s`, so that the timer of a busy server needs no wakeup of its own."""
    return compute_aligned_delay_s(delay_s, TICKS_PER_TIMER_GRID * TICK_S)


def select_slice(engine_index: int, shard: int, shard_count: int) -> int:
    """Give each shard of a cell adjacent slices, so that its previews travel in few frames."""
    position = SLICE_COUNT * shard + engine_index // shard_count % SLICE_COUNT
    return position // shard_count


class PollTimer:
    """A tick whose slice is empty does not wake the process.

    `on_tick` sends reports. It precedes each slice, so that a first token does not wait for those
    reads, and follows a slice only if no other is imminent.

    Ticks follow Unix time. A shard therefore gets the previews of all its hosts together, and can
    relay them in one frame per gateway.
    """

    def __init__(self, on_tick: Callable[[], None]) -> None:
        self._on_tick = on_tick
        self._slices: list[dict[Poll, None]] = [{} for _ in range(SLICE_COUNT)]
        self._timer: asyncio.TimerHandle | None = None
        self._origin = (time.monotonic() - time.time()) % POLL_INTERVAL_S
        self._ended_at = -math.inf
        self._tick = 0
        """The one for which `_timer` is set. Tick n is due n * `TICK_S` after `_origin`."""

    def add_poll(self, slice_index: int, poll: Poll) -> None:
        """This moves a `poll` that another slice has."""
        if poll in (polls := self._slices[slice_index]):
            return
        for other_polls in self._slices:
            other_polls.pop(poll, None)
        was_empty, polls[poll] = not polls, None
        if was_empty:
            next_tick = self._get_current_tick() + 1
            self._set_timer(min(next_tick, self._tick) if self._timer else next_tick)

    def is_imminent(self) -> bool:
        """Return whether `on_tick` follows within `TICK_S`."""
        return self._timer is not None and self._tick - 1 <= self._get_current_tick()

    def cancel(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None

    def _get_current_tick(self) -> int:
        return math.floor((asyncio.get_running_loop().time() - self._origin) / TICK_S)

    def _set_timer(self, first_tick: int) -> None:
        self.cancel()
        for tick in range(first_tick, first_tick + SLICE_COUNT):
            if self._slices[tick % SLICE_COUNT]:
                self._tick, due_at = tick, self._origin + tick * TICK_S
                self._timer = asyncio.get_running_loop().call_at(due_at, self._run_ticks)
                return

    def _run_ticks(self) -> None:
        """Read overdue slices for at most as long as other events have taken since the last one.

        In an overload, neither the streams nor the starts and ends of calls then starve.
        """
        get_time = asyncio.get_running_loop().time
        deadline = 2 * get_time() - self._ended_at
        self._on_tick()
        last_tick = max(self._get_current_tick(), self._tick)
        for tick in range(self._tick, min(last_tick + 1, self._tick + SLICE_COUNT)):
            polls = self._slices[tick % SLICE_COUNT]
            for poll in list(polls):
                if not poll():
                    polls.pop(poll, None)
            if get_time() >= deadline:
                break
        skipped_count = (last_tick - tick) // SLICE_COUNT * SLICE_COUNT  # Whole periods.
        self._set_timer(tick + skipped_count + 1)
        if not self.is_imminent():
            self._on_tick()
        self._ended_at = get_time()
