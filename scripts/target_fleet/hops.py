"""Divides the path of the traced calls into hops, on the clock of the first client."""

import json
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

import httpx
import msgspec
import numpy as np

from scripts.target_fleet.agent import CallRecord
from scripts.target_fleet.check import fetch_file
from scripts.target_fleet.layout import Layout
from scripts.target_fleet.relay import CLOCK_FILE
from scripts.target_fleet.tracing import TraceRecord

FETCH_THREAD_COUNT = 8
LISTED_PAUSE_COUNT = 6
ROLES_BY_MESSAGE = {
    "Submit": ("gateway", "scheduler"),
    "Error": ("scheduler", "gateway"),
    "PromptNeeded": ("scheduler", "gateway"),
    "SupplyPrompt": ("gateway", "scheduler"),
    "Dispatch": ("scheduler", "engine"),
    "Finished": ("engine", "scheduler"),
    "CallState": ("scheduler", "gateway"),
}
"""The sender and the receiver."""
OWN_HOPS = (
    "gateway",
    "scheduler_before_dispatch",
    "host_before_server",
    "host_after_stream",
    "earlier_attempts",
    "scheduler_result",
)
"""The hops within plas's processes and their stores. The others cross the network."""

Timeline = dict[str, list[float]]
"""By role and label, the times of one call's events, in ascending order."""


def fetch_lines(host: str, name: str) -> list[bytes]:
    """A process that has had no load has no file, and a lost machine does not answer."""
    with suppress(httpx.HTTPError):
        return fetch_file(host, name).split(b"\n")[:-1]
    return []


def fetch_clock_offsets(layout: Layout) -> dict[str, Callable[[np.ndarray], np.ndarray]]:
    """Return by machine a function from its Unix times to how far its clock was ahead."""
    offsets = {}
    for host in layout.list_hosts():
        probes = [*map(json.loads, fetch_lines(host, CLOCK_FILE))] or [(0.0, 0.0, 0.0)]
        _, times_s, offsets_s = np.transpose(probes)
        offsets[host] = partial(np.interp, xp=times_s, fp=offsets_s)
    return offsets


def fetch_traces(
    layout: Layout, start_at: float, end_at: float
) -> dict[tuple[str, str], list[TraceRecord]]:
    """Return the records of each process, by its machine and its name."""
    hosts = layout.list_engine_hosts()
    roles = {"gateway": layout.list_gateways(), "scheduler": layout.list_schedulers()}
    roles |= {"engine": hosts, "servers": hosts}
    keys = [(item.host, f"{role}-{item.port}") for role, items in roles.items() for item in items]

    def fetch_records(key: tuple[str, str]) -> list[TraceRecord]:
        lines = fetch_lines(key[0], f"trace-{key[1]}.jsonl")
        records = map(msgspec.json.Decoder(TraceRecord).decode, lines)
        return [record for record in records if start_at <= record.time_s <= end_at]

    with ThreadPoolExecutor(FETCH_THREAD_COUNT) as executor:
        return dict(zip(keys, executor.map(fetch_records, keys), strict=True))


def build_timelines(
    traces: dict[tuple[str, str], list[TraceRecord]],
    offsets: dict[str, Callable[[np.ndarray], np.ndarray]],
) -> dict[str, Timeline]:
    timelines = defaultdict[str, Timeline](lambda: defaultdict(list))
    for (host, name), records in traces.items():
        role = name.partition("-")[0]
        for record in records:
            offset_s = float(offsets[host](np.array(record.time_s)))
            for trace_id, label, time_s in record.events:
                timelines[trace_id][f"{role}.{label}"].append(time_s - offset_s)
    return timelines


