"""Translates a request as an earlier release did, by undoing what later releases have added.

A call of version 1 to 4 has only hashes of its translation, and no migration can recompute those.

Top-level fields are rewritten. Items are hashed as bytes, so each version has its own format for
them. A change of the translation that alters the hashes of a request, or rejects it, needs a
reversion here. tests/store/test_upgraded_translations.py fails without it.
"""

import base64
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import Any

import msgspec
from xxhash import xxh3_64_hexdigest

from plas.gateway.compatible import chat, messages, messages_request, responses, responses_request
from plas.gateway.compatible.content import MessageBuffer
from plas.gateway.compatible.extensions import UNSUPPORTED_FIELDS
from plas.gateway.compatible.history import detect_separator
from plas.gateway.compatible.item_references import ItemReferences
from plas.gateway.compatible.messages_request import Block, InputMessage
from plas.gateway.compatible.requests import CompletionRequest, ItemAppender
from plas.gateway.compatible.responses_chain import (
    RESPONSE_ID_PREFIX,
    ResponseId,
    decode_schema_6_id,
)
from plas.gateway.compatible.responses_rendering import ResponseRenderer
from plas.gateway.compatible.responses_request import (
    InputItem,
    ResponsesRequest,
    collect_tools,
    translate_request,
)
from plas.gateway.compatible.sender import CompletionSender
from plas.gateway.errors import build_request_error
from plas.gateway.identifiers import CHAT_PATH, MESSAGES_PATH, RESPONSES_PATH
from plas.gateway.native_bodies import translate_call
from plas.gateway.prompts import CallInput
from plas.gateway.sampling import JsonObject
from plas.gateway.steps import Steps

NATIVE_PATH = ""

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


class _Version1ResponseId(ResponseId):
    preamble_hash: str = ""

    def encode(self) -> str:
        text = f"{self.program_id}\n{self.call_id}\n{self.preamble_hash}"
        return RESPONSE_ID_PREFIX + base64.urlsafe_b64encode(text.encode()).decode().rstrip("=")


def translate_native_call(data: bytes, version: int) -> CallInput:
    return translate_call(revert_body(NATIVE_PATH, data, version))[0]


def translate_completion(
    sender: CompletionSender, version: int, references: ItemReferences | None = None
) -> Steps[CompletionRequest]:
    path, decode = sender.exchange.path, partial(chat.decode_request, translation_version=version)
    references = references or ItemReferences(sender.gateway, sender.exchange)
    append_item = build_appender(path, version, references.append_item)
    if path == MESSAGES_PATH:
        item_format = replace(messages_request.ITEM_FORMAT, append_item=append_item)
        decode = partial(messages.decode_request, item_format=item_format, **decode.keywords)
    elif path == RESPONSES_PATH:
        decode = partial(
            responses.decode_request, references, append_item=append_item, **decode.keywords
        )
    data = revert_body(path, sender.body, version)
    request = yield from sender.translate(decode, data)
    if version <= 3:
        request.call.hashed_messages = ()  # It hashed the text of a reference.
    if version == 1 and isinstance(renderer := request.identity.renderer, ResponseRenderer):
        fields = _split_body(data) | {"instructions": _split_body(sender.body).get("instructions")}
        renderer.response_id = _Version1ResponseId(preamble_hash=_translate_preamble(fields)[1])
    return request


def revert_body(path: str, data: bytes, version: int) -> bytes:
    """Return a body that is translated now as `version` translated `data`, apart from its items."""
    try:
        fields = _split_body(data)
        for result_version, revert in _REVERSIONS.items():
            if result_version >= version:
                revert(path, fields)
        colon = b":" + detect_separator(data)[1:]
        return _encode(fields).replace(b":", colon, 1)
    except _INVALID_BODY_ERRORS as error:
        raise build_request_error(f"invalid request body: {error}") from None


def build_appender(path: str, version: int, append_input: ItemAppender) -> ItemAppender:
    """Return how `version` translated an item. `append_input` does that now for Responses."""
    if path == MESSAGES_PATH:
        return partial(_append_message, version)
    return partial(_append_input, version, append_input)


def _revert_to_version_3(path: str, fields: JsonObject) -> None:
    """Release 0.3.0. Its other differences are in `responses_request`."""
    if path in (MESSAGES_PATH, RESPONSES_PATH):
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


def _append_input(
    version: int, append_item: ItemAppender, messages: MessageBuffer, item: InputItem
) -> None:
    if version <= 2 and item.type == "item_reference":  # It was a message without content.
        item = InputItem(role=item.role)
    if version > 1:
        append_item(messages, item)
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


def _translate_preamble(fields: JsonObject) -> tuple[bytes, str]:
    """Return the tools message of version 1, and its hash together with the instructions."""
    request = _decode(_encode(fields), type=ResponsesRequest[Any])
    tools_message = translate_request(request, collect_tools(request, 1), {}, 1).tools_message
    tools_message = tools_message or b""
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
