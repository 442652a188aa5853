"""Runs the files in deploy/: the nginx configuration, the systemd units and the alert rules."""

import os
import re
import shlex
import signal
import ssl
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import openai
import pytest
import trustme

from plas.client import Client
from plas.deploy.status_client import create_status_client
from plas.launcher.cluster import is_serving
from plas.runtime.config import GatewaySettings
from plas.runtime.ports import PortReservations
from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.operations.helpers import (
    AUTH_TABLE,
    get_response,
    read_deploy_file,
    run_chain,
    run_plas,
    signal_process,
    submit_call,
    write_settings,
)
from tests.operations.nginx import list_server_replacements, start_nginx

NGINX_READ_TIMEOUT_S = 60
MESSAGES = [{"role": "user", "content": "hello"}]


def list_upstream_servers(cluster, options=""):
    return "".join(
        f"server {item['address']}{options};" for item in cluster.read_processes("gateway")
    )


def create_openai_client(url, **options):
    http_client = httpx.Client(trust_env=False, timeout=TIMEOUT_S, **options)
    return openai.OpenAI(
        base_url=f"{url}/v1", api_key="tenant-key", max_retries=0, http_client=http_client
    )


def test_nginx_serves_every_kind_of_client_while_a_gateway_is_down(
    start_cluster, start_process, allocate_port, tmp_path
):
    settings_path = write_settings(tmp_path, AUTH_TABLE)
    cluster = start_cluster(
        "--engines", 2, "--gateways", 2, "--time-scale", 20, "--config", settings_path
    )
    authority, context, port = trustme.CA(), ssl.create_default_context(), allocate_port()
    authority.configure_trust(context)
    certificate = authority.issue_cert("127.0.0.1")
    certificate.cert_chain_pems[0].write_to_path(tmp_path / "site.pem")
    certificate.private_key_pem.write_to_path(tmp_path / "site.key")
    replacements = {
        **list_server_replacements(item["address"] for item in cluster.read_processes("gateway")),
        "listen 443": f"listen 127.0.0.1:{port}",
        "/etc/plas": tmp_path,
    }
    start_nginx(start_process, tmp_path, read_deploy_file("nginx.conf", replacements), port)
    os.kill(cluster.pid, signal.SIGSTOP)
    signal_process(cluster, "gateway", signal.SIGKILL)

    url = f"https://127.0.0.1:{port}"
    with Client(url, api_key="tenant-key", tls_context=context) as client:
        assert run_chain(client, "p", 2)[-1].status == "completed"
    with create_openai_client(url, verify=context) as client:
        long_messages = [{"role": "user", "content": "\n" * 700_000}]  # 1.4 MB as JSON.
        completion = client.chat.completions.create(
            model="simulated", messages=long_messages, max_tokens=5
        )
        assert completion.usage.completion_tokens == 5
        stream = client.chat.completions.create(
            model="simulated", messages=MESSAGES, max_tokens=5, stream=True
        )
        assert list(stream)[-1].choices[0].finish_reason
    response = get_response(url, "operator-key", verify=context, follow_redirects=True)
    assert "plas dashboard" in response.text


