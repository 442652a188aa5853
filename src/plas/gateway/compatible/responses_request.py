"""Requests of the OpenAI Responses API, and their chat completions form."""

import base64
from collections.abc import Iterator
from typing import Generic, Literal

import msgspec
from xxhash import xxh3_64_hexdigest

from plas.gateway.compatible.content import Part, append_tool_call, build_image_part, join_parts
from plas.gateway.compatible.history import ASSISTANT_FIELD, HistorySearch
from plas.gateway.compatible.models import DEFAULT_MODEL, ModelName
from plas.gateway.compatible.turns import Conversation, ItemFormat, ItemT
from plas.gateway.errors import build_request_error
from plas.gateway.http.exchange import HttpError
from plas.gateway.identifiers import check_id
from plas.gateway.prompts import CallInput, encode_messages, encode_tools
from plas.gateway.sampling import (
    Function,
    FunctionName,
    JsonObject,
    NamedToolChoice,
    Parameters,
    Simulation,
    TokenCount,
    Tool,
)
from plas.protocol.chat import ChatMessage

RESPONSE_ID_PREFIX = "resp_"
# The last turn must follow the history, and its output can be several items.
HISTORY_SEARCH = HistorySearch(b"input", (ASSISTANT_FIELD, (b"type", b"function_call")), 6)


class InputPart(msgspec.Struct, gc=False):
    type: str
    text: str | None = None
    refusal: str | None = None
    image_url: str | None = None
    file_data: str | None = None


class InputItem(msgspec.Struct, gc=False):
    """Has the fields of the types `message`, `function_call` and `function_call_output`."""

    type: str = "message"
    role: Literal["user", "assistant", "system", "developer"] = "user"
    content: str | list[InputPart] | None = None
    call_id: str | None = None
    name: str | None = None
    namespace: str | None = None
    arguments: str = "{}"
    output: str | list[InputPart] | None = None


class ResponsesTool(msgspec.Struct, gc=False):
    """Only tools of type `function`, also those in a `namespace`, are offered to the model."""

    type: str
    name: str = ""
    description: str | None = None
    parameters: JsonObject | None = None
    strict: bool | None = None
    tools: "list[ResponsesTool]" = []


class FunctionChoice(msgspec.Struct, gc=False):
    type: Literal["function"]
    name: str


class TextFormat(msgspec.Struct, gc=False):
    type: Literal["text", "json_object", "json_schema"]
    name: str = "output"
    schema: JsonObject | None = None


class TextConfig(msgspec.Struct, gc=False):
    format: TextFormat | None = None


class Reasoning(msgspec.Struct, gc=False):
    effort: str | None = None


class ResponsesRequest(msgspec.Struct, Generic[ItemT], gc=False):
    """Other fields are ignored, `store` among them: a result is always kept for resubmission."""

    input: str | list[ItemT] = []
    model: ModelName = DEFAULT_MODEL
    instructions: str | None = None
    previous_response_id: str | None = None
    prompt_cache_key: str | None = None
    max_output_tokens: TokenCount | None = None
    tools: list[ResponsesTool] | None = None
    tool_choice: Literal["none", "auto", "required"] | FunctionChoice | None = None
    parallel_tool_calls: bool | None = None
    text: TextConfig | None = None
    reasoning: Reasoning | None = None
    temperature: float | None = None
    top_p: float | None = None
    stream: bool | None = None
    background: Literal[False] | None = None
    conversation: None = None
    ignore_eos: bool = False
    simulation: Simulation | None = None


class ResponseId(msgspec.Struct, gc=False):
    """A response ID holds all that a follow-up needs, so gateways keep no table of responses."""

    program_id: str
    call_id: str
    preamble_hash: str
    """Of the instructions and tools that the call's prompt holds last."""

    def encode(self) -> str:
        text = f"{self.program_id}\n{self.call_id}\n{self.preamble_hash}"
        return RESPONSE_ID_PREFIX + base64.urlsafe_b64encode(text.encode()).decode().rstrip("=")


def decode_response_id(response_id: str) -> ResponseId:
    try:
        text = base64.urlsafe_b64decode(response_id.removeprefix(RESPONSE_ID_PREFIX) + "==")
        program_id, call_id, preamble_hash = text.decode().split("\n")
        for value in (program_id, call_id, preamble_hash):
            check_id(value, "a part of the ID")
    except (ValueError, HttpError):
        raise build_previous_response_error() from None
    return ResponseId(program_id, call_id, preamble_hash)


def build_previous_response_error() -> HttpError:
    message = "`previous_response_id` names no response of this tenant"
    return HttpError(400, "previous_response_not_found", message)


