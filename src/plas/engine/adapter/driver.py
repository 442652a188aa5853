"""Keeps a server, or one rank of it, enrolled while it is healthy and serves the host's model."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, NamedTuple

from plas.engine.adapter.client import ServerClient, ServerError
from plas.engine.adapter.discovery import (
    Model,
    ProbeRejectedError,
    discover_server,
    send_plain_probe,
)
from plas.engine.adapter.enrolment import Enrolment
from plas.engine.adapter.fleet_model import FleetModel
from plas.engine.adapter.health import PROBE_INTERVAL_S, STALL_TIMEOUT_S, StallError
from plas.engine.adapter.server_info import ServerInfo, ServerSettings
from plas.engine.adapter.variants import restore_evicted_variants
from plas.engine.host.server import DRAIN_POLL_INTERVAL_S, EngineHost
from plas.protocol.engines import EngineSpec
from plas.runtime.config import ClusterConfig

STABLE_ENROLMENT_S = 600.0
"""A fault within this many wall seconds of an enrolment counts as a repetition of the last one."""
MAX_REJOIN_DELAY_S = 8.0
REJECTED_PROBE_TIMEOUT_S = 60.0
"""A generic server that rejects the probe rejoins after this many wall seconds, since it can accept
its clients' requests. If it rejects one, it leaves again, and another server gets that call."""

logger = logging.getLogger(__name__)


class Target(NamedTuple):
    """The server or rank that one enrolment uses."""

    client: ServerClient
    settings: ServerSettings
    model: Model


class EngineDriver:
    def __init__(
        self,
        host: EngineHost,
        config: ClusterConfig,
        *,
        spec: EngineSpec,
        url: str,
        model: FleetModel,
        find_target: Callable[[], Awaitable[Target | None]],
    ) -> None:
        """`find_target` raises `ServerError`, or returns None if the engine no longer exists."""
        self._host = host
        self._config = config
        self._spec = spec
        self._url = url
        self._model = model
        self._find_target = find_target
        self._client: ServerClient | None = None
        self._is_target_current = False
        self._enrolment: Enrolment | None = None
        self._is_draining = False
        self._previous_info: ServerInfo | None = None

    def apply_config(self, config: ClusterConfig) -> None:
        self._config = config
        if self._enrolment is not None:
            self._enrolment.apply_config(config)

    async def drain(self, timeout_s: float) -> None:
        """Let the server finish its calls, and remove it from the host. Cancel `run` afterwards."""
        self._is_draining = True
        await self._end_enrolment(self._enrolment, timeout_s)

    def cancel_drain(self) -> None:
        """Call this after cancelling `drain`."""
        self._is_draining = False
        if self._enrolment is not None and self._is_target_current:
            self._host.cancel_engine_drain(self._enrolment.engine)

    def discard_target(self, timeout_s: float) -> Coroutine[Any, Any, None]:
        """Make the driver find its target again. Return the drain of the present one."""
        self._is_target_current = False
        return self._end_enrolment(self._enrolment, timeout_s)

    async def _end_enrolment(self, enrolment: Enrolment | None, timeout_s: float) -> None:
        if enrolment is not None:
            await self._host.drain_engine(enrolment.engine, timeout_s)
            enrolment.stop()
            while self._enrolment is enrolment:
                await asyncio.sleep(DRAIN_POLL_INTERVAL_S)

    async def run(self) -> None:
        """Run until cancelled or drained, or until the engine no longer exists."""
        stall_timeout_s, rejoin_delay_s = STALL_TIMEOUT_S, 0.0
        loop, fault = asyncio.get_running_loop(), None
        try:
            await asyncio.sleep(PROBE_INTERVAL_S)  # The model table arrives meanwhile.
            while (info := await self._wait_until_healthy(fault)) is not None:
                assert self._client is not None
                self._enrolment = enrolment = Enrolment(
                    self._host,
                    self._config,
                    self._client,
                    spec=self._spec,
                    info=info,
                    model=self._model,
                    stall_timeout_s=stall_timeout_s,
                )
                self._log_enrolment(info, enrolment.engine.spec)
                enrolled_at = loop.time()
                fault = await enrolment.serve()
                self._enrolment, self._previous_info = None, info
                self._client.pool.close()  # They can lead to a server that has been replaced.
                if self._is_draining:
                    return
                logger.warning("server %s has left the fleet: %s", self._url, fault)
                if loop.time() - enrolled_at > STABLE_ENROLMENT_S:
                    stall_timeout_s, rejoin_delay_s = STALL_TIMEOUT_S, 0.0
                if isinstance(fault, StallError):
                    stall_timeout_s *= 2  # The server can be slower than any measurement shows.
                rejoin_delay_s = min(2 * rejoin_delay_s or PROBE_INTERVAL_S, MAX_REJOIN_DELAY_S)
                await asyncio.sleep(max(rejoin_delay_s, fault.retry_after_s))
        finally:
            self._enrolment = None
            self._replace_client(None)

    def _replace_client(self, client: ServerClient | None) -> None:
        if self._client is not None:
            self._client.pool.close()
        self._client = client

    async def _wait_until_healthy(self, fault: ServerError | None) -> ServerInfo | None:
        logged_error = ""
        started_at = (loop := asyncio.get_running_loop()).time()
        while True:
            try:
                if (target := await self._find_target()) is None:
                    return None
                client, settings, model = target
                self._replace_client(client)
                self._url, self._is_target_current = settings.url, True
                isolates_tenants = bool(self._config.auth.api_keys)
                info = await discover_server(client, settings, model, isolates_tenants)
                info.discard_invalid_values()
                restore_evicted_variants(info, self._previous_info)
                if fault is not None:
                    await self._confirm_recovery(client, info, fault, loop.time() - started_at)
                if self._host.is_draining or self._is_draining:
                    while self._host.is_draining or self._is_draining:
                        await asyncio.sleep(PROBE_INTERVAL_S)
                    continue
                self._model.check_name(info.model)
                if self._is_target_current:
                    return info
            except ServerError as error:
                if str(error) != logged_error:
                    logged_error = str(error)
                    logger.warning("server %s is not enrolled: %s", self._url, error)
                await asyncio.sleep(max(PROBE_INTERVAL_S, error.retry_after_s))

    async def _confirm_recovery(
        self, client: ServerClient, info: ServerInfo, fault: ServerError, elapsed_s: float
    ) -> None:
        try:
            await send_plain_probe(client, info)
        except ProbeRejectedError:
            # An unknown server can reject the probe and still accept its clients' requests.
            is_excluded = (
                isinstance(fault, ProbeRejectedError) and elapsed_s < REJECTED_PROBE_TIMEOUT_S
            )
            if is_excluded and self._host.count_model_engines(info.model):
                raise

    def _log_enrolment(self, info: ServerInfo, spec: EngineSpec) -> None:
        logger.info(
            "server %s is enrolled as %s: kind %s, model %s, context_tokens %s, cache_tokens %d, "
            "max_num_seqs %d",
            *(self._url, spec.name, info.kind, spec.model),
            *(spec.context_tokens, spec.cache_tokens, spec.max_num_seqs),
        )
        for warning in info.warnings:
            logger.warning("server %s %s", self._url, warning)
