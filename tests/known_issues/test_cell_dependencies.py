"""Open bugs in which the outage of cell 1 affects requests that another cell could serve."""

from itertools import product
from unittest.mock import patch

from plas.policy.interface import Rejection
from plas.policy.policy import PlasPolicy
from tests.fault_simulation.test_cell_isolation import list_statuses
from tests.fault_simulation.test_cell_outage import (
    CONTROL_ROLES,
    RETRY_HEADERS,
    create_conversation,
    send_request,
    start_outage,
)
from tests.fault_simulation.test_stale_stores import ROLES
from tests.known_issues.helpers import fetch_response
from tests.known_issues.marks import check_promise, mark_open_bug, parametrize_trigger


def start_connected_fleet(start_fleet):
    fleet = start_fleet(2)
    fleet.gateway_cell = 0
    fleet.run_calls("warm-up")  # The gateway connects to both cells.
    return fleet


def add_history(conversation):
    conversation.messages += [{"role": role, "content": "text"} for role in ("assistant", "user")]


@parametrize_trigger("has_history", "the failed cell can have the program of that history")
def test_history_without_tools_avoids_a_failed_cell(start_fleet, has_history):
    fleet, conversation = start_connected_fleet(start_fleet), create_conversation("session")
    if has_history:
        add_history(conversation)
    start_outage(fleet)
    statuses = list_statuses(fleet, [conversation.build_request()])
    with check_promise():
        assert statuses == [200]


@mark_open_bug("only the failed cell knows that it has rejected the first attempt")
def test_retry_of_a_rejected_conversation_avoids_a_failed_cell(start_fleet):
    fleet, conversation = start_connected_fleet(start_fleet), create_conversation("reply")
    with patch.object(PlasPolicy, "check_admission", return_value=Rejection("backlog", 5.0)):
        assert fetch_response(fleet, conversation.build_request()).status == 429
    start_outage(fleet)
    statuses = list_statuses(fleet, [conversation.build_request(RETRY_HEADERS)])
    with check_promise():
        assert statuses == [200]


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
