"""The outage of cell 1 stalls no program or gateway of cell 0, in whole fleets on virtual time."""

import shutil
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from plas.admin.resize_connection import resize_fleet
from plas.gateway.fallback_roots import derive_fallback_roots, list_fallback_roots
from plas.policy.interface import Rejection
from plas.policy.policy import PlasPolicy
from plas.protocol.slots import CellEntry, build_initial_map, plan_assignment
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.fleet.outages import TurnOutageScenario
from tests.fault_simulation.test_cell_outage import (
    RETRY_HEADERS,
    SLOT_MAP,
    Conversation,
    create_conversation,
    end_outage,
    fleet,
    get_cell,
    list_ledger_calls,
    send_request,
    start_outage,
    start_request,
)
from tests.fault_simulation.test_finalization import finalize_fleet
from tests.fault_simulation.test_stale_stores import Fleet, start_fleet

__all__ = ["fleet", "start_fleet"]

REQUEST_COUNT = 12
FILE_PART = {
    "type": "input_file",
    "file_data": "data:application/pdf;base64,JVBERi0xLjQK",
    "filename": "report.pdf",
}


def list_statuses(fleet, requests):
    """Return the status of each request, or None if it has none after 10 s."""
    tasks = [start_request(fleet, request) for request in requests]
    fleet.simulation.run_for(10)
    return [task.result().status if task.done() else None for task in tasks]


def test_new_conversations_avoid_the_failed_source_of_their_slots(fleet):
    fleet.start_requests("PUT", "/calls/long", tokens=20_000)  # They keep the resize open.
    fleet.simulation.run_for(2)
    fleet.start_resize(1, 1, 1)
    fleet.simulation.run_for(60)
    assert fleet.read_slot_map(0).resize.progress == 1
    start_outage(fleet, 20)
    conversations = [create_conversation(kind) for kind in ("reply", "session", "tool_calls")]
    for conversation in conversations * 2:
        conversation.run_call(fleet)
    request = create_conversation("reply", 1, 1).build_request({"x-call-id": "c"})
    assert list_statuses(fleet, [request]) == [None]  # The source can have admitted that ID.
    end_outage(fleet)
    for conversation in conversations:
        conversation.run_call(fleet)
        assert len(set(conversation.program_ids)) == 1


def test_conversation_whose_first_fallback_roots_share_its_cell_is_diverted(start_fleet):
    fleet = start_fleet(1)
    fleet.resize(2)
    fleet.gateway_cell = 0
    fleet.run_calls("warm-up")
    slot_map = fleet.read_slot_map(0)

    def has_only_failed_roots(conversation):
        roots = (conversation.root, *derive_fallback_roots(slot_map, "t", conversation.root))
        return all(slot_map.locate_program("t", root)[0] == 1 for root in roots)

    candidates = (Conversation(kind, str(i)) for kind in ("reply", "session") for i in range(128))
    conversations = list(filter(has_only_failed_roots, candidates))
    assert {item.kind for item in conversations} == {"reply", "session"}
    start_outage(fleet)
    for conversation in conversations:
        conversation.run_call(fleet)
    end_outage(fleet)
    fleet.resize(3)
    for conversation in conversations:
        conversation.run_call(fleet)
        assert len(set(conversation.program_ids)) == 1


@pytest.mark.parametrize("shard_count", [1, 4])
def test_nearly_every_root_has_a_fallback_in_another_cell_after_a_resize(shard_count):
    initial = build_initial_map([CellEntry(shard_count)])
    weights = {(cell, shard): 1.0 for cell in range(2) for shard in range(shard_count)}
    assignment = plan_assignment(initial.assignment, weights)
    slot_map = replace(initial, assignment=assignment, resized_slot_count=initial.count_slots())
    cell_counts = [
        len({slot_map.locate_program("t", item)[0] for item in (root, *fallback_roots)})
        for root in map(str, range(2000))
        for fallback_roots in [list_fallback_roots(slot_map, "t", root)]
    ]
    assert cell_counts.count(1) <= 1


def test_further_fallback_roots_are_frozen():
    slot_map = replace(SLOT_MAP, resized_slot_count=SLOT_MAP.count_slots())
    assert list_fallback_roots(slot_map, "t", "session") == [
        *derive_fallback_roots(SLOT_MAP, "t", "session"),
        "prompt-985a6c803fed7de6",
        "prompt-6c59271f56c53b9a",
    ]


def end_turn(fleet, conversation):
    request = conversation.build_request()
    del request.body["simulation"]["tool_calls"]
    conversation.add_reply(send_request(fleet, request))


@pytest.mark.parametrize("kind", ["session with tools", "tool_calls"])
def test_new_turns_of_an_agent_avoid_a_failed_cell(fleet, kind):
    conversation = create_conversation(kind)
    conversation.run_call(fleet)
    end_turn(fleet, conversation)
    start_outage(fleet)
    for has_returned in (False, True):
        conversation.run_call(fleet)
        if has_returned:
            end_outage(fleet)
        end_turn(fleet, conversation)
    conversation.run_call(fleet)
    program_ids = conversation.program_ids
    assert list(map(get_cell, program_ids)) == [1, 1, 0, 0, 0, 0, 1]
    assert program_ids[:6:2] == program_ids[1::2]
    assert len(set(program_ids)) == 4


