"""An HTTP/1.0 stream ends with its connection, so only a complete one may close in order."""

from contextlib import nullcontext

import pytest

from plas.gateway.http.exchange import HttpError
from tests.http import test_server
from tests.http.background import wait_until
from tests.http.test_tls_output import listen_with_tls

start_server = test_server.start_server


@pytest.mark.parametrize("is_complete", [False, True])
def test_close_is_a_reset_until_the_stream_has_ended(start_server, is_complete):
    server = start_server()
    client = server.connect()
    client.sendall(b"GET /hold HTTP/1.0\r\n\r\n")
    wait_until(lambda: server.held_exchanges)
    [exchange] = server.held_exchanges
    connection = exchange.connection
    server.loop.call(exchange.start_stream)
    server.loop.call(exchange.end_stream if is_complete else exchange.write, b"text")
    server.loop.call(connection.abort)  # It closes the socket as the kernel does after a crash.
    with client.makefile("rb") as response:
        if is_complete:
            assert response.read().endswith(b"text")
        else:
            with pytest.raises(ConnectionResetError):
                response.read()


@pytest.mark.parametrize(
    ("version", "has_tls", "is_rejected"),
    [(b"1.0", True, True), (b"1.1", True, False), (b"1.0", False, False)],
)
def test_tls_stream_needs_chunks(start_server, tmp_path, version, has_tls, is_rejected):
    """Under TLS, nginx takes even a reset for the end of a stream without chunks."""
    server = start_server()
    with (listen_with_tls(server, tmp_path) if has_tls else server.connect)() as client:
        client.sendall(b"GET /hold HTTP/%b\r\n\r\n" % version)
        wait_until(lambda: server.held_exchanges)
        with pytest.raises(HttpError, match="needs HTTP") if is_rejected else nullcontext():
            server.loop.call(server.held_exchanges[0].check_stream_support)
