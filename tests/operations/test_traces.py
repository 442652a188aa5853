"""Each program has one OpenTelemetry trace, which a mock collector on loopback receives."""

import signal
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
import psutil
import pytest
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest

from plas.client import CallRequest, Client, Simulation
from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.gateway.test_tracing import TRACEPARENT
from tests.models.fleet import ModelFleet, build_messages
from tests.operations.helpers import run_chain, run_plas, signal_process


class CollectorHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.server.requests.append((self.path, self.headers, body))
        self.server.is_responsive.wait()
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


class Collector(ThreadingHTTPServer):
    def __init__(self):
        super().__init__(("127.0.0.1", 0), CollectorHandler)
        self.requests, self.is_responsive = [], threading.Event()
        self.is_responsive.set()

    def list_spans(self, name=None):
        return [
            span
            for _, _, body in self.requests
            for resource in ExportTraceServiceRequest.FromString(body).resource_spans
            for scope in resource.scope_spans
            for span in scope.spans
            if name in (None, span.name)
        ]

    def wait_for_spans(self, name, count):
        wait_until(lambda: len(self.list_spans(name)) >= count)
        return self.list_spans(name)

    def list_children(self, parent):
        return [span for span in self.list_spans() if span.parent_span_id == parent.span_id]


@pytest.fixture
def collector(monkeypatch):
    with Collector() as server:
        thread = threading.Thread(target=server.serve_forever)
        thread.start()
        monkeypatch.setenv("OTEL_EXPORTER_OTLP_ENDPOINT", f"http://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("OTEL_BSP_SCHEDULE_DELAY", "50")
        monkeypatch.setenv("no_proxy", "127.0.0.1")
        yield server
        server.is_responsive.set()
        server.shutdown()
        thread.join()


def get_attributes(span):
    return {item.key: item.value.ListFields()[0][1] for item in span.attributes}


def measure_duration_s(span):
    return (span.end_time_unix_nano - span.start_time_unix_nano) / 1e9


def list_exporters(cluster):
    schedulers = (psutil.Process(item["pid"]) for item in cluster.read_processes("scheduler"))
    return [child for scheduler in schedulers for child in scheduler.children()]


def test_a_trace_has_each_calls_phases_and_no_text(collector, start_cluster, monkeypatch):
    monkeypatch.setenv("OTEL_EXPORTER_OTLP_HEADERS", "x-token=value")
    monkeypatch.setenv("OTEL_SERVICE_NAME", "agent-fleet")
    cluster = start_cluster("--engines", 1, "--time-scale", 2)
    messages = build_messages("confidential " * 5000)
    body = {"messages": messages, "simulation": {"output_tokens": 30}}
    with httpx.Client(base_url=cluster.url, timeout=TIMEOUT_S, trust_env=False) as http:
        headers = {"traceparent": TRACEPARENT}
        call = http.put("/v1/programs/p/calls/c?wait_s=60", json=body, headers=headers).json()
        http.post("/v1/programs/p/finish").raise_for_status()
    [program] = collector.wait_for_spans("program", 1)
    [span] = collector.list_children(program)
    assert not program.parent_span_id
    assert {item.trace_id for item in collector.list_spans()} == {program.trace_id}
    expected = {
        "plas.tenant": "default",
        "plas.program.id": "p",
        "plas.call.id": "c",
        "gen_ai.response.model": "simulated",
        "gen_ai.usage.input_tokens": call["usage"]["prompt_tokens"],
        "gen_ai.usage.output_tokens": 30,
    }
    assert expected.items() <= get_attributes(span).items()
    assert [link.trace_id.hex() for link in span.links] == [TRACEPARENT.split("-")[1]]
    phases = collector.list_children(span)
    assert [phase.name for phase in phases] == ["queue", "prefill", "decode"]
    assert measure_duration_s(span) >= call["timing"]["engine_s"] / 2
    assert sum(map(measure_duration_s, phases)) == pytest.approx(measure_duration_s(span), abs=1e-3)
    running_s = call["timing"]["engine_s"] - call["timing"]["engine_queue_s"]
    assert sum(map(measure_duration_s, phases[1:])) == pytest.approx(running_s / 2, abs=1e-3)
    assert min(map(measure_duration_s, phases[1:])) > 0.1  # Those of the cost model.
    path, headers, _ = collector.requests[0]
    assert (path, headers["x-token"]) == ("/v1/traces", "value")
    data = b"".join(body for _, _, body in collector.requests)
    assert b"agent-fleet" in data
    assert b"confidential" not in data and call["output"]["content"][:20].encode() not in data


def test_a_trace_continues_across_a_takeover_and_a_resize(collector, start_cluster):
    cluster = start_cluster("--engines", 2, "--shards", 1, "--time-scale", 20)
    program_ids = [f"p{index}" for index in range(12)]
    request = CallRequest(build_messages(), simulation=Simulation(2))

    def run_calls(call_id, expected_count):
        for program_id in program_ids:
            client.run_call(program_id, call_id, request)
        return collector.wait_for_spans("call", expected_count)

    def count_complete_programs():
        spans = collector.list_spans()
        return sum(get_attributes(span).get("plas.program.call_count") == 3 for span in spans)

    with Client(cluster.url) as client:
        run_calls("c0", 12)
        exporters = list_exporters(cluster)
        signal_process(cluster, "scheduler", signal.SIGKILL)
        run_calls("c1", 24)
        assert run_plas("resize", "--data-dir", cluster.data_dir, "--shards", 2).returncode == 0
        calls = run_calls("c2", 36)
        for program_id in program_ids:
            client.finish_program(program_id)
    wait_until(lambda: count_complete_programs() == 12)
    exporters += list_exporters(cluster)
    cluster.stop()
    wait_until(lambda: not any(p.is_running() and p.status() != "zombie" for p in exporters))
    roots = {span.trace_id: span for span in collector.list_spans("program")}
    assert len(roots) == len(collector.list_spans("program")) == 12 and len(calls) == 36
    for call in calls:
        root = roots[call.trace_id]
        assert call.parent_span_id == root.span_id
        assert get_attributes(call)["plas.program.id"] == get_attributes(root)["plas.program.id"]
    assert collector.list_spans("resumed program")


def test_a_failed_call_has_its_status_without_the_servers_message(collector, tmp_path):
    with ModelFleet(tmp_path) as fleet:
        fleet.start()
        headers = {"X-Program-Id": "p"}
        fleet.send_chat("small", headers=headers).raise_for_status()
        assert "mock invalid" in fleet.send_chat("large", build_messages("invalid"), headers).text
        completed, failed = collector.wait_for_spans("call", 2)
    assert completed.trace_id == failed.trace_id
    assert get_attributes(completed)["gen_ai.response.model"] == "small"
    assert (failed.status.code, get_attributes(failed)["error.type"]) == (2, "400")
    assert not any(b"invalid" in body for _, _, body in collector.requests)


def test_a_sampler_keeps_or_drops_whole_programs(collector, start_cluster, monkeypatch):
    monkeypatch.setenv("OTEL_TRACES_SAMPLER", "parentbased_traceidratio")
    monkeypatch.setenv("OTEL_TRACES_SAMPLER_ARG", "0.5")
    cluster = start_cluster("--engines", 1, "--time-scale", 20)
    with Client(cluster.url) as client:
        for index in range(60):
            run_chain(client, f"p{index}", 2)
            client.finish_program(f"p{index}")
    roots = collector.wait_for_spans("program", 10)[:10]
    assert get_attributes(roots[-1])["plas.program.id"] != "p9"
    assert [len(collector.list_children(root)) for root in roots] == [2] * 10
    calls = collector.list_spans("call")[:20]
    assert {call.trace_id for call in calls} == {root.trace_id for root in roots}


def test_calls_complete_while_the_collector_hangs_and_the_exporter_dies(collector, start_cluster):
    collector.is_responsive.clear()
    cluster = start_cluster("--engines", 1, "--schedulers", 1, "--time-scale", 20)
    with Client(cluster.url) as client:
        run_chain(client, "first", 1)
        wait_until(lambda: collector.requests)
        run_chain(client, "hung", 20)
        [exporter] = list_exporters(cluster)
        assert not any("lock" in item.path for item in exporter.open_files())
        exporter.kill()
        run_chain(client, "killed", 20)
        collector.is_responsive.set()
        wait_until(lambda: set(list_exporters(cluster)) - {exporter})
        run_chain(client, "restarted", 1)
        wait_until(lambda: any(b"restarted" in body for _, _, body in collector.requests))
