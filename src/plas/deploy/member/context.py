"""The configuration, paths and programs of one member."""

import asyncio
import os
import shutil
import socket
from collections.abc import Callable
from importlib.util import find_spec
from pathlib import Path

from plas.deploy.data_directory import POSTGRES_SUBDIRECTORY
from plas.runtime.config import ClusterConfig, ConfigError
from plas.store.postgres.replication import derive_credential, get_members, get_tls_parameters

TICK_S = 0.1
MIN_FREE_BYTES = 32 * 1024 * 1024
"""Two WAL segments."""
LOOPBACK = "127.0.0.1"
SUPERUSER = "postgres"
MEMBER_PACKAGES = ("cryptography", "patroni", "psycopg")
IS_ROOT = os.geteuid() == 0
UNPRIVILEGED_ID = 65534
"""The user and group `nobody`, under which the servers of a supervisor that is root run."""


async def wait_until(condition: Callable[[], object]) -> None:
    while not condition():
        await asyncio.sleep(TICK_S)


def find_program(name: str) -> Path:
    path = shutil.which(name)
    if path is None:
        raise ConfigError(
            f"the replicated store requires `{name}` on PATH; install PostgreSQL 18 and "
            "etcd 3.5 or later, and add their `bin` directories"
        )
    return Path(path).resolve()


def check_packages() -> None:
    if missing := [package for package in MEMBER_PACKAGES if find_spec(package) is None]:
        raise ConfigError(
            f"the replicated store requires {missing}; install plas with the extra [postgres]"
        )


def find_member_programs() -> tuple[Path, Path]:
    """Return PostgreSQL's `bin` directory and the path of etcd."""
    return find_program("initdb").parent, find_program("etcd")


class MemberContext:
    def __init__(self, config: ClusterConfig, cell: int, name: str, data_directory: Path) -> None:
        check_packages()
        self.config = config
        self.cell = cell
        self.members = {member.name: member for member in get_members(config, cell)}
        if name not in self.members:
            raise ConfigError(f"--member is {name!r}, expected one of {list(self.members)}")
        self.member = self.members[name]
        self.peers = [member for member in self.members.values() if member.name != name]
        self.inherited_fds: list[int] = []
        """Held by every reaper, so the directory stays locked until all servers have ended."""
        self.postgres_bin_directory, self.etcd_program = find_member_programs()
        self.log_directory = data_directory.resolve() / "logs"
        self.postgres_directory = data_directory.resolve() / POSTGRES_SUBDIRECTORY
        self.state_directory = self.postgres_directory.parent
        self.run_directory = self.state_directory / "run"
        """Holds only files that each start recreates."""
        self.rewind_marker_path = self.state_directory / "rewinding"
        """Exists while the data is unusable: until pg_rewind succeeds, or after fatal damage."""
        self.replay_marker_path = self.state_directory / "replaying"
        """Exists from then until the data is consistent, which takes more WAL from a primary."""
        self.certificate_path = self.run_directory / "member.pem"
        """The member's key and certificate for etcd and Patroni."""
        self.authority_path = self.run_directory / "authority.pem"

    def get_password(self, role: str) -> str:
        return derive_credential(self.config, self.cell, role)

    def get_login(self, role: str) -> dict[str, str]:
        """Return the libpq parameters, apart from the address, with which `role` connects."""
        return {"password": self.get_password(role), **get_tls_parameters(self.config)}

    def prepare_directories(self) -> None:
        self.state_directory.mkdir(mode=0o700, exist_ok=True)
        shutil.rmtree(self.run_directory, ignore_errors=True)
        self.run_directory.mkdir(mode=0o700)
        # A restored copy can have another owner and other modes, which PostgreSQL rejects.
        for path in (self.state_directory, *self.state_directory.rglob("*")):
            self._transfer_ownership(path)
        if self.postgres_directory.exists():
            self.postgres_directory.chmod(0o700)

    def read_disk_space(self) -> tuple[int, int]:
        """Return the free and the total bytes of the member's disk."""
        usage = shutil.disk_usage(self.state_directory)
        return usage.free, usage.total

    def is_disk_full(self) -> bool:
        return self.read_disk_space()[0] < MIN_FREE_BYTES

    def check_ports(self) -> None:
        """Fail at once on a port that a server would only fail to bind again and again."""
        member = self.member
        for host, port in (
            (member.host, member.postgres_port),
            (member.host, member.etcd_peer_port),
            (LOOPBACK, member.etcd_client_port),
            (LOOPBACK, member.patroni_port),
        ):
            family = socket.AF_INET6 if ":" in host else socket.AF_INET
            socket.create_server((host, port), family=family).close()

    def write_private_file(self, path: Path, content: bytes) -> Path:
        """A failed write leaves no incomplete file at `path`."""
        temporary_path = path.with_name(f"{path.name}.tmp")
        temporary_path.touch(0o600)
        temporary_path.write_bytes(content)
        self._transfer_ownership(temporary_path)
        return temporary_path.replace(path)

    def _transfer_ownership(self, path: Path) -> None:
        if IS_ROOT:
            os.chown(path, UNPRIVILEGED_ID, UNPRIVILEGED_ID, follow_symlinks=False)
