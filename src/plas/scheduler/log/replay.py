"""Rebuilds a shard's state from its commit records at a takeover."""

from collections.abc import Iterable, Iterator

import msgspec
from msgspec.structs import replace

from plas.protocol.usage import UsageRecord
from plas.scheduler.state.commits import encode_record
from plas.scheduler.state.history import decode_summary
from plas.scheduler.state.records import (
    CallRecord,
    CommitRecord,
    CompactionStart,
    Entry,
    PoolRecord,
    ProgramRecord,
    ProgramSnapshot,
    ShardRecord,
    TransferredKeysRecord,
)
from plas.scheduler.state.usage import UsageKey

PROGRAM_OVERHEAD_BYTES = 512
"""A snapshot takes as long to build as one with this much more history."""

_NULL = msgspec.Raw(encode_record(None))

# A program's states before its last self-contained entry are never decoded.
_decode_commit_record = msgspec.msgpack.Decoder(CommitRecord[msgspec.Raw]).decode
_decode_program_record = msgspec.msgpack.Decoder(ProgramRecord).decode


class _LoggedProgram(msgspec.Struct, gc=False):
    has_snapshot: bool
    summaries: list[bytes] = []
    entries: list[Entry[msgspec.Raw]] = []
    """The last entry that holds all open calls, and the deltas after it."""


class Replay:
    """The live programs and the usage totals that `records` hold."""

    def __init__(self, records: Iterable[bytes] = ()) -> None:
        self.compaction_starts: list[CompactionStart] = []
        self.shard: ShardRecord | None = None
        self.written_at: float | None = None
        self.uptime_s: float | None = None
        self.has_commits = False
        self.policy_states: dict[str, bytes] = {}
        """By model. The empty name stands for the first one."""
        self.exported_programs: dict[str, list[bytes]] = {}
        self.transferred_keys: TransferredKeysRecord | None = None
        self.usage: dict[UsageKey, UsageRecord] = {}
        self.snapshots: dict[str, ProgramSnapshot] = {}
        self.compacted_keys: set[str] = set()
        """The programs with a snapshot since the last of `compaction_starts`."""
        self.size_bytes = 0
        for _ in self.apply_records(list(records)):
            pass

    def apply_records(self, records: list[bytes]) -> Iterator[int]:
        """Empty `records`, which are the whole log. Yield the size in bytes of each step."""
        programs: dict[str, _LoggedProgram] = {}
        records.reverse()
        while records:
            size_bytes = len(records[-1])
            self._apply_record(_decode_commit_record(records.pop()), programs)
            self.size_bytes += size_bytes
            yield size_bytes
        for key in list(programs):
            program = programs.pop(key)
            self.snapshots[key] = _build_snapshot(key, program)
            yield PROGRAM_OVERHEAD_BYTES + sum(len(entry.state) for entry in program.entries)

    def _apply_record(
        self, record: CommitRecord[msgspec.Raw], programs: dict[str, _LoggedProgram]
    ) -> None:
        if record.compaction_starts:
            self.compaction_starts, self.compacted_keys = record.compaction_starts, set()
        self.shard = record.shard or self.shard
        self.written_at, self.uptime_s = record.written_at, record.uptime_s
        self.has_commits = True
        if record.policy_state:
            self.policy_states = {"": record.policy_state}
        self.policy_states = record.policy_states or self.policy_states
        self.exported_programs |= record.exported_programs
        if (keys := record.transferred_keys) is not None:
            if self.transferred_keys and self.transferred_keys.resize_id == keys.resize_id:
                self.transferred_keys.untracked_version = keys.untracked_version
                self.transferred_keys.call_keys += keys.call_keys
            else:
                self.transferred_keys = keys
        for usage in record.usage:
            previous = self.usage.get((usage.origin, usage.tenant))
            if previous and usage.day and not usage.history:
                usage.history = previous.history
            self.usage[usage.origin, usage.tenant] = usage
        for entry in record.changes + record.snapshots:
            _apply_entry(programs, entry)
            if entry.is_snapshot:
                self.compacted_keys.add(entry.key)

    def list_pools(self) -> tuple[PoolRecord, ...]:
        if (shard := self.shard) is None:
            return ()
        fields = shard.usage_origin, shard.had_servers, shard.context_tokens, shard.context_lost_at
        return shard.pools or (PoolRecord(shard.model, *fields),)

    def replace_usage_origins(self, first_origin: int) -> None:
        """Count further work apart from the totals so far.

        After a restore, another shard can have inherited a later version of those.
        """
        assert self.shard is not None
        pools = self.list_pools()
        origins = {pool.usage_origin: first_origin + index for index, pool in enumerate(pools)}
        self.shard = replace(
            self.shard,
            usage_origin=max(origins.values()),
            pools=tuple(replace(pool, usage_origin=origins[pool.usage_origin]) for pool in pools),
            unreported_attempts=tuple(
                replace(item, usage_origin=origins[item.usage_origin])
                for item in self.shard.unreported_attempts
            ),
        )


def _apply_entry(programs: dict[str, _LoggedProgram], entry: Entry[msgspec.Raw]) -> None:
    if entry.state == _NULL:
        programs.pop(entry.key, None)
        return
    if entry.is_snapshot or (program := programs.get(entry.key)) is None:
        program = programs[entry.key] = _LoggedProgram(entry.is_snapshot)
    program.summaries += entry.summaries
    entry.state = entry.state.copy()  # A view would keep the whole record in memory.
    if entry.call_updates is None:
        program.entries = [entry]
    else:
        program.entries.append(entry)


def _build_snapshot(key: str, program: _LoggedProgram) -> ProgramSnapshot:
    assert program.has_snapshot, f"the log has no snapshot of live program {key!r}"
    calls: dict[str, CallRecord] = {}
    for entry in program.entries:
        record = _decode_program_record(entry.state)
        if entry.call_updates is not None:
            for summary in entry.summaries:
                calls.pop(decode_summary(summary).call_id, None)
            for update in entry.call_updates:
                update.apply(calls[update.call_id])
        for call in record.calls:
            calls[call.call_id] = call
    record.calls = list(calls.values())
    return ProgramSnapshot(record, program.summaries)
