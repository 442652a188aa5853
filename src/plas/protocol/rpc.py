"""Authenticated connections that carry batches of messages.

A frame is a 4-byte length and a msgpack array. Each side first sends a nonce, its `Versions` and
its fleet's layout, then an HMAC of both nonces under the cluster secret.
"""

import asyncio
import hmac
import logging
import os
import re
import socket
import ssl
import struct
from collections.abc import Callable
from contextlib import suppress
from typing import Any, cast

import msgspec

from plas.protocol.versions import Versions, split_greeting

MAX_FRAME_BYTES = 1 << 30
MAX_HANDSHAKE_BYTES = 1024
HANDSHAKE_TIMEOUT_S = 3.0
NONCE_BYTES = 16

logger = logging.getLogger(__name__)
_encoder = msgspec.msgpack.Encoder()
_HOST_PATTERN = re.compile(r"([\w:%-]{1,63}(\.|\Z))+")


class HandshakeError(Exception):
    """The peer has another secret, protocol version, fleet ID or layout."""

    def __init__(self, reason: str, peer_versions: Versions | None) -> None:
        super().__init__(reason)
        self.peer_versions = peer_versions
        """None if the peer has stated none. They are not authenticated."""


class Credentials(msgspec.Struct, eq=False, weakref=True):
    secret: str
    layout: str
    """Both sides must state the same text."""
    server_tls: ssl.SSLContext | None = None
    client_contexts: dict[frozenset[bytes], ssl.SSLContext] = {}
    """By the certificates of each `ca_file` that the process still trusts, oldest first."""
    peer_addresses: set[str] = set()
    """Those at which `connect` has authenticated a peer."""
    get_fleet_version: Callable[[], int] = int
    """Returns 0 while the node does not know it."""


