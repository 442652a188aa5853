"""Decides what a `Submit` means: a known call, a rejection, or a new call."""

from collections.abc import Iterable, Iterator
from functools import lru_cache
from itertools import islice

from plas.protocol.call_keys import hash_id
from plas.protocol.calls import ROLLED_BACK_CAUSE, CallHashes, Error, ErrorCode, PromptKey, Submit
from plas.protocol.chat import measure_content
from plas.protocol.segments import SEGMENT_BYTES, find_context_overflow
from plas.protocol.settings import Limits
from plas.scheduler.state.commits import CommitQueue
from plas.scheduler.state.entities import OpenCall, Program
from plas.scheduler.state.history import (
    build_parent_context,
    decode_summary,
    get_text_bytes,
    iterate_newest_first,
)
from plas.scheduler.state.records import (
    DUPLICATE_SEPARATOR,
    CallRecord,
    CallSummary,
    get_client_id,
    measure_parameters,
)

# How many recent calls a full prompt can extend. A miss costs only a resend of the whole prompt.
BASE_SEARCH_DEPTH = 64
# A snapshot of a program holds the records of all its open calls.
MAX_PENDING_BYTES = 4 << 20
# A snapshot of a program holds the summaries of all its final calls, and is written in one commit.
MAX_HISTORY_BYTES = 8 << 20
# An empty message has no tokens, so the context limit alone does not bound the size of a prompt.
MAX_PROMPT_MESSAGES = 1 << 16
# Nor does it bound the bytes of images, and a copy of a conversation is one message.
MAX_CONVERSATION_BYTES = 128 << 20

_hash_name = lru_cache(maxsize=256)(hash_id)


class RequestError(Exception):
    def __init__(self, code: ErrorCode, message: str, retry_after_s: float = 0.0) -> None:
        super().__init__(message)
        self.code = code
        self.retry_after_s = retry_after_s

    def build_reply(self, request_id: int) -> Error:
        return Error(request_id, self.code, str(self), self.retry_after_s)


class CallIdReusedError(RequestError):
    def __init__(self, program: Program, call: CallRecord | CallSummary) -> None:
        message = f"call {get_client_id(call)!r} was already submitted with another body"
        super().__init__("call_id_reused", message)
        self._stored_call = _describe_hashes(program, call)
        calls = list_calls_with_id(program, get_client_id(call))
        self._stored_call.duplicates = tuple(
            _describe_hashes(program, other) for other in calls if other.call_id != call.call_id
        )

    def build_reply(self, request_id: int) -> Error:
        return Error(request_id, self.code, str(self), stored_call=self._stored_call)


def _describe_hashes(program: Program, call: CallRecord | CallSummary) -> CallHashes:
    hashes = call.request_hash, call.body_hash, call.body_mac
    last_segment = call.segments[-SEGMENT_BYTES:]
    return CallHashes(program.program_id, *hashes, call.parent, call.digest, last_segment)


def build_read_error() -> RequestError:
    return RequestError("scheduler_overloaded", "too many requests wait for a read from the store")


def reserve_snapshot(commits: CommitQueue, program: Program) -> None:
    """Raise `RequestError` unless the next commit has capacity for the history of `program`."""
    if not commits.reserve_snapshot(program):
        message = f"the next commit has no capacity for program {program.program_id!r}"
        raise RequestError("scheduler_overloaded", message)


def reserve_scan(commits: CommitQueue, program: Program, length: int) -> None:
    """Raise `RequestError` unless `CommitQueue.reserve_scan` allows a scan of `length`."""
    if not commits.reserve_scan(program.tenant, length):
        message = f"too many concurrent requests scan the calls of program {program.program_id!r}"
        raise RequestError("scheduler_overloaded", message)


def find_call(program: Program, call_id: str) -> OpenCall | CallSummary | None:
    if call_id in program.history:
        return decode_summary(program.history[call_id])
    return program.open_calls.get(call_id)


def iterate_records(
    program: Program, call_ids: Iterable[str]
) -> Iterator[CallRecord | CallSummary]:
    """Skip the IDs that the program lacks."""
    for call in filter(None, (find_call(program, call_id) for call_id in call_ids)):
        yield call.record if isinstance(call, OpenCall) else call


def list_calls_with_id(program: Program, client_id: str) -> list[CallRecord | CallSummary]:
    """Only a program that a migration has merged can have more than one."""
    duplicate_ids = (build_duplicate_id(client_id, model) for model in program.members)
    return list(iterate_records(program, (client_id, *duplicate_ids)))


def build_duplicate_id(call_id: str, model: str) -> str:
    return f"{call_id}{DUPLICATE_SEPARATOR}{model}"


