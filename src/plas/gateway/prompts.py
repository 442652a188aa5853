"""Converts prompts to `Submit` requests, with work in proportion to their new messages.

Clients of the compatible APIs repeat the whole conversation in each request. The messages before
the last assistant message were the prompt of an earlier call, so they are only hashed, as raw
bytes, into a key by which the scheduler finds that call. The gateway keeps no state for this.
"""

from collections.abc import Sequence

import msgspec
import zstandard
from xxhash import xxh3_64, xxh3_64_intdigest

from plas.gateway.errors import build_request_error, decode_json
from plas.gateway.http.exchange import HttpError
from plas.gateway.sampling import Parameters, Tool, build_sampling, decode_tools_message
from plas.protocol.calls import Submit
from plas.protocol.chat import TOOLS_ROLE, ChatMessage, build_message_segment
from plas.protocol.segments import build_namespace_segment, count_tokens, find_context_overflow
from plas.protocol.settings import Limits

MAX_MESSAGE_COUNT = 20_000
COMPRESSION_LEVEL = 1
DERIVED_ID_PREFIX = "prompt-"

EncodedMessage = bytes | memoryview | msgspec.Raw

_message_decoder = msgspec.json.Decoder(ChatMessage)
_json_encoder = msgspec.json.Encoder()
_msgpack_encoder = msgspec.msgpack.Encoder()


class PromptKeys(msgspec.Struct, gc=False):
    base_key: int
    """Of the prompt without its last `new_count` messages, or 0 if all are new."""
    prompt_key: int
    new_count: int


class CallInput(msgspec.Struct, gc=False):
    """A call in chat completions format, whichever API it arrived through."""

    messages: Sequence[EncodedMessage]
    tools_message: bytes | None
    parameters: Parameters
    parent: str | None = None
    depends_on: tuple[str, ...] = ()
    has_parent_tools: bool = False
    """The parent's prompt holds `tools_message` already."""
    separator: bytes = b","
    """Joins `messages` for hashing, so that a span of the body can stand for several of them."""
    keys: PromptKeys | None = None
    """Replaces the hashes of `messages`, if those were translated from another API."""


class PromptEncoder:
    def __init__(self, limits: Limits, is_private: bool, min_compressed_bytes: int) -> None:
        """With `is_private`, no two tenants' prompts have a common prefix."""
        self._limits = limits
        self._is_private = is_private
        self._min_compressed_bytes = min_compressed_bytes
        self._compressor = zstandard.ZstdCompressor(COMPRESSION_LEVEL)

    def build_submit(
        self, tenant: str, program_id: str, call_id: str, call: CallInput, is_incremental: bool
    ) -> Submit:
        """If `is_incremental`, replace the messages before the last assistant message by a key."""
        encoded_messages, keys = _list_messages(call), call.keys
        start = len(encoded_messages)
        first_index = start - keys.new_count if keys and keys.base_key and is_incremental else 0
        segments = []
        while start > first_index:
            start -= 1
            message = _decode_message(encoded_messages, start, call)
            segments.append(build_message_segment(message))
            if is_incremental and message.role == "assistant" and not keys:
                break
        separator = call.separator
        content = separator.join(encoded_messages[start:])
        if keys:
            base_key, prompt_hash = keys.base_key, keys.prompt_key
        else:
            hasher = xxh3_64()
            for encoded_message in encoded_messages[:start]:
                hasher.update(encoded_message)
                hasher.update(separator)
            base_key = hasher.intdigest()
            hasher.update(content)
            hasher.update(separator)
            prompt_hash = hasher.intdigest()
        submit = self._build_request(tenant, program_id, call_id, call, prompt_hash)
        if call.parent is None:  # Otherwise the hash covers only a part of the prompt.
            submit.prompt_key, submit.base_key = prompt_hash, base_key if start else 0
        self._set_content(submit, b"".join(reversed(segments)), b"[%b]" % content)
        return submit

    def _build_request(
        self, tenant: str, program_id: str, call_id: str, call: CallInput, prompt_hash: int
    ) -> Submit:
        default_max_tokens = self._limits.default_max_tokens
        parent, depends_on = call.parent, call.depends_on
        seed = xxh3_64_intdigest(parent.encode(), prompt_hash) if parent else prompt_hash
        sampling = build_sampling(call.parameters, call.tools_message, default_max_tokens, seed)
        # The default of `max_tokens` is left out, so that a change of it breaks no resubmission.
        definition = (
            depends_on,
            call.parameters.max_tokens,
            sampling.simulated_output_tokens,
            sampling.ignore_eos,
            sampling.options,
            sampling.simulated_tool_calls,
        )
        body_hash = xxh3_64_intdigest(_msgpack_encoder.encode(definition), seed)
        submit = Submit(0, 0, tenant, program_id, call_id, body_hash, b"", b"", sampling)
        submit.parent, submit.depends_on = parent, depends_on
        return submit

    def _set_content(self, submit: Submit, segments: bytes, content: bytes) -> None:
        token_count = count_tokens(segments)
        if message := find_context_overflow(token_count, self._limits.context_tokens):
            raise HttpError(413, "context_limit_exceeded", message)
        if submit.parent is None and not submit.base_key:
            if not token_count:
                raise build_request_error("the prompt is empty: no message has content")
            if self._is_private:
                segments = build_namespace_segment(submit.tenant) + segments
        submit.segments = segments
        is_short = len(content) < self._min_compressed_bytes
        submit.content = content if is_short else self._compressor.compress(content)


def encode_messages(messages: list[ChatMessage]) -> list[bytes]:
    return list(map(_json_encoder.encode, messages))


def encode_tools(tools: list[Tool] | msgspec.Raw | None) -> bytes | None:
    if not tools or (
        len(tools) <= len(b"null") and _json_encoder.encode(tools) in (b"null", b"[]")
    ):
        return None
    return _json_encoder.encode({"role": TOOLS_ROLE, "content": tools})


def build_prompt_segments(call: CallInput) -> bytes:
    encoded_messages = _list_messages(call)
    return b"".join(
        build_message_segment(_decode_message(encoded_messages, index, call))
        for index in range(len(encoded_messages))
    )


def count_prompt_tokens(call: CallInput) -> int:
    return count_tokens(build_prompt_segments(call))


def derive_program_id(tenant: str, call: CallInput) -> str:
    """Hash the tenant and the messages up to the first user message."""
    hasher = xxh3_64(tenant.encode())
    for index, encoded_message in enumerate(call.messages[:MAX_MESSAGE_COUNT]):
        hasher.update(encoded_message)
        if decode_json(_message_decoder, encoded_message, f"`messages[{index}]`").role == "user":
            break
    return DERIVED_ID_PREFIX + hasher.hexdigest()


def check_message_count(message_count: int) -> None:
    if message_count > MAX_MESSAGE_COUNT:
        message = f"the prompt has {message_count} messages; the limit is {MAX_MESSAGE_COUNT}"
        raise HttpError(413, "too_many_messages", message)


def _list_messages(call: CallInput) -> Sequence[EncodedMessage]:
    check_message_count(len(call.messages))
    if call.tools_message is None or call.has_parent_tools:
        return call.messages
    return [call.tools_message, *call.messages]


def _decode_message(
    encoded_messages: Sequence[EncodedMessage], index: int, call: CallInput
) -> ChatMessage:
    message_index = index - len(encoded_messages) + len(call.messages)
    if message_index >= 0:
        return decode_json(
            _message_decoder, encoded_messages[index], f"`messages[{message_index}]`"
        )
    decode_tools_message(encoded_messages[index])
    return decode_json(_message_decoder, encoded_messages[index], "`tools`")
