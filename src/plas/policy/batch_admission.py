"""Admits only as many batch programs as the spare capacity carries.

An admitted program is promoted like any other, at the expense of interactive programs, whereas one
that waits for admission costs nothing. A short queue suffices to keep the engines full.
"""

from collections import Counter

from plas.policy.admission import MIN_QUEUE_LOAD, MIN_QUEUED_COUNT, Admission
from plas.policy.interface import Rejection
from plas.policy.slots import RETRY_AFTER_S, ActiveSlots
from plas.policy.tenants import Tenant, Tenants

MAX_QUEUE_LOAD = 0.05
"""The share of the engines' time that promotions of waiting batch calls may take. It falls to 0 as
the interactive queue load rises to `MIN_QUEUE_LOAD`."""
FREE_BACKLOG_RATIO = 4
"""A tenant's backlog may be this multiple of what is free, which leaves some to the next tenant."""


class BatchAdmission:
    def __init__(self, tenants: Tenants, interactive: Admission, slots: ActiveSlots) -> None:
        self._tenants = tenants
        self._interactive = interactive
        self._slots = slots
        self._pending_counts: Counter[str] = Counter()
        """By tenant, the admitted programs that have had no call in this model yet."""

    def check_new_program(
        self, name: str, is_paused: bool, has_spare_engine: bool
    ) -> Rejection | None:
        """`is_paused` says that placement starts no batch program.

        `has_spare_engine` says that the program has an engine which the backlog cannot use.
        """
        tenants, interactive = self._tenants.by_name, self._interactive
        backlog_us = sum(tenant.waiting_us for tenant in tenants.values())
        own_us = tenants[name].waiting_us if name in tenants else 0
        limit = MAX_QUEUE_LOAD * (1 - interactive.queue_load / MIN_QUEUE_LOAD)
        free_load = limit - interactive.compute_queue_load(backlog_us)
        has_capacity = interactive.compute_queue_load(own_us) < FREE_BACKLOG_RATIO * free_load
        pending_count = self.count_pending_programs()
        queued_count = pending_count + sum(t.queued_young_count for t in tenants.values())
        startable_count = sum(map(Tenant.count_startable_calls, tenants.values()))
        min_count = MIN_QUEUED_COUNT * max(self._slots.batch_engine_count, 1)
        has_capacity &= queued_count < min_count + startable_count
        has_capacity |= has_spare_engine and pending_count < min_count
        if has_capacity and not is_paused and self._slots.has_batch_slot(name, pending_count):
            return None
        return Rejection("batch_capacity", RETRY_AFTER_S)

    def count_pending_programs(self) -> int:
        return self._pending_counts.total()

    def record_admission(self, name: str) -> None:
        self._pending_counts[name] += 1

    def record_arrival(self, name: str) -> None:
        if self._pending_counts[name]:
            self._pending_counts[name] -= 1

    def expire_admissions(self) -> None:
        self._pending_counts.clear()
