"""What a fleet refuses around a finalization, and what it still allows."""

import json
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from plas.protocol.versions import PROTOCOL_VERSION, Versions
from plas.store.interface import SCHEMA_VERSION
from tests.acceptance.recorder import API_KEYS
from tests.engine.helpers import wait_until
from tests.formats.snapshots import iterate_violations, read_snapshot
from tests.operations.helpers import PLAS, read_metrics, run_plas, submit_call
from tests.upgrades.fleet import CURRENT_RELEASE, OPERATOR_KEY, MixedFleet, build_environment
from tests.upgrades.next_release import NEXT_SCHEMA_VERSION, NEXT_VERSION

PROGRAM_COUNT = 12
OLD_VERSION = Versions().describe_range()


@pytest.fixture
def fleet(tmp_path):
    with MixedFleet(tmp_path, ["sqlite"], replica_count=1) as fleet:
        fleet.configure(time_scale=10)
        fleet.start()
        yield fleet


def assert_refusal(result, *texts):
    assert result.returncode == 2 and all(text in result.stderr for text in texts), result.stderr


def finalize(fleet, release):
    return fleet.run_command(release, "upgrade", "--finalize", "--timeout-s=0")


def complete_calls(fleet):
    """Return the result of the same call of each program. It differs if the call runs again."""

    def read_results():
        replies = [
            submit_call(fleet.urls[0], f"p{index}", key=API_KEYS["red"])
            for index in range(PROGRAM_COUNT)
        ]
        return all(reply.status_code == 200 for reply in replies) and [r.json() for r in replies]

    return wait_until(read_results)


def list_schema_versions(fleet):
    return [fleet.read_store(cell)[0]["schema_version"] for cell in range(len(fleet.config.cells))]


def back_up_store(fleet, release, name):
    options = "--data-dir", fleet.directory / "store-0", "--backup-to", fleet.directory / name
    return fleet.run_command(release, "store", *options)


def restore_store(fleet, release, name):
    shutil.rmtree(data_directory := fleet.directory / "store-0", ignore_errors=True)
    options = "--data-dir", data_directory, fleet.directory / name
    return run_plas("restore", *options, env=build_environment(release))


def recover_fleet(fleet, release):
    for node in fleet.nodes:
        fleet.start_node(node, release)
    result = fleet.run_command(release, "recover", "--accept-loss")
    assert result.returncode == 0, result.stderr
    fleet.wait_until_healthy()


def test_finalization_needs_every_node(fleet, next_release):
    store, scheduler, engine, gateway = fleet.nodes
    result = fleet.run_command(next_release, "upgrade")
    assert result.returncode == 1 and f"{scheduler.arguments[1]} has {OLD_VERSION}" in result.stdout
    fleet.restart_nodes([scheduler], next_release)
    texts = [f"{fleet.config.cells[0].store.removeprefix('sqlite://')} has {OLD_VERSION}"]
    for node in (engine.name, "gateway 127.0.0.1"):
        texts.append(f"{node} has protocol version {PROTOCOL_VERSION}")
    assert_refusal(finalize(fleet, next_release), *texts)
    status = run_plas("status", "--url", gateway.url, "--api-key", OPERATOR_KEY).stdout
    assert f"{PROTOCOL_VERSION}, not finalized; some serving nodes support {NEXT_VERSION}" in status
    metrics = read_metrics(gateway.url)
    assert metrics[("plas_fleet_version",)] == metrics["plas_min_node_version", "0"]
    assert metrics["plas_max_node_version", "0"] == NEXT_VERSION

    fleet.restart_nodes([store, engine, gateway], next_release)
    assert "--finalize raises it" in fleet.run_command(next_release, "upgrade").stdout
    for node in fleet.nodes:
        node.process.send_signal(signal.SIGSTOP)
        if node in (engine, gateway):  # The scheduler notices after a few seconds.
            wait_until(lambda: fleet.run_command(next_release, "upgrade").returncode)
        assert_refusal(finalize(fleet, next_release), "cannot finalize", node.role)
        node.process.send_signal(signal.SIGCONT)
        fleet.wait_until_healthy()
    assert (fleet.fetch_versions()[0], list_schema_versions(fleet)) == (
        PROTOCOL_VERSION,
        [SCHEMA_VERSION],
    )
    for _ in range(2):
        assert finalize(fleet, next_release).stdout == f"the fleet version is {NEXT_VERSION}\n"


