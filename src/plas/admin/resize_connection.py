"""Connects the coordinator of a resize, or of an upgrade, to a running fleet."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

from plas.admin.resize import Coordinator, ShardUnavailableError
from plas.gateway.errors import UNAVAILABLE_RETRY_AFTER_S
from plas.gateway.http.exchange import HttpError
from plas.gateway.owners import Owners
from plas.protocol.calls import AnyReply
from plas.protocol.slots import SlotMap
from plas.protocol.wire import ShardRequest
from plas.runtime.config import ClusterConfig, ConfigError
from plas.runtime.progress import report_progress

REQUEST_TIMEOUT_S = 10.0
MAX_REQUESTS_IN_FLIGHT = 1024
"""With more, a sweep of hundreds of shards would queue in this process beyond the timeout."""

T = TypeVar("T")


class FleetConnection:
    """Implements `Fleet`."""

    def __init__(self, owners: Owners) -> None:
        self._owners = owners
        self._semaphore = asyncio.Semaphore(MAX_REQUESTS_IN_FLIGHT)

    def get_slot_map(self) -> SlotMap:
        return self._owners.slot_map

    def offer_slot_map(self, cell: int, slot_map: SlotMap) -> None:
        directory = self._owners.cells.use_link(cell).directory
        directory.send_slot_map(slot_map)
        if slot_map.version > self._owners.slot_map.version:
            directory.exchange_slot_map()  # Schedulers do not announce each step to other cells.

    def list_schedulers(self, cell: int) -> list[str]:
        """Return the addresses of the live ones, as the cell has last announced them."""
        return self._owners.cells.use_link(cell).directory.announced_addresses

    async def fetch(self, cell: int, request: ShardRequest) -> AnyReply:
        try:
            async with self._semaphore:
                return await self._owners.fetch(cell, request, REQUEST_TIMEOUT_S)
        except HttpError as error:
            await asyncio.sleep(UNAVAILABLE_RETRY_AFTER_S)
            message = f"shard {request.shard} of cell {cell} does not answer"
            raise ShardUnavailableError(message) from error

    async def sleep(self, duration_s: float) -> None:
        await asyncio.sleep(duration_s)

    async def gather(self, jobs: Iterable[Awaitable[T]]) -> list[T]:
        tasks = list(map(asyncio.ensure_future, jobs))
        try:
            return await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()


async def run_on_fleet(config: ClusterConfig, job: Callable[[FleetConnection], Awaitable[T]]) -> T:
    """Raises `ConfigError` if the first cell with shards rejects this process."""
    cells = range(len(config.cells))
    if (first_cell := next(filter(config.get_shard_count, cells), None)) is None:
        raise ConfigError("every cell has shard_count = 0; a fleet needs at least one shard")
    owners = Owners(config, first_cell, role="remote")
    for cell in cells:
        owners.cells.use_link(cell)  # Any of them can have the latest slot map.
    links = asyncio.create_task(owners.cells.run())
    tasks = links, (result := asyncio.ensure_future(job(FleetConnection(owners))))
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        if links.done():
            links.result()
        return result.result()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)


async def resize_fleet(
    config: ClusterConfig, engine_counts: dict[int, int] | None = None
) -> tuple[SlotMap, int]:
    """Give each cell the shards that `config` states.

    Return the final slot map, and the number of moved programs.
    """
    cells = {index: cell for index, cell in config.build_cell_entries().items() if cell.shard_count}

    async def run_coordinator(fleet: FleetConnection) -> tuple[SlotMap, int]:
        coordinator = Coordinator(fleet, cells, config.time_scale, engine_counts)
        with report_progress(lambda: f"{coordinator.step}; {coordinator.moved_count:,} moved"):
            await coordinator.run()
        return fleet.get_slot_map(), coordinator.moved_count

    return await run_on_fleet(config, run_coordinator)
