"""The adapter between a live cluster and a mock server."""

import os
import signal
from collections.abc import Callable, Iterator
from contextlib import nullcontext

import anthropic
import httpx
import pytest

from plas.client import Client
from plas.deploy.local import LocalCluster
from plas.engine.adapter.attempt import compute_call_service_us
from tests.engine.helpers import TIMEOUT_S, build_request, get_chunk_text, stream_chat, wait_until
from tests.engine.mock_server import (
    CACHED_TOKENS,
    CONTEXT_TOKENS,
    TOOL_CALL_DELTAS,
    MockServer,
    build_text,
    count_prompt_tokens,
    run_mock_server,
)

TOOLS = [{"type": "function", "function": {"name": "read_file", "parameters": {"type": "object"}}}]


@pytest.fixture
def server() -> Iterator[MockServer]:
    with run_mock_server() as server:
        yield server


@pytest.fixture
def cluster(server: MockServer, start_cluster: Callable[..., LocalCluster]) -> LocalCluster:
    return start_cluster("--server-url", server.url, "--server-kind=vllm", "--schedulers=1")


@pytest.fixture
def client(cluster: LocalCluster) -> Iterator[Client]:
    with Client(cluster.url) as client:
        yield client


def get_service_us(client: Client) -> int:
    return client.get_program("p").attained_service.service_us


def test_conversation_with_a_tool_call_is_settled_from_usage(server: MockServer, client: Client):
    first = client.run_call("p", "c0", build_request("tool", 7, tools=TOOLS, temperature=0.5))
    function = {"name": "read_file", "arguments": '{"path": "a.py"}'}
    tool_calls = [{"id": "call_1", "type": "function", "function": function}]
    assert (first.text, first.finish_reason) == (build_text(0, 4), "tool_calls")
    assert first.output.tool_calls == tool_calls
    assert server.requests[0]["temperature"] == 0.5

    second = client.run_call("p", "c1", build_request("next", 6, parent="c0"))
    assert server.requests[1]["tools"] == TOOLS
    assert server.requests[1]["messages"] == [
        {"role": "user", "content": "tool"},
        {"role": "assistant", "content": first.text, "tool_calls": tool_calls},
        {"role": "user", "content": "next"},
    ]
    assert second.usage.prompt_tokens == count_prompt_tokens(server.requests[1])
    assert (second.usage.cached_tokens, second.usage.output_tokens) == (CACHED_TOKENS, 6)
    assert get_service_us(client) == sum(
        compute_call_service_us(count_prompt_tokens(body), CACHED_TOKENS, body["max_tokens"])
        for body in server.requests
    )


def test_recorded_service_covers_an_open_request(server: MockServer, client: Client):
    server.token_limit = 0
    client.submit_call("p", "c0", build_request("\u00e9" * 30_000, 4000))
    (body,) = wait_until(lambda: server.requests)
    highest_us = compute_call_service_us(count_prompt_tokens(body), 0, 4000)
    assert highest_us > 4 * client.get_cluster().grant_us
    assert get_service_us(client) >= highest_us

    assert client.cancel_call("p", "c0").status == "cancelled"
    wait_until(lambda: server.open_request_count == 0)
    assert get_service_us(client) >= highest_us


def test_errors_of_the_server(server: MockServer, client: Client):
    for instruction in ("invalid", "error", "busy", "abort"):
        client.submit_call(instruction, "c0", build_request(instruction, 2))
    invalid = client.wait_for_call("invalid", "c0")
    assert (invalid.status, invalid.attempt_count) == ("failed", 1)
    assert "mock invalid" in str(invalid.error)
    busy = client.wait_for_call("busy", "c0")
    assert (busy.status, busy.attempt_count) == ("completed", 1)
    aborted = client.wait_for_call("abort", "c0")
    assert (aborted.text, aborted.attempt_count) == (build_text(0, 2), 2)
    failing = client.wait_for_call("error", "c0")
    assert failing.status == "failed"
    assert failing.attempt_count > 1
    assert "mock error" in str(failing.error)


