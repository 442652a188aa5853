"""New conversations go to another cell while theirs is out, in whole fleets on virtual time."""

import json
import random
import time
from copy import deepcopy
from itertools import count, islice, product
from urllib.parse import quote

import pytest

from plas.gateway.compatible.programs import derive_root
from plas.gateway.fallback_roots import derive_fallback_roots
from plas.gateway.submission.diversion import Diversion
from plas.protocol.slots import CellEntry, build_initial_map
from plas.scheduler.core import diversions
from plas.scheduler.shard import Shard
from tests.fault_simulation.fleet import checks
from tests.fault_simulation.fleet.agents import TOOLS
from tests.fault_simulation.fleet.event_loop import Process
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.fleet.http_client import HttpClient
from tests.fault_simulation.fleet.outages import OutageScenario
from tests.fault_simulation.test_stale_stores import ROLES, start_fleet

__all__ = ["start_fleet"]

KINDS = ("reply", "tool_calls", "session", "session with tools", "responses")
CONTROL_ROLES = ("store", "scheduler")
RETRY_HEADERS = {"x-stainless-retry-count": "1"}
SLOT_MAP = build_initial_map([CellEntry(1)] * 2)


def start_request(fleet, request):
    """Send `request` once, and return its task."""
    client = HttpClient(fleet, "t", random.Random(0))
    return Process(fleet.simulation, "clients").start(client._send_request(request)).main_task


def send_request(fleet, request, timeout_s=5):
    task = start_request(fleet, request)
    fleet.simulation.run_until(task.done, timeout_s, "no reply")
    assert task.result().status == 200, task.result()
    return task.result()


def get_cell(program_id):
    return SLOT_MAP.locate_program("t", program_id)[0]


class Conversation:
    def __init__(self, kind, name):
        self.kind, self.program_ids, self._response_id = kind, [], None
        self.headers = {"x-session-id": name} if "session" in kind else {}
        self.messages = [{"role": "user", "content": f"task {name}"}]
        opening = json.dumps(self.messages[0], separators=(",", ":"))
        self.root = name if "session" in kind else derive_root("t", [opening.encode()])

    def build_request(self, headers=(), tokens=8):
        body, path = {"simulation": {"output_tokens": tokens}}, "/v1/chat/completions"
        if self.kind == "responses":
            body |= {"input": self.messages[-1:], "previous_response_id": self._response_id}
            path = "/v1/responses"
        else:
            body["messages"] = deepcopy(self.messages)
        if "tool" in self.kind:
            body["tools"] = TOOLS
            body["simulation"]["tool_calls"] = [{"name": "run", "arguments": {}}]
        return Request("POST", path, self.headers | dict(headers), body)

    def add_reply(self, response):
        self.program_ids.append(response.headers["x-program-id"])
        self._response_id, follow_up = response.body["id"], {"role": "user", "content": "more"}
        for choice in response.body.get("choices", ()):
            self.messages.append(choice["message"])
            for call in choice["message"].get("tool_calls") or ():
                follow_up = {"role": "tool", "tool_call_id": call["id"], "content": "done"}
        self.messages.append(follow_up)

    def run_call(self, fleet, timeout_s=5):
        self.add_reply(response := send_request(fleet, self.build_request(), timeout_s))
        return response


def create_conversation(kind, cell=1, skipped_count=0):
    """Return a new conversation whose root is in `cell`."""
    conversations = (Conversation(kind, f"{kind} {index}") for index in count())
    matches = (item for item in conversations if get_cell(item.root) == cell)
    return next(islice(matches, skipped_count, None))


def list_ledger_calls(fleet):
    fleet.simulation.run_for(3)
    return [call_id for _, call_id in checks.read_ledgers(fleet.ledger_directory)]


@pytest.fixture
def fleet(start_fleet):
    fleet = start_fleet(2)
    fleet.gateway_cell = 0
    fleet.run_calls("warm-up")  # The gateway connects to both cells.
    return fleet


def start_outage(fleet, duration_s=8):
    fleet.stop(1, CONTROL_ROLES)
    fleet.simulation.run_for(duration_s)


def end_outage(fleet):
    fleet.start(1)
    fleet.simulation.run_for(8)


