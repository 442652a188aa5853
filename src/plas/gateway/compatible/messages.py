"""`POST /v1/messages` and `POST /v1/messages/count_tokens`."""

from typing import Annotated, Literal

import msgspec

from plas.gateway.compatible.delivery import CompletionRequest, Renderer
from plas.gateway.compatible.errors import encode_anthropic_error
from plas.gateway.compatible.history import detect_separator, restore_history
from plas.gateway.compatible.messages_request import (
    HISTORY_SEARCH,
    ITEM_FORMAT,
    MessagesRequest,
    translate_request,
)
from plas.gateway.compatible.submission import submit_request
from plas.gateway.compatible.turns import Conversation
from plas.gateway.context import Gateway
from plas.gateway.errors import decode_json
from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.prompts import count_prompt_tokens
from plas.gateway.sampling import JsonObject
from plas.protocol.calls import Admitted, Call
from plas.protocol.chat import decode_tool_calls

_STOP_REASONS: dict[str | None, str] = {
    "length": "max_tokens",
    "tool_calls": "tool_use",
    "content_filter": "refusal",
}


class TextBlock(msgspec.Struct, gc=False, tag="text"):
    text: str


class ToolUseBlock(msgspec.Struct, gc=False, tag="tool_use"):
    id: str
    name: str
    input: Annotated[msgspec.Raw, msgspec.Meta(extra_json_schema={"type": "object"})]
    """Encoded, so that its depth inside a response cannot exceed the recursion limit."""


class MessageUsage(msgspec.Struct, gc=False):
    """`input_tokens` excludes the cached tokens."""

    input_tokens: int
    cache_read_input_tokens: int
    output_tokens: int
    cache_creation_input_tokens: int = 0


class MessageResponse(msgspec.Struct, gc=False):
    id: str
    model: str
    content: list[TextBlock | ToolUseBlock]
    stop_reason: str | None
    usage: MessageUsage
    stop_sequence: str | None = None
    type: Literal["message"] = "message"
    role: Literal["assistant"] = "assistant"


class TokenCountResponse(msgspec.Struct, gc=False):
    input_tokens: int


_request_decoder = msgspec.json.Decoder(MessagesRequest[msgspec.Raw])
_arguments_decoder = msgspec.json.Decoder(JsonObject)
_encode = msgspec.json.Encoder().encode


class MessageRenderer(Renderer):
    _has_text_block = False

    def __init__(self, model: str) -> None:
        self._model = model

    def render_response(self, call: Call) -> bytes:
        message = self._build_empty_message(call, _build_usage(call))
        if call.text:
            message.content.append(TextBlock(call.text))
        message.content += _build_tool_uses(call)
        message.stop_reason, message.stop_sequence = _get_stop_reason(call), call.stop_sequence
        return _encode(message)

    def render_stream_start(self, call: Admitted | Call) -> bytes:
        message = self._build_empty_message(call, MessageUsage(call.prompt_tokens, 0, 0))
        return _render_event("message_start", message=message)

    def render_text(self, text: str) -> bytes:
        event = _render_event(
            "content_block_delta", index=0, delta={"type": "text_delta", "text": text}
        )
        if self._has_text_block:
            return event
        self._has_text_block = True
        return _render_event("content_block_start", index=0, content_block=TextBlock("")) + event

    def render_keep_alive(self) -> bytes:
        return _render_event("ping")

    def render_stream_end(self, call: Call) -> bytes:
        events = [_render_event("content_block_stop", index=0)] if self._has_text_block else []
        for index, block in enumerate(_build_tool_uses(call), len(events)):
            delta = {"type": "input_json_delta", "partial_json": bytes(block.input).decode()}
            block.input = msgspec.Raw(b"{}")
            events += (
                _render_event("content_block_start", index=index, content_block=block),
                _render_event("content_block_delta", index=index, delta=delta),
                _render_event("content_block_stop", index=index),
            )
        stop = {"stop_reason": _get_stop_reason(call), "stop_sequence": call.stop_sequence}
        events.append(_render_event("message_delta", delta=stop, usage=_build_usage(call)))
        return b"".join(events) + _render_event("message_stop")

    def render_stream_error(self, error: HttpError) -> bytes:
        return b"event: error\ndata: %b\n\n" % encode_anthropic_error(error)

    def _build_empty_message(self, call: Admitted | Call, usage: MessageUsage) -> MessageResponse:
        return MessageResponse(f"msg_{call.call_id}", self._model, [], None, usage)


def create_message(gateway: Gateway, exchange: Exchange) -> None:
    submit_request(gateway, exchange, HISTORY_SEARCH, _decode_request)


def count_message_tokens(gateway: Gateway, exchange: Exchange) -> None:
    gateway.authenticator.get_tenant(exchange)
    request, _ = _decode_request(exchange.body, None, is_whole=True)
    exchange.respond(200, _encode(TokenCountResponse(count_prompt_tokens(request.call))))


def _decode_request(
    data: bytes, history: memoryview | None, is_whole: bool
) -> tuple[CompletionRequest, None]:
    body = decode_json(_request_decoder, data, "request body")
    items = restore_history(body.messages, history)
    conversation = Conversation(ITEM_FORMAT, items, detect_separator(data))
    call = translate_request(body, conversation, is_whole)
    return CompletionRequest(call, MessageRenderer(body.model), bool(body.stream)), None


def _render_event(name: str, **fields: object) -> bytes:
    return b"event: %b\ndata: %b\n\n" % (name.encode(), _encode({"type": name, **fields}))


def _get_stop_reason(call: Call) -> str:
    return _STOP_REASONS.get(
        call.finish_reason, "stop_sequence" if call.stop_sequence else "end_turn"
    )


def _build_usage(call: Call) -> MessageUsage:
    uncached_tokens = call.prompt_tokens - call.cached_tokens
    return MessageUsage(uncached_tokens, call.cached_tokens, call.output_tokens)


def _build_tool_uses(call: Call) -> list[ToolUseBlock]:
    blocks = []
    for tool_call in decode_tool_calls(call.tool_calls):
        function = tool_call.function
        try:
            arguments = _encode(_arguments_decoder.decode(function.arguments or "{}"))
        except (msgspec.DecodeError, RecursionError):
            # `input` must be an object. The client's validation tells the model what went wrong.
            arguments = _encode({"invalid_json": function.arguments})
        blocks.append(ToolUseBlock(tool_call.id, function.name, msgspec.Raw(arguments)))
    return blocks
