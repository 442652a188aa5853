"""A real server as an engine of a further shard, whose own servers have shorter contexts."""

import math
from typing import TYPE_CHECKING, TypeVar

import msgspec

from plas.protocol.engines import (
    Abort,
    Dispatch,
    EngineCommand,
    EngineReport,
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

    @property
    def next_event_at(self) -> float:
        """The group of the server's own shard advances it, unless that group is suspended."""
        return self._engine.next_event_at if self._engine.is_suspended else math.inf

    def add_report(self, report: Progress | Finished) -> None:
        self.reports.append(self._restore_id(report))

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