@pytest.mark.parametrize("kind", KINDS)
def test_diverted_program_is_found_after_the_outage_restarts_and_a_resize(fleet, kind):
    conversation = create_conversation(kind)
    fleet.stop(1)
    fleet.simulation.run_for(0.1)
    first_request = conversation.build_request()
    first = conversation.run_call(fleet, timeout_s=7)
    conversation.run_call(fleet)
    end_outage(fleet)
    fleet.gateway_cell = 1
    conversation.run_call(fleet)
    fleet.stop()
    fleet.start()
    fleet.simulation.run_for(100)
    conversation.run_call(fleet)
    fleet.gateway_cell = 0
    for cell_count in (3, 1):
        fleet.resize(cell_count)
        conversation.run_call(fleet)
    [program_id] = set(conversation.program_ids)
    assert get_cell(program_id) == 0
    first_request.headers["x-call-id"] = first.headers["x-call-id"]
    assert send_request(fleet, first_request).body == first.body
    assert send_request(fleet, Request("GET", f"/v1/programs/{program_id}")).body["call_count"] == 6


@pytest.mark.parametrize("kind", ["reply", "session"])
def test_diverted_program_is_found_after_the_removal_of_its_cell(fleet, kind):
    fleet.gateway_cell = 1
    fleet.stop(0, CONTROL_ROLES)
    fleet.simulation.run_for(8)
    conversations = [create_conversation(kind, 0, index) for index in range(6)]
    for conversation in conversations:
        conversation.run_call(fleet)
    fleet.start(0)
    fleet.gateway_cell = 0
    fleet.resize(1, 2)
    fleet.stop()
    fleet.start()
    fleet.simulation.run_for(8)
    for conversation in conversations:
        conversation.run_call(fleet)
        assert len(set(conversation.program_ids)) == 1


@pytest.mark.parametrize("fault", ["pause", "store"])
def test_new_conversations_and_the_engines_of_a_silent_cell_move_within_15_s(fleet, fault):
    if fault == "store":
        fleet.stop(1, ["store"])
    for spec in fleet.list_specs(1, CONTROL_ROLES if fault == "pause" else ()):
        fleet.processes[spec.name].pause(100)
    fleet.simulation.run_for(14)
    for kind in KINDS:
        create_conversation(kind).run_call(fleet, timeout_s=1)
    assert send_request(fleet, Request("GET", "/v1/cluster?cell=0")).body["engine_count"] == 2


def test_failover_of_a_scheduler_diverts_nothing(fleet):
    fleet.stop(1, ["scheduler"])
    fleet.simulation.run_for(0.1)
    conversation = create_conversation("reply")
    task = start_request(fleet, conversation.build_request())
    fleet.simulation.run_for(1)
    end_outage(fleet)
    assert get_cell(task.result().headers["x-program-id"]) == 1


def test_existing_programs_retries_and_calls_with_an_id_wait_for_their_cell(fleet):
    conversations = [create_conversation(kind) for kind in KINDS]
    for conversation in conversations:
        conversation.run_call(fleet)
    before_outage_unix_s = time.time()
    start_outage(fleet)
    # A side call of an existing session looks like a new conversation, and is diverted.
    side_call = Conversation("session", conversations[2].headers["x-session-id"])
    side_call.messages = [{"role": "user", "content": "Write a title."}]
    side_call.run_call(fleet)
    requests = [conversation.build_request() for conversation in conversations]
    for index, headers in enumerate(
        [
            RETRY_HEADERS,
            {"x-call-id": "c"},
            {"x-plas-request-id": "without a time"},
            {"x-plas-request-id": "resent", "x-plas-request-time": str(before_outage_unix_s)},
            {"x-plas-request-id": "invalid", "x-plas-request-time": "now"},
        ],
        start=1,
    ):
        requests += [create_conversation(kind, 1, index).build_request(headers) for kind in KINDS]
    requests.append(create_conversation("session", 1, 9).build_request({"x-openai-subagent": "a"}))
    tasks = [start_request(fleet, request) for request in requests]
    fleet.simulation.run_for(10)
    assert not any(task.done() for task in tasks)
    end_outage(fleet)
    program_ids = [task.result().headers["x-program-id"] for task in tasks]
    assert set(map(get_cell, program_ids)) == {1}
    assert program_ids[: len(KINDS)] == [item.program_ids[0] for item in conversations]


