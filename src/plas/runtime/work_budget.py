"""Spreads the work of many tasks over the iterations of an event loop."""

import asyncio
from collections import deque


class WorkBudget:
    """Between two iterations, the loop sends its heartbeats and reads its sockets."""

    def __init__(self, max_cost: int) -> None:
        self._max_cost = max_cost
        self._spent_cost = 0
        self._waiters: deque[tuple[int, asyncio.Future[None]]] = deque()

    async def reserve(self, cost: int) -> None:
        """Return in an iteration that has spent less than `max_cost`. `cost` must be positive."""
        if self._spent_cost < self._max_cost:
            self._spend(cost)
        else:
            self._waiters.append((cost, future := asyncio.Future[None]()))
            await future

    def _spend(self, cost: int) -> None:
        if not self._spent_cost:
            asyncio.get_running_loop().call_soon(self._start_iteration)
        self._spent_cost += cost

    def _start_iteration(self) -> None:
        self._spent_cost = 0
        while self._waiters and self._spent_cost < self._max_cost:
            cost, future = self._waiters.popleft()
            if not future.done():
                future.set_result(None)
                self._spend(cost)