@pytest.mark.parametrize("kind", ["session with tools", "tool_calls"])
@pytest.mark.parametrize("has_returned", [False, True])
def test_retry_of_a_diverted_turn_joins_it(fleet, kind, has_returned):
    conversation = create_conversation(kind)
    end_turn(fleet, conversation)
    call_ids = set(list_ledger_calls(fleet))
    start_outage(fleet)
    request = conversation.build_request(tokens=2000)
    first = start_request(fleet, request)
    fleet.simulation.run_for(1)
    if has_returned:
        end_outage(fleet)
    first.get_loop().kill()
    fleet.simulation.run_for(1)
    request.headers |= RETRY_HEADERS
    response = send_request(fleet, request, timeout_s=30)
    assert get_cell(response.headers["x-program-id"]) == 0
    assert set(list_ledger_calls(fleet)) - call_ids == {response.headers["x-call-id"]}


def test_assistant_prefill_is_not_a_new_turn(fleet):
    conversation = create_conversation("session with tools")
    conversation.run_call(fleet)
    start_outage(fleet)
    conversation.messages.append({"role": "assistant", "content": "Next,"})
    task = start_request(fleet, conversation.build_request())
    fleet.simulation.run_for(5)
    end_outage(fleet)
    assert task.result().headers["x-program-id"] == conversation.program_ids[0]


def test_promises_hold_for_agents_with_several_turns_under_a_seeded_outage():
    TurnOutageScenario(2).run()


def build_attempt(conversation, retry_count):
    return conversation.build_request({"x-stainless-retry-count": str(retry_count)})


def reject_attempts(fleet, conversation, attempt_count):
    with patch.object(PlasPolicy, "check_admission", return_value=Rejection("backlog", 5.0)):
        for retry_count in range(attempt_count):
            assert list_statuses(fleet, [build_attempt(conversation, retry_count)]) == [429]


@pytest.mark.parametrize("kind", ["reply", "session with tools"])
def test_retry_of_a_rejected_diverted_conversation_is_diverted(fleet, kind):
    conversation = create_conversation(kind)
    if "tools" in kind:
        end_turn(fleet, conversation)
    start_outage(fleet)
    reject_attempts(fleet, conversation, 2)
    fleet.restart_process(fleet.list_specs(0, ["gateway"])[0].name)
    fleet.simulation.run_for(2)
    create_conversation("reply", 1, 1).run_call(fleet, 10)  # The new gateway finds the cell out.
    response = send_request(fleet, build_attempt(conversation, 2))
    assert get_cell(response.headers["x-program-id"]) == 0


def test_retry_waits_unless_its_previous_attempt_was_rejected(fleet):
    conversation = create_conversation("reply")
    start_outage(fleet)
    reject_attempts(fleet, conversation, 1)
    requests = [build_attempt(conversation, count) for count in (2, "x", "9" * 30)]
    assert list_statuses(fleet, requests) == [None] * 3
    send_request(fleet, build_attempt(conversation, 1))
    assert list_statuses(fleet, [build_attempt(conversation, 1)]) == [None]


class FleetWithLateEngines(Fleet):
    has_engines = False

    def _start_process(self, name):
        if self.has_engines or not name.startswith("engine"):
            super()._start_process(name)


def patch_first_map(monkeypatch, fleet_version):
    """Make `plas init` store the map of release 0.5.0, or with 0 that of an earlier one."""

    def build_map(slot_map, **fields):
        fields |= {"fleet_version": fleet_version, "initial_fleet_version": 0}
        return replace(slot_map, **fields)

    monkeypatch.setattr("plas.admin.initialize.PROTOCOL_VERSION", 5)
    monkeypatch.setattr("plas.admin.initialize.replace", build_map)


@pytest.mark.parametrize("history", ["new", "upgraded", "finalized"])
def test_fleet_from_0_5_0_on_makes_no_lookup_for_older_releases(start_fleet, monkeypatch, history):
    if history != "new":
        patch_first_map(monkeypatch, 5)
    fleet = start_fleet(2, FleetWithLateEngines)
    fleet.gateway_cell = 0
    fleet.stop(0, ["scheduler"])  # The first model table takes the takeover for a sign of 0.1.0.
    fleet.start()
    fleet.simulation.run_for(10)
    fleet.has_engines = True
    fleet.start()
    fleet.simulation.run_for(10)
    if history == "finalized":
        finalize_fleet(fleet)
    requests = []
    for index in range(REQUEST_COUNT):
        content = [FILE_PART, {"type": "input_text", "text": str(index)}]
        for fields in (
            {"input": [{"role": "user", "content": content}]},
            {"input": str(index), "prompt_cache_key": f"key{index}"},
        ):
            body = fields | {"max_output_tokens": 2}
            requests.append(Request("POST", "/v1/responses", {"x-call-id": "c"}, body))
    requests = [r for r in requests if not get_cell(send_request(fleet, r).headers["x-program-id"])]
    start_outage(fleet)
    assert set(list_statuses(fleet, requests)) == {200}


