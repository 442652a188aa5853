"""P5 under overloads of programs that start small and then grow, with the default settings.

    python -m journal.experiments.review.overloads DIRECTORY [--live]

All cases run in `plas simulate`. With `--live`, the first one runs on a cluster instead.
"""

import asyncio
import json
import random
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import aiohttp

from .load import save_bounds
from .local import Cluster
from .programs import Program, reread_program
from .recorder import AUTH_SETTINGS, Recorder
from .verdict import check_run

TIME_SCALE = 10
PROGRESS_BOUND_S = 240
OUTPUT_TOKENS = 200


class Overload(NamedTuple):
    """A program makes one call of 2,000 tokens, then `round_count` fan-outs of `width`."""

    programs_per_s: float
    width: int
    new_tokens: int
    delay_s: float = 0
    round_count: int = 1
    engine_count: int = 1
    duration_s: float = 600
    output_tokens: int = OUTPUT_TOKENS
    """Of each call after the first."""


OVERLOADS = (
    Overload(5, 8, 20_000),
    Overload(20, 8, 20_000, engine_count=4),
    Overload(1, 8, 20_000),
    Overload(50, 8, 20_000, duration_s=200),
    Overload(5, 1, 55_000),
    Overload(5, 1, 12_000, round_count=4),
    Overload(5, 3, 15_000, delay_s=2, round_count=3),
    Overload(5, 4, 12_000, delay_s=30),
    Overload(5, 8, 20_000, delay_s=30),
    Overload(5, 64, 20_000),
)


def iterate_arrivals(overload: Overload) -> Iterator[float]:
    rng, arrival_s = random.Random(1), 0.0
    while (arrival_s := arrival_s + rng.expovariate(overload.programs_per_s)) < overload.duration_s:
        yield arrival_s


def list_calls(overload: Overload) -> list[dict]:
    calls = [{"call_id": "c0", "parent": None, "depends_on": [], "new_tokens": 2000, "delay_s": 0}]
    for _ in range(overload.round_count):
        depends_on = [call["call_id"] for call in calls[-overload.width :]]
        call = {"parent": depends_on[-1], "depends_on": depends_on, "delay_s": overload.delay_s}
        for _ in range(overload.width):
            calls.append({**call, "call_id": f"c{len(calls)}", "new_tokens": overload.new_tokens})
    return [
        {**call, "output_tokens": overload.output_tokens if call["parent"] else OUTPUT_TOKENS}
        for call in calls
    ]


def simulate_overload(directory: Path, overload: Overload) -> bool:
    workload_path, report_path = directory / "workload.jsonl", directory / "report.json"
    program = {"tenant": "t", "prefix": [], "calls": list_calls(overload)}
    with workload_path.open("w") as file:
        for number, arrival_s in enumerate(iterate_arrivals(overload)):
            fields = {"program_id": f"p{number}", "arrival_s": arrival_s}
            print(json.dumps(program | fields), file=file)
    command = [sys.executable, "-m", "plas", "simulate", workload_path, "--report", report_path]
    command += ["--engines", str(overload.engine_count), "--stop-s", "2000"]
    subprocess.run(command, capture_output=True, check=True)
    wait_s = json.loads(report_path.read_text())["max_wait_s"]
    print(f"longest wait {wait_s:4.0f} s: {overload}")
    return wait_s <= PROGRESS_BOUND_S


async def replay_overload(directory: Path, url: str, overload: Overload) -> None:
    async def run_program(number: int, arrival_s: float) -> None:
        await asyncio.sleep(arrival_s / TIME_SCALE)
        program = Program(recorder, "red", f"p{number}", str(number))
        root = program.define_call(None, (), 2000, OUTPUT_TOKENS)
        if (await program.run_call(root)).status == 200:
            sizes = (overload.new_tokens, OUTPUT_TOKENS)
            branches = [program.define_call(root, (), *sizes) for _ in range(overload.width)]
            await asyncio.gather(*map(program.run_call, branches))
            await program.finish()
            await reread_program(program)

    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        await save_bounds(session, url, directory)
        with (directory / "exchanges.jsonl").open("w") as output:
            recorder = Recorder(session, [url], output)
            arrivals = enumerate(iterate_arrivals(overload))
            await asyncio.gather(*(run_program(*arrival) for arrival in arrivals))


def main() -> int:
    directory = Path(sys.argv[1])
    directory.mkdir(parents=True)
    if "--live" not in sys.argv:
        outcomes = [simulate_overload(directory, overload) for overload in OVERLOADS]
        return 0 if all(outcomes) else 1
    options = ("--engines", "1", "--time-scale", str(TIME_SCALE))
    with Cluster(directory, AUTH_SETTINGS, *options) as cluster:
        asyncio.run(replay_overload(directory, cluster.url, OVERLOADS[0]))
    (directory / "faults.jsonl").touch()
    return 0 if check_run(directory, cluster.data_directory / "ledger") else 1


if __name__ == "__main__":
    sys.exit(main())
