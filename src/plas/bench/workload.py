"""The workload file: JSON Lines, one program per line, sorted by `arrival_s`."""

import statistics
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Annotated

import msgspec
from xxhash import xxh3_64_hexdigest

from plas.bench.files import open_output_file, read_json_lines
from plas.protocol.cost_model import DEFAULT_COST_MODEL, ENGINE_PRESETS, CostModel
from plas.protocol.settings import PositiveFloat, PositiveInt
from plas.runtime.config import ConfigError

# Control characters are excluded because they separate the parts of a program's key.
Identifier = Annotated[str, msgspec.Meta(min_length=1, pattern=r"\A[^\x00-\x1f\x7f]*\Z")]
Seconds = Annotated[float, msgspec.Meta(ge=0, le=1e12)]
TokenCount = Annotated[int, msgspec.Meta(ge=0, le=100_000_000)]
EnginePreset = Annotated[str, msgspec.Meta(pattern=rf"\A({'|'.join(ENGINE_PRESETS)})\Z")]
MAX_ARRIVAL_S = 1e9


class ScoringWindow(msgspec.Struct, frozen=True):
    """Programs with `start_s <= arrival_s < end_s` are scored. None means no limit."""

    start_s: Seconds = 0.0
    end_s: Seconds | None = None
    stop_s: Seconds | None = None
    """When the run stops. A program that has not finished by then counts as infinitely slow."""

    def contains(self, arrival_s: float) -> bool:
        return self.start_s <= arrival_s and (self.end_s is None or arrival_s < self.end_s)


class WorkloadMetadata(msgspec.Struct, frozen=True, omit_defaults=True):
    """How a file was generated. It supplies the defaults of `simulate` and `replay`."""

    scenario: str = ""
    seed: int | None = None
    load: PositiveFloat | None = None
    engine_count: PositiveInt | None = None
    engine_speeds: tuple[PositiveFloat, ...] = ()
    scoring: ScoringWindow = ScoringWindow()
    cost_model: CostModel = DEFAULT_COST_MODEL
    cache_tokens: PositiveInt | None = None
    max_num_seqs: PositiveInt | None = None
    """This field and the two before it describe the engines of a recording."""
    probe_tenant: str | None = None
    """The tenant that the report compares with all other tenants."""
    calls_per_program_id: PositiveInt | None = None
    """In a simulation, each program of `probe_tenant` takes a new ID after this many calls."""
    engine_preset: EnginePreset | None = None
    context_tokens: PositiveInt | None = None
    """A recording sets the last two fields if it has a host tier or exceeds the default context."""
    source_digest: str = ""
    """Of the inputs and options that no other field states, so that only seeds share a row."""


def compute_mean_speed(engine_speeds: Sequence[float]) -> float:
    return statistics.fmean(engine_speeds or (1.0,))


def compute_source_digest(*sources: object) -> str:
    return xxh3_64_hexdigest(msgspec.msgpack.encode(sources))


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
    """The tokens of the parts of `prefix` that no earlier call has used. Files do not store it."""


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
    """The tokens of the prefix parts that no earlier program has used. Files do not store it."""

    def get_call_prefix(self, call: WorkloadCall) -> tuple[PrefixPart, ...]:
        """Return the text with which the prompt of a `call` without a parent starts."""
        return self.prefix if call.prefix is None else call.prefix


class _CallHeader(msgspec.Struct, gc=False):
    prefix: tuple[PrefixPart, ...] | None = None
    cold_prefix_tokens: int = 0


class _ProgramHeader(msgspec.Struct, gc=False):
    """The fields of a skipped program that affect later programs."""

    program_id: str
    tenant: str
    prefix: tuple[PrefixPart, ...]
    calls: list[_CallHeader]
    cold_prefix_tokens: int = 0


class PrefixHistory:
    """The prefix parts that the programs of a workload have used so far."""

    def __init__(self) -> None:
        self._tokens_by_id: dict[str, int] = {}

    def add_program(self, program: WorkloadProgram | _ProgramHeader) -> None:
        """Record the next `program` of the workload, and set its and its calls' cold tokens."""
        program.cold_prefix_tokens = self._add_prefix(program.prefix)
        for call in program.calls:
            call.cold_prefix_tokens = self._add_prefix(call.prefix) if call.prefix else 0

    def _add_prefix(self, prefix: tuple[PrefixPart, ...]) -> int:
        cold_tokens = 0
        for part in prefix:
            earlier_tokens = self._tokens_by_id.get(part.id)
            if earlier_tokens is None:
                self._tokens_by_id[part.id] = part.tokens
                cold_tokens += part.tokens
            elif earlier_tokens != part.tokens:
                raise ConfigError(
                    f"prefix {part.id!r} has {part.tokens} tokens here and {earlier_tokens} earlier"
                )
        return cold_tokens


# Not strict, because other tools write a token count as 400.0 or "400".
_decoder = msgspec.json.Decoder(WorkloadProgram, strict=False)
_header_decoder = msgspec.json.Decoder(_ProgramHeader, strict=False)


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


def read_workload(
    path: Path, is_selected: Callable[[str, str], bool] | None = None
) -> Iterator[WorkloadProgram]:
    """Yield the file's programs as a stream. A `ConfigError` names the line and the cause.

    A program for which `is_selected(tenant, program_id)` is false is skipped without validation.
    """
    validator, prefix_history = _FileValidator(), PrefixHistory()

    def decode_program(line: bytes) -> WorkloadProgram | None:
        if is_selected is not None:
            header = _header_decoder.decode(line)
            if not is_selected(header.tenant, header.program_id):
                prefix_history.add_program(header)
                return None
        program = _decoder.decode(line)
        validator.validate_program(program)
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

    def add_program(self, program: WorkloadProgram) -> None:
        self.program_count += 1
        self.call_count += len(program.calls)
        self.last_arrival_s = program.arrival_s


def read_metadata(path: Path) -> WorkloadMetadata:
    if path.exists() and not path.is_file():
        raise ConfigError(f"{path} is read more than once, so it must be a regular file")
    return next(read_workload(path)).metadata or WorkloadMetadata()


def scan_workload(path: Path) -> WorkloadSummary:
    """Validate the whole file, so that a broken line is reported before a run starts."""
    summary = WorkloadSummary(read_metadata(path))
    for program in read_workload(path):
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
                msgspec.structs.replace(call, cold_prefix_tokens=0) if call.prefix else call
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
