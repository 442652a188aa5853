"""Replays one client machine's share of the load."""

import itertools
import json
import math
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from plas.bench.live.replay import run_replay
from plas.bench.live.replay_worker import ReplayJob
from plas.bench.live.target import Target, probe_target
from plas.bench.report import SHORT_PROGRAM_MAX_CALLS
from plas.bench.workload import WorkloadProgram, read_workload, write_workload
from plas.protocol.routing import locate_program
from scripts.scale_out.fleet import TENANT, Fleet, derive_key

# A program is scored only if the run is long enough for it to finish at this slowdown. The rule
# does not depend on the outcome, so a run can stop soon after its last arrival.
MIN_OBSERVABLE_SLOWDOWN = 5
HISTOGRAM_BINS_PER_OCTAVE = 200
UNFINISHED_BIN = 100 * HISTOGRAM_BINS_PER_OCTAVE


def cut_workload(fleet: Fleet, source: Path, directory: Path, start_s: float, end_s: float) -> None:
    """Keep the arrivals from `start_s` to `end_s`, under IDs that are unique in the fleet."""
    cell = fleet.get_cell()

    def list_programs() -> Iterator[WorkloadProgram]:
        for program in read_workload(source):
            if program.arrival_s >= end_s:
                return
            if program.arrival_s >= start_s:
                program.arrival_s -= start_s
                program.metadata = None
                candidates = (f"{fleet.host}.{program.program_id}.{n}" for n in itertools.count())
                program.program_id = next(
                    candidate
                    for candidate in candidates
                    if fleet.clients or locate_cell(fleet, candidate) == cell
                )
                yield program

    write_workload(directory / "workload.jsonl", list_programs())


def locate_cell(fleet: Fleet, program_id: str) -> int:
    return locate_program(TENANT, program_id, fleet.cell_count, 1)[0]


def run_load(
    fleet: Fleet,
    directory: Path,
    start_at: float,
    stop_s: float,
    worker_count: int,
    has_history: bool,
) -> None:
    """Write results/load.json, with a histogram that can be summed over the clients."""
    target = Target(fleet.list_gateway_urls(fleet.get_cell()), api_key=derive_key("api"))
    job = ReplayJob(
        workload_path=directory / "workload.jsonl",
        target=probe_target(target),
        time_scale=fleet.time_scale,
        share_index=0,
        share_count=1,
        worker_index=0,
        id_suffix="",
        stop_s=stop_s,
        history_path=directory / "history.jsonl" if has_history else None,
    )
    result = run_replay(job, worker_count, 0, start_at)
    short_slowdown_bins = Counter(
        UNFINISHED_BIN
        if outcome.finish_s is None
        else round(
            HISTOGRAM_BINS_PER_OCTAVE
            * math.log2((outcome.finish_s - outcome.arrival_s) / outcome.alone_s)
        )
        for outcome in result.outcomes
        if outcome.call_count <= SHORT_PROGRAM_MAX_CALLS
        and outcome.arrival_s + MIN_OBSERVABLE_SLOWDOWN * outcome.alone_s <= stop_s
    )
    summary = {
        "calls": result.call_count,
        "programs": len(result.outcomes),
        "failed_programs": result.error_count,
        "refused_programs": sum(outcome.refusal_count > 0 for outcome in result.outcomes),
        "max_lag_s": result.max_lag_s,
        "max_wait_s": max(outcome.max_wait_s for outcome in result.outcomes),
        "short_slowdown_bins": short_slowdown_bins,
    }
    (directory / "results" / "load.json").write_text(json.dumps(summary))
