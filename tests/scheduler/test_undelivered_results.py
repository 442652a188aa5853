"""Retries of calls without an ID whose result has not reached the client."""

import pytest

from plas.protocol import calls
from plas.protocol.engines import Dispatch
from plas.protocol.moves import ExportProgram, Move, PurgeProgram, Redirect
from plas.protocol.routing import SUCCESSOR_SEPARATOR, build_program_key
from plas.scheduler.state.abandoned import RETRY_WINDOW_S
from tests.scheduler.guarded_shard import patch_slot_guard
from tests.scheduler.shard_harness import GATEWAY_PEER, build_finished
from tests.scheduler.test_retries import submit


def finish_without_commit(harness):
    [dispatch] = harness.host.take_commands(Dispatch)
    harness.shard.handle_frame(harness.host.build_frame(build_finished(dispatch)), harness.now)


def submit_after_takeover(harness, call_id, is_retry=True):
    """Return the ID of the request's call. A retry waits for the gateways' reports."""
    replies = submit(harness, call_id, is_retry=is_retry)
    if not replies:
        harness.advance(2, harness.host)
    return get_call_id(replies[0])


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


@pytest.mark.parametrize("ends_program", [False, True])
def test_next_retry_joins_a_claimed_result_that_crossed_its_unsubscription(harness, ends_program):
    harness.unsubscribe(submit(harness, "first", ends_program=ends_program))
    harness.host.complete_next()
    harness.unsubscribe(submit(harness, "retry", is_retry=True))
    assert get_call_id(submit(harness, "second-retry", is_retry=True)[0]) == "first"
    assert get_call_id(submit(harness, "third-retry", is_retry=True)[0]) == "third-retry"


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


def resend(harness, claimant):
    """Ask for the first call again, as the gateway of the request `claimant` does."""
    harness.program_id = "program-first"
    return harness.send(calls.GetCall, "first", calls.Wait.FINAL, claimant=claimant)


@pytest.mark.parametrize("ends_program", [False, True])
@pytest.mark.parametrize("has_ended", [False, True])
@pytest.mark.parametrize("delay_s", [0, 5])
def test_one_retry_joins_an_abandoned_call_after_a_takeover(
    harness, ends_program, has_ended, delay_s
):
    harness.unsubscribe(submit(harness, "first", ends_program=ends_program))
    harness.commit()
    if has_ended:
        harness.host.complete_next()
    for call_id, expected_id in (("retry", "first"), ("other-client", "other-client")):
        harness.restart()
        harness.advance(delay_s, harness.host)
        assert submit_after_takeover(harness, call_id, is_retry=has_ended) == expected_id


def test_ended_program_leaves_memory_after_the_retry_window(harness):
    harness.unsubscribe(submit(harness, "first", ends_program=True))
    harness.host.complete_next()
    harness.advance(RETRY_WINDOW_S + 1, harness.host)
    assert not harness.shard.programs.live
    harness.restart()
    assert submit_after_takeover(harness, "retry") == "retry"


def test_retry_joins_a_call_that_ended_while_its_gateway_was_paused(harness):
    replies = submit(harness, "first")
    harness.shard.waiters.silent_peers = {GATEWAY_PEER}
    harness.host.complete_next()
    harness.advance(1, harness.host)
    harness.shard.handle_disconnect(GATEWAY_PEER)
    assert get_call_id(submit(harness, "retry", is_retry=True)[0]) == "first"
    assert [type(reply) for reply in replies] == [calls.Admitted, Redirect]


def test_paused_gateway_that_returns_before_a_retry_keeps_its_result(harness):
    submit(harness, "first")
    harness.shard.waiters.silent_peers = {GATEWAY_PEER}
    harness.host.complete_next()
    assert resend(harness, "first")[0].call.status == "completed"
    harness.restart()
    assert submit_after_takeover(harness, "retry") == "retry"


