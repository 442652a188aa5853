"""An external PostgreSQL has lost data only if none of its hosts can have a copy."""

import os
from contextlib import suppress
from functools import partial
from pathlib import Path

import asyncpg
import pytest

from plas.runtime.ports import PortReservations
from plas.store.interface import (
    Lookup,
    ProgramStatus,
    ReadExpired,
    ReadProgram,
    ReadResult,
    ReadResults,
    StoredProgram,
    StorePermanentError,
)
from plas.store.postgres.client import PostgresStore
from plas.store.postgres.replicated import ReplicatedStore
from tests.store.servers import HOST
from tests.store.test_postgres_lost_rows import ROWS, assert_read_fails
from tests.store.test_postgres_proofs import connect_store
from tests.store.writer import build_batch, open_and_acquire, retry_until_available

pytestmark = pytest.mark.anyio

LOST_READ = ReadResults([7])


@pytest.fixture
async def store(postgres):
    async with connect_store(postgres) as store:
        await open_and_acquire(store)
        await store.commit([build_batch(1, results=ROWS["results"])])
        postgres.execute("DELETE FROM plas_cell_0.results")
        yield store


@pytest.fixture
async def standby_url(postgres):
    """A second database with the result that `store` has lost."""
    postgres.execute("CREATE DATABASE standby")
    url = postgres.url.removesuffix("postgres") + "standby"
    standby = PostgresStore(url, 0)
    await open_and_acquire(standby)
    await standby.commit([build_batch(1, results=ROWS["results"])])
    await standby.close()
    yield url
    postgres.execute("DROP DATABASE standby (FORCE)")


async def test_row_that_a_standby_has_is_not_lost(store, standby_url):
    store._pool.host_urls.append(standby_url)
    with pytest.raises(StorePermanentError, match="promote"):
        await store.commit([build_batch(2, reads=[LOST_READ])])


async def test_row_is_not_lost_while_a_standby_is_unreachable(store):
    with PortReservations() as ports:
        store._pool.host_urls.append(f"postgresql://{HOST}:{ports.allocate_port(HOST)}/postgres")
        with pytest.raises(StorePermanentError, match="promote"):
            await store.commit([build_batch(2, reads=[LOST_READ])])


@pytest.mark.usefixtures("store")
async def test_row_is_not_lost_if_the_url_omits_the_standby(postgres):
    postgres.change_setting("synchronous_standby_names", "standby")
    async with connect_store(postgres) as store:
        with pytest.raises(StorePermanentError, match="promote"):
            await retry_until_available(lambda: store._losses.confirm_loss(0, LOST_READ, "lost"))


async def test_row_that_every_host_lacks_is_lost(postgres, store):
    store._pool.host_urls.append(postgres.url)
    await assert_read_fails(store, 2, LOST_READ, "has lost a row")


async def test_lookup_in_a_damaged_table_proves_no_absence(postgres, store):
    postgres.execute(
        "SET search_path = plas_cell_0",
        "ALTER TABLE programs RENAME TO damaged_programs",
        """CREATE FUNCTION read_invalid_page() RETURNS SETOF damaged_programs LANGUAGE plpgsql
           AS 'BEGIN RAISE data_corrupted; END'""",
        "CREATE VIEW programs AS SELECT * FROM read_invalid_page()",
    )
    assert not await store.are_keys_absent(Lookup(0, 1, ["a"]))


async def write_damaged_programs(postgres, store):
    """Store five programs, of which the oldest two are damaged. Return the others, oldest first."""
    rows = [(key, ProgramStatus.DORMANT, key.encode() * 3000) for key in "abcde"]
    await store.commit([build_batch(2, programs=rows)])
    postgres.execute(
        "UPDATE plas_cell_0.programs SET updated_at = ascii(key)",
        "UPDATE plas_cell_0.programs SET state = 'damaged' WHERE key < 'c'",
    )
    return [StoredProgram(*row) for row in rows[2:]]


async def test_damaged_programs_expire_with_an_empty_state(postgres, store):
    intact = await write_damaged_programs(postgres, store)
    [outcome] = await store.commit([build_batch(3, reads=[ReadExpired(1 << 40, 4)])])
    damaged = [StoredProgram(key, ProgramStatus.DORMANT, b"") for key in "ab"]
    assert outcome.reads == [ReadResult(damaged + intact[:2])]


async def test_expiry_does_not_skip_a_program_that_a_standby_can_read(postgres, store, standby_url):
    await write_damaged_programs(postgres, store)
    store._pool.host_urls.append(standby_url)
    with pytest.raises(StorePermanentError, match="promote"):
        await store.commit([build_batch(3, reads=[ReadExpired(1 << 40, 2)])])


def invalidate_page(postgres, relation, page_index=0, data=b"\xff" * 24):
    """A copy under another file number has no cached pages."""
    [(directory, path, file_number)] = postgres.execute(
        f"""SELECT current_setting('data_directory'), pg_relation_filepath(oid), relfilenode
            FROM pg_class WHERE relname = '{relation}'"""
    )
    postgres.execute("CHECKPOINT")
    path = Path(directory, path)
    with path.open("r+b") as file:
        file.seek(8192 * page_index)
        file.write(data)
    new_number = file_number + (1 << 30)
    path.rename(path.with_name(str(new_number)))
    postgres.execute(f"UPDATE pg_class SET relfilenode = {new_number} WHERE relname = '{relation}'")


