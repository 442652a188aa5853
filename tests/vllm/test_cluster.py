"""`plas up --server-url` in front of real vLLM servers."""

import itertools
import json
import signal
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest

from plas.bench.scenarios.programs import sample_programs
from plas.bench.workload import write_workload
from plas.client import Client
from plas.protocol.cost_model import DEFAULT_COST_MODEL
from tests.bench.test_live_commands import run_command
from tests.engine.helpers import TIMEOUT_S, build_request, get_chunk_text, stream_chat, wait_until
from tests.engine.test_standalone import read_metrics
from tests.vllm.servers import PARSER_ARGUMENTS, deploy_vllm

PROMPT_TOKENS = 1000
OUTPUT_TOKENS = 5000


def check_replay(cluster, directory):
    programs = (program for program in sample_programs(3) if len(program.calls) <= 6)
    programs = list(itertools.islice(programs, 8))
    for call in (call for program in programs for call in program.calls):
        call.delay_s, call.output_tokens = 0.0, min(call.output_tokens, 100)
    write_workload(directory / "workload.jsonl", programs)
    process = run_command(
        *(
            "replay",
            directory / "workload.jsonl",
            "--url",
            cluster.url,
            "--api=chat",
            "--no-finish",
        ),
        f"--report={directory / 'report.json'}",
    )
    assert process.returncode == 0, process.stderr
    report = json.loads((directory / "report.json").read_text())
    assert report["completed_call_count"] == sum(len(program.calls) for program in programs)


def check_tool_call(cluster):
    prompt = 'Go.<reply><tool_call>{"name": "list_files", "arguments": {"depth": 1}}</tool_call>'
    body = {
        "messages": [{"role": "user", "content": prompt}],
        "tools": [{"type": "function", "function": {"name": "list_files"}}],
    }
    response = httpx.post(f"{cluster.url}/v1/chat/completions", json=body, timeout=TIMEOUT_S)
    [tool_call] = response.json()["choices"][0]["message"]["tool_calls"]
    assert tool_call["function"]["name"] == "list_files"
    assert json.loads(tool_call["function"]["arguments"]) == {"depth": 1}


def check_kill_in_mid_call(cluster, engines):
    messages = [{"role": "user", "content": "text" * PROMPT_TOKENS}]
    body = {"messages": messages, "max_tokens": OUTPUT_TOKENS}
    wait_until(lambda: not list_busy_servers(engines))
    chunks = stream_chat(cluster.url, body)
    next(filter(None, map(get_chunk_text, chunks)))
    [server] = wait_until(lambda: list_busy_servers(engines))
    server.send_signal(signal.SIGKILL)
    with pytest.raises(AssertionError, match="stream_diverged"):  # The output is random.
        list(chunks)
    text = "".join(map(get_chunk_text, stream_chat(cluster.url, body)))
    assert len(text) == 4 * OUTPUT_TOKENS
    assert "".join(map(get_chunk_text, stream_chat(cluster.url, body))) == text
    with Client(cluster.url) as client:
        assert client.get_call("p", "c0").attempt_count >= 2
        service_us = client.get_program("p").attained_service.service_us
    assert service_us >= 1e6 * DEFAULT_COST_MODEL.compute_service_s(PROMPT_TOKENS, 0, OUTPUT_TOKENS)


def list_busy_servers(engines):
    servers = zip(engines.urls, engines.children, strict=True)
    return [child for url, child in servers if read_metrics(url)["vllm:num_requests_running"]]


@pytest.mark.timeout(900)
def test_calls_complete_and_survive_a_kill(tmp_path, start_cluster):
    with deploy_vllm(tmp_path, *PARSER_ARGUMENTS, count=2, time_scale=4) as engines:
        urls = [f"--server-url={url}" for url in engines.urls]
        cluster = start_cluster(*urls, "--time-scale=4")
        wait_until(lambda: httpx.get(f"{cluster.url}/v1/cluster").json()["engine_count"] == 2)
        check_replay(cluster, tmp_path)
        check_tool_call(cluster)
        check_kill_in_mid_call(cluster, engines)


@pytest.mark.timeout(900)
def test_limit_on_queued_requests_lowers_the_slots_and_rejects_nothing(tmp_path, start_cluster):
    with deploy_vllm(tmp_path, "--max-num-queued-reqs=4", time_scale=4) as engines:
        cluster = start_cluster(f"--server-url={engines.urls[0]}", "--time-scale=4")
        wait_until(lambda: httpx.get(f"{cluster.url}/v1/cluster").json()["engine_count"])
        with Client(cluster.url) as client, ThreadPoolExecutor(12) as executor:
            request = build_request("text" * 100, max_tokens=100)
            futures = [executor.submit(client.run_call, f"p{i}", "c0", request) for i in range(100)]
            assert {future.result().status for future in futures} == {"completed"}
    log = "".join(path.read_text() for path in cluster.data_dir.rglob("engine*.log"))
    assert 0 < log.count("with status 503") <= 30
    assert "gets no new requests" not in log and "has left" not in log
