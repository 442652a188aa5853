"""Model time, and the one timer that drives all engines of a process."""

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
    """Calls `on_alarm(now)` at the requested model time, and logs how late these calls are.

    Engines compute their events from the model, so a late alarm delays results but changes none.
    """

    def __init__(self, time_scale: float, on_alarm: Callable[[float], None]) -> None:
        self._time_scale = time_scale
        self._on_alarm = on_alarm
        self._origin = time.monotonic()
        self._alarm_at = math.inf
        self._timer: asyncio.TimerHandle | None = None
        self._window_started_at = 0.0
        self._alarm_count = 0
        self._total_lag_s = self._max_lag_s = 0.0

    def get_time(self) -> float:
        return (time.monotonic() - self._origin) * self._time_scale

    def request_alarm(self, alarm_at: float) -> None:
        """Bring the alarm forward to `alarm_at`. Each alarm has to request the next one."""
        if alarm_at < self._alarm_at:
            self.cancel_alarm()
            self._alarm_at = alarm_at
            delay_s = max(MIN_TIMER_DELAY_S, (alarm_at - self.get_time()) / self._time_scale)
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._fire_alarm)

    def cancel_alarm(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer, self._alarm_at = None, math.inf

    def _fire_alarm(self) -> None:
        now = self.get_time()
        self._record_lag(max(0.0, now - self._alarm_at) / self._time_scale, now)
        self._timer, self._alarm_at = None, math.inf
        self._on_alarm(now)

    def _record_lag(self, lag_s: float, now: float) -> None:
        self._alarm_count += 1
        self._total_lag_s += lag_s
        self._max_lag_s = max(self._max_lag_s, lag_s)
        if now - self._window_started_at < LAG_WINDOW_S * self._time_scale:
            return
        fields = {
            "max_lag_ms": round(self._max_lag_s * 1000, 1),
            "mean_lag_ms": round(self._total_lag_s / self._alarm_count * 1000, 1),
        }
        if self._max_lag_s > LAG_WARNING_S:
            logger.warning("the engines are behind the model", extra=fields)
        else:
            logger.debug("the engines are on time", extra=fields)
        self._window_started_at, self._alarm_count = now, 0
        self._total_lag_s = self._max_lag_s = 0.0
