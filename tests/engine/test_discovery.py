"""What the adapter learns about a server, and how it reads the server's responses."""

import asyncio
import json
from contextlib import nullcontext
from unittest.mock import AsyncMock, Mock

import pytest

from plas.engine.adapter.chunks import Completion
from plas.engine.adapter.client import ServerClient, ServerError
from plas.engine.adapter.discovery import (
    ModelMismatchError,
    ProbeRejectedError,
    discover_server,
    fetch_model,
    parse_vllm_cache_tokens,
    resolve_event_endpoint,
)
from plas.engine.adapter.fleet_model import FleetModel
from plas.engine.adapter.server_info import ServerSettings
from tests.engine.mock_server import CONTEXT_TOKENS, run_mock_server

CACHE_METRIC = 'vllm:cache_config_info{kv_cache_size_tokens="4096"} 1.0\n'
STREAM = (
    b': comment\r\n\r\ndata:{"choices":[{"delta":{"content":"\xc3\xa9"}}]}\r\n\r\n'
    b'data: {"choices":[{"delta":{},"finish_reason":"stop"}]}\n\ndata: [DONE]\r\n\r\n'
)


@pytest.fixture
def server():
    with run_mock_server() as server:
        yield server


def run_discovery(server, isolates_tenants=False, **settings):
    async def discover():
        client = ServerClient(f"{server.url}/v1/", None)
        try:
            model = await fetch_model(client)
            server_settings = ServerSettings(server.url, **settings)
            return await discover_server(client, server_settings, model, isolates_tenants)
        finally:
            client.pool.close()

    return asyncio.run(discover())


