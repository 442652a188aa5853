"""Assigns the machines of five host lists to zones, cells and processes."""

import itertools
from collections import Counter
from pathlib import Path

import msgspec

from plas.launcher.topology import split_evenly
from plas.runtime.config import (
    AuthSettings,
    CellSettings,
    ClusterConfig,
    ModelSettings,
    StoreMemberSettings,
)
from scripts.scale_out.fleet import derive_key

ZONE_COUNT = 3
TENANT_COUNT = 555
MODEL_SHARES = {"large": 0.6, "medium": 0.25, "small": 0.15}
GOLDEN_RATIO = (5**0.5 - 1) / 2
FILE_PORT, PROXY_PORTS = 7001, (7002, 7003)
"""A call takes four file descriptors of its proxy, so each client machine has two proxies."""
RELAY_PORT = 7004
FIRST_SCHEDULER_PORT, FIRST_GATEWAY_PORT, FIRST_READINESS_PORT = 7100, 7400, 7700
FIRST_STORE_PORT, FIRST_SERVER_PORT = 8000, 10_000


class Endpoint(msgspec.Struct):
    host: str
    cell: int
    port: int

    def get_address(self) -> str:
        return f"{self.host}:{self.port}"


class EngineHost(Endpoint):
    """An engine host, whose `port` reports its readiness, and its servers on the same machine."""

    first_engine_index: int
    first_server_port: int
    models: list[str]
    """Of each server."""


def choose_model(index: int) -> str:
    """Any run of consecutive indexes has the models in nearly the proportion of `MODEL_SHARES`."""
    bounds = zip(MODEL_SHARES, itertools.accumulate(MODEL_SHARES.values()), strict=True)
    return next(model for model, bound in bounds if index * GOLDEN_RATIO % 1 < bound)


class Layout(msgspec.Struct):
    """Machine i of a list is in zone i modulo 3, except that the clients are in none."""

    host: str
    """This machine."""
    stores: list[str]
    schedulers: list[str]
    gateways: list[str]
    servers: list[str]
    """They run the servers and their engine hosts."""
    clients: list[str]
    """They run the load generators and a proxy."""
    server_count: int
    cell_count: int
    shards_per_cell: int
    schedulers_per_cell: int
    gateway_count: int
    engine_host_count: int
    engines_per_shard: int
    """Of each engine host."""
    workers_per_client: int
    server_speed: float

    def list_hosts(self) -> list[str]:
        lists = self.stores, self.schedulers, self.gateways, self.servers, self.clients
        return [*dict.fromkeys(itertools.chain(*lists))]

    def count_workers(self) -> int:
        return len(self.clients) * self.workers_per_client

    def list_local_workers(self) -> range:
        return range(self.clients.index(self.host), self.count_workers(), len(self.clients))

    def list_schedulers(self) -> list[Endpoint]:
        count = self.cell_count * self.schedulers_per_cell
        return self._place_processes(self.schedulers, count, FIRST_SCHEDULER_PORT)

    def list_gateways(self) -> list[Endpoint]:
        return self._place_processes(self.gateways, self.gateway_count, FIRST_GATEWAY_PORT)

    def list_gateway_urls(self) -> list[str]:
        return [f"http://{gateway.get_address()}" for gateway in self.list_gateways()]

    def list_engine_hosts(self) -> list[EngineHost]:
        """The hosts of a cell in one zone give each of its shards a third of its servers."""
        hosts, counts = [], Counter[tuple[int, int]]()
        items = self._place_processes(self.servers, self.engine_host_count, FIRST_READINESS_PORT)
        size = self.engines_per_shard
        zone_size = round(self.server_count / self.cell_count / self.shards_per_cell / ZONE_COUNT)
        for index, item in enumerate(items):
            count, zone = split_evenly(self.server_count, len(items), index), index % ZONE_COUNT
            first_index, port = counts[item.cell, zone], FIRST_SERVER_PORT + counts.total()
            models = [
                choose_model(zone * zone_size + n // size // self.shards_per_cell * size + n % size)
                for n in range(first_index, first_index + count)
            ]
            hosts.append(EngineHost(item.host, item.cell, item.port, first_index, port, models))
            counts[item.cell, zone] += count
        return hosts

    def count_model_servers(self) -> Counter[str]:
        return Counter(model for host in self.list_engine_hosts() for model in host.models)

    def list_store_members(self, cell: int) -> list[StoreMemberSettings]:
        members = []
        for index in range(cell * ZONE_COUNT, (cell + 1) * ZONE_COUNT):
            ports = range(FIRST_STORE_PORT + 5 * index, FIRST_STORE_PORT + 5 * (index + 1))
            host = self.stores[index % len(self.stores)]
            members.append(StoreMemberSettings(f"member-{index}", host, *ports))
        return members

    def build_config(self) -> ClusterConfig:
        schedulers, gateways = self.list_schedulers(), self.list_gateways()
        cells = [
            CellSettings(
                store="postgres",
                schedulers=[item.get_address() for item in schedulers if item.cell == cell],
                gateways=[f"http://{item.get_address()}" for item in gateways if item.cell == cell],
                store_members=self.list_store_members(cell),
            )
            for cell in range(self.cell_count)
        ]
        tenants = [f"t{index}" for index in range(TENANT_COUNT)]
        return ClusterConfig(
            cells=cells,
            shard_count=self.shards_per_cell,
            secret=derive_key("cluster"),
            fleet_id="target-fleet",
            models=dict.fromkeys(MODEL_SHARES, ModelSettings()),
            auth=AuthSettings(
                {derive_key(name): name for name in tenants}, [derive_key("operator")]
            ),
        )

    def _place_processes(self, hosts: list[str], count: int, first_port: int) -> list[Endpoint]:
        """Each cell gets one process in each zone in turn."""
        return [
            Endpoint(hosts[n % len(hosts)], n // ZONE_COUNT % self.cell_count, first_port + n)
            for n in range(count)
        ]


def load_layout(directory: Path) -> Layout:
    return msgspec.json.decode((directory / "layout.json").read_bytes(), type=Layout)
