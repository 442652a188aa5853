"""The circuit breaker of one enrolment of a server.

A failed request, a failed probe of `/v1/models` or a stall only raises a suspicion. A completion of
one token, the canary, then decides. No client's request can therefore remove a healthy server, and
no probe aborts a request that gets tokens.
"""

import asyncio
import contextlib
import logging
from functools import partial

from plas.engine.adapter.client import ServerClient, ServerError
from plas.engine.adapter.discovery import ModelMismatchError, fetch_model, send_probe
from plas.engine.adapter.engine import ServerEngine
from plas.engine.adapter.fleet_model import FleetModel
from plas.engine.adapter.server_info import ServerInfo
from plas.engine.host.server import EngineHost

PROBE_INTERVAL_S = 0.5
STALL_TIMEOUT_S = 8.0
CANARY_TIMEOUT_S = 8.0
SOLE_SERVER_STALL_RATIO = 16
"""The calls of a cell's only server have nowhere to move, so it gets this many stall timeouts. A
server with one slot and a slow prefill looks the same as one that hangs."""
TOKEN_COUNTER_PREFIX = b"vllm:generation_tokens_total"

logger = logging.getLogger(__name__)


class StallError(ServerError):
    """Neither the canary nor any other request got a token."""


class CircuitBreaker:
    def __init__(
        self,
        host: EngineHost,
        engine: ServerEngine,
        client: ServerClient,
        *,
        info: ServerInfo,
        model: FleetModel,
        stall_timeout_s: float,
    ) -> None:
        self._host = host
        self._engine = engine
        self._client = client
        self._info = info
        self._model = model
        self._stall_timeout_s = stall_timeout_s
        self._is_open = False
        self._healthy_until = 0.0
        self._has_failure = asyncio.Event()
        self._verdict: asyncio.Future[bool] = asyncio.Future()

    async def check_health(self) -> bool:
        """Return whether the server is healthy after a request has failed.

        Does not return if `wait_for_fault` does.
        """
        self._has_failure.set()
        return await asyncio.shield(self._verdict)

    async def wait_for_fault(self) -> ServerError:
        """Return the fault once the server has one, and none of its requests makes progress."""
        while True:
            try:
                await self._wait_for_suspicion()
            except ModelMismatchError as error:
                return error
            self._has_failure.clear()
            verdict, self._verdict = self._verdict, asyncio.Future()
            fault = await self._send_canary()
            if fault is None:
                self._healthy_until = asyncio.get_running_loop().time() + CANARY_TIMEOUT_S
            elif not self._engine.requests.by_attempt or self._is_stalled(self._stall_timeout_s):
                return fault
            elif not self._is_open:
                logger.warning("%s gets no new requests: %s", self._engine.spec.name, fault)
            self._is_open = fault is not None
            self._host.update_engine(self._engine, partial(self._engine.set_faulty, self._is_open))
            verdict.set_result(fault is None)

    async def _wait_for_suspicion(self) -> None:
        while True:
            started_at = self._host.clock.get_time()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(PROBE_INTERVAL_S):
                    await self._has_failure.wait()
            self._model.check_name(self._info.model)
            if self._has_failure.is_set() or self._is_open:
                return
            if self._engine.requests.received_at > started_at:
                continue
            is_trusted = asyncio.get_running_loop().time() < self._healthy_until
            ratio = 1 if self._host.count_cell_engines() > 1 else SOLE_SERVER_STALL_RATIO
            if not is_trusted and self._is_stalled(ratio * self._stall_timeout_s):
                return
            try:
                await fetch_model(self._client, self._info.model)
            except ModelMismatchError:
                raise
            except ServerError as error:
                if not is_trusted or error.is_unreachable():
                    return

    async def _send_canary(self) -> ServerError | None:
        """Return the server's fault, if it has one."""
        started_at = self._host.clock.get_time()
        token_counters = asyncio.ensure_future(self._fetch_token_counters())
        try:
            async with asyncio.timeout(CANARY_TIMEOUT_S):
                await send_probe(self._client, self._info)
        except ServerError as error:
            return error
        except TimeoutError:
            # A server whose slots are all in use queues the canary.
            if not await self._is_working(started_at, await token_counters):
                return StallError(f"no token for a test request in {CANARY_TIMEOUT_S:g} s")
        finally:
            token_counters.cancel()
        return None

    async def _is_working(self, started_at: float, earlier_counters: list[bytes]) -> bool:
        """Return whether the server has generated tokens since `started_at`, or can have."""
        requests = self._engine.requests
        if requests.received_at >= started_at:
            return True
        if earlier_counters:
            return await self._fetch_token_counters() not in (earlier_counters, [])
        try:
            await fetch_model(self._client, self._info.model)
        except ServerError:
            return False
        return requests.can_be_full_and_silent(self._host.clock.get_time())

    async def _fetch_token_counters(self) -> list[bytes]:
        """Return the lines of vLLM's metrics that count output tokens, if it has any."""
        lines = []
        if self._info.kind == "vllm":
            with contextlib.suppress(ServerError):
                lines = (await self._client.fetch("/metrics")).splitlines()
        return [line for line in lines if line.startswith(TOKEN_COUNTER_PREFIX)]

    def _is_stalled(self, timeout_s: float) -> bool:
        clock = self._host.clock
        return self._engine.requests.is_stalled(timeout_s * clock.time_scale, clock.get_time())
