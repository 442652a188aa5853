"""Measure what the call index costs per call. See journal/call-index.md.

python -m journal.experiments.call_index_cost commits   # Also runs in a checkout of 0.2.0.
python -m journal.experiments.call_index_cost cpu       # Likewise.
python -m journal.experiments.call_index_cost rows
"""

import asyncio
import os
import sys
import tempfile
import time
from pathlib import Path

import httpx

from plas.deploy.local import LocalCluster
from plas.protocol import calls
from plas.store.interface import Batch, Layout
from plas.store.postgres.client import PostgresStore
from tests.scheduler import shard_harness
from tests.store.postgres_server import PostgresServer

CALLS_PER_PROGRAM = 20
TOOL = {"type": "function", "function": {"name": "run"}}


def count_commits(directory):
    """One client runs agents with tools, one call at a time."""
    with (
        LocalCluster(directory / "cluster", "--engines", 1, "--time-scale", 50) as cluster,
        httpx.Client(base_url=cluster.url, trust_env=False) as client,
    ):
        for mode in ("generated ID", "client's ID", "client's ID and cache key"):
            first_count = client.get("/v1/cluster").json()["counters"]["commits"]
            for program_index in range(10):
                messages = [{"role": "user", "content": f"{mode} {program_index}"}]
                for index in range(CALLS_PER_PROGRAM):
                    simulation = {"output_tokens": 1, "tool_calls": [{"name": "run"}]}
                    body = {"messages": messages, "tools": [TOOL], "simulation": simulation}
                    body["prompt_cache_key"] = "key" if "key" in mode else None
                    headers = {"X-Call-Id": f"c{index}"} if "client" in mode else {}
                    response = client.post("/v1/chat/completions", json=body, headers=headers)
                    message = response.json()["choices"][0]["message"]
                    call_id = message["tool_calls"][0]["id"]
                    messages += [message, {"role": "tool", "tool_call_id": call_id, "content": "a"}]
            count = client.get("/v1/cluster").json()["counters"]["commits"] - first_count
            print(f"{mode}: {count / 10 / CALLS_PER_PROGRAM:.2f} commits per call")


def measure_cpu(_directory):
    """The shard core and an in-memory SQLite store, with one call per commit."""
    shard_harness.validate_state = lambda _: None
    fields = {"is_inferred": True, "retry_key": b"key", "wait": calls.Wait.FINAL}
    if "is_first_send" in calls.Submit.__struct_fields__:
        fields["is_first_send"] = True
    harness = shard_harness.Harness()
    batches, started_at = harness.record_batches(), time.process_time()
    for index in range(call_count := 4000):
        harness.program_id = f"root{index // CALLS_PER_PROGRAM}~plas-0"
        is_last = (index + 1) % CALLS_PER_PROGRAM == 0
        harness.submit(f"plas-{index:020}", ends_program=is_last, **fields)
        harness.host.complete_next()
        harness.host.commands.clear()
    duration_us = (time.process_time() - started_at) * 1e6
    log_bytes = sum(len(batch.record) for batch in batches)
    row_bytes = sum(len(row[2]) for batch in batches for row in batch.programs)
    print([round(total / call_count) for total in (duration_us, log_bytes, row_bytes)])


def measure_rows(directory):
    """PostgreSQL stores the entries of 10,000 programs, 10 per commit."""

    async def write_rows(server):
        await (store := PostgresStore(server.url, 0)).open(Layout(0, 1, 1))
        await store.acquire_shard(0, 0, 1)
        for first_number, key_count in ((1, 0), (1001, CALLS_PER_PROGRAM)):
            [(start,)] = server.execute("SELECT pg_current_wal_lsn()")
            started_at = time.perf_counter()
            for number in range(first_number, first_number + 1000):
                batch = Batch(0, 1, number)
                for prefix in [os.urandom(8) for _ in range(10 if key_count else 0)]:
                    call_keys = b"".join(prefix + os.urandom(8) for _ in range(key_count))
                    key = f"default\x1fprompt-{prefix.hex()}~plas-{prefix.hex()}"
                    batch.call_keys.append((key, call_keys))
                await store.commit([batch])
            duration_us = (time.perf_counter() - started_at) * 1e6
            [(wal_bytes, table_bytes)] = server.execute(
                f"""SELECT pg_current_wal_lsn() - '{start}',
                    pg_total_relation_size('plas_cell_0.call_index')"""
            )
            totals = (duration_us, wal_bytes, table_bytes)
            print(key_count, [round(total / 200_000) for total in totals], "us, WAL, table")
        await store.close()

    with PostgresServer(directory) as server:
        asyncio.run(write_rows(server))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as path:
        modes = {"commits": count_commits, "cpu": measure_cpu, "rows": measure_rows}
        modes[sys.argv[1]](Path(path))
