"""A request channel that survives the loss of a gateway.

Every native request is idempotent, so a channel resends its unanswered requests whenever it
replaces its connection. A silent connection is replaced only once another one has been opened: a
busy gateway with no responsive alternative keeps its requests. A channel also leaves a gateway that
reports a degraded link, and returns to its first endpoint once that is as good as the current one.

Each connection that carries requests has a higher number than the one before. By that number,
schedulers drop a copy that an abandoned gateway delivers after the resent one.
"""

import asyncio
import itertools
import math
import ssl

import msgspec

from plas.client.connection import Connection, Endpoint
from plas.client.dialer import Dialer
from plas.client.errors import ApiError, PlasError, UnavailableError
from plas.protocol.multiplex import (
    DEGRADED_NOTICE,
    UPLOAD_NOTICE,
    CompressedSpan,
    Request,
    Response,
)

# A paused gateway is replaced after 0.4 to 0.6 s plus its round trips. Silence is counted in
# ticks, so that a stall of the client's own event loop is not mistaken for it.
TICK_INTERVAL_S = 0.1
PING_AFTER_TICKS = 2
FAILOVER_AFTER_TICKS = 5
MAX_PINGS_PER_S = 100
"""Of all channels of a client. With many cells, the ticks before a ping are longer."""
MAX_CONNECTION_ATTEMPTS = 16
"""Of all channels of a client. Each channel can also have one attempt per endpoint."""
MAX_FRAME_BODY_BYTES = 256 * 1024
"""A frame is sent once its bodies pass this size, so that the gateway can start on it."""
RETURN_INTERVAL_S = 5.0
RETURN_TOLERANCE_S = 0.1
"""The first endpoint can take this much longer to connect than the current one has taken."""
EXPIRY_INTERVAL_S = 0.25
SETTLING_S = 1.0
"""A gateway that still answers this long after a send, and after any upload, holds the request."""
MAX_RESEND_S = 60.0
"""Later uploads on a connection are taken to be new requests."""


class PendingRequest(msgspec.Struct, gc=False):
    """Times are those of the channel's clock."""

    request: Request
    future: asyncio.Future[Response]
    wait_s: float
    sent_at: float | None = None
    failed_at: float = math.inf
    """Since when no gateway has held the request."""


