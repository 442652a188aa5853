"""Keeps a fixed number of `swing` programs live, and paces their calls to a fixed rate."""

import asyncio
import gc
import random
import time
from array import array

import msgspec

from plas.bench.live.session import Session
from plas.bench.live.target import Driver, Target
from plas.bench.live.workers import WorkerLink
from plas.bench.scenarios.programs import sample_programs
from plas.bench.workload import WorkloadCall
from plas.client import PlasError, ProgramRejectedError
from plas.runtime.config import ConfigError


class ThroughputJob(msgspec.Struct, frozen=True):
    target: Target
    worker_index: int
    worker_count: int
    seed: int
    id_prefix: str
    """Starts each program ID. It differs between runs, so that a fleet can be measured twice."""
    program_count: int
    call_interval_s: float
    """The mean wall time from one call of a program to its next."""
    ramp_s: float
    end_s: float
    time_scale: float


class ThroughputUpdate(msgspec.Struct):
    """The calls that completed since the previous update."""

    completed_s: "array[float]" = msgspec.field(default_factory=lambda: array("d"))
    """Wall time since the start."""
    added_latency_s: "array[float]" = msgspec.field(default_factory=lambda: array("d"))
    policy_queue_s: float = 0.0
    """The wall time that those calls spent in the policy's queue, in total."""
    rejection_count: int = 0


class ThroughputWorker:
    def __init__(self, job: ThroughputJob, started_at: float) -> None:
        self._job = job
        self._drivers: dict[int, Driver] = {}
        self._started_at = started_at
        self._rng = random.Random(f"{job.seed}/{job.worker_index}")
        self._programs = sample_programs(self._rng.getrandbits(32), job.id_prefix)
        self._update = ThroughputUpdate()

    def take_update(self) -> ThroughputUpdate:
        update, self._update = self._update, ThroughputUpdate()
        return update

    async def run_slots(self) -> None:
        timeout_s = self._started_at + self._job.end_s - time.monotonic()
        try:
            async with asyncio.timeout(timeout_s), asyncio.TaskGroup() as tasks:
                for index in range(self._job.program_count):
                    tasks.create_task(self._run_slot(self._select_driver(index)))
        except* TimeoutError:
            pass
        except* PlasError as group:
            raise ConfigError(f"the benchmark failed: {group.exceptions[0]}") from None

    async def close(self) -> None:
        for driver in self._drivers.values():
            await driver.close()

    def _select_driver(self, slot_index: int) -> Driver:
        """Give every gateway an equal part of all workers' slots, over few connections."""
        job = self._job
        position = job.worker_index * job.program_count + slot_index
        url_index = position * len(job.target.urls) // (job.worker_count * job.program_count)
        if url_index not in self._drivers:
            self._drivers[url_index] = Driver(job.target, url_index, history=None)
        return self._drivers[url_index]

    async def _run_slot(self, driver: Driver) -> None:
        """Run programs back to back, one call at a time, on a schedule that ignores latency."""
        job, uniform = self._job, self._rng.uniform
        due_at = self._started_at + uniform(0, job.ramp_s)
        await asyncio.sleep(due_at - time.monotonic())
        for program in self._programs:
            session = driver.open_session(program, program.program_id)
            for call in program.calls:
                now = await self._run_call(session, call)
                due_at += job.call_interval_s * uniform(0.5, 1.5)
                due_at = max(due_at, now - job.call_interval_s)
                await asyncio.sleep(due_at - now)
            if job.target.finishes_programs:
                await session.finish()

    async def _run_call(self, session: Session, call: WorkloadCall) -> float:
        """Return the time at which the answer was checked."""
        while True:
            sent_at = time.monotonic()
            try:
                timing = (await session.run_call(call)).timing
                break
            except ProgramRejectedError as error:
                self._update.rejection_count += 1
                await asyncio.sleep(error.retry_after_s)
        now = time.monotonic()
        assert timing is not None, "a plas gateway reports the timing of each call"
        modelled_s = (timing.shard_queue_s + timing.engine_s) / self._job.time_scale
        self._update.policy_queue_s += timing.shard_queue_s / self._job.time_scale
        self._update.completed_s.append(now - self._started_at)
        self._update.added_latency_s.append(now - sent_at - modelled_s)
        return now


async def run_throughput_job(job: ThroughputJob, link: WorkerLink[ThroughputUpdate]) -> None:
    gc.disable()  # Its pauses of up to 90 ms would count as the cluster's latency.
    started_at = link.wait_for_start()
    worker = ThroughputWorker(job, started_at)
    try:
        await link.run_until_stopped(worker.run_slots(), worker.take_update)
    finally:
        await worker.close()
