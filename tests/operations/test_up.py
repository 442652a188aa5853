import json
import os
import signal
import socket
import ssl
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import chdir

import psutil
import pytest
import trustme

from plas.cli.main import SERVER_COMMANDS
from plas.cli.up import choose_default_port
from plas.client import CallRequest, Client, Simulation
from plas.runtime.config import load_config
from plas.runtime.ports import PortInUseError, PortReservations
from tests.engine.helpers import wait_until
from tests.operations.helpers import (
    AUTH_TABLE,
    PLAS,
    get_status,
    has_ended,
    list_descendants,
    run_chain,
    run_plas,
    write_settings,
)


def test_ready_means_that_every_gateway_sees_every_engine(start_cluster):
    cluster = start_cluster(
        *("--engines", 7, "--shards", 2, "--gateways", 2, "--schedulers", 2, "--engine-hosts", 3),
        *("--promotion-threshold-s", 30),
    )
    roles = sorted(process["role"] for process in cluster.read_processes())
    assert roles == ["engine"] * 3 + ["gateway"] * 2 + ["scheduler"] * 2 + ["store"]
    for gateway in cluster.read_processes("gateway"):
        status = get_status(f"http://{gateway['address']}")
        assert (status["engine_count"], status["unavailable_shard_count"]) == (7, 0)
        assert (status["promotion_threshold_s"], status["progress_bound_s"]) == (30, 60)


def test_an_option_with_its_default_value_overrides_the_settings_file(start_cluster, tmp_path):
    table = '[policy]\nname = "fcfs"\npromotion_threshold_s = 30.0\nidle_timeout_s = 40.0\n'
    cluster = start_cluster(
        *("--engines", 1, "--config", write_settings(tmp_path, table)),
        *("--policy", "plas", "--promotion-threshold-s", 120),
    )
    policy = load_config(cluster.config_path).policy
    assert (policy.name, policy.promotion_threshold_s, policy.idle_timeout_s) == ("plas", 120, 40)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_no_process_outlives_up_even_if_it_is_paused(start_cluster, signal_number):
    cluster = start_cluster("--engines", 1)
    processes = list_descendants(cluster)
    processes[0].suspend()
    os.kill(cluster.pid, signal_number)
    assert wait_until(lambda: all(map(has_ended, processes)))


def test_a_local_cluster_ends_with_the_process_that_started_it(tmp_path):
    script = (
        "import sys; from plas.deploy.local import LocalCluster\n"
        "cluster = LocalCluster(sys.argv[1], '--engines', 1); cluster.start()\n"
        "print(flush=True); sys.stdin.read()"
    )
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", script, tmp_path], **pipes) as parent:
        parent.stdout.readline()
        processes = psutil.Process(parent.pid).children(recursive=True)
        parent.kill()
    assert len(processes) == 5
    assert wait_until(lambda: all(map(has_ended, processes)))


def test_each_killed_process_is_restarted(start_cluster):
    cluster = start_cluster("--engines", 2, "--time-scale", 20)
    with Client(cluster.url) as client:
        for index, process in enumerate(cluster.read_processes()):
            os.kill(process["pid"], signal.SIGKILL)
            wait_until(lambda i=index, p=process: cluster.read_processes()[i]["pid"] != p["pid"])
            assert cluster.read_processes()[index]["address"] == process["address"]
            assert run_chain(client, process["name"], 2)[-1].status == "completed"


def test_a_restart_after_killing_everything_keeps_results_and_open_calls(start_cluster):
    cluster = start_cluster("--engines", 4, "--shards", 2, "--time-scale", 10)
    config, url = load_config(cluster.config_path), cluster.url
    with Client(url) as client:
        results = {program: run_chain(client, program, 3) for program in "abcdef"}
        request = CallRequest([{"role": "user", "content": "long"}], simulation=Simulation(2000))
        client.submit_call("open", "c0", request)
    for process in [psutil.Process(cluster.pid), *list_descendants(cluster)]:
        if not has_ended(process):
            os.kill(process.pid, signal.SIGKILL)
    cluster.start()
    assert load_config(cluster.config_path).secret == config.secret
    with Client(cluster.url) as client:
        assert {program: client.get_results(program) for program in results} == results
        assert client.wait_for_call("open", "c0").usage.output_tokens == 2000


def test_the_layout_of_a_directory_is_fixed(start_cluster):
    cluster = start_cluster("--engines", 4, "--shards", 2)
    cluster.stop()
    for options, message in (
        (("--shards", 3), "was created with --shards 2"),
        (("--cells", 2), "was created with --cells 1"),
        (("--store", "postgres"), "was created with --store sqlite"),
        (("--engines", 1, "--engine-hosts", 2), "--engines (1) is below --engine-hosts (2)"),
    ):
        result = run_plas("up", "--port", 0, "--data-dir", cluster.data_dir, *options)
        assert (result.returncode, message in result.stderr) == (2, True), result.stderr


def test_a_directory_and_a_port_serve_one_cluster(start_cluster, tmp_path):
    cluster = start_cluster("--engines", 1)
    result = run_plas("up", "--port", 0, "--data-dir", cluster.data_dir)
    assert (result.returncode, "in use by another `plas` process" in result.stderr) == (2, True)
    port = cluster.url.rpartition(":")[2]
    result = run_plas("up", "--port", port, "--data-dir", tmp_path / "other")
    assert (result.returncode, f"port {port} on 127.0.0.1 is already" in result.stderr) == (2, True)
    assert get_status(cluster.url)["engine_count"] == 1


