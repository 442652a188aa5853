"""One owner's recent rejections, which gateways read incrementally. Times are Unix seconds."""

from collections import deque
from itertools import takewhile

from plas.protocol.routing import get_public_id, hash_program
from plas.protocol.statistics import (
    REJECTION_WINDOW_S,
    FirstRejection,
    RejectionCursor,
    RejectionReport,
    TenantRejections,
    get_tenant_entry,
)
from plas.scheduler.state.entities import Program

INTERVAL_S = 60
MAX_REJECTED_PROGRAMS = 50_000
"""Clients choose program IDs, so each table of rejected programs has a limit."""


class RejectionLog:
    def __init__(self, max_program_count: int) -> None:
        self._first_rejections: deque[FirstRejection] = deque(maxlen=max_program_count)
        self._intervals: deque[tuple[float, dict[str, TenantRejections]]] = deque(
            maxlen=REJECTION_WINDOW_S // INTERVAL_S + 1
        )

    def add_request(self, program: Program, reason: str, is_first: bool, now: float) -> None:
        if not self._intervals or now - self._intervals[-1][0] >= INTERVAL_S:
            self._intervals.append((now, {}))
        tenant = get_tenant_entry(self._intervals[-1][1], program.tenant, TenantRejections)
        tenant.request_counts[reason] = tenant.request_counts.get(reason, 0) + 1
        tenant.last_unix_s = now
        if is_first:
            program_hash = hash_program(program.tenant, get_public_id(program.program_id))
            self._first_rejections.append(
                FirstRejection(now, program.tenant, program_hash, program.record.is_batch)
            )

    def list_tenants(self, now: float) -> list[str]:
        """Return the tenants with a rejection in the window, the most recent interval's first."""
        intervals = reversed(self._list_intervals(now - REJECTION_WINDOW_S))
        return list(dict.fromkeys(tenant for _, tenants in intervals for tenant in tenants))

    def build_report(self, cursor: RejectionCursor, epoch: int, now: float) -> RejectionReport:
        start = max(now - REJECTION_WINDOW_S, cursor.unix_s if cursor.epoch == epoch else 0.0)
        log = self._first_rejections
        recent = list(takewhile(lambda rejection: rejection.unix_s >= start, reversed(log)))[::-1]
        missing_before = recent[0].unix_s if len(recent) == log.maxlen else 0.0
        return RejectionReport(now, recent, self._list_intervals(start), missing_before)

    def _list_intervals(self, start: float) -> list[tuple[float, dict[str, TenantRejections]]]:
        return [interval for interval in self._intervals if interval[0] + INTERVAL_S > start]
