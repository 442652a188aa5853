"""The SDK against scripted gateways."""

import asyncio
import contextlib
import gc
import random
import socket
from collections.abc import AsyncIterator, Callable

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.client import (
    ApiError,
    AsyncClient,
    CallRequest,
    PlasError,
    ProgramRejectedError,
    UnavailableError,
)
from plas.client.connection import Connection, parse_endpoint
from plas.protocol.multiplex import COMPRESSION_HEADER, Request, Response, encode_frame
from plas.protocol.routing import locate_program

CALL_REQUEST = CallRequest([{"role": "user", "content": "hello"}])
UPGRADE_RESPONSE = b"HTTP/1.1 101 Switching Protocols\r\n\r\n"


def build_call_response(request: Request, status: str = "completed") -> Response:
    parts = request.target.partition("?")[0].split("/")
    call = {"program_id": parts[3], "call_id": parts[5], "status": status, "usage": {}}
    http_status = 200 if status == "completed" else 202
    return Response(request.request_id, http_status, msgspec.json.encode(call))


def build_error_response(request: Request, status: int, retry_after_ms: int = 0) -> Response:
    body = msgspec.json.encode({"error": {"code": f"code_{status}", "message": "scripted"}})
    return Response(request.request_id, status, body, retry_after_ms)


class ScriptedGateway:
    """`respond` answers each program request, or leaves it unanswered by returning None."""

    def __init__(self, respond: Callable[[Request], Response | None]) -> None:
        self.respond = respond
        self.url = ""
        self.requests: list[Request] = []
        self.readers: list[asyncio.StreamReader] = []
        self.writers: list[asyncio.StreamWriter] = []
        self.handshake = UPGRADE_RESPONSE
        self.cluster: dict[str, object] = {}
        self.is_paused = False
        self.ping_count = 0

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.readers.append(reader)
        self.writers.append(writer)
        with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
            await reader.readuntil(b"\r\n\r\n")
            if not self.is_paused:
                writer.write(self.handshake)
            while True:
                payload = await reader.readexactly(int.from_bytes(await reader.readexactly(4)))
                requests = msgspec.msgpack.decode(payload, type=list[Request])
                self.ping_count += not requests
                if not self.is_paused:
                    writer.write(encode_frame([*filter(None, map(self._answer, requests))]))

    def _answer(self, request: Request) -> Response | None:
        if not request.target.startswith("/v1/cluster"):
            self.requests.append(request)
            return self.respond(request)
        fields = ["engine_count", "live_program_count", "promotion_threshold_s", "grant_us"]
        cluster = dict.fromkeys([*fields, "progress_bound_s", "worst_case_bound_s"], 1)
        return Response(request.request_id, 200, msgspec.json.encode(cluster | self.cluster))

    def drop_connections(self) -> None:
        for writer in self.writers:
            writer.transport.abort()


@contextlib.asynccontextmanager
async def start_gateway(
    respond: Callable[[Request], Response | None] = build_call_response,
) -> AsyncIterator[ScriptedGateway]:
    gateway = ScriptedGateway(respond)
    async with await asyncio.start_server(gateway.serve, "127.0.0.1", 0) as server:
        gateway.url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        try:
            yield gateway
        finally:
            for _ in range(10):  # A late connection takes several iterations to reach `serve`.
                await asyncio.sleep(0)
            gateway.drop_connections()
            await asyncio.sleep(0.01)


async def wait_until(condition: Callable[[], object]) -> None:
    while not condition():
        await asyncio.sleep(0.01)


@pytest.fixture
def refusing_url():
    with socket.socket() as bound_socket:
        bound_socket.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{bound_socket.getsockname()[1]}"


