"""`POST /v1/messages` and `POST /v1/messages/count_tokens`."""

from collections.abc import Sequence
from functools import partial
from typing import Literal

import msgspec

from plas.gateway.compatible.errors import encode_anthropic_error
from plas.gateway.compatible.extensions import BodyDecoder
from plas.gateway.compatible.history import detect_separator, restore_history
from plas.gateway.compatible.messages_items import (
    HISTORY_SEARCH,
    ITEM_FORMAT,
    InputMessage,
    translate_tool,
)
from plas.gateway.compatible.messages_request import (
    MessagesRequest,
    ToolTranslator,
    encode_tools_message,
    translate_request,
)
from plas.gateway.compatible.output_parts import list_output_parts
from plas.gateway.compatible.rendering import EncodedObject, Renderer, encode_arguments_object
from plas.gateway.compatible.requests import (
    Api,
    CompletionRequest,
    RequestIdentity,
)
from plas.gateway.compatible.token_counts import count_prompt_tokens
from plas.gateway.compatible.tool_cache import NO_TOOLS
from plas.gateway.compatible.turns import Conversation, ItemFormat
from plas.gateway.context import Gateway
from plas.gateway.errors import decode_json
from plas.gateway.hashing import EncodedMessage
from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.large_bodies import translate_by_size
from plas.gateway.prompts import PromptEncoder
from plas.protocol.calls import Admitted, Call, TextDelta
from plas.protocol.chat import ToolCall, decode_details, get_token_count, split_refusal
from plas.protocol.engines import REASONING_CHANNEL, REFUSAL_CHANNEL, TEXT_CHANNEL

SIGNATURE = "unsigned"
"""Clients drop a thinking block without a signature from the history. It is never verified."""

_STOP_REASONS: dict[str | None, str] = {
    "length": "max_tokens",
    "content_filter": "refusal",
}


class TextBlock(msgspec.Struct, gc=False, tag="text"):
    text: str


class ThinkingBlock(msgspec.Struct, gc=False, tag="thinking"):
    thinking: str
    signature: str


class ToolUseBlock(msgspec.Struct, gc=False, tag="tool_use"):
    id: str
    name: str
    input: EncodedObject


class MessageUsage(msgspec.Struct, gc=False):
    """`input_tokens` excludes the tokens that were read from the cache or written to it."""

    input_tokens: int
    cache_read_input_tokens: int
    output_tokens: int
    cache_creation_input_tokens: int = 0
    service_tier: str | msgspec.UnsetType = msgspec.UNSET


class MessageResponse(msgspec.Struct, gc=False):
    id: str
    model: str
    content: list[ThinkingBlock | TextBlock | ToolUseBlock]
    stop_reason: str | None
    usage: MessageUsage
    stop_sequence: str | None = None
    type: Literal["message"] = "message"
    role: Literal["assistant"] = "assistant"


class TokenCountResponse(msgspec.Struct, gc=False):
    input_tokens: int


class _RawMessagesRequest(MessagesRequest[msgspec.Raw], forbid_unknown_fields=True):
    """Messages and tools stay encoded, because most of them are only hashed."""

    tools: msgspec.Raw = NO_TOOLS  # type: ignore[assignment]


_DELTA_EVENT = (
    b'event: content_block_delta\ndata: {"type":"content_block_delta","index":%d,'
    b'"delta":{%b:%b}}\n\n'
)
_DELTA_FIELDS = {
    TEXT_CHANNEL: b'"type":"text_delta","text"',
    REFUSAL_CHANNEL: b'"type":"text_delta","text"',
    REASONING_CHANNEL: b'"type":"thinking_delta","thinking"',
}
_ARGUMENTS_FIELDS = b'"type":"input_json_delta","partial_json"'
_SIGNATURE_FIELDS = b'"type":"signature_delta","signature"'

_request_decoder = BodyDecoder(_RawMessagesRequest)
_identity_decoder = msgspec.json.Decoder(MessagesRequest[msgspec.Raw], strict=False)
_encode = msgspec.json.Encoder().encode


