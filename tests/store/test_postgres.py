"""The PostgreSQL client against a server that the user supplies."""

import asyncio
import os
import signal
import time
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack

import psutil
import psycopg
import pytest

from plas.runtime.config import ConfigError
from plas.store.interface import (
    CommitStatus,
    Layout,
    ProgramStatus,
    ReadPrompts,
    ReadResults,
    SchedulerRow,
    StorePermanentError,
    StoreUnavailableError,
)
from plas.store.postgres.client import PostgresStore
from plas.store.postgres.pool import PrimaryPool, split_hosts
from plas.store.postgres.replication import check_postgres_version
from tests.store.postgres_server import PASSWORD, PostgresServer
from tests.store.servers import HOST, LAYOUT, wait_until
from tests.store.writer import build_batch, open_and_acquire, retry_until_available

pytestmark = pytest.mark.anyio

WAITING_BACKENDS = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"


@pytest.fixture
async def store(postgres: PostgresServer) -> AsyncIterator[PostgresStore]:
    store = PostgresStore(postgres.url, 0)
    await open_and_acquire(store)
    yield store
    await store.close()


async def read_rejection(url: str) -> str:
    store = PostgresStore(url, 0)
    with pytest.raises(StorePermanentError) as rejection:
        await retry_until_available(lambda: store.open(LAYOUT))
    await store.close()
    return str(rejection.value)


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("fsync", "off"),
        ("full_page_writes", "off"),
        ("synchronous_commit", "off"),
        ("synchronous_commit", "local"),
        ("synchronous_commit", "remote_write"),
    ],
)
async def test_unsafe_setting_stops_commits_and_starts(
    postgres: PostgresServer, store: PostgresStore, name: str, value: str
) -> None:
    postgres.change_setting(name, value)
    with pytest.raises(StoreUnavailableError, match=name):
        await store.commit([build_batch(1)])
    assert f"{name} is '{value}'" in await read_rejection(postgres.url)


async def test_several_hosts_require_synchronous_standbys(postgres: PostgresServer) -> None:
    address = f"{HOST}:{postgres.port}"
    url = postgres.url.replace(address, f"{address},{address}")
    assert "synchronous_standby_names is ''" in await read_rejection(url)
    assert postgres.execute("SELECT FROM pg_namespace WHERE nspname = 'plas_cell_0'") == []


async def test_asynchronous_standby_stops_commits_and_starts_unless_it_is_declared(
    postgres: PostgresServer, store: PostgresStore
) -> None:
    with psycopg.connect(postgres.url, replication="true", application_name="reports"):
        assert "synchronous_standby_names" in await read_rejection(postgres.url)
        with pytest.raises(StoreUnavailableError, match="standby 'reports' is attached"):
            await store.commit([build_batch(1)])
        declaring_store = PostgresStore(f"{postgres.url}?plas.read_replicas=barman,reports", 0)
        await declaring_store.open(LAYOUT)
        assert (await declaring_store.commit([build_batch(1)]))[0].status is CommitStatus.COMMITTED
        await declaring_store.close()
    assert (await store.commit([build_batch(2)]))[0].status is CommitStatus.COMMITTED


async def test_wrong_password_and_database_are_rejected(postgres: PostgresServer) -> None:
    rejection = await read_rejection(postgres.url.replace(PASSWORD, "wrong-password"))
    assert "password authentication failed" in rejection
    assert "wrong-password" not in rejection
    assert "does not exist" in await read_rejection(f"{postgres.url}_other")


async def test_cancelled_replication_wait_is_never_acknowledged(
    postgres: PostgresServer, store: PostgresStore
) -> None:
    postgres.change_setting("synchronous_standby_names", "absent")
    await asyncio.sleep(0.5)  # The checkpointer, not the session, applies this setting.
    batch = build_batch(1, programs=[("p", ProgramStatus.LIVE, b"")])
    for _ in range(2):  # The repeated batch is stored on the primary, but must wait all the same.
        commit = asyncio.create_task(store.commit([batch]))
        await wait_until(
            lambda: postgres.execute(f"SELECT pg_cancel_backend(pid) {WAITING_BACKENDS}")
        )
        with pytest.raises(StoreUnavailableError, match="have not flushed the commit"):
            await commit
        assert postgres.execute("SELECT key FROM plas_cell_0.programs") == [("p",)]
    postgres.change_setting("synchronous_standby_names", "")
    assert (await store.commit([batch]))[0].status is CommitStatus.COMMITTED


