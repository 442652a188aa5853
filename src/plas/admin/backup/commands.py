"""Backs up stores and local clusters into new data directories, and restores them.

A backup is complete and durable, or it fails. It holds no text of deleted programs.
"""

import logging
import secrets
import shutil
import sqlite3
import time
import tomllib
from collections import Counter
from contextlib import closing
from pathlib import Path

import tomli_w
import uvloop
from msgspec.structs import replace

from plas.admin.backup.directory import copy_verified, create_atomically, write_manifest
from plas.admin.backup.plan import choose_next_cell, fit_cell_sizes, get_slot_maps
from plas.admin.backup.sets import CELL_FILE
from plas.admin.backup.sqlite import copy_sqlite_database
from plas.admin.claims import find_latest_map
from plas.deploy.data_directory import (
    CONFIG_FILE,
    IDENTITY_FILE,
    POSTGRES_SUBDIRECTORY,
    VERSION_FILE,
    CellBackup,
    Identity,
    read_identity,
    read_json,
    write_json,
)
from plas.deploy.member.context import MemberContext
from plas.protocol.slots import SlotMap
from plas.protocol.versions import PROTOCOL_VERSION
from plas.runtime.config import ClusterConfig, ConfigError, load_config
from plas.store.connect import POSTGRES_SCHEMES
from plas.store.sqlite.recovery import record_restore
from plas.store.sqlite.server import DATABASE_FILE_NAME

MAX_COPY_COUNT = 3
FLEET_VERSION_FILE = "fleet-version.json"
MAP_VERSION_FILE = "map-version.json"
"""No store of the backup has a later recovery version."""

logger = logging.getLogger(__name__)


def back_up_store(
    config: ClusterConfig, cell: int, member: str | None, data_dir: Path, backup_dir: Path
) -> None:
    """Write a data directory for `plas store`. `member` is None for a SQLite store."""
    with create_atomically(backup_dir) as directory:
        copy = _copy_store(config, cell, member, data_dir, directory)
        write_json(directory / CELL_FILE, copy)
        _finish_backup(directory, copy.slot_map)


def back_up_cluster(data_dir: Path, backup_dir: Path) -> None:
    """Write a data directory for `plas up`."""
    if (identity := read_identity(data_dir)) is None:
        raise ConfigError(f"{data_dir} is not a data directory of `plas up`")
    config = load_config(data_dir / CONFIG_FILE)
    initial_map, copy_counts = config.build_initial_map(), Counter[int]()
    copies: dict[int, CellBackup] = {}
    with create_atomically(backup_dir) as directory:
        cell = next((index for index, cell in enumerate(config.cells) if cell.store), None)
        while cell is not None:
            copy_counts[cell] += 1
            if copy_counts[cell] > MAX_COPY_COUNT:
                raise ConfigError(
                    f"a resize has outdated {MAX_COPY_COUNT} copies of cell {cell}; back up again"
                )
            copies[cell] = _copy_cell(config, cell, data_dir, directory)
            cell = choose_next_cell(copies, initial_map)
        slot_map = find_latest_map(get_slot_maps(copies, initial_map))
        for cell in copies.keys() - slot_map.cells.keys():
            shutil.rmtree(directory / _get_store_name(config, cell))
        cell_sizes = fit_cell_sizes(identity.cell_sizes, slot_map)
        # The copies can have a model that a reload has added meanwhile.
        identity = read_json(data_dir / IDENTITY_FILE, Identity)
        write_json(directory / IDENTITY_FILE, replace(identity, cell_sizes=cell_sizes))
        for path in filter(Path.exists, (data_dir / CONFIG_FILE, data_dir / VERSION_FILE)):
            shutil.copy(path, directory)
        _finish_backup(directory, slot_map)


def _finish_backup(directory: Path, slot_map: SlotMap | None) -> None:
    write_json(directory / FLEET_VERSION_FILE, slot_map.fleet_version if slot_map else 0)
    write_json(directory / MAP_VERSION_FILE, slot_map.version if slot_map else 0)
    write_manifest(directory)


