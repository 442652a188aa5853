"""The commands of a shard's owner to an engine host, and the host's reports. `frames` carry them.

`engine` is an engine's index on its host. Durations are in model seconds.
"""

from typing import Literal

import msgspec

from plas.protocol.base import Message
from plas.protocol.cost_model import DEFAULT_COST_MODEL, MAX_NUM_SEQS, CostModel, HostTier
from plas.protocol.priority import BACKGROUND_PRIORITY, Priority
from plas.protocol.sampling import Sampling
from plas.protocol.tiers import NO_STORED_CONTEXT, NO_TIERS, StoredContext, TierEstimate

SIMULATED_MODEL = "simulated"
UNKNOWN_CONTEXT_TOKENS = 1 << 31
"""In comparisons, this stands for an `EngineSpec.context_tokens` of None."""


class EngineSpec(msgspec.Struct, array_like=True, gc=False):
    engine: int
    name: str
    """Unique in the fleet."""
    cache_tokens: int
    speed: float = 1.0
    """Step time is the cost model's divided by this. Service does not depend on it."""
    cost_model: CostModel = DEFAULT_COST_MODEL
    host_tier: HostTier | None = None
    max_num_seqs: int = MAX_NUM_SEQS
    """The number of calls that the engine runs at once."""
    model: str = SIMULATED_MODEL
    """The model's name. All enrolled engines of a cell serve the same model."""
    context_tokens: int | None = None
    """The longest prompt plus output, or None if only `Limits.context_tokens` limits them."""
    is_server: bool = False
    """A real server needs the prompt's text, and a grant for the whole call before it starts."""
    can_preempt: bool = True
    """A call displaces those of lower priority. A real server cannot do that."""
    confidence: float = 1.0
    """A step takes at least this share of its predicted time. It is 0 for an unmeasured server."""
    cell: int = 0
    """That of its host. The engine can serve the shards of any cell."""
    variants: tuple[str, ...] = ()
    """The further names that a real server lists, such as those of LoRA adapters."""
    tiers: TierEstimate = NO_TIERS
    """What the adapter has measured on a real server, whose `host_tier` is None."""
    missing_capabilities: dict[str, str] = {}
    """By each capability that a real server lacks, a message with its URL and the remedy."""
    can_add_variants: bool = False
    """Whether a real server can list a further name without a restart, or that is unknown."""


class Command(Message):
    engine: int


StreamRoute = tuple[int, int]
"""The owner's number of a gateway's connection, and the ID of the request that gets previews."""


class Dispatch(Command):
    attempt_id: int
    """Unique in the shard, across epochs. Two shards have the same one only by chance."""
    tenant: str
    program_id: str
    call_id: str
    attempt: int
    """Counts the call's attempts from 1."""
    prompt: bytes
    prompt_tokens: int
    sampling: Sampling
    attained_service_us: int
    """The priority key: reported work of the program, without this attempt."""
    ceiling_us: int
    """The engine does no work for this attempt beyond this much service."""
    waited_s: float
    """How long the call has been runnable without progress."""
    is_streaming: bool = False
    resumed_text: str = ""
    """Output of lost attempts, which a simulated engine prefills and continues."""
    resumed_tokens: int = 0
    priority: Priority = BACKGROUND_PRIORITY

    prompt_parts: bytes = b""
    """For a real server, the `Prompt.parts` after the prompt of `base_attempt_id`, as msgpack.
    If it is empty, or the host no longer has that prompt, the host sends `GetPrompt`."""
    transfer_tokens: int = 0
    """The leading prompt tokens for which a `LoadContext` is expected to follow."""
    discarded_count: int = 0
    """The earlier attempts that were aborted while a real server ran their request."""
    model_name: str = ""
    """The name under which the client has requested the model, or empty."""
    variant: str = ""
    """`model_name`, if it is known to be one of some engine's `EngineSpec.variants`."""
    stored: StoredContext = NO_STORED_CONTEXT
    """For a real server, the part of the prompt that its tiers can hold."""
    base_attempt_id: int = 0
    """An earlier attempt of the program on this host and in this generation, or 0."""
    stream_routes: tuple[StreamRoute, ...] = ()
    """They are valid until the next `Stream` or the end of the generation."""
    model: str = ""
    """The `EngineSpec.model` that the call needs. Release 0.5.0 leaves it empty."""
    longest_context_tokens: int = 0
    """If not 0, the context of a longer server, to which an overflow moves the call."""
    call_index: int = 0
    """For a real server, the call's `PromptPart.call_index`."""
    base_id: int = 0
    base_call_id: str = ""
    """With `call_index`, these fields of `Prompt` replace `base_attempt_id`."""
    streamed_tool_calls: dict[int, tuple[str, str]] | None = None
    """That of `OpenCall`. A server draws new IDs, even if it repeats the output."""


