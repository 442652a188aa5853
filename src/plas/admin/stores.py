"""A command's connections to the stores of a fleet."""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable, Iterable
from typing import Self, TypeVar

import msgspec

from plas.protocol.slots import SlotMap
from plas.protocol.versions import MIN_PROTOCOL_VERSION
from plas.runtime.config import ClusterConfig, ConfigError
from plas.scheduler.server.upgrade import MigrationGuard
from plas.store.connect import build_layout, create_back_end
from plas.store.interface import (
    SlotMapRow,
    Store,
    StorePermanentError,
    StoreState,
    StoreUnavailableError,
    get_schema_version,
)
from plas.store.rollback import RETRY_INTERVAL_S

STORE_TIMEOUT_S = 45.0
"""Covers the first election of a replicated store."""
WARNING_DELAY_S = 10.0

logger = logging.getLogger(__name__)
T = TypeVar("T")


class SilentStoreError(ConfigError):
    def __init__(self, cell: int, cause: StoreUnavailableError) -> None:
        super().__init__(f"cannot reach the store of cell {cell}: {cause}")
        self.cell = cell


class FleetStores:
    """Repeats each operation for `timeout_s` while its store is unavailable."""

    def __init__(self, config: ClusterConfig, timeout_s: float = math.inf) -> None:
        self.config = config
        self._timeout_s = timeout_s
        self._stores = {
            cell: create_back_end(config, cell)
            for cell, settings in enumerate(config.cells)
            if settings.store
        }
        self.cells = self._stores.keys()
        """The cells for which the configuration lists a store."""

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await asyncio.gather(*(store.close() for store in self._stores.values()))

    async def run_operation(
        self,
        cells: Iterable[int],
        operation: Callable[[int, Store], Awaitable[T]],
        timeout_s: float | None = None,
    ) -> dict[int, T]:
        """Run `operation` on the stores of `cells` concurrently. Raises `ConfigError`."""
        timeout_s = self._timeout_s if timeout_s is None else timeout_s
        try:
            async with asyncio.TaskGroup() as group:
                tasks = {
                    cell: group.create_task(self._retry_operation(cell, operation, timeout_s))
                    for cell in sorted(cells)
                }
        except* ConfigError as errors:
            raise errors.exceptions[0] from None
        return {cell: task.result() for cell, task in tasks.items()}

    async def read_states(
        self, cells: Iterable[int], timeout_s: float | None = None
    ) -> dict[int, StoreState]:
        return await self.run_operation(cells, lambda _, store: store.read_state(), timeout_s)

    def decode_slot_maps(self, states: dict[int, StoreState]) -> dict[int, SlotMap]:
        """Return the map of each initialized store. Releases before 0.5.0 can have stored none."""
        return {
            cell: msgspec.msgpack.decode(state.slot_map, type=SlotMap)
            if state.slot_map
            else self.config.build_initial_map()
            for cell, state in states.items()
            if state.membership.is_initialized()
        }

    async def migrate_schemas(
        self, cells: Iterable[int], fleet_version: int = MIN_PROTOCOL_VERSION
    ) -> None:
        """Create or migrate each schema. An offline migration waits for the old nodes to stop."""

        async def migrate_schema(cell: int, store: Store) -> None:
            await MigrationGuard(self.config, cell, None, store).wait_until_safe()
            await store.migrate(build_layout(self.config, cell), get_schema_version(fleet_version))

        await self.run_operation(cells, migrate_schema)

    async def hold_stores(self, cells: Iterable[int], hold_version: int) -> None:
        await self.run_operation(cells, lambda _, store: store.hold(hold_version))

    async def release_stores(
        self, hold_version: int, slot_map: SlotMap, recovery_versions: dict[int, int]
    ) -> None:
        """Give `slot_map` to the held store of each cell in `recovery_versions`."""

        async def release_store(cell: int, store: Store) -> None:
            row = build_map_row(slot_map, cell)
            if not await store.release(hold_version, row, recovery_versions[cell]):
                raise ConfigError(f"another `plas recover` has taken over the store of cell {cell}")

        await self.run_operation(recovery_versions, release_store)

    async def _retry_operation(
        self, cell: int, operation: Callable[[int, Store], Awaitable[T]], timeout_s: float
    ) -> T:
        started_at, has_warned = time.monotonic(), False
        while True:
            try:
                return await operation(cell, self._stores[cell])
            except StorePermanentError as error:
                raise ConfigError(f"store of cell {cell}: {error}") from error
            except StoreUnavailableError as error:
                waited_s = time.monotonic() - started_at
                if waited_s >= timeout_s:
                    raise SilentStoreError(cell, error) from error
                if waited_s >= WARNING_DELAY_S and not has_warned:
                    logger.info("waiting for the store of cell %d: %s", cell, error)
                    has_warned = True
            await asyncio.sleep(RETRY_INTERVAL_S)


def build_map_row(slot_map: SlotMap, cell: int) -> SlotMapRow:
    body = msgspec.msgpack.encode(slot_map)
    return SlotMapRow(slot_map.version, body, slot_map.get_shard_count(cell))
