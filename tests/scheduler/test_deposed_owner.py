"""An owner that the store does not answer can have a successor, and acts accordingly."""

import asyncio
from contextlib import closing, suppress

import pytest

from plas.deploy.policies import create_policy
from plas.gateway.http.exchange import HttpError
from plas.gateway.server import build_gateway, check_health
from plas.protocol.engines import EngineSpec, Snapshot
from plas.protocol.frames import CommandFrame, Hello, ReportFrame
from plas.protocol.wire import Announcement
from plas.runtime.config import CellSettings, ClusterConfig
from plas.scheduler.server.driver import SchedulerServer
from plas.scheduler.server.leases import LEASE_S
from plas.store.interface import Layout
from tests.scheduler.test_server import InterruptedStore, RecordingConnection, build_config
from tests.store.memory_store import MemoryStore
from tests.store.servers import wait_until


class HostConnection(RecordingConnection):
    def __init__(self):
        super().__init__()
        self.messages = []

    def send(self, message, size_bytes=0):
        self.messages.append(message)
        self.silent_ticks = 0

    async def receive_next(self, message_type):
        def list_messages():
            return [message for message in self.messages if isinstance(message, message_type)]

        self.messages.clear()
        await wait_until(list_messages)
        return list_messages()[-1]


@pytest.mark.parametrize("message_type", [CommandFrame, Announcement])
def test_owner_renews_leases_and_claims_a_store_only_within_its_own_lease(message_type):
    async def is_confirmed(connection):
        message = await connection.receive_next(message_type)
        return message.has_store if message_type is Announcement else bool(message.echoed_sent_at)

    async def silence_store(store):
        server = SchedulerServer(build_config(), "scheduler", store, create_policy)
        server.store_heartbeat_at += 3600
        server.add_shard(0, store.database.acquire_shard(0, 0, 1))
        server.accept_connection(connection := HostConnection())
        tasks = [asyncio.create_task(server.run_commits()), asyncio.create_task(server.run_ticks())]
        server.receive_messages(connection, [Hello(0, "host", 1, 0)])
        generation = (await connection.receive_next(CommandFrame)).generation
        snapshot = Snapshot([EngineSpec(0, "host/0", 1_200_000)], [], [])
        server.receive_messages(
            connection, [ReportFrame(0, "host", generation, 0, 7.0, [snapshot])]
        )
        await wait_until(lambda: server.shards[0].hosts.by_incarnation[1].is_reconciled)
        assert await is_confirmed(connection)
        server.store_heartbeat_at -= 3600 + LEASE_S
        assert not await is_confirmed(connection)
        server.store_heartbeat_at += 3600
        assert await is_confirmed(connection)
        assert not any(task.done() for task in tasks)

    with closing(MemoryStore()) as database:
        database.open(Layout(0, 1, 1))
        store = InterruptedStore(database)
        store.is_available = True
        asyncio.run(silence_store(store))


@pytest.mark.parametrize("has_store", [False, True])
@pytest.mark.parametrize("reaches_standby", [False, True])
def test_gateway_is_unhealthy_if_its_owner_can_have_an_unreachable_successor(
    has_store, reaches_standby
):
    class Exchange:
        status = None

        def respond(self, status, body):
            self.status = status

    async def read_health():
        cell = CellSettings("sqlite://127.0.0.1:1", ["127.0.0.1:2", "127.0.0.1:3"])
        gateway = build_gateway(ClusterConfig(cells=[cell], shard_count=1), 0)
        directory, owner = gateway.owners.cells.own_link.directory, RecordingConnection()
        standby = RecordingConnection() if reaches_standby else None
        directory._connections = dict(zip(cell.schedulers, (owner, standby), strict=True))
        directory._receive(owner, [Announcement({0: 1}, [], has_store=has_store)])
        exchange = Exchange()
        with suppress(HttpError):
            check_health(gateway, exchange)
        return exchange.status == 200, gateway.is_degraded()

    is_healthy = has_store or reaches_standby
    assert asyncio.run(read_health()) == (is_healthy, not is_healthy)
