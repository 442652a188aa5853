"""Converts prompts to `Submit` requests, with work in proportion to their new messages.

Clients of the compatible APIs repeat the whole conversation in each request. The messages before
the last assistant message were the prompt of an earlier call, so they are only hashed, as raw
bytes, into a key by which the scheduler finds that call. The gateway keeps no state for this.
"""

import threading
from collections.abc import Sequence
from hashlib import sha256

import msgspec
import zstandard
from xxhash import xxh3_64_intdigest, xxh3_128_digest

from plas.gateway.errors import build_request_error, decode_json
from plas.gateway.hashing import CHECKSUM_BYTES, KEY_BYTES, EncodedMessage, KeyedHash
from plas.gateway.http.exchange import HttpError
from plas.gateway.lenient_messages import LenientMessage
from plas.gateway.media_urls import MediaUrlValidator
from plas.gateway.sampling import (
    JsonObject,
    Parameters,
    Tool,
    add_options,
    build_sampling,
    decode_tools_message,
    encode_canonical_options,
)
from plas.gateway.tool_call_ids import has_unknown_tool, remove_program_tags
from plas.gateway.translated_prompts import prepare_messages
from plas.protocol.calls import Submit
from plas.protocol.chat import TOOLS_ROLE, ChatMessage, build_message_segment
from plas.protocol.segments import build_namespace_segment, build_segment, count_tokens
from plas.protocol.settings import Limits
from plas.protocol.tool_call_ids import index_tool_names
from plas.protocol.translation import DISABLE_THINKING_OPTION, SourceApi, TranslatedMessage

BATCH_TIER = "flex"
MAX_MESSAGE_COUNT = 20_000
COMPRESSION_LEVEL = 1
KEY_SALTS = {True: b"r", False: b"t"}
"""By `retains_prompt`, so that a retained prompt never extends one whose text will be dropped."""

IGNORED_FIELDS = frozenset(
    (
        *("metadata", "safety_identifier", "user", "user_profile_id", "workspace_id", "betas"),
        *("billing_policy", "access_programs", "diagnostics", "inference_geo", "speed"),
        *("server_timeout_minutes", "fallbacks", "fallback_credit_token", "background_options"),
        *("storage_routing", "cache_control", "prompt_cache_breakpoint", "prompt_cache_retention"),
        *("prompt_cache_options", "max_tool_calls", "stream_options"),
    )
)
"""Top-level fields without an effect on the output. Stored hashes depend on this set."""

_MessageDecoder = msgspec.json.Decoder[ChatMessage]
_message_decoder: _MessageDecoder = msgspec.json.Decoder(LenientMessage)
_translated_message_decoder: _MessageDecoder = msgspec.json.Decoder(TranslatedMessage)
_json_encoder = msgspec.json.Encoder()
_msgpack_encoder = msgspec.msgpack.Encoder()

NO_TOOLS_MESSAGE = _json_encoder.encode({"role": TOOLS_ROLE, "content": []})
"""This message withdraws the tools of the parent's prompt."""


class _ThreadState(threading.local):
    def __init__(self) -> None:
        self.compressor = zstandard.ZstdCompressor(COMPRESSION_LEVEL)


_thread_state = _ThreadState()


class PromptKeys(msgspec.Struct, gc=False):
    base_key: bytes
    """The key of the prompt without `CallInput.decoded_messages`, or empty if all are new."""
    prompt_key: bytes
    checksum: int


