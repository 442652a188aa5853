"""Checks the store of a cell before `plas up` records it. A bad one would fail every start."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

import uvloop

from plas.deploy.member.context import check_packages, find_member_programs
from plas.runtime.config import CellSettings, ConfigError
from plas.store.connect import POSTGRES_SCHEMES
from plas.store.interface import StorePermanentError, StoreUnavailableError
from plas.store.postgres.client import check_server, get_schema_name
from plas.store.postgres.pool import PrimaryPool

_MISSING_PRIVILEGE_QUERY = """
SELECT CASE
    WHEN to_regclass('layout') IS NOT NULL THEN NULL
    WHEN NOT has_database_privilege(current_database(), 'CREATE') THEN 'CREATE on its database'
    WHEN NOT has_schema_privilege(to_regnamespace($1), 'USAGE') THEN 'USAGE on the schema ' || $1
    WHEN NOT has_schema_privilege(to_regnamespace($1), 'CREATE') THEN 'CREATE on the schema ' || $1
END"""


def check_new_stores(cells: Sequence[CellSettings], running_cells: Sequence[CellSettings]) -> None:
    """Raise `ConfigError` if a store that `running_cells` lacks cannot start."""
    running_stores = {(cell, settings.store) for cell, settings in enumerate(running_cells)}
    new_cells = {i: item for i, item in enumerate(cells) if (i, item.store) not in running_stores}
    if any(settings.store_members for settings in new_cells.values()):
        check_packages()
        find_member_programs()
    urls = {
        i: item.store for i, item in new_cells.items() if item.store.startswith(POSTGRES_SCHEMES)
    }
    if urls:
        uvloop.run(_check_databases(urls))


async def _check_databases(urls: dict[int, str]) -> None:
    """Check them together, because each unreachable server takes a timeout."""
    checks = map(_check_database, urls, urls.values())
    for error in await asyncio.gather(*checks, return_exceptions=True):
        if error is not None:
            raise error


async def _check_database(cell: int, url: str) -> None:
    schema = get_schema_name(cell)
    pool = PrimaryPool(url, schema, None)
    try:
        with suppress(StoreUnavailableError):  # A scheduler waits for the end of an outage.
            async with pool.use_connection() as connection:
                await check_server(connection)
                missing_privilege = await connection.fetchval(_MISSING_PRIVILEGE_QUERY, schema)
            if missing_privilege:
                raise ConfigError(f"cell {cell} lacks the privilege {missing_privilege}")
    except StorePermanentError as error:
        raise ConfigError(f"cell {cell}: {error}") from error
    finally:
        await pool.close()
