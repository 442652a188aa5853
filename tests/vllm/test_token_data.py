"""plas returns vLLM's own log probabilities, token IDs and token counts."""

from tests.prompts.token_comparison import compare_token_data
from tests.vllm.servers import PARSER_ARGUMENTS, deploy_vllm


def test_values_equal_those_of_vllm(tmp_path, start_cluster):
    with deploy_vllm(tmp_path, *PARSER_ARGUMENTS) as engines:
        [server_url] = engines.urls
        cluster = start_cluster(f"--server-url={server_url}")
        compare_token_data(server_url, cluster.url, "<reply>An answer")
