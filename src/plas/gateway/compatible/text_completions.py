"""`POST /v1/completions`, whose prompt gets no chat template."""

from typing import Annotated, Any, Literal

import msgspec
from msgspec import UNSET, UnsetType

from plas.gateway.compatible.chat import (
    ChatRenderer,
    ChatUsage,
    StreamOptions,
    build_usage,
    get_stop_reason,
)
from plas.gateway.compatible.extensions import BodyDecoder, build_unsupported_error
from plas.gateway.compatible.history import HistorySearch
from plas.gateway.compatible.models import DEFAULT_MODEL, ModelName
from plas.gateway.compatible.requests import Api, CompletionRequest, RequestIdentity
from plas.gateway.errors import build_request_error, decode_json
from plas.gateway.native_bodies import Timing, build_timing
from plas.gateway.prompts import CallInput, PromptEncoder, encode_messages
from plas.gateway.sampling import Parameters, TopLogprobCount
from plas.protocol.calls import Admitted, Call
from plas.protocol.chat import decode_details
from plas.protocol.engines import LOGPROBS_CHANNEL, PROMPT_TOKEN_IDS_CHANNEL, TOKEN_IDS_CHANNEL
from plas.protocol.text_prompts import MAX_TOKEN_ID, split_prompt
from plas.protocol.token_data import TokenData, decode_token_data

DEFAULT_MAX_TOKENS = 16
"""That of the vendor and the servers."""

TokenId = Annotated[int, msgspec.Meta(ge=0, le=MAX_TOKEN_ID)]


class TextRequest(Parameters, kw_only=True):
    """Other fields are forwarded to the server."""

    prompt: str | Annotated[list[TokenId | str | list[TokenId]], msgspec.Meta(min_length=1)]
    """A text, its token IDs, or an array of one of those."""
    model: ModelName = DEFAULT_MODEL
    stream: bool | None = None
    stream_options: StreamOptions | None = None
    logprobs: TopLogprobCount | None = None
    return_token_ids: bool | None = None
    service_tier: Any = None


class _StrictTextRequest(TextRequest, forbid_unknown_fields=True):
    pass


class TextChoice(msgspec.Struct, gc=False):
    text: str
    finish_reason: str | None
    logprobs: dict[str, list[Any]] | None
    token_ids: list[int] | UnsetType = UNSET
    prompt_token_ids: list[int] | UnsetType = UNSET
    index: int = 0
    stop_reason: str | int | UnsetType = UNSET


class TextCompletion(msgspec.Struct, gc=False):
    id: str
    created: int
    model: str
    choices: list[TextChoice]
    usage: ChatUsage
    timing: Timing
    object: Literal["text_completion"] = "text_completion"
    service_tier: str | UnsetType = UNSET


_request_decoder = BodyDecoder(_StrictTextRequest)
_identity_decoder = msgspec.json.Decoder(TextRequest, strict=False)
_decode_row = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode
_encode = msgspec.json.Encoder().encode


class TextRenderer(ChatRenderer):
    def render_response(self, call: Call) -> bytes:
        return _encode(
            TextCompletion(
                f"cmpl-{call.call_id}",
                call.created_unix_s,
                call.model or self._model,
                [_build_choice(call.text, call, decode_token_data(call.token_data))],
                build_usage(call, decode_details(call.details, call.cached_tokens)),
                build_timing(call.timing),
                service_tier=self._get_service_tier(call),
            )
        )

    def render_stream_start(self, call: Admitted | Call) -> bytes:
        self._set_chunk_start(call, "cmpl", b"text_completion")
        return b""

    def _render_delta(self, channel: int, text: str) -> bytes:
        return self._render_text_chunk(text, None, b"")

    def _render_last_chunk(self, call: Call, extra_fields: bytes) -> bytes:
        return self._render_text_chunk("", call, extra_fields)

    def _render_text_chunk(self, text: str, final_call: Call | None, extra_fields: bytes) -> bytes:
        channels = (LOGPROBS_CHANNEL, TOKEN_IDS_CHANNEL, PROMPT_TOKEN_IDS_CHANNEL)
        values = map(self._tokens.take_values, channels) if self._tokens else ()
        choice = _encode(_build_choice(text, final_call, TokenData(*values)))
        return b"%b[%b]%b}\n\n" % (self._chunk_start, choice, extra_fields)


def _build_choice(text: str, final_call: Call | None, tokens: TokenData) -> TextChoice:
    columns: dict[str, list[Any]] = {
        name: [] for name in ("tokens", "token_logprobs", "top_logprobs", "text_offset")
    }
    for row in tokens.logprobs:
        for name, value in _decode_row(row).items():
            columns.setdefault(name, []).append(value)
    return TextChoice(
        text,
        final_call.finish_reason if final_call else None,
        columns if tokens.logprobs else None,
        tokens.token_ids or UNSET,
        tokens.prompt_token_ids or UNSET,
        stop_reason=get_stop_reason(final_call) if final_call else UNSET,
    )


def decode_request(
    _prompts: PromptEncoder, data: bytes, _history: memoryview | None, _is_whole: bool
) -> CompletionRequest:
    body, extensions = _request_decoder.decode(data)
    if "prompt_embeds" in extensions:
        raise build_unsupported_error("prompt_embeds", "a call has one prompt of tokens")
    body.max_tokens = body.max_tokens or DEFAULT_MAX_TOKENS
    call = CallInput(messages := _translate_prompt(body), None, body, is_text_completion=True)
    call.extensions, call.service_tier = extensions, body.service_tier
    if body.logprobs is not None:  # With 0, a server returns the value of the sampled token.
        extensions["logprobs"], call.returns_token_data = body.logprobs, True
    call.request_token_data(return_token_ids=body.return_token_ids)
    return CompletionRequest(_build_identity(body, messages), call, lambda: ())


def _translate_prompt(body: TextRequest) -> list[bytes]:
    prompt: Any = body.prompt
    if isinstance(prompt, list) and set(map(type, prompt)) != {int}:
        if len(prompt) > 1:
            raise build_request_error("`prompt` must be one prompt; send a request for each")
        [prompt] = prompt
    return encode_messages(split_prompt(prompt))


def _decode_identity(data: bytes) -> RequestIdentity:
    body = decode_json(_identity_decoder, data, "request body")
    return _build_identity(body, _translate_prompt(body))


def _build_identity(body: TextRequest, messages: list[bytes]) -> RequestIdentity:
    """The opening is the whole prompt, so that a common prefix does not select one shard."""
    includes_usage = bool(body.stream_options and body.stream_options.include_usage)
    renderer = TextRenderer(body.model, includes_usage, bool(body.service_tier))
    return RequestIdentity(
        body.model, renderer, bool(body.stream), lambda _: messages, lambda: None
    )


API = Api(
    HistorySearch(b"prompt", (), 0), lambda *_: decode_request, _decode_identity, "stream_options"
)
