"""Assembles the prompt of a call from its stored parts, and bounds its token count.

Messages, tools and options stay encoded, so the server gets every field in the client's order.
"""

import functools
from collections.abc import Callable
from itertools import groupby
from typing import Any, ParamSpec, TypeVar

import msgspec

from plas.protocol.calls import Call, PromptPart
from plas.protocol.chat import (
    TOOLS_ROLE,
    ChatMessage,
    decode_details,
    decode_tool_calls,
    decompress_content,
    extend_content,
)
from plas.protocol.media_urls import iterate_media_sources
from plas.protocol.text_prompts import join_prompt
from plas.protocol.translation import DISABLE_THINKING_OPTION, is_json_object

# What a chat template can add: a default system prompt with instructions for tools, and markers
# around each message. The JSON punctuation of the messages is counted on top of these.
TEMPLATE_TOKENS = 2048
MESSAGE_TEMPLATE_TOKENS = 32
RENDERED_JSON_RATIO = 3
"""A template can print JSON with indentation and with escapes for non-ASCII characters."""
POINTER_BYTES = 8
ITEM_OVERHEAD_BYTES = 128
"""A `msgspec.Raw` and its bytes. A view in their place would count for the garbage collector."""
MERGED_ITEM_COUNT = 64
MAX_MERGED_ITEM_BYTES = 1024
"""Small items are joined, because each attempt has lists of all, which the collector visits."""

_P = ParamSpec("_P")
_ResultT = TypeVar("_ResultT")


class InvalidPromptError(Exception):
    """A call's messages, tools or options cannot be turned into a request."""


class _MessageOutline(msgspec.Struct, gc=False):
    role: str
    content: msgspec.Raw = msgspec.Raw(b"null")
    tool_calls: msgspec.Raw = msgspec.Raw()
    source_api: object = None
    tool_changes: msgspec.Raw = msgspec.Raw()
    tools: msgspec.Raw = msgspec.Raw()


class _ContentPart(msgspec.Struct, gc=False):
    type: object = None
    uuid: object = None
    """With this, vLLM takes a part of any `type` for media."""


_TOOLS_OPENING = b'[{"role":"%b","content":' % TOOLS_ROLE.encode()
_outline_decoder = msgspec.json.Decoder(list[_MessageOutline])
_array_decoder = msgspec.json.Decoder(list[msgspec.Raw])
_messages_decoder = msgspec.json.Decoder(list[ChatMessage])
_content_decoder = msgspec.json.Decoder(list[_ContentPart])
_parts_decoder = msgspec.json.Decoder(list[dict[str, Any]])
_options_decoder = msgspec.json.Decoder(dict[str, msgspec.Raw])


class AdaptedPrefix(msgspec.Struct, gc=False):
    """What `adapt_conversation` has made of the leading turns of a prompt. It changes in place."""

    server_traits: tuple[object, ...] = ()
    items: list[msgspec.Raw] = []
    """The leading `Conversation.messages`."""
    adapted_messages: list[msgspec.Raw] = []
    outlines: bytes = b"[]"
    """The parts of those messages that affect the options and the tools of a request."""


class PromptCount(msgspec.Struct, gc=False):
    """What the latest count of a prompt's leading messages has shown. It changes in place."""

    excess_tokens: int = 0
    """How far their `Conversation.max_prompt_tokens` has exceeded that count."""
    inputs: tuple[object, ...] = ()
    """What else has affected it."""
    usage_excess_tokens: int = 0
    usage_inputs: tuple[object, ...] = ()
    """The same for the count in a response, which only bounds the use of a server's cache."""


