"""The replicated store, with real PostgreSQL, Patroni and etcd under `plas store --member`."""

import asyncio
import os
import shutil
import signal
import socket
import subprocess
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import httpx
import msgspec
import psutil
import psycopg
import pytest

from plas.deploy.member.context import MemberContext
from plas.deploy.member.etcd_client import CONFIRMATION_KEY, EtcdClient
from plas.deploy.member.patroni import LEADER_KEY
from plas.protocol.statistics import StoreStatus
from plas.runtime.ports import PortReservations
from plas.store.connect import create_store
from plas.store.interface import CommitStatus
from plas.store.postgres.replication import CLIENT_ROLE
from tests.store.members import (
    connect_to,
    create_tls_settings,
    pause_replication,
    read_databases,
    wait_for_redundancy,
    write_unreplicated_wal,
)
from tests.store.servers import (
    HOST,
    WAIT_TIMEOUT_S,
    StoreServers,
    wait_until,
    write_config,
)
from tests.store.test_backup import find_texts
from tests.store.writer import (
    EMPTY_RECORD,
    build_batch,
    open_and_acquire,
    retry_until_available,
    run_writer,
)

pytestmark = pytest.mark.anyio

ELECTION_S = 5
"""How long a test watches for an election that must not take place."""


@pytest.fixture
def servers(tmp_path: Path) -> Iterator[StoreServers]:
    with StoreServers(tmp_path, is_replicated=True) as servers:
        yield servers


async def test_old_disk_is_not_promoted_while_the_primary_is_down(servers: StoreServers) -> None:
    async with run_writer(create_store(servers.config, 0)) as writer:
        primary, restored, lagging = await wait_for_redundancy(servers)
        pause_replication(servers, primary, lagging)
        restored.send_signal_to_all(signal.SIGSTOP)
        old_disk = restored.copy_disk()
        restored.send_signal_to_all(signal.SIGCONT)
        await writer.wait_for_commits()
        # Only PostgreSQL is stopped, so etcd keeps its quorum and cannot prevent the election.
        for process in primary.list_processes():
            if process.name() == "postgres":
                process.suspend()
        restored.kill()
        restored.replace_disk(old_disk)
        restored.start()
        while not (await read_databases(servers, restored))[0].started_at:
            await asyncio.sleep(0.1)
        await asyncio.sleep(ELECTION_S)
        assert "primary" not in [d.state for d in await read_databases(servers, restored, lagging)]
        primary.kill()
        primary.start()
        await writer.wait_for_commits()


async def test_paused_primary_is_replaced_and_acknowledges_nothing_while_diverged(
    servers: StoreServers,
) -> None:
    store = create_store(servers.config, 0)
    await open_and_acquire(store)
    old_primary, *standbys = await wait_for_redundancy(servers)
    write_unreplicated_wal(servers, old_primary, standbys)
    old_primary.send_signal_to_all(signal.SIGSTOP)
    await retry_until_available(lambda: store.commit([build_batch(1)]))
    databases = await read_databases(servers, *standbys)
    pause_replication(servers, *(standbys if databases[0].state == "primary" else standbys[::-1]))
    old_primary.send_signal_to_all(signal.SIGCONT)
    [outcome] = await retry_until_available(lambda: store.commit([build_batch(2)]))
    [database] = await read_databases(servers, old_primary)
    assert (outcome.status, database.position[0]) == (
        CommitStatus.COMMITTED,
        databases[0].position[0],
    )
    await store.close()


