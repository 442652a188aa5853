"""`plas status` fails while a fleet that still serves has lost an engine or a store member."""

import re
import signal
import time
import tomllib
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from plas.bench.chaos.nodes import Nodes
from plas.client import Client
from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.protocol.wire import HostSummary
from plas.scheduler.server.host_registry import MISSING_HOST_RETENTION_S, HostRegistry
from tests.engine.helpers import wait_until
from tests.engine.mock_server import run_mock_server
from tests.models.fleet import SIMULATED_MODELS, ModelFleet
from tests.operations.helpers import (
    DEPLOY_DIRECTORY,
    PLAS,
    get_response,
    get_status,
    read_metrics,
    run_chain,
    run_plas,
    signal_process,
)


def read_problems(cluster):
    result = run_plas("status", "--data-dir", cluster.data_dir)
    problems = re.findall(r"^Problem +(.*)", result.stdout, re.MULTILINE)
    assert result.returncode == int(bool(problems)), result.stderr
    return problems


def test_status_reports_one_of_two_servers_until_it_returns(start_cluster):
    with ExitStack() as stack:
        servers = [stack.enter_context(run_mock_server()) for _ in range(2)]
        cluster = start_cluster(*(f"--server-url={server.url}" for server in servers))
        wait_until(lambda: read_problems(cluster) == [])
        servers[1].stop()
        expected = [f"1 of the engines should serve, and do not: {servers[1].url} on engine-0"]
        wait_until(lambda: read_problems(cluster) == expected)
        assert read_metrics(cluster.url)["plas_missing_engines", "0"] == 1
        signal_process(cluster, "scheduler", signal.SIGKILL)
        wait_until(lambda: get_status(cluster.url)["shards"][0]["epoch"] > 1)
        wait_until(lambda: read_problems(cluster) == expected)
        servers[1].start()
        wait_until(lambda: read_problems(cluster) == [])


def test_a_late_server_of_a_second_model_is_not_missing_from_the_first(tmp_path):
    with ModelFleet(tmp_path) as fleet:
        fleet.servers["small"].stop()
        fleet.start()
        fleet.servers["small"].start()

        def is_complete():
            assert fleet.send_chat("large").status_code == 200
            return fleet.list_models() == ["large", "small"] and not read_problems(fleet.cluster)

        wait_until(is_complete)
        assert fleet.get_answering_model("small") == "small"


def test_shipped_scrape_sees_every_cell_and_model_through_any_gateway(tmp_path):
    [cell] = re.findall(
        r"params: \{cell: \[(\w+)\]", (DEPLOY_DIRECTORY / "prometheus.yml").read_text()
    )
    with ModelFleet(tmp_path) as fleet:
        fleet.start(SIMULATED_MODELS, names=[], options=["--engines=4", "--cells=2"])
        expected = {
            f'plas_model_engines{{cell="{index}",model="{model}"}} 1.0'
            for index in range(2)
            for model in ("large", "small")
        }
        for gateway in fleet.cluster.read_processes("gateway"):
            url = f"http://{gateway['address']}/metrics"
            wait_until(
                lambda url=url: (
                    expected <= set(get_response(f"{url}?cell={cell}").text.splitlines())
                )
            )
            assert get_response(url).text.count("\nplas_missing_engines") == 1


def test_status_reports_a_killed_host_but_not_a_drained_one(start_cluster):
    cluster = start_cluster("--engines", 6, "--engine-hosts", 3, "--shards", 1)
    with Nodes(cluster).suspend_restarts():
        signal_process(cluster, "engine", signal.SIGTERM, 0)
        wait_until(lambda: get_status(cluster.url)["engine_count"] == 4)
        assert read_problems(cluster) == []
        signal_process(cluster, "engine", signal.SIGKILL, 1)
        wait_until(lambda: get_status(cluster.url)["missing_engines"] == {"engine-1": 2})
        assert len(read_problems(cluster)) == 1
    wait_until(lambda: read_problems(cluster) == [])


