"""A request that vLLM's own route accepts gives the same prompt through plas."""

import anthropic
import httpx
import pytest

from tests.engine.helpers import TIMEOUT_S, wait_until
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


@pytest.mark.parametrize(
    "preamble",
    [
        pytest.param("", id="none is applied"),
        pytest.param("{% set effort = 'max' if effort == 'none' else effort %}", id="ignored"),
        pytest.param("{{ raise_exception('invalid') if effort == 'none' }}", id="rejected"),
    ],
)
def test_disabled_thinking_sets_the_effort_of_vllm(tmp_path, start_cluster, preamble):
    """The template reads only `reasoning_effort`, and each value gives another token count."""
    template_path = tmp_path / "effort.jinja"
    template_path.write_text(
        "{% set effort = reasoning_effort | default('max') %}"
        + preamble
        + "{{ 'Think. ' * 4 * ['none', 'low', 'medium', 'high', 'xhigh', 'max'].index(effort) }}"
        "{% for message in messages %}{{ message.content }}{% endfor %}"
    )
    disabled, effort = {"thinking": {"type": "disabled"}}, {"output_config": {"effort": "high"}}
    arguments = (f"--chat-template={template_path}", f"--max-model-len={CONTEXT_TOKENS}")
    with (
        deploy_vllm(tmp_path, *arguments, time_scale=100) as engines,
        httpx.Client(timeout=TIMEOUT_S) as client,
    ):
        [server_url] = engines.urls
        cluster_url = start_cluster(f"--server-url={server_url}").url
        wait_until(lambda: client.get(f"{cluster_url}/v1/cluster").json()["engine_count"])
        model = client.get(f"{server_url}/v1/models").json()["data"][0]["id"]

        def count_tokens(url, fields):
            """Return the prompt's size in a reply's usage and in a token count."""
            body = {"model": model, "messages": [USER]} | fields
            reply = client.post(f"{url}/v1/messages", json=body | {"max_tokens": 1})
            usage = reply.raise_for_status().json()["usage"]
            count = client.post(f"{url}/v1/messages/count_tokens", json=body).raise_for_status()
            sizes = [size or 0 for name, size in usage.items() if name.endswith("input_tokens")]
            return sum(sizes), count.json()["input_tokens"]

        cases = (disabled, disabled | effort, effort, {})
        expected = [count_tokens(server_url, fields) for fields in cases]
        assert expected[0] == expected[1] < expected[2] < expected[3]
        assert [count_tokens(cluster_url, fields) for fields in cases] == expected