async def test_interrupted_rewind_does_not_block_the_next_election(servers: StoreServers) -> None:
    async with run_writer(create_store(servers.config, 0)) as writer:
        old_primary, *standbys = await wait_for_redundancy(servers)
        write_unreplicated_wal(servers, old_primary, standbys)
        old_primary.kill()
        await writer.wait_for_commits()
        old_primary.start()
        while not (old_primary.data_directory / "member" / "rewinding").exists():
            await asyncio.sleep(0.001)
        for member in (old_primary, *standbys):
            member.kill()
        # pg_rewind overwrites the WAL, without which PostgreSQL cannot start.
        for path in old_primary.data_directory.glob("member/postgres/pg_wal/0*"):
            path.unlink()
        (old_primary.data_directory / "member" / "rewinding").touch()
        for member in (old_primary, *standbys):
            member.start()
        await writer.wait_for_commits()
        await wait_for_redundancy(servers)


async def test_rewound_member_that_lacks_wal_does_not_block_the_next_election(
    servers: StoreServers,
) -> None:
    async with run_writer(create_store(servers.config, 0)) as writer:
        rewound, *standbys = await wait_for_redundancy(servers)
        write_unreplicated_wal(servers, rewound, standbys)
        rewound.kill()
        await writer.wait_for_commits()
        states = [database.state for database in await read_databases(servers, *standbys)]
        source = standbys[states.index("primary")]
        rewound.start()
        # pg_rewind writes this file last, and PostgreSQL removes it when it starts.
        label_path = rewound.data_directory / "member" / "postgres" / "backup_label"
        while not label_path.exists() or (rewound.data_directory / "member" / "rewinding").exists():
            await asyncio.sleep(0.001)
        source.kill()
        await wait_until(lambda: not label_path.exists())
        # Patroni drops the slot just after the restart, which would leave a moment to stream.
        shutil.rmtree(source.data_directory / "member" / "postgres" / "pg_replslot" / rewound.name)
        source.start()
        await writer.wait_for_commits()
        await wait_for_redundancy(servers)


async def test_empty_disk_rejoins_and_everything_restarts_with_an_old_disk(
    servers: StoreServers,
) -> None:
    async with run_writer(create_store(servers.config, 0)) as writer:
        members = await wait_for_redundancy(servers)
        members[0].kill()
        old_disk = members[0].copy_disk()
        await writer.wait_for_commits()
        members[0].replace_disk(None)
        members[0].start()
        await wait_for_redundancy(servers)
        for member in members:
            member.kill()
        members[0].replace_disk(old_disk)
        for member in members:
            member.start()
        await writer.wait_for_commits()
        assert (await wait_for_redundancy(servers))[0] is not members[0]


async def test_disk_that_is_older_than_the_retained_wal_is_replaced(tmp_path: Path) -> None:
    parameters = {"shared_buffers": "32MB", "wal_keep_size": "16MB"}
    with StoreServers(tmp_path, True, postgres_parameters=parameters) as servers:
        async with run_writer(create_store(servers.config, 0)):
            primary, standby, _ = await wait_for_redundancy(servers)
            standby.send_signal_to_all(signal.SIGSTOP)
            old_disk = standby.copy_disk()
            standby.send_signal_to_all(signal.SIGCONT)
            with connect_to(servers, primary) as connection:
                for _ in range(5):
                    connection.execute("SELECT pg_switch_wal()")
                    await asyncio.sleep(0.2)
                    connection.execute("CHECKPOINT")
            standby.kill()
            standby.replace_disk(old_disk)
            standby.start()
            await wait_for_redundancy(servers)
    assert "copying the primary's data" in standby.log_path.read_text()


