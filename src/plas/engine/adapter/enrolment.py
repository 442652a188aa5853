"""Performs the I/O of a `ServerEngine` from the enrolment of its server to its removal."""

import asyncio
import hmac
import logging
import math
import weakref
from collections import Counter
from collections.abc import Callable, Coroutine
from functools import lru_cache, partial
from typing import Any

import msgspec

from plas.engine.adapter.chunks import Chunk
from plas.engine.adapter.client import (
    MAX_BUFFER_BYTES,
    OutputError,
    RequestAbortedError,
    ResponseTooLargeError,
    ServerClient,
    ServerError,
)
from plas.engine.adapter.connection import Connection
from plas.engine.adapter.conversation import (
    Conversation,
    InvalidPromptError,
    build_conversation,
)
from plas.engine.adapter.discovery import ProbeRejectedError, probe_cache_salt
from plas.engine.adapter.engine import ServerEngine
from plas.engine.adapter.fleet_model import FleetModel
from plas.engine.adapter.gauges import fetch_load
from plas.engine.adapter.health import CircuitBreaker
from plas.engine.adapter.kv_events import KvEvent
from plas.engine.adapter.load_tracker import POLL_INTERVAL_S, LoadTracker
from plas.engine.adapter.name_resolver import NameResolver
from plas.engine.adapter.prompt_loader import REQUEST_COST_BYTES, PromptLoader
from plas.engine.adapter.request_relaxer import BUDGET_OPTION, RequestRelaxer
from plas.engine.adapter.requests import Request, encode_request_pieces, find_repeated_prefill
from plas.engine.adapter.server_info import ServerInfo
from plas.engine.adapter.server_load import ServerLoad
from plas.engine.adapter.shared_probe import SharedProbe
from plas.engine.adapter.slot_probe import SlotProbe
from plas.engine.adapter.slots import QUEUED_DELAY_S, REJECTED_DELAY_S
from plas.engine.adapter.stream_poller import StreamPoller
from plas.engine.adapter.subscriber import receive_kv_events
from plas.engine.adapter.token_count import TokenCounter
from plas.engine.host.poll_timer import compute_tick_delay_s
from plas.engine.host.response_gate import MIN_LARGE_BYTES, Permit
from plas.engine.host.server import EngineHost
from plas.protocol.capabilities import TOOLS_CAPABILITY, UNANNOUNCED_TOOLS_CAUSE
from plas.protocol.engines import (
    CONTEXT_OVERFLOW_PREFIX,
    OVERLOAD_STATUSES,
    UNLISTED_VARIANT_CAUSE,
    CountPrompt,
    Dispatch,
    EngineSpec,
    Outcome,
)
from plas.protocol.media_urls import find_media_error
from plas.protocol.statistics import SERVER_FAILURE_PREFIX
from plas.protocol.tiers import TierEstimate
from plas.runtime.config import ClusterConfig

BUSY_RETRY_INTERVAL_S = 0.5
MAX_BUSY_RETRY_COUNT = 2
MAX_ABORTED_REQUEST_COUNT = 32
"""Beyond this many discarded requests of a call, a server's abort counts as an error, and a 503
before a failed canary as a crash."""
MAX_REFUSAL_DELAY_S = 1.0
"""Wall seconds after which a generic server's 503 shows that it had accepted the request."""
PAUSE_WINDOW_S = 2.0
"""Wall seconds after a server's abort in which its 503 shows a pause, and not that it is full."""
SALT_TEST_RETRY_INTERVAL_S = 5.0
TOKEN_DATA_OVERFLOW_CAUSE = (
    f"the log probabilities and token IDs exceed {MAX_BUFFER_BYTES} bytes; lower `top_logprobs` or "
    "the limit of output tokens"
)

logger = logging.getLogger(__name__)


@lru_cache(maxsize=4096)
def _derive_salt(secret: str, tenant: str) -> str:
    return hmac.digest(secret.encode(), tenant.encode(), "sha256").hex()


def _log_tier_change(spec: EngineSpec, previous: TierEstimate) -> None:
    for contexts, has_tier, had_tier in (
        ("its evicted contexts", spec.tiers.has_local_tier, previous.has_local_tier),
        ("other servers' contexts", spec.tiers.is_shared, previous.is_shared),
    ):
        if has_tier and not had_tier:
            logger.info("%s loads %s from a tier", spec.name, contexts)
        elif had_tier and not has_tier:
            logger.warning("%s no longer loads %s faster than it recomputes", spec.name, contexts)


