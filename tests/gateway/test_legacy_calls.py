"""The repeat of an earlier release's call is looked up and compared as that release stored it."""

import json

import pytest
from msgspec.structs import replace

from plas.gateway.compatible.responses_chain import ResponseId
from plas.gateway.hashing import KeyedHash
from plas.gateway.identifiers import CHAT_PATH, MESSAGES_PATH, RESPONSES_PATH
from plas.gateway.large_bodies import MIN_VALUE_LIMIT
from plas.gateway.legacy.bodies import revert_body
from plas.protocol import calls
from plas.protocol.models import ModelTable
from tests.gateway.stored_calls import admit_call, build_hashes, send_repeat

USER = {"role": "user", "content": "a"}
TEXT = {"type": "input_text", "text": "task"}
IMAGE = {"type": "input_image", "image_url": "data:image/png;base64,AAAA"}
TOOLS = [{"type": "function", "name": "run", "parameters": {"type": "object"}}]
HEADERS = {"X-Program-Id": "p", "X-Call-Id": "c"}


def repeat_call(scripted, path, body, changes, version, parent_prompt=None, has_new_secret=False):
    """Return the status of a request with `changes` for a call of `body` that `version` stored."""
    stored = build_hashes(admit_call(scripted, path, body, HEADERS)[0], version)
    if has_new_secret:
        scripted.gateway.prompts.hash = KeyedHash("another secret")
    return send_repeat(scripted, path, body | changes, HEADERS, stored, parent_prompt)[0]


def build_follow_up(scripted):
    """Return its body, and the prompt of its parent."""
    body = {"input": "a", "tools": TOOLS, "instructions": "same"}
    parent, response = admit_call(scripted, RESPONSES_PATH, body, {"X-Program-Id": "p"})
    return body | {"previous_response_id": response["id"]}, parent.content


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_only_an_upgraded_fleet_looks_in_the_program_that_a_prompt_id_named(scripted, is_upgraded):
    slot_maps, table = scripted.gateway.owners.slot_maps, ModelTable()
    table = replace(table, may_have_earlier_calls=is_upgraded)
    slot_maps.current = replace(slot_maps.current, model_table=table)
    headers = {"X-Call-Id": "k", "x-claude-code-session-id": "s", "x-claude-code-prompt-id": "old"}
    request = scripted.send("POST", MESSAGES_PATH, {"messages": [USER]}, headers)
    submit = scripted.owner.receive(calls.Submit)
    assert (submit.is_lookup, submit.program_id) == (is_upgraded, "old" if is_upgraded else "s")
    scripted.owner.send_error(submit, "program_deleted")
    assert request.read_json()[0] == 410


@pytest.mark.parametrize("content", [[TEXT], [TEXT, IMAGE]])
def test_root_of_release_0_3_0_omits_unread_references(scripted, content):
    user = {"role": "user", "content": content}
    items = [user, {"role": "assistant", "content": "answer"}, user]
    root_submit, _ = admit_call(scripted, RESPONSES_PATH, {"input": items})
    reference = {"id": ResponseId("source", "s", is_stored=True).encode_item_id("msg", 0)}
    body = {"input": [reference, *items]}
    submit, _ = admit_call(scripted, RESPONSES_PATH, body, HEADERS)
    stored = replace(build_hashes(submit, 3), program_id=root_submit.program_id)
    assert send_repeat(scripted, RESPONSES_PATH, body, {"X-Call-Id": "c"}, stored)[0] == 200


def test_root_of_release_0_4_0_separates_the_last_turn_of_an_opening(scripted):
    output = {"role": "assistant", "content": "a"}
    tool_call = {"type": "function_call", "call_id": "i", "name": "run", "arguments": "{}"}
    body = {"input": [output, {"type": "additional_tools", "tools": TOOLS}, tool_call, USER]}
    submit, _ = admit_call(scripted, RESPONSES_PATH, body, HEADERS)
    stored = replace(build_hashes(submit, 4), program_id="prompt-5f70f5b7f05413b7")
    assert send_repeat(scripted, RESPONSES_PATH, body, {"X-Call-Id": "c"}, stored)[0] == 200


def test_release_0_1_0_hashed_max_completion_tokens_of_a_chat_request():
    body = {"messages": [USER], "max_completion_tokens": 5}
    data = json.dumps(body | {"logprobs": True}).encode()
    assert json.loads(revert_body(CHAT_PATH, data, 1)) == body


@pytest.mark.parametrize("version", [1, 2, 3, 4])
@pytest.mark.parametrize(("content", "status"), [("a", 200), ("b", 400)])
def test_repeat_passes_the_limit_on_values(scripted, version, content, status):
    changes = {"messages": [USER | {"content": content}], "metadata": [0] * (MIN_VALUE_LIMIT + 1)}
    assert repeat_call(scripted, CHAT_PATH, {"messages": [USER]}, changes, version) == status


