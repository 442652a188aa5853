"""No server can search, so a search tool is rejected unless Codex has added it unasked."""

import pytest

from plas.gateway.compatible.earlier_translations import restrict_body_mac
from plas.protocol import calls

USER = {"role": "user", "content": "a"}
RESPONSES_TOOL = {"type": "function", "name": "run"}
MESSAGES_TOOL = {"name": "run", "input_schema": {"type": "object"}}
REQUESTS = [
    *(
        ("/v1/responses", {"input": "a", "tools": [RESPONSES_TOOL, {"type": tool_type}]})
        for tool_type in ("web_search", "web_search_preview", "tool_search")
    ),
    *(
        (
            "/v1/messages",
            {"messages": [USER], "tools": [MESSAGES_TOOL, {"type": tool_type, "name": "a"}]},
        )
        for tool_type in ("web_search_20250305", "tool_search_tool_regex_20251119")
    ),
]


@pytest.mark.parametrize(("path", "body"), REQUESTS)
def test_search_beside_other_tools_is_rejected(http, path, body):
    for headers in ({}, {"X-Call-Id": "c"}):
        response = http.post(path, json=body, headers=headers)
        assert response.status_code == 400
        assert "tools[1]" in response.json()["error"]["message"]


@pytest.mark.parametrize(("path", "body"), REQUESTS)
def test_repeat_is_looked_up_as_an_earlier_release_has_translated_it(scripted, path, body):
    submits = []
    for tools in (body["tools"][:1], body["tools"]):
        headers = {"X-Program-Id": "p", "X-Call-Id": "c"}
        request = scripted.send("POST", path, body | {"tools": tools}, headers)
        submits.append(scripted.owner.receive(calls.Submit))
        scripted.owner.send_call(submits[-1])
        assert request.read_json()[0] == 200
    stored, lookup = submits
    assert (lookup.is_lookup, lookup.body_hash) == (True, stored.body_hash)
    assert lookup.body_mac == restrict_body_mac(stored.body_mac, 3)


def test_repeat_of_an_earlier_call_keeps_its_id_without_the_tool_search(scripted):
    def send_request(*tools):
        body = {"input": "a", "tools": [RESPONSES_TOOL, *tools]}
        return scripted.send("POST", "/v1/responses", body, {"X-Program-Id": "p", "X-Call-Id": "c"})

    original = send_request()
    scripted.owner.send_call(scripted.owner.receive(calls.Submit))
    repeat = send_request({"type": "tool_search", "execution": "client", "parameters": {}})
    scripted.owner.send_error(scripted.owner.receive(calls.Submit), "call_id_reused")
    scripted.owner.send_call(scripted.owner.receive(calls.Submit))
    assert repeat.read_json()[1]["id"] == original.read_json()[1]["id"]
