"""`plas reload` succeeds only if the whole file is applied, and a rejected file changes nothing."""

import signal
import subprocess
import sys

import httpx
import pytest
import trustme

from plas.deploy.data_directory import read_process_list
from plas.deploy.status_client import create_status_client
from plas.launcher.reload_status import RELOAD_STATUS_FILE
from plas.runtime.config import ConfigError, load_config
from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.models.fleet import ModelFleet
from tests.operations.helpers import (
    AUTH_TABLE,
    PLAS,
    get_response,
    run_plas,
    signal_process,
    write_settings,
)
from tests.operations.test_production_tls import write_certificates
from tests.operations.test_resize import resize_cluster

ROTATED_TABLE = AUTH_TABLE.replace("tenant-key", "new-key")


def list_accepted_keys(url, ca_file=None):
    def is_accepted(key):
        with create_status_client(key, ca_file) as client:
            return client.get(f"{url}/v1/models", timeout=TIMEOUT_S).status_code != 401

    return list(filter(is_accepted, ("tenant-key", "new-key")))


def test_certificate_that_does_not_match_its_key_fails_the_reload(start_cluster, tmp_path):
    tls_table, ca_file = write_certificates(tmp_path), str(tmp_path / "ca.pem")
    path = write_settings(tmp_path, AUTH_TABLE + tls_table)
    cluster = start_cluster("--engines", 1, "--config", path)
    certificate, config = (tmp_path / "site.pem").read_bytes(), cluster.config_path.read_bytes()
    trustme.CA().issue_cert("127.0.0.1").cert_chain_pems[0].write_to_path(tmp_path / "site.pem")
    write_settings(tmp_path, ROTATED_TABLE + tls_table)
    result = run_plas("reload", "--data-dir", cluster.data_dir)
    assert (result.returncode, "site.pem" in result.stderr) == (2, True)
    assert cluster.config_path.read_bytes() == config
    (tmp_path / "site.pem").write_bytes(certificate)
    assert run_plas("reload", "--data-dir", cluster.data_dir).returncode == 0
    assert list_accepted_keys(cluster.url, ca_file) == ["new-key"]


@pytest.mark.parametrize("fault", ["other name", "other authority"])
def test_up_rejects_a_certificate_that_its_nodes_would_reject(tmp_path, fault):
    path, authority = write_settings(tmp_path, write_certificates(tmp_path)), trustme.CA()
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    if fault == "other name":
        certificate = authority.issue_cert("plas.example.com")
        certificate.cert_chain_pems[0].write_to_path(tmp_path / "site.pem")
        certificate.private_key_pem.write_to_path(tmp_path / "site.key")
    result = run_plas("up", "--port", 0, "--data-dir", tmp_path / "data", "--config", path)
    assert (result.returncode, "must be valid for 127.0.0.1" in result.stderr) == (2, True)


def test_reload_waits_for_a_paused_gateway(start_cluster, tmp_path):
    cluster = start_cluster("--engines", 1, "--config", write_settings(tmp_path, AUTH_TABLE))
    write_settings(tmp_path, ROTATED_TABLE)
    signal_process(cluster, "gateway", signal.SIGSTOP)
    result = run_plas("reload", "--data-dir", cluster.data_dir)
    assert (result.returncode, "gateway-0 has not applied" in result.stderr) == (2, True)
    signal_process(cluster, "gateway", signal.SIGCONT)
    assert run_plas("reload", "--data-dir", cluster.data_dir).returncode == 0
    assert list_accepted_keys(cluster.url) == ["new-key"]


def test_changes_that_need_a_restart_are_named_and_block_nothing_else(start_cluster, tmp_path):
    cluster = start_cluster("--engines", 2, "--config", write_settings(tmp_path, AUTH_TABLE))
    cells = load_config(cluster.config_path).cells
    policy_table = "[policy]\npromotion_threshold_s = 99\n"
    write_settings(tmp_path, ROTATED_TABLE + policy_table + write_certificates(tmp_path))
    result = run_plas("reload", "--data-dir", cluster.data_dir)
    assert (result.returncode, "changes to tls, policy take effect" in result.stderr) == (2, True)
    assert list_accepted_keys(cluster.url) == ["new-key"]
    assert load_config(cluster.config_path).cells == cells  # The gateways' URLs keep their scheme.
    write_settings(tmp_path, "[unfinished")
    resize_cluster(cluster.data_dir, "--shards", 2)


def test_reload_applies_before_the_cluster_is_ready(start_process, allocate_port, tmp_path):
    path, data_dir = write_settings(tmp_path, AUTH_TABLE), tmp_path / "data"
    server_option = f"--server-url=http://127.0.0.1:{allocate_port()}"
    start_process(*PLAS, "up", "--port=0", "--data-dir", data_dir, "--config", path, server_option)
    wait_until((data_dir / RELOAD_STATUS_FILE).exists)
    wait_until((data_dir / "cluster.json").exists)
    url = read_process_list(data_dir).url

    def is_listening():
        try:
            return get_response(f"{url}/health") is not None
        except httpx.ConnectError:
            return False

    wait_until(is_listening)
    write_settings(tmp_path, ROTATED_TABLE)
    assert run_plas("reload", "--data-dir", data_dir).returncode == 0
    assert list_accepted_keys(url) == ["new-key"]


def test_late_server_joins_after_a_rejected_reload(tmp_path):
    with ModelFleet(tmp_path) as fleet:
        fleet.servers["small"].stop()
        fleet.start(AUTH_TABLE)
        assert fleet.reload("").returncode == 2
        fleet.servers["small"].start()
        fleet.http.headers["Authorization"] = "Bearer tenant-key"
        wait_until(lambda: fleet.send_chat("small").json().get("model") == "small")


def test_sighup_during_the_imports_does_not_kill_a_node(tmp_path):
    script = """
import os, runpy, signal, sys
def send_hangup(event, arguments):
    if event == "import" and arguments[0] in ("msgspec", "uvloop"):
        os.kill(os.getpid(), signal.SIGHUP)
sys.addaudithook(send_hangup)
runpy.run_module("plas", run_name="__main__")
"""
    command = [sys.executable, "-c", script, "gateway", "--config", tmp_path / "absent.toml"]
    result = subprocess.run([*command, "--listen=127.0.0.1:0"], capture_output=True, text=True)
    assert (result.returncode, "absent.toml" in result.stderr) == (2, True), result.stderr


def test_misspelled_tenant_is_rejected_but_the_last_key_of_a_tenant_can_be_removed(
    start_cluster, tmp_path
):
    limit_table = "[tenants.tenant-a]\nconcurrent_programs = 2\n"
    misspelled_settings = AUTH_TABLE + limit_table.replace("tenant-a", "tenant_a")
    path = write_settings(tmp_path, AUTH_TABLE + limit_table)
    cluster = start_cluster("--engines", 1, "--config", path)
    write_settings(tmp_path, misspelled_settings)
    result = run_plas("reload", "--data-dir", cluster.data_dir)
    assert (result.returncode, "['tenant_a']" in result.stderr) == (2, True)
    assert list(load_config(cluster.config_path).tenants) == ["tenant-a"]
    write_settings(tmp_path, ROTATED_TABLE.replace("tenant-a", "tenant-b") + limit_table)
    assert run_plas("reload", "--data-dir", cluster.data_dir).returncode == 0
    cluster.start()
    cluster.stop()
    write_settings(tmp_path, misspelled_settings)
    with pytest.raises(ConfigError, match="tenant_a"):
        cluster.start()
