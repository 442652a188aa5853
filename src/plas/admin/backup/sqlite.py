"""Copies a SQLite store, without its free pages and without the text of deleted programs."""

import sqlite3
from contextlib import closing
from pathlib import Path
from typing import Any

from plas.deploy.data_directory import CellBackup
from plas.runtime.config import ConfigError
from plas.scheduler.log.redaction import LogRedactor
from plas.store.interface import StorePermanentError
from plas.store.sqlite.checksums import renew_log_checksums, verify_database
from plas.store.sqlite.reads import CHUNK_BYTES, RECORD_CHUNK
from plas.store.sqlite.server import DATABASE_FILE_NAME


def copy_sqlite_database(data_dir: Path, copy_dir: Path) -> CellBackup:
    source_path, copy_path = data_dir.resolve() / DATABASE_FILE_NAME, copy_dir / DATABASE_FILE_NAME
    draft_path = copy_path.with_suffix(".draft")
    try:
        with closing(sqlite3.connect(f"{source_path.as_uri()}?mode=ro", uri=True)) as source:
            source.execute("VACUUM INTO ?", (str(draft_path),))
        with closing(sqlite3.connect(draft_path)) as copy:
            verify_database(copy)
            backup = _redact_log(copy)
            renew_log_checksums(copy)
            copy.commit()
            # The unused space of a page can still hold a removed row, even with `secure_delete`.
            copy.execute("VACUUM INTO ?", (str(copy_path),))
        draft_path.unlink()
        return backup
    except (sqlite3.Error, StorePermanentError) as error:
        raise ConfigError(f"cannot back up {source_path}: {error}") from error


def _redact_log(connection: sqlite3.Connection) -> CellBackup:
    def read_status(shard: int, key: str) -> int | None:
        query = "SELECT status FROM programs WHERE (shard, key) = (?, ?)"
        return next((status for (status,) in connection.execute(query, (shard, key))), None)

    def list_records() -> sqlite3.Cursor:
        query = f"SELECT shard, number, record FROM log WHERE chunk = {RECORD_CHUNK}"
        return connection.execute(query)

    connection.row_factory = sqlite3.Row
    layout: dict[str, Any] = dict(*connection.execute("SELECT * FROM layout"))
    redactor = LogRedactor(layout, read_status, list_records)
    connection.execute("PRAGMA secure_delete = ON")
    # The store trims row by row, so a discarded commit can still have prompts, but no record.
    connection.execute(
        "DELETE FROM log WHERE number < (SELECT log_start FROM shards WHERE shard = log.shard)"
    )
    query = f"SELECT rowid, shard, number FROM log WHERE chunk = {RECORD_CHUNK}"
    for row_id, shard, number in connection.execute(query).fetchall():
        [(record,)] = connection.execute("SELECT record FROM log WHERE rowid = ?", (row_id,))
        query = "SELECT sum(length(prompts)) FROM log WHERE (shard, number) = (?, ?)"
        [(prompt_bytes,)] = connection.execute(query, (shard, number))
        redacted, prompt_ranges = redactor.redact_record(shard, number, record, prompt_bytes)
        if redacted != record:
            connection.execute("UPDATE log SET record = ? WHERE rowid = ?", (redacted, row_id))
        for offset, length in prompt_ranges:
            while length:
                chunk, start = divmod(offset, CHUNK_BYTES)
                erased_bytes = min(length, CHUNK_BYTES - start)
                query = "SELECT rowid FROM log WHERE (shard, number, chunk) = (?, ?, ?)"
                [(chunk_row_id,)] = connection.execute(query, (shard, number, chunk))
                with connection.blobopen("log", "prompts", chunk_row_id) as blob:
                    blob.seek(start)
                    blob.write(bytes(erased_bytes))
                offset, length = offset + erased_bytes, length - erased_bytes
    numbers = [
        row[0] for row in connection.execute("SELECT commit_number FROM shards ORDER BY shard")
    ]
    return CellBackup(layout["cell"], redactor.slot_map, numbers, redactor.import_positions)
