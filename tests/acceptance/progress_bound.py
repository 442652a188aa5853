"""Checks P5 against `worst_case_bound_s` on one engine, in loads that admission cannot foresee.

    python -m tests.acceptance.progress_bound DIRECTORY

Programs are admitted on a tiny call. They then all return at once, and keep sending cold prompts.
"""

import asyncio
import sys
import time
from collections import defaultdict
from pathlib import Path

from tests.acceptance.check_work import iterate_program_waits
from tests.acceptance.evidence import load_programs
from tests.acceptance.local import Cluster
from tests.acceptance.programs import Program
from tests.acceptance.recorder import AUTH_SETTINGS, Exchange, open_recorder

TIME_SCALE = 15
DURATION_S = 2400
"""Twice the bound, so that a starved program exceeds it before the load ends."""
# Each group has a program count, and the prompt tokens, output tokens and number of parallel calls.
PROBES = [(4, tokens, 20, 1) for tokens in (1900, 8000, 16_000, 61_000)]
LOADS = {
    "largest-in-a-round": [(380, 60_000, 64, 1)],
    "fan-outs": [(320, 30_000, 64, 4)],
    "long-outputs": [(320, 20_000, 4000, 1)],
    "overtaking": [(200, 14_000, 64, 6), (120, 60_000, 64, 1)],
    "mixed-with-huge": [(60, 250_000, 64, 1), (260, 50_000, 64, 1)],
}


async def run_load(cluster: Cluster, directory: Path, groups: list[tuple]) -> dict[int, float]:
    """Return the bound that the cluster has promised beforehand, by the index of the group."""

    async def run_rounds(program: Program, tokens: int, output_tokens: int, width: int) -> None:
        while time.monotonic() < deadline:
            program.calls = dict.fromkeys(program.calls)
            call_ids = [program.define_call(None, (), tokens, output_tokens) for _ in range(width)]
            await asyncio.gather(*map(program.run_call, call_ids))

    async with open_recorder(directory, [cluster.url]) as recorder:
        bounds_s, jobs = {}, []
        for index, (count, *shape) in enumerate(groups):
            path = f"/v1/cluster?prompt_tokens={shape[0] + shape[1]}"
            status = await recorder.send_once(Exchange("cluster", "red", ""), "GET", path)
            bounds_s[index] = status.body["worst_case_bound_s"]
            for name in (f"{index}-{number}" for number in range(count)):
                program = Program(recorder, "red", name, name)
                await program.submit_call(program.define_call(None, (), 5, 1), 5)
                jobs.append(run_rounds(program, *shape))
        deadline = time.monotonic() + DURATION_S / TIME_SCALE
        await asyncio.gather(*jobs)
    return bounds_s


def check_load(directory: Path, groups: list[tuple]) -> bool:
    directory.mkdir(parents=True)
    with Cluster(directory, AUTH_SETTINGS, "--engines=1", f"--time-scale={TIME_SCALE}") as cluster:
        bounds_s = asyncio.run(run_load(cluster, directory, groups))
    waits_s: dict[int, float] = defaultdict(float)
    for (_, name), program in load_programs(directory, directory / "data/ledger", 0).items():
        for _, start, end in iterate_program_waits(program):
            index = int(name.partition("-")[0])
            waits_s[index] = max(waits_s[index], (end - start) * TIME_SCALE)
    for index, group in enumerate(groups):
        print(f"{directory.name} {group}: {waits_s[index]:.0f} s, bound {bounds_s[index]:.0f} s")
        if waits_s[index] > bounds_s[index]:
            print("    this wait exceeds worst_case_bound_s")
    return all(0 < waits_s[index] <= bound_s for index, bound_s in bounds_s.items())


if __name__ == "__main__":
    names = sys.argv[2:] or LOADS
    results = [check_load(Path(sys.argv[1], name), PROBES + LOADS[name]) for name in names]
    sys.exit(0 if all(results) else 1)
