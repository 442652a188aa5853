"""Open bugs in which the outage of cell 1 affects the programs or the gateway of another cell."""

import shutil
from itertools import product
from unittest.mock import patch

from plas.admin.resize_connection import resize_fleet
from plas.policy.interface import Rejection
from plas.policy.policy import PlasPolicy
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.test_cell_outage import (
    CONTROL_ROLES,
    RETRY_HEADERS,
    Conversation,
    create_conversation,
    get_cell,
    send_request,
    start_outage,
    start_request,
)
from tests.fault_simulation.test_stale_stores import ROLES, Fleet
from tests.known_issues.helpers import fetch_response
from tests.known_issues.marks import check_promise, mark_open_bug, parametrize_trigger

REQUEST_COUNT = 32


def list_statuses(fleet, requests):
    """Return the status of each request, or None if it has none after 10 s."""
    tasks = [start_request(fleet, request) for request in requests]
    fleet.simulation.run_for(10)
    return [task.result().status if task.done() else None for task in tasks]


def repeat_calls_of_healthy_cell(fleet, path, bodies):
    """Run each call with an ID, and repeat those of cell 0 during an outage of cell 1."""
    fleet.gateway_cell = 0
    requests = [
        Request("POST", path, {"x-call-id": f"c{index}"}, body) for index, body in enumerate(bodies)
    ]
    requests = [r for r in requests if not get_cell(send_request(fleet, r).headers["x-program-id"])]
    assert requests
    start_outage(fleet)
    return list_statuses(fleet, requests)


@parametrize_trigger("is_resizing", "a slot's new shard admits no program until its source answers")
def test_new_conversations_avoid_a_failed_cell(start_fleet, is_resizing):
    fleet = start_fleet(2)
    fleet.gateway_cell = 0
    fleet.start_requests("PUT", "/calls/long", tokens=20_000)  # They keep the resize open.
    fleet.simulation.run_for(2)
    if is_resizing:
        fleet.start_resize(1, 1, 1)
        fleet.simulation.run_for(60)
        assert fleet.read_slot_map(0).resize
    start_outage(fleet, 20)
    conversations = [create_conversation("reply", 1, index) for index in range(8)]
    statuses = list_statuses(fleet, [item.build_request() for item in conversations])
    with check_promise():
        assert statuses.count(200) > len(statuses) / 2


@parametrize_trigger(
    "has_filename", "the gateway first asks the shard that release 0.4.0 would select"
)
def test_repeat_with_a_file_needs_only_its_own_cell_in_a_new_fleet(start_fleet, has_filename):
    part = {"type": "input_file", "file_data": "data:application/pdf;base64,JVBERi0xLjQK"}
    part |= {"filename": "report.pdf"} if has_filename else {}
    contents = ([part, {"type": "input_text", "text": str(i)}] for i in range(REQUEST_COUNT))
    bodies = [{"input": [{"role": "user", "content": c}], "max_output_tokens": 2} for c in contents]
    statuses = repeat_calls_of_healthy_cell(start_fleet(2), "/v1/responses", bodies)
    with check_promise():
        assert set(statuses) == {200}


class FleetWithLateEngines(Fleet):
    has_engines = False

    def _start_process(self, name):
        if self.has_engines or not name.startswith("engine"):
            super()._start_process(name)


@parametrize_trigger("has_takeover", "an epoch above 1 counts as proof of calls of release 0.1.0")
def test_repeat_with_a_cache_key_needs_only_its_own_cell_in_a_new_fleet(start_fleet, has_takeover):
    fleet = start_fleet(2, FleetWithLateEngines)
    if has_takeover:
        fleet.stop(0, ["scheduler"])
        fleet.start()
    fleet.simulation.run_for(10)
    fleet.has_engines = True
    fleet.start()
    fleet.simulation.run_for(10)
    bodies = [
        {"input": str(index), "prompt_cache_key": f"key{index}", "max_output_tokens": 2}
        for index in range(REQUEST_COUNT)
    ]
    statuses = repeat_calls_of_healthy_cell(fleet, "/v1/responses", bodies)
    with check_promise():
        assert set(statuses) == {200}


@parametrize_trigger("has_new_instructions", "the follow-up first goes to the forwarding record")
def test_follow_up_in_a_session_needs_only_the_cell_of_the_session(
    start_fleet, has_new_instructions
):
    fleet = start_fleet(2)
    fleet.gateway_cell = 0
    headers = {
        "x-session-id": create_conversation("session", 0).root,
        "x-program-id": create_conversation("session", 1).root,
    }
    body = {"instructions": "Plan.", "input": "a", "max_output_tokens": 2}
    parent = send_request(
        fleet, Request("POST", "/v1/responses", headers | {"x-call-id": "a"}, body)
    )
    start_outage(fleet)
    body["previous_response_id"] = parent.body["id"]
    body |= {"instructions": "Edit."} if has_new_instructions else {}
    request = Request("POST", "/v1/responses", headers | {"x-call-id": "b"}, body)
    statuses = list_statuses(fleet, [request])
    with check_promise():
        assert statuses == [200]