def test_status_503_is_resubmitted_with_the_same_request():
    async def run_test():
        def respond(request):
            is_unknown = len(gateway.requests) < 3
            return (
                build_error_response(request, 503) if is_unknown else build_call_response(request)
            )

        async with start_gateway(respond) as gateway, AsyncClient(gateway.url) as client:
            call = await client.run_call("p", "c", CALL_REQUEST)
        assert call.status == "completed"
        assert len(gateway.requests) == 3
        assert len({(item.method, item.target, item.body) for item in gateway.requests}) == 1

    asyncio.run(run_test())


@pytest.mark.parametrize(
    ("text", "is_compressed"),
    [(random.Random(0).randbytes(1000).hex(), True), ("short", False), ("x" * 100_000, False)],
    ids=["ordinary", "short", "repetitive"],
)
def test_call_is_compressed_only_for_a_gateway_that_accepts_it(text, is_compressed):
    call_request = CallRequest([{"role": "user", "content": text}], parent="b")

    async def run_test():
        async with start_gateway(lambda _: None) as current, start_gateway() as released:
            current.handshake = UPGRADE_RESPONSE[:-2] + COMPRESSION_HEADER + b"\r\n"
            async with AsyncClient([current.url, released.url]) as client:
                call = asyncio.create_task(client.run_call("p", "c", call_request))
                await wait_until(lambda: current.requests)
                current.is_paused = True
                await call
        assert (current.requests[0].compressed_span is not None) == is_compressed
        [request] = released.requests
        assert (request.body, request.compressed_span) == (msgspec.json.encode(call_request), None)

    asyncio.run(run_test())


def test_a_cancelled_first_call_logs_no_error(refusing_url, caplog):
    async def run_test():
        async with AsyncClient(refusing_url) as client:
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(client.run_call("p", "c", CALL_REQUEST), 0.01)
        await wait_until(lambda: len(asyncio.all_tasks()) == 1)

    asyncio.run(run_test())
    gc.collect()
    assert "never retrieved" not in caplog.text


def test_an_admitted_call_is_polled_without_its_body():
    async def run_test():
        def respond(request):
            return build_call_response(request, ("running", "completed")[request.method == "GET"])

        async with start_gateway(respond) as gateway, AsyncClient(gateway.url) as client:
            assert (await client.run_call("p", "c", CALL_REQUEST)).is_final
        assert [bool(request.body) for request in gateway.requests] == [True, False]

    asyncio.run(run_test())


@pytest.mark.parametrize(
    ("status", "error_class"), [(429, ProgramRejectedError), (422, ApiError), (410, ApiError)]
)
def test_a_definite_error_is_raised_and_not_resubmitted(status, error_class):
    async def run_test():
        async with (
            start_gateway(lambda request: build_error_response(request, status, 1500)) as gateway,
            AsyncClient(gateway.url) as client,
        ):
            with pytest.raises(error_class) as raised:
                await client.run_call("p", "c", CALL_REQUEST)
        assert (raised.value.code, raised.value.retry_after_s) == (f"code_{status}", 1.5)
        assert len(gateway.requests) == 1

    asyncio.run(run_test())


@pytest.mark.parametrize("fault", ["closed", "paused"])
def test_unanswered_requests_move_to_the_next_gateway(fault):
    async def run_test():
        async with (
            start_gateway(lambda _: None) as first,
            start_gateway() as second,
            AsyncClient([first.url, second.url]) as client,
        ):
            calls = asyncio.gather(
                *(client.run_call("p", f"c{i}", CALL_REQUEST) for i in range(50))
            )
            await wait_until(lambda: len(first.requests) == 50)
            first.is_paused = True
            if fault == "closed":
                first.drop_connections()
            assert [call.call_id for call in await calls] == [f"c{i}" for i in range(50)]
        assert second.requests == first.requests

    asyncio.run(run_test())


def test_a_gateway_that_answers_pings_keeps_its_waiting_requests():
    async def run_test():
        async with start_gateway(lambda _: None) as gateway, AsyncClient(gateway.url) as client:
            task = asyncio.create_task(client.run_call("p", "c", CALL_REQUEST))
            await wait_until(lambda: gateway.ping_count >= 5)
            assert (len(gateway.writers), len(gateway.requests)) == (1, 1)
        with pytest.raises(PlasError, match="closed"):
            await task

    asyncio.run(run_test())


