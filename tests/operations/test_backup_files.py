"""What the files of a backup hold, and what a restore needs of them."""

import shutil
from pathlib import Path

from plas.deploy.local import LocalCluster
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