@pytest.mark.parametrize(
    "search_tool",
    [{"type": "web_search"}, {"type": "tool_search", "execution": "client", "parameters": {}}],
)
def test_repeat_keeps_its_id_although_release_0_3_0_omitted_a_search(scripted, search_tool):
    body = {"input": "a", "tools": TOOLS}
    submit, response = admit_call(scripted, RESPONSES_PATH, body, HEADERS)
    body |= {"tools": [*TOOLS, search_tool]}
    _, repeat = send_repeat(scripted, RESPONSES_PATH, body, HEADERS, build_hashes(submit, 3))
    assert repeat["id"] == response["id"]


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
@pytest.mark.parametrize("version", [3, 4, 5])
def test_new_secret_hides_no_other_follow_up(scripted, changes, status, version):
    body, prompt = build_follow_up(scripted)
    assert repeat_call(scripted, RESPONSES_PATH, body, changes, version, prompt, True) == status


@pytest.mark.parametrize(
    ("tools", "version", "status"),
    [(TOOLS, 3, 200), (TOOLS, 4, 400), ([{"type": "function", "name": "other"}], 3, 400)],
)
def test_new_secret_combines_with_an_earlier_translation(scripted, tools, version, status):
    body, prompt = build_follow_up(scripted)
    changes = {"tools": [*tools, {"type": "web_search"}]}  # Version 3 omits the search.
    assert repeat_call(scripted, RESPONSES_PATH, body, changes, version, prompt, True) == status


@pytest.mark.parametrize("version", [3, 4])
@pytest.mark.parametrize(("changes", "status"), [({}, 200), ({"input": "b"}, 422)])
def test_follow_up_outlives_the_secret_and_the_text_of_its_parent(
    scripted, version, changes, status
):
    body = build_follow_up(scripted)[0]
    assert repeat_call(scripted, RESPONSES_PATH, body, changes, version, None, True) == status


@pytest.mark.parametrize(("version", "status"), [(1, 200), (2, 200), (3, 422), (4, 422)])
def test_thinking_budget_is_compared_if_the_release_has_stored_it(scripted, version, status):
    body = {"messages": [USER], "thinking": {"type": "enabled", "budget_tokens": 10}}
    changes = {"thinking": {"type": "enabled", "budget_tokens": 20}}
    assert repeat_call(scripted, MESSAGES_PATH, body, changes, version) == status


@pytest.mark.parametrize(("version", "status"), [(3, 200), (4, 422), (5, 422)])
@pytest.mark.parametrize("field", ["top_k", "previous_response_id"])
def test_forwarded_field_and_parent_are_compared_if_the_release_has_stored_them(
    scripted, field, version, status
):
    body = {"input": "a", "previous_response_id": ResponseId("p", "parent", False, True).encode()}
    other_id = ResponseId("p", "parent", False, True, model_index=1).encode()
    changes = {field: 1 if field == "top_k" else other_id}
    assert repeat_call(scripted, RESPONSES_PATH, body, changes, version, None, True) == status


@pytest.mark.parametrize(("text", "status"), [("a", 200), ("b", 422)])
def test_copied_follow_up_of_release_0_2_0_is_compared_by_its_input(scripted, text, status):
    submit, _ = admit_call(scripted, RESPONSES_PATH, {"input": "a"}, HEADERS)
    parent_id = ResponseId("p", "parent", is_stored=True).encode()
    body = {"input": text, "instructions": "new", "previous_response_id": parent_id}
    assert (
        send_repeat(scripted, RESPONSES_PATH, body, HEADERS, build_hashes(submit, 2))[0] == status
    )


FORK_BODY = {"input": "next", "previous_response_id": ResponseId("a", "1", True, True).encode()}
FORK_HEADERS = {"X-Session-Id": "b", "X-Call-Id": "2"}


def test_fork_finds_the_call_of_release_0_3_0_in_the_parent_program(scripted):
    headers = FORK_HEADERS | {"X-Session-Id": "a"}
    submit, response = admit_call(scripted, RESPONSES_PATH, FORK_BODY, headers)
    repeat = send_repeat(scripted, RESPONSES_PATH, FORK_BODY, FORK_HEADERS, build_hashes(submit, 3))
    assert repeat[1]["id"] == response["id"]


@pytest.mark.parametrize("parent_version", [3, 4, 5])
def test_deleted_call_is_a_fork_only_if_release_0_3_0_had_the_parent(scripted, parent_version):
    owner = scripted.owner
    parent = build_hashes(admit_call(scripted, RESPONSES_PATH, {"input": "a"})[0], parent_version)
    request = scripted.send("POST", RESPONSES_PATH, FORK_BODY, FORK_HEADERS)
    owner.send_error(owner.receive(calls.Submit), "call_not_found")
    owner.send_error(owner.receive(calls.Submit), "program_deleted")
    lookup = owner.receive(calls.Submit)
    assert (lookup.program_id, lookup.call_id) == ("a", "1")
    owner.send(calls.Error(lookup.request_id, "call_id_reused", "", stored_call=parent))
    if parent_version > 3:
        owner.send_call(owner.receive(calls.GetCall))
        owner.send(calls.Prompt(owner.receive(calls.GetPrompt).request_id, []))
        owner.send_call(submit := owner.receive(calls.Submit))
        assert submit.program_id == "b"
    assert request.read_json()[0] == (200 if parent_version > 3 else 410)
