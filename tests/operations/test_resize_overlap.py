"""Reloads that overlap a resize of `plas up` lose no cell, and block neither command."""

import os
import signal

import pytest
from msgspec.structs import replace

from plas.admin import resize
from plas.deploy.data_directory import IDENTITY_FILE, read_identity, read_process_list
from plas.launcher import resize as local_resize
from plas.launcher.reload_status import request_reload
from plas.launcher.resize import resize_local_cluster
from plas.runtime.config import ConfigError, load_config
from tests.engine.helpers import wait_until
from tests.operations.helpers import PLAS, get_response, get_status, run_plas, write_settings
from tests.operations.test_copies import ARGUMENTS, create_programs, list_statuses
from tests.operations.test_resize import resize_cluster


def list_model_names(cluster):
    return [model["name"] for model in get_status(cluster.url)["models"]]


def list_configured_models(cluster):
    return load_config(cluster.config_path).list_model_names()


def test_no_store_is_deleted_while_the_slot_map_has_its_cell(start_cluster, monkeypatch):
    cluster = start_cluster(*ARGUMENTS, "--cells", 2)
    program_ids = create_programs(cluster.url, "p")
    stale_config = load_config(cluster.config_path)
    monkeypatch.setattr(local_resize, "load_config", lambda _path: stale_config)
    with pytest.raises(ConfigError, match="cell 1 has 1 shards in the slot map"):
        resize_local_cluster(cluster.data_dir, None, 1, None, None, None)
    assert (cluster.data_dir / "store-1").exists()
    assert list_statuses(cluster.url, program_ids) == {200}


def test_model_added_while_a_resize_plans_its_sizes_gets_engines(
    start_cluster, tmp_path, monkeypatch
):
    cluster = start_cluster(*ARGUMENTS, "--config", write_settings(tmp_path, "[models.large]"))
    plan_cell_sizes = local_resize.plan_cell_sizes

    def add_model_and_plan(*arguments):
        write_settings(tmp_path, "[models.large]\n[models.small]")
        request_reload(cluster.data_dir)
        return plan_cell_sizes(*arguments)

    monkeypatch.setattr(local_resize, "plan_cell_sizes", add_model_and_plan)
    resize_local_cluster(cluster.data_dir, None, 2, None, None, None)
    sizes = read_identity(cluster.data_dir).cell_sizes
    assert [list(size.model_engine_counts) for size in sizes] == [["large", "small"]] * 2


def test_rejected_size_never_reaches_the_identity(start_cluster):
    cluster = start_cluster(*ARGUMENTS, "--engine-hosts", 4)
    identity_path = cluster.data_dir / IDENTITY_FILE
    written_at = identity_path.stat().st_mtime_ns
    sizes = read_identity(cluster.data_dir).cell_sizes
    with pytest.raises(ConfigError, match="below the number of cells"):
        local_resize.request_sizes(cluster.data_dir, sizes, [replace(sizes[0], engine_count=0)] * 9)
    assert identity_path.stat().st_mtime_ns == written_at


@pytest.mark.parametrize("interrupted_step", ["_plan_target", "_finish_resize"])
def test_interrupted_resize_ends_after_a_model_was_added(
    start_cluster, start_process, tmp_path, monkeypatch, interrupted_step
):
    async def raise_interruption(*_arguments):
        raise InterruptedError

    cluster = start_cluster(*ARGUMENTS, "--config", write_settings(tmp_path, "[models.large]"))
    program_ids = create_programs(cluster.url, "p")
    monkeypatch.setattr(resize.Coordinator, interrupted_step, raise_interruption)
    with pytest.raises(InterruptedError):
        resize_local_cluster(cluster.data_dir, None, None, 2, None, None)
    cluster.stop()
    path = write_settings(tmp_path, "[models.large]\n[models.small]")
    start_process(
        *PLAS, "up", "--port=0", "--data-dir", cluster.data_dir, "--config", path, *ARGUMENTS
    )
    wait_until(lambda: cluster.read_processes())
    resize_cluster(cluster.data_dir, "--shards", 2)
    cluster.url = read_process_list(cluster.data_dir).url
    wait_until(lambda: list_model_names(cluster) == ["large", "small"])
    wait_until(lambda: list_statuses(cluster.url, program_ids) == {200})
    run_plas("backup", "--data-dir", cluster.data_dir, tmp_path / "backup").check_returncode()


def test_model_added_and_removed_during_a_resize_is_retired(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(*ARGUMENTS, "--config", write_settings(tmp_path, "[models.large]"))
    finish_resize = resize.Coordinator._finish_resize

    async def change_models_and_finish(*arguments):
        if list_configured_models(cluster) == ["large"]:
            write_settings(tmp_path, "[models.large]\n[models.small]")
            os.kill(cluster.pid, signal.SIGHUP)
            wait_until(lambda: list_configured_models(cluster) == ["large", "small"])
            write_settings(tmp_path, "[models.large]")
            os.kill(cluster.pid, signal.SIGHUP)
        await finish_resize(*arguments)

    monkeypatch.setattr(resize.Coordinator, "_finish_resize", change_models_and_finish)
    resize_local_cluster(cluster.data_dir, None, 2, None, None, None)
    assert list_configured_models(cluster) == ["large", "small"]
    wait_until(lambda: list_model_names(cluster) == ["large", "small"])
    wait_until(lambda: get_response(f"{cluster.url}/v1/usage").status_code == 200)
    run_plas("backup", "--data-dir", cluster.data_dir, tmp_path / "backup").check_returncode()
