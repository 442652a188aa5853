"""The gateway's side of `protocol/multiplex.py`."""

import asyncio
import logging
import math
import re
from collections.abc import Callable
from typing import Annotated, NoReturn, cast

import msgspec
import zstandard

from plas.gateway.context import Gateway
from plas.gateway.errors import build_request_error
from plas.gateway.http.connection import HttpConnection
from plas.gateway.http.exchange import JSON, Exchange, HttpError, build_body_size_error, send_error
from plas.gateway.http.request_parser import MAX_HEAD_BYTES
from plas.gateway.http.router import Router
from plas.gateway.http.socket_exchange import SocketExchange
from plas.protocol.multiplex import (
    COMPRESSION_HEADER,
    CONNECTION_ID_HEADER,
    DEGRADED_NOTICE,
    FLEET_TAG_HEADER,
    MAX_BATCH_BYTES,
    MAX_COMPRESSION_RATIO,
    MAX_FRAME_MESSAGE_COUNT,
    MAX_REQUEST_HEADER,
    MULTIPLEX_PROTOCOL,
    NOTICES_HEADER,
    OUTCOME_TIMEOUT_HEADER,
    UPLOAD_NOTICE,
    CompressedSpan,
    ConnectionId,
    Request,
    Response,
    encode_frame,
)

MAX_EXCESS_BYTES = 64 * 1024 * 1024
"""A frame that exceeds the limit on bodies by less gets 413; by more, its connection is closed."""
MAX_UNSENT_BYTES = 32 * 1024 * 1024
MAX_SMALL_BODY_BYTES = 1024
"""While a channel has `MAX_UNSENT_BYTES` of unread responses, a larger body is replaced by 503."""
NOTICE_INTERVAL_S = 0.5
UPLOAD_NOTICE_INTERVAL_S = 0.1

logger = logging.getLogger(__name__)
_decompressor = zstandard.ZstdDecompressor()
_decoder = msgspec.msgpack.Decoder(
    Annotated[list[Request], msgspec.Meta(max_length=MAX_FRAME_MESSAGE_COUNT)]
)


class MultiplexedExchange(Exchange):
    __slots__ = ("channel", "compressed_span", "message_id")

    channel: "Channel"
    message_id: int
    compressed_span: tuple[bytes, bytes] | None
    """A span of `body`, and the zstd frame in which it arrived. Only the handler can read it."""

    def respond(
        self, status: int, body: bytes, content_type: bytes = JSON, headers: bytes = b""
    ) -> None:
        self.channel.send_response(self, Response(self.message_id, status, body))

    def respond_with_error(self, error: HttpError, body: bytes) -> None:
        self.error_code = error.code
        response = Response(self.message_id, error.status, body, error.retry_after_ms)
        self.channel.send_response(self, response)

    def watch_output(self) -> Callable[[], bool]:
        return self.channel.has_unread_output

    def _reject_stream(self, *_arguments: object, **_keywords: object) -> NoReturn:
        raise HttpError(400, "invalid_request", "a multiplexed request cannot stream or upgrade")

    start_stream = write = end_stream = upgrade = _reject_stream


