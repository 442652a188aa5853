"""Compares a cell's store with the other cells, before a scheduler acquires its first shard.

Only their stores can tell that this one has missed a resize. A store that is known to be restored,
or that is empty in a resized fleet, waits for them. Any other waits only briefly, so that a failed
cell does not stall the others. journal/bug-restored-cell-serves-moved-slots.md gives the reasons.
"""

import asyncio
import logging
import time
from collections.abc import Iterable

from msgspec.structs import replace

from plas.protocol.slots import SlotMap, SlotMapCache, remove_cells
from plas.runtime.config import ClusterConfig
from plas.runtime.directory import Directory, MapRequest
from plas.scheduler.server.slot_maps import StoredSlotMap, plan_reverted_map
from plas.store.interface import Membership
from plas.store.rollback import RollbackDetector

OPTIONAL_ANSWER_TIMEOUT_S = 1.0
LATER_CELL_TIMEOUT_S = 10.0
"""How long a restored store waits for a silent cell whose answer it does not require."""
WARNING_DELAY_S = 5.0
NEW_LINKS_PER_POLL = 16
"""One serving cell suffices, so a scheduler of a large fleet does not connect to all at once."""

logger = logging.getLogger(__name__)


def is_resized(config: ClusterConfig) -> bool:
    """Return whether the first model has other shards in `config` than in the initial map."""
    initial_map, first_model = config.build_initial_map(), config.get_cell_model(0)
    return any(
        config.get_shard_count(cell) != initial_map.get_shard_count(cell)
        for cell in range(len(config.cells))
        if config.get_cell_model(cell) in ("", first_model)
    )


def _raise_version(slot_map: SlotMap, version: int) -> SlotMap:
    if version <= slot_map.version:
        return slot_map
    skipped_versions = [*slot_map.skipped_versions, (slot_map.version, version)]
    return replace(slot_map, version=version, skipped_versions=skipped_versions)


