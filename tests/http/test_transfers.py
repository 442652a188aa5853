"""A transfer that makes progress is not cut off, and no client takes the memory of the others."""

import socket
import time
from contextlib import ExitStack, closing

import pytest

from plas.gateway.http.request_parser import MIN_BYPASS_BYTES
from plas.protocol import calls
from plas.runtime.config import AuthSettings, GatewaySettings
from tests.gateway.scripted import ScriptedCluster
from tests.http.background import TIMEOUT_S, wait_until
from tests.http.test_server import EchoServer, build_request, parse_error, read_until_closed

CHAT_PATH = "/v1/chat/completions"
CHAT_BODY = {"messages": [{"role": "user", "content": "a" * 200_000}]}


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


def advance_clock(server, tick_count):
    def check_timeouts():
        server.server.tick += tick_count
        for connection in list(server.server.connections):
            connection.check_timeouts()

    server.loop.call(check_timeouts)


def connect_with_small_window(stack, port):
    client = stack.enter_context(socket.socket())
    client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
    client.settimeout(TIMEOUT_S)
    client.connect(("127.0.0.1", port))
    return client


def test_upload_times_out_only_if_it_stalls(stack):
    server = EchoServer(stack, transfer_timeout_s=1000)
    steady, stalled, request = server.connect(), server.connect(), build_request(b"/echo", b"abcde")
    for client in (steady, stalled):
        client.sendall(request[:-4])
    wait_until(lambda: server.server.buffered_bytes == 2)
    advance_clock(server, 600)
    steady.sendall(request[-4:-1])
    wait_until(lambda: server.server.buffered_bytes == 5)
    advance_clock(server, 600)
    steady.sendall(request[-1:])
    assert read_until_closed(steady).endswith(b"abcde")
    assert parse_error(read_until_closed(stalled)) == (408, "request_timeout")


def test_download_that_makes_progress_does_not_time_out(stack):
    server = EchoServer(stack, transfer_timeout_s=1000)
    client, data = connect_with_small_window(stack, server.port), b""
    client.sendall(build_request(b"/large", method=b"GET"))
    for step in range(1, 5):
        while len(data) < step << 20:
            data += client.recv(1 << 16) or pytest.fail("the server has closed the connection")
        advance_clock(server, 600)
    assert (data + read_until_closed(client)).endswith(bytes(32 << 20))


def test_large_body_of_a_declined_upgrade_is_not_taken_for_its_head(stack):
    server, body = EchoServer(stack), bytes(4 * MIN_BYPASS_BYTES)
    request = build_request(b"/echo", body, b"Connection: Upgrade\r\nUpgrade: h2c\r\n")
    client = server.connect()
    wait_until(lambda: server.server.connections)
    [connection] = server.server.connections
    server.loop.call(connection.data_received, request[: 2 * MIN_BYPASS_BYTES])
    client.sendall(request[2 * MIN_BYPASS_BYTES :] + build_request(b"/echo", b"last"))
    response = read_until_closed(client)
    assert (response.count(b"HTTP/1.1 200"), body in response) == (2, True)


def start_upload(stack, cluster, key, body_bytes):
    client = stack.enter_context(socket.create_connection(("127.0.0.1", cluster.port), TIMEOUT_S))
    headers = b"x-api-key: %b\r\n" % key
    client.sendall(build_request(CHAT_PATH.encode(), bytes(body_bytes), headers)[:-1])
    return client


def start_multiplexed_upload(stack, cluster, key, body_bytes):
    client = stack.enter_context(socket.create_connection(("127.0.0.1", cluster.port), TIMEOUT_S))
    headers = b"Connection: Upgrade\r\nUpgrade: plas-multiplex\r\nx-api-key: %b\r\n" % key
    client.sendall(b"GET /v1/multiplex HTTP/1.1\r\n%b\r\n" % headers)
    assert client.recv(4096).startswith(b"HTTP/1.1 101")
    client.sendall(body_bytes.to_bytes(4) + bytes(body_bytes - 5))


def start_pipelined_upload(stack, cluster, key, body_bytes):
    client = stack.enter_context(socket.create_connection(("127.0.0.1", cluster.port), TIMEOUT_S))
    headers = b"x-api-key: %b\r\n" % key
    client.sendall(b"GET /v1/programs/p HTTP/1.1\r\n%b\r\n" % headers)
    read = cluster.owner.receive(calls.GetProgram)
    stack.callback(cluster.owner.send_error, read, "program_not_found")
    client.sendall(build_request(CHAT_PATH.encode(), bytes(body_bytes - 1), headers))


@pytest.mark.parametrize("start", [start_upload, start_multiplexed_upload, start_pipelined_upload])
def test_unfinished_uploads_leave_memory_for_other_tenants(stack, start):
    auth = AuthSettings(api_keys={"key-a": "a", "key-b": "b"})
    cluster = ScriptedCluster(stack, auth=auth, gateway=GatewaySettings(buffered_bytes=1_000_000))
    with start_upload(stack, cluster, b"unknown", 100_000) as client:
        assert parse_error(read_until_closed(client)) == (401, "invalid_api_key")
    with ExitStack() as uploads:
        for count in range(1, 4):
            start(uploads, cluster, b"key-a", 200_000)
            wait_until(lambda n=count: cluster.gateway.server.buffered_bytes == n * 199_999)
        with start_upload(uploads, cluster, b"key-a", 200_000) as client:
            assert parse_error(read_until_closed(client)) == (503, "too_many_uploads")
        request = cluster.send("POST", CHAT_PATH, CHAT_BODY, {"x-api-key": "key-b"})
        cluster.owner.send_call(cluster.owner.receive(calls.Submit))
        assert request.read_json()[0] == 200
    wait_until(lambda: not cluster.gateway.server.upload_bytes.total())


def test_drain_waits_for_a_slow_reader(stack, monkeypatch):
    monkeypatch.setattr("plas.gateway.server.FLUSH_TIMEOUT_S", 0.0)
    cluster, text = ScriptedCluster(stack), "a" * (16 << 20)
    with closing(cluster.send("POST", CHAT_PATH, CHAT_BODY)) as request:
        cluster.owner.send_call(cluster.owner.receive(calls.Submit), text=text)
        request.read_head()
        cluster.start_drain()
        time.sleep(0.5)
        assert request.read_json()[1]["choices"][0]["message"]["content"] == text
