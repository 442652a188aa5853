"""A real server as an engine of a further shard, whose own servers have shorter contexts."""

import math
from collections.abc import Iterable
from typing import TYPE_CHECKING, TypeVar

import msgspec

from plas.engine.adapter.attempt import Attempt
from plas.engine.adapter.status import fill_exclusions
from plas.protocol.engines import (
    Abort,
    Dispatch,
    EngineCommand,
    EngineReport,
    EngineStatus,
    Finished,
    Grant,
    Progress,
    SetService,
    Stream,
    Work,
)

if TYPE_CHECKING:
    from plas.engine.adapter.engine import ServerEngine

ATTEMPT_ID_BITS = 64

_WorkT = TypeVar("_WorkT", bound=Work)


class GuestEngine:
    """An `Engine` whose attempts share the queue, the slots and the health checks of `engine`."""

    def __init__(self, engine: "ServerEngine", index: int) -> None:
        self.spec = msgspec.structs.replace(engine.spec, engine=index, is_guest=True)
        self.reports: list[EngineReport] = []
        self.is_suspended = False
        self._engine = engine
        self._id_offset = index << ATTEMPT_ID_BITS  # Attempt IDs are unique only in a shard.
        self._status = EngineStatus(index, 0, 0, 0)
        self._has_reported_status = False

    @property
    def next_event_at(self) -> float:
        """The group of the server's own shard advances it, unless that group is suspended."""
        return self._engine.next_event_at if self._engine.is_suspended else math.inf

    def add_report(self, report: Progress | Finished) -> None:
        self.reports.append(self._restore_id(report))

    def report_status(self, waiting: Iterable[Attempt], blocked_s: float) -> None:
        """Report a change of the server's exclusions or `blocked_s`, but none of its load."""
        status = EngineStatus(self.spec.engine, 0, 0, 0, blocked_s=blocked_s)
        fill_exclusions(status, self._engine.requests, waiting)
        if status != self._status:
            self._status, self._has_reported_status = status, True
            self.reports.append(status)

    def handle_command(self, command: EngineCommand, now: float) -> None:
        if isinstance(command, Dispatch | Abort | Grant | SetService | Stream):
            attempt_id = command.attempt_id + self._id_offset
            forwarded = msgspec.structs.replace(command, attempt_id=attempt_id)
            if isinstance(command, Dispatch):
                command.prompt_parts = b""  # The host keeps the dispatch until it is acknowledged.
            self._engine.handle_command(forwarded, now)

    def advance(self, now: float) -> None:
        self._engine.advance(now)

    def report_progress(self, now: float, min_interval_s: float, streaming_only: bool) -> None:
        self._engine.report_progress(now, min_interval_s, streaming_only)

    def snapshot_attempts(self, now: float) -> list[Progress]:
        if self._has_reported_status:
            self.reports.append(self._status)
        attempts = self._engine.list_attempts(self.spec.engine)
        return [self._restore_id(item.build_progress(now, from_start=True)) for item in attempts]

    def get_work(self, now: float) -> list[Work]:
        attempts = self._engine.list_attempts(self.spec.engine)
        return [self._restore_id(attempt.build_work(now)) for attempt in attempts]

    def suspend(self, now: float) -> None:
        self.is_suspended = True

    def resume(self, now: float) -> None:
        self.is_suspended = False
        self._engine.advance(now)

    def _restore_id(self, report: _WorkT) -> _WorkT:
        report.attempt_id -= self._id_offset
        return report
