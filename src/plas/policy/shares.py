"""Finds the tenants whose young programs exceed their weighted share of the engines.

Least attained service favors a tenant that splits its work into short programs, because those are
always *young*: within the service scale. A fluid fair queue therefore serves every tenant's young
calls at the rate that engines can hold on target. Ordinary traffic leaves that queue almost empty,
however unevenly tenants divide it, and a tenant with a deep backlog in it is *flooding*.
"""

import math

from plas.policy.tenants import SHARE_S, Tenant, Tenants

YOUNG_LOAD = 0.5
"""The share of the engines' time that young calls can take. At `slowdown_target`, all calls get
0.59, which must also cover older programs and recomputes."""
BURST_S = 2.0
"""A tenant floods once its backlog in the fluid queue exceeds this much of the engines' time."""
MIN_PROGRAM_COUNT = 8
"""A flood has this many young programs per minute, whenever they were admitted. Fewer, however
large, soon lose their priority."""
MIN_SHARE = 0.45
MIN_QUEUED_COUNT = 64
"""It also has this share of all new programs or of all service, or this many young calls queued per
engine. An overload by everybody would otherwise fall on the largest tenant alone."""
MAX_OUTPUT_SHARE = 0.125
LONG_OUTPUT_RATIO = 8
"""If a tenant's outputs are this many times the shard's mean, those of its bound calls can take
that share of the cache. The fluid queue learns of their service only when they end."""
UPDATE_INTERVAL_S = 0.4


class TenantShares:
    def __init__(self, tenants: Tenants) -> None:
        self.total_speed = 1.0
        self.cache_tokens = 0.0
        """The owner keeps both values current."""
        self._tenants = tenants
        self._backlogs_us: dict[Tenant, float] = {}
        self._claims: dict[float, Tenant] = {}
        """By weight, the least served tenant with a queued call."""
        self._has_flood = False
        self._drained_at = -math.inf

    def add_young_service(self, tenant: Tenant, service_us: float) -> None:
        """Add an arriving call's expected service, or the error of that estimate at its end."""
        # One long call ends with all of its service at once, and is no flood.
        burst_us = self._get_burst_us()
        backlog_us = self._backlogs_us.get(tenant, 0.0) + min(service_us, burst_us / 2)
        self._backlogs_us[tenant] = backlog_us
        if backlog_us > burst_us and self._is_dominant(tenant):
            tenant.is_flooding = True

    def is_above_share(self, tenant: Tenant, is_young: bool) -> bool:
        """Return whether a call of `tenant` gets only the capacity that other tenants leave."""
        tenants = self._tenants
        if self.has_long_outputs(tenant):
            return True
        if not (self._claims or tenant.is_flooding):
            return False
        service_us, weight = tenant.compute_weighted_service_us(), tenant.settings.weight
        capacity_us = 1e6 * SHARE_S * YOUNG_LOAD * self.total_speed
        if tenants.floods_others(tenant) and service_us > capacity_us / tenants.total_weight:
            return True
        for other_weight, other in self._claims.items():
            if other_weight != weight and other.compute_weighted_service_us() < service_us:
                # A lighter tenant's claim holds only against old programs beyond a fixed share.
                conditions = (
                    not is_young,
                    other_weight > weight,
                    service_us > capacity_us / (weight + other_weight),
                )
                if sum(conditions) >= 2:
                    return True
        return False

    def has_long_outputs(self, tenant: Tenant) -> bool:
        """Return whether the running outputs of `tenant` are about to displace other tenants."""
        return (
            tenant.bound_output_tokens > MAX_OUTPUT_SHARE * self.cache_tokens
            and tenant.output_tokens > LONG_OUTPUT_RATIO * self._tenants.mean_output_tokens
            and self._tenants.has_competition()
            and tenant.program_count >= MIN_PROGRAM_COUNT
        )

    def update(self, now: float) -> None:
        if now < self._drained_at + UPDATE_INTERVAL_S:
            return
        self._drain_backlogs(now)
        self._has_flood = any(tenant.is_flooding for tenant in self._backlogs_us)
        self._claims = {}
        if self._tenants.has_weights:
            waiting = (tenant for tenant in self._tenants.by_name.values() if tenant.queued_count)
            by_service = sorted(waiting, key=Tenant.compute_weighted_service_us, reverse=True)
            self._claims = {tenant.settings.weight: tenant for tenant in by_service}

    def _drain_backlogs(self, now: float) -> None:
        budget_us = 1e6 * YOUNG_LOAD * self.total_speed * min(now - self._drained_at, SHARE_S)
        self._drained_at = now
        backlogs_us, self._backlogs_us = self._backlogs_us, {}
        burst_us = self._get_burst_us()
        weight = sum(tenant.settings.weight for tenant in backlogs_us)
        for tenant in sorted(backlogs_us, key=lambda t: backlogs_us[t] / t.settings.weight):
            backlog_us = min(max(backlogs_us[tenant], 0.0), 2 * burst_us)
            served_us = min(backlog_us, budget_us * tenant.settings.weight / max(weight, 1e-300))
            budget_us -= served_us
            weight -= tenant.settings.weight
            # Calls that wait arrive no more, and would flood again as soon as they were released.
            queued_us = tenant.queued_young_count * tenant.call_us
            tenant.is_flooding &= backlog_us > served_us or queued_us > burst_us / 2
            if backlog_us > served_us or tenant.is_flooding:
                self._backlogs_us[tenant] = backlog_us - served_us

    def _is_dominant(self, tenant: Tenant) -> bool:
        """During a flood, all tenants beyond their part rank alike."""
        return max(tenant.admitted_count, tenant.young_program_count) >= MIN_PROGRAM_COUNT and (
            self._has_flood
            or self._tenants.compute_share(tenant) >= MIN_SHARE
            or tenant.queued_young_count >= MIN_QUEUED_COUNT * self.total_speed
        )

    def _get_burst_us(self) -> float:
        return 1e6 * BURST_S * self.total_speed
