"""Authenticated connections that carry batches of messages.

A frame is a 4-byte length and a msgpack array. Each side first sends a nonce, its `Versions` and
its fleet's layout, then an HMAC of both nonces under the cluster secret.

A node never stops reading because its own output is behind, so two peers cannot block each other.
Instead, the producers of large messages wait while `Connection.is_congested`. See
journal/backpressure.md.
"""

import asyncio
import hmac
import logging
import os
import re
import socket
import ssl
import struct
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any, cast

import msgspec

from plas.protocol.outbox import TARGET_FRAME_BYTES, Outbox
from plas.protocol.versions import Versions, split_greeting

MAX_FRAME_BYTES = 1 << 30
MAX_HANDSHAKE_BYTES = 1024
HANDSHAKE_TIMEOUT_S = 3.0
NONCE_BYTES = 16
MAX_FLUSH_BYTES = 4 << 20
"""Further frames are encoded in the next iteration of the event loop."""
MAX_RECEIVE_S = 0.01
"""Each time that `on_messages` has taken this long in total, frames wait for the next iteration."""
CONGESTION_BYTES = 4 << 20
MIN_ARRIVAL_S, MAX_ARRIVAL_S, MAX_ARRIVAL_GAP_S = 0.25, 120.0, 1.0
"""See `Connection.is_frame_arriving`."""

