"""Keeps a scheduler's slot map equal to the one in its cell's store."""

import asyncio
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.protocol.slots import CellEntry, SlotMap, SlotMapCache
from plas.runtime.config import ClusterConfig
from plas.store.interface import Store, StoreUnavailableError
from plas.store.rollback import stop_cell


def replace_addresses(
    slot_map: SlotMap, configured: dict[int, CellEntry], own_cell: int
) -> SlotMap:
    """Give a map from before this process's start the addresses of the `configured` cells.

    The store can be a copy, whose map names the nodes of the original fleet. A cell that is not
    configured keeps its addresses only if the map names a configured scheduler of `own_cell`.
    """
    own_addresses = slot_map.cells.get(own_cell, CellEntry(0)).schedulers
    is_same_fleet = not set(own_addresses).isdisjoint(configured[own_cell].schedulers)

    def replace_cells(cells: dict[int, CellEntry]) -> dict[int, CellEntry]:
        return {
            cell: replace(
                configured.get(cell, entry if is_same_fleet else CellEntry(0)),
                shard_count=entry.shard_count,
            )
            for cell, entry in cells.items()
        }

    if (resize := slot_map.resize) is not None:
        resize = replace(resize, target_cells=replace_cells(resize.target_cells))
    return replace(slot_map, cells=replace_cells(slot_map.cells), resize=resize)


def has_missed_resize(stored: SlotMap, offered: SlotMap, cell: int) -> bool:
    """Return whether a resize that is absent from `stored` has moved slots into `cell`.

    A resize ends only after every shard has stored one of its maps. Such a store is therefore
    older than the rest of the fleet, and lacks the programs that were moved into it.
    """
    if stored.resize is not None or offered.version <= stored.version:
        return False
    before, after = (
        stored.assignment,
        offered.resize.source if offered.resize else offered.assignment,
    )
    # Further slots belong to a model that was added, which moves no program.
    starts = (s for s in {*before.boundaries, *after.boundaries} if s < before.boundaries[-1])
    return any(
        before.get_shard(s) != (shard := after.get_shard(s)) and shard[0] == cell for s in starts
    )


class StoredSlotMap(SlotMapCache):
    """A map is used only once it is stored, so no later owner of a shard has an earlier one."""

    def __init__(
        self, store: Store, cell: int, config: ClusterConfig, on_change: Callable[[], None]
    ) -> None:
        super().__init__(config.build_initial_map(), on_change)
        self._configured_cells = config.build_cell_entries()
        self._has_loaded = False
        self._store = store
        self._cell = cell
        self._offered = self.current
        self._stored_body = b""
        self._has_offer = asyncio.Event()

    def get_shard_count(self) -> int:
        return self.current.get_shard_count(self._cell)

    def offer(self, slot_map: SlotMap) -> None:
        if slot_map.version > max(self._offered.version, self.current.version):
            self._offered = slot_map
            self._has_offer.set()

    async def synchronize(self) -> None:
        """Store the offered map if it is later, and use the stored one."""
        offered = self._offered
        if has_missed_resize(self.current, offered, self._cell):
            await self._exchange_map(self.current)  # A peer can have stored the resize.
        is_outdated = has_missed_resize(self.current, offered, self._cell)
        await self._exchange_map(offered)
        if is_outdated:
            await stop_cell(
                self._store,
                f"the store of cell {self._cell} is older than a resize that moved programs into "
                "it; stop the whole fleet and restore every cell from before that resize",
            )

    async def _exchange_map(self, offered: SlotMap) -> None:
        slot_map, body = self.current, self._stored_body
        if offered.version > slot_map.version:
            slot_map, body = offered, msgspec.msgpack.encode(offered)
        body = await self._store.exchange_slot_map(
            slot_map.version, body, slot_map.get_shard_count(self._cell)
        )
        stored = msgspec.msgpack.decode(body, type=SlotMap) if body else self.current
        if not self._has_loaded:
            self._has_loaded = True
            stored = replace_addresses(stored, self._configured_cells, self._cell)
        if stored.version > self.current.version:
            self._stored_body = body
            self.update(stored)

    async def store_offers(self) -> None:
        while await self._has_offer.wait():
            self._has_offer.clear()
            try:
                await self.synchronize()
            except StoreUnavailableError:
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)
                self._has_offer.set()
