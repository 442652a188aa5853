"""`plas status` passes only a fleet that it has seen to be healthy."""

import asyncio
import signal
from datetime import UTC, datetime, timedelta
from unittest.mock import Mock

import pytest
import trustme

from plas.gateway.operations.node_reports import merge_node_problems
from plas.gateway.operations.shard_states import ObservedShard
from plas.protocol.statistics import ShardLoad, StoreStatus
from plas.runtime import reload
from plas.runtime.config import CellSettings, ClusterConfig, TlsSettings, load_config
from plas.store.connect import create_store
from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.operations.helpers import (
    AUTH_TABLE,
    get_status,
    run_plas,
    signal_process,
    suspend_restarts,
    write_settings,
)
from tests.operations.separate_roles import SeparateRoles


def test_status_with_a_tenant_key_fails_while_a_gateway_is_down(start_cluster, tmp_path):
    settings_path = write_settings(tmp_path, AUTH_TABLE)
    cluster = start_cluster("--engines", 1, "--gateways", 2, "--config", settings_path)
    arguments = ("status", "--url", cluster.url, "--api-key")
    wait_until(lambda: run_plas(*arguments, "operator-key").returncode == 0)
    with suspend_restarts(cluster):
        signal_process(cluster, "gateway", signal.SIGKILL, 1)
        wait_until(lambda: get_status(cluster.url, "operator-key")["missing_nodes"])
        result = run_plas(*arguments, "tenant-key")
    assert result.returncode != 0


def test_scheduler_with_a_certificate_for_another_address_does_not_start(tmp_path):
    authority = trustme.CA()
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")

    def write_config(address):
        path = tmp_path / f"{address}.pem"
        authority.issue_cert(address).private_key_and_cert_chain_pem.write_to_path(path)
        files = {"certificate_file": path, "key_file": path, "ca_file": tmp_path / "ca.pem"}
        lines = [f'{name} = "{value}"' for name, value in files.items()]
        fleet.write_volume("\n".join(["watch_files = false", "[tls]", *lines]))

    with SeparateRoles(tmp_path) as fleet:
        write_config("127.0.0.1")
        fleet.start_role("store", "--data-dir", tmp_path / "store")
        run_plas("init", "--config", fleet.config_path).check_returncode()
        write_config("127.0.0.2")
        fleet.start_scheduler()
        process = fleet.processes["scheduler"]
        wait_until(lambda: process.poll() or "acquired shard" in fleet.read_log("scheduler"))
        assert process.poll()


def test_status_fails_while_plas_up_rejects_its_settings(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("PLAS_API_KEY", "tenant-key")  # The directory's operator key precedes it.
    settings_path = write_settings(tmp_path, AUTH_TABLE)
    cluster = start_cluster("--engines", 1, "--config", settings_path)
    arguments = ("status", "--data-dir", cluster.data_dir)
    wait_until(lambda: run_plas(*arguments).returncode == 0)
    write_settings(tmp_path, f"unknown_key = 1\n{AUTH_TABLE}")
    wait_until(lambda: get_status(cluster.url, "operator-key")["node_problems"])
    result = run_plas(*arguments)
    assert (result.returncode, "unknown_key" in result.stdout) == (1, True)
    write_settings(tmp_path, AUTH_TABLE)
    wait_until(lambda: run_plas(*arguments).returncode == 0)


@pytest.mark.parametrize(
    ("fleet_version", "member_versions", "expected_nodes"),
    [
        (5, {}, []),
        (6, {}, ["store primary"]),
        (6, {"a": 6, "b": 0, "c": 6}, ["store b"]),
        (6, {"a": 6, "b": 7, "c": 6}, []),
    ],
)
def test_member_of_the_former_release_is_a_problem_after_the_finalization(
    fleet_version, member_versions, expected_nodes
):
    store = StoreStatus(unready_member_count=0, member_versions=member_versions)
    shards = [ObservedShard(0, 0, "serving", Mock(load=ShardLoad(store=store)))]
    assert [item.node for item in merge_node_problems(shards, fleet_version)] == expected_nodes


def test_sqlite_store_reports_a_rejected_certificate(tmp_path):
    authority, path = trustme.CA(), tmp_path / "store.pem"
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    for name in ("store.pem", "node.pem"):
        authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(
            tmp_path / name
        )

    def write_config(name):
        files = {"certificate_file": name, "key_file": name, "ca_file": "ca.pem"}
        lines = [f'{key} = "{tmp_path / value}"' for key, value in files.items()]
        fleet.write_volume("\n".join(["watch_files = false", "[tls]", *lines]))

    async def read_problems():
        store = create_store(load_config(fleet.config_path), 0)
        try:
            return (await store.read_status()).node_problems
        finally:
            await store.close()

    with SeparateRoles(tmp_path) as fleet:
        write_config("store.pem")
        fleet.start_role("store", "--data-dir", tmp_path / "store")
        run_plas("init", "--config", fleet.config_path).check_returncode()
        write_config("node.pem")
        assert asyncio.run(read_problems()) == {}
        path.write_text("no certificate")
        fleet.processes["store"].send_signal(signal.SIGHUP)
        wait_until(lambda: "store.pem" in asyncio.run(read_problems()).get("", ""))


def test_expired_certificate_is_a_problem_until_its_renewed_file_is_loaded(tmp_path, monkeypatch):
    monkeypatch.setattr(reload, "CERTIFICATE_CHECK_INTERVAL_S", 0.01)
    authority, path = trustme.CA(), tmp_path / "node.pem"
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    tls = TlsSettings(str(path), str(path), str(tmp_path / "ca.pem"))
    config = ClusterConfig([CellSettings()], tls=tls, watch_files=False)

    def write_certificate(lifetime_days):
        end = datetime.now(UTC) + timedelta(days=lifetime_days)
        certificate = authority.issue_cert("127.0.0.1", not_after=end)
        certificate.private_key_and_cert_chain_pem.write_to_path(path)

    async def renew_certificate():
        statuses = asyncio.Queue()
        write_certificate(-1)
        reload.start_reloading(
            config, None, lambda: config, Mock(), ["127.0.0.1"], statuses.put_nowait
        )
        write_certificate(1)
        for _ in range(3):
            assert "is valid only from" in (await statuses.get()).problem
        signal.raise_signal(signal.SIGHUP)
        while (await statuses.get()).problem:
            pass

    asyncio.run(asyncio.wait_for(renew_certificate(), TIMEOUT_S))


def test_status_prints_the_pending_change_of_plas_up(start_cluster, tmp_path):
    cluster = start_cluster("--engines", 1, "--config", write_settings(tmp_path, AUTH_TABLE))
    write_settings(tmp_path, f"batch_pause_s = 0.002\n{AUTH_TABLE}")
    wait_until(lambda: get_status(cluster.url, "operator-key")["pending_changes"])
    result = run_plas("status", "--data-dir", cluster.data_dir)
    assert (result.returncode, "batch_pause_s" in result.stdout) == (0, True)
    write_settings(tmp_path, AUTH_TABLE)
    wait_until(lambda: not get_status(cluster.url, "operator-key")["pending_changes"])
