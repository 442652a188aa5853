"""Skipping a chat request's history must not change what the scheduler receives."""

import json

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from plas.gateway.compatible.chat import HISTORY_SEARCH, decode_chat_request
from plas.gateway.compatible.history import MIN_BODY_BYTES, cut_history
from plas.protocol import calls
from plas.protocol.chat import decompress_content

CHAT = "/v1/chat/completions"
FIRST_MESSAGE = {"role": "user", "content": "x" * MIN_BODY_BYTES}
ASSISTANT = {"role": "assistant", "content": "answer"}
USER = {"role": "user", "content": "next"}
TOOL_CALL = {"id": "i", "function": {"name": "run", "arguments": '{"role":"assistant"}'}}
ENCODINGS = [{}, {"separators": (",", ":")}, {"sort_keys": True}, {"indent": 1}]

texts = st.sampled_from(["a", "},{", "}, {", '},{"role":"assistant"}', '"messages":[', "\\"])
parts = st.builds(lambda text: {"type": "text", "text": text}, texts) | st.just(ASSISTANT)
messages = st.fixed_dictionaries(
    {
        "role": st.sampled_from(["user", "assistant"]),
        "content": texts | st.lists(parts, max_size=2),
    },
    optional={"tool_calls": st.just([TOOL_CALL, TOOL_CALL])},
).flatmap(lambda message: st.permutations(list(message.items())).map(dict))
other_fields = st.sampled_from(
    [
        ("examples", [USER, ASSISTANT, USER]),
        ("metadata", {"messages": [USER, ASSISTANT]}),
        ("tools", [{"type": "function", "function": {"name": "run"}}]),
        ("stream", True),
        ("max_tokens", 7),
    ]
)


def submit(scripted, data):
    request = scripted.send("POST", CHAT, data, {"X-Program-Id": "p", "X-Call-Id": "c"})
    return request, scripted.owner.receive(calls.Submit)


@settings(
    derandomize=True,
    max_examples=150,
    deadline=None,
    suppress_health_check=[HealthCheck.function_scoped_fixture],
)
@given(
    st.lists(other_fields, max_size=2),
    st.lists(messages, max_size=4),
    st.lists(other_fields, max_size=3),
    st.sampled_from(ENCODINGS),
)
def test_request_is_right_or_is_corrected_after_base_unknown(scripted, head, turns, tail, encoding):
    conversation = [FIRST_MESSAGE, *turns]
    body = dict([*head, ("messages", conversation), *tail])
    data = json.dumps(body, **encoding).encode()
    _, call = decode_chat_request(data)
    build_submit = scripted.gateway.prompts.build_submit
    expected = build_submit("default", "p", "c", call, is_incremental=True)
    request, actual = submit(scripted, data)
    if actual.base_key != expected.base_key:
        scripted.owner.send_error(actual, "base_unknown")
        actual = scripted.owner.receive(calls.Submit)
        expected = build_submit("default", "p", "c", call, is_incremental=False)
    expected.request_id, expected.created_unix_s = actual.request_id, actual.created_unix_s
    expected.model_name, expected.waits_for_admission = "plas", True
    expected.request_hash = scripted.gateway.prompts.hash.hash_request(CHAT, data)
    actual.sampling.request_id = actual.sampling.traceparent = ""
    expected.wait = calls.Wait.STREAM if "stream" in body else calls.Wait.ADMISSION_AND_FINAL
    expected.sampling.is_streamed = "stream" in body
    assert actual == expected
    scripted.owner.send_call(actual)
    assert request.read_head().status == 200
    request.close()


@pytest.mark.parametrize("encoding", ENCODINGS)
def test_key_of_a_skipped_history_is_the_key_of_the_parsed_prompt(scripted, encoding):
    first, second = (
        submit(scripted, json.dumps({"messages": conversation}, **encoding).encode())[1]
        for conversation in ([USER, FIRST_MESSAGE], [USER, FIRST_MESSAGE, ASSISTANT, USER])
    )
    assert second.base_key == first.prompt_key
    assert json.loads(decompress_content(second.content)) == [ASSISTANT, USER]


def test_field_inside_a_wrongly_guessed_history_is_applied(scripted):
    body = {"messages": [FIRST_MESSAGE], "stream": True, "examples": [USER, ASSISTANT, USER]}
    _, guess = submit(scripted, json.dumps(body).encode())
    scripted.owner.send_error(guess, "base_unknown")
    assert scripted.owner.receive(calls.Submit).wait == calls.Wait.STREAM


def test_history_ends_before_the_last_assistant_message():
    data = json.dumps({"messages": [USER, ASSISTANT, USER, ASSISTANT, USER], "n": 1}).encode()
    history, remaining_data = cut_history(data, HISTORY_SEARCH)
    assert json.loads(b"[%b]" % history) == [USER, ASSISTANT, USER]
    assert json.loads(remaining_data) == {"messages": [0, ASSISTANT, USER], "n": 1}


def test_malformed_history_is_refused_once_it_is_parsed(scripted):
    data = json.dumps({"messages": [FIRST_MESSAGE, ASSISTANT, USER]}).encode()
    request, guess = submit(scripted, data.replace(b"xx", b'"x', 1))
    scripted.owner.send_error(guess, "base_unknown")
    assert request.read_error() == (400, "invalid_request")
