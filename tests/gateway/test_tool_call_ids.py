"""Tool call IDs are short and distinct, name their program, and return to the server unchanged."""

import json

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.gateway.tool_call_ids import (
    decode_program_tag,
    find_program_tag,
    remove_program_tags,
    tag_tool_call_id,
)
from plas.protocol.chat import ChatMessage
from plas.protocol.routing import SUCCESSOR_SEPARATOR
from plas.protocol.tool_call_ids import SERVER_ID_PREFIXES, index_tool_names, shorten_server_id
from tests.gateway.model_server import build_tool_deltas

PROGRAM_ID = f"prompt-0123456789abcdef{SUCCESSOR_SEPARATOR}fedcba9876543210"
RELEASED_TAG = "plas_ASNFZ4mrze_-3LqYdlQyEA_"
TOOL_NAME = "mcp__files__read_text_file"

server_ids = st.builds(
    str.__add__,
    st.sampled_from(SERVER_ID_PREFIXES),
    st.text("0123456789abcdef", max_size=40) | st.text(max_size=40),
)


@pytest.fixture(scope="module")
def cluster(server_cluster):
    return server_cluster


def receive_output(tool_call_ids):
    """Return the program of an echoed output, and the IDs that a server gets."""
    tool_calls = [{"id": item, "function": {"name": "run"}} for item in tool_call_ids]
    data = json.dumps({"role": "assistant", "tool_calls": tool_calls}).encode()
    message = msgspec.json.decode(data, type=ChatMessage)
    tag = find_program_tag(message)
    data = remove_program_tags(message, data, lambda: index_tool_names([TOOL_NAME]))
    forwarded_calls = json.loads(data)["tool_calls"]
    return tag and decode_program_tag(tag, None), [item["id"] for item in forwarded_calls]


@settings(derandomize=True, max_examples=300)
@given(st.lists(server_ids, min_size=1, max_size=4, unique=True))
def test_ids_are_short_distinct_and_reversible(ids):
    ids = [shorten_server_id(server_id, TOOL_NAME) for server_id in ids]
    client_ids = [tag_tool_call_id(PROGRAM_ID, server_id) for server_id in ids]
    assert max(map(len, client_ids)) <= 40
    assert len(set(client_ids)) == len(ids)
    assert receive_output(client_ids) == (PROGRAM_ID, ids)


@pytest.mark.parametrize(
    "server_id",
    [
        "chatcmpl-tool-8f3a1c9e5b7d2046",  # vLLM
        "call_00c1d2e3f4a5968778695a4b",  # SGLang
        "call_0123456789abcdef0",  # Simulated engines
        "functions.read_file:12",  # Kimi
        f"functions.{TOOL_NAME}:12",
        "aB3dE6gH9",  # Mistral
    ],
)
def test_ids_of_known_servers_carry_the_program(server_id):
    client_id = tag_tool_call_id(PROGRAM_ID, shorten_server_id(server_id, TOOL_NAME), TOOL_NAME)
    assert len(client_id) <= 40
    assert receive_output([client_id]) == (PROGRAM_ID, [server_id])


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


def script_tool_call(server, server_id):
    server.scripts = [deltas := build_tool_deltas(TOOL_NAME, "{}")]
    deltas[0]["tool_calls"][0]["id"] = server_id


def list_server_ids(server):
    """Return the IDs of the last tool call and its result in the server's last prompt."""
    *_, output, result = server.requests[-1]["messages"]
    return [output["tool_calls"][0]["id"], result["tool_call_id"]]


LONG_IDS = ["Zq" * 16, f"chatcmpl-tool-{'0123456789abcdef' * 2}", f"functions.{TOOL_NAME}:3"]


@pytest.mark.parametrize("server_id", LONG_IDS)
@pytest.mark.parametrize("has_call_id", [False, True])
def test_long_id_keeps_a_handoff_in_its_program(http, server, server_id, has_call_id):
    messages, program_ids = [{"role": "user", "content": f"{server_id} {has_call_id}"}], set()
    for turn in range(3):
        script_tool_call(server, server_id)
        body = {"messages": [{"role": "system", "content": f"Agent {turn}"}, *messages]}
        headers = {"X-Call-Id": str(turn)} if has_call_id else {}
        response = http.post("/v1/chat/completions", json=body, headers=headers)
        program_ids.add(response.headers["X-Program-Id"])
        output = response.json()["choices"][0]["message"]
        result = {"role": "tool", "tool_call_id": output["tool_calls"][0]["id"], "content": "ok"}
        messages += [output, result]
    assert len(program_ids) == 1
    [forwarded_id] = set(list_server_ids(server))
    assert (forwarded_id == server_id) == server_id.startswith("functions.")


@pytest.mark.parametrize("server_id", LONG_IDS)
def test_stored_tool_call_and_its_result_have_one_id(openai_client, server, server_id):
    script_tool_call(server, server_id)
    tools = [{"type": "function", "name": TOOL_NAME}]
    *_, event = openai_client.responses.create(model="m", input="a", tools=tools, stream=True)
    result = {"type": "function_call_output", "call_id": event.response.output[0].call_id}
    openai_client.responses.create(
        model="m",
        input=[result | {"output": "ok"}],
        tools=tools,
        previous_response_id=event.response.id,
    )
    assert len(set(list_server_ids(server))) == 1


@pytest.mark.parametrize("header", ["X-Program-Id", "X-Session-Id"])
def test_id_that_needs_no_tag_stays_whole(http, server, header):
    script_tool_call(server, LONG_IDS[0])
    body = {"messages": [{"role": "user", "content": "a"}]}
    response = http.post("/v1/chat/completions", json=body, headers={header: header})
    assert response.json()["choices"][0]["message"]["tool_calls"][0]["id"] == LONG_IDS[0]
