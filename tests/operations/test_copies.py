"""A copy of a fleet's data runs beside the original, and neither reaches the other."""

import json
import shutil
import signal
from contextlib import ExitStack

import httpx
import pytest
from msgspec.structs import replace

from plas.client import Client
from plas.deploy.local import LocalCluster
from plas.launcher.cluster import encode_config
from plas.runtime.config import CellSettings, ConfigError, load_config
from plas.runtime.ports import PortReservations
from tests.engine.helpers import wait_until
from tests.operations.helpers import (
    PLAS,
    get_response,
    get_status,
    run_chain,
    run_plas,
    signal_process,
)
from tests.operations.test_resize import resize_cluster

ARGUMENTS = ("--engines", 4, "--time-scale", 20)


def create_programs(url, prefix):
    program_ids = [f"{prefix}{index}" for index in range(12)]
    with Client(url) as client:
        for program_id in program_ids:
            run_chain(client, program_id, 1)
    return program_ids


def list_statuses(url, program_ids):
    return {get_response(f"{url}/v1/programs/{item}/calls/c0").status_code for item in program_ids}


def raise_epochs(cluster):
    """Gateways prefer the owner with the highest epoch, which is then the original's."""
    for _ in range(2):
        epoch = get_status(cluster.url)["shards"][0]["epoch"]
        signal_process(cluster, "scheduler", signal.SIGKILL)
        wait_until(lambda epoch=epoch: get_status(cluster.url)["shards"][0]["epoch"] > epoch)
        wait_until(lambda: get_status(cluster.url)["engine_count"] == 4)


def check_isolation(original_url, copy_url, old_ids, new_ids):
    assert list_statuses(copy_url, old_ids) == {200}
    assert list_statuses(copy_url, new_ids) == {404}
    gateway_urls = [
        {gateway for cell in get_status(url)["cells"] for gateway in cell["gateways"]}
        for url in (original_url, copy_url)
    ]
    assert gateway_urls[0].isdisjoint(gateway_urls[1])
    for program_id in old_ids:
        httpx.delete(f"{copy_url}/v1/programs/{program_id}", trust_env=False).raise_for_status()
    assert list_statuses(original_url, old_ids + new_ids) == {200}


@pytest.mark.parametrize("is_restored", [True, False])
def test_copy_of_a_resized_cluster_is_another_fleet(start_cluster, tmp_path, is_restored):
    """Without `plas restore`, the copy keeps the original's fleet ID."""
    original, backup_dir, copy_dir = start_cluster(*ARGUMENTS), tmp_path / "b", tmp_path / "copy"
    resize_cluster(original.data_dir, "--shards", 2)
    old_ids = create_programs(original.url, "old")
    run_plas("backup", "--data-dir", original.data_dir, backup_dir).check_returncode()
    if is_restored:
        run_plas("restore", backup_dir, "--data-dir", copy_dir).check_returncode()
        result = run_plas("scheduler", "--config", copy_dir / "cluster.toml", "--listen=[::1]:1")
        assert (result.returncode, "fleet_id" in result.stderr) == (2, True)
    else:
        shutil.copytree(backup_dir, copy_dir)
    raise_epochs(original)
    new_ids = create_programs(original.url, "new")
    with LocalCluster(copy_dir, *ARGUMENTS) as copy:
        resize_cluster(copy_dir, "--shards", 3)
        check_isolation(original.url, copy.url, old_ids, new_ids)
    assert len(get_status(original.url)["shards"]) == 2


