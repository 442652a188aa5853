"""Rejects new programs before recomputes of waiting calls displace the work that would drain them.

The queue load is the share of the engines' time that the backlog takes, if each waiting call is
promoted once per drain time. A new program is admitted while the forecast queue load is at most

    max_queue_load * (1 - peak_foreground_load)

Promotions compete with foreground calls, and a backlog can outlast a trough of demand. The limit
therefore follows the highest foreground load since the backlog was last small. journal/admission.md
has what each rule gains.
"""

import math

from plas.policy.interface import Rejection
from plas.policy.slots import RETRY_AFTER_S
from plas.policy.tenants import RECENT_S, LightestRejection, Tenant, Tenants

MIN_QUEUE_LOAD = 0.05
"""The least limit for a first request. Such a backlog keeps engines busy and wastes little time."""
MIN_RETRY_QUEUE_LOAD = 0.02
"""The least limit for a retry, so that retries get the capacity that first requests leave."""
NEGLIGIBLE_QUEUE_LOAD = 0.01
"""Below this, the expected service of first requests delays no other program."""
MAX_EXCESS_QUEUE_LOAD = 0.04
"""The limit for the backlog of one tenant that is above its share."""
MIN_QUEUED_COUNT = 2
"""Young spare calls may queue up to what their recent throughput starts, and this many per engine.
Without spare capacity, only those are promoted."""
BACKLOG_PER_SERVICE = 0.3
"""The backlog that admitting programs adds, per second of their expected service."""
LIGHT_FOREGROUND_LOAD = 0.25
"""Below this share of the engines' time, and without a queue, estimates delay no retry for long."""
USAGE_EXPONENT = 2
"""A tenant's load includes the heaviest tenant's, times this power of the ratio of their usage."""
MIN_RESERVED_SHARE = 0.25
MAX_RESERVED_SHARE = 0.75
"""The share of the limit that is reserved for light tenants while several tenants are rejected."""
RESERVE_DURATION_S = 2 * RECENT_S
"""The reserve outlasts the intervals in which the heavy tenants yield and then refill the queue."""


