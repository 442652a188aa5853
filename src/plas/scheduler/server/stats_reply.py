"""Builds the reply to `GetStats` from a shard's current state and its statistics.

Every gateway of a cell polls each shard, so only `scan_programs` visits the live programs.
"""

from collections import Counter
from collections.abc import Callable, Generator, Iterator, Sequence
from itertools import islice
from operator import attrgetter
from typing import Literal

import msgspec

from plas.protocol.statistics import (
    CALL_COUNT_LABELS,
    ENGINE_WINDOW_S,
    LOAD_WINDOW_S,
    SLOWDOWN_WINDOW_S,
    TENANT_WINDOW_S,
    BatchLoad,
    EngineStats,
    EngineTotals,
    GetStats,
    Histogram,
    Histograms,
    HostStats,
    ProgramRankings,
    ShardActivity,
    ShardLoad,
    ShardStats,
    StoreStatus,
    TenantStats,
    round_slowdown,
)
from plas.protocol.tiers import sum_tiers
from plas.scheduler.pools.engines import sum_speeds
from plas.scheduler.pools.pool import ModelPool, sum_counters
from plas.scheduler.pools.statistics import Interval, get_size_group
from plas.scheduler.server.program_ranking import iterate_chunks, rank_programs
from plas.scheduler.shard import Shard
from plas.scheduler.state.entities import EngineHandle
from plas.scheduler.state.hosts import HostLink, is_responsive
from plas.scheduler.state.program_rows import estimate_open_slowdown, estimate_slowdown

MAX_SAMPLED_PROGRAMS = 1000
STORE_TIMEOUT_S = 2.0
"""Wall seconds without an answer to a heartbeat or a commit that make the store unavailable."""

_get_attempt_model = attrgetter("member.model")


class ProgramScan(msgspec.Struct):
    """The parts of a reply that `include_activity` and `program_query` ask for."""

    activities: dict[str | None, ShardActivity] = {}
    """By model. None stands for the whole shard."""
    rankings: ProgramRankings | None = None


def scan_programs(
    shard: Shard, request: GetStats, read_clock: Callable[[], float], scan: ProgramScan
) -> Iterator[None]:
    """Fill `scan` in short steps, between which the shard can change."""
    if request.include_activity:
        pools = shard.pools.list_active()
        for pool in (None, *(pools if len(pools) > 1 else ())):
            activity = yield from _Scope(shard, pool, read_clock()).collect_activity(read_clock)
            scan.activities[pool.model if pool else None] = activity
    if request.program_query is not None:
        scan.rankings = yield from rank_programs(shard, request.program_query, read_clock)


def build_stats(
    shard: Shard,
    request: GetStats,
    now: float,
    *,
    owner: str = "",
    store_heartbeat_age_s: float = 0.0,
    store_status: StoreStatus | None = None,
    scan: ProgramScan | None = None,
) -> ShardStats:
    """`store_heartbeat_age_s` is the wall time since the store last answered the scheduler.

    Without `scan`, this runs a whole one.
    """
    if scan is None:
        list(scan_programs(shard, request, lambda: now, scan := ProgramScan()))
    statistics, served_pools = shard.statistics, shard.pools.list_active()
    commit_age_s = (now - (statistics.commit_started_at or now)) / statistics.time_scale
    has_store = max(store_heartbeat_age_s, commit_age_s) < STORE_TIMEOUT_S
    running_counts = Counter[str]()
    for link in shard.hosts.by_incarnation.values():
        running_counts.update(map(_get_attempt_model, link.attempts.values()))
    stats = _Scope(shard, None, now).build_stats(request, owner, has_store, running_counts)
    if len(served_pools) > 1:
        for pool in served_pools:
            part = _Scope(shard, pool, now).build_stats(request, owner, has_store, running_counts)
            part.activity = scan.activities.get(pool.model)
            stats.pools.append(part)
    stats.load.store = store_status
    stats.activity, stats.programs = scan.activities.get(None), scan.rankings
    if request.recording_offset is not None:
        stats.recorded_calls = statistics.recorder.read_calls(request.recording_offset, now)
    return stats


