"""Messages between gateways and schedulers.

Every request is idempotent. A gateway resends its unanswered requests whenever the owner of their
shard changes or its connection to the owner is replaced. Every reply leaves the scheduler after a
fenced commit that follows the request, except `ShardStats`, `TextDelta` and the errors `not_owner`
and `scheduler_overloaded`.
"""

from enum import IntEnum
from typing import Literal

import msgspec

from plas.protocol.base import Message, Reply
from plas.protocol.engines import TEXT_CHANNEL
from plas.protocol.moves import ResizeReply
from plas.protocol.multiplex import ConnectionId
from plas.protocol.sampling import Sampling
from plas.protocol.statistics import (
    ShardStats,
)
from plas.protocol.usage import ShardUsage

PromptKey = int | bytes
"""An opaque key of a whole prompt. 0 means none."""

PROMPT_LOST_CAUSE = "no gateway holds the call's prompt any more"
"""The `Call.error` of a call that is cancelled because a `PromptNeeded` had no answer."""
ABANDONED_CAUSE = "the client left and did not retry"
"""The `Call.error` of a call with a `retry_key` that is cancelled because no request waits."""
OUTPUT_LOST_CAUSE = "a failure lost output that had already been streamed"
"""The `Call.error` of a call with a `retry_key` whose only requests have got `stream_diverged`."""
ROLLED_BACK_CAUSE = "a restore has rolled back its output"
"""Why a response ID with another `Call.recovery_version` names no stored response."""

CallStatus = Literal["waiting", "running", "completed", "cancelled", "failed"]
ErrorCode = Literal[
    "not_owner",  # The scheduler does not own the shard. The gateway resends to the next owner.
    "base_unknown",  # `Submit.base_key` matches no call. The gateway resends the whole prompt.
    "other_program",  # The call continues `Error.program_id`. The gateway submits it there.
    "forwarded",  # The program is stored as `Error.program_id`. The gateway resends under that ID.
    "outcome_unknown",  # A resubmission of the change can have been answered.
    "connection_replaced",  # The client has resent the request on a later connection.
    "model_required",  # `model_name` selects several calls, or only some of the program's.
    "model_not_found",  # No served model has the name or alias `model_name`.
    "idle_program",  # `Submit.alias` names `Error.program_id`, which has left memory.
    "program_not_found",
    "call_not_found",
    "program_deleted",
    "program_finished",
    "program_rejected",
    "program_too_large",
    "call_id_reused",
    "call_claimed",  # The result belongs to another request. See `GetCall.claimant`.
    "stream_diverged",  # The request's previews are of a sampled output that has been lost.
    "data_lost",  # The store has lost a row that the request needs.
    "unknown_dependency",
    "context_limit_exceeded",
    "too_many_pending_calls",
    "scheduler_overloaded",
    "shard_at_capacity",  # Too many programs have an open call. The client retries.
    "internal_error",  # The request has stopped the shard twice, and is refused.
    "root_outdated",  # The shard's fleet version exceeds `Submit.root_version`.
]


class Wait(IntEnum):
    """Which replies a request for a call gets. Timeouts belong to the gateway."""

    NONE = 0  # One `CallState`, final or not.
    FINAL = 1  # One final `CallState`.
    STREAM = 2  # For an open call, `Admitted` and `TextDelta`s from offset 0. Then like FINAL.
    ADMISSION_AND_FINAL = 3  # Like STREAM, without the `TextDelta`s.


class Request(Message):
    request_id: int
    """Unique on its connection."""
    shard: int
    tenant: str
    program_id: str


