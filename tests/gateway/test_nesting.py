"""JSON near the recursion limit, which can decode and then fail to encode."""

import json
from bisect import bisect_left
from uuid import uuid4

import pytest

from plas.protocol import calls

VALUE = {"a": "NESTED"}
USER = {"role": "user", "content": "hi"}
ASSISTANT = {"role": "assistant", "content": "hello"}
MEDIA = {"role": "user", "content": [VALUE]}
TOOL_USE = {"role": "assistant", "content": [{"type": "tool_use", "input": VALUE}]}
SIMULATED_CALL = {"output_tokens": 1, "tool_calls": [{"name": "f", "arguments": VALUE}]}
CHAT_FIELDS = {
    "content": {"messages": [MEDIA]},
    # The history is decoded only after the scheduler has answered `base_unknown`.
    "history": {"messages": [MEDIA, ASSISTANT, USER]},
    "tools": {"tools": [{"type": "function", "function": {"name": "f", "parameters": VALUE}}]},
    "format": {"response_format": VALUE},
    "simulation": {"simulation": SIMULATED_CALL},
}
MESSAGES_FIELDS = {
    "content": {"messages": [USER, TOOL_USE]},
    "history": {"messages": [USER, TOOL_USE, *[USER, ASSISTANT] * 6, USER]},
    "tools": {"tools": [{"name": "f", "input_schema": VALUE}]},
    "format": {"output_config": {"format": {"schema": VALUE}}},
    "simulation": {"simulation": SIMULATED_CALL},
}
RESPONSES_FIELDS = {
    "tools": {"input": "hi", "tools": [{"type": "function", "parameters": VALUE}]},
    "format": {"input": "hi", "text": {"format": {"type": "json_schema", "schema": VALUE}}},
    "simulation": {"input": "hi", "simulation": SIMULATED_CALL},
}
ROUTES = [
    ("PUT", "/v1/programs/{program_id}/calls/c?wait_s=60", CHAT_FIELDS),
    ("POST", "/v1/chat/completions", CHAT_FIELDS),
    ("POST", "/v1/messages", MESSAGES_FIELDS),
    ("POST", "/v1/messages/count_tokens", MESSAGES_FIELDS),
    ("POST", "/v1/responses", RESPONSES_FIELDS),
]


def encode_nested(value, depth):
    return json.dumps(value).replace('"NESTED"', "[" * depth + "]" * depth)


def find_first_depth(predicate):
    return bisect_left(range(100_000), True, lo=1, key=predicate)


@pytest.mark.parametrize(
    ("method", "path", "fields"),
    [
        pytest.param(method, path, fields, id=f"{path}-{name}")
        for method, path, fields_by_name in ROUTES
        for name, fields in fields_by_name.items()
    ],
)
def test_every_depth_is_accepted_or_gets_400(http, method, path, fields):
    body = {"messages": [USER], "simulation": {"output_tokens": 1}, **fields}

    def fetch_status(depth):
        program_id = uuid4().hex
        content = encode_nested(body, depth)
        url, headers = path.format(program_id=program_id), {"X-Program-Id": program_id}
        return http.request(method, url, content=content, headers=headers).status_code

    limit = find_first_depth(lambda depth: fetch_status(depth) != 200)
    # The exact limit follows the interpreter's recursion count, which differs between requests.
    statuses = [fetch_status(depth) for depth in range(limit - 10, limit + 20)]
    assert set(statuses) == {200, 400}
    assert statuses[:5] == [200] * 5
    assert statuses[-15:] == [400] * 15


@pytest.mark.parametrize("is_streaming", [False, True])
def test_tool_arguments_of_every_depth_are_delivered(scripted, is_streaming):
    def is_marked_invalid(depth):
        request = scripted.send(
            "POST", "/v1/messages", {"messages": [USER], "stream": is_streaming}
        )
        tool_call = {"id": "t", "function": {"name": "f", "arguments": encode_nested(VALUE, depth)}}
        submit = scripted.owner.receive(calls.Submit)
        scripted.owner.send_call(submit, tool_calls=json.dumps([tool_call]).encode())
        text = request.read_head().read().decode()
        assert "[" * depth in text
        return "invalid_json" in text

    if is_streaming:  # A live stream sends the start of an object before its depth is known.
        assert not any(map(is_marked_invalid, [*range(900, 1100, 5), 100_000]))
        return
    limit = find_first_depth(is_marked_invalid)
    assert set(map(is_marked_invalid, range(limit - 5, limit + 5))) == {False, True}
