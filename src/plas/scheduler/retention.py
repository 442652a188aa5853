"""Deletes the programs of a shard whose retention period has ended, and later their tombstones."""

from collections import deque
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
from plas.scheduler.state.entities import Program
from plas.scheduler.state.reads import PendingRead
from plas.store.interface import ProgramStatus, ReadExpired, ReadResult, StoredProgram

EXPIRY_BATCH_SIZE = 200
EXPIRY_BATCH_BYTES = 1 << 20
"""One step ends at either limit, because a deletion decodes the program's history."""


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
        self._idle_candidates: deque[Program] = deque()
        self._idle_cutoff_s = 0.0
        self._current_reads: dict[ProgramStatus, ReadExpired] = {}
        """Each status has one chain of reads, so an outage of the store accumulates none."""

    def advance_clock(self, elapsed_wall_s: float, is_reachable: bool) -> None:
        """Omit the tick if one commit has been pending throughout it."""
        commits, previous_number = self._commits, self._pending_number
        is_pending = commits.in_flight or commits.needs_commit()
        self._pending_number = commits.completed_number + 1 if is_pending else None
        if is_reachable and not (is_pending and self._pending_number == previous_number):
            self._clock.advance(elapsed_wall_s)

    def expire_programs(self, retention_s: float) -> None:
        uptime_s, idle = self._clock.uptime_s, self._programs.idle.values()
        self._idle_cutoff_s = uptime_s - retention_s
        if not self._idle_candidates and any(map(self._is_due, islice(idle, EXPIRY_BATCH_SIZE))):
            self._idle_candidates.extend(idle)
        self._start_reads(self._clock.compute_row_cutoff(retention_s), ProgramStatus.DORMANT)
        # A backup needs a tombstone for as long as the log has its program's text.
        if (purged_uptime_s := self._log_purge.update_purged_uptime_s(uptime_s)) is not None:
            self._start_reads(min(uptime_s - retention_s, purged_uptime_s), ProgramStatus.EXPIRING)

    def cancel_expiries(self) -> None:
        self._idle_candidates.clear()
        self._current_reads.clear()

    def expire_idle_programs(self, now: float) -> None:
        """Take one step through the programs in memory, which are roughly ordered by age."""
        candidates, size_bytes, has_due_program = self._idle_candidates, 0, False
        for _ in range(min(len(candidates), EXPIRY_BATCH_SIZE)):
            program = candidates.popleft()
            if self._programs.idle.get(program.key) is not program:
                has_due_program = True  # It is no evidence that the later ones are recent.
            elif self._is_due(program):
                has_due_program = True
                if self._can_delete(program) and self._commits.reserve_snapshot(program):
                    size_bytes += program.history_bytes
                    self._lifecycle.delete_program(program, now)
            if size_bytes >= EXPIRY_BATCH_BYTES:
                break
        if not has_due_program:
            candidates.clear()

    def _is_due(self, program: Program) -> bool:
        assert program.record.active_uptime_s is not None
        return program.record.active_uptime_s < self._idle_cutoff_s

    def _can_delete(self, program: Program) -> bool:
        """A finished program is about to get a row, which has the time of its end."""
        key, guard = program.key, self._guard
        if program.abandonments or not program.expects_calls() or self._is_changing(key):
            return False
        return guard is None or guard.has_only_copy(key)

    def _start_reads(self, cutoff_s: float, status: ProgramStatus) -> None:
        if status not in self._current_reads:
            self._add_read(ReadExpired(cutoff_s, EXPIRY_BATCH_SIZE, status))

    def _add_read(self, read: ReadExpired) -> None:
        self._current_reads[read.status] = read
        pending = PendingRead("", "", read, partial(self._expire_rows, read))
        pending.on_loss = lambda _now: self._end_read(read)
        self._commits.reads.add(pending)

    def _end_read(self, read: ReadExpired) -> None:
        if self._current_reads.get(read.status) is read:
            del self._current_reads[read.status]

    def _expire_rows(self, read: ReadExpired, result: ReadResult, now: float) -> None:
        if self._current_reads.get(read.status) is not read:  # It has been cancelled.
            return
        self._end_read(read)
        row_count = size_bytes = 0
        for row in result.programs:
            if size_bytes < EXPIRY_BATCH_BYTES and not self._is_in_use(row.key):
                self._expire_row(row, now)
                row_count, size_bytes = row_count + 1, size_bytes + len(row.state)
        if row_count:
            is_full = size_bytes >= EXPIRY_BATCH_BYTES
            limit = min(2 * row_count, EXPIRY_BATCH_SIZE) if is_full else EXPIRY_BATCH_SIZE
            self._add_read(ReadExpired(read.cutoff_s, limit, read.status))

    def _is_in_use(self, key: str) -> bool:
        """A poll for results keeps a stored program in memory, but is no activity."""
        if (program := self._programs.by_key.get(key)) is not None:
            is_stale = self._guard is not None and self._guard.is_stale(key)
            if program.is_live or program.sent_result_count or is_stale:
                return True
        return self._is_changing(key)

    def _is_changing(self, key: str) -> bool:
        """The commit of a claim also reads the result."""
        return key in self._loader.loading or self._commits.has_uncommitted_change(key)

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
        elif (polled := self._programs.by_key.get(key)) is not None:
            self._lifecycle.delete_program(polled, now)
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
