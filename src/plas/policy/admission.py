"""The backlog's drain time first relaxes the slowdown target, and then rejects new programs.

The backlog is the engine time that promoting every waiting call once would take, and the queue load
is that as a share of the drain time. At 1, waits exceed `progress_bound_s`. Long before that, the
recomputes displace useful work.
"""

import math

from plas.policy.interface import Rejection
from plas.policy.parameters import PlasParameters
from plas.policy.priority import HISTORY_S
from plas.policy.tenants import RECENT_S, RETRY_AFTER_S, Tenant, Tenants

OVERLOAD_SHARE = 0.31
"""After a rejection, a tenant's limit is this share of `max_queue_load`. A burst can thus queue
deeply, while a sustained overload wastes little time on recomputes."""
RELAXATION_RANGE = (0.4, 0.51)
"""The slowdown target rises while the queue load is within these shares of `max_queue_load`."""


class Admission:
    def __init__(self, parameters: PlasParameters, drain_time_s: float, tenants: Tenants) -> None:
        self.slowdown_target = parameters.slowdown_target
        self.queue_load = 0.0
        self._parameters = parameters
        self._drain_time_s = drain_time_s
        self._tenants = tenants
        self._admitted_count = self._recent_load = self._relaxation = 0.0
        self._rejected_at = -math.inf
        self._burst_limit_us = self._overload_limit_us = self._cap_us = math.inf
        self._small_backlogs_us = 0.0
        """The sum of the tenants' backlogs that are at most `_cap_us`."""
        self._large_backlogs_us: list[float] = []
        self._program_service_us = self._program_interval_s = 0.0
        self._work_ends_at = -math.inf
        """When the engines would finish the admitted programs, if each needed the mean service."""

    def check_new_program(self, tenant: Tenant, is_retry: bool, now: float) -> Rejection | None:
        tenant.offered_count += not is_retry
        work_s = max(self._work_ends_at - now, 0.0)
        if self._has_capacity(tenant, is_retry, work_s, now):
            tenant.admitted_count += 1
            self._work_ends_at = now + min(work_s + self._program_interval_s, self._drain_time_s)
            return None
        tenant.rejected_at = self._rejected_at = now
        if not is_retry:
            tenant.contended_at = now
        has_large_share = tenant.backlog_us > self._cap_us and len(self._tenants.by_name) > 1
        exceeds_share = tenant.exceeds_share or tenant.is_dominant or has_large_share
        return Rejection("tenant_share" if exceeds_share else "backlog", RETRY_AFTER_S)

    def delays_others(self, tenant: Tenant) -> bool:
        """Return whether `tenant` has a large backlog, while other tenants start most programs."""
        return tenant.backlog_us > self._cap_us and tenant.admitted_count < self._admitted_count / 2

    def measure_backlogs(self, total_speed: float, overflow_us: float) -> None:
        """`overflow_us` is the cost of the bound calls that exceed their engines' caches."""
        tenants = self._tenants.by_name.values()
        capacity_us = 1e6 * self._drain_time_s * total_speed
        self._overload_limit_us = OVERLOAD_SHARE * self._parameters.max_queue_load * capacity_us
        self._cap_us = cap_us = self._overload_limit_us / 2
        token_us = overflow_us and overflow_us / (sum(t.bound_tokens for t in tenants) or 1)
        small_us = admitted_count = 0.0
        self._large_backlogs_us = []
        for tenant in tenants:
            admitted_count += tenant.admitted_count
            tenant.measured_queued_us = tenant.queued_us
            tenant.backlog_us = backlog_us = tenant.queued_us + token_us * tenant.bound_tokens
            if backlog_us > cap_us:
                self._large_backlogs_us.append(backlog_us)
            else:
                small_us += backlog_us
        self._small_backlogs_us, self._admitted_count = small_us, admitted_count
        self.queue_load = (small_us + sum(self._large_backlogs_us)) / capacity_us

    def update_limits(
        self, elapsed_s: float, total_speed: float, program_service_us: float, now: float
    ) -> None:
        """Apply the last measurement. `program_service_us` is the mean service of a program."""
        parameters, load = self._parameters, self.queue_load
        capacity_us = 1e6 * self._drain_time_s * total_speed
        if self._large_backlogs_us and self._admitted_count:
            tenants = self._tenants.by_name.values()
            total_us = sum(t.admitted_count * self._compute_backlog_us(t) for t in tenants)
            load = total_us / self._admitted_count / capacity_us
        self._recent_load += (load - self._recent_load) * (1 - math.exp(-elapsed_s / RECENT_S))
        # A new program takes minutes to reach the queue, so the recent growth counts twice.
        growth = 1 + max(load - self._recent_load, 0.0) / (load or 1)
        self._burst_limit_us = parameters.max_queue_load * capacity_us / growth**2
        utilization = 1 - 1 / parameters.slowdown_target
        self._program_service_us = program_service_us
        self._program_interval_s = program_service_us / 1e6 / utilization / total_speed
        self._update_target(elapsed_s, now)

    def _has_capacity(self, tenant: Tenant, is_retry: bool, work_s: float, now: float) -> bool:
        if not tenant.is_overloaded(now):
            limit_us = self._burst_limit_us
            if tenant.is_dominant:
                # It leaves the other tenants as much again as they have queued.
                limit_us -= self._small_backlogs_us
            return self._compute_backlog_us(tenant) <= limit_us
        if not (is_retry or tenant.exceeds_share or self._must_yield(tenant)):
            return self._compute_backlog_us(tenant) <= self._overload_limit_us
        # The rest get only spare capacity, tenants within their share first. A retry is late
        # already, and would otherwise displace a program that can still finish on time.
        backlog_us = max(self._small_backlogs_us, tenant.backlog_us, tenant.queued_us)
        max_work_s = RETRY_AFTER_S * (1 if tenant.exceeds_share or tenant.is_dominant else 2)
        return backlog_us <= self._program_service_us and work_s < max_work_s

    def _must_yield(self, tenant: Tenant) -> bool:
        """Return whether `tenant` dominates the demand, and other tenants' calls start to queue."""
        if not tenant.is_dominant:
            return False
        others_us = self._small_backlogs_us + sum(self._large_backlogs_us) - tenant.backlog_us
        return others_us > OVERLOAD_SHARE * self._cap_us

    def _compute_backlog_us(self, tenant: Tenant) -> float:
        """Return the backlog that `tenant` sees: another's counts up to its own, or to the cap."""
        backlog_us = self._small_backlogs_us + tenant.queued_us - tenant.measured_queued_us
        for large_us in self._large_backlogs_us:
            backlog_us += min(large_us, max(tenant.backlog_us, self._cap_us))
        return backlog_us

    def _update_target(self, elapsed_s: float, now: float) -> None:
        """Raise the target with the backlog, and lower it slowly, so that it holds for a drain."""
        parameters = self._parameters
        if now - self._rejected_at < RECENT_S:
            self._relaxation = 0.5  # The rejections now limit the backlog.
        else:
            low, high = RELAXATION_RANGE
            excess = (self._recent_load / parameters.max_queue_load - low) / (high - low)
            decayed = self._relaxation * math.exp(-elapsed_s / HISTORY_S)
            self._relaxation = min(max(decayed, excess), 1)
        target_range = max(parameters.overload_slowdown_target - parameters.slowdown_target, 0)
        self.slowdown_target = parameters.slowdown_target + target_range * self._relaxation
