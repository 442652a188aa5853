"""HTTP/1.1 on one socket: parsing, limits on requests, and the order of responses."""

import asyncio
from functools import partial
from operator import setitem
from typing import TYPE_CHECKING, cast

import httptools

from plas.gateway.http.exchange import HttpError, build_body_size_error
from plas.gateway.http.socket_exchange import STATUS_LINES, SocketExchange

if TYPE_CHECKING:
    from plas.gateway.http.server import HttpServer

MAX_HEAD_BYTES = 64 * 1024
LINGER_S = 5
"""How long a client can go on sending after an error, before a reset may discard that error."""


class HttpConnection(asyncio.Protocol):
    """Methods named `on_...` are callbacks of the parser."""

    def __init__(self, server: "HttpServer") -> None:
        self.server = server
        server.event_count += 1
        self._headers: dict[bytes, bytes] = {}
        self._raw_headers: dict[bytes, bytes] = {}
        self.on_header = partial(setitem, self._raw_headers)  # Runs no Python code per header.
        self._parser: httptools.HttpRequestParser | None = httptools.HttpRequestParser(self)
        self._upgraded_protocol: asyncio.Protocol | None = None
        self._target = b""
        self._body_chunks: list[bytes] = []
        self._body_bytes = 0
        self._received_bytes = 0
        self._exchanges: list[SocketExchange] = []
        """Complete requests without a complete response. Only the first is being handled."""
        self._is_dispatching = False
        self._is_blocked = False
        self._deadline_tick = server.tick + server.limits.idle_timeout_s
        self._write_deadline_tick = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self.server.connections.add(self)
        if len(self.server.connections) > self.server.limits.connection_count:
            message = f"the server is at its limit of {self.server.limits.connection_count} clients"
            self._refuse(HttpError(503, "too_many_connections", message, 1.0))
            self._deadline_tick = self.server.tick + 1

    def connection_lost(self, exc: Exception | None) -> None:
        self.server.connections.discard(self)
        self._stop_parsing()
        while self._exchanges:
            exchange = self._exchanges.pop()
            exchange.connection = None
            exchange.notify_disconnect()
        if self._upgraded_protocol is not None:
            self._upgraded_protocol.connection_lost(exc)
            self._upgraded_protocol = None

    def pause_writing(self) -> None:
        self._is_blocked = True
        self._write_deadline_tick = self.server.tick + self.server.limits.transfer_timeout_s
        self._transport.pause_reading()

    def resume_writing(self) -> None:
        self._is_blocked = False
        if not self._transport.is_closing():
            self._transport.resume_reading()

    def data_received(self, data: bytes) -> None:
        self.server.event_count += 1
        if self._parser is None:
            if self._upgraded_protocol is not None:
                self._deadline_tick = self.server.tick + self.server.limits.idle_timeout_s
                self._upgraded_protocol.data_received(data)
            return
        if not self._received_bytes:
            self._deadline_tick = self.server.tick + self.server.limits.transfer_timeout_s
        self._received_bytes += len(data)
        is_idle = not self._exchanges
        error = self._parse(self._parser, data)
        if is_idle and self._exchanges:
            self._dispatch_exchanges()
        if error is not None:
            self._refuse(error)
        elif len(self._exchanges) > 1:
            self._transport.pause_reading()

    def on_url(self, url: bytes) -> None:
        self._target += url

    def on_headers_complete(self) -> None:
        raw_headers = self._raw_headers
        self._headers = headers = {name.lower(): value for name, value in raw_headers.items()}
        self._check_body_size(int(headers.get(b"content-length", 0)))
        if b"expect" in headers and not self._exchanges:
            self.write(STATUS_LINES[100] + b"\r\n")

    def on_body(self, chunk: bytes) -> None:
        self._body_chunks.append(chunk)
        self._body_bytes += len(chunk)
        self.server.buffered_bytes += len(chunk)
        self._check_body_size(self._body_bytes)

    def on_message_complete(self) -> None:
        parser = self._parser
        assert parser is not None
        if parser.should_upgrade():
            return  # The parser has skipped the body. See `_restart_parser`.
        exchange = self._build_exchange(parser.get_method().decode())
        exchange.is_chunked = parser.get_http_version() != "1.0"
        exchange.is_keep_alive = exchange.is_chunked and parser.should_keep_alive()
        self._exchanges.append(exchange)

    def write(self, data: bytes) -> None:
        if not self._transport.is_closing():
            self._transport.write(data)

    def end_exchange(self, exchange: SocketExchange) -> None:
        exchange.connection = exchange.on_disconnect = None
        del self._exchanges[0]
        if not exchange.is_keep_alive:
            self._exchanges.clear()
            self._close_after_output()
        elif not self._exchanges:
            if not self._received_bytes:
                self._deadline_tick = self.server.tick + self.server.limits.idle_timeout_s
        elif not self._is_dispatching:
            asyncio.get_running_loop().call_soon(self._dispatch_exchanges)

    def switch_protocol(self, protocol: asyncio.Protocol) -> None:
        self._stop_parsing()
        self._exchanges.clear()
        self._upgraded_protocol = protocol
        protocol.connection_made(self._transport)

    def check_timeouts(self) -> None:
        tick = self.server.tick
        if self._is_blocked and tick > self._write_deadline_tick:
            self._transport.abort()
        elif tick > self._deadline_tick and not self._exchanges:
            if self._received_bytes:
                timeout_s = self.server.limits.transfer_timeout_s
                message = f"the request did not arrive within {timeout_s} s"
                self._refuse(HttpError(408, "request_timeout", message))
            else:
                self._transport.abort()

    def drain(self) -> None:
        """Close the connection once the request that is being handled has its response."""
        if self._exchanges:
            self._exchanges[0].is_keep_alive = False
        else:
            self._transport.close()

    def abort(self) -> None:
        self._transport.abort()

    def _parse(self, parser: httptools.HttpRequestParser, data: bytes) -> HttpError | None:
        try:
            parser.feed_data(data)
        except httptools.HttpParserUpgrade as upgrade:
            return self._restart_parser(parser.get_method(), data[upgrade.args[0] :])
        except httptools.HttpParserError as error:
            if isinstance(error.__context__, HttpError):
                return error.__context__
            return HttpError(400, "malformed_request", f"the request is not valid HTTP: {error}")
        # Chunk framing can add to the body's size in proportion.
        if self._received_bytes > MAX_HEAD_BYTES + 2 * self._body_bytes:
            return HttpError(431, "head_too_large", f"the headers exceed {MAX_HEAD_BYTES} bytes")
        return None

    def _restart_parser(self, method: bytes, remaining_data: bytes) -> HttpError | None:
        """Parse an upgrade request again as a plain one, so that its handler can decline.

        Java's HTTP client, for one, asks for HTTP/2 in requests that have a body.
        """
        if method == b"CONNECT":
            return HttpError(400, "malformed_request", "the method CONNECT is not supported")
        head = b"%b %b HTTP/1.1\r\n" % (method, self._target) + b"".join(
            b"%b: %b\r\n" % header
            for header in self._headers.items()
            if header[0] not in (b"connection", b"proxy-connection", b"expect")
        )
        self._target = b""
        self._raw_headers.clear()
        self._parser = httptools.HttpRequestParser(self)
        return self._parse(self._parser, head + b"\r\n" + remaining_data)

    def _check_body_size(self, body_bytes: int) -> None:
        limits = self.server.limits
        if body_bytes > limits.body_bytes:
            raise build_body_size_error(limits.body_bytes)
        if self.server.is_over_buffer_limit(body_bytes):
            message = f"incomplete requests exceed the limit of {limits.buffered_bytes} bytes"
            raise HttpError(503, "too_many_uploads", message, 1.0)

    def _build_exchange(self, method: str) -> SocketExchange:
        target = self._target.decode("utf-8", "replace")
        exchange = SocketExchange(method, target, self._headers, b"".join(self._body_chunks))
        exchange.connection = self
        self._reset_request()
        return exchange

    def _reset_request(self) -> None:
        self.server.buffered_bytes -= self._body_bytes
        self._target, self._headers = b"", {}
        self._body_chunks.clear()
        self._raw_headers.clear()
        self._body_bytes = self._received_bytes = 0

    def _dispatch_exchanges(self) -> None:
        self._is_dispatching = True
        while self._exchanges:
            exchange = self._exchanges[0]
            self.server.handler(exchange)
            if exchange.connection is not None:
                break
        self._is_dispatching = False
        if len(self._exchanges) < 2 and not self._is_blocked and not self._transport.is_closing():
            self._transport.resume_reading()

    def _refuse(self, error: HttpError) -> None:
        """Answer with `error` and close, because the start of the next request is unknown."""
        if self._exchanges:
            self._exchanges[-1].is_keep_alive = False
            self._stop_parsing()
            return
        exchange = self._build_exchange("")
        exchange.is_keep_alive = False
        self._exchanges.append(exchange)
        self.server.send_error(exchange, error)

    def _stop_parsing(self) -> None:
        self._parser = None
        self._reset_request()

    def _close_after_output(self) -> None:
        self._stop_parsing()
        self._deadline_tick = self.server.tick + LINGER_S
        if self._transport.is_closing():
            return
        if self._transport.can_write_eof():
            self._transport.write_eof()
        else:
            asyncio.get_running_loop().call_later(1.0, self._transport.close)
