"""The order in which a scheduler handles an `Unsubscribe`."""

import asyncio

import pytest
from msgspec.structs import replace

from plas.protocol import calls
from plas.scheduler.server.inbox import MAX_REQUESTS_PER_COMMIT
from tests.scheduler.test_server import RecordingConnection, build_submit, start_server, store
from tests.store.servers import wait_until

__all__ = ["store"]


def test_unsubscription_passes_a_backlog_and_follows_its_request_at_once(store):
    async def receive_backlog():
        store.is_available = True
        server, gateway, task = start_server(store)
        handled = []
        server.shards[0].handle_request = lambda _peer, request, _now: handled.append(request)
        request_ids = range(3 * MAX_REQUESTS_PER_COMMIT)
        requests = [calls.GetProgram(index, 0, "tenant", "program") for index in request_ids]
        requests.append(calls.Unsubscribe(0, 0, "tenant", "program"))
        server.receive_messages(gateway, requests)
        await wait_until(lambda: len(handled) >= len(requests))
        assert handled == [requests[-1], requests[0], requests[-1], *requests[1:-1]]
        task.cancel()

    asyncio.run(receive_backlog())


@pytest.mark.parametrize(("retry_key", "expected_ids"), [(b"body", [1]), (b"", [1, 2])])
def test_call_without_an_id_is_not_admitted_after_its_client_has_left(
    store, retry_key, expected_ids
):
    async def receive_late_request():
        server, gateway, task = start_server(store)
        task.cancel()
        handled = []
        server.shards[0].handle_request = lambda _peer, request, _now: handled.append(request)
        server.accept_connection(other_gateway := RecordingConnection())
        retry, first = (replace(build_submit(index), retry_key=retry_key) for index in (1, 2))
        server.receive_messages(other_gateway, [retry])
        server.receive_messages(gateway, [first, calls.Unsubscribe(2, 0, "tenant", "p2")])
        server._handle_inbox(MAX_REQUESTS_PER_COMMIT)
        assert [item.request_id for item in handled if type(item) is calls.Submit] == expected_ids

    asyncio.run(receive_late_request())
