"""A request whose client has left is dropped only if a stall of the server has delayed it."""

import ssl
import time
from contextlib import ExitStack, suppress

import pytest

from plas.gateway.http import stalls
from tests.http.background import wait_until
from tests.http.test_server import EchoServer, build_request
from tests.http.test_tls_output import listen_with_tls


@pytest.mark.parametrize(
    ("min_stall_s", "expected"), [(0.5, ["/open"]), (600, ["/closed", "/open"])]
)
def test_request_of_a_closed_connection_is_dropped_after_a_stall(
    monkeypatch, min_stall_s, expected
):
    monkeypatch.setattr(stalls, "MIN_STALL_S", min_stall_s)
    monkeypatch.setattr(stalls, "RECOVERY_S", 600)
    with ExitStack() as stack:
        server, paths = EchoServer(stack), []
        server.server.stall_detector = server.loop.call(stalls.StallDetector)
        server.server.handler = lambda exchange: paths.append(exchange.path)

        def send_while_the_loop_is_blocked():
            with server.connect() as client:
                client.sendall(build_request(b"/closed"))
            server.connect().sendall(build_request(b"/open"))
            time.sleep(0.6)

        server.loop.call(send_while_the_loop_is_blocked)
        wait_until(lambda: "/open" in paths and server.server.connection_count == 1)
        assert sorted(paths) == expected


def test_connection_from_after_a_stall_keeps_its_request(monkeypatch):
    monkeypatch.setattr(stalls, "RECOVERY_S", 600)
    with ExitStack() as stack:
        server, paths = EchoServer(stack), []
        detector = server.server.stall_detector = server.loop.call(stalls.StallDetector)
        server.server.handler = lambda exchange: paths.append(exchange.path)
        server.loop.call(time.sleep, 0.6)
        wait_until(lambda: detector._resumed_at > 0)
        server.loop.call(monkeypatch.setattr, stalls, "MIN_STALL_S", 600)
        time.sleep(0.1)  # This exceeds the resolution of the kernel's TCP timestamps.

        def send_and_close():
            with server.connect() as client:
                client.sendall(build_request(b"/closed"))

        server.loop.call(send_and_close)
        wait_until(lambda: paths == ["/closed"])


def test_tls_close_notify_counts_as_a_close(monkeypatch, tmp_path):
    monkeypatch.setattr(stalls, "RECOVERY_S", 600)
    with ExitStack() as stack:
        server, paths = EchoServer(stack), []
        connect_with_tls = listen_with_tls(server, tmp_path)
        server.server.stall_detector = server.loop.call(stalls.StallDetector)

        def connect_client():
            client = connect_with_tls()
            stack.enter_context(client).sendall(build_request(b"/echo", headers=b""))
            assert client.recv(1000).endswith(b"\r\n\r\n")
            return client

        def send_while_the_loop_is_blocked():
            closed_client.sendall(build_request(b"/closed"))
            closed_client.setblocking(False)
            with suppress(ssl.SSLWantReadError):
                closed_client.unwrap()
            open_client.sendall(build_request(b"/open"))
            time.sleep(0.6)

        closed_client, open_client = connect_client(), connect_client()
        server.server.handler = lambda exchange: paths.append(exchange.path)
        server.loop.call(send_while_the_loop_is_blocked)
        wait_until(lambda: "/open" in paths and server.server.connection_count == 1)
        assert paths == ["/open"]
