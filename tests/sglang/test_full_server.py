"""An SGLang server with two slots, and a KV cache that is smaller than its model's context."""

from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest

from plas.client import Client
from tests.engine.helpers import TIMEOUT_S, build_request, wait_until
from tests.sglang.servers import RANDOM_WEIGHT_ARGUMENTS, deploy_sglang

CACHE_TOKENS = 4096
OUTPUT_TOKENS = 1000


@pytest.fixture(scope="module")
def small_server(tmp_path_factory):
    arguments = (f"--max-total-tokens={CACHE_TOKENS}", "--max-running-requests=2")
    arguments += ("--priority-scheduling-preemption-threshold=0",)
    with deploy_sglang(
        tmp_path_factory.mktemp("small"), *arguments, *RANDOM_WEIGHT_ARGUMENTS
    ) as server:
        yield server


def fetch_prefill_tokens(server):
    (load,) = httpx.get(f"{server.url}/v1/loads").json()["loads"]
    return load["total_prefill_uncached_tokens"]


@pytest.fixture
def cluster(small_server, start_cluster):
    """It expects more slots than the server has, as it does when the KV cache is full."""
    cluster = start_cluster("--server-url", small_server.url, "--server-concurrency=8")
    with Client(cluster.url) as client:
        wait_until(lambda: client.get_cluster().engine_count)
    return cluster


def test_context_is_that_of_the_cache(cluster):
    (model,) = httpx.get(f"{cluster.url}/v1/models").json()["data"]
    assert CACHE_TOKENS - 16 <= model["max_model_len"] <= CACHE_TOKENS


def test_health_checks_preempt_no_call(small_server, cluster):
    def request_usage(text):
        body = {"messages": [{"role": "user", "content": text}], "max_tokens": OUTPUT_TOKENS}
        url = f"{cluster.url}/v1/chat/completions"
        return httpx.post(url, json=body | {"ignore_eos": True}, timeout=TIMEOUT_S).json()["usage"]

    earlier_tokens = fetch_prefill_tokens(small_server)
    with ThreadPoolExecutor() as executor:
        usages = list(executor.map(request_usage, ("a " * 400, "b " * 400)))
    assert [usage["completion_tokens"] for usage in usages] == [OUTPUT_TOKENS] * 2
    prefill_tokens = fetch_prefill_tokens(small_server) - earlier_tokens
    assert prefill_tokens <= sum(usage["prompt_tokens"] for usage in usages) + 100


def test_prompt_beyond_the_cache_runs_on_a_server_that_holds_it(
    small_server, start_cluster, tmp_path
):
    with deploy_sglang(tmp_path, *RANDOM_WEIGHT_ARGUMENTS) as large_server:
        urls = [f"--server-url={server.url}" for server in (small_server, large_server)]
        cluster = start_cluster(*urls, "--shards=1")
        with Client(cluster.url) as client:
            wait_until(lambda: client.get_cluster().engine_count == 2)
            for name in "abcdef":  # The estimate is half of the real size.
                client.submit_call(name, "c0", build_request(f"{name} " * 5000, 2))
            calls = [client.wait_for_call(name, "c0") for name in "abcdef"]
    assert {call.status for call in calls} == {"completed"}
    assert min(call.usage.prompt_tokens for call in calls) > CACHE_TOKENS
