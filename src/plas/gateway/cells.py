"""A gateway's connections to its own cell, and to other cells while it has requests for them."""

import asyncio
import itertools
import time
from collections.abc import Callable, Iterator

from plas.gateway.pending import Operation, ShardQueue, Usage
from plas.protocol.calls import AnyReply
from plas.protocol.frames import CommandFrame
from plas.protocol.slots import ShardAddress, SlotMapCache
from plas.protocol.wire import PeerRole
from plas.runtime.config import ClusterConfig
from plas.runtime.directory import Directory, MapRequest, Owner
from plas.runtime.models import is_config_applied
from plas.runtime.supervision import start_background_task
from plas.runtime.timers import sleep_aligned

# Heartbeats between all gateways and all cells would grow with the square of the fleet.
IDLE_CELL_TIMEOUT_S = 60.0
MAP_SEARCH_INTERVAL_S = 1.0
RETENTION_LINK_INTERVAL_S = 1.0
MODEL_TABLE_INTERVAL_S = 0.125


class CellLink:
    def __init__(self, cell: int, directory: Directory) -> None:
        self.cell = cell
        self.directory = directory
        self.usage = Usage()
        self.queues: dict[int, ShardQueue] = {}
        self.is_recently_used = True
        self.task: asyncio.Task[None] | None = None

    def get_queue(self, shard: int) -> ShardQueue:
        queue = self.queues.get(shard)
        if queue is None:
            owner = self.directory.get_owner(shard)
            queue = self.queues[shard] = ShardQueue(owner, self.cell, self.usage)
        return queue

    def has_unconfirmed_requests(self) -> bool:
        return any(
            operation.unconfirmed_since is not None
            for queue in self.queues.values()
            for operation in queue.operations
        )


