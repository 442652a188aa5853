"""`POST /v1/chat/completions`."""

import contextlib
from collections.abc import Sequence
from typing import Annotated, Any, Generic, Literal, TypeVar

import msgspec
from msgspec import UNSET, UnsetType

from plas.gateway.compatible.errors import encode_openai_error
from plas.gateway.compatible.extensions import BodyDecoder
from plas.gateway.compatible.history import (
    ASSISTANT_FIELD,
    HistorySearch,
    detect_separator,
    expose_opening,
    restore_history,
)
from plas.gateway.compatible.models import DEFAULT_MODEL, ModelName
from plas.gateway.compatible.programs import find_last_output
from plas.gateway.compatible.rendering import EncodedObject, Renderer
from plas.gateway.compatible.requests import (
    Api,
    CompletionRequest,
    RequestIdentity,
)
from plas.gateway.errors import build_request_error, decode_json
from plas.gateway.hashing import EncodedMessage
from plas.gateway.http.exchange import HttpError
from plas.gateway.native_bodies import Timing, build_timing
from plas.gateway.prompts import CallInput, PromptEncoder, encode_tools
from plas.gateway.sampling import (
    MAX_TOKEN_COUNT,
    ChatTool,
    FunctionName,
    JsonObject,
    NamedToolChoice,
    Parameters,
    TopLogprobCount,
)
from plas.protocol.calls import Admitted, Call
from plas.protocol.chat import AnswerDetails, ToolCall, decode_details, split_refusal
from plas.protocol.engines import (
    LOGPROBS_CHANNEL,
    PROMPT_TOKEN_IDS_CHANNEL,
    REASONING_CHANNEL,
    REFUSAL_CHANNEL,
    TEXT_CHANNEL,
    TOKEN_IDS_CHANNEL,
)
from plas.protocol.token_data import decode_token_data

MessageT = TypeVar("MessageT")
ToolsT = TypeVar("ToolsT")

HISTORY_SEARCH = HistorySearch(b"messages", (ASSISTANT_FIELD,), 1)
NO_TOKEN_LIMIT = -1
"""The default `max_tokens` of llama.cpp, which its clients send."""

TokenLimit = Annotated[int, msgspec.Meta(ge=NO_TOKEN_LIMIT, le=MAX_TOKEN_COUNT)]


class _ToolType(msgspec.Struct, gc=False):
    type: str | UnsetType = UNSET


class StreamOptions(msgspec.Struct, gc=False):
    include_usage: bool | None = None


class ToolName(msgspec.Struct, gc=False):
    function: FunctionName


class AllowedTools(msgspec.Struct, gc=False):
    mode: Literal["auto", "required"]
    tools: list[ToolName]


class _MessageTools(msgspec.Struct, gc=False):
    tools: object = None


class ChatToolChoice(msgspec.Struct, gc=False):
    """This has the fields of the types `function` and `allowed_tools`."""

    type: Literal["function", "allowed_tools"] = "function"
    function: FunctionName | None = None
    allowed_tools: AllowedTools | None = None


class ChatRequest(Parameters, Generic[MessageT, ToolsT], kw_only=True):
    """Other fields are forwarded to the server."""

    messages: Annotated[list[MessageT], msgspec.Meta(min_length=1)]
    model: ModelName = DEFAULT_MODEL
    tools: ToolsT = None  # type: ignore[assignment]
    tool_choice: Literal["none", "auto", "required"] | ChatToolChoice | None = None  # type: ignore[assignment]
    max_tokens: TokenLimit | None = None
    max_completion_tokens: TokenLimit | None = None
    ignore_eos: bool | None = None  # type: ignore[assignment]
    logit_bias: dict[str, float | bool] | list[tuple[int | str, float | bool]] | None = None  # type: ignore[assignment]
    stream: bool | None = None
    stream_options: StreamOptions | None = None
    prompt_cache_key: str | None = None
    n: Annotated[int, msgspec.Meta(ge=1, le=1)] | None = None
    modalities: list[Literal["text"]] | None = None
    user: str | None = None
    logprobs: bool | None = None
    top_logprobs: TopLogprobCount | None = None
    return_token_ids: bool | None = None
    return_prompt_token_ids: bool | None = None
    """This option of SGLang equals `return_token_ids` here."""
    service_tier: Any = None
    # These fields do not affect the output, and are ignored.
    metadata: Any = None
    store: Any = None
    safety_identifier: Any = None