class Channel(asyncio.Protocol):
    """Responses that are ready in one iteration of the event loop share a frame."""

    def __init__(
        self,
        router: Router,
        headers: dict[bytes, bytes],
        connection: HttpConnection,
        is_degraded: Callable[[], bool],
        uploader: str,
    ) -> None:
        """Incomplete frames count in the share of the tenant `uploader`, unless it is empty."""
        self._uploader = uploader
        self._is_degraded = is_degraded
        self.connection_id = _parse_connection_id(headers)
        self._sends_notices = NOTICES_HEADER.encode() in headers
        self._next_notice_at = 0.0 if self._sends_notices else math.inf
        self._next_upload_notice_at = math.inf
        """Set while each read ends inside a frame."""
        self._connection = connection
        self._router = router
        self._headers = headers
        self._server = connection.server
        self._loop = asyncio.get_running_loop()
        self._buffer = bytearray()
        self._exchanges: set[MultiplexedExchange] = set()
        self._responses: list[Response] = []
        self._response_bytes = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._server.add_buffered_bytes(self._uploader, -len(self._buffer))
        while self._exchanges:
            self._server.abandon_exchange(self._exchanges.pop())

    def data_received(self, data: bytes) -> None:
        if self._connection.is_closed_by_client():
            # The data has waited for a pause of this process, and its client has resent it.
            self._transport.abort()
            return
        buffer = self._buffer
        buffer += data
        self._server.add_buffered_bytes(self._uploader, len(data))
        while len(buffer) >= 4:
            end = 4 + int.from_bytes(buffer[:4])
            if end > MAX_EXCESS_BYTES + self._server.limits.repeat_body_bytes:
                self._abort(f"a frame of {end} bytes is over the limit")
                return
            if len(buffer) < end:
                if self._server.is_over_buffer_limit(len(buffer), self._uploader):
                    self._abort("incomplete requests exceed `gateway.buffered_bytes`")
                elif self._sends_notices:
                    self._report_upload()
                return
            if len(buffer) == end:
                self._next_upload_notice_at = math.inf
            try:
                requests = _decoder.decode(memoryview(buffer)[4:end])
            except (msgspec.DecodeError, UnicodeError) as error:
                self._abort(f"invalid frame: {error}")
                return
            del buffer[:end]
            self._server.add_buffered_bytes(self._uploader, -end)
            self._dispatch_frame(requests)
            if not requests:
                self._flush()
            if (now := self._loop.time()) >= self._next_notice_at:
                self._next_notice_at = now + NOTICE_INTERVAL_S
                if self._is_degraded():
                    self._connection.write(encode_frame([DEGRADED_NOTICE]))

    def _report_upload(self) -> None:
        now = self._loop.time()
        if now >= self._next_upload_notice_at:
            self._connection.write(encode_frame([UPLOAD_NOTICE]))
            self._next_upload_notice_at = math.inf
        if self._next_upload_notice_at == math.inf:
            self._next_upload_notice_at = now + UPLOAD_NOTICE_INTERVAL_S

    def has_unread_output(self) -> bool:
        return bool(self._responses) or self._server.is_blocked(self._connection)

    def send_response(self, exchange: MultiplexedExchange, response: Response) -> None:
        if exchange not in self._exchanges:
            return
        if len(response.body) > MAX_SMALL_BODY_BYTES and (
            self._response_bytes + self._connection.count_unsent_bytes() > MAX_UNSENT_BYTES
        ):
            message = f"the client has not read {MAX_UNSENT_BYTES} bytes of responses; resubmit"
            send_error(exchange, HttpError(503, "responses_unread", message, 0.5))
            return
        self._exchanges.remove(exchange)
        exchange.on_disconnect = None
        self._server.response_counts[exchange.route, response.status] += 1
        if self._server.log_access is not None:
            exchange.status = response.status
            self._server.log_access(exchange)
        self._response_bytes += len(response.body)
        if not self._responses:
            self._loop.call_soon(self._flush)
        self._responses.append(response)

    def _dispatch_frame(self, requests: list[Request]) -> None:
        """Decoding a target costs far more than its size, so heads have the limit of HTTP."""
        remaining_length = MAX_BATCH_BYTES
        for request in requests:
            head_length = len(request.method) + len(request.target) + len(request.tenant)
            if head_length <= min(MAX_HEAD_BYTES, remaining_length):
                remaining_length -= head_length
                self._dispatch(request)
                continue
            message = (
                f"the method, target and tenant exceed {MAX_HEAD_BYTES} characters in a request, "
                f"or {MAX_BATCH_BYTES} in a frame"
            )
            exchange = self._open_exchange(Request(request.request_id, "", "", "", b""))
            send_error(exchange, HttpError(431, "head_too_large", message))

    def _open_exchange(self, request: Request) -> MultiplexedExchange:
        headers = self._headers
        if request.tenant:
            headers = headers | {b"x-tenant-id": request.tenant.encode()}
        exchange = MultiplexedExchange(request.method, request.target, headers, request.body)
        exchange.channel = self
        exchange.message_id = request.request_id
        self._exchanges.add(exchange)
        return exchange

    def _dispatch(self, request: Request) -> None:
        exchange = self._open_exchange(request)
        exchange.compressed_span, max_bytes = None, self._server.get_body_limit(exchange)
        try:
            if len(request.body) > max_bytes:
                raise build_body_size_error(max_bytes)
            if request.compressed_span is not None:
                _restore_body(exchange, request.compressed_span, max_bytes)
        except HttpError as error:
            send_error(exchange, error)
        else:
            self._router.dispatch(exchange)
            exchange.compressed_span = None

    def _flush(self) -> None:
        responses, self._responses, self._response_bytes = self._responses, [], 0
        self._connection.write(encode_frame(responses))

    def _abort(self, reason: str) -> None:
        logger.warning("closing a multiplexed connection: %s", reason)
        self._transport.abort()


def _parse_connection_id(headers: dict[bytes, bytes]) -> ConnectionId | None:
    if (value := headers.get(CONNECTION_ID_HEADER.encode())) is None:
        return None
    if not (match := re.fullmatch(rb"(\d{1,19}) (\d{1,19})", value)):
        raise build_request_error(f"`{CONNECTION_ID_HEADER}` must be two numbers of 1 to 19 digits")
    return ConnectionId(int(match[1]), int(match[2]))


def _restore_body(exchange: MultiplexedExchange, span: CompressedSpan, max_bytes: int) -> None:
    try:
        size_bytes = zstandard.frame_content_size(span.frame)
        if not len(span.frame) < size_bytes <= MAX_COMPRESSION_RATIO * len(span.frame):
            raise build_request_error(
                f"a zstd frame of {len(span.frame)} bytes declares {size_bytes} bytes; the ratio "
                f"must be above 1 and at most {MAX_COMPRESSION_RATIO}"
            )
        if len(exchange.body) + size_bytes > max_bytes:
            raise build_body_size_error(max_bytes)
        content = _decompressor.decompress(span.frame, allow_extra_data=False)
    except zstandard.ZstdError as error:
        raise build_request_error(f"the zstd frame of the body is invalid: {error}") from error
    exchange.body = span.restore_body(exchange.body, content)
    exchange.compressed_span = content, span.frame


def open_channel(gateway: Gateway, router: Router, exchange: Exchange) -> None:
    """Upgrade the connection to a channel for the routes of `router`."""
    tenant = gateway.authenticator.get_tenant(exchange)
    uploader = tenant if gateway.authenticator.is_enabled else ""
    assert isinstance(exchange, SocketExchange)
    assert exchange.connection is not None
    channel = Channel(router, exchange.headers, exchange.connection, gateway.is_degraded, uploader)
    # The other half of the excess is for the frame's own bytes, and for a reload.
    max_request_bytes = gateway.server.limits.repeat_body_bytes + MAX_EXCESS_BYTES // 2
    header_lines = (
        f"{FLEET_TAG_HEADER}: {gateway.fleet_tag}\r\n"
        f"{MAX_REQUEST_HEADER}: {max_request_bytes}\r\n"
        f"{OUTCOME_TIMEOUT_HEADER}: {gateway.config.gateway.outcome_timeout_s * 1000:.0f}\r\n"
    )
    exchange.response_headers += COMPRESSION_HEADER + header_lines.encode()
    exchange.upgrade(MULTIPLEX_PROTOCOL, channel)
