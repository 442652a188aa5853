"""The adapter in front of a real llama.cpp server, with a small model on the CPU."""

import itertools
import shutil
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import anthropic
import httpx
import pytest

from plas.client import Client
from plas.deploy.local import LocalCluster
from plas.engine.adapter.attempt import compute_call_service_us
from plas.runtime.children import spawn_child
from plas.runtime.ports import PortReservations
from tests.engine.helpers import (
    TIMEOUT_S,
    build_request,
    get_chunk_text,
    read_ledger,
    stream_chat,
    wait_until,
)
from tests.engine.small_model import write_small_model
from tests.vllm.answers import Case, request_chat

OUTPUT_TOKENS = 80

pytestmark = pytest.mark.skipif(not shutil.which("llama-server"), reason="needs llama.cpp on PATH")


class LlamaServer(ExitStack):
    def __init__(self, directory: Path) -> None:
        super().__init__()
        self._port = self.enter_context(PortReservations()).allocate_port("127.0.0.1")
        self.url = f"http://127.0.0.1:{self._port}"
        self._log_path = directory / "llama-server.log"
        self._model_path = directory / "model.gguf"
        self.callback(self._model_path.unlink, missing_ok=True)
        write_small_model(self._model_path)

    def start(self, *options: str) -> subprocess.Popen[bytes]:
        command = ["llama-server", "--model", str(self._model_path), "--host", "127.0.0.1"]
        command += ["--port", str(self._port), "--threads", "1", "--parallel", "1"]
        process = self.enter_context(
            spawn_child([*command, "--ctx-size", "1024", *options], self._log_path)
        )
        self.callback(process.kill)
        return process

    def count_requests(self) -> int:
        return self._log_path.read_text().count("processing task")


@pytest.fixture
def server(tmp_path: Path) -> Iterator[LlamaServer]:
    with LlamaServer(tmp_path) as server:
        yield server


def test_calls_run_on_llama_cpp_and_survive_its_crash(
    server: LlamaServer, start_cluster: Callable[..., LocalCluster]
):
    process = server.start()
    cluster = start_cluster("--server-url", server.url, "--ledger")
    with Client(cluster.url) as client:
        question = build_request("What is the capital of France?", 12, temperature=0.0)
        first = client.run_call("chain", "c0", question)
        assert "Paris" in first.text
        second = client.run_call("chain", "c1", build_request("And of Italy?", 12, parent="c0"))
        assert second.usage.cached_tokens >= first.usage.prompt_tokens
        assert client.get_program("chain").attained_service.service_us == sum(
            compute_call_service_us(usage.prompt_tokens, usage.cached_tokens, usage.output_tokens)
            for usage in (first.usage, second.usage)
        )

        oversized = client.run_call("oversized", "c0", build_request("a b " * 2000, 4))
        assert oversized.status == "failed"
        assert oversized.error.startswith("context_limit_exceeded")

        messages = [{"role": "user", "content": "Write a long story about a lighthouse."}]
        body = {"messages": messages, "max_tokens": OUTPUT_TOKENS, "ignore_eos": True}
        text = text_before_crash = ""
        for chunk in stream_chat(cluster.url, body | {"temperature": 0}):
            text += get_chunk_text(chunk)
            if len(text) > 12 and not text_before_crash:
                text_before_crash = text
                process.kill()
                wait_until(lambda: client.get_cluster().engine_count == 0)
                server.start()
        call = client.get_call("p", "c0")
        assert (call.text, call.attempt_count) == (text, 2)
        assert call.usage.output_tokens == OUTPUT_TOKENS
        assert not text.removeprefix(text_before_crash).startswith(text_before_crash)
        work_us = {
            entry["attempt"]: entry["service_us"]
            for entry in read_ledger(cluster)
            if entry["program_id"] == "p"
        }
        assert work_us.keys() == {1, 2}
        assert client.get_program("p").attained_service.service_us >= sum(work_us.values())


def test_answer_equals_that_of_llama_cpp(server, start_cluster):
    server.start()
    cluster = start_cluster("--server-url", server.url)
    messages = [{"role": "user", "content": "What is the capital of France?"}]
    options = {"messages": messages, "temperature": 0, "cache_prompt": False}
    with httpx.Client(timeout=TIMEOUT_S) as client:
        wait_until(lambda: client.get(f"{cluster.url}/v1/cluster").json()["engine_count"])
        for max_tokens, is_streamed in itertools.product((3, 12), (False, True)):
            case = Case("", max_tokens=max_tokens, options=options)
            expected = request_chat(client, server.url, case, is_streamed)
            assert expected["content"]
            assert request_chat(client, cluster.url, case, is_streamed) == expected


