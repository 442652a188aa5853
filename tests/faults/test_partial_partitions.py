"""Schedulers that reach the store, but not the gateways or not the engine hosts."""

import multiprocessing
import os
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import pytest

from plas.bench.chaos.faults import Injector
from plas.bench.chaos.nodes import Nodes, wait_until
from plas.bench.chaos.run import FIRST_GROUP_ID
from plas.bench.chaos.sandbox import Sandbox
from plas.client import CallRequest, Client, Simulation
from plas.deploy.local import LocalCluster
from plas.scheduler.server.leases import LEASE_S

PROGRAM_IDS = [f"p{index}" for index in range(8)]

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces require root")


def run_scenario(data_dir, scenario):
    sandbox = Sandbox()
    arguments = ("--engines", 4, "--schedulers", 2, "--first-group-id", FIRST_GROUP_ID)
    with LocalCluster(data_dir, *arguments) as cluster, Client(cluster.url) as client:
        nodes = Nodes(cluster)
        for program_id in PROGRAM_IDS:
            messages = [{"role": "user", "content": program_id}]
            client.submit_call(program_id, "c", CallRequest(messages, simulation=Simulation(300)))
        scenario(nodes, Injector(nodes, sandbox), client)


def run_in_sandbox(tmp_path, scenario):
    """Use another process, since none can leave a `Sandbox`."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        executor.submit(run_scenario, tmp_path / "cluster", scenario).result()


def check_calls_complete_once(client):
    def list_calls():
        return [client.get_call(program_id, "c") for program_id in PROGRAM_IDS]

    wait_until(lambda: all(call.is_final for call in list_calls()), "every call is final")
    assert {(call.status, call.attempt_count) for call in list_calls()} == {("completed", 1)}


def list_owners(nodes):
    return [(shard["owner"], shard["epoch"]) for shard in nodes.fetch_status()["shards"]]


def cut_off_one_owner(role, nodes, injector, client):
    owner = nodes.list_targets("scheduler")[0]
    with injector.partition_from_clients(owner, role):
        check_calls_complete_once(client)
        assert owner.name not in dict(list_owners(nodes))


def cut_off_all_schedulers(nodes, injector, client):
    owners = list_owners(nodes)
    with injector.cut_links(nodes.list_nodes("engine"), nodes.list_nodes("scheduler")):
        time.sleep(2 * LEASE_S)
    check_calls_complete_once(client)
    assert list_owners(nodes) == owners


@pytest.mark.parametrize("role", ["gateway", "engine"])
def test_calls_complete_while_their_owner_is_cut_off(tmp_path, role):
    run_in_sandbox(tmp_path, partial(cut_off_one_owner, role))


def test_no_shard_moves_if_every_scheduler_is_cut_off(tmp_path):
    run_in_sandbox(tmp_path, cut_off_all_schedulers)
