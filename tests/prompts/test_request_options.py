"""Options that plas cannot apply get 400, and `max_tokens: 0` only fills the cache."""

import json

import anthropic
import pytest

from plas.protocol import calls
from plas.runtime.config import GatewaySettings
from tests.gateway import conftest
from tests.gateway.stored_calls import admit_call
from tests.prompts.cases import SYSTEM, USER, build_function

start_scripted, scripted = conftest.start_scripted, conftest.scripted

CODEX_TOOLS = [build_function("run"), {"type": "web_search", "external_web_access": True}]


@pytest.mark.parametrize(
    ("api", "fields", "expected"),
    [
        ("responses", {"tools": CODEX_TOOLS}, 'web_search = "disabled"'),
        ("responses", {"tools": CODEX_TOOLS}, "gateway.omit_web_search"),
        ("responses", {"prompt_cache_options": {"prewarm": True}}, "prewarm"),
        ("responses", {"tools": [{"type": "function", "function": {"name": "a"}}]}, "tools[0]"),
        ("chat/completions", {"return_meta_info": True}, "return_meta_info"),
        ("chat/completions", {"plas_disable_thinking": True}, "plas_disable_thinking"),
        ("chat/completions", {"messages": [USER, {"role": "tools", "content": []}]}, "`role`"),
        ("messages", {"plas_disable_thinking": True}, "plas_disable_thinking"),
        ("responses", {"plas_disable_thinking": True}, "plas_disable_thinking"),
        ("messages", {"messages": [USER | {"clear_at": "never"}]}, "clear_at"),
        ("messages", {"messages": [SYSTEM | {"output_config": {"format": {"a": 1}}}]}, "effort"),
    ],
)
def test_error_names_the_field(scripted, api, fields, expected):
    body = {"input" if api == "responses" else "messages": [USER]} | fields
    status, error = scripted.send("POST", f"/v1/{api}", body).read_json()
    assert status == 400
    assert expected in error["error"]["message"]


def test_operator_can_omit_only_the_web_search_of_codex(start_scripted):
    scripted = start_scripted(gateway=GatewaySettings(omit_web_search=True))
    request = scripted.send("POST", "/v1/responses", {"input": "a", "tools": CODEX_TOOLS})
    scripted.owner.send_call(submit := scripted.owner.receive(calls.Submit))
    assert request.read_json()[0] == 200
    assert b"web_search" not in submit.content
    body = {"input": "a", "tools": [{"type": "web_search"}]}
    assert scripted.send("POST", "/v1/responses", body).read_json()[0] == 400


@pytest.mark.parametrize("is_streaming", [False, True])
@pytest.mark.parametrize(("engine_count", "word_count"), [(1, 400), (4, 10_000)])
def test_max_tokens_0_fills_the_cache_and_returns_no_output(
    start_cluster, is_streaming, engine_count, word_count
):
    """Placement can prefer another engine to a prefix of 400 words, which saves only 6 ms."""
    cluster = start_cluster("--engines", engine_count)
    messages = [USER | {"content": f"{is_streaming} " * word_count}]
    arguments = {"model": "any", "messages": messages}
    arguments["extra_headers"] = {"X-Program-Id": f"warm-{is_streaming}"}
    with anthropic.Anthropic(base_url=cluster.url, api_key="unused") as client:
        if is_streaming:
            with client.messages.stream(max_tokens=0, **arguments) as stream:
                message = stream.get_final_message()
        else:
            message = client.messages.create(max_tokens=0, **arguments)
        usage = client.messages.create(max_tokens=1, **arguments).usage
    assert (message.content, message.stop_reason) == ([], "max_tokens")
    assert message.usage.output_tokens == 0
    assert usage.cache_read_input_tokens > 0.9 * message.usage.input_tokens


@pytest.mark.parametrize(
    ("api", "fields"),
    [
        ("chat/completions", {"messages": [USER], "max_tokens": 5, "ignore_eos": True}),
        ("messages", {"messages": [USER], "max_tokens": 5, "top_k": 3}),
        ("responses", {"input": "a", "max_output_tokens": 5, "store": False}),
    ],
)
def test_coerced_values_give_the_same_call(scripted, api, fields):
    body = fields | {"temperature": 0.5, "stream": False, "echo": False, "n": 1}
    quoted = {name: str(value) for name, value in body.items() if isinstance(value, int | float)}
    numbers = {name: float(value) for name, value in body.items() if type(value) is int}
    bodies = (body, body | quoted, body | numbers | {"stream": 0, "model": None})
    assert len({admit_call(scripted, f"/v1/{api}", item)[0].body_mac for item in bodies}) == 1
    for name in ("temperature", "stream", "echo"):
        status, error = scripted.send("POST", f"/v1/{api}", body | {name: "a"}).read_json()
        assert (status, name in error["error"]["message"]) == (400, True)


def test_responses_takes_the_tool_choice_of_chat_completions(scripted):
    choice = {"type": "function", "function": {"name": "run"}}
    body = {"input": "a", "tools": CODEX_TOOLS[:1], "tool_choice": choice}
    submit, response = admit_call(scripted, "/v1/responses", body)
    assert json.loads(submit.sampling.options) == {"tool_choice": choice}
    assert response["tool_choice"] == {"type": "function", "name": "run"}
