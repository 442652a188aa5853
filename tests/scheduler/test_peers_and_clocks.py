"""The scheduler's driver with unusual links to its peers, and with a wall clock that steps."""

import time
from contextlib import closing
from unittest.mock import Mock

import pytest

from plas.deploy.policies import create_policy
from plas.protocol.engines import Hello
from plas.protocol.settings import HOST_LEASE_S
from plas.protocol.wire import Ping
from plas.scheduler.server.driver import SchedulerServer
from plas.scheduler.server.round_trips import SAMPLE_COUNT
from plas.store.interface import Layout
from tests.scheduler.test_server import InterruptedStore, RecordingConnection, build_config
from tests.store.memory_store import MemoryStore


class Connection(RecordingConnection):
    def get_peer_host(self):
        return "127.0.0.1"


@pytest.fixture
def server():
    with closing(MemoryStore()) as database:
        database.open(Layout(0, 1, 1))
        config = build_config(retention_s=3600)
        server = SchedulerServer(config, "scheduler", InterruptedStore(database), create_policy)
        server.add_shard(0, database.acquire_shard(0, 0, 1))
        yield server


def test_backward_step_of_the_clock_expires_no_fresh_program(server, monkeypatch):
    stepped_time, cutoffs = time.time() - 7200, []
    monkeypatch.setattr(server.shards[0], "expire_programs", lambda *times: cutoffs.extend(times))
    with monkeypatch.context() as patches:
        patches.setattr(time, "time", lambda: stepped_time)
        server._tick_shards(expires_programs=True)
    assert cutoffs[0] <= stepped_time - 3600


def test_forward_step_of_the_clock_delays_expiry_for_one_retention_period(server, monkeypatch):
    unix_s, monotonic_s, cutoffs = time.time(), time.monotonic(), []
    server._wall_clock._offset_s = unix_s - monotonic_s
    monkeypatch.setattr(server.shards[0], "expire_programs", lambda *times: cutoffs.append(times))
    for elapsed_s, step_s in ((0, 0), (10, 7200), (3700, 7200)):
        with monkeypatch.context() as patches:
            patches.setattr(time, "time", Mock(return_value=unix_s + elapsed_s + step_s))
            patches.setattr(time, "monotonic", Mock(return_value=monotonic_s + elapsed_s))
            server._tick_shards(expires_programs=True)
    assert [times[0] - unix_s for times in cutoffs] == pytest.approx([-3600, -3590, 7300], abs=2)
    assert [sum(times) - unix_s for times in cutoffs] == pytest.approx([-3600, -3590, 100], abs=2)


@pytest.mark.parametrize(("round_trip_s", "is_heard"), [(0, True), (HOST_LEASE_S, False)])
def test_host_is_ignored_while_each_lease_ends_before_it_arrives(server, round_trip_s, is_heard):
    server.accept_connection(connection := Connection())
    for _ in range(SAMPLE_COUNT):
        ping = Ping("engine_host", echoed_at=time.monotonic() - round_trip_s)
        server._handle_messages(connection, [ping])
    server._tick_shards(expires_programs=False)
    server._handle_messages(connection, [Hello(0, "host", 1, 0)])
    assert bool(server.shards[0].hosts.by_incarnation) == is_heard


def test_node_that_connects_under_two_addresses_counts_once(server):
    for node_id in (1, 1, 2):
        server.accept_connection(connection := Connection())
        server._handle_messages(connection, [Ping("gateway", node_id=node_id)])
    assert server.count_responsive_peers("gateway") == 2
