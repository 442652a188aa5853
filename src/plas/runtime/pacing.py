"""Makes a busy event loop handle its sockets in batches.

A process that has slept finds the CPU's caches and branch predictors cold, and its first request
costs several times as much as its tenth. See journal/wakeup-pacing.md.
"""

import asyncio
import time
from collections.abc import Callable

RATE_WINDOW_S = 0.25
MIN_EVENTS_PER_PAUSE = 1.5
IDLE_ITERATION_COUNT = 2
"""Iterations without an event, in which the callbacks that the last event scheduled have run."""


async def pace_event_loop(get_event_count: Callable[[], int], max_pause_s: float) -> None:
    """Block the loop for a moment whenever it is idle. Runs until cancelled."""
    if not max_pause_s:
        await asyncio.Event().wait()
    pause_s = 0.0
    while True:
        initial_count, initial_cpu_s = get_event_count(), time.thread_time()
        if pause_s:
            deadline = time.monotonic() + RATE_WINDOW_S
            while time.monotonic() < deadline:
                await _wait_until_idle(get_event_count)
                time.sleep(pause_s)
        else:
            await asyncio.sleep(RATE_WINDOW_S)
        events_per_s = (get_event_count() - initial_count) / RATE_WINDOW_S
        utilization = (time.thread_time() - initial_cpu_s) / RATE_WINDOW_S
        pause_s = choose_pause_s(events_per_s, utilization, max_pause_s)


def choose_pause_s(events_per_s: float, utilization: float, max_pause_s: float) -> float:
    """Keep a cycle, which lasts `pause_s / (1 - utilization)`, within twice `max_pause_s`."""
    if events_per_s * max_pause_s < MIN_EVENTS_PER_PAUSE or utilization >= 1:
        return 0.0
    return max_pause_s * min(1.0, 2 * (1 - utilization))


async def _wait_until_idle(get_event_count: Callable[[], int]) -> None:
    event_count = None
    while event_count != get_event_count():
        event_count = get_event_count()
        for _ in range(IDLE_ITERATION_COUNT):
            await asyncio.sleep(0)
