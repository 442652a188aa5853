"""Workloads and a bound for journal/spare-capacity.md.

python spare_capacity.py generate NAME ENGINE_COUNT SEED FILE
python spare_capacity.py bound FILE

`generate` writes three periods at load 0.60, in which `flood-0` is the probe tenant. `bound`
prints a lower bound of the batch's mean completion time if interactive work always goes first.
"""

import heapq
import json
import sys
from pathlib import Path

import msgspec
import numpy as np

from plas.bench.outcomes import compute_program_cost
from plas.bench.scenarios.catalog import SCENARIOS, STEADY_RATE, Scenario, Stream
from plas.bench.scenarios.generator import GeneratedWorkload
from plas.bench.scenarios.programs import LogNormal, Population, ProgramDistribution
from plas.bench.workload import WorkloadProgram, write_workload

UTILIZATION = 2 / 3
"""Steps then take three times as long as on an idle engine."""


def build_bursts(duty_share, burst_count):
    points = [(0, 0)]
    for index in range(burst_count):
        start = (index + 0.6) / burst_count
        end = start + duty_share / burst_count
        points += [(start, 0), (start, 1 / duty_share), (end, 1 / duty_share), (end, 0)]
    return (*points, (1, 0))


def generate_flood(name, engine_count, seed, path):
    one_call, few_calls = (
        ProgramDistribution(call_count=call_count, tenants=Population("flood", 1))
        for call_count in (LogNormal(1.5, 0, 1, 1), LogNormal(3, 0.5, 1, 8))
    )
    flood = {
        "one-call-bursts": Stream(one_call, 0.15, build_bursts(0.05, 2)),
        "short-bursts": Stream(few_calls, 0.5, build_bursts(0.25, 3)),
        "short-steady": Stream(few_calls, 0.5, STEADY_RATE),
    }[name]
    streams = (Stream(load_share=1 - flood.load_share), flood)
    SCENARIOS[name] = Scenario(name, streams, period_count=3, probe_tenant="flood-0")
    workload = GeneratedWorkload(name, int(engine_count), 0.6, int(seed))
    write_workload(Path(path), workload.generate_programs(), workload.metadata)


def print_bound(path):
    """Serve the batch by shortest remaining work, with a perfect cache, in steps of 1 s."""
    rows = [json.loads(line) for line in Path(path).read_text().splitlines()]
    metadata = rows[0].pop("metadata")
    scoring, arrivals = metadata["scoring"], []
    interactive_s = np.zeros(2 * int(scoring["stop_s"]))
    for program in msgspec.convert(rows, list[WorkloadProgram]):
        cost, start = compute_program_cost(program), int(program.arrival_s)
        if program.is_batch:
            arrivals.append([cost.service_s, program.arrival_s, cost.alone_s])
        else:
            duration_s = int(1.5 * cost.alone_s) + 1
            interactive_s[start : start + duration_s] += cost.service_s / duration_s
    arrivals.reverse()
    backlog_s, waiting, completions_s = 0.0, [], []
    for now, offered_s in enumerate(interactive_s, 1):
        spare_s = UTILIZATION * metadata["engine_count"] - backlog_s - offered_s
        backlog_s = max(-spare_s, 0.0)
        while arrivals and arrivals[-1][1] < now:
            heapq.heappush(waiting, arrivals.pop())
        while waiting and spare_s >= waiting[0][0]:
            remaining_s, arrival_s, alone_s = heapq.heappop(waiting)
            spare_s -= remaining_s
            if scoring["start_s"] <= arrival_s < scoring["end_s"]:
                completions_s.append(max(now - arrival_s, alone_s))
        if waiting and spare_s > 0:
            waiting[0][0] -= spare_s
    print(f"{np.mean(completions_s):.0f} s")


if __name__ == "__main__":
    {"generate": generate_flood, "bound": print_bound}[sys.argv[1]](*sys.argv[2:])