def check_not_deleted(program: Program, call_id: str, code: ErrorCode = "program_deleted") -> None:
    """Raise `RequestError` with `code` if a `DeleteCall` has named the call."""
    if not (program.record.deleted_indexes and (call := find_call(program, call_id))):
        return
    if (
        call.record if isinstance(call, OpenCall) else call
    ).index in program.record.deleted_indexes:
        raise RequestError(code, f"call {call_id!r} of program {program.program_id!r} was deleted")


def find_submitted_call(program: Program, request: Submit) -> OpenCall | CallSummary | None:
    """Return the admitted call that `request` repeats, if any."""
    call = find_call(program, request.call_id)
    if call is None:
        return None
    check_not_deleted(program, request.call_id)
    known = call.record if isinstance(call, OpenCall) else call
    has_same_hashes = (known.body_hash, known.body_mac) == (request.body_hash, request.body_mac)
    if not has_same_hashes or _has_other_id_format(known, request):
        raise CallIdReusedError(program, known)
    return call


def _has_other_id_format(call: CallRecord | CallSummary, request: Submit) -> bool:
    """Return whether the gateway needs the hashes of `call` to render the IDs of its first reply.

    Those depend on the release that has admitted the call, and on whether its program was inferred.
    """
    is_inferred = request.is_inferred or request.is_indexed
    if not request.request_hash or (request.is_lookup and not is_inferred):  # It has the hashes.
        return False
    if call.request_hash is None and is_inferred:
        return True
    return call.digest is not None and bool(call.digest) != is_inferred


