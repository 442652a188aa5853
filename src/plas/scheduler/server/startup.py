"""Delays a scheduler's first acquisition until its store is initialized and has been compared."""

import asyncio
import logging
import time

from plas.protocol.slots import SlotMapCache
from plas.runtime.config import ClusterConfig
from plas.runtime.directory import Directory, MapRequest
from plas.runtime.supervision import start_background_task
from plas.scheduler.server.cell_monitor import CellMonitor
from plas.scheduler.server.slot_maps import StoredSlotMap
from plas.store.interface import Membership

ANSWER_TIMEOUT_S = 1.0
"""Only another cell can reveal restored machines, but a failed cell must not stall this one."""
WARNING_DELAY_S = 10.0
NEW_LINKS_PER_POLL = 16
"""One serving cell suffices, so a scheduler of a large fleet does not connect to all at once."""

logger = logging.getLogger(__name__)


class StartupCheck:
    def __init__(
        self, config: ClusterConfig, cell: int, slot_maps: StoredSlotMap, monitor: CellMonitor
    ) -> None:
        self._monitor = monitor
        self._config = config
        self._cell = cell
        self._slot_maps = slot_maps
        self._answered_maps = SlotMapCache(
            slot_maps.current, lambda: slot_maps.offer(self._answered_maps.current)
        )
        self._map_request = MapRequest()
        self._links: dict[int, Directory] = {}
        self._tasks: list[asyncio.Task[None]] = []
        self._started_at: float | None = None
        self._logged_level = logging.NOTSET

    async def poll(self, membership: Membership) -> bool:
        """Return whether the store may be served. Raises the errors of `Store`."""
        self._started_at = self._started_at or time.monotonic()
        waited_s, slot_maps = time.monotonic() - self._started_at, self._slot_maps
        self._answered_maps.update(slot_maps.current)
        self._open_links()
        answered = [link for link in self._links.values() if link.has_current_map()]
        has_serving_cell = any(owner.connection for link in answered for owner in link.owners)
        if membership.is_initialized():
            await slot_maps.store_offer()
            has_all_answers = len(answered) == len(self._list_other_cells())
            has_witness = self._monitor.has_heard_witness or len(slot_maps.current.cells) < 2
            is_compared = has_witness and (has_serving_cell or has_all_answers)
            return is_compared or waited_s >= ANSWER_TIMEOUT_S
        await slot_maps.check_empty_store(is_offer_current=has_serving_cell)
        is_initial_cell = self._cell < self._config.get_initial_cell_count()
        level = logging.WARNING if waited_s >= WARNING_DELAY_S else logging.INFO
        if level > self._logged_level:
            self._logged_level = level
            logger.log(
                level,
                "the store of cell %d is empty, and waits for %s; if it has had data, bring that "
                "back, or run `plas recover`",
                self._cell,
                "`plas init --config FILE`" if is_initial_cell else "another cell's slot map",
            )
        return False

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()

    def _list_other_cells(self) -> set[int]:
        entries = [
            *self._config.build_cell_entries().items(),
            *self._slot_maps.current.cells.items(),
        ]
        return {c for c, entry in entries if entry.shard_count and entry.schedulers} - {self._cell}

    def _open_links(self) -> None:
        cells = sorted(self._list_other_cells() - self._links.keys())
        for cell in sorted(cells, key=lambda other: other < self._cell)[:NEW_LINKS_PER_POLL]:
            link = self._links[cell] = Directory(
                self._config,
                cell,
                "remote",
                self._answered_maps,
                on_message=lambda _: None,
                on_owner_change=lambda _: None,
                map_request=self._map_request,
            )
            self._tasks.append(start_background_task(link.run_remote))
