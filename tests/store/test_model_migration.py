"""Fleets of releases 0.3.0 and 0.4.0 with several models, whose programs have a part in each."""

import json
import sqlite3
import subprocess
import tarfile
from contextlib import ExitStack, closing, contextmanager
from datetime import date, timedelta
from itertools import count
from pathlib import Path

import httpx
import pytest
import uvloop

from plas.admin.migration import offline_shard
from plas.admin.migration.fleet import migrate_fleet
from plas.admin.migration.programs import ProgramMigration
from plas.admin.recover import RecoveryOptions
from plas.deploy.local import LocalCluster
from plas.runtime.children import PLAS_COMMAND
from plas.runtime.config import ConfigError, load_config
from plas.runtime.ports import PortReservations
from tests.operations.helpers import run_plas
from tests.operations.test_resize import resize_cluster
from tests.store.postgres_server import PostgresServer
from tests.store.test_upgrade import BACK_ENDS
from tests.store.upgrade.fixtures import unpack_fixture
from tests.store.upgrade.model_settings import LAST_SETTINGS, UP_ARGUMENTS

RELEASES = ["0.3.0", "0.4.0"]
DELETED_CALLS = [("without-large", "in-large"), ("without-small", "in-small")]


@contextmanager
def start_cluster(data_dir, *arguments):
    settings_path = data_dir.with_name("settings.toml")
    settings_path.write_text(LAST_SETTINGS)
    with (
        LocalCluster(data_dir, *UP_ARGUMENTS, "--config", settings_path, *arguments) as cluster,
        httpx.Client(base_url=cluster.url, timeout=60, trust_env=False) as client,
    ):
        yield client


def submit_call(client, program_id, call_id, **fields):
    body = {"messages": [{"role": "user", "content": "more"}], "max_tokens": 8} | fields
    return client.put(f"/v1/programs/{program_id}/calls/{call_id}?wait_s=60", json=body)


def get_usage(body):
    [tenant] = body["tenants"]
    return {item["model"]: (item["call_count"], item["output_tokens"]) for item in tenant["models"]}


def get_content(body):
    """Return what a response has in common with that of an earlier release."""
    if "choices" in body:
        return body["id"], body["model"], body["choices"][0]["message"]["content"]
    if "call_id" in body:
        return body["call_id"], body["model"], body["output"], body["usage"]
    return body["id"], body["model"], body["output"][0]["content"][0]["text"]


def check_stored_calls(client, programs):
    """Every repeated request gets its first result, or else 410."""
    for name, exchanges in programs.items():
        for exchange in exchanges:
            request, expected = exchange["request"], exchange["response"]
            response = client.request(**request)
            if name.endswith("-deleted") or (name, expected.get("call_id")) in DELETED_CALLS:
                assert response.status_code == 410, (name, response.text)
            elif expected.get("status") not in ("waiting", "running"):
                assert response.status_code == 200, (name, response.text)
                assert get_content(response.json()) == get_content(expected), name
                if "call_id" in expected:
                    path = request["url"].partition("?")[0]
                    stored = client.get(path, params={"model": expected["model"]}).json()
                    assert get_content(stored) == get_content(expected), name


def check_sequences(client, programs):
    for name, exchanges in programs.items():
        if name.startswith(("mixed", "duplicate", "rollout")) and not name.endswith("-deleted"):
            results = client.get(f"/v1/programs/{name}/results").json()["results"]
            expected = [exchange["response"] for exchange in exchanges]
            assert list(map(get_content, results)) == list(map(get_content, expected)), name
            assert [call["sequence"] for call in results] == list(range(1, len(expected) + 1))
            program = client.get(f"/v1/programs/{name}").json()
            output_tokens = sum(call["usage"]["output_tokens"] for call in expected)
            assert program["attained_service"]["decode_tokens"] == output_tokens


def check_open_calls(client):
    for model in ("large", "small"):
        path = f"/v1/programs/open/calls/waiting-{model}?wait_s=60"
        waiting = client.get(path).json()
        running = client.get(f"/v1/programs/open/calls/running?model={model}").json()
        assert (running["call_id"], running["model"]) == ("running", model)
        assert (waiting["status"], waiting["model"]) == ("completed", model)
        assert waiting["usage"]["prompt_tokens"] > running["usage"]["output_tokens"] == 3000


