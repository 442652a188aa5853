"""deploy/haproxy.cfg in front of two gateways, of which one is paused, killed or stopped."""

import os
import shutil
import signal
import socket
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

import httpx
import pytest

from plas.client import Client
from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.gateway.model_server import run_model_server
from tests.operations.helpers import (
    get_status,
    read_deploy_file,
    run_chain,
    signal_process,
    suspend_restarts,
    write_settings,
)
from tests.operations.nginx import is_listening
from tests.operations.test_production_tls import enable_tls, write_certificates

HAPROXY = shutil.which("haproxy", path=f"{os.environ['PATH']}:/usr/sbin")
CALL_COUNT = 4
LIVENESS_TIMEOUT_S = 10
"""Replaces the 24 s of the file."""


def build_configuration(addresses, port, replacements):
    """Repeat the lines of the file's one gateway for each of `addresses`."""
    replacements = {
        "    user haproxy\n    group haproxy\n": "",
        "maxconn 30000": "maxconn 200",
        "bind :443": f"bind 127.0.0.1:{port}",
        "abns@plas": f"abns@plas-{port}",
        **replacements,
    }
    head, title, body = read_deploy_file("haproxy.cfg", replacements).partition("listen gateway-1")
    servers = "".join(line for line in head.splitlines(True) if "server gateway-1" in line)

    def repeat_text(text):
        return "".join(
            text.replace("gateway-1", f"gateway-{index}").replace("127.0.0.1:8000", address)
            for index, address in enumerate(addresses)
        )

    return head.replace(servers, repeat_text(servers)) + repeat_text(title + body)


@pytest.fixture
def site(request, start_cluster, start_process, allocate_port, tmp_path):
    has_tls, tls_table = getattr(request, "param", False), write_certificates(tmp_path)
    context, port = ssl.create_default_context(cafile=tmp_path / "ca.pem"), allocate_port()
    shutil.copy(tmp_path / "site.key", tmp_path / "site.pem.key")
    settings_path = write_settings(tmp_path, tls_table if has_tls else "")
    with ExitStack() as stack:
        executor = stack.enter_context(ThreadPoolExecutor(CALL_COUNT))
        server = stack.enter_context(run_model_server())
        cluster = start_cluster(
            "--server-url", server.url, "--gateways", 2, "--config", settings_path
        )
        addresses = [item["address"] for item in cluster.read_processes("gateway")]
        replacements = {"/etc/plas": tmp_path, "check 24s": f"check {LIVENESS_TIMEOUT_S}s"}
        replacements["retries 15"] = f"retries {LIVENESS_TIMEOUT_S // 2}"
        text = build_configuration(addresses, port, replacements)
        (path := tmp_path / "haproxy.cfg").write_text(enable_tls(text) if has_tls else text)
        proxy = start_process(HAPROXY, "-db", "-f", path)
        wait_until(lambda: proxy.poll() is not None or is_listening(port))
        assert proxy.returncode is None
        url, can_finish = f"https://127.0.0.1:{port}", threading.Event()
        options = {"verify": context, "timeout": TIMEOUT_S, "trust_env": False}
        http = stack.enter_context(httpx.Client(base_url=url, **options))
        stack.enter_context(suspend_restarts(cluster))
        stack.callback(can_finish.set)
        yield SimpleNamespace(**locals())


def start_calls(site, is_streamed, prompt="equal"):
    """Return once each gateway has half of the calls, which wait for `site.can_finish`."""

    def send_call():
        body = {"messages": [{"role": "user", "content": prompt}], "stream": is_streamed}
        with site.http.stream("POST", "/v1/chat/completions", json=body) as response:
            started.append(response.raise_for_status())
            return response.read().decode()

    futures, started = [], []
    for index in range(CALL_COUNT):
        site.server.scripts = [[{"content": "a"}, site.can_finish, {"content": f"end {index}"}]]
        futures.append(site.executor.submit(send_call))
        wait_until(lambda: not site.server.scripts)
    wait_until(lambda: len(started) == is_streamed * CALL_COUNT)
    return futures


