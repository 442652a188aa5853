"""The coordinator of a resize. It performs no I/O itself, and keeps its state in the slot map.

Each version of the map is decided by a compare-and-set in one cell's store, so coordinators can
crash, restart and run concurrently. journal/resizing.md gives the reasons for this design.
"""

import logging
from collections import defaultdict
from collections.abc import Awaitable, Iterable
from copy import copy
from statistics import fmean
from typing import Protocol, TypeVar

from msgspec.structs import replace

from plas.gateway.moves import move_program
from plas.protocol.calls import AnyReply
from plas.protocol.engines import EngineSpec
from plas.protocol.moves import (
    ListPrograms,
    Move,
    MoveOutcome,
    ProgramKeys,
    PurgeStalePrograms,
)
from plas.protocol.slots import (
    Assignment,
    CellEntry,
    Resize,
    ShardAddress,
    SlotMap,
    interpolate_assignment,
    list_shards,
    plan_assignment,
)
from plas.protocol.statistics import GetStats, ShardStats
from plas.protocol.usage import (
    FIRST_USAGE_CURSOR,
    GetUsageHistory,
    MergeUsage,
    ShardUsage,
    UsageCursor,
)
from plas.protocol.wire import ShardRequest
from plas.runtime.config import ConfigError

POLL_INTERVAL_S = 0.05
STEP_INTERVAL_S = 0.5
MOVED_CALLS_PER_ENGINE_S = 0.5
"""A moved program recomputes its context, so slots move only this fast, in model time."""
CAPACITY_SAMPLE_COUNT = 3
"""An engine that changes its shard is missing from at most one of this many samples."""
ATTEMPT_TIMEOUT_S = 120.0
"""A program that still has an attempt this long after its slot moved defers further calls."""
CONCURRENT_MOVES_PER_SHARD = 64
TYPICAL_CALL_TOKENS = (20_000, 19_000, 300)
"""The prompt, cached and output tokens of the call by which engines' capacities are compared."""

logger = logging.getLogger(__name__)
T = TypeVar("T")


class ShardUnavailableError(Exception):
    """A shard has not answered. The coordinator starts its step again, under the latest map."""


class Fleet(Protocol):
    def get_slot_map(self) -> SlotMap:
        """Return the latest map that any scheduler has sent."""

    def offer_slot_map(self, cell: int, slot_map: SlotMap) -> None: ...

    async def fetch(self, cell: int, request: ShardRequest) -> AnyReply:
        """Raises `ShardUnavailableError`."""

    async def sleep(self, duration_s: float) -> None: ...

    async def gather(self, jobs: Iterable[Awaitable[T]]) -> list[T]: ...


async def publish_map(fleet: Fleet, slot_map: SlotMap, **changes: object) -> None:
    """Propose the successor of `slot_map`, and offer whichever successor is decided to all."""
    proposal = replace(slot_map, version=slot_map.version + 1, **changes)
    while fleet.get_slot_map().version == slot_map.version:
        fleet.offer_slot_map(slot_map.get_deciding_cell(), proposal)
        await fleet.sleep(POLL_INTERVAL_S)
    decided = fleet.get_slot_map()
    for cell in slot_map.cells | decided.cells:
        fleet.offer_slot_map(cell, decided)


async def spread_map(fleet: Fleet, slot_map: SlotMap, ends_resize: bool = False) -> None:
    """Wait until every shard has stored `slot_map`, or a later one."""

    async def wait_for_shard(cell: int, shard: int) -> None:
        request = ListPrograms(0, shard, slot_map.version, None, ends_resize=ends_resize)
        while not isinstance(await fleet.fetch(cell, copy(request)), ProgramKeys):
            fleet.offer_slot_map(cell, slot_map)
            await fleet.sleep(POLL_INTERVAL_S)

    await fleet.gather(wait_for_shard(*shard) for shard in list_shards(slot_map.cells))


async def fetch_stats(fleet: Fleet, cell: int, shard: int) -> ShardStats:
    reply = await fleet.fetch(cell, GetStats(0, shard, include_engines=True))
    assert isinstance(reply, ShardStats)
    return reply


