"""A fleet of separately started roles, each of which runs this release or the next one."""

import os
import socket
import sqlite3
import subprocess
import time
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass
from pathlib import Path

import httpx
import msgspec
import psycopg

from plas.protocol.rpc import split_address
from plas.runtime.config import CellSettings, ClusterConfig, StoreMemberSettings
from plas.runtime.health import iterate_problems
from plas.runtime.ports import PortReservations
from plas.store.postgres.compression import decompress_value
from plas.store.postgres.replication import CLIENT_ROLE, build_client_url, derive_credential
from plas.store.sqlite.server import DATABASE_FILE_NAME
from tests.acceptance.recorder import API_KEYS
from tests.engine.helpers import wait_until
from tests.operations.helpers import PLAS, get_status, run_plas
from tests.store.postgres_server import PostgresServer
from tests.store.servers import HOST, write_config

OPERATOR_KEY = "operator-key"
ENGINES_PER_HOST = 2
CURRENT_RELEASE = None
"""In place of the source directory of another release."""


@dataclass
class Node:
    role: str
    cell: int
    name: str
    arguments: list[object]
    replica: int = 0
    """Nodes of one role with different values must not be down together."""
    process: subprocess.Popen | None = None
    url: str = ""


def build_environment(release):
    return os.environ | ({"PYTHONPATH": str(release)} if release else {})


