"""Each field of the vendors' SDKs is applied, rejected with 400, or documented as ignored.

A new field fails this test when its SDK is upgraded.
"""

import json
from fnmatch import fnmatchcase
from functools import cache
from pathlib import Path

import httpx
import pytest
from anthropic.types import message_create_params
from anthropic.types.beta import message_create_params as beta_message_create_params
from openai.types.chat import completion_create_params
from openai.types.responses import response_create_params

from plas.gateway.sampling import Parameters
from tests.gateway import conftest
from tests.prompts.sdk_types import SCALAR_SAMPLES, iterate_fields

server, server_cluster = conftest.server, conftest.server_cluster

TRANSLATION_PAGE = (Path(__file__).parents[2] / "docs/translation.md").read_text()
USER = {"role": "user", "content": "task"}
FUNCTIONS = [{"name": name, "parameters": {}} for name in SCALAR_SAMPLES[str]]
TOOLS = {
    "messages": [
        {"name": name, "input_schema": {}, "defer_loading": True} for name in SCALAR_SAMPLES[str]
    ],
    "responses": [{"type": "function", **function} for function in FUNCTIONS],
    "chat/completions": [{"type": "function", "function": function} for function in FUNCTIONS],
}
REQUEST_TYPES = [
    ("messages", message_create_params.MessageCreateParamsBase),
    ("messages", beta_message_create_params.MessageCreateParamsBase),
    ("responses", response_create_params.ResponseCreateParamsBase),
    ("chat/completions", completion_create_params.CompletionCreateParamsBase),
]
IGNORED_FIELDS = """
    metadata safety_identifier user user_profile_id workspace_id billing_policy betas
    diagnostics inference_geo speed server_timeout_minutes fallbacks fallback_credit_token
    access_programs background_options storage_routing max_tool_calls stream_options
    cache_control *.cache_control *.prompt_cache_breakpoint prompt_cache_retention
    prompt_cache_options.mode prompt_cache_options.ttl prompt_cache_options.comparison_response_id
    thinking<*>.display thinking<*>.block_binding *.edits<clear_thinking_*>.keep
    reasoning.summary reasoning.generate_summary reasoning.context
    *.eager_input_streaming *.allowed_callers *.async *.output_schema
    *.caller *.toolset_name *.transformations *<text>.citations *.annotations *.logprobs
    *<thinking>.signature *<redacted_thinking>.data *.encrypted_content *<input_file>.detail
    messages<user>.content<thinking>.thinking messages<user>.content<tool_use>.*
    input<*>.id input<*>.status input<*>.execution
    input<function_call_output>.name input<function_call_output>.namespace
""".split()  # noqa: SIM905
"""Patterns of paths. The section "Ignored fields" of docs/translation.md names each field."""
OTHER_FIELDS = {
    "model": "selects the servers",
    "store": "selects whether the prompt is kept",
    "service_tier": "selects the service class",
    "prompt_cache_key": "scopes the call ID",
    "top_logprobs": "applies in Responses only if `include` asks for log probabilities",
    "truncation": "changes only an oversized prompt",
    "input<message>.phase": "reaches only SGLang",
    "input<tool_search_output>.*.defer_loading": "the search has loaded the tool",
    "*.content<*_result>.*.source<base64>.*": "no server accepts a file in a result",
    "messages<assistant>.content<document>.source<base64>.*": "no server accepts it in an output",
    "*_output>.output<input_file>.file_data": "no server accepts a file in a result",
    "messages<assistant>.content<tool_result>.tool_use_id": "the block is only text there",
}
"""These do not show in the request to the mock server, for these reasons."""


def is_exempt(path):
    return any(fnmatchcase(path, pattern) for pattern in (*IGNORED_FIELDS, *OTHER_FIELDS))


def send_request(http, server, api, body):
    """Return what the server gets, or None after a 400."""
    request_count = len(server.requests)
    response = http.post(f"/v1/{api}", json=body, headers={"X-Program-Id": f"p{request_count}"})
    if response.status_code == 400:
        return None
    response.raise_for_status()
    request = server.requests[-1]
    if api != "chat/completions":  # A chat server does not know this API's forwarded fields.
        forwarded_names = body.keys() - {"messages", "tools", *Parameters.__struct_fields__}
        request = {name: request[name] for name in request.keys() - forwarded_names}
    return json.dumps(request, sort_keys=True)


def find_fields_without_effect(http, server, api, request_type):
    array_name = "input" if api == "responses" else "messages"

    @cache
    def translate(encoded_body):
        """An item's meaning can depend on whether it is the last one."""
        body = {"tools": TOOLS[api]} | json.loads(encoded_body)
        items = body.get(array_name, [])
        arrays = [items] if isinstance(items, str) else [[USER, *items], [USER, *items, USER]]
        return tuple(send_request(http, server, api, body | {array_name: item}) for item in arrays)

    def is_accepted(body):
        return any(translate(json.dumps(body)))

    paths, field_count = [], 0
    for path, bodies in iterate_fields(request_type, dict, is_accepted, is_exempt):
        field_count += 1
        if len({translate(json.dumps(body)) for body in bodies}) == 1:
            paths.append(path)
    assert field_count > 40
    return paths


@pytest.mark.parametrize(("api", "request_type"), REQUEST_TYPES)
def test_no_field_is_dropped_silently(server, server_cluster, api, request_type):
    with httpx.Client(base_url=server_cluster.url, timeout=60, trust_env=False) as http:
        assert find_fields_without_effect(http, server, api, request_type) == []


def test_each_ignored_field_is_documented():
    section = TRANSLATION_PAGE.partition("## Ignored fields")[2].partition("\n#")[0]
    names = {pattern.rpartition(".")[2] for pattern in IGNORED_FIELDS} - {"*"}
    assert [name for name in names if f"{name}`" not in section] == []
