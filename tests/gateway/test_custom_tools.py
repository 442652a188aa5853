"""A custom tool's deltas add up to its input, whatever arguments the model writes."""

import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.gateway.compatible.custom_tools import decode_custom_input
from plas.protocol import calls
from tests.gateway.scripted import build_call


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ('{"input": "a\nb"}', "a\nb"),
        ('{"input": "cut', '{"input": "cut'),
        ('{"input": "a\\qb"}', 'a\\qb"}'),
        ('{"input": "print("a")"}', 'print("a")"}'),
        ('{"input": "a", "input": "b"}', "a"),
        ('{"path": "p", "input": "a"}', "a"),
        ('{"text": "a"}', '{"text": "a"}'),
    ],
)
def test_deltas_equal_the_final_input(scripted, arguments, expected):
    body = {"input": "a", "stream": True, "tools": [{"type": "custom", "name": "patch"}]}
    request = scripted.send("POST", "/v1/responses", body)
    submit = scripted.owner.receive(calls.Submit)
    tool_calls = [{"id": "call_1", "function": {"name": "patch", "arguments": arguments}}]
    call = build_call(call_id=submit.call_id, tool_calls=json.dumps(tool_calls).encode())
    scripted.owner.send(calls.CallState(submit.request_id, call))
    events = [json.loads(text.partition("data: ")[2]) for text in request.read_remaining_events()]
    deltas = [event["delta"] for event in events if event["type"].endswith("input.delta")]
    assert ("".join(deltas), events[-1]["response"]["output"][0]["input"]) == (expected, expected)


@pytest.mark.parametrize("is_streaming", [False, True])
@pytest.mark.parametrize("finish_reason", ["stop", "length"])
def test_cut_input_does_not_look_complete(scripted, is_streaming, finish_reason):
    arguments = '{"input": "delete build'
    body = {"input": "a", "stream": is_streaming, "tools": [{"type": "custom", "name": "run"}]}
    request = scripted.send("POST", "/v1/responses", body)
    submit = scripted.owner.receive(calls.Submit)
    scripted.owner.send_call(submit, "running")
    scripted.owner.send(calls.TextDelta(submit.request_id, 0, arguments, 0, "call_1", "run"))
    tool_calls = json.dumps([{"id": "call_1", "function": {"name": "run", "arguments": arguments}}])
    scripted.owner.send_call(submit, tool_calls=tool_calls.encode(), finish_reason=finish_reason)
    if is_streaming:
        response = json.loads(request.read_remaining_events()[-1].partition("data: ")[2])[
            "response"
        ]
    else:
        response = request.read_json()[1]
    items = [(item["status"], item["input"]) for item in response["output"]]
    if finish_reason == "length":
        assert items == [("incomplete", "delete build")]
    elif is_streaming:
        assert (items, response["status"]) == ([], "failed")
    else:
        assert items == [("incomplete", arguments)]


@settings(derandomize=True, deadline=None)
@given(st.text(), st.booleans())
def test_valid_arguments_give_their_input(text, ensure_ascii):
    assert decode_custom_input(json.dumps({"input": text}, ensure_ascii=ensure_ascii)) == text
