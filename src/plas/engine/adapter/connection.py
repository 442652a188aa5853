"""HTTP/1.1 connections that pass each piece of a response to a callback.

A server sends one chunk per token. Chunks are the adapter's largest cost (journal/real-servers.md),
and a general HTTP client would also wake a task for each of them.
"""

import asyncio
import socket
import ssl
from collections.abc import Callable
from typing import NamedTuple, cast
from urllib.parse import urlsplit

import httptools

CONNECT_TIMEOUT_S = 3.0
IDLE_TIMEOUT_S = 2.0
"""Far below the servers' keep-alive timeout of 5 s, so that no request races with it."""
KEEPALIVE_OPTIONS = (
    (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
    (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 10),
    (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 10),
    (socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 12),
)
"""A half-open connection is reset after 10 s of silence, and an unanswered one ends after 130 s."""

BodyHandler = Callable[[int, bytes], None]
"""Takes the status and the next piece of the body. An exception in it ends the request."""


class ResponseHead(NamedTuple):
    status: int
    retry_after: bytes
    """The value of that header, or empty."""


class ConnectError(OSError):
    """No connection was established, so the server has not received the request."""


class UnterminatedBodyError(ConnectionError):
    """A chunked response with status 200 ended without its last, empty chunk."""


class _Connection(asyncio.Protocol):
    transport: asyncio.Transport
    idle_timer: asyncio.TimerHandle

    def __init__(self) -> None:
        self._parser: httptools.HttpResponseParser | None = httptools.HttpResponseParser(self)
        self.status, self._is_chunked, self._retry_after = 0, False, b""
        self._handle_body: BodyHandler | None = None
        self._response: asyncio.Future[ResponseHead] | None = None

    def send_request(
        self, request: tuple[bytes, bytes], handler: BodyHandler
    ) -> asyncio.Future[ResponseHead]:
        self.status, self._is_chunked, self._retry_after = 0, False, b""
        self._handle_body = handler
        self._response = asyncio.get_running_loop().create_future()
        self.transport.writelines(request)
        return self._response

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, error: Exception | None) -> None:
        self._parser = None  # The parser refers to this object.
        message = "the server closed the connection"
        if self._is_chunked and self.status == 200:
            self._end_response(UnterminatedBodyError(message))
        else:  # The caller detects other truncated bodies by their content.
            is_delimited_by_close = error is None and self.status >= 200
            self._end_response(None if is_delimited_by_close else ConnectionError(message))

    def data_received(self, data: bytes) -> None:
        if self._parser is None or self._response is None or self._response.done():
            self.transport.abort()
            return
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            self._end_response(ConnectionError(f"the response is not valid HTTP: {error}"))

    def on_header(self, name: bytes, value: bytes) -> None:
        name = name.lower()
        self._is_chunked |= name == b"transfer-encoding"
        if name == b"retry-after":
            self._retry_after = value

    def on_headers_complete(self) -> None:
        assert self._parser is not None
        self.status = self._parser.get_status_code()

    def on_body(self, body: bytes) -> None:
        if self._handle_body is not None:
            try:
                self._handle_body(self.status, body)
            except Exception as error:
                self._end_response(error)

    def on_message_complete(self) -> None:
        assert self._parser is not None
        if self.status >= 200:
            self._end_response(None)
            if not self._parser.should_keep_alive() or self.status != 200:
                self.transport.abort()

    def _end_response(self, error: Exception | None) -> None:
        response, self._response, self._handle_body = self._response, None, None
        if response is None or response.done():
            return
        if error is None:
            response.set_result(ResponseHead(self.status, self._retry_after))
        else:
            response.set_exception(error)


class ConnectionPool:
    """The connections to the server at `url`, whose path is a prefix of each request's path."""

    def __init__(self, url: str, headers: dict[str, str]) -> None:
        parts = urlsplit(url)
        self._ssl_context = ssl.create_default_context() if parts.scheme == "https" else None
        self.hostname = parts.hostname or ""
        self._port = parts.port or (443 if self._ssl_context else 80)
        self._path_prefix = parts.path
        self._headers = _format_headers({"Host": parts.netloc, **headers})
        self._idle: dict[_Connection, None] = {}

    async def send_request(
        self,
        path: str,
        handle_body: BodyHandler,
        body: bytes = b"",
        headers: dict[str, str] | None = None,
        *,
        is_idempotent: bool,
    ) -> ResponseHead:
        """POST the JSON `body`, or GET if it is empty. Raises `OSError`.

        A server can close an idle connection at any time, and it is then unknown whether it has
        received the request. Only a request that can be repeated therefore reuses a connection.
        """
        head = f"{'POST' if body else 'GET'} {self._path_prefix}{path} HTTP/1.1\r\n{self._headers}"
        if body:
            head += f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n"
        if headers:
            head += _format_headers(headers)
        if not is_idempotent:
            head += "Connection: close\r\n"
        request = (f"{head}\r\n".encode(), body)
        if is_idempotent and (connection := self._take_idle_connection()) is not None:
            try:
                return await self._exchange(connection, request, handle_body, keeps_alive=True)
            except ConnectionError:
                if connection.status:
                    raise
        connection = await self._connect()
        return await self._exchange(connection, request, handle_body, keeps_alive=is_idempotent)

    def close(self) -> None:
        for connection in list(self._idle):
            self._close_connection(connection)

    async def _exchange(
        self,
        connection: _Connection,
        request: tuple[bytes, bytes],
        handle_body: BodyHandler,
        *,
        keeps_alive: bool,
    ) -> ResponseHead:
        try:
            head = await connection.send_request(request, handle_body)
        except BaseException:
            connection.transport.abort()
            raise
        if not keeps_alive:
            connection.transport.abort()
            return head
        self._idle[connection] = None
        connection.idle_timer = asyncio.get_running_loop().call_later(
            IDLE_TIMEOUT_S, self._close_connection, connection
        )
        return head

    def _take_idle_connection(self) -> _Connection | None:
        while self._idle:
            connection, _ = self._idle.popitem()
            connection.idle_timer.cancel()
            if not connection.transport.is_closing():
                return connection
        return None

    async def _connect(self) -> _Connection:
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                _, connection = await asyncio.get_running_loop().create_connection(
                    _Connection, self.hostname, self._port, ssl=self._ssl_context
                )
            if connection.transport.is_closing():
                raise ConnectionError("the server closed the connection")
            for option in KEEPALIVE_OPTIONS:
                connection.transport.get_extra_info("socket").setsockopt(*option)
        except OSError as error:
            cause = str(error) or f"timeout after {CONNECT_TIMEOUT_S:g} s"
            raise ConnectError(f"cannot connect: {cause}") from error
        return connection

    def _close_connection(self, connection: _Connection) -> None:
        del self._idle[connection]
        connection.idle_timer.cancel()
        connection.transport.abort()


def _format_headers(headers: dict[str, str]) -> str:
    """Return the header lines, without values that are empty or could end a line."""
    return "".join(
        f"{name}: {value}\r\n" for name, value in headers.items() if value and value.isprintable()
    )
