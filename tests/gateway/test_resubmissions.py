"""A repeat returns its stored result, whatever has happened to the inputs of its request."""

import pytest

from plas.gateway.hashing import KeyedHash
from plas.protocol import calls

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
    assert not stored.body_mac.startswith(lookup.body_mac)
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
