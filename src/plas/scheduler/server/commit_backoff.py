"""Spaces a scheduler's commits further while they queue in the store.

A commit costs the store about the same whatever it holds, and all schedulers of a cell share that
store. See journal/commit-backoff.md.
"""

import math
import statistics
from collections import deque

from plas.store.interface import Batch

MAX_INTERVAL_S = 0.06
CONGESTED_INTERVAL_S = 0.01
RECENT_COMMIT_COUNT = 7
BASE_WINDOW_S = 60.0
"""The shortest commit of one to two such windows counts as one that has not queued."""
TOLERATED_RATIO = 2.0
TOLERATED_DELAY_S = 0.003
GAIN = 3.0
"""The interval, as a multiple of the median delay beyond what is tolerated."""
SMOOTHING = 0.25
EFFICIENT_BYTES = 1 << 20
RESULT_BYTES = 64 << 10
"""The fixed cost of a commit matters little once it has this size, which 16 results count as."""


class CommitBackoff:
    def __init__(self) -> None:
        self.interval_s = 0.0
        self._durations_s: deque[float] = deque(maxlen=RECENT_COMMIT_COUNT)
        self._min_s = self._previous_min_s = math.inf
        self._window_s = 0.0
        self._size_bytes = 0
        """That of the commits since the last update."""

    def record_commit(self, duration_s: float, batches: list[Batch]) -> None:
        self._durations_s.append(duration_s)
        self._min_s = min(self._min_s, duration_s)
        for batch in batches:
            self._size_bytes += batch.measure_bytes() + RESULT_BYTES * len(batch.results)

    def is_congested(self) -> bool:
        return self.interval_s > CONGESTED_INTERVAL_S

    def update_interval(self, elapsed_s: float, is_idle: bool) -> None:
        """Call this once per heartbeat interval. An idle scheduler has nothing to gather."""
        if is_idle:
            self.interval_s = 0.0
        if not self._size_bytes:
            return
        base_s = min(self._min_s, self._previous_min_s)
        delay_s = statistics.median_low(self._durations_s) - TOLERATED_RATIO * base_s
        target_s = min(GAIN * max(delay_s - TOLERATED_DELAY_S, 0.0), MAX_INTERVAL_S)
        self.interval_s += 0.0 if is_idle else SMOOTHING * (target_s - self.interval_s)
        self.interval_s = min(self.interval_s, elapsed_s * EFFICIENT_BYTES / self._size_bytes)
        self._size_bytes = 0
        self._window_s += elapsed_s
        if self._window_s >= BASE_WINDOW_S:
            self._previous_min_s, self._min_s, self._window_s = self._min_s, math.inf, 0.0
