"""A store directory can be a symbolic link to another disk."""

import pytest

from plas.deploy import data_directory
from plas.launcher.retired_stores import delete_stores
from plas.runtime.config import ConfigError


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
        delete_stores(tmp_path, {1}, stopped_cells={1})
    assert [name for name in store_names + other_names if (disk / name).exists()] == other_names
    assert not (tmp_path / link_name).is_symlink()


def test_running_store_behind_the_link_of_a_retired_one_is_kept(tmp_path, monkeypatch):
    monkeypatch.setattr(data_directory, "LOCK_TIMEOUT_S", 0.0)
    database_path = tmp_path / "disk" / "store.sqlite"
    (tmp_path / "store-1").symlink_to(database_path.parent)
    with data_directory.lock_cluster(database_path.parent):
        database_path.touch()
        with pytest.raises(ConfigError, match="is in use"):
            delete_stores(tmp_path, {1}, stopped_cells={1})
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it could be another cluster's")
def test_linked_store_is_deleted_by_the_repeat_of_an_interrupted_resize(tmp_path):
    database_path = link_database(tmp_path)
    delete_stores(tmp_path, {1})
    assert not database_path.exists()
