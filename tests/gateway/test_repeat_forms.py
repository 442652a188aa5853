"""A call ID names one call in any encoding, and each repeat gets the same response."""

import json
import random
import uuid

import pytest

from plas.gateway.compatible.programs import canonicalize_opening, derive_root
from plas.gateway.prompts import IGNORED_FIELDS
from tests.gateway.model_server import build_tool_deltas

CHAT, MESSAGES, RESPONSES = "/v1/chat/completions", "/v1/messages", "/v1/responses"
ENCODINGS = [
    {},
    {"separators": (",", ":"), "ensure_ascii": False},
    {"sort_keys": True},
    {"indent": 2},
]
FUNCTION = {"name": "run", "parameters": {"type": "object"}}
RESPONSES_TOOLS = [{"type": "function", **FUNCTION}]


@pytest.fixture(scope="module")
def cluster(server_cluster):
    return server_cluster


@pytest.fixture
def marker():
    return uuid.uuid4().hex


def count_runs(server, marker):
    return sum(marker in str(request["messages"][-1]) for request in server.requests)


def send_request(http, path, body, headers=None):
    return http.post(path, json=body, headers=headers).raise_for_status()


def shuffle_keys(value, generator):
    if isinstance(value, dict):
        items = generator.sample(list(value.items()), len(value))
        return {name: shuffle_keys(item, generator) for name, item in items}
    return [shuffle_keys(item, generator) for item in value] if isinstance(value, list) else value


@pytest.mark.parametrize("seed", range(20))
def test_root_does_not_depend_on_the_encoding_of_the_opening(seed):
    generator = random.Random(seed)
    image = {"type": "image_url", "image_url": {"url": "data:,a", "detail": "low"}}
    tool_call = {"id": "a", "type": "function", "function": {"name": "run", "arguments": "{}"}}
    messages = [
        {"role": "system", "content": "é/\n", "name": "rules"},
        {"role": "assistant", "content": None, "tool_calls": [tool_call]},
        {"role": "user", "content": [{"type": "text", "text": "\U0001f600"}, image]},
    ]
    encoding = generator.choice(ENCODINGS)
    opening = [json.dumps(item, **encoding).encode() for item in shuffle_keys(messages, generator)]
    assert derive_root("default", canonicalize_opening(opening)) == "prompt-4a7d189dfff087dd"


def test_opening_of_a_vendor_sdk_is_canonical():
    opening = [
        b'{"role":"system","content":"\xc3\xa9\\n"}',
        b'{"role":"user","content":[{"type":"text","text":"a"}]}',
    ]
    assert canonicalize_opening([*opening, b"not decoded"]) == opening


@pytest.mark.parametrize("history_length", [0, 20_000])
def test_call_id_runs_once_in_all_encodings(http, server, marker, history_length):
    history = [("user", "é" * history_length), ("assistant", marker[::-1])] * bool(history_length)
    messages = [{"role": role, "content": text} for role, text in (*history, ("user", marker))]
    statuses = [
        http.post(
            CHAT,
            content=json.dumps({"messages": messages}, **encoding),
            headers={"Idempotency-Key": marker},
        ).status_code
        for encoding in ENCODINGS
    ]
    assert (statuses, count_runs(server, marker)) == ([200, 422, 422, 422], 1)


def test_call_id_of_a_later_turn_runs_once_with_any_cache_key(http, server, marker):
    session, tools = {"X-Session-Id": marker}, [{"type": "function", "function": FUNCTION}]
    body = {"messages": [{"role": "user", "content": "Turn 1."}], "tools": tools}
    send_request(http, CHAT, body, session)
    body["messages"] = [{"role": "user", "content": marker}]
    first, *repeats = (
        send_request(http, CHAT, body | {"prompt_cache_key": key}, session | {"X-Call-Id": "c"})
        for key in ("a", "b", None)
    )
    assert [repeat.json() for repeat in repeats] == [first.json()] * 2
    assert count_runs(server, marker) == 1


