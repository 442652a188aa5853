"""Deletes the stores of the cells that a resize of `plas up` has retired. Their logs hold text."""

import logging
import shutil
from collections.abc import Set
from pathlib import Path

import uvloop

from plas.deploy.data_directory import (
    CONFIG_FILE,
    POSTGRES_SUBDIRECTORY,
    lock_cluster,
    read_json,
    write_json,
)
from plas.runtime.config import ConfigError, load_config
from plas.store.connect import POSTGRES_SCHEMES, derive_fleet_tag
from plas.store.interface import StorePermanentError, StoreUnavailableError
from plas.store.postgres.client import get_schema_name
from plas.store.postgres.pool import PrimaryPool
from plas.store.sqlite.server import DATABASE_FILE_NAME

DROP_TIMEOUT_S = 60.0
URLS_FILE = "retired-stores.json"
"""By retired cell, the PostgreSQL URL that still has its schema."""
SQLITE_ENTRIES = [DATABASE_FILE_NAME + suffix for suffix in ("", "-wal", "-shm")]
MEMBER_ENTRIES = [POSTGRES_SUBDIRECTORY.parent.name, "logs/patroni.log"]

logger = logging.getLogger(__name__)


def record_store_urls(data_dir: Path, cells: Set[int]) -> None:
    """Call this while `cells` run. Afterwards, a repeated resize finds their URLs nowhere else."""
    urls = _read_store_urls(data_dir)
    for cell, settings in enumerate(load_config(data_dir / CONFIG_FILE).cells):
        if cell in cells and settings.store.startswith(POSTGRES_SCHEMES):
            urls[cell] = settings.store
    if urls:
        write_json(data_dir / URLS_FILE, urls, sync=True)
        (data_dir / URLS_FILE).chmod(0o600)  # A URL can have a password.


def delete_stores(data_dir: Path, cells: Set[int], stopped_cells: Set[int] = frozenset()) -> None:
    """`stopped_cells` have run until now. The disks of the others can have been reused since."""
    for cell in cells:
        _delete_store(data_dir / f"store-{cell}", SQLITE_ENTRIES if cell in stopped_cells else [])
        for path in data_dir.glob(f"store-{cell}-[0-9]"):
            _delete_store(path, MEMBER_ENTRIES if cell in stopped_cells else [])
    for cell, url in _read_store_urls(data_dir).items():
        if cell in cells:
            fleet_tag = derive_fleet_tag(load_config(data_dir / CONFIG_FILE), cell)
            uvloop.run(_drop_schema(url, get_schema_name(cell), fleet_tag))
    (data_dir / URLS_FILE).unlink(missing_ok=True)


def _delete_store(directory: Path, data_entries: list[str]) -> None:
    """A link's target or a mount point can hold other files, so it loses only `data_entries`."""
    is_external = directory.is_symlink() or directory.is_mount()
    if is_external and not (data_entries and directory.exists()):
        logger.warning("not deleting %s, which can have a retired store", directory.resolve())
    elif is_external:
        with lock_cluster(directory):  # A store that runs can have reused the disk.
            for path in (directory / name for name in data_entries):
                if path.is_dir():
                    shutil.rmtree(path)
                else:
                    path.unlink(missing_ok=True)
    elif directory.exists():
        shutil.rmtree(directory)
    if directory.is_symlink():
        directory.unlink()


def _read_store_urls(data_dir: Path) -> dict[int, str]:
    path = data_dir / URLS_FILE
    return read_json(path, dict[int, str]) if path.exists() else {}


async def _drop_schema(url: str, schema: str, fleet_tag: str) -> None:
    """Another fleet can own the schema of a cell that never started."""
    pool = PrimaryPool(url, schema, None)
    try:
        async with pool.use_connection(timeout_s=DROP_TIMEOUT_S) as connection:
            has_layout = await connection.fetchval("SELECT to_regclass('layout') IS NOT NULL")
            query = "SELECT to_jsonb(layout) ->> 'fleet_tag' FROM layout"  # In any schema version.
            if has_layout and await connection.fetchval(query) == fleet_tag:
                await connection.execute(f"DROP SCHEMA IF EXISTS {schema} CASCADE")
    except (StorePermanentError, StoreUnavailableError) as error:
        raise ConfigError(f"cannot drop the schema {schema}: {error}; resize again") from error
    finally:
        await pool.close()
