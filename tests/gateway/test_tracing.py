"""Request IDs, trace context and the access log."""

import pytest
from msgspec.structs import replace

from plas.protocol import calls
from plas.runtime.config import GatewaySettings
from tests.gateway.scripted import build_call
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
    token_counts = {"prompt_tokens": 70, "cached_tokens": 64, "output_tokens": 5}
    call = replace(build_call(call_id=submit.call_id, text="confidential"), **token_counts)
    scripted.owner.send(calls.CallState(submit.request_id, replace(call, model="large")))
    headers = request.read_head().headers
    assert (headers["X-Request-Id"], headers["traceparent"]) == ("request-1", TRACEPARENT)
    wait_until(lambda: vars(caplog.records[-1]).get("path") == path)
    fields = vars(caplog.records[-1])
    expected = {
        **token_counts,
        "model": "large",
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


@pytest.mark.parametrize(
    ("method", "path"), [("PUT", "/v1/programs/p/calls/c"), ("POST", "/v1/chat/completions")]
)
def test_a_rejected_request_is_logged_with_its_model(start_scripted, caplog, method, path):
    scripted = start_scripted(gateway=GatewaySettings(access_log=True))
    request = scripted.send(method, path, {**BODY, "model": "large"}, HEADERS)
    submit = scripted.owner.receive(calls.Submit)
    scripted.owner.send_error(submit, "program_rejected", 1.0)
    assert request.read_head().status == 429
    wait_until(lambda: vars(caplog.records[-1]).get("path") == path)
    assert caplog.records[-1].model == "large"
    assert "prompt_tokens" not in vars(caplog.records[-1])


def test_a_stream_whose_client_leaves_is_logged_with_its_prompt_tokens(start_scripted, caplog):
    scripted = start_scripted(gateway=GatewaySettings(access_log=True))
    request = scripted.send("POST", "/v1/chat/completions", {**BODY, "stream": True}, HEADERS)
    submit = scripted.owner.receive(calls.Submit)
    scripted.owner.send(calls.Admitted(submit.request_id, submit.call_id, 70, "large"))
    scripted.owner.send_text(submit, 0, "text")
    request.read_head()
    request.close()
    wait_until(lambda: vars(caplog.records[-1]).get("path") == "/v1/chat/completions")
    assert (caplog.records[-1].model, caplog.records[-1].prompt_tokens) == ("large", 70)
