"""Measures the archive's lag behind one scheduler's commits, if every prompt is archived.

    python -m journal.experiments.archive_lag DIRECTORY [--rate 2500] [--prompt-bytes 6300]

`--read-delay-ms` models a log that has left the page cache. `--max-lag-s inf` removes the limit.
"""

import argparse
import asyncio
import random
import time
from pathlib import Path

from journal.experiments.archive_backlog import send_heartbeats
from plas.store.interface import Batch
from plas.store.postgres import client as postgres
from tests.store.postgres_server import PostgresServer
from tests.store.writer import open_and_acquire

MIN_COMMIT_INTERVAL_S = 0.005
MAX_CALLS_PER_COMMIT = 500
REPORT_COUNT = 6
SLOW_ARCHIVE = """
CREATE FUNCTION delay_row() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN PERFORM pg_sleep({}); RETURN NEW; END';
CREATE TRIGGER delay_row BEFORE INSERT ON plas_cell_0.archived_prompts
    FOR EACH ROW EXECUTE FUNCTION delay_row()
"""
POSITION_QUERY = "SELECT commit_number FROM plas_cell_0.archive_positions WHERE shard = 0"


async def measure_lag(
    server: PostgresServer, store: postgres.PostgresStore, arguments: argparse.Namespace
) -> None:
    length, call_counts = arguments.prompt_bytes, []
    prompt, previous_at = random.randbytes(length), time.monotonic()
    interval_s = arguments.duration_s / REPORT_COUNT
    for _ in range(REPORT_COUNT):
        started_at, first_index, longest_s = time.monotonic(), len(call_counts), 0.0
        while (now := time.monotonic()) < started_at + interval_s:
            count = min(round((now - previous_at) * arguments.rate), MAX_CALLS_PER_COMMIT)
            call_counts.append(count)
            number, previous_at = len(call_counts), now
            references = [(str(number), i, number, i * length, length) for i in range(count)]
            parts = {"prompts": prompt * count, "archived_prompts": references}
            await store.commit([Batch(0, 1, number, number, number, **parts)])
            longest_s = max(longest_s, time.monotonic() - now)
            await asyncio.sleep(now + MIN_COMMIT_INTERVAL_S - time.monotonic())
        [(position,)] = server.execute(POSITION_QUERY)
        print(
            f"{sum(call_counts[first_index:]) / (now - started_at):.0f} calls/s, backlog "
            f"{sum(call_counts[position:]) * length >> 20} MiB, longest commit {longest_s:.2f} s",
            flush=True,
        )


async def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path)
    parser.add_argument("--rate", type=int, default=2500)
    parser.add_argument("--prompt-bytes", type=int, default=6300)
    parser.add_argument("--duration-s", type=float, default=30)
    parser.add_argument("--read-delay-ms", type=float, default=0)
    parser.add_argument("--max-lag-s", type=float, default=postgres.MAX_ARCHIVE_LAG_S)
    arguments = parser.parse_args()
    postgres.MAX_ARCHIVE_LAG_S = arguments.max_lag_s
    arguments.directory.mkdir(parents=True)
    with PostgresServer(arguments.directory) as server:
        store = postgres.PostgresStore(server.url, 0)
        await open_and_acquire(store)
        if arguments.read_delay_ms:
            server.execute(SLOW_ARCHIVE.format(arguments.read_delay_ms / 1000))
        heartbeats = asyncio.create_task(send_heartbeats(store))
        await measure_lag(server, store, arguments)
        heartbeats.cancel()
        await store.close()


if __name__ == "__main__":
    asyncio.run(main())