class _RawChatRequest(ChatRequest[msgspec.Raw, msgspec.Raw], forbid_unknown_fields=True):
    """Messages stay encoded, because most of them are only hashed."""


class ChatUsage(msgspec.Struct, gc=False, omit_defaults=True):
    prompt_tokens: int
    completion_tokens: int
    total_tokens: int
    prompt_tokens_details: JsonObject | None
    completion_tokens_details: JsonObject | None = None


class AssistantMessage(msgspec.Struct, gc=False, omit_defaults=True):
    role: Literal["assistant"]
    content: str | None
    tool_calls: list[ToolCall] | None = None
    reasoning_content: str | None = None
    reasoning: str | None = None
    """Equals `reasoning_content`. Clients know one name or the other."""
    refusal: str | None = None


class Logprobs(msgspec.Struct, gc=False):
    content: list[EncodedObject]
    refusal: None = None


class Choice(msgspec.Struct, gc=False):
    message: AssistantMessage
    finish_reason: str | None
    index: int = 0
    logprobs: Logprobs | None = None
    token_ids: list[int] | UnsetType = UNSET
    response_token_ids: list[int] | UnsetType = UNSET
    prompt_token_ids: list[int] | UnsetType = UNSET
    """SGLang has the last two fields, and vLLM has `token_ids` and that of the completion."""
    stop_reason: str | int | UnsetType = UNSET


class ChatCompletion(msgspec.Struct, gc=False):
    id: str
    created: int
    model: str
    choices: list[Choice]
    usage: ChatUsage
    timing: Timing
    object: Literal["chat.completion"] = "chat.completion"
    service_tier: str | UnsetType = UNSET
    prompt_token_ids: list[int] | UnsetType = UNSET


_TEXT_CHUNK = b'%b[{"index":0,"delta":{"content":%b},"finish_reason":null}]}\n\n'
_request_decoder = BodyDecoder(_RawChatRequest)
_identity_decoder = msgspec.json.Decoder(ChatRequest[msgspec.Raw, msgspec.Raw], strict=False)
_message_tools_decoder = msgspec.json.Decoder(list[_MessageTools])
_tool_types_decoder = msgspec.json.Decoder(list[_ToolType] | None)
_tool_fields_decoder = msgspec.json.Decoder(list[dict[str, msgspec.Raw]])
_tools_decoder = msgspec.json.Decoder(list[msgspec.Raw])
_tool_name_decoder = msgspec.json.Decoder(ToolName)
_encode = msgspec.json.Encoder().encode