@pytest.mark.parametrize("has_takeover", [False, True])
def test_gateway_that_returns_after_a_claim_does_not_get_the_result(harness, has_takeover):
    submit(harness, "first", ends_program=True)
    harness.shard.handle_disconnect(GATEWAY_PEER)
    assert get_call_id(submit(harness, "other-client", is_retry=True)[0]) == "first"
    harness.host.complete_next()
    if has_takeover:
        harness.restart()
    assert resend(harness, "first")[0].code == "call_claimed"
    assert submit(harness, "first", ends_program=True)[0].code == "call_claimed"
    assert resend(harness, "other-client")[0].call.status == "completed"


def test_claim_of_an_uncommitted_result_excludes_the_first_gateway(harness):
    submit(harness, "first", ends_program=True)
    finish_without_commit(harness)
    harness.shard.handle_disconnect(GATEWAY_PEER)
    assert get_call_id(submit(harness, "other-client", is_retry=True)[0]) == "first"
    assert resend(harness, "first")[0].code == "call_claimed"


@pytest.mark.parametrize("has_takeover", [False, True])
@pytest.mark.parametrize("unsubscribes_first", [False, True])
def test_retry_does_not_join_a_result_that_a_resize_has_purged(
    build_harness, monkeypatch, unsubscribes_first, has_takeover
):
    patch_slot_guard(monkeypatch)
    harness = build_harness()
    replies = submit(harness, "first", ends_program=True)
    harness.host.complete_next()
    if unsubscribes_first:
        harness.unsubscribe(replies)
    move = Move(build_program_key("t", "program-first"), 1, 1, (0, 0), (1, 0))
    export = ExportProgram(-1, 0, move, 0, defers_calls=False)
    harness.shard.handle_resize_request(GATEWAY_PEER, export, harness.now)
    harness.commit()
    if not unsubscribes_first:
        harness.unsubscribe(replies)
    if has_takeover:
        harness.restart()
    harness.shard.handle_resize_request(GATEWAY_PEER, PurgeProgram(-2, 0, move), harness.now)
    harness.commit()
    assert submit_after_takeover(harness, "retry") == "retry"


@pytest.mark.parametrize(("takeover_count", "replay_s"), [(1, 0), (2, 0), (1, 5)])
def test_connected_client_keeps_its_call_at_a_takeover(harness, takeover_count, replay_s):
    submit(harness, "first")
    for _ in range(takeover_count):
        harness.restart()
        harness.now += replay_s
    other_replies = submit(harness, "other-client", is_retry=True)
    harness.advance(1.5, harness.host)
    assert resend(harness, "first") == []
    harness.advance(0.5, harness.host)
    assert get_call_id(other_replies[0]) == "other-client"


def test_claim_on_a_program_that_is_due_for_eviction_survives_a_takeover(harness):
    submit(harness, "first")
    harness.shard.waiters.silent_peers = {GATEWAY_PEER}
    harness.host.complete_next()
    harness.shard.programs.evict_idle(0, harness.now)
    harness.commit()
    assert get_call_id(submit(harness, "other-client", is_retry=True)[0]) == "first"
    harness.restart()
    assert isinstance(resend(harness, "first")[0], calls.Error)


def test_program_with_an_unclaimed_result_keeps_its_eviction_order(build_harness):
    harness = build_harness(idle_timeout_s=RETRY_WINDOW_S / 2)
    harness.unsubscribe(submit(harness, "first"))
    harness.host.complete_next()
    harness.advance(RETRY_WINDOW_S - 5, harness.host)
    submit(harness, "later", b"other body")
    harness.host.complete_next()
    harness.advance(6, harness.host)
    assert [p.program_id for p in harness.shard.programs.live.values()] == ["program-later"]


def test_claim_of_an_ended_programs_uncommitted_result_survives_a_takeover(harness):
    test_claim_of_an_uncommitted_result_excludes_the_first_gateway(harness)
    harness.restart()
    assert resend(harness, "first")[0].code == "call_claimed"


