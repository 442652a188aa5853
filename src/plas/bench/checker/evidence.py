"""Histories and ledgers, grouped by program, call and attempt."""

import math
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec

from plas.bench.checker.configured_bound import ConfiguredBound
from plas.bench.files import read_json_lines
from plas.bench.history import (
    Abandoned,
    AnyEvent,
    AnyRecord,
    Bounds,
    Failure,
    Outage,
    Pending,
    ProvedBounds,
    Result,
    Stall,
    Streamed,
    Submitted,
    Total,
    read_history,
)
from plas.runtime.config import ConfigError

LEDGER_INTERVAL_S = 1.0
"""A ledger line can be written this many wall seconds after the work that it records."""
MAX_ADMISSION_WAIT_S = 280.0
"""The most wall seconds for which a gateway holds a batch program's request before an answer."""


class LedgerLine(msgspec.Struct, gc=False):
    """The documented ledger format, declared apart from its writer so that a change is noticed."""

    tenant: str
    program_id: str
    call_id: str
    attempt: int
    engine: str
    time_unix_s: float
    decode_tokens: int
    service_us: int
    waited_s: float = 0.0
    unreported_us: int = 0
    is_returned: bool = False
    ceiling_us: int = 0


class WorkSample(msgspec.Struct, gc=False):
    at: float
    service_us: int
    decode_tokens: int
    waited_s: float
    """Model seconds from the last token to `at`."""


class AttemptLog(msgspec.Struct, gc=False):
    """The work of one attempt on one engine, in the order in which it was written."""

    number: int
    engine: str
    samples: list[WorkSample] = []

    def get_service_us(self, until: float = float("inf")) -> int:
        return max((sample.service_us for sample in self.samples if sample.at <= until), default=0)


class CallLog(msgspec.Struct, gc=False):
    """Each list of events is in time order."""

    call_id: str
    submissions: list[Submitted] = []
    pendings: list[Pending] = []
    results: list[Result] = []
    streams: list[Streamed] = []
    failures: list[Failure] = []
    attempts: list[AttemptLog] = []
    unreported_us: dict[int, int] = {}
    """By attempt number, the most work that a real server has not reported."""
    returned_numbers: tuple[int, ...] = ()
    """The attempts that an adapter has given back to the shard."""
    ceilings_us: dict[int, int] = {}
    """By the number of each attempt on a real server, its highest `LedgerLine.ceiling_us`."""
    abandoned_at: float | None = None

    def find_submitted_at(self) -> float | None:
        """Return the time of the first submission after the last error reply."""
        failed_at = self.failures[-1].at if self.failures else -math.inf
        return next((item.at for item in self.submissions if item.at >= failed_at), None)

    def find_earliest_admission(self) -> float:
        """Return a time before which the call cannot have been admitted."""
        replied_at = min((item.at for item in (*self.pendings, *self.results)), default=math.inf)
        failed_at = max((item.at for item in self.failures if item.at < replied_at), default=0.0)
        times = [item.at for item in self.submissions]
        return next((at for at in times if at >= failed_at), min(times, default=0.0))

    def can_be_admitted(self) -> bool:
        """Return False if the replies show that the call was only ever rejected."""
        is_resubmitted = self.find_submitted_at() is not None
        return bool(self.pendings or self.results or not self.failures or is_resubmitted)

    def is_abandoned(self) -> bool:
        """Return whether the client stopped waiting, and no reply came later."""
        replies = (*self.pendings, *self.results, *self.failures)
        abandoned_at = self.abandoned_at
        return abandoned_at is not None and all(reply.at <= abandoned_at for reply in replies)

    def get_acknowledged_at(self) -> float | None:
        """Return when a client first received the result."""
        times = [result.at for result in self.results[:1]]
        times += [stream.at for stream in self.streams if stream.is_complete]
        return min(times, default=None)

    def count_attempts(self) -> int:
        numbers = [attempt.number for attempt in self.attempts]
        numbers += (result.attempt_count for result in self.results)
        return max([0, *numbers, *self.ceilings_us])

    def get_sequence(self) -> int:
        return max((result.sequence for result in self.results), default=0)

    def get_model(self) -> str:
        """Return the model that the first result with one reports, or else ""."""
        return next((result.model for result in self.results if result.model), "")

    def get_requested_model(self) -> str:
        return self.submissions[0].model if self.submissions else ""

    def get_dependencies(self) -> tuple[str, ...]:
        return self.submissions[0].depends_on if self.submissions else ()