def find_prompt_overflow(call: OpenCall, limits: Limits) -> str | None:
    """Return an error message if the resolved prompt of `call` is too long."""
    if (message_count := len(call.prompt) // SEGMENT_BYTES) > MAX_PROMPT_MESSAGES:
        return f"the prompt has {message_count} messages, and the limit is {MAX_PROMPT_MESSAGES}"
    # A call with a `base_key` had its whole prompt in one body, which has its own limit.
    if call.record.includes_parent_output and call.parent_text_bytes > MAX_CONVERSATION_BYTES:
        return _describe_long_conversation(call.parent_text_bytes)
    limit_tokens = call.record.sampling.get_context_limit(limits.context_tokens)
    return find_context_overflow(call.prompt_tokens, limit_tokens)


def measure_conversation(commits: CommitQueue, program: Program, call: CallSummary) -> int:
    """Return the size of the input that a copy of `call` has. Raises `RequestError`."""
    reserve_scan(commits, program, len(program.history))
    text_bytes = build_parent_context(program, call)[2] + get_text_bytes(call)
    if text_bytes > MAX_CONVERSATION_BYTES:
        raise RequestError("context_limit_exceeded", _describe_long_conversation(text_bytes))
    return text_bytes


def _describe_long_conversation(text_bytes: int) -> str:
    return (
        f"the conversation that the call continues has {text_bytes} bytes, "
        f"and the limit is {MAX_CONVERSATION_BYTES}"
    )


def check_required_program(program: Program, request: Submit) -> None:
    if request.requires_program and not (program.record.call_count or program.is_deleted):
        raise RequestError("program_not_found", f"program {program.program_id!r} is unknown")


def find_program_error(program: Program, request: Submit, limits: Limits) -> RequestError | None:
    """Return the error for a new call if `program` has ended or is full."""
    if program.record.is_finished or (program.record.has_ended and request.is_inferred):
        return RequestError(
            "program_finished", f"program {program.program_id!r} is finished and takes no new call"
        )
    if program.history_bytes >= MAX_HISTORY_BYTES:
        return RequestError(
            "program_too_large",
            f"the summaries of the {len(program.history)} final calls of program "
            f"{program.program_id!r} have reached the limit of {MAX_HISTORY_BYTES} bytes",
        )
    if len(program.open_calls) >= limits.pending_calls_per_program:
        return RequestError(
            "too_many_pending_calls",
            f"program {program.program_id!r} has {len(program.open_calls)} unfinished calls, "
            f"and the limit is {limits.pending_calls_per_program}",
        )
    if program.open_calls:
        call_bytes = measure_parameters(request, _list_dependencies(request))
        if (pending_bytes := program.pending_bytes + call_bytes) > MAX_PENDING_BYTES:
            return RequestError(
                "too_many_pending_calls",
                f"the parameters of the unfinished calls of program {program.program_id!r} would "
                f"take {pending_bytes} bytes, and the limit is {MAX_PENDING_BYTES}",
            )
    return None


def _list_dependencies(request: Submit) -> tuple[str, ...]:
    parent, depends_on = request.parent, request.depends_on
    return depends_on if parent is None or parent in depends_on else (*depends_on, parent)


def build_call_record(
    program: Program, request: Submit, model: str, limits: Limits, now: float
) -> CallRecord:
    """Validate a new call against its program. The program is not changed."""
    parent, depends_on = request.parent, _list_dependencies(request)
    for dependency_id in depends_on:
        if dependency_id not in program.history and dependency_id not in program.open_calls:
            raise RequestError(
                "unknown_dependency",
                f"dependency {dependency_id!r} of call {request.call_id!r} has not been admitted",
            )
        check_not_deleted(program, dependency_id, "unknown_dependency")
    if request.base_key:
        parent = _find_base(program, request.base_key, request.is_volatile)
    elif parent is not None:
        _require_parent_text(program, parent)
    # During a reload, the gateway can have a higher limit.
    request.sampling.context_tokens = min(request.sampling.context_tokens, limits.context_tokens)
    return CallRecord(
        request.call_id,
        program.record.call_count + 1,
        request.body_hash,
        request.prompt_key,
        parent,
        not request.base_key,
        depends_on,
        request.segments,
        request.sampling,
        now,
        body_mac=request.body_mac,
        retry_key=request.retry_key,
        ends_program=request.ends_program,
        is_volatile=request.is_volatile,
        created_unix_s=request.created_unix_s,
        text_bytes=0 if request.is_volatile else measure_content(request.content),
        model_name_hash=b"" if request.model_name == model else _hash_name(request.model_name),
        model=model,
        model_name=request.model_name,
        request_hash=request.request_hash,
        response_id=request.response_id,
        retains_prompt=request.retains_prompt,
    )


def check_parent_version(program: Program, request: Submit) -> None:
    """Raise `RequestError` if `request` continues a rolled-back output of its parent."""
    if request.parent is None or request.parent_recovery_version is None:
        return
    for parent in iterate_records(program, [request.parent]):
        if parent.recovery_version != request.parent_recovery_version:
            raise RequestError("unknown_dependency", ROLLED_BACK_CAUSE)


def require_prompt_text(program: Program, summary: CallSummary) -> None:
    """Raise `RequestError` if the prompt text of the final call `summary` is not stored."""
    if not _has_stored_text(program, summary) or program.record.is_finished:
        raise build_dropped_prompt_error(summary.call_id)


def _require_parent_text(program: Program, parent_id: str) -> None:
    if (last := program.last_completed) is not None and last.call_id == parent_id:
        has_text = not last.is_volatile
    elif (parent := program.open_calls.get(parent_id)) is not None:
        has_text = not parent.record.is_volatile
    else:
        has_text = _has_stored_text(program, decode_summary(program.history[parent_id]))
    if not has_text:
        raise build_dropped_prompt_error(parent_id)


def _has_stored_text(program: Program, summary: CallSummary) -> bool:
    return summary.index > program.record.dropped_prompt_count and not summary.is_volatile


def build_dropped_prompt_error(call_id: str) -> RequestError:
    return RequestError(
        "unknown_dependency",
        f"the prompt of call {call_id!r} is no longer stored, because its request did not ask for "
        "that or its program is finished; send the whole conversation instead",
    )


def _find_base(program: Program, base_key: PromptKey, is_volatile: bool) -> str:
    """A volatile call needs only the segments of its base, because its gateway has the text.

    A prompt from before a deletion is no base, since it can have a reference to the deleted output.
    """
    last, outdated_count = program.last_completed, 0
    if program.record.deleted_indexes:
        if program.deletion_call_count is None:
            program.deletion_call_count = program.record.call_count
        outdated_count = program.deletion_call_count
    elif last is not None and last.prompt_key == base_key and (is_volatile or not last.is_volatile):
        return last.call_id
    for summary in islice(iterate_newest_first(program), BASE_SEARCH_DEPTH):
        is_match = summary.prompt_key == base_key and summary.status == "completed"
        is_match &= summary.index > outdated_count
        if is_match and (is_volatile or _has_stored_text(program, summary)):
            return summary.call_id
    raise RequestError("base_unknown", f"no recent call has the prompt key {base_key!r}")


def extends_last_call(program: Program, record: CallRecord) -> bool:
    return program.last_completed is not None and program.last_completed.call_id == record.parent


def is_parent_completed(program: Program, record: CallRecord) -> bool:
    """Return whether the call's whole prompt is already known."""
    if record.parent is None or extends_last_call(program, record):
        return True
    parent = find_call(program, record.parent)
    return isinstance(parent, CallSummary) and parent.status == "completed"
