"""The source shard's side of a resize: it lists, exports and purges outgoing programs."""

from collections.abc import Callable
from functools import partial

import msgspec

from plas.protocol.call_keys import get_root
from plas.protocol.moves import (
    ExportProgram,
    ListPrograms,
    Move,
    MoveOutcome,
    ProgramKeys,
    ProgramPage,
    PurgeProgram,
)
from plas.protocol.routing import build_program_key, split_program_key
from plas.protocol.slots import ShardAddress
from plas.scheduler.core.aliases import Aliases, list_aliases
from plas.scheduler.core.call_index import CallIndex, decode_entries
from plas.scheduler.core.diversions import Diversions
from plas.scheduler.core.late_changes import LateChanges
from plas.scheduler.core.lifecycle import Lifecycle
from plas.scheduler.core.programs import Programs, decode_snapshot
from plas.scheduler.core.slot_guard import SlotGuard
from plas.scheduler.core.statistics import Statistics
from plas.scheduler.log.exported_programs import ExportedPrograms
from plas.scheduler.log.purge import LogPurge
from plas.scheduler.state.abandoned import AbandonedCalls
from plas.scheduler.state.commits import CommitQueue, TombstoneRange
from plas.scheduler.state.entities import Program
from plas.scheduler.state.history import decode_summary
from plas.scheduler.state.lost_data import LOST_ROW, is_program_lost
from plas.scheduler.state.reads import PendingRead
from plas.scheduler.state.records import CallRecord, CallSummary, ImportPosition, ImportRecord
from plas.store.interface import (
    TOMBSTONE_STATUSES,
    ProgramStatus,
    PromptReference,
    Read,
    ReadCallKeys,
    ReadProgram,
    ReadProgramKeys,
    ReadPrompts,
    ReadResult,
    ReadResults,
    StoredProgram,
)

PAGE_BYTES = 4 << 20
PAGE_CALL_COUNT = 1000
"""One commit reads or writes all rows of a page, and the later commits wait for it."""
LISTED_KEY_COUNT = 2000
FILTERED_KEYS_PER_COMMIT = 5000


def reply_not_ready(commits: CommitQueue, peer: int, request_id: int, _now: float) -> None:
    """The request is repeated, for example until an operator has repaired an invalid page."""
    commits.add_reply(peer, MoveOutcome(request_id, "not_ready"))


def build_row_read(
    key: str, on_result: Callable[[ReadResult, float], None], on_loss: Callable[[float], None]
) -> PendingRead:
    """Return a read of the program's row, which yields `LOST_ROW` if the store has lost it."""

    def replace_lost_row(result: ReadResult, now: float) -> None:
        on_result(ReadResult([StoredProgram(key, *LOST_ROW)]) if result.error else result, now)

    read = PendingRead(*split_program_key(key), ReadProgram(key), replace_lost_row)
    read.on_loss, read.accepts_loss = on_loss, True
    return read