def restore_backup(backup_dir: Path, data_dir: Path, replaces_original: bool = False) -> None:
    """Copy a backup to the new or empty `data_dir`, and verify the copy.

    A cluster becomes another fleet, on other ports, unless it `replaces_original`.
    """
    with create_atomically(data_dir) as directory:
        copy_verified(backup_dir, directory)
        path = directory / FLEET_VERSION_FILE
        if path.exists() and (version := read_json(path, int)) > PROTOCOL_VERSION:
            raise ConfigError(
                f"{backup_dir} has fleet version {version}, but this release supports versions up "
                f"to {PROTOCOL_VERSION}; restore it with the release that has written it"
            )
        restored_at_ms = round(1000 * time.time())
        if (path := directory / MAP_VERSION_FILE).exists():  # The clock can be behind a recovery.
            restored_at_ms = max(restored_at_ms, read_json(path, int) + 1)
        for name in (CELL_FILE, FLEET_VERSION_FILE, MAP_VERSION_FILE):
            (directory / name).unlink(missing_ok=True)
        if (directory / IDENTITY_FILE).exists():
            identity = read_json(directory / IDENTITY_FILE, Identity)
            _check_stores(identity, backup_dir)
            identity.is_restored = True
            write_json(directory / IDENTITY_FILE, identity)
            if not replaces_original:
                _assign_fleet_id(identity, directory)
        for store_dir in (directory, *sorted(directory.glob("store-*"))):
            _mark_restored(store_dir, restored_at_ms)


def _mark_restored(store_dir: Path, restored_at_ms: int) -> None:
    """No scheduler serves a store with this mark until `plas recover` has run."""
    if (path := store_dir / DATABASE_FILE_NAME).exists():
        with closing(sqlite3.connect(path)) as connection, connection:
            record_restore(connection, restored_at_ms)
    if (store_dir / POSTGRES_SUBDIRECTORY).exists():
        # The other members get this file with their copy of the data.
        with (store_dir / POSTGRES_SUBDIRECTORY / "postgresql.auto.conf").open("a") as file:
            file.write(f"\nplas.restored_at_ms = '{restored_at_ms}'\n")


def _check_stores(identity: Identity, backup_dir: Path) -> None:
    """Release 0.2.0 omitted the store of a cell that an interrupted resize was about to retire."""
    for cell, size in enumerate(identity.cell_sizes):
        paths = (backup_dir / f"store-{cell}", backup_dir / f"store-{cell}-0")
        if size.engine_count and not any(map(Path.exists, paths)):
            raise ConfigError(
                f"{backup_dir} lacks the store of cell {cell}; to run the other cells without its "
                "programs, copy the directory yourself"
            )


def _assign_fleet_id(identity: Identity, directory: Path) -> None:
    fleet_id, config_path = secrets.token_hex(8), directory / CONFIG_FILE
    write_json(directory / IDENTITY_FILE, replace(identity, fleet_id=fleet_id, ports={}))
    # The file lists the original's addresses until `plas up` rewrites it.
    config = tomllib.loads(config_path.read_text("utf-8")) | {"fleet_id": fleet_id}
    config_path.write_text(tomli_w.dumps(config), "utf-8")


def _get_store_name(config: ClusterConfig, cell: int) -> str:
    return next((member.name for member in config.cells[cell].store_members), f"store-{cell}")


def _copy_cell(config: ClusterConfig, cell: int, data_dir: Path, directory: Path) -> CellBackup:
    if cell >= len(config.cells) or not config.cells[cell].store:
        raise ConfigError(f"the slot map has cell {cell}, but {data_dir} has no store for it")
    if config.cells[cell].store.startswith(POSTGRES_SCHEMES):
        raise ConfigError(
            f"cell {cell} uses your own PostgreSQL; back it up with that server's tools"
        )
    name = _get_store_name(config, cell)
    member = name if config.cells[cell].store_members else None
    if (directory / name).exists():
        shutil.rmtree(directory / name)
    (directory / name).mkdir()
    return _copy_store(config, cell, member, data_dir / name, directory / name)


def _copy_store(
    config: ClusterConfig, cell: int, member: str | None, data_dir: Path, copy_dir: Path
) -> CellBackup:
    logger.info("copying the store of cell %d", cell)
    if member is None:
        return copy_sqlite_database(data_dir, copy_dir)
    context = MemberContext(config, cell, member, copy_dir)
    from plas.deploy.member.backup import copy_database  # Needs the extra [postgres].

    return uvloop.run(copy_database(context, data_dir))
