"""Simulates the shards of several fleets in one pool of processes, and reports the progress."""

import math
import time
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_EXCEPTION, wait
from functools import partial
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path

import msgspec

from plas.bench.outcomes import ProgramOutcome
from plas.bench.report import SHORT_PROGRAM_MAX_CALLS
from plas.bench.simulator.fleet import PROCESS_CONTEXT, open_worker_pool
from plas.bench.simulator.settings import SimulationSettings
from plas.bench.simulator.shard import ShardSimulation
from plas.bench.simulator.timeline import SAMPLE_INTERVAL_S, Sample
from plas.runtime.garbage_collection import configure_garbage_collector

PROGRESS_INTERVAL_S = 15.0

_done_call_count: "Synchronized[int]"


class Trial(msgspec.Struct, frozen=True):
    """The first `simulated_shard_count` shards of the fleet of `settings`."""

    settings: SimulationSettings
    simulated_shard_count: int
    calls_per_shard: int
    max_slowdown: float
    max_slow_count: float = math.inf
    """A shard stops once more scored short programs than this have exceeded `max_slowdown`."""


class _TargetMissedError(Exception):
    pass


def _initialize_worker(done_call_count: "Synchronized[int]") -> None:
    global _done_call_count
    _done_call_count = done_call_count
    configure_garbage_collector()


def _count_slow_programs(outcomes: list[ProgramOutcome], trial: Trial, now: float) -> int:
    return sum(
        (item.finish_s or now) - item.arrival_s > trial.max_slowdown * item.alone_s
        and item.call_count <= SHORT_PROGRAM_MAX_CALLS
        and trial.settings.scoring.contains(item.arrival_s)
        for item in outcomes
    )


def _simulate_shard(path: Path, trial: Trial, index: int) -> list[ProgramOutcome] | None:
    """Return None if the shard has stopped early."""
    simulation = ShardSimulation(path, trial.settings, index)
    remaining_count, now = trial.calls_per_shard, 0.0

    def report_calls(call_count: int) -> None:
        nonlocal remaining_count
        call_count = min(call_count, remaining_count)
        remaining_count -= call_count
        with _done_call_count.get_lock():
            _done_call_count.value += call_count

    def check_sample(sample: Sample) -> None:
        nonlocal now
        now += SAMPLE_INTERVAL_S
        report_calls(sample.completed_call_count)
        if (
            trial.max_slow_count < len(simulation.outcomes)
            and _count_slow_programs(simulation.outcomes, trial, now) > trial.max_slow_count
        ):
            raise _TargetMissedError

    try:
        return simulation.run(check_sample).outcomes
    except _TargetMissedError:
        simulation.shard.close()
        return None
    finally:
        report_calls(remaining_count)


def run_trials(
    path: Path, trials: list[Trial], worker_count: int, log: Callable[[str], None]
) -> Iterator[list[ProgramOutcome] | None]:
    """Yield each trial's outcomes in order, or None if a shard of it has stopped early."""
    done_call_count, logged_at = PROCESS_CONTEXT.Value("q", 0), time.monotonic()
    call_count = sum(trial.simulated_shard_count * trial.calls_per_shard for trial in trials)
    worker_count = min(worker_count, sum(trial.simulated_shard_count for trial in trials))
    with open_worker_pool(worker_count, partial(_initialize_worker, done_call_count)) as executor:
        futures_by_trial = [
            [executor.submit(_simulate_shard, path, t, i) for i in range(t.simulated_shard_count)]
            for t in trials
        ]
        while futures_by_trial:
            timeout_s = logged_at + PROGRESS_INTERVAL_S - time.monotonic()
            done, pending = wait(futures_by_trial[0], timeout_s, FIRST_EXCEPTION)
            results = [future.result() for future in futures_by_trial[0] if future in done]
            if pending:
                logged_at = time.monotonic()
                log(f"  {done_call_count.value / call_count:.0%} done")
            else:
                del futures_by_trial[0]
                yield None if None in results else [o for item in results for o in item or ()]
