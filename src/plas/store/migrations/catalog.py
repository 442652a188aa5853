"""The list of migrations, and what the migrations of both back ends share."""

from importlib.resources import files
from typing import Literal

from xxhash import xxh3_64_intdigest

from plas.store.interface import SCHEMA_VERSION, Layout, StorePermanentError

FIRST_SCHEMA_VERSION = 6


def list_migrations(
    back_end: Literal["sqlite", "postgres"],
    stored_version: int | None,
    target_version: int = SCHEMA_VERSION,
) -> list[tuple[int, str]]:
    """Return the version and script of each migration after `stored_version`, up to the target.

    `stored_version` is None for a new store.
    """
    check_schema_version(stored_version or target_version)
    check_schema_version(target_version, "the fleet")
    paths = files("plas.store.migrations").joinpath(back_end).iterdir()
    migrations = sorted((int(path.name[:4]), path.read_text()) for path in paths)
    return [item for item in migrations if (stored_version or 0) < item[0] <= target_version]


def check_schema_version(version: int, subject: str = "the store") -> None:
    if not FIRST_SCHEMA_VERSION <= version <= SCHEMA_VERSION:
        raise StorePermanentError(
            f"{subject} has schema version {version}, but this release of plas supports versions "
            f"{FIRST_SCHEMA_VERSION} to {SCHEMA_VERSION}; use the release that has written it"
        )


def check_layout(stored_layout: Layout, expected_layout: Layout) -> None:
    if stored_layout != expected_layout:
        raise StorePermanentError(
            f"the store was created for {stored_layout}, but the configuration has "
            f"{expected_layout}; the initial cell and shard counts cannot change, so keep "
            "`shard_count`, and set `initial_cell_count` before you add a cell"
        )


def compute_initial_shard(key: str, shard_count: int) -> int:
    """Return the shard of the program `key` in schema version 6."""
    return (xxh3_64_intdigest(key.encode()) & 0xFFFFFFFF) % shard_count
