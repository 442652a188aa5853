"""Lays out a local cluster: its addresses, and the command line of each process."""

import itertools
import math
import os
from dataclasses import dataclass, field, replace
from pathlib import Path

from plas.deploy.data_directory import CONFIG_FILE, Identity, Role
from plas.launcher.supervisor import ProcessSpec
from plas.protocol.engines import SIMULATED_MODEL
from plas.runtime.config import CellSettings, StoreMemberSettings
from plas.runtime.ports import PortReservations, join_address
from plas.runtime.security import is_wildcard

LOOPBACK = "127.0.0.1"
DEFAULT_PORT = 8000
DEFAULT_DATA_DIR = Path("plas-data")
STORE_MEMBER_COUNT = 3
# Real-speed engines per process of each role, which leaves CPU to spare at the peak of `swing`.
ENGINES_PER_PROCESS = 200


@dataclass(frozen=True)
class Topology:
    """Counts are totals over all cells."""

    data_dir: Path
    host: str
    port: int
    scheme: str
    store_url: str
    engine_count: int
    gateway_count: int
    scheduler_count: int
    engine_host_count: int
    engine_arguments: list[str]
    log_level: str
    first_group_id: int | None = None
    server_urls: dict[str, list[str]] = field(default_factory=dict)
    """By model. Empty if the engines are simulated."""


@dataclass(frozen=True)
class Placement:
    """The cell of a gateway, a scheduler or an engine host, and a host's engines."""

    role: Role
    cell: int
    engine_count: int = 0
    first_engine_index: int = 0
    model: str = SIMULATED_MODEL
    server_urls: tuple[str, ...] = ()


def count_usable_cores() -> int:
    return len(os.sched_getaffinity(0))


