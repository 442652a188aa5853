"""Replays one worker's share of a run through the local proxy, and simulates the same share."""

import asyncio
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path
from typing import cast

import msgspec
import numpy as np
import uvloop

from plas.bench.history import Bounds, HistoryWriter
from plas.bench.live.replay_worker import ReplayJob, ReplayWorker
from plas.bench.live.target import Driver, Target
from plas.bench.metadata import ScoringWindow, WorkloadMetadata
from plas.bench.outcomes import ProgramOutcome
from plas.bench.prompt_text import build_corpus
from plas.bench.report import SHORT_PROGRAM_MAX_CALLS
from plas.bench.simulator.fleet import simulate_fleet
from plas.bench.simulator.settings import EngineFailure, build_default_settings
from plas.bench.simulator.timeline import SAMPLE_INTERVAL_S
from plas.bench.workload import write_workload
from plas.protocol.settings import PolicySettings
from plas.runtime.garbage_collection import configure_garbage_collector, retain_free_heap
from scripts.scale_out.load import MIN_OBSERVABLE_SLOWDOWN
from scripts.target_fleet.agent import AgentPool, RelayRecord, RequestError
from scripts.target_fleet.layout import PROXY_PORTS, ZONE_COUNT, Layout
from scripts.target_fleet.servers import PRESET
from scripts.target_fleet.stalls import StallTrace
from scripts.target_fleet.workload import (
    RESUMED_SUFFIX,
    Run,
    build_metadata,
    list_live_programs,
    sample_programs,
)

LAG_INTERVAL_S = 0.1

ShortProgram = tuple[float, float, float]
"""The arrival, `alone_s` and completion time of a scored short program."""


class WorkerResult(msgspec.Struct):
    calls: bytes
    """Each `CallRecord`, as 32-bit floats."""
    unfinished_calls: list[tuple[float, float]]
    stalls: list[StallTrace]
    short_programs: dict[int, ShortProgram]
    """By `CallRecord.program_index`."""
    request_errors: list[RequestError]
    relay_records: list[RelayRecord]
    trace_ids: dict[int, str]
    program_errors: list[str]
    rejected_program_count: int
    peak_live_program_count: int
    p99_lag_s: float
    """Of the worker's event loop, which the latencies include."""
    ended_s: float


def select_short_programs(
    outcomes: Iterable[ProgramOutcome], run: Run, origin_s: float
) -> dict[str, ShortProgram]:
    return {
        item.program_id: (arrival_s, item.alone_s, (item.finish_s or np.inf) - item.arrival_s)
        for item in outcomes
        if item.call_count <= SHORT_PROGRAM_MAX_CALLS
        and not item.program_id.endswith(RESUMED_SUFFIX)
        and (arrival_s := item.arrival_s - origin_s) >= run.warmup_s
        and arrival_s + MIN_OBSERVABLE_SLOWDOWN * item.alone_s <= run.duration_s
    }


async def replay_share(layout: Layout, run: Run, index: int, directory: Path) -> WorkerResult:
    programs, idle_times_s = list_live_programs(layout, run, index)
    build_corpus()
    configure_garbage_collector()
    retain_free_heap()
    target = Target([], "chat", finishes_programs=False)
    job = ReplayJob(
        Path(), target, 1.0, 0, 1, index, "", run.duration_s, None, metadata=build_metadata(layout)
    )
    outcomes, errors, lags_s, live_count = [], [], [], 0
    with HistoryWriter(directory / f"history-{run.name}-{index}.jsonl") as history:
        policy = PolicySettings()
        bound_s = policy.get_progress_bound_s()
        history.write(Bounds(1.0, bound_s, policy.grant_us, policy.promotion_threshold_s))
        port = PROXY_PORTS[index // len(layout.clients) % len(PROXY_PORTS)]
        pool = AgentPool(f"http://{layout.host}:{port}", run, idle_times_s, history)
        started_at = time.monotonic() + run.start_at - time.time()
        worker = ReplayWorker(job, cast(Driver, pool), started_at)
        task = asyncio.create_task(worker.run_programs(iter(programs)))
        while not task.done():
            due_at = time.monotonic() + LAG_INTERVAL_S
            await asyncio.sleep(LAG_INTERVAL_S)
            lags_s.append(time.monotonic() - due_at)
            update = worker.take_update()
            outcomes += update.outcomes
            errors += update.errors
            live_count = max(live_count, update.live_program_count)
        await task
        await pool.http.close()
    return WorkerResult(
        pool.records.tobytes(),
        pool.unfinished_calls,
        pool.stalls,
        {
            pool.program_indexes[key]: item
            for key, item in select_short_programs(outcomes, run, 0.0).items()
        },
        pool.errors,
        pool.relay_records,
        pool.trace_ids,
        errors,
        sum(outcome.refusal_count > 0 for outcome in outcomes),
        live_count,
        float(np.quantile(lags_s, 0.99)),
        time.time() - run.start_at,
    )


def run_worker(layout: Layout, run: Run, index: int, directory: Path) -> None:
    result = uvloop.run(replay_share(layout, run, index, directory))
    path = directory / "shared" / f"load-{run.name}-{index}.msgpack"
    path.write_bytes(msgspec.msgpack.encode(result))


def simulate_pool(
    layout: Layout, run: Run, shard: int, model: str
) -> tuple[list[ShortProgram], list[float]]:
    """Simulate one model in one shard from the first period on, with a shard's share of workers.

    Return its short programs, and its calls per second in each `SAMPLE_INTERVAL_S` of the run.
    """
    origin_s, shard_count = run.get_origin_s(), layout.cell_count * layout.shards_per_cell
    engine_count = round(layout.count_model_servers()[model] / shard_count)
    metadata = WorkloadMetadata(
        engine_speeds=(layout.server_speed,),
        scoring=ScoringWindow(origin_s, None, origin_s + run.duration_s),
        model_engine_counts={model: engine_count},
    )
    failures = [] if run.loss_s is None else [(origin_s + run.loss_s, 1e9, 1 / ZONE_COUNT)]
    settings = msgspec.structs.replace(
        build_default_settings(metadata, engine_count, PRESET).resize_fleet(engine_count, 1),
        has_stock_engines=True,
        sends_finish=False,
        engine_failures=tuple(EngineFailure(*failure) for failure in failures),
    )
    programs = [
        program
        for worker in range(shard, layout.count_workers(), shard_count)
        for program in sample_programs(layout, run, worker)
        if program.calls[0].model == model
    ]
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "workload.jsonl"
        write_workload(path, sorted(programs, key=lambda program: program.arrival_s), metadata)
        result = simulate_fleet(path, settings)
    samples = result.timeline[round(origin_s / SAMPLE_INTERVAL_S) :]
    rates = [sample.completed_call_count / SAMPLE_INTERVAL_S for sample in samples]
    return [*select_short_programs(result.outcomes, run, origin_s).values()], rates
