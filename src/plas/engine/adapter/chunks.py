"""The chunks of a chat completion, and their sum. An unstreamed response is one chunk."""

from typing import Annotated, Any

import msgspec

from plas.protocol.chat import FunctionCall, ToolCall, get_token_count, is_json
from plas.protocol.engines import REASONING_CHANNEL, REFUSAL_CHANNEL, TEXT_CHANNEL

TokenCount = Annotated[int, msgspec.Meta(ge=0, le=1 << 26)]

_NULL = msgspec.Raw(b"null")


class FunctionDelta(msgspec.Struct, gc=False):
    name: str | None = None
    arguments: str | None = None


class ToolCallDelta(msgspec.Struct, gc=False):
    index: int | None = None
    id: str | None = None
    function: FunctionDelta | None = None


class Delta(msgspec.Struct, gc=False, frozen=True):
    content: str | None = None
    tool_calls: list[ToolCallDelta] | None = None
    # The reasoning, as SGLang and llama.cpp and as vLLM name it.
    reasoning_content: str | None = None
    reasoning: str | None = None
    refusal: object = None


_EMPTY_DELTA = Delta()


class Choice(msgspec.Struct, gc=False):
    delta: Delta | None = None
    finish_reason: str | None = None
    # The stop string or the stop token's ID, as vLLM and as SGLang name it.
    stop_reason: Any = None
    matched_stop: Any = None
    message: Delta | None = None
    """An unstreamed response has this instead of `delta`."""
    text: Any = None
    """A text completion has this instead."""
    # Only `TokenCollector` decodes these. The last two are those of SGLang.
    logprobs: msgspec.Raw = _NULL
    token_ids: msgspec.Raw = _NULL
    response_token_ids: msgspec.Raw = _NULL
    prompt_token_ids: msgspec.Raw = _NULL


class Usage(msgspec.Struct, gc=False):
    prompt_tokens: TokenCount
    completion_tokens: TokenCount
    prompt_tokens_details: dict[str, Any] | None = None
    completion_tokens_details: dict[str, Any] | None = None

    def get_cached_tokens(self) -> int | None:
        """Return the cached part of the prompt, or None if the server does not report it."""
        cached_tokens = get_token_count(self.prompt_tokens_details, "cached_tokens")
        return None if cached_tokens is None else min(self.prompt_tokens, cached_tokens)


class Timings(msgspec.Struct, gc=False):
    """The running totals of llama.cpp."""

    cache_n: TokenCount = 0
    prompt_n: TokenCount = 0
    """The cached and the other tokens of the prompt."""
    predicted_n: TokenCount = 0
    prompt_per_token_ms: float | None = None
    predicted_per_token_ms: float | None = None


class Chunk(msgspec.Struct, gc=False):
    choices: list[Choice] | None = None
    usage: Usage | None = None
    timings: Timings | None = None
    error: Any = None
    model: Any = None
    created: Any = None
    prompt_token_ids: msgspec.Raw = _NULL
    sglext: msgspec.Raw = _NULL

    def convert_text_to_deltas(self) -> None:
        for choice in self.choices or ():
            choice.delta = Delta(choice.text if isinstance(choice.text, str) else None)

    def remove_message_prefix(self, prefix: Delta) -> None:
        """Remove the `content` and `reasoning_content` of `prefix` from those of each message."""
        for choice in self.choices or ():
            if (message := choice.message) is None:
                continue
            content, reasoning = message.content, message.reasoning_content
            content = content and content.removeprefix(prefix.content or "")
            if reasoning and prefix.reasoning_content:  # The parser can trim its whitespace.
                reasoning = reasoning.strip().removeprefix(prefix.reasoning_content.strip())
            choice.message = msgspec.structs.replace(
                message, content=content, reasoning_content=reasoning
            )


