"""The life of a call: blocked, queued, bound to an engine, and final.

A call becomes final only after all of its dependencies have, even if it is cancelled, so its
sequence number exceeds theirs (P2).
"""

from plas.policy.interface import Policy
from plas.protocol.calls import Call, CallStatus, Counters, Timing
from plas.protocol.cost_model import STEP_OVERHEAD_S
from plas.protocol.engines import Abort, Finished
from plas.protocol.segments import count_tokens, find_context_overflow
from plas.protocol.settings import Limits
from plas.scheduler.attempts import Attempts
from plas.scheduler.commits import CommitQueue
from plas.scheduler.history import build_parent_context, decode_summary
from plas.scheduler.programs import Programs
from plas.scheduler.records import CallSummary
from plas.scheduler.state import Attempt, CompletedCall, OpenCall, Program
from plas.scheduler.statistics import Statistics
from plas.scheduler.waiters import Waiters, describe_open_call

# A call that makes its real server fail this often is probably the cause of the failures.
MAX_REPORTED_LOSSES = 16
RESULT_OVERHEAD_BYTES = 256


class Lifecycle:
    def __init__(
        self,
        limits: Limits,
        policy: Policy,
        commits: CommitQueue,
        programs: Programs,
        attempts: Attempts,
        waiters: Waiters,
        counters: Counters,
        statistics: Statistics,
    ) -> None:
        self.held_calls: dict[OpenCall, None] | None = None
        """Runnable calls that the policy gets once the hosts have attached after a takeover."""
        self._limits = limits
        self._policy = policy
        self._commits = commits
        self._programs = programs
        self._attempts = attempts
        self._waiters = waiters
        self._counters = counters
        self._statistics = statistics

    def open_call(self, call: OpenCall) -> None:
        """Add a call to its program and link it to its dependencies, which must be admitted."""
        program, record = call.program, call.record
        program.open_calls[record.call_id] = call
        for dependency_id in record.depends_on:
            dependency = program.open_calls.get(dependency_id)
            if dependency is not None:
                call.blocker_count += 1
                if dependency.dependents is None:
                    dependency.dependents = []
                dependency.dependents.append(call)
            elif program.last_completed is None or program.last_completed.call_id != dependency_id:
                status = decode_summary(program.history[dependency_id]).status
                _inherit_failure(call, dependency_id, status)

    def resolve_prompt(self, call: OpenCall) -> None:
        context, call.parent_tokens = build_parent_context(call.program, call.record)
        call.prompt = context + call.record.segments
        call.prompt_tokens = call.parent_tokens + count_tokens(call.record.segments)

    def start_calls(self, calls: list[OpenCall], now: float) -> None:
        """Queue calls whose dependencies are final, or end them and then their dependents."""
        for call in calls:  # The loop appends the calls that it unblocks.
            if call.record.cancel_reason is not None:
                calls += self._finalize(call, "cancelled", call.record.cancel_reason, None, now)
                continue
            if not call.prompt:
                self.resolve_prompt(call)
            if error := find_context_overflow(call.prompt_tokens, self._limits.context_tokens):
                calls += self._finalize(call, "failed", error, None, now)
            else:
                self._enqueue(call, now)

    def release_held_calls(self, now: float) -> None:
        held_calls, self.held_calls = self.held_calls or {}, None
        for call in sorted(held_calls, key=lambda call: call.program.attained_service_us):
            self._enqueue(call, now)

    def cancel_call(self, call: OpenCall, now: float) -> None:
        call.record.cancel_reason = call.record.cancel_reason or "cancelled by the client"
        self._commits.mark_changed(call.program)
        if not call.blocker_count:
            self._withdraw(call, now)
            unblocked = self._finalize(call, "cancelled", call.record.cancel_reason, None, now)
            self.start_calls(unblocked, now)
            self._enqueue_deferred(call.program, now)
            self._programs.retire_if_done(call.program, now)

    def delete_program(self, program: Program, now: float) -> None:
        program.is_finished = program.is_deleted = True
        self._waiters.end_program(program)
        for call in program.open_calls.values():
            self._withdraw(call, now)
        self._counters.calls_cancelled += len(program.open_calls)
        program.open_calls.clear()
        for attempt in list(program.attempts.values()):
            self._close_attempt(attempt, attempt.record.ceiling_us, None, now)
        self._programs.retire_if_done(program, now)

    def end_attempt(
        self, attempt: Attempt, charge_us: int, report: Finished | None, now: float
    ) -> None:
        """Settle the attempt, then finalize its call or retry it from its checkpoint."""
        call, program = attempt.call, attempt.program
        self._close_attempt(attempt, charge_us, report, now)
        if call is not None:
            if report is not None and report.outcome == "completed":
                if unblocked := self._finalize(call, "completed", None, report, now):
                    self.start_calls(unblocked, now)
            elif report is not None and (
                report.outcome == "failed"
                or (report.outcome == "lost" and call.record.attempt_count >= MAX_REPORTED_LOSSES)
            ):
                unblocked = self._finalize(call, "failed", report.finish_reason, None, now)
                self.start_calls(unblocked, now)
            else:
                self._enqueue(call, now)
        if program.deferred_calls:
            self._enqueue_deferred(program, now)
        self._programs.retire_if_done(program, now)

    def _close_attempt(
        self, attempt: Attempt, charge_us: int, report: Finished | None, now: float
    ) -> None:
        self._attempts.settle(attempt, charge_us)
        attempt.program.scheduled_count -= 1
        if attempt.scheduled_call is not None:
            self._policy.release_call(attempt.scheduled_call, attempt.engine, report, now)

    def _enqueue(self, call: OpenCall, now: float) -> None:
        program = call.program
        if self.held_calls is not None:
            self.held_calls[call] = None
        elif program.scheduled_count >= self._limits.concurrent_calls_per_program:
            if program.deferred_calls is None:
                program.deferred_calls = []
            program.deferred_calls.append(call)
        else:
            program.scheduled_count += 1
            call.queued_at = now
            self._policy.enqueue_call(call, now)

    def _enqueue_deferred(self, program: Program, now: float) -> None:
        limit = self._limits.concurrent_calls_per_program
        while program.deferred_calls and program.scheduled_count < limit:
            call = program.deferred_calls.pop(0)
            call.shard_queue_s += now - call.wait_started_at
            # The wait clock starts now: a wait behind the program's own calls earns no promotion.
            call.wait_started_at = now
            self._enqueue(call, now)

    def _withdraw(self, call: OpenCall, now: float) -> None:
        """Take the call out of whichever queue or engine holds it."""
        program, attempt = call.program, call.attempt
        if attempt is not None:
            attempt.call = call.attempt = None
            abort = Abort(attempt.record.engine, attempt.record.attempt_id)
            self._attempts.command_attempt(attempt, abort)
        elif call.queued_at is not None:
            program.scheduled_count -= 1
            self._policy.release_call(call, None, None, now)
            call.record_dequeue(now)
        elif self.held_calls is not None and call in self.held_calls:
            del self.held_calls[call]
        elif program.deferred_calls and call in program.deferred_calls:
            program.deferred_calls.remove(call)

    def _finalize(
        self,
        call: OpenCall,
        status: CallStatus,
        error: str | None,
        report: Finished | None,
        now: float,
    ) -> list[OpenCall]:
        """Store the call's one result, and return the dependents that it unblocks."""
        program, record = call.program, call.record
        result = _build_result(call, status, error, report)
        result.timing.elapsed_s = now - record.admitted_at
        output_segment = report.output_segment if report is not None else b""
        summary = CallSummary(
            record.call_id,
            record.index,
            status,
            record.body_hash,
            record.prompt_key,
            record.parent,
            record.includes_parent_output,
            record.segments,
            output_segment,
            RESULT_OVERHEAD_BYTES + len(result.text) + len(result.tool_calls),
            record.prompt_location,
        )
        del program.open_calls[record.call_id]
        self._commits.add_result(program, summary, result)
        if report is not None:
            program.last_completed = CompletedCall(
                record.call_id, record.prompt_key, call.prompt, call.prompt_tokens, output_segment
            )
            alone_s = report.service_us / 1e6 + STEP_OVERHEAD_S * report.decode_tokens
            # Parallel calls overlap, so only the time since the program's last event is new delay.
            elapsed_s = now - max(call.runnable_at, program.last_active_at)
            if elapsed_s > alone_s:
                program.delay_s += elapsed_s - alone_s
            self._statistics.record_completion(call, result, report, now)
        self._programs.mark_active(program, now)
        self._count_result(result)
        self._waiters.send_result(call, result)
        unblocked = []
        for dependent in call.dependents or ():
            _inherit_failure(dependent, record.call_id, status)
            dependent.blocker_count -= 1
            if not dependent.blocker_count:
                dependent.runnable_at = dependent.wait_started_at = now
                unblocked.append(dependent)
        return unblocked

    def _count_result(self, result: Call) -> None:
        counters = self._counters
        if result.status == "completed":
            counters.calls_completed += 1
            counters.calls_promoted += result.timing.was_promoted
            counters.prompt_tokens += result.prompt_tokens
            counters.cached_tokens += result.cached_tokens
        elif result.status == "cancelled":
            counters.calls_cancelled += 1
        else:
            counters.calls_failed += 1


