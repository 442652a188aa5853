"""One multiplexed connection to one gateway."""

import asyncio
import math
import re
import ssl
from collections.abc import Callable
from typing import cast
from urllib.parse import urlsplit

import msgspec

from plas.client.compression import decompress_request
from plas.client.errors import build_api_error
from plas.protocol.multiplex import (
    COMPRESSION_HEADER,
    CONNECTION_ID_HEADER,
    FLEET_TAG_HEADER,
    MAX_REQUEST_HEADER,
    MULTIPLEX_PATH,
    MULTIPLEX_PROTOCOL,
    NOTICES_HEADER,
    OUTCOME_TIMEOUT_HEADER,
    SHED_HEADER,
    ConnectionId,
    Request,
    Response,
    encode_frame,
)
from plas.protocol.rpc import reset_transport

CONNECT_TIMEOUT_S = 5.0
MAX_HANDSHAKE_BYTES = 65_536

_decoder = msgspec.msgpack.Decoder(list[Response])


class Endpoint(msgspec.Struct, frozen=True):
    url: str
    host: str
    port: int
    path: str
    uses_tls: bool
    fleet_tag: str = ""
    """If not empty, a gateway with another tag counts as unreachable."""


def parse_endpoint(url: str) -> Endpoint:
    """Raise `ValueError` unless `url` is the base URL of a gateway."""
    parts = urlsplit(url)
    if parts.scheme not in ("http", "https") or not parts.hostname or " " in url:
        raise ValueError(f"URL {url!r} is not http://HOST[:PORT] or https://HOST[:PORT]")
    uses_tls = parts.scheme == "https"
    port = parts.port or (443 if uses_tls else 80)
    path = parts.path.rstrip("/").removesuffix("/v1")
    return Endpoint(f"{parts.scheme}://{parts.netloc}{path}", parts.hostname, port, path, uses_tls)


def _read_number(head: bytes, header: str, default: float) -> float:
    match = re.search(rb"\r\n%b: (\d+)" % header.encode(), head, re.IGNORECASE)
    return float(match[1]) if match else default


class Connection(asyncio.Protocol):
    def __init__(
        self,
        endpoint: Endpoint,
        on_responses: Callable[[list[Response]], None],
        on_close: Callable[["Connection"], None],
    ) -> None:
        self.endpoint = endpoint
        self.silent_ticks = 0
        """Reset whenever bytes arrive. The channel raises it to detect a dead gateway."""
        self.open_duration_s = 0.0
        self.max_round_trip_s = 0.0
        """The lower of `open_duration_s` and the time from then to the first frame."""
        self._opened_at: float | None = None
        """Set from the upgrade to the first frame."""
        self.id = ConnectionId(0, 0)
        self.max_request_bytes = math.inf
        self.outcome_timeout_s = 0.0
        self._on_responses = on_responses
        self._on_close = on_close
        self._buffer = bytearray()
        self._upgraded: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._is_upgraded = False
        self._accepts_compression = False

    async def open(
        self,
        api_key: str | None,
        tls_context: ssl.SSLContext | None,
        has_alternative: bool = False,
        timeout_s: float = CONNECT_TIMEOUT_S,
    ) -> None:
        """Raise `OSError` if another attempt can succeed, and `ApiError` if it cannot."""
        endpoint, loop = self.endpoint, asyncio.get_running_loop()
        started_at = loop.time()
        lines = [
            f"GET {endpoint.path}{MULTIPLEX_PATH} HTTP/1.1",
            f"Host: {urlsplit(endpoint.url).netloc}",
            "Connection: Upgrade",
            f"Upgrade: {MULTIPLEX_PROTOCOL}",
            f"{NOTICES_HEADER}: 1",
            f"{CONNECTION_ID_HEADER}: {self.id.session} {self.id.number}",
            f"{SHED_HEADER}: {has_alternative:d}",
            *([f"Authorization: Bearer {api_key}"] if api_key else []),
        ]
        async with asyncio.timeout(timeout_s):
            await loop.create_connection(
                lambda: self,
                endpoint.host,
                endpoint.port,
                ssl=(tls_context or True) if endpoint.uses_tls else None,
            )
            try:
                self._transport.write("\r\n".join([*lines, "", ""]).encode())
                await self._upgraded
            except BaseException:
                self.close()
                raise
        self._opened_at = loop.time()
        self.open_duration_s = self.max_round_trip_s = self._opened_at - started_at

    @property
    def is_open(self) -> bool:
        return self._is_upgraded and not self._transport.is_closing()

    def send(self, requests: list[Request]) -> None:
        if self.is_open:
            if not self._accepts_compression:
                requests = list(map(decompress_request, requests))
            self._transport.write(encode_frame(requests))

    def close(self) -> None:
        """Close with a reset, so that the kernel delivers none of the unsent requests later."""
        reset_transport(self._transport)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        if not self._upgraded.done():
            self._upgraded.set_exception(ConnectionError("closed during the HTTP upgrade"))
            self._upgraded.exception()  # `open` may have been cancelled before it awaited this.
        self._on_close(self)

    def data_received(self, data: bytes) -> None:
        self.silent_ticks = 0
        if self._opened_at is not None:
            elapsed_s = asyncio.get_running_loop().time() - self._opened_at
            self.max_round_trip_s, self._opened_at = min(self.max_round_trip_s, elapsed_s), None
        buffer = self._buffer
        buffer += data
        if not self._upgraded.done():
            self._read_handshake()
        while self._is_upgraded and len(buffer) >= 4:
            end = 4 + int.from_bytes(buffer[:4])
            if len(buffer) < end:
                return
            responses = _decoder.decode(buffer[4:end])
            del buffer[:end]
            self._on_responses(responses)

    def _read_handshake(self) -> None:
        head, separator, body = bytes(self._buffer).partition(b"\r\n\r\n")
        if not separator and len(head) < MAX_HANDSHAKE_BYTES:
            return
        status = int(head[9:12]) if head.startswith(b"HTTP/") and head[9:12].isdigit() else 0
        tag_line = f"\r\n{FLEET_TAG_HEADER}: {self.endpoint.fleet_tag}\r\n".encode()
        if status == 101 and self.endpoint.fleet_tag and tag_line not in head.lower() + separator:
            self._upgraded.set_exception(ConnectionError("the gateway belongs to another fleet"))
        elif status == 101:
            self._buffer[:] = body
            self._is_upgraded = True
            self._accepts_compression = b"\r\n" + COMPRESSION_HEADER in head.lower() + separator
            self.max_request_bytes = _read_number(head, MAX_REQUEST_HEADER, math.inf)
            self.outcome_timeout_s = _read_number(head, OUTCOME_TIMEOUT_HEADER, 0) / 1000
            self._upgraded.set_result(None)
        elif 300 <= status < 500:
            self._upgraded.set_exception(build_api_error(status, body))
        else:
            self._upgraded.set_exception(ConnectionError(f"HTTP upgrade returned {head[:60]!r}"))
