"""A listening socket whose queue is emptied in each iteration of the event loop.

libuv accepts one connection per iteration. An iteration of a saturated server serves hundreds of
established connections, so a new one would wait for hundreds of iterations.
"""

import asyncio
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from plas.protocol.rpc import split_address

BACKLOG = 4096
TLS_HANDSHAKE_TIMEOUT_S = 10.0


class Listener:
    def __init__(
        self, create_protocol: Callable[[], asyncio.Protocol], tls: ssl.SSLContext | None
    ) -> None:
        self._create_protocol = create_protocol
        timeout_s = TLS_HANDSHAKE_TIMEOUT_S if tls else None
        self._tls_options: dict[str, Any] = {"ssl": tls, "ssl_handshake_timeout": timeout_s}
        self._sockets: list[socket.socket] = []
        """Duplicates of the event loop's own."""
        self._tasks: set[asyncio.Task[None]] = set()

    async def bind(self, address: str, reuse_port: bool) -> int:
        """Listen on `HOST:PORT`, and return the port."""
        self._server = await asyncio.get_running_loop().create_server(
            self._handle_first_connection,
            *split_address(address),
            reuse_port=reuse_port,
            backlog=BACKLOG,
            **self._tls_options,
        )
        self._sockets = [listening_socket.dup() for listening_socket in self._server.sockets]
        for listening_socket in self._sockets:
            listening_socket.setblocking(False)
        return int(self._server.sockets[0].getsockname()[1])

    def close(self) -> None:
        self._server.close()
        while self._sockets:
            self._sockets.pop().close()

    def _handle_first_connection(self) -> asyncio.Protocol:
        for listening_socket in self._sockets:
            with suppress(OSError):  # The queue is empty, or the event loop handles the error.
                for _ in range(BACKLOG):
                    task = asyncio.create_task(self._open_connection(listening_socket.accept()[0]))
                    self._tasks.add(task)
                    task.add_done_callback(self._tasks.discard)
        return self._create_protocol()

    async def _open_connection(self, client_socket: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        with suppress(OSError):  # The client has left, or has failed the TLS handshake.
            await loop.connect_accepted_socket(
                self._create_protocol, client_socket, **self._tls_options
            )
