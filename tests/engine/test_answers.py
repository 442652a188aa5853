"""A server's response becomes the call's result unchanged, and its work is charged."""

import itertools
import json

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.engine.adapter.attempt import compute_call_service_us
from plas.engine.adapter.chunks import Chunk, Delta, FunctionDelta, ToolCallDelta, Usage
from plas.engine.adapter.client import ServerError, _ResponseParser
from plas.protocol.calls import PromptPart
from plas.protocol.chat import decode_tool_calls
from plas.protocol.engines import Progress, Stream
from plas.protocol.sampling import Sampling
from tests.engine.server_harness import Harness

USAGE = {
    "prompt_tokens": 10,
    "completion_tokens": 7,
    "prompt_tokens_details": {"cached_tokens": 4, "audio_tokens": 1},
    "completion_tokens_details": {"reasoning_tokens": 3},
}


def complete_unstreamed(choice, **options):
    harness = Harness()
    sampling = Sampling(1000, options=json.dumps(options).encode())
    harness.dispatch_call(0, is_streaming=False, sampling=sampling)
    chunk = msgspec.convert({"choices": [choice], "usage": USAGE}, Chunk)
    harness.engine.accept_chunk(0, chunk, 1.0)
    harness.engine.complete_request(0, 1.0)
    return harness.get_result(0)


def list_functions(result):
    tool_calls = decode_tool_calls(result.tool_calls)
    return [(item.function.name, item.function.arguments) for item in tool_calls]


@pytest.mark.parametrize("finish_reason", ["stop", "length", "tool_calls", "repetition"])
@pytest.mark.parametrize("fields", [{}, {"id": "same"}, {"index": 0}])
def test_unstreamed_answer_is_kept(finish_reason, fields):
    tool_call = {"function": {"name": "f", "arguments": "{}"}, **fields}
    message = {"content": None, "tool_calls": [tool_call, tool_call]}
    result = complete_unstreamed({"message": message, "finish_reason": finish_reason})
    assert (result.finish_reason, list_functions(result)) == (finish_reason, [("f", "{}")] * 2)
    assert (result.prompt_tokens, result.cached_tokens, result.output_tokens) == (10, 4, 7)
    expected_details = {name: value for name, value in USAGE.items() if name.endswith("details")}
    assert json.loads(result.details) == expected_details | {"has_null_content": True}


@pytest.mark.parametrize(("arguments", "expected"), [("{}", None), ('{"a', "END")])
def test_stop_sequence_is_reported_if_it_cuts_a_tool_call(arguments, expected):
    message = {"tool_calls": [{"function": {"name": "f", "arguments": arguments}}]}
    choice = {"message": message, "finish_reason": "tool_calls", "stop_reason": "END"}
    assert complete_unstreamed(choice, stop="END").stop_sequence == expected


@pytest.mark.parametrize("names", [("read_", "file"), ("read_file", "read_file")])
def test_tool_call_is_streamed_with_its_whole_name(names):
    harness = Harness()
    harness.dispatch_call(0)
    for function in (*map(FunctionDelta, names), FunctionDelta(None, "{}")):
        harness.send_delta(0, Delta(tool_calls=[ToolCallDelta(0, "id", function)]))
        harness.engine.report_progress(0.0, 0.0, streaming_only=True)
    deltas = [delta for item in harness.list_reports(Progress) for delta in item.deltas or ()]
    assert [(delta.tool_name, delta.text) for delta in deltas] == [("read_file", "{}")]
    assert list_functions(harness.complete_request(0)) == [("read_file", "{}")]


@pytest.mark.parametrize(
    ("fragments", "expected"),
    [
        ([("a", "f", "{}"), ("b", "f", "[]")], [("f", "{}"), ("f", "[]")]),
        ([("a", "f", ""), ("b", "g", "["), (None, None, "]")], [("f", ""), ("g", "[]")]),
        ([("a", "f", "{"), ("b", "f", "}")], [("f", "{}")]),
        ([("a", "f", ""), ("b", None, "{}")], [("f", "{}")]),
        ([(None, "f", ""), ("a", "f", "{}")], [("f", "{}")]),
        ([("a", "f", ""), ("b", "f", "{"), ("c", "f", "}")], [("f", "{}")]),
        ([("a", "f", "{"), ("b", "f", "}"), ("c", "f", "")], [("f", "{}")]),
        ([("a", "f", "{}"), ("b", "f", ""), (None, None, "[]")], [("f", "{}"), ("f", "[]")]),
        (
            [("a", "f", ""), ("b", "f", "{}"), ("c", "f", ""), ("d", "f", "[]")],
            [("f", "{}"), ("f", "[]")],
        ),
        ([("a", "f", ""), ("b", "f", ""), (None, None, "[]")], [("f", ""), ("f", "[]")]),
        (
            [("a", "f", ""), ("b", "f", ""), ("c", "f", ""), ("c", "f", "[]")],
            [("f", ""), ("f", ""), ("f", "[]")],
        ),
        ([("a", "f", ""), (None, None, ""), ("b", "f", "[]")], [("f", ""), ("f", "[]")]),
        (
            [("a", "f", ""), ("b", "f", ""), ("a", None, "{}"), ("b", None, "[]")],
            [("f", "{}"), ("f", "[]")],
        ),
        ([("a", "f", ""), ("b", "f", '{"path":"src"}')], [("f", '{"path":"src"}')]),
    ],
    ids=[
        *("whole calls", "no arguments", "ID per fragment", "ID without a name", "late ID"),
        *("empty first fragment", "empty last fragment", "empty second start", "two fragmented"),
        *("later fragment without an ID", "repeated ID", "earlier fragment without an ID"),
        *("interleaved", "deltas of one call or of two"),
    ],
)
def test_tool_calls_with_one_index_are_separated_by_their_ids(fragments, expected):
    harness = Harness()
    harness.dispatch_call(0)
    for tool_call_id, name, arguments in fragments:
        delta = ToolCallDelta(0, tool_call_id, FunctionDelta(name, arguments))
        harness.send_delta(0, Delta(tool_calls=[delta]))
    assert list_functions(harness.complete_request(0)) == expected


