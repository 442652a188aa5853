"""Requests of the Anthropic Messages API, and their chat completions form."""

from collections.abc import Callable
from typing import Annotated, Any, Generic, Literal

import msgspec

from plas.gateway.compatible.extensions import (
    reject_vendor_fields,
)
from plas.gateway.compatible.messages_items import (
    Block,
    MessagesTool,
    translate_content,
)
from plas.gateway.compatible.models import DEFAULT_MODEL, ModelName
from plas.gateway.compatible.tool_cache import cache_translation
from plas.gateway.compatible.turns import ItemT
from plas.gateway.errors import decode_json
from plas.gateway.prompts import CallInput, encode_messages, encode_tools
from plas.gateway.sampling import (
    MAX_TOKEN_COUNT,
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

ToolTranslator = Callable[[MessagesTool, str], Tool]

_tools_decoder: msgspec.json.Decoder[list[MessagesTool] | None] = msgspec.json.Decoder(
    list[MessagesTool] | None, strict=False
)


class MessagesToolChoice(msgspec.Struct, gc=False):
    type: Literal["auto", "any", "tool", "none"]
    name: str | None = None
    disable_parallel_tool_use: bool | None = None


class OutputFormat(msgspec.Struct, gc=False):
    schema: JsonObject | None = None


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
    max_tokens: Annotated[int, msgspec.Meta(ge=0, le=MAX_TOKEN_COUNT)] | None = None
    """With 0, the call only fills the cache: it generates one token, which the reply omits."""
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
    service_tier: Any = None
    # These fields do not affect the output, and are ignored.
    metadata: Any = None
    cache_control: Any = None


@cache_translation
def encode_tools_message(encoded_tools: bytes, translate_tool: ToolTranslator) -> bytes | None:
    tools = decode_json(_tools_decoder, encoded_tools, "`tools`") or ()
    return encode_tools([translate_tool(tool, f"tools[{i}]") for i, tool in enumerate(tools)])


def translate_request(
    request: MessagesRequest[msgspec.Raw],
    extensions: JsonObject,
    ends_with_output: bool,
    tools_message: bytes | None = None,
) -> CallInput:
    """Return the call without the items of `request.messages`.

    No translation includes `cache_control`, which clients move from request to request.
    """
    _check_vendor_fields(request)
    preamble = []
    if system := request.system:
        if isinstance(system, list):
            system = [block for block in system if not _is_omitted_from_system(block)]
        preamble = encode_messages([ChatMessage("system", translate_content(system))])
    parameters = _build_parameters(request)
    if ends_with_output:
        parameters.continue_final_message = True
    _add_reasoning_options(request, extensions)
    return CallInput(
        preamble,
        tools_message,
        parameters,
        extensions=extensions,
        thinking_budget_tokens=request.thinking.budget_tokens if request.thinking else None,
        disables_thinking=request.thinking is not None and request.thinking.type == "disabled",
        can_lower_max_tokens=True,
        service_tier=request.service_tier,
        source_api="messages",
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


def _is_omitted_from_system(block: Block) -> bool:
    is_reasoning = block.type in ("thinking", "redacted_thinking")
    return is_reasoning or (block.text or "").startswith(BILLING_BLOCK_PREFIX)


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


def _build_parameters(request: MessagesRequest[msgspec.Raw]) -> Parameters:
    parameters = Parameters(
        max_tokens=1 if request.max_tokens == 0 else request.max_tokens,
        ignore_eos=request.ignore_eos,
        simulation=request.simulation,
        temperature=request.temperature,
        top_p=request.top_p,
        top_k=request.top_k,
        stop=request.stop_sequences,
    )
    if choice := request.tool_choice:
        if choice.type == "tool":
            parameters.tool_choice = NamedToolChoice("function", FunctionName(choice.name or ""))
        else:
            parameters.tool_choice = "required" if choice.type == "any" else choice.type
        if choice.disable_parallel_tool_use:
            parameters.parallel_tool_calls = False
    config = request.output_config
    output_format = (config.format if config else None) or request.output_format
    if output_format and output_format.schema is not None:
        json_schema = {"name": "output", "schema": output_format.schema}
        parameters.response_format = {"type": "json_schema", "json_schema": json_schema}
    return parameters
