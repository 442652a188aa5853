"""Runs: consecutive events of a stream that differ only in their text, token counts and time.

Nearly all events are in one. A run decodes one event in full, and compares the bytes of the next
ones with it, HTTP framing included. Any other byte sends the whole read to the general parser.
"""

import itertools
import re
from collections.abc import Callable
from functools import lru_cache

import msgspec
from stringzilla import count as count_occurrences

from plas.engine.adapter.chunks import (
    Choice,
    Chunk,
    Completion,
    Delta,
    FunctionDelta,
    ToolCallDelta,
)
from plas.protocol.engines import REASONING_CHANNEL, TEXT_CHANNEL, RoutedPreview, StreamRoute

MAX_EVENT_BYTES = 2048
_TEXT = rb'([^"\\]{1,128}+|(?:[^"\\]|\\.){1,128}+)"'
"""The first alternative is faster."""
_COUNT_NAMES = (b'"completion_tokens":', b'"completion_tokens": ')

_search_text = re.compile(rb'"(?:content|reasoning(?:_content)?|arguments)": ?"%b' % _TEXT).search
_match_last_count = re.compile(rb'.*("completion_tokens": ?)(\d+)', re.DOTALL).match
_search_time = re.compile(rb'"created": ?([1-9]\d*),').search
_search_counts = re.compile(rb'"(?:total|completion)_tokens": ?\d').search
_split_counts = re.compile(rb'(?<=_tokens":)\d+|(?<=_tokens": )\d+').split
_decode_chunk = msgspec.json.Decoder(Chunk).decode
_decode_text = msgspec.json.Decoder(str).decode


class TokenClock(msgspec.Struct, gc=False):
    progressed_at: float
    """The time of the call's latest token, or the start of its wait for the first one."""
    max_wait_s: float

    def record_token(self, now: float) -> None:
        if now - self.progressed_at > self.max_wait_s:
            self.max_wait_s = now - self.progressed_at
        self.progressed_at = now


class Run(msgspec.Struct, gc=False):
    """Counts tokens in `completion` at once. `flush` adds its text to `field` of `owner`."""

    prefix: bytes
    start: bytes
    middle: bytes
    """Each event has `prefix`, a creation time, `start`, a text, `middle`, and the counts."""
    find_texts: Callable[[bytes], list[bytes]]
    """Returns the text of each event, and then an empty one if any other bytes remain."""
    ending_format: bytes
    """Given its `completion_tokens`, the expected end of a chunk. It is empty without counts."""
    completion: Completion
    clock: TokenClock
    offset: int
    channel: int
    owner: object
    field: str
    routes: tuple[StreamRoute, ...] = ()
    """Those of the attempt, if all earlier text of the channel has been streamed."""
    attempt: int = 0
    escaped_text: bytearray = msgspec.field(default_factory=bytearray)
    """What `flush` has not added, as in a JSON string."""

    def add_events(self, data: bytes, previews: dict[int, list[RoutedPreview]]) -> int:
        """Return the new token count, or 0 and change nothing unless `data` is chunks of events."""
        texts = self.find_texts(data)
        event_count = len(texts)
        if (
            not texts[-1]
            or count_occurrences(data, self.start) != event_count
            or count_occurrences(data, self.middle) != event_count
            or (self.prefix and count_occurrences(data, self.prefix) != event_count)
        ):
            return 0
        escaped_text = b"".join(texts)
        try:
            text = _decode_text(b'"%b"' % escaped_text)
        except (msgspec.DecodeError, UnicodeError):
            return 0
        completion = self.completion
        token_count = completion.token_count + event_count
        if self.ending_format:
            if not data.endswith(self.ending_format % token_count):
                count = _match_last_count(data)
                if not count or (token_count := int(count[2])) <= completion.token_count:
                    return 0
            completion.final_token_count = token_count
        completion.token_count = token_count
        for connection_number, request_id in self.routes:
            preview = request_id, self.attempt, self.channel, self.offset, text
            previews[connection_number].append(preview)
        self.offset += len(text)
        self.escaped_text += escaped_text
        return token_count

    def flush(self) -> None:
        text = _decode_text(b'"%b"' % bytes(self.escaped_text))
        setattr(self.owner, self.field, getattr(self.owner, self.field) + text)
        self.escaped_text.clear()


def start_run(completion: Completion, clock: TokenClock, events: bytes) -> Run | None:
    """Return the run of the last of `events`, if that has only extended a text of `completion`."""
    event = events[events.rfind(b"\n\ndata:") + 2 :] if b"\n\ndata:" in events else events
    is_whole = event.startswith(b"data:") and event.endswith((b"\n\n", b"\r\n\r\n"))
    if not is_whole or len(event) > MAX_EVENT_BYTES or not (text := _search_text(event)):
        return None
    start, rest = event[: text.start(1)], event[text.end(1) :]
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
    find_texts = _compile_finder(len(prefix), len(start), len(middle), literals)
    ending = b""
    if count := _match_last_count(rest):
        ending = b"%b%%d%b\r\n" % (count[1], rest[count.end() :].replace(b"%", b"%%"))
    offset = len(getattr(*target[1:]))
    return Run(prefix, start, middle, find_texts, ending, completion, clock, offset, *target)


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
def _compile_finder(
    prefix_bytes: int, start_bytes: int, middle_bytes: int, literals: tuple[bytes, ...]
) -> Callable[[bytes], list[bytes]]:
    """`literals` surround the counts, and the first ends the middle.

    The pattern skips the start and the middle, which a comparison with SIMD checks much faster.
    """
    pattern = rb"(?:[0-9a-f]{1,5}+\r\n|(?<=\n\n))"  # A proxy can join events in one chunk.
    if prefix_bytes:
        pattern += rb".{%d}+[1-9][0-9]{0,18}+" % prefix_bytes
    pattern += rb".{%d}+%b.{%d}+" % (start_bytes, _TEXT, middle_bytes - len(b'"'))
    for name, literal in itertools.pairwise(literals):
        pattern += rb"[0-9]{1,7}+" if name.endswith(_COUNT_NAMES) else rb"[0-9]++"
        pattern += re.escape(literal)
    return re.compile(pattern + rb"(?:\r\n|(?=data:))|.+", re.DOTALL).findall
