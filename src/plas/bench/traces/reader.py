"""Reads traces in the format of kv-cache-tester: one JSON document per conversation."""

import codecs
import lzma
import tarfile
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path, PurePosixPath

import msgspec

from plas.bench.workload import Identifier, Seconds, TokenCount
from plas.protocol.settings import PositiveInt
from plas.runtime.config import ConfigError


class TraceEntry(
    msgspec.Struct, rename={"start_s": "t", "prompt_tokens": "in", "output_tokens": "out"}
):
    """A model request, or a subagent whose `requests` are timed from its own `start_s`."""

    start_s: Seconds
    type: str = ""
    prompt_tokens: TokenCount | None = None
    output_tokens: TokenCount | None = None
    hash_ids: list[int] | None = None
    """One per block of the prompt. Equal leading IDs mean equal text."""
    stop: str | None = None
    api_time: Seconds | None = None
    requests: list["TraceEntry"] = []

    def __post_init__(self) -> None:
        if self.type != "subagent" and None in (
            self.prompt_tokens,
            self.output_tokens,
            self.hash_ids,
        ):
            raise ValueError("a request needs the fields `in`, `out` and `hash_ids`")


class Trace(msgspec.Struct):
    id: Identifier
    block_size: PositiveInt
    requests: list[TraceEntry]
    tool_tokens: TokenCount = 0
    system_tokens: TokenCount = 0


_decoder = msgspec.json.Decoder(Trace, strict=False)


def _is_trace_name(name: str) -> bool:
    """Hidden files include the metadata that macOS adds to archives."""
    return name.lower().endswith(".json") and not name.startswith(".")


def _read_documents(path: Path) -> Iterator[tuple[str, bytes]]:
    if path.is_dir():
        for file in sorted(path.rglob("*")):
            if file.is_file() and (_is_trace_name(file.name) or _is_archive_name(file)):
                yield from _read_documents(file)
    elif _is_archive_name(path):
        with tarfile.open(path) as archive:
            for member in archive:
                is_trace = member.isfile() and _is_trace_name(PurePosixPath(member.name).name)
                if is_trace and (stream := archive.extractfile(member)):
                    yield f"{path}, member {member.name}", stream.read()
    else:
        yield str(path), path.read_bytes()


def _is_archive_name(path: Path) -> bool:
    return path.name.lower().endswith((".tar", ".tar.gz", ".tgz", ".tar.xz", ".tar.bz2"))


def read_traces(paths: Iterable[Path]) -> Iterator[Trace]:
    """Each path is a trace, a tar archive of traces, or a directory of either."""
    for path in paths:
        source = None
        try:
            for source, document in _read_documents(path):
                try:
                    trace = _decoder.decode(document.removeprefix(codecs.BOM_UTF8))
                except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
                    raise ConfigError(f"{source} is not a Claude Code trace: {error}") from error
                yield trace
        except (OSError, EOFError, tarfile.TarError, lzma.LZMAError, zlib.error) as error:
            raise ConfigError(f"cannot read {path}: {error}") from error
        if source is None:
            raise ConfigError(f"{path} contains no .json file")