logger = logging.getLogger(__name__)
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
    """Messages that are sent in one iteration of the event loop share frames.

    A message is encoded only once the socket has room, so it must not change after it is sent.
    """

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
        self._frame_started_at = self._buffered_at = 0.0
        """When the first and the latest bytes of `_buffer` have arrived."""
        self._outbox = Outbox()
        self.unsent_bulk: list[Any] = []
        """During `on_close`, the messages of `send_bulk` of which no byte has been written."""
        self._is_flush_scheduled = self.is_write_paused = self._is_read_paused = False
        self._receive_s = 0.0
        self._is_closed_locally = False
        self.is_open = False
        self.is_closed_by_peer = False
        """Unlike a reset, which a firewall can send, the end of the stream comes from the peer."""
        self.handshake_error: HandshakeError | None = None
        self.handshake_ended = asyncio.Event()
        self.closed: asyncio.Future[None] = self._loop.create_future()
        self.silent_ticks = 0
        """Reset whenever bytes arrive. The connection's owner raises it to detect a dead peer."""
        self.on_progress: Callable[[], object] = lambda: None
        """Called when a backlog is about to shrink, so that producers check `is_congested`."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._handshake_timer = self._loop.call_later(HANDSHAKE_TIMEOUT_S, self.close)
        self._versions = Versions(self._credentials.get_fleet_version())
        self._write_frame(self._nonce + self._versions.encode() + self._credentials.layout.encode())

    def connection_lost(self, exc: Exception | None) -> None:
        self._handshake_timer.cancel()
        self.handshake_ended.set()
        self.closed.set_result(None)
        self._discard_outbox()
        self.is_write_paused = False
        self.is_closed_by_peer |= exc is None and not self._is_closed_locally
        if self.is_open:
            self.is_open = False
            self._on_close(self)
        self.unsent_bulk = []

    def _discard_outbox(self) -> None:
        if self.is_open:
            self.unsent_bulk += self._outbox.list_bulk_messages()
        self._outbox = Outbox()

    def data_received(self, data: bytes) -> None:
        self.silent_ticks = 0
        if self._buffer:
            self._buffer += data
            del self._buffer[: self._handle_frames(self._buffer)]
        else:
            self._buffer += data[self._handle_frames(data) :]
        if self._buffer:
            self._buffered_at = self._loop.time()
            if len(self._buffer) <= len(data):
                self._frame_started_at = self._buffered_at

    def is_frame_arriving(self) -> bool:
        """Return whether the peer's heartbeats wait behind one large frame that makes progress."""
        now = self._loop.time()
        return (
            bool(self._buffer)
            and now - self._buffered_at < MAX_ARRIVAL_GAP_S
            and MIN_ARRIVAL_S < now - self._frame_started_at < MAX_ARRIVAL_S
        )

    def pause_writing(self) -> None:
        self.is_write_paused = True

    def resume_writing(self) -> None:
        self.is_write_paused = False
        self._schedule_flush()
        self.on_progress()

    def send(self, message: Any, size_bytes: int = 0) -> None:
        """Queue `message`. It is dropped if the connection closes.

        `size_bytes` is the approximate size of a message that can be large.
        """
        if size_bytes:
            self._outbox.add_sized_message(message, size_bytes, is_bulk=False)
        else:
            self._outbox.messages.append(message)
        if not self._is_flush_scheduled:
            self._schedule_flush()

    def send_bulk(self, message: Any, size_bytes: int) -> None:
        """Queue a large `message` that later ones may pass."""
        self._outbox.add_sized_message(message, size_bytes, is_bulk=True)
        self._schedule_flush()

    def send_urgent(self, message: Any) -> None:
        """Queue a small `message`, which passes the ordinary ones that cannot be written now."""
        if not self.is_write_paused:
            if self._outbox.estimate_bytes() < TARGET_FRAME_BYTES // 2:
                return self.send(message)  # It shares the next frame, which saves a system call.
            self.flush()
        self._outbox.urgent_messages.append(message)
        self._schedule_flush()

    def send_now(self, messages: list[Any]) -> None:
        self._outbox.messages += messages
        self.flush()

    def flush(self) -> None:
        """Write the queued messages, as far as the socket and `MAX_FLUSH_BYTES` allow."""
        if not (outbox := self._outbox):
            return
        if self._transport.is_closing():
            self._discard_outbox()
            return
        # A node that has connected after a finalization's check would fail on a new format.
        peer = self.peer_versions
        if peer is not None and peer.max_version < self._credentials.get_fleet_version():
            self.close()
            return
        written_bytes = 0
        while not (self.is_write_paused or self._transport.is_closing()):
            self._transport.write(frame := outbox.take_frame())
            written_bytes += len(frame)
            if not outbox:
                break
            if written_bytes >= MAX_FLUSH_BYTES:
                self._schedule_flush()
                self.on_progress()
                break

    def count_backlog_bytes(self, includes_bulk: bool = True) -> int:
        """Return the approximate size of the output that the kernel has not accepted."""
        if self._transport.is_closing():
            return 0
        size_bytes = self._outbox.estimate_bytes() + self._transport.get_write_buffer_size()
        return size_bytes if includes_bulk else size_bytes - self._outbox.bulk_bytes

    def has_backlog(self) -> bool:
        """Return whether a new message would wait for the peer, or for a later iteration."""
        return self.is_write_paused or self._outbox.estimate_bytes() > MAX_FLUSH_BYTES

    def is_congested(self) -> bool:
        return self.has_backlog() and self.count_backlog_bytes() > CONGESTION_BYTES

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
        while start + 4 <= len(data) and not (self._is_read_paused or self._transport.is_closing()):
            size = 4 + int.from_bytes(data[start : start + 4])
            end = start + size
            if size > (MAX_FRAME_BYTES if self.is_open else MAX_HANDSHAKE_BYTES):
                self._fail_handshake(f"peer sent a frame of {size} bytes, which is over the limit")
            elif len(data) < end:
                break
            elif self.is_open:
                started_at = time.perf_counter()
                self._on_messages(self, self._decoder.decode(memoryview(data)[start + 4 : end]))
                self._receive_s += time.perf_counter() - started_at
                if self._receive_s > MAX_RECEIVE_S:
                    self._pause_reading()
            else:
                self._continue_handshake(bytes(data[start + 4 : end]))
            start = end
        return start

    def _pause_reading(self) -> None:
        self._receive_s = 0.0
        if not self._transport.is_closing():
            self._is_read_paused = True
            self._transport.pause_reading()
            self._loop.call_soon(self._resume_reading)

    def _resume_reading(self) -> None:
        self._is_read_paused = False
        try:
            if self._buffer:
                self.data_received(b"")
        except Exception:
            self.close()  # As the transport does after an exception in `data_received`.
            raise
        if not (self._is_read_paused or self._transport.is_closing()):
            self._transport.resume_reading()

    def _schedule_flush(self) -> None:
        if not (self._is_flush_scheduled or self.is_write_paused):
            self._is_flush_scheduled = True
            self._loop.call_soon(self._run_scheduled_flush)

    def _run_scheduled_flush(self) -> None:
        self._is_flush_scheduled = False
        self.flush()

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
                self._fail_handshake(
                    f"peer has {layout!r}, expected {self._credentials.layout!r}; all nodes need "
                    "the same `fleet_id`, `shard_count` and `initial_cell_count`, which is the "
                    "number of listed cells unless it is set"
                )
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
