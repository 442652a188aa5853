"""The life of a call: blocked, queued, bound to an engine, and final.

A call becomes final only after all of its dependencies have, even if it is cancelled, so its
sequence number exceeds theirs (P2).
"""

import math
from collections.abc import Callable

from msgspec.structs import replace

from plas.policy.interface import Policy
from plas.protocol.calls import AnyReply, Call, CallStatus, Counters
from plas.protocol.cost_model import DEFAULT_COST_MODEL
from plas.protocol.engines import CONTEXT_OVERFLOW_PREFIX, Abort, Finished
from plas.protocol.priority import WAIT_TIMEOUT_CAUSE
from plas.protocol.segments import clip_segments, count_tokens
from plas.protocol.settings import Limits
from plas.scheduler.core.abandoned import AbandonedCalls
from plas.scheduler.core.aliases import Aliases
from plas.scheduler.core.attempts import Attempts
from plas.scheduler.core.call_views import describe_completed_call, describe_open_call
from plas.scheduler.core.capacity import Capacity
from plas.scheduler.core.commits import CommitQueue
from plas.scheduler.core.history import (
    ParentContexts,
    decode_summary,
    get_text_bytes,
    measure_result,
)
from plas.scheduler.core.hosts import HostLinks
from plas.scheduler.core.programs import Programs
from plas.scheduler.core.retries import (
    ISOLATION_LOSS_COUNT,
    MAX_LOSS_COUNT,
    is_recovery,
    needs_isolation,
    record_failure,
    record_loss,
)
from plas.scheduler.core.route_check import build_tombstone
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
from plas.scheduler.core.usage import UsageTotals
from plas.scheduler.core.waiters import Waiters
from plas.scheduler.log.purge import LogPurge
from plas.scheduler.log.records import CallSummary

