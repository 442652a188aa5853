"""Retries of calls without an ID whose result has not reached the client."""

import pytest

from plas.protocol import calls
from plas.protocol.engines import Dispatch
from tests.scheduler.shard_harness import GATEWAY_PEER, build_finished
from tests.scheduler.test_retries import submit


def finish_without_commit(harness):
    [dispatch] = harness.host.take_commands(Dispatch)
    harness.shard.handle_frame(harness.host.build_frame(build_finished(dispatch)), harness.now)


def get_call_id(reply):
    return (reply.call if isinstance(reply, calls.CallState) else reply).call_id


@pytest.mark.parametrize("has_lost_gateway", [False, True])
def test_one_retry_joins_a_call_that_ended_during_a_store_pause(harness, has_lost_gateway):
    replies = submit(harness, "first", ends_program=True)
    finish_without_commit(harness)
    for _ in range(20):
        harness.shard.tick(harness.now)
    if has_lost_gateway:
        harness.shard.handle_disconnect(GATEWAY_PEER)
    else:
        harness.unsubscribe(replies)
    assert get_call_id(submit(harness, "retry", is_retry=True)[0]) == "first"
    assert get_call_id(submit(harness, "second-retry", is_retry=True)[0]) == "second-retry"


def test_retry_joins_a_call_whose_result_crossed_its_unsubscription(harness):
    replies = submit(harness, "first")
    harness.host.complete_next()
    harness.unsubscribe(replies)
    assert get_call_id(submit(harness, "retry", is_retry=True)[0]) == "first"


def test_retry_does_not_join_a_call_whose_result_a_lost_gateway_can_have_delivered(harness):
    submit(harness, "first")
    harness.host.complete_next()
    harness.shard.handle_disconnect(GATEWAY_PEER)
    assert get_call_id(submit(harness, "retry", is_retry=True)[0]) == "retry"


def test_retry_does_not_join_a_call_whose_result_a_resend_has_read(harness):
    replies = submit(harness, "first")
    finish_without_commit(harness)
    assert submit(harness, "first")[0].call.status == "completed"
    harness.unsubscribe(replies)
    assert get_call_id(submit(harness, "retry", is_retry=True)[0]) == "retry"


def test_request_does_not_join_a_call_of_a_deleted_program(harness):
    harness.unsubscribe(submit(harness, "first"))
    harness.host.complete_next()
    harness.send(calls.DeleteProgram)
    [reply] = submit(harness, "second")
    assert isinstance(reply, calls.Admitted)
    assert reply.call_id == "second"


@pytest.mark.xfail(strict=True, reason="only the owner's memory has a final call's retry key")
def test_retry_after_a_takeover_joins_an_abandoned_call_that_had_ended(harness):
    harness.unsubscribe(submit(harness, "first"))
    harness.host.complete_next()
    harness.restart()
    harness.advance(5, harness.host)
    assert get_call_id(submit(harness, "retry", is_retry=True)[0]) == "first"


@pytest.mark.xfail(strict=True, reason="gateways do not confirm the delivery of a result")
def test_retry_joins_a_call_that_ended_while_its_gateway_was_paused(harness):
    submit(harness, "first")
    harness.advance(3, harness.host)
    harness.host.complete_next()
    harness.advance(1, harness.host)
    harness.shard.handle_disconnect(GATEWAY_PEER)
    assert get_call_id(submit(harness, "retry", is_retry=True)[0]) == "first"
