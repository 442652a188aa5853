"""A repeat returns its stored result, whatever has happened to the inputs of its request."""

import select

import msgspec
import pytest

from plas.gateway.hashing import KeyedHash
from plas.protocol import calls
from plas.scheduler.core.state import Program
from plas.scheduler.core.submission import RequestError, find_submitted_call
from plas.scheduler.log.records import CallSummary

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


def test_follow_up_is_compared_as_under_the_secret_of_its_parents_id(scripted):
    def receive_submit(call_id, **fields):
        body = {"input": "task", "tools": TOOLS} | fields
        headers = {"X-Program-Id": "p", "X-Call-Id": call_id}
        request = scripted.send("POST", "/v1/responses", body, headers)
        return request, scripted.owner.receive(calls.Submit)

    request, submit = receive_submit("parent")
    scripted.owner.send_call(submit)
    link = {"previous_response_id": request.read_json()[1]["id"]}
    _, stored = receive_submit("child", **link)
    scripted.owner.send_call(stored)
    scripted.gateway.prompts.hash = KeyedHash("another secret")
    request, submit = receive_submit("child", **link)
    scripted.owner.send_error(submit, "call_id_reused")
    lookup = scripted.owner.receive(calls.Submit)
    assert (lookup.is_lookup, lookup.body_hash) == (True, stored.body_hash)
    assert not lookup.body_mac.startswith(stored.body_mac)
    scripted.owner.send_call(lookup)
    assert request.read_json()[0] == 200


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


def repeat_under_new_secret(scripted, body, changes):
    """Return the status of the repeat, whose lookups the scheduler's comparison answers."""
    headers = {"X-Program-Id": "p", "X-Call-Id": "c"}
    first = scripted.send("POST", "/v1/responses", body, headers)
    stored = scripted.owner.receive(calls.Submit)
    scripted.owner.send_call(stored)
    assert first.read_json()[0] == 200
    summary = CallSummary(
        "c", 1, "completed", stored.body_hash, 0, stored.parent, True, b"", b"", 0, (0, 0, 0)
    )
    summary.body_mac, summary.digest = stored.body_mac, b""
    history = {"c": msgspec.msgpack.encode(summary)}
    program = Program("key", "default", "p", 0.0, 0.0, history=history)

    scripted.gateway.prompts.hash = KeyedHash("another secret")
    repeat = scripted.send("POST", "/v1/responses", body | changes, headers)
    while not select.select([repeat.sock], [], [], 0.01)[0]:
        while scripted.owner.has_request():
            submit = scripted.owner.receive(calls.Submit)
            try:
                find_submitted_call(program, submit)
            except RequestError as error:
                scripted.owner.send(error.build_reply(submit.request_id))
            else:
                scripted.owner.send_call(submit)
    return repeat.read_json()[0]


@pytest.mark.parametrize(
    ("changes", "status"),
    [
        ({}, 200),
        ({"truncation": "auto"}, 422),
        ({"tools": [*TOOLS, {"type": "custom", "name": "other"}]}, 422),
    ],
)
def test_new_secret_hides_no_other_body(scripted, changes, status):
    assert repeat_under_new_secret(scripted, {"input": "a", "tools": TOOLS}, changes) == status


@pytest.mark.parametrize(
    ("changes", "status"),
    [
        ({}, 200),
        ({"truncation": "auto"}, 422),
        pytest.param(
            {"tools": [{"type": "function", "name": "other"}]},
            422,
            marks=pytest.mark.xfail(
                strict=True, reason="only a keyed digest identifies the tools of the parent"
            ),
        ),
    ],
)
def test_new_secret_hides_no_other_follow_up(scripted, changes, status):
    body = {"input": "a", "tools": TOOLS}
    parent = scripted.send("POST", "/v1/responses", body, {"X-Program-Id": "p"})
    scripted.owner.send_call(scripted.owner.receive(calls.Submit))
    body["previous_response_id"] = parent.read_json()[1]["id"]
    assert repeat_under_new_secret(scripted, body, changes) == status


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the root of the call hashes the referenced text"
)
def test_repeat_outlives_a_reference_in_its_opening(http):
    source = create_response(http, "opening-1", [USER | {"content": "opening"}]).raise_for_status()
    items = [{"id": source.json()["output"][0]["id"]}, USER]
    first = create_response(http, "opening-2", items).raise_for_status()
    http.delete(f"/v1/programs/{source.headers['X-Program-Id']}").raise_for_status()
    assert create_response(http, "opening-2", items).json() == first.json()
