"""Requests of the OpenAI Responses API, and their chat completions form."""

from collections.abc import Callable, Iterator
from typing import Any, Generic, Literal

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
    CustomFormat,
    build_custom_function,
    encode_custom_input,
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
    ToolChoice,
)
from plas.protocol.chat import ChatMessage, ToolCall
from plas.protocol.translation import TranslatedMessage

# The last turn must follow the history, and its output can be several items.
HISTORY_SEARCH = HistorySearch(b"input", (ASSISTANT_FIELD, (b"type", b"function_call")), 6)
NAMESPACE_BYTES_PER_TOOL = 64
MAX_EXCESS_NAMESPACE_BYTES = 256 * 1024
"""Each tool's qualified name repeats its namespace. This limits the sum of the encoded bytes beyond
`NAMESPACE_BYTES_PER_TOOL`, so that the cost of a body stays proportional to its size."""
TOOL_SEARCH = "tool_search"
"""The type of a tool search, and the name of the function that the model sees for it."""
_WEB_SEARCH_REASON = (
    'a `web_search` needs a service of the vendor; set `web_search = "disabled"` in Codex\'s '
    "config.toml, or `gateway.omit_web_search = true` in the fleet's configuration"
)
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
    role: Literal["user", "assistant", "system", "developer", "tool"] = "user"
    content: str | list[InputPart] | None = None
    call_id: str | None = None
    name: str | None = None
    namespace: str | None = None
    arguments: Any = "{}"
    input: str = ""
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
    tool_calls: list[ToolCall] | None = None
    tool_call_id: str | None = None
    """These two belong to a message of chat completions."""

    def is_unfinished_message(self) -> bool:
        is_output = (self.type, self.role) == ("message", "assistant")
        return is_output and self.status in ("in_progress", "incomplete")

    def __post_init__(self) -> None:
        self.type = self.type or "message"
        if self.content is None and self.id and self.type == "message":
            self.type = "item_reference"  # Its `type` is optional too.


class ResponsesTool(msgspec.Struct, gc=False):
    """This has the fields of the types `function`, `custom`, `tool_search` and `namespace`."""

    type: str
    name: str = ""
    description: str | None = None
    parameters: JsonObject | None = None
    strict: bool | None = None
    format: CustomFormat | None = None
    tools: "list[ResponsesTool]" = []
    execution: Any = None
    external_web_access: Any = None
    defer_loading: bool | None = None
    function: Any = None
    """Chat completions nest the definition here. This API does not."""

    def __post_init__(self) -> None:
        if self.type == TOOL_SEARCH:
            self.name = TOOL_SEARCH

    def is_run_by_client(self) -> bool:
        is_client_search = (self.type, self.execution) == (TOOL_SEARCH, "client")
        return is_client_search or self.type in ("function", "custom")

    def is_codex_default(self) -> bool:
        """Codex lists this search unasked, and works without it."""
        return self.type == "web_search" and self.external_web_access is not None


class FunctionChoice(msgspec.Struct, gc=False, omit_defaults=True):
    """This has the fields of the types `function`, `custom` and `allowed_tools`."""

    type: Literal["function", "custom", "allowed_tools"]
    name: str = ""
    mode: Literal["auto", "required"] | None = None
    tools: list[JsonObject] | None = None


class TextFormat(msgspec.Struct, gc=False):
    type: Literal["text", "json_object", "json_schema"]
    name: str = "output"
    schema: JsonObject | None = None
    description: str | None = None
    strict: bool | None = None


class TextConfig(msgspec.Struct, gc=False):
    format: TextFormat | None = None
    verbosity: str | None = None


class Reasoning(msgspec.Struct, gc=False):
    """`summary` and `context` are ignored, because Codex sends them."""

    effort: str | None = None
    mode: str | None = None
    experimental: Any = None


class ResponsesRequest(msgspec.Struct, Generic[ItemT], gc=False):
    """Other fields are forwarded to the server."""

    input: str | list[ItemT] = []
    model: ModelName = DEFAULT_MODEL
    instructions: str | None = None
    previous_response_id: str | None = None
    prompt_cache_key: str | None = None
    max_output_tokens: TokenCount | None = None
    max_tokens: TokenCount | None = None
    tools: list[ResponsesTool] | None = None
    tool_choice: Literal["none", "auto", "required"] | FunctionChoice | None = None
    parallel_tool_calls: bool | None = None
    text: TextConfig | None = None
    reasoning: Reasoning | None = None
    temperature: float | None = None
    top_p: float | None = None
    stream: bool | None = None
    store: bool | None = None
    include: list[str] | None = None
    ignore_eos: bool = False
    simulation: Simulation | None = None
    truncation: Literal["auto", "disabled"] | None = None
    context_management: Any = None
    # These fields do not affect the output, and are ignored.
    messages: Any = None
    user: Any = None
    metadata: Any = None
    client_metadata: Any = None
    service_tier: Any = None
    safety_identifier: Any = None
    stream_options: Any = None


