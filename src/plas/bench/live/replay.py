"""Runs a replay on worker processes and merges what they report."""

import secrets
import shutil
import sys
import time
from pathlib import Path

import msgspec
from tqdm import tqdm

from plas.bench.live.replay_worker import ReplayJob, run_replay_job
from plas.bench.live.target import Target
from plas.bench.live.workers import WorkerPool
from plas.bench.outcomes import ProgramOutcome
from plas.bench.workload import WorkloadProgram
from plas.client import ApiError, Client, PlasError
from plas.runtime.config import ConfigError

MAX_PRINTED_ERRORS = 10


class ReplayResult(msgspec.Struct):
    outcomes: list[ProgramOutcome] = []
    error_count: int = 0
    """Programs that ended in an error or a wrong answer."""
    call_count: int = 0
    peak_live_program_count: int = 0
    max_lag_s: float = 0.0
    wall_s: float = 0.0
    stop_signal: int | None = None


def choose_id_suffix(target: Target, program: WorkloadProgram) -> str:
    """Return a random suffix if the cluster knows `program`, and so would replay its results."""
    if target.cluster is None:
        return ""
    with Client(target.urls, api_key=target.api_key, tenant=program.tenant) as client:
        try:
            client.get_program(program.program_id)
        except ApiError as error:
            if error.status != 410:
                return ""
        except PlasError as error:
            raise ConfigError(str(error)) from error
    return f".{secrets.token_hex(3)}"


def _split_job(job: ReplayJob, worker_count: int) -> list[ReplayJob]:
    """The first worker writes the history file, and the others write beside it."""
    path = job.history_path
    return [
        msgspec.structs.replace(
            job,
            share_index=job.share_index + index * job.share_count,
            share_count=job.share_count * worker_count,
            worker_index=job.share_index * worker_count + index,
            history_path=Path(f"{path}.{index}") if path and index else path,
            records_proved_bounds=job.records_proved_bounds and not index,
        )
        for index in range(worker_count)
    ]


def _merge_histories(paths: list[Path]) -> None:
    for path in paths[1:]:
        with paths[0].open("ab") as merged_file, path.open("rb") as file:
            shutil.copyfileobj(file, merged_file)
        path.unlink()


def run_replay(
    job: ReplayJob, worker_count: int, call_count: int, started_at: float | None = None
) -> ReplayResult:
    """`call_count` is the total of the progress bar. `started_at` is a Unix time."""
    jobs = _split_job(job, worker_count)
    result = ReplayResult()
    live_counts = [0] * worker_count
    is_terminal = sys.stderr.isatty()
    with WorkerPool(run_replay_job, jobs) as pool:
        started_at = pool.start(started_at)
        interval_s = 0.25 if is_terminal else 10.0
        with tqdm(total=call_count, unit="call", mininterval=interval_s, miniters=0) as bar:
            for index, update in pool.receive_updates():
                for error in update.errors[: max(MAX_PRINTED_ERRORS - result.error_count, 0)]:
                    bar.write(error, file=sys.stderr)
                live_counts[index] = update.live_program_count
                live_count = sum(live_counts)
                result.outcomes += update.outcomes
                result.error_count += len(update.errors)
                result.call_count += update.call_count
                result.peak_live_program_count = max(result.peak_live_program_count, live_count)
                result.max_lag_s = max(result.max_lag_s, update.max_lag_s)
                bar.set_postfix_str(f"{live_count:,} live programs", refresh=False)
                bar.update(update.call_count)
        result.wall_s = time.time() - started_at
        result.stop_signal = pool.stop_signal
    _merge_histories([job.history_path for job in jobs if job.history_path])
    return result
