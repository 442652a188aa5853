"""Combines the samples, calls and verdicts of all machines."""

import json
from collections import Counter, defaultdict
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

import httpx
import msgspec
import numpy as np
from numpy.typing import ArrayLike

from scripts.target_fleet import hops
from scripts.target_fleet.agent import CallRecord, RelayRecord, RequestError
from scripts.target_fleet.check import fetch_file
from scripts.target_fleet.layout import MODEL_SHARES, Layout
from scripts.target_fleet.load import ShortProgram, WorkerResult
from scripts.target_fleet.machine import SAMPLES_FILE
from scripts.target_fleet.stalls import STALL_LIMIT_S, summarize_stalls
from scripts.target_fleet.workload import Run

PLAS_ROLES = ("gateway", "scheduler", "engine", "store")
TIMELINE_INTERVAL_S = 30
PERCENTILES = (0.5, 0.9, 0.99)
TRAIT_FIELDS = ("is_first", "prompt_tokens", "cached_tokens", "output_tokens")

Sample = dict[str, Any]


def list_quantiles(values: ArrayLike, shares: Sequence[float] = (0.5, 0.9, 1)) -> list[float]:
    if not np.size(values):
        return []
    return [float(f"{x:.4g}") for x in np.quantile(np.asarray(values), shares, method="higher")]


def summarize_slowdowns(programs: Sequence[ShortProgram]) -> dict[str, object]:
    _, alone_s, completion_s = np.reshape(programs, (-1, 3)).T
    return {
        "programs": len(programs),
        "p50_p90_p99": list_quantiles(completion_s / alone_s, (0.5, 0.9, 0.99)),
        "p99_with_2_s_floor": list_quantiles(completion_s / np.maximum(alone_s, 2), (0.99,)),
    }


def summarize_resources(samples: dict[str, list[Sample]], start_at: float, end_at: float) -> Sample:
    """Return the mean rates between the two times, by role and by machine."""
    rates_by_role, machines = defaultdict[str, dict[str, Any]](dict), {}
    for host, all_samples in samples.items():
        window = [sample for sample in all_samples if start_at <= sample["time_s"] <= end_at + 1]
        if len(window) < 2:
            continue
        first, last = window[0], window[-1]
        duration_s, known_cores = last["time_s"] - first["time_s"], 0.0
        for name in first["processes"].keys() & last["processes"].keys():
            rates = np.subtract(last["processes"][name], first["processes"][name]) / duration_s
            rates[-1] = last["processes"][name][-1]
            rates_by_role[name.partition("-")[0]][f"{host}/{name}"] = rates
            known_cores += rates[0] + rates[1]
        cores = {k: (v - first["cpu_s"][k]) / duration_s for k, v in last["cpu_s"].items()}
        busy_cores = sum(cores[name] for name in ("user", "nice", "system", "irq", "softirq"))
        sent = [v - first["sent_bytes"][k] for k, v in last["sent_bytes"].items() if k != "lo"]
        machines[host] = {
            "busy": busy_cores,
            "other": busy_cores - known_cores,
            "stolen": cores["steal"],
            "disk_wait": cores["iowait"],
            "sent_mb_s": max(sent, default=0) / duration_s / 1e6,
            "retransmissions": (last["retransmissions"] - first["retransmissions"]) / duration_s,
            "free_gb": last["free_memory_bytes"] / 1e9,
            "loop_s": last["loop_s"],
        }
    roles = {}
    for role, processes in sorted(rates_by_role.items()):
        user, system, core_wait, written, memory = np.array([*processes.values()]).T
        roles[role] = {
            "processes": len(processes),
            "user_system_core_wait": [round(x.sum(), 2) for x in (user, system, core_wait)],
            "busy_p50_p90_max": list_quantiles(user + system),
            "busiest": [*processes][np.argmax(user + system)],
            "written_mb_s": round(written.sum() / 1e6, 1),
            "memory_gb_p50_p90_max": list_quantiles(memory / 1e9),
        }
    plas_rates = [rates for role in PLAS_ROLES for rates in rates_by_role[role].values()]
    return {
        "plas_cores": round(sum(rates[0] + rates[1] for rates in plas_rates), 1),
        "roles": roles,
        "machines": {
            host: {name: round(value, 2) for name, value in values.items()}
            for host, values in machines.items()
        },
    }


def compute_phases(calls: np.ndarray) -> dict[str, np.ndarray]:
    """The phases of a call add up to its `total_s`. Those of a repeated call are not meaningful."""
    call = CallRecord(*calls.T)
    host_queue_s = call.engine_s - call.server_total_s
    before_s = call.first_token_s - call.server_first_token_s
    return {
        "shard_queue": call.shard_queue_s,
        "host_queue": host_queue_s,
        "path_to_server": call.server_arrival_s - call.shard_queue_s - host_queue_s,
        "server_first_token": call.server_first_token_s,
        "path_of_first_token": before_s - call.server_arrival_s,
        "server_decode": call.server_total_s - call.server_first_token_s,
        "path_after_last_token": call.total_s - call.server_total_s - before_s,
    }


