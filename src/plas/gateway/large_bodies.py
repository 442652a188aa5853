"""Limits and paces each tenant's large request bodies, which stall every process on their path.

A body of 32 MB takes about 1 s from the gateway to the server. See journal/gateway-limits.md.
"""

import asyncio
import re
import time
from collections.abc import Awaitable, Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import stringzilla

from plas.gateway.context import Gateway
from plas.gateway.http.exchange import Exchange, HttpError, build_body_size_error
from plas.gateway.http.router import Handler
from plas.protocol.segments import BYTES_PER_TOKEN, find_context_overflow

MAX_INLINE_BYTES = 4 * 1024 * 1024
"""Translating this much takes about 50 ms, so a worker thread gets every larger prompt."""
MAX_UNQUEUED_COPY_BYTES = 256 * 1024
MAX_UNPACED_BYTES = 8 * 1024 * 1024
TENANT_BYTES_PER_S = 16 * 1024 * 1024
MAX_DELAY_S = 20.0
BLOCK_BYTES = 1 << 20
BYTES_PER_VALUE = 32
"""Decoding and encoding one JSON value takes as long as this many bytes of a string."""
MAX_UNPACED_VALUE_COUNT = MAX_UNPACED_BYTES // BYTES_PER_VALUE
MIN_VALUE_LIMIT = 1 << 20
"""A lower `limits.context_tokens` does not lower the limit on values, so truncation still works."""

_DELIMITER_TABLE = bytes(byte in b",[{" for byte in range(256))
# Any letter of the key can be a Unicode escape.
_find_arguments = re.compile(rb'"[arguments\\0-9A-Fbcdf]{9,54}+"\s*+:\s*+"([^"]*)').findall
# Each further thread would take another share of the interpreter's lock from the event loop.
_executor = ThreadPoolExecutor(max_workers=1, thread_name_prefix="translation")

T = TypeVar("T")


class DenseBodyError(HttpError):
    """The body has too many values to be decoded now."""


class LargeBodyPacer:
    def __init__(self, gateway: Gateway) -> None:
        self._gateway = gateway

    def dispatch(
        self,
        handler: Handler,
        exchange: Exchange,
        on_rejection: Callable[[Exchange, HttpError], None] | None = None,
    ) -> Coroutine[Any, Any, None] | None:
        """Call `handler`, after a delay if the body is large and follows another of its tenant.

        For a body with too many values, call `on_rejection` instead, or raise `DenseBodyError`.
        """
        self._gateway.authenticator.get_tenant(exchange)  # Before the work of counting.
        try:
            value_count = _count_values(self._gateway, exchange.body)
        except DenseBodyError as error:
            if on_rejection is None:
                raise
            rejection, value_count = error, 0
            handler = lambda exchange: on_rejection(exchange, rejection)  # noqa: E731
        cost_bytes = max(len(exchange.body), BYTES_PER_VALUE * value_count)
        if cost_bytes <= MAX_UNPACED_BYTES:
            return handler(exchange)
        delay_s = _reserve_time(self._gateway, exchange, cost_bytes, MAX_DELAY_S)
        return self._call_later(delay_s, handler, exchange)

    def admit_without_delay(self, exchange: Exchange) -> None:
        """Raise `DenseBodyError` for a body of many values that follows another of its tenant.

        A delay would let a native call's dependents overtake it.
        """
        if (value_count := _count_values(self._gateway, exchange.body)) > MAX_UNPACED_VALUE_COUNT:
            _reserve_time(self._gateway, exchange, BYTES_PER_VALUE * value_count, 0.0)

    async def _call_later(self, delay_s: float, handler: Handler, exchange: Exchange) -> None:
        await _hold_buffer(self._gateway, exchange, len(exchange.body), asyncio.sleep(delay_s))
        if coroutine := handler(exchange):
            await coroutine


async def translate_in_thread(
    gateway: Gateway, exchange: Exchange, size_bytes: int, translate: Callable[[], T]
) -> T:
    """`translate` must change no state that other requests share."""
    future = asyncio.get_running_loop().run_in_executor(_executor, translate)
    return await _hold_buffer(gateway, exchange, size_bytes, future)


async def translate_by_size(
    gateway: Gateway, exchange: Exchange, size_bytes: int, translate: Callable[[], T]
) -> T:
    if size_bytes <= MAX_INLINE_BYTES:
        return translate()
    return await translate_in_thread(gateway, exchange, size_bytes, translate)


