"""Translates a request as an earlier release did.

A stored call has only hashes of its translation, and no migration can recompute those. A request
that is rejected, or whose hashes differ from those of its call ID, is therefore compared again
under each earlier translation version. See journal/bug-resubmission-after-upgrade.md.

Top-level fields are rewritten. Items are hashed as bytes, so each version has its own format for
them. A change of the translation that alters the hashes of a request, or rejects it, needs a new
version here. tests/store/test_upgraded_translations.py fails without it.
"""

from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import Any

import msgspec
from xxhash import xxh3_64_hexdigest

from plas.gateway.compatible import messages_request, responses_request
from plas.gateway.compatible.content import MessageBuffer
from plas.gateway.compatible.extensions import UNSUPPORTED_FIELDS
from plas.gateway.compatible.history import detect_separator
from plas.gateway.compatible.messages_request import Block, InputMessage
from plas.gateway.compatible.programs import derive_root
from plas.gateway.compatible.requests import TRANSLATION_VERSION, RequestDecoder
from plas.gateway.compatible.responses_chain import decode_schema_6_id
from plas.gateway.compatible.responses_request import (
    InputItem,
    ResponsesRequest,
    collect_tools,
    translate_request,
)
from plas.gateway.hashing import CHECKSUM_BYTES, KEY_BYTES, KEY_ID_BYTES
from plas.gateway.http.exchange import HttpError
from plas.gateway.identifiers import CHAT_PATH, COMPLETION_PATHS, MESSAGES_PATH, RESPONSES_PATH
from plas.gateway.prompts import PromptEncoder
from plas.gateway.sampling import JsonObject

_TRANSLATED_PATHS = (MESSAGES_PATH, RESPONSES_PATH)
_SEARCH_TYPES = ("web_search", "tool_search")
_HASHED_ARRAYS = ("messages", "input")
"""Their elements are hashed as bytes, so they stay encoded unless a reversion changes them."""
_CHANGED_ITEM_TYPES = {
    MESSAGES_PATH: ("messages", (b'"document"', b'"tool_result"', b'thinking"')),
    RESPONSES_PATH: ("input", (b'"input_image"', b'"reasoning"', b'"function_call"')),
}
"""By path, the array of items, and the types in it whose translation has changed."""
_INVALID_BODY_ERRORS = (
    msgspec.DecodeError,
    ValueError,
    TypeError,
    KeyError,
    AttributeError,
    RecursionError,
    HttpError,
)
"""The body is not validated yet. No release has admitted one that raises these errors."""

_decode = msgspec.json.decode
_encode = msgspec.json.encode


class EarlierBody(msgspec.Struct, gc=False):
    translation_version: int
    data: bytes


def find_earlier_body(path: str, data: bytes, below_version: int) -> EarlierBody | None:
    """Rewrite `data` for the latest version below `below_version` that can hash it otherwise."""
    is_compatible = path in COMPLETION_PATHS
    try:
        fields, original_fields = _split_body(data), None if is_compatible else _split_body(data)
        for version, revert in _REVERSIONS.items():
            revert(path, fields)
            is_distinct = path in _TRANSLATED_PATHS if version == 3 else fields != original_fields
            if version < below_version and is_distinct:
                colon = b":" + detect_separator(data)[1:]
                return EarlierBody(version, _encode(fields).replace(b":", colon, 1))
    except _INVALID_BODY_ERRORS:
        pass
    return None


def restrict_body_mac(body_mac: bytes, translation_version: int) -> bytes:
    """Return a `Submit.body_mac` that no call of a later version has."""
    ends = {1: KEY_ID_BYTES, 2: KEY_ID_BYTES + KEY_BYTES, 3: -CHECKSUM_BYTES}
    return body_mac[: ends.get(translation_version)]


def has_changed_opening(path: str, data: bytes) -> bool:
    """Return whether an earlier version can have had another opening, which selects the shard."""
    array_name, item_types = _CHANGED_ITEM_TYPES.get(path, ("", ()))
    if not any(item_type in data for item_type in item_types):
        return False
    with suppress(*_INVALID_BODY_ERRORS):
        for item in map(bytes, _split_body(data)[array_name]):
            if any(item_type in item for item_type in item_types):
                return True
            if _decode(item).get("role") == "user":
                break
    return False


