"""Runs one overload on a cluster until every admitted call is final, and applies every check.

    python -m journal.experiments.review.live_overload DIRECTORY NAME [--faults SEED] [--cancel]

The waits of calls and of programs come from the client's record and the engines' ledgers.
"""

import argparse
import asyncio
import sys
from pathlib import Path

import aiohttp

from .load import save_bounds
from .local import Cluster, inject_faults
from .overloads import OUTPUT_TOKENS, TIME_SCALE, Overload, iterate_arrivals
from .programs import Program, reread_program
from .recorder import AUTH_SETTINGS, Recorder
from .verdict import check_run

OVERLOADS = {
    "fast": Overload(50, 8, 20_000, duration_s=200),
    "pause-30": Overload(5, 8, 20_000, delay_s=30),
    "wide": Overload(5, 64, 20_000),
    "pause-100": Overload(5, 8, 20_000, delay_s=100, duration_s=200),
    "rounds": Overload(40, 6, 12_000, delay_s=20, round_count=2, engine_count=4, duration_s=100),
    "large-40": Overload(5, 2, 40_000, delay_s=100, duration_s=100),
    "long-output": Overload(5, 16, 300, delay_s=100, duration_s=100, output_tokens=2000),
}
FAULT_DURATION_S = 100
MAX_CANCEL_INTERVAL_S = 150
MAX_SUBMITTING_PROGRAMS = 32
"""Without a limit, this client saturates its core, and then all of its requests time out."""


async def cancel_some_calls(program: Program, call_ids: list[str]) -> None:
    for call_id in program.rng.sample(call_ids, len(call_ids) // 2):
        await asyncio.sleep(program.rng.uniform(0, MAX_CANCEL_INTERVAL_S) / TIME_SCALE)
        await program.send("cancel", "POST", f"/calls/{call_id}/cancel", call_id)


async def replay_overload(arguments: argparse.Namespace, urls: list[str]) -> None:
    directory, overload = arguments.directory, OVERLOADS[arguments.name]
    semaphore = asyncio.Semaphore(MAX_SUBMITTING_PROGRAMS)

    async def run_program(number: int, arrival_s: float) -> None:
        await asyncio.sleep(arrival_s / TIME_SCALE)
        program = Program(recorder, "red", f"p{number}", str(number))
        parent = program.define_call(None, (), 2000, OUTPUT_TOKENS)
        async with semaphore:
            if (await program.submit_call(parent)).status == 429:
                return
        await program.run_call(parent)
        for _ in range(overload.round_count):
            await asyncio.sleep(overload.delay_s / TIME_SCALE)
            sizes = (overload.new_tokens, overload.output_tokens)
            branches = [program.define_call(parent, (), *sizes) for _ in range(overload.width)]
            async with semaphore:
                await asyncio.gather(*map(program.submit_call, branches))
            if arguments.cancel:
                await cancel_some_calls(program, branches[:-1])
            await program.read_results(len(program.calls), limit=100)
            parent = branches[-1]
        await program.finish()
        await reread_program(program)

    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        await save_bounds(session, urls[0], directory)
        with (directory / "exchanges.jsonl").open("w") as output:
            recorder = Recorder(session, urls, output)
            arrivals = enumerate(iterate_arrivals(overload))
            await asyncio.gather(*(run_program(*arrival) for arrival in arrivals))


async def run_with_faults(arguments: argparse.Namespace, cluster: Cluster) -> None:
    directory, duration_s = arguments.directory, FAULT_DURATION_S if arguments.faults else 0
    await asyncio.gather(
        replay_overload(arguments, cluster.list_gateway_urls()),
        inject_faults(cluster, directory / "faults.jsonl", duration_s, arguments.faults),
    )


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path)
    parser.add_argument("name", choices=OVERLOADS)
    parser.add_argument("--faults", type=int, default=0, metavar="SEED")
    parser.add_argument("--cancel", action="store_true", help="cancel some calls of each fan-out")
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True)
    engine_count = OVERLOADS[arguments.name].engine_count
    options = [f"--engines={engine_count}", "--shards=1", f"--time-scale={TIME_SCALE}"]
    if arguments.faults:
        options += ["--gateways=2", "--schedulers=2", f"--engine-hosts={engine_count}"]
    with Cluster(arguments.directory, AUTH_SETTINGS, *options) as cluster:
        asyncio.run(run_with_faults(arguments, cluster))
    return 0 if check_run(arguments.directory, cluster.data_directory / "ledger") else 1


if __name__ == "__main__":
    sys.exit(main())
