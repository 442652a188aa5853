"""Request and response bodies of the native API."""

from typing import Annotated, Literal

import msgspec

from plas.gateway.errors import decode_json
from plas.gateway.identifiers import MAX_ID_LENGTH
from plas.gateway.prompts import NO_TOOLS_MESSAGE, CallInput, encode_messages, encode_tools
from plas.gateway.sampling import Parameters, Tool
from plas.protocol import calls
from plas.protocol.chat import ChatMessage, ToolCall, decode_tool_calls, split_refusal
from plas.protocol.settings import ServiceClass

CallId = Annotated[str, msgspec.Meta(min_length=1, max_length=MAX_ID_LENGTH)]


class CallRequest(Parameters, forbid_unknown_fields=True, kw_only=True):
    """The prompt is the parent's prompt, the parent's output, then `messages`."""

    messages: list[ChatMessage]
    parent: CallId | None = None
    depends_on: tuple[CallId, ...] | None = None
    tools: list[Tool] | None = None
    model: Annotated[str, msgspec.Meta(max_length=MAX_ID_LENGTH)] | None = None
    service_tier: Literal["auto", "default", "flex"] | None = None


class Output(msgspec.Struct, gc=False, omit_defaults=True):
    role: Literal["assistant"]
    content: str
    tool_calls: list[ToolCall] | None = None
    reasoning_content: str | None = None
    reasoning: str | None = None
    """Equals `reasoning_content`. Clients know one name or the other."""
    refusal: str | None = None


class Usage(msgspec.Struct, gc=False):
    prompt_tokens: int
    cached_tokens: int
    output_tokens: int
    prefill_tokens: int


class Timing(msgspec.Struct, gc=False):
    """Where the call spent its time, in wall seconds times the time scale."""

    admitted_s: float
    dependency_wait_s: float
    shard_queue_s: float
    engine_s: float
    engine_queue_s: float
    max_wait_s: float
    was_promoted: bool
    engine: str


class CallResponse(msgspec.Struct, gc=False):
    """`sequence`, `output` and `finish_reason` are null until the call is final."""

    program_id: str
    call_id: str
    status: calls.CallStatus
    sequence: int | None
    output: Output | None
    finish_reason: str | None
    usage: Usage
    attempt_count: int
    error: str | None
    timing: Timing
    model: str | None
    """Null until the call has completed."""


class ResultsResponse(msgspec.Struct, gc=False):
    results: list[CallResponse]


class AttainedService(msgspec.Struct, gc=False):
    prefill_tokens: int
    decode_tokens: int
    service_us: int


class ProgramResponse(msgspec.Struct, gc=False):
    program_id: str
    status: Literal["active", "finished", "deleted"]
    call_count: int
    attained_service: AttainedService
    open_calls: list[CallResponse]
    service_class: ServiceClass


_request_decoder = msgspec.json.Decoder(CallRequest)


def translate_call(data: bytes) -> tuple[CallInput, str | None]:
    """Return the call of the body `data`, and its `model`."""
    body = decode_json(_request_decoder, data, "request body")
    tools = NO_TOOLS_MESSAGE if body.parent and body.tools == [] else encode_tools(body.tools)
    call = CallInput(encode_messages(body.messages), tools, body, body.parent)
    call.depends_on, call.service_tier = body.depends_on or (), body.service_tier
    call.decoded_messages, call.retains_prompt = body.messages, True
    call.starts_new_turn = bool(body.parent) and not body.messages
    return call, body.model


def build_timing(timing: calls.Timing) -> Timing:
    return Timing(
        timing.admitted_s,
        timing.dependency_wait_s,
        timing.shard_queue_s,
        timing.engine_s,
        timing.engine_queue_s,
        timing.max_wait_s,
        timing.was_promoted,
        timing.engine,
    )


def build_output(call: calls.Call) -> Output:
    tool_calls, reasoning = decode_tool_calls(call.tool_calls) or None, call.reasoning or None
    content, refusal = split_refusal(call.text, call.details)
    return Output("assistant", content, tool_calls, reasoning, reasoning, refusal or None)


def build_call_response(program_id: str, call: calls.Call) -> CallResponse:
    return CallResponse(
        program_id,
        call.call_id,
        call.status,
        call.sequence or None,
        build_output(call) if call.status == "completed" else None,
        call.finish_reason,
        Usage(call.prompt_tokens, call.cached_tokens, call.output_tokens, call.prefill_tokens),
        call.attempt_count,
        call.error,
        build_timing(call.timing),
        call.model or None,
    )


def build_program_response(program_id: str, program: calls.ProgramState) -> ProgramResponse:
    return ProgramResponse(
        program_id,
        program.status,
        program.call_count,
        AttainedService(program.prefill_tokens, program.decode_tokens, program.service_us),
        [build_call_response(program_id, call) for call in program.open_calls],
        "batch" if program.is_batch else "interactive",
    )
