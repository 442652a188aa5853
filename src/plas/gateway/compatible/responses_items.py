"""The input items of the Responses API, and their chat completions form."""

from typing import Any, Literal

import msgspec

from plas.gateway.compatible.content import (
    MessageBuffer,
    Part,
    append_tool_call,
    build_file_part,
    build_image_part,
    join_parts,
)
from plas.gateway.compatible.custom_tools import (
    encode_custom_input,
)
from plas.gateway.compatible.extensions import (
    build_unsupported_error,
)
from plas.gateway.compatible.history import ASSISTANT_FIELD, HistorySearch
from plas.gateway.compatible.responses_tools import TOOL_SEARCH, ResponsesTool, qualify_name
from plas.gateway.compatible.turns import ItemFormat
from plas.gateway.errors import build_request_error
from plas.gateway.lenient_messages import LenientToolCall
from plas.gateway.sampling import (
    JsonObject,
)
from plas.protocol.chat import ChatMessage
from plas.protocol.translation import TranslatedMessage

# The last turn must follow the history, and its output can be several items.
HISTORY_SEARCH = HistorySearch(b"input", (ASSISTANT_FIELD, (b"type", b"function_call")), 6)
_OUTPUT_ITEM_TYPES = (
    "function_call",
    "custom_tool_call",
    "tool_search_call",
    "reasoning",
    "item_reference",
    "web_search_call",
)


class ImageUrl(msgspec.Struct, gc=False):
    """SGLang also accepts the parts and messages of chat completions."""

    url: str
    detail: str | None = None


class InputPart(msgspec.Struct, gc=False):
    type: str
    text: str | None = None
    refusal: str | None = None
    image_url: str | ImageUrl | None = None
    detail: str | None = None
    file_data: str | None = None
    file_url: str | None = None
    filename: str | None = None
    file_id: str | None = None
    encrypted_content: str | None = None
    """In an `agent_message`, a tool call's argument, which only the vendor would encrypt."""


class InputItem(msgspec.Struct, gc=False):
    """This has the fields of messages, reasoning, and tool calls and their outputs."""

    type: str | None = None
    role: Literal["user", "assistant", "system", "developer", "tool"] | None = None
    content: str | list[InputPart] | None = None
    call_id: str | None = None
    name: str | None = None
    namespace: str | None = None
    arguments: Any = "{}"
    input: str | None = None
    output: str | list[InputPart] | None = None
    summary: list[InputPart] | None = None
    encrypted_content: str | None = None
    id: str | None = None
    tools: "list[ResponsesTool] | None" = None
    status: str | None = None
    phase: str | None = None
    action: Any = None
    results: Any = None
    """These two belong to a `web_search_call`."""
    tool_calls: list[LenientToolCall] | None = None
    tool_call_id: str | None = None
    reasoning_content: str | None = None
    reasoning: Any = None
    """These four belong to a message of chat completions."""

    def is_unfinished_message(self) -> bool:
        is_output = (self.type, self.role) == ("message", "assistant")
        return is_output and self.status in ("in_progress", "incomplete")

    def __post_init__(self) -> None:
        self.type = self.type or "message"
        if self.content is None and self.id and self.type == "message" and self.role != "assistant":
            self.type = "item_reference"  # Its `type` is optional too.


