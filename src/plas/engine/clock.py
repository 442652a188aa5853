"""Model time, and the timers that drive engines."""

import asyncio
import logging
import math
import time
from collections.abc import Callable

STREAM_INTERVAL_S = 0.1
"""Wall seconds between the chunks of a stream. Each chunk costs every node on its path."""
MIN_TIMER_DELAY_S = 0.001
LAG_WINDOW_S = 10.0
LAG_WARNING_S = 0.1

logger = logging.getLogger(__name__)


class ModelClock:
    """Tells model time, and logs how far the engines of this process are behind it."""

    def __init__(self, time_scale: float) -> None:
        self.time_scale = time_scale
        self._origin = time.monotonic()
        self._window_started_at = 0.0
        self._sample_count = 0
        self._total_lag_s = self._max_lag_s = 0.0

    def get_time(self) -> float:
        return (time.monotonic() - self._origin) * self.time_scale

    def record_lag(self, due_at: float, now: float) -> None:
        """Engines compute their events from the model, so lag delays results but changes none."""
        lag_s = max(0.0, now - due_at) / self.time_scale
        self._sample_count += 1
        self._total_lag_s += lag_s
        self._max_lag_s = max(self._max_lag_s, lag_s)
        if now - self._window_started_at < LAG_WINDOW_S * self.time_scale:
            return
        fields = {
            "max_lag_ms": round(self._max_lag_s * 1000, 1),
            "mean_lag_ms": round(self._total_lag_s / self._sample_count * 1000, 1),
        }
        if self._max_lag_s > LAG_WARNING_S:
            logger.warning("the engines are behind the model", extra=fields)
        else:
            logger.debug("the engines are on time", extra=fields)
        self._window_started_at, self._sample_count = now, 0
        self._total_lag_s = self._max_lag_s = 0.0


class Alarm:
    """Calls `callback(now)` once, at the earliest model time that was requested.

    Calls are at least `min_interval_s` wall seconds apart, so that each handles a batch of events.
    """

    def __init__(
        self, clock: ModelClock, callback: Callable[[float], None], min_interval_s: float = 0.0
    ) -> None:
        self._clock = clock
        self._callback = callback
        self._min_interval = min_interval_s * clock.time_scale
        self._due_at = math.inf
        self._earliest_at = -math.inf
        self._timer: asyncio.TimerHandle | None = None

    def bring_forward(self, due_at: float) -> None:
        if due_at >= self._due_at:
            return
        if self._due_at > self._earliest_at:  # Otherwise the timer cannot fire any sooner.
            self.cancel()
            delay = max(due_at, self._earliest_at) - self._clock.get_time()
            delay_s = max(MIN_TIMER_DELAY_S, delay / self._clock.time_scale)
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._fire)
        self._due_at = due_at

    def cancel(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer, self._due_at = None, math.inf

    def _fire(self) -> None:
        now = self._clock.get_time()
        self._clock.record_lag(self._due_at, now)
        self._timer, self._due_at, self._earliest_at = None, math.inf, now + self._min_interval
        self._callback(now)
