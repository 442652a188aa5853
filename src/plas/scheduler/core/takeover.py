"""Rebuilds a live program from its snapshot, after a change of owner or a move in a resize."""

from plas.scheduler.core.aliases import Aliases
from plas.scheduler.core.call_index import CallIndex
from plas.scheduler.core.lifecycle import Lifecycle
from plas.scheduler.core.programs import Programs, restore_program
from plas.scheduler.core.submission import find_call
from plas.scheduler.log.clocks import compute_clock_shift_s, shift_times
from plas.scheduler.pools.registry import ModelPools
from plas.scheduler.state.abandoned import AbandonedCalls
from plas.scheduler.state.commits import CommitQueue
from plas.scheduler.state.entities import Attempt, CallPhase, OpenCall, Program
from plas.scheduler.state.history import decode_summary
from plas.scheduler.state.hosts import HostLinks
from plas.scheduler.state.records import ProgramSnapshot


class ProgramTakeover:
    def __init__(
        self,
        *,
        min_call_version: int,
        commits: CommitQueue,
        pools: ModelPools,
        programs: Programs,
        lifecycle: Lifecycle,
        hosts: HostLinks,
        call_index: CallIndex,
        aliases: Aliases,
        abandoned: AbandonedCalls,
        time_scale: float,
    ) -> None:
        self._min_call_version = min_call_version
        self._commits = commits
        self._pools = pools
        self._programs = programs
        self._lifecycle = lifecycle
        self._hosts = hosts
        self._call_index = call_index
        self._aliases = aliases
        self._abandoned = abandoned
        self._time_scale = time_scale

    def take_over_program(
        self, key: str, snapshot: ProgramSnapshot, written_at: float | None, now: float
    ) -> Program:
        """`written_at` is the last known time of the clock that the snapshot's times are on."""
        shift_s = compute_clock_shift_s(written_at, now, self._time_scale)
        shift_times(snapshot.record, shift_s)
        summaries, record = list(map(decode_summary, snapshot.summaries)), snapshot.record
        program = restore_program(key, snapshot, summaries, now)
        if digests := [summary.digest for summary in summaries if summary.digest]:
            self._call_index.add_calls(program, digests)
        self._programs.mark_active(program, now)
        if shift_s:
            program.record.has_partial_history |= shift_s > 0
            self._commits.mark_changed(program)  # The next commit changes the log's clock.
        for call_record in record.calls:
            call_record.recovery_version = max(call_record.recovery_version, self._min_call_version)
            call = OpenCall(program, program.get_member(call_record.model), call_record)
            call.runnable_at = min(call_record.admitted_at, now)
            call.wait_started_at = min(call_record.wait_started_at, now)
            call.phase_times = call_record.phase_times or call.phase_times
            self._lifecycle.open_call(call)
            if not call.blocker_count:
                call.phase = CallPhase.HELD  # Its wait in the shard continues.
        self._abandoned.restore_program(program, record.abandonments)
        # The wait since then counts towards the program's delay.
        wait_starts = (call.wait_started_at for call in program.open_calls.values())
        program.last_active_at = max(wait_starts, default=now)
        self._aliases.restore_program(program, summaries)
        for attempt_record in record.attempts:
            known = find_call(program, attempt_record.call_id)
            assert known is not None
            member = program.get_member(
                (known.record if isinstance(known, OpenCall) else known).model
            )
            attempt = Attempt(None, program, member, attempt_record, started_at=now)
            attempt.call = program.open_calls.get(attempt_record.call_id)
            if attempt.call is not None:
                attempt.call.attempt, attempt.call.phase = attempt, CallPhase.BOUND
                self._pools.by_model[member.model].runnable_calls.resolve_prompt(attempt.call)
            link = self._hosts.get_or_create(attempt_record.host, attempt_record.incarnation)
            link.attempts[attempt_record.attempt_id] = attempt
            program.attempts[attempt_record.attempt_id] = attempt
            member.scheduled_count += 1
        self._lifecycle.close_quarantined_attempts(program, now)
        unbound = [
            c for c in program.open_calls.values() if not c.blocker_count and c.attempt is None
        ]
        self._lifecycle.start_calls(unbound, now)
        self._programs.retire_if_done(program, now)
        return program
