"""Copies the replicated store row by row into a new member directory.

A copy of the files would include deleted results, in dead rows and in the WAL.
"""

import asyncio
import os
import secrets
import socket
import sys
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import psycopg
from psycopg.rows import dict_row
from psycopg.types.json import Jsonb

from plas.deploy.data_directory import POSTGRES_SUBDIRECTORY, CellBackup
from plas.deploy.member.backup_check import FIRST_PROMPT_KEY_VERSION, check_copy
from plas.deploy.member.backup_source import (
    build_source_url,
    build_standby_urls,
    confirm_primary,
    run_while_primary,
)
from plas.deploy.member.context import MemberContext, wait_until
from plas.deploy.member.database import Database
from plas.deploy.member.processes import run_process
from plas.runtime.config import ConfigError
from plas.scheduler.log.redaction import LogRedactor
from plas.store.interface import TOMBSTONE_STATUSES, StorePermanentError, StoreUnavailableError
from plas.store.postgres.client import get_schema_name
from plas.store.postgres.compression import MARKER, compress_value, decompress_value
from plas.store.postgres.pool import PrimaryPool
from plas.store.postgres.replication import CLIENT_ROLE, DATABASE, build_client_url

T = TypeVar("T")

_IS_TOMBSTONE = f"status IN {tuple(map(int, TOMBSTONE_STATUSES))}"
# A segment can outlast its trimmed commits, and the tombstones of their programs.
_LOG_QUERY = """SELECT log.* FROM log JOIN archive_positions USING (shard)
                WHERE number >= log_start"""
_ARCHIVE_QUERY = f"""
SELECT archived_prompts.* FROM archived_prompts NATURAL LEFT JOIN programs
WHERE ({_IS_TOMBSTONE}) IS NOT TRUE
"""
DUMP_LOCK_TIMEOUT_MS = 10_000
"""A migration can block `pg_dump` while it waits for the session that waits for `pg_dump`.
PostgreSQL cannot detect that deadlock."""
# The key of a prompt that `_ARCHIVE_QUERY` omits would report it as lost.
_PROMPT_KEY_DELETION = f"""
DELETE FROM stored_keys WHERE ctid = ANY (ARRAY(
    SELECT tid FROM programs, LATERAL (SELECT * FROM list_child_keys(shard, 'a', key) OFFSET 0) AS k
    WHERE {_IS_TOMBSTONE}))
"""


async def copy_database(context: MemberContext, member_dir: Path) -> CellBackup:
    """Copy the primary into the empty directory of `context`.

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
    copy_url = f"host={socket_name} port=5432 user={CLIENT_ROLE} dbname={DATABASE}"
    async with run_process(context, "backup", command) as server:
        await wait_until(
            lambda: (
                server.poll() is not None
                or psycopg.pq.PGconn.ping(copy_url.encode()) == psycopg.pq.Ping.OK
            )
        )
        url = build_client_url(context.config, context.cell)
        pool = PrimaryPool(url, "plas_backup", context.get_password(CLIENT_ROLE))
        try:
            index = await confirm_primary(pool)
            source_url, standby_urls = (
                build_source_url(pool, index),
                build_standby_urls(pool, index),
            )
            copy = _copy_snapshot(context, source_url, standby_urls, copy_url, member_dir)
            backup = await run_while_primary(pool, index, copy)
        except (psycopg.Error, StorePermanentError, StoreUnavailableError) as error:
            raise ConfigError(f"cannot back up cell {context.cell}: {error}") from error
        finally:
            await pool.close()
        server.terminate()
        await wait_until(lambda: server.poll() is not None)
    if server.returncode != 0:
        raise ConfigError(f"the backup's PostgreSQL server exited with code {server.returncode}")
    return backup


async def _copy_snapshot(
    context: MemberContext,
    source_url: str,
    standby_urls: list[str],
    copy_url: str,
    member_dir: Path,
) -> CellBackup:
    password = context.get_password(CLIENT_ROLE)
    options = f"--search_path={get_schema_name(context.cell)}"
    with (
        closing(psycopg.connect(source_url, password=password, options=options)) as source,
        psycopg.connect(copy_url, password=password, options=options) as copy,
    ):
        snapshot = await _call_in_thread(source, lambda: _export_snapshot(source))
        await _call_in_thread(source, lambda: _check_source(context, source, member_dir))
        await _copy_other_tables(context, source_url, copy_url, snapshot)
        backup = await _call_in_thread(source, lambda: _copy_rows(source, copy))
        check = partial(check_copy, copy, standby_urls, password=password, options=options)
        await _call_in_thread(copy, check)
        return backup


async def _call_in_thread(source: psycopg.Connection[Any], function: Callable[[], T]) -> T:
    """If cancelled, shut the socket of `source` down, which ends a `function` that waits on it."""
    with socket.socket(fileno=os.dup(source.fileno())) as source_socket:
        call = asyncio.create_task(asyncio.to_thread(function))
        try:
            return await asyncio.shield(call)
        except asyncio.CancelledError:
            with suppress(OSError):
                source_socket.shutdown(socket.SHUT_RDWR)
            await asyncio.gather(call, return_exceptions=True)
            raise


def _export_snapshot(source: psycopg.Connection[Any]) -> str:
    source.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
    source.execute("LOCK log IN ACCESS SHARE MODE")  # TRUNCATE ignores snapshots.
    [(snapshot,)] = source.execute("SELECT pg_export_snapshot()")
    return str(snapshot)


def _check_source(
    context: MemberContext, source: psycopg.Connection[Any], member_dir: Path
) -> None:
    """A restored copy has the original's passwords, so they do not tell the two apart."""
    control_path = member_dir / POSTGRES_SUBDIRECTORY / "global" / "pg_control"
    if not control_path.exists():  # An empty member can still back up the primary.
        return
    [(system_id,)] = source.execute("SELECT system_identifier FROM pg_control_system()")
    if control_path.read_bytes()[:8] != system_id.to_bytes(8, sys.byteorder, signed=True):
        raise ConfigError(
            f"the primary at the addresses of cell {context.cell} belongs to another fleet than "
            f"{member_dir}; start that directory's members first"
        )


