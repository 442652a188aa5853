"""Keeps an exception of one server's engine out of the state that the host's engines share."""

import math
from collections.abc import Callable
from typing import TypeVar

from plas.engine.interface import PromptCounter, ShareableEngine
from plas.protocol.engines import CountPrompt, EngineCommand, Progress, Work

T = TypeVar("T")


class GuardedEngine:
    """After its first exception, `engine` is never called again, and has no further reports.

    `on_failure` gets the exception, and the engine's driver must remove it from the host.
    """

    def __init__(self, engine: ShareableEngine, on_failure: Callable[[Exception], None]) -> None:
        self.inner = engine
        self.spec, self.reports = engine.spec, engine.reports
        self._on_failure = on_failure
        self._has_failed = False

    @property
    def next_event_at(self) -> float:
        return math.inf if self._has_failed else self.inner.next_event_at

    def call_method(self, method: Callable[..., T], *arguments: object) -> T | None:
        """Return the result of `method`, which changes the engine, or None after a failure."""
        if self._has_failed:
            return None
        try:
            result = method(*arguments)
        except Exception as error:
            self._has_failed = True
            self._on_failure(error)
            self.reports = []  # The new ones can describe a half-applied change.
            return None
        self.spec = self.inner.spec
        return result

    def handle_command(self, command: EngineCommand, now: float) -> None:
        self.call_method(self.inner.handle_command, command, now)

    def advance(self, now: float) -> None:
        self.call_method(self.inner.advance, now)

    def report_progress(self, now: float, min_interval_s: float, streaming_only: bool) -> None:
        self.call_method(self.inner.report_progress, now, min_interval_s, streaming_only)

    def snapshot_attempts(self, now: float) -> list[Progress]:
        return self.call_method(self.inner.snapshot_attempts, now) or []

    def get_work(self, now: float) -> list[Work]:
        return self.call_method(self.inner.get_work, now) or []

    def suspend(self, now: float) -> None:
        self.call_method(self.inner.suspend, now)

    def resume(self, now: float) -> None:
        self.call_method(self.inner.resume, now)

    def set_suspended_attempts(self, attempt_ids: set[int], now: float) -> None:
        self.call_method(self.inner.set_suspended_attempts, attempt_ids, now)

    def count_prompt(self, command: CountPrompt) -> None:
        assert isinstance(self.inner, PromptCounter)
        self.call_method(self.inner.count_prompt, command)
