"""A server gets the prompt that the client has sent, or the request is rejected."""

from dataclasses import make_dataclass

import msgspec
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


@pytest.mark.parametrize(
    ("message", "field"),
    [
        (USER | {"content": b"output"}, "content"),
        (USER | {"content": [{"type": "text", "text": bytearray(b"output")}]}, "text"),
        (USER | {"content": [{"type": "image_url", "image_url": {"url": b"PNG"}}]}, "url"),
        (USER | {"tool_calls": [{"function": {"arguments": memoryview(b"{}")}}]}, "arguments"),
        (USER | {"reasoning": b"thought"}, "reasoning"),
        (USER | {"reasoning_content": b"thought"}, "reasoning_content"),
        (USER | {"refusal": b"no"}, "refusal"),
        (make_dataclass("Message", ["role", "content"])("user", b"output"), "content"),
        (msgspec.defstruct("Message", ["role", "content"])("user", b"output"), "content"),
    ],
)
def test_sdk_does_not_encode_text_as_base64(message, field):
    with pytest.raises(TypeError, match=f"`{field}` must be str, not"):
        CallEncoder().encode_call(CallRequest([message]))


def test_sdk_does_not_encode_a_tool_description_as_base64():
    tool = {"type": "function", "function": {"name": "f", "description": b"text"}}
    with pytest.raises(TypeError, match="`description` must be str, not bytes"):
        CallEncoder().encode_call(CallRequest([USER], tools=[tool]))


def test_sdk_encodes_a_file_as_base64():
    part = {"type": "file", "file": {"file_data": b"output"}}
    assert b"b3V0cHV0" in CallEncoder().encode_call(CallRequest([USER | {"content": [part]}]))[0]


@pytest.mark.parametrize(("name", "expected_status"), [("run", 200), ("other", 400)])
def test_tool_choice_can_name_a_tool_of_a_message(http, name, expected_status):
    run, read, choice = (
        {"type": "function", "function": {"name": item}} for item in ("run", "read", name)
    )
    messages = [{"role": "system", "content": "a", "tools": [run]}, USER]
    body = {"messages": messages, "tools": [read], "tool_choice": choice, "max_tokens": 2}
    assert http.post("/v1/chat/completions", json=body).status_code == expected_status
