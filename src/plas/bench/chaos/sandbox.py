"""Private network and mount namespaces, in which packets are dropped and disks fill up."""

import ctypes
import os
import shutil
import subprocess
from collections.abc import Collection, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from plas.bench.chaos.slowness import TAP_DEVICE, run_slow_link
from plas.runtime.config import ConfigError

CLONE_NEWNS = 0x00020000
CLONE_NEWNET = 0x40000000
REQUIRED_PROGRAMS = ("ip", "nft", "mount", "mkfs.ext4")
DISK_BYTES = 32 << 30
"""The image is sparse, so only written blocks take space."""
FROM_NODE, TO_NODE = 1, 2


def _run_program(*command: object, stdin: str = "") -> None:
    arguments = [str(argument) for argument in command]
    result = subprocess.run(arguments, input=stdin, capture_output=True, text=True, check=False)
    if result.returncode:
        raise ConfigError(f"`{' '.join(arguments)}` failed: {result.stderr.strip()}")


def enter_namespaces(reason: str) -> None:
    """Move the calling thread into a new mount namespace, and a network with only loopback."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET | CLONE_NEWNS):
        cause = os.strerror(ctypes.get_errno())
        raise ConfigError(f"only root can create namespaces ({cause}); {reason}")
    _run_program("mount", "--make-rprivate", "/")
    _run_program("ip", "link", "set", "lo", "up")


def copy_directory(source: Path, destination: Path) -> None:
    """`shutil.copytree` would not keep the files' owners."""
    _run_program("cp", "--archive", "--no-target-directory", source, destination)


def clear_directory(directory: Path) -> None:
    """The directory itself can be a mount point, so it stays."""
    _run_program("find", directory, "-mindepth", "1", "-delete")


@dataclass(frozen=True)
class NetworkIdentity:
    """Identifies the packets of a node, although all nodes share the loopback address."""

    listen_ports: Collection[int]
    links: Collection[tuple[int, int]]
    """The local and remote port of each open connection."""
    group_ids: Collection[int]
    """The groups of the node's processes, which identify its later connections."""

    def format_marking_rules(self) -> str:
        """Return nftables rules that set the marks. Traffic within the node gets both."""
        links = ", ".join(f"{local} . {remote}" for local, remote in [(0, 0), *self.links])
        ports = ", ".join(map(str, [0, *self.listen_ports]))
        groups = ", ".join(map(str, self.group_ids))
        return f"""table inet chaos {{
            set links {{
                type inet_service . inet_service; flags dynamic; elements = {{ {links} }}
            }}
            set ports {{ type inet_service; elements = {{ {ports} }} }}
            chain output {{
                type filter hook output priority 0
                meta skgid {{ {groups} }} add @links {{ tcp sport . tcp dport }}
                tcp sport . tcp dport @links meta mark set meta mark | {FROM_NODE}
                tcp sport @ports meta mark set meta mark | {FROM_NODE}
                tcp dport . tcp sport @links meta mark set meta mark | {TO_NODE}
                tcp dport @ports meta mark set meta mark | {TO_NODE}
            }}
        }}"""


class Sandbox(ExitStack):
    """Moves the calling thread, and whatever it starts later, into new namespaces for good.

    Firewall rules and mounts exist only as methods of this class, so they cannot reach the
    machine's own namespaces. Disks are unmounted on exit, and their images stay.
    """

    def __init__(self) -> None:
        super().__init__()
        if missing := [name for name in REQUIRED_PROGRAMS if shutil.which(name) is None]:
            raise ConfigError(
                f"network and disk faults require the programs {', '.join(missing)} "
                "(Debian: iproute2, nftables, e2fsprogs); --faults can select other faults"
            )
        enter_namespaces("network and disk faults need them, and --faults can select other faults")

    def drop_packets(
        self, node: NetworkIdentity, directions: Collection[int], peer_ports: Collection[int] = ()
    ) -> AbstractContextManager[None]:
        """Silently drop TCP packets between `node` and the others, or only its `peer_ports`."""
        peers = ", ".join(map(str, peer_ports))
        conditions = [f"tcp {side} {{ {peers} }}" for side in ("sport", "dport")] if peers else [""]
        drop_rules = "\n".join(
            f"meta mark {direction} {condition} drop"
            for direction in directions
            for condition in conditions
        )
        return self._apply_rules(
            f"""{node.format_marking_rules()}
            table inet chaos {{
                chain input {{ type filter hook input priority 0; {drop_rules}; }}
            }}
            """
        )

    @contextmanager
    def delay_packets(self, node: NetworkIdentity) -> Iterator[None]:
        """Pass what `node` sends through `run_slow_link`."""
        with run_slow_link():
            _run_program("ip", "link", "set", TAP_DEVICE, "up")
            for name, value in (("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0")):
                for device in ("all", TAP_DEVICE):
                    Path("/proc/sys/net/ipv4/conf", device, name).write_text(value)
            with self._apply_rules(
                f"""{node.format_marking_rules()}
                table netdev chaos {{
                    chain to_link {{
                        type filter hook ingress device lo priority 0
                        meta mark {FROM_NODE} fwd to {TAP_DEVICE}
                    }}
                    chain from_link {{
                        type filter hook ingress device {TAP_DEVICE} priority 0
                        meta pkttype set host
                    }}
                }}
                """
            ):
                yield

    @contextmanager
    def _apply_rules(self, rules: str) -> Iterator[None]:
        _run_program("nft", "-f", "-", stdin=rules)
        try:
            yield
        finally:
            _run_program("nft", "flush", "ruleset")

    def move_to_disk(self, directory: Path) -> None:
        """Move `directory` to a file system of its own, in the image file `directory`.img."""
        image_path = directory.with_name(f"{directory.name}.img")
        content_dir = directory.rename(directory.with_name(f"{directory.name}.moved"))
        directory.mkdir()
        with image_path.open("xb") as image:
            image.truncate(DISK_BYTES)
        options = "lazy_itable_init=1,lazy_journal_init=1"
        _run_program("mkfs.ext4", "-q", "-m", "0", "-N", "20000", "-E", options, image_path)
        _run_program("mount", "-o", "loop,noinit_itable", image_path, directory)
        self.callback(_run_program, "umount", "--lazy", directory)
        (directory / "lost+found").rmdir()
        copy_directory(content_dir, directory)
        shutil.rmtree(content_dir)

    @contextmanager
    def fill_disk(self, directory: Path) -> Iterator[None]:
        """Allocate every free block of a disk from `move_to_disk`."""
        if not directory.is_mount():
            raise ConfigError(f"{directory} has no disk of its own, so it is not filled")
        path = directory / "filler"
        try:
            with path.open("xb") as file:
                size_bytes, step_bytes = 0, DISK_BYTES
                while step_bytes >= 4096:
                    try:
                        os.posix_fallocate(file.fileno(), size_bytes, step_bytes)
                        size_bytes += step_bytes
                    except OSError:
                        step_bytes //= 2
            yield
        finally:
            path.unlink()