async def wait_for_copy_budget(gateway: Gateway, exchange: Exchange, cost_bytes: int) -> None:
    """The pages of many copies can arrive in one event. Raises `HttpError`."""
    if cost_bytes <= MAX_UNQUEUED_COPY_BYTES:
        return
    if gateway.server.is_over_buffer_limit(cost_bytes, exchange.uploader):
        message = "too many bodies and copied conversations wait for their translation"
        raise HttpError(503, "too_many_uploads", message, 1.0)
    await _hold_buffer(gateway, exchange, cost_bytes, gateway.copy_budget.reserve(cost_bytes))


def measure_buffered_copy(gateway: Gateway, text_bytes: int) -> int:
    """A copy counts at most as the largest body, for which `buffered_bytes` has capacity."""
    return min(text_bytes, gateway.config.limits.body_bytes)


async def _hold_buffer(
    gateway: Gateway, exchange: Exchange, size_bytes: int, awaitable: Awaitable[T]
) -> T:
    gateway.server.add_buffered_bytes(exchange.uploader, size_bytes)
    try:
        return await awaitable
    finally:
        gateway.server.add_buffered_bytes(exchange.uploader, -size_bytes)


def reserve_copy(gateway: Gateway, exchange: Exchange, text_bytes: int) -> float:
    """Return the delay before the copy of a stored conversation, which costs as much as a body."""
    if text_bytes <= MAX_UNPACED_BYTES:
        return 0.0
    return _reserve_time(gateway, exchange, text_bytes, MAX_DELAY_S)


def _reserve_time(
    gateway: Gateway, exchange: Exchange, cost_bytes: int, max_delay_s: float
) -> float:
    """Return the delay after which the tenant's rate allows `cost_bytes`."""
    tenant, now = exchange.tenant, time.monotonic()
    start_times = {key: at for key, at in gateway.next_upload_times.items() if at > now}
    gateway.next_upload_times = start_times
    delay_s = start_times.get(tenant, now) - now
    if delay_s > max_delay_s:
        message = (
            f"the tenant's bodies and copied conversations above {MAX_UNPACED_BYTES} bytes or "
            f"{MAX_UNPACED_VALUE_COUNT} values exceed {TENANT_BYTES_PER_S} bytes per second"
        )
        raise DenseBodyError(503, "too_many_uploads", message, delay_s - max_delay_s)
    start_times[tenant] = now + delay_s + cost_bytes / TENANT_BYTES_PER_S
    return delay_s


def check_body_size(gateway: Gateway, body: bytes) -> None:
    """The server reads a larger body if it can be the repeat of a call."""
    if len(body) > (limit_bytes := gateway.config.limits.body_bytes):
        raise build_body_size_error(limit_bytes)


def is_too_dense(gateway: Gateway, data: bytes) -> bool:
    try:
        _count_values(gateway, data)
    except DenseBodyError:
        return True
    return False


def _count_values(gateway: Gateway, body: bytes) -> int:
    """Return a bound on the JSON values of a large body, those in tool arguments included."""
    if len(body) <= 2 * MAX_UNPACED_VALUE_COUNT:  # Each value takes at least 2 bytes.
        return 0
    context_tokens = gateway.config.limits.context_tokens
    max_count = max(MIN_VALUE_LIMIT, BYTES_PER_TOKEN * context_tokens)
    value_count = _count_delimiters(body)
    if value_count > MAX_UNPACED_VALUE_COUNT:
        unescaped_body = body.replace(b"\\\\", b"").replace(b'\\"', b"")
        # A value and its key have at most 4 quotes, so more quotes prove an excess of values.
        if unescaped_body.count(b'"') <= 4 * max_count:
            value_count = _count_delimiters(_remove_text(unescaped_body))
    if value_count > max_count:
        overflow = find_context_overflow(value_count // BYTES_PER_TOKEN, context_tokens)
        message = f"{overflow}; this estimate counts {value_count} commas and opening brackets"
        raise DenseBodyError(413, "context_limit_exceeded", message)
    return value_count


def _count_delimiters(data: bytes) -> int:
    """A translation of the whole body would spend most of its time on page faults."""
    blocks = (data[start : start + BLOCK_BYTES] for start in range(0, len(data), BLOCK_BYTES))
    return sum(stringzilla.bytesum(stringzilla.translate(b, _DELIMITER_TABLE)) for b in blocks)


def _remove_text(body: bytes) -> bytes:
    """Keep only the strings that are decoded as JSON. `body` must have no escaped quote."""
    return b"".join(body.split(b'"')[::2]) + b"".join(_find_arguments(body))