@pytest.mark.parametrize("kind", ["reply", "session"])
@pytest.mark.parametrize("repeat", ["sdk", "proxy", "unmarked"])
@pytest.mark.parametrize("has_returned", [False, True])
def test_repeat_of_a_diverted_call_joins_it(fleet, kind, repeat, has_returned):
    start_outage(fleet)
    headers = {"x-plas-request-id": "1", "x-plas-request-time": str(time.time())}
    request = create_conversation(kind).build_request(headers if repeat == "proxy" else {}, 2000)
    first = start_request(fleet, request)
    fleet.simulation.run_for(1)
    if has_returned:
        end_outage(fleet)
    first.get_loop().kill()
    fleet.simulation.run_for(1)
    request.headers |= RETRY_HEADERS if repeat == "sdk" else {}
    response = send_request(fleet, request, timeout_s=30)
    assert get_cell(response.headers["x-program-id"]) == 0
    assert set(list_ledger_calls(fleet)) == {"warm-up", response.headers["x-call-id"]}


def test_existing_program_does_not_join_another_cell_that_knows_its_last_reply(fleet):
    other, conversation = create_conversation("reply", 0), create_conversation("reply")
    for _ in range(2):
        other.run_call(fleet)
    conversation.messages += other.messages[1:]
    start_outage(fleet)
    task = start_request(fleet, conversation.build_request())
    fleet.simulation.run_for(5)
    end_outage(fleet)
    assert get_cell(task.result().headers["x-program-id"]) == 1


def test_diverted_session_keeps_its_subagents_and_a_rewritten_history(fleet):
    start_outage(fleet)
    conversation = create_conversation("session")
    conversation.run_call(fleet)
    subagent = create_conversation("session")
    subagent.headers["x-claude-code-agent-id"] = "a"
    subagent.run_call(fleet)
    end_outage(fleet)
    conversation.messages[0]["content"] = "a summary"
    conversation.run_call(fleet)
    assert len({*conversation.program_ids, *subagent.program_ids}) == 1


def test_follow_up_waits_for_the_cell_of_its_diverted_program(fleet):
    start_outage(fleet)
    conversation, other = create_conversation("reply"), create_conversation("reply", 1, 1)
    conversation.run_call(fleet)
    end_outage(fleet)
    fleet.gateway_cell = 1
    other.run_call(fleet)
    ended = create_conversation("session", 1, 1)
    ended.run_call(fleet)
    send_request(fleet, Request("POST", f"/v1/programs/{quote(ended.root)}/finish"))
    fleet.stop(0, CONTROL_ROLES)
    task = start_request(fleet, conversation.build_request())
    fleet.simulation.run_for(10)
    other.run_call(fleet)
    ended.run_call(fleet)
    create_conversation("session").run_call(fleet)
    fleet.start(0)
    fleet.simulation.run_until(task.done, 10, "no reply")
    assert task.result().headers["x-program-id"] == conversation.program_ids[0]


@pytest.mark.parametrize("kind", ["reply", "session"])
def test_gateway_that_was_cut_off_with_the_cell_finds_a_diverted_program(fleet, kind):
    names = [[spec.name for spec in fleet.list_specs(cell, ROLES)] for cell in (0, 1)]
    pairs = {*product(*names), *product(*reversed(names))}
    fleet.simulation.sockets.blocked |= pairs
    fleet.simulation.run_for(15)
    conversation = create_conversation(kind)
    conversation.run_call(fleet)
    fleet.gateway_cell = 1
    fleet.simulation.call_at(fleet.simulation.now + 0.1, fleet.simulation.sockets.blocked.clear)
    conversation.run_call(fleet, timeout_s=10)
    assert len(set(conversation.program_ids)) == 1


@pytest.mark.parametrize("kind", ["reply", "session"])
def test_retry_waits_for_a_cell_whose_announcement_its_gateway_has_missed(fleet, kind):
    fleet.stop(1)
    fleet.simulation.run_for(8)
    request = create_conversation(kind).build_request(tokens=2000)
    first = start_request(fleet, request)
    fleet.simulation.run_for(1)
    first.get_loop().kill()
    fleet.simulation.run_for(1)
    fleet.stop(0, ["store", "scheduler", "gateway"])
    end_outage(fleet)
    fleet.gateway_cell = 1
    request.headers |= RETRY_HEADERS
    retry = start_request(fleet, request)
    fleet.simulation.run_for(10)
    fleet.start(0)
    fleet.simulation.run_until(retry.done, 30, "no reply")
    assert set(list_ledger_calls(fleet)) == {"warm-up", retry.result().headers["x-call-id"]}


