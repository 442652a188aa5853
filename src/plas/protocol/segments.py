"""Prompts as schedulers and simulated engines see them: a hash and a length per message.

A prompt is the concatenation of its messages' 12-byte segments, so extending a prompt is `+` and
a prefix test is `bytes.startswith`.
"""

import struct
from collections.abc import Callable, Iterable

from xxhash import xxh3_64_intdigest

BYTES_PER_TOKEN = 4
MAX_BYTES_PER_TOKEN = 16
"""A long text is taken to have no more than this on average, whatever the tokenizer."""
SEGMENT_BYTES = 12
_SEGMENT = struct.Struct("<QI")
_SHORT_PROMPT_READERS: dict[int, Callable[[bytes], Iterable[int]]] = {
    count * SEGMENT_BYTES: struct.Struct("<" + "8xI" * count).unpack for count in range(8)
}
"""Readers of token counts by prompt length in bytes. They are three times as fast as a view."""


def pack_segment(content_hash: int, token_count: int) -> bytes:
    return _SEGMENT.pack(content_hash, token_count)


def build_segment(role: str, content: bytes, extra_tokens: int = 0) -> bytes:
    """Return the segment of one message. A token is four bytes of `content`, rounded up."""
    content_hash = xxh3_64_intdigest(content, xxh3_64_intdigest(role.encode()))
    return _SEGMENT.pack(content_hash, extra_tokens - (-len(content) // BYTES_PER_TOKEN))


def build_namespace_segment(tenant: str) -> bytes:
    """Return a zero-token first segment, which keeps `tenant`'s cached prefixes private."""
    return build_segment(f"namespace:{tenant}", b"")


def list_token_counts(segments: bytes) -> memoryview:
    return memoryview(segments).cast("I")[2::3]


def count_tokens(segments: bytes) -> int:
    return sum(_SHORT_PROMPT_READERS.get(len(segments), list_token_counts)(segments))


def clip_segments(segments: bytes, max_tokens: int) -> bytes:
    """Lower the token counts of the last segments, so that their sum is at most `max_tokens`."""
    clipped = []
    for content_hash, token_count in _SEGMENT.iter_unpack(segments):
        clipped.append(_SEGMENT.pack(content_hash, min(token_count, max_tokens)))
        max_tokens -= min(token_count, max_tokens)
    return b"".join(clipped)


def find_context_overflow(prompt_tokens: int, context_tokens: int) -> str | None:
    """Return an error message if the prompt leaves no room for output."""
    if prompt_tokens < context_tokens:
        return None
    # Claude Code sizes its compaction by the leading `N tokens > M`.
    return (
        f"{prompt_tokens} tokens > {context_tokens - 1} maximum; the prompt must leave room for "
        f"output in the context length of {context_tokens} tokens"
    )
