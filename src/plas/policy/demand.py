"""The number of engines that a shard's demand needs, which `plas_desired_engines` exports."""

import math

import msgspec

from plas.policy.priority import HISTORY_S
from plas.policy.tenants import RECENT_S


class DemandAverages(msgspec.Struct):
    """The part of `DemandEstimator` that a shard's next owner gets."""

    weighted_rate: float = 0.0
    weight: float = 0.0
    """The share of the moving average's window that has been measured."""
    backlog_rate: float = 0.0
    service_s: float = 0.0
    program_count: float = 0.0
    """The last two decay over `HISTORY_S`. Their quotient is the mean service of a program."""


class DemandEstimator:
    """Demand is the service given, plus that of rejected programs, plus draining the backlog.

    The owner adds to the three public totals, and `update` consumes them. Rates are seconds of
    service per second.
    """

    def __init__(self) -> None:
        self.service_us = 0
        self.admitted_count = 0
        self.rejected_count = 0
        """The programs whose first request was rejected because of the load."""
        self.averages = DemandAverages()

    def update(self, elapsed_s: float, backlog_rate: float) -> None:
        """`backlog_rate` is the service per second that would drain the queued calls in time."""
        if elapsed_s <= 0:
            return
        averages, decay = self.averages, math.exp(-elapsed_s / HISTORY_S)
        averages.backlog_rate = backlog_rate
        averages.service_s = decay * averages.service_s + self.service_us / 1e6
        averages.program_count = decay * averages.program_count + self.admitted_count
        program_service_s = averages.service_s / max(averages.program_count, 1.0)
        rate = (self.service_us / 1e6 + self.rejected_count * program_service_s) / elapsed_s
        weight = 1 - math.exp(-elapsed_s / RECENT_S)
        averages.weighted_rate += weight * (rate - averages.weighted_rate)
        averages.weight += weight * (1 - averages.weight)
        self.service_us = self.admitted_count = self.rejected_count = 0

    def add_desired_speed(self, slowdown_target: float, speed: float) -> None:
        """Add the demand that `speed` would serve, as if it had existed for the whole window."""
        averages = self.averages
        rate = averages.weighted_rate / averages.weight if averages.weight else 0.0
        averages.weighted_rate = max(0.0, rate + speed * _compute_utilization(slowdown_target))
        averages.weight = 1.0

    def compute_desired_speed(self, slowdown_target: float, total_speed: float) -> float:
        """Return the sum of engine speeds at which every program runs at `slowdown_target`.

        Before the first measurement, that is `total_speed`.
        """
        averages = self.averages
        if not averages.weight:
            return total_speed
        rate = averages.weighted_rate / averages.weight + averages.backlog_rate
        return max(0.0, rate) / _compute_utilization(slowdown_target)


def _compute_utilization(slowdown_target: float) -> float:
    """Steps take 1 / (1 - u) times as long at utilization u."""
    return 1 - 1 / slowdown_target
