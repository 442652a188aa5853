"""Remembers that a shard has programs which gateways have diverted from another cell."""

from plas.scheduler.log.retention_clock import RetentionClock

DIVERSION_TIMEOUT_S = 3600.0
"""Gateways search for diverted programs for this many wall seconds after their last call."""
EXTENSION_S = 60.0
"""Each extension logs the shard's record."""


class Diversions:
    def __init__(self, clock: RetentionClock, until_uptime_s: float) -> None:
        self.until_uptime_s = until_uptime_s
        self.needs_announcement = False
        """The driver clears this. An announcement must precede the first diverted call's result."""
        self._clock = clock

    def get_remaining_s(self) -> float:
        return max(0.0, self.until_uptime_s - self._clock.uptime_s)

    def record_call(self) -> None:
        self.extend_timeout(DIVERSION_TIMEOUT_S)

    def extend_timeout(self, duration_s: float) -> None:
        duration_s = min(duration_s, DIVERSION_TIMEOUT_S)
        if self.get_remaining_s() < duration_s:
            self.until_uptime_s = self._clock.uptime_s + duration_s + EXTENSION_S
            self.needs_announcement = True
