"""Slows the disks, cores and links of a local cluster."""

import asyncio
import fcntl
import os
import random
import struct
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import psutil

from plas.runtime.children import spawn_child

DISK_BYTES_PER_S = 512 << 10
DISK_OPERATIONS_PER_S = 10
BUSY_PROCESS_COUNT = 8
LINK_DELAY_S = 0.15
LINK_LOSS_PROBABILITY = 0.1
TAP_DEVICE = "chaos"
TUNSETIFF = 0x400454CA
IFF_TAP, IFF_NO_PI = 0x2, 0x1000
MAX_FRAME_BYTES = 1 << 17
CGROUP_ROOT = Path("/sys/fs/cgroup")


@contextmanager
def throttle_disks(mount_points: list[Path], processes: list[psutil.Process]) -> Iterator[None]:
    """Limit what `processes` and their later children write to each of the mounted disks."""
    is_version_1 = (CGROUP_ROOT / "blkio").exists()
    root = CGROUP_ROOT / "blkio" if is_version_1 else CGROUP_ROOT
    memberships = dict(
        line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines()
    )
    own_group = root / memberships["blkio" if is_version_1 else ""].lstrip("/")
    group = root / f"plas-chaos-{os.getpid()}"
    group.mkdir()
    try:
        for mount_point in mount_points:
            device_id = mount_point.stat().st_dev
            device = f"{os.major(device_id)}:{os.minor(device_id)}"
            for unit, limit in (("bps", DISK_BYTES_PER_S), ("iops", DISK_OPERATIONS_PER_S)):
                if is_version_1:
                    (group / f"blkio.throttle.write_{unit}_device").write_text(f"{device} {limit}")
                else:
                    (group / "io.max").write_text(f"{device} w{unit}={limit}")
        _move_processes([str(process.pid) for process in processes], group)
        yield
    finally:
        while pids := (group / "cgroup.procs").read_text().split():
            _move_processes(pids, own_group)
        group.rmdir()


def _move_processes(pids: list[str], group: Path) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            (group / "cgroup.procs").write_text(pid)


@contextmanager
def confine_to_busy_core(list_processes: Callable[[], list[psutil.Process]]) -> Iterator[None]:
    """Make the processes and their later children share one core with busy loops."""
    cores = os.sched_getaffinity(0)
    with ExitStack() as stack:
        stack.callback(lambda: _set_affinity(list_processes(), cores))
        processes = list_processes()
        for _ in range(BUSY_PROCESS_COUNT):
            child = spawn_child([sys.executable, "-c", "while True: pass"], Path(os.devnull))
            stack.enter_context(child)
            stack.callback(child.kill)
            processes.append(psutil.Process(child.pid))
        _set_affinity(processes, {max(cores)})
        yield


def _set_affinity(processes: list[psutil.Process], cores: set[int]) -> None:
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            for thread in process.threads():
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(thread.id, cores)


@contextmanager
def run_slow_link() -> Iterator[None]:
    """Create `TAP_DEVICE`, which loses some frames and receives the others back after a delay.

    Some kernels lack netem.
    """
    loop = asyncio.new_event_loop()

    def delay_frame() -> None:
        frame = tap.read(MAX_FRAME_BYTES)
        if random.random() >= LINK_LOSS_PROBABILITY:
            loop.call_later(LINK_DELAY_S, tap.write, frame)

    with open("/dev/net/tun", "r+b", buffering=0) as tap:
        fcntl.ioctl(
            tap, TUNSETIFF, struct.pack("16sH22x", TAP_DEVICE.encode(), IFF_TAP | IFF_NO_PI)
        )
        loop.add_reader(tap, delay_frame)
        thread = threading.Thread(target=loop.run_forever)
        thread.start()
        try:
            yield
        finally:
            loop.call_soon_threadsafe(loop.stop)
            thread.join()
            loop.close()
