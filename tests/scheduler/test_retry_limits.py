"""Every kind of failure that a call can cause has a limit, which spares the calls beside it."""

import math

import pytest

from plas.protocol import calls
from plas.protocol.engines import SERVER_QUEUE_CAUSE, Dispatch
from plas.protocol.priority import PREEMPTED_CAUSE
from plas.protocol.settings import HOST_TIMEOUT_S
from plas.scheduler.state.retries import (
    ISOLATION_LOSS_COUNT,
    MAX_ERROR_COUNT,
    MAX_LOSS_COUNT,
    MAX_RETRY_DELAY_S,
    MIN_ERROR_COUNT,
    MIN_REJECTION_COUNT,
    OUTAGE_CALL_COUNT,
    REJECTION_TIMEOUT_S,
    STRICT_ISOLATION_LOSS_COUNT,
)
from tests.scheduler.shard_harness import build_finished

PROGRAM_IDS = ["first", "fatal", "last"]


def submit_calls(harness):
    for harness.program_id in PROGRAM_IDS:
        harness.submit("c0")


def list_results(harness):
    results = [harness.get_call("c0") for harness.program_id in PROGRAM_IDS]
    return [(call.status, call.attempt_count) for call in results]


@pytest.mark.parametrize("outcome", ["lost", "interrupted"])
def test_call_that_crashes_its_server_fails_and_the_calls_beside_it_complete(harness, outcome):
    submit_calls(harness)
    for _ in range(2 * MAX_LOSS_COUNT):
        dispatches = harness.host.take_commands(Dispatch)
        is_crash = any(dispatch.program_id == "fatal" for dispatch in dispatches)
        harness.host.report(
            *(build_finished(item, outcome if is_crash else "completed") for item in dispatches)
        )
        harness.advance(1, harness.host)
    completed = ("completed", ISOLATION_LOSS_COUNT + 1)
    assert list_results(harness) == [completed, ("failed", MAX_LOSS_COUNT), completed]


def test_call_that_crashes_its_host_fails_and_the_calls_beside_it_complete(build_harness):
    harness = build_harness(spec_fields={"is_server": True})
    submit_calls(harness)
    for _ in range(2 * MAX_LOSS_COUNT):
        dispatches = harness.host.take_commands(Dispatch)
        if any(dispatch.program_id == "fatal" for dispatch in dispatches):
            harness.shard.handle_disconnect(harness.host.peer)
            harness.host = harness.add_host(is_server=True)
        else:
            harness.host.report(*map(build_finished, dispatches))
        harness.advance(HOST_TIMEOUT_S + 1, harness.host)
    assert [status for status, _ in list_results(harness)] == ["completed", "failed", "completed"]


def test_isolated_calls_start_at_the_promotion_threshold(build_harness):
    harness = build_harness(promotion_threshold_s=20)
    submit_calls(harness)
    for _ in range(ISOLATION_LOSS_COUNT):
        harness.complete_all(outcome="lost")
    harness.advance(19, harness.host)
    assert len(harness.host.take_commands(Dispatch)) == 1
    for _ in range(3):
        harness.advance(1, harness.host)
    assert len(harness.host.take_commands(Dispatch)) == 2


def test_overdue_calls_beside_one_that_crashes_its_server_complete(build_harness):
    harness = build_harness(promotion_threshold_s=20)
    submit_calls(harness)
    for _ in range(2 * MAX_LOSS_COUNT):
        harness.advance(21, harness.host)
        dispatches = harness.host.take_commands(Dispatch)
        is_crash = any(dispatch.program_id == "fatal" for dispatch in dispatches)
        harness.host.report(
            *(build_finished(item, "lost" if is_crash else "completed") for item in dispatches)
        )
    assert [status for status, _ in list_results(harness)] == ["completed", "failed", "completed"]


def test_cancellation_of_an_isolated_call_starts_the_next_one(harness):
    submit_calls(harness)
    for _ in range(ISOLATION_LOSS_COUNT):
        harness.complete_all(outcome="lost")
    [dispatch] = harness.host.take_commands(Dispatch)
    waiting_id, last_id = (item for item in PROGRAM_IDS if item != dispatch.program_id)
    for harness.program_id in (waiting_id, dispatch.program_id):
        harness.send(calls.CancelCall, "c0")
    harness.advance(1, harness.host)
    assert harness.host.complete_next().program_id == last_id


