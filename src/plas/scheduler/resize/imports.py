"""The target shard's side of a resize: it stores incoming programs, one page per commit."""

from collections import deque
from collections.abc import Callable

import msgspec

from plas.protocol.moves import ImportProgram, MoveOutcome, ProgramPage
from plas.protocol.routing import split_program_key
from plas.scheduler.core.diversions import Diversions
from plas.scheduler.core.programs import Programs, decode_snapshot
from plas.scheduler.core.slot_guard import SlotGuard
from plas.scheduler.core.statistics import Statistics
from plas.scheduler.log.clocks import compute_clock_shift_s
from plas.scheduler.pools.registry import ModelPools
from plas.scheduler.resize.exports import reply_not_ready
from plas.scheduler.state.commits import CommitQueue, encode_record
from plas.scheduler.state.history import decode_call, decode_summary
from plas.scheduler.state.lost_data import LOST_PROMPT_LOCATION, LOST_RESULT_ID, LOST_ROW
from plas.scheduler.state.reads import PendingRead
from plas.scheduler.state.records import NO_LOCATION, ImportRecord, ProgramSnapshot
from plas.store.interface import ProgramStatus, ReadProgram, ReadResult, StoredProgram
from plas.store.migrations.call_index import EMPTY_IMPORT_STATE

MAX_BACKLOG_BYTES = 64 << 20
"""Of a cell's uncommitted pages, besides one per shard. One commit can hold all of them."""


