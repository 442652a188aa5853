import asyncio
import json
import re
import selectors
import socket
from contextlib import ExitStack, closing, suppress
from unittest.mock import MagicMock

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from plas.gateway.http.router import Router
from plas.gateway.http.server import HttpLimits, HttpServer
from plas.gateway.http.socket_exchange import SocketExchange
from plas.runtime.config import ConfigError
from tests.http.background import TIMEOUT_S, BackgroundLoop, wait_until
from tests.injected_errors import raise_injected_error

PAGE_BYTES = 100_000


class EchoServer:
    def __init__(self, stack, **limits):
        self._stack = stack
        self.loop = BackgroundLoop()
        stack.callback(self.loop.close)
        self.held_exchanges = []
        router = Router()
        router.add("POST", "/echo", lambda exchange: exchange.respond(200, exchange.body))
        router.add("POST", "/later", self._echo_later)
        router.add("GET", "/name/{name}", lambda e, name: e.respond(200, name.encode()))
        router.add("GET", "/hold", self._hold)
        router.add("GET", "/stream", self._stream)
        router.add("GET", "/large", lambda exchange: exchange.respond(200, bytes(32 << 20)))
        router.add("GET", "/page", lambda exchange: exchange.respond(200, bytes(PAGE_BYTES)))
        router.add("GET", "/page-later", self._send_page_later)
        router.add("GET", "/fail", raise_injected_error)
        self.server = HttpServer(router.dispatch, HttpLimits(**limits))
        self.port = self.loop.run(self.server.listen("127.0.0.1:0"))
        stack.callback(lambda: self.loop.run(self.server.drain(0)))

    def connect(self):
        address = ("127.0.0.1", self.port)
        return self._stack.enter_context(socket.create_connection(address, TIMEOUT_S))

    def request(self, data):
        with self.connect() as client:
            client.sendall(data)
            return read_until_closed(client)

    async def _echo_later(self, exchange):
        await asyncio.sleep(0.001)
        exchange.respond(200, exchange.body)

    async def _send_page_later(self, exchange):
        exchange.respond(200, bytes(PAGE_BYTES))

    def _hold(self, exchange):
        self.held_exchanges.append(exchange)
        exchange.on_disconnect = lambda: self.held_exchanges.remove(exchange)

    def _stream(self, exchange):
        exchange.start_stream()
        exchange.write(b"ab")
        exchange.end_stream(b"c")


@pytest.fixture
def start_server():
    with ExitStack() as stack:
        yield lambda **limits: EchoServer(stack, **limits)


@pytest.fixture
def server(start_server):
    return start_server()


def read_until_closed(client):
    return b"".join(iter(lambda: client.recv(1 << 16), b""))


def build_request(target, body=b"", headers=b"Connection: close\r\n", method=b"POST"):
    head = b"%b %b HTTP/1.1\r\nContent-Length: %d\r\n" % (method, target, len(body))
    return head + headers + b"\r\n" + body


def parse_error(response):
    head, _, body = response.partition(b"\r\n\r\n")
    return int(head.split()[1]), json.loads(body)["error"]["code"]


@settings(
    derandomize=True,
    max_examples=40,
    deadline=None,
    suppress_health_check=[HealthCheck.function_scoped_fixture],
)
@given(
    st.lists(st.tuples(st.sampled_from([b"/echo", b"/later"]), st.integers(0, 999)), max_size=8),
    st.integers(1, 300),
)
def test_pipelined_requests_are_answered_in_order_however_they_are_split(server, calls, step):
    data = b"".join(build_request(path, b"<%d>" % number, b"") for path, number in calls)
    data += build_request(b"/echo", b"<1000>")
    with server.connect() as client:
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for start in range(0, len(data), step):
            client.sendall(data[start : start + step])
        numbers = re.findall(rb"<(\d+)>", read_until_closed(client))
    assert list(map(int, numbers)) == [*(number for _, number in calls), 1000]


def test_chunked_body_follows_100_continue(server):
    client = server.connect()
    client.sendall(
        b"POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\nExpect: 100-continue\r\n"
        b"Connection: close\r\n\r\n"
    )
    assert client.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
    client.sendall(b"2\r\nab\r\n1\r\nc\r\n0\r\n\r\n")
    assert read_until_closed(client).endswith(b"\r\n\r\nabc")


def test_framing_of_small_chunks_does_not_count_as_headers(server):
    head = b"POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\nConnection: close\r\n\r\n"
    response = server.request(head + b"1\r\na\r\n" * 100_000 + b"0\r\n\r\n")
    assert response.endswith(b"\r\n\r\n" + b"a" * 100_000)


def test_request_for_an_unknown_upgrade_is_served_with_its_body(server):
    upgrade = build_request(b"/echo", b"first", b"Connection: Upgrade\r\nUpgrade: h2c\r\n")
    response = server.request(upgrade + build_request(b"/echo", b"second"))
    assert re.findall(rb"\r\n\r\n(first|second)", response) == [b"first", b"second"]