MAX_AVOIDED_ENGINES = 4
DEFERRAL_TICKS = 20
"""Outlasts the interval between a resize's requests for an export, but not its coordinator."""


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
        self.held_calls: dict[OpenCall, None] | None = None
        """Runnable calls that the policy gets once the hosts have attached after a takeover."""
        self.isolated_calls: dict[OpenCall, None] = {}
        """The calls for which `needs_isolation` holds. Only the first one is scheduled."""
        self.suspended_calls: dict[OpenCall, None] = {}
        self._deferral_ticks: dict[Program, int] = {}
        """The remaining ticks of each program that queues only overdue calls before its export."""
        self._recovered_at = 0.0
        self._isolation_ended_at = -math.inf
        """When a call with `ISOLATION_LOSS_COUNT` losses was last queued without isolation."""
        self._parent_contexts = ParentContexts()
        self._capacity = capacity
        self._log_purge = log_purge
        self._promotion_threshold_s = promotion_threshold_s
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

    def resolve_prompt(self, call: OpenCall) -> None:
        parent_context = self._parent_contexts.build_context(call.program, call.record)
        context, call.parent_tokens, call.parent_text_bytes = parent_context
        call.prompt = context + call.record.segments
        call.prompt_tokens = call.parent_tokens + count_tokens(call.record.segments)
        max_tokens = call.record.sampling.get_context_limit(self._limits.context_tokens) - 1
        if call.prompt_tokens > max_tokens and self.accepts_any_estimate(call):
            # The policy must see no prompt above the limit.
            call.prompt, call.prompt_tokens = clip_segments(call.prompt, max_tokens), max_tokens
            call.parent_tokens = min(call.parent_tokens, max_tokens)

    def accepts_any_estimate(self, call: OpenCall) -> bool:
        """Return whether the engine, not the estimate, decides if the prompt of `call` fits."""
        return call.record.sampling.truncates_prompt or self._hosts.has_servers()

    def start_calls(self, calls: list[OpenCall], now: float) -> None:
        """Queue calls whose dependencies are final, or end them and then their dependents."""
        for call in calls:  # The loop appends the calls that it unblocks.
            if call.record.cancel_reason is not None:
                calls += self._terminate_call(call, "cancelled", call.record.cancel_reason, now)
                continue
            if not call.prompt:
                self.resolve_prompt(call)
            if error := find_prompt_overflow(call, self._limits):
                calls += self._terminate_call(call, "failed", error, now)
            else:
                self._enqueue(call, now)

    def release_held_calls(self, now: float) -> None:
        held_calls, self.held_calls = self.held_calls or {}, None
        for call in sorted(held_calls, key=lambda call: call.program.attained_service_us):
            self._enqueue(call, now)

    def start_isolated_calls(self, now: float) -> None:
        """Queue the first isolated call, and those whose isolation has ended."""
        for call in list(self.isolated_calls):
            if call.phase is CallPhase.ISOLATED:
                self._enqueue(call, now)

    def resume_suspended_calls(self, now: float) -> None:
        """Queue the calls that no longer wait for a larger engine, a prompt or an export."""
        capacity = self._capacity
        guests = capacity.list_guests() if self.suspended_calls else []
        for call in sorted(self.suspended_calls, key=lambda call: call.wait_started_at):
            if self._is_awaiting_prompt_or_export(call, now):
                continue
            # If each call waited for its own threshold, they would overlap as before.
            self._deferral_ticks.pop(call.program, None)
            has_guest = capacity.select_guest(call, guests, self._is_overdue(call, now)) is not None
            if has_guest or not capacity.is_context_absent(call.min_context_tokens):
                del self.suspended_calls[call]
                self._enqueue(call, now)

    def bound_guest_wait_s(self) -> float:
        waiting_count = sum(call.min_context_tokens > 0 for call in self.suspended_calls)
        return self._capacity.bound_guest_wait_s(waiting_count)

    def defer_calls(self, program: Program) -> None:
        self._deferral_ticks[program] = DEFERRAL_TICKS

    def expire_deferrals(self) -> None:
        for program in list(self._deferral_ticks):
            self._deferral_ticks[program] -= 1
            if not self._deferral_ticks[program]:
                del self._deferral_ticks[program]

    def cancel_call(self, call: OpenCall, reason: str, now: float) -> None:
        if call.phase is CallPhase.FINAL:  # The cancellation of a dependency has ended it.
            return
        call.record.cancel_reason = call.record.cancel_reason or reason
        self._commits.mark_changed(call.program)
        if not call.blocker_count:
            self._withdraw(call, now)
            unblocked = self._terminate_call(call, "cancelled", call.record.cancel_reason, now)
            self.start_calls(unblocked, now)
            self._enqueue_deferred(call.program, now)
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
            self._withdraw(call, now)
        self._counters.calls_cancelled += len(program.open_calls)
        program.open_calls.clear()
        self._tenant_limits.discard_active_program(program)
        program.pending_bytes = 0
        for attempt in list(program.attempts.values()):
            self._close_attempt(attempt, attempt.record.ceiling_us, None, now)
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
            self._withdraw(call, now)
        for attempt in list(program.attempts.values()):
            self._close_attempt(attempt, attempt.record.ceiling_us, None, now)
        self._tenant_limits.discard_active_program(program)
        self._programs.unload(program, now)
        return True

    def record_loss(self, attempt: Attempt, now: float) -> None:
        """Count a crash of the engine against the call. `end_attempt` must follow."""
        if (call := attempt.call) is not None:
            is_exclusive = attempt.started_at > self._isolation_ended_at
            record_loss(call, is_exclusive and call in self.isolated_calls, now)

    def abort_attempt(self, attempt: Attempt) -> None:
        abort = Abort(attempt.record.engine, attempt.record.attempt_id)
        self._attempts.command_attempt(attempt, abort)

    def end_attempt(
        self, attempt: Attempt, charge_us: int, report: Finished | None, now: float
    ) -> None:
        """Settle the attempt, then finalize its call or retry it from its checkpoint."""
        call, program = attempt.call, attempt.program
        self._close_attempt(attempt, charge_us, report, now)
        if attempt.engine is not None and attempt.engine.spec.is_guest:
            self.resume_suspended_calls(now)  # Otherwise newer calls could always take its slot.
        if call is not None:
            self.isolated_calls.pop(call, None)
            if report is not None and is_recovery(call, report):
                self._recovered_at = now
            if report is None and call.loss_count < MAX_LOSS_COUNT:
                self._enqueue(call, now)
            elif report is None:
                error = f"{MAX_LOSS_COUNT} engines have failed while they ran this call"
                self.start_calls(self._terminate_call(call, "failed", error, now), now)
            elif report.outcome != "completed":
                self._retry_or_fail(call, attempt.engine, report, now)
            elif unblocked := self._complete_call(call, attempt.engine, report, now):
                self.start_calls(unblocked, now)
        if program.deferred_calls:
            self._enqueue_deferred(program, now)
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
        self._enqueue(call, now)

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

    def _enqueue(self, call: OpenCall, now: float) -> None:
        program = call.program
        if call.queued_at is None:
            call.queued_at = now
        capacity, guest = self._capacity, None
        is_overdue = self._is_overdue(call, now)
        if self._is_awaiting_prompt_or_export(call, now) or (
            call.min_context_tokens
            and capacity.is_context_absent(call.min_context_tokens)
            and (guest := capacity.select_guest(call, capacity.list_guests(), is_overdue)) is None
        ):
            call.phase, call.prompt = CallPhase.SUSPENDED, b""
            self.isolated_calls.pop(call, None)
            self.suspended_calls[call] = None
            return
        if is_isolated := needs_isolation(call, self._promotion_threshold_s, now):
            self.isolated_calls[call] = None
        elif call.loss_count >= ISOLATION_LOSS_COUNT:
            self.isolated_calls.pop(call, None)
            self._isolation_ended_at = now
        if self.held_calls is not None:
            call.phase, call.prompt = CallPhase.HELD, b""
            self.held_calls[call] = None
        elif is_isolated and call is not next(iter(self.isolated_calls)):
            call.phase, call.prompt = CallPhase.ISOLATED, b""
        elif program.scheduled_count >= self._limits.concurrent_calls_per_program:
            # Each whole prompt is a copy, so only the scheduled calls of a fan-out hold one.
            call.phase, call.prompt = CallPhase.DEFERRED, b""
            if program.deferred_calls is None:
                program.deferred_calls = {}
            program.deferred_calls[call] = None
        else:
            if not call.prompt:
                self.resolve_prompt(call)
            call.phase = CallPhase.QUEUED
            program.scheduled_count += 1
            if guest is None:
                self._policy.enqueue_call(call, now)
            else:  # The policy knows only the shard's own engines.
                capacity.record_engines(now)  # The guest can fail before the next tick.
                priority = self._policy.compute_priority(call, now)
                if is_overdue:
                    priority = replace(priority, overdue_in_s=0.0)
                self._attempts.start_attempt(call, guest, now, priority=priority)

    def _is_overdue(self, call: OpenCall, now: float) -> bool:
        return now - call.wait_started_at >= self._promotion_threshold_s

    def _is_awaiting_prompt_or_export(self, call: OpenCall, now: float) -> bool:
        is_deferred = call.program in self._deferral_ticks and not self._is_overdue(call, now)
        return is_deferred or call.awaits_prompt

    def _enqueue_deferred(self, program: Program, now: float) -> None:
        limit = self._limits.concurrent_calls_per_program
        while program.deferred_calls and program.scheduled_count < limit:
            call = next(iter(program.deferred_calls))
            del program.deferred_calls[call]
            # The wait clock starts now: a wait behind the program's own calls earns no promotion.
            call.wait_started_at = now
            self._enqueue(call, now)

    def _withdraw(self, call: OpenCall, now: float) -> None:
        """Remove the call from the queue or engine that its phase names."""
        program, attempt = call.program, call.attempt
        self.isolated_calls.pop(call, None)
        self.suspended_calls.pop(call, None)
        if attempt is not None:
            attempt.call = call.attempt = None
            self.abort_attempt(attempt)
        elif call.phase is CallPhase.QUEUED:
            program.scheduled_count -= 1
            self._policy.release_call(call, None, None, now)
        elif call.phase is CallPhase.HELD and self.held_calls:
            del self.held_calls[call]
        elif call.phase is CallPhase.DEFERRED and program.deferred_calls:
            del program.deferred_calls[call]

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
            has_model_name=record.has_model_name,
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
