"""A PostgreSQL server is believed only as far as it has proved its history, standby and fleet."""

import asyncio
import subprocess
import sys
from contextlib import AsyncExitStack, asynccontextmanager
from types import SimpleNamespace

import pytest

from plas.cli.node_config import load_node_config
from plas.store.connect import create_store
from plas.store.interface import (
    CommitStatus,
    Lookup,
    ProgramStatus,
    SchedulerRow,
    StorePermanentError,
    StoreUnavailableError,
)
from plas.store.postgres import pool
from plas.store.postgres.client import PostgresStore
from tests.store.servers import LAYOUT, wait_until
from tests.store.test_postgres import read_rejection
from tests.store.writer import build_batch, open_and_acquire, retry_until_available

pytestmark = pytest.mark.anyio

OTHER_FLEET = "another `secret` or `fleet_id`"


@asynccontextmanager
async def connect_store(postgres, fleet_tag=""):
    store = PostgresStore(postgres.url, 0, fleet_tag=fleet_tag)
    try:
        yield store
    finally:
        await store.close()


@pytest.mark.parametrize("has_equal_epoch", [False, True])
async def test_lookup_on_a_deposed_primary_finds_nothing_absent(postgres, has_equal_epoch):
    """The deposed primary has unacknowledged commits, and possibly an unacknowledged takeover."""
    async with connect_store(postgres) as old_owner, connect_store(postgres) as new_owner:
        await open_and_acquire(old_owner)
        if has_equal_epoch:
            await new_owner.acquire_shard(0, 1, 2)
        postgres.execute(
            "CREATE TABLE plas_cell_0.deposed_shards AS TABLE plas_cell_0.shards",
            "UPDATE plas_cell_0.deposed_shards SET commit_number = 8",
            "UPDATE plas_cell_0.shards SET epoch = 1 WHERE shard = 0",
        )
        await new_owner.acquire_shard(0, 1, 2)
        programs = [("p", ProgramStatus.DORMANT, b"")]
        await new_owner.commit([build_batch(1, epoch=2, programs=programs)])
        assert await new_owner.are_keys_absent(Lookup(0, 1, ["other"]))

        postgres.execute(
            "TRUNCATE plas_cell_0.programs, plas_cell_0.stored_keys, plas_cell_0.shards",
            "INSERT INTO plas_cell_0.shards TABLE plas_cell_0.deposed_shards",
        )
        assert not await new_owner.are_keys_absent(Lookup(0, 1, ["p"]))


@pytest.mark.parametrize("operation", ["commit", "acquisition", "heartbeat"])
async def test_write_that_a_reload_releases_is_not_acknowledged(postgres, operation):
    def is_waiting():
        return postgres.execute("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'")

    async with connect_store(postgres) as store:
        await open_and_acquire(store)
        postgres.change_setting("synchronous_standby_names", "absent")
        # The checkpointer applies the setting, and has done so once it has served this request.
        postgres.execute("CHECKPOINT", "CHECKPOINT")
        start_write = {
            "commit": lambda: store.commit([build_batch(1)]),
            "acquisition": lambda: store.acquire_shard(1, 0, 1),
            "heartbeat": lambda: store.send_heartbeat(SchedulerRow("a", 1, "", False)),
        }[operation]
        write = asyncio.create_task(start_write())
        await wait_until(is_waiting)
        postgres.change_setting("synchronous_standby_names", "")
        with pytest.raises(StoreUnavailableError, match="have not flushed the commit"):
            await write


async def test_reload_fails_one_operation_only(postgres):
    async with connect_store(postgres) as store:
        await open_and_acquire(store)
        await asyncio.gather(*(store.read_status() for _ in range(4)))
        postgres.change_setting("fsync", "off")
        postgres.change_setting("fsync", "on")
        with pytest.raises(StoreUnavailableError):
            await store.commit([build_batch(1)])
        assert (await store.commit([build_batch(1)]))[0].status is CommitStatus.COMMITTED


