"""What a shard's policy knows about each tenant: its usage, its backlog and its limits."""

import math
from collections.abc import Mapping
from operator import attrgetter

import msgspec

from plas.policy.interface import Rejection
from plas.protocol.settings import TenantSettings

DEFAULT_SETTINGS = TenantSettings()
RETRY_AFTER_S = 15.0
RECENT_S = 60.0
"""The time constant of the measurements of the present load."""
OVERLOAD_S = 600.0
"""A tenant counts as overloaded for this long after a rejection. This is also the time constant of
the service that weights divide."""
DOMINANCE_GAIN = 40.0
"""How steeply the service scale falls for a tenant that dominates an overloaded foreground."""

_get_offered_count = attrgetter("offered_count")


class Tenant(msgspec.Struct, gc=False, eq=False):
    settings: TenantSettings
    program_count: int = 0
    """Its programs in the shard's memory."""
    active_count: int = 0
    """Its programs with an open call."""
    admitted_count: float = 0.0
    foreground_us: float = 0.0
    """Its new programs and the service of its foreground calls, decaying over `RECENT_S`."""
    offered_count: float = 0.0
    service_us: float = 0.0
    """Its new programs, rejected ones included, and its service, decaying over `OVERLOAD_S`."""
    scale_ratio: float = 1.0
    """The factor by which its programs' service scale is reduced."""
    exceeds_share: bool = False
    is_dominant: bool = False
    rejected_at: float = -math.inf
    contended_at: float = -math.inf
    """The times of its last rejection for the backlog, and of the last that was not of a retry."""
    bound_tokens: int = 0
    queued_us: int = 0
    """The cost of its calls in the shard's queue."""
    measured_queued_us: int = 0
    backlog_us: float = 0.0
    """`queued_us` at the last measurement, without and with the calls that wait in engines."""
    tokens_paid_at: float = -math.inf
    """When its `tokens_per_minute` will have covered all of its tokens so far."""

    def is_overloaded(self, now: float) -> bool:
        return now - self.rejected_at < OVERLOAD_S


class Tenants:
    def __init__(self) -> None:
        self.by_name: dict[str, Tenant] = {}
        self._settings: Mapping[str, TenantSettings] = {}
        self._shard_share = 1.0

    def replace_settings(self, settings: Mapping[str, TenantSettings], shard_share: float) -> None:
        self._settings, self._shard_share = settings, shard_share
        for name, tenant in self.by_name.items():
            tenant.settings = settings.get(name, DEFAULT_SETTINGS)

    def ensure_tenant(self, name: str) -> Tenant:
        if (tenant := self.by_name.get(name)) is None:
            tenant = self.by_name[name] = Tenant(self._settings.get(name, DEFAULT_SETTINGS))
        return tenant

    def add_tokens(self, tenant: Tenant, token_count: int, now: float) -> None:
        if rate := (tenant.settings.tokens_per_minute or 0) * self._shard_share / 60:
            tenant.tokens_paid_at = max(tenant.tokens_paid_at, now) + token_count / rate

    def check_limits(self, tenant: Tenant, now: float) -> Rejection | None:
        """Check the shard's share of the tenant's fleet-wide limits for a new program."""
        settings = tenant.settings
        if tenant.active_count >= (settings.concurrent_programs or math.inf) * self._shard_share:
            return Rejection("tenant_program_limit", RETRY_AFTER_S)
        if settings.tokens_per_minute and (excess_s := tenant.tokens_paid_at - now - 60) > 0:
            return Rejection("tenant_token_limit", excess_s)
        return None

    def update(self, elapsed_s: float, max_foreground_rate: float, now: float) -> None:
        """Age the measurements, forget idle tenants, and compare the rest with their shares.

        `max_foreground_rate` is the foreground service per second that engines can hold on target.
        """
        decay, service_decay = math.exp(-elapsed_s / RECENT_S), math.exp(-elapsed_s / OVERLOAD_S)
        foreground_us, overload_from = 0.0, now - OVERLOAD_S
        contenders = []
        for name, tenant in list(self.by_name.items()):
            tenant.service_us *= service_decay
            tenant.offered_count *= service_decay
            tenant.admitted_count *= decay
            tenant.foreground_us *= decay
            foreground_us += tenant.foreground_us
            tenant.exceeds_share, tenant.is_dominant, tenant.scale_ratio = False, False, 1.0
            if tenant.contended_at > overload_from:
                contenders.append(tenant)
            elif not (
                tenant.program_count
                or tenant.foreground_us > 1
                or tenant.rejected_at > overload_from
                or tenant.tokens_paid_at > now
            ):
                del self.by_name[name]
        if len({tenant.settings.weight for tenant in contenders}) > 1:
            _mark_excess_shares(contenders)
        elif self.by_name:
            self._mark_dominant()
        if (overload := foreground_us / 1e6 / RECENT_S / max_foreground_rate - 1) > 0:
            self._share_foreground(foreground_us, min(overload, 1))

    def _mark_dominant(self) -> None:
        """Mark a tenant that offers its weighted share plus a third of all new programs."""
        tenants = self.by_name.values()
        largest = max(tenants, key=_get_offered_count)
        share = largest.offered_count / (sum(map(_get_offered_count, tenants)) or 1)
        if (excess := share - 1 / 3) > 0:
            total_weight = sum(tenant.settings.weight for tenant in tenants)
            largest.is_dominant = excess > largest.settings.weight / total_weight

    def _share_foreground(self, foreground_us: float, overload: float) -> None:
        """Stop a tenant from displacing the others by splitting its work into short programs."""
        tenants = [tenant for tenant in self.by_name.values() if tenant.program_count]
        total_weight = sum(tenant.settings.weight for tenant in tenants)
        for tenant in tenants:
            share = tenant.foreground_us / foreground_us
            excess = max(share - tenant.settings.weight / total_weight, 0)
            # The square spares the largest of many ordinary tenants, and the last factor spares a
            # tenant that has almost nobody to displace.
            dominance = excess**2 * min(1, 4 * (1 - share)) ** 2
            tenant.scale_ratio = math.exp(-DOMINANCE_GAIN * overload * dominance)


def _mark_excess_shares(tenants: list[Tenant]) -> None:
    """Mark the `tenants` whose service per weight is above the mean over their service."""
    total_us = sum(tenant.service_us for tenant in tenants)
    weighted_sum = sum(tenant.service_us**2 / tenant.settings.weight for tenant in tenants)
    for tenant in tenants:
        tenant.exceeds_share = tenant.service_us / tenant.settings.weight * total_us > weighted_sum
