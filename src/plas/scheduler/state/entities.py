"""A shard's in-memory state: programs, their open calls and attempts, and engines."""

from enum import Enum, auto

import msgspec

from plas.protocol.calls import PromptKey, Wait
from plas.protocol.engines import WHOLE_ENGINE, EngineShare, EngineSpec, EngineStatus
from plas.protocol.tiers import StoredContext
from plas.scheduler.state.records import (
    AbandonmentRecord,
    AttemptRecord,
    CallRecord,
    CallUpdate,
    PhaseTimes,
    ProgramRecord,
)
from plas.store.interface import ProgramStatus

ANY_ALIAS = ""
"""As a key of `ProgramRecord.alias_models`, stands for every alias that is not a key."""
NO_PHASE_TIMES = PhaseTimes()


class CallPhase(Enum):
    BLOCKED = auto()  # A dependency is not final.
    HELD = auto()  # It is runnable, but the hosts have not attached since a takeover.
    DEFERRED = auto()  # It is runnable, but its program is at the limit on concurrent calls.
    ISOLATED = auto()  # It is runnable, but another call that keeps being lost runs first.
    SUSPENDED = auto()  # It is runnable, but waits for an engine, its prompt, a retry or an export.
    QUEUED = auto()  # The policy has it.
    BOUND = auto()  # It has an open attempt.
    FINAL = auto()


class Waiter(msgspec.Struct, gc=False, eq=False):
    """The origin of a request."""

    peer: int
    request_id: int
    wait: Wait = Wait.NONE
    program_id: str = ""
    """Named in replies, if the call can be in another program than the request's."""
    target: "OpenCall | Program | None" = None
    """The call, or the program for whose result after `after_sequence`, the request waits."""
    after_sequence: int = 0
    commit_number: int = 0
    """For a stream, the commit that sends its latest reply."""
    previewed_id: int | None = None
    """For a stream, the ID of the attempt that has produced its latest preview."""
    has_output_start: bool = False
    """For a stream, whether a real server's deltas have reached it from the start."""


class EngineHandle(msgspec.Struct, gc=False, eq=False):
    """An engine as its shard's owner knows it."""

    spec: EngineSpec
    incarnation: int
    """Identifies the host process."""
    attempt_count: int = 0
    is_draining: bool = False
    status: EngineStatus | None = None
    previewed_token_counts: bytearray = bytearray()
    """The latest `PreviewBatches.token_counts`, which `count_previewed_tokens` decodes."""
    policy_state: object = None
    is_enrolled: bool = False
    """Whether it has joined the pool of its model, which the fleet must have."""
    has_slow_link: bool = False
    share: EngineShare = msgspec.field(default_factory=lambda: WHOLE_ENGINE)


class CompletedCall(msgspec.Struct, gc=False):
    """What a follow-up needs of its parent, without decoding the program's history."""

    call_id: str
    prompt_key: PromptKey
    prompt: bytes
    prompt_tokens: int
    output_segment: bytes
    is_volatile: bool
    text_bytes: int
    """The size of the stored input of the call and its ancestors."""


class DecodedChain(msgspec.Struct, gc=False):
    """The chain of final calls that a program has decoded last, which a fan-out shares."""

    prompt: bytearray = bytearray()
    """The prompt of its last call."""
    sizes: dict[str, tuple[int, int]] = {}
    """Per call, oldest first: the bytes of its whole prompt's segments and of its text."""


class PoolMember(msgspec.Struct, gc=False, eq=False):
    """A program's state in one model. A reference to the program would form a cycle."""

    tenant: str
    program_id: str
    model: str
    service_us: int = 0
    """This model's share of `ProgramRecord.attained_service_us`."""
    last_engine: str = ""
    """Name of the engine of its latest attempt. It is stored, so it survives a takeover."""
    awaits_tool_results: bool = False
    """Whether an inferred program's turn continues in this model."""
    open_call_count: int = 0
    runnable_count: int = 0
    """Open calls whose dependencies are final."""
    scheduled_count: int = 0
    """Calls that the policy has queued or bound."""
    deferred_calls: dict["OpenCall", None] | None = None
    """Runnable calls beyond the limit on concurrent calls."""
    policy_state: object = None


class Program(msgspec.Struct, gc=False, eq=False):
    key: str
    tenant: str
    program_id: str
    record: ProgramRecord
    last_active_at: float
    is_deleted: bool = False
    is_live: bool = False
    """Whether its pools know it. A program that was loaded only to be read is not live."""
    open_calls: dict[str, "OpenCall"] = {}
    attempts: dict[int, "Attempt"] = {}
    """Open attempts by ID. The attempt of a cancelled call stays open until its engine reports."""
    history: dict[str, bytes] = {}
    """The encoded `CallSummary` of each final call, in sequence order."""
    history_bytes: int = 0
    logged_prompts: bytearray = bytearray()
    """The `PACKED_LOCATION` of each of its last calls. Earlier calls' prompts are archived."""
    last_completed: CompletedCall | None = None
    members: dict[str, PoolMember] = {}
    """By model, in the order of their first calls."""
    inherited_engines: dict[str, str] | None = None
    """By model, the `last_engine` of the program whose conversation it continues."""
    result_waiters: dict[int, dict[Waiter, None]] | None = None
    """The waiters for results, by their `after_sequence`."""
    pending_bytes: int = 0
    """The size of the parameters of its open calls."""
    forwarding_hash: str = ""
    """If set, this is a tombstone, and the program is stored in the slot of that session hash."""
    unstored_call_keys: list[bytes] = []
    """Its entries in the call index that have no row yet."""
    abandonments: dict[str, AbandonmentRecord] = {}
    """By call ID. A program that has ended stays live while it has any."""
    sent_result_count: int = 0
    """Its results that can still be abandoned. Until then, no second copy of it is loaded."""
    tombstone: tuple[ProgramStatus, bytes] | None = None
    """If `is_deleted`, the status and the state of its row."""
    erased_call_count: int | None = None
    """An erasure follows the calls up to this index. None if the last one can precede its load."""
    deletion_call_count: int | None = None
    """The `call_count` at the last deletion of a call. None if that can precede its load."""
    decoded_chain: DecodedChain | None = None

    def get_member(self, model: str = "") -> PoolMember:
        """Return the member for a record's `model`. If that is empty, return the first one."""
        return self.members[model] if model else next(iter(self.members.values()))

    def expects_calls(self) -> bool:
        record = self.record
        return not (record.is_finished or (record.has_ended and record.is_inferred))


