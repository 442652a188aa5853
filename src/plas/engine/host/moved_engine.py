"""An engine that has moved to another shard before the attempts of its former shards have ended."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import TYPE_CHECKING

from plas.engine.interface import Engine, MovableEngine, PromptCounter, is_suspected
from plas.protocol.engines import (
    CountPrompt,
    Dispatch,
    EngineCommand,
    EngineReport,
    Finished,
    Progress,
    Work,
)

if TYPE_CHECKING:
    from plas.engine.host.group import EngineGroup


class EngineView:
    """The `Engine` through which `group` uses a `MovedEngine`. It shows only its own attempts."""

    def __init__(self, moved: "MovedEngine", group: "EngineGroup") -> None:
        self.spec = moved.engine.spec
        self.reports: list[EngineReport] = []
        self.moved = moved
        self.group = group
        self.is_suspended = group.is_suspended
        self.attempt_ids = group.list_running_ids(self.spec.engine)

    @property
    def next_event_at(self) -> float:
        return self.moved.engine.next_event_at

    def handle_command(self, command: EngineCommand, now: float) -> None:
        with self.moved.use_engine(now) as now:
            self.moved.engine.handle_command(command, now)
            if isinstance(command, Dispatch):
                self.attempt_ids.add(command.attempt_id)
                self.moved.apply_suspensions(now)

    def count_prompt(self, command: CountPrompt) -> None:
        if self is self.moved.views[-1] and isinstance(self.moved.engine, PromptCounter):
            self.moved.engine.count_prompt(command)

    def advance(self, now: float) -> None:
        with self.moved.use_engine(now) as now:
            self.moved.engine.advance(now)

    def report_progress(self, now: float, min_interval_s: float, streaming_only: bool) -> None:
        with self.moved.use_engine(now) as now:
            self.moved.engine.report_progress(now, min_interval_s, streaming_only)

    def snapshot_attempts(self, now: float) -> list[Progress]:
        """Report the other attempts as usual, because the engine counts their output as sent."""
        engine, own_ids = self.moved.engine, self.attempt_ids
        with self.moved.use_engine(now) as now:
            attempts = engine.snapshot_attempts(now)
            engine.reports.extend(item for item in attempts if item.attempt_id not in own_ids)
        return [item for item in attempts if item.attempt_id in own_ids]

    def get_work(self, now: float) -> list[Work]:
        with self.moved.use_engine(now) as now:
            work = self.moved.engine.get_work(now)
        return [item for item in work if item.attempt_id in self.attempt_ids]

    def suspend(self, now: float) -> None:
        with self.moved.use_engine(now) as now:
            self.is_suspended = True
            self.moved.apply_suspensions(now)

    def resume(self, now: float) -> None:
        with self.moved.use_engine(now) as now:
            self.is_suspended = False
            self.moved.apply_suspensions(now)


class MovedEngine:
    """Runs each attempt under the lease of its own shard."""

    def __init__(self, engine: MovableEngine, now: float) -> None:
        self.engine = engine
        self.views: list[EngineView] = []
        """The last one is that of the current shard. The others are draining."""
        self._used_at = now

    def add_view(self, group: "EngineGroup") -> EngineView:
        self.views.append(view := EngineView(self, group))
        group.moved_engines[view.spec.engine] = self
        return view

    def remove_view(self, view: EngineView) -> None:
        self.views.remove(view)
        del view.group.moved_engines[view.spec.engine]

    def find_view(self, attempt_id: int) -> EngineView | None:
        return next((view for view in self.views if attempt_id in view.attempt_ids), None)

    @contextmanager
    def use_engine(self, now: float) -> Iterator[float]:
        """Apply the leases that end before `now`, yield the engine's time, and route its reports.

        That time can exceed `now`, because each group catches up by itself.
        """
        for view in sorted(self.views, key=lambda view: view.group.lease_expires_at):
            if view.group.lease_expires_at < now and not view.is_suspended:
                view.is_suspended = True
                self.apply_suspensions(max(self._used_at, view.group.lease_expires_at))
        self._used_at = max(self._used_at, now)
        yield self._used_at
        self.route_reports()

    def apply_suspensions(self, now: float) -> None:
        if all(view.is_suspended for view in self.views):
            self.engine.suspend(now)
            return
        attempt_ids = {
            item for view in self.views if view.is_suspended for item in view.attempt_ids
        }
        self.engine.set_suspended_attempts(attempt_ids, now)
        self.engine.resume(now)

    def route_reports(self) -> None:
        """Pass each report to the group of its attempt, or else to that of the current shard."""
        for report in self.engine.reports:
            view = self.find_view(report.attempt_id) if isinstance(report, Work) else None
            (view or self.views[-1]).reports.append(report)
            if view is not None and isinstance(report, Finished):
                view.attempt_ids.remove(report.attempt_id)
        self.engine.reports.clear()
        for view in self.views:
            view.spec = self.engine.spec
            view.group.collect_reports(view)


class EngineMoves:
    """Gives a draining engine to a shard that has none, without a wait for its attempts."""

    def __init__(self, group_by_engine: dict[int, "EngineGroup"]) -> None:
        self.by_index: dict[int, MovedEngine] = {}
        self._group_by_engine = group_by_engine

    def move_engine(self, destination: "EngineGroup", now: float) -> Engine | None:
        """Add an engine to `destination` and return it, if any is draining."""
        for index, source in self._group_by_engine.items():
            if index not in source.confirmed_drains:
                continue
            source.advance(now)
            moved = self.by_index.get(index)
            engine = moved.engine if moved else source.engines[index]
            if source.is_suspended or is_suspected(engine) or not isinstance(engine, MovableEngine):
                continue
            source.collect_reports(engine)
            self._group_by_engine[index] = destination
            if index in destination.engines:
                if moved is not None:
                    moved.views.sort(key=lambda view: view.group is destination)
                destination.cancel_drain(index, now)
                return engine
            if moved is None:
                moved = self.by_index[index] = MovedEngine(engine, now)
                source.replace_engine(engine, moved.add_view(source))
            destination.add_engine(moved.add_view(destination), now)
            return engine
        return None

    def advance_moves(self, now: float) -> None:
        """Remove the drained views. A move ends when one view remains."""
        for index, moved in list(self.by_index.items()):
            for view in moved.views.copy():
                view.group.advance(now)
                if view in view.group.drained and len(moved.views) > 1:
                    view.suspend(now)
                    view.group.drained.remove(view)
                    moved.remove_view(view)
            self._group_by_engine[index] = moved.views[-1].group
            if len(moved.views) == 1:
                moved.engine.set_suspended_attempts(set(), now)
                if moved.views[0] in moved.views[0].group.drained:
                    moved.engine.resume(now)
                self._end_move(index)

    def fail_engine(self, index: int, reason: str) -> None:
        """Remove a failed engine from its former shards, if it has any."""
        if (moved := self.by_index.get(index)) is None:
            return
        moved.route_reports()
        for view in moved.views[:-1]:
            moved.remove_view(view)
            view.group.discard_engine(view, reason)
        self._end_move(index)

    def _end_move(self, index: int) -> None:
        moved = self.by_index.pop(index)
        [view] = moved.views
        moved.remove_view(view)
        view.group.replace_engine(view, moved.engine)
