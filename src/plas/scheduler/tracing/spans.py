"""Turns trace records into spans. IDs are hashes, so any owner continues a program's trace."""

import hashlib
from typing import Any

import msgspec
from opentelemetry import trace
from opentelemetry.context import Context
from opentelemetry.sdk.resources import Resource
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.id_generator import RandomIdGenerator
from opentelemetry.sdk.trace.sampling import Decision
from opentelemetry.trace.propagation.tracecontext import TraceContextTextMapPropagator

from plas.scheduler.state.trace_records import CallTrace, ProgramTrace, TraceRecord

_propagator = TraceContextTextMapPropagator()


class _IdGenerator(RandomIdGenerator):
    """Gives a span without a parent the IDs of `root`."""

    root: trace.SpanContext | None = None

    def generate_trace_id(self) -> int:
        assert self.root is not None
        return self.root.trace_id

    def generate_span_id(self) -> int:
        return self.root.span_id if self.root else super().generate_span_id()


def list_phases(call: CallTrace) -> list[tuple[str, float]]:
    """Return the name and the duration of each consecutive part of the call.

    A shard has only the sum of each phase, so the waits of all attempts are placed first.
    """
    timing, first_token_s = call.timing, call.first_token_s
    queue_s = timing.shard_queue_s + timing.earlier_queue_s
    other_s = max(0.0, timing.elapsed_s - timing.dependency_wait_s - queue_s - timing.engine_s)
    if first_token_s is None:
        engine_queue_s = timing.engine_queue_s
        work = [("generate", timing.engine_s - engine_queue_s)]
    else:
        engine_queue_s = min(timing.engine_queue_s, first_token_s)
        work = [
            ("prefill", first_token_s - engine_queue_s),
            ("decode", timing.engine_s - first_token_s),
        ]
    # Without a retry, the rest of the elapsed time is the commit that precedes the dispatch.
    retry_s = other_s if call.attempt_count > 1 else 0.0
    return [
        ("dependencies", timing.dependency_wait_s),
        ("earlier_attempts", retry_s),
        ("queue", queue_s + other_s - retry_s + engine_queue_s),
        *work,
    ]


class SpanBuilder:
    def __init__(self, fleet_id: str, time_scale: float) -> None:
        self._fleet_id, self._time_scale = fleet_id, time_scale
        self._ids = _IdGenerator()
        resource = Resource.create()
        if str(resource.attributes["service.name"]).startswith("unknown_service"):
            resource = resource.merge(Resource({"service.name": "plas"}))
        self.provider = TracerProvider(resource=resource, id_generator=self._ids)
        self._tracer = self.provider.get_tracer("plas")

    def add_record(self, record: TraceRecord) -> None:
        key = msgspec.json.encode((self._fleet_id, record.tenant, record.program_id))
        digest = hashlib.sha256(key).digest()
        trace_id, span_id = int.from_bytes(digest[:16]), int.from_bytes(digest[16:24])
        # The program's span comes last, so each record repeats the sampler's decision for it.
        result = self.provider.sampler.should_sample(None, trace_id, "program")
        if result.decision is not Decision.RECORD_AND_SAMPLE:
            return
        flags = trace.TraceFlags(trace.TraceFlags.SAMPLED)
        root = trace.SpanContext(trace_id, span_id, is_remote=False, trace_flags=flags)
        if isinstance(record, CallTrace):
            self._add_call(record, root)
        else:
            self._add_program(record, root)

    def _add_program(self, program: ProgramTrace, root: trace.SpanContext) -> None:
        started_at = program.admitted_at - program.rejected_s
        attributes = {
            **_identify_program(program),
            "plas.program.service_class": "batch" if program.is_batch else "interactive",
            "plas.program.call_count": program.call_count,
            "plas.program.service_s": program.service_us / 1e6,
            "plas.program.slowdown": program.slowdown,
        }
        if program.has_root_span:
            self._add_span("resumed program", root, started_at, program.ended_at, attributes)
            return
        self._ids.root = root
        self._add_span("program", None, started_at, program.ended_at, attributes)
        self._ids.root = None
        if program.rejected_s:
            self._add_span("rejected", root, started_at, program.admitted_at, {})

    def _add_call(self, call: CallTrace, root: trace.SpanContext) -> None:
        timing = call.timing
        attributes = {
            **_identify_program(call),
            "gen_ai.response.model": call.model,
            "gen_ai.usage.input_tokens": call.prompt_tokens,
            "gen_ai.usage.cache_read.input_tokens": call.cached_tokens,
            "gen_ai.usage.output_tokens": call.output_tokens,
            "plas.call.id": call.call_id,
            "plas.call.status": call.status,
            "plas.call.attempt_count": call.attempt_count,
            "plas.call.engine_queue_s": timing.engine_queue_s + timing.earlier_queue_s,
            "plas.engine": timing.engine or None,
            "plas.request_id": call.request_id or None,
        }
        if call.status == "failed":
            attributes["error.type"] = str(call.error_status or "_OTHER")
        client_context = _propagator.extract({"traceparent": call.traceparent})
        client = trace.get_current_span(client_context).get_span_context()
        links = [trace.Link(client)] if client.is_valid else []
        started_at = call.ended_at - timing.elapsed_s
        parent = self._add_span("call", root, started_at, call.ended_at, attributes, links)
        for name, duration_s in list_phases(call):
            if duration_s > 0:
                ended_at = min(started_at + duration_s, call.ended_at)
                self._add_span(name, parent, started_at, ended_at, {})
                started_at = ended_at

    def _add_span(
        self,
        name: str,
        parent: trace.SpanContext | None,
        started_at: float,
        ended_at: float,
        attributes: dict[str, Any],
        links: list[trace.Link] | None = None,
    ) -> trace.SpanContext:
        span = self._tracer.start_span(
            name,
            trace.set_span_in_context(trace.NonRecordingSpan(parent)) if parent else Context(),
            attributes={key: value for key, value in attributes.items() if value is not None},
            links=links,
            start_time=self._convert_time(started_at),
        )
        if "error.type" in attributes:
            span.set_status(trace.StatusCode.ERROR)
        span.end(self._convert_time(ended_at))
        return span.get_span_context()

    def _convert_time(self, model_time_s: float) -> int:
        """Return Unix nanoseconds."""
        return round(model_time_s / self._time_scale * 1e9)


def _identify_program(record: TraceRecord) -> dict[str, Any]:
    return {"plas.tenant": record.tenant, "plas.program.id": record.program_id}
