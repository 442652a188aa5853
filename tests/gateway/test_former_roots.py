"""A gateway finds the calls whose root and hashes an earlier fleet version has chosen."""

import pytest
from msgspec.structs import replace

from plas.gateway.compatible.responses_chain import ResponseId
from plas.gateway.identifiers import CHAT_PATH, RESPONSES_PATH
from plas.protocol import calls
from plas.protocol.call_keys import CANONICAL_KEY_VERSION, get_root
from tests.gateway.stored_calls import admit_call, build_hashes, send_repeat, serve_request

BODY = {"messages": [{"content": "a", "role": "user"}], "user": "first"}
HEADERS = {"X-Call-Id": "c"}
FORMER_ROOT = "prompt-55c3af67d93ed853"
"""That of release 0.5.0."""
KIMI_ID = "functions.str_replace_editor:0"
KIMI_CALLS = b'[{"id":"%b","function":{"name":"str_replace_editor"}}]' % KIMI_ID.encode()


def finalize_upgrade(scripted, initial_fleet_version=0):
    slot_maps = scripted.gateway.owners.slot_maps
    slot_maps.current = replace(
        slot_maps.current,
        fleet_version=CANONICAL_KEY_VERSION,
        initial_fleet_version=initial_fleet_version,
    )


def test_call_from_before_the_finalization_is_found_after_it(scripted):
    submit, _ = admit_call(scripted, CHAT_PATH, BODY, HEADERS)
    assert get_root(submit.program_id) == FORMER_ROOT
    finalize_upgrade(scripted)
    assert get_root(admit_call(scripted, CHAT_PATH, BODY, HEADERS)[0].program_id) != FORMER_ROOT
    for changes, status in (({}, 200), ({"stream": False}, 200), ({"seed": 1}, 422)):
        response = send_repeat(scripted, CHAT_PATH, BODY | changes, HEADERS, build_hashes(submit))
        assert response[0] == status


def test_gateway_that_has_missed_the_finalization_learns_it_from_the_shard(scripted):
    request, submits = scripted.send("POST", CHAT_PATH, BODY, HEADERS), []

    def answer_request(submit):
        if submit.is_lookup:
            scripted.owner.send_error(submit, "call_not_found")
            return
        submits.append(submit)
        if submit.root_version < CANONICAL_KEY_VERSION:
            scripted.owner.send_error(submit, "root_outdated")
        else:
            scripted.owner.send_call(submit)

    assert serve_request(scripted, request, answer_request)[0] == 200
    assert [get_root(submit.program_id) == FORMER_ROOT for submit in submits] == [True, False]


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_only_an_upgraded_fleet_looks_under_the_former_root(scripted, is_upgraded):
    finalize_upgrade(scripted, 0 if is_upgraded else CANONICAL_KEY_VERSION)
    scripted.send("POST", CHAT_PATH, BODY, HEADERS)
    submit = scripted.owner.receive(calls.Submit)
    assert (submit.is_lookup, get_root(submit.program_id) == FORMER_ROOT) == (is_upgraded,) * 2
    assert submit.root_version == CANONICAL_KEY_VERSION
    scripted.owner.send_error(submit, "program_deleted")


@pytest.mark.parametrize("version", [4, 5])
def test_long_kimi_id_has_no_tag_in_a_call_of_release_0_4_0(scripted, version):
    submit, _ = admit_call(scripted, CHAT_PATH, BODY, HEADERS)
    stored, request = build_hashes(submit, version), scripted.send("POST", CHAT_PATH, BODY, HEADERS)

    def answer_request(submit):
        if submit.is_inferred:
            error = calls.Error(submit.request_id, "call_id_reused", "", stored_call=stored)
            scripted.owner.send(error)
        else:
            scripted.owner.send_call(submit, tool_calls=KIMI_CALLS)

    [choice] = serve_request(scripted, request, answer_request)[1]["choices"]
    assert (choice["message"]["tool_calls"][0]["id"] == KIMI_ID) == (version == 4)


def test_reference_to_a_long_kimi_id_is_looked_up_under_the_root_of_its_opening(scripted):
    user = {"role": "user", "content": "a"}
    opening_root = get_root(admit_call(scripted, RESPONSES_PATH, {"input": [user]})[0].program_id)
    parent = ResponseId(f"prompt-{'0' * 16}~plas-{'0' * 16}", "parent", True, True)
    items = [user, {"type": "item_reference", "id": parent.encode_item_id("fc", 0)}]
    items.append({"type": "function_call_output", "call_id": KIMI_ID, "output": "b"})
    scripted.send("POST", RESPONSES_PATH, {"input": items}, HEADERS)
    scripted.owner.send_call(scripted.owner.receive(calls.GetCall), tool_calls=KIMI_CALLS)
    lookup = scripted.owner.receive(calls.Submit)
    assert (lookup.is_lookup, get_root(lookup.program_id)) == (True, opening_root)
    scripted.owner.send_error(lookup, "program_deleted")
