"""A server gets the prompt that the client has sent, or the request is rejected."""

from dataclasses import make_dataclass

import pytest

from plas.client.compression import CallEncoder
from plas.client.models import CallRequest

USER = {"role": "user", "content": "a"}


@pytest.fixture(scope="module")
def cluster(server_cluster):
    return server_cluster


def test_copied_conversation_has_a_continued_message_as_one_turn(http, server):
    items = [USER, {"role": "assistant", "content": "Hello"}]
    body = {"input": items, "continue_final_message": True}
    parent = http.post("/v1/responses", json=body).json()
    body = {"input": "more", "instructions": "new", "previous_response_id": parent["id"]}
    http.post("/v1/responses", json=body).raise_for_status()
    output_text = parent["output"][0]["content"][0]["text"]
    texts = [message["content"] for message in server.requests[-1]["messages"]]
    assert texts[2:] == ["Hello" + output_text, "more"]


@pytest.mark.parametrize(
    ("fields", "path"),
    [
        ({"function": {"name": "f", "input_schema": {"type": "object"}}}, "function.input_schema"),
        ({"function": {"name": "f"}, "parameters": {"type": "object"}}, "parameters"),
    ],
)
def test_unknown_field_of_a_native_tool_is_rejected(http, fields, path):
    body = {"messages": [USER], "tools": [{"type": "function"} | fields]}
    response = http.put(f"/v1/programs/tool-fields/calls/{path}?wait_s=20", json=body)
    assert response.status_code == 400
    assert f"`tools[0].{path}`" in response.text


@pytest.mark.parametrize("content", [b"output", [{"type": "text", "text": b"output"}]])
def test_sdk_does_not_encode_text_as_base64(content):
    with pytest.raises(TypeError, match="must be str, not bytes"):
        CallEncoder().encode_call(CallRequest([USER | {"content": content}]))


def test_sdk_does_not_encode_tool_arguments_as_base64():
    tool_call = {"id": "a", "function": {"name": "f", "arguments": b"{}"}}
    with pytest.raises(TypeError, match="must be str, not bytes"):
        CallEncoder().encode_call(CallRequest([{"role": "assistant", "tool_calls": [tool_call]}]))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only dicts are checked")
def test_sdk_does_not_encode_the_text_of_a_dataclass_as_base64():
    message = make_dataclass("Message", ["role", "content"])("user", b"output")
    with pytest.raises(TypeError):
        CallEncoder().encode_call(CallRequest([message]))
