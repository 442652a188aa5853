"""The output of an attempt, and the part of it that has been streamed."""

from collections.abc import Iterator

import msgspec
from xxhash import xxh3_64_hexdigest

from plas.engine.adapter.chunks import Chunk, Completion
from plas.engine.adapter.runs import Run, TokenClock, start_run
from plas.engine.adapter.token_collector import TokenCollector
from plas.protocol.chat import AnswerDetails, ToolCall, is_json
from plas.protocol.engines import TEXT_CHANNEL, Dispatch, OutputDelta
from plas.protocol.tool_call_ids import shorten_server_id


class Output:
    """A result is the whole response to one request, so no output is checkpointed.

    A retry repeats the client's request and streams from offset 0. The gateway skips what it has
    sent, and ends a stream that the retry contradicts.
    """

    def __init__(self, dispatch: Dispatch, clock: TokenClock) -> None:
        self.completion = Completion()
        """The output of the current request."""
        self.tokens = TokenCollector() if dispatch.sampling.returns_token_data else None
        self._dispatch = dispatch
        self._clock = clock
        self._streamed_lengths: dict[int, int] = {}
        self._run: Run | None = None

    def add_chunk(self, chunk: Chunk) -> None:
        self.close_run()
        self.completion.add_chunk(chunk)

    def open_run(self, events: bytes) -> Run | None:
        """Return the run that continues `events`. `completion` lacks its text for now."""
        self.close_run()
        if self.tokens is None:
            self._run = start_run(self.completion, self._clock, events)
            self._update_previews()
        return self._run

    def close_run(self) -> None:
        self._flush_run()
        self._run = None

    def discard_completion(self) -> None:
        self.close_run()
        self.completion = Completion()
        self.tokens = self.tokens and TokenCollector()
        self.rewind_deltas()

    def encode_tool_calls(self) -> bytes:
        return msgspec.json.encode(self._list_tool_calls()) if self.completion.tool_calls else b""

    def ends_with_whole_tool_call(self) -> bool:
        tool_calls = self.completion.tool_calls
        return bool(tool_calls) and is_json(tool_calls[-1].function.arguments)

    def encode_details(self, is_continuation: bool) -> bytes:
        """Return `Finished.details`."""
        usage, refusal = self.completion.usage, self.completion.refusal
        parts = self._list_reordered_parts()
        stop_reason = self.completion.stop_reason
        if usage is None and stop_reason is None and not (refusal or is_continuation or parts):
            return b""
        details = AnswerDetails(
            usage.prompt_tokens_details if usage else None,
            usage.completion_tokens_details if usage else None,
            self.completion.has_null_content,
            len(refusal),
            is_continuation,
            parts,
            stop_reason,
        )
        return msgspec.json.encode(details)

    def encode_token_data(self) -> bytes:
        return self.tokens.encode_result() if self.tokens else b""

    def rewind_deltas(self) -> None:
        self._flush_run()
        self._streamed_lengths.clear()
        self._update_previews()

    def has_streamed_output(self) -> bool:
        """Return whether the next deltas continue those that were taken since the last rewind."""
        return any(self._streamed_lengths.values())

    def take_deltas(self) -> list[OutputDelta]:
        """Return the output that has not been streamed."""
        self._flush_run()
        deltas = [*self._take_token_deltas(), *self._take_part_deltas()]
        self._update_previews()
        return deltas

    def _flush_run(self) -> None:
        if (run := self._run) is not None:
            run.flush()
            if run.routes:
                self._streamed_lengths[run.channel] = run.offset

    def _update_previews(self) -> None:
        if (run := self._run) is not None:
            is_streamed = self._streamed_lengths.get(run.channel) == run.offset
            run.routes = self._dispatch.stream_routes if is_streamed else ()
            run.attempt = self._dispatch.attempt

    def _take_token_deltas(self) -> Iterator[OutputDelta]:
        """These precede their text, so that the gateway can send both in one event."""
        if (tokens := self.tokens) is None:
            return
        for channel, value_count in tokens.count_values().items():
            if (offset := self._streamed_lengths.get(channel, 0)) < value_count:
                self._streamed_lengths[channel] = value_count
                yield OutputDelta(channel, offset, tokens.encode_values(channel, offset).decode())

    def _take_part_deltas(self) -> Iterator[OutputDelta]:
        """These have the order of the result's parts, so that a stream equals its replay.

        Clients take the next part for the end of a tool call, so it waits for whole arguments.
        """
        texts, tool_calls = self.completion.get_texts(), self.completion.tool_calls
        if tool_calls:
            tool_calls = self._list_tool_calls()[: self.completion.count_started_tool_calls()]
            for index, tool_call in enumerate(tool_calls):
                texts[index] = tool_call.function.arguments
        previous_channel, is_open = TEXT_CHANNEL, not self.completion.finish_reason
        for channel, end in self.completion.list_parts():
            if channel not in texts:
                return
            offset, end = self._streamed_lengths.get(channel, 0), end or len(texts[channel])
            if offset < end:
                if is_open and previous_channel >= 0 and not is_json(texts[previous_channel]):
                    return
                self._streamed_lengths[channel] = end
                delta = OutputDelta(channel, offset, texts[channel][offset:end])
                if channel >= 0 and not offset:
                    tool_call = tool_calls[channel]
                    delta.tool_call_id, delta.tool_name = tool_call.id, tool_call.function.name
                yield delta
            previous_channel = channel

    def _list_reordered_parts(self) -> tuple[tuple[int, int], ...]:
        """Return `AnswerDetails.parts`."""
        parts, texts = self.completion.list_parts(), self.completion.get_texts()
        default_parts = [(channel, len(text)) for channel, text in texts.items() if text]
        default_parts += ((index, 0) for index in range(len(self.completion.tool_calls)))
        return () if parts == default_parts else tuple(parts)

    def _list_tool_calls(self) -> list[ToolCall]:
        """Return the tool calls, with an ID in place of any that is missing or too long.

        A tool call that an earlier attempt has streamed keeps that ID.
        """
        dispatch, tool_calls = self._dispatch, []
        for index, tool_call in enumerate(self.completion.tool_calls):
            streamed_id, name = (dispatch.streamed_tool_calls or {}).get(index, ("", None))
            if name == tool_call.function.name:
                tool_call = ToolCall(streamed_id, tool_call.function)
            elif not tool_call.id:
                digest = xxh3_64_hexdigest(dispatch.prompt + dispatch.call_id.encode())
                tool_call.id = f"call_{digest}{index}"
            if dispatch.sampling.shortens_tool_call_ids:
                short_id = shorten_server_id(tool_call.id, tool_call.function.name)
                tool_call = ToolCall(short_id, tool_call.function)
            tool_calls.append(tool_call)
        return tool_calls