def _inherit_failure(call: OpenCall, dependency_id: str, status: CallStatus) -> None:
    if status != "completed" and call.record.cancel_reason is None:
        call.record.cancel_reason = f"dependency {dependency_id!r} has status {status}"


def _build_result(
    call: OpenCall, status: CallStatus, error: str | None, report: Finished | None
) -> Call:
    program, record = call.program, call.record
    sequence = len(program.history) + 1
    admitted_s = max(0.0, record.admitted_at - program.admitted_at)
    dependency_wait_s = max(0.0, call.runnable_at - record.admitted_at)
    if report is None:
        result = describe_open_call(call)
        result.status, result.sequence = status, sequence
        result.text, result.error = record.text, error
        result.timing = Timing(admitted_s, dependency_wait_s, call.shard_queue_s)
        return result
    timing = Timing(
        admitted_s,
        dependency_wait_s,
        call.shard_queue_s,
        report.engine_s,
        report.queue_s,
        report.max_wait_s,
        report.was_promoted,
        call.engine_name,
    )
    return Call(
        record.call_id,
        status,
        sequence,
        report.prompt_tokens or call.prompt_tokens,
        report.cached_tokens,
        record.output_tokens,
        record.prefill_tokens,
        record.attempt_count,
        timing,
        report.text,
        report.tool_calls,
        report.finish_reason,
        error,
        report.stop_sequence,
    )
