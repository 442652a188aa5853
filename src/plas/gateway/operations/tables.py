"""The dashboard's tables of slowdowns, engines and tenants."""

import math
from collections import Counter, defaultdict
from collections.abc import Mapping
from itertools import accumulate
from statistics import median_high
from typing import Any

import msgspec

from plas.gateway.operations.events import CellObserver
from plas.gateway.operations.redundancy import merge_missing_engines, merge_missing_servers
from plas.gateway.operations.shard_states import ObservedShard, group_by_cell, list_answers
from plas.protocol.settings import TenantSettings
from plas.protocol.statistics import (
    CALL_COUNT_LABELS,
    EngineStats,
    EngineTotals,
    ShardActivity,
    TenantRejections,
    TenantStats,
)

MAX_NAMED_MISSING_ENGINES = 10
SLOW_ENGINE_RATIO = 0.5
"""An engine is slow below this share of the median speed of its model's engines."""

JsonObject = dict[str, Any]


class EngineRow(msgspec.Struct, gc=False):
    name: str
    state: str
    cell: int
    engine_count: int = 1
    """Above 1 for the missing engines of a host."""
    shard: int | None = None
    running_count: int | None = None
    waiting_count: int | None = None
    model: str | None = None
    speed: float | None = None
    """Relative to the median of its model's engines."""
    completed_count: int | None = None
    tokens_per_s: float | None = None
    """The output of one of its calls, per model second in which the call runs."""
    error_count: int | None = None
    last_error: tuple[float, str] | None = None

    def set_totals(self, totals: EngineTotals) -> None:
        self.completed_count, self.error_count = totals.completed_count, totals.error_count
        self.tokens_per_s = totals.decode_tokens / totals.running_s if totals.running_s else None
        self.last_error = totals.last_error if totals.error_count else None


def find_percentile(counts: Mapping[float, float], percent: int) -> float | None:
    """Return the nearest-rank percentile of the counted values, or None if there are none."""
    values, rank = sorted(counts), sum(counts.values()) * percent / 100
    totals = accumulate(counts[value] for value in values)
    return next((value for value, total in zip(values, totals, strict=True) if total >= rank), None)


def summarize_slowdowns(activities: list[ShardActivity]) -> list[JsonObject]:
    """A program that was never admitted is slower than all others: its percentile is "rejected".

    Admission does not know a program's size, so the groups share those programs as they share
    the admitted ones.
    """
    groups: list[Counter[float]] = [Counter() for _ in CALL_COUNT_LABELS]
    for activity in activities:
        for counts, shard_counts in zip(groups, activity.slowdown_counts, strict=True):
            counts.update(shard_counts)
    unadmitted_count = sum(activity.unadmitted_program_count for activity in activities)
    admitted_count = sum(counts.total() for counts in groups)
    summaries = []
    for label, counts in zip(CALL_COUNT_LABELS, groups, strict=True):
        share = counts.total() / admitted_count if admitted_count else 1.0
        weights: dict[float, float] = dict(counts)
        if share and unadmitted_count:
            weights[math.inf] = share * unadmitted_count
        summary: JsonObject = {"calls": label, "program_count": counts.total()}
        for percent in (50, 99):
            value = find_percentile(weights, percent)
            summary[f"p{percent}"] = "rejected" if value == math.inf else value
        summaries.append(summary)
    return summaries


def _build_engine_row(cell: int, shard: int, engine: EngineStats) -> EngineRow:
    waiting_count = min(engine.attempt_count, engine.status.waiting_count) if engine.status else 0
    running_count = engine.attempt_count - waiting_count
    spec = engine.spec
    return EngineRow(
        spec.name,
        engine.state,
        cell,
        1,
        shard,
        running_count,
        waiting_count,
        spec.model,
        spec.speed,
    )


