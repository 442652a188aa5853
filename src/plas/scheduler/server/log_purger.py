"""Deletes the log rows that can hold deleted text, ahead of the store's own trimming."""

from collections.abc import Mapping
from contextlib import suppress

from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.runtime.timers import sleep_aligned
from plas.scheduler.server.slot_maps import StoredSlotMap
from plas.scheduler.shard import Shard
from plas.store.interface import StoreUnavailableError
from plas.store.rollback import RollbackDetector

PURGE_INTERVAL_S = 0.01


class LogPurger:
    def __init__(
        self, store: RollbackDetector, shards: Mapping[int, Shard], slot_maps: StoredSlotMap
    ) -> None:
        self._store = store
        self._shards = shards
        self._slot_maps = slot_maps
        self._empty_shards: set[tuple[int, int]] = set()
        """The removed shards that have no row left, each with its epoch."""

    async def run(self) -> None:
        while True:
            has_progressed = False
            with suppress(StoreUnavailableError):
                has_progressed = bool(self._shards) and await self._purge_rows()
            await sleep_aligned(PURGE_INTERVAL_S if has_progressed else HEARTBEAT_INTERVAL_S)

    async def _purge_rows(self) -> bool:
        """Return whether a purge has progressed.

        A removed shard can have held any shard's programs, so it is emptied first.
        """
        for position in self._store.list_positions():
            key = position.shard, position.epoch
            if (
                position.shard >= self._slot_maps.get_shard_count()
                and key not in self._empty_shards
            ):
                if not await self._store.purge_log(position.shard):
                    self._empty_shards.add(key)
                return True
        has_progressed = False
        for shard in list(self._shards.values()):
            purge = shard.log_purge
            if (previous_number := purge.first_stored_number) < purge.required_number:
                purge.first_stored_number = await self._store.purge_log(shard.index)
                has_progressed |= purge.first_stored_number > previous_number
        return has_progressed
