"""Turns a shard's transactions into the batches of its log.

A live program exists only in the log, as a snapshot and the updates after it, so a call changes no
stored row. A program gets a row when it becomes dormant or is deleted.
"""

import math
from collections.abc import Callable
from itertools import chain

import msgspec
from msgspec.structs import replace

from plas.protocol.routing import SESSION_SEPARATOR
from plas.protocol.usage import UsageRecord
from plas.scheduler.log.compaction import Compaction, CompactionKey, LogLimits
from plas.scheduler.log.exported_programs import ExportedPrograms
from plas.scheduler.log.replay import Replay
from plas.scheduler.log.retention_clock import RetentionClock
from plas.scheduler.log.transferred_keys import TransferredKeys
from plas.scheduler.state.commits import RESULT_INDEX_BITS, Transaction, encode_record
from plas.scheduler.state.entities import OpenCall, Program
from plas.scheduler.state.history import iterate_newest_first
from plas.scheduler.state.lost_data import LOST_RESULT_ID
from plas.scheduler.state.records import (
    PACKED_LOCATION,
    CallRecord,
    CallUpdate,
    Entry,
    MemberRecord,
    ProgramRecord,
    ProgramSnapshot,
    ShardRecord,
)
from plas.store.interface import Acquisition, Batch, ProgramStatus, PromptReference

# Limits on what one commit copies, so that it stays short. Evictions happen only once per tick.
MAX_COMPACTED_PROMPT_BYTES = 1 << 20
MAX_EVICTED_BYTES = 8 << 20
EVICTION_OVERHEAD_BYTES = 4096
PROMPT_OVERHEAD_BYTES = 1024
USAGE_RECORD_BYTES = 64
MAX_RELOGGED_BYTES = 4 << 20
"""A new owner's first entries repeat open calls with this much of parameters and text in all."""
CHECKPOINT_DELAY_S = 1.0
"""Wall seconds before a first attempt's output is logged. Most of it would be repeated by the
result at once, and it is needed only if the owner and the engine's host fail together."""
MIN_LOGGED_PHASES_S = 0.5
"""Model seconds. Shorter past phases of a call would add 6% to the log and tell little."""
SAVE_INTERVAL_S = 5.0
"""Wall seconds between two saves of the policy's state. A shard with a live program commits at
least this often, so that its next owner can compare their clocks."""
MAX_UNLOGGED_UPTIME_S = 60.0
"""A takeover of an idle shard sets its retention clock back by at most this much."""


