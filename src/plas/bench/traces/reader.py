"""Finds the traces in files, archives and directories, and converts each by its format."""

import bz2
import gzip
import io
import lzma
import tarfile
import zipfile
import zlib
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path, PurePath
from typing import Annotated, TypeVar

import msgspec

from plas.bench.metadata import WorkloadMetadata
from plas.bench.traces.arrivals import Conversation
from plas.bench.traces.claude_code import Trace, TraceConverter
from plas.bench.traces.identifiers import IdentifierRegistry
from plas.bench.traces.limits import Adjustment, ImportLimits
from plas.bench.traces.mooncake import MooncakeRequest, convert_requests
from plas.bench.workload import ModelResolver, WorkloadProgram, validate_calls
from plas.runtime.config import ConfigError

T = TypeVar("T")

_DECOMPRESSORS: dict[str, Callable[[bytes], bytes]] = {
    ".gz": gzip.decompress,
    ".xz": lzma.decompress,
    ".bz2": bz2.decompress,
}
_TRACE_SUFFIXES = (".json", ".jsonl", ".ndjson")
_ARCHIVE_SUFFIXES = (".tar", ".tgz", ".zip")
_READ_ERRORS = (
    OSError,
    EOFError,
    ValueError,
    tarfile.TarError,
    zipfile.BadZipFile,
    lzma.LZMAError,
    zlib.error,
)
_program_decoder = msgspec.json.Decoder(
    WorkloadProgram | Annotated[list[WorkloadProgram], msgspec.Meta(min_length=1)], strict=False
)
_request_decoder = msgspec.json.Decoder(MooncakeRequest, strict=False)


def _is_selected(path: PurePath, counts: Counter[Adjustment]) -> bool:
    """Return whether to read a member of a directory or an archive. Count it if it is skipped."""
    if path.name.startswith("."):  # These include the metadata that macOS adds to archives.
        return False
    if path.suffix.lower() in _DECOMPRESSORS:
        path = path.with_suffix("")
    is_selected = path.suffix.lower() in _TRACE_SUFFIXES + _ARCHIVE_SUFFIXES
    counts[Adjustment.SKIPPED_FILE] += not is_selected
    return is_selected


def _unpack_file(
    path: PurePath, data: bytes, counts: Counter[Adjustment]
) -> Iterator[tuple[PurePath, bytes]]:
    suffix = path.suffix.lower()
    if suffix in _DECOMPRESSORS:
        data, suffix = _DECOMPRESSORS[suffix](data), path.with_suffix("").suffix.lower()
    if suffix == ".zip":
        with zipfile.ZipFile(io.BytesIO(data)) as zip_archive:
            for entry in zip_archive.infolist():
                if not entry.is_dir() and _is_selected(path / entry.filename, counts):
                    yield from _unpack_file(path / entry.filename, zip_archive.read(entry), counts)
    elif suffix in _ARCHIVE_SUFFIXES:
        with tarfile.open(fileobj=io.BytesIO(data)) as archive:
            for member in filter(tarfile.TarInfo.isfile, archive):
                if _is_selected(path / member.name, counts) and (
                    file := archive.extractfile(member)
                ):
                    yield from _unpack_file(path / member.name, file.read(), counts)
    else:
        yield path, data


def _read_documents(path: Path, counts: Counter[Adjustment]) -> Iterator[tuple[PurePath, bytes]]:
    for file in filter(Path.is_file, sorted(path.rglob("*"))) if path.is_dir() else [path]:
        if file is path or _is_selected(file, counts):
            try:
                yield from _unpack_file(file, file.read_bytes(), counts)
            except _READ_ERRORS as error:
                raise ConfigError(f"cannot read {file}: {error}") from error


def _decode_lines(text: str, decode: Callable[[str], T]) -> Iterator[T]:
    for line_number, line in enumerate(text.split("\n"), 1):
        if line.strip():
            try:
                yield decode(line)
            except msgspec.DecodeError as error:
                raise ConfigError(f"line {line_number}: {error}") from error


def _convert_document(
    text: str, name: str, limits: ImportLimits, counts: Counter[Adjustment]
) -> Iterator[Conversation]:
    """Each format is recognized by a key that only its first line has."""
    first_line = text.lstrip().partition("\n")[0]
    if '"input_length"' in first_line:
        requests = list(_decode_lines(text, _request_decoder.decode))
        for program in convert_requests(requests, name, limits, counts):
            yield Conversation([program], has_absolute_times=True)
    elif '"program_id"' in first_line:
        resolver = ModelResolver()
        for item in _decode_lines(text, _program_decoder.decode):
            programs = item if isinstance(item, list) else [item]
            conversation = Conversation(programs, programs is not item, programs[0].metadata)
            if len({(program.tenant, program.program_id) for program in programs}) < len(programs):
                raise ConfigError(
                    f"the conversation {programs[0].program_id!r} repeats a program_id"
                )
            for program in programs:
                validate_calls(program)
                resolver.resolve_models(program)
                program.metadata = None
            yield conversation
    else:
        trace = msgspec.json.decode(text, type=Trace, strict=False)
        if programs := list(TraceConverter(trace, limits, counts).convert_turns()):
            yield Conversation(programs)
        else:
            counts[Adjustment.EMPTY_TRACE] += 1


def read_conversations(
    paths: Iterable[Path], limits: ImportLimits, counts: Counter[Adjustment]
) -> Iterator[Conversation]:
    """Yield the conversations in `paths`, and add each change made to them to `counts`."""
    identifiers, is_empty = IdentifierRegistry(counts), True
    for path in paths:
        source = None
        for source, data in _read_documents(path, counts):
            try:
                name = identifiers.add_file(source.name, data)
                conversations = list(
                    _convert_document(data.decode("utf-8-sig"), name, limits, counts)
                )
            except (msgspec.DecodeError, UnicodeError, RecursionError, ConfigError) as error:
                raise ConfigError(f"{source} is not a valid trace: {error}") from error
            for conversation in filter(identifiers.add_conversation, conversations):
                is_empty = False
                yield conversation
        if source is None:
            raise ConfigError(f"{path} contains no .json or .jsonl file")
    if is_empty:
        raise ConfigError("the traces contain no request")


def find_recorded_engines(conversations: Iterable[Conversation]) -> WorkloadMetadata:
    """Return metadata with only the description of the engines that the workload files state."""
    recordings = [item.metadata for item in conversations if item.metadata]
    descriptions = {
        WorkloadMetadata(
            engine_speeds=item.engine_speeds,
            cost_model=item.cost_model,
            cache_tokens=item.cache_tokens,
            max_num_seqs=item.max_num_seqs,
            engine_preset=item.engine_preset,
            model_engines=item.model_engines,
        )
        for item in recordings
    } - {WorkloadMetadata()}
    if len(descriptions) > 1:
        raise ConfigError(
            "the workloads were recorded on engines with different `cost_model`, `cache_tokens`, "
            "`max_num_seqs`, `engine_speeds`, `engine_preset` or `model_engines`; remove "
            "`metadata` from all files but one"
        )
    engines = descriptions.pop() if descriptions else WorkloadMetadata()
    context_tokens = max((item.context_tokens or 0 for item in recordings), default=0)
    counts = sum((Counter(item.model_engine_counts) for item in recordings), Counter[str]())
    return msgspec.structs.replace(
        engines, context_tokens=context_tokens or None, model_engine_counts=dict(counts)
    )
