"""The data that the dashboard polls: the state of the whole fleet, and one scope in detail."""

import asyncio
import time

import msgspec

from plas.gateway.context import Gateway
from plas.gateway.operations.cluster_status import build_cluster_status
from plas.gateway.operations.collection import (
    UsageByShard,
    build_usage_request,
    collect_usage,
    list_cell_shards,
)
from plas.gateway.operations.history import HISTORY_S, FleetHistory
from plas.gateway.operations.programs import summarize_programs
from plas.gateway.operations.scopes import (
    Scope,
    get_scope_model,
    list_scope_cells,
    list_scopes,
    select_shards,
)
from plas.gateway.operations.shard_states import (
    ObservedShard,
    lacks_history,
    list_answers,
    observe_shards,
    summarize_shards,
)
from plas.gateway.operations.tables import (
    JsonObject,
    summarize_engines,
    summarize_slowdowns,
    summarize_tenants,
)
from plas.protocol.slots import ShardAddress, SlotMap
from plas.protocol.statistics import (
    ENGINE_WINDOW_S,
    REJECTION_WINDOW_S,
    SLOWDOWN_WINDOW_S,
    TENANT_WINDOW_S,
    GetStats,
    ProgramQuery,
)
from plas.protocol.usage import ShardUsage, sum_usage
from plas.runtime.health import STATE_DESCRIPTIONS, iterate_problems

WINDOWS_S = {
    "history": HISTORY_S,
    "tenants": TENANT_WINDOW_S,
    "engines": ENGINE_WINDOW_S,
    "rejections": REJECTION_WINDOW_S,
    "slowdowns": SLOWDOWN_WINDOW_S,
}


def summarize_scopes(slot_map: SlotMap, shards: list[ObservedShard], kind: str) -> list[JsonObject]:
    """Return the summary of each served model or each cell, as `kind` says."""
    return [
        msgspec.structs.asdict(summarize_shards(select_shards(slot_map, shards, scope)))
        | {"model": get_scope_model(slot_map, scope), "cells": list_scope_cells(slot_map, scope)}
        for scope in list_scopes(slot_map)
        if scope.kind == kind
    ]


def describe_resize(slot_map: SlotMap) -> str | None:
    if (resize := slot_map.resize) is None:
        return None
    if resize.target is None:
        return "waiting for an engine in every shard"
    if slot_map.assignment != resize.target:
        return f"{resize.progress:.0%} of the moving slots are reassigned"
    return "moving the remaining programs"


class OverviewBuilder:
    def __init__(self, gateway: Gateway, history: FleetHistory) -> None:
        self._gateway = gateway
        self._history = history
        self._last_usage: dict[ShardAddress, ShardUsage] = {}
        """Used for a shard that does not answer, so that the totals never decrease."""

    async def build_overview(self, key: tuple[Scope, ProgramQuery]) -> JsonObject:
        gateway, history, (scope, query) = self._gateway, self._history, key
        history.watched_at = time.time()
        cells = set(list_scope_cells(gateway.owners.slot_map, scope))
        detailed_request = GetStats(
            0, 0, include_engines=True, include_activity=True, program_query=query
        )
        requests = [
            (address, detailed_request if address[0] in cells else GetStats(0, 0))
            for address in list_cell_shards(gateway, None)
        ]
        stats_by_shard, usage = await asyncio.gather(
            history.fetch_stats(requests),
            collect_usage(
                gateway,
                scope.number if scope.kind == "cell" else None,
                build_usage_request(gateway, counts_calls=True),
            ),
        )
        slot_map, now = gateway.owners.slot_map, time.time()
        fleet_shards = observe_shards(slot_map, stats_by_shard)
        shards = select_shards(slot_map, fleet_shards, scope)
        activities = [stats.activity for stats in list_answers(shards) if stats.activity]
        rankings = [stats.programs for stats in list_answers(fleet_shards) if stats.programs]
        rejections = history.get_rejections(scope).sum_by_tenant(
            cells if scope.kind == "cell" else None, now
        )
        cluster = build_cluster_status(gateway, stats_by_shard, "", is_operator=True)
        return {
            "time_unix_s": now,
            "started_unix_s": history.started_at,
            "state_descriptions": STATE_DESCRIPTIONS,
            "windows_s": WINDOWS_S,
            "cluster": cluster,
            "problems": list(iterate_problems(msgspec.to_builtins(cluster))),
            "resize_step": describe_resize(slot_map),
            "unresponsive_engine_count": summarize_shards(fleet_shards).unresponsive_engine_count,
            "models": summarize_scopes(slot_map, fleet_shards, "model"),
            "cells": summarize_scopes(slot_map, fleet_shards, "cell"),
            "events": list(history.events),
            # The other values cover only the scope.
            "scope_cells": sorted(cells),
            "scope_model": get_scope_model(slot_map, scope),
            "summary": summarize_shards(shards),
            "call_count": self._count_calls(scope, usage),
            "samples": list(history.samples.get(scope, ())),
            "slowdowns": summarize_slowdowns(activities),
            "unadmitted_program_count": sum(item.unadmitted_program_count for item in activities),
            "tenants": summarize_tenants(activities, rejections, gateway.config.tenants),
            "is_partial": {
                "call_count": None in usage.values(),
                "tenants": lacks_history(shards, TENANT_WINDOW_S),
                "engines": lacks_history(shards, ENGINE_WINDOW_S),
                "slowdowns": lacks_history(shards, SLOWDOWN_WINDOW_S),
                "rejections": history.get_rejections(scope).has_gaps(shards, now),
            },
            "engines": summarize_engines(shards, history.observers),
            **summarize_programs(query, rankings),
        }

    def _count_calls(self, scope: Scope, usage: UsageByShard) -> int | None:
        """Return None if a shard with slots has not answered since this gateway's start."""
        slot_map = self._gateway.owners.slot_map
        self._last_usage |= {address: reply for address, reply in usage.items() if reply}
        if (usage.keys() - self._last_usage.keys()).intersection(slot_map.assignment.shards):
            return None
        replies = (self._last_usage[address] for address in usage.keys() & self._last_usage.keys())
        records = [record for reply in replies for record in reply.records]
        if (model := get_scope_model(slot_map, scope)) is not None:
            records = [record for record in records if record.model == model]
        return sum(totals.call_count for totals in sum_usage(records).values())
