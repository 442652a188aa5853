"""A request that vLLM's own route accepts gives the same prompt through plas."""

import anthropic
import pytest

from tests.prompts.cases import CASES, USER, build_tool
from tests.prompts.comparison import TEMPLATES, build_template_argument, compare_prompts
from tests.vllm.servers import PARSER_ARGUMENTS, deploy_vllm

CONTEXT_TOKENS = 4096


def check_final_usage(client, model):
    """One size in 16 fills whole cache blocks, and leaves vLLM no other input token."""
    for token_count in range(100, 116):
        messages = [USER | {"content": f"{token_count:04}" * token_count}]
        expected = client.messages.count_tokens(model=model, messages=messages).input_tokens
        with client.messages.stream(model=model, messages=messages, max_tokens=1) as stream:
            usage = stream.get_final_message().usage
        cache_tokens = usage.cache_creation_input_tokens + usage.cache_read_input_tokens
        assert 0 < usage.input_tokens == expected - cache_tokens


def check_hidden_tools(client, model):
    """The gateway's estimate, which includes these tools, far exceeds the context."""
    tools = [build_tool(f"t{index}", defer_loading=True) for index in range(250)]
    arguments = {"model": model, "messages": [USER]}
    expected = client.messages.count_tokens(**arguments).input_tokens
    assert client.messages.count_tokens(**arguments, tools=tools).input_tokens == expected
    usage = client.messages.create(**arguments, tools=tools, max_tokens=9).usage
    assert usage.input_tokens + usage.cache_creation_input_tokens <= expected


@pytest.mark.parametrize("template", TEMPLATES)
def test_prompts_equal_those_of_vllm(tmp_path, start_cluster, template):
    arguments = (*PARSER_ARGUMENTS, build_template_argument(template))
    arguments += (f"--max-model-len={CONTEXT_TOKENS}",)
    with deploy_vllm(tmp_path, *arguments, time_scale=100) as engines:
        [server_url] = engines.urls
        cluster_url = start_cluster(f"--server-url={server_url}").url
        differences, rejected_names = compare_prompts(server_url, cluster_url)
        if template == "lenient":
            with anthropic.Anthropic(base_url=cluster_url, api_key="unused") as client:
                check_final_usage(client, model := client.models.list().data[0].id)
                check_hidden_tools(client, model)
    assert differences == {}
    assert len(rejected_names) < len(CASES) / 4
