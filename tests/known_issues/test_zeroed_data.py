"""Open bugs in which PostgreSQL uses data that its disk has zeroed before any scan finds it."""

from contextlib import suppress

import pytest

from plas.deploy.member.zeroed_pages import PAGE_BYTES
from plas.store.connect import create_store
from plas.store.interface import (
    ProgramStatus,
    ReadProgram,
    ReadResult,
    StoredProgram,
    StorePermanentError,
)
from plas.store.postgres.replication import DATABASE
from tests.known_issues.marks import check_promise, parametrize_trigger
from tests.store.members import connect_to, wait_for_redundancy
from tests.store.postgres_server import PostgresServer, run_server
from tests.store.servers import StoreServers
from tests.store.test_member_commit_log import IDS_PER_SECTOR, SECTOR_BYTES
from tests.store.test_member_disks import get_postgres_directory
from tests.store.test_postgres_proofs import connect_store
from tests.store.writer import build_batch, open_and_acquire, retry_until_available

pytestmark = pytest.mark.anyio

ROW = ("a", ProgramStatus.DORMANT, b"state")
MEMBER_WITHOUT_PAGE_SCAN = """
import runpy
from unittest.mock import AsyncMock
from plas.deploy.member.zeroed_pages import PageScan
PageScan.find_suspects = AsyncMock(return_value=False)
runpy.run_module("plas", run_name="__main__")
"""


@pytest.fixture
def anyio_backend():
    return "asyncio"


async def commit_batch(store, number, **parts):
    [outcome] = await retry_until_available(lambda: store.commit([build_batch(number, **parts)]))
    return outcome.reads


def advance_to_sector(postgres, sector):
    postgres.execute(
        "SET synchronous_commit = off",
        f"""DO $$ BEGIN
            WHILE txid_current() < {sector * IDS_PER_SECTOR} LOOP COMMIT; END LOOP; END $$""",
    )


@parametrize_trigger("is_zeroed", "PostgreSQL takes zeros in pg_xact for aborts")
async def test_zeroed_commit_status_does_not_make_a_program_absent(tmp_path, is_zeroed):
    with PostgresServer(tmp_path) as postgres:
        async with connect_store(postgres) as store:
            await open_and_acquire(store)
            advance_to_sector(postgres, 1)
            await commit_batch(store, 1, programs=[ROW])
            advance_to_sector(postgres, 2)
            await commit_batch(store, 2)
        postgres.process.terminate()  # The restart empties PostgreSQL's cache of `pg_xact`.
        postgres.process.wait()
        if is_zeroed:
            with (tmp_path / "data" / "pg_xact" / "0000").open("r+b") as file:
                file.seek(SECTOR_BYTES)
                file.write(bytes(SECTOR_BYTES))
        postgres.enter_context(run_server(tmp_path / "data", postgres.port))
        reads = None
        async with connect_store(postgres) as store:
            with suppress(StorePermanentError):
                reads = await commit_batch(store, 3, reads=[ReadProgram(ROW[0])])
    with check_promise():
        assert reads != [ReadResult([])]
    assert is_zeroed or reads == [ReadResult([StoredProgram(*ROW)])]


@parametrize_trigger("is_zeroed", "a reused page's WAL record empties it on the standbys too")
async def test_standbys_keep_the_rows_of_a_zeroed_page_that_no_scan_has_reached(
    tmp_path, is_zeroed
):
    with StoreServers(tmp_path, is_replicated=True) as servers:
        store = create_store(servers.config, 0)
        try:
            await open_and_acquire(store)
            await commit_batch(store, 1, programs=[ROW])
            primary, *standbys = members = await wait_for_redundancy(servers)
            with connect_to(servers, primary, dbname=DATABASE) as connection:
                [(path,)] = connection.execute(
                    "SELECT pg_relation_filepath('plas_cell_0.programs')"
                )
            # A restart empties the cache. The last member has the most WAL, and wins the election.
            for member in (*standbys, primary):
                member.stop()
            if is_zeroed:
                (get_postgres_directory(primary) / path).write_bytes(bytes(PAGE_BYTES))
            primary.command[1:3] = ["-c", MEMBER_WITHOUT_PAGE_SCAN]
            for member in members:
                member.start()
            await commit_batch(store, 2, programs=[("b", *ROW[1:])])
            reads = await commit_batch(store, 3, reads=[ReadProgram(ROW[0])])
        finally:
            await store.close()
    with check_promise():
        assert reads == [ReadResult([StoredProgram(*ROW)])]
