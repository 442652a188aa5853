"""Output files that are either complete or unchanged."""

import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

import msgspec

from plas.cluster.config import ConfigError

STANDARD_OUTPUT = Path("/dev/stdout")


@contextmanager
def open_output_file(path: Path) -> Iterator[BinaryIO]:
    """Yield a temporary file that replaces `path` if the block succeeds."""
    try:
        if path == STANDARD_OUTPUT:  # Opening the path would truncate the target of a `>>`.
            sys.stdout.flush()
            with open(sys.stdout.fileno(), "wb", closefd=False) as file:
                yield file
            return
        if path.is_symlink() or (path.exists() and not path.is_file()):
            # A rename would replace the link, device or pipe itself.
            with path.open("wb") as file:
                yield file
            return
        path.parent.mkdir(parents=True, exist_ok=True)
        temporary_path = path.with_name(f".{path.name}.{os.getpid()}.partial")
        try:
            with temporary_path.open("wb") as file:
                yield file
            temporary_path.replace(path)
        finally:
            temporary_path.unlink(missing_ok=True)
    except OSError as error:
        raise ConfigError(f"cannot write {path}: {error.strerror}") from error


def write_json_output(path: Path, value: object) -> None:
    with open_output_file(path) as file:
        file.write(msgspec.json.format(msgspec.json.encode(value)) + b"\n")