def create_program(key: str, tenant: str, program_id: str, now: float) -> Program:
    """Return a program without a call."""
    record = ProgramRecord(now, 0, 0, 0, 0, 0, 0.0, "", False, [], [], retains_prompts=False)
    return Program(key, tenant, program_id, record, now)


class OpenCall(msgspec.Struct, gc=False, eq=False):
    """An admitted call that is not final."""

    program: Program
    member: PoolMember
    record: CallRecord
    prompt: bytes = b""
    """The whole prompt. It is set, with `prompt_tokens`, when the call becomes runnable."""
    prompt_tokens: int = 0
    parent_tokens: int = 0
    """How many of `prompt_tokens` come from an earlier call of the program."""
    stored: StoredContext | None = None
    """What the policy knows of the prompt's earlier uses. With None, only the parent counts."""
    parameter_bytes: int = 0
    """Its part of `Program.pending_bytes`."""
    parent_text_bytes: int = 0
    """The size of the stored input of its ancestors."""
    runnable_at: float = 0.0
    wait_started_at: float = 0.0
    """When the call became runnable or was last known to make progress."""
    phase_times: PhaseTimes = NO_PHASE_TIMES
    blocker_count: int = 0
    """Dependencies that are not final."""
    dependents: list["OpenCall"] | None = None
    attempt: "Attempt | None" = None
    waiters: dict[Waiter, None] = {}
    streams: tuple[Waiter, ...] = ()
    """The `waiters` that get previews."""
    streamed_tool_calls: dict[int, tuple[str, str]] | None = None
    """By index, the ID and the name of each tool call that a stream has got."""
    polls: list[Waiter] | None = None
    """Requests for the call's state that wait for its engine's next report."""
    is_streaming: bool = False
    awaits_prompt: bool = False
    """Whether it gets no attempt until a gateway has supplied its volatile prompt."""
    engine_name: str = ""
    policy_state: object = None
    phase: CallPhase = CallPhase.BLOCKED
    logged_state: CallUpdate | None = None
    """The state of `record` in the log, or None before the call's first commit."""
    error_count: int = 0
    repeated_error_count: int = 0
    first_errored_at: float = 0.0
    retry_at: float = 0.0
    loss_count: int = 0
    shared_loss_count: int = 0
    lost_at: float = 0.0
    discarded_count: int = 0
    rejection_count: int = 0
    first_rejected_at: float = 0.0
    """The attempts that have failed under this owner, as `retries` counts them."""
    avoided_engines: tuple[str, ...] = ()
    """Names of the engines on which its latest attempts failed. Placement prefers others."""
    min_context_tokens: int = 0
    """The call needs an engine whose `context_tokens` exceeds this."""
    overflowed_engines: tuple[str, ...] = ()
    """Names of the servers without a stated context length that have found the prompt too long."""
    known_prompt_tokens: int = 0
    """While its parent is open, the size of its prompt without the outputs that are not final."""
    cached_tokens: int = 0
    """That of its latest `Progress`."""
    server_prompt_tokens: int = 0
    """A real server's count of the prompt, once one has reported it."""

    def get_attempt_id(self) -> int | None:
        return None if self.attempt is None else self.attempt.record.attempt_id

    def measure_phase_s(self, now: float) -> float:
        """Return the time so far for which the call is blocked, in its shard or on an engine."""
        return max(0.0, now - self.record.admitted_at - self.phase_times.total_s)

    def sum_phase_times(self, now: float, engine_queue_s: float = 0.0) -> PhaseTimes:
        """Include the current phase. `engine_queue_s` is the wait of an attempt that has ended."""
        times, duration_s = self.phase_times, self.measure_phase_s(now)
        if not duration_s:
            return times
        is_blocked, is_bound = self.phase is CallPhase.BLOCKED, self.phase is CallPhase.BOUND
        return PhaseTimes(
            times.total_s + duration_s,
            times.dependency_wait_s + duration_s * is_blocked,
            times.shard_queue_s + duration_s * (not (is_blocked or is_bound)),
            times.earlier_queue_s + min(engine_queue_s, duration_s),
        )

    def end_phase(self, now: float, engine_queue_s: float = 0.0) -> None:
        self.phase_times = self.sum_phase_times(now, engine_queue_s)


class Attempt(msgspec.Struct, gc=False, eq=False):
    call: OpenCall | None
    """None once the call is final and the attempt waits only for settlement."""
    program: Program
    member: PoolMember
    record: AttemptRecord
    engine: EngineHandle | None = None
    """None after a takeover, until the host's snapshot arrives."""
    scheduled_call: OpenCall | None = None
    """The call that the policy counts as bound to `engine`."""
    notified_service_us: int = 0
    """The attained service that the engine was last told."""
    started_at: float = 0.0
    blocks_export: bool = False
