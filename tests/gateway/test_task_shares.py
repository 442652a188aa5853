"""One tenant cannot take all of a route's tasks."""

import select

import pytest

from plas.gateway.http import router
from plas.protocol import calls
from plas.runtime.config import AuthSettings
from tests.http.background import wait_until


@pytest.mark.parametrize(
    ("method", "path"), [("POST", "/v1/messages/count_tokens"), ("GET", "/v1/responses/{}")]
)
def test_requests_of_one_tenant_leave_room_for_another(start_scripted, monkeypatch, method, path):
    monkeypatch.setattr(router, "MAX_TASKS_PER_ROUTE", 8)
    scripted = start_scripted(auth=AuthSettings(api_keys={"key-a": "a", "key-b": "b"}))
    creation = scripted.send("POST", "/v1/responses", {"input": "a"}, {"x-api-key": "key-a"})
    scripted.owner.send_call(scripted.owner.receive(calls.Submit))
    path, queries = path.format(creation.read_json()[1]["id"]), []

    def is_forwarded(key):
        body = {"messages": [{"role": "user", "content": "a"}]}
        request = scripted.send(method, path, body, {"x-api-key": key})
        wait_until(
            lambda: scripted.owner.has_request() or select.select([request.sock], [], [], 0)[0]
        )
        if has_request := scripted.owner.has_request():
            queries.append(scripted.owner.receive(calls.Request))
        return has_request

    outcomes = [is_forwarded(key) for key in ["key-a"] * 8 + ["key-b"]]
    for query in queries:
        scripted.owner.send_error(query, "model_not_found")
    assert outcomes == [True] * 4 + [False] * 4 + [True]
