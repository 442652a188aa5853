"""Observes the members of a replicated store through their status and PostgreSQL ports."""

import asyncio
import os
import signal
from contextlib import suppress
from pathlib import Path

import psycopg
import trustme

from plas.deploy.member.status import DatabaseStatus, MemberStatus
from plas.runtime.config import TlsSettings
from plas.runtime.security import build_credentials
from plas.store.postgres.replicated import read_member_status
from plas.store.postgres.replication import derive_credential
from tests.store.servers import HOST, WAIT_TIMEOUT_S, StoreProcess, StoreServers, wait_until


def create_tls_settings(directory: Path) -> TlsSettings:
    authority = trustme.CA()
    authority.cert_pem.write_to_path(ca_file := str(directory / "ca.pem"))
    pem = authority.issue_cert(HOST).private_key_and_cert_chain_pem
    pem.write_to_path(pem_file := str(directory / "server.pem"))
    return TlsSettings(pem_file, pem_file, ca_file)


async def read_status(servers: StoreServers, name: str) -> MemberStatus | None:
    [member] = [member for member in servers.members if member.name == name]
    address, credentials = (
        f"{member.host}:{member.status_port}",
        build_credentials(servers.config, 0),
    )
    with suppress(OSError):
        return await read_member_status(address, credentials, MemberStatus)
    return None


async def wait_for_redundancy(servers: StoreServers) -> list[StoreProcess]:
    """Wait until all members have caught up. Return the primary, then the standbys."""
    async with asyncio.timeout(WAIT_TIMEOUT_S):
        while True:
            statuses = await asyncio.gather(*(read_status(servers, n) for n in servers.processes))
            ready = [s for s in statuses if s and s.is_caught_up and s.etcd.has_quorum]
            primaries = [s for s in ready if s.database.is_confirmed_primary()]
            standbys = [
                status
                for primary in primaries
                for status in ready
                if status.database.is_following(primary)
                and f'"{status.name}"' in primary.database.standby_names
            ]
            if len(standbys) == 2:
                return [servers.processes[status.name] for status in primaries + standbys]
            await asyncio.sleep(0.1)


def connect_to(
    servers: StoreServers, member: StoreProcess, role: str = "postgres", **options: str
) -> psycopg.Connection:
    [port] = [m.postgres_port for m in servers.members if m.name == member.name]
    options = {"password": derive_credential(servers.config, 0, role), **options}
    return psycopg.connect(host=HOST, port=port, user=role, autocommit=True, **options)


async def wait_for_replay(connection: psycopg.Connection, lsn: str) -> None:
    query = "SELECT 1 WHERE pg_last_wal_replay_lsn() >= %s"
    await wait_until(lambda: connection.execute(query, [lsn]).rowcount)


async def write_checkpoint(
    servers: StoreServers, primary: StoreProcess, standby: StoreProcess
) -> None:
    """Afterwards, the WAL replay of neither member repeats an earlier change."""
    with connect_to(servers, primary) as connection:
        connection.execute("CHECKPOINT")
        [(lsn,)] = connection.execute("SELECT pg_current_wal_flush_lsn()")
    with connect_to(servers, standby) as connection:
        await wait_for_replay(connection, lsn)
        connection.execute("CHECKPOINT")


def pause_replication(servers: StoreServers, primary: StoreProcess, standby: StoreProcess) -> None:
    """Stop the WAL sender. It keeps its slot, so the standby cannot start another one."""
    query = "SELECT pid FROM pg_stat_replication WHERE application_name = %s"
    with connect_to(servers, primary) as connection:
        [(pid,)] = connection.execute(query, [standby.name]).fetchall()
    os.kill(pid, signal.SIGSTOP)


def write_unreplicated_wal(
    servers: StoreServers, primary: StoreProcess, standbys: list[StoreProcess]
) -> None:
    """After a failover, `primary` then needs a rewind."""
    with connect_to(servers, primary) as connection:
        for standby in standbys:
            pause_replication(servers, primary, standby)
        connection.execute("SET synchronous_commit = local")
        connection.execute("SELECT pg_logical_emit_message(true, '', repeat('x', 3000000))")


async def read_databases(servers: StoreServers, *members: StoreProcess) -> list[DatabaseStatus]:
    statuses = [await read_status(servers, member.name) for member in members]
    return [status.database if status else DatabaseStatus("unavailable") for status in statuses]
