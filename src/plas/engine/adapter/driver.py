"""Keeps one real server enrolled in a host while it is up, and performs its engine's I/O."""

import asyncio
import hmac
import logging
from collections.abc import Coroutine
from functools import partial
from typing import Any

import msgspec

from plas.engine.adapter.attempt import Outcome
from plas.engine.adapter.chunks import Chunk
from plas.engine.adapter.client import InvalidRequestError, Model, ServerClient, ServerError
from plas.engine.adapter.engine import ServerEngine
from plas.engine.adapter.requests import (
    RequestBuilder,
    ServerKind,
    assemble_conversation,
    check_nesting,
)
from plas.engine.host.server import EngineHost
from plas.protocol.engines import CONTEXT_OVERFLOW_PREFIX, Dispatch, EngineSpec
from plas.runtime.config import ClusterConfig

PROBE_INTERVAL_S = 0.5
MAX_PROBE_TIMEOUT_COUNT = 3

logger = logging.getLogger(__name__)


class ServerSettings(msgspec.Struct, frozen=True):
    url: str
    kind: ServerKind = "generic"
    model: str | None = None
    api_key: str | None = None
    concurrency: int = 32


class ServerDriver:
    """Implements the `Server` of a `ServerEngine`. Each enrolment has a new engine."""

    _engine: ServerEngine

    def __init__(
        self,
        host: EngineHost,
        config: ClusterConfig,
        spec: EngineSpec,
        settings: ServerSettings,
        shard: int,
    ) -> None:
        self._host = host
        self._config = config
        self._spec = spec
        self._settings = settings
        self._shard = shard
        self._client = ServerClient(settings.url, settings.api_key)
        self._tasks: dict[int, asyncio.Task[None]] = {}
        self._task_group = asyncio.TaskGroup()

    async def run(self) -> None:
        """Run until cancelled."""
        try:
            async with self._task_group:
                while True:
                    self._enrol_server(await self._wait_until_up())
                    self._remove_server(await self._wait_until_down())
        finally:
            await self._client.close()

    def load_conversation(self, dispatch: Dispatch) -> None:
        self._start_operation(dispatch, self._load_conversation(dispatch))

    def send_request(self, dispatch: Dispatch, body: dict[str, Any]) -> None:
        self._start_operation(dispatch, self._send_request(dispatch, body))

    def cancel_operation(self, attempt_id: int) -> None:
        if (task := self._tasks.pop(attempt_id, None)) is not None:
            task.cancel()

    async def _wait_until_up(self) -> Model:
        logged_error = ""
        while True:
            try:
                model = await self._client.fetch_model(self._settings.model)
                if not self._host.is_draining:
                    return model
            except ServerError as error:
                if str(error) != logged_error:
                    logged_error = str(error)
                    logger.warning("waiting for the server of %s: %s", self._spec.name, error)
            await asyncio.sleep(PROBE_INTERVAL_S)

    async def _wait_until_down(self) -> str:
        """Return the cause. A busy server can be slow to answer, so timeouts must repeat."""
        timeout_count = 0
        while True:
            await asyncio.sleep(PROBE_INTERVAL_S)
            try:
                await self._client.fetch_model(self._settings.model)
                timeout_count = 0
            except ServerError as error:
                timeout_count += 1
                is_timeout = isinstance(error.__cause__, TimeoutError)
                if not is_timeout or timeout_count >= MAX_PROBE_TIMEOUT_COUNT:
                    return str(error)

    def _enrol_server(self, model: Model) -> None:
        self._engine = ServerEngine(
            self._spec,
            self,
            RequestBuilder(self._settings.kind, model.id),
            self._settings.concurrency,
            model.get_context_tokens() or self._config.limits.context_tokens,
            self._config.policy.promotion_threshold_s,
            self._get_cache_salt,
        )
        self._host.add_engine(self._engine, self._shard)
        logger.info("%s joined shard %d with model %s", self._spec.name, self._shard, model.id)

    def _remove_server(self, reason: str) -> None:
        logger.warning("the server of %s is down: %s", self._spec.name, reason)
        self._engine.abandon_attempts(reason, self._host.clock.get_time())
        self._shard = self._host.remove_engine(self._engine, reason)

    def _get_cache_salt(self, tenant: str) -> str | None:
        if not self._config.auth.api_keys:
            return None
        return hmac.new(self._config.secret.encode(), tenant.encode(), "sha256").hexdigest()

    def _start_operation(self, dispatch: Dispatch, operation: Coroutine[Any, Any, None]) -> None:
        self._tasks[dispatch.attempt_id] = self._task_group.create_task(operation)

    async def _load_conversation(self, dispatch: Dispatch) -> None:
        prompt = await self._host.fetch_prompt(dispatch)
        del self._tasks[dispatch.attempt_id]
        try:
            conversation = assemble_conversation(prompt.parts)
            check_nesting(conversation, dispatch.sampling)
            update = partial(self._engine.accept_conversation, dispatch.attempt_id, conversation)
        except RecursionError:
            reason = "the JSON of the request is nested too deeply"
            update = partial(self._engine.end_attempt, dispatch.attempt_id, "failed", reason)
        self._host.update_engine(self._engine, update)

    async def _send_request(self, dispatch: Dispatch, body: dict[str, Any]) -> None:
        engine, attempt_id, task = self._engine, dispatch.attempt_id, asyncio.current_task()

        def deliver_chunk(chunk: Chunk, now: float) -> None:
            # A cancellation takes effect at the next suspension, and buffered chunks cause none.
            if self._tasks.get(attempt_id) is task:
                engine.accept_chunk(attempt_id, chunk, now)

        def deliver_end(now: float) -> None:
            if self._tasks.get(attempt_id) is task:
                del self._tasks[attempt_id]
                engine.end_attempt(attempt_id, outcome, reason, now)

        outcome: Outcome = "completed"
        reason = ""
        try:
            await self._client.stream_completion(
                body, lambda chunk: self._host.update_engine(engine, partial(deliver_chunk, chunk))
            )
        except InvalidRequestError as error:
            prefix = CONTEXT_OVERFLOW_PREFIX if error.is_context_overflow() else ""
            outcome, reason = "failed", f"{prefix}the server refused the request: {error}"
        except ServerError as error:
            # If the server is down, this wait ends with its removal, so no retry is sent to it.
            await asyncio.sleep(2 * PROBE_INTERVAL_S)
            outcome, reason = "lost", f"the server failed: {error}"
            logger.warning("a request to %s failed", self._spec.name)
        self._host.update_engine(engine, deliver_end)
