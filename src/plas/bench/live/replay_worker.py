"""Replays one share of a workload file, with open-loop arrivals."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from plas.bench.checker.proved_bounds import record_proved_bounds
from plas.bench.history import Bounds, HistoryWriter
from plas.bench.live.session import Session
from plas.bench.live.target import Driver, Target
from plas.bench.live.workers import WorkerLink
from plas.bench.metadata import WorkloadMetadata
from plas.bench.outcomes import ProgramOutcome, compute_program_cost, create_outcome
from plas.bench.workload import WorkloadCall, WorkloadProgram, read_workload
from plas.client import PlasError, ProgramRejectedError
from plas.client.models import Timing

_UNKNOWN_TIMING = Timing()


class ReplayJob(msgspec.Struct, frozen=True):
    workload_path: Path
    target: Target
    time_scale: float
    share_index: int
    share_count: int
    """The job runs the programs whose index in the file is `share_index` modulo this."""
    worker_index: int
    id_suffix: str
    stop_s: float | None
    history_path: Path | None
    retries_rejections: bool = True
    records_proved_bounds: bool = True
    """Each sample queries every shard. Without samples, the checker enforces `progress_bound_s`."""
    checks_token_counts: bool = True
    metadata: WorkloadMetadata = WorkloadMetadata()
    default_model: str | None = None


class ReplayUpdate(msgspec.Struct):
    """What happened since the previous update."""

    outcomes: list[ProgramOutcome] = []
    errors: list[str] = []
    call_count: int = 0
    live_program_count: int = 0
    """Programs that have arrived and have not ended, less those that wait after a rejection."""
    max_lag_s: float = 0.0
    """The most wall time by which the worker started a program late."""


class ReplayWorker:
    def __init__(self, job: ReplayJob, driver: Driver, started_at: float) -> None:
        self._job = job
        self._driver = driver
        self._started_at = started_at
        self._update = ReplayUpdate()
        self._live_program_count = 0
        self.repeated_ids: set[tuple[str, str]] = set()
        """The tenant and ID of each program whose ID an earlier one has, if a key merges them."""

    def find_repeated_ids(self, programs: Iterator[WorkloadProgram]) -> Iterator[WorkloadProgram]:
        """Pass on the programs of all shares, and fill `repeated_ids`."""
        program_ids: set[str] = set()
        for program in programs:
            if program.program_id in program_ids:
                self.repeated_ids.add((program.tenant, program.program_id))
            program_ids.add(program.program_id)
            yield program

    def take_update(self) -> ReplayUpdate:
        update, self._update = self._update, ReplayUpdate()
        update.live_program_count = self._live_program_count
        return update

    async def run_programs(self, programs: Iterator[WorkloadProgram]) -> None:
        stop_s = self._job.stop_s
        timeout_s = None if stop_s is None else self._get_wall_delay_s(stop_s)
        try:
            async with asyncio.timeout(timeout_s), asyncio.TaskGroup() as tasks:
                for program in programs:
                    if stop_s is not None and program.arrival_s >= stop_s:
                        break
                    delay_s = self._get_wall_delay_s(program.arrival_s)
                    self._update.max_lag_s = max(self._update.max_lag_s, -delay_s)
                    await asyncio.sleep(max(delay_s, 0))
                    tasks.create_task(self._run_program(program))
        except TimeoutError:
            pass  # Each cancelled program has reported itself as unfinished.

    def _get_model_time_s(self) -> float:
        return (time.monotonic() - self._started_at) * self._job.time_scale

    def _get_wall_delay_s(self, model_time_s: float) -> float:
        return self._started_at + model_time_s / self._job.time_scale - time.monotonic()

    async def _run_program(self, program: WorkloadProgram) -> None:
        job = self._job
        outcome = create_outcome(program, compute_program_cost(program, job.metadata))
        program_id = program.program_id
        if (program.tenant, program_id) in self.repeated_ids:
            program_id += f"@{program.tenant}"
        if program.session is not None:
            cluster = job.target.cluster
            tenant_suffix = f"@{program.tenant}" if cluster and cluster.auth_enabled else ""
            program.session += tenant_suffix + job.id_suffix
        session = self._driver.open_session(program, program_id + job.id_suffix)
        session.checks_token_counts = job.checks_token_counts
        self._live_program_count += 1
        try:
            finish_s = await self._run_calls(session, outcome)
            if self._job.target.finishes_programs:
                await session.finish()
            outcome.finish_s = finish_s
        except* ProgramRejectedError:
            pass  # The program leaves, and `refusal_count` says why.
        except* PlasError as group:
            self._update.errors.append(f"program {session.program_id!r}: {group.exceptions[0]}")
        finally:
            self._live_program_count -= 1
            self._update.outcomes.append(outcome)

    async def _run_calls(self, session: Session, outcome: ProgramOutcome) -> float:
        """Return the time of the last result. A chain of calls shares one task."""
        program = session.program
        missing_counts = {call.call_id: len(set(call.depends_on)) for call in program.calls}
        dependents: dict[str, list[WorkloadCall]] = {}
        for call in program.calls:
            for dependency in set(call.depends_on):
                dependents.setdefault(dependency, []).append(call)

        async def run_chain(call: WorkloadCall | None, ready_s: float) -> None:
            while call is not None:
                await self._run_call(session, outcome, call, ready_s + call.delay_s)
                ready_s, completed_id, call = self._get_model_time_s(), call.call_id, None
                for dependent in dependents.get(completed_id, ()):
                    missing_counts[dependent.call_id] -= 1
                    if missing_counts[dependent.call_id]:
                        continue
                    if call is None:
                        call = dependent
                    else:
                        tasks.create_task(run_chain(dependent, ready_s))

        async with asyncio.TaskGroup() as tasks:
            for call in program.calls:
                if not call.depends_on:
                    tasks.create_task(run_chain(call, program.arrival_s))
        return self._get_model_time_s()

    async def _run_call(
        self, session: Session, outcome: ProgramOutcome, call: WorkloadCall, due_s: float
    ) -> None:
        await asyncio.sleep(max(self._get_wall_delay_s(due_s), 0))
        while True:
            try:
                answer = await session.run_call(call)
                break
            except ProgramRejectedError as error:
                outcome.refusal_count += 1
                if not self._job.retries_rejections:
                    raise
                retry_after_s = error.retry_after_s
            self._live_program_count -= 1
            try:
                await asyncio.sleep(retry_after_s)
            finally:
                self._live_program_count += 1
        timing = answer.timing or _UNKNOWN_TIMING
        outcome.record_call(
            call.new_tokens, answer.usage.prefill_tokens, timing.max_wait_s, timing.was_promoted
        )
        self._update.call_count += 1


async def run_replay_job(job: ReplayJob, link: WorkerLink[ReplayUpdate]) -> None:
    async with contextlib.AsyncExitStack() as stack:
        history = stack.enter_context(HistoryWriter(job.history_path)) if job.history_path else None
        if history and (cluster := job.target.cluster):
            history.write(
                Bounds(
                    cluster.time_scale,
                    cluster.progress_bound_s,
                    cluster.grant_us,
                    cluster.promotion_threshold_s,
                )
            )
        if history and job.target.cluster and job.records_proved_bounds:
            recorder = record_proved_bounds(job.target.urls, job.target.api_key, history)
            stack.callback(asyncio.create_task(recorder).cancel)
        started_at = link.wait_for_start()
        driver = Driver(job.target, job.worker_index, history)
        stack.push_async_callback(driver.close)
        worker = ReplayWorker(job, driver, started_at)
        workload = read_workload(job.workload_path, default_model=job.default_model)
        if job.target.cluster and job.target.cluster.auth_enabled:
            workload = worker.find_repeated_ids(workload)
        programs = itertools.islice(workload, job.share_index, None, job.share_count)
        await link.run_until_stopped(worker.run_programs(programs), worker.take_update)