async def test_backup_restores_into_empty_members(servers: StoreServers, tmp_path: Path) -> None:
    store = create_store(servers.config, 0)
    await open_and_acquire(store)
    await store.commit([build_batch(1, record=EMPTY_RECORD, prompts=b"trimmed prompt")])
    await store.acquire_shard(1, 0, 1)  # Its commit keeps the segment of the trimmed one.
    await store.commit([build_batch(1, shard=1, record=EMPTY_RECORD)])
    await store.commit([build_batch(2, record=EMPTY_RECORD, log_start=2, replay_start=2)])
    members = await wait_for_redundancy(servers)
    with connect_to(servers, members[0], CLIENT_ROLE, options="--search_path=plas_cell_0") as db:
        db.execute("SELECT apply_archive_changes(0, 2)")
    backup = tmp_path / "backup"
    result = subprocess.run(
        [*members[0].command, "--backup-to", str(backup)], capture_output=True, text=True
    )
    assert result.returncode == 0, result.stderr
    assert find_texts(backup, ["trimmed prompt"]) == []
    for member in members:
        assert member.stop() == 0
        member.replace_disk(backup if member is members[-1] else None)
    for member in members:
        member.start()
    acquisition = await retry_until_available(lambda: store.acquire_shard(0, 1, 2))
    assert acquisition.records == [EMPTY_RECORD]
    await store.close()


async def test_every_port_requires_credentials_and_tls(tmp_path: Path) -> None:
    with StoreServers(tmp_path, True, tls=create_tls_settings(tmp_path)) as servers:
        async with run_writer(create_store(servers.config, 0)) as writer:
            await writer.wait_for_commits()
        primary, *_ = await wait_for_redundancy(servers)
        for options in ({"password": "wrong"}, {"sslmode": "disable"}):
            with pytest.raises(psycopg.OperationalError, match=r"password auth|no encryption"):
                connect_to(servers, primary, CLIENT_ROLE, **options)
        member = servers.members[0]
        for port in (member.patroni_port, member.etcd_client_port, member.etcd_peer_port):
            with pytest.raises(httpx.TransportError):
                httpx.get(f"https://{HOST}:{port}/version", verify=False, trust_env=False)
        assert primary.data_directory.stat().st_mode & 0o077 == 0
        servers_users = {p.uids().real for p in primary.list_processes() if p.name() == "postgres"}
        assert 0 not in servers_users


def test_bad_member_configuration_names_its_cause(servers: StoreServers) -> None:
    member = servers.processes["a"]
    for process in servers.processes.values():
        process.kill()

    def read_error(command: list[str], **environment: str) -> str:
        result = subprocess.run(
            command, capture_output=True, text=True, env=os.environ | environment
        )
        assert result.returncode == 2
        return result.stderr

    assert "--member is required" in read_error(member.command[:-2])
    assert "expected one of ['a', 'b', 'c']" in read_error([*member.command[:-1], "d"])
    assert "requires `initdb` on PATH" in read_error(member.command, PATH="")
    with socket.create_server((HOST, servers.members[0].postgres_port)):
        assert "already in use" in read_error(member.command)
    for settings, expected_error in [
        ({"secret": ""}, "requires `secret`"),
        ({"postgres_parameters": {"fsync": "off"}}, "cannot set ['fsync']"),
        ({"postgres_parameters": {"shared_bufers": "1GB"}}, 'parameter "shared_bufers"'),
        ({"postgres_parameters": {"shared_buffers": "1XB"}}, "invalid value"),
    ]:
        write_config(servers.config_path, msgspec.structs.replace(servers.config, **settings))
        assert expected_error in read_error(member.command)


async def test_leader_is_confirmed_through_the_raft_log(servers: StoreServers) -> None:
    primary, standby, _ = await wait_for_redundancy(servers)
    client = EtcdClient(MemberContext(servers.config, 0, standby.name, standby.data_directory))
    try:
        _, revision = await client.read_key(CONFIRMATION_KEY)
        assert await client.confirm_value(LEADER_KEY, primary.name)
        assert (await client.read_key(CONFIRMATION_KEY))[1] > revision > 0
        assert not await client.confirm_value(LEADER_KEY, standby.name)
    finally:
        await client.close()


