"""Follow-ups in another program, of long conversations, and after a deletion."""

import pytest

from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.test_cell_outage import send_request
from tests.fault_simulation.test_copied_conversations import TOOLS
from tests.fault_simulation.test_stale_stores import start_fleet
from tests.known_issues.helpers import fetch_response

__all__ = ["start_fleet"]

USER = {"role": "user", "content": "a"}


def build_request(body, program_id=None, call_id=None):
    headers = {"x-program-id": program_id, "x-call-id": call_id}
    headers = {name: value for name, value in headers.items() if value}
    return Request("POST", "/v1/responses", headers, {"max_output_tokens": 2} | body)


@pytest.mark.parametrize("parent_program_id", ["turn-1", None])
@pytest.mark.parametrize("call_id", ["c", None])
def test_follow_up_can_have_its_own_program_id(start_fleet, parent_program_id, call_id):
    fleet = start_fleet()
    parent = send_request(fleet, build_request({"input": "a " * 500}, parent_program_id, "c")).body
    body = {"input": "b", "previous_response_id": parent["id"]}
    response = send_request(fleet, request := build_request(body, "turn-2", call_id))
    assert response.headers["x-program-id"] == "turn-2"
    assert response.body["usage"]["input_tokens"] > parent["usage"]["total_tokens"]
    if call_id:
        send_request(fleet, Request("DELETE", f"/v1/responses/{parent['id']}"))
        assert send_request(fleet, request).body == response.body
        other = send_request(fleet, build_request({"input": "other"}, "turn-0", "c")).body
        body["previous_response_id"] = other["id"]
        assert fetch_response(fleet, build_request(body, "turn-2", call_id)).status == 422


def test_copied_conversation_can_have_more_messages_than_one_request(start_fleet, monkeypatch):
    monkeypatch.setattr("plas.gateway.prompts.MAX_MESSAGE_COUNT", 10)
    monkeypatch.setattr("plas.scheduler.core.submission.MAX_PROMPT_MESSAGES", 20)
    fleet, body, statuses = start_fleet(), {"input": [USER] * 6, "tools": TOOLS}, []
    for _ in range(3):
        statuses.append((response := fetch_response(fleet, build_request(body))).status)
        body["previous_response_id"] = response.body.get("id")
    assert statuses == [200, 200, 400]


def test_reference_to_an_item_of_a_deleted_response_is_rejected(start_fleet):
    fleet, body = start_fleet(), {"input": [USER], "simulation": {"output_tokens": 4}}
    response_ids = []
    for _ in range(3):
        response = send_request(fleet, build_request(body, "p")).body
        response_ids.append(response["id"])
        body["input"] += [{"type": "item_reference", "id": response["output"][0]["id"]}, USER]
    send_request(fleet, Request("DELETE", f"/v1/responses/{response_ids[0]}"))
    assert fetch_response(fleet, build_request(body, "p")).status == 400
