"""`plas backup`, `plas restore` and `plas store --backup-to`."""

import logging
import random
import resource
import secrets
import sqlite3
from contextlib import closing
from functools import partial

import httpx
import msgspec
import pytest
from msgspec.structs import replace

from plas.admin.backup.commands import _finish_backup, back_up_store, restore_backup
from plas.admin.backup.directory import create_atomically
from plas.admin.backup.sets import CELL_FILE
from plas.client import CallRequest, Client, Simulation
from plas.deploy.data_directory import POSTGRES_SUBDIRECTORY, CellBackup, lock_cluster, read_json
from plas.deploy.local import LocalCluster
from plas.protocol.calls import DeleteProgram
from plas.protocol.moves import ExportProgram, Move, PurgeProgram, Redirect
from plas.protocol.routing import build_program_key
from plas.protocol.slots import CellEntry, Resize, build_initial_map, plan_assignment
from plas.runtime.config import ConfigError
from plas.scheduler.log.redaction import LogRedactor
from plas.scheduler.state.records import ImportPosition
from plas.store.interface import Batch, ProgramStatus
from tests.engine.helpers import wait_until
from tests.operations.helpers import run_plas
from tests.scheduler.guarded_shard import fail_over_with_map
from tests.scheduler.shard_harness import Harness
from tests.scheduler.test_returning_programs import send_request
from tests.store.upgrade.fixtures import unpack_fixture
from tests.store.writer import EMPTY_RECORD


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


def back_up_harness(harness, directory):
    with closing(harness.database), closing(sqlite3.connect(directory / "store.sqlite")) as store:
        harness.database._connection.backup(store)
    back_up_store(None, 0, None, directory, directory / "backup")
    return directory / "backup"


@pytest.mark.parametrize("seed", range(8))
def test_backup_erases_exactly_the_deleted_prompts_of_a_shared_commit(tmp_path, monkeypatch, seed):
    rng, harness = random.Random(seed), Harness()
    texts = {program_id: [] for program_id in "abcdef"}
    deleted_ids = ["a", *rng.sample("bcde", k=rng.randrange(4))]

    def submit_call(program_id, call_id):
        harness.program_id, text = program_id, rng.randbytes(16).hex()
        texts[program_id].append(text)
        harness.submit(call_id, content=text.encode() * rng.choice([1, 3000]))

    for program_id in texts:
        submit_call(program_id, "first")
    batches = harness.record_batches()
    with monkeypatch.context() as patch:
        patch.setattr(harness, "commit", lambda: None)
        for index, program_id in enumerate(rng.sample(list(texts) * 2, k=12)):
            submit_call(program_id, f"c{index}")
        for harness.program_id in deleted_ids:
            harness.send(DeleteProgram)
    harness.commit()
    all_texts = [text for items in texts.values() for text in items]
    assert any(texts["a"][-1].encode() in batch.prompts for batch in batches)
    expected = [text for key, items in texts.items() if key not in deleted_ids for text in items]
    assert find_texts(back_up_harness(harness, tmp_path), all_texts) == expected


def test_redaction_keeps_the_prompt_of_a_program_that_is_evicted_in_its_commit(monkeypatch):
    """PostgreSQL copies an evicted program's prompts from the log only later."""
    harness = Harness()
    for harness.program_id in ("deleted", "evicted"):
        harness.submit("c0", retains_prompt=True)
        harness.complete_all(outcome="failed")
    batches = harness.record_batches()
    with monkeypatch.context() as patch:
        patch.setattr(harness, "commit", lambda: None)
        harness.submit("c1", depends_on=("c0",), content=b"KEPT")  # Cancelled at once.
        harness.program_id = "deleted"
        harness.submit("c1", content=b"ERASED")
        harness.send(DeleteProgram)
        harness.shard.programs.evict_idle(0, harness.now)
    harness.commit()
    harness.database.close()
    batch, statuses = batches[0], {"t\x1fdeleted": ProgramStatus.DELETED}
    redactor = LogRedactor({"cell": 0, "schema_version": 6}, lambda _, key: statuses.get(key), list)
    assert (batch.prompts, len(batch.archived_prompts)) == (b"KEPTERASED", 2)
    assert redactor.redact_record(0, batch.number, batch.record, 10)[1] == [(4, 6)]


def test_redaction_keeps_the_prompt_of_a_call_that_is_exported_in_its_commit(monkeypatch):
    harness = Harness()
    for harness.program_id in ("deleted", "exported"):
        harness.submit("c0")
        harness.complete_all()
    batches, shard = harness.record_batches(), harness.shard
    with monkeypatch.context() as patch:
        patch.setattr(harness, "commit", lambda: None)
        harness.submit("c1", content=b"KEPT")
        program = shard.programs.live["t\x1fexported"]
        assert shard.lifecycle.hand_over_program(program, partial(Redirect, map_version=1), 0.0)
        harness.program_id = "deleted"
        harness.submit("c1", content=b"ERASED")
        harness.send(DeleteProgram)
    harness.commit()
    harness.database.close()
    batch, statuses = batches[0], {"t\x1fdeleted": ProgramStatus.DELETED}
    redactor = LogRedactor({"cell": 0, "schema_version": 6}, lambda _, key: statuses.get(key), list)
    assert batch.prompts == b"KEPTERASED"
    assert redactor.redact_record(0, batch.number, batch.record, 10)[1] == [(4, 6)]


