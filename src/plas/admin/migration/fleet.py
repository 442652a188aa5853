"""The steps of the migration. After a crash, each can be repeated.

No scheduler serves a slot map with several ranges of slots, so the new map is stored last.
"""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from itertools import count
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from plas.admin.claims import find_latest_map
from plas.admin.migration.offline_shard import OfflineShard
from plas.admin.migration.programs import ProgramMigration
from plas.admin.recover import RecoveryOptions, recover_fleet
from plas.admin.stores import FleetStores, build_map_row
from plas.protocol.routing import split_program_key
from plas.protocol.slots import Assignment, SlotMap, merge_ranges
from plas.protocol.usage import TenantUsage, UsageRecord, select_latest
from plas.runtime.config import ClusterConfig, ConfigError
from plas.scheduler.state.records import PoolRecord
from plas.scheduler.state.usage import UsageKey
from plas.store.interface import Store

CONCURRENT_PROGRAM_COUNT = 64
T = TypeVar("T")


async def migrate_fleet(
    config: ClusterConfig,
    config_path: Path,
    options: RecoveryOptions,
    report: Callable[[str], object],
) -> SlotMap | None:
    """Return the fleet's slot map, or None if it has never started. Raises `ConfigError`."""
    async with FleetStores(config, options.timeout_s) as stores:
        slot_maps = await _read_slot_maps(stores)
        if slot_maps and (slot_map := find_latest_map(slot_maps)).needs_migration():
            if slot_map.initial_cell_count != config.get_initial_cell_count():
                raise ConfigError(
                    f"set `initial_cell_count = {slot_map.initial_cell_count}` in the "
                    "configuration, which is the number of the first model's initial cells"
                )
            await recover_fleet(config, config_path, options, report)
            slot_maps = await _read_slot_maps(stores)
            slot_map = find_latest_map(slot_maps)
            await stores.migrate_schemas(slot_maps)
            await _move_programs(stores, slot_map, report)
            await _store_map(stores, slot_maps, _build_next_map(slot_map))
        elif slot_maps:
            await _store_map(stores, slot_maps, slot_map)
        slot_maps = await _read_slot_maps(stores)
    return find_latest_map(slot_maps) if slot_maps else None


async def _read_slot_maps(stores: FleetStores) -> dict[int, SlotMap]:
    """The store of a cell that a resize has retired can be gone."""
    states = await stores.read_states(filter(stores.config.get_shard_count, stores.cells))
    slot_maps = stores.decode_slot_maps(states)
    cells = {cell for slot_map in slot_maps.values() for cell in slot_map.cells}
    states = await stores.read_states((cells & stores.cells) - states.keys())
    return slot_maps | stores.decode_slot_maps(states)


async def _move_programs(
    stores: FleetStores, slot_map: SlotMap, report: Callable[[str], object]
) -> None:
    model_indexes = slot_map.model_table.legacy_model_indexes
    if any(model_indexes.get(cell) for cell in _build_next_map(slot_map).cells):
        raise ConfigError("a recovery has given the first model's slots to another model's cell")
    addresses = {*slot_map.assignment.shards, *slot_map.get_source().shards}
    shards = {item: await OfflineShard.acquire(stores, item) for item in sorted(addresses)}
    models = {
        shard: slot_map.model_table.models[model_indexes.get(cell, 0)].name
        for (cell, _), shard in shards.items()
    }
    sources = [shard for (cell, _), shard in shards.items() if model_indexes.get(cell)]
    migration = ProgramMigration(slot_map, shards)
    for source in sources:
        cell, index = source.address
        report(f"migrating the programs of model {models[source]!r} in cell {cell}, shard {index}")
        await _visit_programs(source, migration.migrate_program)
    for source in sources:
        if missing_count := sum(await _visit_programs(source, migration.count_missing_calls)):
            raise ConfigError(
                f"the migration has not copied {missing_count} calls of cell {source.address[0]}, "
                "whose store is unchanged"
            )
    for shard in shards.values():
        if shard not in sources:
            _add_pools(shard, models[shard], {models[source]: source for source in sources})
            await shard.commit()
    heir = shards[slot_map.assignment.shards[0]]
    await heir.write_usage(_collect_usage(heir, {source: models[source] for source in sources}))


