"""Finalizes a rolling upgrade: checks every node, migrates the stores, and raises the version.

Each step can be repeated. A migrated store rejects the previous release's schedulers, so no cell
can have one when the first node writes a new format. journal/rolling-upgrades.md gives the reasons.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from itertools import chain

from plas.admin.resize import ShardUnavailableError, fetch_stats, publish_map, spread_map
from plas.admin.resize_connection import FleetConnection, run_on_fleet
from plas.admin.stores import STORE_TIMEOUT_S, FleetStores
from plas.protocol.slots import SlotMap, list_shards
from plas.protocol.statistics import ShardLoad
from plas.protocol.versions import PROTOCOL_VERSION
from plas.runtime.config import ClusterConfig, ConfigError
from plas.runtime.probes import fetch_versions, iterate_servers
from plas.runtime.security import build_credentials
from plas.store.connect import SQLITE_SCHEME, get_sqlite_address

POLL_INTERVAL_S = 1.0


async def check_upgrade(config: ClusterConfig) -> tuple[int, list[str]]:
    """Return the fleet version, or 0 if it is unknown, and all that prevents a finalization."""

    async def check_fleet(fleet: FleetConnection) -> tuple[int, list[str]]:
        slot_map, obstacles = await _find_obstacles(config, fleet)
        return slot_map.get_fleet_version() if slot_map.version or not obstacles else 0, obstacles

    return await run_on_fleet(config, check_fleet)


async def finalize_upgrade(
    config: ClusterConfig, timeout_s: float, report: Callable[[str], object]
) -> None:
    """Raises `ConfigError`, before any change, if an obstacle remains after `timeout_s`."""

    async def finalize_fleet(fleet: FleetConnection) -> None:
        deadline, reported = time.monotonic() + timeout_s, set[str]()
        while True:
            slot_map, obstacles = await _find_obstacles(config, fleet)
            if slot_map.get_fleet_version() >= PROTOCOL_VERSION:
                return await _wait_for_map(spread_map(fleet, slot_map))
            if not obstacles:
                async with FleetStores(config, STORE_TIMEOUT_S) as stores:
                    await stores.migrate_schemas(slot_map.cells, PROTOCOL_VERSION)
                publication = publish_map(
                    fleet,
                    slot_map,
                    fleet_version=PROTOCOL_VERSION,
                    initial_fleet_version=slot_map.get_initial_fleet_version(),
                )
                await _wait_for_map(publication)
            elif time.monotonic() >= deadline:
                raise ConfigError(f"cannot finalize the upgrade: {'; '.join(obstacles)}")
            else:
                for obstacle in sorted(set(obstacles) - reported):
                    report(f"waiting: {obstacle}")
                reported.update(obstacles)
                await fleet.sleep(POLL_INTERVAL_S)

    await run_on_fleet(config, finalize_fleet)


async def _wait_for_map(step: Awaitable[None]) -> None:
    try:
        await asyncio.wait_for(step, STORE_TIMEOUT_S)
    except (ShardUnavailableError, TimeoutError) as error:
        reason = str(error) or "a cell does not store the slot map"
        raise ConfigError(f"{reason}; repeat the command once it serves") from error


async def _find_obstacles(
    config: ClusterConfig, fleet: FleetConnection
) -> tuple[SlotMap, list[str]]:
    """Return a slot map, and the obstacles in its cells."""
    while True:
        slot_map = fleet.get_slot_map()
        by_cell = await fleet.gather(_check_cell(config, fleet, cell) for cell in slot_map.cells)
        latest = fleet.get_slot_map()
        if latest.resize is not None:
            return latest, ["a resize is open; let `plas resize` end, or repeat it"]
        if list_shards(latest.cells) == list_shards(slot_map.cells):
            return latest, list(dict.fromkeys(chain.from_iterable(by_cell)))


async def _check_cell(config: ClusterConfig, fleet: FleetConnection, cell: int) -> list[str]:
    """Each gateway and engine host connects to every scheduler of its cell."""
    if cell >= len(config.cells) or not (settings := config.cells[cell]).store:
        return [f"the configuration has no store for cell {cell}"]

    async def check_shard(shard: int) -> list[str]:
        try:
            return _describe_peers(cell, (await fetch_stats(fleet, cell, shard)).load)
        except ShardUnavailableError as error:
            return [str(error)]

    async def check_server(role: str, address: str) -> list[str]:
        versions = None
        with suppress(OSError):
            versions = await fetch_versions(address, credentials)
        if versions is None:
            return [f"{role} {address} of cell {cell} does not answer"]
        is_outdated = versions.max_version < PROTOCOL_VERSION
        return [f"{role} {address} has {versions.describe_range()}"] * is_outdated

    shards = range(fleet.get_slot_map().get_shard_count(cell))
    obstacles = await asyncio.gather(*map(check_shard, shards))
    credentials, servers = build_credentials(config, cell), set(iterate_servers(settings))
    servers |= {("scheduler", address) for address in fleet.list_schedulers(cell)}
    if settings.store.startswith(SQLITE_SCHEME):
        servers.add(("store", get_sqlite_address(config, cell)))
    obstacles += await asyncio.gather(*(check_server(*server) for server in sorted(servers)))
    return list(chain.from_iterable(obstacles))


def _describe_peers(cell: int, load: ShardLoad) -> list[str]:
    lost_hosts = load.missing_engine_counts.keys() - load.missing_server_urls.keys()
    return [
        *(f"{node} has protocol version {version}" for node, version in load.outdated_nodes),
        *(f"{node} of cell {cell} has just stopped" for node in load.departed_nodes),
        *(f"engine {name} of cell {cell} does not answer" for name in sorted(lost_hosts)),
        *(
            f"{count} of the configured {role}s of cell {cell} do not run"
            for role, count in load.missing_node_counts.items()
        ),
    ]