class Enrolment:
    """Implements the `Server` of `engine`."""

    def __init__(
        self,
        host: EngineHost,
        config: ClusterConfig,
        client: ServerClient,
        *,
        spec: EngineSpec,
        info: ServerInfo,
        model: FleetModel,
        stall_timeout_s: float,
    ) -> None:
        self.engine = ServerEngine(
            spec,
            info,
            self,
            settings=config.policy,
            limits=config.limits,
            time_scale=config.time_scale,
        )
        self._host = host
        self._client = client
        self._info = info
        self._model = model
        self._breaker = CircuitBreaker(
            host, self.engine, client, info=info, model=model, stall_timeout_s=stall_timeout_s
        )
        self._names = NameResolver(host, client, info, self._breaker)
        self._tasks: dict[int, asyncio.Task[None]] = {}
        self._load_probe = SharedProbe(self._poll_load)
        self._slot_probe = SlotProbe(host, self.engine, client, info)
        self._poller = StreamPoller(self.engine)
        self._count_tasks: set[asyncio.Task[None]] = set()
        self._busy_counts: Counter[int] = Counter()
        self._aborted_at = -math.inf
        self._task_group = asyncio.TaskGroup()
        self._is_stopped = asyncio.Event()
        self._has_new_request = asyncio.Event()
        self._expects_isolation = asyncio.Event()
        """The host's file has API keys, or a call has come from a gateway that has them."""
        self.apply_config(config)

    def apply_config(self, config: ClusterConfig) -> None:
        """Use the secret and the limits of `config` for the requests that follow."""
        self._config, self.engine.limits = config, config.limits
        self._token_counter = TokenCounter(self._client, self._info, config.limits.context_tokens)
        self._relaxer = RequestRelaxer(self._info, self._token_counter, config.limits)
        if config.auth.api_keys:
            self._expects_isolation.set()

    async def serve(self) -> ServerError:
        """Join the host and serve until a fault, which is returned.

        After an exception, the engine's state is unknown, so its attempts count as lost.
        """
        try:
            return await self._serve_until_fault()
        except Exception:
            self._names.cancel_lookups()
            self._host.remove_engine(self.engine, f"{SERVER_FAILURE_PREFIX}its adapter has failed")
            raise

    async def _serve_until_fault(self) -> ServerError:
        failure = asyncio.Future[Exception]()
        failure.add_done_callback(lambda _: self.stop())
        async with self._task_group:
            self._model.record_variants(self._info)
            self._host.add_engine(self.engine, failure.set_result)
            subscription = self._task_group.create_task(self._subscribe_to_events())
            polling = self._task_group.create_task(self._follow_load())
            slot_test = self._task_group.create_task(self._slot_probe.measure_on_demand())
            salt_test = self._task_group.create_task(self._test_cache_salt())
            check = self._task_group.create_task(self._breaker.wait_for_fault())
            check.add_done_callback(lambda _: self.stop())
            await self._is_stopped.wait()
            if failure.done():
                raise failure.result()
            fault = check.result() if check.done() else ServerError("it has been removed")
            for task in (check, subscription, polling, slot_test, salt_test, *self._count_tasks):
                task.cancel()
            self._names.cancel_lookups()
            reason = f"{SERVER_FAILURE_PREFIX}{fault}"
            self.engine.abandon_attempts(reason, self._host.clock.get_time())
            self._host.remove_engine(self.engine, reason)
            return fault

    def stop(self) -> None:
        """Make `serve` return. Other engines retry the open calls."""
        self._is_stopped.set()

    def load_conversation(self, dispatch: Dispatch) -> None:
        loader = PromptLoader(self._host, dispatch, self._info.kind == "vllm")
        self._start_operation(dispatch, self._load_conversation(dispatch, loader))

    def send_request(self, dispatch: Dispatch, request: Request) -> None:
        self._has_new_request.set()
        self._breaker.end_idle_interval()
        self._start_operation(dispatch, self._send_request(dispatch, request))

    def count_prompt(self, command: CountPrompt) -> None:
        async def report_count() -> None:
            is_isolated = self._expects_isolation.is_set()
            salt = self._compute_salt(command.tenant) if is_isolated else None
            self._host.report_count(await self._token_counter.answer_command(command, salt))

        self._count_tasks.add(task := self._task_group.create_task(report_count()))
        task.add_done_callback(self._count_tasks.discard)

    def cancel_operation(self, attempt_id: int) -> None:
        self._busy_counts.pop(attempt_id, None)
        if (connection := self._poller.remove_stream(attempt_id)) is not None:
            connection.read()  # A cancellation counts the unread output.
        if (task := self._tasks.pop(attempt_id, None)) is not None:
            task.cancel()

    def _start_operation(self, dispatch: Dispatch, operation: Coroutine[Any, Any, None]) -> None:
        self._tasks[dispatch.attempt_id] = self._task_group.create_task(operation)

    def _end_operation(self, attempt_id: int, answer: Callable[[float], None]) -> None:
        def deliver_answer(now: float) -> None:
            # The host first advances the engine, which can cancel the operation.
            if self._tasks.get(attempt_id) is asyncio.current_task():
                del self._tasks[attempt_id]
                answer(now)

        self._host.update_engine(self.engine, deliver_answer)

    def _end_attempt(
        self, attempt_id: int, outcome: Outcome, reason: str, status: int | None = None
    ) -> None:
        answer = partial(self.engine.end_attempt, attempt_id, outcome, reason, status=status)
        self._end_operation(attempt_id, answer)

    async def _subscribe_to_events(self) -> None:
        def deliver_events(events: list[KvEvent] | None) -> None:
            self._host.update_engine(self.engine, partial(self.engine.accept_kv_events, events))

        if self._info.kv_event_endpoint is not None:
            await receive_kv_events(self._info.kv_event_endpoint, deliver_events)

    async def _follow_load(self) -> None:
        engine, clock = self.engine, self._host.clock
        tracker, tiers = LoadTracker(engine.requests, clock.time_scale), engine.spec.tiers
        while True:
            if not (engine.requests.by_attempt or tracker.needs_load(clock.get_time())):
                self._has_new_request.clear()
                await self._has_new_request.wait()
            await asyncio.sleep(compute_tick_delay_s(POLL_INTERVAL_S))
            now = clock.get_time()
            if tracker.needs_load(now) or engine.recomputes.can_exceed_cache(now):
                load, slot_count = await self._poll_load(), engine.requests.slots.count
                if step_s := tracker.record_load(load, clock.get_time()):
                    self._host.update_engine(engine, partial(engine.accept_step_time, step_s))
                elif engine.requests.slots.count > slot_count:
                    self._host.update_engine(engine, engine.advance)
            _log_tier_change(engine.spec, tiers)
            tiers = engine.spec.tiers

    async def _poll_load(self) -> ServerLoad | None:
        polled_at, open_count = self._host.clock.get_time(), len(self.engine.requests.by_attempt)
        load = await fetch_load(self._client, self._info.kind, open_count)
        self.engine.recomputes.record_load(load, polled_at)
        return load

    async def _test_cache_salt(self) -> None:
        await self._expects_isolation.wait()
        while self._info.is_cache_salt_untested:
            try:
                await probe_cache_salt(self._client, self._info)
            except ServerError:
                await asyncio.sleep(SALT_TEST_RETRY_INTERVAL_S)
            else:
                if self._info.needs_tenant_marker:
                    logger.warning("%s %s", self.engine.spec.name, self._info.warnings[-1])

    async def _resolve_variant(self, dispatch: Dispatch) -> None:
        """Set `dispatch.variant` if the shard has not known it. Raises `ServerError`."""
        if dispatch.variant or (name := dispatch.model_name) in ("", self._info.model):
            return
        is_known = self._model.is_variant(self._info, name)
        if is_known or await self._names.is_adapter(name, dispatch.is_streaming):
            dispatch.variant = name

    async def _load_conversation(self, dispatch: Dispatch, loader: PromptLoader) -> None:
        attempt_id = dispatch.attempt_id
        if not dispatch.sampling.shares_cache:
            self._expects_isolation.set()
        try:
            prompt = await loader.load_prompt()
            await self._resolve_variant(dispatch)
        except InvalidPromptError as error:
            self._end_attempt(attempt_id, "failed", str(error), 400)
            return
        except ProbeRejectedError as error:
            self._end_attempt(attempt_id, "failed", f"the server rejected the model: {error}", 400)
            return
        except ServerError as error:
            self._end_attempt(attempt_id, "errored", f"{SERVER_FAILURE_PREFIX}{error}")
            return
        if self._reject_unlisted_variant(dispatch):
            return
        try:
            auth = self._config.auth  # A gateway checks only the messages that are new.
            if auth.api_keys and (
                cause := find_media_error(prompt.media_sources, auth.allowed_media_hosts)
            ):
                raise InvalidPromptError(cause)
            conversation = build_conversation(prompt, dispatch.sampling.options)
            if self._has_unannounced_tools(dispatch, conversation):
                self._end_attempt(attempt_id, "aborted", UNANNOUNCED_TOOLS_CAUSE)
                return
            if dispatch.sampling.is_text_completion:
                conversation.join_text_prompt()
            conversation.variant_model = self._info.variants.get(dispatch.variant, "")
            if budget_tokens := dispatch.sampling.thinking_budget_tokens:
                conversation.options.setdefault(BUDGET_OPTION, msgspec.Raw(b"%d" % budget_tokens))
            if self._info.kind != "llama.cpp":  # It accepts any `max_tokens`.
                conversation.has_exact_max_tokens = dispatch.sampling.has_exact_max_tokens
            salt = self._get_tenant_salt(dispatch)
            overflow = await self._token_counter.enforce_limit(dispatch, conversation, salt)
        except InvalidPromptError as error:
            self._end_attempt(attempt_id, "failed", str(error), 400)
            return
        if overflow:
            self._end_attempt(attempt_id, "failed", CONTEXT_OVERFLOW_PREFIX + overflow, 400)
        else:
            answer = partial(self.engine.accept_conversation, attempt_id, conversation)
            self._end_operation(attempt_id, answer)

    async def _send_request(self, dispatch: Dispatch, request: Request) -> None:
        # Sending a token takes about as long as decoding a byte.
        await self._host.prompt_budget.reserve(REQUEST_COST_BYTES + dispatch.prompt_tokens)
        attempt_id, sent_at = dispatch.attempt_id, self._host.clock.get_time()
        permit = Permit(self._host.response_gate, dispatch.engine, attempt_id, dispatch.tenant)
        try:
            answered_at = await self._stream_completion(dispatch, request, permit)
        except InvalidPromptError as error:
            self.engine.fail_request(attempt_id, "none", self._host.clock.get_time())
            self._end_attempt(attempt_id, "failed", str(error), 400)
        except ServerError as error:
            extent = error.get_work_extent()
            if error.status == 503 and self._info.kind == "sglang":
                extent = "elapsed"  # It also aborts running requests with this status.
            salt = self._get_tenant_salt(dispatch)
            try:
                is_relaxed = await self._relaxer.relax_request(dispatch, request, error, salt)
            except ServerError as overflow:
                is_relaxed, error = False, overflow
            if is_relaxed:
                answer = partial(self.engine.replace_request, attempt_id, request.max_tokens)
                self._end_operation(attempt_id, answer)
            else:
                self.engine.fail_request(attempt_id, extent, self._host.clock.get_time())
                if dispatch.variant and error.status in (400, 404):
                    await self._breaker.check_variant(dispatch.variant)
                if request.conversation.offers_tools():
                    await self._breaker.check_tools(error, dispatch.variant)
                if (
                    isinstance(error, ResponseTooLargeError)
                    and dispatch.sampling.returns_token_data
                ):
                    self._end_attempt(attempt_id, "failed", TOKEN_DATA_OVERFLOW_CAUSE, 400)
                elif not self._reject_unlisted_variant(dispatch):
                    await self._handle_error(dispatch, error, sent_at)
        else:
            await self._complete_request(dispatch, request, answered_at)
        finally:
            permit.close()

    async def _complete_request(
        self, dispatch: Dispatch, request: Request, answered_at: float
    ) -> None:
        attempt_id = dispatch.attempt_id
        open_request = self.engine.requests.by_attempt[attempt_id]
        completion = open_request.attempt.output.completion
        budget_tokens = dispatch.sampling.thinking_budget_tokens or 0
        rejection = request.conversation.budget_rejection
        if self.engine.recomputes.needs_counter(open_request, self._host.clock.get_time()):
            await self._load_probe.fetch_result()
        if error := await self._breaker.find_wrong_model(completion, dispatch.variant, answered_at):
            self._end_attempt(attempt_id, "aborted", f"{SERVER_FAILURE_PREFIX}{error}")
        elif not dispatch.variant and self._model.is_variant(self._info, dispatch.model_name):
            dispatch.variant = dispatch.model_name
            self._end_attempt(attempt_id, "aborted", "a server now lists the requested name")
        elif rejection and completion.count_reasoning_tokens() > budget_tokens:
            reason = f"the reasoning exceeds budget_tokens ({budget_tokens}), which the server"
            self.engine.fail_request(attempt_id, "complete", self._host.clock.get_time())
            self._end_attempt(attempt_id, "failed", f"{reason} rejects: {rejection}", 400)
        else:
            self._busy_counts.pop(attempt_id, None)
            if not dispatch.variant:
                self._info.are_tools_tested |= request.conversation.offers_tools()
            self._end_operation(attempt_id, partial(self.engine.complete_request, attempt_id))
            self._host.flush_first_call(dispatch)

    def _has_unannounced_tools(self, dispatch: Dispatch, conversation: Conversation) -> bool:
        """A gateway does not know a parent's tools. Release 0.5.0 would dispatch it again."""
        is_known = dispatch.sampling.offers_tools or not dispatch.model
        is_missing = TOOLS_CAPABILITY in self._info.missing_capabilities
        return is_missing and not is_known and conversation.offers_tools()

    def _reject_unlisted_variant(self, dispatch: Dispatch) -> bool:
        """Return whether the attempt has ended because the server lacks its variant."""
        if is_unlisted := dispatch.variant not in ("", *self._info.variants):
            self._end_attempt(dispatch.attempt_id, "failed", UNLISTED_VARIANT_CAUSE, 404)
        return is_unlisted

    async def _stream_completion(
        self, dispatch: Dispatch, request: Request, permit: Permit
    ) -> float:
        """Return the time of the first output, or infinity if the response has none."""
        engine, attempt_id = self.engine, dispatch.attempt_id
        # A cancelled task refers to this frame, so a strong reference would leak the prompt.
        get_task = weakref.ref(self._tasks[attempt_id])
        get_time, sampling = self._host.clock.get_time, dispatch.sampling
        prefill = find_repeated_prefill(request, self._info)
        open_request = engine.requests.by_attempt[attempt_id]
        output = open_request.attempt.output
        completion = output.completion
        connections: list[Connection] = []
        answered_at = math.inf

        def deliver_chunk(chunk: Chunk) -> None:
            nonlocal answered_at
            if prefill is not None:
                chunk.remove_message_prefix(prefill)
            # A cancelled request stays open until its task runs again.
            if self._tasks.get(attempt_id) is not get_task():
                return
            if sampling.returns_token_data:
                self._collect_tokens(attempt_id, chunk, sampling.is_text_completion)
            needs_update = engine.accept_chunk(attempt_id, chunk, now := get_time())
            if completion.has_output and now < answered_at:
                answered_at = now
                if connections and not completion.finish_reason:
                    self._poller.add_stream(attempt_id, connections[-1])
                    self._host.add_poll(engine, self._read_streams)
                    if not dispatch.attained_service_us:  # It can be all of a short program.
                        self._breaker.start_model_probe()
            if needs_update:
                self._host.update_engine(engine, engine.advance)
                self._host.flush_first_call(dispatch)

        def record_wait() -> None:
            open_request.unread_at = get_time()

        salt = self._get_tenant_salt(dispatch)
        headers = {"X-Request-Id": sampling.request_id, "traceparent": sampling.traceparent}
        body = encode_request_pieces(request, self._info, salt)
        permit.on_wait = record_wait
        try:
            await self._client.stream_completion(
                body,
                deliver_chunk,
                headers,
                sampling.is_text_completion,
                connections.append,
                permit,
            )
            if (tokens := output.tokens) is not None and tokens.size_bytes >= MIN_LARGE_BYTES:
                self._poller.remove_stream(attempt_id)
                await permit.run_steps(tokens.encode_in_steps())
        finally:
            permit.end_reading()
            self._poller.remove_stream(attempt_id)
            # An unstreamed response is delivered in this task, which can have cancelled itself.
            if self._tasks.get(attempt_id) is not get_task():
                raise asyncio.CancelledError
        return answered_at

    def _read_streams(self) -> bool:
        if has_streams := bool(self._poller.streams):
            self._host.update_engine(self.engine, self._poller.read_streams)
        return has_streams

    def _collect_tokens(self, attempt_id: int, chunk: Chunk, is_text_completion: bool) -> None:
        tokens = self.engine.requests.by_attempt[attempt_id].attempt.output.tokens
        assert tokens is not None
        tokens.add_chunk(chunk, is_text_completion)
        if tokens.size_bytes > MAX_BUFFER_BYTES:
            raise ResponseTooLargeError

    async def _is_alive(self, attempt_id: int) -> bool:
        """Return whether a server that has refused a request still lists its models.

        A proxy also answers 503 if the request has crashed its server. Another request's error can
        end the enrolment during the probe, and must then not count against this call.
        """
        self.engine.set_refused(attempt_id, True)
        is_alive = await self._breaker.refresh_model_list() is None
        self.engine.set_refused(attempt_id, is_alive)
        return is_alive

    async def _handle_error(self, dispatch: Dispatch, error: ServerError, sent_at: float) -> None:
        attempt_id = dispatch.attempt_id
        is_abort = isinstance(error, RequestAbortedError)
        if is_abort:
            self._aborted_at = self._host.clock.get_time()
        can_be_refusal = dispatch.discarded_count < MAX_ABORTED_REQUEST_COUNT
        if is_abort and can_be_refusal and await self._is_alive(attempt_id):
            self._end_attempt(attempt_id, "aborted", f"{SERVER_FAILURE_PREFIX}{error}")
            return
        if error.is_invalid_request():
            if error.is_context_overflow():
                reason = f"{CONTEXT_OVERFLOW_PREFIX}{error}"  # Agents parse its start.
            elif fault := await self._breaker.find_general_rejection():
                self._end_attempt(attempt_id, "aborted", f"{SERVER_FAILURE_PREFIX}{fault}")
                return
            else:
                reason = f"the server rejected the request: {error}"
            self._end_attempt(attempt_id, "failed", reason, error.status)
            return
        # The message of a server can quote the prompt, so only the status is logged.
        logger.info("a request to %s failed, with status %s", self.engine.spec.name, error.status)
        requests, now = self.engine.requests, self._host.clock.get_time()
        is_rejection = error.status in OVERLOAD_STATUSES
        has_run = not is_rejection and error.get_work_extent() in ("elapsed", "unknown")
        is_paused = now - self._aborted_at < PAUSE_WINDOW_S * requests.time_scale
        if is_full := error.is_overload() and requests.had_concurrency(now) and not is_paused:
            delay_s = REJECTED_DELAY_S if is_rejection else QUEUED_DELAY_S
            requests.slots.decrease(len(requests.by_attempt), delay_s, now)
        can_retry = is_rejection and self._busy_counts[attempt_id] < MAX_BUSY_RETRY_COUNT
        self._breaker.back_off(error)
        # A request that a full server has rejected waits for a slot, and is no sign of a fault.
        if not (can_retry and (error.retry_after_s or (is_full and requests.by_attempt))):
            if is_rejection and not error.retry_after_s:
                # A proxy can list models from its configuration, also after its server's crash.
                if self._info.kind == "generic" and error.status == 503 and not is_paused:
                    can_be_refusal &= now - sent_at < MAX_REFUSAL_DELAY_S * requests.time_scale
                has_run = not (can_be_refusal and await self._is_alive(attempt_id))
            is_healthy = bool(error.retry_after_s) or await self._breaker.check_health()
            if not (can_retry and is_healthy):
                outcome: Outcome = "errored" if is_healthy else "interrupted"
                if (is_full and not is_rejection) or (not is_healthy and not has_run):
                    outcome = "aborted"
                status = error.status or (500 if isinstance(error, OutputError) else None)
                self._end_attempt(attempt_id, outcome, f"{SERVER_FAILURE_PREFIX}{error}", status)
                return
            await asyncio.sleep(BUSY_RETRY_INTERVAL_S)
        self._busy_counts[attempt_id] += 1
        retry = partial(self.engine.retry_request, attempt_id, is_overload=True)
        self._end_operation(attempt_id, retry)

    def _get_tenant_salt(self, dispatch: Dispatch) -> str | None:
        return None if dispatch.sampling.shares_cache else self._compute_salt(dispatch.tenant)

    def _compute_salt(self, tenant: str) -> str:
        return _derive_salt(self._config.secret, tenant)
