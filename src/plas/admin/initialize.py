"""Initializes the stores of a new fleet. No scheduler serves a store before that."""

from urllib.parse import urlsplit

from msgspec.structs import replace

from plas.admin.claims import find_latest_map
from plas.admin.stores import FleetStores
from plas.protocol.rpc import split_address
from plas.protocol.versions import PROTOCOL_VERSION
from plas.runtime.cluster_secret import GUESSABLE_SECRET_MESSAGE, is_guessable_secret
from plas.runtime.config import ClusterConfig, ConfigError
from plas.runtime.probes import iterate_servers
from plas.runtime.security import is_loopback
from plas.store.connect import SQLITE_SCHEME
from plas.store.interface import StoreState

FIRST_MAP_VERSION = 1
"""Also the version of the hold, which any recovery exceeds."""


async def initialize_fleet(config: ClusterConfig) -> list[int]:
    """Return the cells that were not initialized yet. Raises `ConfigError` for a lost store.

    Every store is held before the first is released. A repeat can therefore tell a store that is
    still to be initialized from one that has been emptied. An added cell needs no initialization:
    it joins the fleet before it gets a slot.
    """
    initial_map = config.build_initial_map()
    async with FleetStores(config) as stores:
        required_cells = list(filter(config.get_shard_count, stores.cells))
        states = await stores.read_states(required_cells)
        if _find_emptied_cells(stores, states):  # A concurrent command can have been in between.
            states = await stores.read_states(required_cells)
        if emptied_cells := _find_emptied_cells(stores, states):
            raise ConfigError(
                f"the store of cell {emptied_cells[0]} is empty, but its fleet is not new; bring "
                "back its data, or accept the loss with `plas recover --accept-loss`"
            )
        cells = _list_uninitialized_cells(stores, states)
        if not stores.decode_slot_maps(states):
            _check_secret(config, states)
        await stores.migrate_schemas(cells, PROTOCOL_VERSION)
        await stores.hold_stores(cells, FIRST_MAP_VERSION)
        min_map_versions = dict.fromkeys(initial_map.cells, FIRST_MAP_VERSION)
        first_map = replace(
            initial_map,
            version=FIRST_MAP_VERSION,
            min_map_versions=min_map_versions,
            fleet_version=PROTOCOL_VERSION,
            initial_fleet_version=PROTOCOL_VERSION,
        )
        # With recovery version 0, a node that remembers an earlier life of a store still stops it.
        await stores.release_stores(FIRST_MAP_VERSION, first_map, dict.fromkeys(cells, 0))
    return cells


def _check_secret(config: ClusterConfig, states: dict[int, StoreState]) -> None:
    """Only a new fleet is refused, because a store's credentials derive from its `secret`."""
    addresses = [address for cell in config.cells for _, address in iterate_servers(cell)]
    addresses += [row.address for state in states.values() for row in state.membership.schedulers]
    hosts = [split_address(address)[0] for address in addresses]
    urls = [cell.store for cell in config.cells if cell.store.startswith(SQLITE_SCHEME)]
    if config.secret:  # Without one, no gateway listens beyond loopback, so its URL is a proxy's.
        urls += [url for cell in config.cells for url in cell.gateways]
    hosts += [urlsplit(url).hostname or "" for url in urls]
    if is_guessable_secret(config.secret) and not all(map(is_loopback, hosts)):
        raise ConfigError(
            f"a new fleet listens beyond loopback, but {GUESSABLE_SECRET_MESSAGE}; stop its nodes, "
            "delete their empty stores, and start them with another one"
        )


def _list_uninitialized_cells(stores: FleetStores, states: dict[int, StoreState]) -> list[int]:
    slot_maps = stores.decode_slot_maps(states)
    latest = find_latest_map(slot_maps) if slot_maps else stores.config.build_initial_map()
    return [cell for cell in states if cell not in slot_maps and latest.has_slots(cell)]


def _find_emptied_cells(stores: FleetStores, states: dict[int, StoreState]) -> list[int]:
    has_all_initial_cells = stores.config.build_initial_map().cells.keys() <= states.keys()
    is_new_fleet = has_all_initial_cells and not any(
        state.membership.is_initialized()
        or state.stop_reason
        or state.is_restored()
        or state.hold_version > FIRST_MAP_VERSION
        for state in states.values()
    )
    if is_new_fleet:
        return []
    if not stores.decode_slot_maps(states):
        return list(states)
    cells = _list_uninitialized_cells(stores, states)
    return [cell for cell in cells if states[cell].hold_version != FIRST_MAP_VERSION]
