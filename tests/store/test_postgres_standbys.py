"""An external PostgreSQL's commit is acknowledged only once a real standby has flushed it."""

import signal
import subprocess
from contextlib import ExitStack, asynccontextmanager, contextmanager
from urllib.parse import urlsplit

import psutil
import pytest

from plas.deploy.member.context import find_program
from plas.store.interface import CommitStatus, SchedulerRow, StoreUnavailableError
from plas.store.postgres.client import PostgresStore
from tests.store.postgres_server import wait_for_condition
from tests.store.servers import LAYOUT
from tests.store.test_postgres import read_rejection
from tests.store.test_postgres_proofs import connect_store
from tests.store.writer import build_batch, open_and_acquire, retry_until_available

pytestmark = pytest.mark.anyio

WRITES = {
    "commit": lambda store: store.commit([build_batch(1)]),
    "acquisition": lambda store: store.acquire_shard(1, 0, 1),
    "heartbeat": lambda store: store.send_heartbeat(SchedulerRow("a", 1, "", False)),
    "slot map": lambda store: store.exchange_slot_map(1, b"map", 2),
}


@pytest.fixture
async def store(postgres):
    async with connect_store(postgres) as store:
        await open_and_acquire(store)
        yield store


@contextmanager
def pause_process(server_process, title):
    [process] = [
        child for child in psutil.Process(server_process.pid).children() if has_title(child, title)
    ]
    process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        process.send_signal(signal.SIGCONT)


def has_title(process, title):
    try:
        return title in " ".join(process.cmdline())
    except psutil.NoSuchProcess:
        return False


@contextmanager
def run_archiver(postgres, directory, name):
    query = f"SELECT 1 FROM pg_stat_replication WHERE application_name = '{name}'"
    url = f"{postgres.url}?application_name={name}"
    with ExitStack() as stack:
        stack.callback(wait_for_condition, lambda: not postgres.execute(query))
        command = [find_program("pg_receivewal"), "--synchronous", "-D", directory, "-d", url]
        stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        wait_for_condition(lambda: postgres.execute(f"{query} AND flush_lsn IS NOT NULL"))
        yield


async def set_standby_names(postgres, store, setting):
    postgres.change_setting("synchronous_standby_names", setting)
    store._pool._discard_idle_connections(0)  # Their next operation would fail for the reload.


async def assert_unacknowledged(store, operation="commit"):
    with pytest.raises(StoreUnavailableError, match="have not flushed the commit"):
        await WRITES[operation](store)


async def assert_acknowledged(store):
    [outcome] = await retry_until_available(lambda: WRITES["commit"](store))
    assert outcome.status is CommitStatus.COMMITTED


@pytest.mark.parametrize("operation", WRITES)
async def test_write_needs_a_standby_before_the_checkpointer_knows_it(postgres, store, operation):
    with pause_process(postgres.process, "checkpointer"):
        await set_standby_names(postgres, store, "ANY 1 (absent)")
        await assert_unacknowledged(store, operation)


@pytest.mark.parametrize(
    ("setting", "name"),
    [
        ("*", "pg_receivewal"),
        ("*", "barman"),
        ('ANY 1 ("*")', "barman"),
        ("any 1 (standby, Barman)", "barman"),
        ("barman, standby", "barman"),
    ],
)
async def test_archiver_replaces_no_standby(postgres, store, tmp_path, setting, name):
    await set_standby_names(postgres, store, setting)
    with run_archiver(postgres, tmp_path, name):
        await assert_unacknowledged(store)
        with postgres.run_standby("standby"):
            await assert_acknowledged(store)


async def test_read_replica_replaces_no_standby(postgres, store):
    store._pool._settings["plas.read_replicas"] = "reports"
    await set_standby_names(postgres, store, "*")
    with postgres.run_standby("reports"):
        await assert_unacknowledged(store)


async def test_archiver_replaces_no_standby_that_lags(postgres, store, tmp_path):
    await set_standby_names(postgres, store, "ANY 1 (*)")
    with run_archiver(postgres, tmp_path, "barman"), postgres.run_standby("a") as (_, standby):
        with pause_process(standby, "walreceiver"):
            await assert_unacknowledged(store)
        await assert_acknowledged(store)


async def test_archiver_replaces_no_second_standby(postgres, store, tmp_path):
    await set_standby_names(postgres, store, "ANY 2 (*)")
    with run_archiver(postgres, tmp_path, "barman"), postgres.run_standby("standby"):
        await assert_unacknowledged(store)
        await set_standby_names(postgres, store, "ANY 2 (standby, barman)")
        await assert_acknowledged(store)


async def test_archiver_suffices_if_the_setting_names_nothing_else(postgres, store, tmp_path):
    await set_standby_names(postgres, store, '"Barman"')
    with run_archiver(postgres, tmp_path, "barman"):
        await assert_acknowledged(store)


def share_schema(postgres):
    postgres.execute(
        "GRANT USAGE ON SCHEMA plas_cell_0 TO PUBLIC",
        "GRANT ALL ON ALL TABLES IN SCHEMA plas_cell_0 TO PUBLIC",
    )


@asynccontextmanager
async def connect_without_pg_monitor(postgres, standby_url):
    """Yield an open store whose URL lists the primary and the standby."""
    standby_address = urlsplit(standby_url).netloc.rpartition("@")[2]
    url = postgres.url.replace(f":{postgres.port}/", f":{postgres.port},{standby_address}/")
    store = PostgresStore(f"{url}?role=pg_signal_backend", 0)
    try:
        await retry_until_available(lambda: store.open(LAYOUT))
        yield store
    finally:
        await store.close()


@pytest.mark.parametrize("operation", WRITES)
async def test_role_without_pg_monitor_asks_the_standby(postgres, store, tmp_path, operation):
    share_schema(postgres)
    with run_archiver(postgres, tmp_path, "barman"), postgres.run_standby("a") as (url, standby):
        postgres.change_setting("synchronous_standby_names", "ANY 1 (*)")
        async with connect_without_pg_monitor(postgres, url) as unprivileged_store:
            with pause_process(standby, "walreceiver"):
                await assert_unacknowledged(unprivileged_store, operation)
            await assert_acknowledged(unprivileged_store)
            with pause_process(standby, "walreceiver"):
                assert (await unprivileged_store.read_state()).membership.shards


async def test_role_without_pg_monitor_needs_an_attached_standby(postgres, store):
    share_schema(postgres)
    with postgres.run_standby("reports") as (url, _):
        postgres.change_setting("synchronous_standby_names", "*")
        async with connect_without_pg_monitor(postgres, url) as unprivileged_store:
            await assert_acknowledged(unprivileged_store)
            unprivileged_store._pool._settings["plas.read_replicas"] = "reports"
            unprivileged_store._pool._discard_idle_connections(0)
            await assert_unacknowledged(unprivileged_store, "heartbeat")


async def test_role_that_cannot_see_the_standbys_is_rejected(postgres, store):
    share_schema(postgres)
    postgres.change_setting("synchronous_standby_names", "standby")
    assert "GRANT pg_monitor" in await read_rejection(f"{postgres.url}?role=pg_signal_backend")
