"""Assigns the machines of a host list to cells and roles."""

import hmac
import os
import time
from pathlib import Path

import httpx
import msgspec

from plas.deploy.status_client import create_status_client
from plas.protocol.routing import choose_shard_count
from plas.runtime.config import AuthSettings, CellSettings, ClusterConfig

STORE_PORT, FILE_PORT, FIRST_SCHEDULER_PORT, FIRST_GATEWAY_PORT = 7000, 7001, 7100, 7200


def derive_key(purpose: str) -> str:
    """Every machine derives the same credentials from $PLAS_FLEET_SECRET."""
    return hmac.new(
        os.environ["PLAS_FLEET_SECRET"].encode(), purpose.encode(), "sha256"
    ).hexdigest()


class Fleet(msgspec.Struct):
    """Server i belongs to cell i modulo `cell_count`.

    A cell's first server has its store, and the others have its schedulers and gateways. Each
    client sends programs to all cells. Cells from `initial_cell_count` on wait for `plas resize`.
    """

    host: str
    """This machine."""
    servers: list[str]
    clients: list[str]
    cell_count: int
    initial_cell_count: int
    engines_per_server: int
    processes_per_role: int
    time_scale: float
    duration_s: float
    """Of the arrivals. Like `fault_s`, it is in model seconds."""
    fault_s: float
    """No machine is killed, and no cell is added, before this time of the load."""

    def count_cell_engines(self) -> int:
        return len(self.servers) // self.cell_count * self.engines_per_server

    def get_cell(self) -> int:
        if self.host in self.servers:
            return self.servers.index(self.host) % self.cell_count
        return self.clients.index(self.host) % self.initial_cell_count

    def get_tenant(self, client: str) -> str:
        """Give the first tenant half of the clients, the second a quarter, and so on."""
        number = self.clients.index(client) + 1
        return f"tenant-{(number & -number).bit_length()}"

    def list_servers(self, cell: int) -> list[str]:
        return self.servers[cell :: self.cell_count]

    def list_control_servers(self, cell: int) -> list[str]:
        return self.list_servers(cell)[1:]

    def list_addresses(self, cell: int, first_port: int) -> list[str]:
        return [
            f"{host}:{first_port + index}"
            for index in range(self.processes_per_role)
            for host in self.list_control_servers(cell)
        ]

    def list_gateway_urls(self, cell: int) -> list[str]:
        return [f"http://{address}" for address in self.list_addresses(cell, FIRST_GATEWAY_PORT)]

    def fetch_cell_status(self, client: httpx.Client) -> dict | None:
        """Return the status of this machine's cell, or None unless all its shards answer."""
        url = f"{self.list_gateway_urls(self.get_cell())[0]}/v1/cluster?cell=local"
        try:
            status = client.get(url).raise_for_status().json()
        except httpx.HTTPError:
            return None
        return None if status["unavailable_shard_count"] else status

    def wait_for_cell(self) -> None:
        with create_status_client(derive_key("operator"), None) as client:
            while not self.is_cell_serving(client):
                time.sleep(0.5)

    def is_cell_serving(self, client: httpx.Client) -> bool:
        """Return whether this machine's cell has all its engines, or waits for `plas resize`."""
        status = self.fetch_cell_status(client)
        return status is not None and (
            not status["shards"] or status["engine_count"] >= self.count_cell_engines()
        )

    def build_config(self) -> ClusterConfig:
        cells = [
            CellSettings(
                store=f"sqlite://{self.servers[cell]}:{STORE_PORT}",
                schedulers=self.list_addresses(cell, FIRST_SCHEDULER_PORT),
                gateways=self.list_gateway_urls(cell),
            )
            for cell in range(self.cell_count)
        ]
        return ClusterConfig(
            cells=cells,
            shard_count=choose_shard_count(self.count_cell_engines()),
            secret=derive_key("cluster"),
            fleet_id="scale-out",
            time_scale=self.time_scale,
            initial_cell_count=self.initial_cell_count,
            auth=AuthSettings(
                {derive_key(tenant): tenant for tenant in map(self.get_tenant, self.clients)},
                [derive_key("operator")],
            ),
        )


def load_fleet(directory: Path) -> Fleet:
    return msgspec.json.decode((directory / "fleet.json").read_bytes(), type=Fleet)