@pytest.mark.parametrize("running_tokens", [1, None])
def test_final_usage_replaces_a_higher_running_count(running_tokens):
    harness = Harness()
    harness.dispatch_call(0)
    for text in "abc":
        harness.send_delta(0, Delta(text), running_tokens)
    result = harness.complete_request(0, Usage(10, 2))
    assert (result.output_tokens, result.decode_tokens) == (2, 3)


def test_call_of_a_streaming_client_is_streamed_before_the_client_reconnects():
    harness = Harness()
    harness.dispatch_call(0, is_streaming=False, sampling=Sampling(10, is_streamed=True))
    assert harness.open_requests[0]["stream"]


@settings(derandomize=True, deadline=None)
@given(st.booleans(), st.text(), st.lists(st.integers(0, 200)))
def test_response_is_parsed_however_it_is_split(is_streamed, text, offsets):
    document = {"choices": [{"message": {"content": text}, "finish_reason": "stop"}]}
    if is_streamed:
        body = f": comment\n\ndata: {json.dumps(document)}\n\ndata: [DONE]\n\n".encode()
    else:
        body = f"\n \n{json.dumps(document, indent=1)}\n".encode()
    chunks = []
    parser = _ResponseParser(chunks.append)
    offsets = [0, *sorted(offsets), len(body) + 200]
    has_ended = any(parser.parse(200, body[i:j]) for i, j in itertools.pairwise(offsets))
    assert has_ended == is_streamed
    parser.parse_document()
    assert [chunk.choices[0].message.content for chunk in chunks] == [text]


@pytest.mark.parametrize(
    ("is_streaming", "duration_s", "expected_us"),
    [(True, 0.005, 0), (True, 0.0625, 54_500), (False, 0.005, 0), (False, 0.0625, 54_500)],
)
@pytest.mark.parametrize("extent", ["oversized", "rejected"])
def test_rejection_that_can_follow_an_output_is_charged(
    is_streaming, duration_s, expected_us, extent
):
    harness = Harness()
    harness.dispatch_call(0, is_streaming=is_streaming)
    if expected_us and extent == "rejected":
        conversation = next(iter(harness.engine._attempts.values())).conversation
        expected_us += compute_call_service_us(conversation.max_prompt_tokens, 0, 1)
    harness.engine.fail_request(0, extent, duration_s)
    harness.engine.end_attempt(0, "failed", "cause", duration_s)
    assert harness.get_result(0).unconfirmed_service_us == expected_us


@pytest.mark.parametrize("status", [400, 429, 500, 503])
@pytest.mark.parametrize("speed", [1.05, 20])
def test_failed_request_is_charged_the_work_of_a_server_that_is_faster_than_estimated(
    status, speed
):
    harness = Harness()
    harness.prompt_parts = [PromptPart(b'[{"role":"user","content":"%s"}]' % (b"a" * 30_000), None)]
    harness.dispatch_call(0, is_streaming=False)
    work_us = compute_call_service_us(30_000, 0, 10)
    duration_s = work_us / 1e6 / speed
    harness.engine.fail_request(0, ServerError("cause", status).get_work_extent(), duration_s)
    harness.engine.end_attempt(0, "errored", "cause", duration_s)
    assert harness.get_result(0).unconfirmed_service_us >= work_us


def test_progress_says_whether_earlier_output_precedes_its_deltas():
    harness = Harness()
    harness.dispatch_call(0)
    for delta in (Delta(reasoning="think"), Delta(content="text")):
        harness.send_delta(0, delta)
        harness.engine.report_progress(0.0, 0.0, streaming_only=True)
    harness.engine.handle_command(Stream(0, 0), 0.0)
    reports = [item for item in harness.list_reports(Progress) if item.deltas]
    assert [([delta.text for delta in item.deltas], item.continues_deltas) for item in reports] == [
        (["think"], False),
        (["text"], True),
        (["think", "text"], False),
    ]
