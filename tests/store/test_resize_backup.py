"""A backup of real processes whose resize has moved only some programs."""

import secrets
from itertools import count

import httpx
import pytest

from plas.admin import resize
from plas.client import Client
from plas.deploy.local import LocalCluster
from plas.launcher.resize import resize_local_cluster
from tests.operations.helpers import run_plas
from tests.store.test_backup import find_texts, read_error, run_call

ARGUMENTS = ("--engines", 2, "--time-scale", 20)


def resize_partly(data_dir, monkeypatch, store):
    """Reassign every slot to a new cell, and move and purge only three programs."""
    move_program, move_indexes = resize.move_program, count()

    async def move_or_interrupt(*arguments):
        if next(move_indexes) >= 3:
            raise InterruptedError
        return await move_program(*arguments)

    with monkeypatch.context() as patch, pytest.raises((InterruptedError, ExceptionGroup)):
        patch.setattr(resize, "move_program", move_or_interrupt)
        patch.setattr(resize, "CONCURRENT_MOVES_PER_SHARD", 1)
        resize_local_cluster(data_dir, None, 1, None, None, store)


@pytest.mark.parametrize(("source", "target"), [("sqlite", "postgres"), ("postgres", "sqlite")])
def test_backup_during_a_resize_has_every_result(
    start_cluster, tmp_path, monkeypatch, source, target
):
    cluster = start_cluster("--store", source, *ARGUMENTS)
    prompts = {name: secrets.token_hex(16) for name in "abcdefgh"}
    backup_dir, restored_dir = tmp_path / "backup", tmp_path / "restored"
    with Client(cluster.url) as client:
        calls = {name: run_call(client, name, text) for name, text in prompts.items()}
    resize_partly(cluster.data_dir, monkeypatch, target)
    with Client(cluster.url) as client:
        for name in "ah":  # The sweep has purged only the first one.
            assert run_call(client, name, prompts[name]) == calls.pop(name)
            client.delete_program(name)
    run_plas("backup", "--data-dir", cluster.data_dir, backup_dir).check_returncode()
    cluster.stop()
    assert find_texts(backup_dir, [prompts[name] for name in "abgh"]) == [
        prompts["b"],
        prompts["g"],
    ]

    run_plas("restore", backup_dir, "--data-dir", restored_dir).check_returncode()
    with LocalCluster(restored_dir, *ARGUMENTS) as restored, Client(restored.url) as client:
        assert run_call(client, "g", prompts["g"]) == calls["g"]
        run_plas("resize", "--data-dir", restored_dir, "--cells", 2).check_returncode()
        for name, call in calls.items():
            assert run_call(client, name, prompts[name]) == call
            assert run_call(client, name, "next", "first").status == "completed"
        for name in "ah":
            url = f"{restored.url}/v1/programs/{name}"
            assert httpx.get(url, trust_env=False).status_code == 410


def test_backup_of_a_target_must_follow_that_of_its_source(start_cluster, tmp_path, monkeypatch):
    def back_up_cell(cell, name):
        arguments = ("--cell", cell, "--data-dir", cluster.data_dir / f"store-{cell}")
        run_plas(*run_store, *arguments, "--backup-to", tmp_path / name).check_returncode()
        return tmp_path / name

    async def back_up_and_move(*arguments):
        if not early_dirs:
            early_dirs.append(back_up_cell(1, "early"))
        return await move_program(*arguments)

    async def interrupt(*_arguments, **_options):
        raise InterruptedError

    cluster, move_program, early_dirs = start_cluster(*ARGUMENTS), resize.move_program, []
    run_store = ("store", "--config", cluster.config_path)
    with Client(cluster.url) as client:
        for index in range(12):
            run_call(client, f"p{index}", "text")
    monkeypatch.setattr(resize, "move_program", back_up_and_move)
    monkeypatch.setattr(resize.Coordinator, "_spread_map", interrupt)
    with pytest.raises(InterruptedError):
        resize_local_cluster(cluster.data_dir, None, 2, None, None, None)
    source_dir, target_dir = back_up_cell(0, "source"), back_up_cell(1, "target")
    check_backups = (*run_store, "--check-backups")
    assert "backup of cell 1 lacks" in read_error(*check_backups, source_dir, *early_dirs)
    assert "lack cell 0" in read_error(*check_backups, target_dir)
    run_plas(*check_backups, source_dir, target_dir).check_returncode()
