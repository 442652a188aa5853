"""Runs `plas up` as a child process, and kills or pauses its processes."""

import asyncio
import contextlib
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

import aiohttp
import psutil

from tests.acceptance.recorder import API_KEYS

# A fault is an action and the roles of which it hits one process each.
FAULTS = (
    ("kill", "gateway"),
    ("kill", "scheduler"),
    ("kill", "engine"),
    ("kill", "store"),
    ("pause", "gateway"),
    ("pause", "scheduler"),
    ("pause", "engine"),
    ("pause", "store"),
    ("terminate", "gateway"),
    ("terminate", "scheduler"),
    ("terminate", "engine"),
    ("kill", "scheduler", "engine"),
    ("kill", "scheduler", "store"),
    ("pause", "scheduler", "engine"),
    ("pause", "scheduler", "store"),
    ("restart-all",),
)
RECOVERY_TIMEOUT_S = 180
RESIZE_TARGETS = ((2, 2), (2, 3), (1, 1), (1, 3), (3, 1), (1, 2))
"""The cell count and the shard count of each."""


class Cluster:
    def __init__(self, directory: Path, settings: str, *arguments: str) -> None:
        self.data_directory = directory / "data"
        config = directory / "settings.toml"
        config.write_text(settings)
        self._command = [sys.executable, "-m", "plas", "up", "--port", "0", "--ledger"]
        self._command += ["--data-dir", str(self.data_directory), "--config", str(config)]
        self._command += [f"--parent-pid={os.getpid()}", *arguments]
        self._log_path = directory / "up.log"
        self.last_command: subprocess.Popen | None = None
        self.next_source_directory: str | None = None
        """The `src` of another release, which only the next start runs."""

    def __enter__(self) -> "Cluster":
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    async def __aenter__(self) -> "Cluster":
        """Start in a thread, so that mock servers in this event loop can answer."""
        return await asyncio.to_thread(self.__enter__)

    async def __aexit__(self, *_: object) -> None:
        await asyncio.to_thread(self.stop)

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess:
        """Run `plas ARGUMENTS` on this cluster's data directory."""
        command = [sys.executable, "-m", "plas", *arguments, f"--data-dir={self.data_directory}"]
        with self._log_path.with_name("commands.log").open("a") as log:
            self.last_command = process = subprocess.Popen(command, stdout=log, stderr=log)
        try:
            return subprocess.CompletedProcess(command, process.wait(RECOVERY_TIMEOUT_S))
        finally:
            process.kill()

    def kill_processes(self) -> None:
        """Kill every process, as a crash of the machine does."""
        send_signal(list_process_tree(self.process.pid), signal.SIGKILL)
        if self.last_command is not None:
            self.last_command.kill()
        self.process.communicate()

    def list_logged_exceptions(self) -> list[str]:
        return list_logged_exceptions(self._log_path.parent)

    def stop(self) -> None:
        self.process.terminate()
        self.process.communicate()

    def start(self) -> None:
        source_directory, self.next_source_directory = self.next_source_directory, None
        environment = os.environ | {"PYTHONPATH": source_directory} if source_directory else None
        with self._log_path.open("a") as log:
            self.process = subprocess.Popen(
                self._command, stdout=subprocess.PIPE, stderr=log, env=environment
            )
        line = self.process.stdout.readline().decode()
        if not line.startswith("ready "):
            raise RuntimeError(f"`plas up` printed {line!r}; see {self._log_path}")
        self.url = line.split()[1]

    def list_processes(self, role: str) -> list[dict]:
        processes = json.loads((self.data_directory / "cluster.json").read_text())["processes"]
        return [process for process in processes if process["role"] == role]

    def list_running_engine_hosts(self) -> list[dict]:
        """Unlike cluster.json, include the hosts that a resize has removed and that still drain."""
        hosts = []
        for process in list_process_tree(self.process.pid):
            with contextlib.suppress(psutil.NoSuchProcess):
                if "engine" in (command := process.cmdline()):
                    hosts.append({"role": "engine", "name": command[command.index("--name") + 1]})
        return hosts

    def list_gateway_urls(self) -> list[str]:
        addresses = [process["address"] for process in self.list_processes("gateway")]
        return [address if "://" in address else f"http://{address}" for address in addresses]


