"""A real server's tokenizer decides counts and the context limit. Here a token is one word."""

import anthropic
import httpx
import pytest

from plas.deploy.local import LocalCluster
from plas.protocol.settings import Limits
from tests.gateway.model_server import run_model_server
from tests.http.background import TIMEOUT_S

LIMIT_TOKENS = Limits().context_tokens
LONG_WORD = "token "
"""The estimate of this is 1.5 tokens."""


@pytest.fixture(scope="module")
def server():
    with run_model_server() as server:
        server.context_tokens = 4 * LIMIT_TOKENS
        yield server


@pytest.fixture(scope="module", params=["vllm", "generic"])
def client(server, tmp_path_factory, request):
    arguments = ("--server-url", server.url, f"--server-kind={request.param}")
    with (
        LocalCluster(tmp_path_factory.mktemp("cluster"), *arguments) as cluster,
        anthropic.Anthropic(base_url=cluster.url, api_key="unused", max_retries=0) as client,
    ):
        yield client


def build_messages(text):
    return [{"role": "user", "content": text}]


@pytest.mark.parametrize(("has_tokenizer", "expected"), [(True, 8000), (False, 4000)])
def test_count_is_the_servers_if_it_has_one(server, client, monkeypatch, has_tokenizer, expected):
    monkeypatch.setattr(server, "has_tokenizer", has_tokenizer)
    count = client.messages.count_tokens(model="any", messages=build_messages("a " * 8000))
    assert count.input_tokens == expected


def test_conversation_continues_until_its_true_count_reaches_the_limit(server, client):
    messages, program_ids = build_messages(LONG_WORD * 200_000), set()
    for word_count in (1, 1, LIMIT_TOKENS - 200_000):
        response = client.messages.with_raw_response.create(
            model="any", max_tokens=9, messages=messages
        )
        program_ids.add(response.headers["X-Program-Id"])
        messages += [
            {"role": "assistant", "content": response.parse().content},
            *build_messages(LONG_WORD * word_count),
        ]
    assert len(program_ids) == 1
    with pytest.raises(anthropic.BadRequestError, match=r"too long: 262149 tokens > 262143"):
        client.messages.create(model="any", max_tokens=9, messages=messages)


def test_thinking_budget_reaches_the_server(server, client):
    thinking = {"type": "enabled", "budget_tokens": 1024}
    client.messages.create(
        model="any", max_tokens=2048, messages=build_messages("a"), thinking=thinking
    )
    assert server.requests[-1]["thinking_token_budget"] == 1024


@pytest.mark.parametrize(
    ("path", "body", "change"),
    [
        (
            "messages",
            {"messages": build_messages("a"), "max_tokens": 2048, "thinking": {"type": "enabled"}},
            {"thinking": {"type": "enabled", "budget_tokens": 1024}},
        ),
        ("responses", {"input": "a"}, {"truncation": "auto"}),
    ],
)
def test_call_id_cannot_be_reused_with_another_budget_or_truncation(client, path, body, change):
    url, headers = f"{client.base_url}/v1/{path}", {"X-Program-Id": path, "X-Call-Id": "c0"}
    responses = [
        httpx.post(url, json=item, headers=headers, timeout=TIMEOUT_S)
        for item in (body, body | change, body)
    ]
    assert [response.status_code for response in responses] == [200, 422, 200]
