"""Chooses a cell's back end by the scheme of its store URL."""

from plas.protocol.rpc import split_address
from plas.runtime.config import ClusterConfig, ConfigError
from plas.runtime.security import build_credentials
from plas.store.interface import Layout, Store
from plas.store.postgres.client import PostgresStore
from plas.store.postgres.replicated import ReplicatedStore
from plas.store.postgres.replication import REPLICATED_STORE, derive_credential
from plas.store.rollback import RollbackDetector
from plas.store.sqlite.client import SqliteClient

SQLITE_SCHEME = "sqlite://"
POSTGRES_SCHEMES = ("postgresql://", "postgres://")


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
    has_other_cells = any(map(config.get_shard_count, set(range(len(config.cells))) - {cell}))
    return RollbackDetector(create_back_end(config, cell), has_other_cells)


def build_layout(config: ClusterConfig, cell: int) -> Layout:
    return Layout(cell, config.get_initial_cell_count(), config.shard_count)


def derive_fleet_tag(config: ClusterConfig, cell: int) -> str:
    return derive_credential(config, cell, f"fleet {config.fleet_id}")[:16]


def create_back_end(config: ClusterConfig, cell: int) -> Store:
    url = config.cells[cell].store
    if url == REPLICATED_STORE:
        return ReplicatedStore(config, cell)
    if url.startswith(POSTGRES_SCHEMES):
        return PostgresStore(url, cell, fleet_tag=derive_fleet_tag(config, cell))
    return SqliteClient(get_sqlite_address(config, cell), build_credentials(config, cell))
