"""When traces are on, what a shard reports for them, and the limit of the sender's buffer."""

import asyncio
import signal

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from plas.protocol import calls
from plas.protocol.engines import Dispatch
from plas.scheduler.state.trace_records import CallTrace, ProgramTrace
from plas.scheduler.tracing import sender
from plas.scheduler.tracing.spans import list_phases
from tests.scheduler.shard_harness import build_finished

ENDPOINT = {"OTEL_EXPORTER_OTLP_ENDPOINT": "http://127.0.0.1:4318"}
CALL = CallTrace("t", "p", 0.0, "c", "completed", None, "m", 1, 0, 1, 1, calls.Timing(), 0, "", "")


@pytest.mark.parametrize(
    ("environment", "expected"),
    [
        ({}, None),
        ({"OTEL_SERVICE_NAME": "plas", "OTEL_EXPORTER_OTLP_ENDPOINT": ""}, None),
        (ENDPOINT, "otlp_proto_http"),
        ({"OTEL_EXPORTER_OTLP_TRACES_ENDPOINT": "http://127.0.0.1:4318/a"}, "otlp_proto_http"),
        ({"OTEL_TRACES_EXPORTER": "console"}, "console"),
        (ENDPOINT | {"OTEL_TRACES_EXPORTER": "none"}, None),
        (ENDPOINT | {"OTEL_SDK_DISABLED": "True"}, None),
    ],
)
def test_standard_variables_select_the_exporter(environment, expected):
    assert sender.select_exporter(environment) == expected


def test_an_exporter_that_is_not_installed_is_named_in_a_warning(caplog):
    assert sender.select_exporter(ENDPOINT | {"OTEL_EXPORTER_OTLP_PROTOCOL": "http/json"}) is None
    assert "'http/json'" in caplog.text


def test_only_committed_results_are_reported(harness):
    records = harness.shard._commits.trace_sink = []
    harness.submit("completed")
    [dispatch] = harness.host.take_commands(Dispatch)
    harness.shard.handle_frame(harness.host.build_frame(build_finished(dispatch)), harness.now)
    assert records == []
    harness.commit()
    harness.submit("open")
    harness.send(calls.DeleteProgram)
    completed, cancelled, program = records
    assert (completed.status, cancelled.status) == ("completed", "cancelled")
    assert isinstance(program, ProgramTrace) and program.call_count == 2


@settings(derandomize=True)
@given(st.tuples(*[st.integers(0, 50)] * 7), st.booleans(), st.integers(1, 2))
def test_phases_add_up_to_the_elapsed_time(durations_s, has_first_token, attempt_count):
    blocked, queued, earlier, other, engine_queue, prefill, decode = durations_s
    engine_s = engine_queue + prefill + decode
    timing = calls.Timing(0, blocked, queued, engine_s, engine_queue, earlier_queue_s=earlier)
    timing.elapsed_s = sum(durations_s)
    first_token_s = engine_queue + prefill if has_first_token else None
    call = replace(CALL, timing=timing, first_token_s=first_token_s, attempt_count=attempt_count)
    phases = dict(list_phases(call))
    assert sum(phases.values()) == timing.elapsed_s
    assert phases["earlier_attempts"] == other * (attempt_count - 1)
    if has_first_token:
        assert (phases["prefill"], phases["decode"]) == (prefill, decode)


def test_a_stopped_exporter_costs_a_bounded_buffer_and_a_warning(monkeypatch, caplog):
    monkeypatch.setenv("OTEL_TRACES_EXPORTER", "console")
    for name, value in (("MAX_BUFFERED_BYTES", 1 << 20), ("REVIEW_INTERVAL_S", 0.5)):
        monkeypatch.setattr(sender, name, value)

    async def fill_buffer():
        traces = sender.TraceSender("", 1.0)
        task = asyncio.create_task(traces.run())
        while traces._process is None:
            await asyncio.sleep(0.01)
        traces._process.send_signal(signal.SIGSTOP)
        while "dropped" not in caplog.text:
            traces.records += [CALL] * 200
            await asyncio.sleep(0.01)
        assert traces._process.stdin.transport.get_write_buffer_size() < 2 << 20
        task.cancel()
        await traces.close()
        assert traces._process.returncode == -signal.SIGKILL

    asyncio.run(fill_buffer())
