"""plas returns vLLM's own log probabilities, token IDs and token counts."""

import pytest

from tests.prompts.token_comparison import compare_token_data
from tests.vllm.servers import PARSER_ARGUMENTS, deploy_vllm

pytestmark = pytest.mark.filterwarnings("ignore:deprecated")  # The SDK's `completions`.


def test_values_equal_those_of_vllm(tmp_path, start_cluster):
    with deploy_vllm(tmp_path, *PARSER_ARGUMENTS, "--max-model-len=8192") as engines:
        [server_url] = engines.urls
        cluster = start_cluster(f"--server-url={server_url}")
        compare_token_data(server_url, cluster.url, "<reply>An answer")
