"""Passes the requests of a resize or a recovery to the part of a shard that serves them."""

import msgspec

from plas.protocol.moves import (
    ExportProgram,
    ImportProgram,
    ListPrograms,
    MoveOutcome,
    PurgeStalePrograms,
    PurgeTenantText,
    ResizeRequest,
)
from plas.scheduler.core.late_changes import LateChanges
from plas.scheduler.core.slot_guard import SlotGuard
from plas.scheduler.core.statistics import Statistics
from plas.scheduler.log.purge import LogPurge
from plas.scheduler.resize.cancelled_moves import CancelledMoves
from plas.scheduler.resize.demand_transfer import DemandTransfer
from plas.scheduler.resize.exports import Exporter
from plas.scheduler.resize.imports import Importer
from plas.scheduler.resize.stale_programs import StalePrograms
from plas.scheduler.state.commits import CommitQueue
from plas.scheduler.state.usage import UsageTotals


class ResizeHandler(msgspec.Struct, eq=False):
    guard: SlotGuard
    commits: CommitQueue
    statistics: Statistics
    late_changes: LateChanges
    log_purge: LogPurge
    exporter: Exporter
    importer: Importer
    stale: StalePrograms
    cancelled_moves: CancelledMoves
    demand_transfer: DemandTransfer
    usage: UsageTotals

    def handle_request(self, peer: int, request: ResizeRequest, now: float) -> None:
        self.statistics.observe_slot_map(self.guard.slot_maps.current, now)
        if isinstance(request, ListPrograms):
            if request.ends_resize:
                self.late_changes.record_miss_of_all(now)
                self._close_usage_if_removed()
            self.exporter.list_programs(peer, request, now)
        elif isinstance(request, PurgeTenantText):
            self.late_changes.record_miss(request.tenant, now)
            self.log_purge.handle_request(peer, request)
        elif isinstance(request, PurgeStalePrograms):
            self.stale.handle_request(peer, request)
        elif not self.guard.accepts_move(request.move):
            self.commits.add_reply(peer, MoveOutcome(request.request_id, "not_ready"))
        elif isinstance(request, ExportProgram):
            self.exporter.export_program(peer, request, now)
        elif isinstance(request, ImportProgram):
            self.late_changes.record_miss(request.move.key, now, request.page.miss_age_s)
            self.importer.import_program(peer, request, now)
        else:
            self.exporter.purge_program(peer, request)

    def tick(self, now: float) -> None:
        self.statistics.observe_slot_map(self.guard.slot_maps.current, now)
        self.demand_transfer.apply_slot_map()
        self.stale.unload_programs(now)
        self.cancelled_moves.resume_programs()

    def _close_usage_if_removed(self) -> None:
        """The shard's totals move next, so they must bound the work that is still unreported."""
        if self.guard.address in self.guard.slot_maps.current.count_removed_slots():
            attempts = self.usage.unreported_attempts.values()
            for incarnation in {item.attempt.incarnation for item in attempts}:
                self.usage.expire_unreported_attempts(incarnation)
