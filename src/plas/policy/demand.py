"""The number of engines that a shard's demand needs, which `plas_desired_engines` exports."""

import math

from plas.policy.priority import HISTORY_S
from plas.policy.tenants import RECENT_S


class DemandEstimator:
    """Demand is the service given, plus that of rejected programs, plus draining the backlog.

    The owner adds to the three public totals, and `update` consumes them.
    """

    def __init__(self) -> None:
        self.service_us = 0
        self.admitted_count = 0
        self.rejected_count = 0
        """The programs whose first request was rejected because of the load."""
        self._rate = self._rate_weight = self._backlog_rate = 0.0
        self._recent_service_s = self._recent_program_count = 0.0

    def update(self, elapsed_s: float, backlog_rate: float) -> None:
        """`backlog_rate` is the service per second that would drain the queued calls in time."""
        self._backlog_rate = backlog_rate
        if elapsed_s <= 0:
            return
        decay = math.exp(-elapsed_s / HISTORY_S)
        self._recent_service_s = decay * self._recent_service_s + self.service_us / 1e6
        self._recent_program_count = decay * self._recent_program_count + self.admitted_count
        program_service_s = self._recent_service_s / max(self._recent_program_count, 1.0)
        rate = (self.service_us / 1e6 + self.rejected_count * program_service_s) / elapsed_s
        weight = 1 - math.exp(-elapsed_s / RECENT_S)
        self._rate += weight * (rate - self._rate)
        self._rate_weight += weight * (1 - self._rate_weight)
        self.service_us = self.admitted_count = self.rejected_count = 0

    def compute_desired_speed(self, slowdown_target: float, total_speed: float) -> float:
        """Return the sum of engine speeds at which every program runs at `slowdown_target`.

        Steps take 1 / (1 - u) times as long at utilization u. The part of the window that has not
        been measured yet counts as `total_speed`, so that a takeover does not shrink the fleet.
        """
        utilization = 1 - 1 / slowdown_target
        assumed_speed = (1 - self._rate_weight) * total_speed
        return (self._rate + self._backlog_rate) / utilization + assumed_speed
