"""Simulated engines that serve HTTP by themselves."""

import itertools
import subprocess
import sys
from collections.abc import Iterator

import httpx
import msgspec
import pytest
import zmq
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
    "body",
    [
        b"{",
        b'{"messages": [{"role": "user", "content": ""}]}',
        b'{"messages": [{"role": "user", "content": "%b"}]}' % (b"x" * 1_100_000),
    ],
    ids=["malformed", "empty", "oversized"],
)
def test_invalid_requests_are_rejected(urls: list[str], body: bytes):
    response = httpx.post(f"{urls[0]}/v1/chat/completions", content=body)
    assert response.status_code == 400
    assert response.json()["error"]["message"]


def test_capacities_are_reported_as_vllm_reports_them(urls: list[str]):
    [model] = httpx.get(f"{urls[0]}/v1/models").json()["data"]
    assert (model["owned_by"], model["max_model_len"]) == ("vllm", 262_144)
    assert 'kv_cache_size_tokens="1200000"' in httpx.get(f"{urls[0]}/metrics").text


def test_stream_has_running_usage_and_no_timing(urls: list[str]):
    options = {"include_usage": True, "continuous_usage_stats": True}
    body = {"messages": [FIRST_MESSAGE], "max_tokens": 400, "ignore_eos": True}
    response = httpx.post(
        f"{urls[0]}/v1/chat/completions", json=body | {"stream": True, "stream_options": options}
    )
    text = ""
    for event in response.text.split("\n\n")[:-2]:
        chunk = msgspec.json.decode(event.removeprefix("data: "))
        text += get_chunk_text(chunk)
        assert chunk["usage"]["completion_tokens"] * 4 == len(text)
        assert "timing" not in chunk
    assert len(text) == 1600


def complete_chat(url: str, messages: list[dict], **options) -> dict:
    body = {"messages": messages, "max_tokens": 1, **options}
    return httpx.post(f"{url}/v1/chat/completions", json=body, timeout=TIMEOUT_S).json()


def test_continued_message_is_cached_whole_and_only_under_its_salt(urls: list[str]):
    reply = {"role": "assistant", "content": "abcdefgh"}
    completion = complete_chat(
        urls[0], [FIRST_MESSAGE, reply], continue_final_message=True, cache_salt="a"
    )
    assert completion["usage"]["total_tokens"] == 1003
    reply["content"] += completion["choices"][0]["message"]["content"]
    usages = [
        complete_chat(urls[0], [FIRST_MESSAGE, reply, FIRST_MESSAGE], cache_salt=salt)["usage"]
        for salt in "ab"
    ]
    assert [usage["prompt_tokens_details"]["cached_tokens"] for usage in usages] == [1003, 0]


def test_kv_events_report_the_eviction_of_the_oldest_session(urls: list[str]):
    endpoint = httpx.get(f"{urls[0]}/kv_event_sources").json()["0"]["endpoint"]
    with zmq.Context() as context, context.socket(zmq.SUB) as socket:
        socket.subscribe(b"")
        socket.connect(endpoint)
        for index in itertools.count():  # A subscription takes effect asynchronously.
            complete_chat(urls[0], [{"role": "user", "content": f"{index:2000}"}])
            if socket.poll(100):
                break
        for session_id in "abcdefg":  # Six of these contexts fit in the cache.
            message = {"role": "user", "content": session_id * 760_000}
            complete_chat(urls[0], [message], session_id=session_id)
        sessions_by_hash, evicted_sessions = {}, set()
        while "g" not in sessions_by_hash.values():
            assert socket.poll(TIMEOUT_S * 1000)
            for event in msgspec.msgpack.decode(socket.recv_multipart()[2])[1]:
                if event["type"] == "BlockStored":
                    sessions_by_hash |= dict.fromkeys(event["block_hashes"], event["session_id"])
                else:
                    evicted_sessions |= set(map(sessions_by_hash.get, event["block_hashes"]))
    assert evicted_sessions - {None} == {"a"}


def test_stream_interval_sets_the_least_chunk(urls: list[str]):
    body = {"messages": [FIRST_MESSAGE], "max_tokens": 1000, "ignore_eos": True}
    chunks = stream_chat(urls[0], body | {"stream_interval": 300})
    lengths = [len(text) // 4 for text in map(get_chunk_text, chunks) if text]
    assert sum(lengths) == 1000
    assert all(length >= 300 for length in lengths[1:-1])
