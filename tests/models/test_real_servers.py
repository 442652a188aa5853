"""`plas up` keeps the models of real servers through restarts and restores."""

import ssl
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
import trustme

from plas.deploy.data_directory import CellSize, Identity, read_process_list
from plas.launcher import server_models
from plas.launcher.models import ModelOptions, assign_models
from plas.runtime.config import ConfigError, ModelSettings
from tests.engine.helpers import TIMEOUT_S
from tests.models.fleet import build_messages
from tests.operations.helpers import run_plas


def test_backup_with_a_retired_model_starts(fleet, tmp_path):
    headers, backup_dir = {"X-Program-Id": "p", "X-Call-Id": "c0"}, tmp_path / "backup"
    fleet.start()
    fleet.send_chat("large", build_messages(), headers).raise_for_status()
    fleet.start(names=["small"])
    run_plas("backup", "--data-dir", fleet.data_dir, backup_dir).check_returncode()
    fleet.data_dir = tmp_path / "restored"
    run_plas("restore", backup_dir, "--data-dir", fleet.data_dir).check_returncode()
    fleet.start(names=["small"])
    assert fleet.client.get_call("p", "c0").model == "large"
    assert fleet.get_answering_model("small") == "small"


def test_resize_cannot_change_the_number_of_real_servers(fleet):
    fleet.servers["small"].model["id"] = "large"
    fleet.start()
    result = run_plas("resize", "--data-dir", fleet.data_dir, "--engines=3")
    assert (result.returncode, "cannot change" in result.stderr) == (2, True)


def test_real_servers_serve_every_cell_through_a_shrink_and_a_growth(fleet):
    fleet.start(options=["--cells=2"])
    assert list_host_cells(fleet) == [0, 1]
    program_ids = [f"p{index}" for index in range(8)]
    for program_id in program_ids:
        fleet.submit_call(program_id, "c", "small").raise_for_status()
    results = [fleet.client.get_call(item, "c") for item in program_ids]
    assert {result.status for result in results} == {"completed"}
    for cell_count in (1, 2):
        result = run_plas("resize", "--data-dir", fleet.data_dir, f"--cells={cell_count}")
        assert result.returncode == 0, result.stderr
        assert fleet.http.get("/v1/cluster").json()["cell_count"] == cell_count
        assert list_host_cells(fleet) == [0, 0]
        assert [fleet.client.get_call(item, "c") for item in program_ids] == results
        for name in [*fleet.servers] * 6:
            assert fleet.get_answering_model(name) == name
    fleet.start(options=["--cells=2"])
    assert list_host_cells(fleet) == [0, 2]
    for name in [*fleet.servers] * 6:
        assert fleet.get_answering_model(name) == name


def list_host_cells(fleet):
    processes = read_process_list(fleet.data_dir).processes
    return [process.cell for process in processes if process.role == "engine"]


def test_model_with_one_server_serves_every_shard(fleet):
    fleet.start(options=["--shards=3"])
    for model, exit_code in (("absent", 2), ("small", 0)):
        result = run_plas("resize", "--data-dir", fleet.data_dir, "--model", model, "--shards=4")
        assert result.returncode == exit_code, result.stderr
    for name in [*fleet.servers] * 12:
        assert fleet.get_answering_model(name) == name


@pytest.mark.parametrize("options", [(), ("--server-model=large",)])
def test_simulated_engines_never_take_the_model_of_a_real_server(fleet, options):
    fleet.start("[models.large]", names=["large"])
    fleet.cluster.stop()
    arguments = ("--data-dir", fleet.data_dir, "--config", fleet.settings_path, *options)
    result = run_plas("up", "--port=0", *arguments)
    assert (result.returncode, "pass --server-url" in result.stderr) == (2, True)


@pytest.mark.parametrize("is_released_identity", [False, True])
def test_model_stays_real_after_a_start_whose_only_server_was_down(is_released_identity):
    def start_cluster(urls, answers):
        assign_models(identity, ModelOptions(urls, None, {"a": ModelSettings()}, answers), False)

    identity = Identity(
        1, 1, "sqlite", "", "", cell_sizes=[CellSize("sqlite", 1, 1, 1)], served_models=["a"]
    )
    if is_released_identity:
        identity.server_models = {"first": "a"}
    else:
        start_cluster(["first"], {"first": ["a"]})
        start_cluster(["second"], {})
    with pytest.raises(ConfigError, match="pass --server-url"):
        start_cluster([], {})


def test_server_urls_can_end_with_v1(fleet):
    options = [f"--server-url={server.url}/v1/" for server in fleet.servers.values()]
    fleet.start(names=[], options=options)
    assert [fleet.get_answering_model(name) for name in fleet.servers] == ["large", "small"]


def test_probe_trusts_the_authorities_that_an_engine_host_trusts(tmp_path, monkeypatch):
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(b'{"data": [{"id": "large"}]}')

    authority, context = trustme.CA(), ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    authority.issue_cert("127.0.0.1").configure_cert(context)
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "ca.pem"))
    monkeypatch.setattr(server_models, "PROBE_TIMEOUT_S", TIMEOUT_S)
    with HTTPServer(("127.0.0.1", 0), Handler) as server, ThreadPoolExecutor(1) as pool:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        pool.submit(server.handle_request)
        url = f"https://127.0.0.1:{server.server_port}"
        assert server_models.fetch_server_models([url], None) == {url: ["large"]}
