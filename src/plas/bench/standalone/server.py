"""The routes of a standalone engine, and the timers that drive it."""

import asyncio
import itertools
import random
from functools import partial

import msgspec

from plas.bench.standalone.completions import Completion, CompletionBody
from plas.bench.standalone.kv_events import KvEventLog, KvEventPublisher
from plas.engine.clock import STREAM_INTERVAL_S, Alarm, ModelClock
from plas.engine.simulated.batch import Batch
from plas.engine.simulated.context_store import ContextStore
from plas.engine.simulated.engine import SimulatedEngine
from plas.engine.simulated.policies.fcfs import FcfsPolicy
from plas.engine.simulated.sequence import Sequence
from plas.gateway.errors import build_request_error, decode_json
from plas.gateway.http.exchange import Exchange
from plas.gateway.http.router import Router
from plas.gateway.http.server import HttpLimits, HttpServer
from plas.gateway.sampling import build_sampling
from plas.protocol.engines import Abort, Dispatch, EngineCommand, EngineSpec, Finished, Progress
from plas.protocol.segments import BYTES_PER_TOKEN, count_tokens
from plas.protocol.settings import Limits, PolicySettings

UNLIMITED_CEILING_US = 1 << 60
CHUNK_CHECK_INTERVAL_S = 0.1
"""Model seconds between the checks of streams that have a `stream_interval`."""
METRICS_CONTENT_TYPE = b"text/plain; version=0.0.4"

_body_decoder = msgspec.json.Decoder(CompletionBody)


class RequestPriorityPolicy(FcfsPolicy):
    """vLLM's `--scheduling-policy priority`, with a request's priority as its attained service.

    The priority orders the prefills that have not begun. It never displaces a running request.
    """

    def plan_prefill(
        self, prefilling: list[Sequence], batch: Batch, now: float
    ) -> tuple[list[Sequence], int, int]:
        prefilling = sorted(
            prefilling, key=lambda item: (not item.prefill_tokens, item.attained_service_us)
        )
        return super().plan_prefill(prefilling, batch, now)


def create_stock_server(
    spec: EngineSpec, rng: random.Random, shared_store: ContextStore | None
) -> SimulatedEngine:
    settings = PolicySettings(name="fcfs")
    engine = SimulatedEngine(spec, settings, rng, shared_store=shared_store)
    engine.scheduler.policy = RequestPriorityPolicy(spec, settings)
    return engine


