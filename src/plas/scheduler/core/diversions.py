"""Remembers that a shard has programs which gateways have diverted from another cell.

It also remembers the diverted requests that it has rejected. The shard that is out has seen none of
their attempts, so the next one can be diverted too.
"""

from collections import OrderedDict

from plas.protocol.calls import Submit
from plas.scheduler.log.retention_clock import RetentionClock

DIVERSION_TIMEOUT_S = 3600.0
"""Gateways search for diverted programs for this many wall seconds after their last call."""
EXTENSION_S = 60.0
"""Each extension logs the shard's record."""
REJECTION_TIMEOUT_S = 300.0
"""An SDK retries a rejected request within this time, if at all."""
MAX_REJECTION_COUNT = 50_000


class Diversions:
    def __init__(self, clock: RetentionClock, until_uptime_s: float) -> None:
        self.until_uptime_s = until_uptime_s
        self.needs_announcement = False
        """The driver clears this. An announcement must precede the first diverted call's result."""
        self._clock = clock
        self._rejection_times: OrderedDict[tuple[bytes, int], float] = OrderedDict()
        """By `retry_key` and the `retry_count` of the next attempt. The oldest is first."""

    def get_remaining_s(self) -> float:
        return max(0.0, self.until_uptime_s - self._clock.uptime_s)

    def follows_rejection(self, request: Submit) -> bool:
        """Return whether the shard has rejected the previous attempt of `request`."""
        rejected_at = self._rejection_times.get((request.retry_key, request.retry_count))
        return rejected_at is not None and self._clock.uptime_s - rejected_at < REJECTION_TIMEOUT_S

    def record_rejection(self, request: Submit) -> None:
        if not (request.is_diverted and request.retry_key):
            return
        if request.is_retry and not self.follows_rejection(request):
            return
        self._rejection_times.pop((request.retry_key, request.retry_count), None)
        self._rejection_times[request.retry_key, request.retry_count + 1] = self._clock.uptime_s
        if len(self._rejection_times) > MAX_REJECTION_COUNT:
            self._rejection_times.popitem(last=False)

    def record_call(self, request: Submit) -> None:
        self._rejection_times.pop((request.retry_key, request.retry_count), None)
        self.extend_timeout(DIVERSION_TIMEOUT_S)

    def extend_timeout(self, duration_s: float) -> None:
        duration_s = min(duration_s, DIVERSION_TIMEOUT_S)
        if self.get_remaining_s() < duration_s:
            self.until_uptime_s = self._clock.uptime_s + duration_s + EXTENSION_S
            self.needs_announcement = True
