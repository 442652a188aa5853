"""The traffic between a gateway and other cells does not grow with the fleet."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from plas.protocol import rpc
from plas.protocol.moves import Redirect
from plas.protocol.slots import SlotMapCache
from plas.protocol.wire import Announcement, ToScheduler
from plas.runtime import directory as directory_module
from plas.runtime.config import CellSettings, ClusterConfig
from plas.runtime.directory import Directory, MapRequest
from plas.runtime.security import build_credentials
from tests.client.test_resubmission import wait_until

TICK_S = 0.005
CHECK_INTERVAL_S = directory_module.REMOTE_PING_TICKS * TICK_S


class RemoteCell:
    """A scheduler that answers pings, and a gateway's `Directory` of its cell."""

    def __init__(self):
        self.pings, self.connections, self.has_unconfirmed_requests = [], [], False
        self.is_paused = False

    def receive_pings(self, connection, pings):
        self.pings += pings
        if not self.is_paused:
            connection.send(Announcement({0: 1}, []))


@contextlib.asynccontextmanager
async def connect_remote_cell(cell_count, map_request=None):
    cell, layout = RemoteCell(), ClusterConfig([CellSettings()] * cell_count)
    credentials = build_credentials(layout, 0)
    handlers = cell.receive_pings, lambda _: None, cell.connections.append
    async with await rpc.serve("127.0.0.1:0", credentials, ToScheduler, *handlers) as server:
        address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        config = replace(layout, cells=[CellSettings("", [address])] * cell_count)
        cell.directory = Directory(
            config,
            0,
            "remote",
            SlotMapCache(config.build_initial_map()),
            on_message=lambda _: None,
            on_owner_change=lambda _: None,
            has_unconfirmed_requests=lambda: cell.has_unconfirmed_requests,
            map_request=map_request,
        )
        check_connections = cell.directory._check_connections

        async def check_once_connected():
            """The first check sends the second ping, unless it precedes the connection."""
            await wait_until(cell.directory.is_connected)
            await check_connections()

        cell.directory._check_connections = check_once_connected
        task = asyncio.create_task(cell.directory.run())
        try:
            async with asyncio.timeout(20):
                await wait_until(lambda: len(cell.pings) >= 2)
                yield cell
        finally:
            task.cancel()
            await asyncio.wait([task])
            for connection in cell.connections:
                connection.close()
            await asyncio.sleep(0)


@pytest.fixture(autouse=True)
def shorten_ticks(monkeypatch):
    monkeypatch.setattr(directory_module, "HEARTBEAT_INTERVAL_S", TICK_S)


@pytest.mark.parametrize(("cell_count", "check_count"), [(2, 1), (25, 1), (250, 10)])
def test_ping_states_an_interval_that_is_proportional_to_the_cells(cell_count, check_count):
    async def run_test():
        async with connect_remote_cell(cell_count) as cell:
            assert cell.pings[0].interval_s == pytest.approx(check_count * CHECK_INTERVAL_S)

    asyncio.run(run_test())


def test_cell_of_a_large_fleet_is_pinged_while_it_owes_a_reply():
    async def run_test():
        async with connect_remote_cell(25_000) as cell:  # A ping is due after 40 s.
            await asyncio.sleep(5 * CHECK_INTERVAL_S)
            assert len(cell.pings) == 2
            cell.has_unconfirmed_requests = cell.is_paused = True
            await wait_until(lambda: len(cell.connections) > 1)

    asyncio.run(run_test())


def test_silent_connection_is_reset_so_that_its_requests_are_not_retransmitted():
    async def run_test():
        async with connect_remote_cell(2) as cell:
            cell.is_paused, connection = True, cell.connections[-1]
            await asyncio.wait([connection.closed])
            assert not connection.is_closed_by_peer

    asyncio.run(run_test())


@pytest.mark.parametrize("message", [Announcement({}, [], map_version=3), Redirect(1, 3)])
def test_only_one_cell_is_asked_for_a_later_slot_map(message):
    async def run_test():
        request = MapRequest()
        async with (
            connect_remote_cell(25_000, request) as first,
            connect_remote_cell(25_000, request) as second,
        ):
            for cell in (first, second):
                cell.connections[0].send(message)
            await wait_until(lambda: len(first.pings + second.pings) > 4)
            await asyncio.sleep(2 * CHECK_INTERVAL_S)
            assert len(first.pings + second.pings) == 5

    asyncio.run(run_test())
