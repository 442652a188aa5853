"""Discovered servers and their engine hosts come and go, and no call fails."""

import itertools
import json
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import httpx
import pytest
from xxhash import xxh3_64_intdigest

from plas.scheduler.server.server_assigner import SETTLE_TIME_S
from tests.discovery.sources import MockApiServer, MockDnsServer, build_pod, run_in_thread
from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.engine.mock_server import MockServer, build_text
from tests.engine.rank_server import RankServer
from tests.operations.helpers import AUTH_TABLE, get_response, run_plas
from tests.operations.separate_roles import SeparateRoles

QUIET_PERIOD_S = 3 * SETTLE_TIME_S
_task_indexes = itertools.count()


class DiscoveringFleet(SeparateRoles):
    def start(self, source_type):
        self.source = self.enter_context(run_in_thread(source_type(self.directory)))
        self.server_port = int(self.allocate_address().split(":")[1])
        self.servers, self.readiness_urls = {}, {}
        self.write_volume(f'model = "mock"\n{AUTH_TABLE}')
        self.start_cell()

    def add_server(self, address, server_type=MockServer):
        server = self.servers[address] = server_type(self.server_port, address)
        server.start()
        self.callback(server.stop)
        self.source.add_address(address)
        return server

    def start_host(self, name, *options):
        address = self.allocate_address()
        self.readiness_urls[name] = f"http://{address}/ready"
        options += (f"--name={name}", f"--readiness-listen={address}")
        options += tuple(self.source.build_arguments(self.server_port))
        return self.start_role("engine", *options, name=name, prefix=self.source.command_prefix)

    def get_readiness(self, name):
        with suppress(httpx.TransportError):
            return get_response(self.readiness_urls[name]).status_code

    def wait_until_ready(self, *names):
        wait_until(lambda: all(self.get_readiness(name) == 200 for name in names))

    def count_engines(self):
        return self.fetch_status()["engine_count"]

    def list_hosts(self, server):
        """Return the running hosts that have enrolled `server`, and do not drain it."""
        logs = {
            n: self.read_log(n) for n in self.readiness_urls if self.processes[n].poll() is None
        }
        return [
            name
            for name, log in logs.items()
            if log.rfind(f"{server.url} is enrolled") > log.rfind(f"draining server {server.url}")
        ]

    def wait_for_one_host_each(self):
        servers = self.servers.values()
        wait_until(lambda: all(len(self.list_hosts(server)) == 1 for server in servers))
        wait_until(lambda: self.count_engines() == len(servers))

    def stream_text(self, token_count, **fields):
        """By default the output is sampled, so the stream fails if its attempt is lost."""
        messages = [{"role": "user", "content": f"task {next(_task_indexes)}"}]
        body = {"messages": messages, "max_tokens": token_count, "stream": True, **fields}
        return read_text(self.send_request("/v1/chat/completions", body=body).raise_for_status())

    def run_status(self):
        return run_plas("status", "--url", self.url, "--api-key=operator-key")


def read_text(response):
    events = [line[6:] for line in response.text.splitlines() if line.startswith("data: ")]
    assert events.pop() == "[DONE]"
    choices = (choice for event in events for choice in json.loads(event)["choices"])
    return "".join(choice["delta"].get("content") or "" for choice in choices)


@contextmanager
def keep_streaming(fleet):
    """No call is retried by its client, and each must deliver its whole text."""
    should_stop = threading.Event()

    def send_calls():
        while not should_stop.is_set():
            assert fleet.stream_text(100) == build_text(0, 100)

    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(send_calls) for _ in range(3)]
        try:
            yield
        finally:
            should_stop.set()
        for future in futures:
            future.result()


@pytest.fixture(params=[MockApiServer, MockDnsServer])
def fleet(request, tmp_path):
    if request.param is MockDnsServer and os.geteuid():
        pytest.skip("a DNS server and a mount namespace need root")
    with DiscoveringFleet(tmp_path) as fleet:
        fleet.start(request.param)
        yield fleet


selector_only = pytest.mark.parametrize("fleet", [MockApiServer], indirect=True)


