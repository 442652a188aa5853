"""Rewrites a body so that its fields are now translated as an earlier release translated them."""

from collections.abc import Callable
from typing import Any

import msgspec
from xxhash import xxh3_64_hexdigest

from plas.gateway.compatible.chat import ChatRequest
from plas.gateway.compatible.history import detect_separator
from plas.gateway.compatible.messages_items import MessagesTool, translate_tool
from plas.gateway.compatible.messages_request import MessagesRequest
from plas.gateway.compatible.responses_chain import decode_schema_6_id
from plas.gateway.compatible.responses_request import (
    ResponsesRequest,
    ToolSet,
    collect_tools,
    iterate_tools,
    select_allowed_tools,
)
from plas.gateway.compatible.responses_tools import OfferedTool
from plas.gateway.errors import build_request_error
from plas.gateway.identifiers import CHAT_PATH, MESSAGES_PATH, RESPONSES_PATH
from plas.gateway.sampling import JsonObject, Tool

FORWARDED_PREFIX = "\0"
"""Hides the name of a field that its version has forwarded from the present checks."""

_BODY_TYPES: dict[str, type[msgspec.Struct]] = {
    CHAT_PATH: ChatRequest,
    MESSAGES_PATH: MessagesRequest,
    RESPONSES_PATH: ResponsesRequest,
}
_REJECTED_SINCE_VERSION_2 = frozenset(
    "n n_cmpl best_of use_beam_search logprobs top_logprobs prompt_logprobs n_probs echo "  # noqa: SIM905
    "return_token_ids return_tokens return_hidden_states return_routed_experts audio image "
    "moderation functions function_call input_ids max_completion_tokens n_predict priority id_slot "
    "kv_transfer_params data_parallel_rank routed_dp_rank rid request_id bootstrap_host "
    "bootstrap_port bootstrap_room session_params chat_template lora lora_path web_search_options "
    "mcp_servers container compaction background conversation prompt".split()
)
_REJECTED_SINCE_VERSION_3 = _REJECTED_SINCE_VERSION_2.union(
    "logprob_token_ids return_token_offsets return_prompt_text return_weight_versions thread "  # noqa: SIM905
    "enable_response_messages previous_input_messages resumption ec_transfer_params".split()
)
_SEARCH_TYPES = ("web_search", "tool_search")
_HASHED_ARRAYS = ("messages", "input")
"""Their elements are hashed as bytes, so they stay encoded unless a reversion changes them."""
_INVALID_BODY_ERRORS = (
    msgspec.DecodeError,
    ValueError,
    TypeError,
    KeyError,
    AttributeError,
    RecursionError,
)
"""The body is not validated yet. No release has admitted one that raises these errors."""

_decode = msgspec.json.decode
_encode = msgspec.json.encode


def revert_body(path: str, data: bytes, version: int) -> bytes:
    """Return a body that is translated now as `version` translated `data`, apart from its items."""
    try:
        fields = _split_body(data)
        for result_version, revert in _REVERSIONS.items():
            if result_version >= version:
                revert(path, fields)
        if path in _BODY_TYPES and version <= 4:
            fields = _mark_forwarded_fields(path, fields, version)
        colon = b":" + detect_separator(data)[1:]
        return _encode(fields).replace(b":", colon, 1)
    except _INVALID_BODY_ERRORS as error:
        raise build_request_error(f"invalid request body: {error}") from None


def translate_legacy_tool(tool: MessagesTool, path: str) -> Tool:
    """Up to version 4, a tool of Messages was never deferred, and its schema got no `type`."""
    translation = translate_tool(tool, path)
    translation.function.parameters, translation.function.defer_loading = tool.input_schema, None
    return translation


def collect_legacy_tools(
    version: int, request: ResponsesRequest[msgspec.Raw]
) -> list[tuple[str, OfferedTool]]:
    """Version 4 ignored these fields. Before it, two tools could have one name, and version 1
    offered both."""
    for entry in request.tools or ():
        if entry.type == "namespace":
            entry.description = None
        for tool in (entry, *entry.list_members()):
            tool.defer_loading = tool.function = None
    if version == 4:
        return collect_tools(request)
    tools = [(name, tool) for _, name, tool in iterate_tools(request)]
    return tools if version == 1 else select_allowed_tools(request, dict(tools))


def find_chosen_tool(fields: JsonObject) -> str | None:
    """Return the name in the `tool_choice` of a Responses request."""
    choice = _decode(fields.get("tool_choice", b"null"))
    return choice.get("name") if isinstance(choice, dict) else None


def hash_version_1_preamble(data: bytes) -> str:
    """Return the hash of the instructions and tools of `data` in a response ID of version 1."""
    fields = _split_body(data)
    _remove_keys(fields, "previous_response_id")
    fields = _split_body(revert_body(RESPONSES_PATH, _encode(fields), 1))
    return _translate_preamble(fields)[1]


def _mark_forwarded_fields(path: str, fields: JsonObject, version: int) -> JsonObject:
    rejected_names = _REJECTED_SINCE_VERSION_3 if version >= 3 else _REJECTED_SINCE_VERSION_2
    names = rejected_names.union(_BODY_TYPES[path].__struct_encode_fields__)
    names -= {"return_prompt_token_ids"}
    return {
        name if name in names else FORWARDED_PREFIX + name: value for name, value in fields.items()
    }


