"""The programs that a shard holds in memory, and their moves between memory and the store."""

from collections import OrderedDict
from collections.abc import Iterator

import msgspec

from plas.protocol.failures import contain_errors
from plas.protocol.routing import (
    decode_forwarding_record,
    encode_forwarding_record,
    split_program_key,
)
from plas.scheduler.core.aliases import list_idle_digests
from plas.scheduler.core.call_index import CallIndex
from plas.scheduler.core.dormant_cache import DormantCache
from plas.scheduler.core.waiters import Waiters
from plas.scheduler.log.retention_clock import RetentionClock
from plas.scheduler.log.writer import LogWriter
from plas.scheduler.pools.registry import ModelPools
from plas.scheduler.state.commits import CommitQueue
from plas.scheduler.state.entities import ANY_ALIAS, PoolMember, Program, create_program
from plas.scheduler.state.erasure import erase_summaries
from plas.scheduler.state.history import decode_summary
from plas.scheduler.state.host_prompts import HostPrompts
from plas.scheduler.state.lost_data import build_lost_program, is_program_lost
from plas.scheduler.state.records import (
    NO_LOCATION,
    PACKED_LOCATION,
    UNRECORDED_MODEL_NAME,
    CallSummary,
    MemberRecord,
    ProgramRecord,
    ProgramSnapshot,
)
from plas.scheduler.state.trace_records import build_program_trace
from plas.store.interface import TOMBSTONE_STATUSES, ProgramStatus, StoredProgram

MEAN_IDLE_HISTORY_BYTES = 64 << 10
"""Idle programs' histories may take this much memory per program of the shard's capacity."""
MIN_IDLE_SHARE = 1 / 8
"""Idle programs keep this share of that capacity, which programs with open calls can exceed. An
eviction drops the aliases by which a stock client's next call finds its program."""
MAX_EVICTIONS_PER_STEP = 256

decode_snapshot = msgspec.msgpack.Decoder(ProgramSnapshot).decode


def restore_dormant_program(stored: StoredProgram, now: float) -> Program:
    key = stored.key
    if is_program_lost(stored):
        return build_lost_program(key, now)
    if stored.status in TOMBSTONE_STATUSES:
        program = create_program(key, *split_program_key(key), now)
        program.record.is_finished = program.is_deleted = True
        program.tombstone = stored.status, stored.state
        if stored.status == ProgramStatus.DELETED:
            program.forwarding_hash = decode_forwarding_record(stored.state)
        return program
    snapshot = decode_snapshot(stored.state)
    return restore_program(key, snapshot, list(map(decode_summary, snapshot.summaries)), now)


def restore_program(
    key: str, snapshot: ProgramSnapshot, summaries: list[CallSummary], now: float
) -> Program:
    """Return the program without its open calls and attempts. `summaries` are the snapshot's."""
    record = snapshot.record
    locations = {summary.index: summary.prompt_location for summary in summaries}
    locations |= {call.index: call.prompt_location for call in record.calls}
    tenant, program_id = split_program_key(key)
    if not record.members:
        add_first_member(record, "")
    return Program(
        key,
        tenant,
        program_id,
        _copy_program_fields(record, now),
        now,
        history=dict(zip((call.call_id for call in summaries), snapshot.summaries, strict=True)),
        history_bytes=sum(map(len, snapshot.summaries)),
        logged_prompts=bytearray().join(
            # Releases up to 0.5.0 dropped the open calls of a cancelled move, but counted them.
            PACKED_LOCATION.pack(*locations.get(index, NO_LOCATION))
            for index in range(record.dropped_prompt_count + 1, record.call_count + 1)
        ),
        members={
            member.model: PoolMember(tenant, program_id, *msgspec.structs.astuple(member))
            for member in record.members
        },
    )


def _copy_program_fields(record: ProgramRecord, now: float) -> ProgramRecord:
    """Return a `Program.record`. It lacks the lists, and the fields of earlier store schemas."""
    copy = msgspec.structs.replace(record, calls=[], attempts=[], abandonments=[], members=[])
    copy.admitted_at, copy.active_uptime_s = min(record.admitted_at, now), None
    copy.last_engine, copy.model_names, copy.resubmission_hashes = "", (), ()
    copy.reserved, copy.reserved_time = "", None
    return copy


def add_first_member(record: ProgramRecord, model: str) -> None:
    """Complete a record from before store schema 15, all of whose calls were for `model`."""
    record.members = [MemberRecord(model, record.attained_service_us, record.last_engine, False)]
    # A fleet that accepted any name did not record the names.
    names = (name for name in record.model_names or (UNRECORDED_MODEL_NAME,) if name)
    record.alias_models = {
        ANY_ALIAS if name == UNRECORDED_MODEL_NAME else name: model for name in names
    }


