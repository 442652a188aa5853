"""Reads the streams of a host's servers at a fixed period, a slice of the servers at a time."""

import asyncio
import math
from collections.abc import Callable

POLL_INTERVAL_S = 0.11
"""Wall seconds. Each read costs every node on its path, and gaps should stay within 130 ms."""
SLICE_COUNT = 10
"""One slice blocks the event loop, and then each gateway, for only a few milliseconds."""
TICK_S = POLL_INTERVAL_S / SLICE_COUNT

Poll = Callable[[], bool]
"""Returns whether it is needed again."""


class PollTimer:
    """Calls `on_tick` after each slice. A tick whose slice is empty does not wake the process."""

    def __init__(self, on_tick: Callable[[], None]) -> None:
        self._on_tick = on_tick
        self._slices: list[dict[Poll, None]] = [{} for _ in range(SLICE_COUNT)]
        self._timer: asyncio.TimerHandle | None = None
        self._tick = 0
        """The one for which `_timer` is set. Tick n is due at the loop's time n * `TICK_S`."""

    def add_poll(self, engine_index: int, poll: Poll) -> None:
        polls = self._slices[engine_index % SLICE_COUNT]
        was_empty, polls[poll] = not polls, None
        if was_empty:
            next_tick = math.floor(asyncio.get_running_loop().time() / TICK_S) + 1
            self._set_timer(min(next_tick, self._tick) if self._timer else next_tick)

    def is_imminent(self) -> bool:
        """Return whether `on_tick` follows within `TICK_S`."""
        return self._timer is not None and (
            (self._tick - 1) * TICK_S <= asyncio.get_running_loop().time()
        )

    def cancel(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None

    def _set_timer(self, first_tick: int) -> None:
        self.cancel()
        for tick in range(first_tick, first_tick + SLICE_COUNT):
            if self._slices[tick % SLICE_COUNT]:
                self._tick = tick
                self._timer = asyncio.get_running_loop().call_at(tick * TICK_S, self._run_ticks)
                return

    def _run_ticks(self) -> None:
        """After a delay, each slice that is due is read once."""
        last_tick = max(self._tick, math.floor(asyncio.get_running_loop().time() / TICK_S))
        for tick in range(self._tick, min(last_tick + 1, self._tick + SLICE_COUNT)):
            polls = self._slices[tick % SLICE_COUNT]
            for poll in list(polls):
                if not poll():
                    del polls[poll]
        self._set_timer(last_tick + 1)
        self._on_tick()