def test_a_failed_start_fixes_no_layout(start_cluster, tmp_path):
    result = run_plas("up", "--port", 0, "--data-dir", tmp_path / "cluster-0", "--policy", "typo")
    assert (result.returncode, "typo" in result.stderr) == (2, True), result.stderr
    assert get_status(start_cluster("--engines", 2, "--shards", 2).url)["shard_count"] == 2


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (("--host", "0.0.0.0"), "auth.api_keys"),
        (("--port", 70000), "70000"),
        (("--store", "mysql://localhost"), "--store must be"),
        (("--cells", 2, "--gateways", 1), "--gateways (1) is below the number of cells (2)"),
        (("--config", "missing.toml"), "missing.toml"),
        (("--policy-parameter", "unknown_parameter=1"), "unknown_parameter"),
        (("--engine-speeds", "0"), "--engine-speeds"),
    ],
)
def test_bad_options_get_an_error_that_names_the_cause(tmp_path, options, message):
    result = run_plas("up", "--port", 0, "--data-dir", tmp_path, *options)
    assert (result.returncode, result.stdout) == (2, "")
    assert message in result.stderr
    assert "Traceback" not in result.stderr


def test_servers_do_not_load_the_benchmarks():
    modules = ", ".join(f"plas.cli.{command}" for command in SERVER_COMMANDS)
    script = f"import sys, {modules}; print(*sys.modules)"
    loaded_modules = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert {"numpy", "plas.bench.simulator"}.isdisjoint(loaded_modules)


def test_ports_are_not_shared_with_a_server_or_another_reservation():
    with PortReservations() as ports, socket.create_server(("127.0.0.1", 0), reuse_port=True) as s:
        with pytest.raises(PortInUseError):
            ports.reserve_port("127.0.0.1", s.getsockname()[1])
        with ThreadPoolExecutor(8) as pool:
            allocated = list(pool.map(lambda _: ports.allocate_port("127.0.0.1"), range(200)))
        assert len(set(allocated)) == 200
        assert ports.allocate_port("127.0.0.1", preferred_port=allocated[0]) not in allocated


def test_files_are_private_and_logs_are_json_without_prompt_text(start_cluster):
    cluster = start_cluster("--engines", 1, "--ledger", "--time-scale", 20, "--log-level", "debug")
    with Client(cluster.url) as client:
        calls = run_chain(client, "p", 2, text="confidential")
    cluster.stop()
    assert [path for path in cluster.data_dir.rglob("*") if path.stat().st_mode & 0o077] == []
    logs = "".join(path.read_text() for path in cluster.data_dir.rglob("*.log"))
    assert {json.loads(line)["level"] for line in logs.splitlines()} <= {"debug", "info", "warning"}
    assert "confidential" not in logs
    assert calls[0].output.content not in logs


def test_keys_limits_and_tls_come_from_the_settings_file(start_cluster, tmp_path):
    """The TLS paths are relative to the working directory of `up`, and a key is not ASCII."""
    authority = trustme.CA()
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(
        tmp_path / "n.pem"
    )
    tables = AUTH_TABLE.replace("operator-key", "cl\\u00e9")
    tables += """
        [limits]
        default_max_tokens = 3
        [tls]
        certificate_file = "n.pem"
        key_file = "n.pem"
        ca_file = "ca.pem"
    """
    with chdir(tmp_path):
        cluster = start_cluster("--engines", 1, "--config", write_settings(tmp_path, tables))
    assert cluster.url.startswith("https://")
    context = ssl.create_default_context(cafile=tmp_path / "ca.pem")
    with Client(cluster.url, api_key="tenant-key", tls_context=context) as client:
        request = CallRequest([{"role": "user", "content": "hello"}])
        assert client.run_call("p", "c0", request).usage.output_tokens == 3
    result = run_plas("status", "--data-dir", cluster.data_dir)
    assert (result.returncode, "scheduler-0" in result.stdout) == (0, True), result.stderr
    result = run_plas("status", "--url", cluster.url, "--ca-file", tmp_path / "ca.pem")
    assert (result.returncode, "401" in result.stderr) == (2, True)


def test_up_serves_with_the_servers_that_answer_and_warns_of_the_others(
    start_cluster, start_process
):
    with PortReservations() as ports:
        live, dead = (f"127.0.0.1:{ports.allocate_port('127.0.0.1')}" for _ in range(2))
        start_process(*PLAS, "engine", "--standalone", live, "--drain-timeout-s", 1)
        cluster = start_cluster("--server-url", f"http://{live}", "--server-url", f"http://{dead}")
        with Client(cluster.url) as client:
            assert run_chain(client, "p", 2)[-1].status == "completed"
        assert get_status(cluster.url)["engine_count"] == 1
        assert wait_until(lambda: dead in (cluster.data_dir / "up.log").read_text())


def test_the_default_port_avoids_local_servers():
    assert choose_default_port(["http://localhost:8000", "http://127.0.0.1:8001/v1"]) == 8002
    assert choose_default_port(["http://gpu.example:8000"]) == 8000


def test_a_restart_without_its_settings_does_not_turn_authentication_off(start_cluster, tmp_path):
    cluster = start_cluster("--engines", 1, "--config", write_settings(tmp_path, AUTH_TABLE))
    cluster.stop()
    result = run_plas("up", "--data-dir", cluster.data_dir, "--port", 0)
    assert result.returncode == 2 and "pass --config" in result.stderr
