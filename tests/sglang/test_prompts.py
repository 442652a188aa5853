"""A request that SGLang's own route accepts gives the same prompt through plas."""

import pytest

from tests.prompts.cases import CASES
from tests.prompts.comparison import TEMPLATES, build_template_argument, compare_prompts
from tests.sglang.servers import RANDOM_WEIGHT_ARGUMENTS, deploy_sglang

PARSER_ARGUMENTS = ("--tool-call-parser=qwen", "--reasoning-parser=qwen3")
JOINED_TEXT_WORDS = ("blocks", "parts", "consecutive answers")
"""SGLang has other separators for the texts of one message."""
APPLIED_ONLY_BY_PLAS = {"responses: deferred tool", "responses: unfinished answer"}
"""SGLang's Responses route ignores `defer_loading` and `status`. plas applies them as vLLM does."""


@pytest.mark.parametrize("template", TEMPLATES)
def test_prompts_equal_those_of_sglang(tmp_path, start_cluster, template):
    arguments = (*RANDOM_WEIGHT_ARGUMENTS, *PARSER_ARGUMENTS, build_template_argument(template))
    with deploy_sglang(tmp_path, *arguments) as server:
        cluster_url = start_cluster("--server-url", server.url).url
        differences, rejected_names = compare_prompts(server.url, cluster_url, JOINED_TEXT_WORDS)
    assert differences.keys() == (APPLIED_ONLY_BY_PLAS if template == "lenient" else set())
    assert len(rejected_names) < len(CASES) / 4