def test_default_output_limit_of_the_server_applies_only_without_max_tokens(server, start_cluster):
    server.start("--context-shift", "--n-predict", "7")
    cluster = start_cluster("--server-url", server.url)
    with Client(cluster.url) as client:
        for max_tokens in (None, 9):
            request = build_request("Tell a long story", max_tokens, temperature=0.0)
            call = client.run_call(f"p{max_tokens}", "c0", request)
            assert call.usage.output_tokens == (max_tokens or 7)


def test_reply_to_a_prefill_is_its_continuation_with_and_without_a_stream(server, start_cluster):
    server.start()
    cluster = start_cluster("--server-url", server.url)
    prefill = {"role": "assistant", "content": "Sure: 1, 2,"}
    messages = [{"role": "user", "content": "Count from 1 to 10."}, prefill]
    arguments = {"model": "any", "max_tokens": 3, "messages": messages}
    arguments["extra_body"] = {"temperature": 0}
    with (
        anthropic.Anthropic(base_url=cluster.url, api_key="unused") as client,
        client.messages.stream(**arguments) as stream,
    ):
        texts = [stream.get_final_text(), client.messages.create(**arguments).content[0].text]
    assert [text.strip()[:1] for text in texts] == ["3", "3"]


def test_calls_that_overflow_a_shared_cache_together_all_complete(server, start_cluster):
    server.start("--parallel", "4", "--kv-unified", "--ctx-size", "256")
    cluster = start_cluster("--server-url", server.url)
    with Client(cluster.url) as client:
        for letter in "abcd":
            client.submit_call(letter, "c0", build_request(f"{letter} " * 90, 16))
        calls = [client.wait_for_call(letter, "c0") for letter in "abcd"]
    assert {call.status for call in calls} == {"completed"}
    assert max(call.attempt_count for call in calls) > 1


@pytest.mark.parametrize("options", [(), ("--no-slots",)], ids=["slots", "no slots"])
def test_health_checks_overflow_no_shared_cache(server, start_cluster, options):
    """Two unstreamed calls leave fewer free tokens than a canary needs."""
    server.start("--parallel", "4", "--kv-unified", "--ctx-size", "256", *options)
    cluster = start_cluster("--server-url", server.url)

    def run_call(letter):
        messages = [{"role": "user", "content": f"{letter} " * 10}]
        body = {"messages": messages, "max_tokens": 80, "ignore_eos": True}
        url = f"{cluster.url}/v1/programs/{letter}/calls/c0?wait_s={TIMEOUT_S}"
        return httpx.put(url, json=body, timeout=TIMEOUT_S).json()

    with Client(cluster.url) as client, ThreadPoolExecutor() as executor:
        wait_until(lambda: client.get_cluster().engine_count)
        earlier_count = server.count_requests()
        calls = list(executor.map(run_call, "ab"))
    assert [(call["status"], call["attempt_count"]) for call in calls] == [("completed", 1)] * 2
    assert server.count_requests() - earlier_count == 2


def test_context_is_that_of_one_slot(server, start_cluster):
    server.start("--parallel", "4", "--no-kv-unified")
    cluster = start_cluster("--server-url", server.url)
    with Client(cluster.url) as client:
        wait_until(lambda: client.get_cluster().engine_count)
    assert httpx.get(f"{cluster.url}/v1/models").json()["data"][0]["max_model_len"] == 1024 // 4


def test_completed_output_at_the_end_of_a_prompt_is_not_repeated(server, start_cluster):
    server.start()
    cluster = start_cluster("--server-url", server.url)
    question = {"role": "user", "content": "Count from 1 to 10."}

    def create_response(**fields):
        body = {"temperature": 0, "max_output_tokens": 2} | fields
        response = httpx.post(f"{cluster.url}/v1/responses", json=body, timeout=TIMEOUT_S)
        return response.raise_for_status().json()

    parent = create_response(input=[question], max_output_tokens=12)
    [message] = parent["output"]
    parent_text = message["content"][0]["text"]
    tools_item = {"type": "additional_tools", "role": "developer", "tools": []}
    for fields in (
        {"input": [question, message | {"status": "completed"}]},
        {"input": [], "previous_response_id": parent["id"]},
        {"input": [question, message | {"status": "completed"}, tools_item]},
    ):
        assert parent_text not in create_response(**fields)["output"][0]["content"][0]["text"]
    with Client(cluster.url) as client:
        first = client.run_call("p", "c0", build_request("Count.", 12, temperature=0.0))
        body = {"parent": "c0", "messages": [], "max_tokens": 2}
        url = f"{cluster.url}/v1/programs/p/calls/c1?wait_s={TIMEOUT_S}"
        second = httpx.put(url, json=body, timeout=TIMEOUT_S).raise_for_status().json()
    assert first.text not in second["output"]["content"]
