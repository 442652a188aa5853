"""A simulated engine that serves HTTP by itself, as a vLLM server does, behind any router."""

import asyncio
import itertools
import random
from functools import partial

import msgspec

from plas.engine.clock import STREAM_INTERVAL_S, Alarm, ModelClock
from plas.engine.simulated.engine import SimulatedEngine
from plas.gateway.compatible.chat import ChatRenderer, decode_chat_request
from plas.gateway.compatible.models import encode_model_list
from plas.gateway.errors import build_request_error
from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.http.router import Router
from plas.gateway.http.server import HttpLimits, HttpServer
from plas.gateway.prompts import build_prompt_segments
from plas.gateway.sampling import build_sampling
from plas.protocol.calls import Call, Timing
from plas.protocol.engines import Abort, Dispatch, EngineCommand, EngineSpec, Finished, Progress
from plas.protocol.segments import count_tokens, find_context_overflow
from plas.protocol.settings import Limits, PolicySettings

UNLIMITED_CEILING_US = 1 << 60
LIMITS = Limits()
METRICS_CONTENT_TYPE = b"text/plain; version=0.0.4"


class OpenRequest(msgspec.Struct):
    exchange: Exchange
    renderer: ChatRenderer
    call: Call
    is_streaming: bool
    sent_length: int = 0


class StandaloneEngine:
    """Runs requests first come, first served, and evicts the least recently used context."""

    def __init__(self, spec: EngineSpec, clock: ModelClock) -> None:
        self._engine = SimulatedEngine(spec, PolicySettings(name="fcfs"), random.Random())
        self._clock = clock
        self._alarm = Alarm(clock, self._advance_engine)
        self._attempt_ids = itertools.count(1)
        self._requests: dict[int, OpenRequest] = {}
        self._counters = {"prompt_tokens": 0, "prompt_tokens_cached": 0, "generation_tokens": 0}
        router = Router()
        router.add("POST", "/v1/chat/completions", self._create_completion)
        router.add("GET", "/v1/models", self._list_models)
        router.add("GET", "/health", lambda exchange: exchange.respond(200, b"{}"))
        router.add("GET", "/metrics", self._send_metrics)
        self.server = HttpServer(router.dispatch, HttpLimits())

    def send_stream_chunks(self) -> None:
        if self._requests:
            self._engine.report_progress(self._clock.get_time(), 0.0, streaming_only=True)
            self._deliver_reports()

    def _create_completion(self, exchange: Exchange) -> None:
        body, call_input, renderer = decode_chat_request(exchange.body)
        prompt = build_prompt_segments(call_input)
        prompt_tokens = count_tokens(prompt)
        if not prompt_tokens:
            raise build_request_error("the prompt is empty: no message has content")
        if message := find_context_overflow(prompt_tokens, LIMITS.context_tokens):
            raise HttpError(413, "context_limit_exceeded", message)
        attempt_id = next(self._attempt_ids)
        call_id, is_streaming = str(attempt_id), bool(body.stream)
        sampling = build_sampling(
            body, call_input.tools_message, LIMITS.default_max_tokens, attempt_id
        )
        sampling.max_tokens = min(sampling.max_tokens, LIMITS.context_tokens - prompt_tokens)
        call = Call(call_id, "running", 0, prompt_tokens, 0, 0, 0, 1, Timing())
        self._requests[attempt_id] = OpenRequest(exchange, renderer, call, is_streaming)
        index = self._engine.spec.engine
        exchange.on_disconnect = partial(self._command_engine, Abort(index, attempt_id))
        if is_streaming:
            exchange.start_stream()
            exchange.write(renderer.render_stream_start(call))
        self._command_engine(
            Dispatch(
                engine=index,
                attempt_id=attempt_id,
                tenant="",
                program_id="",  # A server knows nothing of programs.
                call_id=call_id,
                attempt=1,
                prompt=prompt,
                prompt_tokens=prompt_tokens,
                sampling=sampling,
                attained_service_us=0,
                ceiling_us=UNLIMITED_CEILING_US,
                waited_s=0.0,
                is_streaming=is_streaming,
            )
        )

    def _list_models(self, exchange: Exchange) -> None:
        exchange.respond(200, encode_model_list(LIMITS.context_tokens))

    def _send_metrics(self, exchange: Exchange) -> None:
        running_count, waiting_count, running_tokens = self._engine.get_load()
        values = {
            "num_requests_running": running_count,
            "num_requests_waiting": waiting_count,
            # vLLM counts the cached contexts of finished requests as free.
            "kv_cache_usage_perc": running_tokens / self._engine.spec.cache_tokens,
            **{f"{name}_total": value for name, value in self._counters.items()},
        }
        text = "".join(
            f"# TYPE vllm:{name} {'counter' if name.endswith('_total') else 'gauge'}\n"
            f'vllm:{name}{{engine="0"}} {value}\n'
            for name, value in values.items()
        )
        exchange.respond(200, text.encode(), METRICS_CONTENT_TYPE)

    def _command_engine(self, command: EngineCommand) -> None:
        self._engine.handle_command(command, self._clock.get_time())
        self._deliver_reports()

    def _advance_engine(self, now: float) -> None:
        self._engine.advance(now)
        self._deliver_reports()

    def _deliver_reports(self) -> None:
        for report in self._engine.reports:
            if isinstance(report, Progress):
                request = self._requests[report.attempt_id]
                if request.is_streaming and report.text:
                    request.sent_length = report.text_offset + len(report.text)
                    request.exchange.write(request.renderer.render_text(report.text))
            elif isinstance(report, Finished):
                self._deliver_result(self._requests.pop(report.attempt_id), report)
        self._engine.reports.clear()
        self._alarm.bring_forward(self._engine.next_event_at)

    def _deliver_result(self, request: OpenRequest, report: Finished) -> None:
        call, exchange, renderer = request.call, request.exchange, request.renderer
        if report.outcome != "completed":
            error = HttpError(400, "call_failed", report.finish_reason)
            if request.is_streaming:
                exchange.end_stream(renderer.render_stream_error(error))
            else:
                self.server.send_error(exchange, error)
            return
        call.status, call.finish_reason = "completed", report.finish_reason
        call.text, call.tool_calls = report.text, report.tool_calls
        call.cached_tokens, call.output_tokens = report.cached_tokens, report.decode_tokens
        call.timing = Timing(
            engine_s=report.engine_s, engine_queue_s=report.queue_s, max_wait_s=report.max_wait_s
        )
        self._counters["prompt_tokens"] += call.prompt_tokens
        self._counters["prompt_tokens_cached"] += call.cached_tokens
        self._counters["generation_tokens"] += call.output_tokens
        if request.is_streaming:
            new_text = call.text[request.sent_length :]
            events = renderer.render_text(new_text) if new_text else b""
            exchange.end_stream(events + renderer.render_stream_end(call))
        else:
            exchange.respond(200, renderer.render_response(call))


async def send_streams(engines: list[StandaloneEngine]) -> None:
    """Run until cancelled."""
    while True:
        await asyncio.sleep(STREAM_INTERVAL_S)
        for engine in engines:
            engine.send_stream_chunks()