@parametrize_trigger("starts_before_resize", "it takes the map without its cell for a shrink")
def test_gateway_of_a_readded_cell_belongs_to_that_cell(start_fleet, starts_before_resize):
    fleet = start_fleet(2)
    fleet.stop(1)
    shutil.rmtree(fleet.get_store_path(1))
    fleet.recover(lost_cells=[1])
    fleet.start(1, ["store", "scheduler", "engine", *["gateway"] * starts_before_resize])
    fleet.simulation.run_for(10)
    fleet.run_command(resize_fleet(fleet.config))
    fleet.start()
    fleet.simulation.run_for(10)
    fleet.stop(0, ["scheduler"])
    fleet.simulation.run_for(10)
    fleet.gateway_cell = 1
    status = fetch_response(fleet, Request("GET", "/health")).status
    with check_promise():
        assert status == 200


def start_connected_fleet(start_fleet):
    fleet = start_fleet(2)
    fleet.gateway_cell = 0
    fleet.run_calls("warm-up")  # The gateway connects to both cells.
    return fleet


def add_history(conversation):
    conversation.messages += [{"role": role, "content": "text"} for role in ("assistant", "user")]


@parametrize_trigger("has_history", "the failed cell can have the program of that history")
def test_new_turn_avoids_a_failed_cell(start_fleet, has_history):
    fleet, conversation = start_connected_fleet(start_fleet), create_conversation("session")
    if has_history:
        add_history(conversation)
    start_outage(fleet)
    statuses = list_statuses(fleet, [conversation.build_request()])
    with check_promise():
        assert statuses == [200]


@mark_open_bug("a retry does not say that its first attempt was rejected")
def test_retry_of_a_rejected_conversation_avoids_a_failed_cell(start_fleet):
    fleet, conversation = start_connected_fleet(start_fleet), create_conversation("reply")
    with patch.object(PlasPolicy, "check_admission", return_value=Rejection("backlog", 5.0)):
        assert fetch_response(fleet, conversation.build_request()).status == 429
    start_outage(fleet)
    statuses = list_statuses(fleet, [conversation.build_request(RETRY_HEADERS)])
    with check_promise():
        assert statuses == [200]


@parametrize_trigger("was_resized", "all fallback roots can be in the failed cell")
def test_every_new_conversation_avoids_a_failed_cell(start_fleet, was_resized):
    fleet = start_fleet(1 if was_resized else 2)
    if was_resized:
        fleet.resize(2)
    fleet.gateway_cell = 0
    fleet.run_calls("warm-up")
    start_outage(fleet)
    requests = [Conversation("reply", str(index)).build_request(tokens=1) for index in range(128)]
    statuses = list_statuses(fleet, requests)
    with check_promise():
        assert None not in statuses


@parametrize_trigger("has_history", "the gateway searches the failed cell for a diverted program")
def test_request_for_a_healthy_cell_starts_at_once_during_an_outage(start_fleet, has_history):
    fleet, conversation = start_fleet(2), create_conversation("reply", 0)
    fleet.gateway_cell = 0
    if has_history:
        add_history(conversation)
    for spec in fleet.list_specs(1, CONTROL_ROLES):
        fleet.processes[spec.name].pause(100)
    fleet.restart_process(fleet.list_specs(0, ["gateway"])[0].name)  # It forgets announcements.
    fleet.simulation.run_for(1)
    response = send_request(fleet, conversation.build_request(), 30)
    with check_promise():
        assert response.received_at - response.sent_at < 3


@mark_open_bug("the gateway has missed the announcement, and its search times out")
def test_gateway_that_is_cut_off_does_not_split_a_diverted_program(start_fleet):
    fleet, conversation = start_connected_fleet(start_fleet), create_conversation("reply")
    names = [[spec.name for spec in fleet.list_specs(cell, ROLES)] for cell in (0, 1)]
    fleet.simulation.sockets.blocked |= {*product(*names), *product(*reversed(names))}
    fleet.simulation.run_for(15)
    conversation.run_call(fleet)
    fleet.gateway_cell = 1
    fleet.simulation.call_at(fleet.simulation.now + 10, fleet.simulation.sockets.blocked.clear)
    conversation.run_call(fleet, timeout_s=30)
    with check_promise():
        assert len(set(conversation.program_ids)) == 1
