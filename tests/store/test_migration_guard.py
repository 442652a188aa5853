"""A scheduler migrates a store only once the nodes of other releases have stopped."""

import asyncio
import socket
import sqlite3
from contextlib import AsyncExitStack, closing, suppress
from functools import partial

import msgspec
import psycopg
import pytest

from plas.protocol import rpc
from plas.runtime.config import CellSettings, ClusterConfig, StoreMemberSettings
from plas.runtime.ports import PortReservations
from plas.runtime.security import build_credentials
from plas.scheduler.server import upgrade
from plas.store.connect import create_store
from plas.store.interface import MIN_SCHEMA_VERSION, StorePermanentError
from plas.store.sqlite.server import DATABASE_FILE_NAME, serve_sqlite
from tests.store.servers import HOST, WAIT_TIMEOUT_S, wait_until
from tests.store.test_migrations import FIXTURE_LAYOUT
from tests.store.upgrade.fixtures import unpack_fixture
from tests.store.writer import retry_until_available

pytestmark = pytest.mark.anyio

RELEASED_LAYOUTS = (
    b"protocol 1, cell 0 of 1, 2 shards",
    b"protocol 2, cell 0 of 1, 2 initial shards",
)


def ignore_event(*_arguments):
    pass


class Cell:
    """The store of release 0.1.0, and the addresses of two schedulers and a member."""

    async def start(self, stack, directory, postgres):
        ports = stack.enter_context(PortReservations())
        self.postgres, self.directory = postgres, directory
        self.own_address, self.peer_address, self.member_address, store_address = (
            f"{HOST}:{ports.allocate_port(HOST)}" for _ in range(4)
        )
        unpack_fixture(directory, postgres)
        member_port = rpc.split_address(self.member_address)[1]
        settings = CellSettings(
            store=postgres.url if postgres else f"sqlite://{store_address}",
            schedulers=[self.own_address, self.peer_address],
            store_members=[StoreMemberSettings(name="a", host=HOST, status_port=member_port)],
        )
        self.config = ClusterConfig(cells=[settings], shard_count=2, secret="secret")
        if not postgres:
            credentials = build_credentials(self.config, 0)
            await stack.enter_async_context(
                serve_sqlite(directory / "store-0", store_address, credentials, FIXTURE_LAYOUT)
            )
        self.store = create_store(self.config, 0)
        stack.push_async_callback(self.store.close)

    async def migrate_store(self):
        guard = upgrade.MigrationGuard(self.config, 0, self.own_address, self.store)
        await retry_until_available(guard.wait_until_safe)
        await retry_until_available(lambda: self.store.open(FIXTURE_LAYOUT))

    def read_schema_version(self):
        if self.postgres:
            return self.postgres.execute("SELECT schema_version FROM plas_cell_0.layout")[0][0]
        with closing(sqlite3.connect(self.directory / "store-0" / DATABASE_FILE_NAME)) as database:
            return database.execute("SELECT schema_version FROM layout").fetchone()[0]


@pytest.fixture
async def cell(request, tmp_path, monkeypatch):
    for name, duration_s in (("OBSERVATION_S", 1), ("RESTART_ALLOWANCE_S", 2)):
        monkeypatch.setattr(upgrade, name, duration_s)
    monkeypatch.setattr(upgrade, "POLL_INTERVAL_S", 0.1)
    postgres = request.getfixturevalue("postgres") if request.param == "postgres" else None
    async with AsyncExitStack() as stack:
        await (cell := Cell()).start(stack, tmp_path, postgres)
        yield cell


async def serve_forever(address, credentials):
    with closing(await rpc.serve(address, credentials, msgspec.Raw, ignore_event, ignore_event)):
        await asyncio.Future()


async def send_layout(layout, reader, writer):
    """Send the first frame of a release before 0.5.0, and wait for the rejection."""
    with closing(writer), suppress(OSError):
        writer.write((rpc.NONCE_BYTES + len(layout)).to_bytes(4) + bytes(rpc.NONCE_BYTES) + layout)
        await reader.read()


async def serve_layout(address, layout):
    server = await asyncio.start_server(partial(send_layout, layout), *rpc.split_address(address))
    with closing(server):
        await asyncio.Future()


async def run_scheduler(cell):
    await serve_layout(cell.peer_address, RELEASED_LAYOUTS[0])


