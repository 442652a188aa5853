"""Decides what a `Submit` means: a known call, a refusal, or a new call."""

from itertools import islice

from plas.protocol.calls import Error, ErrorCode, PromptKey, Submit
from plas.protocol.settings import Limits
from plas.scheduler.history import decode_summary, iterate_newest_first
from plas.scheduler.records import CallRecord, CallSummary
from plas.scheduler.state import OpenCall, Program

# How many recent calls a full prompt can extend. A miss costs only a resend of the whole prompt.
BASE_SEARCH_DEPTH = 64
# Each commit of a program rewrites the records of all its open calls.
MAX_PENDING_BYTES = 4 << 20
# A snapshot of a program holds the summaries of all its final calls, and is written in one commit.
MAX_HISTORY_BYTES = 8 << 20


class RequestError(Exception):
    def __init__(self, code: ErrorCode, message: str, retry_after_s: float = 0.0) -> None:
        super().__init__(message)
        self.code = code
        self.retry_after_s = retry_after_s

    def build_reply(self, request_id: int) -> Error:
        return Error(request_id, self.code, str(self), self.retry_after_s)


def find_call(program: Program, call_id: str) -> OpenCall | CallSummary | None:
    if call_id in program.history:
        return decode_summary(program.history[call_id])
    return program.open_calls.get(call_id)


def find_submitted_call(program: Program, request: Submit) -> OpenCall | CallSummary | None:
    """Return the admitted call that `request` repeats, if any."""
    call = find_call(program, request.call_id)
    if call is None:
        return _find_retried_call(program, request.body_hash) if request.is_retry else None
    if (call.record if isinstance(call, OpenCall) else call).body_hash != request.body_hash:
        raise RequestError(
            "call_id_reused", f"call {request.call_id!r} was already submitted with another body"
        )
    return call


def _find_retried_call(program: Program, body_hash: int) -> OpenCall | CallSummary | None:
    """Prefer a call whose result no client has received or is waiting for."""
    open_calls = [c for c in program.open_calls.values() if c.record.body_hash == body_hash]
    for call in open_calls:
        if not call.waiters:
            return call
    summaries = [s for s in iterate_newest_first(program) if s.body_hash == body_hash]
    for summary in summaries:
        if program.undelivered_call_ids and summary.call_id in program.undelivered_call_ids:
            program.undelivered_call_ids.remove(summary.call_id)
            return summary
    return open_calls[0] if open_calls else next(iter(summaries), None)


def build_call_record(program: Program, request: Submit, limits: Limits, now: float) -> CallRecord:
    """Validate a new call against its program. The program is not changed."""
    if program.is_finished:
        raise RequestError(
            "program_finished", f"program {program.program_id!r} is finished and takes no new call"
        )
    if program.history_bytes >= MAX_HISTORY_BYTES:
        raise RequestError(
            "program_too_large",
            f"the summaries of the {len(program.history)} final calls of program "
            f"{program.program_id!r} have reached the limit of {MAX_HISTORY_BYTES} bytes",
        )
    if len(program.open_calls) >= limits.pending_calls_per_program:
        raise RequestError(
            "too_many_pending_calls",
            f"program {program.program_id!r} has {len(program.open_calls)} unfinished calls, "
            f"and the limit is {limits.pending_calls_per_program}",
        )
    parent, depends_on = request.parent, request.depends_on
    if parent is not None and parent not in depends_on:
        depends_on = (*depends_on, parent)
    for dependency_id in depends_on:
        if dependency_id not in program.history and dependency_id not in program.open_calls:
            raise RequestError(
                "unknown_dependency",
                f"dependency {dependency_id!r} of call {request.call_id!r} has not been admitted",
            )
    if request.base_key:
        parent = _find_base(program, request.base_key)
    record = CallRecord(
        request.call_id,
        program.call_count + 1,
        request.body_hash,
        request.prompt_key,
        parent,
        not request.base_key,
        depends_on,
        request.segments,
        request.sampling,
        now,
    )
    if program.open_calls:
        records = (record, *(call.record for call in program.open_calls.values()))
        pending_bytes = sum(map(_measure_record, records))
        if pending_bytes > MAX_PENDING_BYTES:
            raise RequestError(
                "too_many_pending_calls",
                f"the parameters of the unfinished calls of program {program.program_id!r} would "
                f"take {pending_bytes} bytes, and the limit is {MAX_PENDING_BYTES}",
            )
    return record


def _measure_record(record: CallRecord) -> int:
    sampling = record.sampling
    parameter_bytes = len(sampling.options) + len(sampling.simulated_tool_calls)
    return parameter_bytes + len(record.segments) + sum(map(len, record.depends_on))


def _find_base(program: Program, base_key: PromptKey) -> str:
    if (last := program.last_completed) is not None and last.prompt_key == base_key:
        return last.call_id
    for summary in islice(iterate_newest_first(program), BASE_SEARCH_DEPTH):
        if summary.prompt_key == base_key and summary.status == "completed":
            return summary.call_id
    raise RequestError("base_unknown", f"no recent call has the prompt key {base_key!r}")


def is_parent_completed(program: Program, record: CallRecord) -> bool:
    """Return whether the call's whole prompt is already known."""
    last = program.last_completed
    if record.parent is None or (last is not None and last.call_id == record.parent):
        return True
    parent = find_call(program, record.parent)
    return isinstance(parent, CallSummary) and parent.status == "completed"
