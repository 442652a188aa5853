"""Collects a pool's histograms, rejections and recent activity. No decision depends on them."""

import heapq
from bisect import bisect_left
from collections import Counter, defaultdict, deque
from itertools import count

import msgspec

from plas.protocol.calls import Call
from plas.protocol.engines import Finished
from plas.protocol.failures import contain_statistics_errors
from plas.protocol.statistics import (
    CALL_COUNT_BOUNDS,
    CALL_COUNT_LABELS,
    LOAD_WINDOW_S,
    MAX_PROGRAM_ROWS,
    SERVER_FAILURE_PREFIX,
    SLOWDOWN_WINDOW_S,
    Counters,
    EngineTotals,
    Histogram,
    ProgramRow,
    TenantStats,
    get_tenant_entry,
    is_overload,
    round_slowdown,
)
from plas.scheduler.state.entities import EngineHandle, OpenCall, Program
from plas.scheduler.state.program_rows import build_row, create_column_getters, estimate_slowdown
from plas.scheduler.state.rejection_log import MAX_REJECTED_PROGRAMS, RejectionLog

# By default, a wait ends in a promotion after 450 s, and the progress bound is 900 s.
CALL_BOUNDS_S = (
    *(0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10),
    *(30, 60, 120, 240, 450, 600, 900, 1800, 3600),
)
SLOWDOWN_BOUNDS = (1.1, 1.25, 1.5, 2, 2.5, 3, 4, 6, 10, 20, 50, 100, 300, 1000)
INTERVAL_S = 5.0
_IDLE_GETTERS = create_column_getters(lambda _: 0.0, 0.0)
"""Only the columns of a program with an open call depend on the arguments."""

SlowestPrograms = list[tuple[float, str, int, ProgramRow]]
"""A heap by slowdown. The program's key and a serial number make each item unique."""


class Interval(msgspec.Struct):
    """The totals of `INTERVAL_S` wall seconds. A window is a sum of the latest intervals."""

    started_at: float
    initial_service_us: int
    initial_batch_service_us: int = 0
    """Those of `Counters` at `started_at`."""
    capacity_s: float = 0.0
    """The service that the pool's engines could have given."""
    tenants: dict[str, TenantStats] = {}
    slowdown_counts: Counter[tuple[int, float]] = msgspec.field(default_factory=Counter)
    """Programs that left memory, by the index of their size group and their rounded slowdown."""
    overload_counts: Counter[str] = msgspec.field(default_factory=Counter)
    """Requests that were rejected for load, by reason."""
    unadmitted_program_count: int = 0
    """Programs whose latest request was rejected for load in this interval."""
    engines: defaultdict[str, EngineTotals] = msgspec.field(
        default_factory=lambda: defaultdict(EngineTotals)
    )
    slowest_programs: tuple[SlowestPrograms, ...] = msgspec.field(default_factory=lambda: ([], []))
    """Of the interactive programs that left memory, and of the batch programs."""

    def get_tenant(self, tenant: str) -> TenantStats:
        return get_tenant_entry(self.tenants, tenant, TenantStats)


def get_size_group(program: Program) -> int:
    """Return the index in `CALL_COUNT_LABELS` for the program's number of calls."""
    return bisect_left(CALL_COUNT_BOUNDS, program.record.call_count)


