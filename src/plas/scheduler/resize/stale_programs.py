"""Removes the programs that a restore has brought back after they had moved to another shard.

Such a copy must not be served. A later resize would also take it for one that it has imported.
The copies of an open move are only unloaded: the target imports those that it lacks.
"""

from functools import partial

from plas.protocol.calls import ProgramRequest
from plas.protocol.moves import MoveOutcome, PurgeStalePrograms
from plas.protocol.routing import build_program_key
from plas.scheduler.core.programs import Programs
from plas.scheduler.core.slot_guard import SlotGuard
from plas.scheduler.resize.exports import LISTED_KEY_COUNT, Exporter, build_row_read
from plas.scheduler.resize.imports import is_partial_import
from plas.scheduler.state.commits import CommitQueue
from plas.scheduler.state.reads import PendingRead
from plas.store.interface import ReadProgramKeys, ReadResult, StoredProgram


class StalePrograms:
    """An owner gains no stale live programs after its takeover."""

    def __init__(
        self,
        guard: SlotGuard,
        commits: CommitQueue,
        programs: Programs,
        exporter: Exporter,
    ) -> None:
        self.live_keys: set[str] = set()
        self._guard = guard
        self._commits = commits
        self._programs = programs
        self._exporter = exporter
        self._after_key: str | None = ""
        """None once the last page of stored keys has been read."""
        self._pending_read_count = 0
        self._scanned_version = 0
        """The `PurgeStalePrograms.map_version` for which the last scan began."""

    def check_live_program(self, key: str) -> None:
        """Call this for each program of the log."""
        if key in self._programs.live and not self._guard.may_serve(key):
            self.live_keys.add(key)

    def unload_programs(self, now: float) -> None:
        """Store as many of the live ones as the next commit can take."""
        for key in sorted(self.live_keys):
            program = self._programs.live.get(key)
            if program and not self._exporter.unload_program(program, now):
                return
            self.live_keys.remove(key)

    def redirect(self, peer: int, request: ProgramRequest) -> bool:
        """Return whether `request` is for a slot of another shard, and has been answered so."""
        if self._guard.may_serve(build_program_key(request.tenant, request.program_id)):
            return False
        self._commits.add_reply(peer, self._guard.build_redirect(request.request_id))
        return True

    def handle_request(self, peer: int, request: PurgeStalePrograms) -> None:
        if request.map_version > self._scanned_version and not self._pending_read_count:
            self._scanned_version, self._after_key = request.map_version, ""
        is_done = self.purge_page() and self._guard.slot_maps.current.version >= request.map_version
        outcome = MoveOutcome(request.request_id, "done" if is_done else "not_ready")
        self._commits.add_reply(peer, outcome)

    def purge_page(self) -> bool:
        """Continue with the next page of stored keys, if it is due. Return whether none is left."""
        if self.live_keys or self._pending_read_count:
            return False
        if self._after_key is not None:
            self._pending_read_count = 1
            read = ReadProgramKeys(self._after_key, LISTED_KEY_COUNT)
            pending = PendingRead("", "", read, self._read_stale_rows, on_loss=self._end_read)
            self._commits.reads.add(pending)
        return self._after_key is None

    def _end_read(self, _now: float) -> None:
        self._pending_read_count -= 1

    def _read_stale_rows(self, page: ReadResult, _now: float) -> None:
        self._after_key = page.programs[-1].key if page.programs else None
        keys = [row.key for row in page.programs if self._is_orphaned(row)]
        self._pending_read_count = len(keys)
        for key in keys:
            read = build_row_read(key, partial(self._drop_row, key), self._end_read)
            self._commits.reads.add(read)

    def _drop_row(self, key: str, row: ReadResult, _now: float) -> None:
        self._pending_read_count -= 1
        is_current = not self._commits.has_uncommitted_change(key)
        if self._guard.is_stale(key) or (is_current and any(map(self._is_orphaned, row.programs))):
            self._exporter.drop_program(key, row)

    def _is_orphaned(self, row: StoredProgram) -> bool:
        """An import is never completed once a recovery or a resize has ended its move."""
        is_import = is_partial_import(row) and not self._guard.is_moving(row.key)
        return is_import or self._guard.is_stale(row.key)
