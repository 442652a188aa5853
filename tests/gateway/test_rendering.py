"""Streams of reasoning, text and tool calls under repeated, missing and contradicting previews."""

import json
from collections import defaultdict

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.gateway.compatible.chat import ChatRenderer
from plas.gateway.compatible.custom_tools import InputReader
from plas.gateway.compatible.messages import MessageRenderer
from plas.gateway.compatible.responses_bodies import RequestEcho
from plas.gateway.compatible.responses_chain import ResponseId
from plas.gateway.compatible.responses_rendering import ResponseRenderer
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


def create_response_renderer():
    return ResponseRenderer("m", RequestEcho(), ResponseId())


def render_tool_stream(renderer, fragments, is_replay=False):
    """Return the events for a server's `(index, text)` fragments of arguments."""
    arguments, data = defaultdict(str), b""
    for index, text in fragments:
        delta = TextDelta(0, len(arguments[index]), text, index, f"id{index}", "run")
        data += b"" if is_replay else renderer.render_preview(delta)
        arguments[index] += text
    tool_calls = [ToolCall(f"id{i}", FunctionCall("run", text)) for i, text in arguments.items()]
    data += renderer.render_stream_end(build_call(tool_calls=msgspec.json.encode(tool_calls)))
    return [json.loads(line[6:]) for line in data.splitlines() if line.startswith(b"data: {")]


def test_late_fragment_stays_with_its_own_tool_call():
    fragments = [(0, TEXTS[0]), (1, TEXTS[1]), (0, "\n")]
    output = render_tool_stream(create_response_renderer(), fragments)[-1]["response"]["output"]
    assert [item["arguments"] for item in output] == [TEXTS[0] + "\n", TEXTS[1]]
    events = render_tool_stream(MessageRenderer("model"), fragments)
    indexes = [event["index"] for event in events if "index" in event]
    assert indexes == sorted(indexes)
    (renderer := ChatRenderer("model", False)).render_stream_start(CALL)
    delta = render_tool_stream(renderer, fragments)[-2]["choices"][0]["delta"]
    assert delta == {"tool_calls": [{"index": 0, "function": {"arguments": "\n"}}]}


def test_late_fragment_that_changes_a_closed_tool_call_ends_in_divergence():
    with pytest.raises(HttpError, match="lost output"):
        render_tool_stream(create_response_renderer(), [(0, "1"), (1, "{}"), (0, "2")])


@settings(derandomize=True, max_examples=300, deadline=None)
@given(st.lists(st.sampled_from(["", " ", "{", '"a"', ":1", "}", "x"]), min_size=1, max_size=6))
def test_replayed_messages_stream_has_the_same_tool_input(pieces):
    def read_input(is_replay):
        fragments = [(0, piece) for piece in pieces]
        events = render_tool_stream(MessageRenderer("model"), fragments, is_replay)
        return "".join(event.get("delta", {}).get("partial_json", "") for event in events)

    assert read_input(is_replay=False) == read_input(is_replay=True)


@pytest.mark.parametrize(
    ("tool_calls", "statuses"),
    [
        ([], ["incomplete"]),
        (TOOL_CALLS, ["completed"] * 3),
        ([ToolCall("id", FunctionCall("run", '{"a":'))], ["completed", "incomplete"]),
    ],
)
def test_only_a_cut_item_is_incomplete(tool_calls, statuses):
    encoded_calls = msgspec.json.encode(tool_calls) if tool_calls else b""
    call = msgspec.structs.replace(CALL, finish_reason="length", tool_calls=encoded_calls)
    output = json.loads(create_response_renderer().render_response(call))["output"]
    assert [item["status"] for item in output] == ["completed", *statuses]


@pytest.mark.parametrize("channel", [REASONING_CHANNEL, TEXT_CHANNEL, 0])
def test_keep_alive_after_output_does_not_replace_the_clients_response(channel):
    renderer = create_response_renderer()
    renderer.render_preview(TextDelta(0, 0, "a", channel, "id", "run"))
    event = json.loads(renderer.render_keep_alive().partition(b"data: ")[2])
    assert (event.get("response"), event["output_index"], event["delta"]) == (None, 0, "")


def test_cut_tool_call_is_incomplete_if_text_follows_it():
    arguments, renderer = '{"path": "/srv', create_response_renderer()
    renderer.render_preview(TextDelta(0, 0, arguments, 0, "id", "run"))
    tool_calls = msgspec.json.encode([ToolCall("id", FunctionCall("run", arguments))])
    call = build_call(text="\n", tool_calls=tool_calls, finish_reason="length")
    event = json.loads(renderer.render_stream_end(call).rpartition(b"data: ")[2])
    item = event["response"]["output"][0]
    assert (item["arguments"], item["status"]) == (arguments, "incomplete")


@settings(derandomize=True, max_examples=300, deadline=None)
@given(
    st.lists(st.sampled_from(['{"a": 1}', '{"a":', ""]), max_size=2),
    st.permutations([TEXT_CHANNEL, 0, 1]),
    st.sampled_from(["stop", "length"]),
)
def test_statuses_depend_only_on_the_result(arguments, channels, finish_reason):
    def render_statuses(previews):
        renderer = create_response_renderer()
        renderer.render_stream_start(call)
        data = b"".join(map(renderer.render_preview, previews)) + renderer.render_stream_end(call)
        events = [json.loads(line[6:]) for line in data.splitlines() if line.startswith(b"data: ")]
        items = [event["item"] for event in events if event["type"].endswith("output_item.done")]
        assert items == events[-1]["response"]["output"]
        return {item["id"]: item["status"] for item in items}

    texts = {TEXT_CHANNEL: "text", **dict(enumerate(arguments))}
    tool_calls = [ToolCall(f"id{i}", FunctionCall("run", text)) for i, text in enumerate(arguments)]
    encoded_calls = msgspec.json.encode(tool_calls) if tool_calls else b""
    call = build_call(text="text", tool_calls=encoded_calls, finish_reason=finish_reason)
    previews = [TextDelta(0, 0, texts[c], c, f"id{c}", "run") for c in channels if texts.get(c)]
    output = json.loads(create_response_renderer().render_response(call))["output"]
    statuses = {item["id"]: item["status"] for item in output}
    assert render_statuses(previews) == render_statuses([]) == statuses
