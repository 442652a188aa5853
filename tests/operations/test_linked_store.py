"""A store directory can be a symbolic link to another disk."""

import pytest

from plas.deploy.retired_stores import delete_stores


@pytest.mark.xfail(strict=True, raises=OSError, reason="`rmtree` rejects a symbolic link")
def test_retired_store_behind_a_link_is_deleted(tmp_path):
    database_path = tmp_path / "disk" / "store.sqlite"
    database_path.parent.mkdir()
    database_path.touch()
    (tmp_path / "store-1").symlink_to(database_path.parent)
    delete_stores(tmp_path, {1})
    assert not database_path.exists()