class Grant(Command):
    attempt_id: int
    ceiling_us: int


class SetService(Command):
    """Replace `Dispatch.attained_service_us` after a sibling call has reported work."""

    attempt_id: int
    attained_service_us: int


class Stream(Command):
    """Report this attempt's output as it is generated."""

    attempt_id: int
    stream_routes: tuple[StreamRoute, ...] = ()


class Abort(Command):
    """Stop the attempt and report `Finished`."""

    attempt_id: int


class Acknowledge(Command):
    """The attempt's `Finished` is committed, so the host can forget it."""

    attempt_id: int


class ReleaseContext(Command):
    """The program no longer needs its cached contexts on this engine."""

    tenant: str
    program_id: str
    kept_prompt: bytes = b""
    """It still needs the contexts with which this prompt begins."""
    frees_host: bool = False
    """Whether the copies in host memory are released too."""


class DropPrompts(Message):
    """The program has left the shard's memory, so the host must keep none of its text."""

    tenant: str
    program_id: str


class ReturnCalls(Command):
    """A faster engine has capacity: abort up to `call_count` attempts that can move there."""

    call_count: int
    context_tokens: int
    """The context limit of the faster engine."""
    attempt_ids: list[int] | None = None
    """The host sets this to the shard's own attempts, if the engine has those of other shards."""


TRANSFER_TIMEOUT_S = 2.0
"""An attempt that has no `LoadContext` this long after its `Dispatch` recomputes its context."""


class OfferContext(Command):
    """Answer with `ContextOffered`: another engine runs `attempt_id`, which needs `prompt`."""

    attempt_id: int
    prompt: bytes


class LoadContext(Command):
    """Another engine offers the first `token_count` prompt tokens. 0 withdraws its offer."""

    attempt_id: int
    token_count: int


class CountPrompt(Command):
    """Answer with `PromptCounted`. `content` and `options` are those of a `Submit`."""

    query_id: int
    tenant: str
    content: bytes
    options: bytes


class Report(Message):
    engine: int


class _TimedReport(Report, kw_only=True):
    waited_s: float = 0.0
    """For how long an unfinished attempt's call has had no token, `Dispatch.waited_s` included."""


class Work(_TimedReport):
    """Running totals of one attempt."""

    attempt_id: int
    service_us: int
    prefill_tokens: int
    decode_tokens: int
    """Output tokens of this attempt, without `Dispatch.resumed_tokens`."""


TEXT_CHANNEL = -1
REASONING_CHANNEL = -2
REFUSAL_CHANNEL = -3
LOGPROBS_CHANNEL = -4
TOKEN_IDS_CHANNEL = -5
PROMPT_TOKEN_IDS_CHANNEL = -6
"""In the last three, a delta's `text` is a JSON array, and its `offset` counts elements."""


class OutputDelta(msgspec.Struct, array_like=True, gc=False):
    """Output of a real server, which is not checkpointed because a retry cannot continue it.

    Another attempt of the call generates that output again, and can contradict it.
    """

    channel: int
    """One of the `_CHANNEL` constants, or the index of a tool call for its arguments."""
    offset: int
    """Index of the first character of `text` in its channel."""
    text: str
    tool_call_id: str = ""
    tool_name: str = ""
    """The ID and the name are set in each delta of a tool call whose `offset` is 0."""


class _ProgressBase(Work):
    text_offset: int
    """Index of the first character of `text` in the whole output, resumed text included."""
    text: str
    needs_grant: bool = False
    """Ask for a ceiling of `service_us + grant_us + prefill_us`."""
    prefill_us: int = 0
    """Work that must be granted at once, such as an uncached prefill."""
    deltas: list[OutputDelta] | None = None
    """Follows `text`, for streaming attempts only. `Stream` repeats it from 0."""
    output_tokens: int | None = None
    """Tokens of the output so far. None stands for the resumed tokens plus `decode_tokens`."""
    cached_tokens: int = 0
    """An estimate for the open request of a real server, which reports it only at the end."""


