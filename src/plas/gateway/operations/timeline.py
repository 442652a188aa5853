"""Finds a program by its ID, and accounts for all of its elapsed time. Times are model seconds."""

import asyncio
from collections import Counter
from itertools import pairwise
from typing import Any

from plas.gateway.authentication import DEFAULT_TENANT
from plas.gateway.context import Gateway
from plas.gateway.http.exchange import HttpError
from plas.gateway.operations.collection import build_usage_request, collect_stats, collect_usage
from plas.protocol.calls import Call, GetProgram, GetResults, ProgramState, Results, Timing
from plas.protocol.statistics import GetStats

MAX_TIMELINE_CALLS = 300
MAX_SEARCHED_TENANTS = 2000
PROGRAM_TIMEOUT_S = 5.0
CALL_PHASES = ("dependencies", "shard_queue", "recovery", "engine_queue", "running")
"""In the order in which they are drawn. Of parallel calls, the latest phase counts."""


def split_phases(timing: Timing) -> dict[str, float]:
    """Return the duration of each of `CALL_PHASES`.

    `recovery` is the remainder of the elapsed time: the work of earlier attempts, and commits.
    """
    waited_s = timing.dependency_wait_s + timing.shard_queue_s + timing.earlier_queue_s
    durations_s = (
        timing.dependency_wait_s,
        timing.shard_queue_s,
        max(0.0, timing.elapsed_s - waited_s - timing.engine_s),
        timing.earlier_queue_s + timing.engine_queue_s,
        max(0.0, timing.engine_s - timing.engine_queue_s),
    )
    return dict(zip(CALL_PHASES, durations_s, strict=True))


def account_elapsed_time(timings: list[Timing]) -> dict[str, float]:
    """Give each instant from the first admission to the last result to exactly one phase.

    An instant without an open call belongs to `client`, which is the program's own tool time.
    """
    boundaries = []
    for timing in timings:
        start_s = timing.admitted_s
        for phase, duration_s in split_phases(timing).items():
            boundaries += [(start_s, phase, 1), (start_s + duration_s, phase, -1)]
            start_s += duration_s
    boundaries.sort()
    totals_s = dict.fromkeys((*CALL_PHASES, "client"), 0.0)
    call_counts: Counter[str] = Counter()
    for (start_s, phase, change), (end_s, _, _) in pairwise(boundaries):
        call_counts[phase] += change
        active_phases = (name for name in reversed(CALL_PHASES) if call_counts[name] > 0)
        totals_s[next(active_phases, "client")] += end_s - start_s
    return totals_s


def describe_call(call: Call) -> dict[str, Any]:
    fields = (
        "call_id",
        "status",
        "model",
        "prompt_tokens",
        "cached_tokens",
        "output_tokens",
        "attempt_count",
    )
    return {field: getattr(call, field) for field in fields} | {
        "admitted_s": call.timing.admitted_s,
        "was_promoted": call.timing.was_promoted,
        "engine": call.timing.engine,
        "phases_s": split_phases(call.timing),
    }


async def _fetch_reply(gateway: Gateway, request: GetProgram | GetResults) -> Any:
    cell = gateway.owners.locate(request)
    return await gateway.owners.fetch(cell, request, PROGRAM_TIMEOUT_S)


async def _list_known_tenants(gateway: Gateway) -> list[str]:
    """Return the active tenants, then those with usage, then the configured ones."""
    stats, usage = await asyncio.gather(
        collect_stats(gateway, None, GetStats(0, 0, include_activity=True)),
        collect_usage(gateway, None, build_usage_request(gateway)),
    )
    activities = [reply.activity for reply in stats.values() if reply and reply.activity]
    names = (name for item in activities for name in (*item.tenants, *item.rejected_tenants))
    tenants = list(filter(None, names))
    tenants += (record.tenant for reply in usage.values() if reply for record in reply.records)
    tenants += (*gateway.config.auth.api_keys.values(), DEFAULT_TENANT)
    return list(dict.fromkeys(tenants))[:MAX_SEARCHED_TENANTS]


async def _find_programs(
    gateway: Gateway, tenants: list[str], program_id: str
) -> dict[str, ProgramState]:
    """Return the programs by tenant. Raises `HttpError` if there is none."""
    errors: list[HttpError] = []
    programs: dict[str, ProgramState] = {}

    async def fetch_program(tenant: str) -> None:
        try:
            programs[tenant] = await _fetch_reply(gateway, GetProgram(0, 0, tenant, program_id))
        except HttpError as error:
            errors.append(error)

    await asyncio.gather(*map(fetch_program, tenants))
    if not programs:
        # An outage precedes 410, and 410 precedes 404. A longer message describes rejections.
        raise max(errors, key=lambda error: (error.status, len(error.message)))
    return programs


async def build_timeline(gateway: Gateway, tenant: str | None, program_id: str) -> dict[str, Any]:
    """Describe the last `MAX_TIMELINE_CALLS` final calls and the open calls of a program."""
    tenants = [tenant] if tenant else await _list_known_tenants(gateway)
    programs = await _find_programs(gateway, tenants, program_id)
    tenant, *other_tenants = sorted(programs)
    state = programs[tenant]
    # The calls of a migrated program can have the same ID in two models.
    calls = {(call.model, call.call_id): call for call in state.open_calls}
    final_count = state.call_count - len(state.open_calls)
    sequence = max(0, final_count - MAX_TIMELINE_CALLS)
    while sequence < final_count:
        request = GetResults(0, 0, tenant, program_id, sequence, final_count - sequence)
        page: Results = await _fetch_reply(gateway, request)
        calls |= {(call.model, call.call_id): call for call in page.calls}
        sequence = page.calls[-1].sequence if page.calls else final_count
    ordered_calls = sorted(calls.values(), key=lambda call: call.timing.admitted_s)
    timings = [call.timing for call in ordered_calls]
    return {
        "tenant": tenant,
        "other_tenants": other_tenants,
        "status": state.status,
        "service_class": "batch" if state.is_batch else "interactive",
        "is_complete": state.status != "active" and not state.open_calls,
        "call_count": state.call_count,
        "service_us": state.service_us,
        "rejection_count": state.rejection_count,
        "is_partial": state.has_partial_history,
        "phases_s": {
            "rejected": state.rejected_s,
            "earlier_calls": timings[0].admitted_s if len(calls) < state.call_count else 0.0,
            **account_elapsed_time(timings),
        },
        "calls": list(map(describe_call, ordered_calls)),
    }
