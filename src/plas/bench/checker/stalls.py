"""The longest stall that probe programs saw, for each kind of fault."""

from collections import defaultdict
from statistics import median

import msgspec

from plas.bench.checker.evidence import Evidence

NO_FAULT = "no fault"
PEAK_LIVE_PROGRAMS_PER_ENGINE = 50.0
"""`swing` at its reference load has about 25 outside its peak, and rises to about 95."""


class StallSummary(msgspec.Struct):
    """In wall seconds. Each fault counts with the longest stall that overlaps its outage."""

    kind: str
    fault_count: int
    median_s: float
    longest_s: float
    peak_fault_count: int
    peak_longest_s: float


def summarize_stalls(evidence: Evidence) -> list[StallSummary]:
    if not evidence.stalls:
        return []
    longest_by_start = dict.fromkeys((outage.started_at for outage in evidence.outages), 0.0)
    baseline_s = 0.0
    for stall in evidence.stalls:
        duration_s = round(stall.ended_at - stall.started_at, 2)
        outages = evidence.find_outages(stall.started_at, stall.ended_at)
        for outage in outages:
            longest_by_start[outage.started_at] = max(
                longest_by_start[outage.started_at], duration_s
            )
        if not outages:
            baseline_s = max(baseline_s, duration_s)
    samples: dict[str, list[tuple[float, float]]] = defaultdict(list)
    for outage in evidence.outages:
        load = outage.live_programs_per_engine
        samples[outage.kind].append((longest_by_start[outage.started_at], load))
    summaries = [StallSummary(NO_FAULT, 0, 0.0, baseline_s, 0, 0.0)]
    for kind, pairs in sorted(samples.items()):
        stalls_s = [stall_s for stall_s, _ in pairs]
        peak_s = [stall_s for stall_s, load in pairs if load >= PEAK_LIVE_PROGRAMS_PER_ENGINE]
        summary = StallSummary(
            kind, len(pairs), median(stalls_s), max(stalls_s), len(peak_s), max(peak_s, default=0.0)
        )
        summaries.append(summary)
    return summaries


def format_stalls(summaries: list[StallSummary]) -> list[str]:
    if not summaries:
        return []
    row = "{:<32}{:>7}{:>8}{:>9}{:>16}{:>17}".format
    header = row(
        "stalls in wall seconds", "faults", "median", "longest", "faults at peak", "longest at peak"
    )
    return [header] + [
        row(
            summary.kind,
            summary.fault_count,
            f"{summary.median_s:.2f}",
            f"{summary.longest_s:.2f}",
            summary.peak_fault_count,
            f"{summary.peak_longest_s:.2f}",
        )
        for summary in summaries
    ]
