"""A restored cluster starts with the settings file of the cluster that it replaces."""

from plas.deploy.data_directory import read_identity
from tests.operations.helpers import AUTH_TABLE, run_plas, write_settings


def test_table_of_a_tenant_that_came_and_went_since_the_backup(start_cluster, tmp_path):
    arguments = ("--engines", 1, "--config", write_settings(tmp_path, AUTH_TABLE))
    cluster = start_cluster(*arguments)
    run_plas("backup", "--data-dir", cluster.data_dir, tmp_path / "b").check_returncode()
    for auth_table in ('[auth]\noperator_keys = ["o"]\napi_keys = {k = "later"}\n', AUTH_TABLE):
        write_settings(tmp_path, f"{auth_table}[tenants.later]\n")
        run_plas("reload", "--data-dir", cluster.data_dir).check_returncode()
    run_plas("restore", tmp_path / "b", "--data-dir", tmp_path / "copy").check_returncode()
    assert start_cluster(*arguments, "--data-dir", tmp_path / "copy").url
    assert not read_identity(tmp_path / "copy").is_restored  # Later starts check new tables.
