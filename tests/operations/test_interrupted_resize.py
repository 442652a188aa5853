"""Backups and restarts after a resize that changed the processes, but not yet the slot map."""

import json

import pytest

from plas.admin.backup.directory import write_manifest
from plas.deploy.data_directory import read_identity
from plas.deploy.local import LocalCluster
from plas.launcher import resize as local_resize
from tests.operations.helpers import run_plas
from tests.operations.test_copies import ARGUMENTS, create_programs, list_statuses
from tests.operations.test_resize import list_shards, resize_cluster


def interrupt_resize(data_dir, cell_count, monkeypatch):
    async def raise_interruption(*_arguments):
        raise InterruptedError

    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(local_resize, "_move_data", raise_interruption)
        local_resize.resize_local_cluster(data_dir, None, cell_count, None, None, None)


@pytest.mark.parametrize(("initial_count", "target_count"), [(2, 1), (1, 2)])
def test_backup_and_restart_follow_the_slot_map(
    start_cluster, tmp_path, monkeypatch, initial_count, target_count
):
    cluster = start_cluster(*ARGUMENTS, "--cells", initial_count, "--schedulers", 2)
    backup_dir, copy_dir = tmp_path / "backup", tmp_path / "copy"
    program_ids = create_programs(cluster.url, "p")
    interrupt_resize(cluster.data_dir, target_count, monkeypatch)
    run_plas("backup", "--data-dir", cluster.data_dir, backup_dir).check_returncode()

    cluster.start()
    resize_cluster(cluster.data_dir, "--cells", target_count)
    cluster.start()
    assert len(list_shards(cluster.url)) == target_count
    assert list_statuses(cluster.url, program_ids) == {200}
    cluster.stop()
    assert not any("peer has" in path.read_text() for path in cluster.data_dir.glob("logs/*"))

    run_plas("restore", backup_dir, "--data-dir", copy_dir).check_returncode()
    assert sum(size.shard_count for size in read_identity(copy_dir).cell_sizes) == initial_count
    with LocalCluster(copy_dir, *ARGUMENTS) as copy:
        assert list_statuses(copy.url, program_ids) == {200}


def test_restore_rejects_a_released_backup_that_omits_a_retiring_cell(start_cluster, tmp_path):
    cluster, backup_dir = start_cluster("--engines", 1), tmp_path / "backup"
    run_plas("backup", "--data-dir", cluster.data_dir, backup_dir).check_returncode()
    identity = json.loads((backup_dir / "identity.json").read_text())
    identity["cell_sizes"].append(
        {"store_kind": "sqlite", "shard_count": 0, "engine_count": 1, "target_engine_count": 0}
    )
    (backup_dir / "identity.json").write_text(json.dumps(identity))
    (backup_dir / "backup.json").unlink()
    write_manifest(backup_dir)
    result = run_plas("restore", backup_dir, "--data-dir", tmp_path / "copy")
    assert (result.returncode, "lacks the store of cell 1" in result.stderr) == (2, True)
    assert not (tmp_path / "copy").exists()
