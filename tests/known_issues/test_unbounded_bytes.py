"""Open bugs in which a commit, a frame or a buffer has no size limit."""

import asyncio
from contextlib import closing, suppress
from types import SimpleNamespace
from typing import Any

import msgspec

from plas.deploy.policies import create_policy
from plas.engine.adapter.client import ServerClient
from plas.protocol import calls, rpc
from plas.protocol.wire import ToScheduler
from plas.runtime.security import build_credentials
from plas.scheduler.server.driver import SchedulerServer
from tests.known_issues.marks import check_promise, mark_open_bug
from tests.scheduler.test_server import InterruptedStore, build_config


@mark_open_bug("a scheduler reads results while their connection is congested")
def test_scheduler_buffers_few_replies_for_a_gateway_that_does_not_read(harness):
    result_bytes, max_buffered_bytes = 1 << 20, 64 << 20
    harness.submit("c0")
    harness.host.complete_next(text="x" * result_bytes)
    config, store, connections = build_config(), InterruptedStore(harness.database), []
    store.is_available = True

    async def repeat_call():
        server = SchedulerServer(config, "scheduler", store, create_policy)
        server.add_shard(0, harness.database.acquire_shard(0, harness.shard.epoch, 2))
        credentials = build_credentials(config, 0)

        def accept_connection(connection):
            connections.append(connection)
            server.accept_connection(connection)

        handlers = server.receive_messages, server.forget_connection, accept_connection
        async with await rpc.serve("127.0.0.1:0", credentials, ToScheduler, *handlers) as listener:
            address = f"127.0.0.1:{listener.sockets[0].getsockname()[1]}"
            gateway = await rpc.connect(address, credentials, Any, lambda *_: None, lambda _: None)
            gateway._transport.pause_reading()
            for request_id in range(2 * max_buffered_bytes // result_bytes):
                gateway.send(calls.GetCall(request_id, 0, "t", "p", "c0"))
            commits, size_bytes = asyncio.create_task(server.run_commits()), 0
            with suppress(TimeoutError):
                async with asyncio.timeout(60):
                    while size_bytes <= max_buffered_bytes:
                        await asyncio.sleep(0)
                        size_bytes = result_bytes * sum(
                            len(c._outbox.messages) for c in connections
                        )
            assert commits.cancel()
            for connection in (gateway, *connections):
                connection._transport.abort()
        return size_bytes

    size_bytes = asyncio.run(repeat_call())
    with check_promise():
        assert size_bytes <= max_buffered_bytes


@mark_open_bug("a host decodes all complete responses before its next heartbeat")
def test_responses_that_end_together_are_decoded_in_several_iterations():
    response_count, chunks = 16, []
    choice = {"message": {"content": "x" * (2 << 20)}, "finish_reason": "length"}
    response = msgspec.json.encode({"choices": [choice]})

    async def count_chunks_of_first_iteration():
        has_ended, client = asyncio.Event(), ServerClient("http://127.0.0.1:1", None)

        async def send_request(_path, on_data, *_arguments, **_options):
            on_data(200, response)
            await has_ended.wait()
            return SimpleNamespace(status=200)

        with closing(client.pool):
            client.pool.send_request = send_request
            async with asyncio.TaskGroup() as tasks:
                for _ in range(response_count):
                    tasks.create_task(client.stream_completion(b"{}", chunks.append))
                await asyncio.sleep(0)
                has_ended.set()
                while not chunks:
                    await asyncio.sleep(0)
                return len(chunks)

    count = asyncio.run(count_chunks_of_first_iteration())
    assert len(chunks) == response_count
    with check_promise():
        assert count < response_count
