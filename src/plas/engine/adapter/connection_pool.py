"""Sends requests to one server, on new or idle connections.

A completion gets a new connection, whose close then wakes the host at the end of a polled stream.
Under TLS it reuses one, because a handshake can cost more than all the rest of a call.
"""

import asyncio
import math
import socket
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any, Literal, NamedTuple
from urllib.parse import urlsplit

from plas.engine.adapter.connection import (
    CONNECT_TIMEOUT_S,
    BodyHandler,
    Buffer,
    ConnectError,
    Connection,
    ResponseHead,
)
from plas.engine.adapter.tls import TlsChannel

IDLE_TIMEOUT_S = 2.0
"""Far below the servers' keep-alive timeout of 5 s, so that no request races with it."""
MIN_IDLE_S = 0.05
"""A completion waits this long for a close: llama.cpp follows a stream with an unannounced one."""

RequestKind = Literal[
    "query",  # It is repeated if a reused connection fails.
    "probe",  # A query whose connection is newer than any completion's, so no older server answers.
    "completion",  # It is never repeated, because a server can have received it.
]


class _IdleConnection(NamedTuple):
    connection: Connection
    number: int
    """Counts the pool's connections."""
    idle_since: float
    timer: asyncio.TimerHandle


class ConnectionPool:
    """The connections to the server at `url`, whose path is a prefix of each request's path."""

    def __init__(self, url: str, headers: dict[str, str]) -> None:
        parts = urlsplit(url)
        self._has_tls = parts.scheme == "https"
        self.hostname = parts.hostname or ""
        self._port = parts.port or (443 if self._has_tls else 80)
        self._path_prefix = parts.path
        self._headers = _format_headers({"Host": parts.netloc, **headers})
        self._shared: dict[Connection, _IdleConnection] = {}
        self._reserved: dict[Connection, _IdleConnection] = {}
        """The idle connections of probes."""
        self._connection_count = self._last_shared_number = 0
        self._literal_addresses: Sequence[Any] = ()
        with suppress(OSError, UnicodeError):
            self._literal_addresses = socket.getaddrinfo(
                self.hostname, self._port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST
            )

    async def send_request(
        self,
        path: str,
        handle_body: BodyHandler,
        body: Sequence[Buffer] = (),
        headers: dict[str, str] | None = None,
        *,
        kind: RequestKind,
        on_connection: Callable[[Connection], None] = lambda _connection: None,
    ) -> ResponseHead:
        """POST the pieces of the JSON `body`, or GET if it is empty. Raises `OSError`."""
        body_bytes = sum(map(len, body))
        method = "POST" if body_bytes else "GET"
        head = f"{method} {self._path_prefix}{path} HTTP/1.1\r\n{self._headers}"
        if body_bytes:
            head += f"Content-Type: application/json\r\nContent-Length: {body_bytes}\r\n"
        if headers:
            head += _format_headers(headers)
        if not (keeps_alive := self._has_tls or kind == "query"):
            head += "Connection: close\r\n"
        request = [f"{head}\r\n".encode(), *body]
        pool = self._reserved if kind == "probe" else self._shared
        loop = asyncio.get_running_loop()

        async def exchange(connection: Connection, number: int, deadline: float) -> ResponseHead:
            on_connection(connection)
            try:
                response_head = await connection.send_request(request, handle_body, deadline)
            except BaseException:
                connection.close()
                raise
            if keeps_alive and not connection.is_closed:
                timer = loop.call_later(IDLE_TIMEOUT_S, _close_connection, pool, connection)
                pool[connection] = _IdleConnection(connection, number, loop.time(), timer)
            else:
                connection.close()
            return response_head

        if keeps_alive and (idle := self._take_idle_connection(pool, kind)) is not None:
            try:
                return await exchange(idle.connection, idle.number, math.inf)
            except ConnectionError:
                if kind == "completion" or idle.connection.status:
                    raise
        deadline = loop.time() + CONNECT_TIMEOUT_S
        addresses = list(self._literal_addresses or await self._resolve_hostname(deadline))
        while True:
            self._connection_count += 1
            if pool is self._shared:
                self._last_shared_number = self._connection_count
            try:
                connection = self._open_connection(addresses.pop(0))
                return await exchange(connection, self._connection_count, deadline)
            except ConnectError as error:
                if not addresses or isinstance(error.__cause__, TimeoutError):
                    raise

    def close(self) -> None:
        """Close the idle connections."""
        for pool in (self._shared, self._reserved):
            for connection in list(pool):
                _close_connection(pool, connection)

    async def _resolve_hostname(self, deadline: float) -> Sequence[Any]:
        try:
            async with asyncio.timeout_at(deadline):
                return await asyncio.get_running_loop().getaddrinfo(
                    self.hostname, self._port, type=socket.SOCK_STREAM
                )
        except OSError as error:
            raise ConnectError.from_cause(error) from error

    def _open_connection(self, address_info: Any) -> Connection:
        try:
            tls = TlsChannel(self.hostname) if self._has_tls else None
            return Connection(address_info[0], address_info[4], tls)
        except OSError as error:
            raise ConnectError.from_cause(error) from error

    def _take_idle_connection(
        self, pool: dict[Connection, _IdleConnection], kind: RequestKind
    ) -> _IdleConnection | None:
        """Take the one that has been idle longest, so that few reach their timeout."""
        now = asyncio.get_running_loop().time()
        for connection, idle in list(pool.items()):
            if kind == "completion" and now - idle.idle_since < MIN_IDLE_S:
                break
            connection.read()  # A busy event loop has not yet noticed a close.
            if connection.is_closed or (kind == "probe" and idle.number < self._last_shared_number):
                _close_connection(pool, connection)
            else:
                pool.pop(connection).timer.cancel()
                return idle
        return None


def _close_connection(pool: dict[Connection, _IdleConnection], connection: Connection) -> None:
    pool.pop(connection).timer.cancel()
    connection.close()


def _format_headers(headers: dict[str, str]) -> str:
    """Return the header lines, without values that are empty or could end a line."""
    return "".join(
        [f"{name}: {value}\r\n" for name, value in headers.items() if value and value.isprintable()]
    )
