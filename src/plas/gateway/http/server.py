"""Listening sockets, and the limits that span connections."""

import asyncio
import logging
import math
import resource
import ssl
from collections import Counter, defaultdict
from collections.abc import Callable

import msgspec

from plas.gateway.http.connection import HttpConnection
from plas.gateway.http.exchange import Exchange, send_error
from plas.gateway.http.listener import Listener
from plas.gateway.http.request_parser import MAX_HEAD_BYTES
from plas.gateway.http.router import ErrorSender
from plas.gateway.http.stalls import StallDetector
from plas.runtime.config import ConfigError

CLIENT_CLOSED_STATUS = 499
"""As in nginx, the logged status of a request whose client left before the response ended."""
CONGESTED_SHARE = 0.5
"""Above this share of `HttpLimits.unsent_bytes`, large responses wait for slow clients."""
MAX_SPOOLED_RATIO = 16
"""Temporary files take the output of stalled clients, up to this multiple of `unsent_bytes`."""

logger = logging.getLogger(__name__)


def compute_connection_limit() -> int:
    """Leave a tenth of the file descriptors for rejections and for connections to nodes."""
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0] * 9 // 10


class HttpLimits(msgspec.Struct, frozen=True):
    body_bytes: int = 32 * 1024 * 1024
    repeat_body_bytes: int = 0
    """Replaces a lower `body_bytes` for a request that passes `HttpServer.can_be_repeat`."""
    buffered_bytes: int = 1024 * 1024 * 1024
    """Of all bodies that are incomplete or wait behind another request of their connection."""
    unsent_bytes: int = 256 * 1024 * 1024
    """Of all responses that wait for their clients to read."""
    connection_count: int = msgspec.field(default_factory=compute_connection_limit)
    transfer_timeout_s: int = 60
    """For the head of a request, and for a stall of its body or of a response."""
    idle_timeout_s: int = 300
    response_start_timeout_s: float = 50.0
    """See `Exchange.get_max_wait_s`."""