async def _visit_programs(shard: OfflineShard, visit: Callable[[str], Awaitable[T]]) -> list[T]:
    """Return the outcomes that are true."""
    outcomes: list[T] = []
    async for keys in shard.iterate_keys():
        for start in range(0, len(keys), CONCURRENT_PROGRAM_COUNT):
            page = keys[start : start + CONCURRENT_PROGRAM_COUNT]
            outcomes += filter(None, await asyncio.gather(*map(visit, page)))
    return outcomes


def _add_pools(shard: OfflineShard, model: str, sources: Mapping[str, OfflineShard]) -> None:
    """Record which models have had real servers, for whose prompts the engine has the last word."""
    record = shard.shard_record
    if not record.pools:
        record.model = model
        pools = [PoolRecord(model, record.usage_origin, record.had_servers, 0, None)]
        for origin, (name, source) in zip(count(record.usage_origin + 1), sources.items()):
            pools.append(PoolRecord(name, origin, source.shard_record.had_servers, 0, None))
        record.usage_origin, record.pools = pools[-1].usage_origin, tuple(pools)


def _collect_usage(heir: OfflineShard, sources: Mapping[OfflineShard, str]) -> list[UsageRecord]:
    """Return the totals of `sources`, with the work of the attempts that they had open."""
    records: dict[UsageKey, UsageRecord] = {}
    for source, model in sources.items():
        for key, snapshot in source.replay.snapshots.items():
            usage_key = source.shard_record.usage_origin, split_program_key(key)[0]
            for attempt in snapshot.record.attempts:
                empty = UsageRecord(*usage_key, TenantUsage())
                usage = source.replay.usage.setdefault(usage_key, empty).usage
                usage.service_us += attempt.service_us
                usage.unreported_service_us += max(0, attempt.ceiling_us - attempt.service_us)
        for usage_key, record in source.replay.usage.items():
            known = records.get(usage_key) or heir.replay.usage.get(usage_key, record)
            usage = select_latest(known, record).usage
            records[usage_key] = replace(known, usage=usage, model=record.model or model)
    return list(records.values())


def _build_next_map(slot_map: SlotMap) -> SlotMap:
    """Return the map with only the first model's slots and cells, which keep their programs."""
    slot_count, table = slot_map.count_slots(), slot_map.model_table
    further_cells = {cell for cell, index in table.legacy_model_indexes.items() if index}

    def clip(assignment: Assignment) -> Assignment:
        ranges = assignment.iterate_ranges()
        return merge_ranges(
            (start, min(end, slot_count), shard)
            for start, end, shard in ranges
            if start < slot_count
        )

    assignment, version = clip(slot_map.assignment), slot_map.version + 1
    further_cells -= {cell for cell, _ in assignment.shards}
    cells = {cell: entry for cell, entry in slot_map.cells.items() if cell not in further_cells}
    if resize := slot_map.resize:
        resize = replace(
            resize,
            source=clip(resize.source),
            target_cells={c: e for c, e in resize.target_cells.items() if c not in further_cells},
            target=resize.target and clip(resize.target),
        )
    return replace(
        slot_map,
        version=version,
        cells=cells,
        assignment=assignment,
        resize=resize,
        model_table=replace(table, legacy_model_indexes={}),
        resized_slot_count=min(slot_map.resized_slot_count, slot_count),
        min_map_versions=dict.fromkeys(cells, version),
    )


async def _store_map(stores: FleetStores, slot_maps: dict[int, SlotMap], migrated: SlotMap) -> None:
    """Store `migrated` in its own cells. Only then empty the stores of the others."""

    async def store_map(cell: int, store: Store) -> None:
        row = build_map_row(migrated, cell)
        await store.exchange_slot_map(row.version, row.body, row.shard_count)

    async def empty_store(cell: int, store: Store) -> None:
        if slot_maps[cell].needs_migration():
            await store_map(cell, store)
        for row in (await store.read_state()).membership.shards:
            while row.commit_number and await store.purge_log(row.shard):
                pass

    outdated_cells = {cell for cell, slot_map in slot_maps.items() if slot_map.needs_migration()}
    await stores.run_operation(outdated_cells & migrated.cells.keys(), store_map)
    retired_cells = outdated_cells | {c for c, own in slot_maps.items() if c not in own.cells}
    await stores.run_operation(retired_cells - migrated.cells.keys(), empty_store)