class Progress(_ProgressBase, kw_only=True):
    """Only keyword-only fields are encoded after `waited_s`, so each new field goes here."""

    prompt_tokens: int | None = None
    """A real server's own count, once a chunk has reported it."""
    continues_deltas: bool = False
    """Earlier reports have output that precedes `deltas`, so a new stream cannot start here."""


RoutedPreview = tuple[int, int, int, int, str]
"""The `request_id`, `attempt`, `channel`, `offset` and `text` of a `TextDelta`."""


class Previews(msgspec.Struct, gc=False):
    """Each item extends a channel that a `Progress` has started. Its work is in the next one."""

    items_by_connection: dict[int, list[RoutedPreview]]
    """By the first field of a `StreamRoute`."""
    token_counts: dict[int, int]
    """By attempt ID, the `Progress.output_tokens` at the latest item of each open stream."""


class PreviewBatches(Message):
    """The form in which a host sends an engine's `Previews`."""

    engine: int
    preview_count: int
    batches: dict[int, bytes]
    """An element of `TextDeltas.batches` for each connection that a `StreamRoute` names."""
    token_counts: bytes
    """As msgpack, which the owner decodes only if a call ends early."""


CONTEXT_OVERFLOW_PREFIX = "context_limit_exceeded: "
"""Starts the cause of a failure if the prompt exceeds the engine's context length."""

UNLISTED_VARIANT_CAUSE = "no server lists the requested model"
"""The cause of a failure if the engine lacks `Finished.variant`."""

SERVER_QUEUE_CAUSE = "the server queued the request"

OVERLOAD_STATUSES = (429, 503)
"""A real server is full or limits its rate. vLLM answers 503 beyond `--max-num-queued-reqs`."""

Outcome = Literal[
    "completed",
    "failed",  # Final: the engine rejects the call, and would reject it again.
    "aborted",  # Not the call's fault: an `Abort`, a long wait or a faulty server. It is retried.
    "errored",  # A healthy server failed on this call. It is retried a few times, elsewhere.
    "interrupted",  # A server that can be faulty failed on this call. It counts as `lost` does.
    "lost",  # The engine stopped during the call, which is charged its ceiling and retried.
]


class Finished(Work):
    outcome: Outcome
    text: str
    """The whole output, resumed text included."""
    output_segment: bytes
    """The output as the next prompt holds it."""
    finish_reason: str
    """As in chat completions; for any outcome but `completed`, the cause."""
    cached_tokens: int
    engine_s: float
    queue_s: float
    max_wait_s: float
    """Includes `Dispatch.waited_s` in the wait for the first token."""
    was_promoted: bool = False
    tool_calls: bytes = b""
    prompt_tokens: int | None = None
    """A real server's own count."""
    stop_sequence: str | None = None
    """The string of the option `stop` that ended the output, if a real server names it."""
    reasoning: str = ""
    error_status: int | None = None
    """The HTTP status with which a real server rejected the call."""
    unconfirmed_service_us: int = 0
    """Service beyond `service_us` that a real server may have given. It is charged (P3), and is
    not reported work."""
    first_token_s: float | None = None
    """From the arrival at the engine to the first output token of this attempt."""
    output_tokens: int | None = None
    """Tokens of the whole output. None stands for the resumed tokens plus `decode_tokens`."""
    shared_tokens: int = 0
    """An estimate of `cached_tokens`, for a real server that does not report them."""
    details: bytes = b""
    """The JSON of a real server's `AnswerDetails`, or empty."""
    was_rejected: bool = False
    """A real server answered an earlier request of this attempt with 429 or 503."""
    variant: str = ""
    """That of `Dispatch`, which the host can have set."""
    token_data: bytes = b""
    """The result of `encode_token_data`, or empty without `Sampling.returns_token_data`."""


class EngineStatus(Report):
    """An engine's load, for placement and dashboards. The shard passes it to its policy unread."""

    used_cache_tokens: int
    running_count: int
    waiting_count: int
    unshared_ratio: float = 1.0
    """Cache tokens of the running calls over their context tokens: below 1 if they share."""
    evicted_programs: list[tuple[str, str]] = []
    """Tenant and ID of each program that has lost its last context since the previous status."""
    spec: EngineSpec | None = None
    """Replaces the engine's specification after a measurement of a real server has changed it."""
    blocked_s: float = 0.0
    """If all slots of a real server hold requests that cannot be preempted, the longest time that
    one of its calls can hold a slot."""
    excluded_tenants: tuple[str, ...] = ()
    """The tenants whose long streams get none of the remaining slots of a real server."""
    excluded_count: int = 0
    """The part of `waiting_count` that is such streams."""
    output_tokens: int = 0
    """On a real server, the part of `used_cache_tokens` that `unshared_ratio` omits: the outputs
    so far. It is below the size of the cache."""


