"""Runs the programs for a fixed time, then reads every program again."""

import asyncio
import itertools
import json
import random
import time
from collections.abc import Callable
from pathlib import Path

import aiohttp

from tests.acceptance.programs import BEHAVIOURS, Program, reread_program, run_large_prompt
from tests.acceptance.recorder import API_KEYS, Recorder

BURST_INTERVAL_S = 45.0
DRAIN_TIMEOUT_S = 240.0
REREAD_CONCURRENCY = 64


async def save_bounds(session: aiohttp.ClientSession, url: str, directory: Path) -> None:
    async with session.get(f"{url}/v1/cluster", headers={"x-api-key": API_KEYS["red"]}) as response:
        (directory / "bounds.json").write_text(json.dumps(await response.json()))


async def run_load(
    urls: list[str],
    directory: Path,
    duration_s: float,
    worker_count: int,
    burst_size: int,
    seed: int,
    is_stopped: Callable[[], bool] = bool,
) -> None:
    """Both tenants use every program ID with the same prompts, so any leak between them shows."""
    deadline = time.monotonic() + duration_s
    numbers = {tenant: itertools.count() for tenant in API_KEYS}
    program_keys: list[tuple[str, str]] = []

    def create_program(tenant: str, program_id: str) -> Program:
        program_keys.append((tenant, program_id))
        return Program(recorder, tenant, program_id, f"{seed}/{program_id}")

    async def run_worker(tenant: str) -> None:
        while time.monotonic() < deadline and not is_stopped():
            number = next(numbers[tenant])
            await BEHAVIOURS[number % len(BEHAVIOURS)](create_program(tenant, f"s{seed}-{number}"))
            await asyncio.sleep(random.uniform(0, 1))

    async def run_burst(index: int) -> None:
        await asyncio.sleep((index + 0.5) * BURST_INTERVAL_S)
        async with asyncio.TaskGroup() as tasks:
            for number in range(burst_size):
                program = create_program("red", f"s{seed}-burst{index}-{number}")
                tasks.create_task(run_large_prompt(program))
                await asyncio.sleep(0.005)

    async def reread_programs() -> None:
        while program_keys:
            await reread_program(Program(recorder, *program_keys.pop(), ""))

    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        await save_bounds(session, urls[0], directory)
        with (directory / "exchanges.jsonl").open("w") as output:
            recorder = Recorder(session, urls, output)
            workers = [run_worker(t) for t in API_KEYS for _ in range(worker_count // 2)]
            bursts = map(run_burst, range(int(duration_s / BURST_INTERVAL_S) if burst_size else 0))
            try:
                await asyncio.wait_for(
                    asyncio.gather(*workers, *bursts), duration_s + DRAIN_TIMEOUT_S
                )
            except TimeoutError:
                print("some programs did not end; the check reports their open calls", flush=True)
            await asyncio.gather(*(reread_programs() for _ in range(REREAD_CONCURRENCY)))
