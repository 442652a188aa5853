"""Paces each tenant's large request bodies, which stall every process on their path.

A body of 32 MB takes about 1 s from the gateway to the server. See journal/gateway-limits.md.
"""

import asyncio
import time
from collections.abc import Coroutine
from typing import Any

from plas.gateway.context import Gateway
from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.http.router import Handler

MAX_UNPACED_BYTES = 8 * 1024 * 1024
TENANT_BYTES_PER_S = 16 * 1024 * 1024
MAX_DELAY_S = 20.0


class LargeBodyPacer:
    def __init__(self, gateway: Gateway) -> None:
        self._gateway = gateway
        self._next_start_at: dict[str, float] = {}
        """By tenant. A missing tenant can start at once."""

    def dispatch(self, handler: Handler, exchange: Exchange) -> Coroutine[Any, Any, None] | None:
        """Call `handler`, after a delay if the body is large and follows another of its tenant."""
        if len(exchange.body) <= MAX_UNPACED_BYTES:
            return handler(exchange)
        tenant, now = self._gateway.authenticator.get_tenant(exchange), time.monotonic()
        self._next_start_at = {key: at for key, at in self._next_start_at.items() if at > now}
        delay_s = self._next_start_at.get(tenant, now) - now
        if delay_s > MAX_DELAY_S:
            message = (
                f"the tenant's bodies above {MAX_UNPACED_BYTES} bytes exceed "
                f"{TENANT_BYTES_PER_S} bytes per second"
            )
            raise HttpError(503, "too_many_uploads", message, delay_s - MAX_DELAY_S)
        self._next_start_at[tenant] = now + delay_s + len(exchange.body) / TENANT_BYTES_PER_S
        return self._call_later(delay_s, handler, exchange)

    async def _call_later(self, delay_s: float, handler: Handler, exchange: Exchange) -> None:
        server, body_bytes = self._gateway.server, len(exchange.body)
        server.buffered_bytes += body_bytes
        try:
            await asyncio.sleep(delay_s)
        finally:
            server.buffered_bytes -= body_bytes
        if coroutine := handler(exchange):
            await coroutine
