"""Each tenant's recent demand, which decides who is refused first."""

WINDOW_S = 120.0
MAX_EXCESS_SHARE = 0.4
"""A tenant that exceeds its fair share by this much of all demand is the first to be refused."""


class TenantDemand:
    """Service received, or asked for and refused, in the current and the previous window."""

    def __init__(self) -> None:
        self._current_us: dict[str, float] = {}
        self._previous_us: dict[str, float] = {}
        self._current_total_us = 0.0
        self._previous_total_us = 0.0
        self._window_end_at = 0.0

    def add_demand(self, tenant: str, service_us: float) -> None:
        self._current_us[tenant] = self._current_us.get(tenant, 0.0) + service_us
        self._current_total_us += service_us

    def advance(self, now: float) -> None:
        if now >= self._window_end_at:
            self._window_end_at = now + WINDOW_S
            self._previous_us, self._current_us = self._current_us, {}
            self._previous_total_us, self._current_total_us = self._current_total_us, 0.0

    def compute_excess(self, tenant: str) -> float:
        """Return 0 for a tenant within an equal share, and up to 1 for one far above it."""
        demand_us = self._current_us.get(tenant, 0.0) + self._previous_us.get(tenant, 0.0)
        if not demand_us:
            return 0.0
        share = demand_us / (self._current_total_us + self._previous_total_us)
        fair_share = 1 / max(len(self._current_us), len(self._previous_us))
        return min(max(share - fair_share, 0.0) / MAX_EXCESS_SHARE, 1.0)
