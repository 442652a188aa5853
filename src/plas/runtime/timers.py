"""Aligns periodic timers, so that they share the wakeups of their process.

A wakeup with cold caches costs more than most periodic jobs do. See journal/idle-cost.md.
"""

import asyncio
import time


def compute_aligned_delay_s(delay_s: float, grid_s: float | None = None) -> float:
    """Return the delay nearest to `delay_s` that ends at a multiple of `grid_s`, or of `delay_s`.

    The multiples are of Unix time, so a node also gets the periodic messages of its peers together.
    A step of the system clock changes one delay by at most half of `grid_s`.
    """
    grid_s = grid_s or delay_s
    # The loop's own clock counts milliseconds, and gives all timers of one iteration equal delays.
    now = asyncio.get_running_loop().time() + get_unix_offset_s()
    return delay_s + grid_s / 2 - (now + delay_s + grid_s / 2) % grid_s


def get_unix_offset_s() -> float:
    return round(time.time() - time.monotonic(), 3)


async def sleep_aligned(interval_s: float) -> None:
    """Sleep for 0.5 to 1.5 times `interval_s`. A loop around this has a period of `interval_s`."""
    await asyncio.sleep(compute_aligned_delay_s(interval_s))
