"""Restarts the background tasks of a node after an exception."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from typing import Any

from plas.protocol.failures import Unit, record_failure
from plas.runtime.config import ConfigError

MIN_RESTART_DELAY_S, MAX_RESTART_DELAY_S = 0.1, 8.0
STABLE_RUN_S = 60.0
"""A failure this many wall seconds after the previous one has the shortest delay again."""


class Backoff:
    """The delay before a failed unit starts again, which doubles with each failure."""

    def __init__(self) -> None:
        self._delay_s = 0.0
        self._failed_at = -math.inf

    def record_failure(self) -> float:
        """Return the delay in wall seconds."""
        previous_at, self._failed_at = self._failed_at, time.monotonic()
        is_repeat = self._failed_at - previous_at < STABLE_RUN_S
        doubled_s = min(2 * self._delay_s, MAX_RESTART_DELAY_S)
        self._delay_s = doubled_s if is_repeat else MIN_RESTART_DELAY_S
        return self._delay_s

    def is_waiting(self) -> bool:
        return time.monotonic() < self._failed_at + self._delay_s


async def supervise_task(
    run: Callable[[], Awaitable[None]],
    unit: Unit = "task",
    subject: str = "a background task",
    fatal_types: tuple[type[Exception], ...] = (ConfigError,),
) -> None:
    """Await `run()` until it returns, and again after each exception but those of `fatal_types`."""
    backoff = Backoff()
    while True:
        try:
            return await run()
        except Exception as error:
            if ExceptionGroup(subject, [error]).subgroup(fatal_types):
                raise
            record_failure(unit, subject, error)
            if (task := asyncio.current_task()) is not None and task.cancelling():
                raise asyncio.CancelledError from None  # `error` has replaced the cancellation.
        await asyncio.sleep(backoff.record_failure())


def start_background_task(run: Callable[[], Awaitable[None]]) -> asyncio.Task[None]:
    """Supervise `run` in a task whose result nobody reads, so that no exception ends it."""
    return asyncio.create_task(supervise_task(run, fatal_types=()))


def report_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """Count the exception of a callback or of an unsupervised task. A network's error is no bug."""
    if (error := context.get("exception")) is None or isinstance(error, OSError):
        loop.default_exception_handler(context)
    else:
        record_failure("task", "a callback of the event loop", error)
