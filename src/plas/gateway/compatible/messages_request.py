"""Requests of the Anthropic Messages API, and their chat completions form."""

from typing import Annotated, Any, Generic, Literal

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
    reject_vendor_fields,
)
from plas.gateway.compatible.history import ASSISTANT_FIELD, HistorySearch
from plas.gateway.compatible.models import DEFAULT_MODEL, ModelName
from plas.gateway.compatible.turns import ItemFormat, ItemT
from plas.gateway.errors import build_request_error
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

# Claude Code starts its system prompt with this block, whose text differs in every request.
BILLING_BLOCK_PREFIX = "x-anthropic-billing-header:"
TOOL_ERROR_PREFIX = "Error: "
MAX_CACHE_MARKER_COUNT = 4
"""The API's limit. Clients move `cache_control` to the last turns of each request."""
HISTORY_SEARCH = HistorySearch(b"messages", (ASSISTANT_FIELD,), MAX_CACHE_MARKER_COUNT + 2)


class Source(msgspec.Struct, gc=False):
    type: str
    media_type: str = ""
    data: str = ""
    url: str = ""
    content: "str | list[Block] | None" = None


class ToolChange(msgspec.Struct, gc=False):
    type: str
    name: str = ""


class Block(msgspec.Struct, gc=False):
    """This has the fields of the types `text`, `image`, `document`, `thinking` and `tool_*`."""

    type: str
    text: str = ""
    source: Source | str | None = None
    id: str = ""
    name: str = ""
    input: JsonObject | None = None
    tool_use_id: str = ""
    tool_name: str = ""
    tool: ToolChange | None = None
    thinking: str = ""
    is_error: bool | None = None
    title: str | None = None
    context: str | None = None
    citations: Any = None
    content: "str | list[Block] | JsonObject | None" = None


class InputMessage(msgspec.Struct, gc=False):
    role: Literal["user", "assistant", "system"]
    content: str | list[Block]


class MessagesTool(msgspec.Struct, gc=False):
    type: str | None = None
    name: str = ""
    description: str | None = None
    input_schema: JsonObject | None = None
    strict: bool | None = None
    input_examples: list[JsonObject] | None = None


class MessagesToolChoice(msgspec.Struct, gc=False):
    type: Literal["auto", "any", "tool", "none"]
    name: str = ""
    disable_parallel_tool_use: bool = False


class OutputFormat(msgspec.Struct, gc=False):
    schema: JsonObject


class OutputConfig(msgspec.Struct, gc=False):
    format: OutputFormat | None = None
    effort: str | None = None
    task_budget: Any = None


class Thinking(msgspec.Struct, gc=False):
    type: str
    budget_tokens: TokenCount | None = None


class ContextEdit(msgspec.Struct, gc=False):
    type: str


class ContextManagement(msgspec.Struct, gc=False):
    edits: list[ContextEdit] = []


class MessagesRequest(msgspec.Struct, Generic[ItemT], gc=False):
    """Other fields are forwarded to the server."""

    messages: Annotated[list[ItemT], msgspec.Meta(min_length=1)]
    model: ModelName = DEFAULT_MODEL
    max_tokens: TokenCount | None = None
    system: str | list[Block] | None = None
    tools: list[MessagesTool] | None = None
    tool_choice: MessagesToolChoice | None = None
    output_config: OutputConfig | None = None
    stop_sequences: list[str] | None = None
    temperature: float | None = None
    top_p: float | None = None
    top_k: int | None = None
    stream: bool | None = None
    ignore_eos: bool = False
    simulation: Simulation | None = None
    thinking: Thinking | None = None
    output_format: OutputFormat | None = None
    chat_template_kwargs: JsonObject | None = None
    context_management: ContextManagement | None = None
    # These fields do not affect the output, and are ignored.
    metadata: Any = None
    service_tier: Any = None
    cache_control: Any = None


def translate_request(
    request: MessagesRequest[msgspec.Raw], extensions: JsonObject, ends_with_output: bool
) -> CallInput:
    """Return the call without the items of `request.messages`.

    No translation includes `cache_control`, which clients move from request to request.
    """
    _check_vendor_fields(request)
    preamble = []
    if system := request.system:
        if isinstance(system, list):
            system = [block for block in system if not block.text.startswith(BILLING_BLOCK_PREFIX)]
        preamble = encode_messages([ChatMessage("system", _translate_content(system))])
    tools = []
    for index, tool in enumerate(request.tools or ()):
        if tool.input_schema is None:
            raise build_vendor_tool_error(index, tool.type or "custom")
        function = Function(tool.name, _describe_tool(tool), tool.input_schema, tool.strict)
        tools.append(Tool("function", function))
    parameters = _build_parameters(request)
    if ends_with_output:
        parameters.continue_final_message = True
    _add_reasoning_options(request, extensions)
    return CallInput(
        preamble,
        encode_tools(tools),
        parameters,
        extensions=extensions,
        thinking_budget_tokens=request.thinking.budget_tokens if request.thinking else None,
        can_lower_max_tokens=True,
        merges_system_messages=True,
    )


def _check_vendor_fields(request: MessagesRequest[msgspec.Raw]) -> None:
    edits = request.context_management.edits if request.context_management else []
    reject_vendor_fields(
        {
            # Claude Code always sends a `clear_thinking` edit.
            "context_management": any(not edit.type.startswith("clear_thinking") for edit in edits),
            "output_config.task_budget": request.output_config
            and request.output_config.task_budget,
        }
    )


