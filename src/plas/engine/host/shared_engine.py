"""An engine that runs the attempts of several shards, each under the lease of its own shard."""

import math

from msgspec.structs import replace

from plas.engine.host.group import EngineGroup, build_empty_result
from plas.engine.interface import PromptCounter, ShareableEngine
from plas.protocol.engines import (
    Abort,
    CountPrompt,
    Dispatch,
    EngineCommand,
    EngineReport,
    Finished,
    Grant,
    LoadContext,
    Progress,
    ReturnCalls,
    SetService,
    Stream,
    Work,
)


class SharedEngine:
    """Each shard's group uses `engine` through its own view. Times can arrive out of order."""

    def __init__(self, engine: ShareableEngine, now: float) -> None:
        self.engine = engine
        self.views: dict[EngineGroup, EngineView] = {}
        self.views_by_attempt: dict[int, EngineView] = {}
        """By the ID of each unfinished attempt."""
        self._time = now

    def add_view(self, group: EngineGroup) -> "EngineView":
        view = self.views[group] = EngineView(self, group)
        self.views_by_attempt |= dict.fromkeys(group.list_running_ids(view.spec.engine), view)
        return view

    def remove_view(self, group: EngineGroup) -> None:
        view = self.views.pop(group)
        self.views_by_attempt = {k: v for k, v in self.views_by_attempt.items() if v is not view}

    def apply_leases(self, now: float) -> float:
        """Suspend the attempts whose lease ends before `now`, and return the engine's time.

        That time can exceed `now`, because each group catches up by itself.
        """
        while True:
            views = (view for view in self.views.values() if not view.is_suspended)
            first = min(views, key=lambda view: view.group.lease_expires_at, default=None)
            if first is None or first.group.lease_expires_at >= now:
                self._time = max(self._time, now)
                return self._time
            first.is_suspended = True
            self._time = max(self._time, first.group.lease_expires_at)
            self.apply_suspensions()

    def apply_suspensions(self) -> None:
        if all(view.is_suspended for view in self.views.values()):
            self.engine.suspend(self._time)
            return
        attempt_ids = {item for item, view in self.views_by_attempt.items() if view.is_suspended}
        self.engine.set_suspended_attempts(attempt_ids, self._time)
        self.engine.resume(self._time)

    def route_reports(self) -> None:
        """Pass each report about an attempt to its group, and any other report to all groups."""
        for report in self.engine.reports:
            if not isinstance(report, Work):
                for view in self.views.values():
                    view.reports.append(report)
            elif (owner := self.views_by_attempt.get(report.attempt_id)) is not None:
                owner.reports.append(report)
                if isinstance(report, Finished):
                    del self.views_by_attempt[report.attempt_id]
        self.engine.reports.clear()
        for group, view in self.views.items():
            view.spec = self.engine.spec
            group.collect_reports(view)

    def dissolve(self, now: float) -> None:
        """Give the engine itself to the group of the only remaining view."""
        now = self.apply_leases(now)
        self.apply_suspensions()
        self.engine.set_suspended_attempts(set(), now)
        self.route_reports()
        [group] = self.views
        group.replace_engine(self.engine)


class EngineView:
    """The `Engine` of one group. It shows and controls only the attempts of that group."""

    def __init__(self, shared: SharedEngine, group: EngineGroup) -> None:
        self.spec = shared.engine.spec
        self.reports: list[EngineReport] = []
        self.group = group
        self.is_suspended = group.is_suspended
        self._shared = shared
        self._engine = shared.engine

    @property
    def next_event_at(self) -> float:
        return math.inf if self.is_suspended else self._engine.next_event_at

    def handle_command(self, command: EngineCommand, now: float) -> None:
        shared = self._shared
        now = shared.apply_leases(now)
        if isinstance(command, Dispatch):
            self._start_attempt(command, now)
        elif isinstance(command, ReturnCalls):
            ids = shared.views_by_attempt if command.attempt_ids is None else command.attempt_ids
            own_ids = [item for item in ids if self._owns(item)]
            self._engine.handle_command(replace(command, attempt_ids=own_ids), now)
        elif not isinstance(command, Abort | Grant | SetService | Stream | LoadContext) or (
            self._owns(command.attempt_id)
        ):
            self._engine.handle_command(command, now)
        shared.route_reports()

    def count_prompt(self, command: CountPrompt) -> None:
        if isinstance(self._engine, PromptCounter):
            self._engine.count_prompt(command)

    def advance(self, now: float) -> None:
        self._engine.advance(self._shared.apply_leases(now))
        self._shared.route_reports()

    def report_progress(self, now: float, min_interval_s: float, streaming_only: bool) -> None:
        self._engine.report_progress(self._shared.apply_leases(now), min_interval_s, streaming_only)
        self._shared.route_reports()

    def snapshot_attempts(self, now: float) -> list[Progress]:
        """Report the other attempts as usual, because the engine counts their output as sent."""
        attempts = self._engine.snapshot_attempts(self._shared.apply_leases(now))
        own_attempts = [item for item in attempts if self._owns(item.attempt_id)]
        self._engine.reports.extend(item for item in attempts if not self._owns(item.attempt_id))
        self._shared.route_reports()
        return own_attempts

    def get_work(self, now: float) -> list[Work]:
        work = self._engine.get_work(self._shared.apply_leases(now))
        self._shared.route_reports()
        return [item for item in work if self._owns(item.attempt_id)]

    def suspend(self, now: float) -> None:
        self._set_suspended(True, now)

    def resume(self, now: float) -> None:
        self._set_suspended(False, now)

    def _owns(self, attempt_id: int) -> bool:
        return self._shared.views_by_attempt.get(attempt_id) is self

    def _start_attempt(self, dispatch: Dispatch, now: float) -> None:
        shared = self._shared
        if shared.views_by_attempt.setdefault(dispatch.attempt_id, self) is not self:
            reason = "an attempt of another shard has the same ID"
            self.reports.append(build_empty_result(dispatch, "aborted", reason))
            return
        self._engine.handle_command(dispatch, now)
        if self.is_suspended:
            shared.apply_suspensions()

    def _set_suspended(self, is_suspended: bool, now: float) -> None:
        self._shared.apply_leases(now)
        self.is_suspended = is_suspended
        self._shared.apply_suspensions()
        self._shared.route_reports()
