"""A scheduler's messages to the gateways of other cells, of which there can be thousands."""

import asyncio

from msgspec.structs import replace

from plas.deploy.policies import create_policy
from plas.protocol.slots import Resize
from plas.protocol.wire import Announcement, Ping
from plas.scheduler.server import driver
from tests.scheduler.test_server import build_config


class Peer:
    def __init__(self, server, ping):
        self.silent_ticks, self.closed_at_tick, self.map_versions = 0, None, []
        server.accept_connection(self)
        server.receive_messages(self, [ping])
        server._handle_inbox(0)
        self.map_versions.clear()

    def send(self, message):
        if isinstance(message, Announcement):
            self.map_versions.append(message.map_version)

    send_urgent = send

    def is_frame_arriving(self):
        return False

    def close(self):
        self.closed_at_tick = self.closed_at_tick or self.silent_ticks


def build_server():
    return driver.SchedulerServer(build_config(), "scheduler", None, create_policy)


def test_other_cells_hear_only_the_start_and_the_end_of_a_resize():
    server = build_server()
    local, remote = Peer(server, Ping("gateway")), Peer(server, Ping("remote"))
    initial = server.slot_maps.current
    resize = Resize(1, initial.assignment, initial.cells)
    for version in (1, 2, 3, 4):
        server.slot_maps.update(
            replace(initial, version=version, resize=resize if version < 4 else None)
        )
    assert (local.map_versions, remote.map_versions) == ([1, 2, 3, 4], [1, 4])


def test_peer_is_closed_after_three_of_its_own_ping_intervals(monkeypatch):
    tick_s = 2**-10
    monkeypatch.setattr(driver, "HEARTBEAT_INTERVAL_S", tick_s)

    async def run_test():
        server = build_server()
        peers = [Peer(server, Ping("remote", interval_s=ticks * tick_s)) for ticks in (1, 8, 20)]
        ticks = asyncio.create_task(server.run_ticks())
        while not all(peer.closed_at_tick for peer in peers):
            await asyncio.sleep(tick_s)
        ticks.cancel()
        assert [peer.closed_at_tick for peer in peers] == [25, 25, 61]

    asyncio.run(run_test())
