"""The intervals in which a shard had no running owner or no store. Retention omits them."""

from plas.scheduler.log.replay import Replay

MAX_OUTAGE_COUNT = 32


class OutageHistory:
    """Times are wall seconds on the owner's clock, which starts at Unix time."""

    def __init__(self) -> None:
        self.intervals: tuple[tuple[float, float], ...] = ()
        """The start and end of each outage. They are disjoint and in ascending order."""

    def restore_state(self, replay: Replay, now: float, time_scale: float) -> None:
        """Add the time since the former owner's last commit, including any step of the clock.

        A log from before 0.3.0 lacks that commit's time, so every retention period restarts.
        """
        self.intervals = replay.shard.outages if replay.shard else ()
        time_scale = (replay.shard and replay.shard.time_scale) or time_scale
        self.record_outage((replay.written_at or 0.0) / time_scale, now)

    def record_outage(self, started_at: float, now: float) -> None:
        """Add an outage that lasts until `now`, and discard the times after `now`."""
        started_at = min(started_at, now)
        intervals = [(start, end) for start, end in self.intervals if end < started_at]
        if len(intervals) < len(self.intervals):
            started_at = min(started_at, self.intervals[len(intervals)][0])
        if started_at < now:
            intervals.append((started_at, now))
        if len(intervals) > MAX_OUTAGE_COUNT:
            # The shortest outage moves up to the next one, which makes no expiry earlier.
            durations_s = [end - start for start, end in intervals[:-1]]
            index = durations_s.index(min(durations_s))
            start, end = intervals[index + 1]
            intervals[index : index + 2] = [(start - durations_s[index], end)]
        self.intervals = tuple(intervals)

    def adjust_cutoff(self, cutoff: float) -> float:
        """Return the time since which the shard has served for as long as `cutoff` is ago."""
        for start, end in reversed(self.intervals):
            if end > cutoff:
                cutoff -= end - start
        return cutoff

    def discard_outages(self, ended_before: float) -> None:
        self.intervals = tuple(item for item in self.intervals if item[1] >= ended_before)
