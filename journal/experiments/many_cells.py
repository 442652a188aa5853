"""Measures one cell's CPU time per call in a fleet of many cells on one machine.

Only the traffic that involves cell 0 is generated, at the rates of a uniform fleet: one SDK client
per cell sends to it, its gateway forwards to every cell, and every gateway forwards to it.

    unshare --net sh -c 'ip link set lo up && python journal/experiments/many_cells.py 200'
"""

import argparse
import asyncio
import itertools
import multiprocessing
import operator
import random
import tempfile
import time
from pathlib import Path

import aiohttp
import psutil
import uvloop

from plas.bench.checker.proved_bounds import record_proved_bounds
from plas.bench.history import HistoryWriter
from plas.cli import engine, gateway, scheduler, store  # noqa: F401  The children share them.
from plas.cli.main import main as run_command
from plas.client import AsyncClient, CallRequest, Simulation
from plas.launcher.cluster import encode_config
from plas.protocol.routing import locate_program
from plas.runtime.config import CellSettings, ClusterConfig

NATIVE_CALLS_PER_S, CHAT_CALLS_PER_S, OUTPUT_TOKENS = 110, 12, 150
WARM_UP_S, WINDOW_S = 35, 20
MESSAGES = [{"role": "user", "content": "word " * 800}]


def start_fleet(cell_count, directory):
    cells = [
        CellSettings(
            f"sqlite://127.0.0.1:{3000 + cell}",
            [f"127.0.0.1:{4000 + cell}"],
            [f"http://127.0.0.1:{5000 + cell}"],
        )
        for cell in range(cell_count)
    ]
    (directory / "cluster.toml").write_bytes(encode_config(ClusterConfig(cells)))
    processes = {}
    for cell in range(cell_count):
        for role, *options in (
            ("store", f"--listen=127.0.0.1:{3000 + cell}", f"--data-dir={directory}/{cell}"),
            ("scheduler", f"--listen=127.0.0.1:{4000 + cell}"),
            ("gateway", f"--listen=127.0.0.1:{5000 + cell}"),
            ("engine", f"--engines={4 if cell else 24}"),
        ):
            argv = [role, f"--config={directory}/cluster.toml", f"--cell={cell}", *options]
            process = multiprocessing.Process(
                target=run_command, args=([*argv, "--log-level=error"],), daemon=True
            )
            process.start()
            processes[role, cell] = process
    return [cell.gateways[0] for cell in cells], processes


async def measure_cpu(urls, processes, directory, polls_bounds):
    ids = (f"p{index}" for index in itertools.count())
    local_ids = (key for key in ids if locate_program("default", key, len(urls), 1)[0] == 0)
    clients = [AsyncClient(url) for url in urls]
    session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0))
    request = CallRequest(MESSAGES, max_tokens=OUTPUT_TOKENS, simulation=Simulation(OUTPUT_TOKENS))
    call_counts, tasks = {"gateway": 0, "scheduler": 0}, set()

    async def send_native():
        await random.choice(clients).run_call(next(local_ids), "c", request)
        call_counts["gateway"] += 1
        call_counts["scheduler"] += 1

    async def send_chat(url, program_id, role):
        body = {"messages": MESSAGES, "max_tokens": OUTPUT_TOKENS, "ignore_eos": True, "model": "m"}
        headers = {"X-Program-Id": program_id}
        async with session.post(f"{url}/v1/chat/completions", json=body, headers=headers) as reply:
            await reply.read()
            call_counts[role] += reply.status == 200

    async def repeat(calls_per_s, send):
        due_at = time.monotonic()
        while True:
            due_at += random.expovariate(calls_per_s)
            await asyncio.sleep(due_at - time.monotonic())
            tasks.add(asyncio.create_task(send()))

    def read_counters(role):
        process = psutil.Process(processes[role, 0].pid)
        system_call_count = sum(process.io_counters()[:2])
        return call_counts[role], sum(process.cpu_times()[:2]), system_call_count

    jobs = [
        repeat(NATIVE_CALLS_PER_S, send_native),
        repeat(CHAT_CALLS_PER_S, lambda: send_chat(urls[0], next(ids), "gateway")),
        repeat(
            CHAT_CALLS_PER_S, lambda: send_chat(random.choice(urls), next(local_ids), "scheduler")
        ),
    ]
    if polls_bounds:
        jobs.append(record_proved_bounds(urls[:1], None, HistoryWriter(directory / "history")))
    await asyncio.sleep(3 + len(urls) / 20)
    tasks.update(map(asyncio.create_task, jobs))
    await asyncio.sleep(WARM_UP_S)
    before = {role: read_counters(role) for role in call_counts}
    await asyncio.sleep(WINDOW_S)
    for role in call_counts:
        call_count, cpu_s, system_call_count = map(operator.sub, read_counters(role), before[role])
        cpu_us, io_count = 1e6 * cpu_s / call_count, system_call_count / call_count
        print(f"{len(urls)} cells, {role}: {cpu_us:.0f} us, {io_count:.1f} reads and writes a call")
    for task in tasks:
        task.cancel()
    await asyncio.gather(session.close(), *(client.close() for client in clients))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cell_count", type=int)
    parser.add_argument("--poll-bounds", action="store_true", help="as `replay --history` does")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        gateway_urls, children = start_fleet(arguments.cell_count, Path(name))
        try:
            uvloop.run(measure_cpu(gateway_urls, children, Path(name), arguments.poll_bounds))
        finally:
            for child in children.values():
                child.kill()
                child.join()
