"""The reserve for a surge of one tenant's programs, about which earlier traffic says nothing."""

import math
from collections import OrderedDict

import msgspec

RECENT_WINDOW_S = 30.0
BASELINE_WINDOW_S = 120.0
UNSEEN_GROWTH_RATIO = 15
"""At most this multiple of the recent growth is expected to follow."""
EXPIRY_S = 10 * BASELINE_WINDOW_S


class _TenantTraffic(msgspec.Struct, gc=False):
    """Exponentially decayed values. Rates are admissions per second."""

    decayed_at: float
    recent_rate: float = 0.0
    baseline_rate: float = 0.0
    growth_us: float = 0.0
    peak_us: float = 0.0


class SurgeReserve:
    """Programs above a tenant's usual rate are expected to grow like its largest recent one."""

    def __init__(self) -> None:
        self._tenants: OrderedDict[str, _TenantTraffic] = OrderedDict()
        """The least recently active tenant is first."""

    def add_program(self, tenant: str, admitted_for_s: float, now: float) -> None:
        traffic = self._decay_traffic(tenant, now)
        traffic.recent_rate += math.exp(-admitted_for_s / RECENT_WINDOW_S) / RECENT_WINDOW_S
        traffic.baseline_rate += math.exp(-admitted_for_s / BASELINE_WINDOW_S) / BASELINE_WINDOW_S

    def add_growth(self, tenant: str, increase_us: int, peak_us: int, now: float) -> None:
        traffic = self._decay_traffic(tenant, now)
        traffic.growth_us += increase_us
        traffic.peak_us = max(traffic.peak_us, peak_us)

    def compute_reserve_us(self, tenant: str, now: float) -> float:
        traffic = self._decay_traffic(tenant, now)
        excess_count = max(traffic.recent_rate - traffic.baseline_rate, 0.0) * RECENT_WINDOW_S
        return min(excess_count * traffic.peak_us, UNSEEN_GROWTH_RATIO * traffic.growth_us)

    def expire_tenants(self, now: float) -> None:
        while self._tenants and now - next(iter(self._tenants.values())).decayed_at > EXPIRY_S:
            self._tenants.popitem(last=False)

    def _decay_traffic(self, tenant: str, now: float) -> _TenantTraffic:
        if (traffic := self._tenants.get(tenant)) is None:
            traffic = self._tenants[tenant] = _TenantTraffic(now)
        self._tenants.move_to_end(tenant)
        elapsed_s, traffic.decayed_at = now - traffic.decayed_at, now
        factor = math.exp(-elapsed_s / RECENT_WINDOW_S)
        traffic.recent_rate *= factor
        traffic.growth_us *= factor
        traffic.peak_us *= factor
        traffic.baseline_rate *= math.exp(-elapsed_s / BASELINE_WINDOW_S)
        return traffic