class _Scope:
    """One pool of a shard, or the whole shard."""

    def __init__(self, shard: Shard, pool: ModelPool | None, now: float) -> None:
        self._shard, self._pool, self._now = shard, pool, now
        self._unix_s = now / shard.statistics.time_scale
        self._pools = [pool] if pool else list(shard.pools)
        self._served_pools = [pool] if pool else shard.pools.list_served() or [shard.pools.first]
        self._rejection_log = (pool or shard).statistics.rejection_log
        self._programs = pool.members.values() if pool else shard.programs.live.values()

    def build_stats(
        self, request: GetStats, owner: str, has_store: bool, running_counts: Counter[str]
    ) -> ShardStats:
        """`running_counts` has the open attempts of each model."""
        shard, served_pools, load = self._shard, self._served_pools, self._measure_load()
        if (cursor := request.rejection_cursor) is not None:
            load.rejections = self._rejection_log.build_report(cursor, shard.epoch, self._unix_s)
        engines = []
        for link in shard.hosts.by_incarnation.values():
            engines += (host_engines := self._list_engines(link))
            names = [engine.spec.name for engine in host_engines if engine.state == "serving"]
            unresponsive_count = sum(engine.state == "unresponsive" for engine in host_engines)
            load.hosts.append(HostStats(link.host, link.incarnation, names, unresponsive_count))
        # Every dispatch and every result waits for a commit, so no engine serves without the store.
        serving_engines = [engine for engine in engines if engine.state == "serving" and has_store]
        for pool in served_pools:
            specs = (engine.spec for engine in pool.engines.usable)
            load.node_problems += pool.engines.capabilities.list_problems(specs, self._now)
        load.tiers = sum_tiers(engine.spec.tiers for engine in serving_engines)
        total_speed = has_store * sum(sum_speeds(p.engines.list_responsive()) for p in self._pools)
        load.capacity = shard.statistics.time_scale * total_speed
        if not total_speed:
            load.state = "no_engines" if has_store else "store_unavailable"
        open_count = sum(pool.open_call_count for pool in self._pools)
        running_count = sum(running_counts[pool.model] for pool in self._pools)
        counters = sum_counters(pool.counters for pool in self._pools)
        counters.commits = shard.statistics.commit_count
        return ShardStats(
            request_id=request.request_id,
            shard=shard.index,
            epoch=shard.epoch,
            owner=owner,
            engine_count=len(serving_engines),
            live_program_count=len(self._programs),
            waiting_call_count=max(0, open_count - running_count),
            running_call_count=running_count,
            waiter_count=0 if self._pool else shard.waiters.count,
            worst_case_bound_s=max(
                pool.policy.get_worst_case_bound_s(request.prompt_tokens) for pool in served_pools
            ),
            counters=msgspec.structs.asdict(counters),
            engines=engines if request.include_engines else [],
            load=load,
            histograms=self._sum_histograms(),
            model=served_pools[0].model if len(served_pools) == 1 else "",
            context_tokens=max(pool.engines.find_max_context_tokens() for pool in served_pools),
            variants=sorted(set().union(*(p.engines.variants.listed_names for p in served_pools))),
        )

    def _covers(self, model: str) -> bool:
        return self._pool is None or model == self._pool.model

    def _list_engines(self, link: HostLink) -> list[EngineStats]:
        return [
            EngineStats(
                engine.spec,
                engine.status,
                _get_engine_state(engine) if is_responsive(link) else "unresponsive",
                engine.attempt_count + engine.share.other_call_count,
            )
            for engine in link.engines.values()
            if self._covers(engine.spec.model) and not engine.share.is_borrowed
        ]

    def _list_intervals(self, window_s: float) -> list[Interval]:
        statistics = (pool.statistics for pool in self._pools)
        return [item for pool in statistics for item in pool.list_intervals(window_s, self._now)]

    def _list_queues(self) -> list[tuple[str, int]]:
        """Return the tenant and the length of each admission queue."""
        queues = self._shard.admission_queue.count_programs()
        return [(tenant, count) for pool, tenant, count in queues if self._covers(pool.model)]

    def _measure_load(self) -> ShardLoad:
        intervals = self._list_intervals(LOAD_WINDOW_S)
        reasons = sum((interval.overload_counts for interval in intervals), Counter[str]())
        rates = [pool.statistics.measure_rates(self._now) for pool in self._pools]
        capacity, service_rate, batch_rate = map(sum, zip(*rates, strict=True))
        pool, programs = self._pool, self._shard.programs
        rejection_counts = sum((p.statistics.rejection_counts for p in self._pools), Counter[str]())
        return ShardLoad(
            state="overloaded" if reasons else "serving",
            overload_reason=max(reasons, key=reasons.__getitem__, default=None),
            mean_capacity=capacity,
            service_rate=service_rate,
            batch=BatchLoad(
                sum(count for _, count in self._list_queues()),
                pool.batch_member_count if pool else programs.live_batch_count,
                sum(pool.open_batch_call_count for pool in self._pools),
                batch_rate,
            ),
            history_s=self._shard.statistics.measure_history_s(self._now),
            desired_engine_count=sum(
                pool.policy.get_desired_engine_count() for pool in self._served_pools
            ),
            rejection_counts=dict(rejection_counts),
            rejected_program_count=sum(p.statistics.rejected_program_count for p in self._pools),
        )

    def _sum_histograms(self) -> Histograms:
        pools = [pool.statistics for pool in self._pools]
        slowdowns = zip(*(pool.program_slowdowns for pool in pools), strict=True)
        return Histograms(
            queue_wait=_sum_histogram([pool.queue_wait for pool in pools]),
            time_to_first_token=_sum_histogram([pool.time_to_first_token for pool in pools]),
            call_latency=_sum_histogram([pool.call_latency for pool in pools]),
            commit_latency=self._shard.statistics.commit_latency,
            program_slowdowns=list(map(_sum_histogram, slowdowns)),
        )

    def collect_activity(
        self, read_clock: Callable[[], float]
    ) -> Generator[None, None, ShardActivity]:
        intervals = self._list_intervals(SLOWDOWN_WINDOW_S)
        return ShardActivity(
            tenants=(yield from self._sum_tenants()),
            rejected_tenants=self._rejection_log.list_tenants(self._unix_s),
            slowdown_counts=(yield from self._count_slowdowns(intervals, read_clock)),
            unadmitted_program_count=sum(item.unadmitted_program_count for item in intervals),
            engines=self._sum_engines(),
        )

    def _sum_engines(self) -> dict[str, EngineTotals]:
        window = Interval(self._now, 0)
        for interval in self._list_intervals(ENGINE_WINDOW_S):
            for name, totals in interval.engines.items():
                window.engines[name].add(totals)
        return dict(window.engines)

    def _sum_tenants(self) -> Generator[None, None, dict[str, TenantStats]]:
        window = Interval(self._now, 0)
        for interval in reversed(self._list_intervals(TENANT_WINDOW_S)):
            for tenant, stats in interval.tenants.items():
                window.get_tenant(tenant).add(stats)
        for tenant, program_count in self._list_queues():
            window.get_tenant(tenant).queued_program_count += program_count
        for chunk in iterate_chunks(self._programs):
            for tenant, program_count in Counter(map(attrgetter("tenant"), chunk)).items():
                window.get_tenant(tenant).live_program_count += program_count
            for program in filter(attrgetter("open_calls"), chunk):
                stats = window.get_tenant(program.tenant)
                open_count = sum(self._covers(c.member.model) for c in program.open_calls.values())
                running_count = sum(self._covers(a.member.model) for a in program.attempts.values())
                stats.running_call_count += running_count
                stats.waiting_call_count += max(0, open_count - running_count)
            yield
        return window.tenants

    def _count_slowdowns(
        self, intervals: list[Interval], read_clock: Callable[[], float]
    ) -> Generator[None, None, list[dict[float, int]]]:
        """Include a sample of the live programs: slow ones, and stock clients', do not end."""
        counts: list[Counter[float]] = [Counter() for _ in CALL_COUNT_LABELS]
        for interval in intervals:
            for (group, rounded_slowdown), count in interval.slowdown_counts.items():
                counts[group][rounded_slowdown] += count
        started_at = min(interval.started_at for interval in intervals)
        stride = 1 + len(self._programs) // MAX_SAMPLED_PROGRAMS
        for chunk in iterate_chunks(islice(self._programs, 0, None, stride)):
            now = read_clock()
            for program in chunk:
                pool, slowdown = self._shard.pools.by_model[program.get_member().model], None
                if program.record.is_batch or not self._covers(pool.model):
                    continue
                if program.open_calls:
                    slowdown = estimate_open_slowdown(program, pool.statistics.mean_call_s, now)
                elif program.last_active_at >= started_at:
                    slowdown = estimate_slowdown(program)
                if slowdown is not None:
                    counts[get_size_group(program)][round_slowdown(slowdown)] += stride
            yield
        return list(map(dict, counts))


def _sum_histogram(parts: Sequence[Histogram]) -> Histogram:
    counts = list(map(sum, zip(*(part.counts for part in parts), strict=True)))
    return Histogram(parts[0].bounds, counts, sum(part.total for part in parts))


def _get_engine_state(engine: EngineHandle) -> Literal["serving", "draining", "wrong_model"]:
    if not engine.is_enrolled:
        return "wrong_model"
    return "draining" if engine.is_draining else "serving"
