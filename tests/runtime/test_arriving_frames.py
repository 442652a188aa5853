"""Both ends of a host's link pass `Connection.is_frame_arriving` to their timeouts."""

import asyncio
from unittest.mock import Mock

import pytest

from plas.engine.host.server import EngineHost
from plas.runtime.config import CellSettings, ClusterConfig
from tests.scheduler.test_server import RecordingConnection, start_server, store

__all__ = ["store"]


@pytest.mark.parametrize("is_arriving", [False, True])
def test_scheduler_counts_no_silence_of_a_peer_whose_frame_arrives(store, is_arriving):
    async def tick_shard():
        server, connection, _ = start_server(store)
        server.accept_connection(RecordingConnection())
        connection.is_frame_arriving = lambda: is_arriving
        server._tick_shards(expires_programs=False)
        expected_peers = {server._peers.ids[connection]} if is_arriving else set()
        assert server.shards[0].hosts.delayed_peers == expected_peers

    asyncio.run(tick_shard())


@pytest.mark.parametrize("is_arriving", [False, True])
def test_host_tells_its_group_whether_a_frame_arrives(is_arriving):
    async def send_heartbeats():
        host = EngineHost(ClusterConfig([CellSettings()], secret="secret"), 0, "host", 1)
        host._groups[0], host._update_groups = (group := Mock()), Mock()
        host._links.get_connection = {0: Mock(is_frame_arriving=lambda: is_arriving)}.get
        host._send_heartbeats(1.0)
        group.tick.assert_called_once_with(1.0, is_arriving)

    asyncio.run(send_heartbeats())
