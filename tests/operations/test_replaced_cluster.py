"""`plas restore --replace` marks each kind of store, so the nodes that keep running use it."""

import pytest

from tests.engine.helpers import wait_until
from tests.operations.helpers import PLAS, get_status, run_plas
from tests.operations.test_copies import create_programs, list_statuses


@pytest.mark.parametrize("store", ["sqlite", "postgres"])
def test_running_engine_host_joins_the_restored_cluster(
    start_cluster, start_process, tmp_path, store
):
    cluster = start_cluster("--engines", 1, "--time-scale", 20, "--store", store)
    arguments = ("--config", cluster.config_path, "--name", "extra", "--engines", 1)
    host = start_process(*PLAS, "engine", *arguments, "--drain-timeout-s", 1)
    wait_until(lambda: get_status(cluster.url)["engine_count"] == 2)
    old_ids = create_programs(cluster.url, "old")
    run_plas("backup", "--data-dir", cluster.data_dir, tmp_path / "backup").check_returncode()
    cluster.start()
    wait_until(lambda: get_status(cluster.url)["engine_count"] == 2)
    lost_ids = create_programs(cluster.url, "lost")
    cluster.stop()
    cluster.data_dir.rename(tmp_path / "original")
    result = run_plas("restore", "--replace", "--data-dir", cluster.data_dir, tmp_path / "backup")
    result.check_returncode()
    cluster.start()
    wait_until(lambda: get_status(cluster.url)["engine_count"] == 2)
    assert [list_statuses(cluster.url, ids) for ids in (old_ids, lost_ids)] == [{200}, {404}]
    assert host.poll() is None