def derive_earlier_roots(
    prompts: PromptEncoder, decode: RequestDecoder, tenant: str, path: str, data: bytes
) -> Iterator[str]:
    """Yield the root of the opening under each earlier version that accepted the request."""
    version = TRANSLATION_VERSION
    while earlier := find_earlier_body(path, data, version):
        version = earlier.translation_version
        with suppress(HttpError):
            request = decode(prompts, earlier.data, None, False, version)
            assert request.translate_outline is not None
            yield derive_root(tenant, request.translate_outline())


def _revert_to_version_3(path: str, fields: JsonObject) -> None:
    """Release 0.3.0. Its other differences are in `responses_request`."""
    if path in _TRANSLATED_PATHS:
        _filter_tools(fields, lambda tool: not str(tool.get("type")).startswith(_SEARCH_TYPES))


def _revert_to_version_2(path: str, fields: JsonObject) -> None:
    """Release 0.2.0."""
    if path == MESSAGES_PATH:
        _remove_keys(fields, "context_management")
        _remove_nested_keys(fields, "output_config", "task_budget")
        _remove_nested_keys(fields, "thinking", "budget_tokens")
        _remove_nested_keys(fields, "tools", "input_examples")
    elif path == RESPONSES_PATH:
        _remove_keys(fields, "truncation")
        _remove_nested_keys(fields, "reasoning", "mode")


def _revert_to_version_1(path: str, fields: JsonObject) -> None:
    """Release 0.1.0."""
    ignored_fields = UNSUPPORTED_FIELDS.keys() - {"n", "background", "conversation"}
    if path == CHAT_PATH:
        ignored_fields.remove("max_completion_tokens")
    _remove_keys(fields, *ignored_fields)
    if path == MESSAGES_PATH:
        _remove_keys(fields, "output_format")
        _remove_nested_keys(fields, "tools", "strict")
        _filter_tools(fields, lambda tool: tool.get("input_schema") is not None)
    elif path == RESPONSES_PATH:
        _remove_keys(fields, "max_tokens", "include")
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
    3: _revert_to_version_3,
    2: _revert_to_version_2,
    1: _revert_to_version_1,
}
"""By the resulting version. Each function applies to the result of the previous one."""


def _append_message(version: int, messages: MessageBuffer, message: InputMessage) -> None:
    _revert_blocks(version, message)
    messages_request.ITEM_FORMAT.append_item(messages, message)


def _revert_blocks(version: int, parent: InputMessage | Block) -> None:
    if not isinstance(blocks := parent.content, list):
        return
    if version == 1:
        blocks[:] = [block for block in blocks if not block.type.endswith("thinking")]
    for block in blocks:
        if version == 1:
            block.is_error = block.title = block.context = block.citations = None
        _revert_blocks(version, block)  # A tool result has blocks too.


def _append_input(version: int, messages: MessageBuffer, item: InputItem) -> None:
    if item.type == "item_reference":  # It was a message without content.
        item = InputItem(role=item.role)
    if version > 1:
        responses_request.append_item(messages, item)
        return
    for parts in (item.content, item.output):
        for part in parts if isinstance(parts, list) else ():
            part.detail = None
    if item.type == "message":  # It never extended the preceding output.
        new_messages = MessageBuffer()
        responses_request.append_item(new_messages, item)
        messages.extend(new_messages)
    elif item.type != "reasoning":
        responses_request.append_item(messages, item)


EARLIER_MESSAGE_FORMATS = {
    version: replace(messages_request.ITEM_FORMAT, append_item=partial(_append_message, version))
    for version in (1, 2)
}
EARLIER_INPUT_FORMATS = {
    version: replace(responses_request.ITEM_FORMAT, append_item=partial(_append_input, version))
    for version in (1, 2)
}


def _revert_continuation(fields: JsonObject, response_id: str) -> None:
    """Version 1 appended the instructions and the tools to the prompt if either had changed."""
    request = _decode(_encode(fields), type=ResponsesRequest[Any])
    items = [{"content": request.input}] if isinstance(request.input, str) else request.input
    fields["input"] = items = [item for item in items if item.get("type") != "reasoning"]
    tools_message = (
        translate_request(request, collect_tools(request, 1), {}, 1).tools_message or b""
    )
    previous, preamble_hash = decode_schema_6_id(response_id)
    if preamble_hash == xxh3_64_hexdigest((request.instructions or "").encode() + tools_message):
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
