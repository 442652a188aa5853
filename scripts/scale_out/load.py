"""Replays one client machine's share of the load."""

import json
import math
from collections import Counter
from pathlib import Path

from plas.bench.live.replay import run_replay
from plas.bench.live.replay_worker import ReplayJob
from plas.bench.live.target import Target, probe_target
from plas.bench.report import SHORT_PROGRAM_MAX_CALLS
from plas.bench.workload import WorkloadProgram, read_workload, write_workload
from scripts.scale_out.fleet import Fleet, derive_key

APIS = ("native", "chat")
PROGRAMS_PER_CHAT_PROGRAM = 10
# A program is scored only if the run is long enough for it to finish at this slowdown. The rule
# does not depend on the outcome, so a run can stop soon after its last arrival.
MIN_OBSERVABLE_SLOWDOWN = 5
HISTOGRAM_BINS_PER_OCTAVE = 200
UNFINISHED_BIN = 100 * HISTOGRAM_BINS_PER_OCTAVE


def cut_workload(fleet: Fleet, source: Path, directory: Path, start_s: float, end_s: float) -> None:
    """Write the arrivals from `start_s` to `end_s` to one file per API, under unique IDs."""
    programs: dict[str, list[WorkloadProgram]] = {api: [] for api in APIS}
    for index, program in enumerate(read_workload(source)):
        if start_s <= program.arrival_s < end_s:
            program.arrival_s -= start_s
            program.metadata, program.tenant = None, fleet.get_tenant(fleet.host)
            program.program_id = f"{fleet.clients.index(fleet.host)}.{program.program_id}"
            programs["native" if index % PROGRAMS_PER_CHAT_PROGRAM else "chat"].append(program)
    for api in APIS:
        write_workload(directory / f"workload-{api}.jsonl", programs[api])


def run_load(
    fleet: Fleet, directory: Path, api: str, start_at: float, stop_s: float, has_history: bool
) -> None:
    """Write results/load-API.json, with a histogram that can be summed over the clients."""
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
        stop_s=stop_s,
        history_path=directory / f"history-{api}.jsonl" if has_history else None,
    )
    # Each chat worker uses one gateway, which forwards to every cell.
    worker_count = len(urls) if api == "chat" else 1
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
    (directory / "results" / f"load-{api}.json").write_text(json.dumps(summary))
