"""Changed files apply without a signal, unless they are unfinished or would destroy something."""

import signal
import ssl
import time
from hashlib import sha256

import msgspec
import pytest
import trustme

from plas.runtime.config import AuthSettings
from plas.runtime.file_watcher import SETTLE_TIME_S
from tests.engine.helpers import wait_until
from tests.models.fleet import SIMULATED_MODELS, ModelFleet
from tests.operations.helpers import AUTH_TABLE, get_response, run_plas, submit_call, write_settings
from tests.operations.separate_roles import SeparateRoles
from tests.operations.test_reload_outcome import ROTATED_TABLE, list_accepted_keys

QUIET_PERIOD_S = 3 * SETTLE_TIME_S


@pytest.fixture
def fleet(tmp_path):
    with SeparateRoles(tmp_path) as fleet:
        yield fleet


def format_hash(key):
    return f"sha256:{sha256(key.encode()).hexdigest()}"


def test_roles_follow_a_mounted_volume_and_report_an_invalid_file_once(fleet):
    fleet.write_volume(f"{AUTH_TABLE}[models.large]")
    fleet.start_cell()
    fleet.start_role("engine", "--engines=1", "--server-model=large")
    body = {"model": "agent", "messages": [{"role": "user", "content": "task"}], "max_tokens": 2}
    wait_until(lambda: fleet.fetch_status()["engine_count"])
    fleet.write_volume(f"{ROTATED_TABLE}[models.large")
    wait_until(lambda: "keeping the previous" in fleet.read_log("gateway"))
    time.sleep(QUIET_PERIOD_S)
    assert fleet.read_log("gateway").count("keeping the previous") == 1
    assert list_accepted_keys(fleet.url) == ["tenant-key"]
    fleet.write_volume(f'{ROTATED_TABLE}[models.large]\naliases = ["agent"]')
    wait_until(lambda: fleet.send_request("/v1/chat/completions", "new-key", body).is_success)
    assert list_accepted_keys(fleet.url) == ["new-key"]
    wait_until(lambda: "reloaded the configuration" in fleet.read_log("engine"))


def test_shorter_retention_waits_for_a_signal(fleet):
    fleet.write_volume(f"retention_s = 86400\n{AUTH_TABLE}")
    fleet.start_cell()
    fleet.start_role("engine")
    wait_until(lambda: submit_call(fleet.url, "p", key="tenant-key").is_success)
    fleet.write_volume(f"retention_s = 1\n{AUTH_TABLE}")
    wait_until(lambda: "a shorter retention_s" in fleet.read_log("scheduler"))
    time.sleep(QUIET_PERIOD_S)
    assert fleet.send_request("/v1/programs/p").status_code == 200
    fleet.processes["scheduler"].send_signal(signal.SIGHUP)
    wait_until(lambda: "program_deleted" in fleet.send_request("/v1/programs/p").text)


def test_every_listener_presents_a_renewed_certificate(fleet):
    authority = trustme.CA()
    paths = {"certificate_file": "tls.crt", "key_file": "tls.key", "ca_file": "ca.crt"}
    tls_table = "[tls]\n" + "".join(f'{k} = "{fleet.volume / v}"\n' for k, v in paths.items())

    def issue_certificate():
        leaf = authority.issue_cert("127.0.0.1")
        blobs = (leaf.cert_chain_pems[0], leaf.private_key_pem, authority.cert_pem)
        files = {name: blob.bytes() for name, blob in zip(paths.values(), blobs, strict=True)}
        fleet.write_volume(AUTH_TABLE + tls_table, files)
        return files["tls.crt"].decode()

    def fetch_certificates():
        addresses = (item.split(":") for item in (fleet.store, fleet.scheduler, fleet.gateway))
        return {ssl.get_server_certificate((host, int(port))) for host, port in addresses}

    issue_certificate()
    fleet.start_cell()
    wait_until(lambda: "serves on" in fleet.read_log("scheduler"))
    certificate = issue_certificate()
    wait_until(lambda: fetch_certificates() == {certificate})


def test_up_retires_an_omitted_model_only_on_request(tmp_path):
    with ModelFleet(tmp_path) as fleet:
        fleet.start(SIMULATED_MODELS, names=(), options=["--engines=1"])
        fleet.settings_path.write_text("[models.small]\n")
        wait_until(lambda: "would end the models" in (fleet.data_dir / "up.log").read_text())
        assert fleet.list_models() == ["large", "small"]
        assert run_plas("reload", "--data-dir", fleet.data_dir).returncode == 0
        assert fleet.list_models() == ["small"]
        fleet.settings_path.write_text("[models.small]\nretired = true\n[models.next]\n")
        wait_until(lambda: fleet.list_models() == ["next"])


def test_up_follows_hashed_keys(start_cluster, tmp_path):
    cluster = start_cluster("--engines", 1, "--config", write_settings(tmp_path, AUTH_TABLE))
    text = ROTATED_TABLE
    for key in ("new-key", "operator-key"):
        text = text.replace(key, format_hash(key))
    write_settings(tmp_path, text)
    wait_until(lambda: list_accepted_keys(cluster.url) == ["new-key"])
    assert get_response(f"{cluster.url}/v1/models", format_hash("new-key")).status_code == 401
    assert get_response(f"{cluster.url}/v1/cluster", "operator-key").status_code == 200
    assert run_plas("status", "--data-dir", cluster.data_dir).returncode == 0


def test_unwatched_file_waits_for_a_reload(start_cluster, tmp_path):
    path = write_settings(tmp_path, f"watch_files = false\n{AUTH_TABLE}")
    cluster = start_cluster("--engines", 1, "--config", path)
    path.write_text(f"watch_files = false\n{ROTATED_TABLE}")
    time.sleep(QUIET_PERIOD_S)
    assert list_accepted_keys(cluster.url) == ["tenant-key"]
    assert run_plas("reload", "--data-dir", cluster.data_dir).returncode == 0
    assert list_accepted_keys(cluster.url) == ["new-key"]


@pytest.mark.parametrize(
    ("api_keys", "message"),
    [
        ({format_hash("key")[:-1]: "a"}, "64 hexadecimal digits"),
        ({format_hash(""): "a"}, "empty key"),
        ({format_hash("key"): "a", "key": "b"}, "another tenant"),
    ],
)
def test_unusable_hash_is_rejected(api_keys, message):
    with pytest.raises(msgspec.ValidationError, match=message):
        msgspec.convert({"api_keys": api_keys}, AuthSettings)
