"""The data that the dashboard polls: every cell's state, and one cell in detail."""

import asyncio
import math
import time
from collections import Counter, defaultdict
from itertools import accumulate
from typing import Any

import msgspec

from plas.gateway.context import Gateway
from plas.gateway.operations.cluster_status import (
    AVAILABLE_STATES,
    build_cluster_status,
    get_shard_state,
)
from plas.gateway.operations.collection import collect_stats, collect_usage, group_by_cell
from plas.gateway.operations.history import HISTORY_S, STATE_DESCRIPTIONS, CellHistory, FleetHistory
from plas.gateway.operations.metrics import compute_utilization, sum_desired_engines
from plas.protocol.calls import GetStats, ShardStats, ShardUsage
from plas.protocol.settings import TenantSettings
from plas.protocol.slots import ShardAddress
from plas.protocol.statistics import (
    CALL_COUNT_LABELS,
    SLOWDOWN_WINDOW_S,
    TENANT_WINDOW_S,
    ShardActivity,
    TenantStats,
)
from plas.protocol.usage import sum_usage

MAX_BUSY_ENGINES = 10
MAX_UNHEALTHY_ENGINES = 100
MAX_TENANTS = 50
MAX_RECENT_PROGRAMS = 12
RECENT_COUNTERS = ("prompt_tokens", "cached_tokens", "distinct_programs_rejected", "attempts_lost")

JsonObject = dict[str, Any]


def find_percentile(counts: Counter[float], percent: int) -> float | None:
    """Return the nearest-rank percentile of the counted values, or None if there are none."""
    values, rank = sorted(counts), math.ceil(counts.total() * percent / 100)
    totals = accumulate(counts[value] for value in values)
    return next((value for value, total in zip(values, totals, strict=True) if total >= rank), None)


def summarize_slowdowns(activities: list[ShardActivity]) -> list[JsonObject]:
    summaries = []
    for group, label in enumerate(CALL_COUNT_LABELS):
        counts: Counter[float] = Counter()
        for activity in activities:
            counts.update(activity.slowdown_counts[group])
        percentiles = {f"p{percent}": find_percentile(counts, percent) for percent in (50, 99)}
        summaries.append({"calls": label, "program_count": counts.total(), **percentiles})
    return summaries


def summarize_cell(cell: int, shards: list[ShardStats | None]) -> JsonObject:
    """A cell's state is the worst state among its shards."""
    answers = [stats for stats in shards if stats is not None]
    states = list(map(get_shard_state, shards))
    worst_state = max(states, key=list(STATE_DESCRIPTIONS).index, default="unreachable")
    reasons = Counter(stats.load.overload_reason for stats in answers if stats.load.overload_reason)
    return {
        "cell": cell,
        "state": worst_state,
        "shard_count": len(shards),
        "unavailable_shard_count": sum(state not in AVAILABLE_STATES for state in states),
        "overload_reason": max(reasons, key=reasons.__getitem__, default=None),
        "engine_count": sum(stats.engine_count for stats in answers),
        "desired_engine_count": sum_desired_engines(answers),
        "utilization": compute_utilization(answers),
    }


def summarize_engines(shards: list[ShardStats], history: CellHistory) -> JsonObject:
    """Return the engines that cannot serve, those that recently left, and the busiest others."""
    engines: dict[str, JsonObject] = {
        name: {
            "name": name,
            "state": "missing",
            "shard": None,
            "running_count": 0,
            "waiting_count": 0,
        }
        for name in history.engine_seen_at
    }
    # While a host restarts, an engine is listed under both incarnations. The serving one wins.
    listed_engines = [(stats.shard, engine) for stats in shards for engine in stats.engines]
    for shard, engine in sorted(listed_engines, key=lambda item: item[1].state == "serving"):
        waiting_count = (
            min(engine.attempt_count, engine.status.waiting_count) if engine.status else 0
        )
        engines[engine.spec.name] = {
            "name": engine.spec.name,
            "state": engine.state,
            "shard": shard,
            "running_count": engine.attempt_count - waiting_count,
            "waiting_count": waiting_count,
        }
    ranked = sorted(
        engines.values(), key=lambda item: -item["running_count"] - item["waiting_count"]
    )
    unhealthy = [engine for engine in ranked if engine["state"] != "serving"]
    busiest = [engine for engine in ranked if engine["state"] == "serving"][:MAX_BUSY_ENGINES]
    return {
        "unhealthy_count": len(unhealthy),
        "unhealthy": unhealthy[:MAX_UNHEALTHY_ENGINES],
        "busiest": busiest,
    }


def summarize_tenants(
    activities: list[ShardActivity], settings: dict[str, TenantSettings]
) -> list[JsonObject]:
    """Return the tenants that have the most rejected programs, and then the most service."""
    totals: defaultdict[str, TenantStats] = defaultdict(TenantStats)
    for activity in activities:
        for tenant, stats in activity.tenants.items():
            totals[tenant].add(stats)
    total_service_us = sum(stats.service_us for stats in totals.values()) or 1
    ranked = sorted(
        totals, key=lambda t: (-totals[t].rejected_program_count, -totals[t].service_us)
    )
    return [
        msgspec.structs.asdict(totals[tenant])
        | {
            "tenant": tenant,
            "weight": settings.get(tenant, TenantSettings()).weight,
            "service_share": totals[tenant].service_us / total_service_us,
        }
        for tenant in ranked[:MAX_TENANTS]
    ]


class OverviewBuilder:
    def __init__(self, gateway: Gateway, history: FleetHistory) -> None:
        self._gateway = gateway
        self._history = history
        self._last_usage: dict[ShardAddress, ShardUsage] = {}
        """Stands in for a shard that does not answer, so that the totals never fall."""

    async def build_overview(self, cell: int) -> JsonObject:
        gateway, history = self._gateway, self._history.cells[cell]
        self._history.watched_at = time.time()
        fleet_stats, cell_stats, usage = await asyncio.gather(
            collect_stats(gateway, None, GetStats(0, 0)),
            collect_stats(
                gateway, cell, GetStats(0, 0, include_engines=True, include_activity=True)
            ),
            collect_usage(gateway, cell),
        )
        self._last_usage |= {shard: reply for shard, reply in usage.items() if reply}
        replies = (reply for shard, reply in self._last_usage.items() if shard[0] == cell)
        totals = sum_usage(record for reply in replies for record in reply.records).values()
        shards = [stats for stats in cell_stats.values() if stats is not None]
        activities = [stats.activity for stats in shards if stats.activity is not None]
        programs = [program for activity in activities for program in activity.recent_programs]
        programs.sort(key=lambda program: program.service_us, reverse=True)
        return {
            "time_unix_s": time.time(),
            "cell": cell,
            "cells": [summarize_cell(*item) for item in group_by_cell(fleet_stats).items()],
            "cluster": build_cluster_status(gateway, cell_stats, "", is_operator=True),
            "state_descriptions": STATE_DESCRIPTIONS,
            "call_count": sum(tenant_usage.call_count for tenant_usage in totals),
            "recent_counters": {
                name: sum(increases[name] for increases in history.counter_increases)
                for name in RECENT_COUNTERS
            },
            "windows_s": {
                "history": HISTORY_S,
                "tenants": TENANT_WINDOW_S,
                "slowdowns": SLOWDOWN_WINDOW_S,
            },
            "samples": list(history.samples),
            "events": list(reversed(self._history.events)),
            "slowdowns": summarize_slowdowns(activities),
            "tenants": summarize_tenants(activities, gateway.config.tenants),
            "engines": summarize_engines(shards, history),
            "programs": programs[:MAX_RECENT_PROGRAMS],
        }