class OfferedTool(msgspec.Struct, gc=False):
    namespace: str | None
    definition: ResponsesTool
    namespace_description: str | None = None

    def conflicts_with(self, other: "OfferedTool") -> bool:
        """Return whether `other`, which has the same qualified name, is another tool."""
        has_one_search = (self.definition.type, other.definition.type).count(TOOL_SEARCH) == 1
        return has_one_search or self.namespace != other.namespace


ToolCollector = Callable[[ResponsesRequest[msgspec.Raw]], list[tuple[str, OfferedTool]]]


def collect_tools(request: ResponsesRequest[msgspec.Raw]) -> list[tuple[str, OfferedTool]]:
    """Return each tool that the model sees, with its name there."""
    tools: dict[str, OfferedTool] = {}
    for index, name, tool in iterate_tools(request):
        if name in tools and tools[name].conflicts_with(tool):
            raise build_request_error(f"`tools[{index}]` repeats the name {name!r}")
        tools[name] = tool
    return select_allowed_tools(request, tools)


def iterate_tools(request: ResponsesRequest[msgspec.Raw]) -> Iterator[tuple[int, str, OfferedTool]]:
    """Yield each tool with the index of its entry and its qualified name."""
    excess_bytes = 0
    for index, entry in enumerate(request.tools or ()):
        namespace, tools = (
            (entry.name, entry.tools) if entry.type == "namespace" else (None, [entry])
        )
        namespace_bytes = len(msgspec.json.encode(namespace))
        excess_bytes += max(namespace_bytes - NAMESPACE_BYTES_PER_TOOL, 0) * len(tools)
        if excess_bytes > MAX_EXCESS_NAMESPACE_BYTES:
            raise build_request_error(
                f"with `tools[{index}].name`, the namespaces exceed {NAMESPACE_BYTES_PER_TOOL} "
                f"bytes per tool by more than {MAX_EXCESS_NAMESPACE_BYTES} bytes in total"
            )
        for tool in tools:
            if not tool.is_run_by_client():
                if tool.is_codex_default():
                    raise build_unsupported_error(f"tools[{index}]", _WEB_SEARCH_REASON)
                raise build_vendor_tool_error(f"tools[{index}]", tool.type)
            if tool.function is not None and not tool.name:
                raise build_request_error(f"`tools[{index}]` needs `name`, and no `function`")
            offered = OfferedTool(namespace, tool, entry.description if namespace else None)
            yield index, _qualify_name(namespace, tool.name), offered


def select_allowed_tools(
    request: ResponsesRequest[msgspec.Raw], tools: dict[str, OfferedTool]
) -> list[tuple[str, OfferedTool]]:
    """An entry's name matches members of namespaces only if it is not a key of `tools`."""
    choice = request.tool_choice
    if not (isinstance(choice, FunctionChoice) and choice.type == "allowed_tools"):
        return list(tools.items())
    names, namespaces = set(), set()
    for entry in choice.tools or ():
        name = str(entry.get("name") or entry.get("type"))
        if entry.get("type") == "namespace":
            namespaces.add(name)
        else:
            names.add(_qualify_name(entry.get("namespace"), name))
    member_names = names - tools.keys()
    return [
        (name, tool)
        for name, tool in tools.items()
        if name in names or tool.namespace in namespaces or tool.definition.name in member_names
    ]


def translate_request(
    request: ResponsesRequest[msgspec.Raw],
    tools: list[tuple[str, OfferedTool]],
    extensions: JsonObject,
) -> CallInput:
    """Return the call without the items of `request.input`."""
    _check_fields(request, extensions)
    instructions = [ChatMessage("system", request.instructions)] if request.instructions else []
    functions = _translate_tools(tools)
    parameters = _build_parameters(request, dict(tools))
    if request.text is not None:
        _add_text_options(request.text, parameters, extensions)
    return CallInput(
        encode_messages(instructions),
        encode_tools(functions),
        parameters,
        extensions=extensions,
        retains_prompt=request.store is not False,
        truncates_prompt=request.truncation == "auto",
        source_api="responses",
    )


def _check_fields(request: ResponsesRequest[msgspec.Raw], extensions: JsonObject) -> None:
    cache_options = extensions.get("prompt_cache_options")
    if isinstance(cache_options, dict) and cache_options.get("prewarm"):
        reason = "each response has an output; set `max_output_tokens` to 1 instead"
        raise build_unsupported_error("prompt_cache_options.prewarm", reason)
    if "message.output_text.logprobs" in (request.include or ()):
        raise build_unsupported_error("include", "a result holds no log probabilities")
    reasoning = request.reasoning or Reasoning()
    reject_vendor_fields(
        {
            "context_management": request.context_management,
            "reasoning.mode": reasoning.mode not in (None, "standard"),
            "reasoning.experimental": reasoning.experimental,
        }
    )


