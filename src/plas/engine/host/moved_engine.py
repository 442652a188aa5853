"""An engine that has moved to another shard before the attempts of its former shard have ended."""

import math
from typing import TYPE_CHECKING

from plas.engine.interface import Engine
from plas.protocol.engines import Dispatch, EngineCommand, EngineReport, Progress, Work

if TYPE_CHECKING:
    from plas.engine.host.group import EngineGroup

SUSPENSION_TIMEOUT_S = 30.0
"""Wall seconds for which the former shard's attempts wait for a lease of the engine's new shard."""


class MovedEngine:
    """The `Engine` that replaces `engine` in `source` until its drain ends.

    `destination` advances and suspends `engine`, and passes on the reports of `source`'s attempts.
    """

    next_event_at = math.inf

    def __init__(self, engine: Engine, source: "EngineGroup", destination: "EngineGroup") -> None:
        self.spec = engine.spec
        self.reports: list[EngineReport] = []
        self.engine = engine
        self.source = source
        self.destination = destination
        self._is_awaiting_lease = False
        self.attempt_ids = {
            attempt_id
            for attempt_id, dispatch in source.dispatches.items()
            if dispatch.engine == engine.spec.engine
        }

    def take_reports(self) -> None:
        """Move the reports of `attempt_ids` from `engine.reports` to `reports`."""
        reports = self.engine.reports.copy()
        self.engine.reports.clear()
        for report in reports:
            is_own = isinstance(report, Work) and report.attempt_id in self.attempt_ids
            (self.reports if is_own else self.engine.reports).append(report)

    def enforce_leases(self, now: float) -> None:
        """Abort the attempts if necessary, because an engine can only be suspended as a whole.

        An outage of both shards needs no abort. The requests of a real server outlast a lease
        anyway, and their grants cover them.
        """
        source, destination = self.source, self.destination
        source.advance(now)
        destination.advance(now)
        is_stalled = destination.measure_suspension_s(now) > SUSPENSION_TIMEOUT_S
        needs_lease = source.is_suspended and not self.spec.is_server
        if (is_stalled and source.has_stable_lease(now)) or (
            needs_lease and destination.has_stable_lease(now)
        ):
            source.abort_attempts(self.spec.engine, now)
        was_awaiting_lease = self._is_awaiting_lease
        self._is_awaiting_lease = needs_lease and not self.attempt_ids.isdisjoint(
            source.dispatches.keys() - source.results.keys()
        )
        can_run = not destination.is_suspended or self.engine in destination.drained
        if self._is_awaiting_lease:
            self.engine.suspend(now)  # Repeated, because a new lease of `destination` resumes it.
        elif was_awaiting_lease and can_run:
            self.engine.resume(now)
        destination.collect_reports(self.engine)

    def handle_command(self, command: EngineCommand, now: float) -> None:
        self.destination.advance(now)
        if isinstance(command, Dispatch):
            self.attempt_ids.add(command.attempt_id)
        self.engine.handle_command(command, now)
        self.destination.collect_reports(self.engine)

    def advance(self, now: float) -> None:
        self.destination.advance(now)

    def report_progress(self, now: float, min_interval_s: float, streaming_only: bool) -> None:
        self.destination.advance(now)
        self.engine.report_progress(now, min_interval_s, streaming_only)
        self.destination.collect_reports(self.engine)

    def snapshot_attempts(self, now: float) -> list[Progress]:
        self.destination.advance(now)
        attempts = self.source.snapshot_own_attempts(self.engine, now)
        self.destination.collect_reports(self.engine)
        return attempts

    def get_work(self, now: float) -> list[Work]:
        self.destination.advance(now)
        work = self.engine.get_work(now)
        self.destination.collect_reports(self.engine)
        return work

    def suspend(self, now: float) -> None:
        """`enforce_leases` stops the attempts, because the engine can already be past `now`."""

    def resume(self, now: float) -> None:
        """Only `destination` resumes the engine."""


class EngineMoves:
    """Gives a draining engine to a shard that has none, without a wait for its attempts."""

    def __init__(self, group_by_engine: dict[int, "EngineGroup"]) -> None:
        self.by_index: dict[int, MovedEngine] = {}
        self._group_by_engine = group_by_engine

    def start_move(self, destination: "EngineGroup", now: float) -> Engine | None:
        """Return an engine that the caller adds to `destination`, if any is draining."""
        for index, source in self._group_by_engine.items():
            if index not in source.confirmed_drains or index in self.by_index:
                continue
            source.advance(now)
            engine = source.engines[index]
            if not (source is destination or source.is_suspended or engine.spec.is_guest):
                moved = MovedEngine(engine, source, destination)
                self.by_index[index] = destination.moved_engines[index] = moved
                source.collect_reports(engine)
                source.replace_engine(moved, now)
                return engine
        return None

    def advance_moves(self, now: float) -> None:
        """End each move whose engine has left one of its two shards."""
        for index, moved in list(self.by_index.items()):
            moved.enforce_leases(now)
            source, destination = moved.source, moved.destination
            if moved in source.drained:
                source.drained.remove(moved)
            elif moved.engine in destination.drained:
                destination.drained.remove(moved.engine)
                self._group_by_engine[index] = source
                source.replace_engine(moved.engine, now)
            else:
                continue
            del self.by_index[index], destination.moved_engines[index]

    def fail_engine(self, index: int, reason: str) -> None:
        """Remove a failed engine from its former shard, if that still has it."""
        if (moved := self.by_index.pop(index, None)) is not None:
            moved.take_reports()
            del moved.destination.moved_engines[index]
            if moved in moved.source.drained:
                moved.source.drained.remove(moved)
            else:
                moved.source.fail_engine(index, reason)
