"""Copies the replicated store row by row into a new member directory.

A copy of the files would include deleted results, in dead rows and in the WAL.
"""

import os
import secrets
import subprocess
import sys
from pathlib import Path

import psycopg
from psycopg.rows import dict_row
from psycopg.types.json import Jsonb

from plas.deploy.data_directory import POSTGRES_SUBDIRECTORY
from plas.deploy.member.context import MemberContext, wait_until
from plas.deploy.member.database import Database
from plas.deploy.member.processes import run_process
from plas.protocol.slots import SlotMap
from plas.runtime.config import ConfigError
from plas.scheduler.log.redaction import LogRedactor
from plas.store.interface import ProgramStatus
from plas.store.postgres.client import get_schema_name
from plas.store.postgres.compression import compress_value, decompress_value
from plas.store.postgres.replication import CLIENT_ROLE, DATABASE, build_client_url

_ARCHIVE_QUERY = f"""
SELECT archived_prompts.* FROM archived_prompts NATURAL LEFT JOIN programs
WHERE status IS DISTINCT FROM {ProgramStatus.DELETED}
"""


async def copy_database(context: MemberContext, member_dir: Path) -> SlotMap | None:
    """Copy the primary into the empty directory of `context`, and return its slot map.

    `member_dir` is the data directory of a member, whose primary it must be.
    """
    context.log_directory.mkdir()
    context.prepare_directories()
    database = Database(context)
    await database.create()
    hba_path = context.run_directory / "pg_hba.conf"
    context.write_private_file(hba_path, b"local all all scram-sha-256")
    socket_name = f"@plas-backup-{secrets.token_hex(8)}"
    command = [f"{context.postgres_bin_directory}/postgres", f"-D{context.postgres_directory}"]
    command += ["-h", "", "-k", socket_name, f"--hba_file={hba_path}", "--max_wal_size=64MB"]
    command += ["--fsync=off"]  # The caller flushes every file at the end.
    source_url = f"{build_client_url(context.config, context.cell)}&target_session_attrs=primary"
    source_url += "&connect_timeout=5"
    copy_url = f"host={socket_name} port=5432 user={CLIENT_ROLE} dbname={DATABASE}"
    async with run_process(context, "backup", command) as server:
        await wait_until(
            lambda: (
                server.poll() is not None
                or psycopg.pq.PGconn.ping(copy_url.encode()) == psycopg.pq.Ping.OK
            )
        )
        try:
            _check_source(context, source_url, member_dir)
            slot_map = _copy_rows(context, source_url, copy_url)
        except psycopg.Error as error:
            raise ConfigError(f"cannot back up cell {context.cell}: {error}") from error
        server.terminate()
        await wait_until(lambda: server.poll() is not None)
    if server.returncode != 0:
        raise ConfigError(f"the backup's PostgreSQL server exited with code {server.returncode}")
    return slot_map


def _check_source(context: MemberContext, source_url: str, member_dir: Path) -> None:
    """A restored copy has the original's passwords, so they do not tell the two apart."""
    control_path = member_dir / POSTGRES_SUBDIRECTORY / "global" / "pg_control"
    if not control_path.exists():  # An empty member can still back up the primary.
        return
    with psycopg.connect(source_url, password=context.get_password(CLIENT_ROLE)) as source:
        [(system_id,)] = source.execute("SELECT system_identifier FROM pg_control_system()")
    if control_path.read_bytes()[:8] != system_id.to_bytes(8, sys.byteorder, signed=True):
        raise ConfigError(
            f"the primary at the addresses of cell {context.cell} belongs to another fleet than "
            f"{member_dir}; start that directory's members first"
        )


def _copy_rows(context: MemberContext, source_url: str, copy_url: str) -> SlotMap | None:
    def has_tombstone(shard: int, key: str) -> bool:
        query = "SELECT 1 FROM programs WHERE (shard, key, status) = (%s, %s, %s)"
        return bool(source.execute(query, (shard, key, int(ProgramStatus.DELETED))).rowcount)

    password = context.get_password(CLIENT_ROLE)
    options = f"--search_path={get_schema_name(context.cell)}"
    with (
        psycopg.connect(source_url, password=password, options=options) as source,
        psycopg.connect(copy_url, password=password, options=options) as copy,
    ):
        source.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
        source.execute("LOCK log IN ACCESS SHARE MODE")  # TRUNCATE ignores snapshots.
        [(snapshot,)] = source.execute("SELECT pg_export_snapshot()")
        [layout] = source.cursor(row_factory=dict_row).execute("SELECT * FROM layout")
        redactor = LogRedactor(layout, has_tombstone)
        _copy_other_tables(context, source_url, copy_url, snapshot)
        with (
            source.cursor().copy(f"COPY ({_ARCHIVE_QUERY}) TO STDOUT (FORMAT binary)") as blocks,
            copy.cursor().copy("COPY archived_prompts FROM STDIN (FORMAT binary)") as archive,
        ):
            for block in blocks:
                archive.write(block)
        with (
            source.cursor("log", binary=True) as rows,
            copy.cursor().copy("COPY log FROM STDIN") as log,
        ):
            for number, shard, segment, changes, record, prompts in rows.execute(
                "SELECT * FROM log"
            ):
                record = decompress_value(record)
                record, prompt_ranges = redactor.redact_record(shard, number, record, len(prompts))
                prompts = bytearray(prompts)
                for offset, length in prompt_ranges:
                    prompts[offset : offset + length] = bytes(length)
                log.write_row(
                    (number, shard, segment, Jsonb(changes), compress_value(record), prompts)
                )
        return redactor.slot_map


def _copy_other_tables(
    context: MemberContext, source_url: str, copy_url: str, snapshot: str
) -> None:
    """Copy the schema, and the rows of all tables but `log` and `archived_prompts`."""
    dump_path = context.run_directory / "dump"
    dump_options = [
        f"--snapshot={snapshot}",
        "--format=custom",
        "--compress=0",
        f"--file={dump_path}",
    ]
    dump_options += ["--exclude-table-data=*.log_[0-9]+|archived_prompts"]
    environment = os.environ | {"PGPASSWORD": context.get_password(CLIENT_ROLE)}
    for program, *arguments in (
        ["pg_dump", f"--dbname={source_url}", *dump_options],
        ["pg_restore", f"--dbname={copy_url}", "--exit-on-error", str(dump_path)],
    ):
        command = [f"{context.postgres_bin_directory}/{program}", *arguments]
        result = subprocess.run(command, env=environment, capture_output=True, text=True)
        if result.returncode != 0:
            raise ConfigError(f"cannot back up cell {context.cell}: {result.stderr.strip()}")
    dump_path.unlink()
