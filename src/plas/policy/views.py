"""The parts of a shard's state that a policy reads. Times are model seconds.

A `policy_state` belongs to the policy, and the shard never reads it.
A policy narrows it to its own type.
"""

from collections.abc import Collection, Mapping
from typing import Protocol

from plas.protocol.engines import EngineShare, EngineSpec
from plas.protocol.sampling import Sampling
from plas.protocol.tiers import StoredContext


class EngineHandle(Protocol):
    spec: EngineSpec
    incarnation: int
    """Identifies the process of its host."""
    has_slow_link: bool
    """Whether the round trip to its host is far above that to another host."""
    share: EngineShare
    policy_state: object


class ProgramRecord(Protocol):
    """A program's totals over all models, from which its priority follows."""

    admitted_at: float
    attained_service_us: int
    """The work that engines have reported for the program."""
    delay_s: float
    """How much longer the program's final calls took than they would have alone."""
    has_ended: bool
    """Whether the gateway has inferred its end. A successor can still continue its context."""
    is_batch: bool
    """Whether it gets only the capacity that interactive programs leave. It never changes."""


class Program(Protocol):
    tenant: str
    last_active_at: float

    @property
    def record(self) -> ProgramRecord: ...

    @property
    def open_calls(self) -> Collection[str]: ...

    @property
    def members(self) -> "Mapping[str, PoolMember]":
        """By model, in the order of first use."""


class PoolMember(Protocol):
    """A program's state in the policy's own model."""

    tenant: str
    program_id: str
    service_us: int
    """This model's share of `ProgramRecord.attained_service_us`."""
    last_engine: str
    """The name of the engine of the latest attempt, which survives a takeover."""
    open_call_count: int
    scheduled_count: int
    """The number of calls that the policy has queued or bound."""
    policy_state: object


class CallRecord(Protocol):
    call_id: str
    parent: str | None
    depends_on: tuple[str, ...]
    sampling: Sampling
    variant: str
    """If not empty, only an engine with this among its `EngineSpec.variants` runs the call."""
    output_tokens: int
    """The checkpointed output, which the next attempt prefills."""


class OpenCall(Protocol):
    prompt: bytes
    prompt_tokens: int
    known_prompt_tokens: int
    """Before `prompt_tokens` is set, the part of it that is known."""
    parent_tokens: int
    """How many of `prompt_tokens` come from an earlier call of the program."""
    stored: StoredContext | None
    """The policy can set this for the engine of its next `start_attempt`."""
    is_streaming: bool
    runnable_at: float
    wait_started_at: float
    """When the call became runnable or was last known to make progress."""
    avoided_engines: tuple[str, ...]
    """The names of the engines on which its latest attempts failed."""
    min_context_tokens: int
    """A server has found the prompt to be longer than this."""
    overflowed_engines: tuple[str, ...]
    """The names of the servers without a stated context length that have found it too long."""
    policy_state: object

    @property
    def program(self) -> Program: ...

    @property
    def member(self) -> PoolMember: ...

    @property
    def record(self) -> CallRecord: ...

    def get_attempt_id(self) -> int | None:
        """Return None if the call is not bound, or is being aborted."""