class Connection(asyncio.Protocol):
    """Messages that are sent in one iteration of the event loop share a frame, unless large."""

    def __init__(
        self,
        credentials: Credentials,
        decoder: msgspec.msgpack.Decoder[Any],
        is_server: bool,
        on_messages: Callable[["Connection", list[Any]], None],
        on_close: Callable[["Connection"], None],
        on_open: Callable[["Connection"], None],
        on_rejection: Callable[["Connection"], None] | None = None,
    ) -> None:
        self._credentials = credentials
        self._decoder = decoder
        self._is_server = is_server
        self._on_messages = on_messages
        self._on_close = on_close
        self._on_open = on_open
        self._on_rejection = on_rejection
        self._loop = asyncio.get_running_loop()
        self._nonce = os.urandom(NONCE_BYTES)
        self._peer_nonce: bytes | None = None
        self.peer_versions: Versions | None = None
        self._buffer = bytearray()
        self._outbox: list[Any] = []
        self._is_closed_locally = False
        self.is_open = False
        self.is_closed_by_peer = False
        """Unlike a reset, which a firewall can send, the end of the stream comes from the peer."""
        self.handshake_error: HandshakeError | None = None
        self.handshake_ended = asyncio.Event()
        self.closed: asyncio.Future[None] = self._loop.create_future()
        self.silent_ticks = 0
        """Reset whenever bytes arrive. The connection's owner raises it to detect a dead peer."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._handshake_timer = self._loop.call_later(HANDSHAKE_TIMEOUT_S, self.close)
        self._versions = Versions(self._credentials.get_fleet_version())
        self._write_frame(self._nonce + self._versions.encode() + self._credentials.layout.encode())

    def connection_lost(self, exc: Exception | None) -> None:
        self._handshake_timer.cancel()
        self.handshake_ended.set()
        self.closed.set_result(None)
        self.is_closed_by_peer |= exc is None and not self._is_closed_locally
        if self.is_open:
            self.is_open = False
            self._on_close(self)

    def data_received(self, data: bytes) -> None:
        self.silent_ticks = 0
        if self._buffer:
            self._buffer += data
            del self._buffer[: self._handle_frames(self._buffer)]
        else:
            self._buffer += data[self._handle_frames(data) :]

    def send(self, message: Any) -> None:
        """Queue `message`. It is dropped if the connection closes."""
        if not self._outbox:
            self._loop.call_soon(self.flush)
        self._outbox.append(message)

    def send_now(self, messages: list[Any]) -> None:
        self._outbox += messages
        self.flush()

    def flush(self) -> None:
        messages, self._outbox = self._outbox, []
        if not messages or self._transport.is_closing():
            return
        # A node that has connected after a finalization's check would fail on a new format.
        peer = self.peer_versions
        if peer is not None and peer.max_version < self._credentials.get_fleet_version():
            self.close()
        else:
            self._write_messages(messages)

    def get_client_nonce(self) -> bytes:
        """Return a value that identifies this open connection at both of its ends."""
        return (self._peer_nonce or b"") if self._is_server else self._nonce

    def get_peer_host(self) -> str:
        return str((self._transport.get_extra_info("peername") or ("unknown",))[0])

    def close(self) -> None:
        self._is_closed_locally = True
        self._transport.abort()

    def reset(self) -> None:
        self._is_closed_locally = True
        reset_transport(self._transport)

    def _handle_frames(self, data: bytes | bytearray) -> int:
        """Handle the complete frames at the start of `data`, and return their size."""
        start = 0
        while start + 4 <= len(data) and not self._transport.is_closing():
            size = 4 + int.from_bytes(data[start : start + 4])
            end = start + size
            if size > (MAX_FRAME_BYTES if self.is_open else MAX_HANDSHAKE_BYTES):
                self._fail_handshake(f"peer sent a frame of {size} bytes, which is over the limit")
            elif len(data) < end:
                break
            elif self.is_open:
                self._on_messages(self, self._decoder.decode(memoryview(data)[start + 4 : end]))
            else:
                self._continue_handshake(bytes(data[start + 4 : end]))
            start = end
        return start

    def _write_messages(self, messages: list[Any]) -> None:
        payload = _encoder.encode(messages)
        # Large frames delay the first message, and the peer must buffer and decode them whole.
        if len(messages) == 1 or len(payload) <= MAX_FRAME_BYTES // 16:
            self._write_frame(payload)
            return
        del payload
        for message in messages:
            self._write_frame(_encoder.encode([message]))

    def _write_frame(self, payload: bytes) -> None:
        self._transport.write(len(payload).to_bytes(4) + payload)

    def _sign(self, is_server: bool, nonces: bytes) -> bytes:
        return hmac.digest(self._credentials.secret.encode(), bytes([is_server]) + nonces, "sha256")

    def _continue_handshake(self, frame: bytes) -> None:
        if self._peer_nonce is None:
            self._peer_nonce = frame[:NONCE_BYTES]
            self.peer_versions, layout = split_greeting(frame[NONCE_BYTES:])
            if self.peer_versions and (
                conflict := self._versions.find_conflict(self.peer_versions)
            ):
                self._fail_handshake(conflict)
            elif self.peer_versions is None or layout != self._credentials.layout.encode():
                self._fail_handshake(f"peer has {layout!r}, expected {self._credentials.layout!r}")
            else:
                self._write_frame(self._sign(self._is_server, self._peer_nonce + self._nonce))
        elif hmac.compare_digest(
            frame, self._sign(not self._is_server, self._nonce + self._peer_nonce)
        ):
            self._handshake_timer.cancel()
            self.is_open = True
            self.handshake_ended.set()
            self._on_open(self)
        else:
            self._fail_handshake("peer has another cluster secret")

    def _fail_handshake(self, reason: str) -> None:
        self.handshake_error = HandshakeError(reason, self.peer_versions)
        logger.warning("closing connection: %s", reason)
        if self._on_rejection is not None:
            self._on_rejection(self)
        self._is_closed_locally = True
        self._transport.close()


def reset_transport(transport: asyncio.Transport) -> None:
    """Close with a TCP reset. After a plain close, the kernel still retransmits pending data."""
    if not transport.is_closing() and (transport_socket := transport.get_extra_info("socket")):
        with suppress(OSError):
            transport_socket.setsockopt(
                socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
            )
    transport.abort()


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    host = host.strip("[]")
    if not _HOST_PATTERN.fullmatch(host) or not port.isdecimal() or int(port) > 65535:
        raise ValueError(f"address {address!r} is not HOST:PORT")
    return host, int(port)


def _ignore(_connection: Connection) -> None:
    pass


async def connect(
    address: str,
    credentials: Credentials,
    message_type: Any,
    on_messages: Callable[[Connection, list[Any]], None],
    on_close: Callable[[Connection], None],
    on_open: Callable[[Connection], None] = _ignore,
) -> Connection:
    """Return an authenticated connection. Raises `OSError` or `HandshakeError`."""
    decoder = msgspec.msgpack.Decoder(list[message_type])
    # One context cannot trust two self-signed certificates that have the same key.
    contexts = list(credentials.client_contexts.values())
    while True:
        try:
            async with asyncio.timeout(1.0):
                _, connection = await asyncio.get_running_loop().create_connection(
                    lambda: Connection(credentials, decoder, False, on_messages, on_close, on_open),
                    *split_address(address),
                    ssl=contexts.pop() if contexts else None,
                )
            break
        except ssl.SSLCertVerificationError:
            if not contexts:
                raise
    try:
        await connection.handshake_ended.wait()
    except asyncio.CancelledError:
        connection.close()
        raise
    if not connection.is_open:
        raise connection.handshake_error or ConnectionError(f"{address} closed the connection")
    credentials.peer_addresses.add(address)
    return connection


async def serve(
    address: str,
    credentials: Credentials,
    message_type: Any,
    on_messages: Callable[[Connection, list[Any]], None],
    on_close: Callable[[Connection], None],
    on_open: Callable[[Connection], None] = _ignore,
    on_rejection: Callable[[Connection], None] = _ignore,
) -> asyncio.Server:
    decoder = msgspec.msgpack.Decoder(list[message_type])
    return await asyncio.get_running_loop().create_server(
        lambda: Connection(
            credentials, decoder, True, on_messages, on_close, on_open, on_rejection
        ),
        *split_address(address),
        ssl=credentials.server_tls,
        backlog=1024,
    )