class Conversation(msgspec.Struct, gc=False):
    messages: list[msgspec.Raw] = []
    """Each item is one JSON object, or several that are separated by commas."""
    tools: msgspec.Raw | None = None
    options: dict[str, msgspec.Raw] = {}
    variant_model: str = ""
    """If not empty, the `model` that selects a variant on the server."""
    max_prompt_tokens: int | None = None
    """An upper bound of the server's count, or None if the prompt has a media part."""
    count: PromptCount = msgspec.field(default_factory=PromptCount)
    has_media_uuid: bool = False
    has_message_tools: bool = False
    """A message has its own `tools`, which SGLang adds to those of the request."""
    needs_adaptation: bool = False
    """A message has a `TranslatedMessage.source_api`."""
    adapted_prefix: AdaptedPrefix = msgspec.field(default_factory=AdaptedPrefix)
    """The prompts that extend one another share it."""
    disables_thinking: bool = False
    max_output_tokens: int | None = None
    """What `Limits.context_tokens` leaves after the prompt, if the server would exceed that."""
    has_exact_max_tokens: bool = False
    """That of `Sampling`, if the server can reject a `max_tokens` beyond its context."""
    budget_rejection: str = ""
    """The server's error for the thinking budget, if that has been removed from `options`."""
    text_prompt: str | list[int] | None = None
    """The server gets this instead of `messages` in a text completion."""

    def join_text_prompt(self) -> None:
        self.text_prompt = join_prompt(_messages_decoder.decode(b"[%b]" % b",".join(self.messages)))

    def offers_tools(self) -> bool:
        """Return whether the server needs a tool parser."""
        has_tools = self.tools is not None or self.has_message_tools
        return has_tools and bytes(self.options.get("tool_choice", b"")) != b'"none"'

    def is_continued(self) -> bool:
        """With `add_generation_prompt`, the server decides whether its reply repeats a prefill."""
        is_requested = bytes(self.options.get("continue_final_message", b"")) == b"true"
        return is_requested and "add_generation_prompt" not in self.options

    def has_stop_sequence(self, text: str) -> bool:
        stop = msgspec.json.decode(self.options.get("stop", b"null"))
        return text in stop if isinstance(stop, list) else text == stop


def raise_as_invalid_prompt(function: Callable[_P, _ResultT]) -> Callable[_P, _ResultT]:
    """Guard a pure function of a client's JSON, so that its errors fail only that call."""

    @functools.wraps(function)
    def call_function(*arguments: _P.args, **keywords: _P.kwargs) -> _ResultT:
        try:
            return function(*arguments, **keywords)
        except InvalidPromptError:
            raise
        except RecursionError as error:
            raise InvalidPromptError("the JSON of the request is nested too deeply") from error
        except Exception as error:
            raise InvalidPromptError(f"the JSON of the request is invalid: {error}") from error

    return call_function


def join_text(content: str | list[dict[str, Any]] | None, separator: str = "") -> str:
    if isinstance(content, list):
        return separator.join(str(part.get("text", "")) for part in content)
    return content or ""


def split_messages(messages: msgspec.Raw) -> list[msgspec.Raw]:
    """Return the single messages in an item of `Conversation.messages`."""
    return _array_decoder.decode(b"[%b]" % messages)


class AssembledPrompt(msgspec.Struct, gc=False):
    """The result of a prompt's parts. It never changes, so further prompts can extend it."""

    is_vllm: bool = False
    """The encoding of an output depends on this."""
    shared_messages: list[msgspec.Raw] = []
    """The first `item_count` are its `Conversation.messages`. An extension can append others."""
    item_count: int = 0
    merged_count: int = 0
    """So many items precede those that `_merge_small_items` has not seen."""
    tools: msgspec.Raw | None = None
    message_count: int = 0
    message_bytes: int = 0
    json_bytes: int = 0
    """Of the JSON in the messages that a template renders again."""
    has_media: bool = False
    media_sources: frozenset[str] = frozenset()
    """See `iterate_media_sources`."""
    has_media_uuid: bool = False
    has_message_tools: bool = False
    needs_adaptation: bool = False
    adapted_prefix: AdaptedPrefix = msgspec.field(default_factory=AdaptedPrefix)
    count: PromptCount = msgspec.field(default_factory=PromptCount)
    new_bytes: int = 0
    """The memory that it does not share with its base."""