def check_continuations(client, programs):
    for state in ("idle", "live"):
        for call_id, parent in (("c2", "mixed"), ("c1", "small"), ("c0", "retired")):
            name = f"{parent}-{state}"
            call = submit_call(client, name, "next", parent=call_id, model="large").json()
            prompt_tokens = programs[name][int(call_id[1])]["response"]["usage"]["prompt_tokens"]
            assert call["usage"]["prompt_tokens"] > prompt_tokens
            assert call["sequence"] == len(programs[name]) + 1
        assert submit_call(client, f"small-{state}", "unnamed").json()["model"] == "small"
        ambiguous = client.get(f"/v1/programs/duplicate-{state}/calls/c0")
        assert ambiguous.json()["error"]["code"] == "model_required"
        # Another model's response needs the stored text of the whole chain.
        last_response = programs[f"responses-{state}"][-1]["response"]
        body = {"model": "large", "input": "more", "previous_response_id": last_response["id"]}
        usage = client.post("/v1/responses", json=body).raise_for_status().json()["usage"]
        assert usage["input_tokens"] > last_response["usage"]["input_tokens"]
    assert submit_call(client, "mixed-finished", "next", model="small").status_code == 422
    for name in ("without-large", "without-small", "ended-large", "ended-small"):
        model = "small" if name.endswith("large") else "large"
        assert submit_call(client, name, "next", parent=f"in-{model}").json()["model"] == model


def check_fleet(client, description):
    programs, expected_usage = description["programs"], get_usage(description["usage"])
    if "open" in programs:
        check_open_calls(client)
        for model in ("large", "small"):
            call_count, output_tokens = expected_usage[model]
            expected_usage[model] = call_count + 2, output_tokens + 3008
    check_stored_calls(client, programs)
    check_sequences(client, programs)
    assert get_usage(client.get("/v1/usage").json()) == expected_usage
    dated_url = f"/v1/usage?start_date={date.today() - timedelta(2)}"
    dated_models = ("large", "small") if "open" in programs else ()  # Earlier work has no day.
    assert get_usage(client.get(dated_url).json()) == dict.fromkeys(dated_models, (2, 3008))
    check_continuations(client, programs)


@pytest.mark.parametrize("back_end", BACK_ENDS)
@pytest.mark.parametrize("release", RELEASES)
def test_plas_up_migrates_a_killed_fleet(tmp_path, release, back_end):
    data_dir = tmp_path / "cluster"
    with ExitStack() as stack:
        postgres = stack.enter_context(PostgresServer(tmp_path)) if back_end != "sqlite" else None
        description = unpack_fixture(data_dir, postgres, f"models-{release}-")
        arguments = ["--store", postgres.url] if postgres else []
        with start_cluster(data_dir, *arguments) as client:
            check_fleet(client, description)
        assert [path.name for path in data_dir.glob("store-*")] == ["store-0"] * (not postgres)
        with start_cluster(data_dir, *arguments) as client:
            resize_cluster(data_dir, "--shards", 1)
            check_stored_calls(client, description["programs"])


@pytest.mark.parametrize("release", RELEASES)
def test_each_model_keeps_its_call_with_one_id_under_one_root(tmp_path, release):
    data_dir = tmp_path / "cluster"
    programs = unpack_fixture(data_dir, prefix=f"duplicates-{release}-")["programs"]
    stored = {name: calls for name, calls in programs.items() if not name.endswith("-deleted")}
    for shard_count in (1, 2):
        with start_cluster(data_dir) as client:
            check_stored_calls(client, stored)
            for exchange in stored["session-idle-without-large-small"]:
                request = exchange["request"]
                content = request["content"].replace('"model": "small"', '"model": "haiku"')
                if request["headers"]["Idempotency-Key"] == "other-body":
                    response = client.request(**request | {"content": content}).raise_for_status()
                    assert get_content(response.json()) == get_content(exchange["response"])
            resize_cluster(data_dir, "--shards", shard_count)
            check_stored_calls(client, stored)
            usage = get_usage(client.get("/v1/usage").json())
            for name, exchanges in programs.items():
                for request in (exchange["request"] for exchange in exchanges):
                    if name in stored:
                        request = request | {"content": request["content"].replace("8", "9")}
                    assert client.request(**request).status_code in (410, 422), name
            assert get_usage(client.get("/v1/usage").json()) == usage


def test_new_directory_migrates_the_fleet_of_an_external_database(tmp_path):
    with PostgresServer(tmp_path) as postgres:
        description = unpack_fixture(tmp_path / "lost", postgres, "models-0.4.0-")
        data_dir, config_path = tmp_path / "cluster", tmp_path / "cluster" / "cluster.toml"
        with (
            pytest.raises(ConfigError, match="--adopt"),
            start_cluster(data_dir, "--store", postgres.url),
        ):
            pass
        for cell in range(3):
            run_plas("store", "--config", config_path, "--cell", cell, "--adopt").check_returncode()
        with start_cluster(data_dir, "--store", postgres.url) as client:
            check_sequences(client, description["programs"])


def test_migration_keeps_an_interrupted_resize_open(tmp_path):
    description = unpack_fixture(tmp_path / "cluster", prefix="resizing-0.4.0-")
    with start_cluster(tmp_path / "cluster") as client:
        check_fleet(client, description)
        resize_cluster(tmp_path / "cluster", "--shards", 1)
        check_stored_calls(client, description["programs"])