@pytest.mark.parametrize("is_finished", [False, True])
def test_undelivered_result_of_an_ended_program_survives_a_takeover(harness, is_finished):
    replies = submit(harness, "first", ends_program=True)
    harness.host.complete_next()
    if is_finished:
        harness.send(calls.FinishProgram)
    harness.unsubscribe(replies)
    harness.commit()
    harness.restart()
    assert isinstance(harness.submit("native")[0], calls.Error) == is_finished
    assert get_call_id(submit(harness, "retry", is_retry=True)[0]) == "first"


def test_ended_program_leaves_memory_after_its_result_has_left(harness):
    submit(harness, "first", ends_program=True)
    harness.host.complete_next()
    harness.advance(0.5, harness.host)
    assert not harness.shard.programs.by_key


@pytest.mark.parametrize("ends_meanwhile", [False, True])
def test_one_retry_just_after_a_takeover_joins_the_call_of_a_lost_gateway(harness, ends_meanwhile):
    submit(harness, "first", ends_program=True)
    harness.restart()
    reply_lists = [submit(harness, call_id, is_retry=True) for call_id in ("retry", "other")]
    if ends_meanwhile:
        harness.host.complete_next()
    harness.advance(3, harness.host)
    assert [get_call_id(replies[0]) for replies in reply_lists] == ["first", "other"]


@pytest.mark.parametrize("has_lost_gateway", [False, True])
def test_held_retry_whose_client_has_left_claims_nothing(harness, has_lost_gateway):
    submit(harness, "first")
    harness.restart()
    replies = submit(harness, "retry", is_retry=True)
    if has_lost_gateway:
        harness.shard.handle_disconnect(GATEWAY_PEER)
    else:
        harness.unsubscribe(replies)
    harness.advance(3, harness.host)
    assert replies == []
    assert get_call_id(submit(harness, "second-retry", is_retry=True)[0]) == "first"


@pytest.mark.parametrize("call_id", ["first", "retry"])
def test_only_its_own_resend_gets_a_result_that_was_lost_with_its_gateway(harness, call_id):
    submit(harness, "first")
    harness.host.complete_next()
    harness.shard.handle_disconnect(GATEWAY_PEER)
    [reply] = submit(harness, call_id, is_retry=True)
    assert (get_call_id(reply), type(reply) is calls.CallState) == (call_id, call_id == "first")


@pytest.mark.parametrize("is_exported", [False, True])
def test_retry_finds_its_program_until_the_import(build_harness, monkeypatch, is_exported):
    def export_program(program_id, **fields):
        move = Move(build_program_key("t", program_id), 1, 1, (0, 0), (1, 0), **fields)
        request = ExportProgram(-1, 0, move, 0, defers_calls=False)
        harness.shard.handle_resize_request(GATEWAY_PEER, request, harness.now)
        harness.commit()
        return harness.replies[-1][-1].status

    patch_slot_guard(monkeypatch)
    harness = build_harness()
    harness.unsubscribe(submit(harness, "first"))
    harness.host.complete_next()
    if is_exported:
        export_program("program-first")
    retry_id = f"program-first{SUCCESSOR_SEPARATOR}retry"
    fields = {"call_keys": (bytes(16),), "retry_key": b"body", "is_retry": True}
    assert export_program(retry_id, **fields) == ("retried" if is_exported else "other_program")


@pytest.mark.parametrize("ends_program", [False, True])
@pytest.mark.parametrize("is_reported", [False, True])
def test_retry_joins_a_result_of_a_failed_owner_if_its_gateway_reports_it(
    harness, ends_program, is_reported
):
    def report_abandonment():
        harness.program_id = "program-first"
        harness.send(calls.AbandonCall, "first", "first", b"body")

    submit(harness, "first", ends_program=ends_program)
    harness.host.complete_next()
    harness.restart()
    replies = submit(harness, "retry", is_retry=True)  # It can come through another gateway.
    if is_reported:
        report_abandonment()
    harness.advance(3, harness.host)
    assert get_call_id(replies[0]) == ("first" if is_reported else "retry")
    if is_reported:
        report_abandonment()
    assert get_call_id(submit(harness, "second-retry", is_retry=True)[0]) == "second-retry"
