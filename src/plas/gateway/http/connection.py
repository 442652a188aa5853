"""HTTP/1.1 on one socket: the order of responses, backpressure and timeouts."""

import asyncio
import logging
import select
import socket
import struct
import time
from collections.abc import Callable
from contextlib import suppress
from typing import TYPE_CHECKING, cast

from plas.gateway.http.exchange import HttpError
from plas.gateway.http.output_queue import OutputQueue
from plas.gateway.http.request_parser import RequestParser
from plas.gateway.http.socket_exchange import STATUS_LINES, SocketExchange

if TYPE_CHECKING:
    from plas.gateway.http.server import HttpServer

PARSE_STEP_BYTES = 2048
"""A step of the parser ends at the first line break after this many bytes. Every request has one,
so this bounds the number of queued requests, and a request with a JSON body takes one step."""
LINGER_S = 5
"""How long a client can go on sending after an error, before a reset may discard that error."""
REUSE_TIMEOUT_S = 6.0
"""A drain keeps an idle connection for this long, because a request that crosses the close fails.
httpx and Node's `fetch`, which the vendors' SDKs use, reuse a connection for at most 5 s."""
LARGE_READ_BYTES = 128 * 1024
"""After such a read, an upgraded connection waits for the next iteration of the event loop, which
would otherwise handle megabytes of requests before it sends one of them or reads any reply."""
CONGESTED_BYTES = 1 << 20
CONGESTED_TIMEOUT_S = 5
"""If a client reads none of this much output for so long while memory is short, it is spooled."""
MAX_STALL_S = 600.0
"""A client that states a timeout, as the vendors' SDKs do, can stall a response for up to this
long. They read no socket while they parse another large response."""
TLS_CLOSE_INTERVAL_S = 1.0
WRITE_BYTES = 128 * 1024
"""A transport gets at most this much at once. Its buffer cannot be spooled, and under TLS it passes
whole writes to a TCP transport, whose buffer it does not count."""

_TCP_INFO = struct.Struct("24xI92xQ16xI")
"""`tcpi_unacked`, `tcpi_bytes_acked` and `tcpi_notsent_bytes` of Linux's `struct tcp_info`."""
_LAST_DATA_SENT = struct.Struct("44xI")
"""Its milliseconds since the last output, or else since the connection was established."""
_LAST_DATA_RECEIVED = struct.Struct("52xI")
"""Its milliseconds since the kernel has received the last input."""

logger = logging.getLogger(__name__)