@pytest.mark.parametrize("interval_s", [2, REJECTION_TIMEOUT_S])
@pytest.mark.parametrize("status", [429, 503])
def test_rejected_call_fails_only_after_the_timeout_and_several_attempts(
    harness, status, interval_s
):
    harness.submit("c0")
    for _ in range(max(MIN_REJECTION_COUNT, int(REJECTION_TIMEOUT_S / interval_s) + 1)):
        harness.host.complete_next(outcome="errored", error_status=status)
        harness.advance(interval_s, harness.host)
    call = harness.get_call("c0")
    assert (call.status, call.error_status) == ("failed", status)


@pytest.mark.parametrize(
    ("other_call", "expected"),
    [
        ("retried by its shard", "running"),
        ("retried by its host", "running"),
        ("accepted", "failed"),
    ],
)
def test_rejected_call_waits_while_other_rejected_calls_complete(harness, other_call, expected):
    rejection = {"outcome": "errored", "error_status": 429}
    harness.program_id = "rejected"
    harness.submit("c0")
    [dispatch] = harness.host.take_commands(Dispatch)
    for index in range(MIN_REJECTION_COUNT):
        harness.advance(REJECTION_TIMEOUT_S / 2, harness.host)
        harness.program_id = f"other{index}"
        harness.submit("c0")
        if other_call == "retried by its shard":
            harness.host.complete_next(**rejection)
        fields = {"was_rejected": True} if other_call == "retried by its host" else {}
        harness.host.complete_next(**fields)
        harness.host.report(build_finished(dispatch, **rejection))
        dispatch = next(iter(harness.host.take_commands(Dispatch)), None)
    harness.program_id = "rejected"
    assert harness.get_call("c0").status == expected


def test_only_a_request_that_has_run_counts_as_discarded(harness):
    harness.submit("c0")
    for reason, service_us in (("no free slot", 0), (SERVER_QUEUE_CAUSE, 9), (PREEMPTED_CAUSE, 9)):
        fields = {"service_us": 0, "unconfirmed_service_us": service_us}
        dispatch = harness.host.complete_next(outcome="aborted", reason=reason, **fields)
        assert dispatch.discarded_count == 0
    assert harness.host.complete_next().discarded_count == 1


def test_calls_with_many_losses_start_at_the_promotion_threshold(build_harness):
    harness = build_harness(promotion_threshold_s=20)
    submit_calls(harness)
    for _ in range(STRICT_ISOLATION_LOSS_COUNT):
        harness.complete_all(outcome="lost")
        harness.advance(21, harness.host)
    assert len(harness.host.take_commands(Dispatch)) == len(PROGRAM_IDS)


@pytest.mark.parametrize(("crash_s", "duration_s"), [(5, 400), (50, 400), (300, 600)])
def test_long_calls_outlast_any_number_of_shared_crashes(build_harness, crash_s, duration_s):
    harness, running = build_harness(promotion_threshold_s=20), {}
    submit_calls(harness)
    for _ in range(STRICT_ISOLATION_LOSS_COUNT):
        harness.advance(21, harness.host)
        harness.complete_all(outcome="lost")
    for _ in range(2000):
        for item in harness.host.take_commands(Dispatch):
            running[item.program_id] = item, harness.now
        harness.advance(5, harness.host)
        is_crash = "fatal" in running and harness.now >= running["fatal"][1] + crash_s
        for item, start in list(running.values()):
            if is_crash or harness.now >= start + duration_s:
                del running[item.program_id]
                harness.host.report(build_finished(item, "lost" if is_crash else "completed"))
    assert [status for status, _ in list_results(harness)] == ["completed", "failed", "completed"]


def run_with_errors(harness, duration_s, is_failing, status=500):
    """End each attempt within a second, with an error if `is_failing(dispatch, elapsed_s)`."""
    for elapsed_s in range(duration_s):
        for item in harness.host.take_commands(Dispatch):
            error = {"outcome": "errored", "error_status": status}
            harness.host.report(
                build_finished(item, **(error if is_failing(item, elapsed_s) else {}))
            )
        harness.advance(1, harness.host)


@pytest.mark.parametrize(("status", "burst_s"), [(500, 10), (None, 85), (502, 85), (504, 85)])
def test_call_survives_a_burst_of_server_errors(harness, status, burst_s):
    harness.submit("c0")
    run_with_errors(harness, 120, lambda _, elapsed_s: elapsed_s < burst_s, status)
    assert harness.get_call("c0").status == "completed"