def list_logged_exceptions(directory: Path) -> list[str]:
    paths = directory.glob("*/logs/*.log")
    lines = ((p.name, line) for p in paths for line in p.read_text("latin-1").splitlines())
    return [f"{name}: {line[-400:]}" for name, line in lines if "Traceback" in line]


def list_process_tree(pid: int | None) -> list[psutil.Process]:
    with contextlib.suppress(psutil.NoSuchProcess):
        if pid:
            return [root := psutil.Process(pid), *root.children(recursive=True)]
    return []


def send_signal(processes: list[psutil.Process], signal_number: int) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


async def wait_until_serving(urls: list[str]) -> None:
    """Return once every gateway has had an answer from the store for programs of every shard."""
    headers, timeout = {"x-api-key": API_KEYS["red"]}, aiohttp.ClientTimeout(total=1)
    async with (
        asyncio.timeout(RECOVERY_TIMEOUT_S),
        aiohttp.ClientSession(headers=headers, timeout=timeout) as session,
    ):
        pending = [f"{url}/v1/programs/absent-{number}" for url in urls for number in range(12)]
        while pending:
            with contextlib.suppress(aiohttp.ClientError, OSError):
                async with session.get(pending[-1]) as response:
                    if response.status == 404:
                        pending.pop()
                        continue
            await asyncio.sleep(0.1)


async def resize_repeatedly(cluster: Cluster, duration_s: float, max_cell_count: int = 3) -> None:
    """Add and remove cells and shards. An interrupted resize is run again, as its help says."""
    deadline, sizes = time.monotonic() + duration_s, itertools.cycle(RESIZE_TARGETS)
    while time.monotonic() < deadline - 10:
        await asyncio.sleep(3)
        cell_count, shard_count = next(sizes)
        command = (
            "resize",
            f"--cells={min(cell_count, max_cell_count)}",
            f"--shards={shard_count}",
        )
        started_at = time.monotonic()
        async with asyncio.timeout(RECOVERY_TIMEOUT_S):
            while (await asyncio.to_thread(cluster.run_command, *command)).returncode:
                await asyncio.sleep(1)
        print(*command, f"took {time.monotonic() - started_at:.0f} s", flush=True)


async def inject_faults(cluster: Cluster, path: Path, duration_s: float, seed: int) -> None:
    rng, deadline = random.Random(seed), time.monotonic() + duration_s
    urls = cluster.list_gateway_urls()[:2]
    faults: list[tuple[str, ...]] = []
    with path.open("w", buffering=1) as output:
        while time.monotonic() < deadline - 10:
            await asyncio.sleep(rng.uniform(1, 5))
            faults = faults or rng.sample(FAULTS, len(FAULTS))
            action, *roles = faults.pop()
            targets = [rng.choice(cluster.list_processes(role)) for role in roles]
            processes = [p for target in targets for p in list_process_tree(target["pid"])]
            started_at = time.time()
            if action == "restart-all":
                targets = cluster.list_running_engine_hosts()
                cluster.kill_processes()
                await asyncio.to_thread(cluster.start)
            elif action == "pause":
                send_signal(processes, signal.SIGSTOP)
                await asyncio.sleep(rng.choice([0.8, 2.8, 3.8, 4.3, 8]))
                send_signal(processes, signal.SIGCONT)
            elif action == "terminate":
                send_signal(processes[:1], signal.SIGTERM)
            else:
                send_signal(processes, signal.SIGKILL)
            await wait_until_serving(urls)
            fault = {"kind": "-".join([action, *roles]), "started_at": started_at}
            fault["ended_at"] = time.time()
            # A drain must lose no attempt.
            lost_targets = targets if action != "terminate" else []
            fault["engine_hosts"] = [t["name"] for t in lost_targets if t["role"] == "engine"]
            output.write(json.dumps(fault) + "\n")
