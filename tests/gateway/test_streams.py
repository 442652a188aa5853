"""Streams of all three APIs under failovers."""

import json

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from plas.protocol import calls
from plas.runtime.config import GatewaySettings

MESSAGES = [{"role": "user", "content": "hello"}]
BODIES = {
    "/v1/chat/completions": {"messages": MESSAGES},
    "/v1/responses": {"input": MESSAGES},
    "/v1/messages": {"messages": MESSAGES, "max_tokens": 10},
}
FINAL_EVENTS = ("data: [DONE]", "event: response.completed", "event: message_stop")
KEEP_ALIVES = (": keep-alive", "event: response.in_progress", "event: ping")

pytestmark = pytest.mark.parametrize("path", BODIES)


@pytest.fixture
def scripted(start_scripted):
    return start_scripted(gateway=GatewaySettings(response_start_timeout_s=0.01))


def open_stream(scripted, path):
    stream = scripted.send("POST", path, {**BODIES[path], "stream": True})
    submit = scripted.owner.receive(calls.Submit)
    scripted.owner.send_call(submit, "running")
    assert stream.read_head().status == 200
    return stream, submit


def extract_text(event):
    if "data: {" not in event:
        return ""
    data = json.loads(event.partition("data: ")[2])
    if data.get("choices"):
        return data["choices"][0]["delta"].get("content", "")
    if data.get("type") == "content_block_delta":
        return data["delta"]["text"]
    return data["delta"] if data.get("type") == "response.output_text.delta" else ""


def read_text(stream):
    while not (text := extract_text(event := stream.read_event())):
        assert event
    return text


def assert_ends_in_error(stream, code):
    events = stream.read_remaining_events()
    assert code in events[-1]
    assert not any(extract_text(event) or event.startswith(FINAL_EVENTS) for event in events)


@settings(
    derandomize=True,
    max_examples=25,
    deadline=None,
    suppress_health_check=[HealthCheck.function_scoped_fixture],
)
@given(st.text(max_size=20), st.lists(st.tuples(st.integers(0, 20), st.integers(0, 20))))
def test_repeated_and_missing_previews_yield_exactly_the_result(scripted, path, text, spans):
    stream, submit = open_stream(scripted, path)
    for offset, length in spans:
        scripted.owner.send_text(submit, offset, text[offset : offset + length])
    scripted.owner.send_call(submit, text=text)
    events = stream.read_remaining_events()
    assert "".join(map(extract_text, events)) == text
    assert events[-1].startswith(FINAL_EVENTS)


def test_stream_continues_on_the_next_owner(scripted, path):
    stream, submit = open_stream(scripted, path)
    scripted.owner.send_text(submit, 0, "one two")
    assert read_text(stream) == "one two"
    scripted.fail_over()
    watch = scripted.standby.receive(calls.GetCall)
    scripted.standby.send_call(watch, "running")
    scripted.standby.send_text(watch, 0, "one")
    scripted.standby.send_text(watch, 3, " two three")
    assert read_text(stream) == " three"
    scripted.standby.send_call(watch, text="one two three four")
    assert "".join(map(extract_text, stream.read_remaining_events())) == " four"


@pytest.mark.parametrize("contradiction", ["preview", "result", "short result"])
def test_contradiction_ends_the_stream_in_an_error(scripted, path, contradiction):
    stream, submit = open_stream(scripted, path)
    scripted.owner.send_text(submit, 0, "one two")
    assert read_text(stream) == "one two"
    if contradiction == "preview":
        scripted.owner.send_text(submit, 3, " six seven")
    else:
        scripted.owner.send_call(
            submit, text="one six seven" if contradiction == "result" else "on"
        )
    assert_ends_in_error(stream, "stream_diverged")


def test_cancelled_call_ends_the_stream_in_an_error(scripted, path):
    stream, submit = open_stream(scripted, path)
    scripted.owner.send_call(submit, "cancelled")
    assert_ends_in_error(stream, "call_cancelled")


def test_rejection_is_an_http_status(scripted, path):
    stream = scripted.send("POST", path, {**BODIES[path], "stream": True})
    scripted.owner.send_error(scripted.owner.receive(calls.Submit), "program_rejected", 2.0)
    assert stream.read_error() == (429, "program_rejected")
    assert stream.response.headers["Retry-After"] == "2"


@pytest.mark.parametrize(
    ("error_status", "expected"),
    [(400, (400, "invalid_request")), (401, (502, "call_failed")), (500, (500, "call_failed"))],
)
def test_prompt_rejection_by_the_server_is_an_http_status(
    start_scripted, path, error_status, expected
):
    scripted = start_scripted()
    stream = scripted.send("POST", path, {**BODIES[path], "stream": True})
    submit = scripted.owner.receive(calls.Submit)
    scripted.owner.send_call(submit, "running")
    scripted.owner.send_call(submit, "failed", error="rejected", error_status=error_status)
    assert stream.read_error() == expected


def test_keep_alives_cover_the_wait(start_scripted, path):
    scripted = start_scripted(gateway=GatewaySettings(keep_alive_interval_s=0.01))
    stream, _ = open_stream(scripted, path)
    stream.read_event()
    assert all(stream.read_event().startswith(KEEP_ALIVES) for _ in range(4))