def test_stream_is_chunked_unless_the_client_speaks_http_1_0(server):
    response = server.request(build_request(b"/stream", method=b"GET"))
    assert response.endswith(b"\r\n\r\n2\r\nab\r\n1\r\nc\r\n0\r\n\r\n")
    assert server.request(b"GET /stream HTTP/1.0\r\n\r\n").endswith(b"\r\n\r\nabc")


def test_start_of_a_stream_shares_a_write_with_its_first_data():
    exchange = SocketExchange("GET", "/", {}, b"")
    exchange.connection = connection = MagicMock()
    exchange.is_chunked = exchange.is_keep_alive = True
    exchange.start_stream(data=b"a")
    exchange.write(b"b")
    exchange.write(b"c")
    first, second = (call.args[0] for call in connection.write.call_args_list)
    assert first.startswith(b"HTTP/1.1 200")
    assert first.endswith(b"\r\n\r\n1\r\na\r\n1\r\nb\r\n")
    assert second == b"1\r\nc\r\n"


def test_path_parameters_are_percent_decoded(server):
    response = server.request(build_request(b"/name/a%2Fb%20%C3%A9", method=b"GET"))
    assert response.endswith("a/b é".encode())


@pytest.mark.parametrize(
    ("data", "expected"),
    [
        (b"NOT HTTP\r\n\r\n", (400, "malformed_request")),
        (b"CONNECT a:1 HTTP/1.1\r\n\r\n", (400, "malformed_request")),
        (
            build_request(b"/echo", b"a", b"Transfer-Encoding: chunked\r\n"),
            (400, "malformed_request"),
        ),
        (build_request(b"/name/%ff", method=b"GET"), (400, "invalid_path")),
        (build_request(b"/absent"), (404, "route_not_found")),
        (build_request(b"/hold"), (405, "method_not_allowed")),
        (b"POST /echo HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n", (413, "body_too_large")),
        (b"GET /hold HTTP/1.1\r\nLong: " + b"a" * 100_000, (431, "head_too_large")),
        (build_request(b"/fail", method=b"GET"), (500, "internal_error")),
    ],
    ids=lambda value: value[1] if isinstance(value, tuple) else "",
)
def test_invalid_request_gets_an_error_that_names_the_cause(server, data, expected):
    assert parse_error(server.request(data)) == expected


def test_client_that_sends_a_whole_oversized_body_can_read_the_error(start_server):
    server = start_server(body_bytes=1000)
    chunked = b"POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n800000\r\n" + bytes(
        8 << 20
    )
    for data in (build_request(b"/echo", bytes(8 << 20)), chunked):
        assert parse_error(server.request(data)) == (413, "body_too_large")
    assert server.server.buffered_bytes == 0


def test_incomplete_uploads_share_a_memory_limit(start_server):
    server = start_server(buffered_bytes=300_000)
    stalled_client = server.connect()
    stalled_client.sendall(build_request(b"/echo", bytes(250_001))[:-1])
    wait_until(lambda: server.server.buffered_bytes == 250_000)
    large_request = build_request(b"/echo", bytes(200_000))
    assert parse_error(server.request(large_request)) == (503, "too_many_uploads")
    assert server.request(build_request(b"/echo", b"small")).endswith(b"small")
    stalled_client.close()
    wait_until(lambda: server.server.buffered_bytes == 0)
    assert server.request(large_request).startswith(b"HTTP/1.1 200")


def test_slow_and_idle_clients_are_disconnected_but_waiting_ones_are_not(start_server):
    server = start_server(transfer_timeout_s=1, idle_timeout_s=1)
    waiting, idle, slow_sender, slow_reader = (server.connect() for _ in range(4))
    waiting.sendall(b"GET /hold HTTP/1.1\r\n\r\n")
    slow_sender.sendall(b"POST /echo HTTP/1.1\r\nContent-")
    slow_reader.sendall(b"GET /large HTTP/1.1\r\n\r\n")
    assert parse_error(read_until_closed(slow_sender)) == (408, "request_timeout")
    slow_sender.close()
    with suppress(ConnectionResetError):
        assert idle.recv(1) == b""
    wait_until(lambda: server.server.connection_count == 1)
    assert len(server.held_exchanges) == 1


def test_connection_beyond_the_limit_gets_503(start_server):
    server = start_server(connection_count=1)
    server.connect()
    response = server.request(build_request(b"/echo"))
    assert parse_error(response) == (503, "too_many_connections")
    assert b"Retry-After: 1\r\n" in response


def test_waiting_exchange_drops_its_body_and_learns_of_a_disconnect(server):
    client = server.connect()
    client.sendall(build_request(b"/hold", bytes(100_000), method=b"GET"))
    wait_until(lambda: server.held_exchanges)
    assert server.loop.call(lambda: server.held_exchanges[0].body) == b""
    client.close()
    wait_until(lambda: not server.held_exchanges)