def test_deeply_nested_json_affects_only_its_call(cluster: LocalCluster, client: Client):
    fields = {
        "options": '"response_format": {"a": %s}',
        "tools": '"tools": [{"type":"function", "function": {"name":"f", "parameters": {"a":%s}}}]',
    }
    processes = cluster.read_processes()
    with httpx.Client(base_url=cluster.url, timeout=TIMEOUT_S) as http_client:
        for call_id, field in fields.items():
            # Submit the deepest value that the gateway accepts.
            for depth in range(1000, 0, -1):
                nested_field = '"max_tokens": 2, ' + field % ("[" * depth + "]" * depth)
                body = f'{{"messages": [{{"role": "user", "content": "a"}}], {nested_field}}}'
                if http_client.put(f"/v1/programs/p/calls/{call_id}", content=body).is_success:
                    break
            call = client.get_call("p", call_id, TIMEOUT_S)
            assert call.attempt_count == 1
            assert call.status == "completed" or "nested too deeply" in call.error
    assert client.run_call("p", "plain", build_request("count", 2)).status == "completed"
    assert cluster.read_processes() == processes


def test_server_gets_tracing_headers_and_its_rejection_stays_a_4xx(server, cluster):
    headers = {"x-request-id": "r1", "traceparent": f"00-{'1' * 32}-{'2' * 16}-01"}
    body = {"messages": [{"role": "user", "content": "invalid"}]}
    url = f"{cluster.url}/v1/chat/completions"
    response = httpx.post(url, json=body, headers=headers, timeout=TIMEOUT_S)
    assert (response.status_code, "mock invalid" in response.text) == (400, True)
    assert server.headers[0].items() >= headers.items()
    assert "max_tokens" not in server.requests[0]


@pytest.mark.parametrize(
    ("instruction", "max_tokens", "expected"),
    [("count", 4, " w0"), ("reason", 4, "Let me"), ("tool", 3, "path")],
)
def test_output_of_a_generic_server_is_streamed_before_it_ends(
    server, start_cluster, instruction, max_tokens, expected
):
    cluster = start_cluster("--server-url", server.url)
    server.token_limit = 2
    body = {"messages": [{"role": "user", "content": instruction}], "max_tokens": max_tokens}
    for chunk in stream_chat(cluster.url, body):
        if expected in str(chunk["choices"]):
            server.token_limit = None
    assert (server.token_limit, len(server.requests)) == (None, 1)


def test_only_an_oversized_prompt_exceeds_the_context(cluster: LocalCluster):
    def post_prompt(byte_count: int, path: str = "chat/completions") -> httpx.Response:
        body = {"messages": [{"role": "user", "content": "x" * byte_count}], "max_tokens": 32_000}
        return httpx.post(f"{cluster.url}/v1/{path}", json=body, timeout=TIMEOUT_S)

    usage = post_prompt(CONTEXT_TOKENS - 20, "messages").json()["usage"]
    assert usage["input_tokens"] + CACHED_TOKENS + usage["output_tokens"] == CONTEXT_TOKENS
    assert post_prompt(CONTEXT_TOKENS).json()["error"]["code"] == "context_length_exceeded"
    body = {"input": "y" * CONTEXT_TOKENS, "stream": True}
    events = httpx.post(f"{cluster.url}/v1/responses", json=body, timeout=TIMEOUT_S).text
    assert '"code":"context_length_exceeded"' in events.split("event: response.failed")[1]


def test_message_names_the_servers_reason_to_stop(server: MockServer, cluster: LocalCluster):
    messages = [{"role": "user", "content": "count"}]
    arguments = {"model": "any", "max_tokens": 2, "messages": messages, "stop_sequences": ["END"]}
    with anthropic.Anthropic(base_url=cluster.url, api_key="unused") as client:
        for choice, expected in (
            ({"stop_reason": "END"}, ("stop_sequence", "END")),
            ({"matched_stop": "END"}, ("stop_sequence", "END")),
            ({"matched_stop": "<|end|>"}, ("end_turn", None)),
            ({"stop_reason": 2}, ("end_turn", None)),
            ({"finish_reason": "content_filter"}, ("refusal", None)),
        ):
            server.final_choice = {"finish_reason": "stop", **choice}
            with client.messages.stream(**arguments) as stream:
                results = (stream.get_final_message(), client.messages.create(**arguments))
            assert {(result.stop_reason, result.stop_sequence) for result in results} == {expected}


