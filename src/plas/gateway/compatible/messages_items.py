"""The messages, blocks and tools of the Messages API, and their chat completions form."""

from typing import Any, Literal

import msgspec

from plas.gateway.compatible.content import (
    Part,
    append_reasoning,
    append_tool_call,
    build_file_part,
    build_image_part,
    join_parts,
)
from plas.gateway.compatible.extensions import (
    build_unsupported_error,
    build_vendor_tool_error,
)
from plas.gateway.compatible.history import ASSISTANT_FIELD, HistorySearch
from plas.gateway.compatible.turns import ItemFormat
from plas.gateway.errors import build_request_error, decode_json
from plas.gateway.sampling import (
    Function,
    JsonObject,
    Tool,
)
from plas.protocol.chat import ChatMessage
from plas.protocol.translation import ToolChange, TranslatedMessage

TOOL_STATUS_PREFIXES = {"failed": "Error: ", "running": "Still running: "}
"""Chat completions have no field for the status of a tool call, so its result's text states it."""
WEB_TOOL_BLOCK_TYPES = ("server_tool_use", "web_search_tool_result", "web_fetch_tool_result")
"""A history from the vendor or from SGLang can hold these records of their own tools."""
_NON_CONTENT_BLOCK_TYPES = ("thinking", "redacted_thinking", "tool_use", "tool_reference")
"""Servers ignore these in a message, apart from an assistant's `thinking` and `tool_use`."""
MAX_CACHE_MARKER_COUNT = 4
"""The API's limit. Clients move `cache_control` to the last turns of each request."""
HISTORY_SEARCH = HistorySearch(b"messages", (ASSISTANT_FIELD,), MAX_CACHE_MARKER_COUNT + 2)


class Source(msgspec.Struct, gc=False):
    type: str = "base64"
    media_type: str = ""
    data: str = ""
    url: str = ""
    file_id: str = ""
    content: "str | list[Block] | None" = None


class MessagesTool(msgspec.Struct, gc=False):
    type: str | None = None
    name: str = ""
    description: str | None = None
    input_schema: JsonObject | None = None
    strict: bool | None = None
    input_examples: list[JsonObject] | None = None
    defer_loading: bool | None = None


class ChangedTool(msgspec.Struct, gc=False):
    """This has the fields of the types `tool_reference` and `tool_definition`."""

    type: str
    name: str = ""
    definition: MessagesTool | None = None


class Block(msgspec.Struct, gc=False, omit_defaults=True):
    """This has the fields of all types of blocks."""

    type: str = ""
    text: str | None = None
    source: Source | str | None = None
    id: str | None = None
    name: str | None = None
    input: JsonObject | None = None
    tool_use_id: str | None = None
    tool_name: str | None = None
    tool: ChangedTool | None = None
    thinking: str | None = None
    is_error: bool | None = None
    status: str | None = None
    title: str | None = None
    context: str | None = None
    citations: Any = None
    content: "str | list[Block] | JsonObject | None" = None
    # `_describe_block` states these.
    url: Any = None
    page_age: Any = None
    retrieved_at: Any = None
    error_code: Any = None
    tabs: Any = None
    state_changes: Any = None


_block_decoder = msgspec.json.Decoder(Block, strict=False)


class MessageOutputConfig(msgspec.Struct, gc=False):
    effort: str | None = None
    format: Any = None
    task_budget: Any = None


class InputMessage(msgspec.Struct, gc=False):
    role: Literal["user", "assistant", "system"]
    content: str | list[Block] | None = None
    clear_at: Literal["next_user_message", "never"] | None = None
    output_config: MessageOutputConfig | None = None


def translate_tool(tool: MessagesTool, path: str) -> Tool:
    if tool.input_schema is None:
        raise build_vendor_tool_error(path, tool.type or "custom")
    schema = tool.input_schema | {"type": tool.input_schema.get("type", "object")}
    function = Function(tool.name, tool.description, schema, tool.strict)
    function.defer_loading = tool.defer_loading or None
    if tool.input_examples:  # Chat completions have no field for them.
        examples = f"Examples of the input: {msgspec.json.encode(tool.input_examples).decode()}"
        function.description = f"{tool.description or ''}\n\n{examples}".lstrip()
    return Tool("function", function)


def _append_message(messages: list[ChatMessage], message: InputMessage) -> None:
    if message.role == "system":
        messages.append(_translate_system_message(message))
        return
    if message.clear_at or message.output_config:
        raise build_request_error("only a system message can have `clear_at` or `output_config`")
    if message.content is None:
        raise build_request_error(f"a message of the role {message.role!r} needs `content`")
    if isinstance(message.content, str):
        messages.append(ChatMessage(message.role, message.content))
        return
    other_blocks, reasoning = [], ""
    for block in message.content:
        if block.type == "tool_result" and message.role == "user":
            messages.append(_translate_tool_result(block))
        elif block.type == "thinking":
            reasoning += block.thinking or ""
        elif block.type not in _NON_CONTENT_BLOCK_TYPES:
            other_blocks.append(block)
    if other_blocks or message.role == "assistant":
        messages.append(ChatMessage(message.role, translate_content(other_blocks)))
    if message.role == "assistant":
        if reasoning:
            append_reasoning(messages, reasoning)
        append_tool_uses(messages, message.content)


def append_tool_uses(messages: list[ChatMessage], blocks: list[Block]) -> None:
    for block in blocks:
        if block.type == "tool_use":
            arguments = msgspec.json.encode(block.input or {}).decode()
            append_tool_call(messages, block.id or "", block.name or "", arguments)