def test_server_is_replaced_after_its_stream_has_ended(fleet):
    fleet.start_host("host")
    wait_until(lambda: "discovered 0 servers" in fleet.read_log("host"))
    assert wait_until(lambda: fleet.get_readiness("host")) == 503
    old_server = fleet.add_server("127.0.0.2")
    fleet.wait_until_ready("host")
    old_server.token_limit = 5
    with ThreadPoolExecutor() as executor:
        try:
            stream = executor.submit(fleet.stream_text, 10)
            wait_until(lambda: any("task" in str(body) for body in old_server.requests))
            new_server = fleet.add_server("127.0.0.3")
            wait_until(lambda: fleet.count_engines() == 2)
            fleet.source.remove_address("127.0.0.2")
            wait_until(lambda: fleet.count_engines() == 1)
            request_count, new_server.letter = len(old_server.requests), "n"
            assert {fleet.stream_text(2) for _ in range(5)} == {build_text(0, 2, "n")}
            assert len(old_server.requests) == request_count
        finally:
            old_server.token_limit = None
        assert stream.result() == build_text(0, 10)
    wait_until(lambda: "released server" in fleet.read_log("host"))
    old_server.stop()
    assert fleet.run_status().returncode == 0
    fleet.source.remove_address("127.0.0.3")
    wait_until(lambda: fleet.get_readiness("host") == 503)


def test_servers_remain_while_the_source_fails(fleet):
    fleet.add_server("127.0.0.2")
    fleet.start_host("host")
    fleet.wait_until_ready("host")
    fleet.source.set_failing(True)
    wait_until(lambda: "keeping the previous servers" in fleet.read_log("host"))
    fleet.add_server("127.0.0.3")
    time.sleep(QUIET_PERIOD_S)
    assert fleet.count_engines() == 1
    assert fleet.stream_text(2) == build_text(0, 2)
    fleet.source.set_failing(False)
    wait_until(lambda: fleet.count_engines() == 2)


@selector_only
@pytest.mark.parametrize("server_count", [1, 5])
def test_hosts_are_rolled_under_load(fleet, server_count):
    for index in range(server_count):
        fleet.add_server(f"127.0.0.{index + 2}")
    old_hosts = [fleet.start_host(f"old-{index}") for index in range(2)]
    fleet.wait_until_ready("old-0", "old-1")
    fleet.wait_for_one_host_each()
    with keep_streaming(fleet):
        for index, process in enumerate(old_hosts):
            fleet.start_host(f"new-{index}")
            fleet.wait_until_ready(f"new-{index}")
            process.terminate()
            assert process.wait(TIMEOUT_S) == 0
            fleet.wait_for_one_host_each()
    assert fleet.run_status().returncode == 0


@selector_only
def test_servers_of_a_killed_host_move_and_outlast_the_scheduler(fleet):
    servers = [fleet.add_server(f"127.0.0.{index + 2}") for index in range(4)]
    for name in "ab":
        fleet.start_host(name)
    fleet.wait_until_ready("a", "b")
    fleet.wait_for_one_host_each()
    fleet.processes[name := fleet.list_hosts(servers[0])[0]].kill()
    fleet.processes[name].wait()
    fleet.wait_for_one_host_each()
    wait_until(lambda: fleet.run_status().returncode == 0)
    [survivor] = fleet.list_hosts(servers[0])
    drain_count = fleet.read_log(survivor).count("draining server")
    fleet.processes["scheduler"].kill()
    fleet.processes["scheduler"].wait()
    fleet.start_scheduler()
    wait_until(lambda: fleet.count_engines() == 4)
    time.sleep(QUIET_PERIOD_S)
    assert fleet.read_log(survivor).count("draining server") == drain_count


@selector_only
def test_call_on_a_deleted_pod_is_retried_at_the_drain_timeout(fleet):
    stuck_server = fleet.add_server("127.0.0.2")
    fleet.start_host("host", "--drain-timeout-s=0.5")
    fleet.wait_until_ready("host")
    stuck_server.token_limit = 5
    with ThreadPoolExecutor() as executor:
        try:
            stream = executor.submit(fleet.stream_text, 10, temperature=0)
            wait_until(lambda: any("task" in str(body) for body in stuck_server.requests))
            fleet.add_server("127.0.0.3")
            wait_until(lambda: fleet.count_engines() == 2)
            fleet.source.send_event("DELETED", build_pod("127.0.0.2"))
            assert stream.result(TIMEOUT_S) == build_text(0, 10)
        finally:
            stuck_server.token_limit = None
    wait_until(lambda: "released server" in fleet.read_log("host"))