class ChatRenderer(Renderer):
    _chunk_start = b""

    def __init__(self, model: str, includes_usage: bool, is_tier_requested: bool = False) -> None:
        super().__init__(is_tier_requested)
        self._model = model
        self._includes_usage = includes_usage

    def render_response(self, call: Call) -> bytes:
        details, reasoning = (
            decode_details(call.details, call.cached_tokens),
            call.reasoning or None,
        )
        text, refusal = split_refusal(call.text, call.details)
        content = None if details.has_null_content else text
        tool_calls = self._decode_tool_calls(call) or None
        message = AssistantMessage(
            "assistant", content, tool_calls, reasoning, reasoning, refusal or None
        )
        completion = ChatCompletion(
            f"chatcmpl-{call.call_id}",
            call.created_unix_s,
            call.model or self._model,
            [choice := Choice(message, call.finish_reason, stop_reason=get_stop_reason(call))],
            build_usage(call, details),
            build_timing(call.timing),
            service_tier=self._get_service_tier(call),
        )
        if call.token_data:
            tokens = decode_token_data(call.token_data)
            choice.logprobs = Logprobs(tokens.logprobs) if tokens.logprobs else None
            choice.token_ids = choice.response_token_ids = tokens.token_ids or UNSET
            choice.prompt_token_ids = completion.prompt_token_ids = tokens.prompt_token_ids or UNSET
        return _encode(completion)

    def render_stream_start(self, call: Admitted | Call) -> bytes:
        self._set_chunk_start(call, "chatcmpl", b"chat.completion.chunk")
        # The OpenAI SDK counts the log probabilities of a first chunk twice.
        return self._render_chunk(b'{"role":"assistant","content":""}', has_output_tokens=False)

    def render_keep_alive(self) -> bytes:
        return b": keep-alive\n\n"

    def render_stream_error(self, error: HttpError) -> bytes:
        return b"data: %b\n\n" % encode_openai_error(error)

    def _set_chunk_start(self, call: Admitted | Call, id_prefix: str, object_name: bytes) -> None:
        chunk_id, model = _encode(f"{id_prefix}-{call.call_id}"), _encode(call.model or self._model)
        tier = self._get_service_tier(call)
        tier_field = b"" if tier is UNSET else b',"service_tier":%b' % _encode(tier)
        values = (chunk_id, object_name, call.created_unix_s, model, tier_field)
        self._chunk_start = (
            b'data: {"id":%b,"object":"%b","created":%d,"model":%b%b,"choices":' % values
        )

    def _render_tool_start(self, channel: int, tool_call_id: str, name: str) -> bytes:
        function = {"name": name, "arguments": ""}
        delta = {"index": channel, "id": tool_call_id, "type": "function", "function": function}
        return self._render_chunk(_encode({"tool_calls": [delta]}))

    def _render_delta(self, channel: int, text: str) -> bytes:
        value = _encode(text)
        if channel == TEXT_CHANNEL:
            if self._tokens is None:
                return _TEXT_CHUNK % (self._chunk_start, value)
            return self._render_chunk(b'{"content":%b}' % value)
        if channel == REASONING_CHANNEL:
            return self._render_chunk(b'{"reasoning_content":%b,"reasoning":%b}' % (value, value))
        if channel == REFUSAL_CHANNEL:
            return self._render_chunk(b'{"refusal":%b}' % value)
        return self._render_chunk(
            b'{"tool_calls":[{"index":%d,"function":{"arguments":%b}}]}' % (channel, value)
        )

    def _render_late_arguments(self, channel: int, text: str) -> bytes:
        return self._render_delta(channel, text)

    def _render_final_events(self, call: Call) -> bytes:
        timing = b',"timing":%b' % _encode(build_timing(call.timing))
        if self._includes_usage:
            events = self._render_last_chunk(call, b"")
            usage = _encode(build_usage(call, decode_details(call.details, call.cached_tokens)))
            events += b'%b[],"usage":%b%b}\n\n' % (self._chunk_start, usage, timing)
        else:
            events = self._render_last_chunk(call, timing)
        return events + b"data: [DONE]\n\n"

    def _render_last_chunk(self, call: Call, extra_fields: bytes) -> bytes:
        reasons = _encode(call.finish_reason)
        if (stop_reason := get_stop_reason(call)) is not UNSET:
            reasons += b',"stop_reason":%b' % _encode(stop_reason)
        return self._render_chunk(b"{}", reasons, extra_fields)

    def _render_chunk(
        self,
        delta: bytes,
        finish_reason: bytes = b"null",
        extra_fields: bytes = b"",
        has_output_tokens: bool = True,
    ) -> bytes:
        choice_fields = b""
        if (tokens := self._tokens) is not None:
            if prompt_ids := tokens.take_values(PROMPT_TOKEN_IDS_CHANNEL):
                extra_fields += b',"prompt_token_ids":%b' % _encode(prompt_ids)
            if has_output_tokens and (logprobs := tokens.take_values(LOGPROBS_CHANNEL)):
                choice_fields += b',"logprobs":%b' % _encode(Logprobs(logprobs))
            if has_output_tokens and (token_ids := tokens.take_values(TOKEN_IDS_CHANNEL)):
                choice_fields += b',"token_ids":%b' % _encode(token_ids)
        values = (self._chunk_start, delta, finish_reason, choice_fields, extra_fields)
        return b'%b[{"index":0,"delta":%b,"finish_reason":%b%b}]%b}\n\n' % values


