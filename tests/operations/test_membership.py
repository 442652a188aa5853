"""Every engine host, scheduler and gateway is replaced by a new one, under load."""

import itertools
import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from plas.client import Client
from plas.deploy.status_client import create_status_client
from plas.launcher.cluster import encode_config, is_serving
from plas.protocol.rpc import split_address
from plas.runtime.config import CellSettings, ClusterConfig
from plas.runtime.ports import PortReservations
from tests.engine.helpers import TIMEOUT_S, read_ledger, wait_until
from tests.operations.helpers import PLAS, get_status, run_chain

CLIENT_THREAD_COUNT = 12
CALLS_PER_PROGRAM = 4


class Fleet(ExitStack):
    """Roles started one by one from a shared file, as on separate machines."""

    def __init__(self, data_dir):
        super().__init__()
        self.data_dir = data_dir
        ports = self.enter_context(PortReservations())
        names = ("store", "old-scheduler", "new-scheduler", "old-gateway", "new-gateway")
        self.addresses = {name: f"127.0.0.1:{ports.allocate_port('127.0.0.1')}" for name in names}
        # The new scheduler is not in the file, so the other nodes must learn of it.
        cell = CellSettings(
            f"sqlite://{self.addresses['store']}", [self.addresses["old-scheduler"]]
        )
        config = ClusterConfig(cells=[cell], shard_count=2, secret="secret", time_scale=5.0)
        (data_dir / "fleet.toml").write_bytes(encode_config(config))

    def start_role(self, role, name, *options):
        if name in self.addresses:
            options += ("--listen", self.addresses[name])
        if role in ("scheduler", "engine"):
            options += ("--name", name)
        if role == "engine":
            options += ("--engines", "4", "--ledger-dir", self.data_dir / "ledger")
        command = [*PLAS, role, "--config", self.data_dir / "fleet.toml", *options]
        process = self.enter_context(subprocess.Popen(command))
        self.callback(process.kill)
        return process


@pytest.fixture
def fleet(tmp_path):
    with Fleet(tmp_path) as fleet:
        yield fleet


def drain_process(process):
    process.terminate()
    assert process.wait(TIMEOUT_S) == 0


def test_roles_join_drain_and_leave_under_load_with_nothing_lost_or_rerun(fleet):
    old_url, new_url = (f"http://{fleet.addresses[f'{age}-gateway']}" for age in ("old", "new"))
    status_client = fleet.enter_context(create_status_client(None, None))
    fleet.start_role("store", "store", "--data-dir", fleet.data_dir / "store")
    old = {
        role: fleet.start_role(role, f"old-{role}") for role in ("scheduler", "engine", "gateway")
    }
    subprocess.run([*PLAS, "init", "--config", fleet.data_dir / "fleet.toml"], check=True)
    wait_until(lambda: is_serving(status_client, old_url, 4))
    results, program_indexes, is_stopping = {}, itertools.count(), threading.Event()

    def run_programs(client):
        while not is_stopping.is_set():
            program_id = f"p{next(program_indexes)}"
            results[program_id] = run_chain(client, program_id, CALLS_PER_PROGRAM)

    def wait_for_progress():
        expected_count = len(results) + CLIENT_THREAD_COUNT
        wait_until(lambda: len(results) >= expected_count)

    def list_owners():
        return {shard["owner"] for shard in get_status(new_url)["shards"]}

    with Client([old_url, new_url]) as client, ThreadPoolExecutor(CLIENT_THREAD_COUNT) as pool:
        futures = [pool.submit(run_programs, client) for _ in range(CLIENT_THREAD_COUNT)]
        try:
            wait_for_progress()
            for role in old:
                fleet.start_role(role, f"new-{role}")
            wait_until(lambda: is_serving(status_client, new_url, 8))
            wait_until(lambda: list_owners() == {"old-scheduler", "new-scheduler"})
            for process in old.values():
                wait_for_progress()
                drain_process(process)
            wait_for_progress()
        finally:
            is_stopping.set()
        for future in futures:
            future.result()
        assert {program_id: client.get_results(program_id) for program_id in results} == results
        recorded_us = sum(client.get_program(id).attained_service.service_us for id in results)

    assert (list_owners(), get_status(new_url)["engine_count"]) == ({"new-scheduler"}, 4)
    assert {call.status for calls in results.values() for call in calls} == {"completed"}
    work_us = {
        (line["program_id"], line["call_id"], line["attempt"], line["engine"]): line["service_us"]
        for line in read_ledger(fleet)
    }
    assert len(work_us) == len(results) * CALLS_PER_PROGRAM
    assert sum(work_us.values()) == recorded_us


def test_scheduler_refuses_connections_until_it_reaches_the_store(tmp_path):
    """Otherwise its peers would wait for the lease of the process that it replaces."""
    with (
        Fleet(tmp_path) as fleet,
        socket.create_server(split_address(fleet.addresses["store"])) as silent_store,
    ):
        fleet.start_role("scheduler", "old-scheduler")
        silent_store.settimeout(TIMEOUT_S)
        with silent_store.accept()[0], pytest.raises(ConnectionRefusedError):
            socket.create_connection(split_address(fleet.addresses["old-scheduler"])).close()
