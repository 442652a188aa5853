"""A call's priority, as a function of its program's attained service."""

import math
from bisect import bisect
from collections.abc import Iterable
from itertools import accumulate
from operator import mul, neg, sub

import msgspec

from plas.policy.views import OpenCall, Program
from plas.protocol.priority import Priority

TARGET_EXPONENT = 2.0
"""Beyond the service scale, a program's slowdown target rises with this power of its service."""
BRANCH_START_S = 0.6
"""Beyond the service scale, a branch starts with the slack that its target adds in this time."""
MEDIAN_RATIO = 3.0
"""The service scale is at least this multiple of the median program's service in its model. If all
programs are equally long, deferring the most served ones would only delay them near their end."""
HISTORY_S = 3600.0
"""The time constant of the long-term measurements of traffic."""
RELAXATION_RANGE = (0.3, 0.55)
"""The slowdown target rises while the queue load is within these shares of admission's limit."""
BINS_PER_DOUBLING = 16
BIN_BOUNDS_US = [2 ** (index / BINS_PER_DOUBLING) for index in range(80, 36 * BINS_PER_DOUBLING)]
"""These span 32 microseconds to 19 hours."""

BranchTimes = tuple[float, float]
"""How long a chain of calls would have run alone, and its delay."""


class SavedScale(msgspec.Struct, array_like=True):
    scale_us: float
    mean_us: float
    differences: dict[int, float]
    """Those that are not 0, by bin index."""
    other_differences: dict[int, float] = {}


def _sum_service(counts: Iterable[float]) -> list[float]:
    """Return the service up to each bin, whose width is proportional to its bound."""
    return list(accumulate(map(mul, counts, BIN_BOUNDS_US)))


class ServiceScale:
    """Measures the attained service up to which a program counts as short."""

    def __init__(self) -> None:
        self.scale_us = math.inf
        self.mean_us = 0.0
        """The mean service that this model has given to recent programs."""
        self._differences = [0.0] * (len(BIN_BOUNDS_US) + 1)
        """The sum up to an index is the number of recent programs that have passed that bound."""
        self._other_differences = self._differences.copy()
        """The same, with each program weighted by the other models' share of its service there."""
        self._restored_us: list[int] = []

    def add_restored_program(self, attained_us: int) -> None:
        """Record a program that was taken over. These set a scale that was not saved."""
        self._restored_us.append(attained_us)

    def save_state(self) -> SavedScale:
        differences, other_differences = (
            {index: value for index, value in enumerate(values) if value}
            for values in (self._differences, self._other_differences)
        )
        return SavedScale(self.scale_us, self.mean_us, differences, other_differences)

    def restore_state(self, saved: SavedScale) -> None:
        self.scale_us, self.mean_us = saved.scale_us, saved.mean_us
        indexes = range(len(self._differences))
        self._differences = [saved.differences.get(index, 0.0) for index in indexes]
        self._other_differences = [saved.other_differences.get(index, 0.0) for index in indexes]

    def add_service(self, earlier_us: int, attained_us: int, own_us: int) -> None:
        """Record that a program's attained service has risen from `earlier_us` to `attained_us`.

        This model has given `own_us` of the difference.
        """
        start = bisect(BIN_BOUNDS_US, float(earlier_us))
        end = bisect(BIN_BOUNDS_US, float(attained_us))
        self._differences[start] += 1
        self._differences[end] -= 1
        if own_us < attained_us - earlier_us:
            other_share = 1 - own_us / (attained_us - earlier_us)
            self._other_differences[start] += other_share
            self._other_differences[end] -= other_share

    def update(self, foreground_share: float, decay: float) -> None:
        """Recompute `scale_us`, and multiply the weight of all records so far by `decay`."""
        counts = list(accumulate(self._differences))[:-1]
        own_totals = _sum_service(map(sub, counts, accumulate(self._other_differences)))
        self._differences = [decay * difference for difference in self._differences]
        self._other_differences = [decay * difference for difference in self._other_differences]
        restored_us, self._restored_us = sorted(self._restored_us), []
        if not counts[0]:
            if restored_us:
                self.scale_us = restored_us[int(foreground_share * (len(restored_us) - 1))]
            return
        total = _sum_service(counts)[-1]
        last_index = len(counts) - 1
        # Tiny programs add little to a quantile of service.
        quantile_index = bisect(own_totals, foreground_share * own_totals[-1], hi=last_index)
        median_index = bisect(counts, -counts[0] / 2, hi=last_index, key=neg)
        mean_total_us = total * (2 ** (1 / BINS_PER_DOUBLING) - 1) / counts[0]
        own_share = own_totals[-1] / total
        self.mean_us = mean_total_us * own_share
        median_us = BIN_BOUNDS_US[median_index]
        # Among programs of similar length, only recomputes would take one beyond the scale.
        similarity = min(median_us / mean_total_us, 1)
        median_ratio = MEDIAN_RATIO * max(2 * similarity**2, own_share)
        self.scale_us = max(BIN_BOUNDS_US[quantile_index], median_ratio * median_us)


