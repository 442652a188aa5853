"""The life of a call: blocked, queued, bound to an engine, and final.

A call becomes final only after all of its dependencies have, even if it is cancelled, so its
sequence number exceeds theirs (P2).
"""

from collections.abc import Callable

from plas.policy.interface import Policy
from plas.protocol.calls import AnyReply, Call, CallStatus, Counters
from plas.protocol.cost_model import DEFAULT_COST_MODEL
from plas.protocol.engines import CONTEXT_OVERFLOW_PREFIX, Finished
from plas.protocol.priority import WAIT_TIMEOUT_CAUSE
from plas.protocol.settings import Limits
from plas.scheduler.core.abandoned import AbandonedCalls
from plas.scheduler.core.aliases import Aliases
from plas.scheduler.core.attempts import Attempts
from plas.scheduler.core.call_views import describe_completed_call, describe_open_call
from plas.scheduler.core.capacity import Capacity
from plas.scheduler.core.commits import CommitQueue
from plas.scheduler.core.history import (
    decode_summary,
    get_text_bytes,
    measure_result,
)
from plas.scheduler.core.hosts import HostLinks
from plas.scheduler.core.programs import Programs
from plas.scheduler.core.retries import (
    MAX_LOSS_COUNT,
    is_recovery,
    record_failure,
)
from plas.scheduler.core.runnable_calls import RunnableCalls
from plas.scheduler.core.state import (
    Attempt,
    CallPhase,
    CompletedCall,
    EngineHandle,
    OpenCall,
    Program,
)
from plas.scheduler.core.statistics import Statistics
from plas.scheduler.core.submission import find_prompt_overflow
from plas.scheduler.core.tenant_limits import TenantLimits
from plas.scheduler.core.tombstones import build_tombstone
from plas.scheduler.core.usage import UsageTotals
from plas.scheduler.core.waiters import Waiters
from plas.scheduler.log.purge import LogPurge
from plas.scheduler.log.records import CallSummary