def assemble_conversation(
    parts: list[PromptPart], options: bytes, is_vllm: bool = False
) -> Conversation:
    """Raises `InvalidPromptError`."""
    return build_conversation(extend_prompt(AssembledPrompt(is_vllm), parts), options)


@raise_as_invalid_prompt
def extend_prompt(base: AssembledPrompt, parts: list[PromptPart]) -> AssembledPrompt:
    """Raises `InvalidPromptError`. The cost depends only on `parts`, unless the chain branches."""
    prompt = msgspec.structs.replace(base, new_bytes=0, count=msgspec.structs.replace(base.count))
    if len(base.shared_messages) > base.item_count:
        _copy_messages(prompt, base.item_count)
    for part in parts:
        _append_content(prompt, decompress_content(part.content).strip())
        if part.output is not None:
            _append_output(prompt, part.output)
        # An `adapted_prefix` depends on the identity of the items.
        unmerged_count = len(prompt.shared_messages) - prompt.merged_count
        if unmerged_count >= MERGED_ITEM_COUNT and not prompt.needs_adaptation:
            _merge_small_items(prompt)
    prompt.item_count = len(prompt.shared_messages)
    if prompt.needs_adaptation:  # `adapted_prefix` gets a copy of the messages.
        prompt.new_bytes += prompt.new_bytes if base.needs_adaptation else prompt.message_bytes
    return prompt


@raise_as_invalid_prompt
def build_conversation(prompt: AssembledPrompt, options: bytes) -> Conversation:
    """Raises `InvalidPromptError`."""
    conversation = Conversation(
        prompt.shared_messages[: prompt.item_count],
        prompt.tools,
        _options_decoder.decode(options) if options else {},
        count=prompt.count,
        has_media_uuid=prompt.has_media_uuid,
        has_message_tools=prompt.has_message_tools,
        needs_adaptation=prompt.needs_adaptation,
        adapted_prefix=prompt.adapted_prefix,
    )
    conversation.disables_thinking = bool(conversation.options.pop(DISABLE_THINKING_OPTION, None))
    # A token covers at least one byte of text. The size of a media part bounds nothing.
    if not prompt.has_media:
        json_bytes = prompt.json_bytes + len(options) + len(prompt.tools or b"")
        template_tokens = TEMPLATE_TOKENS + MESSAGE_TEMPLATE_TOKENS * (prompt.message_count + 1)
        text_bytes = prompt.message_bytes + RENDERED_JSON_RATIO * json_bytes
        conversation.max_prompt_tokens = template_tokens + text_bytes
    return conversation


def _copy_messages(prompt: AssembledPrompt, item_count: int) -> None:
    prompt.shared_messages = prompt.shared_messages[:item_count]
    prompt.new_bytes += POINTER_BYTES * item_count


def _merge_small_items(prompt: AssembledPrompt) -> None:
    new_items = prompt.shared_messages[prompt.merged_count :]
    _copy_messages(prompt, prompt.merged_count)
    for is_small, items in groupby(new_items, lambda item: len(item) <= MAX_MERGED_ITEM_BYTES):
        if is_small:
            prompt.shared_messages.append(merged := msgspec.Raw(b",".join(items)))
            prompt.new_bytes += len(merged) + ITEM_OVERHEAD_BYTES
        else:
            prompt.shared_messages += items
    prompt.merged_count = len(prompt.shared_messages)


