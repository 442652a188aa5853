"""A `pg_dump` holds the whole log of its snapshot, or fails."""

import os
import signal
import subprocess
from contextlib import ExitStack

import psycopg
import pytest

from plas.deploy.member.context import IS_ROOT, UNPRIVILEGED_ID, find_program
from plas.deploy.member.processes import build_unprivileged_command
from plas.runtime.ports import PortReservations
from tests.store.servers import HOST, wait_until
from tests.store.test_postgres_proofs import connect_store
from tests.store.writer import build_batch, open_and_acquire

pytestmark = pytest.mark.anyio


@pytest.fixture
async def store(postgres):
    """Its commit 1 is in a segment before the head."""
    async with connect_store(postgres) as store:
        store._pool._settings["plas.read_replicas"] = "walreceiver"
        await open_and_acquire(store)
        await store.commit([build_batch(1)])
        await trim_log(store)
        yield store


@pytest.fixture
async def standby_url(postgres, store, tmp_path):
    directory = tmp_path / "standby"
    directory.mkdir(0o700)
    if IS_ROOT:
        os.chown(directory, UNPRIVILEGED_ID, UNPRIVILEGED_ID)
    copy = [find_program("pg_basebackup"), "-d", postgres.url, "-D", directory, "-NR", "-cfast"]
    subprocess.run(build_unprivileged_command(copy), check=True)
    with ExitStack() as stack:
        port = stack.enter_context(PortReservations()).allocate_port(HOST)
        command = [find_program("postgres"), "-D", directory, "-h", HOST, "-k", "", f"-p{port}"]
        process = stack.enter_context(subprocess.Popen(build_unprivileged_command(command)))
        stack.callback(process.send_signal, signal.SIGQUIT)
        url = postgres.url.replace(f":{postgres.port}/", f":{port}/")
        await wait_until(lambda: psycopg.pq.PGconn.ping(url.encode()) == psycopg.pq.Ping.OK)
        yield url
    await wait_until(lambda: not postgres.execute("SELECT 1 FROM pg_stat_replication"))


async def trim_log(store):
    async with store._pool.use_connection() as connection:
        await connection.execute("CALL update_archive(0)")
        await connection.execute("CALL trim_log(0, 0, 0)")


def run_dump(url, *options):
    command = [find_program("pg_dump"), *options, url]
    return subprocess.run(command, capture_output=True, text=True, check=False)


async def check_dump_across_truncation(store, url, *options):
    """An exported snapshot stands for a dump that waits for a lock after taking its own."""

    def is_truncated():
        with psycopg.connect(url) as connection:
            return connection.execute("SELECT number FROM plas_cell_0.log").fetchall() == [(2,)]

    with psycopg.connect(url) as exporter:
        exporter.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
        [(snapshot,)] = exporter.execute("SELECT pg_export_snapshot()")
        await store.commit([build_batch(2, log_start=2, replay_start=2)])
        await trim_log(store)
        await wait_until(is_truncated)
        dump = run_dump(url, f"--snapshot={snapshot}", *options)
    assert dump.returncode and "log_changed_repeat_the_dump" in dump.stderr
    assert run_dump(url, *options).returncode == 0


@pytest.mark.parametrize("options", [[], ["--inserts"]])
async def test_unrecognized_dump_fails_if_it_would_lack_a_segment(postgres, store, options):
    await check_dump_across_truncation(store, postgres.url, *options)


async def test_dump_of_a_standby_fails_if_it_would_lack_a_segment(store, standby_url):
    await check_dump_across_truncation(store, standby_url)


@pytest.fixture
async def non_owner_store(postgres, store):
    postgres.execute(
        "GRANT USAGE ON SCHEMA plas_cell_0 TO PUBLIC",
        "GRANT ALL ON ALL TABLES IN SCHEMA plas_cell_0 TO PUBLIC",
    )
    async with connect_store(postgres) as other_store:
        other_store._pool._settings["role"] = "pg_signal_backend"
        yield other_store


async def test_role_that_owns_no_table_still_truncates_the_log(postgres, non_owner_store):
    await non_owner_store.commit([build_batch(2, log_start=2, replay_start=2)])
    await trim_log(non_owner_store)
    assert postgres.execute("SELECT number FROM plas_cell_0.log") == [(2,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only an owner can rename a column")
async def test_dump_fails_after_a_truncation_by_a_role_that_owns_no_table(
    postgres, non_owner_store
):
    await check_dump_across_truncation(non_owner_store, postgres.url)


@pytest.mark.parametrize("code", ["undefined_table", "feature_not_supported", "check_violation"])
async def test_failing_event_trigger_does_not_block_a_truncation(postgres, store, code):
    postgres.execute(
        f"""CREATE FUNCTION public.reject_ddl() RETURNS event_trigger LANGUAGE plpgsql
            AS 'BEGIN RAISE {code}; END'""",
        "CREATE EVENT TRIGGER audit ON ddl_command_start EXECUTE FUNCTION public.reject_ddl()",
    )
    try:
        await store.commit([build_batch(2, log_start=2, replay_start=2)])
        await trim_log(store)
    finally:
        postgres.execute("DROP EVENT TRIGGER audit", "DROP FUNCTION public.reject_ddl")
    assert postgres.execute("SELECT number FROM plas_cell_0.log") == [(2,)]
