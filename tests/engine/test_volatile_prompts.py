"""A chat call without an ID between a live cluster and a mock server, across two failures."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import httpx

from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.engine.mock_server import build_text, run_mock_server


def test_retry_after_a_takeover_has_the_history_that_no_disk_holds(start_cluster):
    messages = [{"role": "user", "content": "private first question"}]

    def create_completion():
        body = {"model": "mock", "messages": messages, "max_tokens": 4}
        response = httpx.post(f"{cluster.url}/v1/chat/completions", json=body, timeout=TIMEOUT_S)
        return response.raise_for_status().json()["choices"][0]["message"]["content"]

    def get_epoch():
        shards = httpx.get(f"{cluster.url}/v1/cluster", timeout=TIMEOUT_S).json().get("shards")
        return (shards and shards[0].get("epoch")) or 0

    with run_mock_server() as server, ThreadPoolExecutor() as executor:
        cluster = start_cluster("--server-url", server.url, "--schedulers=1")
        messages.append({"role": "assistant", "content": create_completion()})
        messages.append({"role": "user", "content": "private second question"})
        server.token_limit, epoch = 0, get_epoch()
        result = executor.submit(create_completion)
        wait_until(lambda: len(server.requests) == 2)
        os.kill(cluster.read_processes("scheduler")[0]["pid"], signal.SIGKILL)
        wait_until(lambda: get_epoch() > epoch)
        server.stop()
        server.token_limit = None
        server.start()
        assert result.result(TIMEOUT_S) == build_text(0, 4)
    assert [request["messages"] for request in server.requests[1:]] == [messages] * 2
    files = [path for path in cluster.data_dir.rglob("*") if path.is_file()]
    assert not [path for path in files if b"private " in path.read_bytes()]