class Submit(Request):
    """Admit a call, or join the admitted call that has the same `call_id`."""

    call_id: str
    body_hash: int
    """Unsigned 64-bit hash of everything that defines the call."""
    segments: bytes
    """The messages that are new in this call."""
    content: bytes
    """The text of those messages: a JSON array in chat completions format, or its zstd frame.

    Tool definitions are a leading message `{"role": "tools", "content": [...]}`.
    """
    sampling: Sampling
    wait: Wait = Wait.NONE
    parent: str | None = None
    """The prompt starts with this call's prompt and output."""
    depends_on: tuple[str, ...] = ()
    prompt_key: PromptKey = 0
    """The key of this call's whole prompt, by which a later call can extend it."""
    base_key: PromptKey = 0
    """If not 0, the prompt starts with the prompt, without the output, that has this key."""
    is_retry: bool = False
    """The client marks the request as a retry, so it can join a call whose output it has seen."""
    body_mac: bytes = b""
    """A key ID, a keyed hash of the call's translation, and an unkeyed suffix.

    The request joins a call only if this and `body_hash` are equal. Otherwise the gateway gets the
    call's hashes, and submits those if it finds that the request is a repeat."""
    retry_key: bytes = b""
    """A keyed hash of the tenant and the whole body, set only if the gateway generated `call_id`.

    No client can name such a call, so the shard cancels it if nobody waits for its result.
    """
    is_inferred: bool = False
    """The gateway chose `program_id`, and starts a successor if this program takes no new call.

    The call ID then names one call in all programs that have the root of `program_id`.
    """
    ends_program: bool = False
    """The program ends if this call completes without tool calls."""
    alias: bytes = b""
    """If `program_id` does not exist, the call joins the active program that has this alias."""
    is_session_alias: bool = False
    """Register the program that admits the call under `alias`. Otherwise an inferred program is
    registered under the last segment of a completed call's prompt plus its output segment."""
    retains_prompt: bool = True
    """Whether a later call can name this one as its `parent`, which needs the prompt's text."""
    call_digest: bytes = b""
    """The result of `compute_call_digest`, if the request has a `prompt_cache_key`."""
    is_first_send: bool = False
    """The gateway has generated `call_id`, and no shard can have admitted it yet."""
    is_lookup: bool = False
    """Admit nothing. If the call is unknown, the reply is the error `call_not_found`."""
    is_volatile: bool = False
    """`content` is not stored, and the gateway keeps the body to answer a `PromptNeeded`.

    This requires a `retry_key`, and excludes `parent` and `retains_prompt`.
    """
    requires_program: bool = False
    """If the call would be the first of its program, the reply is the error `program_not_found`."""
    created_unix_s: int = 0
    """The creation time that every response to the call reports."""
    connection_id: ConnectionId | None = None
    """The SDK's connection on which the request arrived."""
    model_name: str = ""
    """The request's `model`, or empty if it has none. The admitting commit resolves it."""
    parent_model: str = ""
    """The model in the response ID of `parent`, like `GetCall.model_name`."""
    is_indexed: bool = False
    """Only a shard sets this: its call index says that `program_id` has admitted the call."""
    table_version: int = 0
    """That of the gateway's model table. A shard with an earlier one replies with a `Redirect`."""
    request_hash: bytes = b""
    """If the client chose `call_id`, a hash of the request's route and bytes."""
    response_id: bytes = b""
    """What a response of the Responses API shows of its request, which includes most of its ID."""
    ignores_idle_program: bool = False
    """The gateway has already tried the program of an `idle_program` error."""
    is_batch: bool = False
    """The request asks for the batch class, which matters only in a program's first call."""
    waits_for_admission: bool = False
    """A new batch program gets an `AdmissionPending` instead of the error `program_rejected`."""
    session_hash: str = ""
    """If `program_id` does not exist, it gets a forwarding record to this session's slot."""
    is_diverted: bool = False
    """The root of `program_id` is a fallback for that of the request. See `Announcement`."""
    forwarded_version: int | None = None
    """The gateway's map version before it read the forwarding record that gave it `program_id`.

    A later recovery can have lost that record, so the request then starts no program."""
    root_version: int = 0
    """The gateway's fleet version, if another one would give the call ID another root.

    A shard with an earlier version replies with a `Redirect`. One with a later version admits no
    call, so no call is admitted under a former root after a lookup there."""
    retry_count: int = 0
    """Of an SDK's diverted retry. The shard admits it, despite `requires_program`, exactly if it
    has rejected the previous attempt."""
    parent_recovery_version: int | None = None
    """The `Call.recovery_version` that `parent` must have, if a response ID has named it."""


class GetCall(Request):
    call_id: str
    wait: Wait = Wait.NONE
    connection_id: ConnectionId | None = None
    claimant: str = ""
    """If this resends a `Submit` with a `retry_key`, its `call_id`. The reply is the error
    `call_claimed` if another request has joined the call since."""
    model_name: str = ""
    """Selects among the calls of a migrated program that have the same `call_id`."""
    has_output: bool = False
    """This resends a stream that has got previews, of which a new owner knows nothing."""


class CancelCall(Request):
    """The reply is not final while the call has unfinished dependencies."""

    call_id: str
    connection_id: ConnectionId | None = None
    model_name: str = ""
    """That of `GetCall`."""
    arrived_at: float | None = None


class DeleteCall(CancelCall):
    """Cancel the call, and treat it like one of a deleted program. The reply is a `CallDeleted`.

    Its text stays in the prompts of its children. An inferred program ends with its last call.
    """


class GetResults(Request):
    after_sequence: int
    limit: int
    wait: bool = False
    """Hold the reply until there is a result, or the program has finished without one."""
    connection_id: ConnectionId | None = None


class GetProgram(Request):
    connection_id: ConnectionId | None = None


