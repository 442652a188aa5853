"""`plas backup`, `plas restore` and `plas store --backup-to`."""

import resource
import secrets

import httpx
import pytest

from plas.client import CallRequest, Client, Simulation
from plas.deploy.backup import back_up_store
from plas.deploy.local import LocalCluster
from tests.operations.helpers import run_plas
from tests.store.upgrade.fixtures import unpack_fixture


def run_call(client, program_id, text, parent=None):
    """The output is long enough for checkpoints, which put it into the log."""
    messages = [{"role": "user", "content": text}]
    request = CallRequest(messages, parent, simulation=Simulation(600))
    return client.run_call(program_id, "second" if parent else "first", request)


def read_error(*arguments, **options):
    result = run_plas(*arguments, **options)
    assert result.returncode == 2, result.stderr
    return result.stderr


def find_texts(directory, texts):
    contents = [path.read_bytes() for path in directory.rglob("*") if path.is_file()]
    return [text for text in texts if any(text.encode() in content for content in contents)]


@pytest.mark.parametrize(("store", "cell_count"), [("sqlite", 2), ("postgres", 1)])
def test_restored_cluster_has_the_results_and_no_deleted_text(
    start_cluster, tmp_path, store, cell_count
):
    arguments = ("--engines", 2, "--time-scale", 20)
    cluster = start_cluster("--store", store, *arguments)
    prompts = {name: secrets.token_hex(16) for name in ("deleted", "a", "b", "c", "d")}
    backup_dir, restored_dir = tmp_path / "backup", tmp_path / "restored"
    with Client(cluster.url) as client:
        calls = {name: run_call(client, name, text) for name, text in prompts.items()}
        if cell_count > 1:
            run_plas(
                "resize", "--data-dir", cluster.data_dir, "--cells", cell_count
            ).check_returncode()
        client.delete_program("deleted")
    run_plas("backup", "--data-dir", cluster.data_dir, backup_dir).check_returncode()
    cluster.stop()
    output = calls.pop("deleted").output.content
    texts = [prompts["a"], prompts["deleted"], output[:60], output[-60:]]
    assert find_texts(backup_dir, texts) == [prompts["a"]]
    assert backup_dir.stat().st_mode & 0o077 == 0

    run_plas("restore", backup_dir, "--data-dir", restored_dir).check_returncode()
    with LocalCluster(restored_dir, *arguments) as restored, Client(restored.url) as client:
        for name, call in calls.items():
            assert run_call(client, name, prompts[name]) == call
            assert run_call(client, name, "next", "first").status == "completed"
        assert httpx.get(f"{restored.url}/v1/programs/deleted", trust_env=False).status_code == 410


def test_no_mistake_starts_an_empty_store_or_overwrites_data(start_cluster, tmp_path):
    cluster = start_cluster("--engines", 1)
    backups_dir = tmp_path / "backups"
    backup_dir, store_backup_dir = backups_dir / "cluster", backups_dir / "store"
    back_up = ("backup", "--data-dir", cluster.data_dir, backup_dir)
    run_store = ("store", "--config", cluster.config_path, "--data-dir")
    back_up_store = (*run_store, cluster.data_dir / "store-0", "--backup-to", store_backup_dir)
    for command in (back_up, back_up_store):
        error = read_error(
            *command, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (8192, 8192))
        )
        assert "cannot back up" in error
        assert list(backups_dir.iterdir()) == []
    for command in (back_up, back_up_store):
        run_plas(*command).check_returncode()
        assert "is not empty" in read_error(*command)
    assert "is not a data directory" in read_error("backup", "--data-dir", tmp_path, backup_dir)
    assert "holds one store" in read_error("up", "--port=0", "--data-dir", store_backup_dir)
    assert "holds a cluster" in read_error(*run_store, backup_dir)
    assert "is not empty" in read_error("restore", backup_dir, "--data-dir", cluster.data_dir)

    (backup_dir / "store-0" / "store.sqlite").write_bytes(b"")
    assert "is empty" in read_error(*run_store, backup_dir / "store-0")
    assert "after the backup" in read_error("restore", backup_dir, "--data-dir", tmp_path / "new")
    assert not (tmp_path / "new").exists()


def test_store_of_the_first_release_is_backed_up_before_its_migration(tmp_path):
    programs = {program["name"]: program for program in unpack_fixture(tmp_path)}
    back_up_store(None, 0, None, tmp_path / "store-0", tmp_path / "backup")
    texts = [programs[name]["results"][0]["output"]["content"] for name in ("live-0", "deleted-0")]
    texts += ["live-0 step 1", "deleted-0 step 1"]
    assert find_texts(tmp_path / "backup", texts) == texts[::2]