def _append_content(prompt: AssembledPrompt, content: bytes) -> None:
    outlines = _outline_decoder.decode(content)
    tools_count, media_sources = 0, set[str]()
    for outline in outlines:
        prompt.json_bytes += len(outline.tool_calls) + len(outline.tool_changes)
        prompt.json_bytes += len(outline.tools)
        prompt.has_message_tools |= b"{" in bytes(outline.tools)
        prompt.needs_adaptation |= outline.source_api is not None
        if outline.tool_changes:  # A few bytes can reveal a tool that earlier counts have omitted.
            prompt.count = PromptCount()
        if outline.role == TOOLS_ROLE:
            tools_count += 1
            prompt.tools = (
                outline.content.copy() if _array_decoder.decode(outline.content) else None
            )
        elif memoryview(outline.content)[0] == ord("["):
            content_parts = _content_decoder.decode(outline.content)
            if any(item.type != "text" or item.uuid is not None for item in content_parts):
                prompt.has_media = True
                sources = iterate_media_sources(_parts_decoder.decode(outline.content))
                media_sources.update(sources)
            prompt.has_media_uuid |= any(item.uuid is not None for item in content_parts)
    if not media_sources <= prompt.media_sources:
        prompt.media_sources |= media_sources
        prompt.new_bytes += ITEM_OVERHEAD_BYTES * len(prompt.media_sources)
    start = _skip_leading_tools(content, outlines[0]) if tools_count == 1 else 1
    items = [msgspec.Raw(content[start:-1])] if len(outlines) > tools_count else []
    if tools_count and start == 1:
        messages = zip(_array_decoder.decode(content), outlines, strict=True)
        items = [raw.copy() for raw, outline in messages if outline.role != TOOLS_ROLE]
    prompt.shared_messages += items
    prompt.message_count += len(outlines)
    prompt.message_bytes += sum(map(len, items))
    prompt.new_bytes += len(content) + ITEM_OVERHEAD_BYTES * len(items)


def _skip_leading_tools(content: bytes, first: _MessageOutline) -> int:
    """Return the offset of the second message if the first is a gateway's tools message, else 1.

    This saves a second scan of a whole prompt.
    """
    end = len(_TOOLS_OPENING) + len(first.content)
    if content.startswith(_TOOLS_OPENING + first.content) and content.startswith(b"},", end):
        return end + 2 + content.startswith(b" ", end + 2)
    return 1


def _append_output(prompt: AssembledPrompt, output: Call) -> None:
    prompt.shared_messages.append(message := _encode_output(output, prompt.is_vllm))
    prompt.message_count += 1
    prompt.message_bytes += len(message)
    prompt.new_bytes += len(message) + ITEM_OVERHEAD_BYTES
    prompt.json_bytes += len(output.tool_calls)
    if decode_details(output.details, 0).is_continuation:
        _copy_messages(prompt, len(prompt.shared_messages))
        prompt.new_bytes += sum(map(len, prompt.shared_messages[-2:]))
        _join_continuation(prompt.shared_messages)
        prompt.message_bytes = sum(map(len, prompt.shared_messages))


def _join_continuation(messages: list[msgspec.Raw]) -> None:
    """Merge the output at the end of `messages` into the assistant message that it continues."""
    *earlier_messages, encoded_output = (
        message for item in messages[-2:] for message in split_messages(item)
    )
    prefill = msgspec.json.decode(earlier_messages.pop()) if earlier_messages else {}
    if prefill.get("role") != "assistant" or prefill.get("tool_calls"):
        return
    output = msgspec.json.decode(encoded_output)
    content = extend_content(prefill.get("content"), output["content"])
    joined = msgspec.json.encode(prefill | output | {"content": content})
    messages[-2:] = [*earlier_messages, msgspec.Raw(joined)]


def _encode_output(call: Call, is_vllm: bool) -> msgspec.Raw:
    tool_calls = decode_tool_calls(call.tool_calls)
    for tool_call in tool_calls:
        if not is_json_object(tool_call.function.arguments):  # Servers reject truncated arguments.
            tool_call.function.arguments = "{}"
    message = ChatMessage(
        "assistant", call.text, tool_calls or None, reasoning_content=call.reasoning or None
    )
    if is_vllm:  # Its `/tokenize` reads only this name, which another server can reject.
        message.reasoning = message.reasoning_content
    return msgspec.Raw(msgspec.json.encode(message))
