"""A host's connections: to its own cell, and to other cells while they have its engines."""

import asyncio
from collections.abc import Callable, Collection
from functools import partial

from plas.protocol import rpc
from plas.protocol.calls import AnyReply
from plas.protocol.frames import CommandFrame
from plas.protocol.slots import ShardAddress, SlotMapCache
from plas.protocol.wire import ServerAssignment
from plas.runtime.config import ClusterConfig
from plas.runtime.directory import Directory, MapRequest
from plas.runtime.supervision import start_background_task


class CellLinks:
    def __init__(
        self,
        config: ClusterConfig,
        own_cell: int,
        incarnation: int,
        on_message: Callable[[int, AnyReply | CommandFrame | ServerAssignment], None],
        on_owner_change: Callable[[int, int], None],
    ) -> None:
        """The first argument of both callbacks is the cell."""
        self.slot_maps = SlotMapCache(config.build_initial_map())
        self._config = config
        self._incarnation = incarnation
        self._on_message = on_message
        self._on_owner_change = on_owner_change
        self._map_request = MapRequest()
        self.own_directory = self._build_directory(own_cell)
        self._own_cell = own_cell
        self._directories = {own_cell: self.own_directory}
        """Each outlasts its connections, so that a recovered cell learns the host's last epochs."""
        self._tasks: dict[int, asyncio.Task[None]] = {}

    async def run(self) -> None:
        """Run until cancelled. Raises `ConfigError` if the host's own cell rejects it."""
        try:
            await self.own_directory.run()
        finally:
            tasks = list(self._tasks.values())
            self.set_cells(())
            await asyncio.gather(*tasks, return_exceptions=True)

    def get_connection(self, shard: ShardAddress) -> rpc.Connection | None:
        directory = self._directories.get(shard[0])
        return directory.get_owner(shard[1]).connection if directory else None

    def has_current_map(self) -> bool:
        return any(directory.has_current_map() for directory in self._directories.values())

    def set_cells(self, cells: Collection[int]) -> None:
        """Connect to `cells`, and disconnect from all others but the host's own."""
        for cell in self._tasks.keys() - set(cells):
            self._tasks.pop(cell).cancel()
        for cell in set(cells) - {self._own_cell, *self._tasks}:
            if cell not in self._directories:
                self._directories[cell] = self._build_directory(cell)
            self._tasks[cell] = start_background_task(self._directories[cell].run_remote)

    def _build_directory(self, cell: int) -> Directory:
        directory = Directory(
            self._config,
            cell,
            "engine_host",
            self.slot_maps,
            partial(self._on_message, cell),
            partial(self._on_owner_change, cell),
            map_request=self._map_request,
        )
        directory.node_id = self._incarnation  # See `Peers.host_silences_s`.
        return directory
