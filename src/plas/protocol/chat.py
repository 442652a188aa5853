"""Messages in chat completions format, and their segments.

Gateways and engines share this mapping, so an assistant message that echoes an output has the
segment under which the engine cached that output.
"""

from collections.abc import Callable
from typing import Annotated, Any, Literal

import msgspec
import zstandard
from xxhash import xxh3_64_digest

from plas.protocol.segments import BYTES_PER_TOKEN, build_segment

TOOLS_ROLE = "tools"
"""The role of a message whose content is the tool definitions. The last one of a prompt applies."""
MEDIA_PART_TOKENS = 1024
"""The assumed cost of an image, audio or file part, which its encoded size does not predict."""
MAX_PART_COUNT = 4096


class FunctionCall(msgspec.Struct, gc=False):
    name: str
    arguments: str = "{}"


class ToolCall(msgspec.Struct, gc=False):
    id: str
    function: FunctionCall
    type: Literal["function"] = "function"


class ChatMessage(msgspec.Struct, gc=False, omit_defaults=True):
    role: Annotated[str, msgspec.Meta(min_length=1, max_length=32)]
    content: (
        str | Annotated[list[dict[str, Any]], msgspec.Meta(max_length=MAX_PART_COUNT)] | None
    ) = None
    tool_calls: list[ToolCall] | None = None
    tool_call_id: str | None = None
    name: str | None = None
    reasoning_content: str | None = None
    reasoning: str | None = None
    """The name of `reasoning_content` in vLLM."""


class AnswerDetails(msgspec.Struct, gc=False, omit_defaults=True):
    """The parts of a real server's response that the scheduler does not read."""

    prompt_tokens_details: dict[str, Any] | None = None
    completion_tokens_details: dict[str, Any] | None = None
    has_null_content: bool = False
    refusal_length: int = 0
    """The server's `refusal` is this many last characters of the text, which follow-ups repeat."""
    is_continuation: bool = False
    """The output continues the last message of its prompt, if that is the assistant's text."""
    parts: tuple[tuple[int, int], ...] = ()
    """In the server's order, each part's channel and its end in that channel, or 0 for a tool call.

    It is empty for the default order: the reasoning, the text, the refusal and the tool calls."""
    stop_reason: str | int | None = None
    """vLLM's field: the stop string, or the ID of the stop token."""


_details_decoder = msgspec.json.Decoder(AnswerDetails)
_tool_calls_decoder = msgspec.json.Decoder(list[ToolCall])
_decompress = zstandard.ZstdDecompressor().decompress
_canonical_encoder = msgspec.json.Encoder(order="sorted")


def measure_content(content: bytes) -> int:
    """Return the length of `decompress_content(content)`."""
    is_compressed = content.startswith(zstandard.FRAME_HEADER)
    return zstandard.frame_content_size(content) if is_compressed else len(content)


def decompress_content(content: bytes, decompress: Callable[[bytes], bytes] = _decompress) -> bytes:
    """Return the JSON array of a `Submit.content`. Only one thread may use the default."""
    return decompress(content) if content.startswith(zstandard.FRAME_HEADER) else content


def decode_tool_calls(tool_calls: bytes) -> list[ToolCall]:
    return _tool_calls_decoder.decode(tool_calls) if tool_calls else []


def decode_details(details: bytes, cached_tokens: int) -> AnswerDetails:
    """Decode `Call.details`. If it is empty, the engine has reported only `cached_tokens`."""
    if details:
        return _details_decoder.decode(details)
    return AnswerDetails({"cached_tokens": cached_tokens})


def split_refusal(text: str, details: bytes) -> tuple[str, str]:
    """Return the content and the refusal of the `Call` that has `text` and `details`."""
    index = len(text) - decode_details(details, 0).refusal_length
    return text[:index], text[index:]


def get_token_count(usage_details: dict[str, Any] | None, name: str) -> int | None:
    """Return the count `name` of a server's usage details, or None if it is missing or invalid."""
    token_count = usage_details.get(name) if usage_details else None
    return token_count if type(token_count) is int and token_count >= 0 else None


def is_json(text: str) -> bool:
    try:
        msgspec.json.decode(text, type=msgspec.Raw)
    except (msgspec.DecodeError, RecursionError):
        return False
    return True


def build_message_segment(message: ChatMessage) -> bytes:
    content = message.content
    media_tokens = 0
    if isinstance(content, str):
        data = content.encode()
    elif message.role == TOOLS_ROLE:
        data = _canonical_encoder.encode(content)
    else:
        pieces = []
        for part in content or ():
            if isinstance(text := part.get("text"), str):
                pieces.append(text.encode())
            else:
                pieces.append(xxh3_64_digest(_canonical_encoder.encode(part)))
                media_tokens += MEDIA_PART_TOKENS - len(pieces[-1]) // BYTES_PER_TOKEN
        data = b"".join(pieces)
    if message.tool_calls:
        data += b"".join(map(_encode_tool_call, message.tool_calls))
    return build_segment(message.role, data, media_tokens)


def build_output_segment(text: str, tool_calls: bytes = b"") -> bytes:
    """Return `Finished.output_segment` for the `text` and `tool_calls` of that report."""
    return build_message_segment(ChatMessage("assistant", text, decode_tool_calls(tool_calls)))


def _encode_tool_call(tool_call: ToolCall) -> bytes:
    function = tool_call.function
    return function.name.encode() + encode_canonical_arguments(function.arguments)


def encode_canonical_arguments(arguments: str) -> bytes:
    """Clients parse the arguments and serialize them again, so spacing and key order can change."""
    try:
        return _canonical_encoder.encode(msgspec.json.decode(arguments))
    except (msgspec.DecodeError, RecursionError):
        return arguments.encode()


def extend_content(
    content: str | list[dict[str, Any]] | None, text: str
) -> str | list[dict[str, Any]]:
    """Return the `content` of a message with `text` appended."""
    if not content or isinstance(content, str):
        return f"{content or ''}{text}"
    *earlier_parts, last_part = content
    if isinstance(last_part.get("text"), str):
        return [*earlier_parts, last_part | {"text": last_part["text"] + text}]
    return [*content, {"type": "text", "text": text}]
