"""Detects that the event loop has not run, as during a pause of its process."""

import asyncio
import math

from plas.runtime.timers import compute_aligned_delay_s

HEARTBEAT_INTERVAL_S = 0.125
MIN_STALL_S = 0.5
RECOVERY_S = 2.0
"""The requests that have arrived during a stall are read within this time after it."""


class StallDetector:
    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._heartbeat_at, self._resumed_at = self._loop.time(), -math.inf
        self._record_heartbeat()

    def has_stalled(self, period_s: float) -> bool:
        """Return whether a stall has ended within the last `period_s` and `RECOVERY_S`."""
        now = self._loop.time()
        is_heartbeat_late = now - self._heartbeat_at > MIN_STALL_S
        return is_heartbeat_late or now - self._resumed_at < min(period_s, RECOVERY_S)

    def close(self) -> None:
        self._timer.cancel()

    def _record_heartbeat(self) -> None:
        now = self._loop.time()
        if now - self._heartbeat_at > MIN_STALL_S:
            self._resumed_at = now
        self._heartbeat_at = now
        delay_s = compute_aligned_delay_s(HEARTBEAT_INTERVAL_S)
        self._timer = self._loop.call_later(delay_s, self._record_heartbeat)
