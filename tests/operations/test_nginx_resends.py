"""Behind deploy/nginx.conf, a gateway's crash runs no call twice."""

import re
import signal
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx

from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.gateway.model_server import run_model_server
from tests.operations.helpers import get_status, read_deploy_file, signal_process, suspend_restarts
from tests.operations.nginx import list_server_replacements, start_nginx

CALL_COUNT = 4


def test_resend_joins_its_call(start_cluster, start_process, allocate_port, tmp_path):
    def send_call(_index):
        body = {"messages": [{"role": "user", "content": "equal"}]}
        url = f"http://127.0.0.1:{port}/v1/chat/completions"
        return httpx.post(url, json=body, timeout=TIMEOUT_S, trust_env=False).raise_for_status()

    port, can_finish = allocate_port(), threading.Event()
    with run_model_server() as server, ThreadPoolExecutor(CALL_COUNT) as executor:
        cluster = start_cluster("--server-url", server.url, "--gateways", 2)
        addresses = [item["address"] for item in cluster.read_processes("gateway")]
        replacements = list_server_replacements(addresses) | {
            "listen 443 ssl": f"listen 127.0.0.1:{port}",
            "ssl_certificate": "# ssl_certificate",
        }
        start_nginx(start_process, tmp_path, read_deploy_file("nginx.conf", replacements), port)
        server.scripts = [[can_finish, {"content": str(index)}] for index in range(CALL_COUNT)]
        responses = executor.map(send_call, range(CALL_COUNT))
        wait_until(lambda: not server.scripts)
        with suspend_restarts(cluster):
            signal_process(cluster, "gateway", signal.SIGKILL)
            can_finish.set()
            texts = {response.json()["choices"][0]["message"]["content"] for response in responses}
        assert texts == set(map(str, range(CALL_COUNT)))
        assert get_status(f"http://{addresses[1]}")["counters"]["calls_admitted"] == CALL_COUNT


def test_connections_to_gateways_have_tcp_keepalives(start_process, allocate_port, tmp_path):
    """Without them, a silent call on a machine that has restarted waits for the read timeout."""
    port = allocate_port()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(TIMEOUT_S)
        gateway_port = listener.getsockname()[1]
        replacements = list_server_replacements([f"127.0.0.1:{gateway_port}"]) | {
            "listen 443 ssl": f"listen 127.0.0.1:{port}",
            "ssl_certificate": "# ssl_certificate",
        }
        start_nginx(start_process, tmp_path, read_deploy_file("nginx.conf", replacements), port)
        with socket.create_connection(("127.0.0.1", port)) as client:
            client.sendall(b"GET /health HTTP/1.1\r\nHost: plas\r\n\r\n")
            connection, (_, nginx_port) = listener.accept()
            # The row of an established connection with a keepalive timer.
            pattern = rf":{nginx_port:04X} \w+:{gateway_port:04X} 01 \S+ 02:"
            with connection:
                wait_until(lambda: re.search(pattern, Path("/proc/net/tcp").read_text()))
