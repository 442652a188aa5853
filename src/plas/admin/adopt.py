"""Gives a cell's schema in an external PostgreSQL to another `secret` or `fleet_id`."""

from plas.admin.stores import STORE_TIMEOUT_S, FleetStores
from plas.runtime.config import ClusterConfig, ConfigError
from plas.store.interface import Store
from plas.store.postgres.client import PostgresStore


async def adopt_store(config: ClusterConfig, cell: int) -> None:
    async def adopt_schema(_cell: int, store: Store) -> None:
        if type(store) is not PostgresStore:
            raise ConfigError(f"only a PostgreSQL URL records its fleet, but cell {cell} has none")
        await store.adopt_schema()

    async with FleetStores(config, STORE_TIMEOUT_S) as stores:
        await stores.run_operation([cell], adopt_schema)
