"""Opens connections to the gateways of one channel, several at a time."""

import asyncio
import itertools
import secrets
import ssl
from collections.abc import Callable

from plas.client.connection import CONNECT_TIMEOUT_S, Connection, Endpoint
from plas.client.errors import ApiError, PlasError
from plas.protocol.multiplex import ConnectionId


class Dialer:
    """`on_open` receives each connection that opens, and the working one that it was to replace."""

    def __init__(
        self,
        endpoints: list[Endpoint],
        api_key: str | None,
        tls_context: ssl.SSLContext | None,
        create_connection: Callable[[Endpoint], Connection],
        on_open: Callable[[Connection, Connection | None], None],
        on_rejection: Callable[[PlasError], None],
    ) -> None:
        """`on_rejection` is called when every endpoint has rejected the client."""
        self.endpoints = endpoints
        self.last_error = "no response"
        self._api_key = api_key
        self._tls_context = tls_context
        self._create_connection = create_connection
        self._on_open = on_open
        self._on_rejection = on_rejection
        self._session = secrets.randbits(63)
        self._connection_numbers = itertools.count()
        self._endpoint_cycle = itertools.cycle(endpoints)
        self._attempts: dict[asyncio.Task[None], Endpoint] = {}
        self._rejections: dict[Endpoint, PlasError] = {}

    def dial_next(self, replaced: Connection | None = None, max_attempt_count: int = 1) -> None:
        """Connect to the next endpoint without an open attempt, or else to the next of all.

        Several gateways can share an endpoint, and a paused one accepts connections in silence.
        """
        for _ in self.endpoints:
            if self.dial(next(self._endpoint_cycle), replaced):
                return
        if len(self._attempts) < max_attempt_count:
            self._start_attempt(next(self._endpoint_cycle), replaced, CONNECT_TIMEOUT_S)

    def dial(
        self, endpoint: Endpoint, replaced: Connection | None, timeout_s: float = CONNECT_TIMEOUT_S
    ) -> bool:
        """Return false if `endpoint` already has an open attempt."""
        is_new = endpoint not in self._attempts.values()
        if is_new:
            self._start_attempt(endpoint, replaced, timeout_s)
        return is_new

    async def close(self) -> None:
        attempts = list(self._attempts)
        for attempt in attempts:
            attempt.cancel()
        await asyncio.gather(*attempts, return_exceptions=True)

    def _start_attempt(
        self, endpoint: Endpoint, replaced: Connection | None, timeout_s: float
    ) -> None:
        attempt = asyncio.create_task(self._connect(endpoint, replaced, timeout_s))
        self._attempts[attempt] = endpoint
        attempt.add_done_callback(self._attempts.pop)

    async def _connect(
        self, endpoint: Endpoint, replaced: Connection | None, timeout_s: float
    ) -> None:
        """`replaced` still works, so a degraded gateway may reject the new connection."""
        connection = self._create_connection(endpoint)
        connection.id = ConnectionId(self._session, next(self._connection_numbers))
        try:
            await connection.open(self._api_key, self._tls_context, replaced is not None, timeout_s)
        except ApiError as error:
            self._record_rejection(endpoint, error)
        except ssl.SSLCertVerificationError as error:
            self._record_rejection(endpoint, PlasError(f"cannot verify {endpoint.url}: {error}"))
        except OSError as error:
            self._rejections.pop(endpoint, None)
            self.last_error = f"{endpoint.url}: {error!r}"
        else:
            self._rejections.clear()
            self._on_open(connection, replaced)

    def _record_rejection(self, endpoint: Endpoint, error: PlasError) -> None:
        self._rejections[endpoint] = error
        self.last_error = f"{endpoint.url}: {error}"
        if len(self._rejections) == len(self.endpoints):
            first_error = self._rejections[self.endpoints[0]]
            self._rejections.clear()
            self._on_rejection(first_error)