class FinishProgram(Request):
    """Reject new calls. Admitted calls still run. The reply is a `ProgramState`."""

    connection_id: ConnectionId | None = None
    model_name: str = ""
    """If not empty, nothing changes unless this name selects the model of every call."""
    arrived_at: float | None = None


class DeleteProgram(Request):
    """The reply is a `ProgramState`; for a program that is already deleted, an `Error`."""

    connection_id: ConnectionId | None = None
    model_name: str = ""
    """That of `FinishProgram`."""
    arrived_at: float | None = None


ChangeRequest = CancelCall | FinishProgram | DeleteProgram
"""`arrived_at` is the result of `Exchange.estimate_send_time`, as at most the owner's
`Announcement.wall_time`. Until it is sent, it is on the gateway's monotonic clock."""


class Unsubscribe(Request):
    """Drop the waiting request `request_id`. The call continues. There is no reply."""


class AbandonCall(Request):
    """Keep the result for a retry, because its request has ended without it. No reply is needed."""

    call_id: str
    claimant: str
    """That of `GetCall`."""
    retry_key: bytes
    is_waiting: bool = False
    """The request `request_id` has not ended, but its gateway has dropped the result, and will ask
    for it again. A retry gets the result only after an `Unsubscribe` or that gateway's failure."""


class SupplyPrompt(Request):
    """Answer the `PromptNeeded` of the waiting request `request_id`. There is no reply."""

    content: bytes
    """`Submit.content` of the whole prompt."""


class GetPrompt(Request):
    """Ask for the prompt text of a running call, or the prompt and output of a completed one."""

    call_id: str
    model_name: str = ""
    """That of `GetCall`."""
    page_call_id: str = ""
    """If not empty, ask only for the page that ends with this call, or this ancestor."""
    page_has_output: bool = False
    """Whether that page ends with the output of `page_call_id`."""
    known_ids: tuple[int, ...] = ()
    """The `compute_prompt_id` of each prefix that the sender has. A page starts after one."""


class CountTokens(Request):
    """Ask for a `TokenCount`. `program_id` only selects a shard, and no program is involved."""

    content: bytes
    options: bytes
    """These are `Submit.content` of a whole prompt, and `Sampling.options`."""
    model_name: str = ""
    table_version: int = 0
    """This field and the previous one are those of `Submit`."""


class Timing(msgspec.Struct, array_like=True, gc=False):
    """Where a call spent its time, in model seconds (wall seconds times the time scale)."""

    admitted_s: float = 0.0
    """Since the admission of the program."""
    dependency_wait_s: float = 0.0
    shard_queue_s: float = 0.0
    engine_s: float = 0.0
    """From arrival at an engine to the last token, as the engine measured it."""
    engine_queue_s: float = 0.0
    """The part of `engine_s` in which the call was waiting or preempted."""
    max_wait_s: float = 0.0
    """The longest time for which the call was runnable without a new output token."""
    was_promoted: bool = False
    engine: str = ""
    elapsed_s: float = 0.0
    """From admission to the result. What the other fields leave of it was spent in earlier
    attempts and commits."""
    earlier_queue_s: float = 0.0
    """The time for which earlier attempts waited at their engines."""


class Call(msgspec.Struct, array_like=True, gc=False):
    """A call as clients see it. The store keeps final calls in this form."""

    call_id: str
    status: CallStatus
    sequence: int
    """0 until the call is final."""
    prompt_tokens: int
    cached_tokens: int
    output_tokens: int
    prefill_tokens: int
    """Prefill work of all attempts, recomputes included."""
    attempt_count: int
    timing: Timing
    text: str = ""
    tool_calls: bytes = b""
    """A JSON array in chat completions format, or empty."""
    finish_reason: str | None = None
    error: str | None = None
    stop_sequence: str | None = None
    reasoning: str = ""
    error_status: int | None = None
    """The HTTP status with which a real server rejected the call."""
    model: str = ""
    """The model that runs the call. It can be empty in a result of release 0.4.0 or earlier."""
    details: bytes = b""
    """The JSON of a real server's `AnswerDetails`, or empty."""
    created_unix_s: int = 0
    """That of the call's first `Submit`, or 0 if it precedes store schema 12."""
    response_id: bytes = b""
    """That of the call's first `Submit`, or empty if it precedes store schema 15."""
    token_data: bytes = b""
    """That of `Finished`."""
    is_batch: bool = False
    """That of its program."""
    recovery_version: int = 0
    """Of the fleet's last recovery at its admission, or of its store's while it was open.

    It tells an output apart from another one of the same call that a restore has rolled back. It
    is 0 before fleet version 6."""