async def test_status_reports_the_disk_and_a_lost_standby(servers: StoreServers) -> None:
    async def wait_for_standby_count(count: int) -> StoreStatus:
        """The primary counts only the standbys from which it has a recent status."""
        async with asyncio.timeout(WAIT_TIMEOUT_S):
            while True:
                status = await retry_until_available(store.read_status)
                if status.standby_count == status.synchronous_standby_count == count:
                    return status
                await asyncio.sleep(0.05)

    _, standby, _ = await wait_for_redundancy(servers)
    store = create_store(servers.config, 0)
    try:
        status = await wait_for_standby_count(2)
        assert 0 < status.size_bytes < status.disk_total_bytes - status.disk_free_bytes
        standby.kill()
        await wait_for_standby_count(1)
    finally:
        await store.close()


async def test_standby_keeps_running_while_its_etcd_rejoins(servers: StoreServers) -> None:
    async with run_writer(create_store(servers.config, 0)) as writer:
        primary, standby, _ = await wait_for_redundancy(servers)
        with connect_to(servers, standby) as connection:
            log_offset = len(standby.log_path.read_text())
            for process in standby.list_processes():
                with suppress(psutil.NoSuchProcess):
                    if process.name() == "etcd":
                        process.kill()
            await wait_until(
                lambda: "joining the etcd" in standby.log_path.read_text()[log_offset:]
            )
            await wait_for_redundancy(servers)
            assert connection.execute("SELECT pg_is_in_recovery()").fetchone() == (True,)
        primary.kill()
        await writer.wait_for_commits()


async def test_primary_commits_without_an_etcd_quorum(servers: StoreServers) -> None:
    async with run_writer(create_store(servers.config, 0)) as writer:
        primary, paused, lost = await wait_for_redundancy(servers)
        [database] = await read_databases(servers, primary)
        lost.kill()
        [etcd] = [process for process in paused.list_processes() if process.name() == "etcd"]
        etcd.suspend()
        await asyncio.sleep(45)  # Patroni would demote the primary after 30 s.
        assert (await read_databases(servers, primary))[0].started_at == database.started_at
        await writer.wait_for_commits()
        etcd.resume()


async def test_restart_applies_a_lower_max_connections(servers: StoreServers) -> None:
    members = await wait_for_redundancy(servers)
    parameters = {**servers.config.postgres_parameters, "max_connections": 150}
    config = msgspec.structs.replace(servers.config, postgres_parameters=parameters)
    write_config(servers.config_path, config)
    for member in members:
        member.stop()
    for member in members:
        member.start()

    def has_lower_value(member) -> bool:
        with suppress(psycopg.Error), connect_to(servers, member) as connection:
            return connection.execute("SHOW max_connections").fetchone() == ("150",)
        return False

    async with run_writer(create_store(servers.config, 0)) as writer:
        await wait_until(lambda: all(map(has_lower_value, members)))
        await wait_for_redundancy(servers)
        await writer.wait_for_commits()


async def test_member_is_ready_only_while_it_could_take_part_in_a_failover(
    servers: StoreServers,
) -> None:
    def get_readiness() -> int | None:
        with suppress(httpx.TransportError):
            return httpx.get(f"http://{address}/ready").status_code
        return None

    primary, standby, _ = await wait_for_redundancy(servers)
    address = f"{HOST}:{servers.enter_context(PortReservations()).allocate_port(HOST)}"
    standby.stop()
    standby.command.append(f"--readiness-listen={address}")
    with connect_to(servers, primary) as connection:
        connection.execute("ALTER SYSTEM SET wal_keep_size = '16MB'")
        connection.execute("SELECT pg_reload_conf()")
        standby.start()
        await wait_until(lambda: get_readiness() == 200)
        pause_replication(servers, primary, standby)
        connection.execute("SELECT pg_logical_emit_message(true, '', repeat('x', 20 << 20))")
        await wait_until(lambda: get_readiness() == 503)
        connect_to(servers, standby).close()  # A probe of PostgreSQL itself would succeed.
        primary.send_signal_to_all(signal.SIGCONT)
        await wait_until(lambda: get_readiness() == 200)
