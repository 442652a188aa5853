"""Detects the intervals in which a shard could serve no client."""

import math

from plas.scheduler.core.commits import CommitQueue

# In wall seconds: a longer commit restarts the retention period of the programs in memory.
STALLED_COMMIT_S = 1.0
# So does a longer interval between two ticks, in which no client could read a result.
STALLED_TICK_S = 3.0


class StallDetector:
    def __init__(self, commits: CommitQueue, time_scale: float) -> None:
        self.stalled_at = -math.inf
        """The latest model time at which a commit or the driver was stalled."""
        self._commits = commits
        self._time_scale = time_scale

    def tick(self, elapsed_wall_s: float, now: float) -> None:
        """Other shards can fill the driver's pipeline, so that the open transaction stalls too."""
        transaction, in_flight = self._commits.transaction, self._commits.in_flight
        if transaction.programs and not transaction.started_at:
            transaction.started_at = now  # The start of its commit replaces this.
        started_at = (in_flight[0] if in_flight else transaction).started_at or now
        is_commit_stalled = now - started_at > STALLED_COMMIT_S * self._time_scale
        if is_commit_stalled or elapsed_wall_s > STALLED_TICK_S:
            self.stalled_at = now