def append_item(messages: MessageBuffer, item: InputItem) -> None:
    if item.type == "message":
        _append_message(messages, item)
    elif item.type == "web_search_call":  # A history from the vendor or from SGLang can hold it.
        record = {"type": item.type, "action": item.action, "results": item.results}
        text = msgspec.json.encode({name: value for name, value in record.items() if value})
        _append_message(messages, InputItem(role="assistant", content=text.decode()))
    elif item.type in ("function_call", "custom_tool_call"):
        name = qualify_name(item.namespace, item.name or "")
        is_custom = item.type == "custom_tool_call"
        arguments = encode_custom_input(item.input or "") if is_custom else _encode_arguments(item)
        append_tool_call(messages, item.call_id or "", name, arguments)
    elif item.type == "tool_search_call":
        append_tool_call(messages, item.call_id or "", TOOL_SEARCH, _encode_arguments(item))
    elif item.type == "tool_search_output":
        names = ", ".join(map(_list_tool_names, item.tools or ())) or "none"
        messages.append(ChatMessage("tool", f"Loaded tools: {names}", tool_call_id=item.call_id))
    elif item.type in ("function_call_output", "custom_tool_call_output"):
        content = _translate_content(item.output)
        messages.append(ChatMessage("tool", content, tool_call_id=item.call_id))
    elif item.type == "agent_message":
        for part in item.content if isinstance(item.content, list) else ():
            part.text = part.encrypted_content if part.text is None else part.text
        messages.append(ChatMessage("user", _translate_content(item.content)))
    elif item.type == "reasoning":
        content = _translate_content(item.content or item.summary)
        if content and isinstance(content, str):
            messages.extend_reasoning(content)
        elif item.encrypted_content:
            raise build_unsupported_error("encrypted_content", "only its vendor can decrypt it")
    elif item.type != "additional_tools":  # `find_input_tools` reads that.
        raise build_request_error(f"an input item of type {item.type!r} is not supported")


def _append_message(messages: MessageBuffer, item: InputItem) -> None:
    content = _translate_content(item.content)
    reasoning = item.reasoning_content or item.reasoning
    if item.role == "assistant" and reasoning and isinstance(reasoning, str):
        messages.extend_reasoning(reasoning)
    if not (item.role == "assistant" and messages and _extend_output(messages, content)):
        role = "system" if item.role == "developer" else item.role or "user"
        messages.append(TranslatedMessage(role, content, None, item.tool_call_id, item.name))
    if item.phase and item.role == "assistant":
        messages[-1] = message = TranslatedMessage(*msgspec.structs.astuple(messages[-1]))
        message.phase = item.phase
    for tool_call in item.tool_calls or ():
        function = tool_call.function
        append_tool_call(messages, tool_call.id or "", function.name, function.arguments)


def _encode_arguments(item: InputItem) -> str:
    arguments = {} if item.arguments is None else item.arguments
    return arguments if isinstance(arguments, str) else msgspec.json.encode(arguments).decode()


def _list_tool_names(tool: ResponsesTool) -> str:
    """A namespace appears once, so that the text is no longer than its item."""
    names = ",".join(member.name for member in tool.list_members())
    return qualify_name(tool.name, f"{{{names}}}") if names else tool.name


def _extend_output(messages: MessageBuffer, content: str | list[JsonObject]) -> bool:
    """Add text to the last message, if that holds reasoning or tool calls of the same output."""
    message = messages[-1]
    if not (message.reasoning or message.tool_calls):
        return False
    if not (isinstance(message.content, str) and isinstance(content, str)):
        return False
    messages.extend_text(content)
    return True


def _translate_content(content: str | list[InputPart] | None) -> str | list[JsonObject]:
    if isinstance(content, list):
        return join_parts([_translate_part(part) for part in content])
    return content or ""


def _translate_part(part: InputPart) -> Part:
    if (text := part.refusal or part.text) is not None:
        return text
    if isinstance(part.image_url, ImageUrl):
        return build_image_part(part.image_url.url, part.image_url.detail or part.detail)
    if part.image_url is not None:
        return build_image_part(part.image_url, part.detail)
    if (file_data := part.file_url if part.file_data is None else part.file_data) is not None:
        return build_file_part(file_data, part.filename)
    if part.file_id is not None:
        raise build_unsupported_error("file_id", "plas stores no uploaded files")
    raise build_request_error(
        f"a content part of type {part.type!r} needs `text`, `image_url`, `file_data` or `file_url`"
    )


ITEM_FORMAT = ItemFormat(
    "input",
    msgspec.json.Decoder(InputItem, strict=False),
    lambda item: item.type in _OUTPUT_ITEM_TYPES or item.role == "assistant",
    append_item,
    unstable_turn_count=0,
)
