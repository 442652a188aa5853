"""A member whose disk has zeroed a part of `pg_xact` never becomes the primary."""

import random

import pytest

from plas.deploy.member.commit_log import (
    FILE_BYTES,
    IDS_PER_FILE,
    CommitLogScan,
    iterate_ids_without_status,
)
from plas.deploy.member.context import MemberContext
from plas.deploy.member.database import Database
from plas.store.connect import create_store
from plas.store.interface import ProgramStatus, ReadProgram, ReadResult, StoredProgram
from tests.store.members import connect_to, wait_for_redundancy, write_checkpoint
from tests.store.servers import StoreServers, wait_until
from tests.store.test_member_disks import get_postgres_directory
from tests.store.writer import build_batch, open_and_acquire, retry_until_available

pytestmark = pytest.mark.anyio

SECTOR_BYTES = 512
IDS_PER_SECTOR = 4 * SECTOR_BYTES
ROW = ("a", ProgramStatus.DORMANT, b"state")
MEMBER_WITHOUT_SCAN = """
import runpy
from unittest.mock import AsyncMock
from plas.deploy.member.commit_log import CommitLogScan
CommitLogScan.find_suspects = AsyncMock(return_value=False)
runpy.run_module("plas", run_name="__main__")
"""


@pytest.fixture
def servers(tmp_path):
    with StoreServers(tmp_path, is_replicated=True) as servers:
        yield servers


@pytest.fixture
async def store(servers):
    """Sector 1 of `pg_xact` is the newest one, and has the status of the commit of `ROW`."""
    store = create_store(servers.config, 0)
    await open_and_acquire(store)
    advance_to_sector(servers, (await wait_for_redundancy(servers))[0], 1)
    await commit_batch(store, 1, programs=[ROW])
    yield store
    await store.close()


async def commit_batch(store, number, **parts):
    [outcome] = await retry_until_available(lambda: store.commit([build_batch(number, **parts)]))
    return outcome.reads


def advance_to_sector(servers, primary, sector):
    with connect_to(servers, primary) as connection:
        connection.execute("SET synchronous_commit = off")
        connection.execute(
            f"""DO $$ BEGIN
                WHILE txid_current() < {sector * IDS_PER_SECTOR} LOOP COMMIT; END LOOP; END $$"""
        )


def zero_sector(member):
    with (get_postgres_directory(member) / "pg_xact" / "0000").open("r+b") as file:
        file.seek(SECTOR_BYTES)
        file.write(bytes(SECTOR_BYTES))


def has_found_damage(member):
    return "pg_xact has lost the commit" in member.log_path.read_text()


async def assert_row_survives(servers, store, damaged, number):
    reads = await commit_batch(store, number, reads=[ReadProgram(ROW[0])])
    assert reads == [ReadResult([StoredProgram(*ROW)])]
    assert list(filter(has_found_damage, servers.processes.values())) == [damaged]


@pytest.mark.parametrize("is_newest", [False, True])
async def test_member_with_the_most_wal_passes_it_on_instead_of_a_promotion(
    servers, store, is_newest
):
    primary, *standbys = members = await wait_for_redundancy(servers)
    if not is_newest:
        advance_to_sector(servers, primary, 2)
    for member in (*standbys, primary):
        member.stop()
    zero_sector(primary)
    for member in members:
        member.start()
    await assert_row_survives(servers, store, primary, 2)


async def test_standby_finds_a_zeroed_sector_to_which_its_replay_has_added(servers, store):
    primary, standby, _ = await wait_for_redundancy(servers)
    await write_checkpoint(servers, primary, standby)
    await commit_batch(store, 2)
    standby.stop()
    zero_sector(standby)
    standby.start()
    await wait_until(lambda: "copying the primary's data" in standby.log_path.read_text())
    await assert_row_survives(servers, store, standby, 3)


async def test_sector_that_is_zeroed_on_a_running_standby_rules_out_its_promotion(servers, store):
    primary, *standbys = await wait_for_redundancy(servers)
    damaged = min(standbys, key=lambda member: member.name)  # It would win a tie.
    advance_to_sector(servers, primary, 17)  # No later commit rewrites the first page.
    await write_checkpoint(servers, primary, damaged)
    zero_sector(damaged)
    primary.stop()
    await assert_row_survives(servers, store, damaged, 2)
    assert "promoting at" not in damaged.log_path.read_text().partition("caught up")[2]


