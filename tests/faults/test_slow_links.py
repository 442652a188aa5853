"""Traffic leaves a gateway or an engine host whose link is slow, and returns after it heals."""

import itertools
import multiprocessing
import os
import subprocess
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack

import httpx
import psutil
import pytest

from plas.bench.chaos.faults import Injector
from plas.bench.chaos.nodes import Nodes, wait_until
from plas.bench.chaos.run import FIRST_GROUP_ID
from plas.bench.chaos.sandbox import Sandbox
from plas.bench.checker.evidence import read_ledgers
from plas.client import CallRequest, Client, Simulation
from plas.deploy.local import LocalCluster
from tests.operations.helpers import read_deploy_file
from tests.operations.nginx import list_server_replacements, start_nginx

NGINX_URL = "http://127.0.0.1:8443"
MESSAGES = [{"role": "user", "content": "hello"}]

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces require root")


def run_scenario(directory, scenario):
    sandbox = Sandbox()
    arguments = ["--engines", 4, "--shards", 1, "--gateways", 2, "--engine-hosts", 2, "--ledger"]
    arguments += ["--time-scale", 20, "--first-group-id", FIRST_GROUP_ID]
    with LocalCluster(directory / "cluster", *arguments) as cluster, ExitStack() as stack:

        def start_process(*command):
            process = stack.enter_context(subprocess.Popen(command))
            stack.callback(process.terminate)
            return process

        nodes = Nodes(cluster)
        replacements = list_server_replacements(
            node.address for node in nodes.list_nodes("gateway")
        )
        replacements |= {"443 ssl": "127.0.0.1:8443", "    ssl_": "    #ssl_"}
        site = read_deploy_file("nginx.conf", replacements)
        site = site.replace("location / {", "location / { add_header X-Gateway $upstream_addr;")
        start_nginx(start_process, directory, site, 8443)
        scenario(nodes, Injector(nodes, sandbox))


def slow_one_gateway(nodes, injector):
    slow, other = nodes.list_nodes("gateway")

    def list_nginx_gateways():
        body = {"model": "simulated", "messages": MESSAGES, "max_tokens": 1}
        responses = [http.post("/v1/chat/completions", json=body) for _ in range(6)]
        return {response.raise_for_status().headers.get("x-gateway") for response in responses}

    def is_sdk_connected(gateway):
        client.get_cluster()
        peers = [item.raddr for item in psutil.Process().net_connections() if item.raddr]
        addresses = {f"{peer.ip}:{peer.port}" for peer in peers}
        return addresses & {slow.address, other.address} == {gateway.address}

    with (
        Client(nodes.gateway_urls) as client,
        httpx.Client(base_url=NGINX_URL, trust_env=False, timeout=120) as http,
    ):
        wait_until(lambda: is_sdk_connected(slow), "the SDK uses its first URL")
        with injector.slow_link(slow):
            wait_until(lambda: list_nginx_gateways() == {other.address}, "nginx avoids the gateway")
            wait_until(lambda: is_sdk_connected(other), "the SDK has left the gateway")
        wait_until(lambda: slow.address in list_nginx_gateways(), "nginx has returned")
        wait_until(lambda: is_sdk_connected(slow), "the SDK has returned")


def cut_off_all_gateways(nodes, injector):
    with (
        injector.cut_links(nodes.list_nodes("gateway"), nodes.list_nodes("scheduler")),
        httpx.Client(trust_env=False, timeout=120) as http,
    ):
        for url in nodes.gateway_urls:
            wait_until(lambda url=url: http.get(f"{url}/health").is_error, "no shard is reachable")
        for _ in range(3):
            response = http.post(f"{NGINX_URL}/v1/messages", json={"messages": "text"})
            assert response.status_code == 400 and "$.messages" in response.text


def slow_one_engine_host(nodes, injector):
    slow, other = nodes.list_nodes("engine")
    numbers = itertools.count()

    def list_used_hosts():
        program_ids = {f"p{next(numbers)}" for _ in range(12)}
        for program_id in program_ids:
            messages = [{"role": "user", "content": program_id}]
            client.submit_call(program_id, "c", CallRequest(messages, simulation=Simulation(20)))
        for program_id in program_ids:
            assert client.wait_for_call(program_id, "c").status == "completed"
            client.finish_program(program_id)
        lines = read_ledgers([nodes.cluster.data_dir / "ledger"])
        return {line.engine.partition("/")[0] for line in lines if line.program_id in program_ids}

    with Client(nodes.cluster.url) as client:
        with injector.slow_link(slow):
            wait_until(lambda: list_used_hosts() == {other.name}, "calls avoid the host")
        wait_until(lambda: list_used_hosts() == {slow.name, other.name}, "calls use both hosts")


@pytest.mark.parametrize("scenario", [slow_one_gateway, cut_off_all_gateways, slow_one_engine_host])
def test_traffic_follows_the_links(tmp_path, scenario):
    """Use another process, since none can leave a `Sandbox`."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        executor.submit(run_scenario, tmp_path, scenario).result()
