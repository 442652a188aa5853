"""plas returns SGLang's own log probabilities, token IDs and token counts."""

import pytest

from tests.prompts.token_comparison import compare_token_data

pytestmark = pytest.mark.filterwarnings("ignore:deprecated")  # The SDK's `completions`.


def test_values_equal_those_of_sglang(sglang_server, start_cluster):
    cluster = start_cluster("--server-url", sglang_server.url)
    compare_token_data(sglang_server.url, cluster.url, "The capital of France is")
