"""Drives a store with the writes of `swing`, and prints latency, CPU and WAL per call.

    python -m journal.experiments.store_throughput DIRECTORY sqlite|postgres CALLS_PER_S SECONDS \
        [BATCH_INTERVAL_MS [PARAMETER=VALUE...]]

Each client process stands for one scheduler with one shard. At the end, it times `acquire_shard`
for 5,000 live programs with 250,000 summaries.
"""

import asyncio
import multiprocessing
import random
import sys
import time
import uuid
from contextlib import suppress
from pathlib import Path

import numpy
import psutil
import uvloop

from plas.cluster.config import ClusterConfig
from plas.store.connect import create_store
from plas.store.interface import Batch, CommitStatus, ProgramStatus, Read, ReadKind
from tests.store.members import read_status, wait_for_redundancy
from tests.store.servers import LAYOUT, StoreServers
from tests.store.writer import build_batch, retry_until_available

CLIENT_COUNT = 8
LIVE_PROGRAM_COUNT = 40_000
NOISE = random.randbytes(1 << 20)


def draw_bytes(size: float) -> bytes:
    start = random.randrange(len(NOISE) // 2)
    return NOISE[start : start + int(size)]


def add_call(batch: Batch, programs: list[list]) -> None:
    """Admit the next call of one program, and finish the open call of another."""
    for is_admission in (True, False):
        index = random.randrange(len(programs))
        while any(row[0] == programs[index][0] for row in batch.programs[-8:]):
            index = random.randrange(len(programs))
        program = programs[index]
        key, prompt_count, result_count, call_count = program
        status = ProgramStatus.LIVE
        if is_admission:
            program[1] += 1
            size = min(random.lognormvariate(7.2, 1.2), 24_000)
            batch.prompts.append((key, prompt_count + 1, draw_bytes(size)))
        else:
            program[2] += 1
            body = draw_bytes(100 + min(random.lognormvariate(6.7, 0.9), 16_000))
            batch.results.append((key, result_count + 1, draw_bytes(80), body))
            if result_count + 1 >= call_count:
                status = ProgramStatus.DORMANT
                batch.dropped_prompts.append(key)
                programs[index] = create_program()
                batch.reads.append(Read(ReadKind.PROGRAM, programs[index][0]))
        batch.programs.append((key, status, draw_bytes(200 if is_admission else 60)))


def create_program() -> list:
    call_count = min(max(int(random.lognormvariate(1.95, 1.37)), 3), 300)
    return [f"tenant\x1f{uuid.uuid4()}", 0, 0, call_count]


async def send_calls(
    config: ClusterConfig, shard: int, rate: float, duration_s: float, interval_s: float
) -> tuple[list[float], list[int], float]:
    store = create_store(config, 0)
    await retry_until_available(lambda: store.open(LAYOUT))
    await store.acquire_shard(shard, 0, 1)
    programs = [create_program() for _ in range(LIVE_PROGRAM_COUNT // CLIENT_COUNT)]
    latencies, sizes, cpu_s, sent_count, started_at = [], [], 0.0, 0, time.monotonic()
    while (now := time.monotonic()) < started_at + duration_s:
        batch = build_batch(len(sizes) + 1, shard)
        sizes.append(min(int((now - started_at) * rate) - sent_count, 2000))
        sent_count += sizes[-1]
        for _ in range(sizes[-1]):
            add_call(batch, programs)
        batch.programs = list({row[0]: row for row in batch.programs}.values())
        sent_at, cpu_started_s = time.monotonic(), time.process_time()
        [outcome] = await store.commit([batch])
        cpu_s += time.process_time() - cpu_started_s
        latencies.append(time.monotonic() - sent_at)
        assert outcome.status is CommitStatus.COMMITTED
        await asyncio.sleep(now + interval_s - time.monotonic())
    await store.close()
    return latencies, sizes, cpu_s


def run_client(*arguments: object) -> tuple[list[float], list[int], float]:
    return uvloop.run(send_calls(*arguments))


async def time_acquisition(config: ClusterConfig) -> list[float]:
    store = create_store(config, 0)
    await store.open(LAYOUT)
    await store.acquire_shard(CLIENT_COUNT, 0, 1)
    keys = [create_program()[0] for _ in range(5000)]
    for number in range(1, 51):
        programs = [(key, ProgramStatus.LIVE, draw_bytes(200)) for key in keys]
        results = [(key, number, draw_bytes(80), draw_bytes(1300)) for key in keys]
        await store.commit([build_batch(number, CLIENT_COUNT, programs=programs, results=results)])
    durations = []
    for epoch in (1, 2, 3):
        started_at = time.monotonic()
        acquisition = await store.acquire_shard(CLIENT_COUNT, epoch, 1)
        durations.append(round(time.monotonic() - started_at, 2))
        assert sum(len(program.summaries) for program in acquisition.programs) == 250_000
    await store.close()
    return durations


def read_usage(processes: list) -> numpy.ndarray:
    """Return CPU microseconds and bytes written to the disk, for each member."""
    totals = numpy.zeros((2, len(processes)))
    for index, store_process in enumerate(processes):
        for process in store_process.list_processes():
            with suppress(psutil.NoSuchProcess):
                totals[0, index] += sum(process.cpu_times()[:4]) * 1e6
                totals[1, index] += process.io_counters().write_bytes
    return totals


def read_lsn(servers: StoreServers) -> int:
    return asyncio.run(read_status(servers, "a")).database.position[1] if servers.members else 0


def main(directory: str, back_end: str, rate: str, duration_s: str, *options: str) -> None:
    Path(directory).mkdir()
    interval_s = float(options[0]) / 1000 if options else 0.005
    parameters = dict(option.split("=") for option in options[1:])
    is_replicated = back_end == "postgres"
    with StoreServers(Path(directory), is_replicated, postgres_parameters=parameters) as servers:
        processes = list(servers.processes.values())
        if is_replicated:
            processes = asyncio.run(wait_for_redundancy(servers))
        usage_before, lsn_before = read_usage(processes), read_lsn(servers)
        arguments = [
            (servers.config, shard, float(rate) / CLIENT_COUNT, float(duration_s), interval_s)
            for shard in range(CLIENT_COUNT)
        ]
        with multiprocessing.get_context("spawn").Pool(CLIENT_COUNT) as pool:
            latencies, sizes, client_cpu_s = zip(*pool.starmap(run_client, arguments), strict=True)
        latencies, sizes = numpy.concatenate(latencies), numpy.concatenate(sizes)
        call_count = sizes.sum()
        percentiles = numpy.percentile(numpy.repeat(latencies, sizes), [50, 99, 100]) * 1000
        print(f"{call_count / float(duration_s):.0f} calls/s in batches of {sizes.mean():.0f}")
        print("commit ms per call, p50 p99 max:", percentiles.round(1))
        cpu_us, disk_bytes = ((read_usage(processes) - usage_before) / call_count).round()
        print(f"server CPU us/call: {cpu_us}, disk bytes/call: {disk_bytes}")
        print(f"client CPU us/call: {sum(client_cpu_s) / call_count * 1e6:.0f}")
        print(f"WAL bytes/call: {(read_lsn(servers) - lsn_before) / call_count:.0f}", flush=True)
        print("acquire_shard s:", asyncio.run(time_acquisition(servers.config)))


if __name__ == "__main__":
    main(*sys.argv[1:])
