"""Splits a result into the items or blocks of a response, in the order of its first stream."""

from typing import NamedTuple

from plas.protocol.calls import Call
from plas.protocol.chat import decode_details, split_refusal
from plas.protocol.engines import REASONING_CHANNEL, REFUSAL_CHANNEL, TEXT_CHANNEL


class OutputPart(NamedTuple):
    """A tool call has only its `channel`."""

    channel: int
    offset: int = 0
    text: str = ""


def list_output_parts(call: Call, tool_count: int) -> list[OutputPart]:
    """`tool_count` is the number of the call's tool calls."""
    content, refusal = split_refusal(call.text, call.details)
    texts = {REASONING_CHANNEL: call.reasoning, TEXT_CHANNEL: content, REFUSAL_CHANNEL: refusal}
    ends = decode_details(call.details, 0).parts or (
        *((channel, len(text)) for channel, text in texts.items()),
        *((index, 0) for index in range(tool_count)),
    )
    parts, offsets = [], dict.fromkeys(texts, 0)
    for channel, end in ends:
        if 0 <= channel < tool_count:
            parts.append(OutputPart(channel))
        elif channel < 0 and (text := texts[channel][offsets[channel] : end]):
            parts.append(OutputPart(channel, offsets[channel], text))
            offsets[channel] = end
    return parts
