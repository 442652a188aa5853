"""The files that `plas up` and `plas store` keep in a data directory, and their migrations."""

import fcntl
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Literal, TypeVar

import msgspec

from plas.protocol.slots import SlotMap
from plas.runtime.config import ConfigError
from plas.runtime.files import write_atomically
from plas.scheduler.state.records import ImportPosition
from plas.store.sqlite.server import DATABASE_FILE_NAME

CONFIG_FILE = "cluster.toml"
IDENTITY_FILE = "identity.json"
PROCESSES_FILE = "cluster.json"
VERSION_FILE = "version.json"
POSTGRES_SUBDIRECTORY = Path("member", "postgres")
INCOMPLETE_SUBDIRECTORY = ".incomplete"
"""Exists while `plas restore` fills the directory."""
LOCK_TIMEOUT_S = 3.0

DIRECTORY_MIGRATIONS: list[Callable[[Path], None]] = []
"""Entry N upgrades a directory from version N + 1. It is idempotent, because a crash repeats it."""

T = TypeVar("T")
Role = Literal["store", "scheduler", "engine", "gateway"]
StoreKind = Literal["sqlite", "postgres", "url"]


class ProcessEntry(msgspec.Struct):
    role: Role
    name: str
    pid: int
    address: str | None
    """`HOST:PORT`. An engine host listens on none."""
    data_dir: str | None
    cell: int


class ProcessList(msgspec.Struct):
    url: str
    processes: list[ProcessEntry]


class CellSize(msgspec.Struct):
    store_kind: StoreKind
    shard_count: int
    """0 once a resize has begun to retire the cell."""
    engine_count: int
    """The cell's processes run as long as this is above 0."""
    target_engine_count: int
    """The engine count once the current resize has ended."""
    model_engine_counts: dict[str, int] = {}
    """The proportions in which the served models share the simulated engines."""
    model: str = ""
    is_model_retired: bool = False
    """This field and the previous one are set only by releases 0.3.0 and 0.4.0."""


class Identity(msgspec.Struct):
    """What a restart on the same directory must not change."""

    cell_count: int
    shard_count: int
    store_kind: StoreKind
    secret: str
    operator_key: str
    ports: dict[str, int] = {}
    cell_sizes: list[CellSize] = []
    """The cells after any resizes. The three first fields keep their initial values."""
    engines_option: int = 0
    """`--engines` of the last start. A start with the same value keeps the size of a resize."""
    size_options: dict[str, int | str] = {}
    """The last accepted `--cells`, `--shards` and `--store`, which stay valid after a resize."""
    fleet_id: str = ""
    """Set by `plas restore`, because the copy keeps the original's `secret`."""
    server_models: dict[str, str] = {}
    """The model that each `--server-url` has last reported."""
    real_models: list[str] = []
    """The models that real servers have served. Simulated engines must never answer as them."""
    accepts_any_name: bool = True
    """Whether the last start or reload has mapped every model name to the only model."""
    is_restored: bool = False
    """True from `plas restore` until the next start."""
    is_new: bool = False
    """True until the first start has initialized the stores."""
    served_models: list[str] = []
    """Empty until the first model is known."""
    retired_models: list[str] = []
    unmigrated_cells: dict[int, CellSize] = {}
    """The retired cells of release 0.3.0 or 0.4.0 whose stores still have a model's programs."""


class CellBackup(msgspec.Struct):
    """Describes the copy of a store. Reading that from a PostgreSQL backup would need a server."""

    cell: int
    slot_map: SlotMap | None
    """None stands for the initial map."""
    commit_numbers: list[int] = []
    """By shard."""
    import_positions: list[ImportPosition] = []
    """During a resize, what the copies of other cells must have."""


def write_json(path: Path, value: object, *, sync: bool = False) -> None:
    write_atomically(path, msgspec.json.format(msgspec.json.encode(value)) + b"\n", sync=sync)


def read_json(path: Path, value_type: type[T]) -> T:
    try:
        return msgspec.json.decode(path.read_bytes(), type=value_type)
    except (OSError, msgspec.DecodeError) as error:
        raise ConfigError(f"cannot read {path}: {error}") from error


def read_identity(data_dir: Path) -> Identity | None:
    """Return None only if `data_dir` holds no data, which a new cluster would ignore."""
    if (data_dir / IDENTITY_FILE).exists():
        return read_json(data_dir / IDENTITY_FILE, Identity)
    if (data_dir / DATABASE_FILE_NAME).exists() or (data_dir / POSTGRES_SUBDIRECTORY).exists():
        raise ConfigError(
            f"{data_dir} holds one store, not a cluster; run `plas store` on it, or copy it over "
            "the store's subdirectory of the stopped cluster, such as store-0"
        )
    return None


def read_process_list(data_dir: Path) -> ProcessList:
    return read_json(data_dir / PROCESSES_FILE, ProcessList)


def migrate_directory(data_dir: Path) -> None:
    """Upgrade the locked `data_dir`. Without a version file, it is new or has version 1."""
    path = data_dir / VERSION_FILE
    stored_version = read_json(path, int) if path.exists() else 1
    if stored_version > len(DIRECTORY_MIGRATIONS) + 1:
        raise ConfigError(
            f"data directory {data_dir} has version {stored_version}, but this release of plas "
            f"supports versions up to {len(DIRECTORY_MIGRATIONS) + 1}"
        )
    for version, migrate in enumerate(DIRECTORY_MIGRATIONS, start=2):
        if version > stored_version:
            migrate(data_dir)
            write_json(path, version, sync=True)


@contextmanager
def lock_cluster(data_dir: Path) -> Iterator[int]:
    """Create, lock and migrate `data_dir`, and yield the lock's file descriptor.

    Children inherit the descriptor, so a restart waits until all killed processes are gone.
    """
    try:
        if (data_dir / INCOMPLETE_SUBDIRECTORY).exists():
            raise ConfigError(
                f"a restore into {data_dir} has not ended; if it was interrupted, empty the "
                "directory and repeat it"
            )
        (data_dir / "logs").mkdir(parents=True, exist_ok=True)
        lock_file = (data_dir / "lock").open("ab")
    except OSError as error:
        raise ConfigError(f"cannot use data directory {data_dir}: {error}") from error
    with lock_file:
        deadline = time.monotonic() + LOCK_TIMEOUT_S
        while True:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                if time.monotonic() > deadline:
                    raise ConfigError(
                        f"data directory {data_dir} is in use by another `plas` process"
                    ) from None
                time.sleep(0.05)
        migrate_directory(data_dir)
        yield lock_file.fileno()
