"""Collects a shard's histograms, rejections and recent activity. No decision depends on them."""

from bisect import bisect_left
from collections import Counter, OrderedDict, deque

import msgspec

from plas.protocol.calls import Call, Counters
from plas.protocol.engines import Finished
from plas.protocol.statistics import (
    CALL_COUNT_BOUNDS,
    CALL_COUNT_LABELS,
    OTHER_TENANTS,
    SLOWDOWN_WINDOW_S,
    Histogram,
    Histograms,
    TenantStats,
    round_slowdown,
)
from plas.scheduler.core.call_recorder import CallRecorder
from plas.scheduler.core.state import OpenCall, Program

CALL_BOUNDS_S = (0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30, 60, 120, 240, 600)
COMMIT_BOUNDS_S = (0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10)
SLOWDOWN_BOUNDS = (1.1, 1.25, 1.5, 2, 2.5, 3, 4, 6, 10, 20, 50, 100)
INTERVAL_S = 5.0
# Clients choose program IDs, and tenants if authentication is off, so both tables have a limit.
MAX_TENANTS_PER_INTERVAL = 256
MAX_REJECTED_PROGRAMS = 50_000


class Interval(msgspec.Struct):
    """The totals of `INTERVAL_S` wall seconds. A window is a sum of the latest intervals."""

    started_at: float
    initial_service_us: int
    """`Counters.service_us` at `started_at`."""
    tenants: dict[str, TenantStats] = {}
    slowdown_counts: Counter[tuple[int, float]] = msgspec.field(default_factory=Counter)
    """Programs that left memory, by the index of their size group and their rounded slowdown."""

    def get_tenant(self, tenant: str) -> TenantStats:
        stats = self.tenants.get(tenant)
        if stats is None:
            key = tenant if len(self.tenants) < MAX_TENANTS_PER_INTERVAL else OTHER_TENANTS
            stats = self.tenants.setdefault(key, TenantStats())
        return stats


class RejectedProgram(msgspec.Struct, gc=False):
    first_rejected_at: float
    rejection_count: int = 0
    reason: str = ""


def estimate_slowdown(program: Program) -> float | None:
    """Return the program's elapsed time, rejections included, over its time on an idle fleet."""
    elapsed_s = program.last_active_at - program.admitted_at
    if elapsed_s <= program.delay_s or program.is_deleted:
        return None
    return (program.rejected_s + elapsed_s) / (elapsed_s - program.delay_s)


def get_size_group(program: Program) -> int:
    """Return the index in `CALL_COUNT_LABELS` for the program's number of calls."""
    return bisect_left(CALL_COUNT_BOUNDS, program.call_count)


class Statistics:
    """Receives the events of one shard. `now` is in model seconds, like the shard's clock."""

    def __init__(self, counters: Counters, time_scale: float, now: float) -> None:
        self.time_scale = time_scale
        self.histograms = Histograms(
            queue_wait=Histogram.create(CALL_BOUNDS_S),
            time_to_first_token=Histogram.create(CALL_BOUNDS_S),
            call_latency=Histogram.create(CALL_BOUNDS_S),
            commit_latency=Histogram.create(COMMIT_BOUNDS_S),
            program_slowdowns=[Histogram.create(SLOWDOWN_BOUNDS) for _ in CALL_COUNT_LABELS],
        )
        self.rejection_counts: Counter[str] = Counter()
        self.rejected_program_count = 0
        self.commit_started_at: float | None = None
        """Set while a commit is in flight."""
        self.recorder = CallRecorder(time_scale)
        self._counters = counters
        self._intervals = deque([Interval(now, 0)], maxlen=round(SLOWDOWN_WINDOW_S / INTERVAL_S))
        self._rejected_programs: OrderedDict[int, RejectedProgram] = OrderedDict()
        """By the hash of the program's key. The least recently rejected program is first."""

    def tick(self, now: float) -> None:
        if now - self._intervals[-1].started_at >= INTERVAL_S * self.time_scale:
            self._intervals.append(Interval(now, self._counters.service_us))
        self.recorder.tick(now)

    def list_intervals(self, window_s: float, now: float) -> list[Interval]:
        """Return the intervals that started in the last `window_s` wall seconds, or the latest."""
        start = now - window_s * self.time_scale
        intervals = [interval for interval in self._intervals if interval.started_at >= start]
        return intervals or [self._intervals[-1]]

    def record_rejection(self, program: Program, reason: str, now: float) -> None:
        tenant = self._intervals[-1].get_tenant(program.tenant)
        tenant.rejection_counts[reason] = tenant.rejection_counts.get(reason, 0) + 1
        self.rejection_counts[reason] += 1
        rejected = self._rejected_programs.pop(hash(program.key), None)
        if rejected is None:
            rejected = RejectedProgram(now)
            tenant.rejected_program_count += 1
            self.rejected_program_count += 1
            if len(self._rejected_programs) >= MAX_REJECTED_PROGRAMS:
                self._rejected_programs.popitem(last=False)
        rejected.rejection_count += 1
        rejected.reason = reason
        self._rejected_programs[hash(program.key)] = rejected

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

    def record_admission(self, program: Program, now: float) -> None:
        """Count a new program, and set its `rejection_count` and `rejected_s`."""
        self._intervals[-1].get_tenant(program.tenant).admitted_program_count += 1
        if (rejected := self._rejected_programs.pop(hash(program.key), None)) is not None:
            program.rejection_count = rejected.rejection_count
            program.rejected_s = now - rejected.first_rejected_at

    def record_completion(self, call: OpenCall, result: Call, report: Finished, now: float) -> None:
        histograms, time_scale = self.histograms, self.time_scale
        latency_s = now - call.runnable_at
        histograms.call_latency.observe(latency_s / time_scale)
        histograms.queue_wait.observe((result.timing.shard_queue_s + report.queue_s) / time_scale)
        if report.first_token_s is not None:
            first_token_s = max(0.0, latency_s - report.engine_s) + report.first_token_s
            histograms.time_to_first_token.observe(first_token_s / time_scale)
        self._intervals[-1].get_tenant(call.program.tenant).service_us += report.service_us
        self.recorder.record_call(call, result, now)

    def record_program_end(self, program: Program) -> None:
        """Count the slowdown of a program that has finished or left memory while idle."""
        slowdown = estimate_slowdown(program)
        if slowdown is None:
            return
        group = get_size_group(program)
        self.histograms.program_slowdowns[group].observe(slowdown)
        for interval in reversed(self._intervals):
            if interval.started_at <= program.last_active_at:
                interval.slowdown_counts[group, round_slowdown(slowdown)] += 1
                return

    def record_commit_end(self, now: float) -> None:
        assert self.commit_started_at is not None
        self.histograms.commit_latency.observe((now - self.commit_started_at) / self.time_scale)
        self.commit_started_at = None
