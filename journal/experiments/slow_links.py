"""Measure the latency while one of two gateways, or engine hosts, has a slow link.

Run as root: python journal/experiments/slow_links.py gateway|nginx|engine|all-engines
Everything runs in a new network namespace. See journal/slow-links.md.
"""

import argparse
import asyncio
import itertools
import random
import re
import subprocess
import tempfile
import time
from contextlib import AsyncExitStack, ExitStack
from pathlib import Path

import httpx
import numpy as np

from plas.bench.chaos.faults import Injector
from plas.bench.chaos.nodes import Nodes
from plas.bench.chaos.sandbox import Sandbox
from plas.client import AsyncClient, CallRequest, Simulation
from plas.deploy.local import LocalCluster

OUTPUT_TOKENS, CALLS_PER_PROGRAM, NGINX_PORT = 20, 10, 8443
FAULT_START_S, FAULT_END_S, END_S, WINDOW_S = 10, 40, 55, 5


def start_nginx(site_path, directory, urls):
    def list_servers(match):
        return "".join(f"server {url.removeprefix('http://')}{match[1]}" for url in urls)

    site = re.sub(r"server 127.0.0.1:8000(.*)", list_servers, site_path.read_text())
    site = re.sub(r"\n *ssl_.*", "", site.replace("443 ssl", str(NGINX_PORT)))
    kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    paths = "".join(f"{kind}_temp_path {directory}/{kind};" for kind in kinds)
    (path := directory / "nginx.conf").write_text(
        f"daemon off; master_process off; user root; pid {directory}/nginx.pid; events {{}}\n"
        f"http {{ access_log off; {paths}\n{site} }}"
    )
    return subprocess.Popen(["nginx", "-e", directory / "nginx.log", "-p", directory, "-c", path])


async def run_program(client, program_id, samples):
    for index in range(CALLS_PER_PROGRAM):
        messages = [{"role": "user", "content": f"{program_id} {index} " * 50}]
        started_at = time.monotonic()
        if isinstance(client, AsyncClient):
            parent = f"c{index - 1}" if index else None
            request = CallRequest(messages, parent, simulation=Simulation(OUTPUT_TOKENS))
            await client.run_call(program_id, f"c{index}", request)
        else:
            body = {"model": "simulated", "messages": messages, "max_tokens": OUTPUT_TOKENS}
            (await client.post("/v1/chat/completions", json=body)).raise_for_status()
        samples.append((started_at, time.monotonic() - started_at))
        await asyncio.sleep(random.uniform(0.2, 0.8))
    if isinstance(client, AsyncClient):
        await client.finish_program(program_id)


async def run_load(arguments, urls, fault):
    samples, numbers = [], itertools.count()

    async def run_slot(client):
        await asyncio.sleep(random.random())
        while True:
            await run_program(client, f"p{next(numbers)}", samples)

    async with AsyncExitStack() as stack, asyncio.TaskGroup() as group:
        clients = [
            await stack.enter_async_context(
                httpx.AsyncClient(base_url=f"http://127.0.0.1:{NGINX_PORT}", trust_env=False)
                if arguments.target == "nginx"
                else AsyncClient(urls[index % 2 :] + urls[: index % 2])
            )
            for index in range(8)
        ]
        tasks = [group.create_task(run_slot(clients[i % 8])) for i in range(arguments.programs)]
        started_at = time.monotonic()
        await asyncio.sleep(FAULT_START_S)
        with fault():
            await asyncio.sleep(FAULT_END_S - FAULT_START_S)
        await asyncio.sleep(END_S - FAULT_END_S)
        for task in tasks:
            task.cancel()
    return np.array(samples) - (started_at, 0)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("target", choices=("gateway", "nginx", "engine", "all-engines"))
    parser.add_argument("--programs", type=int, default=48)
    parser.add_argument("--site", type=Path, default=Path("deploy/nginx.conf"))
    arguments, sandbox = parser.parse_args(), Sandbox()
    options = "--gateways 2 --engine-hosts 2 --engines 8 --time-scale 4 --first-group-id 61000"
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        nodes = Nodes(stack.enter_context(LocalCluster(directory / "cluster", *options.split())))
        if arguments.target == "nginx":
            nginx = stack.enter_context(start_nginx(arguments.site, directory, nodes.gateway_urls))
            stack.callback(nginx.terminate)
            time.sleep(1)
        targets = nodes.list_nodes("engine" if "engine" in arguments.target else "gateway")
        targets = targets if arguments.target == "all-engines" else targets[:1]
        injector = Injector(nodes, sandbox)
        process, cpu_s = targets[0].list_processes()[0], []

        def fault():
            return sandbox.delay_packets(injector._identify_nodes(targets))

        async def measure():
            load = asyncio.create_task(run_load(arguments, nodes.gateway_urls, fault))
            while not load.done():
                cpu_s.append(sum(process.cpu_times()[:2]))
                await asyncio.wait([load], timeout=WINDOW_S)
            cpu_s.append(sum(process.cpu_times()[:2]))
            return load.result()

        samples = asyncio.run(measure())
    print(f"{arguments.target}: slow from {FAULT_START_S} s to {FAULT_END_S} s")
    print("start_s calls p50_ms p99_ms node_cpu_ms")
    for index, start_s in enumerate(range(0, END_S, WINDOW_S)):
        window = samples[(samples[:, 0] >= start_s) & (samples[:, 0] < start_s + WINDOW_S), 1]
        p50_ms, p99_ms = np.percentile(window, (50, 99)) * 1000
        cpu_ms = 1000 * (cpu_s[index + 1] - cpu_s[index])
        print(f"{start_s:7} {len(window):5} {p50_ms:6.0f} {p99_ms:6.0f} {cpu_ms:11.0f}")
    print(
        f"p99 from 20 s to 40 s: {np.percentile(samples[abs(samples[:, 0] - 30) < 10, 1], 99):.3f}"
    )


if __name__ == "__main__":
    main()
