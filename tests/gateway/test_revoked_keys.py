"""A reload ends the open requests of a removed key."""

import pytest
from msgspec.structs import replace

from plas.protocol import calls
from plas.runtime.config import AuthSettings
from tests.http.background import wait_until

BODY = {"messages": [{"role": "user", "content": "a"}]}
OLD_KEYS = {"old": "a", "new": "a"}
REQUESTS = [
    ("GET", "/v1/programs/p/results?wait_s=600", None),
    ("GET", "/v1/programs/p/calls/c?wait_s=600", None),
    ("DELETE", "/v1/programs/p", None),
    ("PUT", "/v1/programs/p/calls/c?wait_s=600", BODY),
    ("POST", "/v1/chat/completions", BODY),
    ("POST", "/v1/messages/count_tokens", BODY),
]


def reload_keys(scripted, api_keys):
    config = replace(scripted.gateway.config, auth=AuthSettings(api_keys))
    scripted.loop.call(scripted.gateway.apply_config, config)


@pytest.mark.parametrize(("method", "target", "body"), REQUESTS)
@pytest.mark.parametrize(
    ("old_keys", "new_keys"),
    [(OLD_KEYS, {"new": "a"}), (OLD_KEYS, {"old": "b", "new": "a"}), ({}, {"new": "default"})],
    ids=["removed", "other-tenant", "first-key"],
)
def test_open_request_gets_401(start_scripted, method, target, body, old_keys, new_keys):
    scripted = start_scripted(auth=AuthSettings(old_keys))
    response = scripted.send(method, target, body, {"x-api-key": "old"})
    request = scripted.owner.receive(calls.Request)
    reload_keys(scripted, new_keys)
    assert response.read_error() == (401, "invalid_api_key")
    if getattr(request, "wait", False):
        assert scripted.owner.receive(calls.Unsubscribe).request_id == request.request_id
    wait_until(lambda: not scripted.gateway.owners.capacity.pending_count)


@pytest.mark.parametrize(("method", "target", "body"), REQUESTS)
def test_request_of_a_remaining_key_continues(start_scripted, method, target, body):
    scripted = start_scripted(auth=AuthSettings(OLD_KEYS))
    response = scripted.send(method, target, body, {"x-api-key": "new"})
    request = scripted.owner.receive(calls.Request)
    reload_keys(scripted, {"new": "a"})
    scripted.owner.send_error(request, "model_not_found")
    assert response.read_error() == (404, "model_not_found")


def test_removed_key_gets_the_result_of_its_admitted_call(start_scripted):
    scripted = start_scripted(auth=AuthSettings(OLD_KEYS))
    response = scripted.send("POST", "/v1/chat/completions", BODY, {"x-api-key": "old"})
    scripted.owner.send_call(submit := scripted.owner.receive(calls.Submit), "running")
    wait_until(lambda: not scripted.gateway.owners.capacity.buffered_bytes)
    reload_keys(scripted, {"new": "a"})
    scripted.owner.send_call(submit, text="done")
    assert response.read_json()[1]["choices"][0]["message"]["content"] == "done"