class MessageRenderer(Renderer):
    def __init__(self, model: str, is_tier_requested: bool = False) -> None:
        super().__init__(is_tier_requested)
        self._model = model
        self._block_count = 0
        self._block_indexes: dict[int, int] = {}
        """The index of the last block of each channel."""

    def render_response(self, call: Call) -> bytes:
        message = self._build_empty_message(call, _build_usage(call))
        tool_calls = self._decode_tool_calls(call)
        for channel, _, text in list_output_parts(call, len(tool_calls)):
            if channel >= 0:
                message.content.append(_build_tool_use(tool_calls[channel]))
            elif channel == REASONING_CHANNEL:
                message.content.append(ThinkingBlock(text, SIGNATURE))
            else:
                message.content.append(TextBlock(text))
        message.stop_reason, message.stop_sequence = _get_stop_reason(call), call.stop_sequence
        return _encode(message)

    def render_stream_start(self, call: Admitted | Call) -> bytes:
        message = self._build_empty_message(call, MessageUsage(call.prompt_tokens, 0, 0))
        return _render_event("message_start", message=message)

    def render_keep_alive(self) -> bytes:
        return _render_event("ping")

    def render_stream_error(self, error: HttpError) -> bytes:
        return b"event: error\ndata: %b\n\n" % encode_anthropic_error(error)

    def _render_tool_start(self, channel: int, tool_call_id: str, name: str) -> bytes:
        return self._start_block(channel, ToolUseBlock(tool_call_id, name, msgspec.Raw(b"{}")))

    def _render_delta(self, channel: int, text: str) -> bytes:
        events = b""
        if channel != self._channel and channel < 0:
            block = ThinkingBlock("", "") if channel == REASONING_CHANNEL else TextBlock("")
            events = self._start_block(channel, block)
        fields = _DELTA_FIELDS.get(channel, _ARGUMENTS_FIELDS)
        return events + _DELTA_EVENT % (self._block_indexes[channel], fields, _encode(text))

    def _render_final_events(self, call: Call) -> bytes:
        stop = {"stop_reason": _get_stop_reason(call), "stop_sequence": call.stop_sequence}
        delta = _render_event("message_delta", delta=stop, usage=_build_final_usage(call))
        return self._stop_block() + delta + _render_event("message_stop")

    def _repair_arguments(self, arguments: str) -> str:
        """The start of an object is streamed before its end is known, so a replay sends it too."""
        return (
            arguments
            if arguments.lstrip().startswith("{")
            else encode_arguments_object(arguments).decode()
        )

    def _start_block(self, channel: int, block: ThinkingBlock | TextBlock | ToolUseBlock) -> bytes:
        events = self._stop_block()
        index = self._block_indexes[channel] = self._block_count
        self._block_count += 1
        return events + _render_event("content_block_start", index=index, content_block=block)

    def _stop_block(self) -> bytes:
        if not self._block_count:
            return b""
        events, index = b"", self._block_count - 1
        if self._channel == REASONING_CHANNEL:
            events = _DELTA_EVENT % (index, _SIGNATURE_FIELDS, _encode(SIGNATURE))
        return events + _render_event("content_block_stop", index=index)

    def _build_empty_message(self, call: Admitted | Call, usage: MessageUsage) -> MessageResponse:
        usage.service_tier = self._get_service_tier(call, "standard", "batch")
        return MessageResponse(f"msg_{call.call_id}", call.model or self._model, [], None, usage)


class EmptyMessageRenderer(MessageRenderer):
    """Omits the one output token of a request with `max_tokens: 0`."""

    def render_response(self, call: Call) -> bytes:
        return super().render_response(_remove_output(call))

    def render_preview(self, delta: TextDelta) -> bytes:
        return b""

    def render_stream_end(self, call: Call) -> bytes:
        return super().render_stream_end(_remove_output(call))