@pytest.mark.parametrize("path", [CHAT, MESSAGES, RESPONSES])
def test_repeat_can_differ_in_each_ignored_field(http, server, marker, path):
    body = {"input" if path == RESPONSES else "messages": [{"role": "user", "content": marker}]}
    headers = {"X-Call-Id": marker}
    first = send_request(http, path, body | {"speed": "fast"}, headers)
    assert server.requests[-1]["speed"] == "fast"
    for name in sorted(IGNORED_FIELDS):
        value = {} if name.endswith("_options") else "other"
        assert send_request(http, path, body | {name: value}, headers).json() == first.json(), name
    assert http.post(path, json=body | {"other": 1}, headers=headers).status_code == 422


def test_generated_id_finds_a_follow_up_that_has_joined_another_session(http, marker):
    body = {"input": "First turn.", "tools": RESPONSES_TOOLS}
    parent = send_request(http, RESPONSES, body, {"X-Session-Id": f"first-{marker}"})
    session = {"X-Session-Id": marker}
    send_request(http, RESPONSES, {"input": "Write a title."}, session)
    body = {"input": "Second turn.", "previous_response_id": parent.json()["id"]}
    first = send_request(http, RESPONSES, body, session)
    assert first.headers["X-Program-Id"] == marker
    headers = session | {"X-Call-Id": first.headers["X-Call-Id"]}
    assert send_request(http, RESPONSES, body, headers).json() == first.json()


@pytest.mark.parametrize("path", [CHAT, MESSAGES, RESPONSES])
def test_repeat_that_names_the_inferred_program_gets_the_same_ids(http, server, marker, path):
    server.scripts = [build_tool_deltas("run", "{}")]
    body = {"input" if path == RESPONSES else "messages": [{"role": "user", "content": marker}]}
    first = send_request(http, path, body, {"X-Call-Id": marker})
    headers = {name: first.headers[name] for name in ("X-Call-Id", "X-Program-Id")}
    assert send_request(http, path, body, headers).json() == first.json()


def test_repeat_that_omits_the_named_program_gets_the_same_ids(http, server, marker):
    parent = send_request(http, RESPONSES, {"input": marker})
    server.scripts = [build_tool_deltas("run", "{}")]
    body, headers = (
        {"input": "Go on.", "previous_response_id": parent.json()["id"]},
        {"X-Call-Id": "c"},
    )
    first = send_request(
        http, RESPONSES, body, headers | {"X-Program-Id": parent.headers["X-Program-Id"]}
    )
    assert send_request(http, RESPONSES, body, headers).json() == first.json()


@pytest.mark.parametrize("path", [CHAT, RESPONSES])
def test_server_gets_a_zero_count_of_alternatives(http, server, marker, path):
    body = {"messages": [{"role": "user", "content": marker}], "logprobs": True}
    if path == RESPONSES:
        body = {"input": marker, "include": ["message.output_text.logprobs"]}
    send_request(http, path, body | {"top_logprobs": 0})
    assert server.requests[-1]["top_logprobs"] == 0


def test_follow_up_without_the_tool_has_the_id_of_the_server(http, server, marker):
    server.scripts = [build_tool_deltas("search_repository", "{}")]
    parent = send_request(http, RESPONSES, {"input": marker}).json()
    result = {"type": "function_call_output", "call_id": parent["output"][0]["call_id"]}
    body = {"input": [result | {"output": "found"}], "previous_response_id": parent["id"]}
    first = send_request(http, RESPONSES, body, {"X-Call-Id": "c"})
    *_, output, result = server.requests[-1]["messages"]
    server_id = "functions.search_repository:0"
    assert (output["tool_calls"][0]["id"], result["tool_call_id"]) == (server_id, server_id)
    assert send_request(http, RESPONSES, body, {"X-Call-Id": "c"}).json() == first.json()


def test_late_result_without_the_tool_has_the_id_of_the_server(http, server, marker):
    server.scripts = [build_tool_deltas("search_repository", "{}")]
    messages = [{"role": "user", "content": marker}]
    for _ in range(2):
        response = send_request(http, CHAT, {"messages": messages})
        messages += [response.json()["choices"][0]["message"], {"role": "user", "content": "Wait."}]
    tool_call_id = messages[1]["tool_calls"][0]["id"]
    messages[-1] = {"role": "tool", "tool_call_id": tool_call_id, "content": "found"}
    send_request(http, CHAT, {"messages": messages})
    assert (
        tool_call_id
        != "functions.search_repository:0"
        == server.requests[-1]["messages"][-1]["tool_call_id"]
    )
