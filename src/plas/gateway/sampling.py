"""Generation parameters, which every API converts to their chat completions form."""

from operator import attrgetter
from typing import Annotated, Any, Literal

import msgspec

from plas.gateway.errors import build_request_error, decode_json
from plas.protocol.chat import FunctionCall, ToolCall
from plas.protocol.sampling import Sampling
from plas.protocol.translation import DISABLE_THINKING_OPTION

MAX_TOKEN_COUNT = 1 << 24

TokenCount = Annotated[int, msgspec.Meta(ge=1, le=MAX_TOKEN_COUNT)]
TopLogprobCount = Annotated[int, msgspec.Meta(ge=-1, le=MAX_TOKEN_COUNT)]
"""In vLLM, -1 stands for the whole vocabulary."""
JsonObject = dict[str, Any]


class SimulatedToolCall(msgspec.Struct, gc=False, forbid_unknown_fields=True):
    name: str
    arguments: JsonObject = {}


class Simulation(msgspec.Struct, gc=False, forbid_unknown_fields=True, omit_defaults=True):
    """The output of a simulated engine. Real engines ignore it."""

    output_tokens: TokenCount | None = None
    tool_calls: Annotated[list[SimulatedToolCall], msgspec.Meta(max_length=128)] | None = None


class FunctionName(msgspec.Struct, gc=False):
    name: str


class NamedToolChoice(msgspec.Struct, gc=False):
    type: Literal["function"]
    function: FunctionName


ToolChoice = Literal["none", "auto", "required"] | NamedToolChoice


class Parameters(msgspec.Struct, gc=False, kw_only=True, omit_defaults=True):
    max_tokens: TokenCount | None = None
    ignore_eos: bool = False
    simulation: Simulation | None = None
    # The remaining fields are passed to real engines.
    tool_choice: ToolChoice | None = None
    parallel_tool_calls: bool | None = None
    temperature: float | None = None
    top_p: float | None = None
    top_k: int | None = None
    min_p: float | None = None
    presence_penalty: float | None = None
    frequency_penalty: float | None = None
    repetition_penalty: float | None = None
    logit_bias: dict[str, float] | None = None
    seed: int | None = None
    stop: str | list[str] | None = None
    response_format: JsonObject | None = None
    reasoning_effort: str | float | None = None
    chat_template_kwargs: JsonObject | None = None
    continue_final_message: bool | None = None
    """The output continues a final assistant message, instead of starting a new one."""


class Function(msgspec.Struct, gc=False, omit_defaults=True):
    name: str
    description: str | None = None
    parameters: JsonObject | None = None
    strict: bool | None = None
    defer_loading: bool | None = None
    """A template can hide the tool until a `tool_reference` part names it."""


class Tool(msgspec.Struct, gc=False):
    type: Literal["function"]
    function: Function


class ChatTool(msgspec.Struct, gc=False):
    """A tool as chat completions accept it. vLLM does not require `type`."""

    function: Function
    type: Literal["function"] = "function"


class _ToolsMessage(msgspec.Struct, gc=False):
    content: list[ChatTool]


MAX_OPTIONS_BYTES = 256 * 1024
"""The scheduler holds the options in memory, and stores them with each commit of the program."""

_OPTION_NAMES = Parameters.__struct_fields__[3:]
_get_options = attrgetter(*_OPTION_NAMES)
_NO_OPTIONS = (None,) * len(_OPTION_NAMES)
_EXAMPLE_VALUES: JsonObject = {
    "integer": 1,
    "number": 1,
    "boolean": False,
    "array": [],
    "object": {},
}
_tools_message_decoder = msgspec.json.Decoder(_ToolsMessage, strict=False)
_encoder = msgspec.json.Encoder()
_canonical_encoder = msgspec.json.Encoder(order="deterministic")


