"""Builds the reply to `GetStats` from a shard's current state and its `Statistics`."""

from collections import Counter
from itertools import islice
from operator import attrgetter
from typing import Literal

import msgspec

from plas.protocol.calls import GetStats, ShardStats
from plas.protocol.statistics import (
    CALL_COUNT_LABELS,
    LOAD_WINDOW_S,
    SLOWDOWN_WINDOW_S,
    TENANT_WINDOW_S,
    EngineStats,
    HostStats,
    ProgramSummary,
    ShardActivity,
    ShardLoad,
    StoreStatus,
    TenantStats,
    round_slowdown,
)
from plas.scheduler.core.hosts import HostLink, is_responsive
from plas.scheduler.core.shard import Shard
from plas.scheduler.core.state import EngineHandle, Program
from plas.scheduler.core.statistics import (
    Interval,
    estimate_open_slowdown,
    estimate_slowdown,
    get_size_group,
)

RECENT_PROGRAM_COUNT = 20
MAX_SAMPLED_PROGRAMS = 1000
STORE_TIMEOUT_S = 2.0
"""Wall seconds without an answer to a heartbeat or a commit that make the store unavailable."""

_get_open_calls = attrgetter("open_calls")


def build_stats(
    shard: Shard,
    request: GetStats,
    now: float,
    *,
    owner: str = "",
    store_heartbeat_age_s: float = 0.0,
    store_status: StoreStatus | None = None,
) -> ShardStats:
    """`store_heartbeat_age_s` is the wall time since the store last answered the scheduler."""
    statistics, live_programs = shard.statistics, _list_live_programs(shard)
    links = shard.hosts.by_incarnation.values()
    commit_age_s = (now - (statistics.commit_started_at or now)) / statistics.time_scale
    has_store = max(store_heartbeat_age_s, commit_age_s) < STORE_TIMEOUT_S
    load = _measure_load(shard, now)
    load.store = store_status
    if (cursor := request.rejection_cursor) is not None:
        unix_s = now / statistics.time_scale
        load.rejections = statistics.rejection_log.build_report(cursor, shard.epoch, unix_s)
    engines = []
    for link in links:
        engines += (host_engines := _list_engines(link))
        names = [engine.spec.name for engine in host_engines if engine.state == "serving"]
        unresponsive_count = sum(engine.state == "unresponsive" for engine in host_engines)
        load.hosts.append(HostStats(link.host, link.incarnation, names, unresponsive_count))
    # Every dispatch and every result waits for a commit, so no engine serves without the store.
    serving_engines = [engine for engine in engines if engine.state == "serving" and has_store]
    load.capacity = statistics.time_scale * sum(engine.spec.speed for engine in serving_engines)
    if not serving_engines:
        load.state = "no_engines" if has_store else "store_unavailable"
    running_count = sum(len(link.attempts) for link in links)
    open_count = sum(map(len, map(_get_open_calls, live_programs)))
    offset = request.recording_offset
    bound_s = shard.policy.get_worst_case_bound_s(request.prompt_tokens)
    return ShardStats(
        request_id=request.request_id,
        shard=shard.index,
        epoch=shard.epoch,
        owner=owner,
        engine_count=len(serving_engines),
        live_program_count=len(live_programs),
        waiting_call_count=max(0, open_count - running_count),
        running_call_count=running_count,
        waiter_count=shard.waiters.count,
        worst_case_bound_s=bound_s + shard.lifecycle.runnable_calls.bound_guest_wait_s(),
        counters=msgspec.structs.asdict(shard.counters),
        engines=engines if request.include_engines else [],
        load=load,
        histograms=statistics.histograms,
        model=shard.hosts.model,
        context_tokens=shard.hosts.find_max_context_tokens(shard.limits.context_tokens),
        activity=_collect_activity(shard, now) if request.include_activity else None,
        recorded_calls=None if offset is None else statistics.recorder.read_calls(offset, now),
    )


