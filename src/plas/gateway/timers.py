"""Coarse timers for timeouts that every request sets and almost none reaches."""

import asyncio
from collections.abc import Callable
from typing import Generic, TypeVar

from plas.runtime.budget import CpuBudget

T = TypeVar("T")

RESOLUTION_S = 0.02


class TimerWheel(Generic[T]):
    """Items that expire within the same `RESOLUTION_S` share one timer of the event loop."""

    def __init__(self, on_expiry: Callable[[T], None]) -> None:
        self._on_expiry = on_expiry
        self._loop = asyncio.get_running_loop()
        self._slots: dict[float, set[T]] = {}

    def add(self, item: T, delay_s: float) -> set[T]:
        """Return the item's slot. Discarding the item from it cancels the timer."""
        index = (self._loop.time() + delay_s) // RESOLUTION_S + 1
        slot = self._slots.get(index)
        if slot is None:
            slot = self._slots[index] = set()
            self._loop.call_at(index * RESOLUTION_S, self._expire_slot, index)
        slot.add(item)
        return slot

    def _expire_slot(self, index: float) -> None:
        self._expire_items(self._slots.pop(index))

    def _expire_items(self, slot: set[T]) -> None:
        budget = CpuBudget()
        while slot:
            if budget.is_spent():
                self._loop.call_soon(self._expire_items, slot)
                return
            try:
                self._on_expiry(slot.pop())
            except Exception as error:
                self._loop.call_exception_handler({"message": "timer failed", "exception": error})