MAX_AVOIDED_ENGINES = 4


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
        hosts: HostLinks,
        usage: UsageTotals,
        tenant_limits: TenantLimits,
        aliases: Aliases,
        abandoned: AbandonedCalls,
        capacity: Capacity,
        log_purge: LogPurge,
        promotion_threshold_s: float,
    ) -> None:
        self.runnable_calls = RunnableCalls(
            limits, policy, attempts, hosts, capacity, promotion_threshold_s
        )
        self._recovered_at = 0.0
        self._capacity = capacity
        self._log_purge = log_purge
        self._limits = limits
        self._policy = policy
        self._commits = commits
        self._programs = programs
        self._attempts = attempts
        self._waiters = waiters
        self._counters = counters
        self._statistics = statistics
        self._hosts = hosts
        self._usage = usage
        self._tenant_limits = tenant_limits
        self._aliases = aliases
        self._abandoned = abandoned

    def open_call(self, call: OpenCall) -> None:
        """Add a call to its program and link it to its dependencies, which must be admitted."""
        program, record = call.program, call.record
        if not program.open_calls:
            self._tenant_limits.add_active_program(program)
        program.open_calls[record.call_id] = call
        program.pending_bytes += record.measure_parameters()
        if record.digest:
            self._programs.call_index.add_calls(program, [record.digest])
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

    def start_calls(self, calls: list[OpenCall], now: float) -> None:
        """Queue calls whose dependencies are final, or end them and then their dependents."""
        for call in calls:  # The loop appends the calls that it unblocks.
            if call.record.cancel_reason is not None:
                calls += self._terminate_call(call, "cancelled", call.record.cancel_reason, now)
                continue
            if not call.prompt:
                self.runnable_calls.resolve_prompt(call)
            if error := find_prompt_overflow(call, self._limits):
                calls += self._terminate_call(call, "failed", error, now)
            else:
                self.runnable_calls.enqueue_call(call, now)

    def cancel_call(self, call: OpenCall, reason: str, now: float) -> None:
        if call.phase is CallPhase.FINAL:  # The cancellation of a dependency has ended it.
            return
        call.record.cancel_reason = call.record.cancel_reason or reason
        self._commits.mark_changed(call.program)
        if not call.blocker_count:
            self.runnable_calls.withdraw_call(call, now)
            unblocked = self._terminate_call(call, "cancelled", call.record.cancel_reason, now)
            self.start_calls(unblocked, now)
            self.runnable_calls.enqueue_deferred_calls(call.program, now)
            self._programs.retire_if_done(call.program, now)

    def delete_program(self, program: Program, now: float) -> None:
        program.is_finished = program.is_deleted = True
        if not program.is_inferred:
            program.deleted_id_hashes = build_tombstone(program)
        self._waiters.end_program(program)
        self._abandoned.discard_program(program)
        self._log_purge.record_deletion(program.tenant)
        for call in program.open_calls.values():
            self._record_usage(program, describe_open_call(call, now), now)
            self.runnable_calls.withdraw_call(call, now)
        self._counters.calls_cancelled += len(program.open_calls)
        program.open_calls.clear()
        self._tenant_limits.discard_active_program(program)
        program.pending_bytes = 0
        self._close_aborted_attempts(program, now)
        self._programs.retire_if_done(program, now)

    def hand_over_program(
        self, program: Program, build_redirect: Callable[[int], AnyReply], now: float
    ) -> bool:
        """Store `program` with its open calls for another shard, unless the next commit is full."""
        if not self._programs.prepare_export(program):
            return False
        self._waiters.answer_all(program, build_redirect)
        self._abandoned.discard_program(program)
        for call in program.open_calls.values():
            self.runnable_calls.withdraw_call(call, now)
        self._close_aborted_attempts(program, now)
        self._tenant_limits.discard_active_program(program)
        self._programs.unload(program, now)
        return True

    def end_attempt(
        self, attempt: Attempt, charge_us: int, report: Finished | None, now: float
    ) -> None:
        """Settle the attempt, then finalize its call or retry it from its checkpoint."""
        call, program = attempt.call, attempt.program
        self._close_attempt(attempt, charge_us, report, now)
        if attempt.engine is not None and attempt.engine.spec.is_guest:
            # Otherwise newer calls could always take its slot.
            self.runnable_calls.resume_suspended_calls(now, until_guests_full=True)
        if call is not None:
            self.runnable_calls.isolated_calls.pop(call, None)
            if report is not None and is_recovery(call, report):
                self._recovered_at = now
            if report is None and call.loss_count < MAX_LOSS_COUNT:
                self.runnable_calls.enqueue_call(call, now)
            elif report is None:
                error = f"{MAX_LOSS_COUNT} engines have failed while they ran this call"
                self.start_calls(self._terminate_call(call, "failed", error, now), now)
            elif report.outcome != "completed":
                self._retry_or_fail(call, attempt.engine, report, now)
            elif unblocked := self._complete_call(call, attempt.engine, report, now):
                self.start_calls(unblocked, now)
        if program.deferred_calls:
            self.runnable_calls.enqueue_deferred_calls(program, now)
        self._programs.retire_if_done(program, now)

    def _retry_or_fail(
        self, call: OpenCall, engine: EngineHandle | None, report: Finished, now: float
    ) -> None:
        if report.outcome == "failed":
            can_retry = self._require_larger_context(call, engine, report)
        else:
            can_retry = record_failure(call, report, self._recovered_at, now)
        if not can_retry:
            error, error_status = report.finish_reason, report.error_status
            self.start_calls(self._terminate_call(call, "failed", error, now, error_status), now)
            return
        if engine is not None and report.finish_reason != WAIT_TIMEOUT_CAUSE:
            call.avoided_engines = (*call.avoided_engines, engine.spec.name)[-MAX_AVOIDED_ENGINES:]
        self.runnable_calls.enqueue_call(call, now)

    def _require_larger_context(
        self, call: OpenCall, engine: EngineHandle | None, report: Finished
    ) -> bool:
        """If the prompt overflowed `engine` and a larger one exists, require it and return true."""
        if engine is None or not report.finish_reason.startswith(CONTEXT_OVERFLOW_PREFIX):
            return False
        limit_tokens = self._limits.context_tokens
        call.min_context_tokens = engine.spec.context_tokens or limit_tokens
        if self._capacity.is_context_absent(call.min_context_tokens):
            return True
        return self._hosts.find_max_context_tokens(limit_tokens) > call.min_context_tokens

    def _close_aborted_attempts(self, program: Program, now: float) -> None:
        """Charge their ceilings, because `program` leaves the shard before the engines report."""
        for attempt in list(program.attempts.values()):
            self._attempts.expect_late_work(attempt)
            self._close_attempt(attempt, attempt.record.ceiling_us, None, now)

    def _close_attempt(
        self, attempt: Attempt, charge_us: int, report: Finished | None, now: float
    ) -> None:
        self._attempts.settle(attempt, charge_us)
        if attempt.call is None and (aborted := attempt.scheduled_call) is not None:
            # The engine reports the rest of a cancelled call's output only after the abort.
            output_tokens = attempt.record.resumed_tokens + attempt.record.decode_tokens
            late_tokens = max(output_tokens - aborted.record.output_tokens, 0)
            self._tenant_limits.add_tokens(attempt.program.tenant, late_tokens, now)
        attempt.program.scheduled_count -= 1
        if attempt.scheduled_call is not None:
            self._policy.release_call(attempt.scheduled_call, attempt.engine, report, now)

    def _complete_call(
        self, call: OpenCall, engine: EngineHandle | None, report: Finished, now: float
    ) -> list[OpenCall]:
        """Finalize `call` with the output in `report`, and return the calls that it unblocks."""
        program, record, output_segment = call.program, call.record, report.output_segment
        result = describe_completed_call(call, report, self._hosts.model, now)
        program.last_completed = CompletedCall(
            record.call_id,
            record.prompt_key,
            call.prompt,
            call.prompt_tokens,
            output_segment,
            record.is_volatile,
            call.parent_text_bytes + get_text_bytes(record),
        )
        cost_model = engine.spec.cost_model if engine else DEFAULT_COST_MODEL
        alone_s = report.service_us / 1e6 + cost_model.step_overhead_s * report.decode_tokens
        # Parallel calls overlap, so only the time since the program's last event is new delay.
        elapsed_s = now - max(call.runnable_at, program.last_active_at)
        if elapsed_s > alone_s:
            program.delay_s += elapsed_s - alone_s
        self._statistics.record_completion(call, result, report, now)
        if program.is_inferred:
            program.has_ended |= record.ends_program and not report.tool_calls
            self._aliases.register_reply(program, record.segments or call.prompt, output_segment)
        return self._finalize(call, result, output_segment, now)

    def _terminate_call(
        self,
        call: OpenCall,
        status: CallStatus,
        error: str,
        now: float,
        error_status: int | None = None,
    ) -> list[OpenCall]:
        """Finalize a cancelled or failed call, and return the calls that it unblocks."""
        result = describe_open_call(call, now)
        result.status, result.text = status, call.record.text
        result.error, result.error_status = error, error_status
        return self._finalize(call, result, b"", now)

    def _finalize(
        self, call: OpenCall, result: Call, output_segment: bytes, now: float
    ) -> list[OpenCall]:
        """Store the call's one result, and return the dependents that it unblocks."""
        program, record, status = call.program, call.record, result.status
        result.sequence = len(program.history) + 1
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
            measure_result(result),
            record.prompt_location,
            body_mac=record.body_mac,
            digest=record.digest,
            is_volatile=record.is_volatile,
            text_bytes=record.text_bytes,
            model_name_hash=record.model_name_hash,
            request_hash=record.request_hash,
        )
        call.phase = CallPhase.FINAL
        del program.open_calls[record.call_id]
        if not program.open_calls:
            self._tenant_limits.discard_active_program(program)
        program.pending_bytes -= record.measure_parameters()
        self._commits.add_result(program, summary, result)
        self._programs.mark_active(program, now)
        self._count_result(result)
        self._record_usage(program, result, now)
        if record.retry_key:
            self._waiters.redirect_silent_waiters(call, now)
            if call.waiters:
                self._abandoned.record_sent_result(call, summary, self._commits.transaction.number)
            else:
                self._abandoned.record_result(call, summary)
        self._waiters.send_result(call, result)
        unblocked = []
        for dependent in call.dependents or ():
            _inherit_failure(dependent, record.call_id, status)
            dependent.blocker_count -= 1
            if not dependent.blocker_count:
                dependent.runnable_at = dependent.wait_started_at = now
                unblocked.append(dependent)
        return unblocked

    def _record_usage(self, program: Program, result: Call, now: float) -> None:
        self._usage.add_call(program.tenant, result)
        self._tenant_limits.add_call(program.tenant, result, now)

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
