"""Creates the directory of a backup or of a restore completely or not at all, and verifies it."""

import hashlib
import shutil
import stat
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from plas.deploy.data_directory import INCOMPLETE_SUBDIRECTORY, read_json, write_json
from plas.runtime.config import ConfigError
from plas.runtime.files import sync_path
from plas.runtime.progress import report_progress

MANIFEST_FILE = "backup.json"
"""Maps the path of every other file of a backup to its SHA-256 digest."""
FILE_SYSTEM_ENTRY = "lost+found"
POSTGRES_DIRECTORIES = (
    *("pg_commit_ts", "pg_dynshmem", "pg_logical/mappings", "pg_logical/snapshots", "pg_notify"),
    *("pg_replslot", "pg_serial", "pg_snapshots", "pg_stat", "pg_stat_tmp", "pg_subtrans"),
    *("pg_tblspc", "pg_twophase", "pg_wal/archive_status"),
)
"""PostgreSQL needs these although they can be empty, and an object store keeps only files."""


@contextmanager
def create_atomically(path: Path) -> Iterator[Path]:
    """Yield a private directory, whose content `path` gets if the block succeeds."""
    path = path.resolve()
    with (
        (_fill_directory if path.exists() else _add_directory)(path) as directory,
        report_progress(lambda: f"{_count_bytes(directory) / 1e6:,.0f} MB written to {path}"),
    ):
        yield directory
        for entry in (*directory.rglob("*"), directory):
            sync_path(entry)


def write_manifest(directory: Path) -> None:
    write_json(directory / MANIFEST_FILE, _compute_digests(directory))


def verify_backup(backup_dir: Path, directory: Path) -> None:
    """Compare the files of `directory` with the manifest of `backup_dir`."""
    expected = read_json(backup_dir / MANIFEST_FILE, dict[str, str])
    digests = _compute_digests(directory)
    digests.pop(MANIFEST_FILE, None)
    if differences := digests.items() ^ expected.items():
        path = backup_dir / min(differences)[0]
        raise ConfigError(f"{path} was changed, added or removed after the backup")


def copy_verified(backup_dir: Path, directory: Path) -> None:
    """Copy the files that the manifest of `backup_dir` lists, and compare their digests."""
    if not backup_dir.is_dir():
        raise ConfigError(f"cannot read {backup_dir}: it is not a directory")
    if not (backup_dir / MANIFEST_FILE).exists():
        raise ConfigError(
            f"{backup_dir} has no {MANIFEST_FILE}, so it cannot be verified; if plas 0.1.0 wrote "
            "it, copy it to the store's data directory yourself"
        )
    ignore = shutil.ignore_patterns(MANIFEST_FILE, FILE_SYSTEM_ENTRY)
    shutil.copytree(backup_dir, directory, ignore=ignore, dirs_exist_ok=True)
    directory.chmod(0o700)
    for path in directory.rglob("*"):  # The backup can be read-only.
        path.chmod(path.stat().st_mode | stat.S_IWUSR)
    verify_backup(backup_dir, directory)
    for control_path in list(directory.glob("**/global/pg_control")):
        control_path.parents[1].chmod(0o700)  # PostgreSQL rejects a directory that others can read.
        for name in POSTGRES_DIRECTORIES:
            (control_path.parents[1] / name).mkdir(mode=0o700, parents=True, exist_ok=True)


@contextmanager
def _add_directory(path: Path) -> Iterator[Path]:
    path.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(".partial", f".{path.name}-", path.parent) as name:
        yield Path(name)
        Path(name).rename(path)
    sync_path(path.parent)


@contextmanager
def _fill_directory(path: Path) -> Iterator[Path]:
    """Write only inside `path`, which can be a mount point or have a read-only parent."""
    if names := {entry.name for entry in path.iterdir()} - {FILE_SYSTEM_ENTRY}:
        raise ConfigError(f"{path} is not empty: it contains {min(names)}")
    with suppress(PermissionError):  # Another user owns it. Its entries are private all the same.
        path.chmod(0o700)
    directory = path / INCOMPLETE_SUBDIRECTORY
    directory.mkdir(mode=0o700)
    try:
        yield directory
    except BaseException:
        shutil.rmtree(directory)
        raise
    for entry in list(directory.iterdir()):
        entry.chmod(0o700 if entry.is_dir() else 0o600)
        entry.rename(path / entry.name)
    sync_path(path)
    directory.rmdir()
    sync_path(path)


def _count_bytes(directory: Path) -> int:
    total_bytes = 0
    with suppress(FileNotFoundError):  # A database server removes files meanwhile.
        for path in directory.rglob("*"):
            total_bytes += path.stat().st_size
    return total_bytes


def _compute_digests(directory: Path) -> dict[str, str]:
    digests = {}
    for path in filter(Path.is_file, directory.rglob("*")):
        with path.open("rb") as file:
            digest = hashlib.file_digest(file, "sha256")
        digests[str(path.relative_to(directory))] = digest.hexdigest()
    return digests
