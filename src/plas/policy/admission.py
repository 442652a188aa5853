"""Refusal of new programs when promoted work stops fitting, the most demanding tenant first."""

import math
from collections import Counter

from plas.protocol.cost_model import compute_prefill_us

TREND_WINDOWS_S = (10.0, 60.0)
"""The queue load's trend is the difference of its moving averages over these two windows."""
TREND_WEIGHT = 2.0
"""It projects the trend by 100 s, about as long as a new program takes to reach the queue."""
SHORT_DRAIN_RANGE_S = (30.0, 120.0)
SHORT_DRAIN_WEIGHT = 1.5
"""The queue counts this many times at the shorter drain time, and once at the longer. It then holds
too few calls to bridge a peak, so its recomputes only cost throughput."""
DEMAND_WINDOW_S = 120.0
MAX_DEMAND_RATIO = 1.6
"""Of demand to the service that a tenant received before its refusals began. Without this limit,
an ordinary tenant's retries would keep it refused."""
LARGE_EXCESS_SHARE = 0.4
"""A tenant that exceeds an equal share by this much of all demand gets half of the reduction."""
DOMINANT_EXCESS_RANGE = (0.55, 0.85)
"""It gets the rest over this range, which its retries reach in a lasting overload. They would
otherwise keep the queue too long for the other tenants' next peak."""
DOMINANT_REFUSED_RANGE = (0.1, 0.7)
"""Its refusals must also be this share of all demand. Otherwise a tenant with most of the traffic
would be refused well below capacity."""


def interpolate(value: float, low: float, high: float) -> float:
    """Return 0 up to `low`, 1 from `high` on, and a straight line between them."""
    return min(max((value - low) / (high - low), 0.0), 1.0)


class QueueLoad:
    """The engine time that it takes to promote each waiting call once, over `drain_time_s`.

    At 1 the progress bound is lost. Long before that, the recomputes displace useful work.
    """

    def __init__(self, drain_time_s: float) -> None:
        self.projected = 0.0
        self._drain_time_s = drain_time_s
        long_share = interpolate(drain_time_s, *SHORT_DRAIN_RANGE_S)
        self._queue_weight = SHORT_DRAIN_WEIGHT * (1 - long_share) + long_share
        self._averages = [0.0, 0.0]
        self._admitted_us = 0

    def add_admission(self, prompt_tokens: int) -> None:
        """Count a new program at once, so that a burst cannot pass between two updates."""
        self._admitted_us += compute_prefill_us(0, prompt_tokens)

    def compute_with_admissions(self, total_speed: float) -> float:
        """Return `projected` plus the programs that it does not include yet."""
        return self.projected + self._admitted_us / 1e6 / self._drain_time_s / total_speed

    def update(self, elapsed_s: float, total_speed: float, cost_us: float) -> None:
        # Without engines there is an outage, not an overload, so only new programs count.
        current = 0.0
        if total_speed:
            self._admitted_us = 0
            current = self._queue_weight * cost_us / 1e6 / self._drain_time_s / total_speed
        self._averages = recent, earlier = [
            current + (average - current) * math.exp(-elapsed_s / window_s)
            for average, window_s in zip(self._averages, TREND_WINDOWS_S, strict=True)
        ]
        self.projected = current + TREND_WEIGHT * max(min(recent, current) - earlier, 0.0)


class _TenantShares:
    """Sums by tenant over the current and the previous window."""

    def __init__(self) -> None:
        self._current_us: dict[str, float] = {}
        self._previous_us: dict[str, float] = {}
        self._current_total_us = 0.0
        self._previous_total_us = 0.0

    def add_service(self, tenant: str, service_us: float) -> None:
        self._current_us[tenant] = self._current_us.get(tenant, 0.0) + service_us
        self._current_total_us += service_us

    def start_window(self) -> None:
        self._previous_us, self._current_us = self._current_us, {}
        self._previous_total_us, self._current_total_us = self._current_total_us, 0.0

    def get_service_us(self, tenant: str) -> float:
        return self._current_us.get(tenant, 0.0) + self._previous_us.get(tenant, 0.0)

    def compute_share(self, service_us: float) -> float:
        return service_us / (self._current_total_us + self._previous_total_us or 1)

    def compute_excess(self, tenant: str) -> float:
        """Return the tenant's share of the total, less an equal share."""
        if not (share := self.compute_share(self.get_service_us(tenant))):
            return 0.0
        return share - 1 / max(len(self._current_us), len(self._previous_us))


class TenantDemand:
    """A tenant's demand is the service that it has received, or has asked for and been refused."""

    def __init__(self) -> None:
        self.program_counts: Counter[str] = Counter()
        self._served = _TenantShares()
        self._demanded = _TenantShares()
        self._excess_before_refusals: dict[str, float] = {}
        self._refused_in_window: dict[str, float] = {}
        self._window_end_at = -math.inf

    def add_program(self, tenant: str) -> None:
        self.program_counts[tenant] += 1

    def remove_program(self, tenant: str) -> None:
        if remaining_count := self.program_counts.pop(tenant) - 1:
            self.program_counts[tenant] = remaining_count

    def add_service(self, tenant: str, service_us: float) -> None:
        self._served.add_service(tenant, service_us)
        self._demanded.add_service(tenant, service_us)

    def add_refusal(self, tenant: str, service_us: float) -> None:
        """A refused tenant would otherwise seem to ask for less, and shift refusals to others."""
        excess = self._get_served_excess(tenant)
        self._excess_before_refusals[tenant] = self._refused_in_window[tenant] = excess
        self._demanded.add_service(tenant, service_us)

    def advance(self, now: float) -> None:
        if now >= self._window_end_at:
            self._window_end_at = now + DEMAND_WINDOW_S
            self._served.start_window()
            self._demanded.start_window()
            self._excess_before_refusals, self._refused_in_window = self._refused_in_window, {}

    def compute_excess(self, tenant: str) -> float:
        """Return 0 for a tenant within an equal share, and up to 1 for one far above it."""
        excess = min(
            self._demanded.compute_excess(tenant),
            MAX_DEMAND_RATIO * self._get_served_excess(tenant),
        )
        # Squared, so that the largest of many ordinary tenants keeps nearly the whole limit.
        large = interpolate(excess, 0, LARGE_EXCESS_SHARE) ** 2
        refused_us = self._demanded.get_service_us(tenant) - self._served.get_service_us(tenant)
        refused_share = self._demanded.compute_share(refused_us)
        dominant = interpolate(excess, *DOMINANT_EXCESS_RANGE)
        return (large + min(dominant, interpolate(refused_share, *DOMINANT_REFUSED_RANGE))) / 2

    def _get_served_excess(self, tenant: str) -> float:
        excess = self._excess_before_refusals.get(tenant)
        return self._served.compute_excess(tenant) if excess is None else excess
