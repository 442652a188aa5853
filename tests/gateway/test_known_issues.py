"""Open bugs of the gateway. Each test states the right behavior."""

import queue
from contextlib import suppress

import msgspec
import pytest

from plas.gateway.compatible.earlier_translations import restrict_body_mac
from plas.gateway.compatible.responses_chain import ResponseId
from plas.gateway.hashing import KeyedHash
from plas.gateway.identifiers import DERIVED_ID_PREFIX
from plas.gateway.large_bodies import MIN_VALUE_LIMIT
from plas.gateway.tool_call_ids import find_program_tag, tag_tool_call_id
from plas.protocol import calls
from plas.protocol.chat import ChatMessage, FunctionCall, ToolCall
from plas.protocol.engines import CONTEXT_OVERFLOW_PREFIX
from plas.protocol.routing import SUCCESSOR_SEPARATOR
from plas.runtime.config import GatewaySettings
from plas.scheduler.core.state import Program
from plas.scheduler.core.submission import RequestError, find_submitted_call
from plas.scheduler.log.records import CallSummary

USER = {"role": "user", "content": "a"}


def receive_submit(scripted, path, body, headers=None):
    scripted.send("POST", path, body, headers)
    submit = scripted.owner.receive(calls.Submit)
    scripted.owner.send_call(submit)
    return submit


def build_earlier_program(submit):
    """Return a program that has the call of `submit` with only the fields of 0.2.0."""
    summary = CallSummary(
        "c", 1, "completed", submit.body_hash, 0, None, True, submit.segments, b"", 0, (0, 0, 0)
    )
    return Program("key", "default", "p", 0.0, 0.0, history={"c": msgspec.msgpack.encode(summary)})


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="release 0.1.0 can have the call under its cache key"
)
def test_call_with_a_cache_key_needs_only_its_own_shard_in_an_upgraded_fleet(scripted):
    body = {"messages": [USER], "prompt_cache_key": "key"}
    assert not receive_submit(scripted, "/v1/chat/completions", body, {"X-Call-Id": "c"}).is_lookup


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="the records of 0.1.0 and 0.2.0 lack the thinking budget",
)
def test_call_of_an_earlier_release_does_not_match_another_thinking_budget(scripted):
    first, second = (
        receive_submit(
            scripted,
            "/v1/messages",
            {"messages": [USER], "thinking": {"type": "enabled", "budget_tokens": budget_tokens}},
            {"X-Program-Id": "p", "X-Call-Id": "c"},
        )
        for budget_tokens in (10, 20)
    )
    with pytest.raises(RequestError, match="another body"):
        find_submitted_call(build_earlier_program(first), second)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the limit precedes the lookup")
def test_repeat_of_an_earlier_release_survives_the_limit_on_values(scripted):
    body = {"messages": [USER], "metadata": [0] * (MIN_VALUE_LIMIT + 1)}
    headers = {"X-Program-Id": "p", "X-Call-Id": "c"}
    request = scripted.send("POST", "/v1/chat/completions", body, headers)
    with suppress(queue.Empty):
        scripted.owner.send_call(scripted.owner.receive(calls.Submit))
    assert request.read_json()[0] == 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the tag exceeds 40 characters")
def test_long_tool_call_id_carries_its_inferred_program():
    program_id = f"{DERIVED_ID_PREFIX}{'a' * 16}{SUCCESSOR_SEPARATOR}{'b' * 16}"
    tool_call_id = tag_tool_call_id(program_id, "Zq" * 16)  # The length of llama.cpp's IDs.
    message = ChatMessage("assistant", tool_calls=[ToolCall(tool_call_id, FunctionCall("run"))])
    assert find_program_tag(message)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the stream has already started")
def test_overflow_after_a_long_wait_has_its_status(start_scripted):
    scripted = start_scripted(gateway=GatewaySettings(keep_alive_interval_s=0.01))
    stream = scripted.send("POST", "/v1/messages", {"messages": [USER], "stream": True})
    scripted.owner.send_call(submit := scripted.owner.receive(calls.Submit), "waiting")
    status = stream.read_head().status
    scripted.owner.send_call(submit, "failed", error=f"{CONTEXT_OVERFLOW_PREFIX}too long")
    assert status == 400


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="0.2.0 hashed a copy of the parent's prompt"
)
def test_copied_follow_up_of_an_earlier_release_does_not_match_another_temperature(scripted):
    parent_id = ResponseId("p", "parent", is_stored=True).encode()
    body = {"input": "a", "instructions": "new", "previous_response_id": parent_id}
    first, second = (
        receive_submit(scripted, "/v1/responses", body | {"temperature": value}, {"X-Call-Id": "c"})
        for value in (0, 1)
    )
    with pytest.raises(RequestError, match="another body"):
        find_submitted_call(build_earlier_program(first), second)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.3.0 did not hash that program")
def test_follow_up_of_an_earlier_release_does_not_match_a_parent_in_another_program(scripted):
    def send_follow_up(branch):
        program_id = f"{DERIVED_ID_PREFIX}{'a' * 16}{SUCCESSOR_SEPARATOR}{branch * 16}"
        parent_id = ResponseId(program_id, "parent", is_inferred=True, is_stored=True).encode()
        body = {"input": "a", "previous_response_id": parent_id}
        return receive_submit(scripted, "/v1/responses", body, {"X-Call-Id": "c"})

    first, second = map(send_follow_up, "bc")
    summary = CallSummary(
        "c", 1, "completed", first.body_hash, 0, first.parent, True, b"", b"", 0, (0, 0, 0)
    )
    summary.body_mac, summary.digest = restrict_body_mac(first.body_mac, 3), b""
    program = Program(
        "key", "default", "p", 0.0, 0.0, history={"c": msgspec.msgpack.encode(summary)}
    )
    matched_call = None
    with suppress(RequestError):
        matched_call = find_submitted_call(program, second)
    assert matched_call is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a response ID holds keyed digests")
def test_repeat_under_a_new_secret_has_the_same_response_id(scripted):
    def fetch_response_id():
        body = {"input": "a", "instructions": "b"}
        request = scripted.send(
            "POST", "/v1/responses", body, {"X-Program-Id": "p", "X-Call-Id": "c"}
        )
        scripted.owner.send_call(scripted.owner.receive(calls.Submit))
        return request.read_json()[1]["id"]

    [first_id] = {fetch_response_id(), fetch_response_id()}
    scripted.gateway.prompts.hash = KeyedHash("another secret")
    assert fetch_response_id() == first_id
