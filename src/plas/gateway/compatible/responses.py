"""`POST /v1/responses`."""

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial

import msgspec

from plas.gateway.compatible.extensions import BodyDecoder
from plas.gateway.compatible.history import detect_separator, restore_history
from plas.gateway.compatible.input_tools import find_input_tools, has_other_tools
from plas.gateway.compatible.item_references import (
    ItemReferences,
    append_tagged_item,
    append_unresolved_item,
)
from plas.gateway.compatible.requests import (
    Api,
    CompletionRequest,
    ItemAppender,
    ParentCall,
    RequestDecoder,
    RequestIdentity,
)
from plas.gateway.compatible.responses_bodies import RequestEcho
from plas.gateway.compatible.responses_chain import (
    ResponseId,
    continue_response,
    decode_parent,
    describe_preamble,
)
from plas.gateway.compatible.responses_items import HISTORY_SEARCH, ITEM_FORMAT, InputItem
from plas.gateway.compatible.responses_rendering import ResponseRenderer
from plas.gateway.compatible.responses_request import (
    FunctionChoice,
    ResponsesRequest,
    ToolCollector,
    ToolSet,
    collect_tools,
    translate_request,
)
from plas.gateway.compatible.responses_tools import OfferedTool, ResponsesTool
from plas.gateway.compatible.tool_cache import NO_TOOLS, cache_translation
from plas.gateway.compatible.turns import Conversation
from plas.gateway.context import Gateway
from plas.gateway.errors import decode_json
from plas.gateway.hashing import EncodedMessage
from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.prompts import PromptEncoder, encode_messages
from plas.protocol.chat import ChatMessage


class _RawResponsesRequest(ResponsesRequest[msgspec.Raw], forbid_unknown_fields=True):
    """Items and tools stay encoded, because most of them are only hashed."""

    tools: msgspec.Raw = NO_TOOLS  # type: ignore[assignment]


_request_decoder = BodyDecoder(_RawResponsesRequest)
_identity_decoder = msgspec.json.Decoder(ResponsesRequest[msgspec.Raw], strict=False)
_tools_decoder: msgspec.json.Decoder[list[ResponsesTool] | None] = msgspec.json.Decoder(
    list[ResponsesTool] | None, strict=False
)
_IDENTITY_FORMAT = replace(ITEM_FORMAT, append_item=append_tagged_item)


def decode_request(
    references: ItemReferences,
    prompts: PromptEncoder,
    data: bytes,
    history: memoryview | None,
    is_whole: bool,
    append_item: ItemAppender | None = None,
    collect_tools: ToolCollector = collect_tools,
) -> CompletionRequest:
    body, extensions = _request_decoder.decode(data)
    items = restore_history(_list_items(body), history)
    item_format = replace(ITEM_FORMAT, append_item=append_item or references.append_item)
    conversation = Conversation(item_format, items, detect_separator(data))
    whole_body = data if history is None else bytes(history.obj)
    input_tools, listed_tools = find_input_tools(items, whole_body), []
    if input_tools or isinstance(body.tool_choice, FunctionChoice):
        listed_tools = _decode_tools(body.tools)
        all_tools, choice = [*listed_tools, *input_tools], body.tool_choice
        tools = ToolSet(collect_tools(ResponsesRequest(tools=all_tools, tool_choice=choice)))
    else:
        tools = _translate_listed_tools(body.tools, collect_tools)
    call = translate_request(body, tools, extensions)
    instructions, parent = body.instructions or "", None
    if body.previous_response_id:
        call.messages = encode_messages(conversation.translate_items())
        if references.has_references:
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
    last_item = conversation.decode_last_item() if items else None
    if last_item is not None and last_item.is_unfinished_message():
        call.parameters.continue_final_message = True  # As in vLLM's own route.
    call.starts_new_turn = (
        last_item is None
        or item_format.is_output(last_item)
        # A reference is an output. The others can add no message after an earlier output.
        or last_item.type in ("item_reference", "additional_tools")
        or last_item.role in ("system", "developer")
    )
    response_id.has_input_tools = bool(input_tools) and has_other_tools(input_tools, listed_tools)
    references.check_complete()
    return CompletionRequest(
        _build_identity(body, tools.by_name, response_id, conversation, parent),
        call,
        conversation.translate_last_exchange,
        parent,
        requires_stored_text=True,
        rejection=references.error,
        has_references=references.has_references,
    )