def _translate_tools(tools: list[tuple[str, OfferedTool]]) -> list[Tool]:
    """A namespace's description precedes that of one member, which is not deferred if possible."""
    functions = [_translate_tool(name, tool.definition) for name, tool in tools]
    described_namespaces = set()
    for index in sorted(range(len(tools)), key=lambda index: bool(functions[index].defer_loading)):
        tool, function = tools[index][1], functions[index]
        if tool.namespace_description and tool.namespace not in described_namespaces:
            described_namespaces.add(tool.namespace)
            heading = f"All tools named {_qualify_name(tool.namespace, '*')}"
            texts = (f"{heading}: {tool.namespace_description}", function.description)
            function.description = "\n\n".join(filter(None, texts))
    return [Tool("function", function) for function in functions]


def _translate_tool(name: str, tool: ResponsesTool) -> Function:
    if tool.type == "custom":
        function = build_custom_function(name, tool.description, tool.format)
    else:
        function = Function(name, tool.description, tool.parameters, tool.strict)
    function.defer_loading = tool.defer_loading or None
    return function


def _qualify_name(namespace: str | None, name: str) -> str:
    """Chat completions have no namespaces."""
    return f"{namespace}__{name}" if namespace else name


def append_item(messages: MessageBuffer, item: InputItem) -> None:
    if item.type == "message":
        _append_message(messages, item)
    elif item.type == "web_search_call":  # A history from the vendor or from SGLang can hold it.
        record = {"type": item.type, "action": item.action, "results": item.results}
        text = msgspec.json.encode({name: value for name, value in record.items() if value})
        _append_message(messages, InputItem(role="assistant", content=text.decode()))
    elif item.type in ("function_call", "custom_tool_call"):
        name = _qualify_name(item.namespace, item.name or "")
        is_custom = item.type == "custom_tool_call"
        arguments = encode_custom_input(item.input) if is_custom else _encode_arguments(item)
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
    if not (item.role == "assistant" and messages and _extend_output(messages, content)):
        role = "system" if item.role == "developer" else item.role
        messages.append(TranslatedMessage(role, content, None, item.tool_call_id, item.name))
    if item.phase and item.role == "assistant":
        messages[-1] = message = TranslatedMessage(*msgspec.structs.astuple(messages[-1]))
        message.phase = item.phase
    for tool_call in item.tool_calls or ():
        function = tool_call.function
        append_tool_call(messages, tool_call.id, function.name, function.arguments)


def _encode_arguments(item: InputItem) -> str:
    arguments = {} if item.arguments is None else item.arguments
    return arguments if isinstance(arguments, str) else msgspec.json.encode(arguments).decode()


def _list_tool_names(tool: ResponsesTool) -> str:
    """A namespace appears once, so that the text is no longer than its item."""
    names = ",".join(member.name for member in tool.tools)
    return _qualify_name(tool.name, f"{{{names}}}") if names else tool.name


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


def _translate_choice(choice: FunctionChoice, tools: dict[str, OfferedTool]) -> ToolChoice:
    """The API names a tool without its namespace. `collect_tools` applies `allowed_tools`."""
    if choice.type == "allowed_tools":
        return choice.mode or "auto"
    if not choice.name:
        raise build_request_error(f"a `tool_choice` of type {choice.type!r} needs a `name`")
    names = [name for name, tool in tools.items() if tool.definition.name == choice.name]
    if choice.name in tools or not names:
        names = [choice.name]
    if len(names) > 1:
        raise build_request_error(f"`tool_choice` matches several tools; name one of {names}")
    return NamedToolChoice("function", FunctionName(names[0]))


def _build_parameters(
    request: ResponsesRequest[msgspec.Raw], tools: dict[str, OfferedTool]
) -> Parameters:
    choice = request.tool_choice
    return Parameters(
        max_tokens=request.max_output_tokens or request.max_tokens,
        ignore_eos=request.ignore_eos,
        simulation=request.simulation,
        tool_choice=_translate_choice(choice, tools)
        if isinstance(choice, FunctionChoice)
        else choice,
        parallel_tool_calls=request.parallel_tool_calls,
        temperature=request.temperature,
        top_p=request.top_p,
        reasoning_effort=request.reasoning.effort if request.reasoning else None,
    )


def _add_text_options(text: TextConfig, parameters: Parameters, extensions: JsonObject) -> None:
    if text.verbosity is not None:
        extensions["verbosity"] = text.verbosity
    if text.format is None or text.format.type == "text":
        return
    parameters.response_format = {"type": text.format.type}
    if text.format.type == "json_schema":
        json_schema = {"name": text.format.name, "schema": text.format.schema}
        parameters.response_format["json_schema"] = json_schema
        # As an extension, the details leave the `body_hash` of a stored call unchanged.
        details = {"description": text.format.description, "strict": text.format.strict}
        details = {name: value for name, value in details.items() if value is not None}
        extensions["response_format"] = {
            "type": "json_schema",
            "json_schema": json_schema | details,
        }


ITEM_FORMAT = ItemFormat(
    "input",
    msgspec.json.Decoder(InputItem),
    lambda item: item.type in _OUTPUT_ITEM_TYPES or item.role == "assistant",
    append_item,
    unstable_turn_count=0,
)