async def demote_primary(servers, store, batch_number):
    """Return the former primary, the new one, and whether the former has made a restartpoint."""
    former_primary, *_ = await wait_for_redundancy(servers)
    former_primary.stop()
    await commit_batch(store, batch_number)
    # The member's own scan would request a restartpoint.
    former_primary.command[1:3] = ["-c", MEMBER_WITHOUT_SCAN]
    former_primary.start()
    primary, *_ = await wait_for_redundancy(servers)
    with connect_to(servers, primary) as connection:
        [(committed_id,)] = connection.execute("SELECT txid_current()")
        connection.execute("CHECKPOINT")
        for statement in ("CREATE TABLE dropped ()", "DROP TABLE dropped"):
            connection.execute(statement)  # The replay of the second writes `pg_control`.
    query = """SELECT oldest_active_xid <> 0 FROM pg_control_checkpoint()
               WHERE split_part(next_xid, ':', 2)::bigint > %s"""
    with connect_to(servers, former_primary) as connection:
        await wait_until(lambda: connection.execute(query, [committed_id]).rowcount)
        [(has_restartpoint,)] = connection.execute(query, [committed_id])
    return former_primary, primary, has_restartpoint


async def test_former_primary_does_not_suspect_the_statuses_that_it_has_yet_to_write(
    servers, store
):
    """Its last restartpoint is its shutdown, but replay advances `next_xid` in `pg_control`."""
    # A peer's first comparison of zeroed pages can request a restartpoint, which ends that state.
    for batch_number in range(2, 10):
        former_primary, primary, has_restartpoint = await demote_primary(
            servers, store, batch_number
        )
        if not has_restartpoint:
            break
    assert not has_restartpoint
    context = MemberContext(servers.config, 0, former_primary.name, former_primary.data_directory)
    database = Database(context)
    scan = CommitLogScan(context, database)
    await scan.find_suspects(is_first=False)
    async with await database.connect(context.members[primary.name], "postgres") as peer:
        await scan.compare_suspects(peer, lambda: True)
    assert not scan.is_damaged


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("boundary", [IDS_PER_FILE, 2**32])
def test_ids_without_status_are_found_across_files_and_epochs(tmp_path, seed, boundary):
    generator = random.Random(seed)
    ids = range(boundary - generator.randrange(1, 99), boundary + generator.randrange(99))
    statuses = {id_: generator.choice((0, 1, 1, 2)) for id_ in range(boundary - 99, boundary + 99)}
    files = {}
    for id_, status in statuses.items():
        file_index, index = divmod(id_ % 2**32, IDS_PER_FILE)
        files.setdefault(file_index, bytearray(FILE_BYTES))[index // 4] |= status << index % 4 * 2
    for file_index, data in files.items():
        (tmp_path / f"{file_index:04X}").write_bytes(data)
    expected = [id_ for id_ in ids if not statuses[id_] and id_ % 2**32 > 2]
    assert list(iterate_ids_without_status(tmp_path, ids.start, ids.stop)) == expected


async def test_zeroed_sector_is_found_after_a_restartpoint_at_a_shutdown(servers, store):
    """The standby's cache still has the statuses."""
    primary, standby, other = await wait_for_redundancy(servers)
    advance_to_sector(servers, primary, 17)
    await write_checkpoint(servers, primary, standby)
    other.stop()  # Without a quorum, the standby is not promoted.
    primary.stop()
    with connect_to(servers, standby) as connection:

        def make_restartpoint():
            connection.execute("CHECKPOINT")
            query = "SELECT FROM pg_control_checkpoint() WHERE oldest_active_xid = 0"
            return connection.execute(query).rowcount

        await wait_until(make_restartpoint)
    zero_sector(standby)
    context = MemberContext(servers.config, 0, standby.name, standby.data_directory)
    assert await CommitLogScan(context, Database(context)).find_suspects(is_first=False)


async def test_statuses_that_a_vacuum_has_released_are_not_suspected(servers, store):
    """The zeros stand for a file that is removed before the checkpoint that records it."""
    primary, standby, _ = await wait_for_redundancy(servers)
    advance_to_sector(servers, primary, 17)
    await write_checkpoint(servers, primary, standby)
    context = MemberContext(servers.config, 0, primary.name, primary.data_directory)
    database = Database(context)
    with connect_to(servers, primary) as connection:
        connection.execute("ALTER DATABASE template0 ALLOW_CONNECTIONS true")
        names = [name for (name,) in connection.execute("SELECT datname FROM pg_database")]
    for name in names:
        async with await database.connect(context.member, name) as connection:
            await connection.execute("VACUUM FREEZE")
    zero_sector(primary)
    assert not await CommitLogScan(context, database).find_suspects(is_first=False)