class StandaloneEngine:
    """Runs requests by priority and then by arrival, and evicts the least recently used context."""

    completion_type = Completion

    def __init__(
        self, spec: EngineSpec, clock: ModelClock, shared_store: ContextStore | None = None
    ) -> None:
        self._engine = create_stock_server(spec, random.Random(), shared_store)
        self._context_tokens = min(
            spec.context_tokens or Limits().context_tokens, spec.cache_tokens
        )
        self._clock = clock
        self._alarm = Alarm(clock, self._advance_engine)
        self._chunk_alarm = Alarm(clock, self.send_stream_chunks)
        self._attempt_ids = itertools.count(1)
        self._completions: dict[int, Completion] = {}
        self._unstarted_streams: set[int] = set()
        """The attempt IDs of the streams that await their first token."""
        self._counters = {"prompt_tokens": 0, "prompt_tokens_cached": 0, "generation_tokens": 0}
        self.publisher = KvEventPublisher()
        self._event_log = KvEventLog(self._engine)
        model = {"id": spec.model, "owned_by": "vllm", "max_model_len": self._context_tokens}
        documents = {
            "/health": {},
            "/v1/models": {"object": "list", "data": [{"object": "model", **model}]},
            "/kv_event_sources": {"0": {"publisher": "zmq", "endpoint": self.publisher.endpoint}},
        }
        router = Router()
        for path, document in documents.items():
            router.add("GET", path, partial(_send_document, msgspec.json.encode(document)))
        router.add("GET", "/metrics", self._send_metrics)
        router.add("POST", "/v1/chat/completions", self._create_completion)
        self.server = HttpServer(router.dispatch, HttpLimits())

    def send_stream_chunks(self, now: float | None = None) -> None:
        now = now or self._clock.get_time()
        self._engine.report_progress(now, 0.0, streaming_only=True)
        self._deliver_reports()
        for completion in self._completions.values():
            if len(completion.unsent_text) >= (completion.stream_interval or 1) * BYTES_PER_TOKEN:
                completion.send_text()
        if any(completion.stream_interval for completion in self._completions.values()):
            self._chunk_alarm.bring_forward(now + CHUNK_CHECK_INTERVAL_S)

    def _create_completion(self, exchange: Exchange) -> None:
        body = decode_json(_body_decoder, exchange.body, "request body")
        dispatch = self._build_dispatch(body)
        self._completions[dispatch.attempt_id] = self.completion_type(exchange, body, dispatch)
        if dispatch.is_streaming:
            self._unstarted_streams.add(dispatch.attempt_id)
        abort = Abort(dispatch.engine, dispatch.attempt_id)
        exchange.on_disconnect = partial(self._command_engine, abort)
        self._command_engine(dispatch)

    def _build_dispatch(self, body: CompletionBody) -> Dispatch:
        prompt, partial_text = body.split_prompt()
        prompt_tokens = count_tokens(prompt)
        if not prompt_tokens:
            raise build_request_error("the prompt is empty: no message has content")
        partial_tokens = -(-len(partial_text.encode()) // BYTES_PER_TOKEN)
        if prompt_tokens + partial_tokens >= self._context_tokens:
            raise build_request_error(
                f"this model's maximum context length is {self._context_tokens} tokens, and the "
                f"prompt has {prompt_tokens + partial_tokens}"
            )
        attempt_id = next(self._attempt_ids)
        output_limit = body.max_completion_tokens or body.max_tokens or self._context_tokens
        body.max_tokens = min(partial_tokens + output_limit, self._context_tokens - prompt_tokens)
        tools_message = msgspec.json.encode(body.get_tools_message()) if body.tools else None
        return Dispatch(
            engine=self._engine.spec.engine,
            attempt_id=attempt_id,
            tenant="",
            program_id="",  # A server knows nothing of programs.
            call_id=str(attempt_id),
            attempt=1,
            prompt=prompt,
            prompt_tokens=prompt_tokens,
            sampling=build_sampling(body, tools_message, body.max_tokens, attempt_id),
            attained_service_us=body.priority,
            ceiling_us=UNLIMITED_CEILING_US,
            waited_s=0.0,
            is_streaming=bool(body.stream),
            resumed_text=partial_text,
            resumed_tokens=partial_tokens,
        )

    def _send_metrics(self, exchange: Exchange) -> None:
        open_work = self._engine.get_work(self._clock.get_time())
        self._deliver_reports()
        running_count, waiting_count, running_tokens = self._engine.get_load()
        loading_count = sum(sequence.is_loading for sequence in self._engine.scheduler.running)
        spec = self._engine.spec
        values = {
            "num_requests_running": running_count - loading_count,
            "num_requests_waiting": waiting_count + loading_count,
            # vLLM counts the cached contexts of finished requests as free.
            "kv_cache_usage_perc": running_tokens / spec.cache_tokens,
            **{f"{name}_total": value for name, value in self._counters.items()},
        }
        # vLLM counts each token in its step, and the adapter derives the step time from that.
        values["generation_tokens_total"] += sum(work.decode_tokens for work in open_work)
        samples = [(name, f'model_name="{spec.model}"', value) for name, value in values.items()]
        samples.append(("cache_config_info", f'kv_cache_size_tokens="{spec.cache_tokens}"', 1))
        text = "".join(
            f"# TYPE vllm:{name} {'counter' if name.endswith('_total') else 'gauge'}\n"
            f'vllm:{name}{{engine="0",{label}}} {value}\n'
            for name, label, value in samples
        )
        exchange.respond(200, text.encode(), METRICS_CONTENT_TYPE)

    def _command_engine(self, command: EngineCommand) -> None:
        self._engine.handle_command(command, self._clock.get_time())
        self._deliver_reports()

    def _advance_engine(self, now: float) -> None:
        self._engine.advance(now)
        sequences = map(self._engine.sequences.get, self._unstarted_streams)
        if any(sequence and sequence.is_context_complete for sequence in sequences):
            self._engine.report_progress(now, 0.0, streaming_only=True)
        self._deliver_reports()

    def _deliver_reports(self) -> None:
        for report in self._engine.reports:
            if isinstance(report, Progress):
                self._deliver_progress(self._completions[report.attempt_id], report)
            elif isinstance(report, Finished):
                self._deliver_result(self._completions.pop(report.attempt_id), report)
        self._engine.reports.clear()
        self.publisher.publish_events(self._event_log.events)
        self._event_log.events.clear()
        self._alarm.bring_forward(self._engine.next_event_at)

    def _deliver_progress(self, completion: Completion, report: Progress) -> None:
        """Send a first token at once. Later ones wait for `send_stream_chunks`."""
        completion.unsent_text += report.text
        if report.text and report.attempt_id in self._unstarted_streams:
            self._unstarted_streams.remove(report.attempt_id)
            self._event_log.record_prefill(completion.dispatch.prompt, completion.session_id)
            completion.send_text()

    def _deliver_result(self, completion: Completion, report: Finished) -> None:
        self._unstarted_streams.discard(report.attempt_id)
        self._counters["generation_tokens"] += report.decode_tokens
        if report.outcome == "aborted":
            return
        dispatch = completion.dispatch
        context = dispatch.prompt + report.output_segment
        self._event_log.record_completion(context, completion.session_id)
        self._counters["prompt_tokens"] += dispatch.prompt_tokens + dispatch.resumed_tokens
        self._counters["prompt_tokens_cached"] += report.cached_tokens
        completion.send_result(report)


def _send_document(document: bytes, exchange: Exchange) -> None:
    exchange.respond(200, document)


async def send_streams(engines: list[StandaloneEngine]) -> None:
    """Send the engines' new tokens until cancelled, and then close their KV event sockets."""
    try:
        while True:
            await asyncio.sleep(STREAM_INTERVAL_S)
            for engine in engines:
                engine.send_stream_chunks()
    finally:
        for engine in engines:
            engine.publisher.close()
