"""Simulates all shards of a fleet. They share nothing, so each can have its own process."""

import multiprocessing
import os
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_EXCEPTION, ProcessPoolExecutor, wait
from contextlib import contextmanager
from functools import partial
from multiprocessing.sharedctypes import Synchronized
from typing import Any

import msgspec

from plas.bench.metadata import WorkloadMetadata
from plas.bench.simulator.settings import SimulationSettings, WorkloadSource
from plas.bench.simulator.shard import ShardSimulation, SimulationResult
from plas.bench.simulator.timeline import SAMPLE_INTERVAL_S, Sample, merge_timelines
from plas.runtime.tuning import tune_interpreter

PROGRESS_INTERVAL_S = 0.2
PROCESS_CONTEXT = multiprocessing.get_context("spawn")

_completed_call_count: "Synchronized[int]"


def _start_worker(initializer: Callable[[], None]) -> None:
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    initializer()


def _exit_with_parent() -> None:
    if (parent := multiprocessing.parent_process()) is not None:
        parent.join()
        os._exit(1)


@contextmanager
def open_worker_pool(
    worker_count: int, initializer: Callable[[], None]
) -> Iterator[ProcessPoolExecutor]:
    """Jobs that have not started by the end of the block are cancelled."""
    executor = ProcessPoolExecutor(worker_count, PROCESS_CONTEXT, _start_worker, (initializer,))
    try:
        yield executor
    finally:
        executor.shutdown(cancel_futures=True)


def _initialize_worker(completed_call_count: "Synchronized[int]") -> None:
    global _completed_call_count
    _completed_call_count = completed_call_count
    tune_interpreter()


def _count_completed_calls(sample: Sample) -> None:
    with _completed_call_count.get_lock():
        _completed_call_count.value += sample.completed_call_count


def _simulate_shard_in_worker(
    source: WorkloadSource, settings: SimulationSettings, index: int
) -> SimulationResult:
    return ShardSimulation(source, settings, index).run(_count_completed_calls)


def _simulate_in_parallel(
    source: WorkloadSource,
    settings: SimulationSettings,
    worker_count: int,
    on_progress: Callable[[int], object],
) -> list[SimulationResult]:
    call_count = PROCESS_CONTEXT.Value("q", 0)
    reported_count = 0
    with open_worker_pool(worker_count, partial(_initialize_worker, call_count)) as executor:
        futures = [
            executor.submit(_simulate_shard_in_worker, source, settings, index)
            for index in range(settings.shard_count)
        ]
        while True:
            done, pending = wait(futures, PROGRESS_INTERVAL_S, FIRST_EXCEPTION)
            results = [future.result() for future in futures if future in done]
            new_count = call_count.value - reported_count
            reported_count += new_count
            on_progress(new_count)
            if not pending:
                return results


def simulate_fleet(
    source: WorkloadSource,
    settings: SimulationSettings,
    worker_count: int = 1,
    on_progress: Callable[[int], object] = lambda call_count: None,
) -> SimulationResult:
    """`on_progress` receives the number of calls completed since its last invocation."""
    worker_count = min(worker_count, settings.shard_count)
    if worker_count > 1:
        results = _simulate_in_parallel(source, settings, worker_count, on_progress)
    else:
        results = [
            ShardSimulation(source, settings, index).run(
                lambda sample: on_progress(sample.completed_call_count)
            )
            for index in range(settings.shard_count)
        ]
    return SimulationResult(
        [outcome for result in results for outcome in result.outcomes],
        merge_timelines(result.timeline for result in results),
        sum(result.cpu_s for result in results),
    )


def describe_simulation(
    settings: SimulationSettings, result: SimulationResult, metadata: WorkloadMetadata
) -> dict[str, Any]:
    """Return the fields that a simulation adds to its JSON report."""
    load = metadata.load
    if load and (engine_count := metadata.get_engine_count()):
        load = round(load * engine_count / settings.engine_count, 4)
    engine_s = sum(
        SAMPLE_INTERVAL_S * sample.engine_count
        for index, sample in enumerate(result.timeline)
        if settings.scoring.contains(index * SAMPLE_INTERVAL_S)
    )
    return {
        "workload": metadata,
        "load": load,
        "model_engine_counts": settings.count_model_engines(),
        "engine_hours": engine_s / 3600,
        "policy": settings.policy.name,
        "settings": msgspec.to_builtins(settings),
        "cpu_s": result.cpu_s,
        "sample_interval_s": SAMPLE_INTERVAL_S,
        "timeline": result.timeline,
    }
