"""Durable writes of small files."""

import os
from pathlib import Path


def sync_path(path: Path) -> None:
    """Make the content of a file, or the list of entries of a directory, durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_atomically(path: Path, content: bytes, *, sync: bool = False) -> None:
    temporary_path = path.with_suffix(".tmp")
    with temporary_path.open("wb") as file:
        file.write(content)
        if sync:
            file.flush()
            os.fsync(file.fileno())
    temporary_path.replace(path)
    if sync:
        sync_path(path.parent)