async def test_stopped_fleet_keeps_its_schema_until_another_adopts_it(postgres):
    async with connect_store(postgres, "first") as store:
        await open_and_acquire(store)
    async with connect_store(postgres, "first") as first, connect_store(postgres, "b") as second:
        with pytest.raises(StorePermanentError, match=OTHER_FLEET):
            await retry_until_available(lambda: second.open(LAYOUT))
        with pytest.raises(StorePermanentError, match=OTHER_FLEET):
            await second.set_stop_reason("stopped by another fleet", 0)
        await retry_until_available(lambda: first.commit([build_batch(1)]))

        await second.adopt_schema()
        await second.open(LAYOUT)
        assert (await second.acquire_shard(0, 1, 2)).commit_number == 1
        with pytest.raises(StorePermanentError, match=OTHER_FLEET):
            await first.acquire_shard(0, 2, 1)


async def test_command_adopts_the_schema_for_a_new_secret(postgres, tmp_path):
    def write_config(secret):
        cells = f'[[cells]]\nstore = "{postgres.url}"\nschedulers = ["127.0.0.1:1"]\n'
        path.write_text(f'secret = "{secret * 64}"\n{cells}')

    async def open_store():
        store = create_store(load_node_config(path, 0), 0)
        try:
            await retry_until_available(lambda: store.open(LAYOUT))
        finally:
            await store.close()

    path = tmp_path / "fleet.toml"
    write_config("a")
    await open_store()
    write_config("b")
    with pytest.raises(StorePermanentError, match="--adopt"):
        await open_store()
    subprocess.run([sys.executable, "-m", "plas", "store", "--config", path, "--adopt"], check=True)
    await open_store()


async def test_connection_that_a_firewall_can_have_forgotten_is_not_used(postgres, monkeypatch):
    async def read_backend_id():
        async with store._pool.use_connection() as connection:
            return connection.get_server_pid()

    async with connect_store(postgres) as store:
        await open_and_acquire(store)
        monkeypatch.setattr(pool, "MAX_IDLE_S", 3600)
        backend_id = await read_backend_id()
        assert await read_backend_id() == backend_id
        monkeypatch.setattr(pool, "MAX_IDLE_S", 0.01)
        await asyncio.sleep(0.02)
        assert await read_backend_id() != backend_id


async def test_pool_keeps_the_connections_of_a_burst(postgres, monkeypatch):
    async def list_backend_ids(count):
        async with AsyncExitStack() as stack:
            uses = [await stack.enter_async_context(primary.use_connection()) for _ in range(count)]
            return {connection.get_server_pid() for connection in uses}

    now = 0.0
    monkeypatch.setattr(pool, "time", SimpleNamespace(monotonic=lambda: now))
    async with connect_store(postgres) as store:
        primary = store._pool
        backend_ids = await list_backend_ids(3)
        for _ in range(40):
            now += pool.MAX_IDLE_S / 10
            await list_backend_ids(1)
        assert await list_backend_ids(3) == backend_ids


@pytest.mark.parametrize("parameter", ["connect_timeout=5", "work_mem=much", "fsync=on"])
async def test_url_parameter_that_the_server_rejects_is_named(postgres, parameter):
    rejection = await read_rejection(f"{postgres.url}?{parameter}")
    assert parameter.partition("=")[0] in rejection


async def test_reference_before_the_log_start_is_rejected_while_the_archive_lags(postgres):
    async with connect_store(postgres) as store:
        await open_and_acquire(store)
        await store.commit([build_batch(1, prompts=b"text")])
        await store.commit([build_batch(2, log_start=2, archived_prompts=[("p", 1, 1, 0, 2)])])
        postgres.execute("UPDATE plas_cell_0.archive_positions SET log_start = 1")
        with pytest.raises(StorePermanentError, match="outside the log"):
            await store.commit([build_batch(3, log_start=2, archived_prompts=[("p", 2, 1, 2, 2)])])
