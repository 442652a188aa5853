"""vLLM's own `OffloadingConnector`, with a file store that two servers share."""

import signal

import httpx
import pytest

from plas.client import Client
from tests.engine.helpers import build_request, wait_until
from tests.engine.test_standalone import read_metrics
from tests.operations.helpers import get_status
from tests.vllm.servers import deploy_vllm

HISTORY_TOKENS = 40_000


def count_stored_bytes(url):
    lines = httpx.get(f"{url}/metrics").text.splitlines()
    name = "vllm:kv_offload_tiering_write_bytes_total"
    return sum(float(line.split()[-1]) for line in lines if line.startswith(name))


@pytest.mark.timeout(900)
def test_context_of_a_lost_server_is_loaded_and_the_store_is_reported(tmp_path, start_cluster):
    with deploy_vllm(tmp_path, count=2, preset="shared-cache-ssd") as engines:
        cluster = start_cluster(*(f"--server-url={url}" for url in engines.urls))
        wait_until(lambda: get_status(cluster.url)["engine_count"] == 2)
        with Client(cluster.url) as client:
            client.run_call("p", "c0", build_request("text" * HISTORY_TOKENS, max_tokens=50))
            prompt_tokens = [read_metrics(url)["vllm:prompt_tokens_total"] for url in engines.urls]
            index = prompt_tokens.index(max(prompt_tokens))
            wait_until(lambda: count_stored_bytes(engines.urls[index]) > 31 * HISTORY_TOKENS)
            assert not get_status(cluster.url)["models"][0]["tiers"]["shared"]["engine_count"]
            engines.children[index].send_signal(signal.SIGKILL)
            call = client.run_call("p", "c1", build_request("more", max_tokens=5, parent="c0"))
        assert call.usage.cached_tokens > 0.99 * HISTORY_TOKENS
        wait_until(lambda: get_status(cluster.url)["models"][0]["tiers"]["shared"]["engine_count"])
        tier = get_status(cluster.url)["models"][0]["tiers"]["shared"]
        assert tier["hit_ratios"][0] > 0.99
