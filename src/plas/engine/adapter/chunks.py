"""The chunks of a chat completion, and their sum. An unstreamed response is one chunk."""

from typing import Annotated, Any

import msgspec

from plas.protocol.chat import FunctionCall, ToolCall, get_token_count

TokenCount = Annotated[int, msgspec.Meta(ge=0, le=1 << 26)]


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


class Choice(msgspec.Struct, gc=False):
    delta: Delta = Delta()
    finish_reason: str | None = None
    # The stop string or the stop token's ID, as vLLM and as SGLang name it.
    stop_reason: Any = None
    matched_stop: Any = None
    message: Delta | None = None
    """An unstreamed response has this instead of `delta`."""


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

    predicted_n: TokenCount = 0
    prompt_per_token_ms: float | None = None
    predicted_per_token_ms: float | None = None


class Chunk(msgspec.Struct, gc=False):
    choices: list[Choice] = []
    usage: Usage | None = None
    timings: Timings | None = None
    error: Any = None


class Completion(msgspec.Struct):
    """What one request has returned so far."""

    text: str = ""
    reasoning: str = ""
    tool_calls: list[ToolCall] = []
    has_output: bool = False
    has_null_content: bool = False
    token_count: int = 0
    """The server's count. Without one it is the number of deltas, which is a lower bound."""
    usage: Usage | None = None
    timings: Timings | None = None
    finish_reason: str | None = None
    stop_sequence: str | None = None
    _tool_calls_by_index: dict[int | None, ToolCall] = {}

    def add_chunk(self, chunk: Chunk) -> None:
        reported_tokens = 0
        if chunk.usage is not None:
            self.usage, reported_tokens = chunk.usage, chunk.usage.completion_tokens
        if chunk.timings is not None:
            self.timings, reported_tokens = chunk.timings, chunk.timings.predicted_n
        if reported_tokens > self.token_count:
            self.token_count = reported_tokens
        for choice in chunk.choices:
            delta = choice.delta
            if choice.message is not None:
                delta, self.has_null_content = choice.message, choice.message.content is None
                for index, tool_call_delta in enumerate(delta.tool_calls or ()):
                    tool_call_delta.index = index
            reasoning = delta.reasoning or delta.reasoning_content
            if delta.content or reasoning or delta.tool_calls:
                self.has_output = True
                if not reported_tokens:
                    self.token_count += 1
            if reasoning:
                self.reasoning += reasoning
            for tool_call_delta in delta.tool_calls or ():
                self._add_tool_call_delta(tool_call_delta)
            if delta.content:
                self.text += delta.content
            if choice.finish_reason:
                self.finish_reason = choice.finish_reason
                if isinstance(stop := choice.stop_reason or choice.matched_stop, str):
                    self.stop_sequence = stop

    def _add_tool_call_delta(self, delta: ToolCallDelta) -> None:
        tool_call = self._tool_calls_by_index.get(delta.index)
        # Some servers send no index, so that only a new ID starts the next call.
        if tool_call is None or (delta.index is None and delta.id and delta.id != tool_call.id):
            tool_call = self._tool_calls_by_index[delta.index] = ToolCall("", FunctionCall("", ""))
            self.tool_calls.append(tool_call)
        tool_call.id = tool_call.id or delta.id or ""
        if delta.function is not None:
            # A name arrives in fragments, or whole in one or in every delta.
            if delta.function.name and delta.function.name != tool_call.function.name:
                tool_call.function.name += delta.function.name
            tool_call.function.arguments += delta.function.arguments or ""