async def run_store_member(cell):
    await serve_layout(cell.member_address, RELEASED_LAYOUTS[1])


async def run_paused_scheduler(cell):
    with socket.create_server(rpc.split_address(cell.peer_address)):
        await asyncio.Future()


async def run_gateway(cell):
    while True:
        with suppress(OSError):
            streams = await asyncio.open_connection(*rpc.split_address(cell.own_address))
            await send_layout(RELEASED_LAYOUTS[1], *streams)
        await asyncio.sleep(0.05)


async def run_unlisted_scheduler(cell):
    call = "CALL send_heartbeat(false, 's', 1, 'h:1', false, 0, 0, NULL)"
    while True:
        cell.postgres.execute("SET search_path = plas_cell_0", call)
        await asyncio.sleep(0.05)


@pytest.mark.parametrize(
    ("cell", "run_released_node", "reason"),
    [
        ("sqlite", run_scheduler, "has protocol version 1"),
        ("sqlite", run_paused_scheduler, "states no version"),
        ("sqlite", run_gateway, "has protocol version 2"),
        ("postgres", run_store_member, "has protocol version 2"),
        ("postgres", run_unlisted_scheduler, "scheduler s uses schema version 6"),
    ],
    indirect=["cell"],
)
async def test_migration_waits_for_a_released_node_to_stop(cell, run_released_node, reason, caplog):
    node = asyncio.create_task(run_released_node(cell))
    migration = asyncio.create_task(cell.migrate_store())
    await wait_until(lambda: reason in caplog.text)
    await asyncio.wait([migration], timeout=1.5 * upgrade.RESTART_ALLOWANCE_S)
    assert (migration.done(), cell.read_schema_version()) == (False, 6)
    node.cancel()
    await asyncio.wait_for(migration, WAIT_TIMEOUT_S)
    assert cell.read_schema_version() == MIN_SCHEMA_VERSION


@pytest.mark.parametrize("cell", ["postgres"], indirect=True)
async def test_migration_fences_a_scheduler_that_is_paused_and_unlisted(cell):
    """Its session outlasts the migration. The calls are those of 0.2.0 and 0.3.0."""
    query = "SELECT epoch, commit_number FROM plas_cell_0.shards WHERE shard = 0"
    [(old_epoch, commit_number)] = cell.postgres.execute(query)
    with psycopg.connect(cell.postgres.url, autocommit=True) as session:
        session.execute("SET search_path = plas_cell_0; SET plas.schema_version = 11")
        session.execute("CALL send_heartbeat(false, 's', 1, 'h:1', false, 0, 0, NULL)")
        await cell.migrate_store()
        [(epoch, _)] = cell.postgres.execute(query)
        assert epoch > old_epoch
        for call in (
            "send_heartbeat('{}', NULL)",
            "commit_batches(0, '[]', '', NULL, NULL, NULL)",
            "exchange_slot_map(9, 'map', 2, NULL)",
            f"raise_epoch(0, {epoch}, 1, NULL)",
        ):
            with pytest.raises(psycopg.Error, match=r"upgrade this|procedure .* does not exist"):
                session.execute(f"CALL {call}")
    assert cell.postgres.execute(query) == [(epoch, commit_number)]


@pytest.mark.parametrize("cell", ["sqlite", "postgres"], indirect=True)
async def test_stale_rows_and_current_nodes_do_not_delay_a_migration(cell, caplog):
    peer = asyncio.create_task(serve_forever(cell.peer_address, build_credentials(cell.config, 0)))
    await cell.migrate_store()
    peer.cancel()
    assert cell.read_schema_version() == MIN_SCHEMA_VERSION
    assert "migration waits" not in caplog.text


@pytest.mark.parametrize("cell", ["postgres"], indirect=True)
@pytest.mark.parametrize("changes", [{"fleet_id": "copy"}, {"secret": "other"}])
async def test_scheduler_rejects_a_database_that_another_fleet_uses(cell, changes):
    await retry_until_available(lambda: cell.store.open(FIXTURE_LAYOUT))
    store = create_store(msgspec.structs.replace(cell.config, **changes), 0)
    with pytest.raises(StorePermanentError, match="another `secret` or `fleet_id`"):
        await retry_until_available(lambda: store.open(FIXTURE_LAYOUT))
    await store.close()
