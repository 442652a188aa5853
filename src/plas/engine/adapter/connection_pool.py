"""Sends requests to one server, on new or idle connections."""

import asyncio
import socket
import ssl
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any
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


class ConnectionPool:
    """The connections to the server at `url`, whose path is a prefix of each request's path."""

    def __init__(self, url: str, headers: dict[str, str]) -> None:
        parts = urlsplit(url)
        self._has_tls = parts.scheme == "https"
        self.hostname = parts.hostname or ""
        self._port = parts.port or (443 if self._has_tls else 80)
        self._path_prefix = parts.path
        self._headers = _format_headers({"Host": parts.netloc, **headers})
        self._idle: dict[Connection, asyncio.TimerHandle] = {}
        self._tls_session: ssl.SSLSession | None = None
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
        is_idempotent: bool,
        on_connection: Callable[[Connection], None] | None = None,
    ) -> ResponseHead:
        """POST the pieces of the JSON `body`, or GET if it is empty. Raises `OSError`.

        A server can close an idle connection at any time, and it is then unknown whether it has
        received the request. Only a request that can be repeated therefore reuses a connection.
        """
        body_bytes = sum(map(len, body))
        method = "POST" if body_bytes else "GET"
        head = f"{method} {self._path_prefix}{path} HTTP/1.1\r\n{self._headers}"
        if body_bytes:
            head += f"Content-Type: application/json\r\nContent-Length: {body_bytes}\r\n"
        if headers:
            head += _format_headers(headers)
        if not is_idempotent:
            head += "Connection: close\r\n"
        request = [f"{head}\r\n".encode(), *body]
        deadline = asyncio.get_running_loop().time() + CONNECT_TIMEOUT_S
        if is_idempotent and (connection := self._take_idle_connection()) is not None:
            try:
                response = connection.send_request(request, handle_body, deadline)
                return await self._await_response(connection, response, keeps_alive=True)
            except ConnectionError:
                if connection.status:
                    raise
            deadline = asyncio.get_running_loop().time() + CONNECT_TIMEOUT_S
        addresses = list(self._literal_addresses or await self._resolve_hostname(deadline))
        while True:
            try:
                connection = self._open_connection(addresses.pop(0))
                if on_connection is not None:
                    on_connection(connection)
                response = connection.send_request(request, handle_body, deadline)
                return await self._await_response(connection, response, keeps_alive=is_idempotent)
            except ConnectError as error:
                if not addresses or isinstance(error.__cause__, TimeoutError):
                    raise

    def close(self) -> None:
        while (connection := self._take_idle_connection()) is not None:
            connection.close()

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
            tls = TlsChannel(self.hostname, self._tls_session) if self._has_tls else None
            return Connection(address_info[0], address_info[4], tls)
        except OSError as error:
            raise ConnectError.from_cause(error) from error

    async def _await_response(
        self, connection: Connection, response: asyncio.Future[ResponseHead], *, keeps_alive: bool
    ) -> ResponseHead:
        try:
            head = await response
        except BaseException:
            connection.close()
            raise
        if connection.tls is not None and not connection.tls.tls.session_reused:
            self._tls_session = connection.tls.tls.session
        if keeps_alive and not connection.is_closed:
            self._idle[connection] = asyncio.get_running_loop().call_later(
                IDLE_TIMEOUT_S, self._close_idle_connection, connection
            )
        else:
            connection.close()
        return head

    def _take_idle_connection(self) -> Connection | None:
        while self._idle:
            connection, timer = self._idle.popitem()
            timer.cancel()
            if not connection.is_closed:
                return connection
        return None

    def _close_idle_connection(self, connection: Connection) -> None:
        del self._idle[connection]
        connection.close()


def _format_headers(headers: dict[str, str]) -> str:
    """Return the header lines, without values that are empty or could end a line."""
    return "".join(
        [f"{name}: {value}\r\n" for name, value in headers.items() if value and value.isprintable()]
    )
