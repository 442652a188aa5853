"""Resends, timeouts and limits between a gateway and shard owners."""

import json

import pytest

from plas.protocol import calls
from plas.protocol.calls import Wait
from plas.protocol.chat import decompress_content
from plas.protocol.routing import locate_program
from plas.runtime.config import GatewaySettings
from tests.gateway.scripted import build_call
from tests.http.background import TIMEOUT_S, wait_until

CALL = "/v1/programs/p/calls/c"
CHAT = "/v1/chat/completions"
BODY = {"messages": [{"role": "user", "content": "hello"}]}
CONVERSATION = [
    {"role": "user", "content": "first"},
    {"role": "assistant", "content": "answer"},
    {"role": "user", "content": "second"},
]


def test_unconfirmed_submits_are_resent_to_the_next_owner_in_order(scripted):
    first_request = scripted.send("PUT", f"{CALL}?wait_s=0.05", BODY)
    scripted.owner.receive(calls.Submit)
    scripted.send("PUT", "/v1/programs/p/calls/child?wait_s=60", {**BODY, "parent": "c"})
    for _ in range(3):  # The child, and the parent's change to a request that does not wait.
        scripted.owner.receive(calls.Request)
    scripted.fail_over()
    parent, child = (scripted.standby.receive(calls.Submit) for _ in range(2))
    assert (parent.call_id, child.call_id) == ("c", "child")
    scripted.standby.send_call(parent, "waiting")
    assert first_request.read_json()[0] == 202


def test_admitted_call_is_watched_by_id_after_a_failover(scripted):
    request = scripted.send("PUT", f"{CALL}?wait_s=60", BODY)
    scripted.owner.send_call(scripted.owner.receive(calls.Submit), "running")
    wait_until(lambda: scripted.gateway.owners.capacity.buffered_bytes == 0)
    scripted.fail_over()
    scripted.standby.send_call(scripted.standby.receive(calls.GetCall), text="done")
    status, call = request.read_json()
    assert (status, call["output"]["content"]) == (200, "done")


def test_not_owner_waits_for_the_next_owner(scripted):
    request = scripted.send("GET", CALL)
    scripted.owner.send_error(scripted.owner.receive(calls.GetCall), "not_owner")
    scripted.standby.acquire_shard(2)
    scripted.standby.send_call(scripted.standby.receive(calls.GetCall))
    assert request.read_json()[0] == 200


def test_overloaded_scheduler_gets_a_status_that_clients_retry(scripted):
    request = scripted.send("PUT", CALL, BODY)
    scripted.owner.send_error(scripted.owner.receive(calls.Submit), "scheduler_overloaded")
    assert request.read_error() == (503, "scheduler_overloaded")
    assert "Retry-After" in request.response.headers


def test_wait_s_ends_with_a_fresh_state_from_the_owner(scripted):
    request = scripted.send("GET", f"{CALL}?wait_s=0.05")
    watch = scripted.owner.receive(calls.GetCall)
    assert scripted.owner.receive(calls.Unsubscribe).request_id == watch.request_id
    poll = scripted.owner.receive(calls.GetCall)
    assert poll.wait == Wait.NONE
    scripted.owner.send_call(poll, "running")
    status, call = request.read_json()
    assert (status, call["usage"]["output_tokens"], call["sequence"]) == (202, 3, None)


def test_unconfirmed_request_gets_503_and_a_confirmed_one_keeps_waiting(start_scripted):
    scripted = start_scripted(gateway=GatewaySettings(outcome_timeout_s=1.0))
    confirmed_request = scripted.send("POST", CHAT, BODY)
    confirmed_submit = scripted.owner.receive(calls.Submit)
    scripted.owner.send_call(confirmed_submit, "waiting")
    request = scripted.send("PUT", CALL, BODY)
    assert request.read_error() == (503, "outcome_unknown")
    assert request.response.headers["Retry-After"] == "1"
    assert request.response.headers["retry-after-ms"] == "500"
    scripted.owner.send_call(confirmed_submit)
    assert confirmed_request.read_json()[0] == 200


