"""Open bugs in which a valid request fails, or its response lacks something."""

from plas.protocol import calls
from tests.fault_simulation.fleet.history import Request
from tests.known_issues.helpers import fetch_response
from tests.known_issues.marks import check_promise, parametrize_trigger

USER = {"role": "user", "content": "a"}
MESSAGE_ITEM = {"type": "message", "role": "assistant", "content": "So"}
REASONING_ITEM = {"type": "reasoning", "content": [{"type": "reasoning_text", "text": "So"}]}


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