def test_old_release_is_refused_after_finalization_unless_a_backup_is_restored(fleet, next_release):
    results = complete_calls(fleet)
    fleet.restart_nodes(fleet.nodes, next_release)
    back_up_store(fleet, next_release, "before").check_returncode()
    finalize(fleet, next_release).check_returncode()
    back_up_store(fleet, next_release, "after").check_returncode()

    fleet_version, schema = f"fleet version is {NEXT_VERSION}", f"version {NEXT_SCHEMA_VERSION}"
    for arguments, text in (
        (["gateway", "--listen", fleet.allocate_address()], fleet_version),
        (["engine", "--name", "old"], fleet_version),
        (["scheduler", "--listen", fleet.allocate_address()], schema),
        (["resize"], fleet_version),
        (["recover", "--accept-loss"], schema),
    ):
        assert_refusal(fleet.run_command(CURRENT_RELEASE, *arguments), text)
    assert_refusal(back_up_store(fleet, CURRENT_RELEASE, "truncated"), schema)
    assert complete_calls(fleet) == results
    fleet.stop_nodes(fleet.nodes[::-1])
    assert_refusal(fleet.run_command(CURRENT_RELEASE, "store", *fleet.nodes[0].arguments), schema)
    assert_refusal(restore_store(fleet, CURRENT_RELEASE, "after"), f"fleet version {NEXT_VERSION}")

    restore_store(fleet, CURRENT_RELEASE, "before").check_returncode()
    recover_fleet(fleet, CURRENT_RELEASE)
    assert fleet.fetch_versions() == (PROTOCOL_VERSION, [PROTOCOL_VERSION])
    assert complete_calls(fleet) == results


def test_resize_and_recovery_keep_the_fleet_version(fleet, next_release):
    """The next release creates a store that this one can use, and later migrates an old backup."""
    results = complete_calls(fleet)
    fleet.restart_nodes(fleet.select_nodes("gateway"), next_release)
    for node in fleet.add_cell("external"):
        fleet.start_node(node, next_release)
    fleet.run_command(next_release, "resize").check_returncode()
    fleet.restart_nodes(fleet.nodes, CURRENT_RELEASE)
    assert list_schema_versions(fleet) == [SCHEMA_VERSION] * 2
    assert complete_calls(fleet) == results
    back_up_store(fleet, CURRENT_RELEASE, "before").check_returncode()

    fleet.restart_nodes(fleet.nodes, next_release)
    finalize(fleet, next_release).check_returncode()
    fleet.stop_nodes(fleet.nodes[::-1])
    restore_store(fleet, next_release, "before").check_returncode()
    recover_fleet(fleet, next_release)
    for node in fleet.add_cell("sqlite"):
        fleet.start_node(node, next_release)
    fleet.run_command(next_release, "resize").check_returncode()
    assert list_schema_versions(fleet) == [NEXT_SCHEMA_VERSION] * 3
    assert (fleet.fetch_versions()[0], complete_calls(fleet)) == (NEXT_VERSION, results)


def test_finalization_waits_for_a_resize(fleet, next_release):
    fleet.restart_nodes(fleet.nodes, next_release)
    fleet.add_cell("sqlite")  # It does not run, so the resize stays open.
    with subprocess.Popen([*PLAS, "resize", f"--config={fleet.config_path}"]) as resize:
        try:
            wait_until(lambda: fleet.fetch_status()["is_resizing"])
            assert_refusal(finalize(fleet, next_release), "a resize is open")
        finally:
            resize.kill()


def test_calls_complete_while_the_migration_waits_for_a_backup(tmp_path, next_release):
    with MixedFleet(tmp_path, ["external"], replica_count=1) as fleet:
        fleet.configure(time_scale=10)
        fleet.start()
        fleet.restart_nodes(fleet.nodes, next_release)
        with ThreadPoolExecutor() as pool, psycopg.connect(fleet.config.cells[0].store) as backup:
            backup.execute("LOCK plas_cell_0.layout IN ACCESS SHARE MODE")
            finalization = pool.submit(finalize, fleet, next_release)
            query = "SELECT FROM pg_locks WHERE NOT granted AND mode = 'AccessExclusiveLock'"
            wait_until(lambda: backup.execute(query).fetchall())
            complete_calls(fleet)
            assert list_schema_versions(fleet) == [SCHEMA_VERSION]
        finalization.result()
        finalize(fleet, next_release).check_returncode()
        assert list_schema_versions(fleet) == [NEXT_SCHEMA_VERSION]


def test_format_check_finds_each_addition_of_the_next_release(next_release):
    code = "import json, tests.formats.description as d; print(json.dumps(d.describe_formats()))"
    output = subprocess.check_output(
        [sys.executable, "-c", code], env=build_environment(next_release)
    )
    formats = read_snapshot(PROTOCOL_VERSION).entries, json.loads(output)
    keys = [text.split()[0] for text in iterate_violations(*formats, {}, next_release / "plas")]
    assert [key.rstrip(".0123456789") for key in keys] == [
        "procedure.store_report_count",
        "protocol.ActivityReport",
        "protocol.ToScheduler|protocol.ActivityReport",
        "scheduler.ShardRecord",
        "store.SchedulerRow",
    ]
    gates = dict.fromkeys(keys, "scheduler/server/driver.py")
    assert list(iterate_violations(*formats, gates, next_release / "plas")) == []