def test_final_assistant_message_is_continued_across_a_crash(
    server: MockServer, cluster: LocalCluster
):
    server.token_limit = 5
    messages = [
        {"role": "user", "content": "count"},
        {"role": "assistant", "content": build_text(0, 3)},
    ]
    with (
        anthropic.Anthropic(base_url=cluster.url, api_key="unused") as client,
        client.messages.stream(
            model="any", max_tokens=6, messages=messages, extra_body={"temperature": 0}
        ) as stream,
    ):
        assert next(stream.text_stream).startswith(build_text(3, 4))
        os.kill(cluster.read_processes("engine")[0]["pid"], signal.SIGKILL)
        server.token_limit = None
        assert stream.get_final_text() == build_text(3, 9)
    assert [len(request["messages"]) for request in server.requests] == [2, 2]


@pytest.mark.parametrize(
    ("victim", "letter"), [("server", "w"), ("server", "v"), ("engine", "v"), ("scheduler", "w")]
)
def test_stream_after_a_crash_is_one_response_or_ends_in_an_error(
    server, cluster, client, victim, letter
):
    """With another `letter`, the server's greedy output differs after the crash."""
    server.token_limit = 10
    body = {"messages": [{"role": "user", "content": "count"}], "max_tokens": 30, "temperature": 0}
    text, expected_text = "", build_text(0, 30, letter)
    with nullcontext() if letter == "w" else pytest.raises(AssertionError, match="stream_diverged"):
        for chunk in stream_chat(cluster.url, body):
            text += get_chunk_text(chunk)
            if text == build_text(0, 10) and server.token_limit:
                server.letter = letter
                if victim == "server":
                    server.stop()
                    wait_until(lambda: client.get_cluster().engine_count == 0)
                    server.start()
                else:
                    os.kill(cluster.read_processes(victim)[0]["pid"], signal.SIGKILL)
                server.token_limit = None
    assert text == (expected_text if letter == "w" else build_text(0, 10))
    assert "".join(map(get_chunk_text, stream_chat(cluster.url, body))) == expected_text
    call = client.get_call("p", "c0")
    assert (call.text, call.usage.output_tokens) == (expected_text, 30)
    assert call.attempt_count == len(server.requests) == (1 if victim == "scheduler" else 2)
    assert {(len(item["messages"]), item["max_tokens"]) for item in server.requests} == {(1, 30)}


def test_deterministic_stream_keeps_its_tool_call_id_across_a_crash(
    server, cluster, client, monkeypatch
):
    server.token_limit = 3
    messages = [{"role": "user", "content": "tool"}]
    body = {"messages": messages, "max_tokens": 4, "temperature": 0, "tools": TOOLS}
    deltas = []
    for chunk in stream_chat(cluster.url, body):
        for choice in chunk["choices"]:
            deltas += choice["delta"].get("tool_calls", ())
        if deltas and server.token_limit:
            monkeypatch.setitem(TOOL_CALL_DELTAS[0], "id", "call_2")
            os.kill(cluster.read_processes("engine")[0]["pid"], signal.SIGKILL)
            wait_until(lambda: len(server.requests) == 2)
            server.token_limit = None
    call = client.get_call("p", "c0")
    [tool_call] = call.output.tool_calls
    assert (call.attempt_count, deltas[0]["id"], tool_call["id"]) == (2, "call_1", "call_1")
    assert "".join(delta["function"]["arguments"] for delta in deltas) == '{"path": "a.py"}'


@pytest.mark.parametrize("stop_reason", ["END", 151643])
def test_completion_has_the_stop_reason_of_the_server(server, cluster, stop_reason):
    server.final_choice = {"finish_reason": "stop", "stop_reason": stop_reason}
    body = {"messages": [{"role": "user", "content": "count"}], "max_tokens": 2, "stop": ["END"]}
    response = httpx.post(f"{cluster.url}/v1/chat/completions", json=body, timeout=TIMEOUT_S)
    *_, last_chunk, _ = stream_chat(cluster.url, body)
    for completion in (response.json(), last_chunk):
        assert completion["choices"][0]["stop_reason"] == stop_reason


def test_cancelled_stream_counts_its_output(server, cluster, client):
    server.token_limit = 10
    body = {"messages": [{"role": "user", "content": "count"}], "max_tokens": 30}
    text = ""
    for chunk in stream_chat(cluster.url, body):
        if (text := text + get_chunk_text(chunk)) == build_text(0, 10):
            break
    call = client.cancel_call("p", "c0")
    assert (call.status, call.usage.output_tokens) == ("cancelled", 10)
