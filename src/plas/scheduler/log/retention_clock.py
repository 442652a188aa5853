"""The clock of a shard's retention. It runs only while a client could read a result."""

from plas.scheduler.log.replay import Replay
from plas.scheduler.state.records import Outages

MAX_TICK_S = 1.0
"""A longer interval between two ticks is a pause of the scheduler."""


class RetentionClock:
    """Times are wall seconds. The clock is logged, so it depends on no machine's Unix time."""

    def __init__(self, replay: Replay, unix_time_s: float, time_scale: float) -> None:
        self.legacy_outages: Outages = replay.shard.legacy_outages if replay.shard else ()
        """Rows of store schemas before 15 have Unix times, from which these are omitted."""
        self.uptime_s = unix_time_s if replay.uptime_s is None else replay.uptime_s
        if replay.uptime_s is None and replay.has_commits:
            time_scale = (replay.shard and replay.shard.time_scale) or time_scale
            # Every retention period restarts if that time is unknown. A log from before 0.3.0 lacks
            # `written_at`, and one of 0.3.0 can have it in another `time_scale`.
            stopped_at = (replay.written_at or 0.0) / time_scale
            self.legacy_outages += ((stopped_at if stopped_at <= unix_time_s else 0, unix_time_s),)

    def advance(self, elapsed_s: float) -> None:
        self.uptime_s += min(elapsed_s, MAX_TICK_S)

    def compute_row_cutoff(self, retention_s: float) -> float:
        """Return the `updated_at` below which a stored program has expired."""
        cutoff = self.uptime_s - retention_s
        for start, end in reversed(self.legacy_outages):
            if end > cutoff:
                cutoff -= end - start
        return cutoff
