"""Requests to a server over TLS: exact bytes, verified certificates and reused connections."""

import asyncio
import contextlib
import json
import ssl
import threading

import pytest
import trustme

from plas.engine.adapter import connection_pool, tls
from plas.engine.adapter.chunks import Completion
from plas.engine.adapter.client import ServerClient, ServerError
from tests.engine.helpers import TIMEOUT_S

TEXT = "é" * 40_000
"""Its event spans several TLS records and reads."""


class TlsServer:
    def __init__(self, certificate_name="localhost"):
        self.requests = []
        """The index of the connection, the method and the body of each."""
        self.closes_before_answer = self.closes_after_answer = False
        self._connection_count = 0
        self._context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        (authority := trustme.CA()).issue_cert(certificate_name).configure_cert(self._context)
        authority.configure_trust(tls.load_context())

    def run(self, send_requests):
        async def serve():
            server = await asyncio.start_server(self._answer, "127.0.0.1", 0, ssl=self._context)
            client = ServerClient(f"https://localhost:{server.sockets[0].getsockname()[1]}", None)
            async with server, asyncio.timeout(TIMEOUT_S):
                with contextlib.closing(client.pool):
                    await send_requests(client)

        asyncio.run(serve())
        return [index for index, _, _ in self.requests]

    async def _answer(self, reader, writer):
        index, self._connection_count = self._connection_count, self._connection_count + 1
        chunk = {"choices": [{"delta": {"content": TEXT}, "finish_reason": "stop"}]}
        event = f"data: {json.dumps(chunk)}\n\n".encode()
        with contextlib.closing(writer.transport), contextlib.suppress(EOFError, OSError):
            while head := await reader.readuntil(b"\r\n\r\n"):
                size = int(head.partition(b"Content-Length: ")[2].partition(b"\r")[0] or 0)
                self.requests.append((index, head.split()[0], await reader.readexactly(size)))
                if self.closes_before_answer:
                    return
                writer.write(
                    b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(event), event)
                )
                if self.closes_after_answer:
                    return


@pytest.fixture(autouse=True)
def isolate_context(monkeypatch):
    monkeypatch.setattr(connection_pool, "IDLE_TIMEOUT_S", TIMEOUT_S)
    yield
    tls.load_context.cache_clear()


async def complete_text(client, body=b"{}"):
    await asyncio.sleep(connection_pool.MIN_IDLE_S + 0.01)
    completion = Completion()
    await client.stream_completion(body, completion.add_chunk)
    assert completion.text == TEXT


def test_completions_share_a_connection_and_arrive_whole():
    pieces = [bytes([index]) * 100_000 for index in range(100)]

    async def send_requests(client):
        await complete_text(client, pieces)
        await complete_text(client)

    server = TlsServer()
    assert server.run(send_requests) == [0, 0]
    assert [body for _, _, body in server.requests] == [b"".join(pieces), b"{}"]


def test_probe_uses_no_connection_that_is_older_than_that_of_a_completion():
    async def send_requests(client):
        for _ in range(2):
            await client.fetch("/v1/models", is_probe=True)
            await client.fetch("/v1/models", is_probe=True)
            await complete_text(client)

    assert TlsServer().run(send_requests) == [0, 0, 1, 2, 2, 1]


def test_unannounced_close_after_a_response_costs_no_request():
    async def send_requests(client):
        await complete_text(client)
        while not all(connection.is_closed for connection in client.pool._shared):
            await asyncio.sleep(0.01)
        await complete_text(client)

    (server := TlsServer()).closes_after_answer = True
    assert server.run(send_requests) == [0, 1]


def test_completion_on_a_reused_connection_is_not_sent_again():
    async def send_requests(client):
        await complete_text(client)
        server.closes_before_answer = True
        with pytest.raises(ServerError) as raised:
            await complete_text(client)
        assert raised.value.get_work_extent() == "unknown"

    server = TlsServer()
    assert server.run(send_requests) == [0, 0]


def test_server_with_another_name_gets_no_request():
    async def send_request(client):
        with pytest.raises(ServerError, match="certificate verify failed") as raised:
            await complete_text(client)
        assert raised.value.get_work_extent() == "none"

    assert TlsServer("other.example").run(send_request) == []


def test_open_connection_is_served_during_a_handshake(monkeypatch):
    continue_handshake, may_continue = tls.TlsChannel.continue_handshake, threading.Event()

    def wait_and_continue(channel, data):
        assert may_continue.wait(TIMEOUT_S)
        return continue_handshake(channel, data)

    async def send_requests(client):
        await complete_text(client)
        monkeypatch.setattr(tls.TlsChannel, "continue_handshake", wait_and_continue)
        probe = asyncio.create_task(client.fetch("/v1/models", timeout_s=TIMEOUT_S, is_probe=True))
        await complete_text(client)
        may_continue.set()
        await probe

    monkeypatch.setattr(connection_pool, "CONNECT_TIMEOUT_S", TIMEOUT_S)
    assert TlsServer().run(send_requests) == [0, 0, 1]
