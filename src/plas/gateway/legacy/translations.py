"""Translates a request as an earlier release did, by undoing what later releases have added.

Version N is the translation of release 0.N. A call of version 1 to 4 has only hashes of its
translation, and no migration can recompute those. So a change that alters the hashes of a request,
or rejects it, needs a reversion in `bodies` or `items`. tests/store/test_upgraded_translations.py
fails without it.
"""

import base64
from dataclasses import replace
from functools import partial

import msgspec

from plas.gateway.compatible import chat, messages, messages_items, responses
from plas.gateway.compatible.item_references import ItemReferences
from plas.gateway.compatible.requests import CompletionRequest
from plas.gateway.compatible.responses_chain import RESPONSE_ID_PREFIX, ResponseId
from plas.gateway.compatible.responses_rendering import ResponseRenderer
from plas.gateway.compatible.responses_request import collect_tools
from plas.gateway.compatible.sender import CompletionSender
from plas.gateway.identifiers import MESSAGES_PATH, RESPONSES_PATH
from plas.gateway.legacy.bodies import (
    FORWARDED_PREFIX,
    collect_legacy_tools,
    find_chosen_tool,
    hash_version_1_preamble,
    revert_body,
    translate_legacy_tool,
)
from plas.gateway.legacy.items import build_appender
from plas.gateway.native_bodies import translate_call
from plas.gateway.prompts import CallInput
from plas.gateway.sampling import FunctionName, NamedToolChoice
from plas.gateway.steps import Steps

CURRENT_VERSION = 5


class _Version1ResponseId(ResponseId):
    preamble_hash: str = ""

    def encode(self) -> str:
        text = f"{self.program_id}\n{self.call_id}\n{self.preamble_hash}"
        return RESPONSE_ID_PREFIX + base64.urlsafe_b64encode(text.encode()).decode().rstrip("=")


def translate_native_call(data: bytes, version: int) -> CallInput:
    call, _ = translate_call(revert_body("", data, version))
    _revert_empty_follow_up(call, version)
    return call


def translate_completion(
    sender: CompletionSender, version: int, references: ItemReferences | None = None
) -> Steps[CompletionRequest]:
    path, decode = sender.exchange.path, partial(chat.decode_request)
    references = references or ItemReferences(sender.gateway, sender.exchange)
    references.tags_named_ids = version > 4
    append_item = build_appender(path, version, references.append_item)
    if path == MESSAGES_PATH:
        item_format = replace(messages_items.ITEM_FORMAT, append_item=append_item)
        translate = messages_items.translate_tool if version > 4 else translate_legacy_tool
        decode = partial(messages.decode_request, item_format=item_format, translate_tool=translate)
    elif path == RESPONSES_PATH:
        collect = collect_tools if version > 4 else partial(collect_legacy_tools, version)
        decode = partial(
            responses.decode_request, references, append_item=append_item, collect_tools=collect
        )
    request = yield from sender.translate(decode, revert_body(path, sender.body, version))
    extensions = (request.call.extensions or {}).items()
    request.call.extensions = {name.removeprefix(FORWARDED_PREFIX): v for name, v in extensions}
    if version <= 3 and isinstance(renderer := request.identity.renderer, ResponseRenderer):
        request.call.hashed_messages = ()  # It hashed the text of a reference.
        if name := find_chosen_tool(msgspec.json.decode(sender.body, type=dict[str, msgspec.Raw])):
            request.call.parameters.tool_choice = NamedToolChoice("function", FunctionName(name))
        if version == 1:
            preamble_hash = hash_version_1_preamble(sender.body)
            renderer.response_id = _Version1ResponseId(preamble_hash=preamble_hash)
    _revert_empty_follow_up(request.call, version)
    return request


def _revert_empty_follow_up(call: CallInput, version: int) -> None:
    """Version 1 hashed a separator even if there was no new message."""
    if version == 1 and not call.messages and (call.has_parent_tools or not call.tools_message):
        call.hashed_messages = [b""]
