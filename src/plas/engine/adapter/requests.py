"""Encodes a chat completions request with the parameters in which the kinds of servers differ."""

from typing import Any, cast

import msgspec

from plas.engine.adapter.chunks import Delta
from plas.engine.adapter.conversation import (
    Conversation,
    InvalidPromptError,
    join_text,
    raise_as_invalid_prompt,
    split_messages,
)
from plas.engine.adapter.dialects import adapt_conversation
from plas.engine.adapter.isolation import isolate_media_cache, isolate_prefix_cache
from plas.engine.adapter.server_info import ServerInfo, ServerKind

_PLACEHOLDER = b"\0"
"""No valid JSON has this byte."""
_EMPTY_USER_MESSAGE = msgspec.Raw(b'{"role":"user","content":""}')
_PART_SEPARATORS = {"sglang": "", "llama.cpp": "\n\n"}
"""SGLang continues only a string, and llama.cpp's reply repeats the text that it has joined."""


class Request(msgspec.Struct, gc=False):
    """One HTTP request of an attempt. An attempt that retries makes several."""

    conversation: Conversation
    max_tokens: int | None
    """With None, the output can fill the server's context."""
    ignore_eos: bool = False
    rank: int = 0
    """A request with a lower rank has the higher priority."""
    session_id: str = ""
    is_streamed: bool = True
    """A server's parsers read a stream differently, so this must be the client's own choice."""


def encode_request(request: Request, info: ServerInfo, tenant_salt: str | None) -> bytes:
    """Return the JSON body, or raise `InvalidPromptError`."""
    return b"".join(encode_request_pieces(request, info, tenant_salt))


@raise_as_invalid_prompt
def encode_request_pieces(
    request: Request, info: ServerInfo, tenant_salt: str | None
) -> list[bytes]:
    """Return the pieces of the JSON body, which share the memory of the messages.

    Requests with different values of `tenant_salt` share no cache.
    """
    conversation = request.conversation
    if conversation.needs_adaptation or conversation.disables_thinking:
        conversation = adapt_conversation(conversation, info)
    messages = list(conversation.messages)
    if conversation.has_media_uuid and tenant_salt is not None:
        messages = isolate_media_cache(messages, tenant_salt)
    body: dict[str, Any] = {
        **conversation.options,
        "model": conversation.variant_model or info.model,
        "messages": messages,
        "stream": request.is_streamed,
    }
    if request.max_tokens is not None:
        body["max_tokens"] = request.max_tokens
    if request.ignore_eos:
        body["ignore_eos"] = True
    if conversation.tools is not None:
        body["tools"] = conversation.tools
    elif conversation.has_message_tools:
        if bytes(body.get("tool_choice", b"")) == b'"auto"':
            del body["tool_choice"]  # That is SGLang's default, and vLLM rejects it.
    else:
        if bytes(body.get("tool_choice", b"")) in (b'"auto"', b'"none"'):
            del body["tool_choice"]  # The server rejects any other value, which requires a tool.
        body.pop("parallel_tool_calls", None)
    if is_text_completion := conversation.text_prompt is not None:
        del body["messages"]
        body["prompt"] = conversation.text_prompt
    elif "add_generation_prompt" not in body:  # Otherwise the client has set the server's options.
        _prepare_final_message(body, info.kind, conversation.needs_adaptation)
    if info.priority_sign:
        body["priority"] = info.priority_sign * request.rank
    if request.is_streamed:
        _request_running_usage(body, info)
        is_sglang_chat = info.kind == "sglang" and not is_text_completion
        if is_sglang_chat and body.pop("return_token_ids", None):  # It rejects that here.
            body |= {"return_input_ids_in_sglext": True, "return_output_ids_in_sglext": True}
    if info.kind == "vllm" and request.session_id:
        body["session_id"] = request.session_id
    if tenant_salt is not None:
        if is_text_completion and info.needs_tenant_marker and info.kind != "llama.cpp":
            raise InvalidPromptError(
                "this server has no `cache_salt` to separate the tenants' text completions"
            )
        isolate_prefix_cache(body, info, tenant_salt)
    if not (messages := body.get("messages", [])):
        return [msgspec.json.encode(body)]
    body["messages"] = [msgspec.Raw(_PLACEHOLDER)]
    pieces = [b","] * (2 * len(messages) + 1)
    pieces[0], pieces[-1] = msgspec.json.encode(body).split(_PLACEHOLDER)
    pieces[1::2] = cast("list[bytes]", messages)  # A socket takes any buffer.
    return pieces


