"""The circuit breaker of one enrolment of a server.

A failed request, a failed probe of `/v1/models` or silence only triggers a canary, so no client's
request can remove a healthy server. If the canary fails too, the server is suspected: it gets no
new requests, and its open ones continue. An error says nothing about those. They end early only at
the stall deadline, when a server whose work would be visible has shown none (journal/suspicion.md).
A stream with output cannot move, so it waits beyond that deadline.
"""

import asyncio
import contextlib
import logging
import math
from functools import partial
from typing import NamedTuple

from plas.engine.adapter.canary import (
    CANARY_CONTEXT_TOKENS,
    CANARY_TIMEOUT_S,
    CanaryResult,
    send_canary,
)
from plas.engine.adapter.chunks import Completion
from plas.engine.adapter.client import ServerClient, ServerError
from plas.engine.adapter.connection_pool import IDLE_TIMEOUT_S
from plas.engine.adapter.discovery import (
    Model,
    ModelMismatchError,
    ProbeRejectedError,
    can_reject_tools,
    fetch_models,
    probe_tools,
    rejects_tools,
    select_model,
    send_probe,
    send_probe_variants,
)
from plas.engine.adapter.engine import ServerEngine
from plas.engine.adapter.fleet_model import FleetModel
from plas.engine.adapter.server_info import ServerInfo
from plas.engine.adapter.shared_probe import SharedProbe
from plas.engine.adapter.timeouts import (
    has_silent_decode,
    has_unmeasured_prefill,
    is_stalled,
    list_late_streams,
)
from plas.engine.adapter.variants import update_variants
from plas.engine.host.poll_timer import compute_tick_delay_s
from plas.engine.host.server import EngineHost
from plas.protocol.capabilities import TOOLS_CAPABILITY
from plas.protocol.settings import HEARTBEAT_INTERVAL_S, STARTED_STREAM_TIMEOUT_S
from plas.runtime.timers import compute_aligned_delay_s

PROBE_INTERVAL_S = 0.5
STREAMING_PROBE_INTERVAL_S = IDLE_TIMEOUT_S - 1.5 * PROBE_INTERVAL_S
"""Tokens show a server's health, so its probes only follow its models. Each costs about 0.4 ms, or
a TLS handshake if its connection has timed out."""
IDLE_PROBE_INTERVAL_S = 1.5
"""For a server without requests. The fleet must know a new adapter within 2 s."""
SILENCE_TIMEOUT_S = 2.0
"""Wall seconds without any work after which a server with a free slot gets a canary."""
STALL_TIMEOUT_S = 8.0
AMBIGUOUS_SILENCE_TIMEOUT_S = 30.0
"""Wall seconds without any work after which a server that can be full is suspected."""
SOLE_SERVER_STALL_RATIO = 16
"""The calls of a model's only server have nowhere to move, so it gets this many stall timeouts. A
server with one slot and a slow prefill looks the same as one that hangs."""

logger = logging.getLogger(__name__)


class StallError(ServerError):
    """Neither the canary nor any other request got a token."""


