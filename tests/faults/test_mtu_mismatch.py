"""A scheduler whose link to PostgreSQL passes its heartbeats, but drops large packets."""

import multiprocessing
import os
import secrets
from concurrent.futures import ProcessPoolExecutor

import pytest

from plas.bench.chaos.faults import Injector
from plas.bench.chaos.nodes import Nodes, wait_until
from plas.bench.chaos.run import FIRST_GROUP_ID
from plas.bench.chaos.sandbox import FROM_NODE, Sandbox
from plas.client import CallRequest, Client, Simulation
from plas.deploy.local import LocalCluster
from tests.faults.test_partial_partitions import PROGRAM_IDS, list_owners
from tests.store.postgres_server import PostgresServer

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces require root")


def complete_large_calls(client, call_id):
    for program_id in PROGRAM_IDS:
        messages = [{"role": "user", "content": secrets.token_hex(4000)}]
        client.submit_call(program_id, call_id, CallRequest(messages, simulation=Simulation(1)))
        assert client.wait_for_call(program_id, call_id).status == "completed"


def run_scenario(directory):
    sandbox = Sandbox()
    arguments = ("--engines", 4, "--schedulers", 2, "--first-group-id", FIRST_GROUP_ID)
    with (
        PostgresServer(directory) as postgres,
        LocalCluster(
            directory / "up", "--store", postgres.url, "--shards", 2, *arguments
        ) as cluster,
        Client(cluster.url) as client,
    ):
        nodes = Nodes(cluster)
        wait_until(lambda: len(nodes.list_targets("scheduler")) == 2, "each scheduler has a shard")
        complete_large_calls(client, "before")
        owner = nodes.list_targets("scheduler")[0]
        marking_rules = Injector(nodes, sandbox)._identify_nodes([owner]).format_marking_rules()
        drop_rules = f"""table inet chaos {{
            chain input {{
                type filter hook input priority 0
                meta mark {FROM_NODE} tcp dport {postgres.port} meta length > 1400 drop
            }}
        }}"""
        with sandbox._apply_rules(f"{marking_rules}\n{drop_rules}\n"):
            wait_until(lambda: owner.name not in dict(list_owners(nodes)), "its shard has moved")
            complete_large_calls(client, "during")
        wait_until(lambda: owner.name in dict(list_owners(nodes)), "a shard has returned")
        complete_large_calls(client, "after")


def test_shards_leave_a_scheduler_whose_large_packets_are_dropped(tmp_path):
    """Use another process, since none can leave a `Sandbox`."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        executor.submit(run_scenario, tmp_path).result()