@pytest.mark.parametrize("is_replicated", [False, True])
async def test_writes_pass_the_index_entries_of_a_zeroed_page(postgres, store, is_replicated):
    """PostgreSQL checks those entries when it frees space in their index page."""

    async def commit_batch(number, **parts):
        [outcome] = await retry_until_available(
            lambda: store.commit([build_batch(number, **parts)])
        )
        return outcome.reads

    keys = [f"p{index:04}" for index in range(1000)]
    await commit_batch(2, programs=[(key, ProgramStatus.DORMANT, b"state") for key in keys[:100]])
    invalidate_page(postgres, "programs", data=bytes(8192))
    [result] = await commit_batch(3, reads=[ReadProgram(keys[99])])
    assert "has lost a row" in result.error
    if is_replicated:  # Another member has failed on the same index.
        store._pool.report_damage = partial(ReplicatedStore._report_damage, store)
        postgres.execute(
            "INSERT INTO plas_cell_0.loss_reports VALUES ('stale index programs_pkey', 1)",
            "INSERT INTO plas_cell_0.loss_reports VALUES ('stale index dormant_programs', 1)",
        )
    tombstones = [(key, ProgramStatus.DELETED, b"") for key in keys]
    await commit_batch(
        4, programs=[(key, status, bytes(1000)) for key, status, _ in tombstones[100:]]
    )
    await commit_batch(5, programs=tombstones)
    assert postgres.execute("SELECT status, count(*) FROM plas_cell_0.programs GROUP BY 1") == [
        (ProgramStatus.DELETED, len(keys))
    ]


async def test_deletion_on_an_invalid_page_does_not_fail_its_commit(postgres, store):
    results = [(result_id, os.urandom(3000)) for result_id in range(8, 14)]  # Two fill a page.
    await store.commit([build_batch(2, results=results)])
    for page_index in (0, 1):
        invalidate_page(postgres, "results_0", page_index)
    batch = build_batch(3, dropped_results=[8, 9, 10, 12], reads=[ReadResults([12, 13])])
    [outcome] = await store.commit([batch])
    assert outcome.reads == [ReadResult(values=[results[-1][1]])]
    await assert_read_fails(store, 4, ReadResults([11]), "invalid page", is_page_invalid=True)
    postgres.execute("SET zero_damaged_pages = on", "VACUUM FULL plas_cell_0.results_0")
    assert postgres.execute("SELECT id FROM plas_cell_0.results") == [(13,)]


async def test_deletion_is_not_omitted_if_a_standby_has_the_row(postgres, store, standby_url):
    invalidate_page(postgres, "results_0")
    store._pool.host_urls.append(standby_url)
    with pytest.raises(StorePermanentError, match="promote"):
        await store.commit([build_batch(2, dropped_results=LOST_READ.result_ids)])


async def test_deletion_is_not_omitted_if_only_the_index_is_damaged(postgres, store):
    await store.commit([build_batch(2, results=[(8, b"body")])])
    [(index,)] = postgres.execute("SELECT indexname FROM pg_indexes WHERE tablename = 'results_0'")
    invalidate_page(postgres, index, 1)
    with pytest.raises(StorePermanentError, match="invalid page"):
        await store.commit([build_batch(3, dropped_results=[8])])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the row would outlast the repair")
@pytest.mark.parametrize("page_type", ["index", "toast"])
async def test_deletion_on_an_invalid_index_or_toast_page_commits(postgres, store, page_type):
    await store.commit([build_batch(2, results=[(8, os.urandom(20_000))])])
    [(index, toast_table)] = postgres.execute(
        """SELECT indexname, toast.relname FROM pg_indexes, pg_class heap, pg_class toast
           WHERE tablename = 'results_0' AND heap.relname = tablename
           AND toast.oid = heap.reltoastrelid"""
    )
    invalidate_page(postgres, *((index, 1) if page_type == "index" else (toast_table, 0)))
    outcomes = []
    with suppress(StorePermanentError):
        outcomes = await store.commit([build_batch(3, dropped_results=[8])])
    assert outcomes


@pytest.mark.xfail(strict=True, raises=StorePermanentError, reason="only a superuser can zero it")
async def test_write_on_an_invalid_page_does_not_fail_its_commit(postgres, store):
    invalidate_page(postgres, "results_0")
    await store.commit([build_batch(2, results=[(8, b"body")])])


@pytest.mark.xfail(strict=True, raises=StorePermanentError, reason="the hosts' reports differ")
async def test_row_with_different_damage_on_each_host_is_lost(store, standby_url):
    connection = await asyncpg.connect(standby_url)
    await connection.execute(
        """SET search_path = plas_cell_0;
           ALTER TABLE results RENAME TO damaged_results;
           CREATE FUNCTION read_invalid_page() RETURNS SETOF damaged_results LANGUAGE plpgsql
           AS 'BEGIN RAISE data_corrupted; END';
           CREATE VIEW results AS SELECT * FROM read_invalid_page()"""
    )
    await connection.close()
    store._pool.host_urls.append(standby_url)
    await assert_read_fails(store, 2, LOST_READ, "has lost a row")
