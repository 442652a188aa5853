"""The SDK's connections and pings in a fleet of several cells."""

import asyncio
import contextlib

from plas.client import AsyncClient, channel, router
from plas.protocol.routing import locate_program
from tests.client.test_resubmission import CALL_REQUEST, start_gateway, wait_until


def find_program_id(cell, cell_count):
    program_ids = (f"p{index}" for index in range(100_000))
    return next(p for p in program_ids if locate_program("default", p, cell_count, 1)[0] == cell)


def test_discovery_reuses_the_connection_to_a_cell(monkeypatch):
    monkeypatch.setattr(router, "DISCOVERY_INTERVAL_S", 0.0)

    async def run_test():
        async with contextlib.AsyncExitStack() as stack:
            given, *others = [await stack.enter_async_context(start_gateway()) for _ in range(5)]
            cells = [{"gateways": [given.url]}, {"gateways": [item.url for item in others]}]
            given.cluster = {"cells": cells}
            async with AsyncClient(given.url) as client:
                for _ in range(30):
                    await client.run_call(find_program_id(1, 2), "c", CALL_REQUEST)
            assert sum(bool(gateway.requests) for gateway in others) == 1

    asyncio.run(run_test())


def test_client_returns_to_the_gateway_of_a_cell_that_was_unreachable(monkeypatch):
    monkeypatch.setattr(channel, "RETURN_INTERVAL_S", 0.1)

    async def run_test():
        async with start_gateway() as given, start_gateway() as own:
            given.cluster = {"cells": [{"gateways": [given.url]}, {"gateways": [own.url]}]}
            own.is_paused = True
            async with AsyncClient(given.url) as client, asyncio.timeout(20):
                await client.run_call(find_program_id(1, 2), "c", CALL_REQUEST)
                assert (len(given.requests), own.requests) == (1, [])
                own.is_paused = False
                own.drop_connections()
                while not own.requests:
                    await client.run_call(find_program_id(1, 2), "c", CALL_REQUEST)

    asyncio.run(run_test())


def test_many_cells_delay_pings_but_not_the_failover_from_a_closed_connection():
    cell_count = 10_000  # A ping is due after 100 s.

    async def run_test():
        async with start_gateway() as given, start_gateway(lambda _: None) as own:
            given.cluster = {"cells": [{"gateways": [own.url]}] * cell_count}
            async with AsyncClient(given.url) as client, asyncio.timeout(20):
                call = asyncio.create_task(client.run_call("p", "c", CALL_REQUEST))
                await wait_until(lambda: own.requests)
                await asyncio.sleep(0.6)
                assert own.ping_count == 0
                own.drop_connections()
                assert (await call).is_final

    asyncio.run(run_test())
