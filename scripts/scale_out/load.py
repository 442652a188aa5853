"""Generates and replays one client machine's share of the load, and simulates the same load."""

import json
import math
import tempfile
from collections import Counter
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import msgspec

from plas.bench.live.replay import run_replay
from plas.bench.live.replay_worker import ReplayJob
from plas.bench.live.target import Target, probe_target
from plas.bench.metadata import WorkloadMetadata
from plas.bench.outcomes import ProgramOutcome
from plas.bench.report import SHORT_PROGRAM_MAX_CALLS
from plas.bench.scenarios.generator import REFERENCE_LOAD, GeneratedWorkload
from plas.bench.simulator.fleet import simulate_fleet
from plas.bench.simulator.settings import build_default_settings
from plas.bench.workload import WorkloadProgram, write_workload
from scripts.scale_out.fleet import Fleet, derive_key

APIS = ("native", "chat")
PROGRAMS_PER_CHAT_PROGRAM = 10
FIRST_ARRIVAL_S = 1420.0
"""The load is the part of `swing` from this time on. Its ramp lasts from 1,440 to 1,680 s."""
PEAK_S = 1680.0 - FIRST_ARRIVAL_S
DRAIN_S = 20.0
# A program is scored only if it has the time to finish at this slowdown. The rule does not depend
# on the outcome, so a run can stop soon after its last arrival.
MIN_OBSERVABLE_SLOWDOWN = 5
HISTOGRAM_BINS_PER_OCTAVE = 200
UNFINISHED_BIN = 100 * HISTOGRAM_BINS_PER_OCTAVE

Histograms = dict[str, Counter[int]]


def generate_programs(fleet: Fleet, load: float, seed: int) -> Iterator[WorkloadProgram]:
    """Yield programs that offer `load` to one cell. Their IDs start with `seed`."""
    end_s = FIRST_ARRIVAL_S + fleet.duration_s
    workload = GeneratedWorkload("swing", fleet.count_cell_engines(), load, seed, duration_s=end_s)
    for program in workload.generate_programs():
        if program.arrival_s >= FIRST_ARRIVAL_S:
            program.arrival_s -= FIRST_ARRIVAL_S
            program.program_id = f"{seed}.{program.program_id}"
            yield program


def write_client_workload(fleet: Fleet, directory: Path) -> None:
    """Write one file per API. All clients together offer `REFERENCE_LOAD` to the initial cells."""
    load = REFERENCE_LOAD * fleet.initial_cell_count / len(fleet.clients)
    programs: dict[str, list[WorkloadProgram]] = {api: [] for api in APIS}
    for index, program in enumerate(
        generate_programs(fleet, load, fleet.clients.index(fleet.host))
    ):
        program.tenant = fleet.get_tenant(fleet.host)
        programs["native" if index % PROGRAMS_PER_CHAT_PROGRAM else "chat"].append(program)
    for api in APIS:
        write_workload(directory / f"workload-{api}.jsonl", programs[api])


def count_short_slowdowns(fleet: Fleet, outcomes: Iterable[ProgramOutcome]) -> Histograms:
    """Return histograms that can be summed over the clients."""
    ends_s = {"before_faults": fleet.fault_s, "whole_run": fleet.duration_s + DRAIN_S}
    histograms: Histograms = {name: Counter() for name in ends_s}
    for outcome in outcomes:
        if outcome.call_count > SHORT_PROGRAM_MAX_CALLS:
            continue
        index = UNFINISHED_BIN
        if outcome.finish_s is not None:
            slowdown = (outcome.finish_s - outcome.arrival_s) / outcome.alone_s
            index = round(HISTOGRAM_BINS_PER_OCTAVE * math.log2(slowdown))
        for name, end_s in ends_s.items():
            if outcome.arrival_s + MIN_OBSERVABLE_SLOWDOWN * outcome.alone_s <= end_s:
                histograms[name][index] += 1
    return histograms


def run_load(fleet: Fleet, directory: Path, api: str, start_at: float) -> None:
    """Write history-API.jsonl and results/load-API.json."""
    urls = fleet.list_gateway_urls(fleet.get_cell())
    target = Target(urls, api, api_key=derive_key(fleet.get_tenant(fleet.host)))
    job = ReplayJob(
        workload_path=directory / f"workload-{api}.jsonl",
        target=probe_target(target),
        time_scale=fleet.time_scale,
        share_index=0,
        share_count=1,
        worker_index=0,
        id_suffix="",
        stop_s=fleet.duration_s + DRAIN_S,
        history_path=directory / f"history-{api}.jsonl",
        records_proved_bounds=False,  # The check enforces `progress_bound_s` instead.
    )
    # Each chat worker uses one gateway, which forwards to every cell.
    worker_count = len(urls) if api == "chat" else 1
    result = run_replay(job, worker_count, 0, start_at)
    summary = {
        "calls": result.call_count,
        "programs": len(result.outcomes),
        "failed_programs": result.error_count,
        "rejected_programs": sum(outcome.refusal_count > 0 for outcome in result.outcomes),
        "max_lag_s": result.max_lag_s,
        "max_wait_s": max(outcome.max_wait_s for outcome in result.outcomes),
        "short_slowdowns": count_short_slowdowns(fleet, result.outcomes),
    }
    (directory / "results" / f"load-{api}.json").write_text(json.dumps(summary))


def simulate_cell(fleet: Fleet, seed: int) -> Histograms:
    """Simulate, without faults, a cell that gets an equal share of each client's programs."""
    programs = (
        msgspec.structs.replace(
            program, tenant=fleet.get_tenant(fleet.clients[index % len(fleet.clients)])
        )
        for index, program in enumerate(generate_programs(fleet, REFERENCE_LOAD, seed))
    )
    with tempfile.TemporaryDirectory() as directory:
        write_workload(path := Path(directory) / "workload.jsonl", programs)
        settings = build_default_settings(WorkloadMetadata(), fleet.count_cell_engines())
        return count_short_slowdowns(fleet, simulate_fleet(path, settings).outcomes)


def simulate_cells(fleet: Fleet, cell_count: int) -> list[Histograms]:
    with ProcessPoolExecutor() as executor:
        return list(executor.map(partial(simulate_cell, fleet), range(cell_count)))
