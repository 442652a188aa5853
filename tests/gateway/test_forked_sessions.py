"""A session has its own call IDs, even if it continues a response of another session."""

import pytest

from plas.gateway.compatible.earlier_translations import restrict_body_mac
from plas.gateway.compatible.responses_chain import ResponseId
from plas.protocol import calls


@pytest.fixture(scope="module")
def cluster(server_cluster):
    return server_cluster


@pytest.mark.parametrize("order", ["abc", "cba"])
def test_forks_run_their_own_calls_once(http, server, order):
    def send_turn(session, call_id, text, previous=None):
        body = {"input": text, "previous_response_id": previous and previous["id"]}
        headers = {"X-Session-Id": order + session, "X-Call-Id": call_id}
        return http.post("/v1/responses", json=body, headers=headers).raise_for_status().json()

    parent, texts = send_turn("a", "1", "start"), {"a": "same", "b": "same", "c": "other"}
    request_count = len(server.requests)
    responses = {name: send_turn(name, "2", texts[name], parent) for name in order}
    assert {name: send_turn(name, "2", texts[name], parent) for name in order} == responses
    assert len(server.requests) == request_count + 3
    http.delete(f"/v1/programs/{order}a").raise_for_status()
    assert send_turn("b", "2", "same", parent) == responses["b"]
    send_turn("c", "3", "end", responses["c"])
    user_texts = [message["content"] for message in server.requests[-1]["messages"][::2]]
    assert user_texts == ["start", "other", "end"]


def test_repeat_finds_the_call_of_an_earlier_release_in_the_parent_program(scripted):
    body = {"input": "next", "previous_response_id": ResponseId("a", "1", True, True).encode()}
    request = scripted.send("POST", "/v1/responses", body, {"X-Session-Id": "b", "X-Call-Id": "2"})
    first = scripted.owner.receive(calls.Submit)
    assert (first.program_id, first.is_lookup) == ("b", True)
    scripted.owner.send_error(first, "call_not_found")
    second = scripted.owner.receive(calls.Submit)
    assert (second.program_id, second.is_lookup) == ("a", True)
    assert second.body_mac == restrict_body_mac(first.body_mac, 3)
    scripted.owner.send_call(second)
    assert request.read_json()[1]["id"] == ResponseId("a", "2", True, True).encode()
