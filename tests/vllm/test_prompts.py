"""A request that vLLM's own route accepts gives the same prompt through plas."""

import pytest

from tests.prompts.cases import CASES
from tests.prompts.comparison import TEMPLATES, build_template_argument, compare_prompts
from tests.vllm.servers import PARSER_ARGUMENTS, deploy_vllm


@pytest.mark.parametrize("template", TEMPLATES)
def test_prompts_equal_those_of_vllm(tmp_path, start_cluster, template):
    arguments = (*PARSER_ARGUMENTS, build_template_argument(template))
    with deploy_vllm(tmp_path, *arguments, time_scale=100) as engines:
        [server_url] = engines.urls
        cluster_url = start_cluster(f"--server-url={server_url}").url
        differences, rejected_names = compare_prompts(server_url, cluster_url)
    assert differences == {}
    assert len(rejected_names) < len(CASES) / 4
