"""Members of the replicated store whose disks are damaged, old or lost."""

import asyncio
import signal
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path

import psutil
import psycopg
import pytest

from plas.store.connect import create_store
from plas.store.postgres.replicated import ReplicatedStore
from plas.store.postgres.replication import DAMAGE_REPORT_NAME, DATABASE
from tests.store.members import (
    connect_to,
    pause_replication,
    read_databases,
    read_status,
    wait_for_redundancy,
    wait_for_replay,
    write_checkpoint,
    write_unreplicated_wal,
)
from tests.store.servers import WAIT_TIMEOUT_S, StoreServers, wait_until
from tests.store.writer import retry_until_available, run_writer

pytestmark = pytest.mark.anyio


@pytest.fixture
def servers(tmp_path: Path) -> Iterator[StoreServers]:
    with StoreServers(tmp_path, is_replicated=True) as servers:
        yield servers


def get_postgres_directory(member):
    return member.data_directory / "member" / "postgres"


def is_etcd(process):
    with suppress(psutil.NoSuchProcess):
        return process.name() == "etcd"


def invert_bit(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        [byte] = file.read(1)
        file.seek(offset)
        file.write(bytes([byte ^ 1]))


def create_uncached_table(servers, primary):
    """Create the table `public.damaged`, and return the path of its file on `primary`."""
    with connect_to(servers, primary, dbname=DATABASE) as connection:
        connection.execute("CREATE TABLE public.damaged AS SELECT 1 AS value")
        connection.execute("GRANT SELECT ON public.damaged TO PUBLIC")
        [(path,)] = connection.execute("SELECT pg_relation_filepath('public.damaged')")
        connection.execute("CHECKPOINT")
        connection.execute("CREATE EXTENSION pg_buffercache")
        connection.execute("SELECT pg_buffercache_evict_relation('public.damaged')")
    return get_postgres_directory(primary) / path


async def kill_last_standby(servers):
    """Return the primary, its sole standby and the killed member."""
    primary, standby, killed = members = await wait_for_redundancy(servers)
    log_offset = len(primary.log_path.read_text())
    killed.kill()
    await wait_until(lambda: "the sole standby" in primary.log_path.read_text()[log_offset:])
    async with asyncio.timeout(WAIT_TIMEOUT_S):
        while (
            not (status := await read_status(servers, standby.name)) or not status.unreachable_names
        ):
            await asyncio.sleep(0.1)
    return members


@pytest.mark.parametrize("crash", ["backend", "postmaster", "all members"])
async def test_primary_with_damaged_wal_loses_no_commit(servers, crash):
    async with run_writer(create_store(servers.config, 0)) as writer:
        primary, *standbys = await wait_for_redundancy(servers)
        with connect_to(servers, primary) as connection:
            connection.execute("CHECKPOINT")
            [(name, offset)] = connection.execute(
                "SELECT * FROM pg_walfile_name_offset(pg_logical_emit_message(true, '', 'x') - 8)"
            )
            await writer.wait_for_commits(100)
            invert_bit(get_postgres_directory(primary) / "pg_wal" / name, offset)
            backend = psutil.Process(connection.info.backend_pid)
            if crash == "all members":
                for member in (primary, *standbys):
                    member.kill()
                for member in (primary, *standbys):
                    member.start()
            else:
                (backend if crash == "backend" else backend.parent()).kill()
        await writer.wait_for_commits()
        assert (await wait_for_redundancy(servers))[0] is not primary


async def test_commits_continue_after_a_backend_crash_while_a_member_is_down(servers):
    async with run_writer(create_store(servers.config, 0)) as writer:
        primary, _, stopped = await kill_last_standby(servers)
        await writer.wait_for_commits()
        with connect_to(servers, primary) as connection:
            backend = psutil.Process(connection.info.backend_pid)
            server = backend.parent()
            backend.kill()
        await wait_until(lambda: not server.is_running())
        await writer.wait_for_commits()
        stopped.start()
        await wait_for_redundancy(servers)


@pytest.mark.parametrize("restarted_index", [0, 1], ids=["primary", "standby"])
async def test_commits_continue_after_a_restart_while_a_member_is_down(servers, restarted_index):
    async with run_writer(create_store(servers.config, 0)) as writer:
        members = await kill_last_standby(servers)
        await writer.wait_for_commits()
        assert members[restarted_index].stop() == 0
        members[restarted_index].start()
        await writer.wait_for_commits()
        members[-1].start()
        await wait_for_redundancy(servers)


async def test_commits_continue_after_crashes_of_etcd_and_postgres_while_a_member_is_down(servers):
    async with run_writer(create_store(servers.config, 0)) as writer:
        _, standby, _ = await kill_last_standby(servers)
        [etcd] = [process for process in standby.list_processes() if is_etcd(process)]
        with connect_to(servers, standby) as connection:
            backend = psutil.Process(connection.info.backend_pid)
            server = backend.parent()
            etcd.kill()
            backend.kill()
        await wait_until(lambda: not server.is_running())
        await writer.wait_for_commits()


async def test_loss_of_the_source_of_a_rewind_loses_no_commit(servers):
    async with run_writer(create_store(servers.config, 0)) as writer:
        rewound, source, lagging = await wait_for_redundancy(servers)
        pause_replication(servers, rewound, lagging)
        await writer.wait_for_commits()
        with connect_to(servers, source) as connection:
            # While this session holds its slot, `lagging` cannot stream from `source`.
            query = "SELECT pg_create_physical_replication_slot(%s, true, temporary => true)"
            connection.execute(query, [lagging.name])
            write_unreplicated_wal(servers, rewound, [source])
            rewound.kill()
            async with asyncio.timeout(WAIT_TIMEOUT_S):
                while (await read_databases(servers, source))[0].state != "primary":
                    await asyncio.sleep(0.1)
                rewound.start()
                while not any((rewound.data_directory / "member").glob("re*ing")):
                    await asyncio.sleep(0.001)
            source.send_signal_to_all(signal.SIGSTOP)
            rewound.kill()
            source.send_signal_to_all(signal.SIGKILL)
            source.process.wait()
        source.replace_disk(None)
        source.start()
        rewound.start()
        await writer.wait_for_commits()
        await wait_for_redundancy(servers)
        assert not (rewound.data_directory / "member" / "fallback" / "postgres").exists()


@pytest.mark.parametrize("damage", ["inverted bit", "missing file"])
async def test_primary_with_a_damaged_page_gives_way_to_a_standby(servers, damage):
    async with run_writer(create_store(servers.config, 0)) as writer:
        await writer.wait_for_commits()
        primary, *_ = await wait_for_redundancy(servers)
        path = create_uncached_table(servers, primary)
        if damage == "missing file":
            path.unlink()
        else:
            invert_bit(path, 8191)

        async def read_value():
            async with store._pool.use_connection() as connection:
                return await connection.fetchval("SELECT value FROM public.damaged")

        store = ReplicatedStore(servers.config, 0)
        assert await retry_until_available(read_value) == 1
        await store.close()
        await writer.wait_for_commits()
        await wait_for_redundancy(servers)


async def test_damaged_page_beside_an_empty_member_is_replaced(servers):
    async with run_writer(create_store(servers.config, 0)) as writer:
        damaged, _, empty = await wait_for_redundancy(servers)
        invert_bit(create_uncached_table(servers, damaged), 8191)
        empty.kill()
        empty.replace_disk(None)
        empty.start()

        def has_intact_page(member):
            with (
                suppress(psycopg.Error),
                connect_to(servers, member, dbname=DATABASE) as connection,
            ):
                return connection.execute("SELECT value FROM public.damaged").fetchall() == [(1,)]

        for member in (empty, damaged):
            await wait_until(partial(has_intact_page, member))
        await wait_for_redundancy(servers)
        await writer.wait_for_commits()


async def test_damaged_primary_keeps_the_commits_that_a_standby_lacks(servers):
    async with run_writer(create_store(servers.config, 0)) as writer:
        primary, current, lagging = await wait_for_redundancy(servers)
        pause_replication(servers, primary, lagging)
        await writer.wait_for_commits()
        with connect_to(servers, current) as standby_connection:
            # While this session holds its slot, `lagging` cannot stream from `current`.
            query = "SELECT pg_create_physical_replication_slot(%s, true, temporary => true)"
            standby_connection.execute(query, [lagging.name])
            with connect_to(servers, primary) as connection:
                connection.execute(f"SET application_name = '{DAMAGE_REPORT_NAME}'")
                control_path = get_postgres_directory(primary) / "global" / "pg_control"
                async with asyncio.timeout(WAIT_TIMEOUT_S):
                    while control_path.exists():
                        await asyncio.sleep(0.01)
            current.kill()
        current.replace_disk(None)
        current.start()
        await writer.wait_for_commits()
        await wait_for_redundancy(servers)


async def test_member_with_a_damaged_system_id_copies_the_primary(servers):
    _, standby, _ = await wait_for_redundancy(servers)
    standby.kill()
    invert_bit(get_postgres_directory(standby) / "global" / "pg_control", 0)
    standby.start()
    await wait_for_redundancy(servers)


@pytest.mark.parametrize("damage", ["pg_control", "empty pg_control", "checkpoint record"])
async def test_member_that_cannot_start_blocks_no_election_after_a_power_loss(servers, damage):
    async with run_writer(create_store(servers.config, 0)) as writer:
        primary, *_ = members = await wait_for_redundancy(servers)
        await writer.wait_for_commits()
        for member in members:
            member.kill()
        directory = get_postgres_directory(primary)
        if damage == "pg_control":
            invert_bit(directory / "global" / "pg_control", 0)
        elif damage == "empty pg_control":
            (directory / "global" / "pg_control").write_bytes(b"")
        else:
            for path in directory.glob("pg_wal/" + "?" * 24):
                path.write_bytes(bytes(path.stat().st_size))
        for member in members:
            member.start()
        await writer.wait_for_commits()
        await wait_for_redundancy(servers)


async def test_interrupted_timeline_switch_blocks_no_election_after_a_power_loss(servers):
    async with run_writer(create_store(servers.config, 0)) as writer:
        primary, *standbys = members = await wait_for_redundancy(servers)
        await writer.wait_for_commits()
        for standby in standbys:
            await write_checkpoint(servers, primary, standby)
        with connect_to(servers, primary) as connection:
            connection.execute("SELECT pg_switch_wal()")
            [(lsn,)] = connection.execute(
                "SELECT pg_logical_emit_message(true, '', repeat('x', 100000))"
            )
        for standby in standbys:
            with connect_to(servers, standby) as connection:
                await wait_for_replay(connection, lsn)
                connection.execute("CHECKPOINT")  # A restart must now replay at least this far.
        primary.kill()
        await writer.wait_for_commits()
        primary.start()
        successor, *_ = await wait_for_redundancy(servers)
        for member in members:
            member.kill()
        [standby] = (member for member in standbys if member is not successor)
        paths = list(get_postgres_directory(standby).glob("pg_wal/" + "?" * 24))
        timeline = max(paths).name[:8]
        with min(path for path in paths if path.name.startswith(timeline)).open("r+b") as segment:
            segment.seek(8192)
            segment.write(bytes(8192))
        for member in members:
            member.start()
        await writer.wait_for_commits()
        await wait_for_redundancy(servers)


async def test_member_rejoins_after_its_slot_was_invalidated(tmp_path: Path):
    parameters = {
        "shared_buffers": "32MB",
        "wal_keep_size": "16MB",
        "max_slot_wal_keep_size": "64MB",
    }
    with StoreServers(tmp_path, True, postgres_parameters=parameters) as servers:
        primary, standby, _ = await wait_for_redundancy(servers)
        await asyncio.sleep(5)  # Patroni reads the slots again only just after it creates one.
        standby.stop()
        with connect_to(servers, primary) as connection:

            def invalidate_slot():
                connection.execute("SELECT pg_switch_wal()")
                connection.execute("CHECKPOINT")
                log = (primary.data_directory / "logs" / "patroni.log").read_text()
                return f'invalidating obsolete replication slot "{standby.name}"' in log

            await wait_until(invalidate_slot)
        standby.start()
        await wait_for_redundancy(servers)
        query = "SELECT FROM pg_stat_replication WHERE state = 'streaming' AND sync_priority > 0"
        with connect_to(servers, primary) as connection:
            await wait_until(lambda: connection.execute(query).rowcount == 2)