class CellLinks:
    def __init__(
        self,
        config: ClusterConfig,
        own_cell: int,
        slot_maps: SlotMapCache,
        on_message: Callable[[AnyReply | CommandFrame], None],
        on_owner_change: Callable[[ShardQueue], None],
        own_role: PeerRole,
    ) -> None:
        self.config = config
        self.own_cell = own_cell
        """The first remaining cell, while the fleet has removed the configured one."""
        self._configured_cell = own_cell
        self._own_role = own_role
        self._accepts_requests = own_role == "gateway"
        self._slot_maps = slot_maps
        self._map_request = MapRequest()
        self._has_joined = own_cell in slot_maps.current.cells
        self._on_message = on_message
        self._on_owner_change = on_owner_change
        self._diverted_until: dict[int, float] = {}
        """By cell, on the monotonic clock. It outlasts the cell's link, and a resize."""
        self.own_link = self._build_link(own_cell)
        self._links = {own_cell: self.own_link}

    def use_link(self, cell: int) -> CellLink:
        link = self._links.get(cell)
        if link is None:
            link = self._links[cell] = self._build_link(cell)
            link.task = start_background_task(link.directory.run_remote)
        link.is_recently_used = True
        return link

    def list_holders(self, tenant: str, program_id: str) -> dict[ShardAddress, Owner]:
        """Return the shard of the program's slot, and then those from which that is moving."""
        slot_map = self._slot_maps.current
        slot = slot_map.compute_slot(tenant, program_id)
        shards = (item.get_shard(slot) for item in slot_map.list_assignments())
        return {shard: self.use_link(shard[0]).directory.get_owner(shard[1]) for shard in shards}

    def list_cells_with_diversions(self) -> list[int]:
        """Return the cells that have announced recent calls of diverted programs."""
        return [cell for cell, end in self._diverted_until.items() if end > time.monotonic()]

    def report_drain(self) -> None:
        """No client can fetch a result here any more, so retention must not count this gateway."""
        self._accepts_requests = False
        for link in self._links.values():
            link.directory.is_gateway = False

    def iterate_operations(self) -> Iterator[Operation]:
        for link in self._links.values():
            for queue in link.queues.values():
                yield from queue.operations

    def list_operations_of_removed_shards(self) -> list[Operation]:
        """Return the operations that wait for a shard which the slot map no longer has."""
        return [
            operation
            for cell, link in self._links.items()
            for shard, queue in link.queues.items()
            if not self._slot_maps.current.has_shard((cell, shard))
            for operation in queue.operations
        ]

    def close_removed_links(self) -> None:
        cells = self._slot_maps.current.cells
        if self._configured_cell in cells:
            self._has_joined = True
            self._join_cell(self._configured_cell)
        elif self._has_joined and self.own_cell not in cells:
            self._join_cell(min(cells))
        for cell in self._links.keys() - cells.keys():
            if task := self._links[cell].task:
                task.cancel()
                del self._links[cell]

    async def run(self) -> None:
        """Run until cancelled. Raises `ConfigError` if the gateway's own cell rejects it."""
        jobs = [start_background_task(job) for job in (self._close_idle_links, self._find_map)]
        if self._own_role == "gateway":
            jobs.append(start_background_task(self._relay_model_table))
            jobs.append(start_background_task(self._keep_retention_links))
        try:
            await self.own_link.directory.run()
        finally:
            tasks = [*jobs, *(link.task for link in self._links.values() if link.task)]
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)

    def _join_cell(self, cell: int) -> None:
        self.own_link.directory.role = "remote"
        self.own_cell, self.own_link = cell, self.use_link(cell)
        self.own_link.directory.role = self._own_role

    def _build_link(self, cell: int) -> CellLink:
        def report_owner_change(shard: int) -> None:
            self._on_owner_change(link.get_queue(shard))

        def record_diversion(duration_s: float) -> None:
            end = time.monotonic() + duration_s
            self._diverted_until[cell] = max(end, self._diverted_until.get(cell, end))

        role = self._own_role if cell == self.own_cell else "remote"
        link: CellLink = CellLink(
            cell,
            Directory(
                self.config,
                cell,
                role,
                self._slot_maps,
                self._on_message,
                report_owner_change,
                lambda: link.has_unconfirmed_requests(),
                self._map_request,
            ),
        )
        link.directory.is_gateway = self._accepts_requests
        link.directory.on_diversion = record_diversion
        return link

    async def _find_map(self) -> None:
        """Ask one other cell for the slot map while no cell of it answers: all may be retired."""
        for cell in itertools.count(self.own_cell + 1):
            await sleep_aligned(MAP_SEARCH_INTERVAL_S)
            cell %= len(self.config.cells)
            links = (link for c, link in self._links.items() if c in self._slot_maps.current.cells)
            is_connected = any(link.directory.is_connected() for link in links)
            if not is_connected and self.config.get_shard_count(cell):
                self.use_link(cell)

    async def _relay_model_table(self) -> None:
        """Fetch each new table from the deciding cell, and forward it to the other cells.

        Cells have no connections to each other. A link exchanges the slot map when it opens.
        """
        relayed_version, applied_config = 0, None
        while True:
            slot_map = self._slot_maps.current
            table, deciding_cell = slot_map.model_table, slot_map.get_deciding_cell()
            if table.version != relayed_version:
                relayed_version = table.version
                for link in self._links.values():
                    link.directory.exchange_slot_map()
                for cell in slot_map.cells if self.own_cell == deciding_cell else ():
                    self.use_link(cell)
            if self.config is not applied_config:
                self.use_link(deciding_cell)
                applied_config = self.config if is_config_applied(table, self.config) else None
            await sleep_aligned(MODEL_TABLE_INTERVAL_S)

    async def _keep_retention_links(self) -> None:
        """Stay connected to the next cells, up to the first one that has a gateway of its own.

        A shard's retention advances only while a gateway is connected to its owner.
        """
        while True:
            cells = self._slot_maps.current.cells.keys() - {self.own_cell}
            for cell in sorted(cells, key=lambda cell: (cell < self.own_cell, cell)):
                if self.config.retention_s is None or all(
                    owner.connection and owner.has_gateway
                    for owner in self.use_link(cell).directory.owners
                ):
                    break
            await sleep_aligned(RETENTION_LINK_INTERVAL_S)

    async def _close_idle_links(self) -> None:
        while True:
            await asyncio.sleep(IDLE_CELL_TIMEOUT_S)
            for cell, link in list(self._links.items()):
                if link.task and not link.is_recently_used and not link.usage.request_count:
                    link.task.cancel()
                    del self._links[cell]
                link.is_recently_used = link is self.own_link
