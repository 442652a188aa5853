"""A scheduler's wall clock, and its relation to the Unix time with which the store stamps rows."""

import math
import time

from plas.scheduler.core.capacity import RecentMaximum


def read_wait_clock() -> float:
    """This clock omits the thread's CPU time: moving a busy scheduler's shards moves its load."""
    return time.monotonic() - time.thread_time()


class WallClock:
    """Close to other machines' clocks, so that stored wait clocks carry over, but never jumping."""

    def __init__(self) -> None:
        self._offset_s = time.time() - time.monotonic()
        self._lead_s = RecentMaximum(math.inf)
        """Of this clock over Unix time, which can step."""

    def get_time(self) -> float:
        return time.monotonic() + self._offset_s

    def record_lead(self, retention_s: float | None) -> None:
        now = self.get_time()
        self._lead_s.window_s = retention_s or math.inf
        self._lead_s.record_value(round(now - time.time()), now)

    def compute_expiry_cutoff(self, retention_s: float) -> tuple[int, int]:
        """Return the arguments of `Shard.expire_programs`."""
        lead_s = self._lead_s.get_maximum()
        return int(min(self.get_time() - lead_s, time.time()) - retention_s), lead_s