@pytest.mark.parametrize(
    ("model_s", "expected"), [(25.0, ("3", "2500")), (9000.0, ("60", "60000"))]
)
def test_retry_after_is_in_wall_time_and_at_most_60_s(start_scripted, model_s, expected):
    scripted = start_scripted(time_scale=10.0)
    request = scripted.send("PUT", CALL, BODY)
    scripted.owner.send_error(scripted.owner.receive(calls.Submit), "program_rejected", model_s)
    assert request.read_error() == (429, "program_rejected")
    headers = request.response.headers
    assert (headers["Retry-After"], headers["retry-after-ms"]) == expected


def test_only_new_messages_are_sent_unless_the_base_is_unknown(scripted):
    scripted.send("POST", CHAT, {"messages": CONVERSATION[:1]})
    first = scripted.owner.receive(calls.Submit)
    scripted.send("POST", CHAT, {"messages": CONVERSATION})
    second = scripted.owner.receive(calls.Submit)
    assert second.base_key == first.prompt_key
    assert json.loads(decompress_content(second.content)) == CONVERSATION[1:]
    scripted.owner.send_error(second, "base_unknown")
    whole = scripted.owner.receive(calls.Submit)
    assert json.loads(decompress_content(whole.content)) == CONVERSATION
    assert whole.segments == first.segments + second.segments
    assert (whole.base_key, whole.body_hash) == (0, second.body_hash)


@pytest.mark.parametrize(("ended_id", "first_index"), [("", 1), ("session~plas-1", 0)])
def test_successor_gets_the_whole_prompt_only_for_a_new_turn(scripted, ended_id, first_index):
    scripted.send("POST", CHAT, {"messages": CONVERSATION}, {"X-Session-Id": "session"})
    first = scripted.owner.receive(calls.Submit)
    scripted.owner.send(calls.Error(first.request_id, "program_finished", "", 0.0, ended_id))
    second = scripted.owner.receive(calls.Submit)
    assert second.program_id.startswith("session~plas-") and second.program_id != ended_id
    assert json.loads(decompress_content(second.content)) == CONVERSATION[first_index:]


def test_invalid_old_message_is_reported_when_the_whole_prompt_is_needed(scripted):
    messages = [CONVERSATION[0], {"role": 5}, *CONVERSATION[1:]]
    request = scripted.send("POST", CHAT, {"messages": messages}, {"X-Program-Id": "p"})
    scripted.owner.send_error(scripted.owner.receive(calls.Submit), "base_unknown")
    status, body = request.read_json()
    assert status == 400
    assert "messages[1]" in body["error"]["message"]


def test_failed_cell_stalls_only_its_own_programs(start_scripted):
    scripted = start_scripted(cell_count=3, gateway=GatewaySettings(pending_request_count=2))
    program_ids = {locate_program("default", f"p{i}", 3, 1)[0]: f"p{i}" for i in range(30)}
    scripted.owners[1].stop()
    stalled_path = f"/v1/programs/{program_ids[1]}/calls/c"
    scripted.send("GET", stalled_path)
    wait_until(lambda: scripted.gateway.owners.capacity.pending_count == 1)
    assert scripted.send("GET", stalled_path).read_error() == (503, "gateway_overloaded")
    for cell in (0, 2):
        request = scripted.send("GET", f"/v1/programs/{program_ids[cell]}/calls/c")
        scripted.owners[cell].send_call(scripted.owners[cell].receive(calls.GetCall))
        assert request.read_json()[0] == 200
    assert scripted.gateway.owners.capacity.pending_count == 1
    assert scripted.send("GET", "/health").read_json()[0] == 200


def test_idle_link_to_another_cell_is_closed_and_reopened(start_scripted, monkeypatch):
    monkeypatch.setattr("plas.gateway.cells.IDLE_CELL_TIMEOUT_S", 0.05)
    scripted = start_scripted(cell_count=2)
    program_id = next(i for i in range(30) if locate_program("default", str(i), 2, 1)[0] == 1)
    other_owner = scripted.owners[1]
    for _ in range(2):
        wait_until(lambda: not other_owner.connections)
        request = scripted.send("GET", f"/v1/programs/{program_id}/calls/c")
        other_owner.send_call(other_owner.receive(calls.GetCall))
        assert request.read_json()[0] == 200


