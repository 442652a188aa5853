"""The circuit breaker of one enrolment of a server.

A failed request, a failed probe of `/v1/models` or silence only triggers a canary, which then
finds the server working, slow, full or faulty. No client's request can therefore remove a healthy
server, and no probe aborts a request that gets tokens.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable
from functools import partial

from plas.engine.adapter.canary import CANARY_TIMEOUT_S, send_canary
from plas.engine.adapter.chunks import Completion
from plas.engine.adapter.client import ServerClient, ServerError
from plas.engine.adapter.discovery import (
    ModelMismatchError,
    ProbeRejectedError,
    fetch_model,
    send_probe_variants,
)
from plas.engine.adapter.engine import ServerEngine
from plas.engine.adapter.fleet_model import FleetModel
from plas.engine.adapter.gauges import ServerLoad, fetch_llama_progress, fetch_load
from plas.engine.adapter.open_requests import SlotProgress
from plas.engine.adapter.server_info import ServerInfo
from plas.engine.adapter.shared_probe import SharedProbe
from plas.engine.host.server import EngineHost

PROBE_INTERVAL_S = 0.5
SILENCE_TIMEOUT_S = 2.0
"""Wall seconds without any token after which a server with a free slot gets a canary."""
STALL_TIMEOUT_S = 8.0
AMBIGUOUS_SILENCE_TIMEOUT_S = 30.0
"""Wall seconds without any token after which a server that can be full gets no new requests."""
GRACEFUL_STOP_STATUSES = (502, 503)
GRACEFUL_STOP_TIMEOUT_S = 128.0
"""Wall seconds in which a server that answers with those can complete its silent requests."""
SOLE_SERVER_STALL_RATIO = 16
"""The calls of a cell's only server have nowhere to move, so it gets this many stall timeouts. A
server with one slot and a slow prefill looks the same as one that hangs."""
CONTEXT_ESTIMATE_MARGIN = 2
"""An opaque request can hold this many times its estimated tokens."""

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
        self._slot_progress: SlotProgress = {}
        self._fault: ServerError | None = None
        self._has_answered = False
        self._has_failure = asyncio.Event()
        self._check_result: asyncio.Future[bool] = asyncio.Future()
        self._model_probe = SharedProbe(self._find_model_mismatch)

    async def check_health(self) -> bool:
        """Return whether the server answers a canary, so that a failure was the request's own.

        Does not return if `wait_for_fault` does.
        """
        self._has_failure.set()
        return await asyncio.shield(self._check_result)

    async def check_completion(self, completion: Completion) -> None:
        """Return unless the response is another model's, in which case `wait_for_fault` does."""
        self._has_answered = True
        info, name = self._info, completion.model
        if info.response_model and name not in ("", info.model, info.response_model):
            await self._raise_fault(ModelMismatchError(f"it has answered with the model {name!r}"))
        # A server can repeat the request's `model`, and a proxy can name any of its deployments.
        if (error := await self._model_probe.fetch_result()) is not None:
            await self._raise_fault(error)

    async def check_rejection(self) -> None:
        """Return unless the server rejects all requests, and another one can take its calls."""
        if self._has_answered or self._info.response_model or not self._has_other_engines():
            return
        try:
            await send_probe_variants(self._client, self._info)
            self._has_answered = True
        except ProbeRejectedError as error:
            await self._raise_fault(error)
        except ServerError:
            pass  # The next rejection repeats the check.

    async def wait_for_fault(self) -> ServerError:
        """Return the fault once the server has one, and none of its requests makes progress."""
        while True:
            try:
                await self._wait_for_check_trigger()
            except ModelMismatchError as error:
                return error
            if self._fault is not None:
                return self._fault
            self._has_failure.clear()
            check_result, self._check_result = self._check_result, asyncio.Future()
            try:
                is_answered = await self._test_server()
            except ServerError as fault:
                if not self._can_complete_requests(fault):
                    return fault
                if not self._is_open:
                    logger.warning("%s gets no new requests: %s", self._engine.spec.name, fault)
                is_answered, self._is_open = False, True
            self._host.update_engine(self._engine, partial(self._engine.set_faulty, self._is_open))
            check_result.set_result(is_answered)

    def _can_complete_requests(self, fault: ServerError) -> bool:
        """A graceful stop completes opaque requests, which are silent until then."""
        requests, timeout_s = self._engine.requests.by_attempt, self._stall_timeout_s
        is_refused = fault.is_connection_refused()
        can_be_stopping = is_refused or fault.status in GRACEFUL_STOP_STATUSES
        if can_be_stopping and any(request.is_opaque for request in requests.values()):
            # A shard gets a server from another one only once its last has left.
            is_last = self._host.count_shard_engines(self._engine) <= 1
            blocks_shard = is_last and self._has_other_engines()
            if is_refused and not blocks_shard:
                return True  # A crash would have closed their connections.
            if is_refused or not blocks_shard:  # A proxy can also have lost its server.
                timeout_s = max(timeout_s, GRACEFUL_STOP_TIMEOUT_S)
        return bool(requests) and not self._is_stalled(timeout_s)

    async def _find_model_mismatch(self) -> ModelMismatchError | None:
        try:
            await fetch_model(self._client, self._info.model)
        except ModelMismatchError as error:
            return error
        except ServerError:
            pass  # A server that stops after a whole response causes no second run.
        return None

    async def _raise_fault(self, fault: ServerError) -> None:
        """Make `wait_for_fault` return `fault`, and wait for the cancellation that follows."""
        self._fault = fault
        self._has_failure.set()
        self._host.update_engine(self._engine, partial(self._engine.set_faulty, True))
        await asyncio.Future()

    async def _wait_for_check_trigger(self) -> None:
        while True:
            started_at = self._host.clock.get_time()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(PROBE_INTERVAL_S):
                    await self._has_failure.wait()
            self._model.check_name(self._info.model)
            if self._has_failure.is_set() or self._is_open:
                return
            has_tokens = self._engine.requests.received_at > started_at
            is_trusted = asyncio.get_running_loop().time() < self._healthy_until
            has_slot = self._engine.requests.has_free_slot()
            timeout_s = SILENCE_TIMEOUT_S if has_slot else self._get_stall_timeout_s()
            if not (has_tokens or is_trusted) and self._is_stalled(timeout_s):
                is_trusted = await self._test_busy_slots()
                if not is_trusted:
                    return
            try:
                await fetch_model(self._client, self._info.model)
            except ModelMismatchError:
                raise
            except ServerError as error:
                if not has_tokens and (not is_trusted or error.is_unreachable()):
                    return

    async def _test_busy_slots(self) -> bool:
        """Return whether llama.cpp runs a request, which a canary could push out of its cache.

        A server that hangs in a step can still answer `/slots`, so only a change shows work.
        """
        if self._info.kind != "llama.cpp":
            return False
        if not (earlier := await fetch_llama_progress(self._client)):
            return earlier is None and await self._assume_busy_slot()
        started_at = self._host.clock.get_time()
        await asyncio.sleep(PROBE_INTERVAL_S)
        latest = await fetch_llama_progress(self._client) or {}
        previous, self._slot_progress = self._slot_progress, latest
        if previous == earlier == latest:
            return False
        self._engine.requests.record_work(started_at)
        step_counts = (
            latest[key][1] - output_tokens
            for key, (_, output_tokens) in earlier.items()
            if output_tokens and key in latest
        )
        if (step_count := max(step_counts, default=0)) > 0:
            self._record_step_time((self._host.clock.get_time() - started_at) / step_count)
        interval_s = SILENCE_TIMEOUT_S if latest == earlier else CANARY_TIMEOUT_S
        self._healthy_until = asyncio.get_running_loop().time() + interval_s
        return True

    async def _assume_busy_slot(self) -> bool:
        """Without `/slots`, probe only `/v1/models` while one request can fill the cache.

        A hang then delays only that call, because a second one brings the canary back.
        """
        requests, now = self._engine.requests, self._host.clock.get_time()
        if self._engine.count_attempts() > 1:
            return False
        context_tokens = self._info.context_tokens or math.inf
        if CONTEXT_ESTIMATE_MARGIN * requests.estimate_sole_context_tokens() < context_tokens:
            return False
        try:
            await fetch_model(self._client, self._info.model)
        except ModelMismatchError:
            raise
        except ServerError:
            return False
        requests.record_work(now)
        return True

    async def _test_server(self) -> bool:
        """Return whether the server answers a canary. Raises `ServerError` if it has a fault.

        A server that is either full or hung keeps its requests, but others get the new ones.
        """
        requests, clock = self._engine.requests, self._host.clock
        started_at = clock.get_time()
        earlier_load = asyncio.ensure_future(fetch_load(self._client, self._info))

        def can_be_full() -> bool:
            return bool(requests.by_attempt) or requests.received_at >= started_at

        try:
            result = await send_canary(self._client, self._info, can_be_full)
            is_working = result.is_answered or await self._is_working(started_at, earlier_load)
            is_ambiguous = not is_working and await self._can_be_full(earlier_load)
        finally:
            earlier_load.cancel()
        if result.has_tokens:
            requests.canary_sent_at = started_at
        if result.step_s is not None:
            self._record_step_time(result.step_s * clock.time_scale)
        if is_working:
            requests.record_work(clock.get_time() if result.is_answered else started_at)
        if is_working or is_ambiguous:
            self._healthy_until = asyncio.get_running_loop().time() + CANARY_TIMEOUT_S
        elif not requests.by_attempt or self._is_stalled(self._get_stall_timeout_s()):
            message = f"no token for a test request in {CANARY_TIMEOUT_S:g} s"
            raise StallError(message, result.rejection_status)
        is_suspect = is_ambiguous and self._is_stalled(AMBIGUOUS_SILENCE_TIMEOUT_S)
        self._is_open = is_suspect and requests.has_free_slot() and self._has_other_engines()
        return result.is_answered

    async def _is_working(
        self, started_at: float, earlier_load: Awaitable[ServerLoad | None]
    ) -> bool:
        """Return whether the server has generated tokens since `started_at`."""
        requests = self._engine.requests
        if requests.received_at >= started_at:
            return True
        if (earlier := await earlier_load) is not None:
            load = await fetch_load(self._client, self._info)
            if load is None or not (new_tokens := load.output_tokens - earlier.output_tokens):
                return False
            if new_tokens > 0:  # A restart resets the counter.
                batch_size = min(earlier.running_count, load.running_count)
                elapsed_s = self._host.clock.get_time() - started_at
                self._record_step_time(elapsed_s * batch_size / new_tokens)
            return True
        return requests.block_stored_at >= started_at

    async def _can_be_full(self, earlier_load: Awaitable[ServerLoad | None]) -> bool:
        """Return whether a server that has shown no work can be busy with opaque requests."""
        requests = self._engine.requests
        if requests.block_stored_at > -math.inf or await earlier_load is not None:
            return False  # Its KV events or its metrics would have shown that.
        try:
            await fetch_model(self._client, self._info.model)
        except ServerError:
            return False
        return requests.can_be_full_and_silent(self._host.clock.get_time())

    def _record_step_time(self, step_s: float) -> None:
        self._host.update_engine(self._engine, partial(self._engine.accept_step_time, step_s))

    def _has_other_engines(self) -> bool:
        return self._host.count_cell_engines() > 1

    def _get_stall_timeout_s(self) -> float:
        ratio = 1 if self._has_other_engines() else SOLE_SERVER_STALL_RATIO
        return ratio * self._stall_timeout_s

    def _is_stalled(self, timeout_s: float) -> bool:
        clock = self._host.clock
        return self._engine.requests.is_stalled(timeout_s * clock.time_scale, clock.get_time())
