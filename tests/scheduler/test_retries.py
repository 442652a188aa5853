"""Calls without a client-chosen ID: which retries join them, and when they are cancelled."""

import pytest

from plas.protocol import calls
from plas.protocol.calls import Wait
from plas.protocol.engines import Abort, Dispatch, Progress
from tests.scheduler.shard_harness import GATEWAY_PEER


def submit(harness, call_id, retry_key=b"body", **fields):
    """Submit the call in a new program, as a gateway does for a stock client."""
    harness.program_id = f"program-{call_id}"
    return harness.submit(
        call_id, retry_key=retry_key, is_inferred=True, wait=Wait.ADMISSION_AND_FINAL, **fields
    )


def test_equal_requests_that_are_marked_as_retries_get_their_own_answers(harness):
    for index in range(8):
        replies = submit(harness, f"c{index}", is_retry=index > 0)
        harness.host.complete_next(text=f"answer {index}")
        assert replies[-1].call.text == f"answer {index}"


def test_retry_does_not_join_a_call_whose_client_still_waits(harness):
    submit(harness, "first")
    assert submit(harness, "retry", is_retry=True)[0].call_id == "retry"


@pytest.mark.parametrize("is_retry", [False, True])
@pytest.mark.parametrize("has_completed", [False, True])
def test_one_retry_with_the_same_body_joins_an_abandoned_call(harness, has_completed, is_retry):
    harness.unsubscribe(submit(harness, "first", ends_program=True))
    if has_completed:
        harness.host.complete_next()
    assert submit(harness, "other", b"other body", is_retry=True)[0].call_id == "other"
    [reply] = submit(harness, "retry", is_retry=is_retry)
    assert (reply.call if has_completed else reply).call_id == "first"
    assert reply.program_id == "program-first"
    assert harness.send(calls.GetProgram)[0].code == "program_not_found"
    assert submit(harness, "second-retry", is_retry=True)[0].call_id == "second-retry"


def test_resend_of_an_unmarked_retry_joins_the_call_that_it_has_claimed(harness):
    harness.unsubscribe(submit(harness, "first"))
    assert submit(harness, "retry")[0].call_id == "first"
    harness.shard.handle_disconnect(GATEWAY_PEER)
    assert submit(harness, "other")[0].call_id == "other"
    assert submit(harness, "retry")[0].call_id == "first"


