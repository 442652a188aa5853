"""Connections from a gateway or an engine host to the owners of one cell's shards."""

import asyncio
from collections.abc import Callable

import msgspec

from plas.protocol import rpc
from plas.protocol.calls import AnyReply
from plas.protocol.engines import CommandFrame
from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.protocol.wire import Announcement, FromScheduler, Ping
from plas.runtime.config import ClusterConfig, ConfigError
from plas.runtime.security import build_credentials

# Counted in ticks, so that a pause of this process does not look like a failure of the peer.
MAX_SILENT_TICKS = 16
RECONNECT_INTERVAL_S = 0.1


class Owner(msgspec.Struct):
    connection: rpc.Connection | None = None
    epoch: int = 0
    engine_count: int = 0
    draining_count: int = 0


class Directory:
    """Tracks the scheduler that announces the highest epoch of each shard.

    `on_owner_change(shard)` is called whenever `owners[shard]` gets another connection or epoch, or
    loses its connection. Whatever was sent for the shard before may then be lost.
    """

    def __init__(
        self,
        config: ClusterConfig,
        cell: int,
        on_message: Callable[[AnyReply | CommandFrame], None],
        on_owner_change: Callable[[int], None],
        is_engine_host: bool = False,
    ) -> None:
        self._ping = Ping(is_engine_host)
        self.owners = [Owner() for _ in range(config.shard_count)]
        self._credentials = build_credentials(config, cell)
        self._seed_addresses = config.cells[cell].schedulers
        self._announced_addresses: list[str] = []
        self._connected_addresses: set[str] = set()
        self._has_connected = False
        self._on_message = on_message
        self._on_owner_change = on_owner_change

    async def run(self) -> None:
        """Run until cancelled. Raises `ConfigError` if the first scheduler refuses this node."""
        try:
            async with asyncio.TaskGroup() as tasks:
                while True:
                    addresses = {*self._seed_addresses, *self._announced_addresses}
                    for address in addresses - self._connected_addresses:
                        self._connected_addresses.add(address)
                        tasks.create_task(self._hold_connection(address))
                    await asyncio.sleep(RECONNECT_INTERVAL_S)
        except* ConfigError as errors:
            raise errors.exceptions[0] from None

    async def _hold_connection(self, address: str) -> None:
        connection = None
        try:
            connection = await rpc.connect(
                address, self._credentials, FromScheduler, self._receive, self._forget_connection
            )
            self._has_connected = True
            while connection.is_open and connection.silent_ticks < MAX_SILENT_TICKS:
                connection.send(self._ping)
                connection.silent_ticks += 1
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)
        except rpc.HandshakeError as error:
            if not self._has_connected:
                raise ConfigError(f"scheduler {address} does not match: {error}") from error
            await asyncio.sleep(1.0)
        except OSError:
            pass  # `run` reconnects.
        finally:
            self._connected_addresses.discard(address)
            if connection is not None:
                connection.close()

    def _receive(self, connection: rpc.Connection, messages: list[FromScheduler]) -> None:
        for message in messages:
            if isinstance(message, Announcement):
                self._apply_announcement(connection, message)
            else:
                self._on_message(message)

    def _apply_announcement(self, connection: rpc.Connection, announcement: Announcement) -> None:
        self._announced_addresses = announcement.scheduler_addresses
        for shard, epoch, engine_count in announcement.shards:
            owner = self.owners[shard]
            # One scheduler can be connected under two addresses, so an equal epoch keeps the first.
            if epoch > owner.epoch or (epoch == owner.epoch and owner.connection is None):
                owner.connection, owner.epoch, owner.engine_count = connection, epoch, engine_count
                self._on_owner_change(shard)
            elif owner.connection is connection:
                owner.engine_count = engine_count
                owner.draining_count = announcement.draining_counts.get(shard, 0)

    def _forget_connection(self, connection: rpc.Connection) -> None:
        for shard, owner in enumerate(self.owners):
            if owner.connection is connection:
                owner.connection = None
                self._on_owner_change(shard)
