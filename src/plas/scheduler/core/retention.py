"""Deletes the programs of a shard whose retention period has ended."""

from itertools import islice

from plas.scheduler.core.commits import CommitQueue
from plas.scheduler.core.lifecycle import Lifecycle
from plas.scheduler.core.loader import ProgramLoader
from plas.scheduler.core.outages import OutageHistory
from plas.scheduler.core.programs import Programs, restore_dormant_program
from plas.scheduler.core.reads import PendingRead
from plas.scheduler.core.stalls import StallDetector
from plas.scheduler.resize.exports import Exporter
from plas.scheduler.resize.slot_guard import SlotGuard
from plas.store.interface import ReadExpired, ReadResult

EXPIRY_BATCH_SIZE = 200


class Retention:
    def __init__(
        self,
        *,
        commits: CommitQueue,
        programs: Programs,
        lifecycle: Lifecycle,
        loader: ProgramLoader,
        stalls: StallDetector,
        outages: OutageHistory,
        guard: SlotGuard | None,
        exporter: Exporter | None,
        time_scale: float,
    ) -> None:
        self._commits = commits
        self._programs = programs
        self._lifecycle = lifecycle
        self._loader = loader
        self._stalls = stalls
        self._outages = outages
        self._guard = guard
        self._exporter = exporter
        self._time_scale = time_scale

    def expire_programs(self, updated_before_unix_s: int, clock_lead_s: int, now: float) -> None:
        if not self._is_resizing():
            active_before = (updated_before_unix_s + clock_lead_s) * self._time_scale
            self._expire_idle_programs(active_before, now)
        cutoff = self._outages.adjust_cutoff(updated_before_unix_s + clock_lead_s)
        self._outages.discard_outages(ended_before=cutoff)
        read = ReadExpired(int(cutoff) - clock_lead_s, EXPIRY_BATCH_SIZE)

        def delete_programs(result: ReadResult, now: float) -> None:
            if not self._is_resizing() and self._delete_stored_programs(result, now):
                self._commits.reads.add(PendingRead("", "", read, delete_programs))

        self._commits.reads.add(PendingRead("", "", read, delete_programs))

    def _is_resizing(self) -> bool:
        """An exported row must not change, and an imported one must not vanish."""
        return self._guard is not None and self._guard.is_resizing()

    def _delete_stored_programs(self, result: ReadResult, now: float) -> bool:
        """Return whether any program of `result` was deleted."""
        has_deleted = False
        for stored in result.programs:
            key = stored.key
            is_in_use = key in self._programs.by_key or key in self._loader.loading
            if is_in_use or self._commits.has_uncommitted_change(key):
                continue
            if self._guard and self._exporter and self._guard.is_stale(key):
                # A tombstone would replace the other shard's program at its import.
                self._exporter.drop_program(key, ReadResult([stored]))
            else:
                self._lifecycle.delete_program(restore_dormant_program(stored, now), now)
            has_deleted = True
        return has_deleted

    def _expire_idle_programs(self, active_before: float, now: float) -> None:
        delivered = (item for item in self._programs.idle.values() if not item.abandonments)
        for program in list(islice(delivered, EXPIRY_BATCH_SIZE)):
            readable_at = max(program.last_active_at, self._stalls.stalled_at)
            # A finished program is about to get a row, which has the time of its end.
            is_due = readable_at < active_before and program.expects_calls()
            is_due &= program.key not in self._loader.loading
            # The commit of a claim also reads the result.
            is_due = is_due and not self._commits.has_uncommitted_change(program.key)
            if is_due and self._commits.reserve_snapshot(program):
                self._lifecycle.delete_program(program, now)
