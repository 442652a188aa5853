"""A shard's log: turns transactions into batches, and replays them at a takeover.

A live program exists only in the log, as a snapshot and the updates after it, so a call changes no
stored row. A program gets a row when it becomes dormant or is deleted.
"""

import math
from collections.abc import Iterable
from typing import Generic, TypeVar

import msgspec

from plas.scheduler.commits import Transaction, encode_record
from plas.scheduler.compaction import Compaction, CompactionStart, LogLimits
from plas.scheduler.history import iterate_newest_first
from plas.scheduler.records import PACKED_LOCATION, ProgramRecord, ProgramSnapshot
from plas.scheduler.state import Program
from plas.store.interface import Acquisition, Batch, ProgramStatus, PromptReference

# Limits on what one commit copies, so that it stays short. Evictions happen only once per tick.
MAX_COMPACTED_PROMPT_BYTES = 1 << 20
MAX_EVICTED_BYTES = 8 << 20
EVICTION_OVERHEAD_BYTES = 4096
PROMPT_OVERHEAD_BYTES = 1024

_NULL = msgspec.Raw(encode_record(None))

State = TypeVar("State")


class Entry(msgspec.Struct, Generic[State], array_like=True, gc=False):
    key: str
    state: State
    """A `ProgramRecord`, or None if the program is no longer live."""
    is_snapshot: bool
    summaries: list[bytes]
    """All of the program's summaries in a snapshot, and otherwise the new ones."""


class CommitRecord(msgspec.Struct, Generic[State], array_like=True, gc=False):
    changes: list[Entry[State]]
    snapshots: list[Entry[State]]
    """The commit's share of a compaction."""
    compaction_starts: list[CompactionStart] | None = None
    """Set in the first commit of a compaction."""


# A replay decodes only the last state of each program.
_decode_commit_record = msgspec.msgpack.Decoder(CommitRecord[msgspec.Raw]).decode
_decode_program_record = msgspec.msgpack.Decoder(ProgramRecord).decode


class Replay:
    """The live programs of a shard, rebuilt from its commit records."""

    def __init__(self, records: Iterable[bytes]) -> None:
        self.compaction_starts: list[CompactionStart] = []
        entries: dict[str, Entry[msgspec.Raw]] = {}
        for record in map(_decode_commit_record, records):
            self.compaction_starts = record.compaction_starts or self.compaction_starts
            for entry in record.changes + record.snapshots:
                if entry.state == _NULL:
                    entries.pop(entry.key, None)
                elif entry.is_snapshot or (previous := entries.get(entry.key)) is None:
                    entries[entry.key] = entry
                else:
                    previous.state = entry.state
                    previous.summaries += entry.summaries
        self.snapshots: dict[str, ProgramSnapshot] = {}
        for key, entry in entries.items():
            assert entry.is_snapshot, f"the log has no snapshot of live program {key!r}"
            self.snapshots[key] = ProgramSnapshot(
                _decode_program_record(entry.state), entry.summaries
            )


