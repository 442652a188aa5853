"""Measure another tenant's longest call while one client overloads one program.

python -m journal.experiments.one_client DIRECTORY [CASE...]

Each case gets a new local cluster, whose scheduler is limited to 1 GiB of address space. The
overloading client and the other tenant use different gateways.
"""

import asyncio
import multiprocessing
import resource
import sys
import time
from itertools import count
from pathlib import Path

from plas.client import AsyncClient, CallRequest, Client, Simulation
from plas.deploy.local import LocalCluster


def build_request(output_tokens=1, message_count=1, **fields):
    messages = [{"role": "user", "content": "hi"}] * message_count
    simulation = Simulation(output_tokens=output_tokens)
    return CallRequest(messages, max_tokens=output_tokens, simulation=simulation, **fields)


async def poll_results(client):
    await client.run_call("p", "first", build_request())
    polls = asyncio.gather(*(client.get_results("p", 1, 50) for _ in range(100_000)))
    await asyncio.sleep(10)
    await client.run_call("p", "second", build_request(1000))
    assert all(len(page) == 1 for page in await polls)


async def read_large_result(client):
    async def read_repeatedly():
        for _ in range(5):
            await client.get_call("p", "large")

    await client.run_call("p", "large", build_request(40_000))
    await asyncio.gather(*(read_repeatedly() for _ in range(300)))


async def fan_out_from_a_long_prompt(client):
    await client.run_call("p", "root", build_request(message_count=20_000))
    request = build_request(200, parent="root")
    await asyncio.gather(*(client.run_call("p", f"c{index}", request) for index in range(1000)))


async def describe_many_open_calls(client):
    await client.submit_call("p", "root", build_request(200_000))
    request = build_request(parent="root")
    await asyncio.gather(*(client.submit_call("p", f"c{index}", request) for index in range(1000)))
    await asyncio.gather(*(client.get_program("p") for _ in range(300)))


async def branch_from_a_long_chain(client):
    for start in range(0, 3000, 500):
        await asyncio.gather(
            *(
                client.run_call("p", f"c{i}", build_request(parent=f"c{i - 1}" if i else None))
                for i in range(start, start + 500)
            )
        )
    request = build_request(parent="c2990")
    await asyncio.gather(*(client.run_call("p", f"b{index}", request) for index in range(300)))


CASES = (
    poll_results,
    read_large_result,
    fan_out_from_a_long_prompt,
    describe_many_open_calls,
    branch_from_a_long_chain,
)


def run_case(case, url):
    async def run_with_client():
        async with AsyncClient(url, tenant="large") as client:
            await case(client)

    asyncio.run(run_with_client())


def measure_case(case, directory):
    with LocalCluster(directory, "--engines=8", "--gateways=2", "--time-scale=100") as cluster:
        urls = [f"http://{entry['address']}" for entry in cluster.read_processes("gateway")]
        [pid] = [pid for role, pid in cluster.read_pids() if role == "scheduler"]
        resource.prlimit(pid, resource.RLIMIT_AS, (1 << 30, 1 << 30))
        process = multiprocessing.Process(target=run_case, args=(case, urls[0]))
        process.start()
        longest_s, started_at, numbers = 0.0, time.monotonic(), count()
        with Client(urls[1], tenant="other") as client:
            while process.is_alive():
                sent_at = time.monotonic()
                client.run_call(f"p{next(numbers)}", "call", build_request())
                longest_s = max(longest_s, time.monotonic() - sent_at)
                time.sleep(0.02)
        status = Path(f"/proc/{pid}/status").read_text().split()
        peak_mb = int(status[status.index("VmHWM:") + 1]) >> 10
        print(
            f"{case.__name__}: exit code {process.exitcode} after "
            f"{time.monotonic() - started_at:.0f} s, other tenant {longest_s:.2f} s, {peak_mb} MB"
        )


if __name__ == "__main__":
    for case in CASES:
        if case.__name__ in sys.argv[2:] or not sys.argv[2:]:
            measure_case(case, Path(sys.argv[1]) / case.__name__)