class CallHashes(msgspec.Struct, array_like=True, gc=False):
    """What a shard has stored of a call's request. The fields are those of `CallRecord`."""

    program_id: str
    request_hash: bytes | None
    body_hash: int
    body_mac: bytes
    parent: str | None
    digest: bytes | None
    last_segment: bytes
    duplicates: "tuple[CallHashes, ...]" = ()
    """The program's calls with the same ID in other models, from release 0.3.0 or 0.4.0."""


class CallState(Reply):
    call: Call
    program_id: str = ""
    """The call's program. It can be empty if it is the request's."""


class CallDeleted(Reply):
    pass


class Admitted(Reply):
    """The call is durable and not final."""

    call_id: str
    """Differs from that of a `Submit` that has joined another call as a retry."""
    prompt_tokens: int
    model: str = ""
    program_id: str = ""
    """The call's program. It can be empty if it is the request's."""
    is_volatile: bool = False
    created_unix_s: int = 0
    response_id: bytes = b""
    """This field and the two before it are those of the call's first `Submit`."""
    is_batch: bool = False
    recovery_version: int = 0


class AdmissionPending(Reply):
    """The batch program of a `Submit` waits, and nothing of it is stored.

    A `Redirect` follows when a resend would be admitted. An `Unsubscribe` ends the wait.
    """


class PromptNeeded(Reply):
    """A server needs the text of the volatile call for which the request waits."""


class TextDelta(Reply):
    """A preview of the output. After a failover it can repeat or contradict earlier previews."""

    offset: int
    """Index of the first character of `text` in its channel."""
    text: str
    channel: int = TEXT_CHANNEL
    """This field and the following ones are those of `OutputDelta`."""
    tool_call_id: str = ""
    tool_name: str = ""
    attempt: int = 0
    """The `Dispatch.attempt` that has produced it."""


class TextDeltas(Reply):
    """The previews of many requests, none with the offset 0. Its own `request_id` is 0.

    The owner has not read them. A preview counts only if the latest `TextDelta` of its request had
    the same `attempt`, because the host of a replaced attempt can still send some.
    """

    batches: list[bytes]
    """Each is a msgpack array of `RoutedPreview`."""


class Results(Reply):
    calls: list[Call]


class ProgramState(Reply):
    status: Literal["active", "finished", "deleted"]
    call_count: int
    prefill_tokens: int
    decode_tokens: int
    service_us: int
    """Settled service plus the grants of open attempts."""
    open_calls: list[Call]
    rejection_count: int = 0
    rejected_s: float = 0.0
    """From the program's first rejection to its admission."""
    has_partial_history: bool = False
    """Whether those two can lack rejections, or the calls' times an outage."""
    is_batch: bool = False


class PromptPart(msgspec.Struct, array_like=True, gc=False):
    content: bytes
    """`Submit.content` of one call."""
    output: Call | None
    """The call whose output follows `content` in the prompt, if any."""
    call_index: int = 0
    """Counts the program's calls from 1. Release 0.5.0 leaves it 0."""


def compute_prompt_id(call_index: int, has_output: bool) -> int:
    """Return the number, unique in its program, of a call's prompt with or without its output."""
    return 2 * call_index + has_output


class Prompt(Reply):
    parts: list[PromptPart]
    model_name: str = ""
    """For a final call, the `Submit.model_name` under which any program continues it."""
    base_id: int = 0
    """The `compute_prompt_id` of the prefix that precedes `parts`, or 0 if none does."""
    base_call_id: str = ""
    """The call with which that prefix ends."""
    text_bytes: int = 0
    """For a final call, the uncompressed size of its own and its ancestors' input."""


class TokenCount(Reply):
    token_count: int | None
    """None if the shard's engines have no tokenizer to ask, or on an `error`."""
    error: str = ""
    """Why the server rejects the prompt."""


class Error(Reply):
    code: ErrorCode
    message: str
    retry_after_s: float = 0.0
    """In model seconds."""
    program_id: str = ""
    """The program to resend to. With `program_finished`, the session's last one if it has ended."""
    stored_call: CallHashes | None = None
    """For the code `call_id_reused`. The gateway can still find that the request repeats it."""


ProgramRequest = (
    Submit
    | GetCall
    | CancelCall
    | DeleteCall
    | GetResults
    | GetProgram
    | FinishProgram
    | DeleteProgram
    | Unsubscribe
    | AbandonCall
    | SupplyPrompt
    | GetPrompt
    | CountTokens
)
AnyReply = (
    CallState
    | CallDeleted
    | Admitted
    | AdmissionPending
    | PromptNeeded
    | TextDelta
    | TextDeltas
    | Results
    | ProgramState
    | Prompt
    | TokenCount
    | Error
    | ShardStats
    | ResizeReply
    | ShardUsage
)
