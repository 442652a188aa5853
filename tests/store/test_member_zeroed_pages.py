"""A member finds the pages that its disk has zeroed before PostgreSQL can reuse them."""

import random
from contextlib import suppress

import pytest

from plas.deploy.member.zeroed_pages import _INVALID_HEADER, PAGE_BYTES
from plas.store.connect import create_store
from plas.store.interface import ProgramStatus, ReadProgram, ReadResult, StoredProgram
from plas.store.postgres.replication import DATABASE
from tests.store.members import connect_to, wait_for_redundancy, write_checkpoint
from tests.store.servers import StoreServers, wait_until
from tests.store.test_member_disks import get_postgres_directory
from tests.store.writer import build_batch, open_and_acquire, retry_until_available

pytestmark = pytest.mark.anyio


@pytest.fixture
async def store(servers):
    store = create_store(servers.config, 0)
    yield store
    await store.close()


@pytest.fixture
def servers(tmp_path):
    with StoreServers(tmp_path, is_replicated=True) as servers:
        yield servers


@pytest.mark.parametrize(("column", "state_bytes"), [("oid", 10), ("reltoastrelid", 9000)])
async def test_write_after_a_restart_erases_no_row_on_standbys(servers, store, column, state_bytes):
    async def commit_batch(number, **parts):
        [outcome] = await retry_until_available(
            lambda: store.commit([build_batch(number, **parts)])
        )
        return outcome.reads

    rows = [(key, ProgramStatus.DORMANT, random.Random(key).randbytes(state_bytes)) for key in "ab"]
    await open_and_acquire(store)
    await commit_batch(1, programs=rows[:1])
    primary, *standbys = members = await wait_for_redundancy(servers)
    with connect_to(servers, primary, dbname=DATABASE) as connection:
        query = f"SELECT pg_relation_filepath({column}) FROM pg_class WHERE relname = 'programs'"
        [(path,)] = connection.execute(query)
    for member in (*standbys, primary):  # The last one has the most WAL, and wins the election.
        member.stop()
    with (get_postgres_directory(primary) / path).open("r+b") as file:
        file.seek(-PAGE_BYTES, 2)
        file.write(bytes(PAGE_BYTES))
    for standby in standbys:  # A page that has never had a row is no damage.
        with (get_postgres_directory(standby) / path).open("ab") as file:
            file.write(bytes(PAGE_BYTES))
    for member in members:
        member.start()
    await commit_batch(2, programs=rows[1:])
    reads = await commit_batch(3, reads=[ReadProgram(key) for key in "ab"])
    assert reads == [ReadResult([StoredProgram(*row)]) for row in rows]
    assert not any("zeroed page at" in standby.log_path.read_text() for standby in standbys)


@pytest.mark.parametrize("relation", ["pg_inherits", "plas_cell_0.programs_pkey"])
async def test_standby_replaces_a_zeroed_page_of_a_catalog_or_an_index(servers, store, relation):
    await open_and_acquire(store)
    primary, standby, _ = await wait_for_redundancy(servers)
    with connect_to(servers, primary, dbname=DATABASE) as connection:
        [(path,)] = connection.execute("SELECT pg_relation_filepath(%s)", [relation])
    await write_checkpoint(servers, primary, standby)
    standby.stop()
    relation_path = get_postgres_directory(standby) / path
    with relation_path.open("r+b") as file:
        file.write(bytes(PAGE_BYTES))
    standby.start()

    def is_replaced():
        with suppress(FileNotFoundError):
            return relation_path.read_bytes()[:24] not in (b"", bytes(24), _INVALID_HEADER)

    await wait_until(is_replaced)


async def test_standby_replaces_a_page_that_it_invalidated_before_a_restart(servers, store):
    await open_and_acquire(store)
    primary, standby, _ = await wait_for_redundancy(servers)
    with connect_to(servers, primary, dbname=DATABASE) as connection:
        [(path,)] = connection.execute("SELECT pg_relation_filepath('plas_cell_0.programs')")
    table_path = get_postgres_directory(standby) / path
    await wait_until(table_path.exists)
    standby.stop()
    table_path.write_bytes(_INVALID_HEADER.ljust(PAGE_BYTES, b"\0"))
    standby.start()

    def is_replaced():
        with suppress(FileNotFoundError):
            return table_path.read_bytes() == b""

    await wait_until(is_replaced)
