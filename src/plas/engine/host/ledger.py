"""The record of the work that a host's engines did, independent of the schedulers' accounting."""

import time
from collections.abc import Iterable
from pathlib import Path
from urllib.parse import quote

import msgspec

from plas.engine.clock import ModelClock
from plas.engine.host.group import EngineGroup
from plas.protocol.engines import (
    Dispatch,
    EngineSpec,
    Finished,
    HostReport,
    Progress,
    Snapshot,
    Work,
)
from plas.protocol.priority import ABORT_CAUSE, SPARE_CLASSES
from plas.protocol.routing import get_public_id
from plas.runtime.config import ConfigError

LEDGER_INTERVAL_S = 0.5
"""Wall seconds."""

_encoder = msgspec.json.Encoder()


class LedgerEntry(msgspec.Struct, gc=False, omit_defaults=True):
    """Running totals of one attempt."""

    tenant: str
    program_id: str
    call_id: str
    attempt: int
    engine: str
    time_unix_s: float
    prefill_tokens: int
    decode_tokens: int
    service_us: int
    waited_s: float | None = None
    """Model seconds since the last token, if the call is waiting."""
    unreported_us: int = 0
    """At the end of an attempt, the most work that a real server can have done in addition."""
    is_returned: bool = False
    """The adapter has given the call back to its shard."""
    ceiling_us: int = 0
    """On a real server, the highest ceiling dispatched, or requested without `grant_us`."""


def _is_return(dispatch: Dispatch, report: Finished) -> bool:
    """A return is a displacement, or precedes the first token of a full, slow or failed server."""
    if report.outcome in ("completed", "failed", "lost"):
        return False
    if report.outcome == "aborted" and dispatch.priority.get_class() in SPARE_CLASSES:
        return True
    return not report.decode_tokens and report.finish_reason != ABORT_CAUSE


def _get_requested_us(report: Work) -> int:
    """A lost attempt gets a line, even without any service."""
    if isinstance(report, Progress) and report.needs_grant:
        return report.service_us + report.prefill_us
    return int(isinstance(report, Finished) and report.outcome == "lost")


class Ledger:
    """Appends an entry whenever it sees that an attempt's service or ceiling has grown.

    Entries reach the operating system before the methods return, so they survive a crash of the
    process. Each incarnation has its own file, so a torn last line precedes no other line.
    """

    def __init__(self, directory: Path, host: str, incarnation: int, clock: ModelClock) -> None:
        self._clock = clock
        path = directory / f"{quote(host, safe='')}-{incarnation:016x}.jsonl"
        try:
            directory.mkdir(parents=True, exist_ok=True)
            self._file = path.open("ab")
        except OSError as error:
            raise ConfigError(f"cannot open the ledger {path}: {error}") from error
        self.engine_specs: dict[int, EngineSpec] = {}
        self._recorded_us: dict[EngineGroup, dict[int, tuple[int, int]]] = {}
        """The service and the ceiling, by group and attempt ID."""

    def close(self) -> None:
        self._file.close()

    def record_reports(
        self, group: EngineGroup, reports: Iterable[HostReport | Work], now: float
    ) -> None:
        """Call this before `reports` are sent."""
        recorded_us = self._recorded_us.setdefault(group, {})
        # After a pause of this process, the engines catch up only to the end of their lease.
        time_unix_s = time.time() - group.measure_suspension_s(now)
        lag_s = self._clock.get_time() - now
        entries = []
        for report in reports:
            if isinstance(report, Snapshot):
                self.record_reports(group, report.attempts, now)
            elif isinstance(report, Work) and (dispatch := group.dispatches.get(report.attempt_id)):
                earlier_us, ceiling_us = recorded_us.get(report.attempt_id, (0, 0))
                spec = self.engine_specs[report.engine]
                unreported_us, is_returned = 0, False
                if spec.is_server and isinstance(report, Finished):
                    unreported_us = report.unconfirmed_service_us
                    is_returned = _is_return(dispatch, report)
                requested_us = _get_requested_us(report) if spec.is_server else 0
                # A return counts as growth, so that it has exactly one line.
                service_us = report.service_us + unreported_us + is_returned
                if service_us <= earlier_us and requested_us <= ceiling_us:
                    continue
                if spec.is_server:
                    ceiling_us = max(ceiling_us, requested_us, dispatch.ceiling_us)
                recorded_us[report.attempt_id] = (max(service_us, earlier_us), ceiling_us)
                entries.append(
                    LedgerEntry(
                        dispatch.tenant,
                        get_public_id(dispatch.program_id),
                        dispatch.call_id,
                        dispatch.attempt,
                        spec.name,
                        time_unix_s,
                        report.prefill_tokens,
                        report.decode_tokens,
                        report.service_us,
                        report.waited_s + lag_s if report.waited_s else None,
                        unreported_us,
                        is_returned,
                        ceiling_us,
                    )
                )
        if entries:
            self._file.write(_encoder.encode_lines(entries))
            self._file.flush()

    def record_unreported_work(self, group: EngineGroup, now: float) -> None:
        """Record running attempts, and results that no owner has been there to receive."""
        group.advance(now)
        work: list[Work] = []
        for engine in group.engines.values():
            work += engine.get_work(now)
            group.collect_reports(engine)
        self.record_reports(group, [*work, *group.results.values()], now)
        recorded_us = self._recorded_us[group]
        for attempt_id in recorded_us.keys() - group.dispatches.keys():
            del recorded_us[attempt_id]
