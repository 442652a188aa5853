"""What a shard reports for traces. Times are model seconds, and no field has a user's text."""

import msgspec

from plas.protocol.calls import Call, CallStatus, Timing
from plas.protocol.routing import get_public_id
from plas.scheduler.state.entities import OpenCall, Program
from plas.scheduler.state.program_rows import estimate_slowdown


class _Record(msgspec.Struct, array_like=True, tag=True, gc=False):
    tenant: str
    program_id: str
    ended_at: float


class CallTrace(_Record):
    call_id: str
    status: CallStatus
    error_status: int | None
    model: str
    prompt_tokens: int
    cached_tokens: int
    output_tokens: int
    attempt_count: int
    timing: Timing
    first_token_s: float | None
    """That of `Finished`."""
    request_id: str
    traceparent: str


class ProgramTrace(_Record):
    """A program that has left its shard's memory without an open call."""

    admitted_at: float
    rejected_s: float
    call_count: int
    service_us: int
    slowdown: float | None
    is_batch: bool
    has_root_span: bool


TraceRecord = CallTrace | ProgramTrace


def build_call_trace(
    call: OpenCall, result: Call, first_token_s: float | None, now: float
) -> CallTrace:
    program, record = call.program, call.record
    return CallTrace(
        program.tenant,
        get_public_id(program.program_id),
        now,
        result.call_id,
        result.status,
        result.error_status,
        result.model,
        result.prompt_tokens,
        result.cached_tokens,
        result.output_tokens,
        result.attempt_count,
        result.timing,
        first_token_s,
        record.sampling.request_id,
        record.sampling.traceparent,
    )


def build_program_trace(program: Program, now: float) -> ProgramTrace:
    return ProgramTrace(
        program.tenant,
        get_public_id(program.program_id),
        now if program.is_deleted else program.last_active_at,
        program.record.admitted_at,
        program.record.rejected_s,
        program.record.call_count,
        program.record.attained_service_us,
        estimate_slowdown(program),
        program.record.is_batch,
        program.record.has_root_span,
    )
