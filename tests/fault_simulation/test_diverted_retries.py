"""No retry or repeat runs again around a diverted program, in whole fleets on virtual time."""

import pytest

from plas.gateway.identifiers import find_bound_root
from tests.fault_simulation.test_cell_isolation import end_turn
from tests.fault_simulation.test_cell_outage import (
    RETRY_HEADERS,
    Conversation,
    create_conversation,
    end_outage,
    fleet,
    list_ledger_calls,
    send_request,
    start_outage,
    start_request,
)
from tests.fault_simulation.test_stale_stores import start_fleet

__all__ = ["fleet", "start_fleet"]

KIND = "session with tools"


def start_long_call(fleet, conversation, headers=()):
    """Return the task of its client, and the retry."""
    request = conversation.build_request(headers, tokens=2000)
    task = start_request(fleet, request)
    fleet.simulation.run_for(1)
    return task, conversation.build_request(dict(headers) | RETRY_HEADERS, tokens=2000)


def run_side_call(fleet, conversation):
    """It offers no tools, so its program stays active."""
    side_call = Conversation("session", conversation.root)
    side_call.messages = [{"role": "user", "content": "Write a title."}]
    side_call.run_call(fleet)


def count_new_calls(fleet, retry_tasks, known_call_ids):
    fleet.simulation.run_until(lambda: all(task.done() for task in retry_tasks), 60, "no reply")
    assert {task.result().status for task in retry_tasks} == {200}
    return len(set(list_ledger_calls(fleet)) - known_call_ids)


@pytest.mark.parametrize("retry_count", ["1", "invalid"])
def test_diverted_side_call_admits_no_retry_of_the_failed_cell(fleet, retry_count):
    conversation = create_conversation(KIND)
    end_turn(fleet, conversation)
    call_ids = set(list_ledger_calls(fleet))
    first, retry = start_long_call(fleet, conversation)
    start_outage(fleet)
    first.get_loop().kill()
    run_side_call(fleet, conversation)
    retry.headers["x-stainless-retry-count"] = retry_count
    task = start_request(fleet, retry)
    fleet.simulation.run_for(2)
    end_outage(fleet)
    assert count_new_calls(fleet, [task], call_ids) == 2


@pytest.mark.parametrize("case", ["turn", "turn beside a side call", "subagent"])
def test_retry_in_a_diverted_later_turn_waits_for_the_fallback_cell(fleet, case):
    conversation, headers = create_conversation(KIND), {}
    end_turn(fleet, conversation)
    start_outage(fleet)
    if case == "subagent":
        conversation.run_call(fleet)
        conversation, headers = create_conversation(KIND), {"x-claude-code-agent-id": "a"}
    call_ids = set(list_ledger_calls(fleet))
    first, retry = start_long_call(fleet, conversation, headers)
    end_outage(fleet)
    fleet.stop(0, ["scheduler"])
    first.get_loop().kill()
    fleet.simulation.run_for(0.5)
    if has_side_call := case == "turn beside a side call":
        run_side_call(fleet, conversation)
    task = start_request(fleet, retry)
    fleet.simulation.run_for(10)
    fleet.start(0)
    assert count_new_calls(fleet, [task], call_ids) == 1 + has_side_call


@pytest.fixture
def resized_fleet(start_fleet):
    fleet = start_fleet(1)
    fleet.resize(2)
    fleet.gateway_cell = 0
    fleet.run_calls("warm-up")
    return fleet


def list_conversations_of_added_cell(fleet):
    slot_map = fleet.read_slot_map(0)
    conversations = (Conversation(KIND, str(index)) for index in range(24))
    return [item for item in conversations if slot_map.locate_program("t", item.root)[0] == 1]


def send_to_new_gateway(fleet, requests, silence_s=1.5):
    """Return the tasks of `requests`, which the gateway reads before the fleet's slot map."""
    for spec in fleet.list_specs(None, ["scheduler"]):
        fleet.processes[spec.name].pause(silence_s)
    for spec in fleet.list_specs(0, ["gateway"]):
        fleet.restart_process(spec.name)
    fleet.simulation.run_for(1)
    return [start_request(fleet, request) for request in requests]


def test_new_gateway_of_a_resized_fleet_finds_the_call_ids_of_diverted_sessions(resized_fleet):
    fleet, requests = resized_fleet, []
    conversations = list_conversations_of_added_cell(fleet)
    start_outage(fleet)
    for conversation in conversations:
        assert find_bound_root(conversation.run_call(fleet).headers["x-call-id"])
        requests.append(conversation.build_request({"x-call-id": "c"}))
    bodies = [send_request(fleet, request).body for request in requests]
    end_outage(fleet)
    tasks = send_to_new_gateway(fleet, requests)
    fleet.simulation.run_for(10)
    assert [task.result().body for task in tasks] == bodies


@pytest.mark.parametrize("silence_s", [1.5, 9])
def test_new_gateway_of_a_resized_fleet_finds_the_diverted_call_of_a_retry(
    resized_fleet, silence_s
):
    fleet = resized_fleet
    conversation = list_conversations_of_added_cell(fleet)[0]
    start_outage(fleet)
    call_ids = set(list_ledger_calls(fleet))
    first, retry = start_long_call(fleet, conversation)
    end_outage(fleet)
    first.get_loop().kill()
    assert count_new_calls(fleet, send_to_new_gateway(fleet, [retry], silence_s), call_ids) == 1


@pytest.mark.parametrize("silence_s", [1.5, 9])
@pytest.mark.parametrize("header", ["x-session-id", "x-program-id"])
def test_new_gateway_joins_a_retry_that_has_an_ignored_field(fleet, header, silence_s):
    call_ids = set(list_ledger_calls(fleet))
    conversation = Conversation("reply", "name")
    request, retry = (
        conversation.build_request({header: "name"} | headers, tokens=2000)
        for headers in ({}, RETRY_HEADERS)
    )
    request.body["user"] = retry.body["user"] = "alice"
    first = start_request(fleet, request)
    fleet.simulation.run_for(1)
    first.get_loop().kill()
    assert count_new_calls(fleet, send_to_new_gateway(fleet, [retry], silence_s), call_ids) == 1