@pytest.mark.parametrize(
    ("call_count", "outage_s", "expected"),
    [
        (2, 85, ("completed", 9)),
        (2, math.inf, ("failed", 9)),
        (OUTAGE_CALL_COUNT, 240, ("completed", 14)),
        (OUTAGE_CALL_COUNT, math.inf, ("failed", MAX_ERROR_COUNT)),
    ],
)
def test_calls_outlast_a_longer_outage_if_more_of_them_fail(
    harness, call_count, outage_s, expected
):
    program_ids = [f"p{index}" for index in range(call_count)]
    for harness.program_id in program_ids:
        harness.submit("c0")
    run_with_errors(harness, 400, lambda _, elapsed_s: elapsed_s < outage_s)
    results = [harness.get_call("c0") for harness.program_id in program_ids]
    assert {(call.status, call.attempt_count) for call in results} == {expected}


def test_call_survives_errors_from_which_other_calls_recover(harness):
    def is_failing(dispatch, _elapsed_s):
        return dispatch.attempt < (MAX_ERROR_COUNT if dispatch.program_id == "unlucky" else 2)

    harness.program_id = "unlucky"
    harness.submit("c0")
    for index in range(36):
        harness.program_id = f"other{index}"
        harness.submit("c0")
        run_with_errors(harness, 10, is_failing)
    harness.program_id = "unlucky"
    assert harness.get_call("c0").status == "completed"


@pytest.mark.parametrize(("status", "attempt_count"), [(500, MIN_ERROR_COUNT), (None, 9)])
def test_error_that_only_one_call_always_gets_is_its_answer(harness, status, attempt_count):
    submit_calls(harness)
    run_with_errors(harness, 120, lambda item, _: item.program_id == "fatal", status)
    assert list_results(harness) == [("completed", 1), ("failed", attempt_count), ("completed", 1)]


def test_cancelled_call_does_not_prolong_the_errors_of_later_ones(harness):
    harness.submit("cancelled")
    run_with_errors(harness, 3, lambda *_: True)
    harness.send(calls.CancelCall, "cancelled")
    harness.submit("c0")
    run_with_errors(harness, 30, lambda *_: True)
    call = harness.get_call("c0")
    assert (call.status, call.attempt_count) == ("failed", MIN_ERROR_COUNT)


@pytest.mark.parametrize(("call_count", "outage_s"), [(2, 85), (OUTAGE_CALL_COUNT, 240)])
def test_completions_of_earlier_requests_do_not_hide_an_outage(harness, call_count, outage_s):
    for index in range(120):
        harness.program_id = f"earlier{index}"
        harness.submit("c0")
    earlier_dispatches = harness.host.take_commands(Dispatch)
    harness.advance(1, harness.host)
    program_ids = [f"p{index}" for index in range(call_count)]
    for harness.program_id in program_ids:
        harness.submit("c0")
    for elapsed_s in range(outage_s):
        for item in harness.host.take_commands(Dispatch):
            harness.host.report(build_finished(item, "errored", error_status=500))
            if earlier_dispatches:
                finished = build_finished(earlier_dispatches.pop())
                finished.engine_s = elapsed_s + 1
                harness.host.report(finished)
        harness.advance(1, harness.host)
    run_with_errors(harness, 40, lambda *_: False)
    assert {harness.get_call("c0").status for harness.program_id in program_ids} == {"completed"}


def test_many_calls_get_their_own_errors_after_the_timeout_if_later_requests_complete(harness):
    program_ids = [f"fatal{index}" for index in range(OUTAGE_CALL_COUNT)]
    for harness.program_id in program_ids:
        harness.submit("c0")
    for index in range(80):
        harness.program_id = f"other{index}"
        harness.submit("c0")
        run_with_errors(harness, 2, lambda item, _: item.program_id in program_ids)
    assert {harness.get_call("c0").status for harness.program_id in program_ids} == {"failed"}


def test_call_returns_to_no_server_that_has_failed_it_while_others_are_untried(harness):
    for _ in range(MIN_ERROR_COUNT - 1):
        harness.add_host()
    harness.submit("c0")
    peers = []
    for _ in range(MIN_ERROR_COUNT):
        peers += harness.complete_all(outcome="errored", error_status=500)
        harness.advance(MAX_RETRY_DELAY_S, *harness.hosts.values())
    assert sorted(peers) == sorted(harness.hosts)