class LogWriter:
    """Times are wall seconds."""

    def __init__(
        self,
        shard: int,
        acquisition: Acquisition,
        replay: Replay,
        retention_clock: RetentionClock,
        limits: LogLimits,
        time_scale: float,
        now: float,
        save_policy_states: Callable[[], dict[str, bytes]],
    ) -> None:
        self._compaction = Compaction(
            limits,
            acquisition.log_start,
            acquisition.replay_start,
            replay.compaction_starts,
            replay.size_bytes,
            now,
        )
        self._compaction.purge_number = replay.shard.purge_number if replay.shard else 0
        starts = replay.compaction_starts
        if starts and starts[-1].commit_number > acquisition.replay_start:
            logged_keys = [key for key in replay.snapshots if key in replay.compacted_keys]
            other_keys = (key for key in replay.snapshots if key not in replay.compacted_keys)
            self._compaction.start_purge_if_due(now)
            self._compaction.resume([*other_keys, *replay.usage], logged_keys, now)
        self.exported_programs = ExportedPrograms(replay.exported_programs)
        self._retention_clock = retention_clock
        self._logged_uptime_s = retention_clock.uptime_s
        self.transferred_keys: TransferredKeys | None = None
        self._shard = shard
        self._time_scale = time_scale
        self._epoch = acquisition.epoch
        self._live_keys = dict.fromkeys(replay.snapshots)
        """The programs that a replay would find."""
        self._usage = replay.usage
        self._shard_record = replay.shard
        self._relogged_bytes = 0
        self._next_save_at = now + SAVE_INTERVAL_S
        self._save_policy_states = save_policy_states
        self._archived_prompts: list[PromptReference] = []
        self._dropped_prompts: list[str | tuple[str, int]] = []
        self._evicted_bytes = 0
        """These three are for the next commit."""

    def needs_commit(self, now: float) -> bool:
        """Return whether the shard must commit even if its transaction is empty."""
        self._compaction.start_purge_if_due(now)
        is_save_due = now >= self._next_save_at and bool(self._live_keys)
        is_save_due |= (
            self._retention_clock.uptime_s >= self._logged_uptime_s + MAX_UNLOGGED_UPTIME_S
        )
        return is_save_due or self._evicted_bytes > 0 or self._compaction.needs_commit(now)

    def require_log_start(self, commit_number: int) -> None:
        """Compact the log at once, so that it needs no commit before `commit_number`."""
        self._compaction.required_log_start = max(self.get_required_log_start(), commit_number)

    def get_required_log_start(self) -> int:
        return self._compaction.required_log_start

    def get_purge_number(self) -> int:
        return self._compaction.purge_number

    def mark_replayed_calls(self, program: Program) -> None:
        """Beyond `MAX_RELOGGED_BYTES`, let the next entry of `program` hold only call updates.

        A takeover can change all programs in one commit. An update has no `admitted_at`, so a shift
        of that time, which a result's `timing` shows, is logged with the program's next snapshot.
        """
        for call in program.open_calls.values():
            self._relogged_bytes += call.parameter_bytes + len(call.record.text)
            if self._relogged_bytes > MAX_RELOGGED_BYTES:
                _mark_logged(call).wait_started_at = -math.inf  # This forces the update.

    def prepare_eviction(self, program: Program) -> bool:
        """Archive or drop the program's prompts. Return whether its row fits the next commit."""
        needs_prompts = program.record.retains_prompts or program.open_calls
        if needs_prompts:
            remaining_bytes = MAX_EVICTED_BYTES - self._evicted_bytes
            self._evicted_bytes += self._archive_prompts(program, math.inf, remaining_bytes)
        if self._evicted_bytes >= MAX_EVICTED_BYTES:
            return False
        if not needs_prompts:
            self._drop_prompts(program)
        self._evicted_bytes += EVICTION_OVERHEAD_BYTES + program.history_bytes
        return True

    def build_batch(
        self,
        transaction: Transaction,
        live: dict[str, Program],
        shard_record: ShardRecord,
        now: float,
    ) -> Batch:
        batch = Batch(self._shard, self._epoch, transaction.number)
        batch.uptime_s = self._logged_uptime_s = self._retention_clock.uptime_s
        batch.prompts = b"".join(transaction.prompts)
        batch.results = [(id_, encode_record(call)) for id_, call in transaction.results]
        batch.reads = [pending.read for pending in transaction.reads]
        batch.call_keys = [(key, b"".join(keys)) for key, keys in transaction.call_keys.items()]
        batch.archived_prompts = self._archived_prompts
        batch.dropped_prompts = self._dropped_prompts
        compaction = self._compaction
        keys = chain[CompactionKey](self._live_keys, self._usage)
        compaction.start_purge_if_due(now)
        has_started = compaction.start_if_due(batch.number, keys, now)
        moved_prompts = _list_moved_prompts(transaction)
        changes = encode_record(self._list_changes(batch, transaction))
        shard_record.purge_number = compaction.purge_number = max(
            compaction.purge_number, _compute_purge_number(batch, transaction)
        )
        compaction.add_credit(len(changes), len(batch.prompts), now)
        usage = [
            record if key in transaction.usage_history_keys else replace(record, history=b"")
            for key, record in transaction.usage.items()
        ]
        snapshots = self._compact(live, usage, MAX_COMPACTED_PROMPT_BYTES + len(batch.prompts))
        self._archived_prompts, self._dropped_prompts, self._evicted_bytes = [], [], 0
        batch.log_start, batch.replay_start = compaction.log_start, compaction.replay_start
        policy_states = {}
        if has_started or now >= self._next_save_at:
            self._next_save_at, policy_states = now + SAVE_INTERVAL_S, self._save_policy_states()
        commit_record = (  # The fields of a `CommitRecord`, the first two already encoded.
            msgspec.Raw(changes),
            snapshots,
            compaction.starts if has_started else None,
            usage,
            shard_record if has_started or shard_record != self._shard_record else None,
            moved_prompts,
            transaction.started_at,
            b"",
            self.exported_programs.take_changes(has_started),
            batch.uptime_s,
            policy_states,
            self.transferred_keys and self.transferred_keys.take_changes(has_started),
        )
        self._shard_record = shard_record
        batch.record = encode_record(commit_record)
        return batch

    def _list_changes(
        self, batch: Batch, transaction: Transaction
    ) -> list[Entry[ProgramRecord | None]]:
        """Return the transaction's log entries, and add the rows that they need to `batch`."""
        entries: list[Entry[ProgramRecord | None]] = []
        checkpoint_before = transaction.started_at - CHECKPOINT_DELAY_S * self._time_scale
        for key, program in transaction.programs.items():
            if not program.is_live:
                self._live_keys.pop(key, None)
                _write_dormant_program(batch, program)
                if program.record.active_uptime_s is not None and program.expects_calls():
                    batch.idle_durations_s[key] = batch.uptime_s - program.record.active_uptime_s
                # The summaries locate this commit's prompts, which a backup must keep.
                summaries = (
                    [] if program.record.is_finished else transaction.summaries.get(key) or []
                )
                entries.append(Entry(key, None, False, summaries))
            elif key in self._live_keys and key not in transaction.erased_calls:
                summaries = transaction.summaries.get(key) or []
                entries.append(_build_change_entry(program, summaries, checkpoint_before))
            else:
                self._live_keys[key] = None
                # An earlier row must not expire now. A recovery finds stored IDs by their rows.
                if key not in transaction.admitted_keys or SESSION_SEPARATOR in key:
                    batch.programs.append((key, ProgramStatus.LIVE, b""))
                entries.append(_build_snapshot_entry(program))
        for key, erased in transaction.erased_calls.items():
            batch.dropped_prompts += [(key, summary.index) for summary in erased]
            batch.dropped_results += [summary.result_id for summary in erased]
        if (rows := transaction.moved_rows) is not None:
            batch.programs += [
                (key, *row) for key, row in rows.programs.items() if key not in transaction.programs
            ]
            batch.archived_prompts += rows.archived_prompts
            batch.dropped_prompts += rows.dropped_keys
            batch.dropped_programs += (*rows.dropped_keys, *rows.dropped_tombstones)
            batch.dropped_call_keys = rows.dropped_call_keys
            batch.dropped_results += rows.dropped_results
        return entries

    def _compact(
        self, live: dict[str, Program], usage: list[UsageRecord], prompt_bytes: int
    ) -> list[msgspec.Raw]:
        """Return the encoded snapshots that this commit compacts, and append totals to `usage`."""
        compaction, snapshots = self._compaction, []
        while (key := compaction.get_next_key()) is not None:
            snapshot_bytes = 0
            if isinstance(key, tuple):
                usage.append(self._usage[key])
                snapshot_bytes = USAGE_RECORD_BYTES + len(usage[-1].history)
            elif (program := live.get(key)) is not None:
                dropped_count = program.record.dropped_prompt_count
                prompt_bytes -= self._move_prompts_out_of_log(program, prompt_bytes)
                if prompt_bytes <= 0:
                    break
                has_changed = program.record.dropped_prompt_count != dropped_count
                if has_changed or not compaction.is_next_key_logged():
                    snapshots.append(msgspec.Raw(encode_record(_build_snapshot_entry(program))))
                    snapshot_bytes = len(snapshots[-1])
            compaction.complete_key(snapshot_bytes)
        return snapshots

    def _move_prompts_out_of_log(self, program: Program, max_bytes: int) -> int:
        """Archive or drop the prompts before the next `log_start`. Return the archived size."""
        end_number, locations = self._compaction.next_log_start, program.logged_prompts
        if not locations or PACKED_LOCATION.unpack_from(locations)[0] >= end_number:
            return 0
        if program.record.retains_prompts or program.open_calls:
            return self._archive_prompts(program, end_number, max_bytes)
        self._drop_prompts(program)
        return 0

    def _drop_prompts(self, program: Program) -> None:
        """Drop all text of a program without open calls. Its client resends the whole prompt."""
        program.logged_prompts.clear()
        program.record.dropped_prompt_count = program.record.call_count
        program.last_completed = None
        self._dropped_prompts.append(program.key)

    def _archive_prompts(self, program: Program, end_number: float, max_bytes: int) -> int:
        """Archive the program's logged prompts before commit `end_number`, and return their size.

        If that size reaches `max_bytes`, some may remain.
        """
        locations, archived_bytes = program.logged_prompts, 0
        while locations and archived_bytes < max_bytes:
            number, offset, length = PACKED_LOCATION.unpack_from(locations)
            if number >= end_number:
                break
            del locations[: PACKED_LOCATION.size]
            if length and number >= self._compaction.log_start:
                index = program.record.call_count - len(locations) // PACKED_LOCATION.size
                self._archived_prompts.append((program.key, index, number, offset, length))
                archived_bytes += PROMPT_OVERHEAD_BYTES + length
        return archived_bytes


