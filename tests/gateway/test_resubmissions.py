"""A repeat returns its stored result, whatever has happened to the inputs of its request."""

import select

import msgspec
import pytest

from plas.gateway.compatible import responses
from plas.gateway.compatible.earlier_translations import restrict_body_mac
from plas.gateway.compatible.requests import TRANSLATION_VERSION
from plas.gateway.compatible.responses_chain import ResponseId
from plas.gateway.hashing import KeyedHash
from plas.protocol import calls
from plas.protocol.call_keys import get_root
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


def repeat_under_new_secret(scripted, body, changes, version=TRANSLATION_VERSION, parent=None):
    """Return the status of the repeat, whose lookups the scheduler's comparison answers.

    The stored call has the MAC of `version`. The prompt of the `Submit` `parent` can be read.
    """
    headers = {"X-Program-Id": "p", "X-Call-Id": "c"}
    first = scripted.send("POST", "/v1/responses", body, headers)
    stored = scripted.owner.receive(calls.Submit)
    scripted.owner.send_call(stored)
    assert first.read_json()[0] == 200
    summary = CallSummary(
        "c", 1, "completed", stored.body_hash, 0, stored.parent, True, b"", b"", 0, (0, 0, 0)
    )
    summary.body_mac, summary.digest = restrict_body_mac(stored.body_mac, version), b""
    history = {"c": msgspec.msgpack.encode(summary)}
    program = Program("key", "default", "p", 0.0, 0.0, history=history)

    scripted.gateway.prompts.hash = KeyedHash("another secret")
    repeat = scripted.send("POST", "/v1/responses", body | changes, headers)
    while not select.select([repeat.sock], [], [], 0.01)[0]:
        while scripted.owner.has_request():
            answer_request(scripted.owner, program, parent)
    return repeat.read_json()[0]


def answer_request(owner, program, parent):
    request = owner.receive(calls.Request)
    if isinstance(request, calls.GetPrompt):
        if parent is None:
            owner.send_error(request, "unknown_dependency")
        else:
            owner.send(calls.Prompt(request.request_id, [calls.PromptPart(parent.content, None)]))
        return
    try:
        if isinstance(request, calls.Submit):
            find_submitted_call(program, request)
    except RequestError as error:
        owner.send(error.build_reply(request.request_id))
    else:
        owner.send_call(request)


@pytest.mark.parametrize(
    ("changes", "status"),
    [
        ({}, 200),
        ({"truncation": "auto"}, 422),
        ({"tools": [*TOOLS, {"type": "custom", "name": "other"}]}, 422),
        ({"top_k": 1}, 422),
    ],
)
def test_new_secret_hides_no_other_body(scripted, changes, status):
    assert repeat_under_new_secret(scripted, {"input": "a", "tools": TOOLS}, changes) == status


@pytest.mark.parametrize(
    ("changes", "status"),
    [
        ({}, 200),
        ({"truncation": "auto"}, 422),
        ({"tools": [{"type": "function", "name": "other"}]}, 422),
        ({"tools": []}, 422),
        ({"input": "b"}, 422),
    ],
)
@pytest.mark.parametrize("version", [3, TRANSLATION_VERSION])
def test_new_secret_hides_no_other_follow_up(scripted, changes, status, version):
    body, parent = build_follow_up(scripted)
    assert repeat_under_new_secret(scripted, body, changes, version, parent) == status


@pytest.mark.parametrize(("changes", "status"), [({}, 200), ({"instructions": "other"}, 422)])
def test_follow_up_is_compared_without_the_text_of_its_parent(scripted, changes, status):
    body = build_follow_up(scripted)[0] | {"tool_choice": "required"}
    assert repeat_under_new_secret(scripted, body, changes) == status


@pytest.mark.parametrize(
    ("tools", "version", "status"),
    [
        (TOOLS, 3, 200),
        (TOOLS, TRANSLATION_VERSION, 400),
        ([{"type": "function", "name": "other"}], 3, 400),
    ],
)
def test_new_secret_combines_with_an_earlier_translation(scripted, tools, version, status):
    body, parent = build_follow_up(scripted)
    changes = {"tools": [*tools, {"type": "web_search"}]}  # Version 3 omits the search.
    assert repeat_under_new_secret(scripted, body, changes, version, parent) == status


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only that text shows its tools")
def test_earlier_follow_up_outlives_the_secret_and_the_text_of_its_parent(scripted):
    assert repeat_under_new_secret(scripted, build_follow_up(scripted)[0], {}, version=3) == 200


def build_body(model_index):
    """Return a follow-up of a response of the model `model_index`."""
    parent_id = ResponseId("p", "parent", is_stored=True, model_index=model_index)
    return {"input": "a", "previous_response_id": parent_id.encode()}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.3.0 did not hash that model")
def test_follow_ups_of_an_earlier_release_differ_by_the_model_of_their_parent(scripted):
    assert repeat_under_new_secret(scripted, build_body(0), build_body(1), version=3) == 422


def test_follow_ups_differ_by_the_model_of_their_parent(scripted):
    assert repeat_under_new_secret(scripted, build_body(0), build_body(1)) == 422
    # The secret does not change again.
    assert repeat_under_new_secret(scripted, build_body(0), build_body(1)) == 422


def build_follow_up(scripted):
    """Return its body, and the `Submit` of its parent."""
    body = {"input": "a", "tools": TOOLS, "instructions": "same"}
    request = scripted.send("POST", "/v1/responses", body, {"X-Program-Id": "p"})
    scripted.owner.send_call(parent := scripted.owner.receive(calls.Submit))
    return body | {"previous_response_id": request.read_json()[1]["id"]}, parent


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.3.0 hashed the referenced text")
def test_repeat_of_an_earlier_release_outlives_a_reference_in_its_opening(scripted, monkeypatch):
    owner, source = scripted.owner, scripted.send("POST", "/v1/responses", {"input": "a"})
    owner.send_call(owner.receive(calls.Submit), text="answer")
    body = {"input": [{"id": source.read_json()[1]["output"][0]["id"]}, USER]}
    with monkeypatch.context() as patch:  # Selects the root as 0.3.0 did.
        patch.setattr(responses, "translate_unresolved_opening", lambda *_: ())
        first = scripted.send("POST", "/v1/responses", body, {"X-Call-Id": "c"})
        owner.send_call(owner.receive(calls.GetCall), text="answer")
        while (stored := owner.receive(calls.Submit)).is_lookup:
            owner.send_error(stored, "call_not_found")
        owner.send_call(stored)
        first.read_json()
    repeat = scripted.send("POST", "/v1/responses", body, {"X-Call-Id": "c"})
    owner.send_error(owner.receive(calls.GetCall), "program_deleted")
    while not select.select([repeat.sock], [], [], 0.01)[0]:
        while owner.has_request():
            lookup = owner.receive(calls.Request)
            if get_root(lookup.program_id) == get_root(stored.program_id):
                owner.send_call(lookup)
            else:
                owner.send_error(lookup, "call_not_found")
    assert repeat.read_json()[0] == 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.3.0 has only a keyed hash of them")
def test_new_secret_hides_no_other_extension_from_a_call_of_an_earlier_release(scripted):
    assert repeat_under_new_secret(scripted, {"input": "a"}, {"top_k": 1}, version=3) == 422
