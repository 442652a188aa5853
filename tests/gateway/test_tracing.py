"""Request IDs, trace context and the access log."""

import pytest

from plas.protocol import calls
from plas.runtime.config import GatewaySettings
from tests.http.background import wait_until

TRACEPARENT = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"
HEADERS = {"X-Request-Id": "request-1", "traceparent": TRACEPARENT, "X-Program-Id": "p"}
BODY = {"messages": [{"role": "user", "content": "confidential"}], "max_tokens": 5}


@pytest.mark.parametrize(
    ("method", "path", "body"),
    [
        ("PUT", "/v1/programs/p/calls/c", BODY),
        ("POST", "/v1/chat/completions", BODY),
        ("POST", "/v1/chat/completions", {**BODY, "stream": True}),
        ("POST", "/v1/messages", BODY),
        ("POST", "/v1/responses", {"input": "confidential"}),
    ],
)
def test_ids_are_forwarded_returned_and_logged_without_text(
    start_scripted, caplog, method, path, body
):
    scripted = start_scripted(gateway=GatewaySettings(access_log=True))
    request = scripted.send(method, path, body, HEADERS)
    submit = scripted.owner.receive(calls.Submit)
    assert (submit.sampling.request_id, submit.sampling.traceparent) == ("request-1", TRACEPARENT)
    scripted.owner.send_call(submit, text="confidential")
    headers = request.read_head().headers
    assert (headers["X-Request-Id"], headers["traceparent"]) == ("request-1", TRACEPARENT)
    wait_until(lambda: vars(caplog.records[-1]).get("path") == path)
    fields = vars(caplog.records[-1])
    expected = {
        "status": 200,
        "tenant": "default",
        "request_id": "request-1",
        "traceparent": TRACEPARENT,
    }
    assert expected.items() <= fields.items()
    assert "confidential" not in str(fields)


def test_missing_or_invalid_ids_are_replaced_or_dropped(scripted):
    invalid_headers = {"X-Request-Id": "a b", "traceparent": TRACEPARENT.replace("00-", "ff-")}
    responses = [
        scripted.send("GET", "/absent", headers=item).read_head() for item in ({}, invalid_headers)
    ]
    request_ids = {response.headers["X-Request-Id"] for response in responses}
    assert [request_id.isalnum() for request_id in request_ids] == [True, True]
    assert "traceparent" not in responses[1].headers


def test_a_client_that_leaves_is_logged_with_status_499(start_scripted, caplog):
    scripted = start_scripted(gateway=GatewaySettings(access_log=True))
    request = scripted.send("GET", "/v1/programs/p/calls/c?wait_s=60")
    scripted.owner.receive(calls.GetCall)
    request.close()
    wait_until(lambda: vars(caplog.records[-1]).get("path") == "/v1/programs/p/calls/c")
    assert caplog.records[-1].status == 499
