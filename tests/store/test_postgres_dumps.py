"""A `pg_dump` holds the whole log of its snapshot, or fails."""

import asyncio
import os
import subprocess

import psycopg
import pytest

from plas.deploy.member.context import find_program
from tests.store.servers import WAIT_TIMEOUT_S, wait_until
from tests.store.test_postgres_proofs import connect_store
from tests.store.writer import build_batch, open_and_acquire

pytestmark = pytest.mark.anyio


@pytest.fixture
async def store(postgres, monkeypatch):
    """Its commit 1 is in a segment before the head."""
    monkeypatch.setattr("plas.store.postgres.client.MAX_SEGMENT_S", 0)
    async with connect_store(postgres) as store:
        store._pool._settings["plas.read_replicas"] = "walreceiver"
        await open_and_acquire(store)
        await store.commit([build_batch(1)])
        await trim_log(store)
        yield store


@pytest.fixture
def standby_url(postgres, store):
    with postgres.run_standby() as (url, _):
        yield url


async def trim_log(store):
    async with store._pool.use_connection() as connection:
        await connection.execute("CALL update_archive(0)")
    await store._trim_log(0)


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


async def test_dump_fails_after_a_truncation_by_a_role_that_owns_no_table(
    postgres, non_owner_store
):
    await check_dump_across_truncation(non_owner_store, postgres.url)


@pytest.fixture(params=["undefined_table", "feature_not_supported", "check_violation"])
def event_trigger(postgres, store, request):
    postgres.execute(
        f"""CREATE FUNCTION public.reject_ddl() RETURNS event_trigger LANGUAGE plpgsql
            AS 'BEGIN RAISE {request.param}; END'""",
        "CREATE EVENT TRIGGER audit ON ddl_command_start EXECUTE FUNCTION public.reject_ddl()",
    )
    yield
    postgres.execute("DROP EVENT TRIGGER audit", "DROP FUNCTION public.reject_ddl")


@pytest.mark.usefixtures("event_trigger")
async def test_dump_is_complete_if_an_event_trigger_rejects_the_guard(postgres, store):
    with psycopg.connect(postgres.url) as exporter:
        exporter.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
        [(snapshot,)] = exporter.execute("SELECT pg_export_snapshot()")
        await store.commit([build_batch(2, log_start=2, replay_start=2)])
        await trim_log(store)
        assert postgres.execute("SELECT number FROM plas_cell_0.log") == [(2,)]
        dump = run_dump(postgres.url, f"--snapshot={snapshot}", "--inserts")
    assert dump.returncode == 0
    assert "INSERT INTO plas_cell_0.log_0 VALUES (1, " in dump.stdout


@pytest.mark.usefixtures("event_trigger")
async def test_log_reuses_its_segments_if_an_event_trigger_rejects_the_guard(postgres, store):
    query = "SELECT number, segment FROM plas_cell_0.log"
    for number in range(2, 8):
        [(_, segment)] = postgres.execute(query)
        await store.commit([build_batch(number, log_start=number, prompts=os.urandom(200_000))])
        await trim_log(store)
        [(stored_number, next_segment)] = postgres.execute(query)
        assert stored_number == number and next_segment != segment
        size_query = f"SELECT pg_table_size('plas_cell_0.log_{segment}') < 100000"
        async with asyncio.timeout(WAIT_TIMEOUT_S):
            while postgres.execute(size_query) != [(True,)]:  # An ANALYZE can hold a snapshot.
                await trim_log(store)
