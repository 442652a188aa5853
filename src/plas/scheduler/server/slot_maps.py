"""Keeps a scheduler's slot map equal to the one in its cell's store."""

import asyncio
from collections.abc import Callable, Collection
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.protocol.slots import Assignment, CellEntry, SlotMap, SlotMapCache, revert_shards
from plas.runtime.config import ClusterConfig
from plas.store.interface import SlotMapRow, StoreUnavailableError
from plas.store.rollback import RollbackDetector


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


def has_missed_resize(
    stored: SlotMap,
    offered: SlotMap,
    cell: int,
    allows_lost_slots: bool = False,
    lost_cells: Collection[int] = (),
) -> bool:
    """Return whether a resize that is absent from `stored` has changed the slots of `cell`.

    Every shard stores a map of a resize before its target is planned, and another before it ends.
    Such a store is therefore older than the rest of the fleet. It lacks the programs that were
    moved into it, and has stale copies of those that were moved out. With `allows_lost_slots`, the
    latter do not count once the resize has ended. Slots that `stored` gives to `lost_cells` never
    count.

    An intact store can lack an open resize that a release before 0.4.0 has planned. That resize
    counts only with `allows_lost_slots`, which is for a store that is known to be old.
    """
    resize = offered.resize
    is_same_resize = resize and stored.resize and resize.resize_id == stored.resize.resize_id
    if offered.version <= stored.version or is_same_resize:
        return False
    # Further slots belong to a model that was added, which moves no program.
    slot_count = max(stored.assignment.boundaries[-1], offered.resized_slot_count)
    assignments = [offered.assignment]
    if resize is not None and resize.target is not None:
        assignments = [resize.source]
        if resize.is_stored_by_all_shards or allows_lost_slots:
            assignments.append(resize.target)
            slot_count, allows_lost_slots = resize.target.boundaries[-1], False

    def get_own_shard(assignment: Assignment, slot: int) -> int | None:
        address = assignment.get_shard(slot) if slot < assignment.boundaries[-1] else None
        return address[1] if address and address[0] == cell else None

    def is_in_lost_cell(slot: int) -> bool:
        assignment = stored.assignment
        return slot < assignment.boundaries[-1] and assignment.get_shard(slot)[0] in lost_cells

    return any(
        (shard := get_own_shard(assignment, slot)) != get_own_shard(stored.assignment, slot)
        and not (shard is None and allows_lost_slots)
        for assignment in assignments
        for slot in {*stored.assignment.boundaries, *assignment.boundaries}
        if slot < slot_count and not is_in_lost_cell(slot)
    )


def plan_reverted_map(
    restored: SlotMap, latest: SlotMap, cell: int, lost_cells: Collection[int] = ()
) -> SlotMap | None:
    """Return a successor of `latest` for a restored store that can serve it, but not `latest`."""
    is_needed = has_missed_resize(
        restored, latest, cell, allows_lost_slots=True, lost_cells=lost_cells
    )
    return revert_shards(latest, restored, cell, lost_cells) if is_needed else None


def lacks_moved_programs(restored: SlotMap, latest: SlotMap, cell: int) -> bool:
    """Return whether a store with `restored` can serve neither `latest` nor a reverted map."""
    is_outdated = has_missed_resize(restored, latest, cell, allows_lost_slots=True)
    return is_outdated and revert_shards(latest, restored, cell) is None


def _plan_stopped_map(stored: SlotMap, latest: SlotMap, cell: int) -> SlotMap:
    """Return `latest`, unless that gives a slot of `cell` to another of its shards.

    The result then has the shards of `stored` and precedes `latest`, so a clear leads to a revert.
    It includes the slots that `cell` has gained, since the clear accepts that they are empty.
    """
    if plan_reverted_map(stored, latest, cell):
        return stored
    reverted = plan_reverted_map(stored, latest, cell, lost_cells=stored.cells.keys() - {cell})
    if reverted is None or stored.version + 1 == latest.version:
        return latest
    return replace(reverted, version=latest.version - 1)


class StoredSlotMap(SlotMapCache):
    """A map is used only once it is stored, so no later owner of a shard has an earlier one."""

    def __init__(
        self,
        store: RollbackDetector,
        cell: int,
        config: ClusterConfig,
        on_change: Callable[[], None],
    ) -> None:
        super().__init__(config.build_initial_map(), on_change)
        self.offered = self.current
        self.stores_offers = False
        """False while the scheduler checks its store, when it only remembers the latest offer."""
        self._configured_cells = config.build_cell_entries()
        self._has_loaded = False
        self._store = store
        self._cell = cell
        self._stored_body = b""
        self._has_offer = asyncio.Event()

    def get_shard_count(self) -> int:
        return self.current.get_shard_count(self._cell)

    def offer(self, slot_map: SlotMap) -> None:
        if slot_map.version > max(self.offered.version, self.current.version):
            self.offered = slot_map
            self._has_offer.set()

    async def synchronize(self) -> None:
        """Use the stored map. Once `store_offers` runs, first store the offered one if later."""
        await self.adopt_map(self.offered if self.stores_offers else self.current)

    async def adopt_map(
        self, slot_map: SlotMap, allows_lost_slots: bool = False, lost_cells: Collection[int] = ()
    ) -> None:
        """Store `slot_map` if it is later, or stop the cell if its store has missed a resize."""
        if has_missed_resize(self.current, slot_map, self._cell, allows_lost_slots, lost_cells):
            await self._exchange_map(self.current)  # A peer can have stored the resize.
        if has_missed_resize(self.current, slot_map, self._cell, allows_lost_slots, lost_cells):
            await self.stop_cell(
                slot_map,
                "a resize that changed its slots; bring back its newest data, or stop the whole "
                "fleet and restore every cell from before that resize",
            )
        await self._exchange_map(slot_map)

    async def stop_cell(self, later_map: SlotMap, missed_change: str) -> NoReturn:
        """The store takes a map with which its clear causes no second stop."""
        self.offer(later_map)
        kept = max(self.current, self.offered, key=lambda item: item.version)
        if self._may_undo_restore(kept):
            kept = self.current
        elif any(position.commit_number for position in self._store.list_positions()):
            kept = _plan_stopped_map(self.current, kept, self._cell)
        problem = f"the store of cell {self._cell} is older than {missed_change}"
        body, shard_count = msgspec.msgpack.encode(kept), kept.get_shard_count(self._cell)
        missed_map = None if kept is self.current else SlotMapRow(kept.version, body, shard_count)
        await self._store.stop_cell(problem, missed_map=missed_map)

    def _may_undo_restore(self, offered: SlotMap) -> bool:
        """Return whether `offered` can be the map of a restore that no store has any more.

        The stored map must then outlast the stop. After the clear, `StoreCheck` asks the stores.
        """
        return (
            self.stores_offers
            and offered.has_skipped(self.current)
            and (self._cell not in offered.cells or self._cell == self.current.get_deciding_cell())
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
        self.stores_offers = True
        while await self._has_offer.wait():
            self._has_offer.clear()
            try:
                await self.synchronize()
            except StoreUnavailableError:
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)
                self._has_offer.set()
