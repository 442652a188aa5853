"""A streamed follow-up gets keep-alives while it waits for the prompt of a running response."""

import json

import pytest

from plas.gateway.compatible.responses_chain import ResponseId
from plas.protocol import calls
from plas.protocol.chat import MAX_PART_COUNT
from plas.runtime.config import GatewaySettings
from tests.http.background import wait_until

KEEP_ALIVE = ": keep-alive"


@pytest.fixture
def scripted(start_scripted):
    return start_scripted(gateway=GatewaySettings(keep_alive_interval_s=0.01))


def start_follow_up(scripted, headers=None):
    parent_id = ResponseId("p", "parent", is_stored=True).encode()
    body = {"input": "b", "instructions": "new", "previous_response_id": parent_id, "stream": True}
    stream = scripted.send("POST", "/v1/responses", body, headers)
    if headers:
        scripted.owner.send_error(scripted.owner.receive(calls.Submit), "call_not_found")
    read = scripted.owner.receive(calls.GetCall)
    scripted.owner.send_call(read, "running")
    assert [stream.read_event() for _ in range(2)] == [KEEP_ALIVE] * 2
    assert stream.read_head().headers["X-Program-Id"] == "p"
    return stream, read


def receive_submit(scripted, read):
    scripted.owner.send_call(read)
    part = calls.PromptPart(b'[{"role": "user", "content": "a"}]', None)
    scripted.owner.send(calls.Prompt(scripted.owner.receive(calls.GetPrompt).request_id, [part]))
    return scripted.owner.receive(calls.Submit)


def read_event_names(stream):
    events = (event for event in stream.read_remaining_events() if event != KEEP_ALIVE)
    return [event.partition("\n")[0].removeprefix("event: response.") for event in events]


@pytest.mark.parametrize("has_preview", [False, True])
def test_events_follow_the_keep_alives(scripted, has_preview):
    stream, read = start_follow_up(scripted)
    submit = receive_submit(scripted, read)
    if has_preview:
        scripted.owner.send_call(submit, "running")
        scripted.owner.send_text(submit, 0, "te")
    scripted.owner.send_call(submit, text="text")
    names = read_event_names(stream)
    assert (names[0], names.count("created"), names[-1]) == ("created", 1, "completed")
    assert stream.read_head().headers["X-Call-Id"] == submit.call_id


@pytest.mark.parametrize("is_submitted", [False, True])
def test_error_after_a_keep_alive_is_an_event(scripted, is_submitted):
    stream, read = start_follow_up(scripted)
    request = receive_submit(scripted, read) if is_submitted else read
    scripted.owner.send_error(request, "program_deleted")
    assert read_event_names(stream) == ["created", "failed"]


def test_copy_of_a_message_with_too_many_parts_is_a_client_error(scripted):
    stream, read = start_follow_up(scripted)
    scripted.owner.send_call(read)
    content = [{"type": "text", "text": "a"}] * (MAX_PART_COUNT + 1)
    part = calls.PromptPart(json.dumps([{"role": "user", "content": content}]).encode(), None)
    scripted.owner.send(calls.Prompt(scripted.owner.receive(calls.GetPrompt).request_id, [part]))
    assert "invalid_prompt" in stream.read_remaining_events()[-1]


@pytest.mark.parametrize("headers", [{"X-Call-Id": "c"}, None])
def test_only_a_follow_up_with_an_id_outlives_its_client(scripted, headers):
    stream, read = start_follow_up(scripted, headers)
    stream.response.close()
    stream.close()
    wait_until(lambda: not scripted.loop.call(scripted.gateway.server.has_open_request))
    if headers:
        scripted.owner.send_call(receive_submit(scripted, read))
    wait_until(lambda: scripted.gateway.owners.capacity.pending_count == 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its gateway knows the call")
def test_waiting_follow_up_can_be_cancelled(scripted):
    _, read = start_follow_up(scripted, {"X-Call-Id": "c"})
    cancellation = scripted.send("POST", "/v1/programs/p/calls/c/cancel")
    scripted.owner.send_error(scripted.owner.receive(calls.CancelCall), "call_not_found")
    scripted.owner.send_error(read, "program_deleted")
    assert cancellation.read_json()[0] != 404
