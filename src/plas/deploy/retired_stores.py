"""Deletes the stores of the cells that a resize of `plas up` has retired. Their logs hold text."""

import shutil
from collections.abc import Set
from pathlib import Path

import uvloop

from plas.deploy.data_directory import CONFIG_FILE, read_json, write_json
from plas.runtime.config import ConfigError, load_config
from plas.store.connect import POSTGRES_SCHEMES, derive_fleet_tag
from plas.store.interface import StorePermanentError, StoreUnavailableError
from plas.store.postgres.client import get_schema_name
from plas.store.postgres.pool import PrimaryPool

DROP_TIMEOUT_S = 60.0
URLS_FILE = "retired-stores.json"
"""By retired cell, the PostgreSQL URL that still has its schema."""


def record_store_urls(data_dir: Path, cells: Set[int]) -> None:
    """Call this while `cells` run. Afterwards, a repeated resize finds their URLs nowhere else."""
    urls = _read_store_urls(data_dir)
    for cell, settings in enumerate(load_config(data_dir / CONFIG_FILE).cells):
        if cell in cells and settings.store.startswith(POSTGRES_SCHEMES):
            urls[cell] = settings.store
    if urls:
        write_json(data_dir / URLS_FILE, urls, sync=True)
        (data_dir / URLS_FILE).chmod(0o600)  # A URL can have a password.


def delete_stores(data_dir: Path, cells: Set[int]) -> None:
    for cell in cells:
        for path in (*data_dir.glob(f"store-{cell}"), *data_dir.glob(f"store-{cell}-*")):
            shutil.rmtree(path)
    for cell, url in _read_store_urls(data_dir).items():
        if cell in cells:
            fleet_tag = derive_fleet_tag(load_config(data_dir / CONFIG_FILE), cell)
            uvloop.run(_drop_schema(url, get_schema_name(cell), fleet_tag))
    (data_dir / URLS_FILE).unlink(missing_ok=True)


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