def _translate_system_message(message: InputMessage) -> TranslatedMessage:
    content, changes = message.content, []
    config = message.output_config or MessageOutputConfig()
    if config.format or config.task_budget:
        raise build_request_error("the `output_config` of a message can have only `effort`")
    if isinstance(content, list):
        changes = [_translate_tool_change(block, block.tool) for block in content if block.tool]
        content = [
            block for block in content if not (block.tool or block.type in _NON_CONTENT_BLOCK_TYPES)
        ]
    return TranslatedMessage(
        "system",
        translate_content(content),
        is_turn_scoped=message.clear_at == "next_user_message",
        reasoning_effort=config.effort,
        tool_changes=changes or None,
    )


def _translate_tool_change(block: Block, tool: ChangedTool) -> ToolChange:
    if tool.type == "tool_reference":
        return ToolChange(tool.name, is_removal=block.type == "tool_removal")
    if block.type != "tool_addition" or tool.definition is None:
        raise build_vendor_tool_error(f"{block.type}.tool", tool.type)
    definition = translate_tool(tool.definition, "tool_addition.tool.definition")
    return ToolChange(tool.definition.name, definition=msgspec.to_builtins(definition))


def _translate_tool_result(block: Block) -> ChatMessage:
    content = translate_content(block.content, is_result=True)
    if prefix := TOOL_STATUS_PREFIXES.get("failed" if block.is_error else block.status or ""):
        is_text = isinstance(content, str)
        content = f"{prefix}{content}" if is_text else join_parts([prefix, *content])
    return ChatMessage("tool", content, tool_call_id=block.tool_use_id or block.id or "")


def translate_content(
    content: str | list[Block] | JsonObject | None, is_result: bool = False
) -> str | list[JsonObject]:
    if isinstance(content, dict):
        raise build_request_error("the `content` of a tool result must be a string or an array")
    if isinstance(content, list):
        return join_parts(
            [part for block in content for part in _translate_parts(block, is_result)]
        )
    return content or ""


def _translate_parts(block: Block, is_result: bool) -> list[Part]:
    """A tool's result can hold any block, since its client cannot remove one from the history."""
    if is_result and isinstance(block.source, Source) and block.source.type == "file":
        return [{"type": "file", "file": {"file_id": block.source.file_id}}]
    if block.type in ("document", "search_result"):
        return _translate_document(block)
    if block.type == "tool_result":  # Outside a user message, it has no call to answer.
        content = _translate_tool_result(block).content or ""
        return [f"Tool result: {content}"] if isinstance(content, str) else [*content]
    if block.type == "tool_reference" and is_result:  # The result of a client's tool search.
        name = block.tool_name or block.name
        return [{"type": block.type, "name": name, "text": describe_tool_reference(block)}]
    is_content = block.type == "text" or (block.type == "image" and block.source is not None)
    if block.type in WEB_TOOL_BLOCK_TYPES or (is_result and not is_content):
        return _describe_block(block)
    return [_translate_block(block)]


def _describe_block(block: Block) -> list[Part]:
    """Return a block that chat completions lack as its JSON, followed by its content."""
    fields = msgspec.structs.replace(block, content=None, source=None)
    parts: list[Part] = [msgspec.json.encode(fields).decode()]
    content = block.content
    if isinstance(content, dict):
        content = [decode_json(_block_decoder, msgspec.json.encode(content), f"`{block.type}`")]
    if isinstance(content, str):
        return [*parts, content]
    return parts + [part for child in content or () for part in _translate_parts(child, True)]


def _translate_document(block: Block) -> list[Part]:
    if isinstance(block.citations, dict) and block.citations.get("enabled"):
        raise build_unsupported_error("citations", "servers do not generate them")
    source, heading = block.source, filter(None, (block.title, block.context))
    if block.type == "search_result":
        url = source.url if isinstance(source, Source) else source
        blocks = block.content if isinstance(block.content, list) else []
        return [*heading, url or "", *map(_translate_block, blocks)]
    if isinstance(source, Source) and source.type == "content":
        if isinstance(source.content, str):
            return [*heading, source.content]
        return [*heading, *map(_translate_block, source.content or ())]
    return [*heading, _translate_block(block)]


def describe_tool_reference(block: Block) -> str:
    """Return the text for a position or a server that cannot take the block itself."""
    name = block.tool.name if block.tool else block.tool_name or block.name
    state = "no longer available" if block.type == "tool_removal" else "available"
    return f"The tool {name} is {state}."


def _translate_block(block: Block) -> Part:
    if block.type in ("text", "thinking"):
        return block.text or block.thinking or ""
    if block.type == "tool_reference" or (block.tool and block.tool.type == "tool_reference"):
        return describe_tool_reference(block)
    if block.type in ("image", "document") and isinstance(source := block.source, Source):
        if source.type == "text":
            return source.data
        if source.type == "file":
            raise build_unsupported_error("file_id", "plas stores no uploaded files")
        url = source.url or f"data:{source.media_type};base64,{source.data}"
        if source.type in ("base64", "url"):
            return build_image_part(url) if block.type == "image" else build_file_part(url)
    raise build_request_error(f"a content block of type {block.type!r} is not supported here")


ITEM_FORMAT = ItemFormat(
    "messages",
    msgspec.json.Decoder(InputMessage, strict=False),
    lambda message: message.role == "assistant",
    _append_message,
    unstable_turn_count=MAX_CACHE_MARKER_COUNT,
)
