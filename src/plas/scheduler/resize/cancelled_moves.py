"""Undoes what a move has left in a shard that owns the program's slot after a recovery.

The source has stored an exported program with its open calls, which must run again. The target can
have the first pages of a program that no source has any more.
"""

from functools import partial
from itertools import islice

from plas.scheduler.core.programs import Programs, decode_snapshot
from plas.scheduler.core.slot_guard import SlotGuard
from plas.scheduler.core.takeover import ProgramTakeover
from plas.scheduler.log.exported_programs import ExportedPrograms
from plas.scheduler.resize.exports import Exporter, build_row_read
from plas.scheduler.resize.imports import is_partial_import
from plas.scheduler.state.commits import CommitQueue
from plas.scheduler.state.lost_data import is_program_lost
from plas.store.interface import ProgramStatus, ReadResult, StoredProgram

MAX_PENDING_READ_COUNT = 256


class CancelledMoves:
    def __init__(
        self,
        guard: SlotGuard,
        commits: CommitQueue,
        programs: Programs,
        takeover: ProgramTakeover,
        exporter: Exporter,
        exported_programs: ExportedPrograms,
    ) -> None:
        self._guard = guard
        self._commits = commits
        self._programs = programs
        self._takeover = takeover
        self._exporter = exporter
        self._exported_programs = exported_programs
        self._map_version = -1
        self._unread_keys: dict[str, None] = {}
        """The exported programs whose slots the shard owns in the map of `_map_version`."""
        self._pending_read_count = 0

    def resume_programs(self) -> None:
        """Read the next returned programs, so that their calls run without a request."""
        if (version := self._guard.slot_maps.current.version) != self._map_version:
            self._map_version = version
            self._unread_keys = dict.fromkeys(
                filter(self._guard.owns_slot, self._exported_programs)
            )
        for key in list(
            islice(self._unread_keys, MAX_PENDING_READ_COUNT - self._pending_read_count)
        ):
            del self._unread_keys[key]
            self._pending_read_count += 1
            on_result, on_loss = partial(self._resume_program, key), partial(self._retry_read, key)
            self._commits.reads.add(build_row_read(key, on_result, on_loss))

    def undo_move(self, stored: StoredProgram, now: float) -> bool:
        """Return whether the current row `stored` was left by a move, and is now replaced.

        The caller knows that no other shard has the program, and that this one has not loaded it.
        """
        key = stored.key
        if not self._guard.owns_slot(key) or is_program_lost(stored):
            return False
        if is_partial_import(stored):
            self._exporter.drop_program(key, ReadResult([stored]))
            return True
        if stored.status != ProgramStatus.DORMANT:
            return False
        snapshot = decode_snapshot(stored.state)
        if not (snapshot.record.calls or key in self._exported_programs):
            return False
        self._exported_programs.set_lookup_keys(key, [])
        self._commits.mark_changed(self._takeover.take_over_program(key, snapshot, None, now))
        return True

    def _retry_read(self, key: str, _now: float) -> None:
        self._pending_read_count -= 1
        self._unread_keys[key] = None

    def _resume_program(self, key: str, row: ReadResult, now: float) -> None:
        if self._commits.has_uncommitted_change(key):
            self._retry_read(key, now)
            return
        self._pending_read_count -= 1
        if self._guard.owns_slot(key):
            if row.programs and key not in self._programs.by_key:
                self.undo_move(row.programs[0], now)
            self._exported_programs.set_lookup_keys(key, [])