def test_backup_erases_a_prompt_that_a_backup_by_an_earlier_release_has_left(tmp_path):
    """Release 0.2.0 left the prompt of a call whose commit also deleted its program."""
    unpack_fixture(tmp_path)
    with closing(sqlite3.connect(tmp_path / "store-0" / "store.sqlite")) as store, store:
        store.execute(
            "UPDATE log SET prompts = CAST(prompts || 'DELETED-TEXT' AS BLOB) WHERE chunk = 0"
        )
    back_up_store(None, 0, None, tmp_path / "store-0", tmp_path / "backup")
    assert find_texts(tmp_path / "backup", ["live-0 step 1", "DELETED-TEXT"]) == ["live-0 step 1"]


def test_restore_mark_follows_the_last_recovery_whatever_the_clock(tmp_path):
    slot_map = replace(build_initial_map([CellEntry(1)]), version=10**15)
    with create_atomically(tmp_path / "backup") as directory:
        (directory / POSTGRES_SUBDIRECTORY).mkdir(parents=True)
        (directory / POSTGRES_SUBDIRECTORY / "postgresql.auto.conf").touch()
        _finish_backup(directory, slot_map)
    restore_backup(tmp_path / "backup", tmp_path / "data")
    settings = (tmp_path / "data" / POSTGRES_SUBDIRECTORY / "postgresql.auto.conf").read_text()
    assert f"plas.restored_at_ms = '{10**15 + 1}'" in settings


def test_backup_has_no_text_of_a_partly_trimmed_commit(tmp_path):
    harness = Harness()
    harness.submit("c0", content=b"DELETED-TEXT" * 100_000)
    harness.send(DeleteProgram)
    store = harness.database
    [(epoch, number)] = store._execute("SELECT epoch, commit_number + 1 FROM shards")
    store.commit([Batch(0, epoch, number, number, number, EMPTY_RECORD)])
    while store._execute("SELECT 1 FROM log WHERE chunk = 0").fetchall():
        store._trim_log(0, 1)
    assert store._execute("SELECT 1 FROM log WHERE chunk > 0").fetchall()
    assert find_texts(back_up_harness(harness, tmp_path), ["DELETED-TEXT"]) == []


def test_backup_during_a_resize_has_the_programs_that_the_source_still_holds(tmp_path):
    harness, initial_map = Harness(), build_initial_map([CellEntry(1)])
    for harness.program_id in ("live", "exported", "purged"):
        harness.submit("c0", content=f"TEXT-{harness.program_id}".encode())
        harness.host.complete_next()
    cells, target = {1: CellEntry(1)}, plan_assignment(initial_map.assignment, {(1, 0): 1.0})
    slot_map = replace(initial_map, version=1, cells=initial_map.cells | cells, assignment=target)
    slot_map.resize = Resize(1, initial_map.assignment, cells, target, 1.0)
    harness.database.exchange_slot_map(1, msgspec.msgpack.encode(slot_map), 1)
    fail_over_with_map(harness, slot_map)
    for program_id in ("exported", "purged"):
        move = Move(build_program_key("t", program_id), 1, 1, (0, 0), (1, 0))
        send_request(harness, ExportProgram(-1, 0, move, 0, False))
    send_request(harness, PurgeProgram(-1, 0, move, import_number=7))
    fail_over_with_map(harness, slot_map)
    harness.commit()

    backup_dir = back_up_harness(harness, tmp_path)
    texts = ["TEXT-live", "TEXT-exported", "TEXT-purged"]
    assert find_texts(backup_dir, texts) == texts[:2]
    backup = read_json(backup_dir / CELL_FILE, CellBackup)
    assert backup.import_positions == [ImportPosition((1, 0), 1, 7)]
    assert backup.commit_numbers == [harness.shard.commit_number]


def test_restore_into_an_existing_directory_does_not_write_to_its_parent(tmp_path):
    backup_dir, data_dir = back_up_harness(Harness(), tmp_path), tmp_path / "state" / "plas"
    (data_dir / "lost+found").mkdir(parents=True)
    parent_time_ns = data_dir.parent.stat().st_mtime_ns
    restore_backup(backup_dir, data_dir)
    assert data_dir.parent.stat().st_mtime_ns == parent_time_ns
    assert {path.name for path in data_dir.iterdir()} == {"lost+found", "store.sqlite"}
    assert data_dir.stat().st_mode & 0o077 == 0


def test_unfinished_restore_reports_progress_and_cannot_be_started(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr("plas.runtime.progress.PROGRESS_INTERVAL_S", 0.01)
    caplog.set_level(logging.INFO, "plas")
    with pytest.raises(ConfigError, match="has not ended"), create_atomically(tmp_path) as staging:
        (staging / "store.sqlite").write_bytes(bytes(2_000_000))
        wait_until(lambda: "2 MB written" in caplog.text)
        with lock_cluster(tmp_path):
            pass
    assert list(tmp_path.iterdir()) == []