async def count_message_tokens(gateway: Gateway, exchange: Exchange) -> None:
    gateway.authenticator.get_tenant(exchange)  # Before the work of decoding.
    body = exchange.body
    decode = partial(decode_request, gateway.prompts, body, None, is_whole=True)
    request = await translate_by_size(gateway, exchange, len(body), decode)
    token_count = await count_prompt_tokens(
        gateway, exchange, lambda: request.call, len(body), request.identity.model
    )
    exchange.respond(200, _encode(TokenCountResponse(token_count)))


def decode_request(
    prompts: PromptEncoder,
    data: bytes,
    history: memoryview | None,
    is_whole: bool,
    item_format: ItemFormat[InputMessage] = ITEM_FORMAT,
    translate_tool: ToolTranslator = translate_tool,
) -> CompletionRequest:
    body, extensions = _request_decoder.decode(data)
    items = restore_history(body.messages, history)
    conversation = Conversation(item_format, items, detect_separator(data))
    tools_message = encode_tools_message(body.tools, translate_tool)
    call = translate_request(body, extensions, conversation.ends_with_output(), tools_message)
    identity = _build_identity(body, call.messages, conversation)
    conversation.translate_prompt(call, prompts, is_whole)
    if body.tool_choice is not None and body.tool_choice.type in ("tool", "any"):
        call.has_message_tools = any(b'"tool_definition"' in bytes(item) for item in items)
    return CompletionRequest(identity, call, conversation.translate_last_exchange)


def _decode_identity(data: bytes) -> RequestIdentity:
    body = decode_json(_identity_decoder, data, "request body")
    preamble = translate_request(body, {}, ends_with_output=False).messages
    return _build_identity(body, preamble, Conversation(ITEM_FORMAT, body.messages, b","))


def _build_identity(
    body: MessagesRequest[msgspec.Raw],
    preamble: Sequence[EncodedMessage],
    conversation: Conversation[InputMessage],
) -> RequestIdentity:
    return RequestIdentity(
        body.model,
        (EmptyMessageRenderer if body.max_tokens == 0 else MessageRenderer)(
            body.model, bool(body.service_tier)
        ),
        bool(body.stream),
        partial(conversation.translate_opening, preamble),
        conversation.translate_last_output,
    )


API = Api(HISTORY_SEARCH, lambda *_: decode_request, _decode_identity, "system max_tokens")


def _render_event(name: str, **fields: object) -> bytes:
    return b"event: %b\ndata: %b\n\n" % (name.encode(), _encode({"type": name, **fields}))


def _remove_output(call: Call) -> Call:
    call = msgspec.structs.replace(call, text="", reasoning="", tool_calls=b"", output_tokens=0)
    call.finish_reason, call.stop_sequence = "length", None
    return call


def _get_stop_reason(call: Call) -> str:
    """A server ends a call of the tool that `tool_choice` names with "stop"."""
    if call.finish_reason in _STOP_REASONS:
        return _STOP_REASONS[call.finish_reason]
    if call.stop_sequence:
        return "stop_sequence"
    if call.tool_calls:
        return "tool_use"
    return "refusal" if split_refusal(call.text, call.details)[1] else "end_turn"


def _build_usage(call: Call) -> MessageUsage:
    details = decode_details(call.details, call.cached_tokens).prompt_tokens_details
    created_tokens = get_token_count(details, "created_cache_tokens") or 0
    other_tokens = max(0, call.prompt_tokens - call.cached_tokens - created_tokens)
    return MessageUsage(other_tokens, call.cached_tokens, call.output_tokens, created_tokens)


def _build_final_usage(call: Call) -> MessageUsage:
    """Claude Code ignores an `input_tokens` of 0, and keeps the estimate of `message_start`."""
    usage = _build_usage(call)
    if not usage.input_tokens:
        if usage.cache_creation_input_tokens:
            usage.cache_creation_input_tokens -= 1
        elif usage.cache_read_input_tokens:
            usage.cache_read_input_tokens -= 1
        usage.input_tokens = 1
    return usage


def _build_tool_use(tool_call: ToolCall) -> ToolUseBlock:
    function = tool_call.function
    return ToolUseBlock(
        tool_call.id, function.name, msgspec.Raw(encode_arguments_object(function.arguments))
    )
