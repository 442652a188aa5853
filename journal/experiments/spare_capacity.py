"""Workloads and a fluid model for journal/spare-capacity.md.

python spare_capacity.py generate NAME ENGINE_COUNT SEED FILE
python spare_capacity.py fluid FILE MAX_STEP_RATIO [START_S END_S]

`generate` writes three periods at load 0.60, in which `flood-0` is the probe tenant. `fluid`
prints the batch's mean completion time without recomputes and with known program sizes.
"""

import sys
from pathlib import Path

import msgspec
import numpy as np

from plas.bench.outcomes import compute_program_cost
from plas.bench.scenarios.catalog import SCENARIOS, STEADY_RATE, Scenario, Stream
from plas.bench.scenarios.generator import GeneratedWorkload
from plas.bench.scenarios.programs import LogNormal, Population, ProgramDistribution
from plas.bench.workload import read_workload, scan_workload, write_workload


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


def describe_program(program):
    """Return its service, its pauses, and its steps' overhead, all in seconds."""
    cost = compute_program_cost(program)
    calls = [msgspec.structs.replace(call, delay_s=0.0) for call in program.calls]
    busy_s = compute_program_cost(msgspec.structs.replace(program, calls=calls)).alone_s
    pause_s = max(cost.alone_s - busy_s, 0.0)
    return cost.service_s, pause_s, max(busy_s - cost.service_s, busy_s / 2)


def print_fluid_model(path, max_ratio, *window):
    """All engines are one fluid with an unlimited cache, whose steps take 1 / (1 - utilization).

    Interactive programs go first, and then the batch programs with the least remaining service.
    """
    max_ratio, metadata = float(max_ratio), scan_workload(Path(path)).metadata
    start_s, end_s = map(float, window or (metadata.scoring.start_s, metadata.scoring.end_s))
    rows = [(p.arrival_s, p.is_batch, *describe_program(p)) for p in read_workload(Path(path))]
    arrival_s, is_batch, service_s, pause_s, overhead_s = np.array(rows).T
    remaining, finish_s = np.ones(len(rows)), np.zeros(len(rows))
    scored = (is_batch == 1) & (start_s <= arrival_s) & (arrival_s < end_s)
    now = 0.0
    while remaining[scored].any():
        now += 1
        live = np.flatnonzero((arrival_s < now - 0.5) & (remaining > 0))
        live = live[np.lexsort((remaining[live] * service_s[live], is_batch[live]))]
        for ratio in np.arange(1.0, max_ratio + 0.005, 0.01):
            rates = 1 / (pause_s[live] + ratio * overhead_s[live])
            demands = np.minimum(rates, remaining[live]) * service_s[live]
            capacity = metadata.get_engine_count() * (1 - 1 / ratio)
            if demands.sum() <= capacity:
                break
        shares = np.clip((capacity - np.cumsum(demands)) / demands + 1, 0, 1)
        remaining[live] = np.maximum(remaining[live] - shares * rates, 0)
        finish_s[live] = now - 0.5
    print(f"{np.mean((finish_s - arrival_s)[scored]):.0f} s")


if __name__ == "__main__":
    {"generate": generate_flood, "fluid": print_fluid_model}[sys.argv[1]](*sys.argv[2:])
