"""JSON Lines input, and output files that are either complete or unchanged."""

import codecs
import os
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO, TypeVar

import msgspec

from plas.runtime.config import ConfigError

T = TypeVar("T")

STANDARD_OUTPUT = Path("/dev/stdout")


def read_json_lines(
    path: Path, file_kind: str, decode: Callable[[bytes], T], skips_truncated_line: bool = False
) -> Iterator[T]:
    """Yield each decoded line. A `ConfigError`, also one from `decode`, names the line.

    With `skips_truncated_line`, malformed JSON that has no line ending is ignored: a writer's
    crash leaves such a last line.
    """
    try:
        with path.open("rb") as file:
            for line_number, line in enumerate(file, 1):
                data = line.removeprefix(codecs.BOM_UTF8).rstrip()
                if not data:
                    continue
                try:
                    yield decode(data)
                except (msgspec.DecodeError, UnicodeError, RecursionError, ConfigError) as error:
                    has_line_ending = b"\n" in line or b"\r" in line
                    is_truncated = type(error) is msgspec.DecodeError and not has_line_ending
                    if not (skips_truncated_line and is_truncated):
                        raise ConfigError(f"{path}, line {line_number}: {error}") from error
    except OSError as error:
        raise ConfigError(f"cannot read {file_kind} file {path}: {error.strerror}") from error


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
