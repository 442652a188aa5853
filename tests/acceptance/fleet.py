"""Checks a fleet of separate hosts under process, network and disk faults, during resizes.

    python -m tests.acceptance.fleet native DIRECTORY
    python -m tests.acceptance.fleet stock DIRECTORY

Cell 0 has replicated PostgreSQL. The last cell has SQLite, and is added and removed in turn.
`stock` runs `agents` and `sdk_programs` on faulty mock servers, with hosts of two models in
each cell, and keeps moving an alias between both models. It needs root.
"""

import argparse
import asyncio
import itertools
import json
import random
import signal
import sys
import time
from contextlib import AsyncExitStack
from pathlib import Path

import msgspec

from plas.client import AsyncClient
from tests.acceptance import __main__ as native
from tests.acceptance import stock_clients
from tests.acceptance.agents import ALIAS, AgentLoad
from tests.acceptance.digest_server import DigestServer
from tests.acceptance.load import run_load
from tests.acceptance.local import RECOVERY_TIMEOUT_S, list_logged_exceptions, wait_until_serving
from tests.acceptance.namespaces import CLIENT_HOST, Network, Node, apply_fault
from tests.acceptance.patching import SMALL_LOG_PATCHES, use_patched_source
from tests.acceptance.recorder import open_recorder
from tests.acceptance.sdk_programs import API_KEY, OPERATOR_KEY, TENANT, SdkLoad
from tests.acceptance.verdict import check_run

ROLES = ("store", "scheduler", "gateway", "engine")
ACTIONS = ("kill", "pause", "partition", "partition-in", "slow-link")
FAULTS = [
    *itertools.product(ACTIONS, ROLES),
    *[("slow-disk", "store"), ("partition-peers", "scheduler")] * 2,
    ("terminate", "scheduler"),
]
DURATIONS_S = (0.5, 3, 4.5, 8, 13)
ENGINES_PER_HOST = 4
SHARD_COUNTS = ((2, 2), (3, 1), (1, 0), (2, 1), (2, 0))
"""Of the first and the last cell, after each resize."""
ALIAS_INTERVAL_S = 20.0
PATCHES = (
    *SMALL_LOG_PATCHES,
    # Gateways supply most prompts of calls without an ID, and ping as in a fleet of many cells.
    ("scheduler/server/driver.py", "limits.prompt_cache_bytes // len(self.shards)", "128 << 10"),
    ("runtime/directory.py", "PINGED_CELLS_PER_CHECK = 25", "PINGED_CELLS_PER_CHECK = 1"),
)


class Fleet:
    def __init__(self, network: Network, directory: Path, settings: str, cell_count: int):
        self.directory, self.nodes = directory, network.nodes
        self.config_path = directory / "fleet.toml"
        self.config = msgspec.toml.decode(settings)
        self.config |= {"secret": "5" * 64, "shard_count": 2, "initial_cell_count": 1, "cells": []}
        for cell in range(cell_count):
            counts = (1, 2, 0, 2) if cell else (3, 2, 2, 2)
            for role, count in zip(ROLES, counts, strict=True):
                for _ in range(count):
                    self._set_arguments(network.add_node(role, cell))
            stores = self.select_nodes("store", cell)
            entry = {"store": f"sqlite://{stores[0].host}:7000"}
            entry["schedulers"] = [f"{n.host}:7100" for n in self.select_nodes("scheduler", cell)]
            if not cell:
                members = [{"name": node.name, "host": node.host} for node in stores]
                entry |= {"store": "postgres", "store_members": members}
            self.config["cells"].append(entry)
        self.urls = [f"http://{node.host}:8000" for node in self.select_nodes("gateway", 0)]
        self.config["cells"][0]["gateways"] = self.urls
        self.unexpected_exits: list[str] = []

    def select_nodes(self, role: str, cell: int | None = None) -> list[Node]:
        return [node for node in self.nodes if node.role == role and cell in (None, node.cell)]

    def write_config(self) -> None:
        (path := self.config_path.with_suffix(".new")).write_bytes(msgspec.toml.encode(self.config))
        path.replace(self.config_path)

    async def start(self) -> None:
        self.write_config()
        for node in self.nodes:
            node.start()
        command = (sys.executable, "-m", "plas", "init", f"--config={self.config_path}")
        with (self.directory / "commands.log").open("a") as log:
            async with asyncio.timeout(RECOVERY_TIMEOUT_S):
                assert not await _run_command(command, log), "plas init has failed"
        await wait_until_serving(self.urls)

    async def inject_faults(self, duration_s: float, seed: int) -> None:
        rng, deadline, faults = random.Random(seed), time.monotonic() + duration_s, []
        with (self.directory / "faults.jsonl").open("w", buffering=1) as output:
            while time.monotonic() < deadline - 10:
                await asyncio.sleep(rng.uniform(0.5, 2))
                faults = faults or rng.sample(FAULTS, len(FAULTS))
                action, role = faults.pop()
                node = rng.choice(self.select_nodes(role, rng.choice([0, None])))
                peers = self.select_nodes(rng.choice(["store", "gateway", "engine"]))
                fault = {"kind": f"{action}-{role}", "node": node.name, "started_at": time.time()}
                cut_off_nodes = [node, *peers] if action == "partition-peers" else [node]
                fault["engine_hosts"] = [n.name for n in cut_off_nodes if n.role == "engine"]
                await apply_fault(action, node, peers, rng.choice(DURATIONS_S))
                await wait_until_serving(self.urls)
                output.write(json.dumps(fault | {"ended_at": time.time()}) + "\n")
                self._restart_exited_nodes()

    async def resize_repeatedly(self, duration_s: float) -> None:
        deadline, cells = time.monotonic() + duration_s, self.config["cells"]
        command = (sys.executable, "-m", "plas", "resize", f"--config={self.config_path}")
        for counts in itertools.cycle(SHARD_COUNTS):
            await asyncio.sleep(3)
            if (started_at := time.monotonic()) > deadline - 10:
                return
            cells[0]["shard_count"], cells[-1]["shard_count"] = counts
            self.write_config()
            with (self.directory / "commands.log").open("a") as log:
                async with asyncio.timeout(RECOVERY_TIMEOUT_S):
                    while await _run_command(command, log):
                        await asyncio.sleep(1)
            print(f"resize to {counts} took {time.monotonic() - started_at:.0f} s", flush=True)

    async def move_alias(self, load: AgentLoad, duration_s: float) -> None:
        deadline = time.monotonic() + duration_s
        for model in itertools.cycle(reversed(self.config["models"])):
            await asyncio.sleep(ALIAS_INTERVAL_S)
            if time.monotonic() > deadline:
                return
            for name, table in self.config["models"].items():
                table["aliases"] = [ALIAS] * (name == model)
            self.write_config()
            for node in self.select_nodes("scheduler") + self.select_nodes("gateway"):
                node.process.send_signal(signal.SIGHUP)
            load.counts["alias moves"] += 1

    def list_failures(self) -> list[str]:
        self._restart_exited_nodes()
        return self.unexpected_exits + list_logged_exceptions(self.directory)

    def _restart_exited_nodes(self) -> None:
        for node in self.nodes:
            if (exit_code := node.process.poll()) is not None:
                self.unexpected_exits.append(f"{node.name} exited with {exit_code}")
                node.start()

    def _set_arguments(self, node: Node) -> None:
        store = [f"--data-dir={node.directory}"] + [f"--member={node.name}"] * (node.cell == 0)
        options = {
            "store": store,
            "scheduler": [f"--listen={node.host}:7100"],
            "gateway": [f"--listen={node.host}:8000"],
            "engine": [f"--name={node.name}", f"--ledger-dir={self.directory / 'ledger'}"],
        }
        node.arguments = (f"--config={self.config_path}", f"--cell={node.cell}")
        node.arguments += tuple(options[node.role])


