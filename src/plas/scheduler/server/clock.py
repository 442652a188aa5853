"""A scheduler's clocks."""

import asyncio
import time

MIN_TICK_S = 0.005
TICK_RATIO = 0.1
"""A long wait needs few ticks, because each lasts this share of the time so far."""
MAX_LATENESS_S = 0.002


class WaitTimer:
    """Times a wait without the stalls of this process, which show as late ticks.

    A reply takes a few iterations of the event loop, and those are long if the process is busy or
    lacks a core. That must not look like a slow link: moving its shards would move its load.
    """

    def __init__(self) -> None:
        self._counted_s = 0.0
        self._schedule_tick()

    def get_elapsed_s(self) -> float:
        uncounted_s = time.monotonic() - self._ticked_at
        return self._counted_s + min(uncounted_s, self._tick_s + MAX_LATENESS_S)

    def close(self) -> None:
        self._handle.cancel()

    def _schedule_tick(self) -> None:
        self._ticked_at = time.monotonic()
        self._tick_s = max(MIN_TICK_S, TICK_RATIO * self._counted_s)
        self._handle = asyncio.get_running_loop().call_later(self._tick_s, self._count_tick)

    def _count_tick(self) -> None:
        self._counted_s = self.get_elapsed_s()
        self._schedule_tick()


class WallClock:
    """Close to other machines' clocks, so that stored wait clocks carry over, but never jumping."""

    def __init__(self) -> None:
        self._offset_s = time.time() - time.monotonic()

    def get_time(self) -> float:
        return time.monotonic() + self._offset_s