class HttpConnection(asyncio.Protocol):
    """Handles one request at a time, and none while the client does not read its responses."""

    def __init__(self, server: "HttpServer") -> None:
        self.server = server
        server.event_count += 1
        self.queued_exchanges: list[SocketExchange] = []
        """Complete requests that wait for the response to an earlier one."""
        self._exchange: SocketExchange | None = None
        """The request that is being handled."""
        self._parser: RequestParser | None = RequestParser(self)
        self._input = b""
        """Received data that is parsed up to `_input_offset`. It counts in `buffered_bytes`."""
        self._input_offset = 0
        self._input_error: HttpError | None = None
        """Sent after the responses to the queued requests."""
        self._upgraded_protocol: asyncio.Protocol | None = None
        self._socket: socket.socket | None = None
        """It shares the transport's file descriptor, and is detached before that can be reused."""
        self._is_processing_input = False
        self._is_reading = True
        self._is_blocked = False
        self._output = OutputQueue()
        """Not yet passed to the transport. It is empty unless `_is_blocked`."""
        self._on_output_loss: Callable[[], None] | None = None
        self._needs_eof = False
        self._client_timeout_s = 0.0
        """That of the request whose response has last blocked the connection."""
        self._deadline_tick = server.tick + server.limits.idle_timeout_s
        self._reuse_deadline = time.monotonic() + REUSE_TIMEOUT_S
        self._write_progress_tick = 0
        self._acknowledged_bytes = -1
        """At the last check of a client that had unsent output."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self.server.connections.add(self)
        if len(self.server.connections) > self.server.limits.connection_count:
            message = f"the server is at its limit of {self.server.limits.connection_count} clients"
            self._input_error = HttpError(503, "too_many_connections", message, 1.0)
            self._process_input()
            self._deadline_tick = self.server.tick + 1

    def connection_lost(self, exc: Exception | None) -> None:
        if self._socket is not None:
            self._socket.detach()
        self.server.connections.discard(self)
        self.server.release_unsent_bytes(self)
        self.server.spooled_bytes -= self._output.file_bytes
        self._output.clear()
        on_output_loss, self._on_output_loss = self._on_output_loss, None
        if on_output_loss is not None:
            on_output_loss()
        self._stop_parsing()
        self._abandon_exchange()
        if self._upgraded_protocol is not None:
            self._upgraded_protocol.connection_lost(exc)
            self._upgraded_protocol = None

    def pause_writing(self) -> None:
        self._is_blocked = True
        self._write_progress_tick = self.server.tick
        if self._exchange is not None:
            self._client_timeout_s = min(self._exchange.get_client_timeout_s(), MAX_STALL_S)
        self._update_reading()
        self._record_unsent_bytes()

    def resume_writing(self) -> None:
        self._is_blocked = False
        self.server.release_unsent_bytes(self)
        self._write_output()
        asyncio.get_running_loop().call_soon(self._process_input)

    def data_received(self, data: bytes) -> None:
        self.server.event_count += 1
        is_delayed = self.server.has_recently_stalled() and self._has_waited_through_stall()
        if is_delayed and self.is_closed_by_client():
            self.abort()  # The client can have acted on another gateway's answer to this request.
        elif self._parser is not None:
            self._input += data
            self.server.buffered_bytes += len(data)
            if is_delayed:  # A TLS transport reports a `close_notify` only after this data.
                asyncio.get_running_loop().call_soon(self._accept_input)
            else:
                self._accept_input()
        elif self._upgraded_protocol is not None:
            self._deadline_tick = self.server.tick + self.server.limits.idle_timeout_s
            self._upgraded_protocol.data_received(data)
            if len(data) >= LARGE_READ_BYTES:
                self._update_reading(can_read=False)
                asyncio.get_running_loop().call_soon(self._update_reading)

    def eof_received(self) -> None:
        """The transport discards writes from now on, but calls `connection_lost` only later."""
        self._stop_parsing()
        self._abandon_exchange()

    def has_tls(self) -> bool:
        return self._transport.get_extra_info("sslcontext") is not None

    def get_idle_socket(self) -> socket.socket | None:
        """Return the socket, unless the transport encrypts its output or has some left to send."""
        transport = self._transport
        if transport.is_closing() or transport.get_write_buffer_size():
            return None
        if self._socket is None and not self.has_tls():
            info = transport.get_extra_info("socket")
            self._socket = info and socket.socket(info.family, info.type, info.proto, info.fileno())
        return self._socket

    def write(self, data: bytes) -> None:
        if (transport := self._transport).is_closing():
            return
        if not self._is_blocked and len(data) <= WRITE_BYTES:
            transport.write(data)  # If this blocks the connection, `pause_writing` follows.
            return
        self._output.append(data)
        self._write_output()
        if self._is_blocked:
            self._record_unsent_bytes()

    def watch_output_loss(self, on_output_loss: Callable[[], None]) -> None:
        """Call `on_output_loss` if the end of the output so far certainly reaches no client."""
        if self._output.size_bytes:
            self._on_output_loss = on_output_loss

    def send_continue(self) -> None:
        if self._exchange is None and not self.queued_exchanges:
            self.write(STATUS_LINES[100] + b"\r\n")

    def end_exchange(self, exchange: SocketExchange) -> None:
        self._exchange = exchange.connection = exchange.on_disconnect = None
        if self.server.log_access is not None:
            self.server.log_access(exchange)
        if not exchange.is_keep_alive:
            self._close_after_output()
            return
        self._reuse_deadline = time.monotonic() + REUSE_TIMEOUT_S
        if self._parser is None or not self._parser.received_bytes:
            self._deadline_tick = self.server.tick + self.server.limits.idle_timeout_s
        if (self.queued_exchanges or self._input_error) and not self._is_processing_input:
            asyncio.get_running_loop().call_soon(self._process_input)

    def switch_protocol(self, protocol: asyncio.Protocol) -> None:
        self._stop_parsing()
        self._exchange = None
        self._upgraded_protocol = protocol
        protocol.connection_made(self._transport)

    def check_timeouts(self) -> None:
        tick, limits = self.server.tick, self.server.limits
        is_overdue = self._exchange is None and tick > self._deadline_tick
        if self._is_blocked or (is_overdue and self.has_unsent_output()):
            # The transport's buffer shrinks only after the client has read megabytes.
            if (acknowledged_bytes := self._read_tcp_info()[1]) != self._acknowledged_bytes:
                self._acknowledged_bytes = acknowledged_bytes
                self._write_progress_tick = tick
            elif tick > self._write_progress_tick + max(
                limits.transfer_timeout_s, self._client_timeout_s
            ):
                self.abort()
            elif tick > self._write_progress_tick + CONGESTED_TIMEOUT_S and self.is_congested():
                self._spool_output()
        elif is_overdue:
            if self._parser is not None and self._parser.received_bytes:
                message = f"the request has stalled for {limits.transfer_timeout_s} s"
                self._input_error = HttpError(408, "request_timeout", message)
                self._process_input()
            else:
                self.abort()

    def close_if_idle(self) -> None:
        """Close the connection unless a request is expected, open or being answered."""
        has_output = self.has_unsent_output() or self._output.size_bytes
        if not (self.expects_request() or self.has_open_request() or has_output):
            self._transport.close()

    def skip_linger(self) -> None:
        """If the last response has been written, close without waiting for the client's close."""
        if self._parser is None and not (self._is_blocked or self._upgraded_protocol):
            self._transport.close()

    def expects_request(self) -> bool:
        return self._parser is not None and time.monotonic() < self._reuse_deadline

    def has_open_request(self) -> bool:
        return self._exchange is not None or bool(self._parser and self._parser.received_bytes)

    def has_unsent_output(self) -> bool:
        """A client of an upgraded connection resends its requests, so that output is expendable."""
        if self._upgraded_protocol is not None:
            return False
        unacknowledged_count, _, unsent_bytes = self._read_tcp_info()
        return bool(unacknowledged_count or unsent_bytes or self._is_blocked)

    def is_congested(self) -> bool:
        """Return whether its unread output takes memory that other responses need."""
        return not self.server.has_output_capacity() and self.count_unsent_bytes() > CONGESTED_BYTES

    def count_unsent_bytes(self) -> int:
        """Return the size of the unsent output that is in memory."""
        output = self._output
        return self._transport.get_write_buffer_size() + output.size_bytes - output.spooled_bytes

    def is_closed_by_client(self) -> bool:
        """This is true even before the transport has read up to the end of the input."""
        if self._transport.is_closing():
            return True
        poller = select.poll()
        if client_socket := self._transport.get_extra_info("socket"):
            poller.register(client_socket.fileno(), select.POLLRDHUP)
        return bool(poller.poll(0))

    def read_input_age_s(self) -> float:
        return self._read_tcp_info(_LAST_DATA_RECEIVED)[0] / 1000

    def abort(self) -> None:
        self._transport.abort()

    def reset(self) -> None:
        """Close with a TCP reset, which no client can take for the end of a response."""
        self.set_reset_on_close(True)
        self.abort()

    def set_reset_on_close(self, is_enabled: bool) -> None:
        """This also covers the kernel's close after a crash of the process."""
        if (client_socket := self._transport.get_extra_info("socket")) is not None:
            with suppress(OSError):
                linger = struct.pack("ii", is_enabled, 0)
                client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)

    def _abandon_exchange(self) -> None:
        exchange, self._exchange = self._exchange, None
        if exchange is not None:
            exchange.connection = None
            self.server.abandon_exchange(exchange)

    def _write_output(self) -> None:
        output, transport = self._output, self._transport
        self.server.spooled_bytes -= output.file_bytes
        try:
            while output.size_bytes and not (self._is_blocked or transport.is_closing()):
                transport.write(output.take_block(WRITE_BYTES))
        except OSError as error:
            logger.warning("cannot read a response from its temporary file: %s", error)
            self.reset()
        self.server.spooled_bytes += output.file_bytes
        if not output.size_bytes:
            self._on_output_loss = None
            if self._needs_eof and not transport.is_closing():
                self._needs_eof = False
                transport.write_eof()

    def _spool_output(self) -> None:
        """A client of an upgraded connection resends its requests, so that one is closed."""
        if self._upgraded_protocol is None and self.server.can_spool_output():
            self._output.start_spooling(self._end_spooling)
        else:
            self._end_spooling(None)

    def _end_spooling(self, file_bytes: int | None) -> None:
        if file_bytes is None:
            logger.warning("closing a connection: its unread response takes memory from others")
            self.reset()
            return
        self.server.spooled_bytes += file_bytes
        if self.server.is_blocked(self):
            self._record_unsent_bytes()

    def _record_unsent_bytes(self) -> None:
        self.server.record_unsent_bytes(self, self.count_unsent_bytes())

    def _has_waited_through_stall(self) -> bool:
        (age_ms,) = self._read_tcp_info(_LAST_DATA_SENT)
        return self.server.has_recently_stalled(age_ms / 1000)

    def _accept_input(self) -> None:
        self._process_input()
        if self._input and self.server.is_over_buffer_limit(len(self._input)):
            self.abort()

    def _read_tcp_info(self, layout: struct.Struct = _TCP_INFO) -> tuple[int, ...]:
        """Return the fields of `layout`, which are 0 once the socket is closed."""
        info = bytes(layout.size)
        if (client_socket := self._transport.get_extra_info("socket")) is not None:
            with suppress(OSError):
                info = client_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, layout.size)
        return layout.unpack(info)

    def _process_input(self) -> None:
        """Dispatch the queued requests in order, and parse further input once none is queued."""
        server, queued_exchanges = self.server, self.queued_exchanges
        self._is_processing_input = True
        while (parser := self._parser) is not None and not self._is_blocked:
            if queued_exchanges or self._input_error:
                if self._exchange is not None:
                    break
                self._dispatch_next_exchange(parser)
            elif data := self._input:
                start = self._input_offset
                end = data.find(b"\n", start + max(PARSE_STEP_BYTES, parser.missing_body_bytes))
                if end < 0:
                    end, self._input, self._input_offset = len(data), b"", 0
                    server.buffered_bytes -= end
                else:
                    self._input_offset = end
                if parser.is_reading_body or not parser.received_bytes:
                    self._deadline_tick = server.tick + server.limits.transfer_timeout_s
                self._input_error = parser.parse(data[start:end])
            else:
                break
        self._is_processing_input = False
        if queued_exchanges or self._input_error or not self._is_reading:
            self._update_reading()

    def _dispatch_next_exchange(self, parser: RequestParser) -> None:
        error = None if self.queued_exchanges else self._input_error
        self._exchange = exchange = (
            self.queued_exchanges.pop(0) if error is None else parser.take_exchange("")
        )
        exchange.connection = self
        self.server.add_buffered_bytes(exchange.uploader, -len(exchange.body))
        if error is None:
            self.server.handler(exchange)
        else:
            exchange.is_keep_alive = False  # The start of the next request is unknown.
            self.server.send_error(exchange, error)

    def _update_reading(self, can_read: bool = True) -> None:
        is_waiting = self._is_blocked or self.queued_exchanges or self._input_error
        should_read = can_read and not is_waiting
        if should_read != self._is_reading and not self._transport.is_closing():
            self._is_reading = should_read
            if should_read:
                self._transport.resume_reading()
            else:
                self._transport.pause_reading()

    def _stop_parsing(self) -> None:
        if self._parser is not None:
            self._parser.close()
        for exchange in self.queued_exchanges:
            self.server.add_buffered_bytes(exchange.uploader, -len(exchange.body))
        self.queued_exchanges.clear()
        self._parser = self._input_error = None
        self.server.buffered_bytes -= len(self._input)
        self._input = b""

    def _close_after_output(self) -> None:
        self._stop_parsing()
        self._update_reading()
        self._deadline_tick = self.server.tick + LINGER_S
        if self._transport.is_closing():
            return
        self.set_reset_on_close(False)
        if self._transport.can_write_eof():
            self._needs_eof = True
            self._write_output()
        else:
            asyncio.get_running_loop().call_later(TLS_CLOSE_INTERVAL_S, self._close_tls)

    def _close_tls(self) -> None:
        """A TLS shutdown has a timeout, after which it would discard unsent output."""
        if self.has_unsent_output() and not self._transport.is_closing():
            asyncio.get_running_loop().call_later(TLS_CLOSE_INTERVAL_S, self._close_tls)
        else:
            self._transport.close()
