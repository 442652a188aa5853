"""The life of a call: blocked, queued, bound to an engine, and final.

A call becomes final only after all of its dependencies have, even if it is cancelled, so its
sequence number exceeds theirs (P2).
"""

from collections.abc import Callable

from plas.protocol.calls import AnyReply, Call, CallStatus
from plas.protocol.capabilities import UNANNOUNCED_TOOLS_CAUSE
from plas.protocol.cost_model import DEFAULT_COST_MODEL
from plas.protocol.engines import CONTEXT_OVERFLOW_PREFIX, UNLISTED_VARIANT_CAUSE, Finished
from plas.protocol.failures import contain_statistics_errors
from plas.protocol.message_sizes import measure_result
from plas.protocol.priority import WAIT_TIMEOUT_CAUSE
from plas.protocol.routing import SESSION_SEPARATOR
from plas.protocol.settings import Limits
from plas.protocol.statistics import Counters
from plas.scheduler.core.aliases import Aliases
from plas.scheduler.core.call_recorder import CallRecorder
from plas.scheduler.core.call_views import (
    describe_completed_call,
    describe_open_call,
    get_engine_wait_s,
)
from plas.scheduler.core.programs import Programs
from plas.scheduler.core.submission import find_prompt_overflow
from plas.scheduler.core.tombstones import build_tombstone
from plas.scheduler.core.waiters import Waiters
from plas.scheduler.log.purge import LogPurge
from plas.scheduler.pools.pool import ModelPool
from plas.scheduler.pools.registry import ModelPools
from plas.scheduler.state.abandoned import AbandonedCalls
from plas.scheduler.state.commits import CommitQueue
from plas.scheduler.state.entities import (
    Attempt,
    CallPhase,
    CompletedCall,
    EngineHandle,
    OpenCall,
    Program,
)
from plas.scheduler.state.erasure import needs_erasure
from plas.scheduler.state.history import (
    decode_summary,
    get_text_bytes,
)
from plas.scheduler.state.quarantine import QUARANTINE_CAUSE
from plas.scheduler.state.records import CallSummary
from plas.scheduler.state.retries import (
    MAX_LOSS_COUNT,
    record_failure,
)
from plas.scheduler.state.streams import count_previewed_tokens
from plas.scheduler.state.trace_records import build_call_trace

MAX_AVOIDED_ENGINES = 4
"""A call with more errors avoids one engine for each, because failing servers look idle."""

MAX_COPIED_TEXT_BYTES = 8 << 20
"""A larger stored conversation keeps its program, because each further one would need a copy."""


