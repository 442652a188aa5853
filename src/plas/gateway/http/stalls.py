"""Detects that the event loop has not run, as during a pause of its process."""

import asyncio
import math

HEARTBEAT_INTERVAL_S = 0.1
MIN_STALL_S = 0.5
RECOVERY_S = 2.0
"""The requests that have arrived during a stall are read within this time after it."""


class StallDetector:
    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._heartbeat_at, self._recovered_at = self._loop.time(), -math.inf
        self._record_heartbeat()

    def is_recovering(self) -> bool:
        now = self._loop.time()
        return now - self._heartbeat_at > MIN_STALL_S or now < self._recovered_at

    def close(self) -> None:
        self._timer.cancel()

    def _record_heartbeat(self) -> None:
        now = self._loop.time()
        if now - self._heartbeat_at > MIN_STALL_S:
            self._recovered_at = now + RECOVERY_S
        self._heartbeat_at = now
        self._timer = self._loop.call_later(HEARTBEAT_INTERVAL_S, self._record_heartbeat)
