"""P4 on a lightly loaded fleet: a scheduler's restart must not get programs refused.

    python -m journal.experiments.review.takeover DIRECTORY [--control]

Prints the refusals of one-call programs per minute, and exits with 1 if there are any.
"""

import argparse
import asyncio
import os
import signal
import sys
from collections import Counter
from pathlib import Path

import aiohttp

from .local import Cluster
from .programs import Program
from .recorder import AUTH_SETTINGS, Recorder

TIME_SCALE, DURATION_S, KILL_AT_S, PROGRAMS_PER_S = 20, 660, 360, 7
AGENT_INTERVAL_S = 4


async def count_refusals(directory: Path, cluster: Cluster, is_control: bool) -> list[int]:
    refusal_counts = Counter()

    async def run_one_call(number):
        await asyncio.sleep(number / PROGRAMS_PER_S / TIME_SCALE)
        program = Program(recorder, "red", f"p{number}", str(number))
        exchange = await program.submit_call(program.define_call(None, (), 2000, 200))
        refusal_counts[number // (PROGRAMS_PER_S * 60)] += exchange.status == 429

    async def run_agent(number):
        await asyncio.sleep(number * AGENT_INTERVAL_S / TIME_SCALE)
        program = Program(recorder, "red", f"agent{number}", f"agent{number}")
        root = program.define_call(None, (), 2000, 200)
        if (await program.run_call(root)).status == 200:
            await asyncio.sleep((number * 37 % 300) / TIME_SCALE)
            branches = [program.define_call(root, (), 20_000, 200) for _ in range(8)]
            await asyncio.gather(*map(program.run_call, branches))
            await program.finish()

    async def kill_scheduler():
        await asyncio.sleep(KILL_AT_S / TIME_SCALE)
        if not is_control:
            os.kill(cluster.list_processes("scheduler")[0]["pid"], signal.SIGKILL)

    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        with (directory / "exchanges.jsonl").open("w") as output:
            recorder = Recorder(session, [cluster.url], output)
            agents = map(run_agent, range((DURATION_S - 120) // AGENT_INTERVAL_S))
            await asyncio.gather(
                kill_scheduler(), *agents, *map(run_one_call, range(PROGRAMS_PER_S * DURATION_S))
            )
    return [refusal_counts[index] for index in range(DURATION_S // 60)]


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path)
    parser.add_argument("--control", action="store_true", help="do not kill the scheduler")
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True)
    options = ("--engines=16", "--shards=1", f"--time-scale={TIME_SCALE}")
    with Cluster(arguments.directory, AUTH_SETTINGS, *options) as cluster:
        counts = asyncio.run(count_refusals(arguments.directory, cluster, arguments.control))
    print(f"refused {counts} of {PROGRAMS_PER_S * 60} per minute")
    return 1 if any(counts) else 0


if __name__ == "__main__":
    sys.exit(main())