def _list_moved_prompts(transaction: Transaction) -> list[PromptReference]:
    """Return the commit's prompts that no entry locates: those of imported and exported calls."""
    references = list(transaction.moved_rows.archived_prompts if transaction.moved_rows else ())
    for key, program in transaction.programs.items():
        if not program.is_live:
            references += (
                (key, call.record.index, *call.record.prompt_location)
                for call in program.open_calls.values()
                if call.record.prompt_location[0] == transaction.number
            )
    return references


def _compute_purge_number(batch: Batch, transaction: Transaction) -> int:
    """Return the commit after the last text of the calls that `batch` deletes, or 0.

    A final call logs no text after its result. A moved program can be deleted in its next shard.
    """
    if not (batch.programs or batch.dropped_programs or transaction.erased_calls):
        return 0
    if (transaction.moved_rows and transaction.moved_rows.dropped_keys) or any(
        program.is_deleted and program.record.call_count > len(program.history)
        for program in transaction.programs.values()
    ):
        return batch.number + 1
    if not batch.dropped_results:
        return 0
    if LOST_RESULT_ID in batch.dropped_results:  # No result dates that call's prompt.
        return batch.number + 1
    return min(max(batch.dropped_results) >> RESULT_INDEX_BITS, batch.number) + 1


def _write_dormant_program(batch: Batch, program: Program) -> None:
    if program.tombstone is not None:
        batch.programs.append((program.key, *program.tombstone))
        batch.dropped_results += [call.result_id for call in iterate_newest_first(program)]
    else:
        snapshot = ProgramSnapshot(_build_full_record(program), list(program.history.values()))
        batch.programs.append((program.key, ProgramStatus.DORMANT, encode_record(snapshot)))
    if program.record.is_finished and not program.open_calls:
        batch.dropped_prompts.append(program.key)
    program.open_calls.clear()  # Those of an exported program form reference cycles.


