"""A gateway that does not read delays its own large replies, and cannot grow the scheduler."""

import asyncio
import itertools
from contextlib import asynccontextmanager, closing
from unittest.mock import Mock

import pytest

from plas.deploy.policies import create_policy
from plas.protocol import calls, rpc
from plas.protocol.moves import Redirect
from plas.protocol.wire import FromScheduler, ToScheduler
from plas.runtime.security import build_credentials
from plas.scheduler.server import output, peers
from plas.scheduler.server.driver import SchedulerServer
from plas.scheduler.shard import Ready
from tests.scheduler.shard_harness import GATEWAY_PEER
from tests.scheduler.test_retries import submit
from tests.scheduler.test_server import InterruptedStore, build_config

LARGE_TEXT = "x" * (1 << 20)


@pytest.fixture
def congested_peers(harness):
    for call_id, text in (("large", LARGE_TEXT), ("small", "x")):
        harness.submit(call_id)
        harness.host.complete_next(text=text)
    peer_ids = {GATEWAY_PEER}
    harness.shard.waiters.large_reads.is_congested = peer_ids.__contains__
    return peer_ids


def test_only_large_results_wait_for_a_congested_gateway(harness, congested_peers):
    reply_lists = [harness.send(calls.GetCall, "large") for _ in range(20)]
    assert harness.send(calls.GetCall, "small")[0].call.text == "x"
    assert not any(reply_lists)
    congested_peers.clear()
    harness.commit()
    assert [reply.call.text == LARGE_TEXT for [reply] in reply_lists] == [True] * 20


@pytest.mark.parametrize("is_disconnected", [False, True])
def test_result_is_not_read_for_a_request_that_has_left(harness, congested_peers, is_disconnected):
    replies, batches = harness.send(calls.GetCall, "large"), harness.record_batches()
    if is_disconnected:
        harness.shard.handle_disconnect(GATEWAY_PEER, False)
    else:
        harness.unsubscribe(replies)
    congested_peers.clear()
    harness.commit()
    assert not (replies or any(batch.reads for batch in batches))


def test_request_is_repeated_if_its_rows_have_gone_while_it_waited(harness, congested_peers):
    replies = harness.send(calls.GetCall, "large")
    harness.send(calls.DeleteProgram)
    congested_peers.clear()
    harness.commit()
    assert list(map(type, replies)) == [Redirect]


def test_prompt_is_requested_again_if_only_its_results_have_gone(harness, congested_peers):
    replies = harness.send(calls.GetPrompt, "large")
    assert not replies
    harness.database._connection.execute("DELETE FROM results")  # As the purge after a move does.
    congested_peers.clear()
    harness.commit()
    assert list(map(type, replies)) == [Redirect]


@asynccontextmanager
async def connect_paused_gateway(handle_messages, accept_connection):
    """Yield both ends of a connection, and the queue of the replies that the gateway has read."""
    credentials, accepted, replies = (
        build_credentials(build_config(), 0),
        asyncio.Future(),
        asyncio.Queue(),
    )

    def receive_messages(_connection, messages):
        for message in messages:
            if hasattr(message, "request_id"):
                replies.put_nowait(message)

    def handle_open(connection):
        accept_connection(connection)
        accepted.set_result(connection)

    serving = rpc.serve(
        "127.0.0.1:0", credentials, ToScheduler, handle_messages, Mock(), handle_open
    )
    async with asyncio.timeout(60), await serving as listener:
        address = f"127.0.0.1:{listener.sockets[0].getsockname()[1]}"
        gateway = await rpc.connect(address, credentials, FromScheduler, receive_messages, Mock())
        gateway._transport.pause_reading()
        with closing(gateway), closing(await accepted) as connection:
            yield gateway, connection, replies