def _describe_tool(tool: MessagesTool) -> str | None:
    """Chat completions have no field for `input_examples`, so the description states them."""
    if not tool.input_examples:
        return tool.description
    examples = msgspec.json.encode(tool.input_examples).decode()
    return f"{tool.description or ''}\n\nExamples of the input: {examples}".lstrip()


def _add_reasoning_options(request: MessagesRequest[msgspec.Raw], extensions: JsonObject) -> None:
    template_arguments = request.chat_template_kwargs or {}
    if request.thinking is not None:
        # Qwen's and GLM's templates read the first name, and DeepSeek's and Kimi's the second.
        switches = dict.fromkeys(
            ("enable_thinking", "thinking"), request.thinking.type != "disabled"
        )
        template_arguments = switches | template_arguments
    if template_arguments:
        extensions["chat_template_kwargs"] = template_arguments
    if request.output_config and request.output_config.effort:
        extensions["reasoning_effort"] = request.output_config.effort


def _append_message(messages: list[ChatMessage], message: InputMessage) -> None:
    if isinstance(message.content, str):
        messages.append(ChatMessage(message.role, message.content))
        return
    tool_uses, other_blocks, reasoning = [], [], ""
    for block in message.content:
        if block.type == "tool_result":
            content = _translate_content(block.content)
            if block.is_error:
                content = _mark_error(content)
            messages.append(ChatMessage("tool", content, tool_call_id=block.tool_use_id))
        elif block.type == "tool_use":
            tool_uses.append(block)
        elif block.type == "thinking" and message.role == "assistant":
            reasoning += block.thinking
        else:
            other_blocks.append(block)
    if other_blocks or message.role == "assistant":
        messages.append(ChatMessage(message.role, _translate_content(other_blocks)))
    if reasoning:
        append_reasoning(messages, reasoning)
    for block in tool_uses:
        arguments = msgspec.json.encode(block.input or {}).decode()
        append_tool_call(messages, block.id, block.name, arguments)


def _mark_error(content: str | list[JsonObject]) -> str | list[JsonObject]:
    """Chat completions have no field for `is_error`, so the text of the result states it."""
    if isinstance(content, str):
        return TOOL_ERROR_PREFIX + content
    return [{"type": "text", "text": TOOL_ERROR_PREFIX}, *content]


def _translate_content(content: str | list[Block] | JsonObject | None) -> str | list[JsonObject]:
    if isinstance(content, dict):
        raise build_request_error("the `content` of a tool result must be a string or an array")
    if isinstance(content, list):
        parts: list[Part] = []
        for block in content:
            if block.type in ("document", "search_result"):
                parts += _translate_document(block)
            else:
                parts.append(_translate_block(block))
        return join_parts(parts)
    return content or ""


def _translate_document(block: Block) -> list[Part]:
    if isinstance(block.citations, dict) and block.citations.get("enabled"):
        raise build_unsupported_error("citations", "servers do not generate them")
    source, heading = block.source, filter(None, (block.title, block.context))
    if isinstance(source, str) and isinstance(block.content, list):  # A search result.
        return [*heading, source, *map(_translate_block, block.content)]
    if isinstance(source, Source) and source.type == "content":
        if isinstance(source.content, str):
            return [*heading, source.content]
        return [*heading, *map(_translate_block, source.content or ())]
    return [*heading, _translate_block(block)]


def _translate_block(block: Block) -> Part:
    if block.type == "text":
        return block.text
    if block.type == "tool_reference":  # The result of a client's tool search.
        return f"The tool {block.tool_name} is available."
    if block.tool is not None and block.tool.type == "tool_reference":
        # The tools of a prompt precede its messages, so a change would discard its cached prefix.
        state = "no longer available" if block.type == "tool_removal" else "available"
        return f"The tool {block.tool.name} is {state}."
    if block.type in ("image", "document") and isinstance(source := block.source, Source):
        if source.type == "text":
            return source.data
        url = source.url or f"data:{source.media_type};base64,{source.data}"
        if source.type in ("base64", "url"):
            return build_image_part(url) if block.type == "image" else build_file_part(url)
    raise build_request_error(f"a content block of type {block.type!r} is not supported here")


def _build_parameters(request: MessagesRequest[msgspec.Raw]) -> Parameters:
    parameters = Parameters(
        max_tokens=request.max_tokens,
        ignore_eos=request.ignore_eos,
        simulation=request.simulation,
        temperature=request.temperature,
        top_p=request.top_p,
        top_k=request.top_k,
        stop=request.stop_sequences,
    )
    if choice := request.tool_choice:
        if choice.type == "tool":
            parameters.tool_choice = NamedToolChoice("function", FunctionName(choice.name))
        else:
            parameters.tool_choice = "required" if choice.type == "any" else choice.type
        if choice.disable_parallel_tool_use:
            parameters.parallel_tool_calls = False
    config = request.output_config
    if output_format := (config.format if config else None) or request.output_format:
        json_schema = {"name": "output", "schema": output_format.schema}
        parameters.response_format = {"type": "json_schema", "json_schema": json_schema}
    return parameters


ITEM_FORMAT = ItemFormat(
    "messages",
    msgspec.json.Decoder(InputMessage),
    lambda message: message.role == "assistant",
    _append_message,
    unstable_turn_count=MAX_CACHE_MARKER_COUNT,
)
