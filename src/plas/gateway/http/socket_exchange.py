"""Responses in HTTP/1.1 format."""

import asyncio
import math
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from http import HTTPStatus
from typing import TYPE_CHECKING

from plas.gateway.http.exchange import JSON, Exchange, HttpError

if TYPE_CHECKING:
    from plas.gateway.http.connection import HttpConnection

STATUS_LINES = {int(code): f"HTTP/1.1 {code} {code.phrase}\r\n".encode() for code in HTTPStatus}
_STREAM_HEADERS = (
    b"Content-Type: text/event-stream\r\nCache-Control: no-cache\r\nX-Accel-Buffering: no\r\n"
)
PROXY_REQUEST_TIME_HEADER = b"x-plas-request-time"
"""The Unix time at which the proxy has received the request, which is equal in a resend."""
PROXY_TIME_ERROR_S = 1.0
"""HAProxy truncates that time to whole seconds."""
KERNEL_TIME_ERROR_S = 0.02
MAX_COPIED_BYTES = 256 << 10
MAX_REQUEST_AGE_S = 1000.0
"""Linux retransmits a segment for about this long."""


class SocketExchange(Exchange):
    __slots__ = ("_unsent_start", "connection", "is_chunked", "is_keep_alive")

    connection: "HttpConnection | None"
    """None once the response has ended or the client has left."""
    is_chunked: bool
    is_keep_alive: bool
    _unsent_start: bytes

    def estimate_send_time(self) -> float:
        """The client of a closed connection can have given up on it at any time before."""
        now, connection = time.monotonic(), self.connection
        if connection is None or connection.is_closed_by_client():
            return now - MAX_REQUEST_AGE_S
        age_s = connection.read_input_age_s() - KERNEL_TIME_ERROR_S
        with suppress(KeyError, ValueError):
            proxy_age_s = time.time() - float(self.headers[PROXY_REQUEST_TIME_HEADER])
            age_s = max(age_s, min(proxy_age_s - PROXY_TIME_ERROR_S, MAX_REQUEST_AGE_S))
        return min(self.started_at, now - age_s)

    def respond(
        self, status: int, body: bytes, content_type: bytes = JSON, headers: bytes = b""
    ) -> None:
        if (connection := self.connection) is None:
            return
        self.status = status
        self.is_keep_alive &= not connection.server.is_draining
        connection.server.response_counts[self.route, status] += 1
        self.response_headers = headers = self.response_headers + headers
        if not self.is_keep_alive:
            headers += b"Connection: close\r\n"
        fields = STATUS_LINES[status], content_type, len(body), headers
        head = b"%bContent-Type: %b\r\nContent-Length: %d\r\n%b\r\n" % fields
        if self.method == "HEAD":
            connection.write(head)
        elif len(body) <= MAX_COPIED_BYTES:
            connection.write(head + body)
        else:
            connection.write(head)
            connection.write(body)
        connection.end_exchange(self)

    def is_congested(self) -> bool:
        return self.connection is not None and self.connection.is_congested()

    def watch_output(self) -> Callable[[], bool]:
        connection = self.connection
        return bool if connection is None else partial(connection.server.is_blocked, connection)

    def get_loss_watcher(self) -> Callable[[Callable[[], None]], None] | None:
        return None if self.connection is None else self.connection.watch_output_loss

    def check_stream_support(self) -> None:
        """An HTTP/1.0 stream ends with its connection. Under TLS, nginx takes a reset for that."""
        if not self.is_chunked and self.connection is not None and self.connection.has_tls():
            message = "a stream over TLS needs HTTP/1.1; in nginx, set `proxy_http_version 1.1`"
            raise HttpError(505, "http_version_not_supported", message)

    def start_stream(self, headers: bytes = b"", data: bytes = b"") -> None:
        if (connection := self.connection) is None:
            return
        self.status = 200
        self.is_keep_alive &= not connection.server.is_draining
        connection.server.response_counts[self.route, 200] += 1
        self.response_headers = headers = self.response_headers + headers
        if self.is_chunked:
            headers += b"Transfer-Encoding: chunked\r\n"
        else:  # An orderly close would mark the stream as complete.
            connection.set_reset_on_close(True)
        if not self.is_keep_alive:
            headers += b"Connection: close\r\n"
        self._unsent_start = b"%b%b%b\r\n" % (STATUS_LINES[200], _STREAM_HEADERS, headers)
        self._unsent_start = self._take_output(data)

    def write(self, data: bytes) -> None:
        if (connection := self.connection) is None:
            return
        if len(data) > MAX_COPIED_BYTES and self.is_chunked:
            connection.write(b"%b%x\r\n" % (self._take_output(b""), len(data)))
            connection.write(data)
            connection.write(b"\r\n")
        else:
            connection.write(self._take_output(data))

    def get_chunk_socket(self) -> socket.socket | None:
        if self.connection is None or not self.is_chunked or self._unsent_start:
            return None
        return self.connection.get_idle_socket()

    def write_framed(self, data: bytes) -> None:
        if self.connection is not None:
            self.connection.write(data)

    def end_stream(self, data: bytes = b"") -> None:
        if (connection := self.connection) is not None:
            connection.write(self._take_output(data) + (b"0\r\n\r\n" if self.is_chunked else b""))
            connection.end_exchange(self)

    def upgrade(self, name: str, protocol: asyncio.Protocol) -> None:
        if self.headers.get(b"upgrade") != name.encode():
            raise HttpError(400, "upgrade_required", f"the header `Upgrade: {name}` is required")
        if (connection := self.connection) is not None:
            connection.server.response_counts[self.route, 101] += 1
            headers = f"Connection: Upgrade\r\nUpgrade: {name}\r\n".encode()
            connection.write(STATUS_LINES[101] + headers + self.response_headers + b"\r\n")
            connection.switch_protocol(protocol)

    def get_max_wait_s(self) -> float:
        """HTTP/1.0 comes from a proxy with default settings, whose timeout disables the gateway."""
        if self.is_chunked or self.connection is None:
            return math.inf
        return self.connection.server.limits.response_start_timeout_s

    def _take_output(self, data: bytes) -> bytes:
        """Return `data` as a chunk, after the start of the stream if that has not been sent."""
        start, self._unsent_start = self._unsent_start, b""
        if data and self.is_chunked:
            return b"%b%x\r\n%b\r\n" % (start, len(data), data)
        return start + data
