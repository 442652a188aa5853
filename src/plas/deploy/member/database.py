"""Creates, inspects and discards the member's PostgreSQL data."""

import asyncio
import os
import re
import shutil
import signal
import sys
from collections.abc import Iterable
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from subprocess import PIPE, STDOUT
from typing import Any

import msgspec
import psutil
import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from psycopg.rows import namedtuple_row

from plas.deploy.data_directory import write_json
from plas.deploy.member.context import SUPERUSER, TICK_S, MemberContext, wait_until
from plas.deploy.member.fallback import FallbackCopy
from plas.deploy.member.patroni import format_standby_names
from plas.deploy.member.processes import MemberError, run_to_completion
from plas.deploy.member.reaper import end_processes
from plas.deploy.member.status import DatabaseStatus, Position
from plas.deploy.member.timelines import repair_timeline_switch
from plas.runtime.config import StoreMemberSettings
from plas.runtime.files import sync_path
from plas.store.postgres.replication import (
    CLIENT_ROLE,
    DAMAGE_REPORT_NAME,
    DATABASE,
    REPLICATION_ROLE,
)

PROBE_TIMEOUT_S = 1.0
SHUTDOWN_TIMEOUT_S = 30.0
LOG_TAIL_BYTES = 64 << 10

_FATAL_DAMAGE_PATTERN = re.compile(
    rb"(FATAL|PANIC):  (could not locate a valid checkpoint record|invalid page in block)"
)
_CONTROL_FILE_DAMAGE_PATTERN = re.compile(
    rb'CRC checksum does not match|pg_control": read \d+ of \d+'
)
# Planning takes several times as long as running it. A replication connection has only this syntax.
_STATUS_PREPARATION = f"""
PREPARE read_status AS
SELECT pg_is_in_recovery() AS is_standby,
    date_part('epoch', pg_postmaster_start_time()) AS started_at,
    current_setting('synchronous_standby_names') AS standby_names,
    ARRAY(SELECT application_name FROM pg_stat_replication) AS connected_names,
    current_setting('primary_conninfo') AS configured_source,
    pg_size_bytes(current_setting('wal_keep_size')) AS wal_keep_bytes,
    (SELECT json_object_agg(name, current_setting(name)::integer)
     FROM unnest(ARRAY['max_connections', 'max_locks_per_transaction', 'max_prepared_transactions',
                       'max_wal_senders', 'max_worker_processes']) AS name) AS limits,
    EXISTS (SELECT FROM pg_replication_slots WHERE wal_status = 'lost') AS has_invalid_slot,
    EXISTS (SELECT FROM pg_stat_activity WHERE application_name = '{DAMAGE_REPORT_NAME}')
        OR EXISTS (SELECT FROM pg_stat_database
                   WHERE checksum_last_failure > pg_postmaster_start_time()) AS is_damaged,
    (SELECT format('host=%s port=%s', sender_host, sender_port) FROM pg_stat_wal_receiver)
        AS current_source,
    EXISTS (SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming') AS is_streaming,
    EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'startup'
            AND wait_event IN ('RecoveryWalStream', 'RecoveryRetrieveRetryInterval'))
        AS is_replay_idle
"""
_INVALID_SLOT_STATEMENT = """
SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
WHERE wal_status = 'lost' AND NOT active
"""
_SLOT_STATEMENT = """
SELECT pg_create_physical_replication_slot('{0}', immediately_reserve => true)
WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '{0}')
"""


class Promotion(msgspec.Struct):
    """Stored from the start of a promotion until another member has the new timeline."""

    position: Position