@pytest.mark.parametrize("http_version", ["1.0", "1.1"])
def test_retries_join_slow_calls_behind_default_nginx(
    start_cluster, start_process, allocate_port, tmp_path, http_version
):
    """Both timeouts are shortened. The default HTTP version depends on the release of nginx."""
    assert GatewaySettings().response_start_timeout_s + 5 < NGINX_READ_TIMEOUT_S
    settings_path = write_settings(
        tmp_path, AUTH_TABLE + "[gateway]\nresponse_start_timeout_s = 0.5\n"
    )
    cluster, port = (
        start_cluster("--engines", 2, "--gateways", 2, "--config", settings_path),
        allocate_port(),
    )
    site = (
        f"upstream plas {{ {list_upstream_servers(cluster, ' max_fails=0')} }}"
        f"server {{ listen 127.0.0.1:{port};"
        f"location / {{ proxy_pass http://plas; proxy_http_version {http_version};"
        "proxy_read_timeout 5s; } }"
    )
    start_nginx(start_process, tmp_path, site, port)

    def count_output_tokens(output_tokens):
        extra_body = {"simulation": {"output_tokens": output_tokens}}
        completion = client.with_options(max_retries=5).chat.completions.create(
            model="simulated", messages=MESSAGES, extra_body=extra_body
        )
        return completion.usage.completion_tokens

    with create_openai_client(f"http://127.0.0.1:{port}") as client, ThreadPoolExecutor() as pool:
        assert list(pool.map(count_output_tokens, [900, 901])) == [900, 901]  # 7 s each.
        status = get_response(f"{cluster.url}/v1/cluster", "operator-key").json()
        assert status["counters"]["calls_admitted"] == 2
        if http_version == "1.0":
            response = submit_call(
                f"http://127.0.0.1:{port}", "p", "c?wait_s=600", 100_000, "tenant-key"
            )
            assert response.status_code == 202
        assert count_output_tokens(1) == 1


class Units:
    """Verifies unit files and runs their commands, with their paths moved into `directory`."""

    def __init__(self, directory, start_process):
        self._directory = directory
        self._start_process = start_process
        self._reload_commands = []

    def start_unit(self, file_name, options, role=""):
        replacements = {"/opt/plas/bin": Path(sys.executable).parent, "/etc/plas": self._directory}
        text = read_deploy_file(file_name, replacements)
        path = self._directory / file_name.replace("@", f"@{role}")
        path.write_text(text)
        result = subprocess.run(["systemd-analyze", "verify", path], capture_output=True, text=True)
        assert (result.returncode, path.name in result.stderr) == (0, False), result.stderr
        text = text.replace("%i", role).replace("$OPTIONS", options)
        text = text.replace("/var/lib/plas", str(self._directory / "data"))
        commands = dict(re.findall(r"^Exec(\w+)=(.*)", text, re.MULTILINE))
        process = self._start_process(*shlex.split(commands["Start"]))
        self._reload_commands.append(commands["Reload"].replace("$MAINPID", str(process.pid)))
        return process

    def reload_units(self):
        for command in self._reload_commands:
            subprocess.run(shlex.split(command), check=True)


@pytest.mark.parametrize("config_name", ["settings.toml", "fleet.toml"])
def test_the_systemd_units_start_and_reload_a_cluster(start_process, tmp_path, config_name):
    with PortReservations() as ports:  # `plas up` reserves its port itself.
        store, scheduler, gateway = (
            f"127.0.0.1:{ports.allocate_port('127.0.0.1')}" for _ in range(3)
        )
    units, config_path = Units(tmp_path, start_process), tmp_path / config_name
    if config_name == "settings.toml":
        config_path.write_text(AUTH_TABLE)
        processes = [
            units.start_unit("plas.service", f"--engines 1 --port {gateway.split(':')[1]}")
        ]
    else:
        cell = f'[[cells]]\nstore = "sqlite://{store}"\nschedulers = ["{scheduler}"]\n'
        config_path.write_text(f'secret = "secret"\n{AUTH_TABLE}{cell}')
        options = {
            "store": f"--data-dir /var/lib/plas --listen {store}",
            "scheduler": f"--listen {scheduler}",
            "gateway": f"--listen {gateway}",
            "engine": "",
        }
        processes = [units.start_unit("plas@.service", options[role], role) for role in options]
        run_plas("init", "--config", config_path).check_returncode()
    with create_status_client("tenant-key", None) as client:
        wait_until(lambda: is_serving(client, f"http://{gateway}", 1))
    config_path.write_text(config_path.read_text().replace("tenant-key", "new-key"))
    units.reload_units()
    wait_until(lambda: get_response(f"http://{gateway}/v1/usage", "new-key").status_code == 200)
    with Client(f"http://{gateway}", api_key="new-key") as client:
        assert run_chain(client, "p", 1)[0].status == "completed"
    assert {process.poll() for process in processes} == {None}