def _list_engine_rows(
    cell: int, shards: list[ObservedShard], observer: CellObserver
) -> list[EngineRow]:
    """The schedulers decide which hosts lack engines, so an engine that was removed has no row."""
    answers = list_answers(shards)
    # While a host restarts, an engine is listed under both incarnations. The serving one is kept.
    engines = [(stats.shard, engine) for stats in answers for engine in stats.engines]
    rows = {
        engine.spec.name: _build_engine_row(cell, shard, engine)
        for shard, engine in sorted(engines, key=lambda item: item[1].state == "serving")
        if engine.state != "unresponsive"
    }
    missing_rows, urls_by_host = [], merge_missing_servers(answers)
    for host, count in sorted(merge_missing_engines(answers).items()):
        names = urls_by_host.get(host) or sorted(
            observer.engine_names.get(host, set()) - rows.keys()
        )
        if host in urls_by_host or len(names) == count <= MAX_NAMED_MISSING_ENGINES:
            missing_rows += [EngineRow(name, "missing", cell) for name in names]
        else:
            missing_rows.append(EngineRow(f"{count} of host {host}", "missing", cell, count))
    return [*missing_rows, *rows.values()]


def _compare_speeds(rows: list[EngineRow]) -> None:
    """Make each `speed` relative, and give the serving engines that are far below 1 their state."""
    speeds = defaultdict(list)
    for row in rows:
        if row.speed:
            speeds[row.model].append(row.speed)
    medians = {model: median_high(values) for model, values in speeds.items()}
    for row in rows:
        if row.speed:
            row.speed /= medians[row.model]
            if row.state == "serving" and row.speed < SLOW_ENGINE_RATIO:
                row.state = "slow"


def _rank_engine(row: EngineRow) -> tuple[int, int, int]:
    state_rank = {"slow": 1, "draining": 2, "serving": 3}.get(row.state, 0)
    call_count = (row.running_count or 0) + (row.waiting_count or 0)
    return state_rank, -(row.error_count or 0), -call_count


def summarize_engines(
    shards: list[ObservedShard], observers: Mapping[int, CellObserver]
) -> JsonObject:
    """Return all engines: the missing and slow ones, those with errors, and then the busiest."""
    rows = [
        row
        for cell, cell_shards in group_by_cell(shards).items()
        for row in _list_engine_rows(cell, cell_shards, observers[cell])
    ]
    totals: defaultdict[str, EngineTotals] = defaultdict(EngineTotals)
    for stats in list_answers(shards):
        for name, shard_totals in stats.activity.engines.items() if stats.activity else ():
            totals[name].add(shard_totals)
    _compare_speeds(rows)
    state_counts: Counter[str] = Counter()
    for row in rows:
        if row.state != "missing" or row.name in totals:
            row.set_totals(totals[row.name])
        if row.state != "serving":
            state_counts[row.state] += row.engine_count
    return {"state_counts": state_counts, "rows": sorted(rows, key=_rank_engine)}


def summarize_tenants(
    activities: list[ShardActivity],
    tenant_rejections: Mapping[str, TenantRejections],
    settings: dict[str, TenantSettings],
) -> list[JsonObject]:
    """Return all tenants: those with the most service, then with the most rejected programs."""
    totals: defaultdict[str, TenantStats] = defaultdict(TenantStats)
    for activity in activities:
        for tenant, stats in activity.tenants.items():
            totals[tenant].add(stats)
    rejections = defaultdict(TenantRejections, tenant_rejections)
    total_service_us = sum(stats.service_us for stats in totals.values()) or 1
    ranked = sorted(
        {*totals, *rejections},
        key=lambda tenant: (-totals[tenant].service_us, -rejections[tenant].program_count, tenant),
    )
    return [
        msgspec.structs.asdict(totals[tenant])
        | {
            "tenant": tenant,
            "weight": settings.get(tenant, TenantSettings()).weight,
            "service_class": settings.get(tenant, TenantSettings()).service_class,
            "service_share": totals[tenant].service_us / total_service_us,
            "rejections": rejections[tenant],
        }
        for tenant in ranked
    ]
