"""Limits the costly requests that one iteration of the event loop starts.

In an overload, an iteration would otherwise start every request that has arrived, and the open
streams and new connections would wait for seconds. See journal/prompt-path.md.
"""

import asyncio
from collections import OrderedDict, deque
from collections.abc import Callable
from functools import partial

from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.http.server import HttpServer

REQUESTS_PER_ITERATION = 16
TRANSLATED_BYTES_PER_REQUEST = 64 * 1024
"""Translating this much of a whole prompt takes as long as starting a request."""
MAX_WAIT_S = 10
"""A request that would wait longer is rejected at once."""
RETRY_AFTER_S = 1.0


class RequestQueue:
    def __init__(self, server: HttpServer, handler: Callable[[Exchange], None]) -> None:
        self._server = server
        self._handler = handler
        self._started_count = 0
        """In this iteration."""
        self._arrivals: OrderedDict[Exchange, tuple[int, int]] = OrderedDict()
        """For each request, the `HttpServer.tick` and the queue's length at its arrival."""
        self._translations: deque[tuple[int, Callable[[], None]]] = deque()

    def translate_prompt(self, body_bytes: int, translate: Callable[[], None]) -> None:
        """Call `translate`, for a request that has started, before any further request starts."""
        if self._started_count < REQUESTS_PER_ITERATION:
            self._add_cost(1 + body_bytes // TRANSLATED_BYTES_PER_REQUEST)
            translate()
        else:
            self._translations.append((body_bytes, translate))

    def dispatch(self, exchange: Exchange) -> None:
        server = self._server
        if self._started_count < REQUESTS_PER_ITERATION:
            self._start_request(exchange)
        elif self._arrivals and self._predict_wait_s() > MAX_WAIT_S:
            message = f"the gateway is saturated: the request would wait for over {MAX_WAIT_S} s"
            exchange.route = exchange.path
            server.send_error(
                exchange, HttpError(503, "gateway_overloaded", message, RETRY_AFTER_S)
            )
        else:
            self._arrivals[exchange] = server.tick, len(self._arrivals)
            server.add_buffered_bytes(exchange.uploader, len(exchange.body))
            exchange.on_disconnect = partial(self._remove_request, exchange)

    def _predict_wait_s(self) -> float:
        """Assume the rate at which the oldest request has advanced."""
        tick, queue_length = next(iter(self._arrivals.values()))
        waited_s = self._server.tick - tick - 1  # The first tick can have been almost over.
        return len(self._arrivals) * waited_s / (queue_length + REQUESTS_PER_ITERATION)

    def _add_cost(self, request_count: int) -> None:
        if not self._started_count:
            asyncio.get_running_loop().call_soon(self._start_iteration)
        self._started_count += request_count

    def _start_request(self, exchange: Exchange) -> None:
        self._add_cost(1)
        self._handler(exchange)

    def _start_iteration(self) -> None:
        self._started_count = 0
        while self._translations and self._started_count < REQUESTS_PER_ITERATION:
            self.translate_prompt(*self._translations.popleft())
        while self._arrivals and self._started_count < REQUESTS_PER_ITERATION:
            self._remove_request(exchange := next(iter(self._arrivals)))
            self._start_request(exchange)

    def _remove_request(self, exchange: Exchange) -> None:
        del self._arrivals[exchange]
        self._server.add_buffered_bytes(exchange.uploader, -len(exchange.body))
        exchange.on_disconnect = None
