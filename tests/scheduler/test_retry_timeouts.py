"""The timeouts of calls without an ID, and the order of a request and its unsubscription."""

import asyncio
from unittest.mock import Mock

import pytest

from plas.deploy.policies import create_policy
from plas.protocol import calls
from plas.protocol.engines import Abort
from plas.protocol.routing import SUCCESSOR_SEPARATOR
from plas.protocol.wire import Ping
from plas.scheduler.server.driver import SchedulerServer
from plas.scheduler.state.abandoned import RETRY_WINDOW_S, Abandonment
from tests.scheduler.shard_harness import GATEWAY_PEER
from tests.scheduler.test_retries import submit
from tests.scheduler.test_server import InterruptedStore, RecordingConnection, build_config
from tests.scheduler.test_undelivered_results import get_call_id, resend, submit_after_takeover


@pytest.mark.parametrize("outage", ["unreachable", "stalled commit", "pause"])
def test_outage_does_not_count_against_a_retry(harness, outage):
    harness.unsubscribe(submit(harness, "first"))
    batch = harness.take_batch() if outage == "stalled commit" else None
    for step_s in [100] if outage == "pause" else [0.25] * 400:
        harness.now += step_s
        harness.shard.handle_frame(harness.host.build_frame(), harness.now)
        harness.shard.tick(harness.now, is_reachable=outage != "unreachable")
    if batch is not None:
        [outcome] = harness.database.commit([batch])
        harness.shard.complete_batch(outcome.reads, harness.now)
    assert get_call_id(submit(harness, "retry", is_retry=True)[0]) == "first"


@pytest.mark.parametrize(("delay_s", "expected_id"), [(59, "first"), (61, "retry")])
def test_retry_window_starts_at_the_result(harness, delay_s, expected_id):
    submit(harness, "first")
    harness.shard.handle_disconnect(GATEWAY_PEER)
    harness.advance(RETRY_WINDOW_S - 5, harness.host)
    harness.host.complete_next()
    harness.advance(delay_s, harness.host)
    assert get_call_id(submit(harness, "retry", is_retry=True)[0]) == expected_id


@pytest.mark.parametrize("is_reported_later", [False, True])
def test_takeover_keeps_the_timeout_of_a_client_that_left(harness, is_reported_later):
    replies = submit(harness, "first")
    if not is_reported_later:
        harness.unsubscribe(replies)
        harness.commit()
    harness.restart()
    if is_reported_later:
        harness.send(calls.AbandonCall, "first", "first", b"body")
    harness.advance(9, harness.host)
    assert not harness.host.take_commands(Abort)
    harness.advance(2, harness.host)
    assert harness.get_call("first").status == "cancelled"


@pytest.mark.parametrize("has_takeover", [False, True])
@pytest.mark.parametrize("returns", [False, True])
def test_call_waits_for_a_paused_gateway(harness, has_takeover, returns):
    submit(harness, "first")
    harness.shard.handle_disconnect(GATEWAY_PEER, is_silent=True)
    harness.commit()
    if has_takeover:
        harness.restart()
    harness.advance(Abandonment.GATEWAY_SILENT.value - 1, harness.host)
    if returns:
        resend(harness, "first")
    harness.advance(2, harness.host)
    assert (harness.get_call("first").status == "cancelled") != returns


@pytest.mark.parametrize("has_ended", [False, True])
def test_unsubscription_follows_a_resend_to_the_program_of_its_call(harness, has_ended):
    submit(harness, "first")
    harness.shard.handle_disconnect(GATEWAY_PEER)
    if has_ended:
        harness.host.complete_next()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(harness, "commit", lambda: None)
        harness.program_id = f"program-first{SUCCESSOR_SEPARATOR}next"
        fields = {"retry_key": b"body", "is_inferred": True, "wait": calls.Wait.FINAL}
        replies, successor_id = harness.submit("first", **fields), harness.program_id
        harness.program_id = "program-first"  # This lookup makes the resend wait there too.
        harness.submit("unknown", is_inferred=True, is_lookup=True)
        harness.program_id = successor_id
        harness.unsubscribe(replies)
    harness.commit()
    assert harness.shard.waiters.count == 0
    assert get_call_id(submit(harness, "retry", is_retry=True)[0]) == "first"


@pytest.mark.parametrize("ends_program", [False, True])
def test_only_its_resend_gets_a_result_that_a_retry_claimed_from_a_failed_owner(
    harness, ends_program
):
    harness.unsubscribe(submit(harness, "first", ends_program=ends_program))
    harness.host.complete_next()
    submit(harness, "retry", is_retry=True)
    harness.restart()
    assert submit_after_takeover(harness, "other-client") == "other-client"
    assert submit_after_takeover(harness, "retry") == "first"
    harness.advance(1, harness.host)
    assert not any(program.abandonments for program in harness.shard.programs.live.values())


@pytest.mark.parametrize("is_silent", [False, True])
def test_new_owner_waits_for_a_gateway_that_has_timed_out_before_the_takeover(harness, is_silent):
    submit(harness, "first")
    harness.restart()

    async def lose_gateway_and_acquire_shard():
        store = InterruptedStore(harness.database)
        server = SchedulerServer(build_config(), "scheduler", store, create_policy)
        server.accept_connection(gateway := RecordingConnection())
        server._peers.record_ping(gateway, Ping(role="gateway"))
        gateway.silent_ticks = 1000 * is_silent
        server.forget_connection(gateway)
        server.shards[0] = harness.shard
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(harness.shard, "tick", Mock())
            patch.setattr(server, "_send_output", Mock())
            server._tick_shards(expires_programs=False)

    asyncio.run(lose_gateway_and_acquire_shard())
    harness.advance(RETRY_WINDOW_S + 2, harness.host)
    assert (harness.get_call("first").status == "cancelled") != is_silent
    harness.advance(Abandonment.GATEWAY_SILENT.value, harness.host)
    assert harness.get_call("first").status == "cancelled"