class Exporter:
    def __init__(
        self,
        guard: SlotGuard,
        commits: CommitQueue,
        call_index: CallIndex,
        programs: Programs,
        lifecycle: Lifecycle,
        aliases: Aliases,
        abandoned: AbandonedCalls,
        late_changes: LateChanges,
        log_purge: LogPurge,
        exported_programs: ExportedPrograms,
        statistics: Statistics,
        diversions: Diversions,
    ) -> None:
        self.import_positions: dict[ShardAddress, ImportPosition] = {}
        """By target. The log keeps them for backups."""
        self._guard = guard
        self._commits = commits
        self._call_index = call_index
        self._programs = programs
        self._lifecycle = lifecycle
        self._aliases = aliases
        self._abandoned = abandoned
        self._late_changes = late_changes
        self._log_purge = log_purge
        self._exported_programs = exported_programs
        self._statistics = statistics
        self._diversions = diversions

    def list_programs(self, peer: int, request: ListPrograms, now: float) -> None:
        prefix = "" if request.tenant is None else build_program_key(request.tenant, "")
        # Each pass of a tenant's deletion starts at the first key, and has a timeout.
        tombstones = TombstoneRange(prefix)
        if request.tenant is not None:
            tombstones = self._commits.tombstone_ranges.setdefault(request.tenant, tombstones)
        after_key = max(request.after_key or "", tombstones.last_key)

        selected: list[str] = []
        on_loss = partial(reply_not_ready, self._commits, peer, request.request_id)

        def send_keys(keys: list[str], last_key: str | None, start: int = 0) -> None:
            end = len(keys) if prefix else start + FILTERED_KEYS_PER_COMMIT
            if prefix:
                selected.extend(key for key in keys if key.startswith(prefix))
            else:
                selected.extend(key for key in keys[start:end] if not self._guard.owns_slot(key))
            if end >= len(keys):
                self._commits.add_reply(peer, ProgramKeys(request.request_id, selected, last_key))
                return
            # Its result is ignored: the read only makes the next commit continue the work.
            read, resume = ReadProgramKeys("", 1), lambda *_: send_keys(keys, last_key, end)
            self._commits.reads.add(PendingRead("", "", read, resume, on_loss=on_loss))

        def send_stored_keys(result: ReadResult, _now: float) -> None:
            rows = [row for row in result.programs if row.key.startswith(prefix)]
            keys = [row.key for row in rows if not (prefix and row.status in TOMBSTONE_STATUSES)]
            if rows and not keys and tombstones.last_key == after_key:
                tombstones.last_key = rows[-1].key
            send_keys(keys, rows[-1].key if rows else None)

        if request.map_version > self._guard.slot_maps.current.version:
            self._commits.add_reply(peer, MoveOutcome(request.request_id, "not_ready"))
        elif request.after_key is None:
            rejected_keys = [] if prefix else self._statistics.list_rejected_keys(now)
            send_keys([*self._programs.by_key, *rejected_keys], prefix)
        else:
            read = ReadProgramKeys(after_key, LISTED_KEY_COUNT)
            self._commits.reads.add(PendingRead("", "", read, send_stored_keys, on_loss=on_loss))

    def export_program(self, peer: int, request: ExportProgram, now: float) -> None:
        move = request.move

        def follow_index(result: ReadResult, now: float) -> None:
            entries = decode_entries(result, move.key)
            key = self._call_index.find_program(move.call_keys, entries)
            if key := key or self._find_retried_program(move):
                outcome = MoveOutcome(request.request_id, "other_program", key=key)
                self._commits.add_reply(peer, outcome)
            elif key := self._exported_programs.find_program(move.key, move.retry_key):
                # Only the target knows whether that call is still unclaimed.
                self._commits.add_reply(peer, MoveOutcome(request.request_id, "retried", key=key))
            elif key := self._find_aliased_program(move, next(iter(result.programs), None)):
                self._commits.add_reply(peer, MoveOutcome(request.request_id, "aliased", key=key))
            else:
                self._hand_over_program(peer, request, now)

        if move.call_keys or move.alias:
            self._read(peer, request, ReadProgram(move.key, list(move.call_keys)), follow_index)
        else:
            self._hand_over_program(peer, request, now)

    def _find_retried_program(self, move: Move) -> str:
        """Return the key of another program with the root of `move.key` whose call is retried."""
        tenant, _ = split_program_key(move.key)
        program = self._abandoned.find_live_program(tenant, move.retry_key, move.is_retry)
        is_other = (
            program and program.key != move.key and get_root(program.key) == get_root(move.key)
        )
        return program.key if program and is_other else ""

    def _find_aliased_program(self, move: Move, stored: StoredProgram | None) -> str:
        """Return the key that `move.alias` names, if it has the root and so the slot of the key.

        `stored` is the row of `move.key`, whose program takes the call itself if it can.
        """
        if not move.alias or self._programs.expects_calls(move.key, stored):
            return ""
        target = self._aliases.find(split_program_key(move.key)[0], move.alias)
        if target and get_root(target.program_key) == get_root(move.key):
            return target.program_key
        return self._exported_programs.find_program(move.key, move.alias)

    def _hand_over_program(self, peer: int, request: ExportProgram, now: float) -> None:
        """Make the program dormant, and send a page of what that commit has stored."""
        key = request.move.key
        if (program := self._programs.by_key.get(key)) is not None:
            if program.attempts:
                for attempt in program.attempts.values():
                    attempt.blocks_export = True
                if request.defers_calls:
                    self._lifecycle.defer_calls(program)
                self._commits.add_reply(peer, MoveOutcome(request.request_id, "running"))
                return
            if not self.unload_program(program, now):
                self._commits.add_reply(peer, MoveOutcome(request.request_id, "not_ready"))
                return
        if call_keys := request.move.call_keys:
            self._guard.transferred_keys.add(request.move.resize_id, call_keys)
        self._read_row(peer, request, partial(self._read_page, peer, request))

    def unload_program(self, program: Program, now: float) -> bool:
        """Store `program` for its target, unless the next commit is full."""
        record = program.record
        is_continuable = program.is_live and record.is_inferred and not record.is_finished
        if not self._lifecycle.hand_over_program(program, self._guard.build_redirect, now):
            return False
        lookup_keys = [item.retry_key for item in program.abandonments.values()]
        lookup_keys += list_aliases(program) if is_continuable else ()
        lookup_keys += [program.key.encode()] if program.open_calls else ()
        if lookup_keys:
            self._exported_programs.set_lookup_keys(program.key, lookup_keys)
        return True

    def purge_program(self, peer: int, request: PurgeProgram) -> None:
        key = request.move.key

        def drop_rows(result: ReadResult, _now: float) -> None:
            self.drop_program(key, result)
            self._record_import(request.move, request.import_number)
            self._commits.add_reply(peer, MoveOutcome(request.request_id, "done"))

        self._read_row(peer, request, drop_rows)

    def _record_import(self, move: Move, commit_number: int) -> None:
        """A recovery can lower the target's commit numbers, and raises its minimum version."""
        min_version = self._guard.slot_maps.current.min_map_versions.get(move.target[0], 0)
        position = ImportPosition(move.target, move.map_version, commit_number)
        if (last := self.import_positions.get(move.target)) and last.map_version >= min_version:
            position.map_version = max(position.map_version, last.map_version)
            position.commit_number = max(position.commit_number, last.commit_number)
        if move.target[0] != move.source[0]:
            self.import_positions[move.target] = position

    def drop_program(self, key: str, row: ReadResult) -> None:
        """Delete the stored program that `row` has, with no tombstone."""
        self._programs.dormant.discard(key)
        self._exported_programs.set_lookup_keys(key, [])
        self._log_purge.record_deletion(split_program_key(key)[0])
        rows = self._commits.get_moved_rows()
        for stored in row.programs:
            rows.dropped_keys.append(key)
            if stored.status == ProgramStatus.DORMANT and not is_program_lost(stored):
                for summary in map(decode_summary, decode_snapshot(stored.state).summaries):
                    rows.dropped_results.append(summary.result_id)
            elif stored.status == ProgramStatus.IMPORTING:
                record = msgspec.msgpack.decode(stored.state, type=ImportRecord)
                rows.dropped_results += record.result_ids

    def _read_row(
        self,
        peer: int,
        request: ExportProgram | PurgeProgram,
        on_result: Callable[[ReadResult, float], None],
    ) -> None:
        on_loss = partial(reply_not_ready, self._commits, peer, request.request_id)
        self._commits.reads.add(build_row_read(request.move.key, on_result, on_loss))

    def _read(
        self,
        peer: int,
        request: ExportProgram,
        read: Read,
        on_result: Callable[[ReadResult, float], None],
    ) -> None:
        on_loss = partial(reply_not_ready, self._commits, peer, request.request_id)
        owner = split_program_key(request.move.key)
        self._commits.reads.add(PendingRead(*owner, read, on_result, on_loss=on_loss))

    def _read_page(self, peer: int, request: ExportProgram, row: ReadResult, now: float) -> None:
        key = request.move.key
        page = ProgramPage(request.request_id, request.offset, "absent", exported_at=now)
        page.miss_age_s = now - self._late_changes.get_miss_time(key)
        page.diversion_s = self._diversions.get_remaining_s()

        def send_call_keys(call_keys: ReadResult, _now: float) -> None:
            page.call_keys = call_keys.values
            self._commits.add_reply(peer, page)

        if not row.programs:
            page.rejections = self._statistics.export_rejections(key)
            self._commits.add_reply(peer, page)
            return
        [stored] = row.programs
        if stored.status in TOMBSTONE_STATUSES:
            page.status = "deleted" if stored.status == ProgramStatus.DELETED else "expiring"
            page.snapshot = stored.state
        elif is_program_lost(stored):
            page.status = "stored"
        if page.status != "absent" or stored.status == ProgramStatus.IMPORTING:
            self._read(peer, request, ReadCallKeys(key), send_call_keys)
            return
        snapshot = decode_snapshot(stored.state)
        record, summaries = snapshot.record, snapshot.summaries
        page.is_continuable = key in self._exported_programs
        references: list[PromptReference] = []
        result_sizes: list[tuple[int, int]] = []
        prompt_bytes = result_bytes = 0
        for position in range(request.offset, len(summaries) + len(record.calls)):
            if prompt_bytes + result_bytes >= PAGE_BYTES or page.call_count >= PAGE_CALL_COUNT:
                page.status = "incomplete"
                break
            call: CallRecord | CallSummary
            if position < len(summaries):
                call = decode_summary(summaries[position])
                result_sizes.append((call.result_id, call.result_bytes))
                result_bytes += call.result_bytes
            else:
                call = record.calls[position - len(summaries)]
            # A finished program keeps its text only for its open calls.
            has_text = call.index > record.dropped_prompt_count and not call.is_volatile
            if has_text and (record.calls or not record.is_finished):
                references.append((key, call.index, *call.prompt_location))
                prompt_bytes += call.prompt_location[2]
            page.call_count += 1
        else:
            page.status, page.snapshot = "stored", stored.state
        self._send_page(peer, key, page, references, result_sizes)

    def _send_page(
        self,
        peer: int,
        key: str,
        page: ProgramPage,
        references: list[PromptReference],
        result_sizes: list[tuple[int, int]],
    ) -> None:
        """Fill `page` with its values. `result_sizes` has the ID and the size of each result."""
        gather_values = partial(self._commits.reads.gather_values, *split_program_key(key))
        reject_page = partial(reply_not_ready, self._commits, peer, page.request_id)

        def send_page(call_keys: list[bytes] | None, *groups: list[bytes] | None) -> None:
            values = [value for group in groups for value in ([None] if group is None else group)]
            if call_keys is None or len(values) != len(references) + len(result_sizes):
                reject_page(0.0)  # The program was purged.
                return
            page.prompts = {item[1]: value for item, value in zip(references, values, strict=False)}
            page.results = values[len(references) :]
            page.call_keys = [] if page.offset else call_keys
            self._commits.add_reply(peer, page)

        def read_each_value(_now: float) -> None:
            reads: list[tuple[Read, int]] = [(ReadCallKeys(key), 0)]
            reads += ((ReadPrompts([reference]), reference[-1]) for reference in references)
            reads += ((ReadResults([result_id]), size) for result_id, size in result_sizes)
            gather_values(reads, send_page, reject_page, accepts_loss=True)

        reads: list[tuple[Read, int]] = [
            (ReadCallKeys(key), 0),
            (ReadPrompts(references), sum(reference[-1] for reference in references)),
            (
                ReadResults([item[0] for item in result_sizes]),
                sum(size for _, size in result_sizes),
            ),
        ]
        gather_values(reads, send_page, read_each_value)