def test_an_unreachable_url_is_skipped(refusing_url):
    async def run_test():
        async with start_gateway() as gateway, AsyncClient([refusing_url, gateway.url]) as client:
            assert (await client.run_call("p", "c", CALL_REQUEST)).status == "completed"

    asyncio.run(run_test())


def test_the_retry_timeout_names_the_unreachable_url(refusing_url):
    async def run_test():
        async with AsyncClient(refusing_url, retry_timeout_s=0.5) as client:
            with pytest.raises(UnavailableError, match=refusing_url):
                await client.get_program("p")

    asyncio.run(run_test())


def test_the_retry_timeout_ends_a_series_of_503():
    async def run_test():
        async with (
            start_gateway(lambda request: build_error_response(request, 503)) as gateway,
            AsyncClient(gateway.url, retry_timeout_s=1.0) as client,
        ):
            with pytest.raises(UnavailableError, match="code_503"):
                await client.get_program("p")

    asyncio.run(run_test())


def test_a_refused_upgrade_is_raised_at_once():
    async def run_test():
        async with start_gateway() as gateway, AsyncClient(gateway.url) as client:
            gateway.handshake = b"HTTP/1.1 401 Unauthorized\r\n\r\nno key"
            with pytest.raises(ApiError, match="401"):
                await client.get_program("p")

    asyncio.run(run_test())


@pytest.mark.parametrize(("auth_enabled", "expected_tenant"), [(False, "own"), (True, "keyed")])
def test_programs_go_to_their_own_cell(auth_enabled, expected_tenant):
    async def run_test():
        async with start_gateway() as first, start_gateway() as second:
            cells = [{"gateways": [first.url]}, {"gateways": [second.url]}]
            first.cluster = {"cells": cells, "tenant": "keyed", "auth_enabled": auth_enabled}
            async with AsyncClient(first.url, tenant="own") as client:
                for index in range(20):
                    await client.run_call(f"p{index}", "c", CALL_REQUEST)
        for cell, gateway in enumerate((first, second)):
            program_ids = [request.target.split("/")[3] for request in gateway.requests]
            assert {locate_program(expected_tenant, p, 2, 1)[0] for p in program_ids} == {cell}

    asyncio.run(run_test())


@settings(derandomize=True, deadline=None)
@given(st.lists(st.lists(st.binary(max_size=40), max_size=3)), st.integers(1, 64))
def test_frames_are_decoded_however_the_stream_is_split(batches, chunk_bytes):
    frames = [[Response(0, 200, body) for body in batch] for batch in batches]
    stream = UPGRADE_RESPONSE + b"".join(map(encode_frame, frames))
    received = []

    async def feed_stream():
        connection = Connection(parse_endpoint("http://127.0.0.1"), received.append, print)
        for offset in range(0, len(stream), chunk_bytes):
            connection.data_received(stream[offset : offset + chunk_bytes])

    asyncio.run(feed_stream())
    assert received == frames


@pytest.mark.parametrize("urls", [[], "127.0.0.1:8000", "ftp://127.0.0.1", "http://127.0.0.1:x"])
def test_an_invalid_url_is_refused(urls):
    with pytest.raises(ValueError, match=r"urls|URL|Port"):
        AsyncClient(urls)


def test_an_api_key_cannot_add_a_header():
    with pytest.raises(ValueError, match="api_key"):
        AsyncClient("http://127.0.0.1:1", api_key="key\r\nX-Tenant-Id: other")


def test_a_retry_timeout_of_zero_allows_the_first_connection():
    async def run_test():
        async with (
            start_gateway() as gateway,
            AsyncClient(gateway.url, retry_timeout_s=0) as client,
        ):
            assert (await client.run_call("p", "c", CALL_REQUEST)).status == "completed"

    asyncio.run(run_test())
