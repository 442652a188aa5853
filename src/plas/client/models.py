"""Request and response bodies of the native API. Unknown response fields are ignored."""

from collections.abc import Mapping, Sequence
from typing import Any, Literal

import msgspec

from plas.protocol.slots import SlotMap


class Simulation(msgspec.Struct, gc=False):
    output_tokens: int
    """The length of a simulated engine's output."""


class CallRequest(msgspec.Struct, omit_defaults=True):
    """The prompt is the parent's prompt, the parent's output, then `messages`."""

    messages: Sequence[Mapping[str, Any]]
    parent: str | None = None
    depends_on: Sequence[str] = ()
    max_tokens: int | None = None
    simulation: Simulation | None = None
    tools: Sequence[Mapping[str, Any]] | None = None
    temperature: float | None = None
    model: str | None = None
    service_tier: Literal["auto", "default", "flex"] | None = None
    """In a program's first call, `flex` selects the batch class."""


class Output(msgspec.Struct):
    role: str = "assistant"
    content: str | None = None
    tool_calls: list[dict[str, Any]] | None = None
    refusal: str | None = None


class Usage(msgspec.Struct, gc=False):
    prompt_tokens: int = 0
    cached_tokens: int = 0
    output_tokens: int = 0
    prefill_tokens: int = 0
    """Prefill work of all attempts, recomputes included."""


class Timing(msgspec.Struct, gc=False):
    """Where a call spent its time, in model seconds (wall seconds times the time scale)."""

    dependency_wait_s: float = 0.0
    shard_queue_s: float = 0.0
    engine_s: float = 0.0
    engine_queue_s: float = 0.0
    """The part of `engine_s` in which the call was waiting or preempted."""
    max_wait_s: float = 0.0
    """The longest time for which the call was runnable without a new output token."""
    was_promoted: bool = False


class Call(msgspec.Struct):
    program_id: str
    call_id: str
    status: Literal["waiting", "running", "completed", "cancelled", "failed"]
    usage: Usage
    sequence: int | None = None
    output: Output | None = None
    finish_reason: str | None = None
    error: Any = None
    attempt_count: int = 0
    timing: Timing | None = None
    model: str | None = None

    @property
    def is_final(self) -> bool:
        return self.status not in ("waiting", "running")

    @property
    def text(self) -> str:
        return (self.output and self.output.content) or ""


class ResultPage(msgspec.Struct):
    results: list[Call]


class AttainedService(msgspec.Struct, gc=False):
    prefill_tokens: int
    decode_tokens: int
    service_us: int


class Program(msgspec.Struct):
    program_id: str
    status: str
    call_count: int
    attained_service: AttainedService
    service_class: str = "interactive"
    open_calls: list[Call] = []


class Cell(msgspec.Struct):
    gateways: list[str] = []


class ClusterInfo(msgspec.Struct):
    engine_count: int
    live_program_count: int
    promotion_threshold_s: float
    progress_bound_s: float
    worst_case_bound_s: float | None
    grant_us: int
    time_scale: float = 1.0
    tenant: str = "default"
    """The tenant of the request for this information."""
    auth_enabled: bool = False
    cells: list[Cell] = []
    slot_map: SlotMap | None = None
    """None until the fleet's first resize."""
    fleet_tag: str = ""