@selector_only
@pytest.mark.parametrize("event", ["flap", "handover"])
def test_stream_on_a_listed_server_outlasts_the_drain_timeout(fleet, event):
    server = fleet.add_server("127.0.0.2")
    names = sorted("ab", key=lambda name: xxh3_64_intdigest(f"{name} {server.url}".encode()))
    fleet.start_host(names[1], f"--drain-timeout-s={QUIET_PERIOD_S}")
    fleet.wait_until_ready(names[1])
    server.token_limit = 5
    with ThreadPoolExecutor() as executor:
        try:
            stream = executor.submit(fleet.stream_text, 10)
            wait_until(lambda: any("task" in str(body) for body in server.requests))
            server.letter = "n"  # A second attempt would contradict the first.
            if event == "flap":
                fleet.source.send_event("MODIFIED", build_pod("127.0.0.2", is_ready=False))
            else:
                fleet.start_host(names[0])
            wait_until(lambda: "draining server" in fleet.read_log(names[1]))
            fleet.source.send_event("MODIFIED", build_pod("127.0.0.2"))
            time.sleep(QUIET_PERIOD_S + 1)
            wait_until(lambda: fleet.count_engines() == 1)
            assert fleet.stream_text(2) == build_text(0, 2, "n")
        finally:
            server.token_limit = None
        assert stream.result(TIMEOUT_S) == build_text(0, 10)


@selector_only
def test_host_is_ready_only_with_a_working_server_of_the_fleets_model(fleet):
    server = fleet.add_server("127.0.0.2")
    server.models_status = 503
    fleet.start_host("host")
    address = fleet.allocate_address()
    fleet.readiness_urls["other"] = f"http://{address}/ready"
    options = ("--engines=1", "--server-model=other", f"--readiness-listen={address}")
    fleet.start_role("engine", *options)
    wait_until(lambda: "is not enrolled" in fleet.read_log("host"))
    wait_until(lambda: "gets no calls" in fleet.read_log("scheduler"))
    assert (fleet.get_readiness("host"), fleet.get_readiness("other")) == (503, 503)
    wait_until(lambda: server.url in str(fleet.fetch_status()["missing_servers"]))
    server.models_status = 200
    fleet.wait_until_ready("host")


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--server-selector=a=b"], "$KUBECONFIG or a pod's service account"),
        (["--server-selector="], "would select every pod"),
        (["--server-dns=http://localhost:1", "--server-url=http://localhost:1"], "exclude"),
    ],
)
def test_unusable_options_end_the_host(tmp_path, options, message):
    with SeparateRoles(tmp_path) as roles:
        roles.write_volume("")
        result = run_plas("engine", "--config", roles.config_path, *options, env={})
    assert (result.returncode, message in result.stderr) == (2, True), result.stderr


@selector_only
def test_ranks_of_a_discovered_server_join_and_drain_together(fleet):
    fleet.start_host("host")
    old_server = fleet.add_server("127.0.0.2", RankServer)
    wait_until(lambda: fleet.count_engines() == 3)
    old_server.token_limit = 5
    with ThreadPoolExecutor() as executor:
        try:
            streams = [executor.submit(fleet.stream_text, 10) for _ in range(3)]
            wait_until(lambda: sum("task" in str(body) for body in old_server.requests) == 3)
            fleet.add_server("127.0.0.3", RankServer)
            wait_until(lambda: fleet.count_engines() == 6)
            fleet.source.remove_address("127.0.0.2")
            wait_until(lambda: fleet.count_engines() == 3)
        finally:
            old_server.token_limit = None
        assert [stream.result() for stream in streams] == [build_text(0, 10)] * 3
    wait_until(lambda: f"released server {old_server.url}" in fleet.read_log("host"))
    assert sum("task" in str(body) for body in old_server.requests) == 3
    assert not fleet.fetch_status()["missing_servers"]
