"""What the files of a backup hold, and what a restore needs of them."""

import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import httpx
import pytest

from plas.admin.backup import sqlite as sqlite_backup
from plas.admin.backup.directory import copy_verified, write_manifest
from plas.deploy.local import LocalCluster
from plas.store.sqlite.server import DATABASE_FILE_NAME
from tests.engine.helpers import TIMEOUT_S
from tests.operations.helpers import run_plas
from tests.operations.test_copies import ARGUMENTS, create_programs, list_statuses


def test_postgres_backup_starts_after_it_has_lost_its_empty_directories(start_cluster, tmp_path):
    cluster = start_cluster(*ARGUMENTS, "--store", "postgres")
    program_ids = create_programs(cluster.url, "p")
    backup_dir, download_dir, copy_dir = (tmp_path / name for name in ("a", "b", "c"))
    run_plas("backup", "--data-dir", cluster.data_dir, backup_dir).check_returncode()
    cluster.stop()
    for path in filter(Path.is_file, backup_dir.rglob("*")):
        target_path = download_dir / path.relative_to(backup_dir)
        target_path.parent.mkdir(parents=True, exist_ok=True)
        shutil.copyfile(path, target_path)
    run_plas("restore", download_dir, "--data-dir", copy_dir).check_returncode()
    assert list(copy_dir.rglob("pg_notify"))
    with LocalCluster(copy_dir, *ARGUMENTS) as copy:
        assert list_statuses(copy.url, program_ids) == {200}


def test_sqlite_backup_has_no_unused_space_from_before_its_redaction(
    start_cluster, tmp_path, monkeypatch
):
    """SQLite leaves copies of rows that it has moved between pages, as this deletion does."""
    redact_log = sqlite_backup._redact_log

    def leave_remnant(connection):
        connection.execute("PRAGMA secure_delete = OFF")
        connection.execute("CREATE TABLE remnants AS SELECT 'secret-' || 'marker' AS text")
        connection.execute("DROP TABLE remnants")
        return redact_log(connection)

    cluster, copy_dir = start_cluster(*ARGUMENTS), tmp_path / "copy"
    copy_dir.mkdir()
    monkeypatch.setattr(sqlite_backup, "_redact_log", leave_remnant)
    sqlite_backup.copy_sqlite_database(cluster.data_dir / "store-0", copy_dir)
    assert [path.name for path in copy_dir.iterdir()] == [DATABASE_FILE_NAME]
    assert b"secret-marker" not in (copy_dir / DATABASE_FILE_NAME).read_bytes()


@pytest.mark.parametrize(
    "table",
    [
        "log WHERE instr(prompts, 'step 0')",
        pytest.param(
            "programs",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="tombstones remain"),
        ),
    ],
)
def test_deleted_tenant_leaves_no_text_and_no_tombstone(start_cluster, table):
    cluster = start_cluster(*ARGUMENTS)
    create_programs(cluster.url, "p")
    url = f"{cluster.url}/v1/tenants/default"
    assert httpx.delete(url, timeout=TIMEOUT_S, trust_env=False).json()["deleted_program_count"]
    while httpx.delete(url, timeout=TIMEOUT_S, trust_env=False).status_code == 202:
        pass
    cluster.stop()
    with closing(sqlite3.connect(cluster.data_dir / "store-0" / DATABASE_FILE_NAME)) as store:
        assert store.execute(f"SELECT count(*) FROM {table}").fetchall() == [(0,)]


def test_restore_of_a_read_only_backup_is_writable(tmp_path):
    backup_dir, copy_dir = tmp_path / "backup", tmp_path / "copy"
    (backup_dir / "store-0").mkdir(parents=True)
    (backup_dir / "store-0" / DATABASE_FILE_NAME).touch()
    write_manifest(backup_dir)
    for path in backup_dir.rglob("*"):
        path.chmod(0o500 if path.is_dir() else 0o400)
    copy_verified(backup_dir, copy_dir)
    assert [path.stat().st_mode & 0o777 for path in sorted(copy_dir.rglob("*"))] == [0o700, 0o600]
