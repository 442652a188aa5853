"""Lets concurrent callers share a probe, which starts only after each of them has asked for it."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

DELAY_PER_PROBE_S = 0.05
"""Wall seconds. A probe waits for the running ones, but for at most this long for each of them."""

_ResultT = TypeVar("_ResultT")


class SharedProbe(Generic[_ResultT]):
    """`send_probe` must have a timeout and return its errors, because it outlives its callers."""

    def __init__(self, send_probe: Callable[[], Awaitable[_ResultT]]) -> None:
        self._send_probe = send_probe
        self._tasks: set[asyncio.Task[_ResultT]] = set()
        self._delayed_task: asyncio.Task[_ResultT] | None = None

    async def fetch_result(self) -> _ResultT:
        return await asyncio.shield(self.start_probe())

    def start_probe(self) -> asyncio.Task[_ResultT]:
        """Other callers can share the task, so it must not be cancelled."""
        if (task := self._delayed_task) is None:
            task = asyncio.create_task(self._run_probe(self._tasks.copy()))
            if self._tasks:
                self._delayed_task = task
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
        return task

    async def _run_probe(self, earlier_tasks: set[asyncio.Task[_ResultT]]) -> _ResultT:
        if earlier_tasks:
            await asyncio.wait(earlier_tasks, timeout=DELAY_PER_PROBE_S * len(earlier_tasks))
            self._delayed_task = None
        return await self._send_probe()
