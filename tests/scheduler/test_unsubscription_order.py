"""The order in which a scheduler handles an `Unsubscribe`."""

import asyncio

from plas.protocol import calls
from plas.scheduler.server.inbox import MAX_REQUESTS_PER_COMMIT
from tests.scheduler.test_server import start_server, store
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
