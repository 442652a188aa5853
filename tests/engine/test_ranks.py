"""Each data-parallel rank of a server is an engine."""

import asyncio
import json
from contextlib import closing

import httpx
import pytest

from plas.engine.adapter import driver, server_driver
from plas.engine.adapter.client import ServerClient
from plas.engine.adapter.discovery import discover_server, fetch_model
from plas.engine.adapter.fleet_model import FleetModel
from plas.engine.adapter.gauges import fetch_load
from plas.engine.adapter.ranks import RankClient, SharedMetrics, list_rank_labels
from plas.engine.adapter.server_info import ServerSettings
from plas.engine.host.server import EngineHost
from plas.protocol.engines import EngineSpec
from plas.runtime.config import CellSettings, ClusterConfig
from plas.runtime.ports import PortReservations
from tests.engine.helpers import TIMEOUT_S, build_request, wait_until
from tests.engine.rank_server import RANK_BLOCK_COUNT, RankServer
from tests.engine.server_fleet import Fleet


@pytest.fixture
def server():
    with PortReservations() as ports:
        server = RankServer(ports.allocate_port("127.0.0.1"))
        server.start()
        yield server
        server.stop()


@pytest.fixture
def fleet(start_cluster, server):
    with Fleet(start_cluster) as fleet:
        fleet.servers = [server]
        yield fleet


def inspect_ranks(server, kind="vllm"):
    """Return each rank's description and load, and the number of requests for those loads."""

    async def inspect():
        settings, client = ServerSettings(server.url), ServerClient(server.url, None)
        with closing(client.pool):
            labels, metrics = await list_rank_labels(client, kind), SharedMetrics(client)
            model = await fetch_model(client)
            clients = [RankClient(settings, labels, index, metrics) for index in range(len(labels))]
            infos = [await discover_server(item, settings, model, False) for item in clients]
            server.metrics_request_count = 0
            loads = await asyncio.gather(*(fetch_load(item, kind, 0) for item in clients))
            for item in clients:
                item.pool.close()
            return infos, loads, server.metrics_request_count

    return asyncio.run(inspect())


def test_vllm_rank_has_its_own_cache_load_and_events(server):
    server.labels = [9, 10, 11]
    hosts = {11: "10.0.0.2", 10: "10.0.0.1", 9: "10.0.0.1"}
    sources = {label: {"endpoint": f"tcp://{host}:{5500 + label}"} for label, host in hosts.items()}
    server.documents["/kv_event_sources"] = json.dumps(sources)
    infos, loads, request_count = inspect_ranks(server)
    assert [info.cache_tokens for info in infos] == [16 * RANK_BLOCK_COUNT] * 3
    endpoints = [info.kv_event_endpoint for info in infos]
    assert endpoints == ["tcp://127.0.0.1:5509", "tcp://127.0.0.1:5510", None]
    assert ([load.output_tokens for load in loads], request_count) == ([9, 10, 11], 1)


def test_sglang_rank_has_its_own_cache_and_slots(server):
    server.model["owned_by"] = "sglang"
    states = [{"effective_max_running_requests_per_dp": count} for count in (48, 32)]
    document = {"max_total_num_tokens": 200_000, "internal_states": states}
    server.documents["/server_info"] = json.dumps(document)
    infos, _, _ = inspect_ranks(server, "sglang")
    assert [(i.cache_tokens, i.max_num_seqs) for i in infos] == [(200_000, 48), (200_000, 32)]