def update_relaxation(relaxation: float, limit_share: float, elapsed_s: float) -> float:
    """Return how far, from 0 to 1, the slowdown target has risen towards its overload value.

    `limit_share` is the queue load over admission's limit. The result falls slowly, so that the
    longer, more efficient steps last until the backlog has drained.
    """
    low, high = RELAXATION_RANGE
    decayed = relaxation * math.exp(-elapsed_s / HISTORY_S)
    return min(max(decayed, (limit_share - low) / (high - low)), 1.0)


def measure_alone_s(program: Program, until: float) -> float:
    """Return how long `program` would have run alone, if it has had no further delay by `until`."""
    return until - program.record.admitted_at - program.record.delay_s


def _measure_program(call: OpenCall, now: float) -> tuple[float, float]:
    """Return how long the program of the waiting `call` would have run alone, and its delay."""
    program = call.program
    waits_since = max(call.runnable_at, program.last_active_at)
    return measure_alone_s(program, waits_since), program.record.delay_s + now - waits_since


def compute_priority(
    call: OpenCall,
    base_target: float,
    scale_us: float,
    queue_wait_s: float,
    now: float,
    weight: float = 1.0,
    branch_times: BranchTimes | None = None,
    open_service_us: float = 0.0,
) -> Priority:
    """Return the priority of `call`.

    A program's slowdown target is `base_target` up to `scale_us` of attained service, and rises
    from there. Once it leaves slack for a wait of `queue_wait_s`, the call is a background call.
    A `weight` above 1 multiplies `scale_us`. `open_service_us` counts as attained. With
    `branch_times`, the call cannot spend the slack that other branches of its program have earned.
    """
    ratio = (
        (call.program.record.attained_service_us + open_service_us) / max(weight, 1.0) / scale_us
    )
    target = base_target * ratio**TARGET_EXPONENT if ratio > 1 else base_target
    alone_s, delay_s = _measure_program(call, now)
    slack_s = (target - 1) * alone_s - delay_s
    if branch_times is not None:
        alone_s, delay_s = branch_times
        earned_s = (target - 1) * alone_s + (target - base_target) * BRANCH_START_S
        slack_s = min(slack_s, earned_s - delay_s)
    if ratio > 1 and slack_s > queue_wait_s:
        return Priority(weight=weight)
    return Priority(target, slack_s, weight=weight)


def compute_alone_s(
    call: OpenCall, priority: Priority, branch_times: BranchTimes | None, now: float
) -> float:
    """Return the time alone of the program or of the branch, whichever has set the slack."""
    alone_s, delay_s = _measure_program(call, now)
    if branch_times and priority.slack_s < (priority.slowdown_target - 1) * alone_s - delay_s:
        alone_s = branch_times[0]
    return max(alone_s, 0.0)