def test_lost_host_persists_across_a_restart_of_the_only_scheduler(start_cluster, start_process):
    cluster = start_cluster("--engines", 4, "--engine-hosts", 2, "--schedulers", 1)
    arguments = ("--config", cluster.config_path, "--name", "added", "--engines", 3)
    with Client(cluster.url) as client:
        for is_killed in (True, False):
            host = start_process(*PLAS, "engine", *arguments)
            wait_until(lambda: get_status(cluster.url)["engine_count"] == 7)
            assert read_problems(cluster) == []
            host.send_signal(signal.SIGKILL if is_killed else signal.SIGTERM)
            host.wait()
            expected = {"added": 3} if is_killed else {}
            wait_until(lambda: get_status(cluster.url)["engine_count"] == 4)
            wait_until(lambda: get_status(cluster.url)["missing_engines"] == expected)  # noqa: B023
            time.sleep(2 * HEARTBEAT_INTERVAL_S)  # The next tick logs the change.
            run_chain(client, f"commit-{is_killed}", 1)
            epoch = get_status(cluster.url)["shards"][0]["epoch"]
            signal_process(cluster, "scheduler", signal.SIGKILL)
            wait_until(lambda: get_status(cluster.url)["shards"][0]["epoch"] > epoch)  # noqa: B023
            assert get_status(cluster.url)["missing_engines"] == expected


def test_first_status_after_a_store_member_stops_reports_it(start_cluster):
    cluster = start_cluster("--engines", 1, "--store", "postgres")
    wait_until(lambda: read_problems(cluster) == [])
    with Nodes(cluster).suspend_restarts():
        signal_process(cluster, "store", signal.SIGKILL, 2)
        assert read_problems(cluster)
        wait_until(lambda: any("1 of the store members" in text for text in read_problems(cluster)))
    wait_until(lambda: read_problems(cluster) == [])
    assert read_metrics(cluster.url)["plas_store_unready_members", "0"] == 0


def test_registry_expires_a_lost_host_but_not_for_the_drain_of_its_predecessor():
    registry, connection = HostRegistry(), SimpleNamespace(is_open=True, silent_ticks=0)
    registry.record_ping(HostSummary("gpu", 2, 4, ["http://gpu:8000"]), connection, 0.0)
    registry.record_ping(HostSummary("gpu", 1, 0), connection, 0.0)
    assert registry.count_missing_engines() == {"gpu": 1}
    connection.silent_ticks = 20
    successor = HostRegistry()
    successor.add_lost_hosts(registry.list_lost_hosts())
    for item in (registry, successor):
        responsive = SimpleNamespace(is_open=True, silent_ticks=0)
        item.record_ping(HostSummary("replacement", 1, 4), responsive, MISSING_HOST_RETENTION_S)
        item.expire_hosts(MISSING_HOST_RETENTION_S)
        assert item.count_missing_engines() == {"gpu": 4}
        item.expire_hosts(MISSING_HOST_RETENTION_S + 1)
        assert item.count_missing_engines() == {}


def test_documented_fleet_needs_only_one_engine():
    text = (DEPLOY_DIRECTORY.parent / "docs" / "operations.md").read_text()
    [example] = re.findall(r"```toml\n(secret.*?)```", text, re.DOTALL)
    assert tomllib.loads(example).get("shard_count", 1) == 1


@pytest.mark.parametrize("unit", ["plas.service", "plas@.service"])
def test_unit_has_a_home_that_its_sandbox_allows(unit):
    """With TLS, asyncpg and libpq fail if they are denied access to ~/.postgresql."""
    text = (DEPLOY_DIRECTORY / unit).read_text()
    [state_directory] = re.findall(r"^StateDirectory=(.*)", text, re.MULTILINE)
    assert f"\nEnvironment=HOME=/var/lib/{state_directory}\n" in text
