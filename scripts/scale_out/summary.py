"""Combines the `results` directories of a fleet's machines."""

import itertools
import json
import statistics
from collections import Counter

from scripts.scale_out.fleet import Fleet
from scripts.scale_out.load import APIS, HISTOGRAM_BINS_PER_OCTAVE, PEAK_S, UNFINISHED_BIN
from scripts.scale_out.records import OUTAGES_FILE, Files
from scripts.scale_out.server import SAMPLES_FILE

CONTROL_PLANE_ROLES = ("gateway", "scheduler", "store")


def measure_rate(points: list[tuple[float, float]]) -> float:
    """Return the increase per second of a counter, over the intervals without a reset."""
    pairs = [(a, b) for a, b in itertools.pairwise(points) if b[1] >= a[1]]
    duration_s = sum(b[0] - a[0] for a, b in pairs)
    return sum(b[1] - a[1] for a, b in pairs) / duration_s if pairs else 0.0


def summarize_cpu(samples_by_server: list[list[dict]], start_at: float, end_at: float) -> dict:
    cores, cell_totals, machine_loads = Counter(), Counter(), []
    for all_samples in samples_by_server:
        samples = [sample for sample in all_samples if start_at <= sample["time_s"] < end_at]
        if len(samples) < 2:
            continue
        for role in samples[0]["cpu_s"]:
            cores[role] += measure_rate([(s["time_s"], s["cpu_s"].get(role, 0)) for s in samples])
        machine_loads.append(statistics.fmean(s["machine_cpu_percent"] for s in samples[1:]))
        if cells := [(sample["time_s"], sample["cell"]) for sample in samples if "cell" in sample]:
            first, last = cells[0][1], cells[-1][1]
            cell_totals.update(
                cells=1,
                engines=last["engines"],
                live_programs=last["live_programs"],
                calls_per_s=measure_rate([(time_s, cell["calls"]) for time_s, cell in cells]),
                takeovers=last["epochs"] - first["epochs"],
            )
    if not cell_totals["calls_per_s"]:
        return {}
    cpu_us = {role: round(1e6 * cores[role] / cell_totals["calls_per_s"]) for role in sorted(cores)}
    return {
        "servers": len(machine_loads),
        **{name: round(total) for name, total in cell_totals.items()},
        "cpu_us_per_call": cpu_us,
        "control_plane_cpu_us_per_call": sum(cpu_us[role] for role in CONTROL_PLANE_ROLES),
        "median_machine_cpu_percent": round(statistics.median(machine_loads)),
        "max_machine_cpu_percent": round(max(machine_loads)),
    }


def summarize_slowdowns(histograms: list[dict]) -> dict:
    """Each item has the result of one `count_short_slowdowns`."""

    def summarize_bins(name: str) -> dict:
        bins = Counter()
        for item in histograms:
            bins.update({int(index): count for index, count in item[name].items()})
        indexes = sorted(bins)
        ranks = list(itertools.accumulate(bins[index] for index in indexes))
        summary = {"programs": bins.total(), "unfinished": bins[UNFINISHED_BIN]}
        for label, share in (("p50", 0.5), ("p99", 0.99)):
            pairs = zip(indexes, ranks, strict=True)
            index = next((i for i, rank in pairs if rank >= share * ranks[-1]), UNFINISHED_BIN)
            slowdown = round(2 ** (index / HISTOGRAM_BINS_PER_OCTAVE), 2)
            summary[label] = None if index == UNFINISHED_BIN else slowdown
        return summary

    return {name: summarize_bins(name) for name in histograms[0]}


def summarize_loads(loads: list[dict]) -> dict:
    summed_names = ("calls", "programs", "failed_programs", "rejected_programs")
    return {
        "replays": len(loads),
        **{name: sum(load[name] for load in loads) for name in summed_names},
        **{
            name: round(max(load[name] for load in loads), 2)
            for name in ("max_lag_s", "max_wait_s")
        },
        "short_slowdowns": summarize_slowdowns([load["short_slowdowns"] for load in loads]),
    }


def summarize_checks(verdicts: list[dict]) -> dict:
    names = ("completed_calls", "reread_calls", "lost_attempts", "settled_totals")
    return {
        "clients": len(verdicts),
        **{name: sum(verdict["coverage"][name] for verdict in verdicts) for name in names},
        "longest_wait_s": max(verdict["coverage"]["longest_wait_s"] for verdict in verdicts),
        "violations": Counter(v["check"] for verdict in verdicts for v in verdict["violations"]),
    }


def summarize_outages(outages: list[dict], start_at: float) -> dict:
    """Times are in wall seconds."""
    durations_s = [outage["ended_at"] - outage["started_at"] for outage in outages]
    starts_s = [outage["started_at"] - start_at for outage in outages]
    return {
        "count": len(outages),
        "first_and_last_start_s": [round(min(starts_s), 1), round(max(starts_s), 1)],
        "median_duration_s": round(statistics.median(durations_s), 1),
        "max_duration_s": round(max(durations_s), 1),
    }


def summarize_results(fleet: Fleet, results: dict[str, Files], start_at: float) -> dict:
    """CPU time is that of the initial cells, from the start of the peak to the faults."""

    def read_lines(host: str, name: str) -> list[dict]:
        return list(map(json.loads, results.get(host, {}).get(name, "").splitlines()))

    def read_documents(*names: str) -> list[dict]:
        return [json.loads(f[name]) for f in results.values() for name in names if name in f]

    samples = [
        read_lines(host, SAMPLES_FILE)
        for cell in range(fleet.initial_cell_count)
        for host in fleet.list_servers(cell)
    ]
    window = (start_at + time_s / fleet.time_scale for time_s in (PEAK_S, fleet.fault_s))
    summary = {"machines": len(results), "cpu": summarize_cpu(samples, *window)}
    if outages := [outage for host in results for outage in read_lines(host, OUTAGES_FILE)]:
        summary["outages"] = summarize_outages(outages, start_at)
    if loads := read_documents(*(f"load-{api}.json" for api in APIS)):
        summary["load"] = summarize_loads(loads)
    if verdicts := read_documents("check.json"):
        summary["check"] = summarize_checks(verdicts)
    return summary
