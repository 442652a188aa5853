"""The history file: what clients sent and got back, as JSON Lines. It is the input of `plas check`.

Each process writes its own file, and the checker merges any number of them. Times are Unix
seconds on the writer's clock, so all events of one program must come from one machine.
"""

import math
from collections.abc import Iterator
from pathlib import Path
from typing import Self

import msgspec
from xxhash import xxh3_64_hexdigest

from plas.bench.files import read_json_lines
from plas.runtime.config import ConfigError


class Record(msgspec.Struct, tag=True, omit_defaults=True, gc=False):
    pass


class Bounds(Record):
    """The cluster's settings, from `GET /v1/cluster`. At least one file must have this record."""

    time_scale: float
    progress_bound_s: float
    grant_us: int
    promotion_threshold_s: float = 120.0
    """The default is the threshold of the histories that lack this field."""


class ProvedBounds(Record):
    """The cluster's `worst_case_bound_s` at the time `at`."""

    at: float
    bounds_s: list[tuple[int | None, float]]
    """Prompt tokens in ascending order, each with its bound. None stands for any size."""

    def get_bound_s(self, prompt_tokens: float) -> float:
        bounds_s = (
            bound_s for limit, bound_s in self.bounds_s if not limit or prompt_tokens <= limit
        )
        return next(bounds_s, math.inf)


class Outage(Record, eq=False):
    """An injected fault, from its start until the cluster served again."""

    kind: str
    target: str
    started_at: float
    ended_at: float
    lost_engine_prefixes: tuple[str, ...] = ()
    """Calls may rerun only if the name of their engine starts with one of these."""
    truncates_ledger: bool = False
    """True for a power loss or a lost disk of an engine host."""
    live_programs_per_engine: float = 0.0
    """The load when the fault started."""


class Stall(Record):
    """An interval in which an admitted probe program saw no new token."""

    started_at: float
    ended_at: float


class Event(Record):
    at: float
    """For `Submitted`, taken before the request is sent; otherwise after the reply arrives."""
    tenant: str
    program_id: str


class CallEvent(Event):
    call_id: str


class Submitted(CallEvent):
    """Written before a call is first sent, and before its resubmission after a `Failure`."""

    depends_on: tuple[str, ...] = ()
    """Includes the parent."""
    model: str = ""
    """The requested name, which can be an alias."""
    is_batch: bool = False
    """Whether the program is in the batch class, and so can wait for its admission."""


class Pending(CallEvent):
    """A 202 reply: the call is durably admitted and has `output_tokens` so far."""

    output_tokens: int = 0


class Result(CallEvent):
    """A final call: the first reply, or that of a resubmission, a `GET` or a page of results."""

    status: str
    digest: str
    """`compute_digest` of the output's content."""
    output_tokens: int
    sequence: int = 0
    """0 if the API does not report it."""
    prompt_tokens: int = 0
    """Bounds the grant of a lost attempt. One result of a call needs it."""
    model: str = ""
    """The model that has run the call. Empty if the API does not report it."""
    attempt_count: int = 0
    """0 if the API does not report it."""


class Streamed(CallEvent):
    """One stream of a call has ended."""

    digest: str
    """`compute_digest` of the concatenated text of the stream's events."""
    is_complete: bool
    """Whether the stream ended with its final event, which acknowledges the text as the result."""


class Failure(CallEvent):
    """A definite error reply, such as 404, 422 or 429. A 503 or a timeout needs no record."""

    http_status: int


class Abandoned(CallEvent):
    """The client has stopped waiting for the call, as at the end of `replay --stop-s`."""


class Total(Event):
    """A reply to `GET /v1/programs/{program_id}`. A 404 is recorded with `service_us` 0."""

    sent_at: float
    service_us: int
    open_call_count: int = 0
    """`service_us` includes the grants of those calls, which the history can lack."""


AnyEvent = Submitted | Pending | Result | Streamed | Failure | Abandoned | Total
AnyRecord = Bounds | ProvedBounds | Outage | Stall | AnyEvent


def compute_digest(text: str) -> str:
    return xxh3_64_hexdigest(text.encode())


class HistoryWriter:
    """Writes records to `path` through a buffer, replacing an existing file."""

    def __init__(self, path: Path) -> None:
        try:
            path.parent.mkdir(parents=True, exist_ok=True)
            self._file = path.open("wb", buffering=1 << 18)
        except OSError as error:
            raise ConfigError(f"cannot write history file {path}: {error}") from error
        self._encode = msgspec.json.Encoder().encode

    def write(self, record: AnyRecord) -> None:
        self._file.write(self._encode(record) + b"\n")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._file.close()


def read_history(path: Path) -> Iterator[AnyRecord]:
    decode = msgspec.json.Decoder(AnyRecord).decode
    return read_json_lines(path, "history", decode, skips_truncated_line=True)