async def test_client_that_stops_reading_holds_no_lock(
    postgres: PostgresServer, store: PostgresStore
) -> None:
    await store.commit(
        [build_batch(1, results=[(index, os.urandom(4_000_000)) for index in range(8)])]
    )
    read = build_batch(2, reads=[ReadResults(list(range(8)))])
    commit = asyncio.create_task(store.commit([read]))
    await asyncio.sleep(0)
    # These calls block the event loop, so the client reads none of the 32 MB reply.
    while not postgres.execute("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'ClientWrite'"):
        pass
    locked_rows = "SELECT commit_number FROM plas_cell_0.shards WHERE shard = 0 FOR UPDATE NOWAIT"
    assert postgres.execute(locked_rows) == [(2,)]
    await asyncio.gather(commit, return_exceptions=True)


async def test_log_reuses_segments_and_skips_a_locked_one(
    postgres: PostgresServer, store: PostgresStore
) -> None:
    async def trim_log() -> list[int]:
        async with store._pool.use_connection() as connection:
            await connection.execute("CALL update_archive(0)")
            await connection.execute("CALL trim_log(0, 0, 0)")
        return [row[0] for row in postgres.execute("SELECT number FROM plas_cell_0.log ORDER BY 1")]

    for number in range(1, 21):
        log_start = max(1, number - 2)
        await store.commit([build_batch(number, log_start=log_start, replay_start=log_start)])
        assert await trim_log() == list(range(log_start, number + 1))
    await store.commit([build_batch(21, log_start=19, replay_start=19)])
    with psycopg.connect(postgres.url) as dump:
        dump.execute("SELECT FROM plas_cell_0.log")
        assert await trim_log() == [18, 19, 20, 21]
    assert await trim_log() == [19, 20, 21]


async def test_segment_stays_until_a_dump_has_locked_it(
    postgres: PostgresServer, store: PostgresStore
) -> None:
    query = "SELECT number FROM plas_cell_0.log_0"
    await store.commit([build_batch(1)])
    async with store._pool.use_connection() as connection:
        await connection.execute("CALL trim_log(0, 0, 0)")
        with psycopg.connect(postgres.url, application_name="pg_dump") as dump:
            dump.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
            dump.execute("SELECT")
            await store.commit([build_batch(2, log_start=2, replay_start=2)])
            await connection.execute("CALL update_archive(0)")
            await connection.execute("CALL trim_log(0, 0, 0)")
            assert dump.execute(query).fetchall() == [(1,)]
            dump.commit()
            await connection.execute("CALL trim_log(0, 0, 0)")
    assert postgres.execute(query) == []


async def test_segment_stays_while_another_shard_of_its_group_needs_it(
    store: PostgresStore,
) -> None:
    await store.commit([build_batch(1), build_batch(1, shard=8, epoch=0, record=b"needed")])
    async with store._pool.use_connection() as connection:
        await connection.execute("CALL trim_log(0, 0, 0)")
        await store.commit([build_batch(2, log_start=2, replay_start=2)])
        await connection.execute("CALL update_archive(0)")
        await connection.execute("CALL trim_log(0, 0, 0)")
    assert (await store.acquire_shard(8, 0, 7)).records == [b"needed"]


async def test_log_stays_until_its_prompts_are_archived(
    postgres: PostgresServer, store: PostgresStore
) -> None:
    references = [("kept", 1, 1, 0, 2), ("dropped", 1, 1, 2, 2)]
    first_number_query = "SELECT min(number) FROM plas_cell_0.log"
    await store.commit([build_batch(1, prompts=b"aabb")])
    async with store._pool.use_connection() as connection:
        await connection.execute("CALL trim_log(0, 0, 0)")
        await store.commit([build_batch(2, log_start=2, archived_prompts=references)])
        for number in range(3, 29):
            await store.commit([build_batch(number, log_start=2)])
        await store.commit([build_batch(29, log_start=2, dropped_prompts=["dropped"])])
        await connection.execute("CALL trim_log(0, 0, 0)")
        assert postgres.execute(first_number_query) == [(1,)]
        await connection.execute("CALL update_archive(0)")
        await connection.execute("CALL trim_log(0, 0, 0)")
    assert postgres.execute(first_number_query) == [(2,)]
    assert postgres.execute("SELECT key FROM plas_cell_0.archived_prompts") == [("kept",)]
    [outcome] = await store.commit([build_batch(30, log_start=2, reads=[ReadPrompts(references)])])
    assert outcome.reads[0].values == [b"aa"]