class Lifecycle:
    def __init__(
        self,
        limits: Limits,
        commits: CommitQueue,
        pools: ModelPools,
        programs: Programs,
        waiters: Waiters,
        recorder: CallRecorder,
        aliases: Aliases,
        abandoned: AbandonedCalls,
        log_purge: LogPurge,
    ) -> None:
        self._limits = limits
        self._commits = commits
        self._pools = pools.by_model
        self._quarantine = pools.quarantine
        self._programs = programs
        self._waiters = waiters
        self._recorder = recorder
        self._aliases = aliases
        self._abandoned = abandoned
        self._log_purge = log_purge

    def open_call(self, call: OpenCall) -> None:
        """Add a call to its program and link it to its dependencies, which must be admitted."""
        program, record, pool = call.program, call.record, self._pools[call.member.model]
        program.open_calls[record.call_id] = call
        pool.count_open_calls(program, call.member, 1)
        call.parameter_bytes = record.measure_parameters()
        program.pending_bytes += call.parameter_bytes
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
        if not call.blocker_count:
            pool.tenant_limits.count_runnable_calls(call.member, 1)

    def start_calls(self, calls: list[OpenCall], now: float) -> None:
        """Queue calls whose dependencies are final, or end them and then their dependents."""
        for call in calls:  # The loop appends the calls that it unblocks.
            if call.record.cancel_reason is not None:
                calls += self._terminate_call(call, "cancelled", call.record.cancel_reason, now)
                continue
            if self._quarantine.has_call(call.program.key, call.record.call_id):
                calls += self._terminate_call(call, "failed", QUARANTINE_CAUSE, now, 500)
                continue
            runnable_calls = self._pools[call.member.model].runnable_calls
            error = None if call.prompt else runnable_calls.resolve_prompt(call)
            if error := error or find_prompt_overflow(call, self._limits):
                calls += self._terminate_call(call, "failed", error, now)
            else:
                runnable_calls.enqueue_call(call, now)

    def close_quarantined_attempts(self, program: Program, now: float) -> None:
        """Charge their ceilings at a takeover, so that no later report is applied to a call."""
        for attempt in list(program.attempts.values()):
            if self._quarantine.has_call(program.key, attempt.record.call_id):
                pool = self._pools[attempt.member.model]
                _close_attempt(pool, attempt, attempt.record.ceiling_us, None, now)

    def cancel_call(self, call: OpenCall, reason: str, now: float) -> None:
        if call.phase is CallPhase.FINAL:  # The cancellation of a dependency has ended it.
            return
        call.record.cancel_reason = call.record.cancel_reason or reason
        self._commits.mark_changed(call.program)
        if not call.blocker_count:
            runnable_calls = self._pools[call.member.model].runnable_calls
            runnable_calls.withdraw_call(call, now)
            unblocked = self._terminate_call(call, "cancelled", call.record.cancel_reason, now)
            self.start_calls(unblocked, now)
            runnable_calls.enqueue_deferred_calls(call.member, now)
            self._programs.retire_if_done(call.program, now)

    def delete_program(self, program: Program, now: float) -> None:
        program.record.is_finished = program.is_deleted = True
        program.tombstone = build_tombstone(program)
        self._waiters.end_program(program)
        self._abandoned.discard_program(program)
        self._log_purge.record_deletion(program.tenant)
        for call in program.open_calls.values():
            pool = self._pools[call.member.model]
            result = describe_open_call(call, now)
            result.status = "cancelled"
            _record_usage(pool, program, result, now)
            self._trace_call(call, result, None, now)
            pool.counters.calls_cancelled += 1
        if program.is_live:
            self._withdraw_program(program, now)
        program.open_calls.clear()
        program.pending_bytes = 0
        self._programs.retire_if_done(program, now)

    def hand_over_program(
        self, program: Program, build_redirect: Callable[[int], AnyReply], now: float
    ) -> bool:
        """Store `program` with its open calls for another shard, unless the next commit is full."""
        self._abandoned.redirect_returned_results(program, now)
        if not self._programs.prepare_export(program):
            return False
        self._waiters.answer_all(program, build_redirect)
        self._abandoned.discard_program(program)
        if program.is_live:
            self._withdraw_program(program, now)
        self._programs.unload(program, now)
        return True

    def defer_calls(self, program: Program) -> None:
        """Queue only the overdue calls of `program` for a few seconds, so that it can move."""
        for model in program.members:
            self._pools[model].runnable_calls.defer_calls(program)

    def end_attempt(
        self, attempt: Attempt, charge_us: int, report: Finished | None, now: float
    ) -> None:
        """Settle the attempt, then finalize its call or retry it from its checkpoint."""
        call, member, pool = attempt.call, attempt.member, self._pools[attempt.member.model]
        if call is not None and (report is None or report.outcome != "completed"):
            count_previewed_tokens(call)
        _close_attempt(pool, attempt, charge_us, report, now)
        if call is not None:
            pool.runnable_calls.isolated_calls.pop(call, None)
            if report is None or report.outcome != "completed":
                call.end_phase(now, get_engine_wait_s(report) if report else 0.0)
            if report is not None and report.variant:
                call.record.variant = report.variant
                pool.engines.variants.add_name(report.variant, now)
            if report is not None and report.outcome == "completed":
                pool.outcomes.record_completion(call, report, now)
                if attempt.engine is not None and attempt.engine.spec.missing_capabilities:
                    pool.engines.record_incapable_engine(call, attempt.engine.spec, now)
            if report is None and call.loss_count < MAX_LOSS_COUNT:
                pool.runnable_calls.enqueue_call(call, now)
            elif report is None:
                error = f"{MAX_LOSS_COUNT} engines have failed while they ran this call"
                self.start_calls(self._terminate_call(call, "failed", error, now), now)
            elif report.outcome != "completed":
                self._retry_or_fail(call, attempt.engine, report, now)
            elif unblocked := self._complete_call(call, attempt.engine, report, now):
                self.start_calls(unblocked, now)
        if member.deferred_calls:
            pool.runnable_calls.enqueue_deferred_calls(member, now)
        self._programs.retire_if_done(attempt.program, now)

    def _retry_or_fail(
        self, call: OpenCall, engine: EngineHandle | None, report: Finished, now: float
    ) -> None:
        pool = self._pools[call.member.model]
        if report.finish_reason == UNLISTED_VARIANT_CAUSE:
            pool.engines.record_engines(now)
            can_retry = pool.engines.variants.is_expected(report.variant, now)
        elif report.finish_reason == UNANNOUNCED_TOOLS_CAUSE:
            call.record.sampling.offers_tools = can_retry = True
        elif report.outcome == "failed":
            can_retry = self._require_larger_context(call, engine, report) or (
                engine is not None and pool.engines.record_incapable_engine(call, engine.spec, now)
            )
        else:
            can_retry = record_failure(call, report, pool.outcomes, now)
        if not can_retry:
            error, error_status = report.finish_reason, report.error_status
            self.start_calls(self._terminate_call(call, "failed", error, now, error_status), now)
            return
        if engine is not None and report.finish_reason != WAIT_TIMEOUT_CAUSE:
            avoided_count = max(MAX_AVOIDED_ENGINES, call.error_count)
            call.avoided_engines = (*call.avoided_engines, engine.spec.name)[-avoided_count:]
        pool.runnable_calls.enqueue_call(call, now)

    def _require_larger_context(
        self, call: OpenCall, engine: EngineHandle | None, report: Finished
    ) -> bool:
        """If the prompt overflowed `engine` and a larger one exists, require it and return true."""
        if engine is None or not report.finish_reason.startswith(CONTEXT_OVERFLOW_PREFIX):
            return False
        return self._pools[call.member.model].engines.record_overflow(call, engine.spec)

    def _withdraw_program(self, program: Program, now: float) -> None:
        """Charge the ceilings, because `program` leaves the shard before the engines report."""
        for call in program.open_calls.values():
            self._pools[call.member.model].runnable_calls.withdraw_call(call, now)
        for attempt in list(program.attempts.values()):
            pool = self._pools[attempt.member.model]
            pool.attempts.expect_late_work(attempt)
            _close_attempt(pool, attempt, attempt.record.ceiling_us, None, now)
        for model, member in program.members.items():
            self._pools[model].count_open_calls(program, member, -member.open_call_count)
            self._pools[model].tenant_limits.count_runnable_calls(member, -member.runnable_count)

    def _complete_call(
        self, call: OpenCall, engine: EngineHandle | None, report: Finished, now: float
    ) -> list[OpenCall]:
        """Finalize `call` with the output in `report`, and return the calls that it unblocks."""
        program, record, output_segment = call.program, call.record, report.output_segment
        result = describe_completed_call(call, report, now)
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
            program.record.delay_s += elapsed_s - alone_s
        self._pools[call.member.model].statistics.record_completion(call, result, report, now)
        self._recorder.record_call(call, result, now)
        self._trace_call(call, result, report.first_token_s, now)
        if program.record.is_inferred:
            if record.ends_program:
                call.member.awaits_tool_results = bool(report.tool_calls)
                text_bytes = program.last_completed.text_bytes
                is_large = record.retains_prompt and text_bytes > MAX_COPIED_TEXT_BYTES
                program.record.has_ended |= not (
                    report.tool_calls or _continues_in_other_model(call) or is_large
                )
            self._aliases.register_reply(program, record.segments or call.prompt, output_segment)
        elif SESSION_SEPARATOR in program.program_id:
            self._aliases.register_session(program)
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
        self._trace_call(call, result, None, now)
        return self._finalize(call, result, b"", now)

    @contain_statistics_errors
    def _trace_call(
        self, call: OpenCall, result: Call, first_token_s: float | None, now: float
    ) -> None:
        if self._commits.trace_sink is not None:
            record = build_call_trace(call, result, first_token_s, now)
            self._commits.transaction.trace_records.append(record)

    def _finalize(
        self, call: OpenCall, result: Call, output_segment: bytes, now: float
    ) -> list[OpenCall]:
        """Store the call's one result, and return the dependents that it unblocks."""
        program, record, status = call.program, call.record, result.status
        pool = self._pools[call.member.model]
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
            model=call.member.model,
            request_hash=record.request_hash,
            variant=record.variant,
            retains_prompt=record.retains_prompt,
            recovery_version=record.recovery_version,
        )
        call.phase = CallPhase.FINAL
        del program.open_calls[record.call_id]
        pool.count_open_calls(program, call.member, -1)
        pool.tenant_limits.count_runnable_calls(call.member, -1)
        program.pending_bytes -= call.parameter_bytes
        self._commits.add_result(program, summary, result)
        self._programs.mark_active(program, now)
        _count_result(pool.counters, result)
        _record_usage(pool, program, result, now)
        if record.retry_key:
            self._waiters.redirect_silent_waiters(call)
            self._abandoned.record_result(call, summary)
        self._waiters.send_result(call, result)
        if needs_erasure(program, record.index):
            is_deleted = record.index in program.record.deleted_indexes
            self._programs.request_erasure(program, is_deleted)
        unblocked = []
        for dependent in call.dependents or ():
            _inherit_failure(dependent, record.call_id, status)
            dependent.blocker_count -= 1
            if not dependent.blocker_count:
                dependent.end_phase(now)
                dependent.runnable_at = dependent.wait_started_at = now
                limits = self._pools[dependent.member.model].tenant_limits
                limits.count_runnable_calls(dependent.member, 1)
                unblocked.append(dependent)
        return unblocked


