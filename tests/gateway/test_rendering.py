"""Streams of reasoning, text and tool calls under repeated, missing and contradicting previews."""

import json
from collections import defaultdict

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.gateway.compatible.custom_tools import InputReader
from plas.gateway.compatible.messages import MessageRenderer
from plas.gateway.http.exchange import HttpError
from plas.protocol.calls import TextDelta
from plas.protocol.chat import FunctionCall, ToolCall
from plas.protocol.engines import REASONING_CHANNEL, TEXT_CHANNEL
from tests.gateway.scripted import build_call

TEXTS = {REASONING_CHANNEL: "a thought", TEXT_CHANNEL: "an answer", 0: '{"a": 10}', 1: '{"b": 20}'}
TOOL_CALLS = [ToolCall(f"id{index}", FunctionCall("run", TEXTS[index])) for index in range(2)]
CALL = build_call(
    text=TEXTS[TEXT_CHANNEL],
    reasoning=TEXTS[REASONING_CHANNEL],
    tool_calls=msgspec.json.encode(TOOL_CALLS),
)

offsets = st.sampled_from([0, 3, 6, 9])


@settings(derandomize=True, max_examples=300, deadline=None)
@given(st.lists(st.tuples(st.sampled_from(list(TEXTS)), offsets, offsets), max_size=20))
def test_any_previews_yield_the_result_in_blocks_that_do_not_overlap(spans):
    renderer, data = MessageRenderer("model"), b""
    for channel, start, end in spans:
        text = TEXTS[channel][start:end]
        data += renderer.render_preview(TextDelta(0, start, text, channel, f"id{channel}", "run"))
    data += renderer.render_stream_end(CALL)
    texts, open_blocks = defaultdict(str), {}
    for line in data.splitlines()[1::3]:
        event = json.loads(line.removeprefix(b"data: "))
        if block := event.get("content_block"):
            assert not open_blocks
            open_blocks[event["index"]] = block.get("id", block["type"])
        elif event["type"] == "content_block_stop":
            del open_blocks[event["index"]]
        elif event["type"] == "content_block_delta" and "signature" not in event["delta"]:
            texts[open_blocks[event["index"]]] += event["delta"].popitem()[1]
    assert texts == dict(zip(("thinking", "text", "id0", "id1"), TEXTS.values(), strict=True))


@pytest.mark.parametrize(
    "lost_delta",
    [
        TextDelta(0, 0, "other", REASONING_CHANNEL),
        TextDelta(0, 0, '{"z', 0, "id0", "run"),
        TextDelta(0, 0, "", 0, "other-id", "run"),
        TextDelta(0, 0, "", 0, "id0", "other-name"),
    ],
)
def test_output_of_a_lost_attempt_ends_in_divergence(lost_delta):
    renderer, channel = MessageRenderer("model"), lost_delta.channel
    renderer.render_preview(lost_delta)
    with pytest.raises(HttpError, match="lost output"):
        renderer.render_preview(TextDelta(0, 0, TEXTS[channel], channel, "id0", "run"))
    with pytest.raises(HttpError, match="lost output"):
        renderer.render_stream_end(CALL)


@settings(derandomize=True, deadline=None)
@given(st.text(), st.booleans())
def test_custom_input_is_read_from_growing_arguments(text, ensure_ascii):
    arguments, reader = json.dumps({"input": text}, ensure_ascii=ensure_ascii), InputReader()
    prefixes = (arguments[: end + 1] for end in range(len(arguments)))
    assert "".join(map(reader.read_new_input, prefixes)) == text
