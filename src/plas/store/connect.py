"""Chooses a cell's back end by the scheme of its store URL."""

import asyncio
import time
from collections.abc import Awaitable, Callable

from plas.protocol.rpc import split_address
from plas.runtime.config import ClusterConfig, ConfigError
from plas.runtime.security import build_credentials
from plas.store.interface import Layout, Store, StoreUnavailableError
from plas.store.postgres.client import PostgresStore
from plas.store.postgres.replicated import ReplicatedStore
from plas.store.postgres.replication import REPLICATED_STORE, derive_credential
from plas.store.rollback import RETRY_INTERVAL_S, RollbackDetector
from plas.store.sqlite.client import SqliteClient

SQLITE_SCHEME = "sqlite://"
POSTGRES_SCHEMES = ("postgresql://", "postgres://")
CLEAR_TIMEOUT_S = 60.0


def get_sqlite_address(config: ClusterConfig, cell: int) -> str:
    """Return the `HOST:PORT` in the cell's `sqlite://` URL."""
    url = config.cells[cell].store
    if not url.startswith(SQLITE_SCHEME):
        raise ConfigError(
            f"`store` of cell {cell} has the scheme {url.partition(':')[0]!r}, "
            f"expected {SQLITE_SCHEME}HOST:PORT"
        )
    address = url.removeprefix(SQLITE_SCHEME)
    try:
        split_address(address)
    except ValueError as error:
        raise ConfigError(f"`store` of cell {cell}: {error}") from error
    return address


def create_store(config: ClusterConfig, cell: int) -> RollbackDetector:
    """Return the cell's store. It connects on first use."""
    return RollbackDetector(create_back_end(config, cell))


def derive_fleet_tag(config: ClusterConfig, cell: int) -> str:
    return derive_credential(config, cell, f"fleet {config.fleet_id}")[:16]


def create_back_end(config: ClusterConfig, cell: int) -> Store:
    url = config.cells[cell].store
    if url == REPLICATED_STORE:
        return ReplicatedStore(config, cell)
    if url.startswith(POSTGRES_SCHEMES):
        return PostgresStore(url, cell, fleet_tag=derive_fleet_tag(config, cell))
    return SqliteClient(get_sqlite_address(config, cell), build_credentials(config, cell))


async def clear_rollback(config: ClusterConfig, cell: int) -> None:
    """End the stop that `RollbackDetector` has recorded. The cell's store can still be starting."""
    store = create_back_end(config, cell)
    layout = Layout(cell, config.get_initial_cell_count(), config.shard_count)
    clear_times_ms: set[int] = set()

    async def clear_stop_once() -> None:
        """A second clear, after a lost reply, would force the restore."""
        clear_times_ms.add(await store.read_clear_time())
        if len(clear_times_ms) == 1:
            await store.clear_stop(layout)

    await _run_operation(store, cell, clear_stop_once)


async def adopt_store(config: ClusterConfig, cell: int) -> None:
    """Give the cell's schema in an external PostgreSQL to the fleet of `config`."""
    store = create_back_end(config, cell)
    if type(store) is not PostgresStore:
        raise ConfigError(f"only a PostgreSQL URL records its fleet, but cell {cell} has none")
    await _run_operation(store, cell, store.adopt_schema)


async def _run_operation(store: Store, cell: int, operation: Callable[[], Awaitable[None]]) -> None:
    """Repeat `operation` while `store` is unavailable, and then close `store`."""
    deadline = time.monotonic() + CLEAR_TIMEOUT_S
    try:
        while True:
            try:
                return await operation()
            except StoreUnavailableError as error:
                if time.monotonic() > deadline:
                    raise ConfigError(f"cannot reach the store of cell {cell}: {error}") from error
            await asyncio.sleep(RETRY_INTERVAL_S)
    finally:
        await store.close()
