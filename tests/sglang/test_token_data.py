"""plas returns SGLang's own log probabilities, token IDs and token counts."""

from tests.prompts.token_comparison import compare_token_data


def test_values_equal_those_of_sglang(sglang_server, start_cluster):
    cluster = start_cluster("--server-url", sglang_server.url)
    compare_token_data(sglang_server.url, cluster.url, "What is the capital of France?")