class LogWriter:
    """Times are wall seconds."""

    def __init__(
        self, shard: int, acquisition: Acquisition, replay: Replay, limits: LogLimits, now: float
    ) -> None:
        self._compaction = Compaction(
            limits,
            acquisition.log_start,
            acquisition.replay_start,
            replay.compaction_starts,
            sum(map(len, acquisition.records)),
            now,
        )
        self._shard = shard
        self._epoch = acquisition.epoch
        self._live_keys = dict.fromkeys(replay.snapshots)
        """The programs that a replay would find."""
        self._archived_prompts: list[PromptReference] = []
        self._evicted_bytes = 0
        """Both are for the next commit."""

    def needs_commit(self, now: float) -> bool:
        """Return whether the shard must commit even if its transaction is empty."""
        return self._evicted_bytes > 0 or self._compaction.needs_commit(now)

    def prepare_eviction(self, program: Program) -> bool:
        """Return whether the next commit has room for the program's row and last logged prompt."""
        remaining_bytes = MAX_EVICTED_BYTES - self._evicted_bytes
        self._evicted_bytes += self._archive_prompts(program, math.inf, remaining_bytes)
        if self._evicted_bytes >= MAX_EVICTED_BYTES:
            return False
        self._evicted_bytes += EVICTION_OVERHEAD_BYTES + program.history_bytes
        return True

    def build_batch(self, transaction: Transaction, live: dict[str, Program], now: float) -> Batch:
        batch = Batch(self._shard, self._epoch, transaction.number)
        batch.prompts = b"".join(transaction.prompts)
        batch.results = [(id_, encode_record(call)) for id_, call in transaction.results]
        batch.reads = [pending.read for pending in transaction.reads]
        compaction = self._compaction
        has_started = compaction.start_if_due(batch.number, self._live_keys, now)
        changes = encode_record(self._list_changes(batch, transaction))
        compaction.add_credit(len(changes), len(batch.prompts), now)
        snapshots = self._compact(live, MAX_COMPACTED_PROMPT_BYTES + len(batch.prompts))
        batch.archived_prompts, self._archived_prompts = self._archived_prompts, []
        self._evicted_bytes = 0
        batch.log_start, batch.replay_start = compaction.log_start, compaction.replay_start
        starts = compaction.starts if has_started else None
        batch.record = encode_record((msgspec.Raw(changes), snapshots, starts))  # A `CommitRecord`.
        return batch

    def _list_changes(
        self, batch: Batch, transaction: Transaction
    ) -> list[Entry[ProgramRecord | None]]:
        """Return the transaction's log entries, and add the rows that they need to `batch`."""
        entries: list[Entry[ProgramRecord | None]] = []
        for key, program in transaction.programs.items():
            if not program.is_live:
                self._live_keys.pop(key, None)
                _write_dormant_program(batch, program)
                entries.append(Entry(key, None, False, []))
            elif key in self._live_keys:
                summaries = transaction.summaries.get(key) or []
                entries.append(Entry(key, _build_record(program), False, summaries))
            else:
                self._live_keys[key] = None
                if key not in transaction.admitted_keys:  # Its row must not expire now.
                    batch.programs.append((key, ProgramStatus.LIVE, b""))
                entries.append(_build_snapshot_entry(program))
        return entries

    def _compact(self, live: dict[str, Program], prompt_bytes: int) -> list[msgspec.Raw]:
        """Return the encoded snapshots of the programs that this commit compacts."""
        compaction, snapshots = self._compaction, []
        while (key := compaction.get_next_key()) is not None:
            snapshot_bytes = 0
            if (program := live.get(key)) is not None:
                end_number = compaction.next_log_start
                prompt_bytes -= self._archive_prompts(program, end_number, prompt_bytes)
                if prompt_bytes <= 0:
                    break
                snapshots.append(msgspec.Raw(encode_record(_build_snapshot_entry(program))))
                snapshot_bytes = len(snapshots[-1])
            compaction.complete_key(snapshot_bytes)
        return snapshots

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
            if number >= self._compaction.log_start:
                index = program.call_count - len(locations) // PACKED_LOCATION.size
                self._archived_prompts.append((program.key, index, number, offset, length))
                archived_bytes += PROMPT_OVERHEAD_BYTES + length
        return archived_bytes


def _write_dormant_program(batch: Batch, program: Program) -> None:
    if program.is_deleted:
        batch.programs.append((program.key, ProgramStatus.DELETED, b""))
        batch.dropped_results += [call.result_id for call in iterate_newest_first(program)]
    else:
        snapshot = ProgramSnapshot(_build_record(program), list(program.history.values()))
        batch.programs.append((program.key, ProgramStatus.DORMANT, encode_record(snapshot)))
    if program.is_finished:
        batch.dropped_prompts.append(program.key)


def _build_snapshot_entry(program: Program) -> Entry[ProgramRecord | None]:
    return Entry(program.key, _build_record(program), True, list(program.history.values()))


def _build_record(program: Program) -> ProgramRecord:
    for call in program.open_calls.values():
        call.record.wait_started_at = call.wait_started_at
    return ProgramRecord(
        program.admitted_at,
        program.call_count,
        program.attained_service_us,
        program.settled_service_us,
        program.prefill_tokens,
        program.decode_tokens,
        program.delay_s,
        program.last_engine,
        program.is_finished,
        [call.record for call in program.open_calls.values()],
        [attempt.record for attempt in program.attempts.values()],
        program.rejection_count,
        program.rejected_s,
    )