def test_health_requires_an_owner_for_every_shard(scripted):
    scripted.owner.stop()
    wait_until(lambda: scripted.send("GET", "/health").read_json()[0] == 503)
    scripted.standby.acquire_shard(2)
    wait_until(lambda: scripted.send("GET", "/health").read_json()[0] == 200)


def test_disconnect_unsubscribes_and_frees_its_slot(start_scripted):
    scripted = start_scripted(gateway=GatewaySettings(pending_request_count=1))
    request = scripted.send("POST", CHAT, BODY)
    submit = scripted.owner.receive(calls.Submit)
    assert scripted.send("GET", CALL).read_error() == (503, "gateway_overloaded")
    request.close()
    assert scripted.owner.receive(calls.Unsubscribe).request_id == submit.request_id
    assert (
        scripted.gateway.owners.capacity.pending_count,
        scripted.gateway.owners.capacity.buffered_bytes,
    ) == (0, 0)


def test_drain_ends_long_polls_and_lets_completions_finish(scripted):
    completion = scripted.send("POST", CHAT, BODY)
    submit = scripted.owner.receive(calls.Submit)
    long_poll = scripted.send("GET", f"{CALL}?wait_s=600")
    scripted.owner.receive(calls.GetCall)
    scripted.start_drain()
    scripted.owner.receive(calls.Unsubscribe)
    scripted.owner.send_call(scripted.owner.receive(calls.GetCall), "running")
    assert long_poll.read_json()[0] == 202
    with pytest.raises(ConnectionRefusedError):
        scripted.send("GET", "/health")
    scripted.owner.send_call(submit)
    assert completion.read_json()[0] == 200
    assert scripted.serving.result(TIMEOUT_S) is None


def test_draining_gateway_does_not_advance_retention(scripted):
    completion = scripted.send("POST", CHAT, BODY)
    submit = scripted.owner.receive(calls.Submit)
    assert scripted.owner.last_ping.is_gateway
    scripted.start_drain()
    wait_until(lambda: not scripted.owner.last_ping.is_gateway)
    scripted.owner.send_call(submit)
    assert completion.read_json()[0] == 200


def test_drain_answers_503_after_its_timeout(start_scripted):
    scripted = start_scripted(gateway=GatewaySettings(drain_timeout_s=0.05))
    request = scripted.send("POST", CHAT, BODY)
    submit = scripted.owner.receive(calls.Submit)
    scripted.start_drain()
    assert request.read_error() == (503, "gateway_stopping")
    assert request.response.headers["X-Call-Id"] == submit.call_id


def test_reply_that_cannot_be_rendered_fails_only_its_own_request(scripted, failure_log):
    broken_request = scripted.send("GET", CALL)
    broken = scripted.owner.receive(calls.GetCall)
    other_request = scripted.send("GET", CALL)
    other = scripted.owner.receive(calls.GetCall)
    scripted.owner.send(calls.CallState(broken.request_id, build_call(tool_calls=b"[5]")))
    scripted.owner.send_call(other)
    assert broken_request.read_error() == (500, "internal_error")
    assert failure_log.read().count("contained a failure of the handler of") == 1
    assert other_request.read_json()[0] == 200


@pytest.mark.parametrize(("text_length", "is_compressed"), [(900, False), (1000, True)])
def test_only_long_text_is_compressed(start_scripted, text_length, is_compressed):
    scripted = start_scripted(gateway=GatewaySettings(min_compressed_bytes=1000))
    messages = [{"role": "user", "content": "a" * text_length}]
    scripted.send("POST", "/v1/chat/completions", {"messages": messages}, {"X-Call-Id": "c"})
    content = scripted.owner.receive(calls.Submit).content
    assert (len(content) < text_length) == is_compressed
    assert json.loads(decompress_content(content)) == messages