def summarize_calls(layout: Layout, calls: np.ndarray) -> Sample:
    """Each `slowest_*` has the means over the slowest 1% by that duration."""
    call = CallRecord(*calls.T)
    path_s = call.total_s - call.server_total_s - call.shard_queue_s
    totals = {"total": call.total_s, "first_token": call.first_token_s, "path": path_s}
    phases = compute_phases(calls) | totals
    summary: Sample = {
        "p50_p90_p99_max_s": {k: list_quantiles(v, (0.5, 0.9, 0.99, 1)) for k, v in phases.items()},
        "means": dict(zip(CallRecord._fields, calls.mean(0, float).round(3).tolist(), strict=True)),
        "median_prompt_tokens": list_quantiles(call.prompt_tokens, (0.5,)),
        "path_p50_p99_s_by_engine_host": {
            host.get_address(): list_quantiles(path_s[call.host_port == host.port], (0.5, 0.99))
            for host in layout.list_engine_hosts()
        },
    }
    traits = phases | {name: getattr(call, name) for name in TRAIT_FIELDS}
    for name, durations_s in totals.items():
        is_slow = durations_s >= np.quantile(durations_s, 0.99)
        means = {key: float(f"{values[is_slow].mean():.4g}") for key, values in traits.items()}
        summary[f"slowest_{name}"] = means
    return summary