class StoreCheck:
    def __init__(
        self,
        config: ClusterConfig,
        cell: int,
        store: RollbackDetector,
        slot_maps: StoredSlotMap,
        ignores_unlisted_cells: bool,
    ) -> None:
        """`ignores_unlisted_cells` states that `config` lists every cell that still exists."""
        self._ignores_unlisted_cells = ignores_unlisted_cells
        self._config = config
        self._cell = cell
        self._store = store
        self._slot_maps = slot_maps
        self._answered_maps = SlotMapCache(slot_maps.current)
        """The latest map in the store of any cell that has answered, including this one."""
        self._map_request = MapRequest()
        self._links: dict[int, Directory] = {}
        self._peer_link: Directory | None = None
        self._tasks: list[asyncio.Task[None]] = []
        self._started_at: float | None = None
        self._last_warning = ""

    async def poll(self, membership: Membership) -> bool:
        """Return whether the store may be served. Raises the errors of `Store`."""
        self._started_at = self._started_at or time.monotonic()
        self._answered_maps.update(self._slot_maps.current)
        self._open_links()
        if membership.is_restore_pending:
            self._send_offer_to_peers()
            return await self._poll_restored_store(
                membership.restored_at_ms, membership.is_restore_forced
            )
        is_empty = not (membership.restored_at_ms or any(row.epoch for row in membership.shards))
        await self._adopt_answered_map(is_empty, is_restored=membership.restored_at_ms > 0)
        if is_empty and self._slot_maps.get_shard_count():
            if not self._config.get_shard_count(self._cell):
                return self._wait("is empty, and has `shard_count = 0`")
            if is_resized(self._config) and not self._has_required_answers():
                return self._wait("is empty, but the configuration has been resized")
        return self._has_optional_answers()

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()

    async def _adopt_answered_map(self, is_empty: bool, is_restored: bool) -> None:
        slot_maps, latest = self._slot_maps, self._answered_maps.current
        if latest.version <= slot_maps.current.version:
            return
        await slot_maps.synchronize()  # A peer can have stored it.
        stored, is_retired = slot_maps.current, self._cell not in latest.cells
        if is_retired or is_restored or stored.get_deciding_cell() != self._cell:
            await slot_maps.adopt_map(latest, allows_lost_slots=is_empty and is_retired)
        elif latest.version > stored.version:
            change = f"version {latest.version} of the slot map, whose predecessors it has decided"
            await slot_maps.stop_cell(latest, f"{change}; bring back its newest data")

    async def _poll_restored_store(self, restored_at_ms: int, is_forced: bool) -> bool:
        """Take the map of a serving cell. Without one, the whole fleet can have been restored.

        The deciding cell then gives the stores' map a version above those that gateways and engine
        hosts remember, which replaces theirs. The other restored cells wait until it serves.

        If a resize has only moved slots between this cell's shards, the deciding cell undoes that.
        """
        lost_cells = self._list_silent_retired_cells() if is_forced else set()
        if not self._remove_lost_cells(lost_cells, restored_at_ms):
            return False
        latest = self._answered_maps.current
        lost_cells -= latest.cells.keys()
        if self._request_revert(lost_cells):
            return self._wait_for_revert(latest.get_deciding_cell())
        if not (self._has_serving_cell() or self._can_decide(is_forced)):
            return self._wait("has been restored")
        if latest.get_deciding_cell() == self._cell:
            latest = self._decide_map(lost_cells, restored_at_ms)
        elif self._slot_maps.offered.has_skipped(latest) and not is_forced:
            return self._wait("predates a restore that the deciding cell has not undone")
        await self._slot_maps.adopt_map(latest, allows_lost_slots=True, lost_cells=lost_cells)
        await self._store.accept_restore()
        logger.info("accepted the restored store, with slot map version %d", latest.version)
        return True

    def _remove_lost_cells(self, lost_cells: set[int], restored_at_ms: int) -> bool:
        """Take those cells out of the answered map. Return False if that needs further answers."""
        offered = self._slot_maps.offered
        if lost_cells and not (self._has_serving_cell() or self._has_answer_timed_out()):
            return False
        if lost_cells - offered.cells.keys() or self._has_removed_cell():
            self._answered_maps.update(offered)
        latest = self._answered_maps.current
        if self._has_serving_cell() or lost_cells.isdisjoint(latest.cells):
            return True
        if reduced := remove_cells(latest, lost_cells):
            if silent_cells := sorted(set(self._list_silent_cells()) - lost_cells):
                return self._wait_for_retirement_map(silent_cells)
            self._answered_maps.update(_raise_version(reduced, restored_at_ms))
        return True

    def _request_revert(self, lost_cells: set[int]) -> bool:
        """Return whether another cell must revert this one's shards. Ask it to, if it serves."""
        stored, offered = self._slot_maps.current, self._slot_maps.offered
        latest = self._answered_maps.current
        if (deciding_cell := latest.get_deciding_cell()) == self._cell:
            return False
        if reverted := plan_reverted_map(stored, latest, self._cell, lost_cells):
            if self._is_serving(deciding_cell):
                self._links[deciding_cell].send_slot_map(reverted)
            return True
        # A position file can reveal other shards while every other cell is silent.
        return (
            not self._has_serving_cell()
            and offered.version > latest.version
            and offered.get_deciding_cell() == deciding_cell
            and deciding_cell in self._list_required_cells()
            and plan_reverted_map(stored, offered, self._cell, lost_cells) is not None
        )

    def _can_decide(self, is_forced: bool) -> bool:
        """Return whether the restore may be accepted although no other cell serves."""
        latest = self._answered_maps.current
        has_all_answers = (
            latest.get_deciding_cell() not in self._list_required_cells()
            and not self._list_silent_cells()
            and self._list_silent_retired_cells().isdisjoint(latest.cells)
        )
        return (is_forced or has_all_answers) and self._has_answer_timed_out()

    def _decide_map(self, lost_cells: set[int], restored_at_ms: int) -> SlotMap:
        latest = self._answered_maps.current
        reverted = plan_reverted_map(self._slot_maps.current, latest, self._cell, lost_cells)
        if (offered := self._slot_maps.offered).has_skipped(latest):
            # An earlier restore is being undone: no store that has answered still has its map.
            return _raise_version(reverted or latest, max(restored_at_ms, offered.version + 1))
        if reverted is None and self._has_serving_cell():
            return latest
        return _raise_version(reverted or latest, restored_at_ms)

    def _has_answer_timed_out(self) -> bool:
        has_silent_link = not all(link.has_current_map() for link in self._links.values())
        timeout_s = LATER_CELL_TIMEOUT_S if has_silent_link else OPTIONAL_ANSWER_TIMEOUT_S
        return self._has_waited(timeout_s)

    def _has_removed_cell(self) -> bool:
        """Return whether the stores' map has a cell that is gone from the configuration."""
        entries, offered = self._answered_maps.current.cells, self._slot_maps.offered
        return any(not entries[cell].schedulers for cell in entries.keys() - offered.cells.keys())

    def _list_silent_retired_cells(self) -> set[int]:
        """Return the silent cells of the stores' maps that have `shard_count = 0`."""
        cells = self._slot_maps.current.cells.keys() | self._answered_maps.current.cells.keys()
        entries = self._config.build_cell_entries()
        return {
            cell
            for cell in (cells & entries.keys()) - self._list_answered_cells()
            if not entries[cell].shard_count
            and (cell in self._links or not entries[cell].schedulers)
        }

    def _list_required_cells(self) -> set[int]:
        """Return the other cells that have shards, except those of a copy's original fleet.

        A cell that only a later map names can be down, or gone with a restore of the whole fleet.
        """
        answered, offered = self._answered_maps.current, self._slot_maps.offered
        entries = [*self._config.build_cell_entries().items(), *answered.cells.items()]
        if offered.version > answered.version and not self._ignores_unlisted_cells:
            entries += offered.cells.items()
        cells = {cell for cell, entry in entries if entry.shard_count and entry.schedulers}
        return cells - {self._cell}

    def _open_links(self) -> None:
        """An offered map can name a cell that a restored store and its configuration predate."""
        offered = self._slot_maps.offered
        cells = (self._list_required_cells() | offered.cells.keys()) - {self._cell, *self._links}
        for cell in sorted(cells, key=lambda c: (c < self._cell, c))[:NEW_LINKS_PER_POLL]:
            addresses = offered.cells[cell].schedulers if cell in offered.cells else ()
            self._links[cell] = self._open_link(
                cell, self._answered_maps, self._map_request, addresses
            )

    def _open_link(
        self, cell: int, maps: SlotMapCache, map_request: MapRequest, addresses: Iterable[str] = ()
    ) -> Directory:
        link = Directory(
            self._config,
            cell,
            "remote",
            maps,
            on_message=lambda _: None,
            on_owner_change=lambda _: None,
            map_request=map_request,
            addresses=addresses,
        )
        self._tasks.append(asyncio.create_task(link.run_remote()))
        return link

    def _send_offer_to_peers(self) -> None:
        """Any scheduler can accept the restore for its cell, also one without a position file."""
        stored, offered = self._slot_maps.current, self._slot_maps.offered
        if offered.version > stored.version:
            if self._peer_link is None:
                self._peer_link = self._open_link(self._cell, SlotMapCache(stored), MapRequest())
            self._peer_link.send_slot_map(offered)

    def _list_answered_cells(self) -> set[int]:
        return {cell for cell, link in self._links.items() if link.has_current_map()}

    def _list_silent_cells(self) -> list[int]:
        return sorted(self._list_required_cells() - self._list_answered_cells())

    def _has_serving_cell(self) -> bool:
        """A cell that serves has passed this check, and has taken part in every resize."""
        return any(map(self._is_serving, self._links))

    def _is_serving(self, cell: int) -> bool:
        link = self._links.get(cell)
        return bool(link and link.has_current_map() and any(o.connection for o in link.owners))

    def _has_required_answers(self) -> bool:
        return self._has_serving_cell() or not self._list_silent_cells()

    def _has_optional_answers(self) -> bool:
        return self._has_required_answers() or self._has_waited()

    def _has_waited(self, duration_s: float = OPTIONAL_ANSWER_TIMEOUT_S) -> bool:
        assert self._started_at is not None
        return time.monotonic() - self._started_at >= duration_s

    def _wait(self, state: str) -> bool:
        cells = self._list_silent_cells() or sorted(
            self._list_required_cells() or self._list_silent_retired_cells()
        )
        return self._warn_after_delay(
            f"the store of cell {self._cell} {state}, so it waits for the slot map of the cells "
            f"{cells}; start them, or serve it as it is with `--clear-rollback` of `plas store` or "
            "`plas up`"
        )

    def _wait_for_revert(self, deciding_cell: int) -> bool:
        """A forced restore waits too: the later map would stop the cell."""
        return self._warn_after_delay(
            f"the store of cell {self._cell} has been restored with other shards, so it waits "
            f"until cell {deciding_cell} serves; start that cell, from a backup or with an empty "
            "store if its data is lost"
        )

    def _wait_for_retirement_map(self, silent_cells: list[int]) -> bool:
        """A forced restore waits too, because those cells can hold the retired cell's programs."""
        return self._warn_after_delay(
            f"the store of cell {self._cell} has been restored from before a cell's retirement, so "
            f"it waits for the slot map of the cells {silent_cells}; start them, from a backup or "
            "with an empty store if their data is lost"
        )

    def _warn_after_delay(self, warning: str) -> bool:
        if warning != self._last_warning and self._has_waited(WARNING_DELAY_S):
            self._last_warning = warning
            logger.warning("%s", warning)
        return False
