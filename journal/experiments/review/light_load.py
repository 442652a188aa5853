"""P4 on a lightly loaded fleet: one program that grows must not get the others refused.

    python -m journal.experiments.review.light_load DIRECTORY [--repeat PROGRAM_COUNT]

One tenant sends one-call programs. Like chat requests without a program ID, they are never
finished. After `GROWTH_AT_S`, a single program of the other tenant makes large follow-up calls.
With `--repeat`, that many programs make them repeatedly until `DURATION_S`.
"""

import argparse
import asyncio
import sys
import time
from collections import Counter
from pathlib import Path

import aiohttp

from .local import Cluster
from .programs import Program
from .recorder import AUTH_SETTINGS, Recorder

TIME_SCALE = 20
ENGINE_COUNT = 16
PROGRAMS_PER_S = 10
DURATION_S = 600
GROWTH_AT_S = 120
INTERVAL_S = 60
FOLLOW_UPS = ((1, 100_000), (8, 20_000), (64, 20_000))
"""The width of the fan-out, and each call's new tokens."""


async def count_refusals(
    directory: Path, url: str, width: int, new_tokens: int, repeating_count: int
) -> list[int]:
    """Return the number of refused programs in each interval."""
    refusal_counts: Counter[int] = Counter()
    deadline = time.monotonic() + DURATION_S / TIME_SCALE

    async def run_one_call(number: int) -> None:
        await asyncio.sleep(number / PROGRAMS_PER_S / TIME_SCALE)
        program = Program(recorder, "red", f"p{number}", str(number))
        exchange = await program.submit_call(program.define_call(None, (), 2000, 200))
        refusal_counts[number // (PROGRAMS_PER_S * INTERVAL_S)] += exchange.status == 429

    async def run_growing_program(number: int) -> None:
        await asyncio.sleep(GROWTH_AT_S / TIME_SCALE)
        program = Program(recorder, "blue", f"growing{number}", f"growing{number}")
        root = program.define_call(None, (), 2000, 200)
        await program.run_call(root)
        while True:
            branches = [program.define_call(root, (), new_tokens, 200) for _ in range(width)]
            exchanges = await asyncio.gather(*map(program.run_call, branches))
            assert {exchange.status for exchange in exchanges} == {200}
            if not repeating_count or time.monotonic() >= deadline:
                return

    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        with (directory / "exchanges.jsonl").open("w") as output:
            recorder = Recorder(session, [url], output)
            numbers = range(PROGRAMS_PER_S * DURATION_S)
            growing = map(run_growing_program, range(repeating_count or 1))
            await asyncio.gather(*growing, *map(run_one_call, numbers))
    return [refusal_counts[index] for index in range(DURATION_S // INTERVAL_S)]


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path)
    parser.add_argument("--repeat", type=int, default=0, metavar="PROGRAM_COUNT")
    arguments = parser.parse_args()
    refusal_count = 0
    for width, new_tokens in FOLLOW_UPS:
        directory = arguments.directory / f"{width}x{new_tokens}"
        directory.mkdir(parents=True)
        options = (f"--engines={ENGINE_COUNT}", "--shards=1", f"--time-scale={TIME_SCALE}")
        with Cluster(directory, AUTH_SETTINGS, *options) as cluster:
            counts = asyncio.run(
                count_refusals(directory, cluster.url, width, new_tokens, arguments.repeat)
            )
        offered_count = PROGRAMS_PER_S * INTERVAL_S
        print(f"{width} x {new_tokens} tokens: refused {counts} of {offered_count}", flush=True)
        refusal_count += sum(counts)
    return 1 if refusal_count else 0


if __name__ == "__main__":
    sys.exit(main())
