"""When a response starts, and what a client gets that gives up or waits very long."""

import json
import time
from contextlib import closing
from http.client import HTTPConnection
from types import SimpleNamespace

import httpx
import pytest

from plas.gateway import server
from plas.gateway.compatible import delivery
from plas.gateway.http import connection
from plas.protocol import calls
from plas.protocol.engines import CONTEXT_OVERFLOW_PREFIX
from plas.runtime.config import GatewaySettings
from tests.http.background import TIMEOUT_S, wait_until

CHAT = "/v1/chat/completions"
BODY = {"messages": [{"role": "user", "content": "hello"}]}
FETCH_HEADERS = {"sec-fetch-mode": "cors"}
SHORT_S = 0.01
PAUSE_S = 0.3
"""Timers of `SHORT_S` expire within this time."""


def admit_request(scripted, body, headers=None, path=CHAT):
    request = scripted.send("POST", path, body, headers)
    submit = scripted.owner.receive(calls.Submit)
    scripted.owner.send_call(submit, "running")
    return request, submit


@pytest.mark.parametrize("path", [CHAT, "/v1/messages", "/v1/responses"])
@pytest.mark.parametrize(
    "headers",
    [
        {"x-stainless-read-timeout": "600"},
        {"x-stainless-read-timeout": "None"},
        {"X-Stainless-Timeout": "600"},
        FETCH_HEADERS,
    ],
)
def test_late_overflow_of_a_stream_is_a_status_for_sdks(start_scripted, path, headers):
    scripted = start_scripted(gateway=GatewaySettings(keep_alive_interval_s=SHORT_S))
    body = ({"input": "hello"} if path == "/v1/responses" else BODY) | {"stream": True}
    request, submit = admit_request(scripted, body, headers, path)
    time.sleep(PAUSE_S)
    scripted.owner.send_call(submit, "failed", error=f"{CONTEXT_OVERFLOW_PREFIX}too long")
    assert request.read_head().status == 400


def test_overflow_after_the_start_of_a_stream_is_an_event(start_scripted):
    scripted = start_scripted(gateway=GatewaySettings(keep_alive_interval_s=SHORT_S))
    request, submit = admit_request(scripted, BODY | {"stream": True})
    response = request.read_head()
    scripted.owner.send_call(submit, "failed", error=f"{CONTEXT_OVERFLOW_PREFIX}too long")
    assert response.status == 200
    assert "context_length_exceeded" in str(request.read_remaining_events())


@pytest.mark.parametrize("timeout", ["0.05", "", "soon", "nan", "-1"])
def test_stream_starts_before_a_short_or_unknown_timeout(start_scripted, timeout):
    settings = GatewaySettings(keep_alive_interval_s=SHORT_S, response_start_timeout_s=600)
    scripted = start_scripted(gateway=settings)
    headers = {"x-stainless-read-timeout": timeout}
    request, _ = admit_request(scripted, BODY | {"stream": True}, headers)
    assert request.read_head().status == 200


def test_late_failure_of_an_unstreamed_call_is_a_status(start_scripted, monkeypatch):
    monkeypatch.setattr(delivery, "REDIRECT_AFTER_S", SHORT_S)
    scripted = start_scripted(gateway=GatewaySettings(response_start_timeout_s=SHORT_S))
    request, submit = admit_request(scripted, BODY)
    time.sleep(1 + PAUSE_S)
    scripted.owner.send_call(submit, "failed", error="the server failed")
    assert request.read_error() == (502, "call_failed")
    assert request.response.headers["x-should-retry"] == "false"


def test_fetch_is_redirected_after_its_call_has_lost_its_waiter(scripted, monkeypatch):
    monkeypatch.setattr(delivery, "REDIRECT_AFTER_S", SHORT_S)
    request, submit = admit_request(scripted, BODY, FETCH_HEADERS)
    scripted.owner.receive(calls.Unsubscribe)
    assert request.read_head().status == 307
    scripted.send("POST", CHAT + request.response.headers["Location"], BODY, FETCH_HEADERS)
    assert scripted.owner.receive(calls.Submit).retry_key == submit.retry_key


def test_drain_answers_the_request_that_follows_its_last_stream(scripted, monkeypatch):
    monkeypatch.setattr(connection, "REUSE_TIMEOUT_S", TIMEOUT_S)
    with closing(HTTPConnection("127.0.0.1", scripted.port, timeout=TIMEOUT_S)) as client:
        for is_first in (True, False):
            body = json.dumps(BODY | {"stream": True})
            client.request("POST", CHAT, body, {"Content-Type": "application/json"})
            submit = scripted.owner.receive(calls.Submit)
            scripted.owner.send_call(submit, "running")
            scripted.owner.send_text(submit, 0, "one")
            response = client.getresponse()
            assert response.will_close != is_first
            if is_first:
                scripted.start_drain()
                wait_until(lambda: scripted.gateway.server.is_draining)
            scripted.owner.send_call(submit, text="one two")
            assert response.read().endswith(b"data: [DONE]\n\n")
            time.sleep(PAUSE_S)
    assert scripted.serving.result(TIMEOUT_S) is None


@pytest.mark.parametrize("is_used", [False, True])
def test_drain_keeps_a_connection_for_as_long_as_an_sdk_can_reuse_it(
    scripted, monkeypatch, is_used
):
    started_at = time.monotonic() + 3600  # The fixture's own connection has expired by then.
    clock = SimpleNamespace(monotonic=lambda: started_at)
    monkeypatch.setattr(connection, "time", clock)
    with closing(HTTPConnection("127.0.0.1", scripted.port, timeout=TIMEOUT_S)) as client:
        client.connect()
        if is_used:
            client.request("GET", "/openapi.json")
            client.getresponse().read()
        wait_until(lambda: scripted.loop.call(scripted.gateway.server.expects_request))
        clock.monotonic = lambda: started_at + httpx.Limits().keepalive_expiry
        scripted.start_drain()
        wait_until(lambda: scripted.gateway.server.is_draining)
        time.sleep(PAUSE_S)
        client.request("GET", "/openapi.json")
        response = client.getresponse()
        assert (response.status, response.will_close) == (200, True)
    assert scripted.serving.result(TIMEOUT_S) is None


def test_drain_hands_over_a_waiting_call_and_finishes_a_stream(scripted, monkeypatch):
    monkeypatch.setattr(server, "HANDOVER_TIMEOUT_S", SHORT_S)
    stream, streamed_submit = admit_request(scripted, BODY | {"stream": True})
    scripted.owner.send_text(streamed_submit, 0, "one")
    assert stream.read_head().status == 200
    waiting_request, _ = admit_request(scripted, BODY)
    scripted.start_drain()
    assert waiting_request.read_error() == (503, "gateway_stopping")
    time.sleep(PAUSE_S)
    scripted.owner.send_call(streamed_submit, text="one two")
    assert stream.read_remaining_events()[-1] == "data: [DONE]"
