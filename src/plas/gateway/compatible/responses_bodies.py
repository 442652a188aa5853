"""Response bodies of the OpenAI Responses API."""

from typing import Literal

import msgspec

from plas.gateway.compatible.rendering import EncodedObject
from plas.gateway.compatible.responses_request import FunctionChoice
from plas.gateway.sampling import JsonObject

Status = Literal["in_progress", "completed", "incomplete"]


class OutputText(msgspec.Struct, gc=False, tag="output_text"):
    text: str
    annotations: list[JsonObject] = []
    logprobs: list[EncodedObject] | msgspec.UnsetType = msgspec.UNSET


class Refusal(msgspec.Struct, gc=False, tag="refusal"):
    refusal: str


class MessageItem(msgspec.Struct, gc=False, tag="message"):
    id: str
    status: Status
    content: list[OutputText | Refusal]
    role: Literal["assistant"] = "assistant"


class FunctionCallItem(msgspec.Struct, gc=False, tag="function_call"):
    id: str
    status: Status
    call_id: str
    name: str
    arguments: str
    namespace: str | msgspec.UnsetType = msgspec.UNSET


class CustomToolCallItem(msgspec.Struct, gc=False, tag="custom_tool_call"):
    id: str
    status: Status
    call_id: str
    name: str
    input: str
    namespace: str | msgspec.UnsetType = msgspec.UNSET


class ToolSearchCallItem(msgspec.Struct, gc=False, tag="tool_search_call"):
    id: str
    status: Status
    call_id: str
    arguments: EncodedObject
    execution: Literal["client"] = "client"


class ReasoningText(msgspec.Struct, gc=False, tag="reasoning_text"):
    text: str


class ReasoningItem(msgspec.Struct, gc=False, tag="reasoning"):
    id: str
    status: Status
    content: list[ReasoningText]
    summary: list[JsonObject] = []


ToolCallItem = FunctionCallItem | CustomToolCallItem | ToolSearchCallItem
OutputItem = ReasoningItem | MessageItem | ToolCallItem


class InputTokensDetails(msgspec.Struct, gc=False):
    cached_tokens: int
    cache_write_tokens: int = 0


class OutputTokensDetails(msgspec.Struct, gc=False):
    reasoning_tokens: int = 0


class ResponseUsage(msgspec.Struct, gc=False):
    input_tokens: int
    input_tokens_details: InputTokensDetails
    output_tokens: int
    output_tokens_details: OutputTokensDetails
    total_tokens: int


class RequestEcho(msgspec.Struct, gc=False, omit_defaults=True):
    """What a response shows of its request. A stored call keeps it for a later `GET`."""

    previous_response_id: str | None = None
    parallel_tool_calls: bool = True
    tool_choice: str | FunctionChoice = "auto"
    translated_tools: dict[str, tuple[str | None, str, str]] = {}
    """By the name that the model sees, the namespace, name and type of each but plain functions."""
    is_tier_requested: bool = False


class Response(msgspec.Struct, gc=False):
    """`instructions` and `tools` of the request are not echoed."""

    id: str
    created_at: int
    model: str
    previous_response_id: str | None
    parallel_tool_calls: bool
    tool_choice: str | FunctionChoice
    status: Status | Literal["failed", "cancelled"] = "in_progress"
    output: list[OutputItem] = []
    usage: ResponseUsage | None = None
    error: dict[str, str] | None = None
    incomplete_details: dict[str, str] | None = None
    tools: list[JsonObject] = []
    object: Literal["response"] = "response"
    service_tier: str | msgspec.UnsetType = msgspec.UNSET
