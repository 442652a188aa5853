"""Commit the batches of 20,000 calls/s to three members, without any other role.

python -m journal.experiments.store_load DIR [--rate N] [--duration-s N] [SETTING=VALUE...]
"""

import argparse
import asyncio
import json
import os
import random
import shutil
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import psycopg

from plas.bench.live.resources import measure_roles
from plas.store.interface import Batch, Lookup, ProgramStatus, SchedulerRow
from plas.store.postgres.replicated import ReplicatedStore
from plas.store.postgres.replication import DATABASE, derive_credential
from tests.store.servers import LAYOUT, StoreServers
from tests.store.writer import retry_until_available

SHARD_COUNT, WORKER_COUNT, INTERVAL_S, WARMUP_S = 8, 2, 0.01, 5
# The means of `plas bench`. A result is hexadecimal text, and the other values are compressed.
PROMPT_BYTES, RECORD_BYTES, RESULT_BYTES, CALLS_PER_PROGRAM, STATE_BYTES = 3100, 800, 1500, 16, 2400
IO_QUERY = """
SELECT backend_type || ' ' || object, sum(coalesce(write_bytes, 0)) FROM pg_stat_io GROUP BY 1
UNION ALL SELECT 'full pages', wal_fpi * 8192 FROM pg_stat_wal
UNION ALL SELECT 'WAL', coalesce(pg_last_wal_receive_lsn(), '0/0') - '0/0'
"""


async def run_shard(config, shard, options, started_at, samples):
    store, rng, data = ReplicatedStore(config, 0), random.Random(shard), os.urandom(4 << 20)
    await retry_until_available(lambda: store.open(LAYOUT))
    await retry_until_available(lambda: store.acquire_shard(shard, 0, shard + 1))
    in_flight = asyncio.Semaphore(6)

    def take_bytes(size_bytes):
        start = rng.randrange(2 << 20)
        return data[start : start + min(size_bytes, 2 << 20)]

    async def send_heartbeats():
        while True:
            await store.send_heartbeat(SchedulerRow(str(shard), shard + 1, "", False))
            await asyncio.sleep(0.25)

    async def commit_batch(batch, due_at):
        lookup = Lookup(shard, 0, [rng.randbytes(8).hex()])
        await asyncio.gather(
            retry_until_available(lambda: store.commit([batch])), store.are_keys_absent(lookup)
        )
        samples.append((time.time() - started_at, time.time() - due_at, len(batch.results)))
        in_flight.release()

    await asyncio.sleep(started_at - time.time())
    heartbeats = asyncio.create_task(send_heartbeats())
    number, taken_at = 0, started_at
    async with asyncio.TaskGroup() as tasks:
        while taken_at < started_at + WARMUP_S + options.duration_s:
            await asyncio.sleep(taken_at + INTERVAL_S - time.time())
            await in_flight.acquire()
            due_at, taken_at, number = taken_at, time.time(), number + 1
            count = round((taken_at - due_at) * options.rate / SHARD_COUNT)
            batch = Batch(shard, 1, number, record=take_bytes(count * RECORD_BYTES))
            batch.prompts, batch.uptime_s = take_bytes(count * PROMPT_BYTES), taken_at
            for index in range(count):
                body = take_bytes(round(rng.expovariate(2 / RESULT_BYTES))).hex().encode()
                batch.results.append((number << 24 | index, body))
                if rng.randrange(CALLS_PER_PROGRAM) == 0:
                    key = f"tenant-{int(rng.paretovariate(0.3)) % 200}\x1fp{number:07}-{index}"
                    state = take_bytes(round(rng.expovariate(1 / STATE_BYTES)))
                    batch.programs.append((key, ProgramStatus.DORMANT, state))
                    batch.dropped_prompts.append(key)
            tasks.create_task(commit_batch(batch, due_at))
    heartbeats.cancel()
    await store.close()


def run_worker(config, shards, options, started_at):
    async def run_shards():
        await asyncio.gather(*(run_shard(config, s, options, started_at, samples) for s in shards))

    samples = []
    asyncio.run(run_shards())
    return samples


def read_counters(servers):
    usage = measure_roles(("", item.process.pid) for item in servers.processes.values())[""]
    counters = Counter({"written": usage.written_bytes, "CPU us": usage.cpu_s * 1e6})
    login = {"user": "postgres", "password": derive_credential(servers.config, 0, "postgres")}
    for member in servers.members:
        address = {"host": member.host, "port": member.postgres_port, "dbname": DATABASE}
        with psycopg.connect(**address, **login) as connection:
            [(is_standby,)] = connection.execute("SELECT pg_is_in_recovery()")
            for name, size_bytes in connection.execute(IO_QUERY):
                role, count = ("standby", 2) if is_standby else ("primary", 1)
                counters[f"{role} {name}"] += float(size_bytes) / count
    return counters


async def wait_for_members(config):
    store = ReplicatedStore(config, 0)
    await retry_until_available(lambda: store.open(LAYOUT))
    while (await retry_until_available(store.read_status)).unready_member_count:
        await asyncio.sleep(0.2)
    await store.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("settings", nargs="*")
    parser.add_argument("--rate", type=int, default=20_000)
    parser.add_argument("--duration-s", type=int, default=45)
    options = parser.parse_intermixed_args()
    options.directory.mkdir()
    parameters = dict(setting.split("=") for setting in options.settings)
    try:
        with (
            StoreServers(options.directory, True, postgres_parameters=parameters) as servers,
            ProcessPoolExecutor(WORKER_COUNT) as pool,
        ):
            asyncio.run(wait_for_members(servers.config))
            started_at = time.time() + 1
            groups = (range(index, SHARD_COUNT, WORKER_COUNT) for index in range(WORKER_COUNT))
            jobs = [pool.submit(run_worker, servers.config, g, options, started_at) for g in groups]
            time.sleep(started_at + WARMUP_S - time.time())
            first = read_counters(servers)
            time.sleep(started_at + WARMUP_S + options.duration_s - time.time())
            last = read_counters(servers)
            samples = np.array([sample for job in jobs for sample in job.result()])
    finally:
        shutil.rmtree(options.directory)
    end_s, latencies_s, counts = samples[samples[:, 0] >= WARMUP_S].T
    calls_ms = np.repeat(latencies_s, counts.astype(int)) * 1000
    print("commit p50, p99, max in ms:", np.percentile(calls_ms, [50, 99, 100]).round())
    windows = (latencies_s[end_s // 2 == index] for index in np.unique(end_s // 2))
    print("longest per 2 s:", [round(1000 * window.max()) for window in windows])
    sizes = {name: round(size / counts.sum()) for name, size in (last - first).items()}
    print("per call:", json.dumps({name: size for name, size in sizes.items() if size > 5}))


if __name__ == "__main__":
    main()