def test_elastic_server_gains_and_loses_engines_without_a_restart(server, monkeypatch):
    monkeypatch.setattr(server_driver, "RANK_CHECK_INTERVAL_S", 0.05)
    monkeypatch.setattr(driver, "PROBE_INTERVAL_S", 0.01)
    monkeypatch.setattr(server_driver, "RANK_DRAIN_TIMEOUT_S", 0.01)  # The host has no shard.
    config, server.labels = ClusterConfig([CellSettings()], secret="secret"), [0]

    async def follow_ranks():
        host = EngineHost(config, 0, "host", 1)
        engines = host._attachments.engines
        settings = ServerSettings(server.url, concurrency=12, cache_tokens=600_000)
        options = {"spec": EngineSpec(0, "host/0", 1), "model": FleetModel(None, list)}
        task = asyncio.create_task(
            server_driver.ServerDriver(host, config, settings=settings, **options).run()
        )
        for expected in (
            {"host/0": (12, 600_000)},
            {"host/0": (4, 200_000), "host/0.1": (4, 200_000), "host/0.2": (4, 200_000)},
            {"host/0": (6, 300_000), "host/0.1": (6, 300_000)},
        ):
            server.labels = list(range(len(expected)))
            async with asyncio.timeout(TIMEOUT_S):
                while expected != {
                    (spec := item.engine.spec).name: (spec.max_num_seqs, spec.cache_tokens)
                    for item in engines.values()
                }:
                    await asyncio.sleep(0.01)
        task.cancel()
        await asyncio.wait([task])

    asyncio.run(follow_ranks())


def run_conversations(fleet, server, count=9):
    """Return the ranks of each conversation's calls. The first calls fill the ranks together."""
    fleet.id_prefix, server.token_limit = fleet.id_prefix + "p", 1
    server.ranks_by_task.clear()
    fleet.submit_calls(count)
    wait_until(lambda: sum(key.startswith("task") for key in list(server.ranks_by_task)) == count)
    server.token_limit = None
    fleet.wait_for_calls(count)
    for index in range(count):
        for number in (1, 2):
            request = build_request("more", 2, parent=f"c{number - 1}")
            call = fleet.client.run_call(f"{fleet.id_prefix}{index}", f"c{number}", request)
            assert call.status == "completed"
    return [server.ranks_by_task[f"task {index}"] for index in range(count)]


def list_missing_servers(fleet):
    status = httpx.get(f"{fleet.cluster.url}/v1/cluster").json()
    return [url for urls in status["missing_servers"].values() for url in urls]


def test_follow_ups_stay_on_their_rank_and_a_failed_rank_leaves_alone(fleet, server):
    fleet.start("--server-concurrency=9", engine_count=3)
    assert sorted(run_conversations(fleet, server)) == [[0] * 3] * 3 + [[1] * 3] * 3 + [[2] * 3] * 3
    server.failed_ranks.add(1)
    fleet.id_prefix = "failure"
    fleet.submit_calls(9, max_tokens=100)
    fleet.wait_for_calls(9)
    wait_until(lambda: list_missing_servers(fleet) == [f"{server.url}#1"])
    assert fleet.client.get_cluster().engine_count == 2
    assert fleet.read_engine_log().count("has left the fleet") == 1
    server.failed_ranks.clear()
    fleet.wait_for_engines(3)


def test_no_call_fails_if_the_url_gets_a_server_with_fewer_ranks(fleet, server):
    fleet.start("--server-concurrency=9", engine_count=3)
    server.labels = [0]
    fleet.submit_calls(9, max_tokens=100)
    fleet.wait_for_calls(9)
    wait_until(lambda: fleet.client.get_cluster().engine_count == 1)
    wait_until(lambda: not list_missing_servers(fleet))


def test_restarted_server_has_its_new_ranks(fleet, server):
    server.labels = [0]
    fleet.start()
    server.stop()
    fleet.wait_for_engines(0)
    server.labels = [0, 1]
    server.start()
    fleet.wait_for_engines(2)


def test_server_that_ignores_the_header_is_one_engine(fleet, server):
    server.ignores_header = True
    fleet.start()
    assert "has 3 data-parallel ranks but ignores the header" in fleet.read_engine_log()
    assert len(run_conversations(fleet, server)) == 9
    assert fleet.client.get_cluster().engine_count == 1


def test_ranks_behind_a_frontend_with_another_error_are_enrolled(fleet, server):
    server.model["owned_by"], server.missing_rank_error = "vllm-frontend-rs", "engine-core error"
    fleet.start("--server-kind=vllm", engine_count=len(server.labels))
    fleet.submit_calls(6)
    fleet.wait_for_calls(6)
