"""Rarer forms of the vendors' requests reach a server in an equivalent form."""

import json
import re

import pytest

from plas.protocol import calls
from plas.protocol.chat import decompress_content
from plas.protocol.engines import CONTEXT_OVERFLOW_PREFIX
from tests.gateway.scripted import build_call

USER = {"role": "user", "content": "a"}
TEXT = {"type": "text", "text": "text"}
LOOKUP, DELETE = ({"type": "function", "name": name} for name in ("lookup", "delete"))


def build_namespace(name):
    return {"type": "namespace", "name": name, "tools": [LOOKUP]}


def translate_request(scripted, api, body):
    """Return the messages and the options that a server would get."""
    request = scripted.send("POST", f"/v1/{api}", body)
    scripted.owner.send_call(submit := scripted.owner.receive(calls.Submit))
    assert request.read_json()[0] == 200
    options = json.loads(submit.sampling.options or b"{}")
    return json.loads(decompress_content(submit.content)), options


@pytest.mark.parametrize(
    ("block", "expected"),
    [
        (
            {"type": "search_result", "source": "url", "title": "t", "content": [TEXT]},
            "t\nurl\ntext",
        ),
        ({"type": "document", "source": {"type": "content", "content": [TEXT]}}, "text"),
        ({"type": "document", "source": {"type": "content", "content": "text"}}, "text"),
    ],
)
def test_search_results_and_documents_of_blocks_become_text(scripted, block, expected):
    body = {"messages": [USER | {"content": [block]}]}
    assert translate_request(scripted, "messages", body)[0][0]["content"] == expected


def test_file_url_becomes_a_file_part(scripted):
    body = {"input": [USER | {"content": [{"type": "input_file", "file_url": "data:,a"}]}]}
    [part] = translate_request(scripted, "responses", body)[0][0]["content"]
    assert part == {"type": "file", "file": {"file_data": "data:,a"}}


@pytest.mark.parametrize("api", ["responses", "chat/completions"])
def test_server_gets_only_the_allowed_tools(scripted, api):
    if api == "responses":
        body = {"input": [USER], "tools": [DELETE, LOOKUP]}
        choice = {"mode": "required", "tools": [LOOKUP]}
    else:
        tools = [{"type": "function", "function": {"name": name}} for name in ("delete", "lookup")]
        body = {"messages": [USER], "tools": tools}
        choice = {"allowed_tools": {"mode": "required", "tools": tools[1:]}}
    body["tool_choice"] = {"type": "allowed_tools"} | choice
    messages, options = translate_request(scripted, api, body)
    assert [tool["function"]["name"] for tool in messages[0]["content"]] == ["lookup"]
    assert options["tool_choice"] == "required"


@pytest.mark.parametrize(
    ("tools", "expected"),
    [([build_namespace("crm")], "crm__lookup"), ([build_namespace("crm"), LOOKUP], "lookup")],
)
def test_tool_choice_names_a_tool_without_its_namespace(scripted, tools, expected):
    body = {"input": "a", "tools": tools, "tool_choice": LOOKUP}
    options = translate_request(scripted, "responses", body)[1]
    assert options["tool_choice"]["function"]["name"] == expected


@pytest.mark.parametrize(
    "fields",
    [
        {"tools": [LOOKUP | {"name": "crm__lookup"}, build_namespace("crm")]},
        {"tools": [build_namespace("crm"), build_namespace("erp")], "tool_choice": LOOKUP},
    ],
)
def test_ambiguous_tool_names_are_rejected(scripted, fields):
    request = scripted.send("POST", "/v1/responses", {"input": "a"} | fields)
    assert request.read_error() == (400, "invalid_request")


@pytest.mark.parametrize(
    "cause",
    [
        "This model's maximum context length is 4096 tokens. However, you requested 0 output "
        "tokens and your prompt contains at least 5000 input tokens",
        "The decoder prompt (length 5000) is longer than the maximum model length of 4096.",
        "The input (5000 tokens) is longer than the model's context length (4096 tokens).",
        "request (5000 tokens) exceeds the available context size (4096 tokens)",
    ],
)
def test_overflow_that_a_server_detects_has_the_vendors_wording(scripted, cause):
    request = scripted.send("POST", "/v1/messages", {"messages": [USER]})
    error = f"{CONTEXT_OVERFLOW_PREFIX}the server rejected the request: {cause}"
    scripted.owner.send_call(scripted.owner.receive(calls.Submit), "failed", error=error)
    status, body = request.read_json()
    assert status == 400
    assert re.match(r"prompt is too long: 5000 tokens > 4095 maximum", body["error"]["message"])


@pytest.mark.parametrize(
    ("entry", "expected"),
    [
        (LOOKUP, ["lookup"]),
        ({"type": "function", "name": "crm"}, ["crm"]),
        ({"type": "namespace", "name": "crm"}, ["crm__lookup", "crm__delete"]),
        (LOOKUP | {"namespace": "crm"}, ["crm__lookup"]),
        (DELETE, ["crm__delete"]),
    ],
)
def test_allowed_tool_does_not_allow_others_with_its_name(scripted, entry, expected):
    namespace = build_namespace("crm") | {"tools": [LOOKUP, DELETE]}
    body = {"input": [USER], "tools": [LOOKUP, LOOKUP | {"name": "crm"}, namespace]}
    body["tool_choice"] = {"type": "allowed_tools", "tools": [entry]}
    tools = translate_request(scripted, "responses", body)[0][0]["content"]
    assert [tool["function"]["name"] for tool in tools] == expected


@pytest.mark.parametrize(("max_tokens", "max_completion_tokens"), [(2, -1), (-1, 2), (9, 2)])
def test_unlimited_token_field_keeps_the_other_limit(scripted, max_tokens, max_completion_tokens):
    limits = {"max_tokens": max_tokens, "max_completion_tokens": max_completion_tokens}
    request = scripted.send("POST", "/v1/chat/completions", {"messages": [USER]} | limits)
    scripted.owner.send_call(submit := scripted.owner.receive(calls.Submit))
    assert (request.read_json()[0], submit.sampling.max_tokens) == (200, 2)


@pytest.mark.parametrize("created_tokens", [0, 5, 6])
@pytest.mark.parametrize("is_cached", [False, True])
def test_client_that_ignores_a_final_0_gets_the_prompts_size(scripted, created_tokens, is_cached):
    request = scripted.send("POST", "/v1/messages", {"messages": [USER], "stream": True})
    submit = scripted.owner.receive(calls.Submit)
    scripted.owner.send(calls.Admitted(submit.request_id, submit.call_id, 12))
    scripted.owner.send_text(submit, 0, "a")
    details = {"prompt_tokens_details": {"created_cache_tokens": created_tokens}}
    call = build_call(text="a", details=json.dumps(details).encode())
    call.cached_tokens = call.prompt_tokens - created_tokens if is_cached else 4
    scripted.owner.send(calls.CallState(submit.request_id, call))
    start, *_, delta, _ = (
        json.loads(event.partition("data: ")[2]) for event in request.read_remaining_events()
    )
    usage = start["message"]["usage"] | {name: n for name, n in delta["usage"].items() if n}
    assert sum(usage.values()) == call.prompt_tokens + call.output_tokens
    assert abs(usage["cache_creation_input_tokens"] - created_tokens) <= 1
