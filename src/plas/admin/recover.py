"""Resolves a mismatch between the stores of a fleet, which no scheduler does by itself.

The affected stores are held before their maps are read for the last time, and each is released in
the transaction that stores the new map. A repeat after a crash therefore finds a store either
held, or with claims that are later than all others.
"""

import asyncio
import math
import time
from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from plas.admin.forwarding import rebuild_forwarding_records
from plas.admin.initialize import initialize_fleet
from plas.admin.recovery_plan import Evidence, Loss, RecoveryPlan, plan_recovery
from plas.admin.stores import STORE_TIMEOUT_S, FleetStores, SilentStoreError, build_map_row
from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.protocol.slots import SlotMap
from plas.protocol.wire import ShardPosition
from plas.runtime.config import ClusterConfig, ConfigError
from plas.scheduler.server.position_file import read_position_records
from plas.store.interface import Membership, Store, StoreState
from plas.store.rollback import REMEDY

OPTIONAL_STORE_TIMEOUT_S = 2.0
OBSERVATION_S = 4 * HEARTBEAT_INTERVAL_S
HOLD_PARITY_VERSION = 6
"""From this fleet version on, an odd hold version tells a repeat of the command that the hold
hides no evidence: each cell that did not serve has a store that shows its damage."""


@dataclass(frozen=True)
class RecoveryOptions:
    accepted_loss: Loss = Loss.NONE
    lost_cells: Collection[int] = ()
    gives_up_retired_cells: bool = False
    """Whether a cell without shards in the configuration is lost after `timeout_s` of silence."""
    timeout_s: float = STORE_TIMEOUT_S


async def recover_fleet(
    config: ClusterConfig,
    config_path: Path,
    options: RecoveryOptions,
    report: Callable[[str], object],
) -> SlotMap | None:
    """Pass each line of the plan to `report`. Return the new map, or None if none is needed.

    Raises `ConfigError`, before any write, if the plan loses more than `options` accept.
    """
    async with FleetStores(config, options.timeout_s) as stores:
        try:
            return await _Recovery(stores, config_path, options, report).run()
        except SilentStoreError as error:
            raise ConfigError(
                f"{error}; start it, or give up its programs with "
                f"`plas recover --accept-loss --lost-cell {error.cell}`"
            ) from error


async def prepare_local_stores(
    config: ClusterConfig,
    config_path: Path,
    is_new: bool,
    accepted_loss: Loss,
    report: Callable[[str], object],
) -> None:
    """Run the commands that a start of `plas up` implies. Its configuration is never stale."""
    if is_new and accepted_loss is not Loss.ANY and await initialize_fleet(config):
        return
    options = RecoveryOptions(accepted_loss, gives_up_retired_cells=True, timeout_s=math.inf)
    await recover_fleet(config, config_path, options, report)


