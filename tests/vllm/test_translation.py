"""Token counts and fields of the Messages and Responses APIs, compared with vLLM's own routes."""

import anthropic
import openai
import pytest

from tests.vllm.servers import PARSER_ARGUMENTS, deploy_vllm

CONTEXT_TOKENS = 16_384
TOOL = {"name": "run", "description": "Run it.", "input_schema": {"type": "object"}}


def build_messages(token_count):
    """Each character after the marker is one token, so the estimate is a quarter of the count."""
    return [{"role": "user", "content": "<reply>" + "x" * token_count}]


def check_token_counts(direct, through_plas, model):
    for fields in ({}, {"system": "Be brief.", "tools": [TOOL]}):
        expected, actual = (
            client.messages.count_tokens(model=model, messages=build_messages(8000), **fields)
            for client in (direct, through_plas)
        )
        assert actual.input_tokens == expected.input_tokens >= 8000


def check_overflow(through_plas, model):
    messages = build_messages(CONTEXT_TOKENS)
    token_count = through_plas.messages.count_tokens(model=model, messages=messages).input_tokens
    expected = f"prompt is too long: {token_count} tokens > {CONTEXT_TOKENS - 1} maximum"
    with pytest.raises(anthropic.BadRequestError, match=expected):
        through_plas.messages.create(model=model, max_tokens=9, messages=messages, stream=True)


def check_budget_without_a_reasoning_parser(through_plas, model):
    thinking = {"type": "enabled", "budget_tokens": 1024}
    message = through_plas.messages.create(
        model=model, max_tokens=2048, messages=build_messages(3), thinking=thinking
    )
    assert message.content[0].text == "xxx"


def check_truncation(server_url, cluster_url, model):
    usages = []
    for url in (server_url, cluster_url):
        with openai.OpenAI(base_url=f"{url}/v1", api_key="unused") as client:
            arguments = {"model": model, "input": "text" * 300_000, "max_output_tokens": 16}
            response = client.responses.create(**arguments, truncation="auto")
            usages.append((response.usage.input_tokens, response.usage.output_tokens))
            with pytest.raises(openai.BadRequestError):
                client.responses.create(**arguments)
    assert usages[0] == usages[1]


@pytest.mark.timeout(900)
def test_counts_and_limits_are_the_servers(tmp_path, start_cluster):
    arguments = (*PARSER_ARGUMENTS, f"--max-model-len={CONTEXT_TOKENS}")
    with deploy_vllm(tmp_path, *arguments, time_scale=4) as engines:
        [server_url] = engines.urls
        cluster_url = start_cluster(f"--server-url={server_url}").url
        with (
            anthropic.Anthropic(base_url=server_url, api_key="unused") as direct,
            anthropic.Anthropic(base_url=cluster_url, api_key="unused") as through_plas,
        ):
            model = through_plas.models.list().data[0].id
            check_token_counts(direct, through_plas, model)
            check_overflow(through_plas, model)
            check_budget_without_a_reasoning_parser(through_plas, model)
        check_truncation(server_url, cluster_url, model)
