"""A stream, its replay and the unstreamed response have equal items, in the server's order."""

import json
from itertools import groupby

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.engine.adapter.chunks import Choice, Chunk, Delta, FunctionDelta, ToolCallDelta
from plas.engine.adapter.output import Output
from plas.engine.adapter.runs import TokenClock
from plas.gateway.compatible.messages import MessageRenderer
from plas.gateway.compatible.responses_bodies import RequestEcho
from plas.gateway.compatible.responses_chain import ResponseId
from plas.gateway.compatible.responses_rendering import ResponseRenderer
from plas.protocol.calls import TextDelta
from tests.engine.server_harness import build_dispatch
from tests.gateway.scripted import build_call

TEXT_FIELDS = ("content", "reasoning", "refusal")
STEPS = (*TEXT_FIELDS, "start_tool", "start_arguments", "end_arguments", "report", "rewind")


def create_response_renderer():
    return ResponseRenderer("m", RequestEcho(None, True, "auto", {}), ResponseId(is_stored=True))


def generate_output(steps):
    """Return the previews and the result of a server whose chunks and reports follow `steps`."""
    output, previews, arguments = Output(build_dispatch(0), TokenClock(0.0, 0.0)), [], []
    for number, step in enumerate(steps):
        delta = Delta()
        if step in TEXT_FIELDS:
            delta = Delta(**{step: f"{step} {number};"})
        elif step == "start_tool":
            index = len(arguments)
            delta = Delta(tool_calls=[ToolCallDelta(index, f"id{index}", FunctionDelta("run"))])
            arguments.append("")
        elif step == "report":
            previews += output.take_deltas()
        elif step == "rewind":
            output.rewind_deltas()
        else:
            previous, fragment = ("", '{"a":') if step == "start_arguments" else ('{"a":', "1}")
            if previous in arguments:
                index = arguments.index(previous)
                arguments[index] += fragment
                delta = Delta(
                    tool_calls=[ToolCallDelta(index, None, FunctionDelta(None, fragment))]
                )
        output.add_chunk(Chunk([Choice(delta)]))
    return previews, build_call(
        text=output.completion.text + output.completion.refusal,
        reasoning=output.completion.reasoning,
        tool_calls=output.encode_tool_calls(),
        details=output.encode_details(is_continuation=False),
    )


def read_events(renderer, previews, call):
    data = renderer.render_stream_start(call)
    for delta in previews:
        fields = delta.offset, delta.text, delta.channel, delta.tool_call_id, delta.tool_name
        data += renderer.render_preview(TextDelta(0, *fields))
    lines = (data + renderer.render_stream_end(call)).splitlines()
    return [json.loads(line[len(b"data:") :]) for line in lines if line.startswith(b"data:")]


def read_blocks(previews, call):
    """Return the type and the text of each block of a Messages stream."""
    blocks = []
    for event in read_events(MessageRenderer("m"), previews, call):
        if event["type"] == "content_block_start":
            blocks.append([event["content_block"]["type"], ""])
        elif event["type"] == "content_block_delta":
            blocks[event["index"]][1] += event["delta"].get(blocks[event["index"]][0], "")
    return blocks


@settings(derandomize=True, max_examples=300, deadline=None)
@given(st.lists(st.sampled_from(STEPS), min_size=10, max_size=30))
def test_stream_equals_its_replay_and_its_stored_response(steps):
    previews, call = generate_output(steps)
    response = json.loads(create_response_renderer().render_response(call))
    content = json.loads(MessageRenderer("m").render_response(call))["content"]
    for deltas in (previews, []):
        assert read_events(create_response_renderer(), deltas, call)[-1]["response"] == response
        blocks = read_blocks(deltas, call)
        assert blocks == [[block["type"], block.get(block["type"], "")] for block in content]


@pytest.mark.parametrize("has_reports", [False, True])
def test_text_after_a_tool_call_is_a_further_item(has_reports):
    steps = ["content", "start_tool", "start_arguments", "end_arguments", "content", "reasoning"]
    if has_reports:
        steps = [item for step in steps for item in (step, "report")]
    previews, call = generate_output(steps)
    assert len(list(groupby(delta.channel for delta in previews))) == 4 * has_reports
    items = json.loads(create_response_renderer().render_response(call))["output"]
    assert [item["type"] for item in items] == ["message", "function_call", "message", "reasoning"]
    assert len({item["id"] for item in items}) == len(items)


def test_stream_that_spans_a_recovery_ends_with_the_id_of_its_result():
    renderer, call = create_response_renderer(), build_call(text="a")
    renderer.render_stream_start(call)
    call.recovery_version = 7
    final_event = json.loads(renderer.render_stream_end(call).rpartition(b"data:")[2])
    stored_response = json.loads(create_response_renderer().render_response(call))
    assert final_event["response"]["id"] == stored_response["id"]