class Database:
    def __init__(self, context: MemberContext) -> None:
        self._context = context
        self._directory = context.postgres_directory
        self._pid_path = self._directory / "postmaster.pid"
        self._log_path = context.log_directory / "patroni.log"
        self._promotion_path = context.state_directory / "promotion.json"
        self._connection: psycopg.AsyncConnection[Any] | None = None
        self._probe: asyncio.Task[DatabaseStatus] | None = None
        self._promoted_at = self._read_promotion()
        self.damaged_run: float | None = None
        """The `started_at` of the last run of PostgreSQL that read damaged data."""
        self.fallback = FallbackCopy(context, self._promotion_path)

    async def create(self) -> None:
        """Create a new database under another name first, so that a crash leaves no partial one."""
        context = self._context
        directory = context.run_directory / "initdb"
        shutil.rmtree(directory, ignore_errors=True)
        statements = [
            f"ALTER ROLE {SUPERUSER} PASSWORD '{context.get_password(SUPERUSER)}'",
            f"CREATE ROLE {REPLICATION_ROLE} LOGIN REPLICATION "
            f"PASSWORD '{context.get_password(REPLICATION_ROLE)}'",
            f"CREATE ROLE {CLIENT_ROLE} LOGIN PASSWORD '{context.get_password(CLIENT_ROLE)}'",
            f"CREATE DATABASE {DATABASE} OWNER {CLIENT_ROLE}\n",
        ]
        script_path = context.run_directory / "roles.sql"
        context.write_private_file(script_path, "\n".join(statements).encode())
        initdb = [f"{context.postgres_bin_directory}/initdb", f"-D{directory}", "-U", SUPERUSER]
        options = ["--auth=reject", "--encoding=UTF8", "--locale=C", "--data-checksums"]
        await run_to_completion(context, "initdb", [*initdb, *options])
        postgres = [f"{context.postgres_bin_directory}/postgres", "--single", f"-D{directory}"]
        options = ["-c", "exit_on_error=on", "-c", "log_min_error_statement=panic"]
        options += ["-c", "wal_log_hints=on", "postgres"]
        await run_to_completion(context, "initdb", [*postgres, *options], script_path)
        directory.rename(self._directory)
        sync_path(context.state_directory)

    async def discard(self, keeps_fallback: bool = False) -> None:
        if keeps_fallback:
            self.fallback.save_by_rename(self._directory)
        # The rename is atomic, so a crash cannot leave a part of the files that looks intact.
        discarded_directory = self._context.run_directory / "discarded"
        with suppress(FileNotFoundError):
            self._directory.rename(discarded_directory)
        sync_path(self._context.state_directory)
        self._context.rewind_marker_path.unlink(missing_ok=True)
        self._context.replay_marker_path.unlink(missing_ok=True)
        self.confirm_promotion()
        await asyncio.to_thread(shutil.rmtree, discarded_directory, ignore_errors=True)

    async def restore_fallback(self) -> None:
        await self.discard()
        self.fallback.restore()
        self._promoted_at = self._read_promotion()

    async def is_control_file_damaged(self) -> bool:
        """PostgreSQL must be stopped. The system ID in such a file identifies no database."""
        program = self._context.postgres_bin_directory / "pg_controldata"
        process = await asyncio.create_subprocess_exec(
            program, self._directory, stdout=PIPE, stderr=STDOUT, env={}
        )
        output, _ = await process.communicate()
        return _CONTROL_FILE_DAMAGE_PATTERN.search(output) is not None

    def get_log_size(self) -> int:
        return self._log_path.stat().st_size if self._log_path.exists() else 0

    def has_fatal_damage(self, log_offset: int) -> bool:
        """Tell whether the log after `log_offset` shows a start that failed on damaged data."""
        with self._log_path.open("rb") as log_file:
            log_file.seek(max(log_offset, self.get_log_size() - LOG_TAIL_BYTES))
            return _FATAL_DAMAGE_PATTERN.search(log_file.read()) is not None

    async def run_writeback(self) -> None:
        """Write a base backup to the disk while it arrives.

        pg_basebackup alone flushes all of it at the end, which stalls commits on the same disk.
        """
        while True:
            await asyncio.sleep(TICK_S)
            if self._connection is not None:
                continue  # PostgreSQL runs, so no base backup arrives.
            with suppress(OSError):
                status = self.read_directory_status()
                if status.state == "copying" and not status.system_id:  # pg_control arrives last.
                    await asyncio.to_thread(_start_writeback, self._directory)

    def prepare_start(self) -> None:
        if server := self._find_server():  # Its reaper was killed.
            end_processes([server, *server.children()])
        self._pid_path.unlink(missing_ok=True)
        repair_timeline_switch(self._directory / "pg_wal", self._context.postgres_bin_directory)

    async def shut_down(self) -> None:
        if server := self._find_server():
            with suppress(psutil.NoSuchProcess, TimeoutError):
                server.send_signal(signal.SIGINT)
                async with asyncio.timeout(SHUTDOWN_TIMEOUT_S):
                    await wait_until(lambda: self._find_server() != server)

    def reload_files(self) -> None:
        """Use a signal, because no connection opens once the certificate has expired."""
        if server := self._find_server():
            with suppress(psutil.NoSuchProcess):
                server.send_signal(signal.SIGHUP)

    def _find_server(self) -> psutil.Process | None:
        with suppress(OSError, ValueError, psutil.Error):
            process = psutil.Process(int(self._pid_path.read_text().partition("\n")[0]))
            if process.name() == "postgres" and process.cwd() == str(self._directory):
                return process
        return None

    def _read_promotion(self) -> Position | None:
        with suppress(FileNotFoundError):
            return msgspec.json.decode(self._promotion_path.read_bytes(), type=Promotion).position
        return None

    def record_promotion(self, position: Position) -> None:
        if self._promoted_at is None:
            write_json(self._promotion_path, Promotion(position), sync=True)
            self._promoted_at = position

    def confirm_promotion(self) -> None:
        self._promotion_path.unlink(missing_ok=True)
        sync_path(self._context.state_directory)
        self._promoted_at = None

    def is_rewinding(self) -> bool:
        return self._context.rewind_marker_path.exists()

    async def read_status(self) -> DatabaseStatus:
        """Return a status that was read entirely after this call began."""
        # A query is never cancelled, because psycopg would wait for a stopped server to confirm.
        if not self.is_rewinding() and (self._probe is None or self._probe.done()):
            self._probe = asyncio.create_task(self._query_status())
            await asyncio.wait([self._probe], timeout=PROBE_TIMEOUT_S)
            if self._probe.done():
                return self._probe.result()
        return self.read_file_status()

    def read_file_status(self) -> DatabaseStatus:
        """Return what the files alone tell. With a fallback copy, the member still has data."""
        status = self.read_directory_status()
        if not status.has_data() and self.fallback.exists():
            return DatabaseStatus("unavailable")
        return status

    def read_directory_status(self) -> DatabaseStatus:
        try:
            with (self._directory / "global" / "pg_control").open("rb") as control_file:
                system_id = int.from_bytes(control_file.read(8), sys.byteorder)
        except FileNotFoundError:
            return DatabaseStatus("copying" if any(self._directory.glob("*")) else "empty")
        is_copying = (
            self.is_rewinding()
            or self._context.replay_marker_path.exists()
            or (self._directory / "backup_label").exists()
        )
        return DatabaseStatus(
            "copying" if is_copying else "unavailable", system_id, promoted_at=self._promoted_at
        )

    async def create_slots(self) -> None:
        """Create the peers' replication slots, which Patroni does only 2 s after a promotion.

        Patroni never notices that `max_slot_wal_keep_size` has invalidated one.
        """
        slot_names = [peer.name.replace("-", "_") for peer in self._context.peers]
        await self._execute(_INVALID_SLOT_STATEMENT, *map(_SLOT_STATEMENT.format, slot_names))

    async def set_standby_names(self, names: Iterable[str]) -> None:
        await self._execute(
            f"ALTER SYSTEM SET synchronous_standby_names = '{format_standby_names(names)}'",
            "SELECT pg_reload_conf()",
            # Waiting commits are released only by a standby's next reply, which new WAL causes.
            "SET synchronous_commit = local",
            "SELECT pg_logical_emit_message(true, 'plas', '') WHERE NOT pg_is_in_recovery()",
        )

    async def can_connect(self, member_name: str) -> bool:
        try:
            await (await self._connect(self._context.members[member_name])).close()
        except psycopg.Error:
            return False
        return True

    async def close(self) -> None:
        if self._connection is not None:
            await self._connection.close()
            self._connection = None

    async def _execute(self, *statements: str) -> None:
        try:
            async with await self._connect(self._context.member) as connection:
                for statement in statements:
                    await connection.execute(statement)
        except psycopg.Error as error:
            raise MemberError(f"PostgreSQL failed: {error}") from error

    async def _connect(self, member: StoreMemberSettings) -> psycopg.AsyncConnection[Any]:
        # Only the replication protocol tells a standby's timeline. This mode runs SQL as well.
        return await self.connect(member, "postgres", replication="database")

    async def connect(
        self, member: StoreMemberSettings, database_name: str, replication: str = "off"
    ) -> psycopg.AsyncConnection[Any]:
        parameters = make_conninfo(
            host=member.host,
            port=member.postgres_port,
            user=SUPERUSER,
            dbname=database_name,
            replication=replication,
            application_name="plas_supervisor",
            connect_timeout=2,
            **self._context.get_login(SUPERUSER),
        )
        return await psycopg.AsyncConnection.connect(
            parameters, autocommit=True, prepare_threshold=None, row_factory=namedtuple_row
        )

    async def _query_status(self) -> DatabaseStatus:
        was_replaying = self._context.replay_marker_path.exists()
        had_fallback = self.fallback.exists()
        try:
            if self._connection is None:
                self._connection = await self._connect(self._context.member)
                await self._connection.execute(_STATUS_PREPARATION)
            # In this order: the position is final only after the upstream is known.
            [row] = await (await self._connection.execute("EXECUTE read_status")).fetchall()
            [system_row] = await (await self._connection.execute("IDENTIFY_SYSTEM")).fetchall()
        except psycopg.Error:
            await self.close()
            return self.read_file_status()
        if was_replaying:  # PostgreSQL accepts connections only on consistent data.
            self._context.replay_marker_path.unlink(missing_ok=True)
            sync_path(self._context.state_directory)
        if had_fallback and self.fallback.exists():
            await self.fallback.delete()
            return await self._query_status()  # The deletion can take long.
        if row.is_damaged:
            self.damaged_run = row.started_at
        upstream = self._find_member_name(row.configured_source) if row.is_standby else None
        if row.current_source and self._find_member_name(row.current_source) != upstream:
            upstream = None
        position = int(system_row.timeline), _parse_lsn(system_row.xlogpos)
        return DatabaseStatus(
            state="standby" if row.is_standby else "primary",
            system_id=int(system_row.systemid),
            position=position,
            is_replay_idle=row.is_replay_idle,
            upstream=upstream,
            is_streaming=row.is_streaming,
            started_at=row.started_at,
            standby_names=row.standby_names,
            connected_names=tuple(row.connected_names),
            wal_keep_bytes=row.wal_keep_bytes,
            limits=row.limits,
            has_invalid_slot=row.has_invalid_slot,
            is_damaged=self.damaged_run == row.started_at,
            promoted_at=self._promoted_at and self._find_fork(self._promoted_at, position),
        )

    def _find_fork(self, promoted_at: Position, position: Position) -> Position:
        """Return where the WAL that ends at `position` leaves the timeline of `promoted_at`.

        That can be after `promoted_at`, because a standby acknowledges commits of a running
        primary until its promotion takes effect.
        """
        if position[0] == promoted_at[0]:
            return position
        with suppress(FileNotFoundError):
            history = (self._directory / "pg_wal" / f"{position[0]:08X}.history").read_text()
            if match := re.search(rf"^{promoted_at[0]}\t(\S+)", history, re.MULTILINE):
                return promoted_at[0], _parse_lsn(match[1])
        return promoted_at

    def _find_member_name(self, connection_string: str) -> str | None:
        address = _parse_address(connection_string)
        for member in self._context.members.values():
            if (member.host.lower(), str(member.postgres_port)) == address:
                return member.name
        return None


@lru_cache(maxsize=8)
def _parse_address(connection_string: str) -> tuple[str, object]:
    parameters = conninfo_to_dict(connection_string)
    return str(parameters.get("host")).lower(), parameters.get("port")


def _parse_lsn(text: str) -> int:
    high_bits, low_bits = text.split("/")
    return int(high_bits, 16) << 32 | int(low_bits, 16)


def _start_writeback(directory: Path) -> None:
    # Unlike fsync, this leaves a write error for pg_basebackup's own fsync to report.
    for path in directory.rglob("*"):
        with suppress(OSError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    sync_path(directory)  # Flushes the device's cache, which is large on a virtual disk.
