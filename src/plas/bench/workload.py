"""The workload file: JSON Lines, one program per line, sorted by `arrival_s`."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Annotated

import msgspec

from plas.bench.files import open_output_file, read_json_lines
from plas.bench.metadata import Identifier, Seconds, WorkloadMetadata
from plas.protocol.settings import ServiceClass
from plas.runtime.config import ConfigError

TokenCount = Annotated[int, msgspec.Meta(ge=0, le=100_000_000)]
MAX_ARRIVAL_S = 1e9


class PrefixPart(msgspec.Struct, frozen=True, gc=False):
    id: str
    """Equal IDs mean equal text."""
    tokens: TokenCount


class WorkloadCall(msgspec.Struct, gc=False, omit_defaults=True):
    call_id: str
    depends_on: tuple[str, ...]
    parent: str | None
    """The prompt extends this call's prompt and output, or its prefix if None."""
    delay_s: Seconds
    """Counted from the last result in `depends_on`, or from the arrival if there is none."""
    new_tokens: TokenCount
    output_tokens: Annotated[int, msgspec.Meta(ge=1, le=100_000_000)]
    prefix: tuple[PrefixPart, ...] | None = None
    """Replaces the program's prefix for this call, which must have no `parent`."""
    cold_prefix_tokens: int = 0
    """The prefix tokens that no earlier call has used in `model`. Files do not store it."""
    model: Identifier | None = None


class WorkloadProgram(msgspec.Struct, gc=False, omit_defaults=True):
    program_id: Identifier
    tenant: Identifier
    arrival_s: Seconds
    prefix: tuple[PrefixPart, ...]
    calls: Annotated[list[WorkloadCall], msgspec.Meta(min_length=1)]
    """In topological order."""
    metadata: WorkloadMetadata | None = None
    """Optional, and read from the first program of a file only."""
    cold_prefix_tokens: int = 0
    """The same as for a call, of `prefix` in the first call's model."""
    session: Identifier | None = None
    """A tenant's programs with one value are the turns of one conversation."""
    service_class: ServiceClass = "interactive"

    @property
    def is_batch(self) -> bool:
        return self.service_class == "batch"

    def get_call_prefix(self, call: WorkloadCall) -> tuple[PrefixPart, ...]:
        """Return the text with which the prompt of a `call` without a parent starts."""
        return self.prefix if call.prefix is None else call.prefix


class _CallHeader(msgspec.Struct, gc=False):
    call_id: str
    parent: str | None
    prefix: tuple[PrefixPart, ...] | None = None
    cold_prefix_tokens: int = 0
    model: str | None = None


class ProgramHeader(msgspec.Struct, gc=False):
    """The fields that select a program, or that affect later programs."""

    program_id: str
    tenant: str
    prefix: tuple[PrefixPart, ...]
    calls: list[_CallHeader]
    metadata: WorkloadMetadata | None = None
    cold_prefix_tokens: int = 0
    session: Identifier | None = None


class PrefixHistory:
    """The prefix parts that the programs of a workload have used so far, in each model."""

    def __init__(self) -> None:
        self._tokens_by_id: dict[str, int] = {}
        self._used_ids: defaultdict[str | None, set[str]] = defaultdict(set)

    def add_program(self, program: WorkloadProgram | ProgramHeader) -> None:
        """Record the next `program` of the workload, and set its and its calls' cold tokens."""
        model = program.calls[0].model if program.calls else None
        program.cold_prefix_tokens = self._add_prefix(program.prefix, model)
        prefixes: dict[str | None, tuple[PrefixPart, ...]] = {}
        has_switched = False
        for call in program.calls:
            prefix = prefixes.get(call.parent, program.prefix)
            prefix = prefixes[call.call_id] = prefix if call.prefix is None else call.prefix
            has_switched |= call.model != model
            is_known = not (call.prefix or has_switched)
            call.cold_prefix_tokens = 0 if is_known else self._add_prefix(prefix, call.model)

    def _add_prefix(self, prefix: tuple[PrefixPart, ...], model: str | None) -> int:
        used_ids, cold_tokens = self._used_ids[model], 0
        for part in prefix:
            if part.id not in used_ids:
                used_ids.add(part.id)
                cold_tokens += part.tokens
            if (
                earlier_tokens := self._tokens_by_id.setdefault(part.id, part.tokens)
            ) != part.tokens:
                raise ConfigError(
                    f"prefix {part.id!r} has {part.tokens} tokens here and {earlier_tokens} earlier"
                )
        return cold_tokens


# Not strict, because other tools write a token count as 400.0 or "400".
_decoder = msgspec.json.Decoder(WorkloadProgram, strict=False)
_header_decoder = msgspec.json.Decoder(ProgramHeader, strict=False)


def _is_ancestor(call_id: str, call: WorkloadCall, earlier_calls: dict[str, WorkloadCall]) -> bool:
    visited = set(call.depends_on)
    stack = list(visited)
    while stack and call_id not in visited:
        dependencies = set(earlier_calls[stack.pop()].depends_on) - visited
        visited |= dependencies
        stack.extend(dependencies)
    return call_id in visited


