"""A transfer to or from the store ends even if it takes longer than a timeout."""

import asyncio
from contextlib import asynccontextmanager, closing, suppress

import pytest

from plas.protocol.rpc import Credentials
from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.store.interface import CommitStatus, SchedulerRow
from plas.store.sqlite.client import MAX_MISSED_PINGS, SqliteClient
from plas.store.sqlite.server import serve_sqlite
from tests.store.servers import HOST, LAYOUT
from tests.store.test_postgres_proofs import connect_store
from tests.store.writer import build_batch, open_and_acquire, retry_until_available

pytestmark = pytest.mark.anyio


@asynccontextmanager
async def serve_proxy(port, is_fast):
    """Yield an address. Each connection passes at most 40 KB/s until `is_fast` is set."""

    async def forward_bytes(reader, writer):
        with closing(writer), suppress(ConnectionError):
            while data := await reader.read(2000):
                writer.write(data)
                await asyncio.sleep(0 if is_fast.is_set() else 0.05)

    async def forward_connection(client_reader, client_writer):
        reader, writer = await asyncio.open_connection(HOST, port)
        tasks.create_task(forward_bytes(client_reader, writer))
        tasks.create_task(forward_bytes(reader, client_writer))

    async with asyncio.TaskGroup() as tasks:
        with closing(await asyncio.start_server(forward_connection, HOST, 0)) as proxy:
            yield f"{HOST}:{proxy.sockets[0].getsockname()[1]}"


async def test_slow_upload_to_sqlite_ends_and_delays_no_heartbeat(tmp_path):
    credentials, is_fast = Credentials("secret", "layout"), asyncio.Event()
    async with (
        serve_sqlite(tmp_path, f"{HOST}:0", credentials, LAYOUT) as listener,
        serve_proxy(listener.sockets[0].getsockname()[1], is_fast) as address,
    ):
        store = SqliteClient(address, credentials)
        try:
            await open_and_acquire(store)
            commit = asyncio.create_task(store.commit([build_batch(1, prompts=bytes(4 << 20))]))
            for _ in range(2 * MAX_MISSED_PINGS):
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)
                await store.send_heartbeat(SchedulerRow("a", 1, f"{HOST}:1", False))
            assert not commit.done()
            is_fast.set()
            [outcome] = await commit
            assert outcome.status is CommitStatus.COMMITTED
        finally:
            is_fast.set()
            await store.close()


def delay_commits(postgres):
    postgres.execute(
        "CREATE OR REPLACE FUNCTION plas_cell_0.check_fleet() RETURNS void RETURN pg_sleep(0.5)"
    )


async def test_postgres_commit_that_exceeds_its_timeout_ends(postgres, monkeypatch):
    async with connect_store(postgres) as store, asyncio.timeout(30):
        await open_and_acquire(store)
        delay_commits(postgres)
        monkeypatch.setattr("plas.store.postgres.client.OPERATION_TIMEOUT_S", 0.2)
        [outcome] = await retry_until_available(lambda: store.commit([build_batch(1)]))
        assert outcome.status is CommitStatus.COMMITTED


@pytest.mark.parametrize("name", ["statement_timeout", "transaction_timeout"])
async def test_timeout_of_the_database_does_not_apply(postgres, name):
    if not postgres.execute(f"SELECT 1 FROM pg_settings WHERE name = '{name}'"):
        pytest.skip(f"this version of PostgreSQL has no {name}")
    async with connect_store(postgres) as store:
        await open_and_acquire(store)
    delay_commits(postgres)
    postgres.execute(f"ALTER DATABASE postgres SET {name} = 400")
    try:
        async with connect_store(postgres) as store, asyncio.timeout(30):
            [outcome] = await retry_until_available(lambda: store.commit([build_batch(1)]))
    finally:
        postgres.execute(f"SET {name} = 0", "ALTER DATABASE postgres RESET ALL")
    assert outcome.status is CommitStatus.COMMITTED