class HttpServer:
    def __init__(
        self,
        handler: Callable[[Exchange], None],
        limits: HttpLimits,
        send_error: ErrorSender = send_error,
    ) -> None:
        self.handler = handler
        self.limits = limits
        self.send_error = send_error
        self.connections: set[HttpConnection] = set()
        self.response_counts: defaultdict[tuple[str, int], int] = defaultdict(int)
        """By route and status."""
        self.log_access: Callable[[Exchange], None] | None = None
        """Called when a response has ended or its client has left."""
        self.can_be_repeat: Callable[[Exchange], bool] = lambda _exchange: False
        self.identify_uploader: Callable[[Exchange], str] | None = None
        """Gets a request without its body. Returns its tenant or "", or raises `HttpError`."""
        self.stall_detector: StallDetector | None = None
        """If set, the input of closed connections is dropped after a stall."""
        self.buffered_bytes = 0
        self.upload_bytes: Counter[str] = Counter()
        """The part of `buffered_bytes` that each tenant's bodies and frames take."""
        self.unsent_bytes = 0
        self.spooled_bytes = 0
        self.event_count = 0
        """Counts accepted connections and reads."""
        self.is_draining = False
        """If true, each response ends its connection."""
        self.tick = 0
        """Counts seconds in which this process ran, so that its own pause times out no client."""
        self._blocked_connections: dict[HttpConnection, int] = {}
        """The unsent bytes of each connection whose client does not read, oldest first."""
        self._listeners: list[Listener] = []
        self._timer: asyncio.TimerHandle | None = None

    @property
    def connection_count(self) -> int:
        return len(self.connections)

    def get_body_limit(self, exchange: Exchange) -> int:
        limits = self.limits
        return max(limits.body_bytes, limits.repeat_body_bytes * self.can_be_repeat(exchange))

    def add_buffered_bytes(self, tenant: str, byte_count: int) -> None:
        """A negative `byte_count` releases memory. `tenant` is empty without an API key."""
        self.buffered_bytes += byte_count
        self.upload_bytes[tenant] += byte_count

    def is_over_buffer_limit(self, request_bytes: int, tenant: str = "") -> bool:
        """Small requests are always served, so that stalled uploads cannot block everybody.

        A tenant's other uploads count twice, so it leaves half of the limit to other tenants.
        """
        other_bytes = self.upload_bytes[tenant] - request_bytes if tenant else 0
        total_bytes = self.buffered_bytes + other_bytes
        return total_bytes > self.limits.buffered_bytes and request_bytes > MAX_HEAD_BYTES

    def has_recently_stalled(self, period_s: float = math.inf) -> bool:
        return self.stall_detector is not None and self.stall_detector.has_stalled(period_s)

    def has_open_request(self) -> bool:
        return any(connection.has_open_request() for connection in self.connections)

    def expects_request(self) -> bool:
        return any(connection.expects_request() for connection in self.connections)

    def has_unsent_output(self) -> bool:
        return any(connection.has_unsent_output() for connection in self.connections)

    def has_output_capacity(self) -> bool:
        return self.compute_unsent_share() <= CONGESTED_SHARE

    def can_spool_output(self) -> bool:
        return self.spooled_bytes < MAX_SPOOLED_RATIO * self.limits.unsent_bytes

    def compute_unsent_share(self, added_bytes: int = 0) -> float:
        return (self.unsent_bytes + added_bytes) / self.limits.unsent_bytes

    def is_blocked(self, connection: HttpConnection) -> bool:
        return connection in self._blocked_connections

    def record_unsent_bytes(self, connection: HttpConnection, unsent_bytes: int) -> None:
        """Above `limits.unsent_bytes`, close the connections that have been blocked longest."""
        self.unsent_bytes += unsent_bytes - self._blocked_connections.get(connection, 0)
        self._blocked_connections[connection] = unsent_bytes
        while self.unsent_bytes > self.limits.unsent_bytes:
            logger.warning("closing a connection: unread responses exceed `gateway.unsent_bytes`")
            oldest_connection = next(iter(self._blocked_connections))
            self.release_unsent_bytes(oldest_connection)
            oldest_connection.reset()

    def release_unsent_bytes(self, connection: HttpConnection) -> None:
        self.unsent_bytes -= self._blocked_connections.pop(connection, 0)

    def abandon_exchange(self, exchange: Exchange) -> None:
        """End an exchange whose client has left."""
        exchange.notify_disconnect()
        if self.log_access is not None:
            exchange.status = CLIENT_CLOSED_STATUS
            self.log_access(exchange)

    async def listen(
        self, address: str, tls: ssl.SSLContext | None = None, reuse_port: bool = False
    ) -> int:
        """Listen on one more `HOST:PORT` and return the port. Raises `ConfigError`."""
        listener = Listener(lambda: HttpConnection(self), tls)
        try:
            port = await listener.bind(address, reuse_port)
        except (OSError, ValueError) as error:
            raise ConfigError(f"cannot listen on {address}: {error}") from error
        self._listeners.append(listener)
        if self._timer is None:
            self._check_timeouts()
        return port

    def stop_accepting(self) -> None:
        """Close the listeners, and each connection once it has no unanswered request."""
        self.is_draining = True
        for listener in self._listeners:
            listener.close()
        for connection in list(self.connections):
            connection.close_if_idle()

    async def drain(self, timeout_s: float) -> None:
        """Stop accepting, wait up to `timeout_s` for open responses, then drop the rest."""
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_s
        self.stop_accepting()
        while self.connections and loop.time() < deadline:
            await asyncio.sleep(0.05)
            self.stop_accepting()
        for connection in list(self.connections):
            connection.abort()
        if self._timer is not None:
            self._timer.cancel()
        if self.stall_detector is not None:
            self.stall_detector.close()
        await asyncio.sleep(0)

    def _check_timeouts(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(1.0, self._check_timeouts)
        self.tick += 1
        for connection in list(self.connections):
            connection.check_timeouts()
