"""One tenant cannot take all of a route's tasks."""

import select

from plas.gateway.http import router
from plas.protocol import calls
from plas.runtime.config import AuthSettings
from tests.http.background import wait_until


def test_token_counts_of_one_tenant_leave_room_for_another(start_scripted, monkeypatch):
    monkeypatch.setattr(router, "MAX_TASKS_PER_ROUTE", 8)
    scripted = start_scripted(auth=AuthSettings(api_keys={"key-a": "a", "key-b": "b"}))
    queries = []

    def is_forwarded(key):
        body = {"messages": [{"role": "user", "content": "a"}]}
        request = scripted.send("POST", "/v1/messages/count_tokens", body, {"x-api-key": key})
        wait_until(
            lambda: scripted.owner.has_request() or select.select([request.sock], [], [], 0)[0]
        )
        if has_request := scripted.owner.has_request():
            queries.append(scripted.owner.receive(calls.CountTokens))
        return has_request

    outcomes = [is_forwarded(key) for key in ["key-a"] * 8 + ["key-b"]]
    for query in queries:
        scripted.owner.send(calls.TokenCount(query.request_id, 1))
    assert outcomes == [True] * 4 + [False] * 4 + [True]
