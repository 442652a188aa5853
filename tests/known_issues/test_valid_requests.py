"""Open bugs in which a valid request fails, or its response lacks something."""

from plas.protocol import calls
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.test_cell_outage import send_request
from tests.fault_simulation.test_copied_conversations import TOOLS as RESPONSES_TOOLS
from tests.known_issues.helpers import fetch_response
from tests.known_issues.marks import check_promise, mark_open_bug, parametrize_trigger

USER = {"role": "user", "content": "a"}
MESSAGE_ITEM = {"type": "message", "role": "assistant", "content": "So"}
REASONING_ITEM = {"type": "reasoning", "content": [{"type": "reasoning_text", "text": "So"}]}


@parametrize_trigger("next_program_id", "a parent must be in the same program", "turn-1", "turn-2")
def test_follow_up_can_have_its_own_program_id(start_fleet, next_program_id):
    fleet, body = start_fleet(), {"input": "a", "max_output_tokens": 2}
    parent = send_request(fleet, Request("POST", "/v1/responses", {"x-program-id": "turn-1"}, body))
    body["previous_response_id"] = parent.body["id"]
    headers = {"x-program-id": next_program_id}
    response = fetch_response(fleet, Request("POST", "/v1/responses", headers, body))
    with check_promise():
        assert response.status == 200, response


@parametrize_trigger("tools", "a copy has the message limit of one request", [], RESPONSES_TOOLS)
def test_conversation_can_have_more_messages_than_one_request(start_fleet, monkeypatch, tools):
    monkeypatch.setattr("plas.gateway.prompts.MAX_MESSAGE_COUNT", 10)
    fleet, body = start_fleet(), {"input": [USER] * 6, "max_output_tokens": 2, "tools": tools}
    parent = send_request(fleet, Request("POST", "/v1/responses", {}, body))
    body["previous_response_id"] = parent.body["id"]
    response = fetch_response(fleet, Request("POST", "/v1/responses", {}, body))
    with check_promise():
        assert response.status == 200, response


@mark_open_bug("a reference inside a cached history is not read again")
def test_reference_to_an_item_of_a_deleted_response_is_rejected(start_fleet):
    fleet, body = start_fleet(), {"input": [USER], "simulation": {"output_tokens": 4}}
    request, response_ids = Request("POST", "/v1/responses", {"x-program-id": "p"}, body), []
    for _ in range(3):
        response = send_request(fleet, request).body
        response_ids.append(response["id"])
        body["input"] += [{"type": "item_reference", "id": response["output"][0]["id"]}, USER]
    send_request(fleet, Request("DELETE", f"/v1/responses/{response_ids[0]}"))
    response = fetch_response(fleet, request)
    with check_promise():
        assert response.status == 400, response


@parametrize_trigger("value", "only a JSON boolean is accepted", True, "yes")
def test_boolean_can_have_a_form_that_servers_accept(start_fleet, value):
    body = {"messages": [USER], "max_tokens": 2, "ignore_eos": value}
    response = fetch_response(start_fleet(), Request("POST", "/v1/chat/completions", {}, body))
    with check_promise():
        assert response.status == 200, response


@parametrize_trigger("item", "only a message can be continued", MESSAGE_ITEM, REASONING_ITEM)
def test_unfinished_final_item_is_continued(scripted, item):
    scripted.send("POST", "/v1/responses", {"input": [USER, item | {"status": "incomplete"}]})
    options = scripted.owner.receive(calls.Submit).sampling.options
    with check_promise():
        assert b'"continue_final_message":true' in bytes(options)
