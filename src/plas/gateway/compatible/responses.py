"""`POST /v1/responses`."""

from collections.abc import Sequence
from dataclasses import replace
from functools import partial

import msgspec

from plas.gateway.compatible.earlier_translations import EARLIER_INPUT_FORMATS
from plas.gateway.compatible.extensions import BodyDecoder
from plas.gateway.compatible.history import detect_separator, restore_history
from plas.gateway.compatible.input_tools import find_input_tools, has_other_tools
from plas.gateway.compatible.item_references import ItemReferences, translate_unresolved_opening
from plas.gateway.compatible.requests import TRANSLATION_VERSION, CompletionRequest
from plas.gateway.compatible.responses_chain import ResponseId, continue_response, describe_preamble
from plas.gateway.compatible.responses_rendering import ResponseRenderer
from plas.gateway.compatible.responses_request import (
    HISTORY_SEARCH,
    ITEM_FORMAT,
    ResponsesRequest,
    collect_tools,
    translate_request,
)
from plas.gateway.compatible.submission import submit_request
from plas.gateway.compatible.turns import Conversation
from plas.gateway.context import Gateway
from plas.gateway.hashing import EncodedMessage
from plas.gateway.http.exchange import Exchange
from plas.gateway.prompts import PromptEncoder, encode_messages


class _RawResponsesRequest(ResponsesRequest[msgspec.Raw], forbid_unknown_fields=True):
    """Items stay encoded, because most of them are only hashed."""


_request_decoder = BodyDecoder(_RawResponsesRequest)


def create_response(gateway: Gateway, exchange: Exchange) -> None:
    references = ItemReferences(gateway, exchange)
    submit_request(gateway, exchange, HISTORY_SEARCH, partial(_decode_request, references))


def _decode_request(
    references: ItemReferences,
    prompts: PromptEncoder,
    data: bytes,
    history: memoryview | None,
    is_whole: bool,
    translation_version: int = TRANSLATION_VERSION,
) -> CompletionRequest:
    body, extensions = _request_decoder.decode(data, translation_version)
    items: Sequence[EncodedMessage] = (
        [msgspec.json.encode({"content": body.input})]
        if isinstance(body.input, str)
        else body.input
    )
    items = restore_history(items, history)
    conversation = Conversation(
        EARLIER_INPUT_FORMATS.get(translation_version)
        or replace(ITEM_FORMAT, append_item=references.append_item),
        items,
        detect_separator(data),
    )
    input_tools, listed_tools = find_input_tools(items), body.tools or []
    if input_tools:
        body.tools = [*listed_tools, *input_tools]
    tools = collect_tools(body, translation_version)
    call = translate_request(body, tools, extensions, translation_version)
    instructions, parent = body.instructions or "", None
    translate_opening = partial(translate_unresolved_opening, call.messages, conversation)
    if body.previous_response_id:
        call.messages = encode_messages(conversation.translate_items())
        if references.has_references and translation_version > 3:
            call.hashed_messages = items  # A resubmission can outlive the referenced text.
        response_id, parent = continue_response(
            prompts.hash, call, instructions, body.previous_response_id
        )
    else:
        conversation.translate_prompt(call, prompts, is_whole)
        is_stored = call.retains_prompt
        response_id = (
            describe_preamble(prompts.hash, call, instructions) if is_stored else ResponseId()
        )
    response_id.has_input_tools = bool(input_tools) and has_other_tools(input_tools, listed_tools)
    references.check_complete()
    return CompletionRequest(
        body.model,
        call,
        ResponseRenderer(body, dict(tools), response_id),
        bool(body.stream),
        conversation.translate_outline,
        body.prompt_cache_key,
        parent,
        requires_stored_text=True,
        rejection=references.error,
        other_roots=references.unavailable_roots,
        translate_unresolved_opening=translate_opening if translation_version > 3 else tuple,
        translate_earlier_opening=lambda: (
            translate_opening() and conversation.translate_outline(references.append_earlier_item)
        ),
    )
