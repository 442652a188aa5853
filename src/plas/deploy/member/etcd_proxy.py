"""An HTTP CONNECT proxy that gives etcd's connections to its peers a timeout.

etcd never times out a silent stream. After a partition, that stream would wait for TCP's next
retransmission, for up to two minutes.
"""

import asyncio
import socket
from collections.abc import AsyncIterator, Collection
from contextlib import asynccontextmanager, closing, suppress
from urllib.parse import urlsplit

from plas.deploy.member.context import LOOPBACK

CONNECT_TIMEOUT_S = 2.0
SILENCE_TIMEOUT_MS = 5000
CHUNK_BYTES = 1 << 16

Address = tuple[str, int]


@asynccontextmanager
async def run_proxy(peer_addresses: Collection[Address]) -> AsyncIterator[str]:
    """Yield the URL of a proxy that connects only to `peer_addresses`."""
    addresses = {(host.lower(), port) for host, port in peer_addresses}
    tunnels: set[asyncio.Task[None]] = set()

    def start_tunnel(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        tunnels.add(tunnel := asyncio.create_task(_run_tunnel(reader, writer, addresses)))
        tunnel.add_done_callback(tunnels.discard)
        tunnel.add_done_callback(lambda _tunnel: writer.close())

    with closing(await asyncio.start_server(start_tunnel, LOOPBACK, 0)) as server:
        try:
            yield f"http://{LOOPBACK}:{server.sockets[0].getsockname()[1]}"
        finally:
            for tunnel in tunnels:
                tunnel.cancel()


async def _run_tunnel(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, addresses: set[Address]
) -> None:
    with suppress(OSError, EOFError, ValueError, asyncio.LimitOverrunError):
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            _method, authority, *_ = (await reader.readuntil(b"\r\n\r\n")).decode().split()
            target = urlsplit(f"//{authority}")
            if (target.hostname, target.port) not in addresses:
                return
            peer_reader, peer_writer = await asyncio.open_connection(target.hostname, target.port)
        with closing(peer_writer):
            peer_socket = peer_writer.get_extra_info("socket")
            peer_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            peer_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
            peer_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
            peer_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, SILENCE_TIMEOUT_MS)
            await asyncio.gather(
                _copy_stream(reader, peer_writer),
                _copy_stream(peer_reader, writer, b"HTTP/1.1 200 OK\r\n\r\n"),
            )


async def _copy_stream(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, prefix: bytes = b""
) -> None:
    """Closing `writer` also ends the copy in the other direction."""
    with closing(writer), suppress(OSError):
        while (chunk := prefix or await reader.read(CHUNK_BYTES)) and not writer.is_closing():
            prefix = b""
            writer.write(chunk)
            await writer.drain()