async def _run_command(command: tuple[str, ...], log) -> int:
    process = await asyncio.create_subprocess_exec(*command, stdout=log, stderr=log)
    try:
        return await process.wait()
    finally:
        if process.returncode is None:
            process.kill()


async def check_native(network: Network, directory: Path, duration_s: float, seed: int) -> bool:
    fleet = Fleet(network, directory, "time_scale = 5\n" + native.SETTINGS, 2)
    for node in fleet.select_nodes("engine"):
        node.arguments += (f"--engines={ENGINES_PER_HOST}",)
    await fleet.start()
    await asyncio.gather(
        run_load(fleet.urls, directory, duration_s, 120, 600, seed),
        fleet.inject_faults(duration_s, seed),
        fleet.resize_repeatedly(duration_s),
    )
    print("failures of processes:", failures := fleet.list_failures())
    return check_run(directory, directory / "ledger") and not failures


async def check_stock(network: Network, directory: Path, duration_s: float, seed: int) -> bool:
    fleet = Fleet(network, directory, stock_clients.SETTINGS, 3)
    fleet.config["models"] = {"large": {"aliases": [ALIAS]}, "small": {"aliases": []}}
    fleet.config["auth"]["api_keys"][API_KEY] = TENANT
    fleet.config["auth"]["operator_keys"] = [OPERATOR_KEY]
    servers = {
        model: DigestServer(model, stock_clients.SERVER_FAULT_RATE)
        for model in fleet.config["models"]
    }
    async with AsyncExitStack() as stack:
        for node, server in zip(fleet.select_nodes("engine"), itertools.cycle(servers.values())):
            ports = server.serve_ports(ENGINES_PER_HOST, CLIENT_HOST)
            urls = await stack.enter_async_context(ports)
            node.arguments += tuple(f"--server-url={url}" for url in urls)
        await fleet.start()
        recorder = await stack.enter_async_context(open_recorder(directory, fleet.urls))
        load = AgentLoad(recorder, fleet.urls, servers)
        client = await stack.enter_async_context(AsyncClient(fleet.urls, api_key=API_KEY))
        sdk_load = SdkLoad(load, client, fleet.urls)
        try:
            await asyncio.gather(
                load.run_agents(seed, duration_s, 60, stock_clients.PAUSE_S),
                sdk_load.run_programs(seed, duration_s),
                fleet.inject_faults(duration_s, seed),
                fleet.resize_repeatedly(duration_s),
                fleet.move_alias(load, duration_s),
            )
            await asyncio.gather(load.check_stored_results(), sdk_load.check_stored_results())
            [model] = (name for name, table in fleet.config["models"].items() if table["aliases"])
            await sdk_load.check_alias(model)
        finally:
            load.violations += fleet.list_failures()
            is_correct = load.print_verdict()
    return is_correct


def main() -> bool:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("load", choices=("native", "stock"))
    parser.add_argument("directory", type=lambda text: Path(text).resolve())
    parser.add_argument("--duration-s", type=float, default=240)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    directory, check = arguments.directory, {"native": check_native, "stock": check_stock}
    with Network(directory / "nodes") as network:
        use_patched_source(directory, PATCHES)
        run = check[arguments.load](network, directory, arguments.duration_s, arguments.seed)
        return asyncio.run(run)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