class Admission:
    def __init__(self, max_queue_load: float, drain_time_s: float, tenants: Tenants) -> None:
        self.max_queue_load = max_queue_load
        self.total_speed = 1.0
        """The owner keeps both values current."""
        self.queue_load = 0.0
        self.peak_foreground_rate = 0.0
        """The most seconds of service per second that foreground calls have taken, over `RECENT_S`,
        since `queue_load` was last at most `MIN_QUEUE_LOAD`."""
        self._contended_at = -math.inf
        """When the limit last rejected a tenant other than the heaviest."""
        self._rejected_at = -math.inf
        """When it last rejected a first request."""
        self._retried_us = 0.0
        """The expected service of the retries that it has accepted since the last `update`."""
        self._lightest_rejection = LightestRejection(RETRY_AFTER_S)
        self._drain_time_s = drain_time_s
        self._tenants = tenants

    def check_new_program(self, tenant: Tenant, is_retry: bool, now: float) -> Rejection | None:
        tenants = self._tenants
        heaviest_share = tenants.compute_usage_ratio(tenant) ** USAGE_EXPONENT
        ratio_to_mean = tenants.compute_ratio_to_mean(tenant)
        if heaviest_share == 1:
            must_yield = now < self._contended_at + RETRY_AFTER_S
        else:
            lighter_tenant = self._lightest_rejection.find_lighter_tenant(tenant, now)
            must_yield = ratio_to_mean == 1 and lighter_tenant is not None
        reserved_share = 0.0
        if now < self._contended_at + RESERVE_DURATION_S:
            reserved_share = ratio_to_mean**USAGE_EXPONENT * self._compute_reserved_share()
        if not must_yield and self._has_capacity(
            tenant, heaviest_share, reserved_share, is_retry, now
        ):
            self._retried_us += is_retry * tenants.estimate_program_us(tenant)
            return None
        if not is_retry:
            tenants.record_rejection(tenant)
            if heaviest_share < 1 and not must_yield:
                self._contended_at = now
                self._lightest_rejection.record_rejection(tenant, now)
        has_others = len(tenants.by_name) > 1
        is_share = must_yield or (
            has_others and self._has_capacity(tenant, 0.0, 0.0, is_retry, now)
        )
        if not is_retry:
            self._rejected_at = now
        return Rejection("tenant_share" if is_share else "backlog", RETRY_AFTER_S)

    def check_excess(
        self, tenant: Tenant, is_above_share: bool, has_long_outputs: bool
    ) -> Rejection | None:
        """Keep the backlog of a tenant above its share small, because promotions ignore shares."""
        # The queue load counts one quantum of each output, but a real server runs all of it.
        max_count = MIN_QUEUED_COUNT * self.total_speed + tenant.count_startable_calls()
        if has_long_outputs and tenant.queued_young_count >= max_count:
            return Rejection("tenant_share", RETRY_AFTER_S)
        is_excess = is_above_share or self._tenants.floods_others(tenant)
        if is_excess and self.compute_queue_load(tenant.waiting_us) > MAX_EXCESS_QUEUE_LOAD:
            return Rejection("tenant_share", RETRY_AFTER_S)
        return None

    def delays_others(self, tenant: Tenant) -> bool:
        """Return whether `tenant` has a large backlog, while other tenants start most programs."""
        return (
            self.compute_queue_load(tenant.load.backlog_us) > MIN_QUEUE_LOAD
            and tenant.admitted_count < self._tenants.admitted_count / 2
        )

    def update(self) -> None:
        """Apply the tenants' last measurement."""
        total, self._retried_us = self._tenants.total, 0.0
        self.queue_load = self.compute_queue_load(total.backlog_us)
        if self.queue_load <= MIN_QUEUE_LOAD:
            self.peak_foreground_rate = 0.0
        foreground_rate = total.foreground_us / 1e6 / RECENT_S
        self.peak_foreground_rate = max(self.peak_foreground_rate, foreground_rate)

    def has_light_load(self) -> bool:
        foreground_rate = self._tenants.total.foreground_us / 1e6 / RECENT_S
        is_light = foreground_rate < LIGHT_FOREGROUND_LOAD * self.total_speed
        return is_light and self.queue_load <= MIN_RETRY_QUEUE_LOAD

    def compute_limit(self) -> float:
        """Return the highest forecast queue load at which a first request is admitted."""
        peak_foreground_load = self.peak_foreground_rate / self.total_speed
        return max(self.max_queue_load * (1 - peak_foreground_load), MIN_QUEUE_LOAD)

    def compute_queue_load(self, backlog_us: float) -> float:
        return backlog_us / 1e6 / self._drain_time_s / self.total_speed

    def _compute_reserved_share(self) -> float:
        # The next measurement can count a new program twice: as backlog and as growth.
        unmeasured_load = self.compute_queue_load(2 * self._tenants.unmeasured_us)
        return min(MIN_RESERVED_SHARE + unmeasured_load / self.compute_limit(), MAX_RESERVED_SHARE)

    def _has_capacity(
        self,
        tenant: Tenant,
        heaviest_share: float,
        reserved_share: float,
        is_retry: bool,
        now: float,
    ) -> bool:
        load = self._tenants.total.add(self._tenants.heaviest_load, heaviest_share - 1)
        backlog_us = load.backlog_us + tenant.waiting_us - tenant.measured_waiting_us
        # A program takes minutes to reach the queue, so the last minute's growth counts twice.
        backlog_us += max(load.growth_us, 0)
        limit, pending_us = self.compute_limit(), load.pending_us
        has_backlog = self.queue_load >= NEGLIGIBLE_QUEUE_LOAD
        has_rejected = now < self._rejected_at + RECENT_S
        if has_backlog and has_rejected and not is_retry:
            # In an overload, first calls wait, and hide the fan-outs that will follow them.
            backlog_us += max(pending_us, 0)
        elif not (has_backlog or has_rejected):
            # The engines keep up with the first requests, whatever their estimates say.
            pending_us = min(pending_us, self._retried_us)
        if is_retry:
            # Retries arrive in bulk, and are late already. So that they displace no program that
            # can finish on time, they are paced, and wait until the limit has room for all of them.
            if pending_us > 1e6 * RETRY_AFTER_S * self.total_speed:
                return False
            rejected_load = self.compute_queue_load(BACKLOG_PER_SERVICE * load.rejected_us)
            limit = max(limit - rejected_load, MIN_RETRY_QUEUE_LOAD)
        return self.compute_queue_load(backlog_us) <= (1 - reserved_share) * limit
