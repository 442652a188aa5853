"""The catalogue of faults. Each is a context manager that undoes the fault on exit."""

import fnmatch
import random
import shutil
import signal
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import psutil

from plas.bench.chaos.nodes import REPLICA_TITLE, Node, Nodes, wait_until
from plas.bench.chaos.sandbox import (
    FROM_NODE,
    TO_NODE,
    NetworkIdentity,
    Sandbox,
    clear_directory,
    copy_directory,
)
from plas.bench.chaos.slowness import confine_to_busy_core, throttle_disks
from plas.deploy.data_directory import Role
from plas.runtime.config import ConfigError

BOTH_DIRECTIONS = (FROM_NODE, TO_NODE)
SLOWNESS_S = 30.0


class Injector:
    """`sandbox` is None unless a selected fault needs it."""

    def __init__(self, nodes: Nodes, sandbox: Sandbox | None) -> None:
        self._nodes = nodes
        self._sandbox = sandbox

    @contextmanager
    def restart(self, node: Node) -> Iterator[None]:
        """Kill the node, which the supervisor restarts at once."""
        node.kill()
        yield

    @contextmanager
    def kill(self, node: Node) -> Iterator[None]:
        with self._nodes.suspend_restarts():
            node.kill()
            yield

    @contextmanager
    def pause(self, node: Node) -> Iterator[None]:
        node.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            node.send_signal(signal.SIGCONT)

    def partition(
        self, node: Node, directions: tuple[int, ...] = BOTH_DIRECTIONS
    ) -> AbstractContextManager[None]:
        return self.cut_links([node], [], directions)

    def partition_from_store(self, node: Node) -> AbstractContextManager[None]:
        return self.cut_links([node], self._nodes.list_nodes("store"))

    def partition_from_clients(self, node: Node, role: Role) -> AbstractContextManager[None]:
        return self.cut_links(self._nodes.list_nodes(role), [node])

    def cut_links(
        self, nodes: list[Node], servers: list[Node], directions: tuple[int, ...] = BOTH_DIRECTIONS
    ) -> AbstractContextManager[None]:
        """Cut `nodes` off from `servers`, or from everything else if that is empty."""
        assert self._sandbox is not None
        server_ports = [port for server in servers for port in server.list_sockets()[0]]
        return self._sandbox.drop_packets(self._identify_nodes(nodes), directions, server_ports)

    def slow_link(self, node: Node) -> AbstractContextManager[None]:
        assert self._sandbox is not None
        return self._sandbox.delay_packets(self._identify_nodes([node]))

    def _identify_nodes(self, nodes: list[Node]) -> NetworkIdentity:
        sockets = [node.list_sockets() for node in nodes]
        listen_ports = {port for ports, _ in sockets for port in ports}
        # Gateways also share one port, which no client of a chaos run uses.
        listen_ports.discard(int(self._nodes.cluster.url.rpartition(":")[2]))
        return NetworkIdentity(
            listen_ports,
            [link for _, links in sockets for link in links],
            [psutil.Process(node.pid).gids().effective for node in nodes],
        )

    def slow_disks(self, *nodes: Node) -> AbstractContextManager[None]:
        processes = [process for node in nodes for process in node.list_processes()]
        return throttle_disks(list(map(_get_data_dir, nodes)), processes)

    @contextmanager
    def slow_all_disks(self, node: Node) -> Iterator[None]:
        with self._nodes.forbid_failovers(), self.slow_disks(*self._nodes.list_nodes("store")):
            yield

    @contextmanager
    def slow_all_processes(self, node: Node) -> Iterator[None]:
        with self._nodes.forbid_failovers(), confine_to_busy_core(self._nodes.list_processes):
            yield

    @contextmanager
    def restart_store_slowly(self, node: Node) -> Iterator[None]:
        """Restart every member on a busy core, which stays busy until there is a primary."""
        nodes = self._nodes

        def list_processes() -> list[psutil.Process]:
            stores = [p for store in nodes.list_nodes("store") for p in store.list_processes()]
            return [psutil.Process(nodes.cluster.pid), *stores]

        with confine_to_busy_core(list_processes):
            with nodes.suspend_restarts():
                for store in nodes.list_nodes("store"):
                    store.kill()
            wait_until(lambda: bool(nodes.list_targets("primary")), "the store has a primary")
            yield

    @contextmanager
    def restart_without_store(self, node: Node) -> Iterator[None]:
        with self.partition_from_store(node), self.restart(node):
            yield

    @contextmanager
    def lose_machine(self, node: Node) -> Iterator[None]:
        """Kill the node without letting its peers see their connections close."""
        with self._nodes.suspend_restarts(), self.partition(node):
            node.kill()
            yield

    @contextmanager
    def kill_twice(self, node: Node) -> Iterator[None]:
        """Kill the primary, and then its successor while the first one rewinds to follow it."""
        nodes = self._nodes

        def is_rejoining() -> bool:
            (restarted,) = (other for other in nodes.list_nodes("store") if other.name == node.name)
            return restarted.has_process(f"pg_rewind|pg_basebackup|{REPLICA_TITLE}")

        with self.kill(node):
            wait_until(lambda: bool(nodes.list_targets("primary")), "a replica is promoted")
        wait_until(is_rejoining, f"{node.name} starts to rejoin")
        with nodes.suspend_restarts():
            for primary in nodes.list_targets("primary"):
                primary.kill()
            yield

    @contextmanager
    def empty_disk(self, node: Node) -> Iterator[None]:
        with self.kill(node):
            clear_directory(_get_data_dir(node))
            yield

    @contextmanager
    def restore_old_disk(self, node: Node) -> Iterator[None]:
        """Restore the node's disk from `save_disk`, and let it return while the primary is down.

        This is when a member with old data could win an election and lose acknowledged commits.
        """
        primaries = self._nodes.list_targets("primary")
        with self.kill(node):
            clear_directory(_get_data_dir(node))
            copy_directory(_get_backup_dir(node), _get_data_dir(node))
            shutil.rmtree(_get_backup_dir(node))
            for primary in primaries:
                primary.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            for primary in primaries:
                primary.kill()

    def save_disk(self, node: Node) -> None:
        with self.pause(node):
            copy_directory(_get_data_dir(node), _get_backup_dir(node))

    def fill_disk(self, node: Node) -> AbstractContextManager[None]:
        assert self._sandbox is not None
        return self._sandbox.fill_disk(_get_data_dir(node))

    @contextmanager
    def restart_everything(self, node: Node) -> Iterator[None]:
        self._nodes.kill_everything()
        self._nodes.cluster.start()
        yield