def summarize_slow_programs(results: list[WorkerResult], calls: list[np.ndarray]) -> Sample:
    """Return the mean phases of the slowest 1% of short programs, as multiples of `alone_s`."""
    rows = []
    for result, worker_calls in zip(results, calls, strict=True):
        indexes = CallRecord(*worker_calls.T).program_index.astype(int)
        phases, count = compute_phases(worker_calls), max(result.short_programs, default=0) + 1
        sums_s = np.array([np.bincount(indexes, values, count) for values in phases.values()])
        rows += [
            (completion_s / alone_s, alone_s, *sums_s[:, index] / alone_s)
            for index, (_, alone_s, completion_s) in result.short_programs.items()
            if completion_s < np.inf
        ]
    slowest = sorted(rows)[-len(rows) // 100 :] or [[0.0] * (2 + len(phases))]
    names = ("slowdown", "alone_s", *phases)
    return dict(zip(names, np.mean(slowest, 0).round(2).tolist(), strict=True))


def summarize_hops(rows: list[dict[str, float]]) -> Sample:
    """Return by hop its p50, p90 and p99, and its mean in the 1% of calls with the longest path."""
    columns = {name: np.array([row[name] for row in rows]) for name in rows[0]}
    own_s, path_s = sum(columns[name] for name in hops.OWN_HOPS), sum(columns.values())
    columns |= {"own": own_s, "transit": path_s - own_s, "path": path_s}
    return {"calls": len(rows)} | {
        name: [
            *list_quantiles(values, PERCENTILES),
            round(values[path_s >= np.quantile(path_s, 0.99)].mean(), 4),
        ]
        for name, values in columns.items()
    }


def summarize_relay(records: list[RelayRecord]) -> Sample:
    relay = RelayRecord(*np.reshape(records, (-1, len(RelayRecord._fields))).T)
    durations_s = {
        "client_to_gateway": relay.total_s - relay.gateway_round_trip_s,
        "gateway_to_scheduler": relay.gateway_round_trip_s - relay.scheduler_round_trip_s,
        "scheduler_to_server": relay.scheduler_round_trip_s,
        "total": relay.total_s,
    }
    return {name: list_quantiles(values, PERCENTILES) for name, values in durations_s.items()}


def summarize_path(
    layout: Layout,
    run: Run,
    results: list[WorkerResult],
    calls_by_worker: list[np.ndarray],
    window_s: tuple[float, float],
) -> Sample:
    """Correct each `server_arrival_s` for the clocks, and divide the path in the window."""
    offsets = hops.fetch_clock_offsets(layout)
    start_at, end_at = run.start_at + window_s[0], run.start_at + window_s[1]
    traces = hops.fetch_traces(layout, start_at, run.start_at + run.duration_s + 2)
    timelines, rows = hops.build_timelines(traces, offsets), defaultdict(list)
    cells = {host.port: host.cell for host in layout.list_engine_hosts()}
    for index, (result, calls) in enumerate(zip(results, calls_by_worker, strict=True)):
        columns = CallRecord(*calls.T)
        times_s = run.start_at + columns.started_s.astype(float)
        client_offsets_s = offsets[layout.clients[index % len(layout.clients)]](times_s)
        columns.server_arrival_s[:] += client_offsets_s
        for host in layout.list_engine_hosts():
            is_served = columns.host_port == host.port
            columns.server_arrival_s[is_served] -= offsets[host.host](times_s[is_served])
        for row, trace_id in result.trace_ids.items():
            call, started_at = (
                CallRecord(*calls[row].tolist()),
                times_s[row] - client_offsets_s[row],
            )
            is_selected = start_at <= started_at < end_at and not call.retry_count
            if is_selected and (parts := hops.divide_path(call, started_at, timelines[trace_id])):
                groups = ["all", f"cell {cells[call.host_port]}", *["first"] * int(call.is_first)]
                for group in groups + ["short"] * (call.program_index in result.short_programs):
                    rows[group].append(parts)
    relayed = [r for x in results for r in x.relay_records if window_s[0] <= r[0] < window_s[1]]
    return {
        "hops": {group: summarize_hops(items) for group, items in sorted(rows.items())},
        "relay": {
            "all": summarize_relay(relayed),
            "first": summarize_relay([record for record in relayed if record.is_first]),
        },
        "processes": hops.summarize_processes(
            {key: [r for r in records if r.time_s <= end_at] for key, records in traces.items()}
        ),
    }


def summarize_errors(errors: list[RequestError]) -> Sample:
    errors_by_code = defaultdict[str, list[RequestError]](list)
    for error in errors:
        errors_by_code[error.code].append(error)
    return {
        code: {
            "count": len(items),
            "time_s_min_p50_max": list_quantiles([item.time_s for item in items], (0, 0.5, 1)),
            "duration_s_p50_p90_max": list_quantiles([item.duration_s for item in items]),
            "messages": Counter(item.message for item in items).most_common(3),
        }
        for code, items in errors_by_code.items()
    }


def replace_path(result: WorkerResult, calls: np.ndarray, uses_relay: bool) -> list[ShortProgram]:
    """Give each call no path, or the time of the worker's next body through the relay."""
    call, count = CallRecord(*calls.T), max(result.short_programs, default=0) + 1
    path_s = call.total_s - call.server_total_s - call.shard_queue_s
    if uses_relay and result.relay_records:
        relay = RelayRecord(*np.transpose(sorted(result.relay_records)))
        path_s -= relay.total_s.take(np.searchsorted(relay.started_s, call.started_s), mode="clip")
    sums_s = np.bincount(call.program_index.astype(int), path_s, count)
    return [(*item[:2], item[2] - sums_s[index]) for index, item in result.short_programs.items()]


def summarize_simulation(
    layout: Layout, pools: list[tuple[list[ShortProgram], list[float]]]
) -> Sample:
    scale = layout.cell_count * layout.shards_per_cell * len(MODEL_SHARES) / len(pools)
    rates = zip(*(rates for _, rates in pools), strict=False)
    return {
        "calls_per_s": [round(scale * sum(items)) for items in rates],
        **summarize_slowdowns([program for programs, _ in pools for program in programs]),
    }


def summarize_checks(reports: list[Sample]) -> Sample:
    coverage, violations = Counter[str](), []
    for report in reports:
        coverage.update(report["coverage"])
        violations += report["violations"]
    coverage["longest_wait_s"] = max(r["coverage"]["longest_wait_s"] for r in reports)
    return {
        "coverage": coverage,
        "violation_counts": Counter(violation["check"] for violation in violations),
        "examples": {violation["check"]: violation for violation in violations},
    }


def fetch_worker_files(layout: Layout, name_format: str) -> list[bytes]:
    return [
        fetch_file(layout.clients[index % len(layout.clients)], name_format.format(index))
        for index in range(layout.count_workers())
    ]


def fetch_samples(layout: Layout) -> dict[str, list[Sample]]:
    """Omit the machines that do not answer."""
    samples = {}
    for host in layout.list_hosts():
        with suppress(httpx.TransportError):
            samples[host] = [*map(json.loads, fetch_file(host, SAMPLES_FILE).split(b"\n")[:-1])]
    return samples


def summarize_run(layout: Layout, run: Run, start_s: float, end_s: float) -> Sample:
    """The CPU time and the calls' phases are those between `start_s` and `end_s`."""
    samples = fetch_samples(layout)
    files = fetch_worker_files(layout, f"load-{run.name}-{{}}.msgpack")
    results = [msgspec.msgpack.decode(data, type=WorkerResult) for data in files]
    calls_by_worker = [
        np.frombuffer(result.calls, np.float32).reshape(-1, len(CallRecord._fields)).copy()
        for result in results
    ]
    path_summary = summarize_path(layout, run, results, calls_by_worker, (start_s, end_s))
    calls = np.concatenate(calls_by_worker)
    call = CallRecord(*calls.T)
    ended_s, programs = (
        call.started_s + call.total_s,
        [p for r in results for p in r.short_programs.values()],
    )
    unfinished = [stall_s for result in results for _, stall_s in result.unfinished_calls]
    stalls_s = np.concatenate([call.stall_s, unfinished])
    path_s, timeline = call.total_s - call.server_total_s - call.shard_queue_s, []
    for time_s in range(0, int(run.duration_s), TIMELINE_INTERVAL_S):
        until_s = time_s + TIMELINE_INTERVAL_S
        resources = summarize_resources(samples, run.start_at + time_s, run.start_at + until_s)
        is_started = (call.started_s >= time_s) & (call.started_s < until_s)
        rate = np.sum((ended_s >= time_s) & (ended_s < until_s)) / TIMELINE_INTERVAL_S
        paths_s = list_quantiles(path_s[is_started], (0.5, 0.99))
        slowdowns = summarize_slowdowns([p for p in programs if time_s <= p[0] < until_s])
        timeline.append(
            f"{time_s} s: {rate:.0f} calls/s, {resources['plas_cores']} cores, path "
            f"{paths_s}, stall {list_quantiles(call.stall_s[is_started], (0.99, 1))}, "
            f"short {slowdowns['p50_p90_p99']}"
        )
    is_selected = (call.started_s >= start_s) & (call.started_s < end_s) & (call.retry_count == 0)
    workers = np.repeat(range(len(results)), [*map(len, calls_by_worker)])
    client_indexes = workers % len(layout.clients)
    last_samples = [items[-1] for items in samples.values()]
    summary = {
        "calls": len(calls),
        "calls_per_s": round(np.sum((ended_s >= start_s) & (ended_s < end_s)) / (end_s - start_s)),
        "live_programs": sum(result.peak_live_program_count for result in results),
        "rejected_programs": sum(result.rejected_program_count for result in results),
        "failed_programs": sum(len(result.program_errors) for result in results),
        "program_errors": [error for result in results for error in result.program_errors][:5],
        "request_errors": summarize_errors(
            [e for result in results for e in result.request_errors]
        ),
        "unreachable_machines": [host for host in layout.list_hosts() if host not in samples],
        "exited_processes": [name for sample in last_samples for name in sample["exited"]],
        "short_slowdown": summarize_slowdowns(programs),
        **{
            f"short_slowdown_{name}": summarize_slowdowns(
                [
                    p
                    for pair in zip(results, calls_by_worker, strict=True)
                    for p in replace_path(*pair, uses_relay)
                ]
            )
            for name, uses_relay in (("without_path", False), ("with_relay_path", True))
        },
        "short_slowdown_by_client": {
            host: summarize_slowdowns(
                [
                    p
                    for r in results[index :: len(layout.clients)]
                    for p in r.short_programs.values()
                ]
            )
            for index, host in enumerate(layout.clients)
        },
        "slowest_short_programs": summarize_slow_programs(results, calls_by_worker),
        "stall_s_p50_p99_p999_max": list_quantiles(stalls_s, (0.5, 0.99, 0.999, 1)),
        "calls_stalled_over_limit": int(np.sum(stalls_s > STALL_LIMIT_S)),
        "ready_s": list_quantiles([item["ready_s"] for item in last_samples if "ready_s" in item]),
        "worker_ended_s": list_quantiles([result.ended_s for result in results]),
        "worker_p99_lag_s": list_quantiles([result.p99_lag_s for result in results]),
        "path_p50_p99_s_by_client": {
            host: list_quantiles(path_s[client_indexes == index], (0.5, 0.99))
            for index, host in enumerate(layout.clients)
        },
        "timeline": timeline,
        **path_summary,
        **summarize_resources(samples, run.start_at + start_s, run.start_at + end_s),
        **summarize_calls(layout, calls[is_selected]),
    }
    if (loss_s := run.loss_s) is not None:
        is_open = (call.started_s < loss_s) & (ended_s > loss_s)
        summary["open_at_loss"] = int(is_open.sum())
        summary["open_at_loss_stall_s"] = list_quantiles(call.stall_s[is_open], (0.5, 0.9, 0.99, 1))
        # A call that then waits in its shard's queue lacks a server, and not a part of plas.
        unqueued_s = call.stall_s - call.shard_queue_s - call.server_first_token_s
        summary["unqueued_stall_s"] = list_quantiles(unqueued_s[ended_s > loss_s], (0.99, 0.999, 1))
        summary["unqueued_stalls_over_limit"] = int(np.sum(unqueued_s > STALL_LIMIT_S))
        summary |= summarize_stalls([stall for r in results for stall in r.stalls], loss_s)
    return summary
