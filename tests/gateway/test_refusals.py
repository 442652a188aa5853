"""A server's `refusal` arrives in the form that each API has for it."""

import json

import anthropic
import openai
import pytest

from plas.client import Client

USER = {"role": "user", "content": "a"}
REFUSAL = "I décline"


@pytest.fixture(params=["", "Well, "])
def content(request, server):
    server.scripts = [[{"content": request.param}, {"refusal": "I "}, {"refusal": "décline"}]]
    return request.param


@pytest.fixture
def client(server_cluster):
    with openai.OpenAI(base_url=f"{server_cluster.url}/v1", api_key="unused") as client:
        yield client


def build_headers(program_id, content):
    """The second request with these headers reads the stored result."""
    return {"X-Program-Id": program_id, "X-Call-Id": f"c{len(content)}"}


def test_chat_and_native_results_have_a_refusal_field(server_cluster, client, content):
    headers = build_headers("chat", content)
    arguments = {"model": "m", "messages": [USER], "extra_headers": headers}
    with client.chat.completions.stream(**arguments) as stream:
        streamed = stream.get_final_completion().choices[0].message
    stored = client.chat.completions.create(**arguments).choices[0].message
    with Client(server_cluster.url) as native_client:
        native = native_client.get_call("chat", headers["X-Call-Id"]).output
    for message in (streamed, stored, native):
        assert (message.content or "", message.refusal) == (content, REFUSAL)


def test_response_has_a_refusal_part(server, client, content):
    arguments = {"model": "m", "input": "a", "extra_headers": build_headers("responses", content)}
    with client.responses.stream(**arguments) as stream:
        deltas = [event.delta for event in stream if event.type == "response.refusal.delta"]
        streamed = stream.get_final_response()
    assert "".join(deltas) == REFUSAL
    stored = client.responses.create(**arguments)
    assert [item.id for item in stored.output] == [item.id for item in streamed.output]
    for response in (streamed, stored):
        assert (response.output_text, response.output[-1].content[0].refusal) == (content, REFUSAL)
    references = [{"type": "item_reference", "id": item.id} for item in stored.output]
    client.responses.create(model="m", input="b", previous_response_id=stored.id)
    client.responses.create(model="m", input=[USER, *references, USER])
    for request in server.requests[-2:]:
        assert request["messages"][1:-1] == [{"role": "assistant", "content": content + REFUSAL}]


def test_message_has_the_stop_reason_refusal(server_cluster, content):
    arguments = {"model": "m", "messages": [USER], "max_tokens": 100}
    arguments["extra_headers"] = build_headers("messages", content)
    with anthropic.Anthropic(base_url=server_cluster.url, api_key="unused") as client:
        with client.messages.stream(**arguments) as stream:
            streamed = stream.get_final_message()
        for message in (streamed, client.messages.create(**arguments)):
            assert [block.text for block in message.content] == [*filter(None, (content, REFUSAL))]
            assert message.stop_reason == "refusal"


def test_echoed_refusal_continues_its_inferred_program(client, content):
    create = client.chat.completions.with_raw_response.create
    first = create(model="m", messages=[USER])
    echo = json.loads(first.text)["choices"][0]["message"]
    second = create(model="m", messages=[USER, echo, USER])
    assert (echo["refusal"], second.headers["X-Program-Id"]) == (
        REFUSAL,
        first.headers["X-Program-Id"],
    )