@pytest.mark.parametrize("fleet_version", [0, 5])
def test_finalization_and_recovery_keep_the_origin(start_fleet, monkeypatch, fleet_version):
    patch_first_map(monkeypatch, fleet_version)
    fleet = start_fleet(2)
    fleet.run_calls()
    backup_path = fleet.back_up(1)
    finalize_fleet(fleet)
    assert fleet.read_slot_map(0).may_have_legacy_calls() == (not fleet_version)
    fleet.stop(1)
    fleet.restore(1, backup_path)
    fleet.start(1, ["store"])
    fleet.recover()
    assert fleet.read_slot_map(1).may_have_legacy_calls() == (not fleet_version)


def test_repeat_in_an_older_fleet_avoids_the_failed_cell_of_its_legacy_root(
    start_fleet, monkeypatch
):
    patch_first_map(monkeypatch, 0)
    fleet = start_fleet(2)
    fleet.gateway_cell = 0
    contents = ([FILE_PART, {"type": "input_text", "text": str(i)}] for i in range(REQUEST_COUNT))
    bodies = ({"input": [{"role": "user", "content": c}], "max_output_tokens": 2} for c in contents)
    requests = [Request("POST", "/v1/responses", {"x-call-id": "c"}, body) for body in bodies]
    requests = [r for r in requests if not get_cell(send_request(fleet, r).headers["x-program-id"])]
    start_outage(fleet)
    assert set(list_statuses(fleet, requests)) == {200}
    for request in requests:
        request.headers["x-call-id"] = "new"
    assert set(list_statuses(fleet, requests)) == {200, None}


def build_session_request(call_id, session_cell=0, program_cell=1, **fields):
    headers = {"x-program-id": create_conversation("session", program_cell, 1).root}
    if session_cell is not None:
        headers["x-session-id"] = create_conversation("session", session_cell).root
    body = {"instructions": call_id, "input": call_id, "max_output_tokens": 2, **fields}
    return Request("POST", "/v1/responses", headers | {"x-call-id": call_id}, body)


def test_follow_up_with_new_instructions_never_asks_the_cell_of_its_program_id(fleet):
    parent = send_request(fleet, build_session_request("a"))
    for spec in fleet.list_specs(1, ["scheduler"]):
        fleet.processes[spec.name].pause(100)
    request = build_session_request("b", previous_response_id=parent.body["id"])
    assert send_request(fleet, request, 2).body == send_request(fleet, request, 2).body


def test_call_without_a_parent_avoids_the_failed_cell_of_its_program_id(fleet):
    first = send_request(fleet, build_session_request("a"))
    start_outage(fleet)
    assert send_request(fleet, build_session_request("a")).body == first.body
    send_request(fleet, build_session_request("b"))


def test_program_that_began_without_a_session_avoids_the_failed_cell_of_a_later_one(fleet):
    parent = send_request(fleet, build_session_request("a", None, 0))
    start_outage(fleet)
    send_request(fleet, build_session_request("b", 1, 0, previous_response_id=parent.body["id"]))


def test_first_call_waits_for_the_cell_of_its_program_id_and_joins_its_session(fleet):
    start_outage(fleet)
    task = start_request(fleet, build_session_request("a"))
    fleet.simulation.run_for(5)
    assert not task.done()
    end_outage(fleet)
    assert send_request(fleet, build_session_request("a", None)).body == task.result().body
    start_outage(fleet)
    send_request(fleet, build_session_request("b"))


@pytest.mark.parametrize("first_session_cell", [None, 0, 1])
def test_repeat_is_found_after_the_deletion_of_its_parent(fleet, first_session_cell):
    parent_id = send_request(fleet, build_session_request("a", first_session_cell)).body["id"]
    request = build_session_request("b", previous_response_id=parent_id)
    first = send_request(fleet, request)
    send_request(fleet, Request("DELETE", f"/v1/responses/{parent_id}"))
    assert send_request(fleet, request).body == first.body


def test_gateway_of_a_readded_cell_belongs_to_that_cell(start_fleet):
    fleet = start_fleet(2)
    fleet.stop(1)
    shutil.rmtree(fleet.get_store_path(1))
    fleet.recover(lost_cells=[1])
    fleet.start(1)
    fleet.simulation.run_for(10)
    fleet.run_command(resize_fleet(fleet.config))
    fleet.simulation.run_for(10)
    fleet.stop(0, ["scheduler"])
    fleet.simulation.run_for(10)
    fleet.gateway_cell = 1
    assert list_statuses(fleet, [Request("GET", "/health")]) == [200]
