"""Maps methods and paths to handlers, and handlers' exceptions to responses."""

import asyncio
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Coroutine
from typing import Any
from urllib.parse import unquote

from plas.gateway.http.exchange import Exchange, HttpError, convert_exception, send_error

Handler = Callable[..., Coroutine[Any, Any, None] | None]
ErrorSender = Callable[[Exchange, HttpError], None]

MAX_TASKS_PER_ROUTE = 4096
"""A tenant's own tasks count twice, so it leaves half of what the others do not use."""


class Router:
    def __init__(
        self,
        send_error: ErrorSender = send_error,
        identify_tenant: Callable[[Exchange], None] = lambda _exchange: None,
    ) -> None:
        """`identify_tenant` sets `Exchange.tenant`, if there is one, before a task counts."""
        self._send_error = send_error
        self._identify_tenant = identify_tenant
        self._routes: dict[str, list[tuple[re.Pattern[str], str, Handler]]] = {}
        self._static_routes: dict[tuple[str, str], tuple[str, Handler]] = {}
        """By method and path: the routes without a parameter, which need no pattern match."""
        self._static_paths: set[str] = set()
        """As in OpenAPI, no route with a parameter matches these."""
        self._tasks: defaultdict[str, dict[asyncio.Task[None], Exchange]] = defaultdict(dict)
        """The running coroutines of each route."""
        self._tenant_task_counts: Counter[tuple[str, str]] = Counter()
        """By route and tenant."""

    def add(self, method: str, template: str, handler: Handler) -> None:
        """`handler` gets the exchange, then the value of each `{parameter}` in `template`.

        A coroutine is cancelled if the client leaves.
        """
        pattern = re.compile("([^/]+)".join(map(re.escape, re.split(r"\{\w+\}", template))))
        self._routes.setdefault(method, []).append((pattern, template, handler))
        if not pattern.groups:
            self._static_routes[method, template] = (template, handler)
            self._static_paths.add(template)

    def dispatch(self, exchange: Exchange) -> None:
        try:
            if b"content-encoding" in exchange.headers:
                _check_content_encoding(exchange)
            if route := self._static_routes.get((exchange.method, exchange.path)):
                exchange.route, handler = route
                coroutine = handler(exchange)
            else:
                coroutine = self._call_matching_handler(exchange)
        except Exception as error:
            self._send_error(exchange, convert_exception(error, _describe_request(exchange)))
            return
        if coroutine is None:
            # A response can wait for minutes, and the request is most of its memory.
            exchange.release_request()
        else:
            self.start_task(exchange, coroutine)

    def start_task(self, exchange: Exchange, coroutine: Coroutine[Any, Any, None]) -> None:
        """Run `coroutine` until it ends or the client leaves. Its exception is the response."""
        if not exchange.tenant:
            self._identify_tenant(exchange)
        key = (exchange.route, exchange.tenant)
        if len(self._tasks[exchange.route]) + self._tenant_task_counts[key] >= MAX_TASKS_PER_ROUTE:
            coroutine.close()
            message = "the gateway is at its limit on the tenant's requests to this route"
            self._send_error(exchange, HttpError(503, "gateway_overloaded", message, 1.0))
        else:
            task = asyncio.create_task(coroutine)
            self._tasks[exchange.route][task] = exchange
            self._tenant_task_counts[key] += 1
            task.add_done_callback(lambda _: self._finish_task(exchange, task, key))
            exchange.on_disconnect = task.cancel

    def fail_tasks(self, predicate: Callable[[Exchange], bool], error: HttpError) -> None:
        """Cancel the task of each request that matches `predicate`, and answer it with `error`."""
        for tasks in list(self._tasks.values()):
            for task, exchange in list(tasks.items()):
                if predicate(exchange) and task.cancel():
                    self._send_error(exchange, error)

    def _call_matching_handler(self, exchange: Exchange) -> Coroutine[Any, Any, None] | None:
        path = exchange.path
        is_static = path in self._static_paths
        for pattern, template, handler in (
            () if is_static else self._routes.get(exchange.method, ())
        ):
            if match := pattern.fullmatch(path):
                exchange.route = template
                if "%" in path:
                    return handler(exchange, *map(_decode_parameter, match.groups()))
                return handler(exchange, *match.groups())
        allowed_methods = ", ".join(
            method
            for method, routes in self._routes.items()
            if any(
                template == path if is_static else pattern.fullmatch(path)
                for pattern, template, _ in routes
            )
        )
        if not allowed_methods:
            raise HttpError(404, "route_not_found", f"no route matches the path {path[:200]!r}")
        raise HttpError(
            405,
            "method_not_allowed",
            f"this path allows only {allowed_methods}",
            headers=f"Allow: {allowed_methods}\r\n".encode(),
        )

    def _finish_task(
        self, exchange: Exchange, task: asyncio.Task[None], key: tuple[str, str]
    ) -> None:
        self._tenant_task_counts[key] -= 1
        if not self._tenant_task_counts[key]:
            del self._tenant_task_counts[key]
        del self._tasks[exchange.route][task]
        if not task.cancelled() and (error := task.exception()) is not None:
            self._send_error(exchange, convert_exception(error, _describe_request(exchange)))
        exchange.release_request()


def _describe_request(exchange: Exchange) -> str:
    return f"{exchange.route} (request ID {exchange.request_id or 'unknown'})"


def _check_content_encoding(exchange: Exchange) -> None:
    encoding = exchange.headers[b"content-encoding"].strip().lower()[:50].decode("latin-1")
    if exchange.body and encoding not in ("", "identity"):
        raise HttpError(
            415,
            "unsupported_content_encoding",
            f"the Content-Encoding {encoding!r} is not supported; send the body uncompressed",
            headers=b"Accept-Encoding: identity\r\n",
        )


def _decode_parameter(value: str) -> str:
    try:
        return unquote(value, errors="strict")
    except UnicodeError:
        raise HttpError(400, "invalid_path", "the path is not percent-encoded UTF-8") from None