def _build_snapshot_entry(program: Program) -> Entry[ProgramRecord | None]:
    return Entry(program.key, _build_full_record(program), True, list(program.history.values()))


def _build_change_entry(
    program: Program, summaries: list[bytes], checkpoint_before: float
) -> Entry[ProgramRecord | None]:
    """Return an entry that holds each new call, and only what has changed of the other ones.

    It omits the first attempt's output of calls admitted after the model time `checkpoint_before`.
    """
    if not program.open_calls:
        return Entry(program.key, _build_record(program, []), False, summaries)
    new_calls, updates = [], []
    for call in program.open_calls.values():
        record, previous = call.record, call.logged_state
        state = _mark_logged(call)
        if previous is None:
            new_calls.append(record)
            continue
        if record.admitted_at > checkpoint_before and call.attempt and record.attempt_count == 1:
            state.text_length, state.output_tokens = previous.text_length, previous.output_tokens
        if state != previous:
            new_text = record.text[previous.text_length : state.text_length]
            updates.append(msgspec.structs.replace(state, new_text=new_text))
    call_updates = None if len(new_calls) == len(program.open_calls) else updates
    return Entry(program.key, _build_record(program, new_calls), False, summaries, call_updates)


def _mark_logged(call: OpenCall) -> CallUpdate:
    record = call.record
    record.wait_started_at = call.wait_started_at
    if call.phase_times.total_s >= MIN_LOGGED_PHASES_S:
        record.phase_times = call.phase_times
    call.logged_state = state = CallUpdate(
        record.call_id,
        record.cancel_reason,
        record.attempt_count,
        record.prefill_tokens,
        record.output_tokens,
        record.wait_started_at,
        len(record.text),
        phase_times=record.phase_times,
    )
    return state


def _build_full_record(program: Program) -> ProgramRecord:
    records = []
    for call in program.open_calls.values():
        _mark_logged(call)
        records.append(call.record)
    return _build_record(program, records)


def _build_record(program: Program, calls: list[CallRecord]) -> ProgramRecord:
    """This runs three times per call, and a comprehension would add a frame to each."""
    attempts, members = [], []
    for attempt in program.attempts.values():
        attempts.append(attempt.record)
    for model, item in program.members.items():
        members.append(
            MemberRecord(model, item.service_us, item.last_engine, item.awaits_tool_results)
        )
    abandonments = list(program.abandonments.values()) if program.abandonments else []
    return replace(
        program.record, calls=calls, attempts=attempts, abandonments=abandonments, members=members
    )