def _decode_tools(encoded_tools: bytes | msgspec.Raw) -> list[ResponsesTool]:
    return decode_json(_tools_decoder, encoded_tools, "`tools`") or []


@cache_translation
def _translate_listed_tools(encoded_tools: bytes, collect_tools: ToolCollector) -> ToolSet:
    return ToolSet(collect_tools(ResponsesRequest(tools=_decode_tools(encoded_tools))))


def _create_decoder(gateway: Gateway, exchange: Exchange) -> RequestDecoder:
    omits_search = gateway.config.gateway.omit_web_search
    collect = _collect_tools_without_web_search if omits_search else collect_tools
    return partial(decode_request, ItemReferences(gateway, exchange), collect_tools=collect)


def _collect_tools_without_web_search(
    request: ResponsesRequest[msgspec.Raw],
) -> list[tuple[str, OfferedTool]]:
    request.tools = [tool for tool in request.tools or () if not tool.is_codex_default()]
    return collect_tools(request)


def _decode_identity(data: bytes) -> RequestIdentity:
    """The stored call supplies the response ID."""
    body = decode_json(_identity_decoder, data, "request body")
    items = _list_items(body)
    tools: dict[str, OfferedTool] = {}
    for entry in (*(body.tools or ()), *find_input_tools(items)):
        with suppress(HttpError):  # The model cannot have called a tool that it was not offered.
            tools |= dict(collect_tools(ResponsesRequest(tools=[entry])))
    parent = decode_parent(body.previous_response_id) if body.previous_response_id else None
    conversation = Conversation(_IDENTITY_FORMAT, items, b",")
    return _build_identity(body, tools, ResponseId(), conversation, parent)


def _list_items(body: ResponsesRequest[msgspec.Raw]) -> Sequence[EncodedMessage]:
    if isinstance(body.input, str):
        return [msgspec.json.encode({"content": body.input})]
    return body.input


def _build_identity(
    body: ResponsesRequest[msgspec.Raw],
    tools: dict[str, OfferedTool],
    response_id: ResponseId,
    conversation: Conversation[InputItem],
    parent: ParentCall | None,
) -> RequestIdentity:
    def translate_opening(append_item: ItemAppender | None) -> Sequence[EncodedMessage]:
        system = [ChatMessage("system", body.instructions)] if body.instructions else []
        append_item = append_item or append_unresolved_item
        return conversation.translate_opening(encode_messages(system), append_item)

    return RequestIdentity(
        body.model,
        ResponseRenderer(body.model, _build_echo(body, tools), response_id, bool(body.stream)),
        bool(body.stream),
        translate_opening,
        conversation.translate_last_output,
        body.prompt_cache_key,
        parent,
    )


def _build_echo(body: ResponsesRequest[msgspec.Raw], tools: dict[str, OfferedTool]) -> RequestEcho:
    return RequestEcho(
        body.previous_response_id,
        body.parallel_tool_calls is not False,
        body.tool_choice or "auto",
        {
            name: (tool.namespace, tool.definition.name, tool.definition.type)
            for name, tool in tools.items()
            if tool.namespace or tool.definition.type != "function"
        },
        bool(body.service_tier),
    )


API = Api(
    HISTORY_SEARCH,
    _create_decoder,
    _decode_identity,
    "instructions previous_response_id prompt_cache_key tools tool_choice parallel_tool_calls",
)
