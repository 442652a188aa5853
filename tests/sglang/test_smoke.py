"""`plas up --server-url` in front of a real SGLang server."""

import httpx

from plas.client import Client
from tests.engine.helpers import TIMEOUT_S, build_request, wait_until
from tests.vllm.answers import Case, request_chat

QUESTION = "What is the capital of France?"


def test_calls_get_the_answers_and_the_cache_of_sglang(sglang_server, start_cluster):
    cluster = start_cluster("--server-url", sglang_server.url)
    with Client(cluster.url) as client:
        wait_until(lambda: client.get_cluster().engine_count)
        first = client.run_call("chain", "c0", build_request(QUESTION, 12, temperature=0.0))
        second = client.run_call("chain", "c1", build_request("And of Italy?", 4, parent="c0"))
    assert "Paris" in first.text
    assert second.usage.cached_tokens >= first.usage.prompt_tokens

    options = {"messages": [{"role": "user", "content": QUESTION}], "temperature": 0}
    case = Case("", max_tokens=5, options=options)
    with httpx.Client(timeout=TIMEOUT_S) as client:
        for is_streamed in (False, True):
            expected, answer = (
                request_chat(client, url, case, is_streamed)["content"]
                for url in (sglang_server.url, cluster.url)
            )
            assert answer == expected != ""
