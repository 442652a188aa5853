"""Deletes the programs of a shard whose retention period has ended, and later their tombstones."""

from collections.abc import Callable
from functools import partial
from itertools import islice

from plas.scheduler.core.lifecycle import Lifecycle
from plas.scheduler.core.loader import ProgramLoader
from plas.scheduler.core.programs import Programs, restore_dormant_program
from plas.scheduler.core.slot_guard import SlotGuard
from plas.scheduler.core.tombstones import PERMANENT_TOMBSTONE
from plas.scheduler.log.purge import LogPurge
from plas.scheduler.log.retention_clock import RetentionClock
from plas.scheduler.resize.exports import Exporter
from plas.scheduler.state.commits import CommitQueue
from plas.scheduler.state.reads import PendingRead
from plas.store.interface import ProgramStatus, ReadExpired, ReadResult, StoredProgram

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
        log_purge: LogPurge,
        guard: SlotGuard | None,
        exporter: Exporter | None,
        undo_move: Callable[[StoredProgram, float], bool],
    ) -> None:
        self._commits = commits
        self._programs = programs
        self._lifecycle = lifecycle
        self._loader = loader
        self._clock = clock
        self._log_purge = log_purge
        self._pending_number: int | None = None
        """The number of the oldest commit that was pending at the last tick."""
        self._guard = guard
        self._exporter = exporter
        self._undo_move = undo_move

    def advance_clock(self, elapsed_wall_s: float, is_reachable: bool) -> None:
        """Omit the tick if one commit has been pending throughout it."""
        commits, previous_number = self._commits, self._pending_number
        is_pending = commits.in_flight or commits.needs_commit()
        self._pending_number = commits.completed_number + 1 if is_pending else None
        if is_reachable and not (is_pending and self._pending_number == previous_number):
            self._clock.advance(elapsed_wall_s)

    def expire_programs(self, retention_s: float, now: float) -> None:
        uptime_s = self._clock.uptime_s
        self._expire_idle_programs(uptime_s - retention_s, now)
        self._read_expired(self._clock.compute_row_cutoff(retention_s), ProgramStatus.DORMANT)
        # A backup needs a tombstone for as long as the log has its program's text.
        if (purged_uptime_s := self._log_purge.update_purged_uptime_s(uptime_s)) is not None:
            self._read_expired(min(uptime_s - retention_s, purged_uptime_s), ProgramStatus.EXPIRING)

    def _read_expired(self, cutoff_s: float, status: ProgramStatus) -> None:
        read = ReadExpired(cutoff_s, EXPIRY_BATCH_SIZE, status)
        self._commits.reads.add(PendingRead("", "", read, partial(self._expire_rows, read)))

    def _expire_rows(self, read: ReadExpired, result: ReadResult, now: float) -> None:
        rows = [row for row in result.programs if not self._is_in_use(row.key)]
        for row in rows:
            self._expire_row(row, now)
        if rows:
            self._read_expired(read.cutoff_s, read.status)

    def _is_in_use(self, key: str) -> bool:
        is_loaded = key in self._programs.by_key or key in self._loader.loading
        return is_loaded or self._commits.has_uncommitted_change(key)

    def _expire_row(self, row: StoredProgram, now: float) -> None:
        key, guard, is_tombstone = row.key, self._guard, row.status == ProgramStatus.EXPIRING
        if guard and self._exporter and guard.is_stale(key):
            # A tombstone would replace the other shard's program at its import.
            self._exporter.drop_program(key, ReadResult([row]))
        elif guard and (guard.is_moving(key) if is_tombstone else not guard.has_only_copy(key)):
            # An exported row must not change, and a late page must not replace a tombstone. Writing
            # the row again restarts its period, as an import does, and lets reads reach later rows.
            self._commits.get_moved_rows().programs[key] = row.status, row.state
        elif is_tombstone:
            self._expire_tombstone(row)
        elif not self._undo_move(row, now):
            self._lifecycle.delete_program(restore_dormant_program(row, now), now)

    def _expire_tombstone(self, row: StoredProgram) -> None:
        self._programs.dormant.discard(row.key)
        rows = self._commits.get_moved_rows()
        if row.state:
            rows.programs[row.key] = PERMANENT_TOMBSTONE
            rows.dropped_call_keys.append((row.key, row.state))
        else:
            rows.dropped_tombstones[row.key] = None

    def _expire_idle_programs(self, cutoff_s: float, now: float) -> None:
        guard = self._guard
        candidates = (
            program
            for program in self._programs.idle.values()
            if not program.abandonments and (guard is None or guard.has_only_copy(program.key))
        )
        for program in list(islice(candidates, EXPIRY_BATCH_SIZE)):
            assert program.record.active_uptime_s is not None
            # A finished program is about to get a row, which has the time of its end.
            is_due = program.record.active_uptime_s < cutoff_s and program.expects_calls()
            is_due &= program.key not in self._loader.loading
            # The commit of a claim also reads the result.
            is_due = is_due and not self._commits.has_uncommitted_change(program.key)
            if is_due and self._commits.reserve_snapshot(program):
                self._lifecycle.delete_program(program, now)
