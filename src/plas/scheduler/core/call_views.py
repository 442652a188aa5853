"""Builds a call as clients see it, with an account of where it has spent its time."""

from plas.protocol.calls import Call, Timing
from plas.protocol.engines import SERVER_QUEUE_CAUSE, Finished
from plas.protocol.priority import WAIT_TIMEOUT_CAUSE
from plas.scheduler.state.entities import CallPhase, OpenCall
from plas.scheduler.state.records import get_client_id
from plas.scheduler.state.streams import count_previewed_tokens


def describe_open_call(call: OpenCall, now: float) -> Call:
    """Return the state of `call`, with its current phase counted until `now`."""
    count_previewed_tokens(call)
    record, attempt, timing = call.record, call.attempt, _build_timing(call, now)
    if call.phase is CallPhase.BOUND:
        timing.engine_s = call.measure_phase_s(now)
    if attempt is not None:
        timing.engine = attempt.engine.spec.name if attempt.engine else attempt.record.host
    # Output follows the whole prefill, so the rest of the prompt came from the cache.
    has_prefill = record.output_tokens and record.prefill_tokens
    prompt_tokens = call.server_prompt_tokens or call.prompt_tokens
    skipped_tokens = max(0, prompt_tokens - record.prefill_tokens) if has_prefill else 0
    return Call(
        get_client_id(record),
        "waiting" if attempt is None else "running",
        sequence=0,
        prompt_tokens=prompt_tokens,
        cached_tokens=call.cached_tokens or skipped_tokens,
        output_tokens=record.output_tokens,
        prefill_tokens=record.prefill_tokens,
        attempt_count=record.attempt_count,
        timing=timing,
        model=record.variant or call.member.model,
        created_unix_s=record.created_unix_s,
        response_id=record.response_id,
        is_batch=call.program.record.is_batch,
        recovery_version=record.recovery_version,
    )


def describe_completed_call(call: OpenCall, report: Finished, now: float) -> Call:
    """Return the result that `report` completes, without its sequence number."""
    record, timing = call.record, _build_timing(call, now)
    timing.engine_s, timing.engine_queue_s = report.engine_s, report.queue_s
    timing.max_wait_s, timing.was_promoted = report.max_wait_s, report.was_promoted
    timing.engine = call.engine_name
    return Call(
        get_client_id(record),
        "completed",
        sequence=0,
        prompt_tokens=report.prompt_tokens or call.prompt_tokens,
        cached_tokens=report.cached_tokens,
        output_tokens=record.output_tokens,
        prefill_tokens=record.prefill_tokens,
        attempt_count=record.attempt_count,
        timing=timing,
        text=report.text,
        tool_calls=report.tool_calls,
        finish_reason=report.finish_reason,
        stop_sequence=report.stop_sequence,
        reasoning=report.reasoning,
        details=report.details,
        token_data=report.token_data,
        model=record.variant or call.member.model,
        created_unix_s=record.created_unix_s,
        response_id=record.response_id,
        is_batch=call.program.record.is_batch,
        recovery_version=record.recovery_version,
    )


def get_engine_wait_s(report: Finished) -> float:
    """Return the time for which an attempt that has not completed has waited at its engine."""
    if report.finish_reason in (WAIT_TIMEOUT_CAUSE, SERVER_QUEUE_CAUSE):
        # `queue_s` can lack the wait that has ended the attempt.
        return max(report.queue_s, min(report.max_wait_s, report.engine_s))
    return report.queue_s


def _build_timing(call: OpenCall, now: float) -> Timing:
    # The phase on an engine adds only to the total.
    is_bound = call.phase is CallPhase.BOUND
    times = call.phase_times if is_bound else call.sum_phase_times(now)
    return Timing(
        admitted_s=max(0.0, call.record.admitted_at - call.program.record.admitted_at),
        dependency_wait_s=times.dependency_wait_s,
        shard_queue_s=times.shard_queue_s,
        elapsed_s=times.total_s + (call.measure_phase_s(now) if is_bound else 0.0),
        earlier_queue_s=times.earlier_queue_s,
    )
