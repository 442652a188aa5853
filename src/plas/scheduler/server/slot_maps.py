"""Keeps a scheduler's slot map equal to the one in its cell's store."""

import asyncio
from collections.abc import Callable

import msgspec

from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.protocol.slots import SlotMap, SlotMapCache
from plas.store.interface import Store, StoreUnavailableError


class StoredSlotMap(SlotMapCache):
    """A map is used only once it is stored, so no later owner of a shard has an earlier one."""

    def __init__(
        self, store: Store, cell: int, initial: SlotMap, on_change: Callable[[], None]
    ) -> None:
        super().__init__(initial, on_change)
        self._store = store
        self._cell = cell
        self._offered = initial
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
        body = await self._store.exchange_slot_map(
            offered.version, msgspec.msgpack.encode(offered), offered.get_shard_count(self._cell)
        )
        if body:
            self.update(msgspec.msgpack.decode(body, type=SlotMap))

    async def store_offers(self) -> None:
        while await self._has_offer.wait():
            self._has_offer.clear()
            try:
                await self.synchronize()
            except StoreUnavailableError:
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)
                self._has_offer.set()