def assert_all_complete(futures):
    assert all(f"end {index}" in future.result() for index, future in enumerate(futures))


def is_avoiding_first_gateway(site):
    try:
        return all(site.http.get("/v1/models", timeout=1).is_success for _ in range(6))
    except httpx.TimeoutException:
        return False


@pytest.mark.parametrize("site", [False, True], ids=["plain", "tls"], indirect=True)
def test_paused_gateway_gets_no_new_calls_and_then_loses_its_open_ones(site):
    futures = start_calls(site, is_streamed=True)
    signal_process(site.cluster, "gateway", signal.SIGSTOP)
    paused_at = time.monotonic()
    try:
        wait_until(lambda: is_avoiding_first_gateway(site))
        wait_until(lambda: sum(future.done() for future in futures) == CALL_COUNT // 2)
        assert time.monotonic() - paused_at > LIVENESS_TIMEOUT_S - 2
    finally:
        signal_process(site.cluster, "gateway", signal.SIGCONT)
    ended, waiting = wait(futures, timeout=2)
    assert all(isinstance(future.exception(), httpx.TransportError) for future in ended)
    site.can_finish.set()
    assert ["[DONE]" in future.result() for future in waiting] == [True, True]


def test_streams_survive_a_shorter_pause(site):
    futures = start_calls(site, is_streamed=True)
    signal_process(site.cluster, "gateway", signal.SIGSTOP)
    try:
        time.sleep(3)
        assert is_avoiding_first_gateway(site)
    finally:
        signal_process(site.cluster, "gateway", signal.SIGCONT)
    site.can_finish.set()
    assert_all_complete(futures)


def test_stream_survives_lost_connection_attempts_for_20_s(start_process, allocate_port, tmp_path):
    """Like a partition, a full backlog drops SYNs, whose next repeat comes after the timeout."""
    can_finish, port = threading.Event(), allocate_port()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.send_header("Content-Length", "2")
            self.end_headers()
            if self.path == "/stream":
                can_finish.wait()
            self.wfile.write(b"ok")

    with ExitStack() as stack:
        server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        stack.callback(can_finish.set)
        threading.Thread(target=server.serve_forever, args=[0.001], daemon=True).start()
        addresses = [f"127.0.0.1:{server.server_port}"]
        text = build_configuration(addresses, port, {" ssl crt /etc/plas/site.pem": ""})
        (path := tmp_path / "haproxy.cfg").write_text(text)
        start_process(HAPROXY, "-db", "-f", path)
        wait_until(lambda: is_listening(port))
        url = f"http://127.0.0.1:{port}/stream"
        response = stack.enter_context(httpx.stream("GET", url, trust_env=False))
        server.shutdown()
        for _ in range(2 * server.request_queue_size):
            connection = stack.enter_context(socket.socket())
            connection.setblocking(False)
            connection.connect_ex(server.server_address)
        time.sleep(21)
        threading.Thread(target=server.serve_forever, args=[0.001], daemon=True).start()
        stack.callback(server.shutdown)
        time.sleep(12)
        can_finish.set()
        assert response.read() == b"ok"


def test_stream_survives_a_liveness_check_that_is_never_answered(
    start_process, allocate_port, tmp_path
):
    """After a partition of 20 s, TCP repeats an interrupted check only beyond the timeout."""
    can_finish, port, is_streaming = threading.Event(), allocate_port(), threading.Event()
    liveness_checks = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            if is_streaming.is_set() and "X-Haproxy-Server-State" in self.headers:
                liveness_checks.append(self.path)
                if len(liveness_checks) == 1:
                    can_finish.wait()
                    return
            self.send_response(200)
            self.send_header("Content-Length", "2")
            self.end_headers()
            if self.path == "/stream":
                is_streaming.set()
                can_finish.wait()
            self.wfile.write(b"ok")

    with ExitStack() as stack:
        server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        stack.callback(can_finish.set)
        threading.Thread(target=server.serve_forever, args=[0.001], daemon=True).start()
        stack.callback(server.shutdown)
        replacements = {" ssl crt /etc/plas/site.pem": "", "server 18s": "server 2s"}
        replacements["check 24s"] = f"check {LIVENESS_TIMEOUT_S}s"
        text = build_configuration([f"127.0.0.1:{server.server_port}"], port, replacements)
        (path := tmp_path / "haproxy.cfg").write_text(text)
        start_process(HAPROXY, "-db", "-f", path)
        wait_until(lambda: is_listening(port))
        url = f"http://127.0.0.1:{port}/stream"
        response = stack.enter_context(httpx.stream("GET", url, trust_env=False))
        wait_until(lambda: len(liveness_checks) > 2)
        can_finish.set()
        assert response.read() == b"ok"


def test_stopping_gateway_finishes_streams_beyond_the_liveness_timeout(site):
    futures = start_calls(site, is_streamed=True)
    signal_process(site.cluster, "gateway", signal.SIGTERM)
    assert not wait(futures, timeout=LIVENESS_TIMEOUT_S + 3).done
    with Client(site.url, tls_context=site.context) as client:
        site.server.scripts = [[{"content": "a"}]]
        assert run_chain(client, "p", 1)[-1].status == "completed"
    site.can_finish.set()
    assert_all_complete(futures)


def test_gateways_get_requests_while_all_checks_fail(site):
    signal_process(site.cluster, "scheduler", signal.SIGKILL)
    for _ in range(12):
        time.sleep(0.25)
        response = site.http.post("/v1/messages", json={"messages": "text"})
        assert response.status_code == 400 and "$.messages" in response.text


def test_resend_of_a_large_request_joins_its_call(site):
    futures = start_calls(site, is_streamed=False, prompt="\n" * 100_000)
    signal_process(site.cluster, "gateway", signal.SIGKILL)
    site.can_finish.set()
    assert_all_complete(futures)
    assert get_status(f"http://{site.addresses[1]}")["counters"]["calls_admitted"] == CALL_COUNT


def test_large_requests_survive_the_graceful_stop_of_a_gateway(site):
    """They exceed `tune.bufsize`, so HAProxy cannot send them again."""
    image = {"type": "image_url", "image_url": {"url": "data:image/png;base64," + "A" * (3 << 19)}}
    body = {"messages": [{"role": "user", "content": [image]}], "max_tokens": 1}
    statuses, has_stopped = [], threading.Event()

    def send_requests():
        while not has_stopped.is_set():
            statuses.append(site.http.post("/v1/chat/completions", json=body).status_code)

    futures = [site.executor.submit(send_requests) for _ in range(2)]
    try:
        wait_until(lambda: len(statuses) > 20 or futures[0].done())
        signal_process(site.cluster, "gateway", signal.SIGTERM)
        wait_until(lambda: not is_listening(int(site.addresses[0].rpartition(":")[2])))
        count = len(statuses)
        wait_until(lambda: len(statuses) > count + 20 or futures[0].done())
    finally:
        has_stopped.set()
    assert [future.result() for future in futures] == [None, None]
    assert set(statuses) == {200}


def test_unstreamed_call_outlasts_the_timeouts_that_limit_clients(
    start_process, allocate_port, tmp_path
):
    """The progress bound can exceed any timeout below HAProxy's maximum."""

    class SlowHandler(BaseHTTPRequestHandler):
        def do_GET(self):
            time.sleep(2 * (self.path == "/call"))
            self.send_response(204)
            self.end_headers()

    port = allocate_port()
    with ThreadingHTTPServer(("127.0.0.1", 0), SlowHandler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            replacements = {" ssl crt /etc/plas/site.pem": "", "3700s": "1s"}
            text = build_configuration([f"127.0.0.1:{server.server_port}"], port, replacements)
            (path := tmp_path / "haproxy.cfg").write_text(text)
            start_process(HAPROXY, "-db", "-f", path)
            wait_until(lambda: is_listening(port))
            url = f"http://127.0.0.1:{port}/call"
            assert httpx.get(url, timeout=TIMEOUT_S, trust_env=False).status_code == 204
        finally:
            server.shutdown()
