"""Decodes a run with one library call: consecutive events that only extend one channel's text.

Nearly all events of a stream are in runs. The types below admit only events for which
`Completion.add_chunk` would do nothing else, and any other event makes the decoder fail.
"""

from collections.abc import Callable
from functools import cache
from typing import Annotated, Any, Generic, TypeVar

import msgspec

from plas.engine.adapter.chunks import Completion, Usage
from plas.protocol.engines import REASONING_CHANNEL, TEXT_CHANNEL, Preview

_Text = Annotated[str, msgspec.Meta(min_length=1)]
_DeltaT = TypeVar("_DeltaT")


class _Delta(msgspec.Struct, gc=False, kw_only=True):
    refusal: None = None


class _ContentDelta(_Delta):
    text: _Text = msgspec.field(name="content")
    tool_calls: tuple[()] | None = None
    reasoning: None = None
    reasoning_content: None = None


class _ReasoningDelta(_Delta):
    text: _Text = msgspec.field(name="reasoning")
    tool_calls: tuple[()] | None = None
    content: None = None
    reasoning_content: str | None = None


class _ReasoningContentDelta(_Delta):
    text: _Text = msgspec.field(name="reasoning_content")
    tool_calls: tuple[()] | None = None
    content: None = None
    reasoning: None = None


class _Function(msgspec.Struct, gc=False):
    arguments: _Text
    name: None = None


class _ToolCall(msgspec.Struct, gc=False):
    function: _Function
    index: int | None = None
    id: None = None


class _ArgumentsDelta(_Delta):
    tool_calls: tuple[_ToolCall]
    content: None = None
    reasoning: None = None
    reasoning_content: None = None


class _Choice(msgspec.Struct, Generic[_DeltaT], gc=False):
    delta: _DeltaT
    finish_reason: None = None
    message: None = None


class _Chunk(msgspec.Struct, Generic[_DeltaT], gc=False, kw_only=True):
    choices: tuple[_Choice[_DeltaT]]
    timings: None = None
    error: None = None


class _CountedChunk(_Chunk[_DeltaT], Generic[_DeltaT]):
    usage: Usage


class _UncountedChunk(_Chunk[_DeltaT], Generic[_DeltaT]):
    usage: None = None


@cache
def _build_decoder(delta_type: type, has_usage: bool) -> Callable[[bytes], list[Any]]:
    chunk_type: Any = _CountedChunk if has_usage else _UncountedChunk
    return msgspec.json.Decoder(chunk_type[delta_type]).decode_lines


class Run(msgspec.Struct, gc=False):
    """Counts tokens in `completion` at once. `close` adds its text to `field` of `owner`."""

    completion: Completion
    channel: int
    owner: object
    field: str
    decode: Callable[[bytes], list[Any]]
    tool_index: int | None = None
    """The server's index of the tool call."""
    previewed_id: int | None = None
    """The attempt's ID, if all earlier text of the channel has been streamed."""
    offset: int = 0
    texts: list[str] = []
    is_open: bool = True

    def add_events(self, events: list[bytes], previews: list[Preview]) -> bool:
        """Return false, and change nothing, unless each of `events` is one event of the run."""
        lines = b""
        for event in events:
            if not event.startswith(b"data:") or event[-1] != 10:
                return False
            lines += event[5:]
        try:
            chunks = self.decode(lines)
        except (msgspec.DecodeError, UnicodeError, RecursionError):
            return False
        if len(chunks) != len(events):
            return False
        text = ""
        if self.channel < 0:
            for chunk in chunks:
                text += chunk.choices[0].delta.text
        else:
            for chunk in chunks:
                if (tool_call := chunk.choices[0].delta.tool_calls[0]).index != self.tool_index:
                    return False
                text += tool_call.function.arguments
        completion = self.completion
        if (usage := chunks[-1].usage) is None:
            completion.token_count += len(chunks)
        elif usage.completion_tokens > completion.token_count:
            completion.usage = usage
            completion.token_count = completion.final_token_count = usage.completion_tokens
        else:
            return False
        if self.previewed_id is not None:
            previews.append(
                (self.previewed_id, self.channel, self.offset, text, completion.token_count)
            )
        self.offset += len(text)
        self.texts.append(text)
        return True

    def close(self) -> None:
        self.is_open = False
        setattr(self.owner, self.field, getattr(self.owner, self.field) + "".join(self.texts))


def find_run(completion: Completion) -> Run | None:
    """Return the run that would continue the latest delta of `completion`."""
    delta, has_usage = completion.last_delta, completion.final_token_count is not None
    if completion.finish_reason or completion.timings:
        return None
    if delta.tool_calls:
        # After a fragment without an ID, further ones change nothing but the arguments.
        if (fragment := delta.tool_calls[-1]).id:
            return None
        channel, tool_call = completion.find_tool_call(fragment.index)
        decode = _build_decoder(_ArgumentsDelta, has_usage)
        return Run(completion, channel, tool_call.function, "arguments", decode, fragment.index)
    if delta.content:
        decode = _build_decoder(_ContentDelta, has_usage)
        return Run(completion, TEXT_CHANNEL, completion, "text", decode)
    if delta.reasoning or delta.reasoning_content:
        delta_type = _ReasoningDelta if delta.reasoning else _ReasoningContentDelta
        decode = _build_decoder(delta_type, has_usage)
        return Run(completion, REASONING_CHANNEL, completion, "reasoning", decode)
    return None