class Programs:
    def __init__(
        self,
        idle_timeout_s: float,
        log: LogWriter | None,
        retention_clock: RetentionClock,
        pools: ModelPools,
        commits: CommitQueue,
        waiters: Waiters,
        call_index: CallIndex,
        host_prompts: HostPrompts,
    ) -> None:
        self.by_key: dict[str, Program] = {}
        self.live: dict[str, Program] = {}
        self.live_batch_count = 0
        self.idle: OrderedDict[str, Program] = OrderedDict()
        """The live programs without an open call or attempt, least recently active first."""
        self._idle_batch: OrderedDict[str, Program] = OrderedDict()
        self.idle_bytes = 0
        """The size of the histories of `idle`."""
        self.dormant = DormantCache()
        self._deferred_retirements: dict[Program, None] = {}
        """Programs that have ended, and stay live for a retry or until a commit has capacity."""
        self.has_eviction_backlog = False
        """Whether `evict_idle` has stopped at `MAX_EVICTIONS_PER_STEP`."""
        self._erasures: dict[Program, bool] = {}
        """Those of the open transaction, each with its `is_deletion`."""
        self._idle_timeout_s = idle_timeout_s
        self._log = log
        self._retention_clock = retention_clock
        self._pools = pools
        self._commits = commits
        self._waiters = waiters
        self.call_index = call_index
        self._host_prompts = host_prompts

    def find(self, key: str) -> Program | None:
        """Return the program if it needs no read from the store."""
        return self.by_key.get(key) or self.dormant.get(key)

    def expects_calls(self, key: str, stored: StoredProgram | None) -> bool:
        """Return whether the program, whose row is `stored`, exists and can admit a call."""
        if (program := self.find(key)) is not None:
            return program.expects_calls()
        if stored is None or stored.status != ProgramStatus.DORMANT or is_program_lost(stored):
            return False
        record = decode_snapshot(stored.state).record
        return not (record.is_finished or (record.has_ended and record.is_inferred))

    def load(self, stored: StoredProgram, now: float) -> Program:
        """Return the program of the current row `stored`."""
        self.dormant.add(program := restore_dormant_program(stored, now))
        return program

    def mark_active(self, program: Program, now: float) -> None:
        program.last_active_at, program.record.active_uptime_s = now, self._retention_clock.uptime_s
        if program.is_live:
            self._remove_idle(program)
        else:
            program.is_live = True
            self.dormant.discard(program.key)
            self.by_key[program.key] = self.live[program.key] = program
            self.live_batch_count += program.record.is_batch
            self._pools.add_program(program, now)

    def renew(self, program: Program, now: float) -> None:
        """Make `program` live, restart its idle time, and log both."""
        self.mark_active(program, now)
        self._commits.mark_changed(program)
        self.retire_if_done(program, now)

    def renew_retention(self, program: Program, now: float) -> None:
        """Restart the retention of `program`, whose client is still active."""
        if program.key in self.idle or (
            not program.is_live and self._commits.reserve_snapshot(program)
        ):
            self.renew(program, now)

    def restore_idle_times(
        self, snapshots: dict[str, ProgramSnapshot], time_scale: float, now: float
    ) -> Iterator[None]:
        """Continue the idle times in the former owner's `snapshots`, without the outage.

        This yields after each program.
        """
        uptime_s, times_s = self._retention_clock.uptime_s, {}
        for key in self.idle:
            times_s[key] = snapshots[key].record.active_uptime_s or uptime_s
            yield
        for key in sorted(times_s, key=times_s.__getitem__, reverse=True):
            self.idle[key].record.active_uptime_s = times_s[key]
            self.idle[key].last_active_at = now - (uptime_s - times_s[key]) * time_scale
            self.idle.move_to_end(key, last=False)
            if key in self._idle_batch:
                self._idle_batch.move_to_end(key, last=False)
            yield

    def retire_if_done(self, program: Program, now: float) -> None:
        """Once `program` has no open call or attempt, mark it idle, or dormant if it has ended."""
        if program.open_calls or program.attempts:
            return
        if self._erasures:
            self._run_erasure(program)
        if program.is_live and program.key not in self.idle:
            self.idle[program.key] = program
            self.idle_bytes += program.history_bytes
            if program.record.is_batch:
                self._idle_batch[program.key] = program
        if program.expects_calls():
            return
        self._waiters.end_program(program)
        # A request that deletes a program, or finishes a dormant one, has reserved the capacity.
        is_reserved = program.is_deleted or not program.is_live
        if is_reserved or (not program.abandonments and self._prepare_eviction(program)):
            self._make_dormant(program, now)
        else:
            self._deferred_retirements[program] = None

    def retire_deferred(self, now: float) -> None:
        programs, self._deferred_retirements = self._deferred_retirements, {}
        for program in programs:
            if program.is_live:
                self.retire_if_done(program, now)

    def evict_idle(self, max_live_count: float, now: float) -> None:
        """Evict idle programs, least recently used first, after their timeout or above capacity.

        Batch programs go first while they are the majority, so that a flood of one-call programs
        does not cost pausing interactive ones their cached contexts.
        """
        skipped, evicted_count, self.has_eviction_backlog = [], 0, False
        for _ in range(len(self.idle)):
            source = self.idle
            if now - next(iter(source.values())).last_active_at < self._idle_timeout_s:
                is_full = (
                    len(self.live) > max_live_count
                    and len(self.idle) > MIN_IDLE_SHARE * max_live_count
                )
                if not (is_full or self.idle_bytes > max_live_count * MEAN_IDLE_HISTORY_BYTES):
                    break
                if 2 * len(self._idle_batch) > len(self.idle):
                    source = self._idle_batch
            program = next(iter(source.values()))
            if program.abandonments:  # Only a live program logs a claim.
                skipped.append((source, program.key))
                source.move_to_end(program.key)
            elif evicted_count < MAX_EVICTIONS_PER_STEP and self._prepare_eviction(program):
                self._make_dormant(program, now)
                evicted_count += 1
            else:
                self.has_eviction_backlog = evicted_count == MAX_EVICTIONS_PER_STEP
                break
        for source, key in reversed(skipped):
            source.move_to_end(key, last=False)

    def prepare_export(self, program: Program) -> bool:
        """Return whether the next commit can make `program` dormant with all text that it needs."""
        assert self._log is not None
        self._run_erasure(program)
        return not program.is_live or self._log.prepare_eviction(program)

    def forget_if_unused(self, program: Program) -> None:
        """A later request reloads the program, and that read follows its pending writes."""
        can_be_forgotten = self._log is not None or program.record.is_finished
        is_in_use = program.is_live or program.result_waiters or program.sent_result_count
        if can_be_forgotten and not is_in_use:
            self.by_key.pop(program.key, None)

    def _prepare_eviction(self, program: Program) -> bool:
        """Return whether the next commit has capacity to make `program` dormant, and reserve it."""
        if program.record.is_finished:
            return self._commits.reserve_snapshot(program)
        return self._log is None or self._log.prepare_eviction(program)

    def _remove_idle(self, program: Program) -> None:
        if self.idle.pop(program.key, None) is not None:
            self.idle_bytes -= program.history_bytes
            self._idle_batch.pop(program.key, None)

    def _make_dormant(self, program: Program, now: float) -> None:
        if program.is_live:
            self._pools.by_model[program.get_member().model].statistics.record_program_end(program)
            self.call_index.add_calls(program, list_idle_digests(program))
        self.unload(program, now)

    def request_erasure(self, program: Program, is_deletion: bool) -> None:
        """An erasure scans the whole history, so the calls that end in one commit share it."""
        self._erasures[program] = is_deletion or self._erasures.get(program, False)

    def run_erasures(self) -> None:
        """Call this before the transaction is taken."""
        for program in list(self._erasures):
            self._run_erasure(program)

    def _run_erasure(self, program: Program) -> None:
        if (is_deletion := self._erasures.pop(program, None)) is not None:
            self.erase_deleted_calls(program, is_deletion)

    def erase_deleted_calls(self, program: Program, is_deletion: bool = True) -> None:
        """The caller marks `program` as changed."""
        previous_bytes = program.history_bytes
        if erased := erase_summaries(program, is_deletion):
            self._commits.transaction.erased_calls.setdefault(program.key, []).extend(erased)
            self.idle_bytes += (program.history_bytes - previous_bytes) * (program.key in self.idle)
            self._host_prompts.discard_erased_text(program)

    def add_forwarding_record(self, program: Program, session_hash: str, now: float) -> None:
        """Store a tombstone for `program`, which has no call, so that its ID stays taken here."""
        program.record.is_finished = program.is_deleted = True
        program.forwarding_hash = session_hash
        program.tombstone = ProgramStatus.DELETED, encode_forwarding_record(session_hash)
        self.unload(program, now)

    def store_change(self, program: Program, now: float) -> None:
        """Write a change that is no activity of `program`, so a dormant one stays dormant."""
        if program.is_live:
            self._commits.mark_changed(program)
        else:
            self.unload(program, now)

    def unload(self, program: Program, now: float) -> None:
        """Write the program's row in the next commit, and remove the program from memory."""
        if program.is_live:
            if self._commits.trace_sink is not None and not program.open_calls:
                with contain_errors("statistics", "the trace of a program"):
                    record = build_program_trace(program, now)
                    self._commits.transaction.trace_records.append(record)
                program.record.has_root_span = True
            program.is_live = False
            del self.live[program.key]
            self.live_batch_count -= program.record.is_batch
            self._remove_idle(program)
            self._pools.remove_program(program, now)
            self._host_prompts.discard_program(program)
        self._commits.mark_changed(program)
        self.dormant.discard(program.key)
        self.call_index.store_calls(program)
        self.forget_if_unused(program)
