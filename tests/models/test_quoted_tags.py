"""The repeat of a call that quotes a tool call ID finds it, whatever programs exist by then."""

from plas.gateway.tool_call_ids import tag_tool_call_id
from plas.protocol.routing import SUCCESSOR_SEPARATOR
from tests.models.fleet import ALIASES, RETIRED

TOOL_CALL_ID = tag_tool_call_id(f"root{SUCCESSOR_SEPARATOR}{'1' * 16}", "call_1")
USER = {"role": "user", "content": "task"}


def send_messages(fleet, messages, call_id):
    body = {"model": "large", "messages": messages, "max_tokens": 5}
    response = fleet.http.post("/v1/chat/completions", json=body, headers={"X-Call-Id": call_id})
    return response.raise_for_status().headers["X-Program-Id"], response.json()


def send_handoff(fleet):
    quotation = {"role": "assistant", "content": f"I called {TOOL_CALL_ID}"}
    return send_messages(fleet, [USER, quotation, USER], "handoff")


def test_repeat_runs_nothing_after_the_quoted_program_is_created(fleet):
    fleet.start()
    first = send_handoff(fleet)
    tool_call = {"id": TOOL_CALL_ID, "function": {"name": "run", "arguments": "{}"}}
    output = {"role": "assistant", "tool_calls": [tool_call]}
    result = {"role": "tool", "tool_call_id": TOOL_CALL_ID, "content": "done"}
    send_messages(fleet, [USER, output, result], "result")
    assert send_handoff(fleet) == first


def test_repeat_outlives_the_retirement_of_its_model(fleet):
    fleet.start(ALIASES)
    first = send_handoff(fleet)
    assert fleet.reload(RETIRED).returncode == 0
    assert send_handoff(fleet) == first
