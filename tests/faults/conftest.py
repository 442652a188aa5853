"""A cluster whose processes a test can kill and pause, with a client and the engines' ledgers."""

import signal
from collections import defaultdict
from contextlib import ExitStack

import pytest

from plas.bench.chaos.nodes import Nodes, wait_until
from plas.bench.checker.evidence import read_ledgers
from plas.client import CallRequest, Client, Simulation

TIMEOUT_S = 120.0


class Fleet:
    def __init__(self, cluster, client):
        self.cluster = cluster
        self.client = client
        self.nodes = Nodes(cluster)

    @staticmethod
    def build_request(output_tokens, parent=None):
        messages = [{"role": "user", "content": "continue " * 20}]
        return CallRequest(messages, parent, (), output_tokens, Simulation(output_tokens))

    def wait_for_health(self):
        wait_until(self.nodes.is_healthy, "every node serves")

    def wait_for_output(self, program_id, call_id):
        wait_until(
            lambda: self.client.get_call(program_id, call_id, 0.1).usage.output_tokens > 0,
            f"call {call_id} has output",
        )

    def get_owner(self):
        """The cluster has one shard."""
        self.wait_for_health()
        (owner,) = self.nodes.list_targets("scheduler")
        return owner

    def get_epoch(self):
        return self.nodes.fetch_status()["shards"][0]["epoch"]

    def get_service_us(self, program_id):
        return self.client.get_program(program_id).attained_service.service_us

    def read_attempts(self, program_id):
        """Return the last ledger line of each attempt, by call ID."""
        last_lines = defaultdict(dict)
        for line in read_ledgers([self.cluster.data_dir / "ledger"]):
            if line.program_id == program_id:
                last_lines[line.call_id][line.attempt, line.engine] = line
        return {call_id: list(lines.values()) for call_id, lines in last_lines.items()}

    def measure_work_us(self, program_id):
        attempts = self.read_attempts(program_id).values()
        return sum(line.service_us for lines in attempts for line in lines)

    def resume_nodes(self):
        for node in self.nodes.list_nodes():
            node.send_signal(signal.SIGCONT)


@pytest.fixture
def start_fleet(start_cluster):
    """Return a function that starts one shard with two schedulers and two engine hosts."""
    with ExitStack() as stack:

        def start(*arguments):
            processes = ("--gateways", 1, "--schedulers", 2, "--engine-hosts", 2)
            cluster = start_cluster(
                "--engines", 2, "--shards", 1, "--ledger", *processes, *arguments
            )
            client = stack.enter_context(Client(cluster.url, retry_timeout_s=TIMEOUT_S))
            fleet = Fleet(cluster, client)
            stack.callback(fleet.resume_nodes)
            return fleet

        yield start