class ProgramLog(msgspec.Struct, gc=False):
    tenant: str
    program_id: str
    calls: dict[str, CallLog] = {}
    totals: list[Total] = []

    def get_call(self, call_id: str) -> CallLog:
        call = self.calls.get(call_id)
        if call is None:
            call = self.calls[call_id] = CallLog(call_id)
        return call

    def find_latest_admission(self, submitted_at: float) -> float:
        """Return when a call that was sent at `submitted_at` no longer awaited admission."""
        calls = self.calls.values()
        if not any(item.is_batch for call in calls for item in call.submissions):
            return submitted_at
        times = [item.at for call in calls for item in (*call.pendings[:1], *call.results[:1])]
        times += (item.samples[0].at for call in calls for item in call.attempts)
        return max(submitted_at, min([*times, submitted_at + MAX_ADMISSION_WAIT_S]))


class Violation(msgspec.Struct):
    check: str
    tenant: str
    program_id: str
    call_id: str
    message: str


def build_violation(check: str, program: ProgramLog, call_id: str, message: str) -> Violation:
    return Violation(check, program.tenant, program.program_id, call_id, message)


class Evidence:
    """Everything that was observed in one run of one cluster.

    `max_clock_skew_s` bounds the difference between the clocks of clients and engine hosts.
    """

    def __init__(
        self,
        records: Iterable[AnyRecord],
        ledger_lines: Iterable[LedgerLine] | None = None,
        max_clock_skew_s: float = 0.0,
    ) -> None:
        self.programs: dict[tuple[str, str], ProgramLog] = {}
        self.outages: list[Outage] = []
        self.stalls: list[Stall] = []
        self.proved_bounds: list[ProvedBounds] = []
        self.configured_bound = ConfiguredBound()
        self.has_batch_programs = False
        self.model_names: set[str] = set()
        """The models that results report."""
        self.engine_models: dict[str, Counter[str]] = defaultdict(Counter)
        """By engine of the ledgers, its attempts for each reported or else requested model."""
        self.max_ceiling_us = 0
        """Of all attempts on real servers."""
        self.has_ledger = ledger_lines is not None
        self.max_clock_skew_s = max_clock_skew_s
        bounds = None
        for record in records:
            if isinstance(record, Bounds):
                bounds = record
            elif isinstance(record, ProvedBounds):
                self.proved_bounds.append(record)
            elif isinstance(record, Outage):
                self.outages.append(record)
            elif isinstance(record, Stall):
                self.stalls.append(record)
            else:
                self._add_event(record)
        if bounds is None:
            raise ConfigError("the history has no Bounds record; it must come from `plas replay`")
        self.bounds = bounds
        self.proved_bounds.sort(key=lambda sample: sample.at)
        self.outages.sort(key=lambda outage: outage.started_at)
        for line in ledger_lines or ():
            self._add_ledger_line(line)
        for program in self.programs.values():
            program.totals.sort(key=lambda total: total.sent_at)
            for call in program.calls.values():
                call.submissions.sort(key=lambda submission: submission.at)
                call.pendings.sort(key=lambda pending: pending.at)
                call.results.sort(key=lambda result: result.at)
                call.failures.sort(key=lambda failure: failure.at)
                call.attempts.sort(key=lambda attempt: attempt.number)

    def find_outages(self, start: float, end: float) -> list[Outage]:
        return [
            outage
            for outage in self.outages
            if outage.started_at <= end and outage.ended_at >= start
        ]

    def find_engine_losses(self, start: float, end: float) -> list[Outage]:
        """Return the outages that can have cost an attempt whose engine no ledger line names."""
        return [outage for outage in self.find_outages(start, end) if outage.lost_engine_prefixes]

    def find_engine_outages(self, earlier: AttemptLog, later: AttemptLog) -> list[Outage]:
        """Return the faults that can have cost `earlier` its engine before `later` started."""
        start = earlier.samples[-1].at - LEDGER_INTERVAL_S - self.max_clock_skew_s
        end = later.samples[0].at + self.max_clock_skew_s
        return [
            outage
            for outage in self.find_outages(min(start, end), end)
            if earlier.engine.startswith(outage.lost_engine_prefixes)
        ]

    def measure_outage_s(self, start: float, end: float) -> float:
        """Return for how much of the interval an outage has stopped the service.

        If probes ran, an outage that costs no engine counts only while a probe was stalled.
        """
        unlimited = [Stall(-math.inf, math.inf)]
        intervals = sorted(
            (max(outage.started_at, stall.started_at), min(outage.ended_at, stall.ended_at, end))
            for outage in self.find_outages(start, end)
            for stall in (unlimited if outage.lost_engine_prefixes else self.stalls or unlimited)
        )
        covered_s = 0.0
        for started_at, ended_at in intervals:
            if ended_at > max(started_at, start):
                covered_s += ended_at - max(started_at, start)
                start = ended_at
        return covered_s

    def _add_event(self, event: AnyEvent) -> None:
        key = (event.tenant, event.program_id)
        program = self.programs.get(key)
        if program is None:
            program = self.programs[key] = ProgramLog(*key)
        # Events share the program's strings, which halves the memory of a large history.
        event.tenant, event.program_id = program.tenant, program.program_id
        if isinstance(event, Total):
            program.totals.append(event)
            return
        call = program.get_call(event.call_id)
        if isinstance(event, Result):
            event.model = sys.intern(event.model)
            if event.model:
                self.model_names.add(event.model)
            call.results.append(event)
        elif isinstance(event, Pending):
            call.pendings.append(event)
        elif isinstance(event, Streamed):
            call.streams.append(event)
        elif isinstance(event, Failure):
            call.failures.append(event)
        elif isinstance(event, Abandoned):
            call.abandoned_at = event.at
        else:
            event.model = sys.intern(event.model)
            call.submissions.append(event)
            self.has_batch_programs |= event.is_batch

    def _add_ledger_line(self, line: LedgerLine) -> None:
        models = self.engine_models[line.engine]
        program = self.programs.get((line.tenant, line.program_id))
        if program is None:
            return  # The program's client kept no history.
        call = program.get_call(line.call_id)
        attempts = call.attempts
        if has_new_ceiling := line.ceiling_us > call.ceilings_us.get(line.attempt, 0):
            call.ceilings_us[line.attempt] = line.ceiling_us
            self.max_ceiling_us = max(self.max_ceiling_us, line.ceiling_us)
        if line.unreported_us:
            call.unreported_us[line.attempt] = line.unreported_us
        if line.is_returned:
            call.returned_numbers += (line.attempt,)
        if line.unreported_us or line.is_returned or has_new_ceiling:
            earlier = (item.get_service_us() for item in attempts if item.number == line.attempt)
            if line.service_us <= max(earlier, default=0):
                return
        for attempt in attempts:
            if attempt.number == line.attempt and attempt.engine == line.engine:
                break
        else:
            attempt = AttemptLog(line.attempt, line.engine)
            attempts.append(attempt)
            models[call.get_model() or call.get_requested_model()] += 1
        attempt.samples.append(
            WorkSample(line.time_unix_s, line.service_us, line.decode_tokens, line.waited_s)
        )


def read_ledgers(directories: Iterable[Path]) -> Iterator[LedgerLine]:
    decode = msgspec.json.Decoder(LedgerLine).decode
    read_paths: set[Path] = set()
    for directory in directories:
        paths = sorted(directory.resolve().rglob("*.jsonl"))
        if not paths:
            raise ConfigError(f"ledger directory {directory} has no *.jsonl file")
        new_paths = [path for path in paths if path not in read_paths]
        read_paths.update(paths)
        for path in new_paths:
            yield from read_json_lines(path, "ledger", decode, skips_truncated_line=True)


def load_evidence(
    history_paths: Iterable[Path], ledger_directories: list[Path], max_clock_skew_s: float = 0.0
) -> Evidence:
    records = (record for path in history_paths for record in read_history(path))
    ledger_lines = read_ledgers(ledger_directories) if ledger_directories else None
    return Evidence(records, ledger_lines, max_clock_skew_s)
