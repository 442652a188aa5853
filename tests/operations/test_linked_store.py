"""A store directory can be a symbolic link to another disk."""

import shutil

import pytest

from plas.deploy import data_directory
from plas.deploy.local import LocalCluster
from plas.launcher import resize as local_resize
from plas.launcher.retired_stores import delete_stores, mark_stores
from plas.runtime.config import ConfigError
from tests.operations.test_resize import resize_cluster


@pytest.mark.parametrize(
    ("link_name", "store_names"),
    [
        ("store-1", ["store.sqlite", "store.sqlite-wal"]),
        ("store-1-2", ["member/postgres/PG_VERSION", "logs/patroni.log"]),
    ],
)
def test_only_the_retired_store_behind_a_link_is_deleted(tmp_path, link_name, store_names):
    disk = tmp_path / "disk"
    other_names = ["store.sqlite.old", "logs/a.log", "a/store.sqlite", "../store-1-old/a"]
    for path in (disk / name for name in store_names + other_names):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch()
    (tmp_path / link_name).symlink_to(disk)
    for _ in range(2):
        mark_stores(tmp_path, {1})
        delete_stores(tmp_path, {1})
    assert [name for name in store_names + other_names if (disk / name).exists()] == other_names
    assert not (tmp_path / link_name).is_symlink()


def test_running_store_behind_the_link_of_a_retired_one_is_kept(tmp_path, monkeypatch):
    monkeypatch.setattr(data_directory, "LOCK_TIMEOUT_S", 0.0)
    database_path = tmp_path / "disk" / "store.sqlite"
    (tmp_path / "store-1").symlink_to(database_path.parent)
    with data_directory.lock_cluster(database_path.parent):
        database_path.touch()
        mark_stores(tmp_path, {1})
        with pytest.raises(ConfigError, match="is in use"):
            delete_stores(tmp_path, {1})
    assert database_path.exists()


def link_database(data_dir):
    database_path = data_dir / "disk" / "store.sqlite"
    database_path.parent.mkdir()
    database_path.touch()
    (data_dir / "store-1").symlink_to(database_path.parent)
    return database_path


def test_link_of_a_cell_that_has_not_run_since_its_retirement_is_not_followed(tmp_path):
    database_path = link_database(tmp_path)
    delete_stores(tmp_path, {1})
    assert database_path.exists() and not (tmp_path / "store-1").is_symlink()


@pytest.mark.parametrize("is_reused", [False, True])
def test_repeat_of_an_interrupted_shrink_deletes_a_linked_store_unless_it_has_run_since(
    start_cluster, tmp_path, monkeypatch, is_reused
):
    def interrupt_deletion(*_arguments):
        raise InterruptedError

    def move_store_to_disk(cluster):
        cluster.stop()
        for path in disk.glob("store.sqlite*"):
            path.unlink()
        shutil.copytree(store_dir := cluster.data_dir / "store-1", disk, dirs_exist_ok=True)
        shutil.rmtree(store_dir)
        store_dir.symlink_to(disk)
        cluster.start()

    cluster, disk = start_cluster("--engines=2", "--cells=2"), tmp_path / "disk"
    move_store_to_disk(cluster)
    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(local_resize, "delete_stores", interrupt_deletion)
        local_resize.resize_local_cluster(cluster.data_dir, None, 1, None, None, None)
    if is_reused:
        with LocalCluster(tmp_path / "other", "--engines=2", "--cells=2") as other:
            move_store_to_disk(other)
    resize_cluster(cluster.data_dir, "--cells", 1)
    assert (disk / "store.sqlite").exists() == is_reused
