"""Simulates the shards of several fleets in one pool of processes, and reports the progress.

Shards share nothing, so fleets with the same shard count reuse each other's shards of equal size.
"""

import math
from collections.abc import Callable, Hashable, Iterator
from concurrent.futures import FIRST_EXCEPTION, wait
from functools import partial
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path

import msgspec

from plas.bench.outcomes import ProgramOutcome
from plas.bench.report import SHORT_PROGRAM_MAX_CALLS
from plas.bench.simulator.engines import count_failed_engines
from plas.bench.simulator.fleet import PROCESS_CONTEXT, open_worker_pool
from plas.bench.simulator.settings import SimulationSettings
from plas.bench.simulator.shard import ShardSimulation
from plas.bench.simulator.timeline import SAMPLE_INTERVAL_S, Sample
from plas.runtime.tuning import tune_interpreter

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

    def list_shard_keys(self) -> list[Hashable]:
        """Return for each simulated shard all that distinguishes it within one search."""
        settings = self.settings
        return [
            (
                index,
                settings.shard_count,
                tuple(settings.count_model_engines(index, settings.shard_count).values()),
                tuple(count_failed_engines(f, settings, index) for f in settings.engine_failures),
                self.max_slow_count,
            )
            for index in range(self.simulated_shard_count)
        ]


class _TargetMissedError(Exception):
    pass


def _initialize_worker(done_call_count: "Synchronized[int]") -> None:
    global _done_call_count
    _done_call_count = done_call_count
    tune_interpreter()


def _count_slow_programs(outcomes: list[ProgramOutcome], trial: Trial, now: float) -> int:
    return sum(
        (item.finish_s or now) - item.arrival_s > trial.max_slowdown * item.alone_s
        and not item.is_batch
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


class TrialRunner:
    def __init__(self, path: Path, worker_count: int, log: Callable[[str], None]) -> None:
        self._path = path
        self._worker_count = worker_count
        self._log = log
        self._results: dict[Hashable, list[ProgramOutcome] | None] = {}

    def run_trials(self, trials: list[Trial]) -> Iterator[list[ProgramOutcome] | None]:
        """Yield each trial's outcomes in order, or None if a shard of it has stopped early."""
        jobs = {
            key: (trial, index)
            for trial in trials
            for index, key in enumerate(trial.list_shard_keys())
            if key not in self._results
        }
        if jobs:
            self._simulate_shards(jobs)
        for trial in trials:
            results = [self._results[key] for key in trial.list_shard_keys()]
            yield None if None in results else [o for item in results for o in item or ()]

    def _simulate_shards(self, jobs: dict[Hashable, tuple[Trial, int]]) -> None:
        done_call_count = PROCESS_CONTEXT.Value("q", 0)
        call_count = sum(trial.calls_per_shard for trial, _ in jobs.values())
        initializer = partial(_initialize_worker, done_call_count)
        with open_worker_pool(min(self._worker_count, len(jobs)), initializer) as executor:
            pending = {
                executor.submit(_simulate_shard, self._path, *job): key for key, job in jobs.items()
            }
            while pending:
                for future in wait(pending, PROGRESS_INTERVAL_S, FIRST_EXCEPTION).done:
                    self._results[pending.pop(future)] = future.result()
                if pending:
                    self._log(f"  {done_call_count.value / call_count:.0%} done")
