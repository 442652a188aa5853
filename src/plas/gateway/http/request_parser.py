"""Turns the bytes of one connection into requests, within the limits on their size."""

from functools import partial
from operator import setitem
from typing import TYPE_CHECKING

import httptools

from plas.gateway.http.exchange import HttpError, build_body_size_error
from plas.gateway.http.socket_exchange import SocketExchange

if TYPE_CHECKING:
    from plas.gateway.http.connection import HttpConnection

MAX_HEAD_BYTES = 64 * 1024
MAX_HEADER_COUNT = 256
MIN_FRAMING_BYTES = len(b"1\r\n\r\n")
MIN_CHUNK_BYTES = 1024
"""Smaller pieces of a body are joined, because each piece costs an object."""
MIN_BYPASS_BYTES = 32 * 1024
"""From a piece of this size on, a body bypasses httptools, which would copy it."""


class RequestParser:
    """Passes each complete request to its connection. Methods named `on_...` are callbacks.

    A body counts in the server's `buffered_bytes` until the connection dispatches its request.
    """

    def __init__(self, connection: "HttpConnection") -> None:
        self.received_bytes = 0
        """Of the incomplete request."""
        self.missing_body_bytes = 0
        """According to the `Content-Length` of the incomplete request."""
        self._connection = connection
        self._server = connection.server
        self._headers: dict[bytes, bytes] = {}
        self._raw_headers: dict[bytes, bytes] = {}
        self.on_header = partial(setitem, self._raw_headers)  # Runs no Python code per header.
        self._parser = httptools.HttpRequestParser(self)
        self._target = b""
        self._body_chunks: list[bytes | memoryview] = []
        self._body_bytes = 0
        self._framing_bytes = 0
        """The size that chunk framing may add to the body."""
        self._is_bypassing = False
        self._tenant = ""
        self.is_reading_body = False

    def parse(self, data: bytes | memoryview) -> HttpError | None:
        """Return the error after which no further request of the connection can be parsed."""
        self.received_bytes += len(data)
        try:
            if self._is_bypassing or MIN_BYPASS_BYTES <= len(data) <= self.missing_body_bytes:
                self._bypass_parser(data)
            else:
                self._parser.feed_data(data)
        except HttpError as error:
            return error
        except httptools.HttpParserUpgrade as upgrade:
            return self._parse_without_upgrade(bytes(data[upgrade.args[0] :]))
        except httptools.HttpParserError as error:
            if isinstance(error.__context__, HttpError):
                return error.__context__
            return HttpError(400, "malformed_request", f"the request is not valid HTTP: {error}")
        if self.received_bytes and (
            self.received_bytes > MAX_HEAD_BYTES + self._body_bytes + self._framing_bytes
            or len(self._raw_headers) > MAX_HEADER_COUNT
        ):
            message = f"the headers exceed {MAX_HEAD_BYTES} bytes or {MAX_HEADER_COUNT} lines"
            return HttpError(431, "head_too_large", message)
        return None

    def take_exchange(self, method: str) -> SocketExchange:
        """Return what has arrived of the current request, and start the next one."""
        target = self._target.decode("utf-8", "replace")
        exchange = SocketExchange(method, target, self._headers, b"".join(self._body_chunks))
        exchange.uploader = self._tenant
        self._target, self._headers, self._tenant, self.is_reading_body = b"", {}, "", False
        self._body_chunks.clear()
        self._raw_headers.clear()
        self._body_bytes = self._framing_bytes = self.received_bytes = self.missing_body_bytes = 0
        return exchange

    def close(self) -> None:
        """Release the incomplete request, and break the reference cycle with the parser."""
        self._server.add_buffered_bytes(self._tenant, -self._body_bytes)
        del self._parser

    def on_url(self, url: bytes) -> None:
        self._target += url

    def on_headers_complete(self) -> None:
        raw_headers = self._raw_headers
        self._headers = headers = {name.lower(): value for name, value in raw_headers.items()}
        self.missing_body_bytes = int(headers.get(b"content-length", 0))
        self.is_reading_body = self.missing_body_bytes > 0 or b"transfer-encoding" in headers
        if self.is_reading_body and (identify_uploader := self._server.identify_uploader):
            self._tenant = identify_uploader(SocketExchange("", "", headers, b""))
        self._check_body_size(self.missing_body_bytes)
        if b"expect" in headers:
            self._connection.send_continue()

    def on_body(self, chunk: bytes | memoryview) -> None:
        chunks, chunk_bytes = self._body_chunks, len(chunk)
        self._framing_bytes += max(chunk_bytes, MIN_FRAMING_BYTES)
        if chunks and len(chunks[-1]) < MIN_CHUNK_BYTES:
            chunks[-1] = bytes(chunks[-1]) + chunk
        else:
            chunks.append(chunk)
        self._body_bytes += chunk_bytes
        self.missing_body_bytes -= chunk_bytes
        self._server.add_buffered_bytes(self._tenant, chunk_bytes)
        self._check_body_size(self._body_bytes)

    def on_message_complete(self) -> None:
        parser = self._parser
        if parser.should_upgrade():
            return  # The parser has skipped the body. See `_parse_without_upgrade`.
        exchange = self.take_exchange(parser.get_method().decode())
        exchange.is_chunked = parser.get_http_version() != "1.0"
        exchange.is_keep_alive = exchange.is_chunked and parser.should_keep_alive()
        self._connection.queued_exchanges.append(exchange)

    def _bypass_parser(self, data: bytes | memoryview) -> None:
        """Add `data` to a body of known length. A new parser continues after that body."""
        view, missing_bytes = memoryview(data), self.missing_body_bytes
        piece = view[:missing_bytes]
        self.on_body(piece if len(piece) >= MIN_CHUNK_BYTES else bytes(piece))
        self._is_bypassing = self.missing_body_bytes > 0
        if not self._is_bypassing:
            self.on_message_complete()
            self._parser = httptools.HttpRequestParser(self)
            self._parser.feed_data(view[missing_bytes:])

    def _parse_without_upgrade(self, remaining_data: bytes) -> HttpError | None:
        """Parse an upgrade request again as a plain one, so that its handler can decline.

        Java's HTTP client, for one, asks for HTTP/2 in requests that have a body.
        """
        method = self._parser.get_method()
        if method == b"CONNECT":
            return HttpError(400, "malformed_request", "the method CONNECT is not supported")
        head = b"%b %b HTTP/1.1\r\n" % (method, self._target) + b"".join(
            b"%b: %b\r\n" % header
            for header in self._headers.items()
            if header[0] not in (b"connection", b"proxy-connection", b"expect")
        )
        self._target, self.received_bytes, self.missing_body_bytes = b"", 0, 0
        self._raw_headers.clear()
        self._parser = httptools.HttpRequestParser(self)
        return self.parse(head + b"\r\n" + remaining_data)

    def _check_body_size(self, body_bytes: int) -> None:
        limits = self._server.limits
        if body_bytes > limits.body_bytes:
            method, target = self._parser.get_method(), self._target.decode("utf-8", "replace")
            head = SocketExchange(method.decode(), target, self._headers, b"")
            if body_bytes > self._server.get_body_limit(head):
                raise build_body_size_error(limits.body_bytes)
        if self._server.is_over_buffer_limit(body_bytes, self._tenant):
            message = f"incomplete requests exceed the limit of {limits.buffered_bytes} bytes"
            raise HttpError(503, "too_many_uploads", message, 1.0)
