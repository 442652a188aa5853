"""Backs up stores and local clusters into new data directories, and restores them.

A backup gets its name only once it is complete and durable. It holds no text of deleted programs.
"""

import hashlib
import shutil
import sqlite3
import tempfile
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import uvloop

from plas.deploy.data_directory import (
    CONFIG_FILE,
    PROCESSES_FILE,
    read_identity,
    read_json,
    sync_path,
    write_json,
)
from plas.deploy.member.context import MemberContext
from plas.protocol.slots import SlotMap
from plas.runtime.config import ClusterConfig, ConfigError, load_config
from plas.scheduler.log.redaction import LogRedactor
from plas.store.connect import POSTGRES_SCHEMES
from plas.store.interface import ProgramStatus
from plas.store.sqlite.database import CHUNK_BYTES, RECORD_CHUNK
from plas.store.sqlite.server import DATABASE_FILE_NAME

MANIFEST_FILE = "backup.json"
"""Maps the path of every other file of a backup to its SHA-256 digest."""


def back_up_store(
    config: ClusterConfig, cell: int, member: str | None, data_dir: Path, backup_dir: Path
) -> None:
    """Write a data directory for `plas store`. `member` is None for a SQLite store."""
    with _create_atomically(backup_dir) as directory:
        _copy_store(config, cell, member, data_dir, directory)
        write_json(directory / MANIFEST_FILE, _compute_digests(directory))


def back_up_cluster(data_dir: Path, backup_dir: Path) -> None:
    """Write a data directory for `plas up`."""
    if read_identity(data_dir) is None:
        raise ConfigError(f"{data_dir} is not a data directory of `plas up`")
    config = load_config(data_dir / CONFIG_FILE)
    slot_maps = []
    with _create_atomically(backup_dir) as directory:
        for cell in filter(config.get_shard_count, range(len(config.cells))):
            settings = config.cells[cell]
            if settings.store.startswith(POSTGRES_SCHEMES):
                raise ConfigError(
                    f"cell {cell} uses your own PostgreSQL; back it up with that server's tools"
                )
            member = next((member.name for member in settings.store_members), None)
            name = member or f"store-{cell}"
            (directory / name).mkdir()
            slot_maps.append(_copy_store(config, cell, member, data_dir / name, directory / name))
        # The cells are copied in turn, so a program that moves between two could be in no copy.
        if any(item != slot_maps[0] or (item and item.resize) for item in slot_maps):
            raise ConfigError(f"a resize of {data_dir} is in progress; back it up afterwards")
        for path in (data_dir / CONFIG_FILE, *data_dir.glob("*.json")):
            if path.name not in (PROCESSES_FILE, MANIFEST_FILE):
                shutil.copy(path, directory)
        write_json(directory / MANIFEST_FILE, _compute_digests(directory))


def restore_backup(backup_dir: Path, data_dir: Path) -> None:
    """Copy a backup to the new or empty `data_dir`, and verify the copy."""
    expected = read_json(backup_dir / MANIFEST_FILE, dict[str, str])
    with _create_atomically(data_dir) as directory:
        shutil.copytree(backup_dir, directory, dirs_exist_ok=True)
        (directory / MANIFEST_FILE).unlink()
        if differences := _compute_digests(directory).items() ^ expected.items():
            path = backup_dir / min(differences)[0]
            raise ConfigError(f"{path} was changed, added or removed after the backup")


@contextmanager
def _create_atomically(path: Path) -> Iterator[Path]:
    """Yield a private directory, which becomes `path` if the block succeeds."""
    path = path.resolve()
    if path.exists() and (any(path.iterdir()) or path.is_mount()):
        raise ConfigError(f"{path} is not empty or is a mount point; name a new directory")
    path.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(".partial", f".{path.name}-", path.parent) as name:
        yield (directory := Path(name))
        directory.chmod(0o700)
        for entry in (*directory.rglob("*"), directory):
            sync_path(entry)
        directory.rename(path)
    sync_path(path.parent)


def _compute_digests(directory: Path) -> dict[str, str]:
    digests = {}
    for path in filter(Path.is_file, directory.rglob("*")):
        with path.open("rb") as file:
            digest = hashlib.file_digest(file, "sha256")
        digests[str(path.relative_to(directory))] = digest.hexdigest()
    return digests


def _copy_store(
    config: ClusterConfig, cell: int, member: str | None, data_dir: Path, copy_dir: Path
) -> SlotMap | None:
    """Return the copy's slot map, or None if the fleet was never resized."""
    if member is not None:
        context = MemberContext(config, cell, member, copy_dir)
        from plas.deploy.member.backup import copy_database  # Needs the extra [postgres].

        return uvloop.run(copy_database(context))
    source_path, copy_path = data_dir.resolve() / DATABASE_FILE_NAME, copy_dir / DATABASE_FILE_NAME
    try:
        with closing(sqlite3.connect(f"{source_path.as_uri()}?mode=ro", uri=True)) as source:
            source.execute("VACUUM INTO ?", (str(copy_path),))  # Copies no free page.
        with closing(sqlite3.connect(copy_path)) as copy, copy:
            return _redact_sqlite_log(copy)
    except sqlite3.Error as error:
        raise ConfigError(f"cannot back up {source_path}: {error}") from error


def _redact_sqlite_log(connection: sqlite3.Connection) -> SlotMap | None:
    def has_tombstone(shard: int, key: str) -> bool:
        query = "SELECT 1 FROM programs WHERE (shard, key, status) = (?, ?, ?)"
        return bool(connection.execute(query, (shard, key, ProgramStatus.DELETED)).fetchall())

    connection.row_factory = sqlite3.Row
    redactor = LogRedactor(dict(*connection.execute("SELECT * FROM layout")), has_tombstone)
    connection.execute("PRAGMA secure_delete = ON")
    query = f"SELECT rowid, shard, number FROM log WHERE chunk = {RECORD_CHUNK}"
    for row_id, shard, number in connection.execute(query).fetchall():
        [(record,)] = connection.execute("SELECT record FROM log WHERE rowid = ?", (row_id,))
        redacted, prompt_ranges = redactor.redact_record(shard, number, record)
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
    return redactor.slot_map
