"""Schedulers with little bandwidth to the store, in whole fleets on virtual time."""

import random
import sqlite3
from contextlib import closing

import pytest
from msgspec.structs import replace

from plas.scheduler.server.leases import LEASE_S
from plas.store.sqlite.client import SqliteClient
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.fleet.http_client import HttpClient
from tests.fault_simulation.fleet.sockets import Transport
from tests.fault_simulation.test_stale_stores import start_fleet

__all__ = ["start_fleet"]


def limit_bandwidth(fleet, monkeypatch, schedulers, bytes_per_s, burst_bytes=1400):
    """The connections of each link and direction send up to `burst_bytes` in turn."""
    simulation, send_segment = fleet.simulation, Transport._send_segment
    [store] = fleet.list_processes("store")
    links = {pair: {} for node in schedulers for pair in ((node, store), (store, node))}

    def start_burst(buffers):
        if buffers:
            size_bytes = min(len(next(iter(buffers.values()))), burst_bytes)
            ends_at = simulation.now + size_bytes / bytes_per_s
            simulation.call_at(ends_at, end_burst, buffers, size_bytes)

    def end_burst(buffers, size_bytes):
        data = buffers.pop(transport := next(iter(buffers)))
        send_segment(transport, data[:size_bytes])
        if len(data) > size_bytes:
            buffers[transport] = data[size_bytes:]
        start_burst(buffers)

    def enqueue_data(transport, data):
        buffers = links.get((transport.process, transport.peer.process))
        if buffers is None or data is None:
            send_segment(transport, data)
            return
        is_idle = not buffers
        buffers[transport] = buffers.get(transport, b"") + data
        if is_idle:
            start_burst(buffers)

    monkeypatch.setattr(Transport, "_send_segment", enqueue_data)


def read_owners(fleet):
    query = """SELECT name, epoch FROM shards JOIN schedulers ON incarnation = owner_incarnation
               ORDER BY shard"""
    with closing(sqlite3.connect(fleet.get_store_path(0) / "store.sqlite")) as connection:
        return connection.execute(query).fetchall()


def submit_large_calls(fleet):
    client = HttpClient(fleet, "t", random.Random(0))
    content = random.Random(0).randbytes(200_000).hex()
    body = {"messages": [{"role": "user", "content": content}], "max_tokens": 1}
    for index in range(3):
        request = Request("PUT", f"/v1/programs/large{index}/calls/c", {}, body)
        assert fleet.run_command(client.fetch(request)).status < 300


@pytest.fixture
def fleet(start_fleet):
    fleet = start_fleet()
    fleet.run_calls()
    return fleet


def test_shard_leaves_a_scheduler_with_little_bandwidth_once(fleet, monkeypatch):
    [(owner_name, epoch)] = read_owners(fleet)
    limit_bandwidth(fleet, monkeypatch, [fleet.processes[owner_name]], 30_000)
    fleet.simulation.run_for(3 * LEASE_S)
    [(other_name, other_epoch)] = read_owners(fleet)
    assert other_name != owner_name and other_epoch == epoch + 1
    fleet.run_calls("c1")
    fleet.simulation.run_for(30)
    assert read_owners(fleet) == [(other_name, other_epoch)]


def test_no_shard_returns_to_a_link_that_is_slow_only_under_load(fleet, monkeypatch):
    fleet.resize(1, 2)
    fleet.simulation.run_for(10)
    owner_name, _ = read_owners(fleet)[0]
    limit_bandwidth(fleet, monkeypatch, [fleet.processes[owner_name]], 100_000)
    submit_large_calls(fleet)
    fleet.simulation.run_for(30)
    assert owner_name not in dict(read_owners(fleet)), read_owners(fleet)


@pytest.mark.parametrize("bytes_per_s", [5000, 30_000, 100_000])
def test_no_shard_moves_if_every_scheduler_has_little_bandwidth(fleet, monkeypatch, bytes_per_s):
    owners = read_owners(fleet)
    limit_bandwidth(fleet, monkeypatch, fleet.list_processes("scheduler"), bytes_per_s)
    submit_large_calls(fleet)
    assert read_owners(fleet) == owners


@pytest.mark.parametrize("shard_count", [1, 2])
def test_commit_ends_although_its_upload_delays_heartbeats(fleet, monkeypatch, shard_count):
    """With a deep queue on each link, the scheduler that uploads seems slower than an idle one."""
    fleet.resize(1, shard_count)
    limit_bandwidth(fleet, monkeypatch, fleet.list_processes("scheduler"), 300_000, 300_000)
    commit = SqliteClient.commit

    def commit_enlarged(client, batches):
        """A prompt of 5 MB would exceed the context limit."""
        return commit(client, [replace(batch, prompts=batch.prompts * 25) for batch in batches])

    monkeypatch.setattr(SqliteClient, "commit", commit_enlarged)
    submit_large_calls(fleet)


def test_no_shard_moves_after_pauses_below_the_lease(fleet):
    [(owner_name, _)] = owners = read_owners(fleet)
    rng = random.Random(0)
    for process in [fleet.processes[owner_name], *fleet.list_processes("store")] * 20:
        process.pause(pause_s := rng.uniform(0.3, LEASE_S - 0.6))
        fleet.simulation.run_for(pause_s + rng.uniform(1, 2))
    assert read_owners(fleet) == owners
