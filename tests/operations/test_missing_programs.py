"""A start with, or a resize to, a store that cannot run changes nothing."""

from plas.deploy.local import LocalCluster
from tests.operations.helpers import run_plas


def test_resize_to_postgres_is_rejected_without_its_programs(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))
    cluster = start_cluster("--engines", 1)
    result = run_plas("resize", "--data-dir", cluster.data_dir, "--store", "postgres")
    assert result.returncode == 2 and "requires `initdb` on PATH" in result.stderr
    cluster.start()


def test_first_start_without_postgres_stores_no_cell(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))
    cluster = LocalCluster(tmp_path / "cluster", "--engines", 1)
    result = run_plas("up", "--data-dir", cluster.data_dir, "--port", 0, "--store", "postgres")
    with cluster:
        assert result.returncode == 2 and "requires `initdb` on PATH" in result.stderr