class CallInput(msgspec.Struct, gc=False):
    """A call in chat completions format, whichever API it arrived through."""

    messages: Sequence[EncodedMessage]
    tools_message: bytes | None
    parameters: Parameters
    parent: str | None = None
    depends_on: tuple[str, ...] = ()
    has_parent_tools: bool = False
    """The parent's prompt holds `tools_message` already."""
    is_copy: bool = False
    """`messages` start with a parent's conversation, whose length the shard limits."""
    separator: bytes = b","
    """This joins `messages` for hashing, so that a span of the body can stand for several."""
    keys: PromptKeys | None = None
    """These replace the hashes of `messages`, which can then omit the messages of the base."""
    hashed_messages: Sequence[EncodedMessage] = ()
    """With a `parent`, the hashes cover these instead of `messages`, unless they are empty."""
    follow_up_checksum: int | None = None
    """Covers the messages, the parent's model, and even unchanged tools and instructions."""
    extensions: JsonObject | None = None
    """Further fields of the server's request. They override `parameters`."""
    hashes_ignored_fields: bool = True
    """The hashes cover the `IGNORED_FIELDS` of `extensions`, as before `CANONICAL_KEY_VERSION`."""
    unhashed_options: JsonObject | None = None
    """Further fields of the server's request, which are no part of the hashes."""
    thinking_budget_tokens: int | None = None
    disables_thinking: bool = False
    truncates_prompt: bool = False
    returns_token_data: bool = False
    is_text_completion: bool = False
    can_lower_max_tokens: bool = False
    """The API requires `max_tokens`, so agents send a large one whatever the model's context."""
    decoded_messages: list[ChatMessage] = []
    """The last of `messages`, if the caller has them in this form. `build_submit` consumes them."""
    retains_prompt: bool = False
    is_volatile: bool = False
    source_api: SourceApi | None = None
    """Set if the messages are a translation."""
    service_tier: object = None
    """That of the request. It is no part of the hashes, and servers do not get it."""
    has_message_tools: bool = False
    """A message can define a tool that `tools_message` lacks."""
    starts_new_turn: bool = False
    """The prompt can end with a completed output, which a server must not continue by default."""
    last_output: ChatMessage | None = None
    """`build_submit` sets this to the last assistant message."""
    ends_with_output: bool = False
    """`build_submit` sets this if `last_output` is the last message."""
    hashed_keys: PromptKeys | None = None
    """`build_submit` sets this to the keys that the hashes cover."""
    has_unrestored_id: bool = False
    """`build_submit` sets this if only an earlier message can name the tool of a tool result."""
    compressed_span: tuple[bytes, bytes] | None = None
    """A text and its zstd frame, which `build_submit` reuses if the text is the call's content."""

    def request_token_data(self, **options: int | None) -> None:
        """Forward each of `options` that is enabled. A disabled one is no part of the hashes."""
        if enabled := {name: value for name, value in options.items() if value}:
            self.extensions, self.returns_token_data = (self.extensions or {}) | enabled, True
        if options.get("logprobs") and options.get("top_logprobs") == 0:
            self.unhashed_options = {"top_logprobs": 0}  # The default of llama.cpp is 20.

    def has_ignored_fields(self) -> bool:
        return not IGNORED_FIELDS.isdisjoint(self.extensions or ())

    def offers_tools(self) -> bool:
        return self.tools_message not in (None, NO_TOOLS_MESSAGE)


class _ToolNames(msgspec.Struct, gc=False):
    """Few IDs need these names, so they are collected on demand."""

    messages: list[ChatMessage]
    tools_message: bytes | None
    index: dict[str, str] | None = None

    def get_index(self) -> dict[str, str]:
        if self.index is None:
            tools = decode_tools_message(self.tools_message) if self.tools_message else ()
            tool_calls = (item for message in self.messages for item in message.tool_calls or ())
            self.index = index_tool_names(
                [tool.function.name for tool in tools] + [item.function.name for item in tool_calls]
            )
        return self.index