@pytest.mark.parametrize(("output", "expected_id"), [("", "first"), ("seen", "unmarked")])
def test_unmarked_request_joins_a_stream_only_before_its_output(harness, output, expected_id):
    harness.program_id = "program-first"
    replies = harness.submit("first", retry_key=b"body", is_inferred=True, wait=Wait.STREAM)
    [dispatch] = harness.host.take_commands(Dispatch)
    harness.host.report(Progress(0, dispatch.attempt_id, 10, 10, len(output) // 4, 0, output))
    harness.unsubscribe(replies)
    assert submit(harness, "unmarked")[0].call_id == expected_id


@pytest.mark.parametrize(
    "lose_gateway",
    [
        lambda harness: harness.shard.handle_disconnect(GATEWAY_PEER),
        lambda harness: harness.restart(),
    ],
)
def test_unmarked_request_does_not_join_a_call_whose_client_can_still_wait(harness, lose_gateway):
    submit(harness, "first")
    lose_gateway(harness)
    harness.advance(5, harness.host)
    assert submit(harness, "other-sample")[0].call_id == "other-sample"
    assert submit(harness, "retry", is_retry=True)[0].call_id == "first"


def test_retry_gets_the_failure_of_its_abandoned_call(harness):
    harness.unsubscribe(submit(harness, "first"))
    harness.host.complete_next(outcome="failed", reason="rejected")
    [reply] = submit(harness, "retry", is_retry=True)
    assert (reply.call.call_id, reply.call.error) == ("first", "rejected")
    assert not harness.host.take_commands(Dispatch)


def test_retry_after_the_window_is_a_new_call(harness):
    harness.unsubscribe(submit(harness, "first"))
    harness.host.complete_next()
    harness.advance(61, harness.host)
    assert submit(harness, "retry", is_retry=True)[0].call_id == "retry"


def test_call_whose_result_is_read_after_a_takeover_is_not_abandoned(harness):
    submit(harness, "first")
    harness.restart()
    harness.host.complete_next()
    early_replies = submit(harness, "early-retry", is_retry=True)
    harness.program_id = "program-first"
    assert harness.get_call("first").status == "completed"
    harness.advance(5, harness.host)
    assert early_replies[0].call_id == "early-retry"
    assert submit(harness, "retry", is_retry=True)[0].call_id == "retry"


@pytest.mark.parametrize(
    ("abandon", "timeout_s"),
    [
        (lambda harness, replies: harness.unsubscribe(replies), 10),
        (lambda harness, _: harness.shard.handle_disconnect(GATEWAY_PEER), 60),
        (lambda harness, _: harness.restart(), 60),
    ],
)
def test_abandoned_call_is_cancelled_after_its_timeout(harness, abandon, timeout_s):
    abandon(harness, submit(harness, "first"))
    harness.advance(timeout_s - 1, harness.host)
    assert not harness.host.take_commands(Abort)
    harness.advance(2, harness.host)
    assert len(harness.host.take_commands(Abort)) == 1
    assert harness.get_call("first").status == "cancelled"


@pytest.mark.parametrize("has_takeover", [False, True])
def test_mass_abandonment_is_logged_and_cancelled_in_steps(harness, monkeypatch, has_takeover):
    monkeypatch.setattr("plas.scheduler.state.abandoned.MAX_EXPIRIES_PER_TICK", 2)
    for index in range(8):
        submit(harness, f"c{index}", retry_key=bytes([index]))
    if has_takeover:
        harness.fail_over()
    else:
        harness.shard.handle_disconnect(GATEWAY_PEER)
    assert not harness.shard._commits.transaction.programs
    if has_takeover:
        harness.host.attach()
    batches = harness.record_batches()
    harness.advance(66, harness.host)
    assert [len(batch.results) for batch in batches if batch.results] == [2] * 4


def test_joined_call_is_cancelled_only_after_its_retry_has_left_too(harness):
    harness.unsubscribe(submit(harness, "first"))
    replies = submit(harness, "retry", is_retry=True)
    harness.advance(15, harness.host)
    assert not harness.host.take_commands(Abort)
    harness.unsubscribe(replies)
    harness.advance(11, harness.host)
    assert len(harness.host.take_commands(Abort)) == len(harness.host.take_commands(Dispatch)) == 1


def test_call_with_a_client_chosen_id_outlives_its_client(harness):
    harness.unsubscribe(harness.submit("c0", wait=Wait.FINAL))
    harness.advance(15, harness.host)
    assert harness.get_call("c0").status == "running"


@pytest.mark.parametrize("has_completed", [False, True])
def test_bodies_with_equal_hashes_are_told_apart_by_their_macs(harness, has_completed):
    harness.submit("c0", body_mac=b"key1first")
    if has_completed:
        harness.host.complete_next()
    harness.restart()
    fields = {"wait": Wait.ADMISSION_AND_FINAL}
    [error] = harness.submit("c0", body_mac=b"key1other", **fields)
    assert (error.code, error.stored_call.body_mac) == ("call_id_reused", b"key1first")
    assert not isinstance(harness.submit("c0", body_mac=b"key1first", **fields)[0], calls.Error)


def test_request_that_has_left_during_its_read_does_not_run_beside_its_retry(harness):
    commit, harness.commit = harness.commit, lambda: None
    retry = submit(harness, "retry", is_retry=True)
    harness.unsubscribe(submit(harness, "first"))
    commit()
    assert retry[0].call_id == "retry" and len(harness.host.take_commands(Dispatch)) == 1


def test_retry_that_has_left_during_its_read_restarts_the_timeout_of_its_call(harness):
    harness.unsubscribe(submit(harness, "first"))
    harness.advance(8, harness.host)
    commit, harness.commit = harness.commit, lambda: None
    harness.unsubscribe(submit(harness, "retry", is_retry=True))
    harness.commit = commit
    harness.advance(8, harness.host)
    assert submit(harness, "second-retry", is_retry=True)[0].call_id == "first"
    assert not harness.host.take_commands(Abort)
