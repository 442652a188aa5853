"""The backlog's drain time first relaxes the slowdown target, and then rejects new programs."""

import math

from plas.policy.interface import Rejection
from plas.policy.parameters import PlasParameters
from plas.policy.priority import HISTORY_S
from plas.policy.tenants import RETRY_AFTER_S, Tenant, Tenants

OVERLOAD_SHARE = 0.25
"""While a tenant is being rejected, its limit is this share of `max_queue_load`. A burst can thus
queue deeply, while a sustained overload wastes little time on recomputes."""
HEAVIER_TENANT_WEIGHT = 0.8
"""This share of a heavier tenant's backlog counts against a lighter tenant, up to a cap."""
RELAXATION_SHARE = 0.4
"""The slowdown target rises once the backlog reaches this share of `max_queue_load`."""
FREE_SLOT_RATIO = 18
"""A tenant may have this many programs with an open call for each further one that the shard can
take. It gets new programs up to half of that."""


class Admission:
    def __init__(self, parameters: PlasParameters, drain_time_s: float, tenants: Tenants) -> None:
        self.slowdown_target = parameters.slowdown_target
        self.queue_load = 0.0
        """The time to promote every waiting call once, as a share of `drain_time_s`."""
        self._parameters = parameters
        self._drain_time_s = drain_time_s
        self._tenants = tenants
        self._peak_load = 0.0
        self._limit_us = math.inf
        self._program_interval_s = 0.0
        self._work_ends_at = -math.inf
        """When the engines would finish the admitted programs, if each needed the mean service."""

    def check_new_program(
        self, tenant: Tenant, is_retry: bool, free_slot_count: int, now: float
    ) -> Rejection | None:
        """`free_slot_count` is the number of further programs that may have an open call."""
        if 2 * tenant.active_count >= FREE_SLOT_RATIO * free_slot_count:
            return Rejection("active_programs", RETRY_AFTER_S)
        limit_us, max_work_s = self._limit_us, math.inf
        if now - tenant.rejected_at < self._drain_time_s:
            limit_us *= OVERLOAD_SHARE
            if is_retry:
                # It is late already, so it gets only the capacity that first attempts leave.
                max_work_s = RETRY_AFTER_S
            elif tenant.exceeds_share:
                max_work_s = self._drain_time_s
        work_s = max(self._work_ends_at - now, 0.0)
        if work_s <= max_work_s and tenant.queued_us + tenant.other_backlog_us <= limit_us:
            self._work_ends_at = now + min(
                work_s + self._program_interval_s, 2 * self._drain_time_s
            )
            return None
        tenant.rejected_at = now
        self._peak_load = self._parameters.max_queue_load
        has_others = len(self._tenants.by_name) > 1
        admits_others = has_others and self._tenants.shared_backlog_us <= limit_us
        return Rejection(
            "tenant_share" if admits_others and not is_retry else "backlog", RETRY_AFTER_S
        )

    @staticmethod
    def check_return(tenant: Tenant, free_slot_count: int) -> float | None:
        return None if tenant.active_count < FREE_SLOT_RATIO * free_slot_count else RETRY_AFTER_S

    def update(
        self, elapsed_s: float, total_speed: float, overflow_us: float, program_service_us: float
    ) -> None:
        """Measure the backlog. `overflow_us` is the cost of bound calls that exceed the caches."""
        tenants = self._tenants.by_name.values()
        token_us = overflow_us and overflow_us / (sum(t.bound_tokens for t in tenants) or 1)
        backlogs_us = {t: t.queued_us + token_us * t.bound_tokens for t in tenants}
        capacity_us = 1e6 * self._drain_time_s * total_speed
        self.queue_load = sum(backlogs_us.values()) / capacity_us
        self._limit_us = self._parameters.max_queue_load * capacity_us
        utilization = 1 - 1 / self._parameters.slowdown_target
        self._program_interval_s = program_service_us / 1e6 / utilization / total_speed
        self._attribute_backlogs(backlogs_us)
        self._update_target(elapsed_s)

    def _attribute_backlogs(self, backlogs_us: dict[Tenant, float]) -> None:
        """Count against each tenant all backlog of lighter tenants, and a part of the rest."""
        cap_us = OVERLOAD_SHARE * self._limit_us
        parts_us = {t: HEAVIER_TENANT_WEIGHT * min(us, cap_us) for t, us in backlogs_us.items()}
        counted_us = self._tenants.shared_backlog_us = sum(parts_us.values())
        for tenant in sorted(backlogs_us, key=Tenant.compute_usage):
            counted_us += backlogs_us[tenant] - parts_us[tenant]
            tenant.other_backlog_us = counted_us - tenant.queued_us

    def _update_target(self, elapsed_s: float) -> None:
        """Follow the recent peak of the backlog, so that the target holds while it drains."""
        parameters = self._parameters
        queue_load = min(self.queue_load, parameters.max_queue_load)
        self._peak_load = max(self._peak_load * math.exp(-elapsed_s / HISTORY_S), queue_load)
        excess = 2 * (self._peak_load / parameters.max_queue_load / RELAXATION_SHARE - 1)
        target_range = max(parameters.overload_slowdown_target - parameters.slowdown_target, 0)
        self.slowdown_target = parameters.slowdown_target + target_range * min(max(excess, 0), 1)
