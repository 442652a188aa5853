"""Runs real `plas store` processes for tests."""

import asyncio
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

import psutil

from plas.launcher.cluster import encode_config
from plas.runtime.children import spawn_child
from plas.runtime.config import CellSettings, ClusterConfig, StoreMemberSettings
from plas.runtime.ports import PortReservations
from plas.store.interface import Layout

HOST = "127.0.0.1"
SHARD_COUNT = 9
LAYOUT = Layout(0, 1, SHARD_COUNT)
WAIT_TIMEOUT_S = 120


async def wait_until(condition: Callable[[], object]) -> None:
    async with asyncio.timeout(WAIT_TIMEOUT_S):
        while not condition():
            await asyncio.sleep(0.05)


class StoreProcess:
    def __init__(self, config_path: Path, data_directory: Path, *arguments: str) -> None:
        self.name = data_directory.name
        self.data_directory = data_directory
        self.log_path = data_directory.with_suffix(".log")
        self.command = [sys.executable, "-m", "plas", "store", "--config", str(config_path)]
        self.command += ["--data-dir", str(data_directory), *arguments]
        self.process: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        self.process = spawn_child(self.command, self.log_path)

    def list_processes(self) -> list[psutil.Process]:
        root = psutil.Process(self.process.pid)
        return [root, *root.children(recursive=True)]

    def send_signal_to_all(self, signal_number: int) -> None:
        for process in self.list_processes():
            with suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)

    def kill(self) -> None:
        """Kill only the `plas store` process, and wait until its descendants have ended too."""
        if self.process is None or self.process.poll() is not None:
            return
        _, *descendants = self.list_processes()
        self.process.kill()
        self.process.wait()
        deadline = time.monotonic() + WAIT_TIMEOUT_S
        for process in descendants:
            with suppress(psutil.NoSuchProcess):
                while process.status() != psutil.STATUS_ZOMBIE:
                    assert time.monotonic() < deadline
                    time.sleep(0.01)

    def stop(self) -> int:
        self.process.send_signal(signal.SIGTERM)
        return self.process.wait(WAIT_TIMEOUT_S)

    def copy_disk(self) -> Path:
        return shutil.copytree(self.data_directory, self.data_directory.with_suffix(".old"))

    def replace_disk(self, copy: Path | None) -> None:
        shutil.rmtree(self.data_directory)
        if copy is not None:
            copy.rename(self.data_directory)


class StoreServers(ExitStack):
    """The SQLite server, or three members. They are killed on exit."""

    def __init__(
        self, directory: Path, is_replicated: bool, host: str = HOST, **settings: object
    ) -> None:
        super().__init__()
        ports = self.enter_context(PortReservations())
        port_fields = [f for f in StoreMemberSettings.__struct_fields__ if f.endswith("_port")]
        self.members = [
            StoreMemberSettings(
                name=name, host=host, **{field: ports.allocate_port(HOST) for field in port_fields}
            )
            for name in (("a", "b", "c") if is_replicated else ())
        ]
        url = "postgres" if is_replicated else f"sqlite://{HOST}:{ports.allocate_port(HOST)}"
        self.config = ClusterConfig(
            cells=[CellSettings(store=url, schedulers=[f"{HOST}:1"], store_members=self.members)],
            shard_count=SHARD_COUNT,
            secret="test secret",
            **{"postgres_parameters": {"shared_buffers": "32MB", "wal_buffers": "1MB"}, **settings},
        )
        self.config_path = directory / "cluster.toml"
        write_config(self.config_path, self.config)
        self.processes = {
            member.name: StoreProcess(
                self.config_path, directory / member.name, "--member", member.name
            )
            for member in self.members
        } or {"sqlite": StoreProcess(self.config_path, directory / "sqlite")}
        for process in self.processes.values():
            self.callback(process.kill)
            process.start()


def write_config(path: Path, config: ClusterConfig) -> None:
    path.write_bytes(encode_config(config))
