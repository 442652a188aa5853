"""A resize to a store that cannot run changes nothing."""

from tests.operations.helpers import run_plas


def test_resize_to_postgres_is_rejected_without_its_programs(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))
    cluster = start_cluster("--engines", 1)
    result = run_plas("resize", "--data-dir", cluster.data_dir, "--store", "postgres")
    assert result.returncode == 2 and "requires `initdb` on PATH" in result.stderr
    cluster.start()