def _revert_to_version_4(path: str, fields: JsonObject) -> None:
    """Release 0.4.0. The functions that translate legacy tools revert their other changes."""
    if path == RESPONSES_PATH and len(_decode(fields.get("tools", b"null")) or ()) > 1:
        _filter_tools(fields, lambda tool: tool.get("external_web_access") is None)


def _revert_to_version_3(path: str, fields: JsonObject) -> None:
    """Release 0.3.0."""
    if path in (MESSAGES_PATH, RESPONSES_PATH):
        _filter_tools(fields, lambda tool: not str(tool.get("type")).startswith(_SEARCH_TYPES))
    if path == RESPONSES_PATH and find_chosen_tool(fields):
        del fields["tool_choice"]  # `translate_completion` sets it, without a namespace.


def _revert_to_version_2(path: str, fields: JsonObject) -> None:
    """Release 0.2.0."""
    if path == MESSAGES_PATH:
        _remove_keys(fields, "context_management")
        _remove_nested_keys(fields, "output_config", "task_budget")
        _remove_nested_keys(fields, "thinking", "budget_tokens")
        _remove_nested_keys(fields, "tools", "input_examples")
    elif path == RESPONSES_PATH:
        _remove_keys(fields, "truncation", "include", "context_management")
        _remove_nested_keys(fields, "reasoning", "mode", "experimental")


def _revert_to_version_1(path: str, fields: JsonObject) -> None:
    """Release 0.1.0."""
    ignored_fields = _REJECTED_SINCE_VERSION_2 - {"n", "background", "conversation"}
    if path == CHAT_PATH:
        ignored_fields -= {"max_completion_tokens"}
    _remove_keys(fields, *ignored_fields)
    if path == MESSAGES_PATH:
        _remove_keys(fields, "output_format")
        _remove_nested_keys(fields, "tools", "strict")
        _filter_tools(fields, lambda tool: tool.get("input_schema") is not None)
    elif path == RESPONSES_PATH:
        _remove_keys(fields, "max_tokens")
        _filter_tools(fields, lambda tool: tool.get("type") in ("function", "namespace"))
        if response_id := _decode(fields.get("previous_response_id", b"null")):
            _revert_continuation(fields, response_id)
    elif path != CHAT_PATH:
        fields["messages"] = [
            _edit_value(message, lambda value: _remove_keys(value, "reasoning"))
            for message in fields["messages"]
        ]
        if not _decode(fields.get("tools", b"null")):
            _remove_keys(fields, "tools")


_REVERSIONS: dict[int, Callable[[str, JsonObject], None]] = {
    4: _revert_to_version_4,
    3: _revert_to_version_3,
    2: _revert_to_version_2,
    1: _revert_to_version_1,
}
"""By the resulting version. Each function applies to the result of the previous one."""


def _translate_preamble(fields: JsonObject) -> tuple[bytes, str]:
    """Return the tools message of version 1, and its hash together with the instructions."""
    request = _decode(_encode(fields), type=ResponsesRequest[Any])
    tools_message = ToolSet(collect_legacy_tools(1, request)).message or b""
    return tools_message, xxh3_64_hexdigest((request.instructions or "").encode() + tools_message)


def _revert_continuation(fields: JsonObject, response_id: str) -> None:
    """Version 1 appended the instructions and the tools to the prompt if either had changed."""
    request = _decode(_encode(fields), type=ResponsesRequest[Any])
    items = [{"content": request.input}] if isinstance(request.input, str) else request.input
    fields["input"] = items = [item for item in items if item.get("type") != "reasoning"]
    tools_message, preamble_hash = _translate_preamble(fields)
    previous, previous_hash = decode_schema_6_id(response_id)
    if preamble_hash == previous_hash:
        return
    if not tools_message:  # The parent's tools were not withdrawn.
        previous.tools_digest = b""
    fields["previous_response_id"], fields["instructions"] = previous.encode(), None
    if request.instructions:
        is_tool_output = [item.get("type") == "function_call_output" for item in items]
        index = [*is_tool_output, False].index(False)
        items.insert(index, {"role": "system", "content": request.instructions})


def _filter_tools(fields: JsonObject, is_offered: Callable[[JsonObject], bool]) -> None:
    def filter_list(tools: list[JsonObject] | None) -> None:
        if tools:
            tools[:] = filter(is_offered, tools)
            for tool in tools:
                filter_list(tool.get("tools"))

    if "tools" in fields:
        fields["tools"] = _edit_value(fields["tools"], filter_list)


def _split_body(data: bytes) -> JsonObject:
    fields: JsonObject = _decode(data, type=dict[str, msgspec.Raw])
    for name in _HASHED_ARRAYS:
        if name in fields and memoryview(fields[name])[0] == ord("["):
            fields[name] = _decode(fields[name], type=list[msgspec.Raw])
    return fields


def _edit_value(encoded_value: msgspec.Raw, edit: Callable[[Any], None]) -> msgspec.Raw:
    """Return the value after the in-place `edit`, with its original bytes if it is unchanged."""
    edit(value := _decode(encoded_value))
    return encoded_value if value == _decode(encoded_value) else msgspec.Raw(_encode(value))


def _remove_nested_keys(fields: JsonObject, name: str, *keys: str) -> None:
    if name in fields:
        fields[name] = _edit_value(fields[name], lambda value: _remove_keys(value, *keys))


def _remove_keys(value: Any, *keys: str) -> None:
    """Remove `keys` from the object `value`, or from each object in the array `value`."""
    if isinstance(value, list):
        for element in value:
            _remove_keys(element, *keys)
    elif isinstance(value, dict):
        for key in keys:
            value.pop(key, None)