class Coordinator:
    """Gives the fleet exactly `cells`, weighted by `engine_counts` or else by live engines."""

    def __init__(
        self,
        fleet: Fleet,
        cells: dict[int, CellEntry],
        time_scale: float = 1.0,
        engine_counts: dict[int, int] | None = None,
        attempt_timeout_s: float = ATTEMPT_TIMEOUT_S,
    ) -> None:
        self.moved_count = 0
        self.step = "reading the slot map"
        """Describes what the coordinator does or waits for."""
        self._fleet = fleet
        self._cells = cells
        self._time_scale = time_scale
        self._engine_counts = engine_counts
        self._attempt_timeout_s = self._remaining_wait_s = attempt_timeout_s
        self._awaited_resize_id = 0
        """The resize to which `_remaining_wait_s` applies."""

    async def run(self) -> None:
        """Return once all data has moved. A resize that is moving data is completed first."""
        resize_id = None
        while True:
            slot_map = self._fleet.get_slot_map()
            resize = slot_map.resize
            if resize_id is None and resize is not None and resize.target_cells == self._cells:
                resize_id = resize.resize_id
            try:
                if resize_id is not None and (resize is None or resize.resize_id != resize_id):
                    if resize is not None or list_shards(slot_map.cells) != list_shards(
                        self._cells
                    ):
                        raise ConfigError("another `plas resize` has given the fleet another size")
                    if slot_map.last_recovery_version > resize_id:  # It can have ended imports.
                        await self._purge_stale_programs(slot_map)
                    return await self._spread_map(slot_map)
                if resize is None or (resize.target is None and resize_id is None):
                    await self._add_shards(slot_map)
                elif resize.target is None:
                    await self._plan_target(slot_map, resize)
                elif slot_map.assignment != resize.target:
                    await self._move_slots(slot_map, resize, resize.target)
                else:
                    await self._finish_resize(slot_map, resize)
            except ShardUnavailableError as error:
                logger.info("waiting: %s", error)

    async def _publish_map(self, slot_map: SlotMap, **changes: object) -> None:
        previous_step = self.step
        self.step = f"waiting for cell {slot_map.get_deciding_cell()} to store the map"
        await publish_map(self._fleet, slot_map, **changes)
        self.step = previous_step

    async def _spread_map(self, slot_map: SlotMap, ends_resize: bool = False) -> None:
        self.step = "waiting for every shard to store the slot map"
        await spread_map(self._fleet, slot_map, ends_resize)

    async def _add_shards(self, slot_map: SlotMap) -> None:
        cells = dict(self._cells)
        for cell, shard in sorted(slot_map.assignment.shards):
            if cell not in cells or cells[cell].shard_count <= shard:
                cells[cell] = replace(slot_map.cells[cell], shard_count=shard + 1)
        resize = Resize(slot_map.version + 1, slot_map.assignment, self._cells)
        await self._publish_map(slot_map, cells=cells, resize=resize, recovery_scope=None)

    async def _collect_stats(self, cells: dict[int, CellEntry]) -> dict[ShardAddress, ShardStats]:
        shards = list_shards(cells)
        stats = await self._fleet.gather(fetch_stats(self._fleet, *shard) for shard in shards)
        return dict(zip(shards, stats, strict=True))

    async def _purge_stale_programs(self, slot_map: SlotMap) -> None:
        """Every shard also stores `slot_map`, so a store without it is an old one from now on."""

        async def purge_shard(cell: int, shard: int) -> None:
            request = PurgeStalePrograms(0, shard, slot_map.version)
            while not _is_done(await self._fleet.fetch(cell, copy(request))):
                self._fleet.offer_slot_map(cell, slot_map)
                await self._fleet.sleep(POLL_INTERVAL_S)

        self.step = "checking the stored programs of every shard"
        await self._fleet.gather(purge_shard(*shard) for shard in list_shards(slot_map.cells))

    async def _plan_target(self, slot_map: SlotMap, resize: Resize) -> None:
        await self._purge_stale_programs(slot_map)
        self.step = "waiting for an engine in every shard"
        cells, table = resize.target_cells, slot_map.model_table
        capacities: dict[int, dict[str, float]] = {cell: {} for cell in slot_map.cells}
        for _ in range(CAPACITY_SAMPLE_COUNT):
            await self._fleet.sleep(STEP_INTERVAL_S)
            stats = await self._collect_stats(slot_map.cells)
            for cell, shard in list_shards(cells):
                if not stats[cell, shard].load.capacity:
                    raise ShardUnavailableError(f"shard {shard} of cell {cell} has no engine")
            for spec in (engine.spec for item in stats.values() for engine in item.engines):
                capacities.setdefault(spec.cell, {})[spec.name] = _compute_capacity(spec)
        all_capacities = [value for values in capacities.values() for value in values.values()]
        weights: dict[ShardAddress, float] = {}
        for cell, shard in list_shards(cells):
            mean_capacity = fmean(capacities[cell].values() or all_capacities or [1.0])
            engine_count = (self._engine_counts or {}).get(cell, len(capacities[cell]))
            shard_engines = range(shard, engine_count, cells[cell].shard_count)
            weights[cell, shard] = mean_capacity * max(1, len(shard_engines))
        target = plan_assignment(resize.source, weights)
        desired_counts: defaultdict[int, float] = defaultdict(float)
        for pool in (pool for shard_stats in stats.values() for pool in shard_stats.list_pools()):
            desired_counts[table.get_model_index(pool.model)] += pool.load.desired_engine_count
        resize = replace(resize, target=target, desired_engine_counts=dict(desired_counts))
        min_map_versions = dict.fromkeys(slot_map.cells, slot_map.version)
        await self._publish_map(slot_map, resize=resize, min_map_versions=min_map_versions)

    async def _move_slots(self, slot_map: SlotMap, resize: Resize, target: Assignment) -> None:
        stats = await self._collect_stats(slot_map.cells)
        call_count = sum(s.waiting_call_count + s.running_call_count for s in stats.values())
        calls_per_slot = call_count / slot_map.count_slots()
        calls_per_engine = MOVED_CALLS_PER_ENGINE_S * STEP_INTERVAL_S * self._time_scale
        progress = 1.0
        for shard, slot_count in (target.count_slots() - resize.source.count_slots()).items():
            allowed_count = calls_per_engine * max(1, stats[shard].engine_count)
            step = allowed_count / max(calls_per_slot * slot_count, calls_per_engine)
            progress = min(progress, resize.progress + step)
        self.step = f"{int(100 * progress)}% of the moving slots are reassigned"
        if int(10 * progress) > int(10 * resize.progress):
            logger.info("%s", self.step)
        assignment = interpolate_assignment(resize.source, target, progress)
        await self._publish_map(
            slot_map, assignment=assignment, resize=replace(resize, progress=progress)
        )
        await self._fleet.sleep(STEP_INTERVAL_S)

    async def _finish_resize(self, slot_map: SlotMap, resize: Resize) -> None:
        fleet, self.step = self._fleet, "moving the remaining programs"
        if self._awaited_resize_id != resize.resize_id:
            self._awaited_resize_id = resize.resize_id
            self._remaining_wait_s = self._attempt_timeout_s
        first_slots: dict[ShardAddress, int] = {}
        # A target keeps the first copy that it gets, so the sources with later copies come first.
        for rank, assignment in enumerate(slot_map.list_assignments()[1:], 1):
            sweeps = (self._sweep_shard(slot_map, s, rank) for s in slot_map.list_sources(rank))
            if not all(await fleet.gather(sweeps)):
                await fleet.sleep(STEP_INTERVAL_S)
                self._remaining_wait_s -= STEP_INTERVAL_S * self._time_scale
                return
            for start, _, source in assignment.iterate_ranges():
                first_slots.setdefault(source, start)
        for cell, shard in sorted(first_slots.keys() - list_shards(resize.target_cells)):
            # The totals follow a slot, so a store from before the merge also has outdated slots.
            first_slot = first_slots[cell, shard]
            heir_cell, heir_shard = slot_map.assignment.get_shard(first_slot)
            closing = ListPrograms(0, shard, slot_map.version, None, ends_resize=True)
            await fleet.fetch(cell, closing)
            cursor: UsageCursor | None = FIRST_USAGE_CURSOR
            while cursor is not None:
                usage = await fleet.fetch(cell, GetUsageHistory(0, shard, cursor=cursor))
                assert isinstance(usage, ShardUsage)
                await fleet.fetch(heir_cell, MergeUsage(0, heir_shard, usage.records))
                cursor = usage.next_cursor
        # A store that skips a resize counts as an old backup.
        await self._spread_map(slot_map, ends_resize=True)
        await self._publish_map(
            slot_map,
            cells=resize.target_cells,
            resize=None,
            resized_slot_count=slot_map.assignment.boundaries[-1],
            min_map_versions=dict.fromkeys(resize.target_cells, slot_map.version),
        )

    async def _sweep_shard(self, slot_map: SlotMap, source: ShardAddress, rank: int) -> bool:
        """Move and purge the programs of the slots whose holder with the index `rank` is `source`.

        Return whether none is left. A restored shard also lists stale copies, which must not move.
        The live programs come first, because they can become stored but not the reverse.
        """
        (cell, shard), resize = source, slot_map.resize
        assert resize is not None

        async def move_programs(keys: list[str]) -> bool:
            is_complete = True
            for key in keys:
                target = slot_map.locate_key(key)
                move = Move(
                    key, resize.resize_id, slot_map.version, source, target, purges_source=True
                )
                reply = await move_program(self._fleet.fetch, move, self._remaining_wait_s <= 0)
                is_complete &= _is_done(reply)
                self.moved_count += _is_done(reply)
            return is_complete

        after_key, stride = None, CONCURRENT_MOVES_PER_SHARD
        while True:
            page = await self._fleet.fetch(
                cell, ListPrograms(0, shard, slot_map.version, after_key)
            )
            if not isinstance(page, ProgramKeys):
                return False
            keys = [k for k in page.keys if source in slot_map.list_key_holders(k)[rank : rank + 1]]
            groups = (keys[index::stride] for index in range(min(stride, len(keys))))
            if not all(await self._fleet.gather(map(move_programs, groups))):
                return False
            if (after_key := page.last_key) is None:
                return True


def _is_done(reply: AnyReply) -> bool:
    return isinstance(reply, MoveOutcome) and reply.status == "done"


def _compute_capacity(spec: EngineSpec) -> float:
    return spec.speed / spec.cost_model.compute_service_s(*TYPICAL_CALL_TOKENS)