def decode_chat_request(data: bytes) -> tuple[ChatRequest[msgspec.Raw, msgspec.Raw], CallInput]:
    body, extensions = _request_decoder.decode(data)
    if body.user is not None:
        extensions["user"] = body.user
    limits = (body.max_completion_tokens, body.max_tokens)
    body.max_tokens = next((limit for limit in limits if limit not in (None, NO_TOKEN_LIMIT)), None)
    if body.max_tokens == 0:
        raise build_request_error("`max_tokens` and `max_completion_tokens` must not be 0")
    body.ignore_eos = bool(body.ignore_eos)
    if isinstance(body.tool_choice, ChatToolChoice):
        _apply_tool_choice(body, body.tool_choice)
    _add_tool_types(body)
    call = CallInput(
        body.messages, encode_tools(body.tools), body, separator=detect_separator(data)
    )
    call.extensions, call.service_tier = extensions, body.service_tier
    returns_ids = body.return_token_ids or body.return_prompt_token_ids
    if body.logprobs or body.top_logprobs or returns_ids:
        call.request_token_data(
            logprobs=body.logprobs, top_logprobs=body.top_logprobs, return_token_ids=returns_ids
        )
    return body, call


def _add_tool_types(body: _RawChatRequest) -> None:
    """Give each tool the `type` that llama.cpp requires. Complete tools keep their bytes."""
    if body.tools and any(
        tool.type is UNSET for tool in decode_json(_tool_types_decoder, body.tools, "`tools`") or ()
    ):
        tools = decode_json(_tool_fields_decoder, body.tools, "`tools`")
        body.tools = msgspec.Raw(_encode([{"type": "function", **tool} for tool in tools]))


def _apply_tool_choice(body: _RawChatRequest, choice: ChatToolChoice) -> None:
    """Give `body` the `tool_choice` of `Parameters`. Servers get only the allowed tools."""
    parameters: Parameters = body
    if choice.type == "function" and choice.function is not None:
        parameters.tool_choice = NamedToolChoice("function", choice.function)
    elif choice.type == "allowed_tools" and (allowed := choice.allowed_tools) is not None:
        names = {tool.function.name for tool in allowed.tools}
        tools = [
            tool
            for tool in decode_json(_tools_decoder, body.tools or b"[]", "`tools`")
            if decode_json(_tool_name_decoder, tool, "`tools`").function.name in names
        ]
        body.tools, parameters.tool_choice = msgspec.Raw(_encode(tools)), allowed.mode
    else:
        raise build_request_error(f"a `tool_choice` of type {choice.type!r} needs `{choice.type}`")


def decode_request(
    _prompts: PromptEncoder,
    data: bytes,
    history: memoryview | None,
    _is_whole: bool,
) -> CompletionRequest:
    body, call = decode_chat_request(data)
    call.messages = restore_history(call.messages, history)
    if isinstance(choice := call.parameters.tool_choice, NamedToolChoice):
        call.has_message_tools = _has_message_tool(call.messages, choice.function.name)
    return CompletionRequest(_build_identity(body, call.messages), call, lambda: call.messages)


def _has_message_tool(messages: Sequence[EncodedMessage], name: str) -> bool:
    """Return whether the `tools` of a message, which SGLang accepts, define the function `name`."""
    for item in filter(lambda item: b'"tools"' in item, map(bytes, messages)):
        for message in decode_json(_message_tools_decoder, b"[%b]" % item, "`messages`"):
            with contextlib.suppress(msgspec.ValidationError):  # The server checks other forms.
                tools = msgspec.convert(message.tools, list[ChatTool])
                if any(tool.function.name == name for tool in tools):
                    return True
    return False


def _decode_identity(data: bytes) -> RequestIdentity:
    body = decode_json(_identity_decoder, data, "request body")
    return _build_identity(body, body.messages)


def _build_identity(
    body: ChatRequest[msgspec.Raw, msgspec.Raw], messages: Sequence[EncodedMessage]
) -> RequestIdentity:
    includes_usage = bool(body.stream_options and body.stream_options.include_usage)
    return RequestIdentity(
        body.model,
        ChatRenderer(body.model, includes_usage, bool(body.service_tier)),
        bool(body.stream),
        lambda _append_item: expose_opening(messages),
        lambda: find_last_output(messages),
        body.prompt_cache_key,
    )


API = Api(
    HISTORY_SEARCH, lambda *_: decode_request, _decode_identity, "stream_options prompt_cache_key"
)


def get_stop_reason(call: Call) -> str | int | UnsetType:
    stop_reason = decode_details(call.details, 0).stop_reason
    return UNSET if stop_reason is None else stop_reason


def build_usage(call: Call, details: AnswerDetails) -> ChatUsage:
    return ChatUsage(
        call.prompt_tokens,
        call.output_tokens,
        call.prompt_tokens + call.output_tokens,
        details.prompt_tokens_details,
        details.completion_tokens_details,
    )