class Importer:
    def __init__(
        self,
        guard: SlotGuard,
        commits: CommitQueue,
        programs: Programs,
        pools: ModelPools,
        statistics: Statistics,
        diversions: Diversions,
        take_over_program: Callable[[str, ProgramSnapshot, float | None, float], object],
    ) -> None:
        self._guard = guard
        self._commits = commits
        self._programs = programs
        self._pools = pools
        self._statistics = statistics
        self._diversions = diversions
        self._take_over_program = take_over_program
        self._loading_keys: set[str] = set()
        self._next_pages: dict[str, tuple[int, ImportProgram]] = {}
        """By loading key, the peer and the request that wait for its read, if any."""
        self._backlog_bytes = 0
        self._stored_pages: deque[tuple[int, int]] = deque()
        """The commit number and the size of each page in the backlog that has a commit."""

    def import_program(self, peer: int, request: ImportProgram, now: float) -> None:
        key, page = request.move.key, request.page
        page_bytes = sum(
            len(value) for value in (page.snapshot, *page.prompts.values(), *page.results) if value
        )

        def store_page(result: ReadResult, now: float) -> None:
            self._loading_keys.remove(key)
            self._stored_pages.append((self._commits.transaction.number, page_bytes))
            stored = result.programs[0] if result.programs else None
            self._commits.add_reply(peer, self._store_page(request, stored, now))
            self._import_next_page(key, now)

        def reject_page(now: float) -> None:
            self._loading_keys.remove(key)
            self._backlog_bytes -= page_bytes
            reply_not_ready(self._commits, peer, request.request_id, now)
            self._import_next_page(key, now)

        self._diversions.extend_timeout(page.diversion_s)
        if request.page.call_keys:  # Release 0.2.0 can have moved the program without them.
            self._commits.add_call_keys(key, request.page.call_keys)
        if request.move.call_keys:
            self._guard.mark_absent(request.move, request.move.call_keys)
        if page.status == "absent":
            self._guard.mark_absent(request.move, key)
        if key in self._programs.by_key:
            self._commits.add_reply(peer, self._build_done_outcome(request))
        elif page.status == "absent":
            self._import_rejections(key, page, now)
            self._commits.add_reply(peer, self._build_done_outcome(request))
        elif key in self._loading_keys:
            self._queue_page(peer, request)
        elif self._is_backlog_full():
            self._commits.add_reply(peer, MoveOutcome(request.request_id, "not_ready"))
        else:
            self._loading_keys.add(key)
            self._backlog_bytes += page_bytes
            read = PendingRead(*split_program_key(key), ReadProgram(key), store_page)
            read.on_loss = reject_page
            self._commits.reads.add(read)

    def _queue_page(self, peer: int, request: ImportProgram) -> None:
        """Keep only the page with the highest offset.

        A rejected move starts again at offset 0, so concurrent moves could otherwise keep
        rejecting the one that advances.
        """
        key, rejected = request.move.key, (peer, request)
        queued = self._next_pages.get(key)
        if request.page.offset > (queued[1].page.offset if queued else 0):
            self._next_pages[key] = rejected
            if queued is None:
                return
            rejected = queued
        self._commits.add_reply(rejected[0], MoveOutcome(rejected[1].request_id, "not_ready"))

    def _import_next_page(self, key: str, now: float) -> None:
        if key not in self._next_pages:
            return
        peer, request = self._next_pages.pop(key)
        if self._guard.accepts_move(request.move):
            self.import_program(peer, request, now)
        else:
            reply_not_ready(self._commits, peer, request.request_id, now)

    def _build_done_outcome(self, request: ImportProgram) -> MoveOutcome:
        number = self._commits.transaction.number
        return MoveOutcome(request.request_id, "done", commit_number=number)

    def _import_rejections(self, key: str, page: ProgramPage, now: float) -> None:
        if (rejections := page.rejections) and (pool := self._pools.get_served(rejections.model)):
            shift_s = compute_clock_shift_s(page.exported_at, now, self._statistics.time_scale)
            rejections.first_rejected_at += shift_s
            self._statistics.import_rejections(key, rejections, pool.statistics, now)

    def _is_backlog_full(self) -> bool:
        while self._stored_pages and self._stored_pages[0][0] <= self._commits.completed_number:
            self._backlog_bytes -= self._stored_pages.popleft()[1]
        shard_count = self._guard.slot_maps.current.get_shard_count(self._guard.address[0])
        return self._backlog_bytes * shard_count >= MAX_BACKLOG_BYTES

    def _store_page(
        self, request: ImportProgram, stored: StoredProgram | None, now: float
    ) -> MoveOutcome:
        key, page = request.move.key, request.page
        if stored is not None and stored.status != ProgramStatus.IMPORTING:
            return self._build_done_outcome(request)
        rows = self._commits.get_moved_rows()
        record = (
            msgspec.msgpack.decode(stored.state, type=ImportRecord) if stored else ImportRecord()
        )
        has_calls = page.status == "incomplete" or (page.status == "stored" and page.snapshot)
        if record.call_count and (not has_calls or _exceeds_snapshot(record, page)):
            rows.dropped_keys.append(key)
            rows.dropped_results += record.result_ids
            return MoveOutcome(request.request_id, "incomplete", 0)
        if page.status in ("deleted", "expiring"):
            status = ProgramStatus.DELETED if page.status == "deleted" else ProgramStatus.EXPIRING
            rows.programs[key] = status, page.snapshot
            return self._build_done_outcome(request)
        if not has_calls:
            rows.programs[key] = LOST_ROW
            return self._build_done_outcome(request)
        if page.offset == record.call_count:
            self._store_calls(key, page, record)
            if page.status == "stored":
                self._store_program(key, page, record, now)
                return self._build_done_outcome(request)
            rows.programs[key] = ProgramStatus.IMPORTING, encode_record(record)
        return MoveOutcome(request.request_id, "incomplete", record.call_count)

    def _store_calls(self, key: str, page: ProgramPage, record: ImportRecord) -> None:
        commits = self._commits
        record.call_count += page.call_count
        record.result_ids += [
            LOST_RESULT_ID if body is None else commits.store_result(decode_call(body))
            for body in page.results
        ]
        for index, content in page.prompts.items():
            if content is None:
                record.prompt_locations[index] = LOST_PROMPT_LOCATION
                continue
            location = record.prompt_locations[index] = commits.store_prompt(content)
            commits.get_moved_rows().archived_prompts.append((key, index, *location))

    def _store_program(self, key: str, page: ProgramPage, record: ImportRecord, now: float) -> None:
        """Point the snapshot at this shard's copies. An active program becomes live."""
        snapshot = decode_snapshot(page.snapshot)
        for position, result_id in enumerate(record.result_ids):
            summary = decode_summary(snapshot.summaries[position])
            summary.result_id = result_id
            summary.prompt_location = record.prompt_locations.get(summary.index, NO_LOCATION)
            snapshot.summaries[position] = encode_record(summary)
        for call in snapshot.record.calls:
            call.prompt_location = record.prompt_locations.get(call.index, NO_LOCATION)
        self._commits.get_moved_rows().programs[key] = (
            ProgramStatus.DORMANT,
            encode_record(snapshot),
        )
        if snapshot.record.calls or snapshot.record.abandonments or page.is_continuable:
            self._take_over_program(key, snapshot, page.exported_at, now)
            if (program := self._programs.live.get(key)) is not None:
                self._commits.mark_changed(program)


def is_partial_import(row: StoredProgram) -> bool:
    """A migration creates empty imports, which only hold entries of the call index."""
    return row.status == ProgramStatus.IMPORTING and row.state != EMPTY_IMPORT_STATE


def _exceeds_snapshot(record: ImportRecord, page: ProgramPage) -> bool:
    """Return whether the source has been rolled back since it sent the pages in `record`."""
    if page.status == "incomplete":
        return False
    snapshot = decode_snapshot(page.snapshot)
    has_later_results = len(record.result_ids) > len(snapshot.summaries)
    return has_later_results or record.call_count > snapshot.record.call_count
