"""Keeps the positions of the next cell, whose machines can all be restored from snapshots."""

from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.protocol.slots import SlotMapCache
from plas.protocol.wire import ShardPosition
from plas.runtime.config import ClusterConfig
from plas.runtime.directory import REMOTE_PING_TICKS, Directory
from plas.runtime.supervision import start_background_task
from plas.runtime.timers import sleep_aligned
from plas.scheduler.server.slot_maps import StoredSlotMap


class CellWitness:
    """The cells form a ring, so a scheduler's connections do not grow with the fleet."""

    def __init__(self, config: ClusterConfig, cell: int, slot_maps: StoredSlotMap) -> None:
        self._config = config
        self._cell = cell
        self._slot_maps = slot_maps
        self._link_maps = SlotMapCache(slot_maps.current, lambda: None)
        """A map that the link receives must not bypass the checks of `slot_maps`."""
        self._links: dict[int, Directory] = {}

    def list_positions(self) -> dict[int, list[ShardPosition]]:
        return {cell: link.list_positions() for cell, link in self._links.items()}

    def restore_positions(self, positions: dict[int, list[ShardPosition]]) -> None:
        """Call this before `run`."""
        for cell, cell_positions in positions.items():
            self._links[cell] = self._create_link(cell)
            self._links[cell].restore_positions(cell_positions)

    async def run(self) -> None:
        while True:
            if (cell := self._find_next_cell()) is None:
                self._links = {}
                await self._wait_for_other_cell(cell)
                continue
            self._links = {cell: self._links.get(cell) or self._create_link(cell)}
            task = start_background_task(self._links[cell].run_remote)
            try:
                await self._wait_for_other_cell(cell)
            finally:
                task.cancel()

    async def _wait_for_other_cell(self, cell: int | None) -> None:
        while self._find_next_cell() == cell:
            self._link_maps.update(self._slot_maps.current)
            await sleep_aligned(REMOTE_PING_TICKS * HEARTBEAT_INTERVAL_S)

    def _find_next_cell(self) -> int | None:
        """Until the store has answered, only the position file's map has the added cells."""
        slot_maps = self._slot_maps.current, self._slot_maps.offered
        cells = max(slot_maps, key=lambda slot_map: slot_map.version).cells.keys() - {self._cell}
        return min(cells, key=lambda cell: (cell < self._cell, cell), default=None)

    def _create_link(self, cell: int) -> Directory:
        link = Directory(
            self._config,
            cell,
            "remote",
            self._link_maps,
            on_message=lambda _: None,
            on_owner_change=lambda _: None,
            has_unconfirmed_requests=lambda: True,  # A starting scheduler waits for its ping.
        )
        link.is_witness = True
        return link
