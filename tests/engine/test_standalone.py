"""Simulated engines that serve HTTP by themselves."""

import subprocess
import sys
from collections.abc import Iterator

import httpx
import pytest
from prometheus_client.parser import text_string_to_metric_families

from tests.engine.helpers import TIMEOUT_S, get_chunk_text, stream_chat, wait_until

FIRST_MESSAGE = {"role": "user", "content": "x" * 4000}


@pytest.fixture
def urls() -> Iterator[list[str]]:
    command = [sys.executable, "-m", "plas", "engine", "--standalone=127.0.0.1:0", "--engines=2"]
    with subprocess.Popen([*command, "--time-scale=10"], stdout=subprocess.PIPE) as process:
        try:
            yield process.stdout.readline().decode().split()[1:]
            process.terminate()
            assert process.wait(TIMEOUT_S) == 0
        finally:
            process.kill()


def read_metrics(url: str) -> dict[str, float]:
    families = text_string_to_metric_families(httpx.get(f"{url}/metrics").text)
    return {sample.name: sample.value for family in families for sample in family.samples}


def test_follow_up_hits_the_cache_of_its_own_engine_only(urls: list[str]):
    assert httpx.get(f"{urls[0]}/health").status_code == 200
    body = {"messages": [FIRST_MESSAGE], "max_tokens": 400, "ignore_eos": True}
    chunks = list(stream_chat(urls[0], body))
    text = "".join(map(get_chunk_text, chunks))
    assert (len(text), chunks[-1]["usage"]["completion_tokens"]) == (1600, 400)

    messages = [FIRST_MESSAGE, {"role": "assistant", "content": text}, FIRST_MESSAGE]
    usages = [
        httpx.post(
            f"{url}/v1/chat/completions", json={"messages": messages, "max_tokens": 1}
        ).json()["usage"]
        for url in urls
    ]
    assert [usage["prompt_tokens"] for usage in usages] == [2400, 2400]
    assert [usage["prompt_tokens_details"]["cached_tokens"] for usage in usages] == [1400, 0]
    assert read_metrics(urls[0])["vllm:prompt_tokens_cached_total"] == 1400


def test_disconnect_aborts_the_request(urls: list[str]):
    body = {"messages": [FIRST_MESSAGE], "max_tokens": 200_000, "ignore_eos": True}
    stream = stream_chat(urls[0], body)
    next(filter(get_chunk_text, stream))
    metrics = read_metrics(urls[0])
    assert metrics["vllm:num_requests_running"] == 1
    assert metrics["vllm:kv_cache_usage_perc"] > 0
    stream.close()
    wait_until(lambda: read_metrics(urls[0])["vllm:num_requests_running"] == 0)
    assert read_metrics(urls[0])["vllm:kv_cache_usage_perc"] == 0


@pytest.mark.parametrize(
    ("body", "expected_status"),
    [
        (b"{", 400),
        (b'{"messages": [{"role": "user", "content": ""}]}', 400),
        (b'{"messages": [{"role": "user", "content": "%b"}]}' % (b"x" * 1_100_000), 413),
    ],
    ids=["malformed", "empty", "oversized"],
)
def test_invalid_requests_are_refused(urls: list[str], body: bytes, expected_status: int):
    response = httpx.post(f"{urls[0]}/v1/chat/completions", content=body)
    assert response.status_code == expected_status
    assert response.json()["error"]["message"]
