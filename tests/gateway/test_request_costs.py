"""A request costs time and memory in proportion to its size, or is rejected before that work."""

import json
import tracemalloc

import pytest

from plas.gateway.compatible.content import MessageBuffer
from plas.gateway.compatible.responses_items import InputItem, append_item
from plas.gateway.sampling import Parameters, build_sampling
from plas.protocol import calls
from plas.protocol.chat import MAX_PART_COUNT
from tests.gateway.stored_calls import serve_request

CHAT, NATIVE = ("POST", "/v1/chat/completions"), ("PUT", "/v1/programs/p/calls/c")
USER = {"role": "user", "content": "a"}
TEXT_PARTS = [{"type": "text", "text": "a"}] * (MAX_PART_COUNT + 1)
DOCUMENT = {"type": "document", "source": {"type": "text", "data": "a", "content": None}}


def send_new_call(scripted, route, body):
    """Return the status and the error of a request that may only look up its call."""

    def answer_request(lookup):
        assert (lookup.is_lookup, lookup.content) == (True, b"")
        scripted.owner.send_error(lookup, "call_not_found")

    status, response = serve_request(scripted, scripted.send(*route, body), answer_request)
    return status, response["error"]


def build_dense_body(value_count, is_in_arguments=False):
    values = [[]] * (value_count // 2)
    function = {"name": "f", "arguments": json.dumps(values)} if is_in_arguments else None
    output = {"role": "assistant", "tool_calls": [{"id": "i", "function": function}]}
    tools = [{"type": "function", "function": {"name": "f", "parameters": {"a": values}}}]
    return {"messages": [USER, output]} if is_in_arguments else {"messages": [USER], "tools": tools}


@pytest.mark.parametrize("is_in_arguments", [False, True])
@pytest.mark.parametrize(("route", "status"), [(CHAT, 400), (NATIVE, 413)])
def test_body_with_too_many_values_is_an_overflow(scripted, route, status, is_in_arguments):
    body = build_dense_body(1_100_000, is_in_arguments)
    actual_status, error = send_new_call(scripted, route, body)
    assert (actual_status, " tokens > " in error["message"]) == (status, True)


def test_dense_native_bodies_of_a_tenant_are_limited_in_rate(scripted, monkeypatch):
    monkeypatch.setattr("plas.gateway.large_bodies.TENANT_BYTES_PER_S", 1)
    body = build_dense_body(300_000)
    first = scripted.send(*NATIVE, body)
    scripted.owner.send_call(scripted.owner.receive(calls.Submit))
    assert first.read_json()[0] == 200
    status, error = send_new_call(scripted, NATIVE, body)
    assert (status, error["code"]) == (503, "too_many_uploads")


def test_long_namespace_name_is_accepted(scripted):
    tool = {"type": "namespace", "name": "n" * 257, "tools": [{"type": "function", "name": "f"}]}
    request = scripted.send("POST", "/v1/responses", {"input": "a", "tools": [tool]})
    scripted.owner.send_call(scripted.owner.receive(calls.Submit))
    assert request.read_json()[0] == 200


@pytest.mark.parametrize(
    ("character", "length"), [("n", 100_000), ("\U0001f600", 1000), ("\x01", 1000)]
)
def test_namespace_name_that_expands_beyond_its_limit_is_rejected(scripted, character, length):
    functions = [{"type": "function", "name": f"f{index}"} for index in range(100)]
    tool = {"type": "namespace", "name": character * length, "tools": functions}
    request = scripted.send("POST", "/v1/responses", {"input": "a", "tools": [tool]})
    assert request.read_error() == (400, "invalid_request")


def test_required_names_are_not_compared_with_each_property():
    """A comparison of all pairs would take several minutes, beyond the timeout of a test."""
    schema = {
        "properties": {f"a{index}": {} for index in range(400_000)},
        "required": [[], "a7", *(f"b{index}" for index in range(400_000))],
    }
    tools = {"content": [{"type": "function", "function": {"name": "f", "parameters": schema}}]}
    sampling = build_sampling(Parameters(tool_choice="required"), json.dumps(tools).encode(), 1, 0)
    [tool_call] = json.loads(sampling.simulated_tool_calls)
    assert json.loads(tool_call["function"]["arguments"]) == {"a7": "example"}


@pytest.mark.parametrize("fields", [{"type": "reasoning"}, {"role": "assistant"}])
def test_further_items_of_an_output_do_not_copy_its_text(fields):
    messages, text_bytes = MessageBuffer(), 4 << 20
    tracemalloc.start()
    try:
        append_item(messages, InputItem("function_call"))
        append_item(messages, InputItem(content="a" * text_bytes, **fields))
        tracemalloc.reset_peak()
        append_item(messages, InputItem(content="b", **fields))
        current_bytes, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes - current_bytes < text_bytes / 2
    [message] = messages.join_pieces()
    assert len(message.reasoning or message.content) == text_bytes + 1


@pytest.mark.parametrize("key", ["arguments", r"\u0061rguments"])
def test_values_in_arguments_count_whatever_escapes_precede_them(scripted, key):
    body = {"user": '\\"\\'} | build_dense_body(1_100_000, is_in_arguments=True)
    data = json.dumps(body).replace("arguments", key).encode()
    status, error = send_new_call(scripted, NATIVE, data)
    assert (status, error["code"]) == (413, "context_limit_exceeded")


def test_commas_in_text_do_not_limit_the_rate(scripted, monkeypatch):
    monkeypatch.setattr("plas.gateway.large_bodies.TENANT_BYTES_PER_S", 1)
    for _ in range(2):
        request = scripted.send(*NATIVE, {"messages": [USER | {"content": "1," * 300_000}]})
        scripted.owner.send_call(scripted.owner.receive(calls.Submit))
        assert request.read_json()[0] == 200


@pytest.mark.parametrize(
    ("path", "body"),
    [
        ("/v1/responses", {"input": '"1",' * 1_100_000, "truncation": "auto"}),
        ("/v1/responses", {"input": "a", "tools": [{"type": "function", "name": "f" * 300}]}),
        ("/v1/responses", {"input": [USER | {"content": TEXT_PARTS}]}),
        ("/v1/messages", {"messages": [USER | {"content": TEXT_PARTS}]}),
        ("/v1/messages", {"messages": [USER | {"content": [DOCUMENT]}]}),
    ],
)
def test_request_of_linear_cost_is_accepted(scripted, path, body):
    request = scripted.send("POST", path, body)
    scripted.owner.send_call(scripted.owner.receive(calls.Submit))
    assert request.read_json()[0] == 200
