"""Suspicion stops a server's new requests, and only a deadline ends its open ones."""

import errno
import json
import socket
from contextlib import ExitStack, closing
from unittest.mock import Mock

import pytest

from plas.engine.adapter.client import ServerError
from plas.engine.adapter.health import AMBIGUOUS_SILENCE_TIMEOUT_S
from plas.engine.adapter.kv_events import BlockStored
from plas.engine.adapter.timeouts import TOKEN_TIMEOUT_S
from plas.engine.host.response_gate import MAX_STARTED_BYTES
from tests.engine.virtual_server import HANG, VirtualServer, build_connection_error

PROBE_ERRORS = [
    *(ServerError(f"HTTP {status}", status) for status in (401, 404, 429, 500, 502, 503, 504)),
    ServerError("HTTP 503", 503, retry_after_s=20.0),
    ServerError("the server closed the connection"),
    build_connection_error(ConnectionRefusedError()),
    build_connection_error(socket.gaierror()),
]
REPORTING_KINDS = ["vllm", "sglang", "llama.cpp"]


@pytest.fixture
def create_server():
    with ExitStack() as stack:
        yield lambda *arguments, **fields: stack.enter_context(
            closing(VirtualServer(*arguments, **fields))
        )


def build_load_report(kind, output_tokens):
    """Return the report of a server that runs one request."""
    if kind == "vllm":
        counts = {"num_requests_running": 1, "num_requests_waiting": 0}
        counts["generation_tokens_total"] = output_tokens
        return "".join(f"vllm:{name} {count}\n" for name, count in counts.items())
    if kind == "sglang":
        moments = [output_tokens // 15 * 15] * 2
        return json.dumps({"loads": [{"num_running_reqs": 1, "decode_moments": moments}]})
    return json.dumps([{"is_processing": True, "next_token": [{"n_decoded": output_tokens}]}])


@pytest.mark.parametrize("error", PROBE_ERRORS, ids=lambda error: f"{error}")
@pytest.mark.parametrize("is_streaming", [False, True])
@pytest.mark.parametrize("has_other_engines", [False, True])
def test_failed_probes_end_no_request(create_server, error, is_streaming, has_other_engines):
    server = create_server(has_other_engines=has_other_engines)
    server.dispatch_call(0, is_streaming=is_streaming)
    server.canary_behavior = server.list_behavior = error
    server.run_for(12)
    server.dispatch_call(1)
    server.run_for(TOKEN_TIMEOUT_S - 20)
    assert server.engine.is_suspected
    server.answer_request(0)
    server.run_for(10)
    assert server.get_outcomes() == {0: "completed", 1: "aborted"}
    assert (len(server.responses), server.left_at is not None) == (1, True)


@pytest.mark.parametrize("max_tokens", [16, 1 << 30])
def test_response_that_the_host_does_not_read_has_no_deadline(create_server, max_tokens):
    server = create_server()
    server.dispatch_call(0, max_tokens=max_tokens)
    server.blocked_ids.add(0)
    server.start_response(0, Mock())
    server.run_for(2 * TOKEN_TIMEOUT_S)
    assert server.get_outcomes() == {}
    server.answer_request(0)
    assert server.get_outcomes() == {0: "completed"}


def test_error_of_one_request_ends_no_other(create_server):
    server = create_server()
    server.dispatch_call(0)
    server.dispatch_call(1)
    server.canary_behavior = error = ServerError("HTTP 500", 500)
    server.answer_request(1, error)
    server.run_for(300)
    assert server.get_outcomes() == {1: "interrupted"}


def test_request_of_a_suspected_server_keeps_its_own_deadline(create_server):
    server = create_server()
    server.dispatch_call(0, max_tokens=16)
    server.canary_behavior = ServerError("HTTP 502", 502)
    server.run_for(TOKEN_TIMEOUT_S + 5)
    assert (server.get_outcomes(), server.left_at is not None) == ({0: "errored"}, True)


def test_server_that_recovers_gets_requests_beside_its_open_one(create_server):
    server = create_server()
    server.dispatch_call(0)
    for server.canary_behavior in (ServerError("HTTP 500", 500), None):
        server.run_for(20)
    server.dispatch_call(1)
    assert (len(server.responses), server.get_outcomes()) == (2, {})


@pytest.mark.parametrize(("names", "expected"), [(["m"], "completed"), (["other"], "aborted")])
def test_list_without_the_model_ends_no_request(create_server, names, expected):
    server = create_server()
    server.dispatch_call(0)
    server.model_names = ["other"]
    server.run_for(60)
    assert (server.engine.is_suspected, server.get_outcomes()) == (True, {})
    server.model_names = names
    server.answer_request(0)
    assert server.get_outcomes() == {0: expected}


@pytest.mark.parametrize(("has_other_engines", "deadline_s"), [(True, 10), (False, 128)])
@pytest.mark.parametrize(
    ("max_num_seqs", "canary_behavior", "list_behavior"),
    [
        (4, HANG, None),
        (None, HANG, HANG),
        (None, build_connection_error(TimeoutError()), HANG),
        (None, build_connection_error(OSError(errno.EHOSTUNREACH, "no route")), HANG),
    ],
    ids=["free slot", "stopped process", "lost machine", "no route"],
)
def test_hung_server_loses_its_requests_at_the_stall_deadline(
    create_server, has_other_engines, deadline_s, max_num_seqs, canary_behavior, list_behavior
):
    server = create_server("generic", max_num_seqs, has_other_engines)
    server.dispatch_call(0)
    server.canary_behavior, server.list_behavior = canary_behavior, list_behavior
    server.run_for(200)
    assert server.get_outcomes() == {0: "lost"}
    assert deadline_s - 2 <= server.left_at <= deadline_s + (7 if has_other_engines else 12)


@pytest.mark.parametrize("kind", REPORTING_KINDS)
@pytest.mark.parametrize("canary_behavior", [HANG, ServerError("HTTP 503", 503)], ids=str)
def test_load_reports_replace_the_canary_until_they_show_a_hang(
    create_server, kind, canary_behavior
):
    server = create_server(kind, priority_sign=-1)
    server.report_load = lambda: build_load_report(kind, int(100 * min(server.now, 900)))
    server.canary_behavior = canary_behavior
    server.dispatch_call(0, max_tokens=1 << 20)
    server.run_for(900)
    assert (server.canary_times, server.get_outcomes()) == ([], {})
    server.run_for(12)
    assert server.get_outcomes() == {0: "lost"}


def test_prefill_progress_of_llama_cpp_replaces_the_canary(create_server):
    server, slot = create_server("llama.cpp"), {"is_processing": True, "next_token": [{}]}
    server.report_load = lambda: json.dumps([slot | {"n_prompt_tokens_processed": int(server.now)}])
    server.canary_behavior = HANG
    server.dispatch_call(0)
    server.run_for(900)
    assert (server.canary_times, server.get_outcomes()) == ([], {})


@pytest.mark.parametrize("kind", REPORTING_KINDS)
@pytest.mark.parametrize("step_s", [0.008, 0.2])
def test_load_reports_measure_a_slow_server(create_server, kind, step_s):
    server = create_server(kind)
    server.report_load = lambda: build_load_report(kind, int(server.now / step_s))
    server.dispatch_call(0)
    server.run_for(15)
    assert server.engine.requests.predict_decode_step_s() == pytest.approx(step_s, rel=0.3)


def test_silence_starts_at_the_last_answered_canary(create_server):
    server = create_server(has_other_engines=False)
    server.dispatch_call(0)
    server.run_for(300)
    server.canary_behavior = HANG
    server.run_for(200)
    assert 300 + 120 <= server.left_at <= 300 + 140


@pytest.mark.parametrize(
    ("event_interval_s", "expected"), [(100, "removed"), (1, "serving"), (None, "suspected")]
)
def test_kv_events_tell_a_hung_server_from_a_full_one(create_server, event_interval_s, expected):
    server = create_server("vllm", None)
    server.canary_behavior = HANG
    server.dispatch_call(0)
    for elapsed_s in range(int(AMBIGUOUS_SILENCE_TIMEOUT_S) + 20):
        if event_interval_s and elapsed_s % event_interval_s == 0:
            server.engine.accept_kv_events([BlockStored([1], block_size=16)], server.now)
        server.run_for(1)
    state = "suspected" if server.engine.is_suspected else "serving"
    assert ("removed" if server.left_at else state) == expected


def test_canary_that_waits_behind_other_requests_shows_no_hang(create_server):
    server = create_server("sglang", priority_sign=-1)
    server.canary_behavior = HANG
    server.dispatch_call(0)
    server.dispatch_call(1)
    server.run_for(300)
    assert server.canary_times
    assert not server.get_outcomes()


@pytest.mark.parametrize(
    ("prompt_sizes", "expects_canary"),
    [([10, 10], True), ([99_000], False), ([49_000, 49_000], False)],
)
def test_llama_cpp_gets_a_canary_only_if_its_cache_has_room(
    create_server, prompt_sizes, expects_canary
):
    server = create_server("llama.cpp")
    for attempt_id, size in enumerate(prompt_sizes):
        server.dispatch_call(attempt_id, "x" * size, max_tokens=500)
    server.run_for(100)
    server.dispatch_call(9)
    assert bool(server.canary_times) == expects_canary
    # Without `/slots` and a canary it could be hung, so it collects no further calls.
    assert server.engine.is_suspected != expects_canary
    assert server.get_outcomes().keys() <= {9}


def test_stopped_llama_cpp_without_room_for_a_canary_has_the_stall_deadline(create_server):
    server = create_server("llama.cpp")
    server.dispatch_call(0, "x" * 99_000)
    server.list_behavior = HANG
    server.run_for(15)
    assert (server.canary_times, server.get_outcomes()) == ([], {0: "lost"})


@pytest.mark.parametrize("status", [429, 503])
def test_server_gets_no_request_within_its_retry_after(create_server, status):
    server = create_server(max_num_seqs=None)
    server.dispatch_call(0)
    rejected_at = server.now
    server.answer_request(0, ServerError("busy", status, retry_after_s=4.0))
    server.dispatch_call(1)
    server.run_for(4)
    assert [time - rejected_at >= 4 for time in server.request_times] == [False, True, True]
    assert not server.canary_times


def test_call_does_not_wait_for_a_long_retry_after(create_server):
    server = create_server()
    server.dispatch_call(0)
    server.answer_request(0, ServerError("busy", 429, retry_after_s=60.0))
    server.run_for(7)
    assert (server.get_outcomes(), len(server.responses)) == ({0: "aborted"}, 1)


def test_responses_that_wait_for_the_model_list_count_towards_the_limit(create_server):
    server, reader = create_server(), Mock()
    for attempt_id in range(2):
        server.dispatch_call(attempt_id)
    server.list_behavior = HANG
    server.start_response(0, Mock(), MAX_STARTED_BYTES + 1)
    server.answer_request(0)
    server.start_response(1, reader)
    server.run_for(1)
    assert not server.get_outcomes() and not reader.resume_reading.called
    server.list_behavior = None
    server.run_for(10)
    assert server.get_outcomes() == {0: "completed"} and reader.resume_reading.called
