"""Finds the cells of `plas up` in an external PostgreSQL, which `plas restore` does not cover."""

import asyncio
import logging
import time
from collections.abc import Iterable
from contextlib import suppress

import msgspec
import uvloop

from plas.admin.backup.plan import fit_cell_sizes
from plas.admin.claims import find_latest_map
from plas.admin.stores import STORE_TIMEOUT_S
from plas.deploy.data_directory import CellSize, Identity
from plas.protocol.models import ModelTable
from plas.protocol.slots import CellEntry, SlotMap, build_initial_map
from plas.runtime.config import ConfigError
from plas.store.interface import StorePermanentError, StoreUnavailableError
from plas.store.postgres.client import get_schema_name
from plas.store.postgres.pool import PrimaryPool
from plas.store.rollback import RETRY_INTERVAL_S

_CELLS_QUERY = r"""SELECT substring(schemaname FROM '\d+$')::integer FROM pg_tables
    WHERE tablename = 'layout' AND schemaname ~ '^plas_cell_\d+$'
        AND has_schema_privilege(schemaname, 'USAGE')"""

logger = logging.getLogger(__name__)


def adopt_stored_cells(identity: Identity, store_url: str) -> bool:
    """Give a new `identity` the cells and models of a resized fleet. Return whether it changed."""
    try:
        slot_maps = _read_slot_maps(store_url, range(identity.cell_count), 0.0)
    except ConfigError as error:
        logger.warning("%s; assuming that it has the initial cells", error)
        return False
    latest = find_latest_map(slot_maps) if slot_maps else None
    if latest is None:
        return False
    has_other_models = _add_stored_models(identity, latest.model_table)
    if latest.cells.keys() == set(range(latest.initial_cell_count)):
        return has_other_models
    identity.cell_count = latest.initial_cell_count
    identity.shard_count = latest.initial_shard_count
    identity.cell_sizes, identity.engines_option = _build_cell_sizes(latest), 0
    return True


def add_restored_cells(identity: Identity, store_url: str) -> bool:
    """Let `identity` run each stored cell of the latest slot map. Return whether it changed."""
    sizes = identity.cell_sizes
    running = {cell for cell, size in enumerate(sizes) if size.engine_count}
    if not running or any(sizes[cell].store_kind != "url" for cell in running):
        return False  # Another kind of store can have a later map.
    slot_maps = _read_slot_maps(store_url, running, STORE_TIMEOUT_S)
    if not slot_maps:
        return False
    # Another fleet can own the schema of a cell that does not run.
    latest = find_latest_map({c: slot_maps[c] for c in running & slot_maps.keys()} or slot_maps)
    for cell in latest.cells.keys() - slot_maps.keys():
        with suppress(ConfigError):  # A retired cell's own database can be gone.
            slot_maps |= _read_slot_maps(store_url, [cell], 0.0)
    stored_sizes = _build_cell_sizes(latest)
    cells = (latest.cells.keys() & slot_maps.keys()) - running
    sizes += stored_sizes[len(sizes) : max(cells, default=-1) + 1]
    for cell in cells:
        sizes[cell] = stored_sizes[cell]
    return _add_stored_models(identity, latest.model_table) or bool(cells)


def _add_stored_models(identity: Identity, table: ModelTable) -> bool:
    """Return whether `identity` has lacked a model of `table`, which it would have to retire."""
    known_names = {"", *identity.served_models, *identity.retired_models}
    models = [model for model in table.models if model.name not in known_names]
    if models and not identity.served_models:
        identity.accepts_any_name = any(model.accepts_any_name for model in models)
    for model in models:
        (identity.retired_models if model.is_retired else identity.served_models).append(model.name)
    return bool(models)


def _build_cell_sizes(slot_map: SlotMap) -> list[CellSize]:
    cell_count = max(max(slot_map.cells) + 1, slot_map.initial_cell_count)
    sizes = fit_cell_sizes([CellSize("url", 0, 0, 0)] * cell_count, slot_map)
    for cell, size in enumerate(sizes if slot_map.needs_migration() else ()):
        table = slot_map.model_table
        model = table.models[table.legacy_model_indexes.get(cell, 0)]
        size.model, size.is_model_retired = model.name, model.is_retired
    return sizes


def _read_slot_maps(store_url: str, cells: Iterable[int], timeout_s: float) -> dict[int, SlotMap]:
    """Return the map of every cell in the databases of `cells`. Raises `ConfigError`."""
    slot_maps: dict[int, SlotMap] = {}
    for url in {store_url.replace("{cell}", str(cell)) for cell in cells}:
        try:
            stored = uvloop.run(_fetch_slot_maps(url, time.monotonic() + timeout_s))
        except (StorePermanentError, StoreUnavailableError) as error:
            raise ConfigError(f"cannot read the cells of --store: {error}") from error
        slot_maps |= {c: m for c, m in stored.items() if store_url.replace("{cell}", str(c)) == url}
    return slot_maps


async def _fetch_slot_maps(url: str, deadline: float) -> dict[int, SlotMap]:
    pool = PrimaryPool(url, get_schema_name(0), None)
    try:
        while True:
            try:
                return await _query_slot_maps(pool)
            except StoreUnavailableError:
                if time.monotonic() >= deadline:
                    raise
            await asyncio.sleep(RETRY_INTERVAL_S)
    finally:
        await pool.close()


async def _query_slot_maps(pool: PrimaryPool) -> dict[int, SlotMap]:
    slot_maps = {}
    async with pool.use_connection() as connection:
        for (cell,) in await connection.fetch(_CELLS_QUERY):
            for row in await connection.fetch(f"SELECT * FROM {get_schema_name(cell)}.layout"):
                if body := row.get("slot_map"):  # Schema version 6 lacks the column.
                    slot_maps[cell] = msgspec.msgpack.decode(body, type=SlotMap)
                else:
                    entries = [CellEntry(row["shard_count"])] * row["cell_count"]
                    slot_maps[cell] = build_initial_map(entries)
    return slot_maps
