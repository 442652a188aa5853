"""The adapter's core in front of a simulated server that behaves like stock vLLM."""

import math
import random

import msgspec

from plas.bench.standalone.kv_events import KvEventLog
from plas.bench.standalone.server import UNLIMITED_CEILING_US, create_stock_server
from plas.engine.adapter.attempt import Attempt
from plas.engine.adapter.cache_model import build_session_id
from plas.engine.adapter.chunks import Choice, Chunk, Delta, Usage
from plas.engine.adapter.conversation import Conversation
from plas.engine.adapter.engine import ServerEngine
from plas.engine.adapter.requests import Request
from plas.engine.adapter.server_info import ServerInfo
from plas.engine.simulated.context_store import ContextStore
from plas.protocol.engines import Abort, Dispatch, EngineSpec, Finished, Progress
from plas.protocol.settings import Limits, PolicySettings

CHUNK_INTERVAL_S = 0.32
"""Model seconds between the chunks of a stream. One chunk per token would slow the simulation."""


class StockEngine(ServerEngine):
    """An `Engine` that is its own `Server`. `spec` describes the server, which it measures."""

    def __init__(
        self,
        spec: EngineSpec,
        settings: PolicySettings,
        limits: Limits,
        rng: random.Random,
        shared_store: ContextStore | None = None,
    ) -> None:
        info = ServerInfo(kind="vllm", model=spec.model, cache_tokens=spec.cache_tokens)
        default_spec = EngineSpec(spec.engine, spec.name, spec.cache_tokens, model=spec.model)
        super().__init__(default_spec, info, self, settings=settings, limits=limits)
        self.spec.is_server = False  # A simulation has no prompt text for the shard to read.
        self._backend = create_stock_server(spec, rng, shared_store)
        # The adapter's model of LRU eviction is exact for a device cache, so that needs no events.
        has_host_events = spec.host_tier is not None and not spec.host_tier.is_shared
        self._event_log = KvEventLog(self._backend) if has_host_events else None
        self._loading: dict[int, Dispatch] = {}
        self._sent: dict[int, Dispatch] = {}
        self._next_chunk_at = self._now = 0.0
        self._is_delivering = False

    def load_conversation(self, dispatch: Dispatch) -> None:
        self._loading[dispatch.attempt_id] = dispatch

    def send_request(self, dispatch: Dispatch, request: Request) -> None:
        self._sent[dispatch.attempt_id] = command = msgspec.structs.replace(
            dispatch,
            attained_service_us=request.rank,
            ceiling_us=UNLIMITED_CEILING_US,
            waited_s=0.0,
            is_streaming=request.is_streamed,
            resumed_text="",
            resumed_tokens=0,
        )
        self._backend.handle_command(command, self._now)

    def cancel_operation(self, attempt_id: int) -> None:
        self._loading.pop(attempt_id, None)
        if self._sent.pop(attempt_id, None) is not None:
            self._backend.handle_command(Abort(self.spec.engine, attempt_id), self._now)

    def advance(self, now: float) -> None:
        """Deliver what the server has done by `now`. The core calls this after each delivery."""
        if self._is_delivering:
            return
        self._now, self._is_delivering = now, True
        backend = self._backend
        backend.advance(now)
        while self._loading:
            attempt_id, dispatch = self._loading.popitem()
            conversation = Conversation(max_prompt_tokens=dispatch.prompt_tokens)
            self.accept_conversation(attempt_id, conversation, now)
        self._deliver_output(now)
        if (log := self._event_log) is not None and log.events:
            events, log.events = log.events, []
            self.accept_kv_events(events, now)
        self._is_delivering = False
        super().advance(now)
        has_stream = any(command.is_streaming for command in self._sent.values())
        next_chunk_at = self._next_chunk_at if has_stream else math.inf
        self.next_event_at = min(self.next_event_at, backend.next_event_at, next_chunk_at)

    def _advance_attempt(self, attempt: Attempt, now: float) -> None:
        self._waiting.update_rank(attempt)
        self.advance(now)  # The server has to reach `now` before it gets a request.

    def _deliver_output(self, now: float) -> None:
        backend = self._backend
        for attempt_id in list(self.requests.prefilling):
            sequence = backend.sequences.get(attempt_id)
            if sequence is not None and sequence.is_streaming and sequence.is_context_complete:
                self.accept_chunk(attempt_id, Chunk([], self._build_usage(attempt_id, 1)), now)
        if now >= self._next_chunk_at:
            self._next_chunk_at = now + CHUNK_INTERVAL_S
            backend.report_progress(now, 0.0, streaming_only=True)
        for report in backend.reports:
            if type(report) is Progress and report.attempt_id in self._sent:
                usage = self._build_usage(report.attempt_id, report.decode_tokens)
                self.accept_chunk(
                    report.attempt_id, Chunk([Choice(Delta(report.text))], usage), now
                )
            elif type(report) is Finished and report.outcome != "aborted":
                self._deliver_result(report, now)
        backend.reports.clear()

    def _deliver_result(self, report: Finished, now: float) -> None:
        attempt_id = report.attempt_id
        if attempt_id not in self._sent:
            return
        usage = self._build_usage(attempt_id, report.decode_tokens)
        usage.prompt_tokens_details = {"cached_tokens": report.cached_tokens}
        if report.outcome == "failed":
            del self._sent[attempt_id]
            self.fail_request(attempt_id, "none", now)
            self.end_attempt(attempt_id, "failed", report.finish_reason, now, status=400)
            return
        if self._event_log is not None:
            dispatch = self._sent[attempt_id]
            session_id = build_session_id(dispatch.tenant, dispatch.program_id)
            self._event_log.record_completion(dispatch.prompt + report.output_segment, session_id)
        text = report.text[len(self._attempts[attempt_id].output.completion.text) :]
        self.accept_chunk(
            attempt_id, Chunk([Choice(Delta(text), report.finish_reason)], usage), now
        )
        del self._sent[attempt_id]
        self.complete_request(attempt_id, now)

    def _build_usage(self, attempt_id: int, output_tokens: int) -> Usage:
        return Usage(self._sent[attempt_id].prompt_tokens, output_tokens)
