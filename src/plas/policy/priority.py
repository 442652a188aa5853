"""A call's priority, as a function of its program's attained service."""

import math
from itertools import accumulate

from plas.policy.views import OpenCall
from plas.protocol.priority import BACKGROUND_PRIORITY, Priority

TARGET_EXPONENT = 2.0
"""Beyond the service scale, a program's slowdown target rises with this power of its service."""
MEDIAN_RATIO = 3.0
"""The service scale is at least this multiple of the median program's service. If all programs are
equally long, deferring the most served ones would only delay them just before their end."""
HISTORY_S = 3600.0
"""The time constant of the long-term measurements of traffic."""
BINS_PER_DOUBLING = 16
BIN_COUNT = 40 * BINS_PER_DOUBLING


def _find_bin(service_us: int) -> int:
    return min(int(BINS_PER_DOUBLING * math.log2(1 + service_us)), BIN_COUNT - 1)


class ServiceScale:
    """Measures the attained service up to which a program counts as short."""

    def __init__(self, foreground_share: float) -> None:
        self.scale_us = math.inf
        self.mean_us = 0.0
        """The mean service of recent programs."""
        self._foreground_share = foreground_share
        self._differences = [0.0] * BIN_COUNT
        """The sum up to an index is the number of recent programs that have passed that bin."""

    def add_service(self, earlier_us: int, attained_us: int) -> None:
        """Record that a program's attained service has risen from `earlier_us` to `attained_us`."""
        self._differences[_find_bin(earlier_us)] += 1
        self._differences[_find_bin(attained_us)] -= 1

    def update(self, decay: float) -> None:
        """Recompute `scale_us`, and multiply the weight of all records so far by `decay`."""
        counts = list(accumulate(self._differences))
        self._differences = [decay * difference for difference in self._differences]
        if not counts[0]:
            return
        # A bin's width is proportional to its bound. Tiny programs add little to these sums.
        bounds = [2 ** (index / BINS_PER_DOUBLING) for index in range(BIN_COUNT)]
        totals = list(accumulate(map(float.__mul__, counts, bounds)))
        foreground_total = self._foreground_share * totals[-1]
        quantile_us = next(b for b, t in zip(bounds, totals, strict=True) if t >= foreground_total)
        median_us = next(b for b, c in zip(bounds, counts, strict=True) if c <= counts[0] / 2)
        self.mean_us = totals[-1] * (bounds[1] - 1) / counts[0]
        self.scale_us = max(quantile_us, MEDIAN_RATIO * median_us)


def compute_priority(
    call: OpenCall, base_target: float, scale_us: float, queue_wait_s: float, now: float
) -> Priority:
    """Return the priority of `call`.

    A program's slowdown target is `base_target` up to `scale_us` of attained service, and rises
    from there. Once it leaves slack for a wait of `queue_wait_s`, the call is a background call.
    """
    program = call.program
    ratio = program.attained_service_us / scale_us
    target = base_target * ratio**TARGET_EXPONENT if ratio > 1 else base_target
    delay_s = program.delay_s + now - max(call.runnable_at, program.last_active_at)
    slack_s = (target - 1) * (now - program.admitted_at - delay_s) - delay_s
    return (
        BACKGROUND_PRIORITY if ratio > 1 and slack_s > queue_wait_s else Priority(target, slack_s)
    )