class ModelListing(NamedTuple):
    started_at: float
    result: list[Model] | ServerError

    def is_conclusive(self) -> bool:
        return isinstance(self.result, list | ModelMismatchError)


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
        self._requests = engine.requests
        self._client = client
        self._info = info
        self._model = model
        self._stall_timeout_s = stall_timeout_s
        self._trusted_until = 0.0
        self._disqualification: ServerError | None = None
        """A suspicion that only a new enrolment clears."""
        self._back_off_error: ServerError | None = None
        self._has_answered = False
        self._listed_at = -math.inf
        """The start of the latest probe that has found the model, and whose list is applied."""
        self._has_failure = asyncio.Event()
        self._idle_timeout: asyncio.Timeout | None = None
        """Set during an `IDLE_PROBE_INTERVAL_S`."""
        self._check_result: asyncio.Future[bool] = asyncio.Future()
        self._model_probe = SharedProbe(self._fetch_model_list)
        self._early_probe: tuple[float, asyncio.Task[ModelListing]] | None = None
        """The time and the task of the latest `start_model_probe`."""

    async def check_health(self) -> bool:
        """Return whether the server works, so that a failure was the request's own.

        Does not return if `wait_for_fault` does.
        """
        self._has_failure.set()
        return await asyncio.shield(self._check_result)

    async def find_wrong_model(
        self, completion: Completion, variant: str = "", answered_at: float = math.inf
    ) -> ServerError | None:
        """Return an error if the response, begun by `answered_at`, can be another model's."""
        self._has_answered = True
        info, name = self._info, completion.model
        if (
            info.response_model
            and not variant
            and name not in ("", info.model, info.response_model)
        ):
            return self._disqualify(ModelMismatchError(f"it has answered with the model {name!r}"))
        # A server can repeat the request's `model`, and a proxy can name any of its deployments.
        if self._listed_at > answered_at and self._disqualification is None:
            return None
        requested_at, probe = self._early_probe or (-math.inf, None)
        if (
            probe is None
            or requested_at <= answered_at
            or (probe.done() and not probe.result().is_conclusive())
        ):
            probe = self._model_probe.start_probe()
        error = self._apply_model_list(await asyncio.shield(probe))
        return error if isinstance(error, ModelMismatchError) else None

    def start_model_probe(self) -> None:
        """Call this after a first output, so that `find_wrong_model` need not wait for a probe."""
        self._early_probe = self._host.clock.get_time(), self._model_probe.start_probe()

    async def refresh_model_list(self) -> ServerError | None:
        """Update `ServerInfo.variants` with a probe that starts after this call."""
        return self._apply_model_list(await self._model_probe.fetch_result())

    async def find_general_rejection(self) -> ServerError | None:
        """Return an error if the server rejects all requests, and another can take its calls."""
        if self._has_answered or self._info.response_model or not self._has_other_engines():
            return None
        try:
            with contextlib.suppress(ProbeRejectedError):  # A variant can be for embeddings.
                if model := self._get_probe_model():
                    await send_probe_variants(self._client, self._info, model)
                    self._has_answered = True
                    return None
            await send_probe_variants(self._client, self._info)
            self._has_answered = True
        except ProbeRejectedError as error:
            return self._disqualify(error)
        except ServerError:
            pass  # The next rejection repeats the check.
        return None

    async def check_variant(self, name: str) -> None:
        """Call this after a rejected request for `name`, which the server can have lost."""
        info = self._info
        await self.refresh_model_list()
        if (model := info.variants.get(name, "")) not in info.evicted_variants:
            return
        try:
            is_lost = await send_probe(self._client, info, model=model) is None
        except ServerError as error:
            is_lost = error.status == 404
        if is_lost:
            info.variants = {key: item for key, item in info.variants.items() if item != model}
            info.evicted_variants = info.evicted_variants - {model}
            self._report_offer()

    async def check_tools(self, error: ServerError, variant: str) -> None:
        """Call this with the `error` of a request with tools, which the server can always give."""
        info = self._info
        if info.are_tools_tested or info.missing_capabilities or not can_reject_tools(error):
            return
        model = info.variants.get(variant, "") if self._has_independent_variants() else ""
        with contextlib.suppress(ServerError, TimeoutError):  # The next error repeats the test.
            async with asyncio.timeout(CANARY_TIMEOUT_S):
                # The variant is first, because a router can unload it for the server's own model.
                if not model or await rejects_tools(self._client, info, model):
                    await probe_tools(self._client, info)
        if info.missing_capabilities:
            logger.warning("%s", info.missing_capabilities[TOOLS_CAPABILITY])
            self._report_offer()

    def back_off(self, error: ServerError | None) -> None:
        """Send no request and no canary within the `Retry-After` of `error`."""
        if error is not None and error.retry_after_s:
            self._back_off_error = error
            duration_s = error.retry_after_s * self._host.clock.time_scale
            self._host.update_engine(self._engine, partial(self._engine.back_off, duration_s))

    def end_idle_interval(self) -> None:
        """Call this for each new request, which the next check then follows as on a busy server."""
        timeout, self._idle_timeout = self._idle_timeout, None
        if timeout is not None and not timeout.expired():
            due_at = asyncio.get_running_loop().time() + PROBE_INTERVAL_S
            timeout.reschedule(min(due_at, timeout.when() or due_at))

    async def wait_for_fault(self) -> ServerError:
        """Return once a suspected server has no open request, or at the stall deadline."""
        while True:
            await self._wait_for_check_trigger()
            if self._disqualification is not None and not self._requests.by_attempt:
                return self._disqualification
            self._has_failure.clear()
            check_result, self._check_result = self._check_result, asyncio.Future()
            try:
                is_healthy, suspicion = await self._check_server()
            except StallError as error:
                if not await self._wait_for_stalled_streams(error):
                    return error
                is_healthy, suspicion = False, None
            suspicion = self._disqualification or suspicion
            if suspicion is not None and not self._requests.by_attempt:
                return suspicion
            self._set_suspicion(suspicion)
            check_result.set_result(is_healthy and suspicion is None)

    async def _wait_for_stalled_streams(self, stall: StallError) -> bool:
        """End all attempts but the streams with output, and return whether those resume in time."""
        requests, stalled_at = self._requests, self._host.clock.get_time()
        self._set_suspicion(stall)
        reason = f"the server failed: {stall}"
        abandon_attempts = partial(self._engine.abandon_attempts, reason, keeps_streams=True)
        self._host.update_engine(self._engine, abandon_attempts)
        while not requests.has_worked_since(stalled_at):
            if not requests.by_attempt or self._is_stalled(STARTED_STREAM_TIMEOUT_S):
                return False
            await asyncio.sleep(PROBE_INTERVAL_S)
        self._stall_timeout_s *= 2  # The server can be slower than any measurement shows.
        return True

    async def _wait_for_interval(self) -> None:
        """Return early after a failure. Idle servers are probed in the wakeups for heartbeats."""
        if is_idle := not (self._requests.by_attempt or self._engine.is_suspected):
            delay_s = compute_aligned_delay_s(IDLE_PROBE_INTERVAL_S, HEARTBEAT_INTERVAL_S)
        else:
            delay_s = compute_tick_delay_s(PROBE_INTERVAL_S)
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(delay_s) as timeout:
                    self._idle_timeout = timeout if is_idle else None
                    await self._has_failure.wait()
        finally:
            self._idle_timeout = None

    async def _wait_for_check_trigger(self) -> None:
        while True:
            started_at = self._host.clock.get_time()
            await self._wait_for_interval()
            if self._has_failure.is_set() or self._engine.is_suspected:
                return
            is_trusted = asyncio.get_running_loop().time() < self._trusted_until
            has_slot = self._requests.has_free_slot()
            timeout_s = SILENCE_TIMEOUT_S if has_slot else self._get_stall_timeout_s()
            needs_step_time = has_slot and self._requests.needs_step_time
            needs_canary = needs_step_time or list_late_streams(self._requests)
            is_canary_due = needs_canary and self._can_send_canary()
            if not is_trusted and (is_canary_due or self._is_stalled(timeout_s)):
                return
            clock = self._host.clock
            listed_s = (clock.get_time() - self._listed_at) / clock.time_scale
            if self._requests.received_at > started_at and listed_s < STREAMING_PROBE_INTERVAL_S:
                continue
            error = await self._probe_model_list()
            has_tokens = self._requests.received_at > started_at
            if error is not None and not has_tokens and (not is_trusted or error.is_unreachable()):
                return

    async def _check_server(self) -> tuple[bool, ServerError | None]:
        """Return whether the server is known to work, and any reason to suspect it.

        Raises `StallError` at the stall deadline.
        """
        requests, started_at = self._requests, self._host.clock.get_time()
        if is_sent := self._can_send_canary():
            result = await self._send_canary(started_at)
            if result.is_answered:
                return True, None
            error = result.error
            is_working = requests.has_worked_since(started_at)
            if error is None and requests.received_at > started_at:
                requests.canary_queued_at = started_at
        else:
            error = await self._probe_model_list() or self._get_back_off_error()
            is_working = not self._is_stalled(SILENCE_TIMEOUT_S)
        can_be_busy = error is None or (error.is_overload() and not self._engine.is_suspected)
        if is_working and can_be_busy:
            if is_sent:
                requests.record_work(started_at)
                self._trust_server()
            return not is_sent, None
        stall = StallError(f"no token for a test request in {CANARY_TIMEOUT_S:g} s")
        if not requests.by_attempt:
            return False, error or stall
        if not is_working and await self._is_work_visible(error, is_sent):
            if self._is_stalled(self._get_stall_timeout_s()):
                raise stall if is_sent else StallError("it has shown no work")
        elif is_sent and can_be_busy:
            self._trust_server()
        if error is not None and not (error.is_overload() and self._can_be_full()):
            return False, error
        is_silent = self._is_stalled(AMBIGUOUS_SILENCE_TIMEOUT_S) and requests.has_free_slot()
        if is_silent and self._has_other_engines():
            return False, ServerError(f"it has shown no work for {AMBIGUOUS_SILENCE_TIMEOUT_S:g} s")
        return False, None

    def _can_send_canary(self) -> bool:
        """llama.cpp fails all of its requests when one overflows the cache that its slots share."""
        requests, info = self._requests, self._info
        if self._get_back_off_error() is not None:
            return False
        if info.kind != "llama.cpp" or not requests.by_attempt:
            return True
        used_tokens = requests.bound_context_tokens(self._host.clock.get_time())
        return used_tokens + CANARY_CONTEXT_TOKENS <= (info.context_tokens or math.inf)

    def _get_back_off_error(self) -> ServerError | None:
        is_backing_off = self._host.clock.get_time() < self._engine.backs_off_until
        return self._back_off_error if is_backing_off else None

    async def _send_canary(self, started_at: float) -> CanaryResult:
        requests, clock = self._requests, self._host.clock

        def has_other_work() -> bool:
            return bool(requests.by_attempt) or requests.received_at >= started_at

        model = self._get_probe_model()
        result = await send_canary(self._client, self._info, has_other_work, model)
        if model and (error := result.error) and not (error.is_overload() and has_other_work()):
            requests.latest_variant = ""  # The failure can be that of one variant.
            result = await send_canary(self._client, self._info, has_other_work, "")
        requests.needs_step_time = False
        self.back_off(result.error)
        if result.has_tokens:
            requests.canary_sent_at = started_at
        if result.step_s is not None:
            accept_step_time = partial(
                self._engine.accept_step_time, result.step_s * clock.time_scale
            )
            self._host.update_engine(self._engine, accept_step_time)
        if result.is_answered:
            requests.record_work(clock.get_time())
            self._trust_server()
        return result

    async def _is_work_visible(self, probe_error: ServerError | None, is_canary_sent: bool) -> bool:
        """Return whether a server that has shown no work would have shown any that it did."""
        requests = self._requests
        is_prefilling = has_unmeasured_prefill(requests, self._host.clock.get_time())
        if requests.reported_running_count and not is_prefilling:
            return True
        if probe_error is not None or not is_canary_sent:
            return probe_error is not None and probe_error.is_unanswered()
        has_reports = requests.reported_running_count == 0 or requests.block_stored_at > -math.inf
        if (has_reports or not self._can_be_full()) and not is_prefilling:
            return True
        error = await self._probe_model_list()
        return error is not None and error.is_unanswered()

    def _can_be_full(self) -> bool:
        """Return whether opaque requests can keep a canary from running."""
        requests = self._requests
        # With the lowest priority, it also waits behind a request for which the cache is too full.
        can_wait = self._info.priority_sign and len(requests.by_attempt) > 1
        has_stated_slot = len(requests.by_attempt) < requests.slots.max_count < math.inf
        if has_stated_slot and not can_wait:
            return False
        return has_silent_decode(requests, self._host.clock.get_time())

    async def _probe_model_list(self) -> ServerError | None:
        return self._apply_model_list(await self._fetch_model_list())

    async def _fetch_model_list(self) -> ModelListing:
        started_at = self._host.clock.get_time()
        try:
            self._model.check_name(self._info.model)
            select_model(models := await fetch_models(self._client), self._info.model)
        except ServerError as error:
            return ModelListing(started_at, error)
        return ModelListing(started_at, models)

    def _apply_model_list(self, listing: ModelListing) -> ServerError | None:
        started_at, result = listing
        if isinstance(result, ServerError):
            return self._disqualify(result) if isinstance(result, ModelMismatchError) else result
        if started_at < self._listed_at:
            return None
        self._listed_at = started_at
        earlier_variants = self._info.variants
        update_variants(self._info, result)
        if self._info.variants != earlier_variants:
            self._model.record_variants(self._info)
            self._report_offer()
        return None

    def _report_offer(self) -> None:
        """Tell the shards the server's variants and capabilities."""
        variants = tuple(self._info.variants)
        self._host.update_engine(self._engine, partial(self._engine.set_variants, variants))

    def _get_probe_model(self) -> str:
        """llama.cpp's router, for one, unloads its model for a request that names another."""
        variant = self._requests.latest_variant if self._has_independent_variants() else ""
        return self._info.variants.get(variant, "")

    def _has_independent_variants(self) -> bool:
        """Those of vLLM and SGLang run together, and share their server's options."""
        return self._info.kind not in ("vllm", "sglang")

    def _disqualify(self, error: ServerError) -> ServerError:
        self._disqualification = error
        self._has_failure.set()
        self._set_suspicion(error)
        return error

    def _set_suspicion(self, reason: ServerError | None) -> None:
        engine = self._engine
        if engine.is_suspected != (reason is not None):
            if reason is not None:
                logger.warning("%s gets no new requests: %s", engine.spec.name, reason)
            self._host.update_engine(engine, partial(engine.set_suspected, reason is not None))
            self._host.apply_suspicion(engine)

    def _trust_server(self) -> None:
        self._trusted_until = asyncio.get_running_loop().time() + CANARY_TIMEOUT_S

    def _has_other_engines(self) -> bool:
        return self._host.has_other_engines(self._engine)

    def _get_stall_timeout_s(self) -> float:
        ratio = 1 if self._has_other_engines() else SOLE_SERVER_STALL_RATIO
        return ratio * self._stall_timeout_s

    def _is_stalled(self, timeout_s: float) -> bool:
        clock = self._host.clock
        return is_stalled(self._requests, timeout_s * clock.time_scale, clock.get_time())
