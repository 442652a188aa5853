"""Serves the dashboard's files and the data that it polls. No prompt or output text is included."""

import math
import time
from functools import partial
from importlib.resources import files
from typing import Any

import msgspec

from plas.gateway.context import Gateway
from plas.gateway.http.exchange import Exchange
from plas.gateway.identifiers import check_id
from plas.gateway.operations.cluster_status import build_cluster_status, collect_stats, parse_cell
from plas.protocol.calls import Call, GetProgram, GetResults, ProgramState, Results, ShardStats

STATIC_FILES = {
    "/dashboard": ("index.html", b"text/html; charset=utf-8"),
    "/dashboard/style.css": ("style.css", b"text/css; charset=utf-8"),
    "/dashboard/charts.js": ("charts.js", b"text/javascript; charset=utf-8"),
    "/dashboard/main.js": ("main.js", b"text/javascript; charset=utf-8"),
}
HEADERS = (
    b"Content-Security-Policy: default-src 'self'; img-src data:; frame-ancestors 'none'\r\n"
    b"X-Content-Type-Options: nosniff\r\nCache-Control: no-store\r\n"
)
CALL_COUNT_BUCKETS = (
    ("1-5", 1, 5),
    ("6-20", 6, 20),
    ("21-99", 21, 99),
    ("100+", 100, math.inf),
)
MAX_RECENT_PROGRAMS = 12
MAX_TIMELINE_CALLS = 300
PROGRAM_TIMEOUT_S = 5.0


def summarize_slowdowns(samples: list[tuple[int, float]]) -> list[dict[str, Any]]:
    """Return the median and 99th percentile (nearest rank) of each bucket of call counts."""
    summaries = []
    for label, low, high in CALL_COUNT_BUCKETS:
        values = sorted(slowdown for call_count, slowdown in samples if low <= call_count <= high)
        percentiles = {
            f"p{rank}": values[math.ceil(len(values) * rank / 100) - 1] if values else None
            for rank in (50, 99)
        }
        summaries.append({"calls": label, "program_count": len(values), **percentiles})
    return summaries


def list_engines(shards: list[ShardStats]) -> list[dict[str, Any]]:
    return [
        {
            "name": engine.spec.name,
            "shard": stats.shard,
            "cache_tokens": engine.spec.cache_tokens,
            "used_cache_tokens": engine.status.used_cache_tokens if engine.status else 0,
            "running_count": engine.status.running_count if engine.status else 0,
            "waiting_count": engine.status.waiting_count if engine.status else 0,
        }
        for stats in shards
        for engine in stats.engines
    ]


def list_recent_programs(shards: list[ShardStats]) -> list[dict[str, Any]]:
    """Return the recently active programs that have the most service."""
    activities = [stats.activity for stats in shards if stats.activity]
    programs = [msgspec.structs.astuple(p) for item in activities for p in item.recent_programs]
    programs.sort(key=lambda program: program[3], reverse=True)
    fields = ("tenant", "program_id", "call_count", "service_us")
    return [dict(zip(fields, program, strict=True)) for program in programs[:MAX_RECENT_PROGRAMS]]


def describe_call(call: Call) -> dict[str, Any]:
    fields = ("call_id", "status", "prompt_tokens", "cached_tokens", "output_tokens")
    description = {field: getattr(call, field) for field in (*fields, "attempt_count")}
    return description | msgspec.structs.asdict(call.timing)


async def get_overview(gateway: Gateway, exchange: Exchange) -> None:
    gateway.authenticator.check_operator(exchange)
    cell = parse_cell(gateway, exchange) or 0
    stats_by_shard = await collect_stats(gateway, [cell], include_engines=True)
    shards = [stats for stats in stats_by_shard.values() if stats is not None]
    overview = {
        "time_unix_s": time.time(),
        "cluster": build_cluster_status(gateway.config, stats_by_shard, "", is_operator=True),
        "slowdowns": summarize_slowdowns(
            [
                (bucket[1], slowdown)
                for stats in shards
                if stats.activity
                for bucket, counts in zip(
                    CALL_COUNT_BUCKETS, stats.activity.slowdown_counts, strict=True
                )
                for slowdown, count in counts.items()
                for _ in range(count)
            ]
        ),
        "engines": list_engines(shards),
        "programs": list_recent_programs(shards),
    }
    exchange.respond(200, msgspec.json.encode(overview), headers=HEADERS)


async def get_timeline(gateway: Gateway, exchange: Exchange) -> None:
    """Answer with the program's last `MAX_TIMELINE_CALLS` final calls and its open calls."""
    gateway.authenticator.check_operator(exchange)
    tenant, program_id = (
        check_id(exchange.get_query(name) or "", name) for name in ("tenant", "program_id")
    )

    async def fetch(request: GetProgram | GetResults) -> Any:
        cell = gateway.owners.locate(request)
        return await gateway.owners.fetch(cell, request, PROGRAM_TIMEOUT_S)

    state: ProgramState = await fetch(GetProgram(0, 0, tenant, program_id))
    after_sequence = max(0, state.call_count - len(state.open_calls) - MAX_TIMELINE_CALLS)
    results: Results = await fetch(
        GetResults(0, 0, tenant, program_id, after_sequence, MAX_TIMELINE_CALLS)
    )
    # A call that ended between the two reads is in both; its final form wins.
    calls = {call.call_id: call for call in (*state.open_calls, *results.calls)}
    timeline = {
        "status": state.status,
        "call_count": state.call_count,
        "service_us": state.service_us,
        "calls": [
            describe_call(call)
            for call in sorted(calls.values(), key=lambda c: c.timing.admitted_s)
        ],
    }
    exchange.respond(200, msgspec.json.encode(timeline), headers=HEADERS)


def get_static_file(gateway: Gateway, body: bytes, content_type: bytes, exchange: Exchange) -> None:
    gateway.authenticator.check_operator(exchange)
    exchange.respond(200, body, content_type, HEADERS)


def add_dashboard_routes(gateway: Gateway) -> None:
    router = gateway.router
    for path, (name, content_type) in STATIC_FILES.items():
        body = files("plas.gateway.operations").joinpath("static", name).read_bytes()
        router.add("GET", path, partial(get_static_file, gateway, body, content_type))
    router.add("GET", "/dashboard/overview", partial(get_overview, gateway))
    router.add("GET", "/dashboard/timeline", partial(get_timeline, gateway))
