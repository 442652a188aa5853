"""A request channel that survives the loss of a gateway.

Every native request is idempotent, so a channel resends its unanswered requests whenever it
replaces its connection. A silent connection is replaced only once another one has been opened: a
busy gateway with no responsive alternative keeps its requests. A channel also leaves a gateway that
reports a degraded link, and returns to its first endpoint once that is as good as the current one.
"""

import asyncio
import itertools
import ssl

from plas.client.connection import CONNECT_TIMEOUT_S, Connection, Endpoint
from plas.client.errors import ApiError, PlasError, UnavailableError
from plas.protocol.multiplex import DEGRADED_NOTICE, CompressedSpan, Request, Response

# A paused gateway is replaced after 0.4 to 0.6 s plus one round trip. Silence is counted in ticks,
# so that a stall of the client's own event loop is not mistaken for it.
TICK_INTERVAL_S = 0.1
PING_AFTER_TICKS = 2
FAILOVER_AFTER_TICKS = 5
MAX_PINGS_PER_S = 100
"""Of all channels of a client. With many cells, the ticks before a ping are longer."""
MAX_FRAME_BODY_BYTES = 256 * 1024
"""A frame is sent once its bodies pass this size, so that the gateway can start on it."""
RETURN_INTERVAL_S = 5.0
RETURN_TOLERANCE_S = 0.1
"""The first endpoint can take this much longer to connect than the current one has taken."""