class MixedFleet(ExitStack):
    def __init__(self, directory: Path, store_kinds: list[str], replica_count: int) -> None:
        """A store is `sqlite`, `members`, or an `external` PostgreSQL server."""
        super().__init__()
        self.directory, self.config_path = directory, directory / "fleet.toml"
        self.nodes: list[Node] = []
        self.urls: list[str] = []
        """The gateways to which a load balancer would send requests."""
        self._store_kinds, self._replica_count = store_kinds, replica_count

    def configure(self, **settings) -> None:
        self._ports = self.enter_context(PortReservations())
        settings |= {
            "secret": "test secret",
            "initial_cell_count": len(self._store_kinds),
            "auth": {
                "api_keys": {key: tenant for tenant, key in API_KEYS.items()},
                "operator_keys": [OPERATOR_KEY],
            },
            "postgres_parameters": {"shared_buffers": "32MB", "wal_buffers": "1MB"},
        }
        self.config = msgspec.convert(
            settings | {"cells": [{}] * len(self._store_kinds)}, ClusterConfig
        )
        self.config = msgspec.structs.replace(self.config, cells=[])
        for kind in self._store_kinds:
            self.add_cell(kind)

    def add_cell(self, store_kind: str) -> list[Node]:
        cell, nodes = len(self.config.cells), []
        names = [f"{cell}-{index}" for index in range(self._replica_count)]
        store, members = self._add_store(store_kind, cell, nodes)
        schedulers = [self.allocate_address() for _ in names]
        for index, (name, address) in enumerate(zip(names, schedulers, strict=True)):
            nodes.append(Node("scheduler", cell, f"scheduler-{name}", ["--listen", address], index))
        for index, name in enumerate(f"engine-{name}" for name in names):
            options = ["--name", name, "--ledger-dir", self.directory / "ledger"]
            options += ["--engines", ENGINES_PER_HOST, "--first-engine-index", index]
            nodes.append(Node("engine", cell, name, options, index))
        address = self.allocate_address()
        nodes.append(Node("gateway", cell, f"gateway-{cell}", ["--listen", address], cell))
        nodes[-1].url = f"http://{address}"
        self.config.cells.append(
            CellSettings(
                store=store, schedulers=schedulers, gateways=[nodes[-1].url], store_members=members
            )
        )
        write_config(self.config_path, self.config)
        self.nodes += nodes
        return nodes

    def add_server_host(self, cell: int, server_urls: list[str]) -> None:
        """While it restarts, its cell borrows the servers of another one."""
        assert len(server_urls) == ENGINES_PER_HOST
        options = ["--name", name := f"engine-servers-{cell}", "--server-concurrency", 16]
        options += (f"--server-url={url}" for url in server_urls)
        self.nodes.append(Node("engine", cell, name, options, cell))

    def start(self, release=CURRENT_RELEASE) -> None:
        for node in self.nodes:
            self.start_node(node, release)
        self.run_command(release, "init").check_returncode()
        self.wait_until_healthy()

    def start_node(self, node: Node, release) -> subprocess.Popen:
        options = [f"--config={self.config_path}", f"--cell={node.cell}", *map(str, node.arguments)]
        with self.get_log_path(node).open("a") as log:
            node.process = subprocess.Popen(
                [*PLAS, node.role, *options], stderr=log, env=build_environment(release)
            )
        self.enter_context(node.process)
        self.callback(node.process.kill)
        return node.process

    def stop_nodes(self, nodes: list[Node], on_exit=lambda _node: None) -> None:
        if urls := {node.url for node in nodes}.intersection(self.urls):
            self.urls[:] = set(self.urls) - urls
            time.sleep(1)  # Like the chart's `preStop`, this lets the last requests arrive.
        stopping = list(nodes)
        for node in stopping:
            node.process.terminate()
        while stopping:
            [node, *_] = wait_until(lambda: [n for n in stopping if n.process.poll() is not None])
            assert node.process.returncode == 0, node.name
            stopping.remove(node)
            on_exit(node)

    def restart_nodes(self, nodes: list[Node], release) -> None:
        self.stop_nodes(nodes, lambda node: self.start_node(node, release))
        self.wait_until_healthy()

    def list_steps(self, has_parallel_roles: bool) -> list[list[Node]]:
        """Return the nodes that restart together: one replica of a role, or of every role."""
        steps: dict[object, list[Node]] = {}
        for node in self.nodes:
            role = None if has_parallel_roles else node.role
            steps.setdefault((role, node.replica), []).append(node)
        return list(steps.values())

    def wait_until_healthy(self) -> None:
        """Wait for the conditions of `plas status`, at every gateway."""
        started_at = time.monotonic()
        engine_count = ENGINES_PER_HOST * len(self.select_nodes("engine"))

        def is_healthy(url):
            assert [node.name for node in self.nodes if node.process.poll() is not None] == []
            elapsed_s = time.monotonic() - started_at
            with suppress(httpx.TransportError, ConnectionError):
                for node in self.select_nodes("scheduler"):  # It can be one that has never run.
                    socket.create_connection(split_address(node.arguments[1])).close()
                status = get_status(url, OPERATOR_KEY)
                return (
                    status["engine_count"] == engine_count
                    and not status["departed_nodes"]
                    and not any(iterate_problems(status))
                    and all(store["age_s"] < elapsed_s for store in status["replicated_stores"])
                )

        urls = [node.url for node in self.select_nodes("gateway")]
        wait_until(lambda: all(map(is_healthy, urls)))
        self.urls[:] = urls

    def select_nodes(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    def run_command(self, release, command, *arguments):
        options = f"--config={self.config_path}", *arguments
        return run_plas(command, *options, env=build_environment(release))

    def fetch_status(self) -> dict[str, object]:
        return get_status(self.urls[0], OPERATOR_KEY)

    def fetch_versions(self) -> tuple[int, list[int]]:
        status = self.fetch_status()
        return status["fleet_version"], status["node_versions"]

    def get_log_path(self, node: Node) -> Path:
        return self.directory / f"{node.name}.log"

    def read_store(self, cell: int) -> tuple[dict[str, object], list[list[object]]]:
        """Return the row of `layout`, and the fields of each commit's record, without plas."""
        url = self.config.cells[cell].store
        if url.startswith("sqlite"):
            path = self.directory / f"store-{cell}" / DATABASE_FILE_NAME
            connection = sqlite3.connect(f"{path.as_uri()}?mode=ro", uri=True)
        else:
            options = {"options": f"-c search_path=plas_cell_{cell}"}
            if url == "postgres":
                url = build_client_url(self.config, cell) + "&target_session_attrs=primary"
                options["password"] = derive_credential(self.config, cell, CLIENT_ROLE)
            connection = psycopg.connect(url, **options)
        with closing(connection):
            cursor = connection.execute("SELECT * FROM layout")
            names = [column[0] for column in cursor.description]
            layout = dict(zip(names, cursor.fetchone(), strict=True))
            rows = connection.execute("SELECT record FROM log WHERE length(record) > 0")
            return layout, [msgspec.msgpack.decode(decompress_value(row[0])) for row in rows]

    def _add_store(self, kind: str, cell: int, nodes: list[Node]):
        """Return the store's URL and its members."""
        if kind == "external":
            (directory := self.directory / f"postgres-{cell}").mkdir()
            return self.enter_context(PostgresServer(directory)).url, []
        if kind == "sqlite":
            name = f"store-{cell}"
            nodes.append(Node("store", cell, name, ["--data-dir", self.directory / name]))
            return f"sqlite://{self.allocate_address()}", []
        fields = [f for f in StoreMemberSettings.__struct_fields__ if f.endswith("_port")]
        members = []
        for name in (f"store-{cell}-{index}" for index in range(3)):
            ports = {field: self._ports.allocate_port(HOST) for field in fields}
            members.append(StoreMemberSettings(name=name, host=HOST, **ports))
            options = ["--data-dir", self.directory / name, "--member", name]
            nodes.append(Node("store", cell, name, options, len(members) - 1))
        return "postgres", members

    def allocate_address(self) -> str:
        return f"{HOST}:{self._ports.allocate_port(HOST)}"
