"""The scheduler's driver with unusual links to its peers, and with a wall clock that steps."""

import time
from contextlib import closing
from unittest.mock import Mock

import pytest

from plas.deploy.policies import create_policy
from plas.protocol.frames import Hello
from plas.protocol.settings import HOST_LEASE_S
from plas.protocol.wire import Ping
from plas.scheduler.log.retention_clock import MAX_TICK_S
from plas.scheduler.server.driver import SchedulerServer
from plas.scheduler.server.round_trips import SAMPLE_COUNT
from plas.store.interface import Layout
from tests.scheduler.test_server import InterruptedStore, RecordingConnection, build_config
from tests.store.memory_store import MemoryStore


class Connection(RecordingConnection):
    def get_peer_host(self):
        return "127.0.0.1"


def deliver_messages(server, connection, messages):
    server.receive_messages(connection, messages)
    server._handle_inbox(0)


@pytest.fixture
def server():
    with closing(MemoryStore()) as database:
        database.open(Layout(0, 1, 1))
        config = build_config(retention_s=3600)
        server = SchedulerServer(config, "scheduler", InterruptedStore(database), create_policy)
        server.add_shard(0, database.acquire_shard(0, 0, 1))
        yield server


@pytest.mark.parametrize("step_s", [-7200, 7200])
@pytest.mark.parametrize(
    "ping",
    [Ping(is_gateway=True), Ping("remote", is_gateway=True), Ping("remote"), Ping("engine_host")],
)
def test_retention_clock_needs_a_gateway_and_ignores_steps(server, monkeypatch, ping, step_s):
    server.accept_connection(connection := Connection())
    deliver_messages(server, connection, [ping])
    clock = server.shards[0].retention_clock
    initial_uptime_s, unix_s, monotonic_s = clock.uptime_s, time.time(), time.monotonic()
    server.store_heartbeat_at = monotonic_s + 10
    with monkeypatch.context() as patches:
        patches.setattr(time, "time", Mock(return_value=unix_s + step_s))
        patches.setattr(time, "monotonic", Mock(return_value=monotonic_s + 10))
        server._tick_shards(expires_programs=True)
    assert clock.uptime_s - initial_uptime_s == (MAX_TICK_S if ping.is_gateway else 0)


@pytest.mark.parametrize(("round_trip_s", "is_heard"), [(0, True), (HOST_LEASE_S, False)])
def test_host_is_ignored_while_each_lease_ends_before_it_arrives(server, round_trip_s, is_heard):
    server.accept_connection(connection := Connection())
    for _ in range(SAMPLE_COUNT):
        ping = Ping("engine_host", echoed_at=time.monotonic() - round_trip_s)
        deliver_messages(server, connection, [ping])
    server._tick_shards(expires_programs=False)
    deliver_messages(server, connection, [Hello(0, "host", 1, 0)])
    assert bool(server.shards[0].hosts.by_incarnation) == is_heard


def test_node_that_connects_under_two_addresses_counts_once(server):
    for node_id in (1, 1, 2):
        server.accept_connection(connection := Connection())
        deliver_messages(server, connection, [Ping("gateway", node_id=node_id)])
    assert server.count_responsive_peers("gateway") == 2