def iterate_functions(
    request: ResponsesRequest[msgspec.Raw],
) -> Iterator[tuple[str, str | None, ResponsesTool]]:
    """Yield the name that the model sees, the namespace and the definition of each function."""
    for entry in request.tools or ():
        namespace, tools = (
            (entry.name, entry.tools) if entry.type == "namespace" else (None, [entry])
        )
        for tool in tools:
            if tool.type == "function":
                yield _qualify_name(namespace, tool.name), namespace, tool


def translate_request(
    request: ResponsesRequest[msgspec.Raw],
    conversation: Conversation[InputItem],
    previous: ResponseId | None,
    is_whole: bool,
) -> tuple[CallInput, str]:
    """Return the call and its `ResponseId.preamble_hash`.

    Clients repeat `instructions` and `tools` with `previous_response_id`. The parent's prompt holds
    them already, so they are appended only when they change.
    """
    tools_message = encode_tools(
        [
            Tool("function", Function(name, tool.description, tool.parameters, tool.strict))
            for name, _, tool in iterate_functions(request)
        ]
    )
    preamble_hash = xxh3_64_hexdigest(
        (request.instructions or "").encode() + (tools_message or b"")
    )
    instructions = [ChatMessage("system", request.instructions)] if request.instructions else []
    call = CallInput([], tools_message, _build_parameters(request))
    if previous is None:
        preamble = encode_messages(instructions)
        turns, call.keys = conversation.translate_prompt(
            [tools_message or b"", *preamble], is_whole
        )
        call.messages = preamble + turns
        return call, preamble_hash
    call.parent, call.has_parent_tools = previous.call_id, previous.preamble_hash == preamble_hash
    messages = conversation.translate_items()
    if not call.has_parent_tools:
        # The results of the parent's tool calls must directly follow those calls.
        index = next((i for i, m in enumerate(messages) if m.role != "tool"), len(messages))
        messages[index:index] = instructions
    call.messages = encode_messages(messages)
    return call, preamble_hash


def _qualify_name(namespace: str | None, name: str) -> str:
    """Chat completions have no namespaces."""
    return f"{namespace}__{name}" if namespace else name


def _append_item(messages: list[ChatMessage], item: InputItem) -> None:
    if item.type == "message":
        role = "system" if item.role == "developer" else item.role
        messages.append(ChatMessage(role, _translate_content(item.content)))
    elif item.type == "function_call":
        name = _qualify_name(item.namespace, item.name or "")
        append_tool_call(messages, item.call_id or "", name, item.arguments)
    elif item.type == "function_call_output":
        content = _translate_content(item.output)
        messages.append(ChatMessage("tool", content, tool_call_id=item.call_id))
    elif item.type != "reasoning":
        raise build_request_error(f"an input item of type {item.type!r} is not supported")


def _translate_content(content: str | list[InputPart] | None) -> str | list[JsonObject]:
    if isinstance(content, list):
        return join_parts([_translate_part(part) for part in content])
    return content or ""


def _translate_part(part: InputPart) -> Part:
    if (text := part.refusal or part.text) is not None:
        return text
    if part.image_url is not None:
        return build_image_part(part.image_url)
    if part.file_data is not None:
        return {"type": "file", "file": {"file_data": part.file_data}}
    raise build_request_error(
        f"a content part of type {part.type!r} needs `text`, `image_url` or `file_data`"
    )


def _build_parameters(request: ResponsesRequest[msgspec.Raw]) -> Parameters:
    choice = request.tool_choice
    parameters = Parameters(
        max_tokens=request.max_output_tokens,
        ignore_eos=request.ignore_eos,
        simulation=request.simulation,
        tool_choice=NamedToolChoice("function", FunctionName(choice.name))
        if isinstance(choice, FunctionChoice)
        else choice,
        parallel_tool_calls=request.parallel_tool_calls,
        temperature=request.temperature,
        top_p=request.top_p,
        reasoning_effort=request.reasoning.effort if request.reasoning else None,
    )
    text_format = request.text.format if request.text else None
    if text_format is not None and text_format.type != "text":
        parameters.response_format = {"type": text_format.type}
        if text_format.type == "json_schema":
            json_schema = {"name": text_format.name, "schema": text_format.schema}
            parameters.response_format["json_schema"] = json_schema
    return parameters


ITEM_FORMAT = ItemFormat(
    "input",
    msgspec.json.Decoder(InputItem),
    lambda item: item.type in ("function_call", "reasoning") or item.role == "assistant",
    _append_item,
    unstable_turn_count=0,
)
