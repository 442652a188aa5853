"""Requests of the OpenAI Responses API, and their chat completions form."""

from collections.abc import Callable, Iterator
from typing import Any, Generic, Literal

import msgspec

from plas.gateway.compatible.extensions import (
    build_unsupported_error,
    build_vendor_tool_error,
    reject_vendor_fields,
)
from plas.gateway.compatible.models import DEFAULT_MODEL, ModelName
from plas.gateway.compatible.responses_tools import (
    OfferedTool,
    ResponsesTool,
    qualify_name,
    translate_tools,
)
from plas.gateway.compatible.turns import ItemT
from plas.gateway.errors import build_request_error
from plas.gateway.prompts import CallInput, encode_messages, encode_tools
from plas.gateway.sampling import (
    FunctionName,
    JsonObject,
    NamedToolChoice,
    Parameters,
    Simulation,
    TokenCount,
    ToolChoice,
    TopLogprobCount,
)
from plas.protocol.chat import ChatMessage

NAMESPACE_BYTES_PER_TOOL = 64
MAX_EXCESS_NAMESPACE_BYTES = 256 * 1024
"""Each tool's qualified name repeats its namespace. This limits the sum of the encoded bytes beyond
`NAMESPACE_BYTES_PER_TOOL`, so that the cost of a body stays proportional to its size."""
_WEB_SEARCH_REASON = (
    'a `web_search` needs a service of the vendor; set `web_search = "disabled"` in Codex\'s '
    "config.toml, or `gateway.omit_web_search = true` in the fleet's configuration"
)


class FunctionChoice(msgspec.Struct, gc=False, omit_defaults=True):
    """This has the fields of the types `function`, `custom` and `allowed_tools`."""

    type: Literal["function", "custom", "allowed_tools"]
    name: str = ""
    mode: Literal["auto", "required"] | None = None
    tools: list[JsonObject] | None = None
    function: FunctionName | None = None
    """SGLang also accepts this form of chat completions."""

    def __post_init__(self) -> None:
        if self.function is not None:
            self.name, self.function = self.name or self.function.name, None


class TextFormat(msgspec.Struct, gc=False):
    type: Literal["text", "json_object", "json_schema"]
    name: str | None = None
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
    top_logprobs: TopLogprobCount | None = None
    ignore_eos: bool = False
    simulation: Simulation | None = None
    truncation: Literal["auto", "disabled"] | None = None
    context_management: Any = None
    service_tier: Any = None
    # These fields do not affect the output, and are ignored.
    messages: Any = None
    user: Any = None
    metadata: Any = None
    client_metadata: Any = None
    safety_identifier: Any = None
    stream_options: Any = None


ToolCollector = Callable[[ResponsesRequest[msgspec.Raw]], list[tuple[str, OfferedTool]]]


class ToolSet:
    def __init__(self, tools: list[tuple[str, OfferedTool]]) -> None:
        self.by_name = dict(tools)
        self.message = encode_tools(translate_tools(tools))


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
            (entry.name, entry.list_members()) if entry.type == "namespace" else (None, [entry])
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
            yield index, qualify_name(namespace, tool.name), offered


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
            names.add(qualify_name(entry.get("namespace"), name))
    member_names = names - tools.keys()
    return [
        (name, tool)
        for name, tool in tools.items()
        if name in names or tool.namespace in namespaces or tool.definition.name in member_names
    ]


def translate_request(
    request: ResponsesRequest[msgspec.Raw],
    tools: ToolSet,
    extensions: JsonObject,
) -> CallInput:
    """Return the call without the items of `request.input`."""
    _check_fields(request, extensions)
    instructions = [ChatMessage("system", request.instructions)] if request.instructions else []
    parameters = _build_parameters(request, tools.by_name)
    if request.text is not None:
        _add_text_options(request.text, parameters, extensions)
    call = CallInput(
        encode_messages(instructions),
        tools.message,
        parameters,
        extensions=extensions,
        retains_prompt=request.store is not False,
        truncates_prompt=request.truncation == "auto",
        service_tier=request.service_tier,
        source_api="responses",
    )
    if "message.output_text.logprobs" in (request.include or ()):
        call.request_token_data(logprobs=True, top_logprobs=request.top_logprobs)
    return call


def _check_fields(request: ResponsesRequest[msgspec.Raw], extensions: JsonObject) -> None:
    cache_options = extensions.get("prompt_cache_options")
    if isinstance(cache_options, dict) and cache_options.get("prewarm"):
        reason = "each response has an output; set `max_output_tokens` to 1 instead"
        raise build_unsupported_error("prompt_cache_options.prewarm", reason)
    reasoning = request.reasoning or Reasoning()
    reject_vendor_fields(
        {
            "context_management": request.context_management,
            "reasoning.mode": reasoning.mode not in (None, "standard"),
            "reasoning.experimental": reasoning.experimental,
        }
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
        json_schema = {
            "name": "output" if text.format.name is None else text.format.name,
            "schema": text.format.schema,
        }
        parameters.response_format["json_schema"] = json_schema
        # As an extension, the details leave the `body_hash` of a stored call unchanged.
        details = {"description": text.format.description, "strict": text.format.strict}
        details = {name: value for name, value in details.items() if value is not None}
        extensions["response_format"] = {
            "type": "json_schema",
            "json_schema": json_schema | details,
        }
