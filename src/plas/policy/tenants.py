"""What a shard's policy knows about each tenant: its usage, its backlog and its limits."""

import math
from collections.abc import Mapping

import msgspec

from plas.policy.interface import Rejection
from plas.protocol.settings import TenantSettings

DEFAULT_SETTINGS = TenantSettings()
RETRY_AFTER_S = 15.0
USAGE_WINDOW_S = 90.0
"""The time constant of a tenant's recent service."""
MAX_FOREGROUND_LOAD = 0.41
"""Above this share of the engines' time, foreground calls start to miss their slowdown target."""
DOMINANCE_GAIN = 40.0
"""How steeply the service scale then falls for a tenant that dominates the foreground."""


class Tenant(msgspec.Struct, gc=False, eq=False):
    settings: TenantSettings
    program_count: int = 0
    """Its programs in the shard's memory."""
    active_count: int = 0
    """Its programs with an open call."""
    pausing_count: int = 0
    """Its programs whose last call ended within `idle_grace_s`."""
    service_us: float = 0.0
    """Its recent service. Older service counts exponentially less."""
    foreground_us: float = 0.0
    """The part of `service_us` that went to foreground calls."""
    scale_ratio: float = 1.0
    """The factor by which its programs' service scale is reduced."""
    exceeds_share: bool = False
    rejected_at: float = -math.inf
    """When the backlog last caused a rejection of one of its programs."""
    queued_us: int = 0
    """The cost of its calls in the shard's queue."""
    bound_tokens: int = 0
    other_backlog_us: float = 0.0
    """The part of the other tenants' backlog that counts against its new programs."""
    tokens_paid_at: float = -math.inf
    """When its `tokens_per_minute` will have covered all of its tokens so far."""

    def compute_usage(self) -> float:
        return (self.service_us + self.queued_us) / self.settings.weight


class Tenants:
    def __init__(self) -> None:
        self.by_name: dict[str, Tenant] = {}
        self.shared_backlog_us = 0.0
        """The backlog that counts against every tenant."""
        self._settings: Mapping[str, TenantSettings] = {}
        self._shard_share = 1.0

    def replace_settings(self, settings: Mapping[str, TenantSettings], shard_share: float) -> None:
        self._settings, self._shard_share = settings, shard_share
        for name, tenant in self.by_name.items():
            tenant.settings = settings.get(name, DEFAULT_SETTINGS)

    def ensure_tenant(self, name: str) -> Tenant:
        if (tenant := self.by_name.get(name)) is None:
            settings = self._settings.get(name, DEFAULT_SETTINGS)
            tenant = self.by_name[name] = Tenant(settings, other_backlog_us=self.shared_backlog_us)
        return tenant

    def add_tokens(self, tenant: Tenant, token_count: int, now: float) -> None:
        if rate := (tenant.settings.tokens_per_minute or 0) * self._shard_share / 60:
            tenant.tokens_paid_at = max(tenant.tokens_paid_at, now) + token_count / rate

    def check_limits(self, tenant: Tenant, now: float) -> Rejection | None:
        """Check the shard's share of the tenant's fleet-wide limits for a new program."""
        settings = tenant.settings
        program_count = tenant.active_count + tenant.pausing_count
        if program_count >= (settings.concurrent_programs or math.inf) * self._shard_share:
            return Rejection("tenant_program_limit", RETRY_AFTER_S)
        if settings.tokens_per_minute and (excess_s := tenant.tokens_paid_at - now - 60) > 0:
            return Rejection("tenant_token_limit", excess_s)
        return None

    def update(self, elapsed_s: float, total_speed: float, now: float) -> None:
        """Age the recent service, forget idle tenants, and compare the rest with their shares."""
        decay = math.exp(-elapsed_s / USAGE_WINDOW_S)
        rejected = []
        for name, tenant in list(self.by_name.items()):
            tenant.service_us *= decay
            tenant.foreground_us *= decay
            tenant.exceeds_share, tenant.scale_ratio = False, 1.0
            if now - tenant.rejected_at < USAGE_WINDOW_S:
                rejected.append(tenant)
            elif not tenant.program_count and tenant.service_us < 1 and tenant.tokens_paid_at < now:
                del self.by_name[name]
        if len(rejected) > 1:
            total_us = sum(tenant.service_us + tenant.queued_us for tenant in rejected)
            fair_usage = total_us / sum(tenant.settings.weight for tenant in rejected)
            for tenant in rejected:
                tenant.exceeds_share = tenant.compute_usage() > fair_usage
        self._share_foreground(total_speed)

    def _share_foreground(self, total_speed: float) -> None:
        """Stop a tenant from crowding out the others by splitting its work into short programs."""
        foreground_us = sum(tenant.foreground_us for tenant in self.by_name.values())
        overload = foreground_us / 1e6 / USAGE_WINDOW_S / total_speed / MAX_FOREGROUND_LOAD - 1
        if overload <= 0:
            return
        tenants = [tenant for tenant in self.by_name.values() if tenant.program_count]
        total_weight = sum(tenant.settings.weight for tenant in tenants)
        for tenant in tenants:
            excess = tenant.foreground_us / foreground_us - tenant.settings.weight / total_weight
            # The square spares the largest of many ordinary tenants.
            tenant.scale_ratio = math.exp(-DOMINANCE_GAIN * min(overload, 1) * max(excess, 0) ** 2)