def test_retry_is_admitted_while_a_fallback_without_diverted_programs_is_out(fleet):
    fleet.simulation.run_for(15)
    start_outage(fleet)
    response = send_request(fleet, create_conversation("reply", 0).build_request(RETRY_HEADERS))
    assert get_cell(response.headers["x-program-id"]) == 0


def test_new_program_with_a_history_is_admitted_while_its_fallback_is_out(fleet):
    start_outage(fleet)
    conversation = create_conversation("reply", 0)
    conversation.messages += [{"role": role, "content": "text"} for role in ("assistant", "user")]
    assert get_cell(conversation.run_call(fleet).headers["x-program-id"]) == 0


def test_call_needs_one_request_unless_programs_were_diverted_recently(fleet, monkeypatch):
    monkeypatch.setattr(diversions, "DIVERSION_TIMEOUT_S", 100.0)
    requests, handle_request = [], Shard.handle_request

    def record_request(shard, peer, request, *arguments):
        requests.append(request)
        handle_request(shard, peer, request, *arguments)

    def count_requests(conversation):
        requests.clear()
        conversation.run_call(fleet)
        return len(requests)

    monkeypatch.setattr(Shard, "handle_request", record_request)
    existing = create_conversation("session")
    assert count_requests(existing) == 1
    start_outage(fleet)
    create_conversation("reply").run_call(fleet)
    end_outage(fleet)
    fleet.simulation.run_for(65)
    assert (count_requests(existing), count_requests(create_conversation("session", 1, 1))) == (
        1,
        3,
    )
    fleet.simulation.run_for(100)
    assert count_requests(create_conversation("session", 1, 2)) == 1


def test_fallback_roots_are_frozen_and_in_other_cells():
    assert derive_fallback_roots(SLOT_MAP, "t", "session", 2) == [
        "prompt-68ce00d4f9b9ae05",
        "prompt-639c9b5e4472a38a",
    ]
    for root in map(str, range(100)):
        assert get_cell(root) not in map(get_cell, derive_fallback_roots(SLOT_MAP, "t", root))


def test_promises_hold_under_seeded_outages_of_cells():
    assert sum(OutageScenario(seed).run()["diverted"] for seed in range(4)) > 0


def test_diverted_program_is_found_in_a_moving_slot_soon_after_the_outage():
    OutageScenario(190).run()


def test_gateway_that_was_paused_with_its_cell_finds_a_diverted_program():
    OutageScenario(630008).run()


def test_outage_simulation_catches_a_missing_search(monkeypatch):
    monkeypatch.setattr(Diversion, "_probe_fallbacks", lambda *_, **__: iter(()))
    with pytest.raises(AssertionError, match=r"P3: .* has left program"):
        for seed in range(20):
            OutageScenario(seed).run()


def test_follow_up_with_an_id_stays_in_the_diverted_program_of_its_session(fleet):
    start_outage(fleet)
    conversation = create_conversation("session")
    conversation.kind = "responses"
    conversation.run_call(fleet)
    for index in range(3):
        if index == 2:
            end_outage(fleet)
        request = conversation.build_request({"x-call-id": f"call-{index}"})
        conversation.add_reply(response := send_request(fleet, request))
        assert send_request(fleet, request).body == response.body
    assert len(set(conversation.program_ids)) == 1


def split_cells(fleet):
    """Cut the gateway of cell 0 off from cell 1, whose own gateway still reaches both cells."""
    [gateway] = fleet.list_specs(0, ["gateway"])
    names = [spec.name for spec in fleet.list_specs(1, ROLES)]
    fleet.simulation.sockets.blocked |= {
        *product([gateway.name], names),
        *product(names, [gateway.name]),
    }
    fleet.simulation.run_for(80)


@pytest.mark.parametrize("first_cell", [0, 1])
def test_resend_runs_once_if_only_one_of_its_gateways_reaches_the_cell(fleet, first_cell):
    split_cells(fleet)
    headers = {"x-plas-request-id": "1", "x-plas-request-time": str(time.time())}
    request = create_conversation("reply").build_request(headers, tokens=2000)
    fleet.gateway_cell = first_cell
    first = start_request(fleet, request)
    fleet.simulation.run_for(2)
    first.get_loop().kill()
    fleet.gateway_cell = 1 - first_cell
    resend = start_request(fleet, request)
    fleet.simulation.run_for(5)
    fleet.simulation.sockets.blocked.clear()
    fleet.simulation.run_until(resend.done, 60, "no reply")
    assert set(list_ledger_calls(fleet)) == {"warm-up", resend.result().headers["x-call-id"]}