class PromptEncoder:
    def __init__(
        self,
        limits: Limits,
        is_private: bool,
        min_compressed_bytes: int,
        secret: str = "",
        allowed_media_hosts: Sequence[str] = (),
    ) -> None:
        """With `is_private`, no two tenants' prompts have a common prefix, and a media URL must
        have one of `allowed_media_hosts`."""
        self._media_validator = MediaUrlValidator(allowed_media_hosts) if is_private else None
        self.hash = KeyedHash(secret)
        self._default_max_tokens = limits.default_max_tokens or limits.context_tokens
        self._context_tokens = limits.context_tokens
        self._is_private = is_private
        self._min_compressed_bytes = min_compressed_bytes

    def build_submit(
        self, tenant: str, program_id: str, call_id: str, call: CallInput, is_incremental: bool
    ) -> Submit:
        """If `is_incremental`, replace the messages before the last assistant message by a key."""
        messages = _decode_new_messages(call, is_incremental)
        if self._media_validator is not None:
            self._media_validator.check_call(messages, call.extensions)
        return self._encode_call(tenant, program_id, call_id, call, messages, is_incremental)

    def hash_call(self, tenant: str, call: CallInput, is_incremental: bool) -> Submit:
        """Return a `Submit` only for its hashes. Other settings can have admitted its media."""
        messages = _decode_new_messages(call, is_incremental)
        return self._encode_call(tenant, "", "", call, messages, is_incremental)

    def compute_former_mac(self, call: CallInput) -> bytes:
        """After `build_submit`, return the `body_mac` that also covers the ignored fields."""
        assert call.hashed_keys is not None
        former_call = msgspec.structs.replace(call, hashes_ignored_fields=True)
        return self._build_request("", "", "", former_call, call.hashed_keys).body_mac

    def _encode_call(
        self,
        tenant: str,
        program_id: str,
        call_id: str,
        call: CallInput,
        messages: list[ChatMessage],
        is_incremental: bool,
    ) -> Submit:
        keys = call.keys or self._compute_keys(call, len(call.messages) - len(messages))
        call.hashed_keys = keys
        submit = self._build_request(tenant, program_id, call_id, call, keys)
        if call.parent is None:  # Otherwise the key covers only a part of the prompt.
            submit.prompt_key = keys.prompt_key
            submit.base_key = (is_incremental and keys.base_key) or 0
        is_opening = call.parent is None and not submit.base_key
        content = _encode_content(call, messages, is_opening, has_base=bool(submit.base_key))
        self._set_segments(submit, messages, is_opening)
        if call.compressed_span is not None and call.compressed_span[0] == content:
            content = call.compressed_span[1]
        elif not call.is_volatile:
            content = self.compress_content(content)
        submit.content, submit.is_volatile = content, call.is_volatile
        return submit

    def compress_content(self, content: bytes) -> bytes:
        """This pays only for stored text: it costs four times as much as sending the text."""
        is_short = len(content) < self._min_compressed_bytes
        return content if is_short else _thread_state.compressor.compress(content)

    def _compute_keys(self, call: CallInput, start: int) -> PromptKeys:
        tools, separator, salt = call.tools_message, call.separator, KEY_SALTS[call.retains_prompt]
        preamble = tools + separator if tools and not call.has_parent_tools else b""
        keys = self.hash.compute_prompt_keys(
            preamble,
            call.hashed_messages or call.messages,
            separator,
            start,
            salt if start else None,
            salt,
        )
        return PromptKeys(*keys)

    def _build_request(
        self, tenant: str, program_id: str, call_id: str, call: CallInput, keys: PromptKeys
    ) -> Submit:
        parameters, parent = call.parameters, call.parent
        seed = xxh3_64_intdigest(parent.encode(), keys.checksum) if parent else keys.checksum
        tools_message = None if call.has_message_tools else call.tools_message
        extensions, unhashed_options = _split_extensions(call)
        sampling = build_sampling(
            parameters, tools_message, self._default_max_tokens, seed, extensions
        )
        # Stored calls have a `body_hash` of this form, so changing it breaks their resubmission.
        # It omits the default of `max_tokens`, which the configuration can change.
        definition = _msgpack_encoder.encode(
            (
                call.depends_on,
                parameters.max_tokens,
                sampling.simulated_output_tokens,
                sampling.ignore_eos,
                sampling.options and encode_canonical_options(parameters),
                sampling.simulated_tool_calls,
            )
        )
        sampling.thinking_budget_tokens = call.thinking_budget_tokens
        sampling.truncates_prompt = call.truncates_prompt
        sampling.returns_token_data = call.returns_token_data
        sampling.is_text_completion = call.is_text_completion
        sampling.offers_tools = call.offers_tools() and parameters.tool_choice != "none"
        if parameters.max_tokens and not (call.can_lower_max_tokens or call.truncates_prompt):
            sampling.has_exact_max_tokens = True
        sampling.has_default_max_tokens = not parameters.max_tokens
        sampling.context_tokens = self._context_tokens
        sampling.shares_cache = not self._is_private
        body = _msgpack_encoder.encode((keys.prompt_key, parent, sampling.options, definition))
        body_hash = xxh3_64_intdigest(definition, seed)
        submit = Submit(0, 0, tenant, program_id, call_id, body_hash, b"", b"", sampling)
        submit.parent, submit.depends_on = parent, call.depends_on
        suffix = _msgpack_encoder.encode((call.thinking_budget_tokens, call.truncates_prompt))
        # A follow-up's `seed`, which simulated tool call IDs contain, depends on the secret.
        unseeded = definition.replace(b"%016x" % seed, b"")
        prompt_checksum = call.follow_up_checksum or keys.checksum
        unkeyed = _msgpack_encoder.encode((prompt_checksum, parent, sampling.options, unseeded))
        suffix += xxh3_128_digest(unkeyed)[:CHECKSUM_BYTES]
        submit.body_mac = self.hash.key_id + sha256(body).digest()[:KEY_BYTES] + suffix
        if unhashed_options:
            add_options(sampling, unhashed_options)
        submit.retains_prompt = call.retains_prompt
        submit.is_batch = call.service_tier == BATCH_TIER
        return submit

    def _set_segments(self, submit: Submit, messages: list[ChatMessage], is_opening: bool) -> None:
        segments = b"".join(map(build_message_segment, messages))
        if is_opening:
            if not messages:
                raise build_request_error("the prompt is empty: it has no message")
            if not count_tokens(segments):  # A prefill needs a token, which a chat template adds.
                segments = build_segment("template", b"", extra_tokens=1) + segments
            if self._is_private:
                segments = build_namespace_segment(submit.tenant) + segments
        submit.segments = segments


