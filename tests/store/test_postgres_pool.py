import asyncio
import gc
from pathlib import Path

import pytest

from plas.store.interface import StorePermanentError, StoreUnavailableError
from plas.store.postgres.pool import PrimaryPool
from tests.store.servers import wait_until
from tests.store.writer import retry_until_available

pytestmark = pytest.mark.anyio


async def test_close_during_a_connection_attempt_leaves_no_unretrieved_exception(
    postgres, monkeypatch
):
    monkeypatch.setattr("plas.store.postgres.pool.CLOSE_TIMEOUT_S", 60)
    loop, messages = asyncio.get_running_loop(), []
    previous_handler = loop.get_exception_handler()
    gc.collect()
    loop.set_exception_handler(lambda _loop, context: messages.append(context["message"]))
    try:
        for iteration_count in range(2, 14):
            pool = PrimaryPool(postgres.url, "public", None)
            waiter = asyncio.create_task(pool.wait_for_primary())
            for _ in range(iteration_count):
                await asyncio.sleep(0)
            waiter.cancel()
            await pool.close()
            await asyncio.gather(waiter, return_exceptions=True)
        gc.collect()
    finally:
        loop.set_exception_handler(previous_handler)
    assert messages == []


@pytest.fixture
async def pool(postgres):
    pool = PrimaryPool(postgres.url, "public", None)
    await retry_until_available(pool.wait_for_primary)
    yield pool
    await pool.close()


async def execute_statement(pool, statement):
    async with pool.use_connection() as connection:
        await connection.execute(statement)


async def test_unwritable_disk_is_an_outage_but_a_missing_privilege_is_permanent(postgres, pool):
    [(data_directory, database_id)] = postgres.execute(
        "SELECT current_setting('data_directory'), oid FROM pg_database WHERE datname = 'postgres'"
    )
    (directory := Path(data_directory, "base", str(database_id))).chmod(0o500)
    try:
        with pytest.raises(StoreUnavailableError, match="could not create file"):
            await execute_statement(pool, "CREATE TEMPORARY TABLE unwritable (id integer)")
    finally:
        directory.chmod(0o700)
    with pytest.raises(StorePermanentError, match="permission denied"):
        await execute_statement(pool, "SET LOCAL ROLE pg_monitor; TABLE pg_authid")


async def test_unrelated_warning_is_logged_once_and_fails_no_operation(pool, caplog):
    for _ in range(2):
        await execute_statement(pool, "DO $$ BEGIN RAISE WARNING 'vacuum soon'; END $$")
    assert caplog.text.count("vacuum soon") == 1


async def test_warning_of_a_cancelled_replication_wait_fails_its_operation(postgres, pool):
    postgres.change_setting("synchronous_standby_names", "absent")
    cancellation = (
        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
    )

    async def write_until_waiting():  # The checkpointer applies the setting a moment later.
        while True:
            await execute_statement(pool, "CREATE TABLE waiting (); DROP TABLE waiting")

    writes = asyncio.create_task(write_until_waiting())
    await wait_until(lambda: postgres.execute(cancellation))
    with pytest.raises(StoreUnavailableError, match="PostgreSQL warned"):
        await writes


async def test_primary_is_found_after_its_name_has_pointed_to_a_standby(postgres):
    with postgres.run_standby() as (standby_url, _):
        pool = PrimaryPool(standby_url, "public", None)
        try:
            with pytest.raises(StoreUnavailableError, match="no PostgreSQL primary"):
                await pool.wait_for_primary()
            pool.host_urls[0] = postgres.url
            assert await retry_until_available(pool.wait_for_primary) == 0
        finally:
            await pool.close()