def _get_data_dir(node: Node) -> Path:
    assert node.data_dir is not None
    return node.data_dir


def _get_backup_dir(node: Node) -> Path:
    return _get_data_dir(node).with_name(f"{node.name}.old")


@dataclass(frozen=True)
class Fault:
    target: str
    """`gateway`, `scheduler`, `engine`, `primary`, `replica`, the whole `store`, or `cluster`."""
    action: str
    inject: Callable[[Injector, Node], AbstractContextManager[None]]
    duration_s: float
    """Longer than failure detection, so that the stall shows the failover and not the repair."""
    needs_sandbox: bool = False
    needs_disks: bool = False
    """Whether each store needs a file system of its own, which implies `needs_sandbox`."""
    needs_replicas: bool = False
    prepare: Callable[[Injector, Node], None] | None = None
    """Runs some time before the fault."""

    @property
    def kind(self) -> str:
        return f"{self.target}-{self.action}"


_DURATIONS_S = {"gateway": 3.0, "scheduler": 8.0, "engine": 8.0, "replica": 5.0, "primary": 30.0}


def _list_faults() -> Iterator[Fault]:
    for target, duration_s in _DURATIONS_S.items():
        build = partial(Fault, target, needs_replicas=target == "replica")
        yield build("restart", Injector.restart, 0.0)
        yield build("kill", Injector.kill, duration_s)
        yield build("pause", Injector.pause, duration_s)
        build = partial(build, duration_s=duration_s, needs_sandbox=True)
        yield build("partition", Injector.partition)
        yield build("partition-in", partial(Injector.partition, directions=(TO_NODE,)))
        yield build("partition-out", partial(Injector.partition, directions=(FROM_NODE,)))
        if target in ("gateway", "scheduler", "engine"):
            yield build("slow-link", Injector.slow_link, duration_s=SLOWNESS_S)
        if target == "scheduler":
            yield build("partition-store", Injector.partition_from_store)
            yield build("restart-without-store", Injector.restart_without_store)
            inject = Injector.partition_from_clients
            yield build("partition-gateways", partial(inject, role="gateway"))
            yield build("partition-engines", partial(inject, role="engine"))
        if target in ("primary", "replica"):
            yield build("machine-loss", Injector.lose_machine)
            yield build("full-disk", Injector.fill_disk, duration_s=10.0, needs_disks=True)
            yield build("slow-disk", Injector.slow_disks, duration_s=SLOWNESS_S, needs_disks=True)
            yield Fault(target, "empty-disk", Injector.empty_disk, 0.0, needs_replicas=True)
    yield Fault("primary", "kill-twice", Injector.kill_twice, 2.0, needs_replicas=True)
    build = partial(Fault, needs_replicas=True, prepare=Injector.save_disk)
    yield build("primary", "old-disk", Injector.restore_old_disk, 0.0)
    yield build("replica", "old-disk", Injector.restore_old_disk, _DURATIONS_S["primary"])
    build = partial(Fault, "store", needs_replicas=True)
    yield build("slow-restart", Injector.restart_store_slowly, 0.0)
    yield build(
        "slow-disk", Injector.slow_all_disks, SLOWNESS_S, needs_sandbox=True, needs_disks=True
    )
    yield Fault("cluster", "slow-cpu", Injector.slow_all_processes, SLOWNESS_S)
    yield Fault("cluster", "restart", Injector.restart_everything, 0.0)


FAULTS = {fault.kind: fault for fault in _list_faults()}


def select_faults(patterns: list[str], is_replicated: bool) -> list[Fault]:
    """Return the faults that apply to the store and whose kind matches one of the `patterns`."""
    faults = {
        kind: fault for kind, fault in FAULTS.items() if is_replicated or not fault.needs_replicas
    }
    selected_kinds: dict[str, None] = {}
    for pattern in patterns:
        kinds = fnmatch.filter(faults, pattern)
        if not kinds:
            raise ConfigError(f"no fault matches {pattern!r}; this store has {', '.join(faults)}")
        selected_kinds |= dict.fromkeys(kinds)
    return [faults[kind] for kind in selected_kinds]


def plan_faults(faults: list[Fault], count: int, rng: random.Random) -> list[Fault]:
    """Return `count` faults in shuffled rounds, so that each kind occurs about equally often."""
    rounds = [rng.sample(faults, len(faults)) for _ in range(-(-count // len(faults)))]
    return [fault for shuffled in rounds for fault in shuffled][:count]
