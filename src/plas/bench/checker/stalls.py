"""How long programs stalled, for each kind of fault."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from statistics import median

import msgspec

from plas.bench.checker.evidence import Evidence
from plas.bench.history import Outage

NO_FAULT = "no fault"
PEAK_LIVE_PROGRAMS_PER_ENGINE = 50.0
"""`swing` at its reference load has about 25 outside its peak, and rises to about 95."""


class StallSummary(msgspec.Struct):
    """In wall seconds. Each fault counts with the longest probe stall that overlaps its outage."""

    kind: str
    fault_count: int
    median_s: float
    longest_s: float
    peak_fault_count: int
    peak_longest_s: float
    retry_median_s: float
    retry_longest_s: float
    """From the fault to the first work on any lost call, the time in the shard queue included."""


def _find_retry_delays(evidence: Evidence) -> Iterator[tuple[Outage, float]]:
    for program in evidence.programs.values():
        for call in program.calls.values():
            for earlier, later in pairwise(call.attempts):
                if outages := evidence.find_engine_outages(earlier, later):
                    yield outages[0], round(later.samples[0].at - outages[0].started_at, 2)


def summarize_stalls(evidence: Evidence) -> list[StallSummary]:
    if not evidence.stalls:
        return []
    stall_s_by_outage: dict[Outage | None, float] = defaultdict(float)
    for stall in evidence.stalls:
        duration_s = round(stall.ended_at - stall.started_at, 2)
        for key in evidence.find_outages(stall.started_at, stall.ended_at) or (None,):
            stall_s_by_outage[key] = max(stall_s_by_outage[key], duration_s)
    delays_s_by_kind = defaultdict(list)
    for outage, delay_s in _find_retry_delays(evidence):
        delays_s_by_kind[outage.kind].append(delay_s)
    summaries = [StallSummary(NO_FAULT, 0, 0.0, stall_s_by_outage[None], 0, 0.0, 0.0, 0.0)]
    for kind in sorted({outage.kind for outage in evidence.outages}):
        outages = [outage for outage in evidence.outages if outage.kind == kind]
        stalls_s = [stall_s_by_outage[outage] for outage in outages]
        peak_stalls_s = [
            stall_s_by_outage[outage]
            for outage in outages
            if outage.live_programs_per_engine >= PEAK_LIVE_PROGRAMS_PER_ENGINE
        ]
        delays_s = delays_s_by_kind[kind] or [0.0]
        summary = StallSummary(
            kind,
            len(outages),
            median(stalls_s),
            max(stalls_s),
            len(peak_stalls_s),
            max(peak_stalls_s, default=0.0),
            median(delays_s),
            max(delays_s),
        )
        summaries.append(summary)
    return summaries


def format_stalls(summaries: list[StallSummary]) -> list[str]:
    if not summaries:
        return []
    header = (
        f"{'stalls in wall seconds':<28}faults  median  longest  at peak  longest"
        "  retry: median  longest"
    )
    row = "{:<28}{:>6}{:>8.2f}{:>9.2f}{:>9}{:>9.2f}{:>15.2f}{:>9.2f}"
    return [header, *(row.format(*msgspec.structs.astuple(summary)) for summary in summaries)]
