"""The dashboard's tables of slowdowns, engines and tenants."""

import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Mapping
from itertools import accumulate
from typing import Any

import msgspec

from plas.gateway.operations.events import CellObserver
from plas.gateway.operations.redundancy import merge_missing_engines, merge_missing_servers
from plas.gateway.operations.shard_states import ObservedShard, group_by_cell, list_answers
from plas.protocol.settings import TenantSettings
from plas.protocol.statistics import (
    CALL_COUNT_LABELS,
    EngineStats,
    ShardActivity,
    TenantRejections,
    TenantStats,
)

MAX_BUSY_ENGINES = 10
MAX_UNHEALTHY_ROWS = 100

JsonObject = dict[str, Any]


class EngineRow(msgspec.Struct):
    name: str
    state: str
    cell: int
    engine_count: int = 1
    """Above 1 for the missing engines of a host."""
    shard: int | None = None
    running_count: int | None = None
    waiting_count: int | None = None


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
    return EngineRow(engine.spec.name, engine.state, cell, 1, shard, running_count, waiting_count)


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
        if host in urls_by_host or len(names) == count <= MAX_BUSY_ENGINES:
            missing_rows += [EngineRow(name, "missing", cell) for name in names]
        else:
            missing_rows.append(EngineRow(f"{count} of host {host}", "missing", cell, count))
    return [*missing_rows, *rows.values()]


def summarize_engines(
    shards: list[ObservedShard], observers: Mapping[int, CellObserver]
) -> JsonObject:
    """Return the engines that do not serve, the missing ones first, and the busiest others."""
    rows = [
        row
        for cell, cell_shards in group_by_cell(shards).items()
        for row in _list_engine_rows(cell, cell_shards, observers[cell])
    ]
    others = sorted(
        (row for row in rows if row.state != "serving"), key=lambda row: row.state == "draining"
    )
    state_counts: Counter[str] = Counter()
    for row in others:
        state_counts[row.state] += row.engine_count
    busiest = heapq.nlargest(
        MAX_BUSY_ENGINES,
        (row for row in rows if row.state == "serving"),
        key=lambda row: (row.running_count or 0) + (row.waiting_count or 0),
    )
    return {"state_counts": state_counts, "rows": others[:MAX_UNHEALTHY_ROWS] + busiest}


def summarize_tenants(
    activities: list[ShardActivity],
    tenant_rejections: Mapping[str, TenantRejections],
    settings: dict[str, TenantSettings],
) -> list[JsonObject]:
    """Return all tenants: those with the most rejected programs, then with the most service."""
    totals: defaultdict[str, TenantStats] = defaultdict(TenantStats)
    for activity in activities:
        for tenant, stats in activity.tenants.items():
            totals[tenant].add(stats)
    rejections = defaultdict(TenantRejections, tenant_rejections)
    total_service_us = sum(stats.service_us for stats in totals.values()) or 1
    ranked = sorted(
        {*totals, *rejections},
        key=lambda tenant: (-rejections[tenant].program_count, -totals[tenant].service_us, tenant),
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
