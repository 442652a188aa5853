"""Deletes the programs of a shard whose retention period has ended."""

from itertools import islice

from plas.scheduler.core.commits import CommitQueue
from plas.scheduler.core.lifecycle import Lifecycle
from plas.scheduler.core.loader import ProgramLoader
from plas.scheduler.core.programs import Programs, restore_dormant_program
from plas.scheduler.core.reads import PendingRead
from plas.scheduler.log.retention_clock import RetentionClock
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
        clock: RetentionClock,
        guard: SlotGuard | None,
        exporter: Exporter | None,
    ) -> None:
        self._commits = commits
        self._programs = programs
        self._lifecycle = lifecycle
        self._loader = loader
        self._clock = clock
        self._pending_number: int | None = None
        """The number of the oldest commit that was pending at the last tick."""
        self._guard = guard
        self._exporter = exporter

    def advance_clock(self, elapsed_wall_s: float, is_reachable: bool) -> None:
        """Omit the tick if one commit has been pending throughout it."""
        commits, previous_number = self._commits, self._pending_number
        is_pending = commits.in_flight or commits.needs_commit()
        self._pending_number = commits.completed_number + 1 if is_pending else None
        if is_reachable and not (is_pending and self._pending_number == previous_number):
            self._clock.advance(elapsed_wall_s)

    def expire_programs(self, retention_s: float, now: float) -> None:
        if not self._is_resizing():
            self._expire_idle_programs(self._clock.uptime_s - retention_s, now)
        read = ReadExpired(self._clock.compute_row_cutoff(retention_s), EXPIRY_BATCH_SIZE)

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

    def _expire_idle_programs(self, cutoff_s: float, now: float) -> None:
        delivered = (item for item in self._programs.idle.values() if not item.abandonments)
        for program in list(islice(delivered, EXPIRY_BATCH_SIZE)):
            assert program.active_uptime_s is not None
            # A finished program is about to get a row, which has the time of its end.
            is_due = program.active_uptime_s < cutoff_s and program.expects_calls()
            is_due &= program.key not in self._loader.loading
            # The commit of a claim also reads the result.
            is_due = is_due and not self._commits.has_uncommitted_change(program.key)
            if is_due and self._commits.reserve_snapshot(program):
                self._lifecycle.delete_program(program, now)
