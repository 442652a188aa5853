"""A fleet of separately started roles, whose files are in a volume like a mounted Secret."""

import itertools
import shutil
import subprocess
from contextlib import ExitStack, suppress

import httpx

from plas.runtime.ports import PortReservations
from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.operations.helpers import PLAS, run_plas


class SeparateRoles(ExitStack):
    def __init__(self, directory):
        super().__init__()
        self.directory, self.volume = directory, directory / "volume"
        self.volume.mkdir()
        self.config_path = self.volume / "fleet.toml"
        self.processes = {}
        self._ports, self._versions = self.enter_context(PortReservations()), itertools.count()
        self.store, self.scheduler, self.gateway = (self.allocate_address() for _ in range(3))
        self.url = f"http://{self.gateway}"

    def allocate_address(self):
        return f"127.0.0.1:{self._ports.allocate_port('127.0.0.1')}"

    def write_volume(self, settings, files=None):
        """Replace all files at once by swapping the symlink `..data`, as the kubelet does."""
        cell = f'[[cells]]\nstore = "sqlite://{self.store}"\nschedulers = ["{self.scheduler}"]\n'
        link, version = self.volume / "..data", self.volume / f"..{next(self._versions)}"
        previous_version = link.resolve()
        version.mkdir()
        for name, content in {
            "fleet.toml": f"{settings}\n{cell}".encode(),
            **(files or {}),
        }.items():
            (version / name).write_bytes(content)
            with suppress(FileExistsError):
                (self.volume / name).symlink_to(f"..data/{name}")
        (self.volume / "..data_tmp").symlink_to(version.name)
        (self.volume / "..data_tmp").replace(link)
        shutil.rmtree(previous_version, ignore_errors=True)

    def start_role(self, role, *arguments, name=None, prefix=()):
        command = [*prefix, *PLAS, role, f"--config={self.config_path}", *map(str, arguments)]
        with (self.directory / f"{name or role}.log").open("a") as log:
            process = self.enter_context(subprocess.Popen(command, stderr=log))
        self.callback(process.kill)
        self.processes[name or role] = process
        return process

    def start_cell(self):
        """Start all roles except the engine hosts."""
        self.start_role("store", "--data-dir", self.directory / "store")
        self.start_scheduler()
        self.start_role("gateway", "--listen", self.gateway)
        run_plas("init", "--config", self.config_path).check_returncode()
        wait_until(lambda: "listening on" in self.read_log("gateway"))

    def start_scheduler(self):
        position_path = self.directory / "position"
        self.start_role("scheduler", "--listen", self.scheduler, "--position-file", position_path)

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def send_request(self, path, key="tenant-key", body=None, **options):
        return httpx.request(
            "POST" if body else "GET",
            self.url + path,
            json=body,
            headers={"Authorization": f"Bearer {key}"},
            timeout=TIMEOUT_S,
            trust_env=False,
            **options,
        )

    def fetch_status(self):
        return self.send_request("/v1/cluster", "operator-key").raise_for_status().json()