class Channel:
    def __init__(
        self,
        endpoints: list[Endpoint],
        api_key: str | None,
        tls_context: ssl.SSLContext | None,
        retry_timeout_s: float,
    ) -> None:
        self.cell_count = 1
        """The number of channels that share `MAX_PINGS_PER_S` and `MAX_CONNECTION_ATTEMPTS`."""
        self.outcome_timeout_s = 0.0
        """How long the current gateway waits for an owner before it answers with 503."""
        self._retry_timeout_s = retry_timeout_s
        self._loop = asyncio.get_running_loop()
        self._dialer = Dialer(
            endpoints,
            api_key,
            tls_context,
            lambda endpoint: Connection(endpoint, self._resolve_responses, self._handle_close),
            self._handle_open,
            self._handle_rejection,
        )
        self._request_ids = itertools.count()
        self._pending: dict[int, PendingRequest] = {}
        self._outbox: list[Request] = []
        self._outbox_bytes = 0
        self._connection: Connection | None = None
        self._connection_number = -1
        self._replacement_count = 0
        """Of silent connections, since a gateway last held every request."""
        self._clock_s = 0.0
        """The sum of the ticks' intervals."""
        self._adopted_at = self._answered_at = self._next_expiry_at = 0.0
        self._uploaded_at = -math.inf
        self._next_return_at = 0.0
        self._timer: asyncio.TimerHandle | None = None

    def send(
        self,
        method: str,
        target: str,
        tenant: str,
        body: bytes,
        span: CompressedSpan | None = None,
        wait_s: float = 0.0,
    ) -> asyncio.Future[Response]:
        """`wait_s` is the time for which `target` lets a working gateway delay its response."""
        request = Request(next(self._request_ids), method, target, tenant, body, span)
        pending = PendingRequest(request, self._loop.create_future(), wait_s)
        self._pending[request.request_id] = pending
        if self._connection is not None:
            self._enqueue(pending, self._connection)
        if self._timer is None:
            self._tick(0.0)
        return pending.future

    async def close(self) -> None:
        for pending in list(self._pending.values()):
            self._fail_request(pending, PlasError("the client is closed"))
        if self._timer is not None:
            self._timer.cancel()
        await self._dialer.close()
        if self._connection is not None:
            self._connection.close()
            await asyncio.sleep(0)  # The transport closes its socket in the next iteration.

    def _enqueue(self, pending: PendingRequest, connection: Connection) -> None:
        request, limit_bytes = pending.request, connection.max_request_bytes
        size_bytes = len(request.body) + len(request.target) + len(request.tenant)
        if request.compressed_span is not None:
            size_bytes += len(request.compressed_span.frame)
        if size_bytes > limit_bytes:
            message = f"the request has {size_bytes} bytes, which exceeds `limits.body_bytes`"
            self._fail_request(pending, ApiError(413, "body_too_large", message))
            return
        pending.sent_at = self._clock_s
        if not self._outbox:
            self._loop.call_soon(self._flush)
        self._outbox.append(request)
        self._outbox_bytes += size_bytes
        if self._outbox_bytes > MAX_FRAME_BODY_BYTES:
            self._flush()

    def _flush(self) -> None:
        requests, self._outbox, self._outbox_bytes = self._outbox, [], 0
        if requests and self._connection is not None:
            self._connection.send(requests)

    def _resolve_responses(self, responses: list[Response]) -> None:
        self._answered_at = self._clock_s
        for response in responses:
            pending = self._pending.pop(response.request_id, None)
            if pending is not None and not pending.future.done():
                pending.future.set_result(response)
            elif response == UPLOAD_NOTICE:
                self._uploaded_at = self._clock_s
            elif response == DEGRADED_NOTICE and self._connection is not None:
                self._dialer.dial_next(replaced=self._connection)
        if not self._pending:
            self._replacement_count = 0

    def _fail_request(self, pending: PendingRequest, error: PlasError) -> None:
        del self._pending[pending.request.request_id]
        if not pending.future.done():
            pending.future.set_exception(error)

    def _tick(self, elapsed_s: float) -> None:
        """Ping a quiet gateway, and look for another one if it is lost or stays silent."""
        self._clock_s += elapsed_s
        if not self._pending:
            self._timer = None
            return
        connection, interval_s = self._connection, TICK_INTERVAL_S
        if connection is not None:
            connection.silent_ticks += 1
            if connection.silent_ticks == PING_AFTER_TICKS:
                connection.send([])
            elif connection.silent_ticks < PING_AFTER_TICKS:
                interval_s = max(interval_s, self.cell_count / MAX_PINGS_PER_S - interval_s)
        self._timer = self._loop.call_later(interval_s, self._tick, interval_s)
        if self._is_healthy():
            self._try_first_endpoint()
        else:
            self._dialer.dial_next(None, MAX_CONNECTION_ATTEMPTS // self.cell_count)
        if self._clock_s >= self._next_expiry_at:
            self._next_expiry_at = self._clock_s + EXPIRY_INTERVAL_S
            self._expire_requests(self._is_healthy())

    def _is_healthy(self) -> bool:
        """A request that keeps each gateway busy and silent gets twice the time with each one."""
        if (connection := self._connection) is None:
            return False
        max_ticks = FAILOVER_AFTER_TICKS << max(0, self._replacement_count - 1)
        return connection.silent_ticks < max_ticks + connection.max_round_trip_s // TICK_INTERVAL_S

    def _expire_requests(self, has_gateway: bool) -> None:
        """Fail each request whose own outage has lasted for `retry_timeout_s` and `SETTLING_S`."""
        now, timeout_s = self._clock_s, max(self._retry_timeout_s, SETTLING_S)
        settled_before = self._answered_at - SETTLING_S
        if (
            min(max(self._adopted_at, self._uploaded_at), self._adopted_at + MAX_RESEND_S)
            < settled_before
        ):
            self._replacement_count = 0
        for pending in list(self._pending.values()):
            received_at = max(pending.sent_at or 0.0, self._uploaded_at)
            if not has_gateway:
                pending.failed_at = min(pending.failed_at, now)
                is_expired = now - pending.failed_at >= timeout_s
            else:
                if received_at < settled_before:
                    pending.failed_at = math.inf
                is_expired = now - received_at > pending.wait_s + timeout_s
            if is_expired:
                cause = "its gateway has no answer" if has_gateway else self._dialer.last_error
                message = f"no answer arrived for {timeout_s:g} s ({cause})"
                self._fail_request(pending, UnavailableError(message))

    def _try_first_endpoint(self) -> None:
        connection, endpoint = self._connection, self._dialer.endpoints[0]
        if connection is None or connection.endpoint == endpoint:
            return
        is_uploading = self._clock_s - self._uploaded_at < SETTLING_S
        if (now := self._loop.time()) >= self._next_return_at and not is_uploading:
            self._next_return_at = now + RETURN_INTERVAL_S
            self._dialer.dial(endpoint, connection, connection.open_duration_s + RETURN_TOLERANCE_S)

    def _handle_rejection(self, error: PlasError) -> None:
        """A request that was sent earlier can still run, so `error` is no answer to it."""
        for pending in list(self._pending.values()):
            if pending.sent_at is None:
                self._fail_request(pending, error)

    def _handle_open(self, connection: Connection, replaced: Connection | None) -> None:
        previous, was_healthy = self._connection, self._is_healthy()
        is_outdated = connection.id.number < self._connection_number
        if (was_healthy and previous is not replaced) or is_outdated or not connection.is_open:
            connection.close()
            return
        self._connection, self._connection_number = connection, connection.id.number
        self.outcome_timeout_s = connection.outcome_timeout_s
        self._adopted_at = self._clock_s
        self._next_return_at = self._loop.time() + RETURN_INTERVAL_S
        if previous is not None:
            self._replacement_count += not was_healthy
            previous.close()
        self._outbox, self._outbox_bytes = [], 0
        self._pending = {key: item for key, item in self._pending.items() if not item.future.done()}
        for pending in list(self._pending.values()):
            self._enqueue(pending, connection)

    def _handle_close(self, connection: Connection) -> None:
        if connection is self._connection:
            self._connection = None
            self._dialer.last_error = f"{connection.endpoint.url} closed the connection"
            self._expire_requests(has_gateway=False)
            if self._timer is not None and self._timer.when() > self._loop.time() + TICK_INTERVAL_S:
                self._timer.cancel()
                self._timer = self._loop.call_later(TICK_INTERVAL_S, self._tick, TICK_INTERVAL_S)