@pytest.mark.parametrize("release", RELEASES)
def test_backup_is_restored_and_migrated(tmp_path, release):
    path = Path(__file__).with_name("upgrade") / f"backup-{release}-sqlite.tar.xz"
    with tarfile.open(path) as archive:
        archive.extractall(tmp_path, filter="data")
    run_plas("restore", tmp_path / "backup", "--data-dir", tmp_path / "cluster").check_returncode()
    with start_cluster(tmp_path / "cluster") as client:
        check_fleet(client, json.loads((tmp_path / "programs.json").read_text()))


@contextmanager
def run_stores(data_dir):
    """Start each store by itself, and yield the path of the fleet's configuration."""
    config_path, identity = data_dir / "roles.toml", (data_dir / "identity.json").read_text()
    with ExitStack() as stack:
        ports = stack.enter_context(PortReservations())
        scheduler_address, *addresses = (
            f"127.0.0.1:{ports.allocate_port('127.0.0.1', None)}" for _ in range(4)
        )
        config_path.write_text(
            f'secret = "{json.loads(identity)["secret"]}"\nshard_count = 2\n'
            + "".join(
                f'[[cells]]\nstore = "sqlite://{address}"\nmodel = "{model}"\n'
                f'schedulers = ["{scheduler_address}"]\n'
                for address, model in zip(addresses, ("large", "small", "old"), strict=True)
            )
        )
        for cell, address in enumerate(addresses):
            command = [*PLAS_COMMAND, "store", "--config", config_path, "--cell", str(cell)]
            command += ["--listen", address, "--data-dir", data_dir / f"store-{cell}"]
            stack.callback(stack.enter_context(subprocess.Popen(command)).terminate)
        yield config_path


def run_migration(config_path):
    return uvloop.run(migrate_fleet(load_config(config_path), config_path, RecoveryOptions(), len))


def count_results(data_dir, cell):
    with closing(sqlite3.connect(data_dir / f"store-{cell}" / "store.sqlite")) as connection:
        return connection.execute("SELECT count(*) FROM results").fetchone()[0]


def test_scheduler_stops_until_the_command_has_run(tmp_path):
    description = unpack_fixture(tmp_path / "cluster", prefix="models-0.4.0-")
    with run_stores(tmp_path / "cluster") as config_path:
        [address] = load_config(config_path).cells[0].schedulers
        scheduler = run_plas("scheduler", "--config", config_path, "--listen", address)
        assert (scheduler.returncode > 0, "plas migrate" in scheduler.stderr) == (True, True)
        for _ in range(2):
            command = run_plas("migrate", "--config", config_path)
            assert "the cells [1, 2] have no programs" in command.stdout, command.stderr
    assert [count_results(tmp_path / "cluster", cell) for cell in (1, 2)] == [0, 0]
    with start_cluster(tmp_path / "cluster") as client:
        check_fleet(client, description)


class SimulatedCrashError(Exception):
    pass


def test_migration_is_repeatable_after_a_crash_at_any_write(tmp_path, monkeypatch):
    data_dir = tmp_path / "cluster"
    description = unpack_fixture(data_dir, prefix="models-0.4.0-")
    store_commit, write_counts = offline_shard.OfflineShard._store_commit, []

    async def commit_and_crash(shard, commit):
        results = await store_commit(shard, commit)
        write_counts[-1] -= bool(commit.batch.results or commit.batch.prompts)
        if write_counts[-1] < 0:
            raise SimulatedCrashError
        return results

    monkeypatch.setattr(offline_shard, "MAX_COMMIT_BYTES", 1)
    monkeypatch.setattr(offline_shard.OfflineShard, "_store_commit", commit_and_crash)
    result_count = sum(count_results(data_dir, cell) for cell in range(3))
    with run_stores(data_dir) as config_path:
        for crash_count in count():
            write_counts.append(3 * crash_count)
            try:
                run_migration(config_path)
                break
            except (SimulatedCrashError, ConfigError):
                assert write_counts[-1] < 0
    assert crash_count > 5
    assert count_results(data_dir, 0) == result_count
    with start_cluster(data_dir) as client:
        check_fleet(client, description)


def test_no_store_is_retired_unless_the_call_counts_agree(tmp_path, monkeypatch):
    description = unpack_fixture(tmp_path / "cluster", prefix="models-0.4.0-")
    migrate_program = ProgramMigration.migrate_program

    async def skip_one_program(migration, key):
        if not key.endswith("mixed-idle"):
            await migrate_program(migration, key)

    monkeypatch.setattr(ProgramMigration, "migrate_program", skip_one_program)
    with (
        run_stores(tmp_path / "cluster") as config_path,
        pytest.raises(ConfigError, match="has not copied 2 calls"),
    ):
        run_migration(config_path)
    with start_cluster(tmp_path / "cluster") as client:
        check_fleet(client, description)