class Completion(msgspec.Struct, gc=False):
    """What one request has returned so far."""

    model: str = ""
    """The name in the response, if it has one."""
    text: str = ""
    reasoning: str = ""
    refusal: str = ""
    tool_calls: list[ToolCall] = []
    has_output: bool = False
    has_null_content: bool = False
    token_count: int = 0
    """The server's count. Without one it is the number of deltas, which is a lower bound."""
    final_token_count: int | None = None
    """The count of a usage that no output has followed. It can be below an earlier count."""
    usage: Usage | None = None
    timings: Timings | None = None
    created: Any = None
    has_time_per_chunk: bool = False
    """`created` has changed, as it does every second on SGLang."""
    finish_reason: str | None = None
    stop_sequence: str | None = None
    stop_reason: str | int | None = None
    _tool_calls_by_key: dict[tuple[int | None, str], ToolCall] = {}
    _latest_ids: dict[int | None, str] = {}
    """A key is an index and the server's ID. A delta without an ID has the latest of its index."""
    _ambiguous_keys: list[tuple[int | None, str]] = []
    """Each has repeated the name of its call, as another call or as a further fragment."""
    _has_id_per_call: bool = False
    """A fragment has come without a new ID."""
    _text_parts: list[tuple[int, int, int]] = []
    """For each part that is no tool call: its channel, its start, and the tool calls before it."""

    def add_chunk(self, chunk: Chunk) -> None:
        if isinstance(chunk.model, str) and chunk.model:
            self.model = chunk.model
        if chunk.created != self.created:
            self.has_time_per_chunk |= self.created is not None
            self.created = chunk.created
        reported_tokens = 0
        if chunk.usage is not None:
            self.usage, reported_tokens = chunk.usage, chunk.usage.completion_tokens
        if chunk.timings is not None:
            self.timings, reported_tokens = chunk.timings, chunk.timings.predicted_n
        if reported_tokens > self.token_count:
            self.token_count = reported_tokens
        for choice in chunk.choices or ():
            delta = choice.delta or _EMPTY_DELTA
            if choice.message is not None:
                delta, self.has_null_content = choice.message, choice.message.content is None
                for index, tool_call_delta in enumerate(delta.tool_calls or ()):
                    tool_call_delta.index = index
            reasoning = delta.reasoning or delta.reasoning_content
            text = delta.content
            refusal = delta.refusal if isinstance(delta.refusal, str) else ""
            if text or reasoning or refusal or delta.tool_calls:
                self.has_output, self.final_token_count = True, None
                if not reported_tokens:
                    self.token_count += 1
            if reasoning:
                self._select_part(REASONING_CHANNEL, len(self.reasoning))
                self.reasoning += reasoning
            if text:
                self._select_part(TEXT_CHANNEL, len(self.text))
                self.text += text
            if refusal:
                self._select_part(REFUSAL_CHANNEL, len(self.refusal))
                self.refusal += refusal
            for tool_call_delta in delta.tool_calls or ():
                self._add_tool_call_delta(tool_call_delta)
            if choice.finish_reason:
                self.finish_reason = choice.finish_reason
                if isinstance(stop := choice.stop_reason or choice.matched_stop, str):
                    self.stop_sequence = stop
                if type(choice.stop_reason) in (str, int):
                    self.stop_reason = choice.stop_reason
        if chunk.usage is not None:
            self.final_token_count = chunk.usage.completion_tokens

    def get_texts(self) -> dict[int, str]:
        """Return the output of each channel that is no tool call, in the default order."""
        return {
            REASONING_CHANNEL: self.reasoning,
            TEXT_CHANNEL: self.text,
            REFUSAL_CHANNEL: self.refusal,
        }

    def list_parts(self) -> list[tuple[int, int]]:
        """Return the `AnswerDetails.parts`, also if they are in the default order."""
        texts, tool_end = self.get_texts(), len(self.tool_calls)
        ends: dict[int, int] = {}
        parts: list[tuple[int, int]] = []
        for channel, start, tool_count in reversed(self._text_parts):
            while tool_end > tool_count:
                parts.append((tool_end := tool_end - 1, 0))
            parts.append((channel, ends.get(channel, len(texts[channel]))))
            ends[channel], tool_end = start, tool_count
        while tool_end:
            parts.append((tool_end := tool_end - 1, 0))
        parts.reverse()
        return parts

    def count_started_tool_calls(self) -> int:
        """A name can be incomplete until the arguments start."""
        for index, tool_call in enumerate(self.tool_calls):
            if not (tool_call.function.name and tool_call.function.arguments):
                return index
        return len(self.tool_calls)

    def find_tool_call(self, server_index: int | None) -> int | None:
        """Return the index of the tool call that a delta without an ID extends, if any."""
        key = (server_index, self._latest_ids.get(server_index, ""))
        tool_call = self._tool_calls_by_key.get(key)
        return next((i for i, item in enumerate(self.tool_calls) if item is tool_call), None)

    def count_reasoning_tokens(self) -> int:
        """Return the server's count, or else the reasoning's share of `token_count`."""
        details = self.usage.completion_tokens_details if self.usage else None
        if reported_tokens := get_token_count(details, "reasoning_tokens"):
            return reported_tokens
        length = len(self.reasoning) + len(self.text)
        length += sum(len(tool_call.function.arguments) for tool_call in self.tool_calls)
        return self.token_count * len(self.reasoning) // (length or 1)

    def _select_part(self, channel: int, offset: int) -> None:
        """Start a part at `offset`, unless the last one is of `channel`."""
        parts, tool_count = self._text_parts, self.count_started_tool_calls()
        if not parts or parts[-1][0] != channel or parts[-1][2] != tool_count:
            parts.append((channel, offset, tool_count))

    def _add_tool_call_delta(self, delta: ToolCallDelta) -> None:
        index, latest_id = delta.index, self._latest_ids.get(delta.index, "")
        key = (index, delta.id or latest_id)
        if key not in self._tool_calls_by_key:
            tool_call = self._tool_calls_by_key.get((index, latest_id))
            if tool_call is None or _starts_next_call(delta, tool_call, latest_id):
                tool_call = ToolCall("", FunctionCall("", ""))
                self.tool_calls.append(tool_call)
            elif latest_id and delta.function and delta.function.name == tool_call.function.name:
                self._ambiguous_keys.append(key)
            self._tool_calls_by_key[key] = tool_call
        elif key[1]:
            self._has_id_per_call = True
        if self._has_id_per_call:
            self._separate_ambiguous_calls()
        tool_call = self._tool_calls_by_key[key]
        self._latest_ids[index] = key[1]
        tool_call.id = tool_call.id or delta.id or ""
        if delta.function is not None:
            # A name arrives in fragments, or whole in one or in every delta.
            if delta.function.name and delta.function.name != tool_call.function.name:
                tool_call.function.name += delta.function.name
            tool_call.function.arguments += delta.function.arguments or ""

    def _separate_ambiguous_calls(self) -> None:
        """A call that has arguments stays whole, because they can have been streamed."""
        while self._ambiguous_keys:
            previous = self._tool_calls_by_key[key := self._ambiguous_keys.pop()]
            if previous.function.name and not previous.function.arguments:
                tool_call = ToolCall(key[1], FunctionCall(previous.function.name, ""))
                self.tool_calls.insert(self.tool_calls.index(previous) + 1, tool_call)
                self._tool_calls_by_key[key] = tool_call


def _starts_next_call(delta: ToolCallDelta, previous: ToolCall, previous_id: str) -> bool:
    """Return whether `delta`, which has a new ID and the index of `previous`, is another call.

    Some servers give all calls one index, or none. Others give each fragment its own ID.
    """
    if delta.index is None:
        return True
    function, arguments = delta.function, previous.function.arguments
    if not (previous_id and function and function.name):
        return False
    if function.name != previous.function.name:
        return not arguments or is_json(arguments)
    has_id_per_fragment = previous_id != previous.id
    if has_id_per_fragment and not (function.arguments or "").strip():
        return False
    return is_json(arguments)
