"""The output of an attempt across its requests, and the part of it that has been reported."""

import msgspec
from xxhash import xxh3_64_hexdigest

from plas.engine.adapter.chunks import Completion
from plas.protocol.chat import ToolCall
from plas.protocol.engines import REASONING_CHANNEL, TEXT_CHANNEL, Dispatch, OutputDelta


class Output:
    """Text that a retry can continue is the checkpoint. All other output is only streamed."""

    def __init__(self, dispatch: Dispatch) -> None:
        self.completion = Completion()
        """The output of the current request."""
        self.earlier_text = dispatch.resumed_text
        self.earlier_tokens = dispatch.resumed_tokens
        """The checkpoint that the current request continues."""
        self._dispatch = dispatch
        self._can_continue = True
        self._reported_length = len(self.earlier_text)
        self._streamed_lengths: dict[int, int] = {}

    def disable_continuation(self) -> None:
        """Generate the output from its start, and checkpoint none of it."""
        self._can_continue = self.completion.is_continuable = False
        self.earlier_text, self.earlier_tokens, self._reported_length = "", 0, 0

    def truncate_to_checkpoint(self) -> None:
        """Prepare for another request."""
        self.earlier_text = self._get_checkpoint()
        self.earlier_tokens += self.completion.checkpoint_tokens
        self.completion = Completion(is_continuable=self._can_continue)

    def get_text(self) -> str:
        return self.earlier_text + self.completion.text

    def encode_tool_calls(self) -> bytes:
        return msgspec.json.encode(self._list_tool_calls()) if self.completion.tool_calls else b""

    def has_unreported_checkpoint(self) -> bool:
        return len(self.earlier_text) + self.completion.checkpoint_length > self._reported_length

    def take_checkpoint(self, from_start: bool) -> tuple[int, str]:
        """Return the offset and the text of the checkpoint's unreported part, or of all of it."""
        checkpoint = self._get_checkpoint()
        offset = 0 if from_start else self._reported_length
        self._reported_length = len(checkpoint)
        return offset, checkpoint[offset:]

    def rewind_deltas(self) -> None:
        self._streamed_lengths.clear()

    def take_deltas(self) -> list[OutputDelta]:
        """Return the output beyond the checkpoint that has not been streamed."""
        completion = self.completion
        if completion.is_continuable:
            return []  # Only trailing whitespace is left, which a continuation could contradict.
        checkpoint_length = len(self.earlier_text) + completion.checkpoint_length
        deltas = [
            self._take_delta(REASONING_CHANNEL, completion.reasoning),
            self._take_delta(TEXT_CHANNEL, self.get_text(), checkpoint_length),
        ]
        deltas = [delta for delta in deltas if delta.text]
        for index, tool_call in enumerate(self._list_tool_calls()):
            if not tool_call.function.name:
                break
            is_new = index not in self._streamed_lengths
            delta = self._take_delta(index, tool_call.function.arguments)
            if not delta.offset:
                delta.tool_call_id, delta.tool_name = tool_call.id, tool_call.function.name
            if delta.text or is_new:
                deltas.append(delta)
        return deltas

    def _take_delta(self, channel: int, text: str, min_offset: int = 0) -> OutputDelta:
        offset = self._streamed_lengths.get(channel, min_offset)
        self._streamed_lengths[channel] = len(text)
        return OutputDelta(channel, offset, text[offset:])

    def _get_checkpoint(self) -> str:
        return self.earlier_text + self.completion.text[: self.completion.checkpoint_length]

    def _list_tool_calls(self) -> list[ToolCall]:
        """Return the tool calls, with an ID in place of any that the server has left out."""
        dispatch = self._dispatch
        for index, tool_call in enumerate(self.completion.tool_calls):
            if not tool_call.id:
                digest = xxh3_64_hexdigest(dispatch.prompt + dispatch.call_id.encode())
                tool_call.id = f"call_{digest}{index}"
        return self.completion.tool_calls
