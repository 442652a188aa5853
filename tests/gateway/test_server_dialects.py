"""Chat requests that OpenAI's schema excludes, but vLLM or llama.cpp answers."""

import json

import pytest

from plas.protocol import calls

PATH = "/v1/chat/completions"
USER = {"role": "user", "content": "a"}


def receive_submit(scripted, **fields):
    request = scripted.send("POST", PATH, {"messages": [USER]} | fields)
    scripted.owner.send_call(submit := scripted.owner.receive(calls.Submit))
    assert request.read_json()[0] == 200
    return submit


@pytest.mark.parametrize(
    "fields", [{"max_tokens": -1}, {"max_completion_tokens": -1}, {"ignore_eos": None}]
)
def test_neutral_value_equals_an_omitted_field(scripted, fields):
    submit, expected = receive_submit(scripted, **fields), receive_submit(scripted)
    assert submit.body_mac == expected.body_mac
    assert submit.sampling.max_tokens == expected.sampling.max_tokens


@pytest.mark.parametrize("name", ["max_tokens", "max_completion_tokens"])
@pytest.mark.parametrize("value", [0, -2])
def test_other_token_limits_below_1_are_rejected(scripted, name, value):
    status, body = scripted.send("POST", PATH, {"messages": [USER], name: value}).read_json()
    assert status == 400 and name in body["error"]["message"]


@pytest.mark.parametrize("logit_bias", [[[15, 1.5], ["word", False]], {"15": False}])
def test_logit_bias_of_llama_cpp_is_forwarded(scripted, logit_bias):
    submit = receive_submit(scripted, logit_bias=logit_bias)
    assert json.loads(submit.sampling.options) == {"logit_bias": logit_bias}


def test_tool_without_a_type_gets_the_type_function(scripted):
    tools = [{"function": {"name": "run"}}]
    submit = receive_submit(scripted, tools=tools, tool_choice="required")
    assert json.loads(submit.content)[0]["content"] == [tools[0] | {"type": "function"}]


def test_conversation_can_open_with_an_empty_message(http):
    body = {"messages": [USER | {"content": ""}], "max_tokens": 5}
    first = http.post(PATH, json=body).raise_for_status()
    body["messages"] += [first.json()["choices"][0]["message"], USER]
    second = http.post(PATH, json=body).raise_for_status()
    assert second.headers["X-Program-Id"] == first.headers["X-Program-Id"]
