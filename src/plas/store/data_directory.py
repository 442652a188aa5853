"""The data directory of a `plas store` process."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from plas.cluster.config import ConfigError


def sync_directory(directory: Path) -> None:
    """Make the creation, renaming and removal of the directory's entries durable."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


@contextmanager
def lock_data_directory(directory: Path) -> Iterator[None]:
    """Create `directory`, private to its owner, and exclude other processes from it."""
    try:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        directory.chmod(0o700)
        sync_directory(directory.parent)
        descriptor = os.open(directory, os.O_RDONLY)
    except OSError as error:
        raise ConfigError(f"cannot use data directory {directory}: {error}") from error
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise ConfigError(f"another process uses data directory {directory}") from error
        yield
    finally:
        os.close(descriptor)
