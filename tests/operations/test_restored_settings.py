"""A restored cluster starts with the settings file of the cluster that it replaces."""

from plas.deploy.data_directory import CellSize, Identity, read_identity
from plas.launcher.models import ModelOptions, assign_models
from plas.runtime.config import ModelSettings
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


def test_table_of_a_model_that_was_added_and_retired_since_the_backup(start_cluster, tmp_path):
    arguments = ("--engines", 1, "--config", write_settings(tmp_path, "[models.large]\n"))
    cluster, copy_dir = start_cluster(*arguments), tmp_path / "copy"
    run_plas("backup", "--data-dir", cluster.data_dir, tmp_path / "b").check_returncode()
    run_plas("restore", tmp_path / "b", "--data-dir", copy_dir).check_returncode()
    write_settings(tmp_path, "[models.large]\n[models.canary]\nretired = true\n")
    assert start_cluster(*arguments, "--data-dir", copy_dir).url
    run_plas("reload", "--data-dir", copy_dir).check_returncode()
    write_settings(tmp_path, "[models.large]\n[models.misspelled]\nretired = true\n")
    assert "has never served" in run_plas("reload", "--data-dir", copy_dir).stderr


def test_table_of_the_retired_model_of_an_earlier_release():
    cell = CellSize("sqlite", 1, 1, 1)
    identity = Identity(1, 1, "sqlite", "", "", cell_sizes=[cell], is_restored=True)
    listed = {"old": ModelSettings(retired=True), "new": ModelSettings()}
    assign_models(identity, ModelOptions(["url"], None, listed, {"url": ["new"]}), is_new=False)
    assert identity.served_models == []  # The running cluster reports the stored model.