def test_restored_store_with_the_same_secret_joins_only_its_configured_nodes(
    start_cluster, start_process, tmp_path
):
    original, backup_dir, copy_dir = start_cluster(*ARGUMENTS), tmp_path / "b", tmp_path / "copy"
    resize_cluster(original.data_dir, "--shards", 2)
    old_ids = create_programs(original.url, "old")
    run_plas(
        *("store", "--config", original.config_path, "--backup-to", backup_dir),
        *("--data-dir", original.data_dir / "store-0"),
    ).check_returncode()
    run_plas("restore", backup_dir, "--data-dir", copy_dir).check_returncode()
    raise_epochs(original)
    new_ids = create_programs(original.url, "new")
    with ExitStack() as stack:
        ports = stack.enter_context(PortReservations())
        store, scheduler, gateway = (f"127.0.0.1:{ports.allocate_port('127.0.0.1')}" for _ in "abc")
        url, config_path = f"http://{gateway}", tmp_path / "copy.toml"
        cell = CellSettings(f"sqlite://{store}", [scheduler], [url], shard_count=2)
        config = replace(load_config(original.config_path), cells=[cell])
        config_path.write_bytes(encode_config(config))
        for role, *arguments in (
            ("store", "--data-dir", copy_dir),
            ("scheduler", "--listen", scheduler),
            ("gateway", "--listen", gateway),
            ("engine", "--engines", 2),
        ):
            start_process(*PLAS, role, "--config", config_path, *arguments)
        assert run_plas("recover", "--config", config_path).returncode == 2
        run_plas("recover", "--config", config_path, "--accept-loss").check_returncode()
        wait_until(lambda: run_plas("status", "--url", url).returncode == 0)
        check_isolation(original.url, url, old_ids, new_ids)
        assert get_status(original.url)["engine_count"] == 4


def test_replacement_keeps_the_fleet_id_and_the_ports(start_cluster, tmp_path):
    cluster, backup_dir = start_cluster("--engines", 1), tmp_path / "backup"
    run_plas("backup", "--data-dir", cluster.data_dir, backup_dir).check_returncode()
    original = json.loads((cluster.data_dir / "identity.json").read_text())
    for name, options in (("replacement", ["--replace"]), ("copy", [])):
        run_plas("restore", backup_dir, "--data-dir", tmp_path / name, *options).check_returncode()
        identity = json.loads((tmp_path / name / "identity.json").read_text())
        assert identity["secret"] == original["secret"]
        assert [identity[key] == original[key] for key in ("fleet_id", "ports")] == [
            bool(options)
        ] * 2


@pytest.mark.parametrize("is_restored", [True, False])
def test_cell_stops_if_its_backup_predates_a_resize_into_it(start_cluster, tmp_path, is_restored):
    cluster, backup_dir = start_cluster(*ARGUMENTS, "--cells", 2, "--shards", 1), tmp_path / "b"
    create_programs(cluster.url, "p")
    run_plas("backup", "--data-dir", cluster.data_dir, backup_dir).check_returncode()
    resize_cluster(cluster.data_dir, "--cells", 1)
    cluster.stop()
    shutil.rmtree(cluster.data_dir / "store-0")
    source_dir = tmp_path / "copy" if is_restored else backup_dir
    if is_restored:
        run_plas("restore", backup_dir, "--data-dir", source_dir).check_returncode()
    (source_dir / "store-0").rename(cluster.data_dir / "store-0")
    arguments = (*ARGUMENTS, "--data-dir", cluster.data_dir, "--clear-rollback")
    with pytest.raises(ConfigError, match="--clear-rollback"):
        cluster.start()
    cluster = start_cluster(*arguments)
    assert list_statuses(cluster.url, create_programs(cluster.url, "new")) == {200}


@pytest.mark.parametrize("is_restored", [True, False])
def test_cell_serves_a_backup_with_another_shard_count(start_cluster, tmp_path, is_restored):
    cluster, backup_dir = start_cluster(*ARGUMENTS, "--cells", 2, "--shards", 1), tmp_path / "b"
    programs = create_programs(cluster.url, "p")
    run_plas("backup", "--data-dir", cluster.data_dir, backup_dir).check_returncode()
    resize_cluster(cluster.data_dir, "--shards", 2)
    cluster.stop()
    shutil.rmtree(cluster.data_dir / "store-1")
    run_plas("restore", backup_dir, "--data-dir", tmp_path / "copy").check_returncode()
    source_dir = tmp_path / "copy" if is_restored else backup_dir
    (source_dir / "store-1").rename(cluster.data_dir / "store-1")
    options = [] if is_restored else ["--clear-rollback"]
    cluster = start_cluster(*ARGUMENTS, "--data-dir", cluster.data_dir, *options)
    assert list_statuses(cluster.url, programs) == {200}