def encode_whole_prompt(call: CallInput) -> bytes:
    """Return the `Submit.content` that a volatile `call` would have without a base."""
    return _encode_content(call, _decode_new_messages(call, False), True, has_base=False)


def encode_messages(messages: list[ChatMessage]) -> list[bytes]:
    return list(map(_json_encoder.encode, messages))


def encode_tools(tools: list[Tool] | msgspec.Raw | None) -> bytes | None:
    if not tools or (
        len(tools) <= len(b"null") and _json_encoder.encode(tools) in (b"null", b"[]")
    ):
        return None
    return _json_encoder.encode({"role": TOOLS_ROLE, "content": tools})


def decode_message(messages: Sequence[EncodedMessage], index: int) -> ChatMessage:
    return decode_json(_message_decoder, messages[index], "messages", index)


def build_message_count_error(message_count: int) -> HttpError:
    message = f"the prompt has {message_count} messages; the limit is {MAX_MESSAGE_COUNT}"
    return HttpError(413, "too_many_messages", message)


def _split_extensions(call: CallInput) -> tuple[JsonObject | None, JsonObject]:
    """Return the further fields of the server's request that the hashes cover, and the others."""
    extensions, unhashed_options = call.extensions, dict(call.unhashed_options or ())
    if extensions and not call.hashes_ignored_fields and call.has_ignored_fields():
        extensions = dict(extensions)
        for name in sorted(IGNORED_FIELDS.intersection(extensions)):
            unhashed_options[name] = extensions.pop(name)
    if call.disables_thinking:
        unhashed_options[DISABLE_THINKING_OPTION] = True
    is_set = call.parameters.continue_final_message is not None
    if call.starts_new_turn and not (is_set or "continue_final_message" in (extensions or ())):
        unhashed_options["continue_final_message"] = False
    return extensions, unhashed_options


def _decode_new_messages(call: CallInput, is_incremental: bool) -> list[ChatMessage]:
    """Return the messages after the base if `is_incremental`, and otherwise all of them."""
    encoded_messages, keys = call.messages, call.keys
    count = len(encoded_messages)
    if count > MAX_MESSAGE_COUNT and not call.is_copy:
        raise build_message_count_error(count)
    last_messages, call.decoded_messages = call.decoded_messages, []
    if is_incremental and keys and keys.base_key:
        return last_messages
    messages: list[ChatMessage] = []
    decoder = _translated_message_decoder if call.source_api else _message_decoder
    for index in reversed(range(count - len(last_messages))):
        message = decode_json(decoder, encoded_messages[index], "messages", index)
        messages.append(message)
        if message.role == "assistant" and is_incremental and not keys:
            break
    return messages[::-1] + last_messages


def _encode_content(
    call: CallInput, messages: list[ChatMessage], is_opening: bool, *, has_base: bool
) -> bytes:
    """`messages` are the last of `call.messages`. They become those of the returned array."""
    encoded_messages = list(call.messages[len(call.messages) - len(messages) :])
    api, has_stop = call.source_api, bool(call.parameters.stop)
    if api and prepare_messages(messages, api, is_opening, has_stop):
        encoded_messages[:] = encode_messages(messages)
    list_tools = _ToolNames(messages, call.tools_message).get_index
    for index, message in enumerate(messages):
        if message.role == "assistant":
            call.last_output, call.ends_with_output = message, index == len(messages) - 1
        elif message.role == TOOLS_ROLE:  # A host would take it for the request's tools.
            raise build_request_error(f"the `role` {TOOLS_ROLE!r} is invalid; a result has 'tool'")
        if message.tool_calls or message.tool_call_id:
            encoded = encoded_messages[index]
            encoded_messages[index] = remove_program_tags(message, encoded, list_tools)
            call.has_unrestored_id |= has_unknown_tool(message.tool_call_id or "", list_tools)
    if call.tools_message and not (call.has_parent_tools or has_base):
        messages.insert(0, _decode_tools(call.tools_message))
        encoded_messages.insert(0, call.tools_message)
    return b"[%b]" % call.separator.join(encoded_messages)


def _decode_tools(tools_message: bytes) -> ChatMessage:
    decode_tools_message(tools_message)
    return decode_json(_message_decoder, tools_message, "`tools`")