@raise_as_invalid_prompt
def find_repeated_prefill(request: Request, info: ServerInfo) -> Delta | None:
    """Return the prefill with which llama.cpp starts an unstreamed reply, unlike a streamed one.

    A client that sets `add_generation_prompt` uses the server's own options, and gets its reply.
    """
    conversation = request.conversation
    if info.kind != "llama.cpp" or request.is_streamed:
        return None
    body: dict[str, Any] = {**conversation.options, "messages": conversation.messages[-1:]}
    if "add_generation_prompt" in body:
        return None
    _prepare_final_message(body, info.kind, conversation.needs_adaptation)
    if "continue_final_message" not in body:
        return None
    message = _decode_last_message(body["messages"])
    reasoning = str(message.get("reasoning_content") or "")
    return Delta(str(message["content"]), reasoning_content=reasoning)


def select_max_tokens(
    requested_tokens: int | None, conversation: Conversation, info: ServerInfo
) -> int | None:
    """Return `Request.max_tokens`. `requested_tokens` is None if the client has set no limit."""
    max_tokens, context_tokens = requested_tokens, info.context_tokens
    is_oversized = max_tokens and context_tokens and max_tokens >= context_tokens
    if info.kind == "llama.cpp":  # With `--context-shift`, the context does not end an output.
        max_tokens = max_tokens or info.default_max_tokens or context_tokens
    elif is_oversized and not conversation.has_exact_max_tokens:
        # Without `max_tokens`, vLLM would apply the `max_new_tokens` of the model's configuration.
        max_tokens = context_tokens if info.kind == "vllm" else None
    return min(filter(None, (max_tokens, conversation.max_output_tokens)), default=None)


def _request_running_usage(body: dict[str, Any], info: ServerInfo) -> None:
    body["stream_options"] = {"include_usage": True}
    if info.kind == "llama.cpp":
        body["timings_per_token"] = True
    elif info.kind != "generic":
        body["stream_options"]["continuous_usage_stats"] = True


def _prepare_final_message(body: dict[str, Any], kind: ServerKind, is_translated: bool) -> None:
    """Apply `continue_final_message`. Without it, the server decides about a final output."""
    option, messages = bytes(body.pop("continue_final_message", b"")), body["messages"]
    if option == b"true" and messages:
        _continue_final_message(body, kind, is_translated)
    if kind != "llama.cpp" or option not in (b"true", b"false") or not messages:
        return
    is_continued = "continue_final_message" in body
    if not is_continued and _decode_last_message(messages)["role"] == "assistant":
        messages.append(_EMPTY_USER_MESSAGE)  # No option keeps llama.cpp from continuing it.


def _decode_last_message(messages: list[msgspec.Raw]) -> dict[str, Any]:
    return msgspec.json.decode(split_messages(messages[-1])[-1], type=dict[str, Any])


def _continue_final_message(body: dict[str, Any], kind: ServerKind, is_translated: bool) -> None:
    messages = body["messages"]
    *earlier_messages, last_message = split_messages(messages[-1])
    message = msgspec.json.decode(last_message)
    if message["role"] != "assistant":
        return
    if message.get("tool_calls"):
        if kind == "sglang" and not is_translated:  # Its chat route continues the message's text.
            body["continue_final_message"] = True
        return
    messages[-1:] = earlier_messages
    if content := message.get("content"):
        if kind in _PART_SEPARATORS:
            message["content"] = join_text(content, _PART_SEPARATORS[kind])
        messages.append(msgspec.Raw(msgspec.json.encode(message)))
        body |= {"continue_final_message": True, "add_generation_prompt": False}
    elif message.get("reasoning") or message.get("reasoning_content"):
        messages.append(last_message)  # No template can continue it, so it is a finished turn.
