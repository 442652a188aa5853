"""A shard's statistics that do not belong to one model. No decision depends on them."""

from collections import OrderedDict

import msgspec

from plas.protocol.statistics import Histogram, is_quota
from plas.scheduler.core.call_recorder import CallRecorder
from plas.scheduler.core.rejection_log import MAX_REJECTED_PROGRAMS, RejectionLog
from plas.scheduler.core.state import Program
from plas.scheduler.pools.statistics import Interval, PoolStatistics

COMMIT_BOUNDS_S = (0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10)


class RejectedProgram(msgspec.Struct, gc=False):
    first_rejected_at: float
    rejection_count: int = 0
    reason: str = ""
    interval: Interval | None = None
    """The interval whose `unadmitted_program_count` includes it."""


class Statistics:
    """`now` is in model seconds, like the shard's clock."""

    def __init__(self, time_scale: float, now: float) -> None:
        self.time_scale = time_scale
        self.commit_count = 0
        self.commit_latency = Histogram.create(COMMIT_BOUNDS_S)
        self.commit_started_at: float | None = None
        """Set while a commit is in flight."""
        self.recorder = CallRecorder(time_scale)
        self.rejection_log = RejectionLog(now / time_scale, MAX_REJECTED_PROGRAMS)
        self._rejected_programs: OrderedDict[int, RejectedProgram] = OrderedDict()
        """By the hash of the program's key. The least recently rejected program is first."""

    def record_rejection(
        self, program: Program, pool: PoolStatistics, reason: str, now: float
    ) -> None:
        """`pool` is that of the model that has rejected the program."""
        rejected = self._pop_rejected_program(program)
        self.rejection_log.add_request(program, reason, rejected is None, now / self.time_scale)
        interval = pool.record_rejection(program, reason, rejected is None, now)
        if rejected is None:
            rejected = RejectedProgram(now)
            if len(self._rejected_programs) >= MAX_REJECTED_PROGRAMS:
                self._rejected_programs.popitem(last=False)
        rejected.rejection_count += 1
        rejected.reason = reason
        self._rejected_programs[hash(program.key)] = rejected
        if not is_quota(reason):
            interval.overload_counts[reason] += 1
            interval.unadmitted_program_count += 1
            rejected.interval = interval

    def was_rejected(self, program: Program) -> bool:
        return hash(program.key) in self._rejected_programs

    def describe_rejections(self, program: Program, now: float) -> str:
        """Return a clause for the error that a program has no admitted call, or an empty string."""
        rejected = self._rejected_programs.get(hash(program.key))
        if rejected is None:
            return ""
        return (
            f"; it was rejected {rejected.rejection_count} times in the last "
            f"{now - rejected.first_rejected_at:.0f} s (reason: {rejected.reason})"
        )

    def record_admission(self, program: Program, pool: PoolStatistics, now: float) -> None:
        """Count a new program, and set its `rejection_count` and `rejected_s`."""
        pool.record_admission(program)
        if (rejected := self._pop_rejected_program(program)) is not None:
            program.rejection_count = rejected.rejection_count
            program.rejected_s = now - rejected.first_rejected_at

    def record_commit_end(self, now: float) -> None:
        assert self.commit_started_at is not None
        self.commit_count += 1
        self.commit_latency.observe((now - self.commit_started_at) / self.time_scale)
        self.commit_started_at = None

    def _pop_rejected_program(self, program: Program) -> RejectedProgram | None:
        rejected = self._rejected_programs.pop(hash(program.key), None)
        if rejected is not None and rejected.interval is not None:
            rejected.interval.unadmitted_program_count -= 1
            rejected.interval = None
        return rejected