def _get_engine_state(engine: EngineHandle) -> Literal["serving", "draining", "wrong_model"]:
    if not engine.is_enrolled:
        return "wrong_model"
    return "draining" if engine.is_draining else "serving"


def _list_engines(link: HostLink) -> list[EngineStats]:
    return [
        EngineStats(
            engine.spec,
            engine.status,
            _get_engine_state(engine) if is_responsive(link) else "unresponsive",
            engine.attempt_count,
        )
        for engine in link.engines.values()
        if not engine.spec.is_guest
    ]


def _measure_load(shard: Shard, now: float) -> ShardLoad:
    statistics = shard.statistics
    intervals = statistics.list_intervals(LOAD_WINDOW_S, now)
    reasons = sum((interval.overload_counts for interval in intervals), Counter[str]())
    service_s = (shard.counters.service_us - intervals[0].initial_service_us) / 1e6
    capacity_s = sum(interval.capacity_s for interval in intervals)
    return ShardLoad(
        state="overloaded" if reasons else "serving",
        overload_reason=max(reasons, key=reasons.__getitem__, default=None),
        # A report can include work from before the window.
        utilization=min(1.0, service_s / capacity_s) if capacity_s else 0.0,
        desired_engine_count=shard.policy.get_desired_engine_count(),
        rejection_counts=dict(statistics.rejection_counts),
        rejected_program_count=statistics.rejected_program_count,
    )


def _list_live_programs(shard: Shard) -> list[Program]:
    """Return the programs in any order, which is several times faster than in LRU order."""
    return list(dict.values(shard.programs.live))


def _collect_activity(shard: Shard, now: float) -> ShardActivity:
    recent_programs = [
        ProgramSummary(p.tenant, p.program_id, p.call_count, p.attained_service_us)
        for p in islice(reversed(shard.programs.live.values()), RECENT_PROGRAM_COUNT)
    ]
    statistics = shard.statistics
    intervals = statistics.list_intervals(SLOWDOWN_WINDOW_S, now)
    return ShardActivity(
        tenants=_sum_tenants(shard, now),
        rejected_tenants=statistics.rejection_log.list_tenants(now / statistics.time_scale),
        slowdown_counts=_count_slowdowns(shard, intervals, now),
        unadmitted_program_count=sum(item.unadmitted_program_count for item in intervals),
        recent_programs=recent_programs,
    )


def _sum_tenants(shard: Shard, now: float) -> dict[str, TenantStats]:
    window, programs = Interval(now, 0), _list_live_programs(shard)
    for interval in reversed(shard.statistics.list_intervals(TENANT_WINDOW_S, now)):
        for tenant, stats in interval.tenants.items():
            window.get_tenant(tenant).add(stats)
    for tenant, program_count in Counter(map(attrgetter("tenant"), programs)).items():
        window.get_tenant(tenant).live_program_count += program_count
    for program in filter(_get_open_calls, programs):
        stats = window.get_tenant(program.tenant)
        stats.running_call_count += len(program.attempts)
        stats.waiting_call_count += max(0, len(program.open_calls) - len(program.attempts))
    return window.tenants


def _count_slowdowns(shard: Shard, intervals: list[Interval], now: float) -> list[dict[float, int]]:
    """Include a sample of the live programs: the slowest ones, and stock clients', do not end."""
    counts: list[Counter[float]] = [Counter() for _ in CALL_COUNT_LABELS]
    for interval in intervals:
        for (group, rounded_slowdown), count in interval.slowdown_counts.items():
            counts[group][rounded_slowdown] += count
    stride = 1 + len(shard.programs.live) // MAX_SAMPLED_PROGRAMS
    for program in _list_live_programs(shard)[::stride]:
        slowdown = None
        if program.open_calls:
            slowdown = estimate_open_slowdown(program, shard.statistics.mean_call_s, now)
        elif program.last_active_at >= intervals[0].started_at:
            slowdown = estimate_slowdown(program)
        if slowdown is not None:
            counts[get_size_group(program)][round_slowdown(slowdown)] += stride
    return list(map(dict, counts))