class Channel:
    def __init__(
        self,
        endpoints: list[Endpoint],
        api_key: str | None,
        tls_context: ssl.SSLContext | None,
        retry_timeout_s: float,
    ) -> None:
        self.cell_count = 1
        """The number of channels that share `MAX_PINGS_PER_S`."""
        self._endpoints = endpoints
        self._api_key = api_key
        self._tls_context = tls_context
        self._retry_timeout_s = retry_timeout_s
        self._loop = asyncio.get_running_loop()
        self._request_ids = itertools.count()
        self._pending: dict[int, tuple[Request, asyncio.Future[Response]]] = {}
        self._outbox: list[Request] = []
        self._outbox_bytes = 0
        self._connection: Connection | None = None
        self._attempts: dict[Endpoint, asyncio.Task[None]] = {}
        self._next_endpoint_index = 0
        self._last_error = "no response"
        self._outage_ticks = 0
        self._next_return_at = 0.0
        self._timer: asyncio.TimerHandle | None = None

    def send(
        self, method: str, target: str, tenant: str, body: bytes, span: CompressedSpan | None = None
    ) -> asyncio.Future[Response]:
        request = Request(next(self._request_ids), method, target, tenant, body, span)
        future: asyncio.Future[Response] = self._loop.create_future()
        self._pending[request.request_id] = (request, future)
        if self._connection is not None:
            self._enqueue(request)
        if self._timer is None:
            self._tick()
        return future

    async def close(self) -> None:
        self._fail_pending(PlasError("the client is closed"))
        if self._timer is not None:
            self._timer.cancel()
        attempts = list(self._attempts.values())
        for attempt in attempts:
            attempt.cancel()
        await asyncio.gather(*attempts, return_exceptions=True)
        if self._connection is not None:
            self._connection.close()
            await asyncio.sleep(0)  # The transport closes its socket in the next iteration.

    def _enqueue(self, request: Request) -> None:
        if not self._outbox:
            self._loop.call_soon(self._flush)
        self._outbox.append(request)
        self._outbox_bytes += len(request.body)
        if request.compressed_span is not None:
            self._outbox_bytes += len(request.compressed_span.frame)
        if self._outbox_bytes > MAX_FRAME_BODY_BYTES:
            self._flush()

    def _flush(self) -> None:
        requests, self._outbox, self._outbox_bytes = self._outbox, [], 0
        if requests and self._connection is not None:
            self._connection.send(requests)

    def _resolve_responses(self, responses: list[Response]) -> None:
        for response in responses:
            entry = self._pending.pop(response.request_id, None)
            if entry is not None and not entry[1].done():
                entry[1].set_result(response)
            elif response == DEGRADED_NOTICE and self._connection is not None:
                self._start_attempt(replaced=self._connection)

    def _fail_pending(self, error: PlasError) -> None:
        pending, self._pending = self._pending, {}
        for _, future in pending.values():
            if not future.done():
                future.set_exception(error)

    def _tick(self) -> None:
        """Ping a quiet gateway, and look for another one if it is lost or stays silent."""
        if not self._pending:
            self._timer = None
            self._outage_ticks = 0
            return
        connection, interval_s = self._connection, TICK_INTERVAL_S
        if connection is not None:
            connection.silent_ticks += 1
            if connection.silent_ticks == PING_AFTER_TICKS:
                connection.send([])
            elif connection.silent_ticks < PING_AFTER_TICKS:
                interval_s = max(interval_s, self.cell_count / MAX_PINGS_PER_S - interval_s)
        self._timer = self._loop.call_later(interval_s, self._tick)
        if self._is_healthy():
            self._outage_ticks = 0
            self._try_first_endpoint()
            return
        self._outage_ticks += 1
        if self._outage_ticks * TICK_INTERVAL_S > self._retry_timeout_s:
            self._fail_pending(
                UnavailableError(
                    f"no gateway answered for {self._retry_timeout_s:g} s ({self._last_error})"
                )
            )
        else:
            self._start_attempt()

    def _is_healthy(self) -> bool:
        return self._connection is not None and self._connection.silent_ticks < FAILOVER_AFTER_TICKS

    def _try_first_endpoint(self) -> None:
        connection, endpoint = self._connection, self._endpoints[0]
        if connection is None or connection.endpoint == endpoint or endpoint in self._attempts:
            return
        if (now := self._loop.time()) >= self._next_return_at:
            self._next_return_at = now + RETURN_INTERVAL_S
            attempt = self._connect(
                endpoint, connection, connection.open_duration_s + RETURN_TOLERANCE_S
            )
            self._attempts[endpoint] = self._loop.create_task(attempt)

    def _start_attempt(self, replaced: Connection | None = None) -> None:
        """Connect to the next endpoint, without giving up on attempts that are still open."""
        for _ in self._endpoints:
            endpoint = self._endpoints[self._next_endpoint_index]
            self._next_endpoint_index = (self._next_endpoint_index + 1) % len(self._endpoints)
            if endpoint not in self._attempts:
                self._attempts[endpoint] = self._loop.create_task(self._connect(endpoint, replaced))
                return

    async def _connect(
        self, endpoint: Endpoint, replaced: Connection | None, timeout_s: float = CONNECT_TIMEOUT_S
    ) -> None:
        """`replaced` still works, so a degraded gateway may reject the new connection."""
        connection = Connection(endpoint, self._resolve_responses, self._handle_close)
        try:
            await connection.open(self._api_key, self._tls_context, replaced is not None, timeout_s)
        except ApiError as error:
            if replaced is None:
                self._fail_pending(error)
        except ssl.SSLCertVerificationError as error:
            if replaced is None:
                self._fail_pending(PlasError(f"cannot verify {endpoint.url}: {error}"))
        except OSError as error:
            self._last_error = f"{endpoint.url}: {error!r}"
        else:
            if (self._is_healthy() and self._connection is not replaced) or not connection.is_open:
                connection.close()
            else:
                self._adopt(connection)
        finally:
            del self._attempts[endpoint]

    def _adopt(self, connection: Connection) -> None:
        previous, self._connection = self._connection, connection
        self._next_return_at = self._loop.time() + RETURN_INTERVAL_S
        if previous is not None:
            previous.close()
        self._outbox, self._outbox_bytes = [], 0
        self._pending = {key: entry for key, entry in self._pending.items() if not entry[1].done()}
        for request, _ in self._pending.values():
            self._enqueue(request)

    def _handle_close(self, connection: Connection) -> None:
        if connection is self._connection:
            self._connection = None
            self._last_error = f"{connection.endpoint.url} closed the connection"
            if self._timer is not None and self._timer.when() > self._loop.time() + TICK_INTERVAL_S:
                self._timer.cancel()
                self._timer = self._loop.call_later(TICK_INTERVAL_S, self._tick)