def _copy_rows(source: psycopg.Connection[Any], copy: psycopg.Connection[Any]) -> CellBackup:
    def read_status(shard: int, key: str) -> int | None:
        query = "SELECT status FROM programs WHERE (shard, key) = (%s, %s)"
        return next((status for (status,) in source.execute(query, (shard, key))), None)

    def list_records() -> Iterator[tuple[int, int, bytes]]:
        with source.cursor("records", binary=True) as rows:
            query = f"SELECT shard, number, record FROM ({_LOG_QUERY}) AS commits"
            for shard, number, record in rows.execute(query):
                yield shard, number, decompress_value(record)

    [layout] = source.cursor(row_factory=dict_row).execute("SELECT * FROM layout")
    redactor = LogRedactor(layout, read_status, list_records)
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
        for number, shard, segment, changes, *stored_values in rows.execute(_LOG_QUERY):
            record, prompts, *checksums = stored_values  # Schema 13 has added the checksums.
            is_compressed = record.startswith(MARKER)  # Schema 6 has no compressed records.
            record = decompress_value(record)
            record, prompt_ranges = redactor.redact_record(shard, number, record, len(prompts))
            prompts = bytearray(prompts)
            for offset, length in prompt_ranges:
                prompts[offset : offset + length] = bytes(length)
            record = compress_value(record) if is_compressed else record
            if [record, prompts] != stored_values[:2]:
                checksums = [None] * len(checksums)
            log.write_row((number, shard, segment, Jsonb(changes), record, prompts, *checksums))
    if layout["schema_version"] >= FIRST_PROMPT_KEY_VERSION:
        copy.execute(_PROMPT_KEY_DELETION)
    numbers = [row[0] for row in source.execute("SELECT commit_number FROM shards ORDER BY shard")]
    return CellBackup(layout["cell"], redactor.slot_map, numbers, redactor.import_positions)


async def _copy_other_tables(
    context: MemberContext, source_url: str, copy_url: str, snapshot: str
) -> None:
    """Copy the schema, and the rows of all tables but `log` and `archived_prompts`."""
    dump_path = context.run_directory / "dump"
    dump_options = [
        f"--snapshot={snapshot}",
        "--format=custom",
        "--compress=0",
        f"--lock-wait-timeout={DUMP_LOCK_TIMEOUT_MS}",
        f"--file={dump_path}",
    ]
    dump_options += ["--exclude-table-data=*.log_[0-9]+|archived_prompts"]
    environment = os.environ | {"PGPASSWORD": context.get_password(CLIENT_ROLE)}
    for program, *arguments in (
        ["pg_dump", f"--dbname={source_url}", *dump_options],
        ["pg_restore", f"--dbname={copy_url}", "--exit-on-error", str(dump_path)],
    ):
        process = await asyncio.create_subprocess_exec(
            context.postgres_bin_directory / program,
            *arguments,
            env=environment,
            stderr=asyncio.subprocess.PIPE,
        )
        try:
            _, message = await process.communicate()
        except asyncio.CancelledError:
            with suppress(ProcessLookupError):
                process.kill()
            await process.wait()
            raise
        if process.returncode != 0:
            raise StoreUnavailableError(message.decode(errors="replace").strip())
    dump_path.unlink()
