"""The fleet's recent rejections, merged from the reports of every owner of every shard.

A shard's next owner counts a program's retry as its first rejection, so the gateway keeps each
program's hash. Times are Unix seconds.
"""

from collections import Counter, OrderedDict
from collections.abc import Container
from typing import NamedTuple

from plas.gateway.operations.shard_states import ObservedShard, lacks_history
from plas.protocol.slots import ShardAddress
from plas.protocol.statistics import (
    REJECTION_WINDOW_S,
    FirstRejection,
    RejectionCursor,
    TenantRejections,
    get_tenant_entry,
)

MAX_PROGRAMS = 200_000


class _IntervalKey(NamedTuple):
    cell: int
    shard: int
    epoch: int
    started_at: float


class RejectionHistory:
    def __init__(self) -> None:
        self.program_counts: Counter[ShardAddress] = Counter()
        """By shard, the programs that it was the first to report. The counts never decrease."""
        self._cursors: dict[ShardAddress, RejectionCursor] = {}
        self._programs: OrderedDict[int, tuple[int, FirstRejection]] = OrderedDict()
        """The cell and the rejection by the program's hash, in the order of their reports."""
        self._intervals: dict[_IntervalKey, dict[str, TenantRejections]] = {}
        self._missing_before: dict[int, float] = {}
        """By cell, the time before which rejections can be missing."""

    def get_cursor(self, address: ShardAddress) -> RejectionCursor:
        return self._cursors.get(address, RejectionCursor())

    def add_reports(self, shards: list[ObservedShard], now: float) -> None:
        """Reports can overlap, and arrive in any order."""
        for cell, index, _, stats in shards:
            if stats is None or (report := stats.load.rejections) is None:
                continue
            for rejection in report.first_rejections:
                if rejection.program_hash not in self._programs:
                    self._programs[rejection.program_hash] = cell, rejection
                    self.program_counts[cell, index] += 1
            self._record_gap(cell, report.missing_before_unix_s)
            cursor = self.get_cursor((cell, index))
            if cursor.epoch != stats.epoch or cursor.unix_s <= report.unix_s:
                self._cursors[cell, index] = RejectionCursor(stats.epoch, report.unix_s)
                for started_at, tenants in report.intervals:
                    self._intervals[_IntervalKey(cell, index, stats.epoch, started_at)] = tenants
        self._expire_entries(now - REJECTION_WINDOW_S)

    def sum_by_tenant(
        self, cells: Container[int] | None, now: float
    ) -> dict[str, TenantRejections]:
        """Return the rejections of the window. With `cells` None, removed cells count too."""
        totals: dict[str, TenantRejections] = {}
        for key, tenants in reversed(self._intervals.items()):
            if cells is None or key.cell in cells:
                for tenant, rejections in tenants.items():
                    get_tenant_entry(totals, tenant, TenantRejections).add(rejections)
        program_counts = Counter(
            (rejection.tenant, rejection.is_batch)
            for cell, rejection in self._programs.values()
            if (cells is None or cell in cells) and rejection.unix_s > now - REJECTION_WINDOW_S
        )
        for (tenant, is_batch), count in program_counts.items():
            entry = get_tenant_entry(totals, tenant, TenantRejections)
            entry.program_count += count
            entry.batch_program_count += count * is_batch
        return totals

    def has_gaps(self, shards: list[ObservedShard], now: float) -> bool:
        """Return whether a part of the window can be unreported for one of `shards`."""
        start = now - REJECTION_WINDOW_S
        return lacks_history(shards, REJECTION_WINDOW_S) or any(
            self._missing_before.get(shard.cell, 0.0) > start for shard in shards
        )

    def _record_gap(self, cell: int, ended_at: float) -> None:
        self._missing_before[cell] = max(self._missing_before.get(cell, 0.0), ended_at)

    def _expire_entries(self, start: float) -> None:
        self._intervals = {
            key: tenants
            for key, tenants in self._intervals.items()
            if any(rejections.last_unix_s > start for rejections in tenants.values())
        }
        while self._programs:
            cell, rejection = next(iter(self._programs.values()))
            if rejection.unix_s > start and len(self._programs) <= MAX_PROGRAMS:
                return
            self._programs.popitem(last=False)
            self._record_gap(cell, rejection.unix_s)
