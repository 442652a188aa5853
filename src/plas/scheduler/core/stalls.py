"""Detects the intervals in which a shard's owner could serve no client."""

import math

from plas.scheduler.core.commits import CommitQueue
from plas.scheduler.core.outages import OutageHistory

# In wall seconds: a longer commit restarts the retention period of the programs in memory.
STALLED_COMMIT_S = 1.0
# So does a longer interval between two ticks, in which no client could read a result.
STALLED_TICK_S = 3.0


class StallDetector:
    def __init__(self, commits: CommitQueue, outages: OutageHistory, time_scale: float) -> None:
        self.stalled_at = -math.inf
        """The latest model time at which a commit or the driver was stalled."""
        self._commits = commits
        self._outages = outages
        self._time_scale = time_scale
        self._committed_at = -math.inf

    def record_commit_end(self, now: float) -> None:
        self._committed_at = now

    def tick(self, elapsed_wall_s: float, now: float) -> None:
        """Other shards can fill the driver's pipeline, so that the open transaction stalls too."""
        transaction, in_flight = self._commits.transaction, self._commits.in_flight
        if self._commits.needs_commit() and not transaction.started_at:
            transaction.started_at = now  # The start of its commit replaces this.
        started_at = (in_flight[0] if in_flight else transaction).started_at or now
        wall_time = now / self._time_scale
        if now - started_at > STALLED_COMMIT_S * self._time_scale:
            self.stalled_at = now
            # Each commit counts as service, so that retention advances on a slow store.
            progressed_at = max(started_at, self._committed_at) / self._time_scale
            self._outages.record_outage(progressed_at + STALLED_COMMIT_S, wall_time)
        if elapsed_wall_s > STALLED_TICK_S:
            self.stalled_at = now
            self._outages.record_outage(wall_time - elapsed_wall_s, wall_time)
