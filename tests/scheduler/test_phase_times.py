"""A call's timing accounts for its phases across attempts and takeovers."""

import pytest
from msgspec.structs import replace

from plas.gateway.operations.timeline import split_phases
from plas.protocol import calls
from plas.protocol.engines import SERVER_QUEUE_CAUSE, Dispatch, EngineFailed, Progress
from plas.protocol.priority import PREEMPTED_CAUSE, WAIT_TIMEOUT_CAUSE
from tests.scheduler.shard_harness import build_finished
from tests.scheduler.test_statistics import reject_program


def read_phases(harness, call_id):
    phases = split_phases(harness.get_call(call_id).timing)
    return {phase: round(duration_s) for phase, duration_s in phases.items() if duration_s > 1}


@pytest.mark.parametrize("has_takeover", [False, True])
@pytest.mark.parametrize(
    ("cause", "queue_s", "expected"),
    [
        (WAIT_TIMEOUT_CAUSE, 0, {"engine_queue": 450}),
        (SERVER_QUEUE_CAUSE, 0, {"engine_queue": 450}),
        (PREEMPTED_CAUSE, 400, {"engine_queue": 400, "recovery": 50}),
    ],
)
def test_an_aborted_attempts_wait_is_queueing(harness, cause, queue_s, expected, has_takeover):
    harness.submit("c")
    [dispatch] = harness.host.take_commands(Dispatch)
    harness.advance(450, harness.host)
    report = build_finished(dispatch, "aborted", 0, "", cause)
    harness.host.report(replace(report, engine_s=450, queue_s=queue_s, max_wait_s=450))
    if has_takeover:
        harness.restart()
    while not harness.complete_all():
        harness.advance(0.25, harness.host)
    assert harness.get_call("c").status == "completed"
    assert read_phases(harness, "c") == expected


def test_each_phase_survives_a_takeover(harness):
    harness.submit("first")
    harness.submit("c", depends_on=("first",))
    harness.advance(10, harness.host)
    assert read_phases(harness, "c") == {"dependencies": 10}
    [dispatch] = harness.host.take_commands(Dispatch)
    harness.host.report(EngineFailed(0), build_finished(dispatch))
    harness.advance(20, harness.host)
    harness.restart()
    harness.advance(0.25, harness.host)
    [dispatch] = harness.host.take_commands(Dispatch)
    harness.advance(5, harness.host)
    harness.fail_over()
    harness.host.attach(Progress(0, dispatch.attempt_id, 0, 0, 0, 0, ""))
    assert read_phases(harness, "c") == {"dependencies": 10, "shard_queue": 20, "running": 5}


def test_a_cancelled_call_keeps_its_time_on_the_engine(harness):
    harness.submit("c")
    harness.advance(7, harness.host)
    harness.send(calls.CancelCall, "c")
    assert harness.get_call("c").status == "cancelled"
    assert read_phases(harness, "c") == {"running": 7}


@pytest.mark.parametrize(("outage_s", "is_partial"), [(5, False), (60, True)])
def test_an_outage_that_the_times_omit_marks_the_program(harness, outage_s, is_partial):
    harness.submit("c")
    harness.now += outage_s
    for _ in range(2):
        harness.restart()
        [state] = harness.send(calls.GetProgram)
        is_complete = state.open_calls[0].timing.elapsed_s == outage_s
        assert (state.has_partial_history, is_complete) == (is_partial, not is_partial)


@pytest.mark.parametrize(("delay_s", "is_partial"), [(10, True), (301, False)])
def test_a_program_that_a_former_owner_can_have_rejected_is_marked(harness, delay_s, is_partial):
    reject_program(harness, "t")
    harness.restart()
    harness.advance(delay_s, harness.host)
    reject_program(harness, "t")
    [error] = harness.send(calls.GetProgram)
    assert ("rejected at least 1 times" in error.message) == is_partial
    harness.advance(400, harness.host)
    harness.submit("c")
    [state] = harness.send(calls.GetProgram)
    assert (state.rejection_count, state.has_partial_history) == (1, is_partial)