class _Recovery:
    def __init__(
        self,
        stores: FleetStores,
        config_path: Path,
        options: RecoveryOptions,
        report: Callable[[str], object],
    ) -> None:
        self._stores = stores
        self._config = config = stores.config
        self._options = options
        self._report = report
        self._known_map = config.build_initial_map()
        self._positions: dict[int, list[ShardPosition]] = {}
        for record in read_position_records(config_path, config.fleet_id):
            self._positions.setdefault(record.owner[1], []).extend(record.positions)
            for cell, positions in record.witnessed_positions.items():
                self._positions.setdefault(cell, []).extend(positions)
            self._observe_map(record.slot_map)
        self._states: dict[int, StoreState] = {}
        self._lost_cells: list[int] = []
        self._idle_cells: list[int] = []
        self._interrupted_cells: list[int] = []

    async def run(self) -> SlotMap | None:
        stores = self._stores
        await self._find_stores()
        held_cells = {cell for cell, state in self._states.items() if state.is_held}
        transparent_cells = set(filter(self._has_transparent_hold, held_cells))
        self._interrupted_cells = sorted(held_cells - transparent_cells)
        if self._options.accepted_loss is Loss.ANY:
            self._idle_cells = sorted(await self._find_idle_cells() - transparent_cells)
        hold_version = 0
        while plan := await self._plan_recovery():
            stored_versions = {self._states[cell].hold_version for cell in plan.held_cells}
            if hold_version and max(stored_versions, default=0) > hold_version:
                raise ConfigError("another `plas recover` is running")
            if hold_version and stored_versions <= {hold_version}:
                await self._apply_plan(plan, hold_version)
                return plan.slot_map
            hold_version = self._choose_hold_version(plan.slot_map.version)
            await stores.migrate_schemas(self._states, plan.slot_map.get_fleet_version())
            await stores.hold_stores(plan.held_cells, hold_version)
            await self._stop_lost_cells()
        return None

    def _choose_hold_version(self, min_version: int) -> int:
        states = (self._states[cell] for cell in (*self._idle_cells, *self._interrupted_cells))
        is_transparent = all(state.is_restored() or state.stop_reason for state in states)
        return min_version + (min_version + is_transparent) % 2

    def _has_transparent_hold(self, cell: int) -> bool:
        """Once a later map exists, the store can be a snapshot from before its release."""
        hold_version, known_map = self._states[cell].hold_version, self._known_map
        has_parity = known_map.get_fleet_version() >= HOLD_PARITY_VERSION
        return has_parity and hold_version % 2 == 1 and known_map.version < hold_version

    def _observe_map(self, slot_map: SlotMap) -> None:
        self._known_map = max(self._known_map, slot_map, key=lambda item: item.version)

    async def _find_stores(self) -> None:
        """Read each store that has or gets shards. The store of a retired cell can be gone."""
        stores, options = self._stores, self._options
        listed_cells = stores.cells - options.lost_cells
        required_cells = set(filter(self._config.get_shard_count, listed_cells))
        self._states = await stores.read_states(required_cells)
        self._states |= await self._read_optional_states(listed_cells - required_cells)
        awaited_cells = {*self._states, *options.lost_cells}
        while missing_cells := self._list_absent_cells() - awaited_cells:
            awaited_cells |= missing_cells
            await asyncio.gather(*map(self._wait_for_retired_store, sorted(missing_cells)))
        lost_cells = self._list_absent_cells()
        if scope := self._known_map.recovery_scope:  # That map gives a missed cell no slots.
            lost_cells.update(cell for cell in options.lost_cells if cell >= scope.cell_count)
        self._lost_cells = sorted(lost_cells)

    def _list_absent_cells(self) -> set[int]:
        """Return the cells that have slots in the latest map, and whose stores are not read."""
        for slot_map in self._stores.decode_slot_maps(self._states).values():
            self._observe_map(slot_map)
        return set(filter(self._known_map.has_slots, self._known_map.cells)) - self._states.keys()

    async def _wait_for_retired_store(self, cell: int) -> None:
        """The configuration retires a cell when its resize begins, so it can have all the data."""
        if cell in self._stores.cells:
            try:
                self._states.update(await self._stores.read_states([cell]))
            except SilentStoreError:
                if not self._options.gives_up_retired_cells:
                    raise
        elif not self._options.gives_up_retired_cells:
            raise ConfigError(
                f"the slot map has cell {cell}, but the configuration has no store for it; add "
                f"it, or give up its programs with --lost-cell {cell}"
            )

    async def _read_optional_states(self, cells: Collection[int]) -> dict[int, StoreState]:
        states: dict[int, StoreState] = {}

        async def read_state(cell: int) -> None:
            with suppress(ConfigError):
                states.update(await self._stores.read_states([cell], OPTIONAL_STORE_TIMEOUT_S))

        await asyncio.gather(*map(read_state, sorted(cells)))
        return states

    async def _find_idle_cells(self) -> set[int]:
        """A position file on another machine can reveal a loss only when its scheduler starts."""
        await asyncio.sleep(OBSERVATION_S)
        states = await self._stores.read_states(self._states)
        return {
            cell
            for cell in self._stores.decode_slot_maps(states)
            if not _has_live_owner(self._states[cell].membership, states[cell].membership)
        }

    async def _plan_recovery(self) -> RecoveryPlan | None:
        self._states = states = await self._stores.read_states(self._states)
        evidence = Evidence(
            states,
            self._stores.decode_slot_maps(states),
            self._known_map,
            self._positions,
            self._lost_cells,
            self._idle_cells,
            self._interrupted_cells,
        )
        if not self._options.gives_up_retired_cells:
            evidence.known_cell_count = 1 + max([*self._stores.cells, *self._options.lost_cells])
        plan = plan_recovery(self._config, evidence, round(1000 * time.time()))
        if plan is not None and plan.get_loss() > self._options.accepted_loss:
            for line in plan.describe():
                self._report(line)
            loss = next(text for loss, text in plan.findings if loss > self._options.accepted_loss)
            raise ConfigError(f"{loss}; {REMEDY}")
        return plan

    async def _stop_lost_cells(self) -> None:
        """A cell that is given up although it runs must not serve beside its heir."""
        stores = self._stores
        states = await self._read_optional_states(stores.cells & self._options.lost_cells)

        async def stop_cell(cell: int, store: Store) -> None:
            reason = f"`plas recover` has given up cell {cell}; empty its store before you add it"
            await store.set_stop_reason(reason, states[cell].membership.recovery_version)

        await stores.migrate_schemas(stores.decode_slot_maps(states))
        await stores.run_operation(stores.decode_slot_maps(states), stop_cell)

    async def _apply_plan(self, plan: RecoveryPlan, hold_version: int) -> None:
        slot_map, states = plan.slot_map, self._states

        async def store_map(cell: int, store: Store) -> None:
            row = build_map_row(slot_map, cell)
            min_version = states[cell].membership.map_version
            await store.exchange_slot_map(row.version, row.body, row.shard_count, min_version)

        for line in plan.describe():
            self._report(line)
        initialized_cells = self._stores.decode_slot_maps(states).keys()
        await self._stores.run_operation(initialized_cells - plan.held_cells, store_map)
        states = await self._stores.read_states(states)  # An owner can have raised an epoch.
        await rebuild_forwarding_records(
            self._stores,
            {cell: states[cell] for cell in initialized_cells},
            plan.held_cells,
            hold_version,
            slot_map,
        )
        accepts_any_loss = self._options.accepted_loss is Loss.ANY
        recovery_versions = dict.fromkeys(plan.held_cells, 0) | {
            cell: slot_map.version
            for cell in plan.outdated_cells
            if accepts_any_loss or states[cell].is_restored()
        }
        for cells in (plan.held_cells & plan.missed_cells, plan.held_cells - plan.missed_cells):
            versions = {cell: recovery_versions[cell] for cell in cells}
            await self._stores.release_stores(hold_version, slot_map, versions)


def _has_live_owner(earlier: Membership, later: Membership) -> bool:
    counts = {row.incarnation: row.heartbeat_count for row in earlier.schedulers}
    live = {
        r.incarnation for r in later.schedulers if r.heartbeat_count != counts.get(r.incarnation)
    }
    return any(row.owner_incarnation in live for row in later.shards)