class EngineShare(Report):
    """The part of an engine that one shard has. Without this report, it has the whole engine."""

    fraction: float = 1.0
    """Of the time for promoted calls. The shards' fractions add up to 1."""
    shard_count: int = 1
    is_borrowed: bool = False
    """Another shard is the engine's primary shard, which counts it in the statistics."""
    other_call_count: int = 0
    other_tokens: int = 0
    """The attempts of the other shards, and their prompt tokens."""
    other_slot_count: float = 0.0
    """The sum of the other shards' `PoolClaim.slot_count`."""
    own_slot_count: float = 0.0
    """The shard's claim from which the host has computed `fraction`."""
    other_spare_call_count: int = 0
    other_spare_tokens: int = 0
    """The parts of `other_call_count` and `other_tokens` in the excess and batch classes."""
    other_batch_slot_count: float = 0.0
    own_batch_slot_count: float = 0.0
    """The parts of the two claims that batch programs hold."""

    def select_class(self, is_batch: bool) -> "EngineShare":
        """Return the share if only batch programs had claims, or only interactive ones."""
        own_count, other_count = self.own_batch_slot_count, self.other_batch_slot_count
        if not is_batch:
            if not (own_count or other_count):
                return self
            own_count = self.own_slot_count - own_count
            other_count = self.other_slot_count - other_count
        return EngineShare(
            self.engine,
            compute_fraction(own_count, other_count, self.shard_count),
            self.shard_count,
            other_slot_count=other_count,
            own_slot_count=own_count,
        )


def compute_fraction(own_slot_count: float, other_slot_count: float, shard_count: int) -> float:
    """Divide an engine by the shards' claims, to each of which one slot is added."""
    return (own_slot_count + 1) / (own_slot_count + other_slot_count + shard_count)


WHOLE_ENGINE = EngineShare(0)


class ContextOffered(Report):
    """The engine holds the first `token_count` tokens of the prompt of an `OfferContext`."""

    attempt_id: int
    token_count: int


class PromptCounted(Report):
    query_id: int
    token_count: int | None
    """None if the server has no route that counts tokens, or on an `error`."""
    error: str = ""
    is_invalid: bool = False
    """The server rejects the prompt, and would reject it again."""


class EngineJoined(Message):
    spec: EngineSpec


class EngineDraining(Report):
    """Dispatch no more calls to this engine. The owner answers with `Drained` once it is idle."""


class Poll(Command):
    """A client asked how far an attempt is. Report any new progress, and then `Polled`."""

    attempt_id: int


class Polled(Report):
    attempt_id: int


class Drained(Command):
    """The engine has no open attempt and has left the shard."""


class AttachEngine(Command):
    """Let the shard with the address `target` use the engine too."""

    target: tuple[int, int]
    is_primary: bool


class DetachEngine(Command):
    """Drain the engine from this shard, unless no other shard can use it."""


class EngineFailed(Report):
    """The engine has left the shard, and its open attempts are lost."""


class Snapshot(Message):
    specs: list[EngineSpec]
    draining: list[int]
    attempts: list[Progress | Finished]
    """Every attempt that the host has received and the owner has not acknowledged.

    A `Progress` has no deltas. It can lack its text, or stand for a result, which then follows.
    """


EngineCommand = (
    Dispatch
    | Grant
    | SetService
    | Stream
    | Abort
    | ReleaseContext
    | ReturnCalls
    | OfferContext
    | LoadContext
)
_ForwardedReport = Progress | Finished | EngineStatus | ContextOffered | PromptCounted
EngineReport = _ForwardedReport | Previews
AttachmentCommand = AttachEngine | DetachEngine
HostCommand = (
    EngineCommand | AttachmentCommand | Acknowledge | Drained | Poll | CountPrompt | DropPrompts
)
HostReport = (
    _ForwardedReport
    | PreviewBatches
    | EngineJoined
    | EngineShare
    | EngineDraining
    | EngineFailed
    | Snapshot
    | Polled
)