def choose_process_count(engine_count: int, time_scale: float, cell_count: int) -> int:
    """Return the default number of gateways, of schedulers, and of engine hosts."""
    core_limit = max(1, count_usable_cores() // 4)
    needed_count = math.ceil(engine_count * time_scale / ENGINES_PER_PROCESS)
    return max(cell_count, min(needed_count, core_limit, engine_count))


def split_evenly(total: int, part_count: int, index: int) -> int:
    return total // part_count + (index < total % part_count)


def split_by_weight(total: int, weights: dict[str, int]) -> dict[str, int]:
    sums = itertools.accumulate(weights.values(), initial=0)
    bounds = itertools.pairwise(total * value // sum(weights.values()) for value in sums)
    return {name: end - start for name, (start, end) in zip(weights, bounds, strict=True)}


def get_connect_host(host: str) -> str:
    """Return the host by which this machine reaches a server that listens on `host`."""
    if is_wildcard(host):
        return "::1" if ":" in host else LOOPBACK
    return host


class ClusterPlan:
    """Reserves ports, records them in `identity.ports`, and fills `cells` and `processes`.

    A plan keeps as many processes of the `previous` plan as `topology` allows, with their names,
    ports and arguments, so that a reload restarts none of them.
    """

    def __init__(
        self,
        topology: Topology,
        identity: Identity,
        ports: PortReservations,
        previous: "ClusterPlan | None" = None,
    ) -> None:
        self.topology = topology
        self._identity = identity
        self._ports = ports
        self._reserved_ports: dict[str, int] = previous._reserved_ports if previous else {}
        self._process_indexes: dict[str, int] = previous._process_indexes if previous else {}
        """Numbers every process of this plan and of the earlier ones, by name."""
        self._running_cells = [i for i, size in enumerate(identity.cell_sizes) if size.engine_count]
        self.placements: dict[str, Placement] = {}
        self.processes: list[ProcessSpec] = []
        self.gateway_urls: list[str] = []
        if topology.port and previous is None:
            ports.reserve_port(topology.host, topology.port)
        self._public_port = topology.port or self._allocate_port("public", topology.host)
        self.url = self._build_url(self._public_port)
        previous_placements = previous.placements if previous else {}
        self._place_processes("scheduler", topology.scheduler_count, previous_placements)
        self._place_processes("gateway", topology.gateway_count, previous_placements)
        # A gateway serves every cell, so none is stopped: that would cut its clients' connections.
        self.placements |= {n: p for n, p in previous_placements.items() if p.role == "gateway"}
        if topology.server_urls:
            self._place_server_hosts(previous_placements)
        else:
            self._place_engine_hosts(previous_placements)
        self.cells = [self._add_cell(cell) for cell in range(len(identity.cell_sizes))]

    def _place_processes(self, role: Role, total: int, previous: dict[str, Placement]) -> None:
        for index in range(total):
            placement = Placement(role, self._running_cells[index % len(self._running_cells)])
            names = (n for n in previous if previous[n] == placement and n not in self.placements)
            self.placements[next(names, None) or self._choose_name(role)] = placement

    def _place_server_hosts(self, previous: dict[str, Placement]) -> None:
        """Keep the hosts whose servers all have the host's model, and add hosts for the others.

        Each model has its own hosts, so that its load or its retirement affects no other model.
        The balancer moves engines among the cells, so a host stays for as long as its cell runs.
        """
        previous = {n: host for n, host in previous.items() if host.cell in self._running_cells}
        cells = itertools.cycle(self._running_cells)
        models = self.topology.server_urls.items()
        server_count = sum(len(urls) for _, urls in models)
        for model, urls in models:
            model_server_count = len(urls)
            for name, host in previous.items():
                if host.server_urls and set(host.server_urls) <= set(urls):
                    self.placements[name] = replace(host, model=model)
                    urls = [url for url in urls if url not in host.server_urls]
            share = len(urls) * self.topology.engine_host_count / max(1, server_count)
            host_count, first_index = (
                min(len(urls), math.ceil(share)),
                model_server_count - len(urls),
            )
            for index in range(host_count):
                host_urls, cell = tuple(urls[index::host_count]), next(cells)
                placement = Placement("engine", cell, len(host_urls), first_index, model, host_urls)
                self.placements[self._choose_name("engine")] = placement
                first_index += len(host_urls)

    def _place_engine_hosts(self, previous: dict[str, Placement]) -> None:
        """Keep the hosts that fit their model's share of a cell, and add hosts for the rest."""
        sizes = self._identity.cell_sizes
        shares = [
            (cell, model, engine_count)
            for cell in self._running_cells
            for model, engine_count in split_by_weight(
                sizes[cell].engine_count, sizes[cell].model_engine_counts or {SIMULATED_MODEL: 1}
            ).items()
        ]
        new_hosts: list[list[Placement]] = [[] for _ in shares]
        for position, (cell, model, engine_count) in enumerate(shares):
            host_count = split_evenly(self.topology.engine_host_count, len(shares), position)
            hosts = {n: p for n, p in previous.items() if (p.cell, p.model) == (cell, model)}
            placed_count = 0
            for name, host in hosts.items():
                if 0 < host.engine_count <= engine_count - placed_count:
                    self.placements[name] = host
                    placed_count += host.engine_count
                    host_count -= 1
            missing_count = engine_count - placed_count
            host_count = min(missing_count, max(1, host_count))
            for index in range(host_count):
                count = split_evenly(missing_count, host_count, index)
                new_hosts[position].append(Placement("engine", cell, count, placed_count, model))
                placed_count += count
        for placement in filter(None, itertools.chain(*itertools.zip_longest(*new_hosts))):
            self.placements[self._choose_name("engine")] = placement

    def _choose_name(self, role: Role) -> str:
        """Return a name that no process has had, because a removed one can still be draining."""
        names = (f"{role}-{index}" for index in itertools.count())
        return next(n for n in names if n not in self.placements and n not in self._process_indexes)

    def _build_url(self, port: int) -> str:
        address = join_address(get_connect_host(self.topology.host), port)
        return f"{self.topology.scheme}://{address}"

    def _allocate_port(self, name: str, host: str = LOOPBACK) -> int:
        if name not in self._reserved_ports:
            preferred_port = self._identity.ports.get(name)
            self._reserved_ports[name] = self._ports.allocate_port(host, preferred_port)
        port = self._identity.ports[name] = self._reserved_ports[name]
        return port

    def _add_process(
        self,
        role: Role,
        name: str,
        cell: int,
        arguments: list[str],
        address: str | None = None,
        data_dir: Path | None = None,
    ) -> None:
        common = ["--config", str(self.topology.data_dir / CONFIG_FILE), "--cell", str(cell)]
        common += ["--log-level", self.topology.log_level]
        first_group_id = self.topology.first_group_id
        process_index = self._process_indexes.setdefault(name, len(self._process_indexes))
        group_id = first_group_id + process_index if first_group_id else None
        spec = ProcessSpec(role, name, cell, common + arguments, address, data_dir, group_id)
        self.processes.append(spec)

    def _list_names(self, role: Role, cell: int) -> list[str]:
        return [name for name, p in self.placements.items() if (p.role, p.cell) == (role, cell)]

    def _add_cell(self, cell: int) -> CellSettings:
        members, store_kind = [], self._identity.cell_sizes[cell].store_kind
        if cell not in self._running_cells:
            self.gateway_urls += [
                self._add_gateway(n, cell) for n in self._list_names("gateway", cell)
            ]
            return CellSettings(shard_count=0)
        if store_kind == "postgres":
            store = "postgres"
            members = [self._add_store_member(cell, index) for index in range(STORE_MEMBER_COUNT)]
        elif store_kind == "sqlite":
            store = self._add_sqlite_store(cell)
        else:
            store = self.topology.store_url.replace("{cell}", str(cell))
        schedulers = [
            self._add_scheduler(name, cell) for name in self._list_names("scheduler", cell)
        ]
        self._add_engine_hosts(cell)
        gateways = [self._add_gateway(name, cell) for name in self._list_names("gateway", cell)]
        self.gateway_urls += gateways
        # A wildcard names no address that a remote SDK could use; it then keeps its base URL.
        return CellSettings(
            store=store,
            store_members=members,
            shard_count=self._identity.cell_sizes[cell].shard_count,
            schedulers=schedulers,
            gateways=[] if is_wildcard(self.topology.host) else gateways,
        )

    def _add_store_member(self, cell: int, index: int) -> StoreMemberSettings:
        name = f"store-{cell}-{index}"
        ports = {
            key: self._allocate_port(f"{name}.{key}")
            for key in StoreMemberSettings.__struct_fields__
            if key.endswith("_port")
        }
        member = StoreMemberSettings(name=name, host=LOOPBACK, **ports)
        data_dir = self.topology.data_dir / name
        arguments = ["--data-dir", str(data_dir), "--member", name]
        address = join_address(LOOPBACK, member.postgres_port)
        self._add_process("store", name, cell, arguments, address, data_dir)
        return member

    def _add_sqlite_store(self, cell: int) -> str:
        name = f"store-{cell}"
        address = join_address(LOOPBACK, self._allocate_port(name))
        data_dir = self.topology.data_dir / name
        arguments = ["--data-dir", str(data_dir), "--listen", address]
        self._add_process("store", name, cell, arguments, address, data_dir)
        return f"sqlite://{address}"

    def _add_scheduler(self, name: str, cell: int) -> str:
        address = join_address(LOOPBACK, self._allocate_port(name))
        # All processes read one configuration file, so it is never stale.
        arguments = ["--name", name, "--listen", address]
        arguments += ["--allow-model-rollback"]
        # A scheduler's name can belong to another cell after a restart.
        index = self._list_names("scheduler", cell).index(name)
        path = self.topology.data_dir / f"position-{cell}-{index}.json"
        arguments += ["--position-file", str(path)]
        self._add_process("scheduler", name, cell, arguments, address)
        return address

    def _add_engine_hosts(self, cell: int) -> None:
        for name in self._list_names("engine", cell):
            host = self.placements[name]
            arguments = ["--name", name, "--engines", str(host.engine_count)]
            arguments += ["--first-engine-index", str(host.first_engine_index)]
            arguments += [f"--server-url={url}" for url in host.server_urls]
            if not host.server_urls and host.model != SIMULATED_MODEL:
                arguments += [f"--server-model={host.model}"]
            self._add_process("engine", name, cell, arguments + self.topology.engine_arguments)

    def _add_gateway(self, name: str, cell: int) -> str:
        host = self.topology.host
        port = self._allocate_port(name, host)
        arguments = ["--reuse-port", "--listen", join_address(host, self._public_port)]
        arguments += ["--listen", join_address(host, port)]
        address = join_address(get_connect_host(host), port)
        self._add_process("gateway", name, cell, arguments, address)
        return self._build_url(port)