class PoolStatistics:
    """`now` is in model seconds, like the shard's clock. Histograms are in wall seconds."""

    def __init__(self, counters: Counters, time_scale: float, now: float) -> None:
        self.time_scale = time_scale
        self.queue_wait = Histogram.create(CALL_BOUNDS_S)
        self.time_to_first_token = Histogram.create(CALL_BOUNDS_S)
        self.call_latency = Histogram.create(CALL_BOUNDS_S)
        self.program_slowdowns = [Histogram.create(SLOWDOWN_BOUNDS) for _ in CALL_COUNT_LABELS]
        self.rejection_counts: Counter[str] = Counter()
        self.rejected_program_count = 0
        self.rejection_log = RejectionLog(MAX_REJECTED_PROGRAMS)
        self.mean_call_s = 1.0
        """A moving average of the time for which a completed call ran on its engine."""
        self._counters = counters
        self._ticked_at = now
        self._serial_numbers = count()
        self._intervals = deque([Interval(now, 0)], maxlen=round(SLOWDOWN_WINDOW_S / INTERVAL_S))

    @contain_statistics_errors
    def tick(self, now: float, total_speed: float) -> None:
        """`total_speed` is the sum of the speeds of the pool's engines."""
        self._intervals[-1].capacity_s += total_speed * (now - self._ticked_at)
        self._ticked_at = now
        if now - self._intervals[-1].started_at >= INTERVAL_S * self.time_scale:
            self._intervals.append(
                Interval(now, self._counters.service_us, self._counters.batch_service_us)
            )

    def list_intervals(self, window_s: float, now: float) -> list[Interval]:
        """Return the intervals that started in the last `window_s` wall seconds, or the latest."""
        start = now - window_s * self.time_scale
        intervals = [interval for interval in self._intervals if interval.started_at >= start]
        return intervals or [self._intervals[-1]]

    def measure_rates(self, now: float) -> tuple[float, float, float]:
        """Return the capacity, service and batch service of `LOAD_WINDOW_S`, per wall second."""
        intervals = self.list_intervals(LOAD_WINDOW_S, now)
        if (duration_s := (self._ticked_at - intervals[0].started_at) / self.time_scale) <= 0:
            return 0.0, 0.0, 0.0
        service_s = (self._counters.service_us - intervals[0].initial_service_us) / 1e6
        batch_s = (self._counters.batch_service_us - intervals[0].initial_batch_service_us) / 1e6
        capacity_s = sum(item.capacity_s for item in intervals)
        return capacity_s / duration_s, service_s / duration_s, batch_s / duration_s

    @contain_statistics_errors
    def record_rejection(self, program: Program, reason: str, is_first: bool, now: float) -> None:
        if not program.record.call_count:
            self._counters.programs_rejected += 1
            self._counters.batch_programs_rejected += program.record.is_batch
        self.rejection_counts[reason] += 1
        self.rejected_program_count += is_first
        self.rejection_log.add_request(program, reason, is_first, now / self.time_scale)
        if is_overload(reason):
            self._intervals[-1].overload_counts[reason] += 1

    def get_interval(self) -> Interval:
        return self._intervals[-1]

    @contain_statistics_errors
    def record_admission(self, program: Program) -> None:
        self._counters.programs_admitted += 1
        self._counters.batch_programs_admitted += program.record.is_batch
        self._intervals[-1].get_tenant(program.tenant).admitted_program_count += 1

    @contain_statistics_errors
    def record_completion(self, call: OpenCall, result: Call, report: Finished, now: float) -> None:
        interval = self._intervals[-1]
        tenant, engine = (
            interval.get_tenant(call.program.tenant),
            interval.engines[call.engine_name],
        )
        tenant.service_us += report.service_us
        tenant.prompt_tokens += result.prompt_tokens
        tenant.output_tokens += result.output_tokens
        engine.completed_count += 1
        engine.decode_tokens += report.decode_tokens
        engine.running_s += report.engine_s - report.queue_s
        if result.is_batch:
            tenant.batch_service_us += report.service_us
            self._counters.batch_calls_completed += 1
            return
        time_scale = self.time_scale
        latency_s = now - call.runnable_at
        self.call_latency.observe(latency_s / time_scale)
        queue_s = result.timing.shard_queue_s + result.timing.earlier_queue_s + report.queue_s
        self.queue_wait.observe(queue_s / time_scale)
        if report.first_token_s is not None:
            first_token_s = max(0.0, latency_s - report.engine_s) + report.first_token_s
            self.time_to_first_token.observe(first_token_s / time_scale)
        self.mean_call_s += 0.01 * (max(report.engine_s - report.queue_s, 0.01) - self.mean_call_s)

    @contain_statistics_errors
    def record_failure(
        self, engine: EngineHandle | None, report: Finished | None, now: float
    ) -> None:
        """Count a failed attempt if its engine is the cause. A lost host has no `report`."""
        if report is None or report.outcome == "lost":
            kind = "lost"
        elif report.outcome in ("errored", "interrupted") or (
            report.outcome == "aborted" and report.finish_reason.startswith(SERVER_FAILURE_PREFIX)
        ):
            kind = f"status {report.error_status}" if report.error_status else "no valid response"
        else:
            return
        if engine is not None:
            totals = self._intervals[-1].engines[engine.spec.name]
            totals.error_count += 1
            totals.last_error = now / self.time_scale, kind

    @contain_statistics_errors
    def record_program_end(self, program: Program) -> None:
        """Count the slowdown of a program that has finished or left memory while idle."""
        slowdown = estimate_slowdown(program)
        if slowdown is None:
            return
        slowest = self._intervals[-1].slowest_programs[program.record.is_batch]
        if (has_capacity := len(slowest) < MAX_PROGRAM_ROWS) or slowdown > slowest[0][0]:
            row = build_row(program, _IDLE_GETTERS)
            push = heapq.heappush if has_capacity else heapq.heapreplace
            push(slowest, (slowdown, program.key, next(self._serial_numbers), row))
        if program.record.is_batch:
            return
        group = get_size_group(program)
        self.program_slowdowns[group].observe(slowdown)
        for interval in reversed(self._intervals):
            if interval.started_at <= program.last_active_at:
                interval.slowdown_counts[group, round_slowdown(slowdown)] += 1
                return
