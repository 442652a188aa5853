"""Finds unknown fields in a native call's messages and tools, which decoding would drop."""

from collections.abc import Iterator

import msgspec

from plas.gateway.errors import decode_json
from plas.gateway.sampling import Function, Tool
from plas.protocol.chat import ChatMessage, FunctionCall, ToolCall

_Fields = dict[str, msgspec.Raw]

# The additional names are metadata that SDKs echo from a response. They hold no part of a prompt.
_MESSAGE_NAMES = frozenset(ChatMessage.__struct_fields__) | {
    "annotations",
    "cache_control",
    "id",
    "parsed",
    "provider_specific_fields",
    "reasoning_details",
    "refusal",
    "thinking_blocks",
}
_TOOL_CALL_NAMES = frozenset(ToolCall.__struct_fields__) | {"index", "provider_specific_fields"}
_FUNCTION_NAMES = frozenset(FunctionCall.__struct_fields__) | {"parsed_arguments"}
_TOOL_NAMES = frozenset(Tool.__struct_fields__) | {"cache_control"}
_DEFINITION_NAMES = frozenset(Function.__struct_fields__) | {"cache_control"}
_EMPTY_VALUES = (b"null", b"[]", b"{}", b'""')


class _Body(msgspec.Struct, gc=False):
    messages: list[_Fields]
    tools: list[_Fields] | None = None


_body_decoder = msgspec.json.Decoder(_Body)
_tool_calls_decoder = msgspec.json.Decoder(list[_Fields] | None)
_fields_decoder = msgspec.json.Decoder(_Fields)


def find_unknown_field(data: bytes) -> str | None:
    """Return the path of an unknown field with a value. `data` is a valid `CallRequest`."""
    for path, fields, known_names in _iterate_objects(data):
        for name, value in fields.items():
            if name not in known_names and bytes(value) not in _EMPTY_VALUES:
                return f"{path}.{name}"
    return None


def _iterate_objects(data: bytes) -> Iterator[tuple[str, _Fields, frozenset[str]]]:
    body = decode_json(_body_decoder, data, "request body")
    for index, tool in enumerate(body.tools or ()):
        path = f"tools[{index}]"
        yield path, tool, _TOOL_NAMES
        yield f"{path}.function", _fields_decoder.decode(tool["function"]), _DEFINITION_NAMES
    for index, message in enumerate(body.messages):
        yield f"messages[{index}]", message, _MESSAGE_NAMES
        tool_calls = _tool_calls_decoder.decode(message.get("tool_calls", b"null"))
        for call_index, tool_call in enumerate(tool_calls or ()):
            path = f"messages[{index}].tool_calls[{call_index}]"
            yield path, tool_call, _TOOL_CALL_NAMES
            yield f"{path}.function", _fields_decoder.decode(tool_call["function"]), _FUNCTION_NAMES