def build_sampling(
    parameters: Parameters,
    tools_message: bytes | None,
    default_max_tokens: int,
    seed: int,
    extensions: JsonObject | None = None,
) -> Sampling:
    """`seed` makes the IDs of simulated tool calls unique in a conversation."""
    if extensions and DISABLE_THINKING_OPTION in extensions:
        raise build_request_error(f"the field `{DISABLE_THINKING_OPTION}` is reserved")
    simulation = parameters.simulation
    output_tokens = simulation.output_tokens if simulation else None
    max_tokens = parameters.max_tokens or max(default_max_tokens, output_tokens or 0)
    sampling = Sampling(max_tokens, output_tokens, parameters.ignore_eos)
    tool_calls = simulation.tool_calls if simulation else None
    if extensions or _get_options(parameters) != _NO_OPTIONS:
        sampling.options = _encoder.encode(_collect_options(parameters) | (extensions or {}))
        if tool_calls is None and parameters.tool_choice not in (None, "none", "auto"):
            tool_calls = _simulate_required_call(parameters.tool_choice, tools_message)
    if tool_calls:
        sampling.simulated_tool_calls = _encoder.encode(
            [
                ToolCall(
                    f"call_{seed:016x}{index}",
                    FunctionCall(call.name, _canonical_encoder.encode(call.arguments).decode()),
                )
                for index, call in enumerate(tool_calls)
            ]
        )
    _check_size(sampling)
    return sampling


def add_options(sampling: Sampling, options: JsonObject) -> None:
    """`options` must be neither empty nor in `sampling.options` yet."""
    start = sampling.options[:-1] + b"," if sampling.options else b"{"
    sampling.options = start + _encoder.encode(options)[1:]
    _check_size(sampling)


def _check_size(sampling: Sampling) -> None:
    if len(sampling.options) + len(sampling.simulated_tool_calls) > MAX_OPTIONS_BYTES:
        raise build_request_error(f"the generation parameters exceed {MAX_OPTIONS_BYTES} bytes")


def encode_canonical_options(parameters: Parameters) -> bytes:
    """Return the options with sorted keys, for `Submit.body_hash`. Servers get them unsorted."""
    options = _collect_options(parameters)
    return _canonical_encoder.encode(options) if options else b""


def decode_tools_message(tools_message: bytes | memoryview | msgspec.Raw) -> list[ChatTool]:
    return decode_json(_tools_message_decoder, tools_message, "`tools`").content


def _collect_options(parameters: Parameters) -> JsonObject:
    options = zip(_OPTION_NAMES, _get_options(parameters), strict=True)
    return {name: value for name, value in options if value is not None}


def _simulate_required_call(
    tool_choice: ToolChoice | None, tools_message: bytes | None
) -> list[SimulatedToolCall]:
    """Call the named tool, or else the first one, with an example of each required argument."""
    name = tool_choice.function.name if isinstance(tool_choice, NamedToolChoice) else None
    if tools_message is None:  # The tools can be those of the parent call or of a message.
        return [SimulatedToolCall(name)] if name else []
    for tool in decode_tools_message(tools_message):
        if name in (None, tool.function.name):
            arguments = _build_example_arguments(tool.function.parameters or {})
            return [SimulatedToolCall(tool.function.name, arguments)]
    if name is None:
        raise build_request_error("`tool_choice` requires a tool, but `tools` is empty")
    raise build_request_error(f"`tool_choice` names {name!r}, which is not in `tools`")


def _build_example_arguments(schema: JsonObject) -> JsonObject:
    properties, required = schema.get("properties"), schema.get("required")
    if not isinstance(properties, dict) or not isinstance(required, list):
        return {}
    arguments, required_names = {}, {name for name in required if isinstance(name, str)}
    for name, definition in properties.items():
        if name in required_names and isinstance(definition, dict):
            choices = definition.get("enum")
            if isinstance(choices, list) and choices:
                arguments[name] = choices[0]
            else:
                arguments[name] = _EXAMPLE_VALUES.get(str(definition.get("type")), "example")
    return arguments
