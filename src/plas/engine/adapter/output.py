"""The output of an attempt across its requests, and the part of it that has been reported."""

import msgspec
from xxhash import xxh3_64_hexdigest

from plas.engine.adapter.chunks import Completion
from plas.protocol.chat import AnswerDetails, ToolCall, is_json
from plas.protocol.engines import REASONING_CHANNEL, TEXT_CHANNEL, Dispatch, OutputDelta


class Output:
    """Streamed text that a retry can continue is the checkpoint. Other output is only streamed.

    A retry repeats the client's request, because a continuation is tokenized differently and can
    change the answer. Only a server that contradicts the checkpoint, and so has no single answer,
    is asked to continue it.
    """

    def __init__(self, dispatch: Dispatch) -> None:
        self.completion = Completion()
        """The output of the current request."""
        self.earlier_text, self.earlier_tokens = "", 0
        """The checkpoint that the current request continues."""
        self._expected_text, self._expected_tokens = dispatch.resumed_text, dispatch.resumed_tokens
        """The checkpoint that the current request must repeat."""
        self._dispatch = dispatch
        self._can_continue = True
        self._reported_length = len(dispatch.resumed_text)
        self._streamed_lengths: dict[int, int] = {}

    def disable_continuation(self) -> None:
        """Generate the output from its start, and checkpoint none of it."""
        self._can_continue = self.completion.is_continuable = False
        self._expected_text, self._expected_tokens, self._reported_length = "", 0, 0

    def contradicts_checkpoint(self) -> bool:
        expected_text, completion = self._expected_text, self.completion
        if not expected_text:
            return self._is_misparsed_continuation()
        if not expected_text.startswith(completion.text[: len(expected_text)]):
            return True
        has_ended = completion.finish_reason is not None or not completion.is_continuable
        return has_ended and completion.checkpoint_length < len(expected_text)

    def truncate_to_checkpoint(self) -> None:
        """Prepare for another request."""
        if self._is_misparsed_continuation():
            self.earlier_text, self.earlier_tokens = "", 0
            self.disable_continuation()
        elif self.contradicts_checkpoint():
            self.earlier_text, self.earlier_tokens = self._expected_text, self._expected_tokens
            self._expected_text, self._expected_tokens = "", 0
        elif self.earlier_text:
            self.earlier_text, self.earlier_tokens = self._get_checkpoint()
        else:
            self._expected_text, self._expected_tokens = self._get_checkpoint()
        self.completion = Completion(is_continuable=self._can_continue)
        self.rewind_deltas()

    def get_text(self) -> str:
        return self.earlier_text + self.completion.text

    def encode_tool_calls(self) -> bytes:
        return msgspec.json.encode(self._list_tool_calls()) if self.completion.tool_calls else b""

    def ends_with_whole_tool_call(self) -> bool:
        tool_calls = self.completion.tool_calls
        return bool(tool_calls) and is_json(tool_calls[-1].function.arguments)

    def encode_details(self) -> bytes:
        """Return `Finished.details`. Those of a continuation describe another prompt."""
        if (usage := self.completion.usage) is None or self.earlier_text:
            return b""
        details = AnswerDetails(
            usage.prompt_tokens_details,
            usage.completion_tokens_details,
            self.completion.has_null_content,
        )
        return msgspec.json.encode(details)

    def has_unreported_checkpoint(self) -> bool:
        length = len(self.earlier_text) + self.completion.checkpoint_length
        return max(length, len(self._expected_text)) > self._reported_length

    def take_checkpoint(self, from_start: bool) -> tuple[int, str, int]:
        """Return the offset and text of the checkpoint's unreported part, and all its tokens."""
        checkpoint, token_count = self._get_checkpoint()
        offset = 0 if from_start else self._reported_length
        self._reported_length = len(checkpoint)
        return offset, checkpoint[offset:], token_count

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
            if not (tool_call.function.name and tool_call.function.arguments):
                break  # The name can be incomplete until the arguments start.
            delta = self._take_delta(index, tool_call.function.arguments)
            if not delta.offset:
                delta.tool_call_id, delta.tool_name = tool_call.id, tool_call.function.name
            if delta.text:
                deltas.append(delta)
        return deltas

    def _is_misparsed_continuation(self) -> bool:
        """Some reasoning parsers take all output for reasoning until they see its end marker."""
        return bool(self.earlier_text and self.completion.reasoning)

    def _take_delta(self, channel: int, text: str, min_offset: int = 0) -> OutputDelta:
        offset = self._streamed_lengths.get(channel, min_offset)
        self._streamed_lengths[channel] = len(text)
        return OutputDelta(channel, offset, text[offset:])

    def _get_checkpoint(self) -> tuple[str, int]:
        completion = self.completion
        if completion.checkpoint_length < len(self._expected_text):
            return self._expected_text, self._expected_tokens
        text = self.earlier_text + completion.text[: completion.checkpoint_length]
        return text, self.earlier_tokens + completion.checkpoint_tokens

    def _list_tool_calls(self) -> list[ToolCall]:
        """Return the tool calls, with an ID in place of any that the server has left out."""
        dispatch = self._dispatch
        for index, tool_call in enumerate(self.completion.tool_calls):
            if not tool_call.id:
                digest = xxh3_64_hexdigest(dispatch.prompt + dispatch.call_id.encode())
                tool_call.id = f"call_{digest}{index}"
        return self.completion.tool_calls
