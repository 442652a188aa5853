"""A repeat returns its stored result, whatever has happened to the inputs of its request."""

import json

import pytest

from plas.gateway.compatible.history import MIN_BODY_BYTES
from plas.gateway.hashing import KeyedHash
from plas.gateway.identifiers import CHAT_PATH, RESPONSES_PATH
from plas.protocol import calls
from tests.gateway.stored_calls import admit_call, build_hashes, send_repeat

HEADERS = {"X-Program-Id": "p", "X-Call-Id": "c"}
TOOLS = [{"type": "function", "name": "run", "parameters": {"type": "object"}}]
USER = {"role": "user", "content": "task"}


def create_response(http, call_id, items, **fields):
    body = {"input": items, "tools": TOOLS, "simulation": {"output_tokens": 5}} | fields
    return http.post("/v1/responses", json=body, headers={"X-Call-Id": call_id})


@pytest.mark.parametrize("is_chained", [False, True])
def test_repeat_outlives_a_referenced_item(http, is_chained):
    name = f"chained-{is_chained}"
    items = [USER | {"content": name}]
    first = create_response(http, f"{name}-1", items).raise_for_status()
    items += [{"id": first.json()["output"][0]["id"]}, USER]
    fields = {"previous_response_id": first.json()["id"]} if is_chained else {}
    second = create_response(http, f"{name}-2", items, **fields).raise_for_status()
    http.delete(f"/v1/programs/{first.headers['X-Program-Id']}").raise_for_status()
    assert create_response(http, f"{name}-2", items, **fields).json() == second.json()
    assert create_response(http, f"{name}-3", items, **fields).status_code == 400
    assert create_response(http, f"{name}-2", [*items, USER], **fields).status_code == 400


def test_follow_ups_with_a_reference_differ_by_their_first_item(http):
    parent = create_response(http, "first-item-0", [USER]).raise_for_status().json()
    examples = [{"role": "assistant", "content": "example"}, USER] * 6

    def send_follow_up(word):
        items = [
            USER | {"content": word * 3000},
            *examples,
            {"id": parent["output"][0]["id"]},
            USER,
        ]
        return create_response(http, "first-item-1", items, previous_response_id=parent["id"])

    statuses = [send_follow_up(word).status_code for word in ("apples", "lemons", "apples")]
    assert statuses == [200, 422, 200]


@pytest.mark.parametrize(
    ("path", "body", "field"),
    [
        ("/v1/chat/completions", {"messages": [USER]}, "created"),
        ("/v1/responses", {"input": [USER]}, "created_at"),
    ],
)
def test_call_without_a_stored_creation_time_has_that_of_the_repeat(scripted, path, body, field):
    request = scripted.send("POST", path, body)
    submit = scripted.owner.receive(calls.Submit)
    scripted.owner.send_call(submit, created_unix_s=0)
    assert request.read_json()[1][field] >= submit.created_unix_s > 0


@pytest.mark.parametrize(
    ("changes", "status"),
    [
        ({}, 200),
        ({"metadata": {"attempt": "2"}}, 200),
        ({"truncation": "auto"}, 422),
        ({"tools": [*TOOLS, {"type": "custom", "name": "other"}]}, 422),
        ({"top_k": 1}, 422),
        ({"instructions": "other"}, 422),
    ],
)
@pytest.mark.parametrize("is_follow_up", [False, True])
def test_new_secret_hides_no_other_body_and_keeps_the_id(scripted, changes, status, is_follow_up):
    body = {"input": "a", "instructions": "b", "tools": TOOLS, "tool_choice": "required"}
    if is_follow_up:
        _, parent = admit_call(scripted, RESPONSES_PATH, body, {"X-Program-Id": "p"})
        body["previous_response_id"] = parent["id"]
    submit, first = admit_call(scripted, RESPONSES_PATH, body, HEADERS)
    scripted.gateway.prompts.hash = KeyedHash("another secret")
    stored, body = build_hashes(submit), body | changes
    actual_status, repeat = send_repeat(
        scripted, RESPONSES_PATH, body, HEADERS, stored, response_id=submit.response_id
    )
    assert (actual_status, repeat.get("id")) == (status, first["id"] if status == 200 else None)


def test_repeat_with_a_wrongly_guessed_history_is_streamed(scripted):
    output, owner = {"role": "assistant", "content": "a"}, scripted.owner
    messages = [USER | {"content": "x" * MIN_BODY_BYTES}]
    body = {"messages": messages, "stream": True, "examples": [USER, output, USER]}
    request = scripted.send("POST", CHAT_PATH, body, HEADERS)
    guess = owner.receive(calls.Submit)
    assert guess.wait != calls.Wait.STREAM
    owner.send(calls.Error(guess.request_id, "call_id_reused", "", stored_call=build_hashes(guess)))
    owner.send_call(owner.receive(calls.Submit))
    assert request.read_remaining_events()[-1] == "data: [DONE]"


@pytest.mark.parametrize("path", [CHAT_PATH, "/v1/messages", RESPONSES_PATH])
def test_equal_request_with_other_bytes_is_a_repeat(http, path):
    body = {"input" if path == RESPONSES_PATH else "messages": [USER], "max_tokens": 5}
    headers = {"X-Call-Id": f"other-bytes-{path}"}
    first = http.post(path, content=json.dumps(body), headers=headers).json()
    reordered_body = dict(reversed(body.items())) | {"metadata": {}}
    assert http.post(path, content=json.dumps(reordered_body), headers=headers).json() == first
    stream = http.post(path, content=json.dumps(body | {"stream": True}), headers=headers)
    assert stream.headers["Content-Type"].startswith("text/event-stream")
    assert first["id"] in stream.text


@pytest.mark.parametrize("turn_count", [0, 1, 8])
def test_repeat_outlives_a_reference_in_its_opening(http, turn_count):
    name = f"opening-{turn_count}"
    source = create_response(http, f"{name}-1", [USER | {"content": name}]).raise_for_status()
    turns = [{"role": "assistant", "content": "example" * 400}, USER] * turn_count
    items = [{"id": source.json()["output"][0]["id"]}, USER, *turns]
    first = create_response(http, f"{name}-2", items).raise_for_status()
    http.delete(f"/v1/programs/{source.headers['X-Program-Id']}").raise_for_status()
    assert create_response(http, f"{name}-2", items).json() == first.json()
    assert create_response(http, f"{name}-3", items).status_code == 400
