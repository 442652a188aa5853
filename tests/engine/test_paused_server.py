"""A server that pauses for new weights has not crashed, unlike one that no longer lists models."""

from contextlib import closing

import pytest

from plas.engine.adapter.client import OutputError, RequestAbortedError, ServerError
from plas.engine.adapter.enrolment import MAX_ABORTED_REQUEST_COUNT
from plas.protocol.engines import Finished
from tests.engine.virtual_server import VirtualServer

UNAVAILABLE = ServerError("HTTP 503", 503)


@pytest.fixture
def server():
    with closing(VirtualServer("vllm")) as server:
        yield server


@pytest.mark.parametrize("error", [RequestAbortedError(), UNAVAILABLE], ids=str)
@pytest.mark.parametrize(
    ("list_behavior", "outcomes"), [(None, {"aborted"}), (UNAVAILABLE, {"lost", "interrupted"})]
)
def test_refusal_counts_as_a_crash_only_if_the_server_is_gone(
    server, error, list_behavior, outcomes
):
    server.dispatch_call(0)
    server.canary_behavior, server.list_behavior = UNAVAILABLE, list_behavior
    server.answer_request(0, error)
    server.run_for(10)
    assert server.get_outcomes()[0] in outcomes


@pytest.mark.parametrize(
    ("discarded_count", "expected"),
    [(MAX_ABORTED_REQUEST_COUNT - 1, "aborted"), (MAX_ABORTED_REQUEST_COUNT, "errored")],
)
def test_abort_is_an_error_only_after_many_repeats(server, discarded_count, expected):
    server.dispatch_call(0, discarded_count=discarded_count)
    server.answer_request(0, RequestAbortedError())
    assert server.get_outcomes() == {0: expected}


def test_rejections_during_a_pause_keep_the_slots(server):
    for attempt_id in range(3):
        server.dispatch_call(attempt_id)
    server.answer_request(0, RequestAbortedError())
    server.answer_request(1, UNAVAILABLE)
    assert server.engine.requests.slots.count == server.info.max_num_seqs


@pytest.mark.parametrize(("error", "expected"), [(OutputError("a"), 500), (ServerError("a"), None)])
def test_error_event_is_an_answer_of_the_server_unlike_a_reset(server, error, expected):
    server.dispatch_call(0)
    server.answer_request(0, error)
    [result] = (report for report in server.engine.reports if isinstance(report, Finished))
    assert (result.outcome, result.error_status) == ("errored", expected)


@pytest.mark.parametrize(
    ("kind", "delay_s", "discarded_count", "expected"),
    [
        ("generic", 0, 0, "aborted"),
        ("generic", 5, 0, "interrupted"),
        ("sglang", 5, 0, "aborted"),
        ("generic", 0, MAX_ABORTED_REQUEST_COUNT, "interrupted"),
        ("sglang", 5, MAX_ABORTED_REQUEST_COUNT, "interrupted"),
    ],
)
def test_proxy_that_lists_its_own_models_does_not_hide_crashes(
    kind, delay_s, discarded_count, expected
):
    with closing(VirtualServer(kind)) as server:
        server.dispatch_call(0, discarded_count=discarded_count)
        server.run_for(delay_s)
        server.canary_behavior = UNAVAILABLE
        server.answer_request(0, UNAVAILABLE)
        server.run_for(10)
        assert server.get_outcomes() == {0: expected}