def _close_attempt(
    pool: ModelPool, attempt: Attempt, charge_us: int, report: Finished | None, now: float
) -> None:
    pool.attempts.settle(attempt, charge_us)
    if attempt.call is None and (aborted := attempt.scheduled_call) is not None:
        # The engine reports the rest of a cancelled call's output only after the abort.
        output_tokens = attempt.record.resumed_tokens + attempt.record.decode_tokens
        late_tokens = max(output_tokens - aborted.record.output_tokens, 0)
        pool.tenant_limits.add_tokens(attempt.program.tenant, late_tokens, now)
    attempt.member.scheduled_count -= 1
    if attempt.scheduled_call is not None:
        pool.policy.release_call(attempt.scheduled_call, attempt.engine, report, now)


def _continues_in_other_model(call: OpenCall) -> bool:
    """Return whether `call` is a side call of a turn that another model has not finished."""
    program, member = call.program, call.member
    return any(
        other.awaits_tool_results for other in program.members.values() if other is not member
    ) or any(
        other.record.ends_program
        for other in program.open_calls.values()
        if other.member is not member
    )


def _record_usage(pool: ModelPool, program: Program, result: Call, now: float) -> None:
    pool.usage.add_call(program.tenant, result)
    pool.tenant_limits.add_call(program.tenant, result, now)


def _count_result(counters: Counters, result: Call) -> None:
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
