"""Limits the CPU time of one event. See journal/event-budgets.md."""

import time

BUDGET_S = 0.015
"""An event has up to four budgets, and each can be exceeded by one item."""


class CpuBudget:
    """Work checks `is_spent` after each item, and continues in a later event."""

    def __init__(self) -> None:
        self._started_s = time.thread_time()

    def measure_used_s(self) -> float:
        return time.thread_time() - self._started_s

    def is_spent(self) -> bool:
        return time.thread_time() - self._started_s > BUDGET_S
