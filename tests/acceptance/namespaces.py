"""Runs each node in a network namespace of its own, and injects faults into it. Needs root."""

import asyncio
import itertools
import os
import signal
import subprocess
import sys
from collections.abc import AsyncIterator
from contextlib import ExitStack, asynccontextmanager
from dataclasses import dataclass
from pathlib import Path

from plas.bench.chaos.sandbox import Sandbox
from plas.bench.chaos.slowness import throttle_disks
from tests.acceptance.local import list_process_tree, send_signal

SUBNET = "192.168.50"
CLIENT_HOST = f"{SUBNET}.1"


@dataclass
class Node:
    name: str
    role: str
    cell: int
    host: str
    namespace_pid: int
    directory: Path
    arguments: tuple[str, ...] = ()
    process: subprocess.Popen | None = None

    def build_command(self, *command: str) -> list[str]:
        return ["nsenter", f"--target={self.namespace_pid}", "--net", *command]

    def run_script(self, script: str) -> None:
        subprocess.run(self.build_command("sh", "-ec", script), check=True)

    def start(self) -> None:
        command = self.build_command(sys.executable, "-m", "plas", self.role, *self.arguments)
        with (self.directory.parent / "logs" / f"{self.name}.log").open("a") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def kill(self) -> None:
        if self.process is not None and self.process.poll() is None:
            send_signal(list_process_tree(self.process.pid), signal.SIGKILL)
            self.process.wait()


class Network(ExitStack):
    """Moves this process into a new namespace, whose bridge connects it to the nodes."""

    def __init__(self, directory: Path) -> None:
        super().__init__()
        self.nodes: list[Node] = []
        self._directory = directory
        (directory / "logs").mkdir(parents=True)
        self._sandbox = self.enter_context(Sandbox())
        self._indexes = itertools.count(2)
        script = f"ip link add br0 up type bridge; ip address add {CLIENT_HOST}/24 dev br0"
        subprocess.run(["sh", "-ec", script], check=True)

    def add_node(self, role: str, cell: int) -> Node:
        index = next(self._indexes)
        # The namespace lasts until the standard input of this process closes.
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        command = ["unshare", "--net", "sh", "-c", "echo; read _"]
        holder = self.enter_context(subprocess.Popen(command, **pipes))
        holder.stdout.readline()
        name, host = f"{role}-{index}", f"{SUBNET}.{index}"
        node = Node(name, role, cell, host, holder.pid, self._directory / name)
        link = f"veth{index} master br0 up type veth peer name eth0 netns {holder.pid}"
        subprocess.run(f"ip link add {link}".split(), check=True)
        node.run_script(
            f"ip link set lo up; ip link set eth0 up; ip address add {host}/24 dev eth0"
        )
        if role == "store":
            node.directory.mkdir()
            self._sandbox.move_to_disk(node.directory)
        self.callback(node.kill)
        self.nodes.append(node)
        return node


@asynccontextmanager
async def drop_packets(node: Node, hook: str, condition: str = "") -> AsyncIterator[None]:
    """`hook` is "input" or "output". Traffic within the node passes."""
    interface = f"{hook[0]}ifname eth0"
    chain = f"chain faults {{ type filter hook {hook} priority 0; {interface} {condition} drop; }}"
    node.run_script(f"echo 'table ip {hook}_faults {{\n{chain}\n}}' | nft -f -")
    try:
        yield
    finally:
        node.run_script(f"nft delete table ip {hook}_faults")


async def apply_fault(action: str, node: Node, peers: list[Node], duration_s: float) -> None:
    """Only "partition-peers" uses `peers`."""
    processes = list_process_tree(node.process.pid)
    if action in ("kill", "terminate"):
        if action == "terminate":
            os.kill(node.process.pid, signal.SIGTERM)
            await asyncio.to_thread(node.process.wait)
        node.kill()
        await asyncio.sleep(duration_s)
        node.start()
    elif action == "pause":
        send_signal(processes, signal.SIGSTOP)
        await asyncio.sleep(duration_s)
        send_signal(processes, signal.SIGCONT)
    elif action == "slow-disk":
        with throttle_disks([node.directory], processes):
            await asyncio.sleep(duration_s)
    elif action == "slow-link":
        node.run_script("tc qdisc add dev eth0 root tbf rate 2mbit burst 64k latency 300ms")
        async with drop_packets(node, "input", "numgen random mod 10 == 0"):
            await asyncio.sleep(duration_s)
        node.run_script("tc qdisc delete dev eth0 root")
    elif action == "partition-in":
        async with drop_packets(node, "input"):
            await asyncio.sleep(duration_s)
    else:
        hosts = "{ " + ", ".join(peer.host for peer in peers) + " }"
        is_partial = action == "partition-peers"
        async with (
            drop_packets(node, "input", f"ip saddr {hosts}" if is_partial else ""),
            drop_packets(node, "output", f"ip daddr {hosts}" if is_partial else ""),
        ):
            await asyncio.sleep(duration_s)