async def test_late_archive_update_restores_no_dropped_prompt(
    postgres: PostgresServer, store: PostgresStore
) -> None:
    await store.commit([build_batch(1, prompts=b"aa", archived_prompts=[("p", 1, 1, 0, 2)])])
    await store.commit([build_batch(2, dropped_prompts=["p"])])
    async with store._pool.use_connection() as first, store._pool.use_connection() as second:
        async with first.transaction():
            await first.execute("SELECT apply_archive_changes(0, 2)")
            late_update = asyncio.create_task(second.execute("SELECT apply_archive_changes(0, 1)"))
            await wait_until(lambda: postgres.execute("SELECT 1 FROM pg_locks WHERE NOT granted"))
        await late_update
        assert await first.fetchval("SELECT max(commit_number) FROM archive_positions") == 2
        assert await first.fetchval("SELECT count(*) FROM archived_prompts") == 0


async def test_commits_archive_as_many_prompts_as_they_add_only_while_the_archive_lags(
    postgres: PostgresServer, store: PostgresStore, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def maintain_log() -> None:
        await store.send_heartbeat(SchedulerRow("s", 1, "h:1", False))
        await store._maintenance

    async def commit_and_count_archived(number: int, prompt_count: int = 1) -> int:
        references = [(f"p{index}", number, number, 0, 1) for index in range(prompt_count)]
        await store.commit([build_batch(number, prompts=b"a", archived_prompts=references)])
        return len(postgres.execute("SELECT 1 FROM plas_cell_0.archived_prompts"))

    monkeypatch.setattr("plas.store.postgres.client.MAX_ARCHIVE_LAG_S", 0.0)
    assert [await commit_and_count_archived(number) for number in (1, 2, 3)] == [0, 0, 0]
    postgres.execute(
        "SET search_path = plas_cell_0",
        "CREATE FUNCTION fail() RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RAISE disk_full; END'",
        "ALTER TABLE archived_prompts ADD CONSTRAINT fails CHECK (fail())",
    )
    await maintain_log()
    postgres.execute("ALTER TABLE plas_cell_0.archived_prompts DROP CONSTRAINT fails")
    assert await commit_and_count_archived(4, prompt_count=0) == 0
    assert await commit_and_count_archived(5, prompt_count=2) == 2
    assert await commit_and_count_archived(6, prompt_count=9) == 5
    async with store._pool.use_connection() as connection:
        await connection.execute("CALL update_archive(0)")
    assert await commit_and_count_archived(7) == 14
    await maintain_log()
    assert [await commit_and_count_archived(number) for number in (8, 9)] == [15, 15]


async def test_unresponsive_server_fails_operations(
    postgres: PostgresServer, store: PostgresStore
) -> None:
    postmaster = psutil.Process(postgres.process.pid)
    async with AsyncExitStack() as stack:
        for process in (postmaster, *postmaster.children()):
            process.send_signal(signal.SIGSTOP)
            stack.callback(process.send_signal, signal.SIGCONT)
        with pytest.raises(StoreUnavailableError):
            await store.commit([build_batch(1)])
    [outcome] = await retry_until_available(lambda: store.commit([build_batch(1)]))
    assert outcome.status is CommitStatus.COMMITTED


async def test_emptied_database_reports_missing_commits(
    postgres: PostgresServer, store: PostgresStore
) -> None:
    await store.commit([build_batch(1)])
    postgres.reset()
    [outcome] = await retry_until_available(lambda: store.commit([build_batch(2)]))
    assert outcome.status is CommitStatus.COMMIT_MISSING


async def test_cells_share_a_database_and_open_concurrently(postgres: PostgresServer) -> None:
    cells = [0, 0, 0, 1, 1, 1]
    stores = [PostgresStore(postgres.url, cell) for cell in cells]
    await asyncio.gather(*(s.open(Layout(c, 2, 1)) for s, c in zip(stores, cells, strict=True)))
    acquisitions = [await store.acquire_shard(0, 0, 1) is not None for store in stores]
    await asyncio.gather(*(store.close() for store in stores))
    assert acquisitions == [True, False, False, True, False, False]


def test_url_is_split_by_host() -> None:
    assert split_hosts("postgresql://u:a,b@one,[::1]:6/db?sslmode=require") == [
        "postgresql://u:a,b@one/db?sslmode=require",
        "postgresql://u:a,b@[::1]:6/db?sslmode=require",
    ]
    assert split_hosts("postgresql:///db?host=/run") == ["postgresql:///db?host=/run"]
    with pytest.raises(ConfigError, match="before the path"):
        split_hosts("postgresql:///db?host=one,two")


@pytest.mark.parametrize("minimum", [150013, 160009, 170005])
def test_release_that_can_skip_the_quorum_wait_is_rejected(minimum: int) -> None:
    check_postgres_version(minimum)
    for version_number in (minimum - 1, 140099):
        with pytest.raises(StorePermanentError, match="expected at least"):
            check_postgres_version(version_number)


@pytest.mark.parametrize("is_terminated", [False, True])
async def test_any_error_on_a_terminated_connection_means_unavailable(
    postgres: PostgresServer, is_terminated: bool
) -> None:
    pool = PrimaryPool(postgres.url, "public", None)

    async def fail_operation() -> None:
        async with pool.use_connection():
            if is_terminated:
                await pool.close()
            raise AttributeError("bind_execute")

    with pytest.raises(StoreUnavailableError if is_terminated else AttributeError, match="bind_"):
        await fail_operation()
    await pool.close()


async def test_batch_waits_in_the_server_for_its_predecessor(store: PostgresStore) -> None:
    started_at = time.monotonic()
    assert (await store.commit([build_batch(2)]))[0].status is CommitStatus.COMMIT_MISSING
    assert time.monotonic() - started_at >= 0.25


async def test_database_that_cannot_hold_every_program_id_is_rejected(
    postgres: PostgresServer,
) -> None:
    postgres.execute("CREATE DATABASE postgres_latin TEMPLATE template0 ENCODING 'LATIN1'")
    assert "encoding LATIN1" in await read_rejection(f"{postgres.url}_latin")


async def test_dropped_database_is_a_permanent_error(postgres: PostgresServer) -> None:
    postgres.execute("CREATE DATABASE postgres_dropped")
    store = PostgresStore(f"{postgres.url}_dropped", 0)
    await open_and_acquire(store)
    postgres.execute("DROP DATABASE postgres_dropped (FORCE)")
    with pytest.raises(StorePermanentError, match="does not exist"):
        await retry_until_available(lambda: store.commit([build_batch(1)]))
    await store.close()


async def test_store_works_under_a_publication_of_all_tables(postgres: PostgresServer) -> None:
    postgres.execute("CREATE PUBLICATION changes FOR ALL TABLES")
    store = PostgresStore(postgres.url, 0)
    try:
        await open_and_acquire(store)
        assert await store.exchange_slot_map(1, b"map", LAYOUT.shard_count) == b"map"
    finally:
        postgres.execute("DROP PUBLICATION changes")
        await store.close()


async def test_toast_tables_have_the_vacuum_options_of_their_tables(
    store: PostgresStore, postgres: PostgresServer
) -> None:
    """One with any option of its own inherits none, so autovacuum would rewrite the whole log."""
    rows = postgres.execute(
        """SELECT owner.relname, owner.reloptions, toast.reloptions
           FROM pg_class owner JOIN pg_class toast ON toast.oid = owner.reltoastrelid
           WHERE owner.relnamespace = 'plas_cell_0'::regnamespace"""
    )
    for name, options, toast_options in rows:
        expected = {option for option in options if "vacuum" in option and "analyze" not in option}
        assert expected <= set(toast_options), name
    assert "autovacuum_enabled=false" in {row[0]: row[2] for row in rows}["log_0"]


async def test_commit_that_waits_for_its_predecessors_locks_no_shard(postgres, store):
    """Such a lock would block those predecessors, and each later commit would wait in turn."""
    await store.acquire_shard(1, 0, 1)
    commit = asyncio.create_task(store.commit([build_batch(2, shard) for shard in (0, 1)]))
    query = "SELECT backend_xid FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    transaction_ids = set()
    while not commit.done():
        transaction_ids.update(await asyncio.to_thread(postgres.execute, query))
    assert {outcome.status for outcome in await commit} == {CommitStatus.COMMIT_MISSING}
    assert transaction_ids <= {(None,)}
