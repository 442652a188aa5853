"""The limits on unread responses also hold under TLS."""

import socket
import ssl
import subprocess
from contextlib import ExitStack
from types import SimpleNamespace

from plas.gateway.multiplex import MAX_UNSENT_BYTES
from plas.protocol import calls
from plas.protocol.multiplex import Request, encode_frame
from tests.gateway.scripted import ScriptedCluster
from tests.gateway.test_multiplex import CALL, UPGRADE, read_frame, send_bytes
from tests.gateway.test_security import CERTIFICATE_COMMAND
from tests.http.background import TIMEOUT_S, wait_until
from tests.http.test_server import EchoServer, build_request, read_until_closed


def listen_with_tls(server, directory):
    """Return a function that connects a client."""
    subprocess.run(CERTIFICATE_COMMAND.split(), cwd=directory, check=True, capture_output=True)
    server_tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_tls.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
    client_tls = ssl.create_default_context(cafile=directory / "certificate.pem")
    address = ("127.0.0.1", server.loop.run(server.server.listen("127.0.0.1:0", server_tls)))
    return lambda: client_tls.wrap_socket(
        socket.create_connection(address, TIMEOUT_S), server_hostname=address[0]
    )


def test_large_response_counts_until_its_client_has_read_it(tmp_path):
    with ExitStack() as stack:
        server = EchoServer(stack)
        client = stack.enter_context(listen_with_tls(server, tmp_path)())
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 18)
        client.sendall(b"GET /large HTTP/1.1\r\n\r\n" + build_request(b"/echo", b"last"))
        response = b""
        while len(response) < 4 << 20:
            response += client.recv(1 << 16)
        wait_until(lambda: server.server.unsent_bytes > 4 << 20)
        response += read_until_closed(client)
        assert response.partition(b"\r\n\r\n")[2].startswith(bytes(32 << 20) + b"HTTP/1.1 200")
        assert response.endswith(b"last") and server.server.unsent_bytes == 0


def test_unread_frames_of_an_sdk_client_count(tmp_path):
    text = "x" * (MAX_UNSENT_BYTES * 3 // 2)
    with ExitStack() as stack:
        cluster = ScriptedCluster(stack)
        gateway, owner = cluster.gateway, cluster.owner
        server = SimpleNamespace(loop=cluster.loop, server=gateway.server)
        client = stack.enter_context(listen_with_tls(server, tmp_path)())
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 18)
        channel = stack.enter_context(client.makefile("rwb"))
        send_bytes(channel, UPGRADE)
        list(iter(channel.readline, b"\r\n"))
        send_bytes(channel, encode_frame([Request(i, "GET", CALL, "", b"") for i in range(2)]))
        first, second = owner.receive(calls.GetCall), owner.receive(calls.GetCall)
        owner.send_call(first, text=text)
        wait_until(lambda: gateway.server.unsent_bytes > MAX_UNSENT_BYTES)
        owner.send_call(second, text=text[:2000])
        wait_until(lambda: gateway.owners.capacity.pending_count == 0)
        [result], [rejection] = read_frame(channel), read_frame(channel)
        assert text.encode() in result.body and b"responses_unread" in rejection.body
        wait_until(lambda: gateway.server.unsent_bytes == 0)
        send_bytes(channel, encode_frame([]))
        assert read_frame(channel) == []
