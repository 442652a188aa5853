"""The replicated store, with real PostgreSQL, Patroni and etcd under `plas store --member`."""

import asyncio
import os
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import httpx
import msgspec
import psycopg
import pytest
import trustme

from plas.cluster.config import TlsSettings
from plas.store.connect import create_store
from plas.store.interface import ProgramStatus
from plas.store.replication import CLIENT_ROLE, derive_credential
from tests.store.members import read_status, wait_for_redundancy
from tests.store.servers import HOST, StoreProcess, StoreServers, write_config
from tests.store.writer import build_batch, open_and_acquire, retry_until_available, run_writer

pytestmark = pytest.mark.anyio

ELECTION_S = 8
"""How long a test watches for an election that must not take place."""


@pytest.fixture
def servers(tmp_path: Path) -> Iterator[StoreServers]:
    with StoreServers(tmp_path, is_replicated=True) as servers:
        yield servers


def connect_to(servers: StoreServers, member: StoreProcess, role: str, **options: str):
    [port] = [m.postgres_port for m in servers.members if m.name == member.data_directory.name]
    options = {"password": derive_credential(servers.config, 0, role), **options}
    return psycopg.connect(host=HOST, port=port, user=role, autocommit=True, **options)


async def test_paused_and_killed_primaries_are_replaced(servers: StoreServers) -> None:
    async with run_writer(create_store(servers.config, 0)) as writer:
        primary, *_ = await wait_for_redundancy(servers)
        primary.send_signal_to_all(signal.SIGSTOP)
        await writer.wait_for_commits()
        primary.send_signal_to_all(signal.SIGCONT)
        next_primary, *_ = await wait_for_redundancy(servers)
        assert next_primary is not primary
        next_primary.kill()
        await writer.wait_for_commits()
        next_primary.replace_disk(None)
        next_primary.start()
        await wait_for_redundancy(servers)


async def test_old_disk_is_not_promoted_while_the_primary_is_down(servers: StoreServers) -> None:
    async with run_writer(create_store(servers.config, 0)) as writer:
        primary, restored, lagging = await wait_for_redundancy(servers)
        restored.kill()
        old_disk = restored.copy_disk()
        restored.start()
        await wait_for_redundancy(servers)
        # Pausing only PostgreSQL keeps etcd's quorum, so nothing but the election rule is tested.
        paused = [process for process in lagging.list_processes() if process.name() == "postgres"]
        for process in paused:
            process.suspend()
        with connect_to(servers, primary, "postgres") as connection:
            connection.execute(
                "SELECT pg_terminate_backend(pid) FROM pg_stat_replication "
                "WHERE application_name = %s",
                [lagging.data_directory.name],
            )
        await writer.wait_for_commits()
        restored.kill()
        restored.replace_disk(old_disk)
        primary_servers = [p for p in primary.list_processes() if p.name() == "postgres"]
        for process in primary_servers:
            process.suspend()
        restored.start()
        for process in paused:
            process.resume()
        names = [member.data_directory.name for member in (restored, lagging)]
        while (
            not (status := await read_status(servers, names[0])) or not status.database.started_at
        ):
            await asyncio.sleep(0.1)
        await asyncio.sleep(ELECTION_S)
        assert [(await read_status(servers, n)).database.state for n in names] == ["standby"] * 2
        primary.kill()
        primary.start()
        await writer.wait_for_commits()
        await wait_for_redundancy(servers)


async def test_restart_of_everything_with_a_diverged_old_disk(servers: StoreServers) -> None:
    async with run_writer(create_store(servers.config, 0)) as writer:
        members = await wait_for_redundancy(servers)
        members[0].kill()
        old_disk = members[0].copy_disk()
        await writer.wait_for_commits()
        members[0].start()
        await wait_for_redundancy(servers)
        for member in members:
            member.kill()
        members[0].replace_disk(old_disk)
        for member in members:
            member.start()
        await writer.wait_for_commits()
        assert (await wait_for_redundancy(servers))[0] is not members[0]


async def test_diverged_standby_does_not_acknowledge_commits(servers: StoreServers) -> None:
    store = create_store(servers.config, 0)
    await open_and_acquire(store)
    old_primary, *standbys = await wait_for_redundancy(servers)
    with connect_to(servers, old_primary, "postgres") as connection:
        for (pid,) in connection.execute(
            "SELECT pid FROM pg_stat_replication WHERE sent_lsn > '0/0'"
        ):
            os.kill(pid, signal.SIGSTOP)
        connection.execute("SET synchronous_commit = local")
        connection.execute("SELECT pg_logical_emit_message(true, '', repeat('x', 3000000))")
    old_primary.send_signal_to_all(signal.SIGSTOP)
    await retry_until_available(lambda: store.commit([build_batch(1)]))
    statuses = [await read_status(servers, member.data_directory.name) for member in standbys]
    primary = standbys[0] if statuses[0].database.state == "primary" else standbys[1]
    with connect_to(servers, primary, "postgres") as connection:
        for (pid,) in connection.execute(
            "SELECT pid FROM pg_stat_replication WHERE sent_lsn > '0/0'"
        ):
            os.kill(pid, signal.SIGSTOP)
    commit = asyncio.create_task(store.commit([build_batch(2)]))
    old_primary.send_signal_to_all(signal.SIGCONT)
    await commit
    status = await read_status(servers, old_primary.data_directory.name)
    assert status.database.position[0] == max(s.database.position[0] for s in statuses)
    await store.close()


async def test_backup_restores_into_empty_members(servers: StoreServers, tmp_path: Path) -> None:
    store = create_store(servers.config, 0)
    await open_and_acquire(store)
    await store.commit([build_batch(1, programs=[("p", ProgramStatus.LIVE, b"saved")])])
    members = await wait_for_redundancy(servers)
    backup = tmp_path / "backup"
    result = subprocess.run(
        [*members[0].command, "--backup-to", str(backup)], capture_output=True, text=True
    )
    assert result.returncode == 0, result.stderr
    for member in members:
        assert member.stop() == 0
        member.replace_disk(backup if member is members[-1] else None)
    for member in members:
        member.start()
    acquisition = await retry_until_available(lambda: store.acquire_shard(0, 1, 2))
    assert [program.state for program in acquisition.programs] == [b"saved"]
    await store.close()


async def test_every_port_requires_credentials_and_tls(tmp_path: Path) -> None:
    authority = trustme.CA()
    authority.cert_pem.write_to_path(ca_file := str(tmp_path / "ca.pem"))
    pem = authority.issue_cert(HOST).private_key_and_cert_chain_pem
    pem.write_to_path(pem_file := str(tmp_path / "server.pem"))
    with StoreServers(tmp_path, True, tls=TlsSettings(pem_file, pem_file, ca_file)) as servers:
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
    for settings, expected_error in [
        ({"secret": ""}, "requires `secret`"),
        ({"postgres_parameters": {"fsync": "off"}}, "cannot set ['fsync']"),
    ]:
        write_config(servers.config_path, msgspec.structs.replace(servers.config, **settings))
        assert expected_error in read_error(member.command)