def divide_path(call: CallRecord, started_at: float, timeline: Timeline) -> dict[str, float] | None:
    """Return hops that add up to `total_s` less `server_total_s` and `shard_queue_s`.

    `call.server_arrival_s` must count on the clock of `timeline`. None means that an event is
    missing. A transit includes the sender's buffer, and the lag of the receiver's event loop.
    """
    transits_s = {}
    for message, (sender, receiver) in ROLES_BY_MESSAGE.items():
        sent, received = timeline[f"{sender}.out.{message}"], timeline[f"{receiver}.in.{message}"]
        if len(sent) != len(received):
            return None
        transits_s[message] = [b - a for a, b in zip(sent, received, strict=True)]
    requests, submits = timeline["gateway.in.Request"], timeline["gateway.out.Submit"]
    dispatches, results = timeline["scheduler.out.Dispatch"], timeline["scheduler.in.Finished"]
    if not (requests and submits and dispatches and results and transits_s["CallState"]):
        return None
    bound_at, ended_at = timeline["engine.in.Dispatch"][-1], timeline["engine.out.Finished"][-1]
    delivered_at, arrived_at = (
        timeline["gateway.in.CallState"][-1],
        started_at + call.server_arrival_s,
    )
    gateway_s = (
        sum(submits + timeline["gateway.out.SupplyPrompt"])
        - sum(timeline["gateway.in.Error"] + timeline["gateway.in.PromptNeeded"])
        - requests[0]
    )
    if len(submits) != len(transits_s["Error"]) + 1 or (
        len(transits_s["PromptNeeded"]) != len(transits_s["SupplyPrompt"])
    ):
        gateway_s = submits[0] - requests[0]
    attempts_s = sum(results[: len(dispatches) - 1]) - sum(dispatches[: len(results) - 1])
    hops = {
        "transit_request": requests[0] - started_at,
        "gateway": gateway_s,
        "transit_submits": sum(transits_s["Submit"] + transits_s["Error"]),
        "transit_prompt": sum(transits_s["PromptNeeded"] + transits_s["SupplyPrompt"]),
        "earlier_attempts": attempts_s,
        "transit_dispatch": transits_s["Dispatch"][-1],
        "host_before_server": arrived_at - bound_at,
        "host_after_stream": ended_at - arrived_at - call.server_total_s,
        "transit_result": transits_s["Finished"][-1],
        "scheduler_result": timeline["scheduler.out.CallState"][-1] - results[-1],
        "transit_call_state": transits_s["CallState"][-1],
        "transit_response": started_at + call.total_s - delivered_at,
    }
    path_s = call.total_s - call.server_total_s - call.shard_queue_s
    return hops | {"scheduler_before_dispatch": path_s - sum(hops.values())}


def summarize_processes(traces: dict[tuple[str, str], list[TraceRecord]]) -> dict[str, object]:
    """Return by role the lag of the event loops, their longest pauses, and the sent messages."""
    summary: dict[str, object] = {}
    for role in ("gateway", "scheduler", "engine", "servers"):
        items = [(key, r) for key, records in traces.items() if role in key[1] for r in records]
        pauses = [(pause, key, record.time_s) for key, record in items for pause in record.pauses]
        pauses.sort(key=lambda item: -item[0].lag_s)
        counts, paused_s = Counter[str](), Counter[str]()
        for _, record in items:
            counts.update(record.counts)
        for pause, _, _ in pauses:
            is_collection = pause.collection_s > pause.lag_s / 2
            cause = "computing" if pause.cpu_s > pause.lag_s else "blocked or descheduled"
            paused_s["garbage collection" if is_collection else cause] += pause.lag_s
        lags_s = [lag_s for _, record in items for lag_s in record.lags_s] or [0.0]
        summary[role] = {
            "lag_p50_p90_p99_p999_s": np.quantile(lags_s, (0.5, 0.9, 0.99, 0.999)).tolist(),
            "paused_s": paused_s,
            "longest_pauses": msgspec.to_builtins(pauses[:LISTED_PAUSE_COUNT]),
            "sent_messages": counts,
        }
    return summary
