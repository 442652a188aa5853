"""The processes of a local cluster as the targets of faults."""

import contextlib
import os
import re
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import httpx
import psutil

from plas.bench.chaos.probes import PROGRAM_ID_PREFIX
from plas.deploy.data_directory import ProcessEntry, Role, read_process_list
from plas.deploy.local import LocalCluster
from plas.deploy.status_client import create_status_client, fetch_cluster_status

POLL_INTERVAL_S = 0.1
RECOVERY_TIMEOUT_S = 180.0
LEDGER_TAIL_BYTES = 32 * 1024
# PostgreSQL's process titles show a member's role without a connection to it.
PRIMARY_TITLE = r"^postgres: .*walwriter"
REPLICA_TITLE = r"^postgres: .*walreceiver +streaming"


class RecoveryError(Exception):
    """The cluster did not return to full service."""


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + RECOVERY_TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise RecoveryError(
                f"timed out after {RECOVERY_TIMEOUT_S:g} s waiting until {description}"
            )
        time.sleep(POLL_INTERVAL_S)


class ProcessTree:
    """A process and its descendants."""

    def __init__(self, name: str, pid: int) -> None:
        self.name = name
        self.pid = pid

    def list_processes(self) -> list[psutil.Process]:
        try:
            process = psutil.Process(self.pid)
            return [process, *process.children(recursive=True)]
        except psutil.NoSuchProcess:
            return []

    def _inspect_processes(self, inspect: Callable[[psutil.Process], Any]) -> Iterator[Any]:
        for process in self.list_processes():
            with contextlib.suppress(psutil.NoSuchProcess):
                yield inspect(process)

    def send_signal(self, signal_number: signal.Signals) -> None:
        # A second pass reaches the children that were forked during the first.
        for _ in range(2):
            list(self._inspect_processes(lambda process: process.send_signal(signal_number)))

    def kill(self) -> None:
        """Kill all processes at once, so that none can react to the end of another."""
        self.send_signal(signal.SIGSTOP)
        processes = self.list_processes()
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        wait_until(lambda: not any(map(_is_running, processes)), f"{self.name} has ended")


class Node(ProcessTree):
    def __init__(self, entry: ProcessEntry) -> None:
        super().__init__(entry.name, entry.pid)
        self.address = entry.address
        self.data_dir = Path(entry.data_dir) if entry.data_dir else None

    def list_sockets(self) -> tuple[set[int], set[tuple[int, int]]]:
        """Return the listening ports, and the local and remote port of each connection."""
        sockets = [
            socket
            for sockets in self._inspect_processes(lambda process: process.net_connections("tcp"))
            for socket in sockets
        ]
        return (
            {socket.laddr.port for socket in sockets if socket.status == psutil.CONN_LISTEN},
            {(socket.laddr.port, socket.raddr.port) for socket in sockets if socket.raddr},
        )

    def has_process(self, title_pattern: str) -> bool:
        return bool(self.find_pids(title_pattern))

    def find_pids(self, title_pattern: str) -> list[int]:
        titles = self._inspect_processes(lambda process: (process.pid, " ".join(process.cmdline())))
        return [pid for pid, title in titles if re.search(title_pattern, title)]


def _is_running(process: psutil.Process) -> bool:
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


class Nodes:
    """Finds the nodes of a running cluster of one cell, and tells whether all of them serve."""

    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster
        self.gateway_urls = [f"http://{node.address}" for node in self.list_nodes("gateway")]
        self.is_replicated = len(self.list_nodes("store")) > 1
        self._engine_count = self.fetch_status()["engine_count"]

    def list_nodes(self, role: Role | None = None) -> list[Node]:
        entries = read_process_list(self.cluster.data_dir).processes
        return [Node(entry) for entry in entries if role in (None, entry.role)]

    def list_targets(self, target: str) -> list[Node]:
        """Return the candidates for `Fault.target`. Schedulers without a shard are left out."""
        if target == "gateway":
            return self.list_nodes("gateway")
        if target in ("engine", "cluster"):
            return self.list_nodes("engine")
        if target == "scheduler":
            owners = {shard["owner"] for shard in self.fetch_status()["shards"]}
            return [node for node in self.list_nodes("scheduler") if node.name in owners]
        stores = self.list_nodes("store")
        primaries = [
            node for node in stores if not self.is_replicated or node.has_process(PRIMARY_TITLE)
        ]
        return [n for n in stores if n not in primaries] if target == "replica" else primaries

    def count_probe_lines(self, host: Node) -> int:
        """Return how often probes occur in the last lines of an engine host's current ledger."""
        paths = (self.cluster.data_dir / "ledger").glob(f"{host.name}-*.jsonl")
        with max(paths, key=lambda path: path.stat().st_mtime).open("rb") as file:
            file.seek(max(0, os.fstat(file.fileno()).st_size - LEDGER_TAIL_BYTES))
            return file.read().count(f'"{PROGRAM_ID_PREFIX}'.encode())

    def fetch_status(self, url: str | None = None) -> dict[str, Any]:
        with create_status_client(None, None) as client:
            return fetch_cluster_status(client, url or self.cluster.url)

    def is_healthy(self) -> bool:
        try:
            statuses = [self.fetch_status(url) for url in self.gateway_urls]
        except httpx.HTTPError:
            return False
        return (
            all(status["engine_count"] == self._engine_count for status in statuses)
            and not any(status["unavailable_shard_count"] for status in statuses)
            and all(node.list_sockets()[0] for node in self.list_nodes("scheduler"))
            and len(self.list_targets("primary")) == 1
            and all(node.has_process(REPLICA_TITLE) for node in self.list_targets("replica"))
        )

    @contextlib.contextmanager
    def suspend_restarts(self) -> Iterator[None]:
        os.kill(self.cluster.pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(self.cluster.pid, signal.SIGCONT)

    @contextlib.contextmanager
    def forbid_failovers(self) -> Iterator[None]:
        """Raise `RecoveryError` if the block moves the store's primary or a shard."""

        def read_owners() -> tuple[list[int], list[int]]:
            wait_until(self.is_healthy, "every node serves")
            [primary] = self.list_targets("primary")
            return primary.find_pids(PRIMARY_TITLE), [
                s["epoch"] for s in self.fetch_status()["shards"]
            ]

        initial_owners = read_owners()
        yield
        if (owners := read_owners()) != initial_owners:
            raise RecoveryError(
                "a general overload caused a failover: the primary's process and the shards' "
                f"epochs changed from {initial_owners} to {owners}"
            )

    def list_processes(self) -> list[psutil.Process]:
        return ProcessTree("plas up", self.cluster.pid).list_processes()

    def kill_everything(self) -> None:
        """Kill every process, `plas up` included. `LocalCluster.start` restarts them."""
        ProcessTree("plas up", self.cluster.pid).kill()