def test_exchange_is_abandoned_before_the_next_event_after_its_clients_close(server):
    """The next event can be a result, which must stay available to the client's retry."""
    client = server.connect()
    client.sendall(b"GET /hold HTTP/1.1\r\n\r\n")
    wait_until(lambda: server.held_exchanges)

    async def count_exchanges_at_next_event():
        loop = asyncio.get_running_loop()
        exchange_count = loop.create_future()

        class Receiver(asyncio.Protocol):
            def data_received(self, _data):
                exchange_count.set_result(len(server.held_exchanges))

        sender, receiver = socket.socketpair()
        transport, _ = await loop.connect_accepted_socket(Receiver, receiver)
        with sender, closing(transport):
            await asyncio.sleep(0.01)  # The loop starts to poll `receiver`.
            client.close()
            server_socket = server.held_exchanges[0].connection.get_idle_socket()
            with selectors.DefaultSelector() as selector:
                selector.register(server_socket, selectors.EVENT_READ)
                selector.select(TIMEOUT_S)
            sender.send(b"result")
            return await exchange_count

    assert server.loop.run(count_exchanges_at_next_event()) == 0


def test_taken_port_is_named_in_the_error(server):
    other_server = HttpServer(print, HttpLimits())
    with pytest.raises(ConfigError, match=rf"127\.0\.0\.1:{server.port}.*already in use"):
        server.loop.run(other_server.listen(f"127.0.0.1:{server.port}"))


def test_unsupported_content_encoding_is_named(server):
    headers = b"Content-Encoding: zstd\r\nConnection: close\r\n"
    response = server.request(build_request(b"/echo", b"\x28\xb5\x2f\xfd", headers))
    assert parse_error(response) == (415, "unsupported_content_encoding")
    assert b"zstd" in response


@pytest.mark.parametrize("path", [b"/page", b"/page-later"])
def test_pipelined_requests_wait_while_their_client_does_not_read(server, path):
    request = b"GET %b HTTP/1.1\r\n\r\n" % path
    client = server.connect()
    client.setblocking(False)
    client.send(request * 100_000)
    wait_until(lambda: server.server.unsent_bytes)
    assert server.request(build_request(b"/echo", b"other client")).endswith(b"other client")
    assert server.server.unsent_bytes < 2 * PAGE_BYTES
    connections = server.loop.call(list, server.server.connections)
    assert sum(len(connection.queued_exchanges) for connection in connections) < 200


def test_pipelined_requests_continue_once_their_client_reads(server):
    client = server.connect()
    client.sendall(b"GET /page HTTP/1.1\r\n\r\n" * 1000 + build_request(b"/echo", b"last"))
    wait_until(lambda: server.server.unsent_bytes)
    response = read_until_closed(client)
    assert (response.count(b"HTTP/1.1 200"), response[-4:]) == (1001, b"last")


def test_body_behind_a_waiting_request_counts_toward_the_memory_limit(server):
    client = server.connect()
    client.sendall(b"GET /hold HTTP/1.1\r\n\r\n" + build_request(b"/echo", bytes(200_000)))
    wait_until(lambda: server.server.buffered_bytes == 200_000)
    server.loop.call(server.held_exchanges[0].respond, 200, b"")
    assert read_until_closed(client).endswith(bytes(200_000))
    assert server.server.buffered_bytes == 0


def test_unread_responses_and_streams_share_a_memory_limit(start_server):
    server = start_server(unsent_bytes=40 << 20)
    server.connect().sendall(b"GET /hold HTTP/1.1\r\n\r\n")
    wait_until(lambda: server.held_exchanges)
    server.loop.call(server.held_exchanges[0].start_stream)
    server.loop.call(server.held_exchanges[0].write, bytes(32 << 20))
    for _ in range(5):
        server.connect().sendall(b"GET /large HTTP/1.1\r\n\r\n")
    wait_until(lambda: server.server.response_counts["/large", 200] == 5)
    wait_until(lambda: server.server.connection_count == 1)
    assert not server.held_exchanges
    assert server.request(build_request(b"/large", method=b"GET")).endswith(bytes(32 << 20))
    assert server.server.unsent_bytes == 0


def test_queued_connections_are_accepted_in_a_few_iterations_of_the_loop(server):
    async def connect_while_busy():
        clients = [server.connect() for _ in range(100)]
        for _ in range(10):
            await asyncio.sleep(0)
        transports = [connection._transport for connection in server.server.connections]
        sockets = [transport.get_extra_info("socket") for transport in transports]
        return clients, [
            item.getsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY) for item in sockets
        ]

    clients, no_delay_values = server.loop.run(connect_while_busy())
    assert no_delay_values == [1] * len(clients)
    for client in clients:
        client.sendall(build_request(b"/echo", b"<body>"))
        assert read_until_closed(client).endswith(b"<body>")


def test_stalled_response_waits_for_the_timeout_that_its_client_states(start_server):
    server = start_server(transfer_timeout_s=1)
    client, other_client = server.connect(), server.connect()
    headers = b"X-Stainless-Read-Timeout: 600\r\nConnection: close\r\n"
    client.sendall(b"GET /large HTTP/1.1\r\n%b\r\n" % headers)
    wait_until(lambda: server.server.unsent_bytes)
    other_client.sendall(b"GET /large HTTP/1.1\r\n\r\n")
    wait_until(lambda: server.server.response_counts["/large", 200] == 2)
    wait_until(lambda: server.server.connection_count < 2)
    assert read_until_closed(client).endswith(bytes(32 << 20))
