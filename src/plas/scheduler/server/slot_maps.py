"""Keeps a scheduler's slot map equal to the one in its cell's store."""

import asyncio
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.protocol.slots import (
    CellEntry,
    SlotMap,
    SlotMapCache,
    find_missed_cell,
    has_missed_change,
)
from plas.runtime.config import ClusterConfig, ConfigError
from plas.store.connect import build_layout
from plas.store.interface import SlotMapRow, StoreUnavailableError, get_schema_version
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
        """False until `StartupCheck` has passed."""
        self.on_stored_map: Callable[[], None] = lambda: None
        self._configured_cells = config.build_cell_entries()
        self._has_loaded = False
        self._store = store
        self._cell = cell
        self._layout = build_layout(config, cell)
        self._stored_body = b""
        self._earlier_offer = self.current
        """A map that reveals a cell which the recovery behind the current one has missed."""
        self._has_offer = asyncio.Event()

    def get_shard_count(self) -> int:
        return self.current.get_shard_count(self._cell)

    def offer(self, slot_map: SlotMap) -> None:
        if slot_map.version > max(self.offered.version, self.current.version):
            self.offered = slot_map
            self._has_offer.set()
        elif find_missed_cell(self.current, slot_map) is not None:
            self._earlier_offer = slot_map
            self._has_offer.set()

    async def check_empty_store(self, is_offer_current: bool) -> None:
        """Store the offered map if it expects no data in this cell, or else stop if it is current.

        A position file can have a map that a recovery has replaced.
        """
        offered, cell = self.offered, self._cell
        expects_data = offered.has_slots(cell) or cell in offered.min_map_versions
        if offered.version and not expects_data:
            body = await self._prepare_map(offered)
            await self._store.join_fleet(
                SlotMapRow(offered.version, body, offered.get_shard_count(cell))
            )
        elif is_offer_current and expects_data:
            await self.synchronize()  # `plas init` can have ended since the last heartbeat.
            if not self.current.version:
                await self._store.stop_cell(f"the store of cell {cell} is empty")

    async def synchronize(self) -> None:
        """Use the stored map. Once `store_offers` runs, first store the offered one if later."""
        await self._exchange_map(await self._check_offer() if self.stores_offers else self.current)

    async def store_offer(self) -> None:
        await self._check_recovery(self.current)
        if self.offered.version > self.current.version:
            await self._exchange_map(await self._check_offer())

    async def _check_offer(self) -> SlotMap:
        """Return the offered map, or stop the cell if its store is too old for that."""
        offered = self.offered
        if has_missed_change(self.current, offered, self._cell):
            await self._exchange_map(self.current)  # A peer or a recovery can have stored more.
        if has_missed_change(self.current, offered, self._cell):
            await self._store.stop_cell(
                f"the store of cell {self._cell} is older than a resize or a recovery: its "
                f"slot map has version {self.current.version} instead of {offered.version}"
            )
        return offered

    async def _check_recovery(self, stored: SlotMap) -> None:
        """Stop the cell if `stored` can give it the slots of a cell that is intact."""
        for earlier in (self.current, self.offered, self._earlier_offer):
            if (cell := find_missed_cell(stored, earlier)) is not None:
                await self._store.stop_cell(
                    f"the last recovery did not know cell {cell}",
                    "repeat `plas recover --accept-loss` with a configuration that lists it, or "
                    f"give up its programs with --lost-cell {cell}",
                )

    async def _prepare_map(self, offered: SlotMap) -> bytes:
        """Return the body of `offered` once the store, which can be a new one, has its schema."""
        if (version := offered.get_fleet_version()) > self.current.get_fleet_version():
            await self._store.migrate(self._layout, get_schema_version(version))
        return msgspec.msgpack.encode(offered)

    async def _purge_added_shards(self, offered: SlotMap) -> bool:
        """Return whether a shard that `offered` adds still has rows, and delete some of them.

        A recovery can remove a shard with data. Once its log is discarded, nothing refers to the
        results and prompts of its live programs, so its next owner could not delete them.
        """
        for shard in range(self.get_shard_count(), offered.get_shard_count(self._cell)):
            if await self._store.purge_log(shard):
                return True
        return False

    async def _exchange_map(self, offered: SlotMap) -> None:
        slot_map, body, known_version = self.current, self._stored_body, self.current.version
        if offered.version > slot_map.version:
            if await self._purge_added_shards(offered):
                self._has_offer.set()  # Storing the current map again discards their logs.
            else:
                slot_map, body = offered, await self._prepare_map(offered)
        body = await self._store.exchange_slot_map(
            slot_map.version, body, slot_map.get_shard_count(self._cell), known_version
        )
        stored = msgspec.msgpack.decode(body, type=SlotMap) if body else self.current
        if (stored.version if body else 0) < known_version:
            await self._store.stop_cell(
                f"the store has lost version {known_version} of the slot map"
            )
        if stored.needs_migration():
            raise ConfigError(
                f"the store of cell {self._cell} is from a release that gave each model its own "
                "cells; stop that release, and run `plas migrate`"
            )
        await self._check_recovery(stored)
        if not self._has_loaded:
            self._has_loaded = True
            stored = replace_addresses(stored, self._configured_cells, self._cell)
        if stored.version > self.current.version:
            self._stored_body = body
            self.update(stored)
            self.on_stored_map()

    async def store_offers(self) -> None:
        self.stores_offers = True
        while await self._has_offer.wait():
            self._has_offer.clear()
            try:
                await self.synchronize()
            except StoreUnavailableError:
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)
                self._has_offer.set()
