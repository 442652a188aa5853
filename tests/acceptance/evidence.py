"""Loads the recorded exchanges, the ledgers and the faults, and groups them by program."""

import json
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from tests.acceptance.recorder import Exchange

FINAL_STATUSES = ("completed", "cancelled", "failed")
COMPATIBLE_OPERATIONS = ("chat", "responses", "messages")
SUBMISSIONS = ("put", *COMPATIBLE_OPERATIONS)
Json = dict[str, Any]


@dataclass
class Environment:
    bounds: Json
    """The response of `GET /v1/cluster`."""
    faults: list[Json]
    retention_s: float | None
    clock_skew_s: float
    is_upgrade: bool
    """Whether an earlier release served the start of the run."""

    def measure_outage_s(self, start: float, end: float) -> float:
        total_s = 0.0
        for fault in sorted(self.faults, key=lambda fault: fault["started_at"]):
            overlap_end = min(end, fault["ended_at"])
            total_s += max(0.0, overlap_end - max(start, fault["started_at"]))
            start = max(start, overlap_end)
        return total_s

    def has_engine_fault(self, engine: str, start: float, end: float) -> bool:
        """Return whether the engine's host failed, or had not yet reattached, in that interval."""
        return any(
            engine.split("/")[0] in fault["engine_hosts"]
            and fault["started_at"] <= end
            and fault["ended_at"] + 1 >= start
            for fault in self.faults
        )


@dataclass
class ProgramEvidence:
    exchanges: list[Exchange] = field(default_factory=list)
    """In the order of their ends."""
    attempts: dict[str, dict[int, list[Json]]] = field(default_factory=dict)
    """Ledger lines by call ID and attempt number."""

    def select_exchanges(self, *operations: str, statuses: Any = (200, 202)) -> list[Exchange]:
        return [e for e in self.exchanges if e.operation in operations and e.status in statuses]

    def iterate_call_views(self) -> Iterator[tuple[Exchange, Json]]:
        """Yield every call object of the native API that the client received."""
        for exchange in self.exchanges:
            if exchange.status not in (200, 202):
                continue
            if exchange.operation in ("put", "get", "cancel"):
                yield exchange, exchange.body
            for call in exchange.body.get("results") or exchange.body.get("open_calls") or ():
                yield exchange, call

    def collect_results(self) -> dict[str, Json]:
        views = self.iterate_call_views()
        return {call["call_id"]: call for _, call in views if call["status"] in FINAL_STATUSES}

    def collect_admissions(self) -> dict[str, Exchange]:
        """Return the first successful submission of each call."""
        return {e.call_id: e for e in reversed(self.select_exchanges(*SUBMISSIONS))}

    def sum_work_us(self, until: float) -> int:
        return sum(
            max((line["service_us"] for line in lines if line["time_unix_s"] <= until), default=0)
            for attempts in self.attempts.values()
            for lines in attempts.values()
        )


def read_json_lines(path: Path) -> Iterator[Json]:
    with path.open() as file:
        yield from (json.loads(line) for line in file if line.endswith("\n"))


def load_programs(
    directory: Path, ledger_directory: Path, clock_jump_s: float
) -> dict[tuple[str, str], ProgramEvidence]:
    """`clock_jump_s` exceeds the run's length, and is subtracted from ledger times that have it."""
    programs: dict[tuple[str, str], ProgramEvidence] = defaultdict(ProgramEvidence)
    started_at = None
    for record in read_json_lines(directory / "exchanges.jsonl"):
        programs[record["tenant"], record["program_id"]].exchanges.append(Exchange(**record))
        started_at = started_at or record["sent_at"]
    for path in ledger_directory.rglob("*.jsonl"):
        for line in read_json_lines(path):
            if clock_jump_s and line["time_unix_s"] > started_at + clock_jump_s:
                line["time_unix_s"] -= clock_jump_s
            attempts = programs[line["tenant"], line["program_id"]].attempts
            attempts.setdefault(line["call_id"], {}).setdefault(line["attempt"], []).append(line)
    return programs