def test_scheduler_buffers_few_replies_for_a_gateway_that_does_not_read(harness):
    harness.submit("c0")
    harness.host.complete_next(text=LARGE_TEXT)
    request_count, store = 128, InterruptedStore(harness.database)
    store.is_available = True

    async def repeat_call():
        server = SchedulerServer(build_config(), "scheduler", store, create_policy)
        server.add_shard(0, harness.database.acquire_shard(0, harness.shard.epoch, 2))
        while server.continue_takeover(0):
            pass
        commits = asyncio.create_task(server.run_commits())
        handlers = server.receive_messages, server.accept_connection
        async with connect_paused_gateway(*handlers) as (gateway, connection, replies):
            for request_id in range(request_count):
                gateway.send(calls.GetCall(request_id, 0, "t", "p", "c0"))
            while not connection.is_congested() or server.shards[0]._commits.needs_commit():
                await asyncio.sleep(0.01)
            assert connection.count_backlog_bytes() < 20 << 20
            gateway._transport.resume_reading()
            texts = [(await replies.get()).call.text for _ in range(request_count)]
        assert commits.cancel()
        return texts.count(LARGE_TEXT)

    assert asyncio.run(repeat_call()) == request_count


def test_new_results_and_previews_cannot_grow_a_backlog_beyond_its_limits(harness, monkeypatch):
    monkeypatch.setattr(output, "MAX_RESULT_BACKLOG_BYTES", 8 << 20)
    monkeypatch.setattr(output, "MAX_PREVIEW_BACKLOG_BYTES", 8 << 20)
    replies = harness.submit("c0", wait=calls.Wait.FINAL)
    harness.host.complete_next(text=LARGE_TEXT)
    call, request_ids = replies[-1].call, list(range(1, 100))

    async def send_messages():
        async with connect_paused_gateway(Mock(), Mock()) as (gateway, connection, received):
            for request_id in request_ids:
                output.send_output(connection, calls.TextDelta(request_id, 0, "x"))
                output.send_output(connection, calls.TextDelta(request_id, 1, LARGE_TEXT))
                output.send_output(connection, calls.CallState(request_id, call))
            assert connection.count_backlog_bytes() < 20 << 20
            gateway._transport.resume_reading()
            started_ids, ended_ids = [], []
            while len(ended_ids) < len(request_ids):
                if isinstance(reply := await received.get(), calls.CallState | Redirect):
                    assert reply.request_id in started_ids
                    ended_ids.append(reply.request_id)
                elif not reply.offset:
                    started_ids.append(reply.request_id)
            return sorted(ended_ids)

    assert asyncio.run(send_messages()) == request_ids


@pytest.mark.parametrize("is_redirected", [False, True])
def test_result_that_has_not_left_its_scheduler_is_kept_for_a_retry(
    harness, monkeypatch, is_redirected
):
    monkeypatch.setattr(output, "MAX_RESULT_BACKLOG_BYTES", (1 if is_redirected else 64) << 20)
    first = submit(harness, "first")
    harness.host.complete_next(text=LARGE_TEXT)
    harness.advance(5, harness.host)
    shard, result = harness.shard, first[-1]
    monkeypatch.setattr(peers, "count", lambda *_: itertools.count(GATEWAY_PEER))

    async def send_behind_backlog():
        server = SchedulerServer(
            build_config(), "scheduler", InterruptedStore(harness.database), create_policy
        )
        async with connect_paused_gateway(Mock(), server.accept_connection) as (_, connection, _):
            server.shards[0] = shard
            connection.send(calls.TextDelta(0, 0, LARGE_TEXT * 32))
            connection.flush()
            with pytest.MonkeyPatch.context() as patch:
                patch.setattr(shard, "take_ready", lambda *_: Ready(None, [(GATEWAY_PEER, result)]))
                server._send_output(shard)
            if not is_redirected:
                connection._on_close = server.forget_connection
                connection.close()
                await connection.closed

    asyncio.run(send_behind_backlog())
    assert submit(harness, "retry", is_retry=True)[0].call.call_id == "first"
