"""Runs: consecutive events of a stream that differ only in their text, token counts and time.

Nearly all events are in one. A run decodes one event in full, and compares the bytes of the next
ones with it, HTTP framing included. Any other byte sends the whole read to the general parser.
"""

import itertools
import re
from collections.abc import Callable
from functools import lru_cache

import msgspec

from plas.engine.adapter.chunks import (
    Choice,
    Chunk,
    Completion,
    Delta,
    FunctionDelta,
    ToolCallDelta,
)
from plas.protocol.engines import REASONING_CHANNEL, TEXT_CHANNEL

MAX_TEMPLATE_BYTES = 768
EVENTS_PER_MATCH = 6
_TEXT = rb'([^"\\]{1,128}+|(?:[^"\\]|\\.){1,128}+)"'
"""The first alternative is faster."""
_COUNT_NAMES = (b'"completion_tokens":', b'"completion_tokens": ')

_search_text = re.compile(rb'"(?:content|reasoning(?:_content)?|arguments)": ?"%b' % _TEXT).search
_search_time = re.compile(rb'"created": ?([1-9]\d*),').search
_search_counts = re.compile(rb'"(?:total|completion)_tokens": ?\d').search
_split_counts = re.compile(rb'(?<=_tokens":)\d+|(?<=_tokens": )\d+').split
_decode_chunk = msgspec.json.Decoder(Chunk).decode
decode_text = msgspec.json.Decoder(str).decode


EventMatcher = Callable[[bytes, int], re.Match[bytes] | None]
"""Matches events from an index on. Each has two groups: its text, and its count or nothing."""


class RunTemplate(msgspec.Struct, gc=False):
    """The events extend `field` of `owner`."""

    prefix: bytes
    start: bytes
    middle: bytes
    """Each event has `prefix`, a creation time, `start`, a text, `middle`, and the counts."""
    match_events: EventMatcher
    """It skips those three parts, whose occurrences the caller must count."""
    has_counts: bool
    channel: int
    owner: object
    field: str


def find_template(completion: Completion, events: bytes) -> RunTemplate | None:
    """Return the template of the last of `events`, if that has only extended a text."""
    event = events[events.rfind(b"\n\ndata:") + 2 :] if b"\n\ndata:" in events else events
    is_whole = event.startswith(b"data:") and event.endswith((b"\n\n", b"\r\n\r\n"))
    if not (is_whole and (text := _search_text(event))):
        return None
    start, rest = event[: text.start(1)], event[text.end(1) :]
    if len(start) + len(rest) > MAX_TEMPLATE_BYTES:
        return None
    try:  # The NUL shows which field the search has found.
        chunk = _decode_chunk(b"%b\\u0000%b" % (start[5:], rest))
    except (msgspec.DecodeError, UnicodeError, RecursionError):
        return None
    match chunk:
        case Chunk([Choice(Delta() as delta, None, message=None)], timings=None, error=None):
            target = None if completion.finish_reason else _find_target(completion, delta)
        case _:
            return None
    counts = _search_counts(rest)
    middle = rest[: counts.end() - 1] if counts else rest
    literals = tuple(_split_counts(rest[counts.start() :])) if counts else ()
    count_names = sum(literal.endswith(_COUNT_NAMES) for literal in literals)
    if target is None or bool(counts) != count_names or count_names != (chunk.usage is not None):
        return None
    prefix = b""
    if completion.has_time_per_chunk and (time := _search_time(start)):
        prefix, start = start[: time.start(1)], start[time.end(1) :]
    match_events = _compile_matcher(len(prefix), len(start), len(middle), literals)
    return RunTemplate(prefix, start, middle, match_events, bool(counts), *target)


def _find_target(completion: Completion, delta: Delta) -> tuple[int, object, str] | None:
    """Return the channel, object and field that get the NUL, if `delta` has nothing else."""
    texts = (delta.content, delta.reasoning, delta.reasoning_content, delta.refusal)
    match list(filter(None, texts)), delta.tool_calls or []:
        case ["\0"], [] if delta.content:
            return TEXT_CHANNEL, completion, "text"
        case ["\0"], []:
            return REASONING_CHANNEL, completion, "reasoning"
        case [], [ToolCallDelta(index, None | "", FunctionDelta(None | "", "\0"))]:
            # After one fragment without an ID, further ones change nothing but the arguments.
            if (channel := completion.find_tool_call(index)) is not None:
                return channel, completion.tool_calls[channel].function, "arguments"
    return None


@lru_cache(maxsize=1024)
def _compile_matcher(
    prefix_bytes: int, start_bytes: int, middle_bytes: int, literals: tuple[bytes, ...]
) -> EventMatcher:
    """`literals` surround the counts, and the first ends the middle.

    The pattern skips the start and the middle, which a comparison with SIMD checks much faster.
    """
    event = rb"(?:[0-9a-f]{1,5}+\r\n|(?<=\n\n))"  # A proxy can join events in one chunk.
    if prefix_bytes:
        event += rb".{%d}+[1-9][0-9]{0,18}+" % prefix_bytes
    event += rb".{%d}+%b.{%d}+" % (start_bytes, _TEXT, middle_bytes - len(b'"'))
    for name, literal in itertools.pairwise(literals):
        event += rb"([0-9]{1,7}+)" if name.endswith(_COUNT_NAMES) else rb"[0-9]++"
        event += re.escape(literal)
    event += rb"(?:\r\n|(?=data:))" if literals else rb"()(?:\r\n|(?=data:))"
    further_count = EVENTS_PER_MATCH - 1
    pattern = event + (b"(?:" + event) * further_count + b"|)" * further_count
    return re.compile(pattern, re.DOTALL).match
