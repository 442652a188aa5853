"""Tool call IDs are short and distinct, name their program, and return to the server unchanged."""

import json

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.gateway.tool_call_ids import (
    SERVER_ID_PREFIXES,
    decode_program_tag,
    find_program_tag,
    remove_program_tags,
    tag_tool_call_id,
)
from plas.protocol.chat import ChatMessage
from plas.protocol.routing import SUCCESSOR_SEPARATOR

PROGRAM_ID = f"prompt-0123456789abcdef{SUCCESSOR_SEPARATOR}fedcba9876543210"
RELEASED_TAG = "plas_ASNFZ4mrze_-3LqYdlQyEA_"

server_ids = st.builds(
    str.__add__,
    st.sampled_from(SERVER_ID_PREFIXES),
    st.text("0123456789abcdef", max_size=26) | st.text(max_size=26),
)


def receive_output(tool_call_ids):
    """Return the program of an echoed output, and the IDs that a server gets."""
    tool_calls = [{"id": item, "function": {"name": "run"}} for item in tool_call_ids]
    data = json.dumps({"role": "assistant", "tool_calls": tool_calls}).encode()
    message = msgspec.json.decode(data, type=ChatMessage)
    tag = find_program_tag(message)
    forwarded_calls = json.loads(remove_program_tags(message, data))["tool_calls"]
    return tag and decode_program_tag(tag, None), [item["id"] for item in forwarded_calls]


@settings(derandomize=True, max_examples=300)
@given(st.lists(server_ids, min_size=1, max_size=4, unique=True))
def test_ids_are_short_distinct_and_reversible(ids):
    client_ids = [tag_tool_call_id(PROGRAM_ID, server_id) for server_id in ids]
    assert max(map(len, client_ids)) <= 40
    assert len(set(client_ids)) == len(ids)
    assert receive_output(client_ids) == ("" if client_ids == ids else PROGRAM_ID, ids)


@pytest.mark.parametrize(
    "server_id",
    [
        "chatcmpl-tool-8f3a1c9e5b7d2046",  # vLLM
        "call_00c1d2e3f4a5968778695a4b",  # SGLang
        "call_0123456789abcdef0",  # Simulated engines
        "functions.read_file:12",  # Kimi
        "aB3dE6gH9",  # Mistral
    ],
)
def test_ids_of_known_servers_carry_the_program(server_id):
    assert receive_output([tag_tool_call_id(PROGRAM_ID, server_id)]) == (PROGRAM_ID, [server_id])


def test_released_id_keeps_its_program_and_its_server_id():
    server_id = "chatcmpl-tool-8f3a1c9e5b7d2046"
    assert receive_output([RELEASED_TAG + server_id]) == (PROGRAM_ID, [server_id])


@pytest.mark.parametrize("prefix", ["", RELEASED_TAG])
def test_tag_is_found_in_quoted_text(prefix):
    tool_call_id = prefix + "call_1" if prefix else tag_tool_call_id(PROGRAM_ID, "call_1")
    text = f"Calling tools:\n[{{'id': '{tool_call_id}'}}]"
    for content in (text, [{"type": "text", "text": text}]):
        tag = find_program_tag(ChatMessage("assistant", content))
        assert decode_program_tag(tag, None) == PROGRAM_ID


@settings(derandomize=True)
@given(st.from_regex(r"P-[A-Za-z0-9_-]{22}.{0,20}", fullmatch=True))
def test_foreign_id_that_resembles_a_tag_stays_valid_json(tool_call_id):
    assert len(receive_output([tool_call_id])[1]) == 1
