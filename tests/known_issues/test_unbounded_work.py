"""Open bugs in which one event occupies an event loop for an unbounded time."""

from plas.protocol.engines import Dispatch
from plas.scheduler.core import submission
from plas.scheduler.state import host_prompts
from tests.fault_simulation.fleet.history import Request
from tests.known_issues.helpers import fetch_response
from tests.known_issues.marks import check_promise, mark_open_bug, parametrize_trigger
from tests.scheduler.test_deleted_calls import complete_chain

HISTORY_LENGTH = 50
FAN_OUT = 16
RESPONSES_TOOLS = [{"type": "function", "name": "run", "parameters": {"type": "object"}}]


def record_iterated_items(monkeypatch, module, function_name):
    """Return a list that receives each item that the module's generator function yields."""
    items, iterate = [], getattr(module, function_name)

    def iterate_and_record(*arguments):
        for item in iterate(*arguments):
            items.append(item)
            yield item

    monkeypatch.setattr(module, function_name, iterate_and_record)
    return items


def start_fan_out(harness):
    for index in range(FAN_OUT):
        harness.submit(f"branch{index}", parent=f"c{HISTORY_LENGTH - 1}")


@mark_open_bug("each dispatch decodes its whole chain")
def test_redispatch_of_a_fan_out_decodes_its_chain_once(build_harness, monkeypatch):
    harness = build_harness(spec_fields={"is_server": True})
    complete_chain(harness, HISTORY_LENGTH)
    start_fan_out(harness)
    ancestors = record_iterated_items(monkeypatch, host_prompts, "iterate_ancestors")
    harness.restart()
    assert len(harness.host.take_commands(Dispatch)) == FAN_OUT
    with check_promise():
        assert len(ancestors) <= 2 * (HISTORY_LENGTH + FAN_OUT)


@mark_open_bug("each dispatch carries its whole chain if the host lacks its parent")
def test_fan_out_after_a_handover_sends_its_shared_prompt_once(build_harness):
    harness, content = build_harness(spec_fields={"is_server": True}), b"shared text"
    complete_chain(harness, HISTORY_LENGTH, content=content)
    harness.restart()
    start_fan_out(harness)
    dispatches = harness.host.take_commands(Dispatch)
    assert len(dispatches) == FAN_OUT
    with check_promise():
        assert sum(item.prompt_parts.count(content) for item in dispatches) <= 2 * HISTORY_LENGTH


@parametrize_trigger("tools", "a copy into the next program is not checked", [], RESPONSES_TOOLS)
def test_conversation_ends_at_its_size_limit(start_fleet, monkeypatch, tools):
    monkeypatch.setattr(submission, "MAX_CONVERSATION_BYTES", 25_000)
    fleet, body = start_fleet(), {"input": "a" * 10_000, "max_output_tokens": 4, "tools": tools}
    for _ in range(6):
        response = fetch_response(fleet, Request("POST", "/v1/responses", {}, body))
        if response.status != 200:
            break
        body["previous_response_id"] = response.body["id"]
    with check_promise():
        assert response.error_code == "context_length_exceeded"