def stream_responses(response, request_count=1):
    """Return the text of each request to a server that answers once per connection."""

    async def respond(reader, writer):
        try:
            await reader.readuntil(b"{}")
            for index in range(len(response)):
                writer.write(response[index : index + 1])
                await asyncio.sleep(0)
            if b"Content-Length" in response:
                await reader.read(1)
        finally:
            writer.close()

    async def send_requests():
        async with await asyncio.start_server(respond, "127.0.0.1") as server:
            client = ServerClient(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", None)
            completions = [Completion() for _ in range(request_count)]
            try:
                for completion in completions:
                    await client.stream_completion(b"{}", completion.add_chunk)
            finally:
                client.pool.close()
                await asyncio.gather(
                    *asyncio.all_tasks() - {asyncio.current_task()}, return_exceptions=True
                )
            return [completion.text for completion in completions]

    return asyncio.run(send_requests())


@pytest.mark.parametrize(
    ("configured_name", "fleet_models", "expected"),
    [
        (None, "", "a"),
        (None, "cb", "b"),
        ("b", "", "b"),
        ("b", "ab", "b"),
        ("b", "a", None),
        (None, "c", None),
    ],
)
def test_choice_of_the_fleet_model(configured_name, fleet_models, expected):
    client = Mock(fetch=AsyncMock(return_value=b'{"data": [{"id": "a"}, {"id": "b"}]}'))
    choice = FleetModel(configured_name, lambda: list(fleet_models)).fetch_entry(client)
    with nullcontext() if expected else pytest.raises(ModelMismatchError):
        assert asyncio.run(choice).id == expected


def test_generic_server_gets_no_test_request(server):
    info = run_discovery(server, concurrency=7)
    assert (info.kind, info.model, info.context_tokens) == ("generic", "mock", CONTEXT_TOKENS)
    assert (info.max_num_seqs, server.requests) == (7, [])
    assert "--server-cache-tokens" in info.warnings[0]


def test_server_that_ignores_cache_salt_gets_tenant_markers(server):
    assert run_discovery(server, isolates_tenants=True).needs_tenant_marker


def test_vllm_is_recognized_and_its_missing_option_is_named(server):
    server.model["owned_by"] = "vllm"
    server.documents["/metrics"] = 'vllm:cache_config_info{kv_cache_size_tokens="4096"} 1.0\n'
    info = run_discovery(server)
    assert (info.kind, info.cache_tokens, info.priority_sign) == ("vllm", 4096, 1)
    assert ["--kv-events-config" in warning for warning in info.warnings] == [True]
    server.documents["/kv_event_sources"] = '{"0": {"endpoint": "tcp://*:5557"}}'
    assert run_discovery(server).kv_event_endpoint == "tcp://127.0.0.1:5557"


@pytest.mark.parametrize("owner", ["vllm", "sglang", "llamacpp"])
def test_known_server_that_rejects_a_plain_request_is_not_enrolled(server, owner):
    server.model["owned_by"], server.completion_status = owner, 400
    with pytest.raises(ProbeRejectedError, match="rejects a plain test request: HTTP 400"):
        run_discovery(server)


@pytest.mark.parametrize(
    ("error", "expected"),
    [
        ((400, "no parser"), ["tools"]),
        ((500, "tool parsing is disabled by frontend configuration"), ["tools"]),
        ((500, "unrelated"), []),
    ],
)
def test_vllm_that_fails_requests_with_tools_is_enrolled(server, error, expected):
    server.model["owned_by"], server.validation_error = "vllm-frontend-rs", error
    server.is_valid = lambda body: "tools" not in body
    assert list(run_discovery(server, kind="vllm").missing_capabilities) == expected


@pytest.mark.parametrize(
    ("owner", "path", "document", "expected"),
    [
        ("vllm", "/metrics", CACHE_METRIC, False),
        ("vllm", "/metrics", CACHE_METRIC + "# TYPE vllm:lora_requests_info gauge\n", True),
        ("vllm", "/metrics", "", True),
        ("sglang", "/server_info", '{"enable_lora": null}', False),
        ("sglang", "/server_info", '{"enable_lora": true}', True),
        ("other", "/metrics", "", True),
    ],
)
def test_server_can_add_variants_unless_it_shows_otherwise(server, owner, path, document, expected):
    server.model["owned_by"], server.documents[path] = owner, document
    assert run_discovery(server).can_add_variants == expected


def test_sglang_is_recognized(server):
    server.model["owned_by"] = "sglang"
    server.documents["/server_info"] = json.dumps(
        {
            "max_total_num_tokens": 5000,
            "enable_priority_scheduling": True,
            "internal_states": [{"effective_max_running_requests_per_dp": 48}],
        }
    )
    info = run_discovery(server)
    assert (info.cache_tokens, info.max_num_seqs, info.priority_sign) == (5000, 48, -1)
    assert ["--tool-call-parser" in warning for warning in info.warnings] == [True]


@pytest.mark.parametrize(
    ("owner", "expected"),
    [("vllm", {"sql": "sql"}), ("sglang", {"sql": "mock:sql", "mock:sql": "mock:sql"})],
)
def test_adapter_is_requested_in_the_form_of_its_server(server, owner, expected):
    server.model["owned_by"], server.adapters = owner, [{"id": "sql", "parent": "mock"}]
    assert run_discovery(server).variants == expected


@pytest.mark.parametrize(("cache_tokens", "expected"), [(4096, 4090), (32_768, 8192)])
def test_context_of_sglang_is_limited_by_its_cache(server, cache_tokens, expected):
    server.model |= {"owned_by": "sglang", "max_model_len": 8192}
    document = {"max_total_num_tokens": cache_tokens}
    document["max_req_input_len"] = min(cache_tokens, 8192) - 6
    server.documents["/server_info"] = json.dumps(document)
    assert run_discovery(server).context_tokens == expected


@pytest.mark.parametrize(
    ("labels", "expected"),
    [('block_size="16",num_gpu_blocks="10"', 160), ('num_gpu_blocks="None"', None), ("=", None)],
)
def test_cache_size_of_other_vllm_versions(labels, expected):
    assert parse_vllm_cache_tokens(f"vllm:cache_config_info{{{labels}}} 1".encode()) == expected


@pytest.mark.parametrize(
    ("endpoint", "expected"),
    [("tcp://other:7", "tcp://[::1]:7"), ("ipc:///socket", None), ("tcp://*:x", None)],
)
def test_events_are_read_only_from_the_host_of_the_server(endpoint, expected):
    assert resolve_event_endpoint(endpoint, "::1") == expected


@pytest.mark.parametrize("header", [b"Connection: close", b"Content-Length: %d" % len(STREAM)])
def test_stream_is_read_in_any_pieces_from_a_server_that_closes_connections(header):
    response = b"HTTP/1.1 200 OK\r\n%b\r\n\r\n%b" % (header, STREAM)
    assert stream_responses(response, request_count=3) == ["\u00e9"] * 3


@pytest.mark.parametrize(
    ("response", "message", "extent"),
    [
        (b"", "closed the connection", "unknown"),
        (b"?", "not valid HTTP", "unknown"),
        (b"HTTP/1.1 200 OK\r\n\r\n" + STREAM[:70], "without a finish_reason", "unknown"),
        (b"HTTP/1.1 200 OK\r\n\r\ndata: {\n", "event of the stream is not valid", "unknown"),
        (b'HTTP/1.1 200 OK\r\n\r\ndata: {"error": {"code": 503}}\n', "error event", "elapsed"),
        (
            b'HTTP/1.1 400 Bad\r\n\r\n{"error": {"message": "cause"}}',
            "^HTTP 400: cause$",
            "rejected",
        ),
        (b"HTTP/1.1 500 Error\r\n\r\n\xff", "HTTP 500", "elapsed"),
        (b"HTTP/1.1 503 Unavailable\r\n\r\n", "HTTP 503", "elapsed"),
        (b"HTTP/1.1 504 Timeout\r\n\r\n", "HTTP 504", "unknown"),
    ],
)
def test_failed_response_names_its_cause_and_its_work(response, message, extent):
    with pytest.raises(ServerError, match=message) as caught:
        stream_responses(response)
    assert caught.value.get_work_extent() == extent


def test_chunked_stream_that_is_cut_after_its_finish_reason_needs_its_usage():
    def build_response(usage):
        choice = b'{"delta":{"content":"a"},"finish_reason":"stop"}'
        event = b'data: {"choices":[%b],"usage":%b}\n\n' % (choice, usage)
        head = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"
        return head + b"%x\r\n%b\r\n" % (len(event), event)

    assert stream_responses(build_response(b'{"prompt_tokens":1,"completion_tokens":1}')) == ["a"]
    with pytest.raises(ServerError, match="closed the connection"):
        stream_responses(build_response(b"null"))
