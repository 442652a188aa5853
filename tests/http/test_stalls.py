"""A request whose client has left is dropped only if a stall of the server has delayed it."""

import time
from contextlib import ExitStack

import pytest

from plas.gateway.http import stalls
from tests.http.background import wait_until
from tests.http.test_server import EchoServer, build_request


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