def validate_calls(program: WorkloadProgram) -> None:
    """Raise `ConfigError` unless the calls form a dependency graph in topological order."""
    earlier_calls: dict[str, WorkloadCall] = {}
    for call in program.calls:
        if not call.call_id or not call.call_id.isprintable():
            raise ConfigError(f"call_id {call.call_id!r} is empty or has a control character")
        if call.call_id in earlier_calls:
            raise ConfigError(f"call_id {call.call_id!r} is repeated")
        for dependency in call.depends_on:
            if dependency not in earlier_calls:
                raise ConfigError(
                    f"call {call.call_id!r} depends on {dependency!r}, which is not an earlier call"
                )
        parent = call.parent
        if parent is not None and call.prefix is not None:
            raise ConfigError(f"call {call.call_id!r} has both a parent and a prefix")
        if not (
            parent is None or parent in call.depends_on or _is_ancestor(parent, call, earlier_calls)
        ):
            raise ConfigError(
                f"parent {parent!r} of call {call.call_id!r} is not a direct or indirect dependency"
            )
        earlier_calls[call.call_id] = call


class _FileValidator:
    """Checks the rules that span lines."""

    def __init__(self) -> None:
        self._last_arrival_s = 0.0
        self._program_ids: set[tuple[str, str]] = set()

    def validate_program(self, program: WorkloadProgram) -> None:
        if program.arrival_s < self._last_arrival_s:
            raise ConfigError(
                f"arrival_s {program.arrival_s} is below the previous program's "
                f"{self._last_arrival_s}; sort the file by arrival_s"
            )
        if program.arrival_s > MAX_ARRIVAL_S:
            raise ConfigError(
                f"arrival_s {program.arrival_s} exceeds {MAX_ARRIVAL_S:g}; it counts from the "
                "start of the run, and is not a Unix time"
            )
        self._last_arrival_s = program.arrival_s
        key = (program.tenant, program.program_id)
        if key in self._program_ids:
            raise ConfigError(f"program_id {key[1]!r} is repeated for tenant {key[0]!r}")
        self._program_ids.add(key)
        validate_calls(program)


class ModelResolver:
    """Gives the calls without a `model` the default, and rejects models that have no engines."""

    def __init__(self, default_model: str | None = None) -> None:
        self._default_model = default_model
        self._engine_counts: dict[str, int] | None = None

    def resolve_models(self, program: WorkloadProgram | ProgramHeader) -> None:
        if (counts := self._engine_counts) is None:
            counts = program.metadata.model_engine_counts if program.metadata else {}
            self._engine_counts = counts
        default_model = self._default_model or next(iter(counts), None)
        for call in program.calls if default_model else ():
            if call.model is None:
                call.model = default_model
            elif counts and call.model not in counts:
                raise ConfigError(
                    f"the model {call.model!r} of call {call.call_id!r} has no engines; "
                    f"metadata.model_engine_counts has only {list(counts)}"
                )


def read_workload(
    path: Path,
    is_selected: Callable[[ProgramHeader], bool] | None = None,
    default_model: str | None = None,
) -> Iterator[WorkloadProgram]:
    """Yield the file's programs as a stream. A `ConfigError` names the line and the cause.

    A program for which `is_selected` is false is skipped without validation.
    A call without a model gets `default_model`, or else the first of `model_engine_counts`.
    """
    validator, prefix_history = _FileValidator(), PrefixHistory()
    resolver = ModelResolver(default_model)

    def decode_program(line: bytes) -> WorkloadProgram | None:
        if is_selected is not None:
            header = _header_decoder.decode(line)
            if not is_selected(header):
                resolver.resolve_models(header)
                prefix_history.add_program(header)
                return None
        program = _decoder.decode(line)
        validator.validate_program(program)
        resolver.resolve_models(program)
        prefix_history.add_program(program)
        return program

    is_empty = True
    for program in read_json_lines(path, "workload", decode_program):
        is_empty = False
        if program is not None:
            yield program
    if is_empty:
        raise ConfigError(f"workload file {path} has no programs")


class WorkloadSummary(msgspec.Struct):
    metadata: WorkloadMetadata
    program_count: int = 0
    call_count: int = 0
    last_arrival_s: float = 0.0
    models: set[str | None] = set()
    """None stands for calls without a model."""

    def add_program(self, program: WorkloadProgram) -> None:
        self.program_count += 1
        self.call_count += len(program.calls)
        self.last_arrival_s = program.arrival_s
        self.models.update([call.model for call in program.calls])


def read_metadata(path: Path) -> WorkloadMetadata:
    if path.exists() and not path.is_file():
        raise ConfigError(f"{path} is read more than once, so it must be a regular file")
    return next(read_workload(path)).metadata or WorkloadMetadata()


def scan_workload(path: Path, default_model: str | None = None) -> WorkloadSummary:
    """Validate the whole file, so that a broken line is reported before a run starts."""
    summary = WorkloadSummary(read_metadata(path))
    for program in read_workload(path, None, default_model):
        summary.add_program(program)
    return summary


def write_workload(
    path: Path, programs: Iterable[WorkloadProgram], metadata: WorkloadMetadata | None = None
) -> WorkloadSummary:
    """Write `programs`, which must be sorted by `arrival_s`, with `metadata` in the first one."""
    summary = WorkloadSummary(metadata or WorkloadMetadata())
    encoder = msgspec.json.Encoder()
    with open_output_file(path) as file:
        for program in programs:
            calls = [
                msgspec.structs.replace(call, cold_prefix_tokens=0)
                if call.cold_prefix_tokens
                else call
                for call in program.calls
            ]
            program = msgspec.structs.replace(program, calls=calls, cold_prefix_tokens=0)
            if summary.program_count == 0 and metadata is not None:
                program.metadata = metadata
            file.write(encoder.encode(program) + b"\n")
            summary.add_program(program)
        if summary.program_count == 0:
            raise ConfigError(f"there are no programs to write to {path}")
    return summary
