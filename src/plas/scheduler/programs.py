"""The programs that a shard holds in memory, and their moves between memory and the store."""

from collections import OrderedDict
from collections.abc import Callable

import msgspec

from plas.policy.interface import Policy
from plas.protocol.routing import split_program_key
from plas.scheduler.commits import CommitQueue
from plas.scheduler.history import decode_summary
from plas.scheduler.records import PACKED_LOCATION, ProgramSnapshot
from plas.scheduler.state import Program
from plas.scheduler.statistics import Statistics
from plas.scheduler.waiters import Waiters
from plas.store.interface import ProgramStatus, StoredProgram

decode_snapshot = msgspec.msgpack.Decoder(ProgramSnapshot).decode


def restore_dormant_program(stored: StoredProgram, now: float) -> Program:
    key = stored.key
    if stored.status == ProgramStatus.DELETED:
        return Program(key, *split_program_key(key), now, now, is_finished=True, is_deleted=True)
    return restore_program(key, decode_snapshot(stored.state), now)


def restore_program(key: str, snapshot: ProgramSnapshot, now: float) -> Program:
    """Return the program without its open calls and attempts."""
    record, summaries = snapshot.record, list(map(decode_summary, snapshot.summaries))
    locations = [(summary.index, summary.prompt_location) for summary in summaries]
    locations += [(call.index, call.prompt_location) for call in record.calls]
    assert len(locations) == record.call_count, f"the snapshot of program {key!r} lacks a call"
    return Program(
        key,
        *split_program_key(key),
        min(record.admitted_at, now),
        now,
        record.call_count,
        record.attained_service_us,
        record.settled_service_us,
        record.prefill_tokens,
        record.decode_tokens,
        record.delay_s,
        record.last_engine,
        record.is_finished,
        history=dict(zip((call.call_id for call in summaries), snapshot.summaries, strict=True)),
        history_bytes=sum(map(len, snapshot.summaries)),
        logged_prompts=bytearray().join(
            PACKED_LOCATION.pack(*location) for _, location in sorted(locations)
        ),
        rejection_count=record.rejection_count,
        rejected_s=record.rejected_s,
    )


class Programs:
    def __init__(
        self,
        idle_timeout_s: float,
        has_store: bool,
        policy: Policy,
        commits: CommitQueue,
        waiters: Waiters,
        statistics: Statistics,
    ) -> None:
        self.by_key: dict[str, Program] = {}
        self.live: OrderedDict[str, Program] = OrderedDict()
        """The least recently active program is first."""
        self._deferred_retirements: list[Program] = []
        """Finished programs that stay live until a commit has room for their histories."""
        self._idle_timeout_s = idle_timeout_s
        self._has_store = has_store
        self._policy = policy
        self._commits = commits
        self._waiters = waiters
        self._statistics = statistics

    def mark_active(self, program: Program, now: float) -> None:
        program.last_active_at = now
        if program.is_live:
            self.live.move_to_end(program.key)
        else:
            program.is_live = True
            self.by_key[program.key] = self.live[program.key] = program
            self._policy.add_program(program, now)

    def retire_if_done(self, program: Program, now: float) -> None:
        """Drop a finished or deleted program once it has no open call or attempt."""
        if program.is_finished and not (program.open_calls or program.attempts):
            self._waiters.end_program(program)
            # A request that deletes a program, or finishes a dormant one, has reserved the room.
            if program.is_deleted or not program.is_live or self._commits.reserve_snapshot(program):
                self._make_dormant(program, now)
            else:
                self._deferred_retirements.append(program)

    def retire_deferred(self, now: float) -> None:
        programs, self._deferred_retirements = self._deferred_retirements, []
        for program in programs:
            if program.is_live:
                self.retire_if_done(program, now)

    def evict_idle(self, now: float, prepare_eviction: Callable[[Program], bool] | None) -> None:
        """Stop at the first program for which `prepare_eviction` returns false."""
        while self.live:
            program = next(iter(self.live.values()))
            if now - program.last_active_at < self._idle_timeout_s:
                return
            if program.open_calls or program.attempts:
                self.mark_active(program, now)
            elif prepare_eviction is None or prepare_eviction(program):
                self._make_dormant(program, now)
            else:
                return

    def forget_if_unused(self, program: Program) -> None:
        """A later request reloads the program, and that read follows its pending writes."""
        can_be_forgotten = self._has_store or program.is_finished
        if can_be_forgotten and not (program.is_live or program.result_waiters):
            self.by_key.pop(program.key, None)

    def _make_dormant(self, program: Program, now: float) -> None:
        if program.is_live:
            program.is_live = False
            del self.live[program.key]
            self._policy.remove_program(program, now)
            self._statistics.record_program_end(program)
        self._commits.mark_changed(program)
        self.forget_if_unused(program)
