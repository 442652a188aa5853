"""Resends and retries of a call without a client's ID."""

import threading
from unittest.mock import Mock

import httpx
import pytest

from plas.gateway.abandonments import RecentAbandonments
from plas.protocol import calls
from tests.http.background import wait_until

CHAT = "/v1/chat/completions"


@pytest.fixture(scope="module")
def cluster(server_cluster):
    return server_cluster


def build_body(text):
    return {"messages": [{"role": "user", "content": text}]}


@pytest.mark.parametrize("headers", [{}, {"X-Session-Id": "s"}, {"X-Program-Id": "p"}])
def test_resend_gets_a_result_that_its_first_gateway_has_lost(http, headers):
    def send_request(request_id):
        proxy_headers = headers | {"X-Plas-Request-Id": f"{request_id} {headers}"}
        body = build_body("a") | {"tools": [{"type": "function", "function": {"name": "run"}}]}
        return http.post(CHAT, json=body, headers=proxy_headers).raise_for_status().json()

    responses = [send_request(request_id) for request_id in (1, 2, 1, 2)]
    assert responses[:2] == responses[2:]
    assert responses[0]["id"] != responses[1]["id"]


def test_retry_of_an_sdk_joins_under_a_new_request_id(http, server):
    server.scripts, server.requests = [[can_finish := threading.Event(), {"content": "b"}]], []
    with pytest.raises(httpx.TimeoutException):
        http.post(CHAT, json=build_body("retry"), headers={"X-Plas-Request-Id": "3"}, timeout=1)
    wait_until(lambda: server.requests and not http.get("/v1/cluster").json()["waiter_count"])
    can_finish.set()
    headers = {"X-Plas-Request-Id": "4", "x-stainless-retry-count": "1"}
    response = http.post(CHAT, json=build_body("retry"), headers=headers)
    assert response.json()["choices"][0]["message"]["content"] == "b"


def test_request_ends_after_its_stated_timeout_although_no_close_arrives(scripted):
    request = scripted.send("POST", CHAT, build_body("a"), {"x-stainless-read-timeout": "0.1"})
    scripted.owner.send_call(submit := scripted.owner.receive(calls.Submit), "running")
    assert scripted.owner.receive(calls.Unsubscribe).request_id == submit.request_id
    assert request.read_error() == (503, "client_timeout")


def test_resend_after_the_cancellation_of_its_call_is_retryable(scripted):
    request = scripted.send("POST", CHAT, build_body("a"), {"X-Plas-Request-Id": "5"})
    submit = scripted.owner.receive(calls.Submit)
    scripted.owner.send_call(submit, "cancelled", error=calls.ABANDONED_CAUSE)
    assert request.read_error() == (503, "call_cancelled")


@pytest.mark.parametrize("is_resent", [False, True])
def test_next_owner_learns_of_a_request_that_ended_without_its_result(scripted, is_resent):
    request = scripted.send("POST", CHAT, build_body("a") | {"stream": True})
    scripted.owner.send_call(submit := scripted.owner.receive(calls.Submit), "running")
    scripted.owner.send_text(submit, 0, "a")
    response = request.read_head()
    if is_resent:
        scripted.fail_over()
        scripted.standby.receive(calls.GetCall)
    response.close()
    request.close()
    (scripted.standby if is_resent else scripted.owner).receive(calls.Unsubscribe)
    if not is_resent:
        scripted.fail_over()
    report = scripted.standby.receive(calls.AbandonCall)
    assert (report.program_id, report.retry_key) == (submit.program_id, submit.retry_key)
    assert report.call_id == report.claimant == submit.call_id


def test_report_outlasts_an_owner_that_fails_just_after_a_long_outage():
    abandonments, first_owner, second_owner = RecentAbandonments(), Mock(), Mock()
    abandonments.add(report := calls.AbandonCall(1, 0, "t", "p", "c", "c", b"body"), 0.0)
    for connection, now in ((None, 1.0), (first_owner, 30.0), (None, 31.0), (second_owner, 32.0)):
        abandonments.handle_owner_change(connection, now)
    second_owner.send.assert_called_once_with(report)
