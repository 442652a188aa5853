"""No server can search, so a search tool is rejected unless Codex has added it unasked."""

import pytest

from tests.gateway.stored_calls import admit_call, build_hashes, send_repeat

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
def test_repeat_matches_the_call_that_release_0_3_0_ran_without_the_search(scripted, path, body):
    headers = {"X-Program-Id": "p", "X-Call-Id": "c"}
    submit, _ = admit_call(scripted, path, body | {"tools": body["tools"][:1]}, headers)
    assert send_repeat(scripted, path, body, headers, build_hashes(submit, 3))[0] == 200
